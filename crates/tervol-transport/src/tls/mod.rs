//! One TLS 1.3 connection between nodes.

mod record;
mod stream;

pub(crate) use self::stream::TlsStream;
#[cfg(test)]
pub(crate) use self::stream::tests::connect_streams;
