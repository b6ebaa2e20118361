//! The tagged encoding of control messages and stored metadata: CBOR, with the integer tags of `minicbor`.
//!
//! A released tag is never reused or renumbered. A field that is added later is an `Option`, or has
//! `#[cbor(n(..), skip_if = "is_default")]`, so that a value which does not use the field keeps its bytes.

use minicbor::decode::Error;
use minicbor::{Decode, Decoder, Encode};

pub fn encode_tagged<T: Encode<()>>(value: &T) -> Vec<u8> {
    minicbor::to_vec(value).expect("writing to a vector cannot fail")
}

/// Decodes all of `bytes`. Skips unknown fields, and decodes an unknown variant in an `Option` field as `None`.
pub fn decode_tagged<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> Result<T, Error> {
    let mut decoder = Decoder::new(bytes);
    let value = decoder.decode()?;
    match bytes.len() - decoder.position() {
        0 => Ok(value),
        trailing_length => Err(Error::message(format!("{trailing_length} bytes follow the encoded value"))),
    }
}

/// Like [`decode_tagged`], but fails unless the value encodes to `bytes` again, so that nothing is dropped.
/// The encoding of `T` must be deterministic, which excludes hash maps.
pub fn decode_tagged_exact<'b, T: Decode<'b, ()> + Encode<()>>(bytes: &'b [u8]) -> Result<T, Error> {
    let value = decode_tagged(bytes)?;
    if encode_tagged(&value) != bytes {
        return Err(Error::message("the value has a field or a variant that this version does not support"));
    }
    Ok(value)
}

/// The predicate for `#[cbor(skip_if = "is_default")]`.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Encodes an `Arc` as its content.
pub mod shared {
    use std::sync::Arc;

    use minicbor::{Decode, Decoder, Encode, Encoder};

    pub fn encode<C, T: Encode<C>, W: minicbor::encode::Write>(
        value: &Arc<T>,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        T::encode(value, encoder, context)
    }

    pub fn decode<'b, C, T: Decode<'b, C>>(
        decoder: &mut Decoder<'b>,
        context: &mut C,
    ) -> Result<Arc<T>, minicbor::decode::Error> {
        decoder.decode_with(context).map(Arc::new)
    }
}

/// Embeds a value in a postcard message as a byte string with its tagged encoding.
pub(crate) mod tagged_bytes {
    use minicbor::{Decode, Encode};
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<T: Encode<()>, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&super::encode_tagged(value))
    }

    pub fn deserialize<'de, T: Decode<'de, ()>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
        super::decode_tagged(<&[u8]>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

/// Encodes an `EnumMap` as a CBOR map. Decoding skips an unknown key, and gives an absent one the default value.
pub(crate) mod enum_map_entries {
    use enum_map::{EnumArray, EnumMap};
    use minicbor::{Decode, Decoder, Encode, Encoder};

    pub fn encode<C, K: EnumArray<V> + Encode<C>, V: Encode<C>, W: minicbor::encode::Write>(
        map: &EnumMap<K, V>,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        encoder.map(map.len() as u64)?;
        map.iter().try_for_each(|(key, value)| encoder.encode_with(key, context)?.encode_with(value, context)?.ok())
    }

    pub fn decode<'b, C, K: EnumArray<V> + Decode<'b, C>, V: Decode<'b, C> + Default>(
        decoder: &mut Decoder<'b>,
        context: &mut C,
    ) -> Result<EnumMap<K, V>, minicbor::decode::Error> {
        let mut map = EnumMap::default();
        for _ in
            0..decoder.map()?.ok_or_else(|| minicbor::decode::Error::message("the map has an indefinite length"))?
        {
            let key = decoder.probe().decode_with(context);
            decoder.skip()?;
            match key {
                Err(error) if error.is_unknown_variant() => decoder.skip()?,
                key => map[key?] = decoder.decode_with(context)?,
            }
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct OldRecord(#[n(0)] u64);

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct NewRecord(#[n(0)] u64, #[n(1)] Option<u64>, #[cbor(n(2), skip_if = "is_default")] Vec<u64>);

    #[test]
    fn keep_bytes_if_added_fields_are_unused() {
        let bytes = encode_tagged(&OldRecord(7));
        assert_eq!(bytes, [0x81, 7]);
        assert_eq!(decode_tagged_exact::<NewRecord>(&bytes).unwrap(), NewRecord(7, None, Vec::new()));
    }

    #[test]
    fn skip_unknown_field_unless_exact() {
        for record in [NewRecord(7, Some(1), Vec::new()), NewRecord(7, None, vec![1])] {
            let bytes = encode_tagged(&record);
            assert_eq!(decode_tagged::<OldRecord>(&bytes).unwrap(), OldRecord(7));
            assert!(decode_tagged_exact::<OldRecord>(&bytes).unwrap_err().to_string().contains("does not support"));
        }
    }

    #[test]
    fn refuse_trailing_bytes() {
        assert!(decode_tagged::<OldRecord>(&[0x81, 7, 0, 0]).unwrap_err().to_string().contains("2 bytes follow"));
    }
}
