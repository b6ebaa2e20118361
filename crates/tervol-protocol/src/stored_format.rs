//! Lets a type in the controllers' stored state gain fields, although postcard encodes no field names.

use std::cell::Cell;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

thread_local! {
    /// The version of the bytes that this thread decodes. Serde passes no context to a field's deserializer.
    static DECODED_VERSION: Cell<u32> = const { Cell::new(u32::MAX) };
}

/// Decodes postcard `bytes` that were written with `format_version` of the controller's directory.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8], format_version: u32) -> postcard::Result<T> {
    let outer_version = DECODED_VERSION.replace(format_version);
    let result = postcard::take_from_bytes(bytes);
    DECODED_VERSION.set(outer_version);
    match result? {
        (value, []) => Ok(value),
        _ => Err(postcard::Error::DeserializeBadEncoding),
    }
}

/// For a field that version 3 added: `#[serde(default, deserialize_with = "decode_since_version_3")]`.
/// An older snapshot or log entry yields `T::default()`.
pub fn decode_since_version_3<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if DECODED_VERSION.get() < 3 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Like [`decode_since_version_3`], for a field that version 4 added.
pub fn decode_since_version_4<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if DECODED_VERSION.get() < 4 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Like [`decode_since_version_3`], for a field that version 5 added.
pub fn decode_since_version_5<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if DECODED_VERSION.get() < 5 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Record {
        first: u8,
        #[serde(default, deserialize_with = "decode_since_version_3")]
        added: u8,
        last: u8,
    }

    #[test]
    fn decode_added_field_by_version() {
        assert_eq!(decode_stored(&[1, 3], 2), Ok(Record { first: 1, added: 0, last: 3 }));
        assert!(decode_stored::<Record>(&[1, 2, 3], 2).is_err());
        assert_eq!(postcard::from_bytes(&[1, 2, 3]), Ok(Record { first: 1, added: 2, last: 3 }));
        assert_eq!(decode_stored(&[1, 2, 3], 3), Ok(Record { first: 1, added: 2, last: 3 }));
    }
}
