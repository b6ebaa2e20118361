//! Encodes messages for the version of a connection: the highest one that both of its ends support.
//!
//! A peer receives exactly the bytes that its own release would have sent. Postcard has no tags, so each field or variant that
//! version 8 adds to a message has `#[serde(with = ..)]` with [`field_since_v8`] or [`variant_since_v8`].

use std::cell::Cell;
use std::io::Write;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ClusterVersion;

thread_local! {
    /// Serde passes no context to a field. Outside of this module's functions, a value keeps all of its fields.
    static CONNECTION_VERSION: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::LATEST) };
}

/// Runs `codec`, during which every serializer and deserializer of this thread uses the layout of `version`.
#[inline]
pub fn run_with_version<T>(version: ClusterVersion, codec: impl FnOnce() -> T) -> T {
    let previous_version = CONNECTION_VERSION.replace(version);
    let output = codec();
    CONNECTION_VERSION.set(previous_version);
    output
}

/// Returns `None` if `message` has a variant that `version` lacks. Payload bytes are not read.
pub fn compute_message_bytes(message: &impl Serialize, version: ClusterVersion) -> Option<usize> {
    run_with_version(version, || postcard::experimental::serialized_size(message).ok())
}

/// Fails after a partial output if `message` has a variant that `version` lacks.
pub fn encode_message<W: Write>(message: &impl Serialize, version: ClusterVersion, output: W) -> postcard::Result<W> {
    run_with_version(version, || postcard::to_io(message, output))
}

/// Also returns the bytes that follow the message.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8], version: ClusterVersion) -> postcard::Result<(T, &[u8])> {
    run_with_version(version, || postcard::take_from_bytes(bytes))
}

fn is_v8_enabled() -> bool {
    CONNECTION_VERSION.get() >= ClusterVersion::V8
}

/// For a field. Below version 8, it takes no bytes and decodes as its default, which must therefore be safe.
pub mod field_since_v8 {
    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if is_v8_enabled() { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        if is_v8_enabled() { T::deserialize(input) } else { <()>::deserialize(input).map(|()| T::default()) }
    }
}

/// For a variant with one unnamed field, at the end of its enum. Below version 8, the transport drops the whole message.
pub mod variant_since_v8 {
    use super::*;

    const ERROR_MESSAGE: &str = "the variant needs a connection of version 8";

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if is_v8_enabled() { value.serialize(serializer) } else { Err(serde::ser::Error::custom(ERROR_MESSAGE)) }
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        if is_v8_enabled() { T::deserialize(input) } else { Err(serde::de::Error::custom(ERROR_MESSAGE)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const V7: ClusterVersion = ClusterVersion(7);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Body {
        Old {
            first: u8,
            #[serde(with = "field_since_v8")]
            added: Option<u8>,
            last: u8,
        },
        #[serde(with = "variant_since_v8")]
        Added(u8),
    }

    #[test]
    fn omit_added_field_below_version_8() {
        let build_body = |added| Body::Old { first: 1, added, last: 3 };
        let cases: [(_, &[u8], _); 2] = [(V7, &[0, 1, 3], None), (ClusterVersion::V8, &[0, 1, 1, 2, 3], Some(2))];
        for (version, bytes, decoded_field) in cases {
            assert_eq!(compute_message_bytes(&build_body(Some(2)), version), Some(bytes.len()));
            assert_eq!(encode_message(&build_body(Some(2)), version, Vec::new()).unwrap(), bytes);
            assert_eq!(decode_message(bytes, version), Ok((build_body(decoded_field), [].as_slice())));
        }
    }

    #[test]
    fn refuse_added_variant_below_version_8() {
        let bodies = vec![Body::Added(5)];
        assert_eq!(compute_message_bytes(&bodies, V7), None);
        assert!(decode_message::<Vec<Body>>(&[1, 1, 5], V7).is_err());
        assert_eq!(postcard::to_stdvec(&bodies).unwrap(), [1, 1, 5]);
        assert_eq!(decode_message(&[1, 1, 5], ClusterVersion::V8), Ok((bodies, [].as_slice())));
    }
}
