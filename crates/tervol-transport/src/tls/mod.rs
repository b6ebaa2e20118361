//! One TLS 1.3 connection between nodes.

#[cfg(any(test, fuzzing))]
pub mod fuzz_target;
mod keys;
mod record;
mod stream;

pub(crate) use self::stream::TlsStream;
#[cfg(test)]
pub(crate) use self::stream::tests::connect_streams;
