//! Lets a large payload share the buffer that it is deserialized from. Serde has no parameter for such a buffer.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer};

thread_local! {
    static SOURCE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Runs `decode`, during which a payload that fills most of `source` becomes a slice of it instead of a copy.
pub fn decode_shared<T>(source: Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    let previous = SOURCE.replace(source.clone());
    let output = decode(&source);
    SOURCE.set(previous);
    output
}

/// A smaller payload is copied, so that it keeps little more than its own size alive.
pub(crate) fn deserialize_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let data = <&[u8]>::deserialize(deserializer)?;
    Ok(SOURCE.with_borrow(|source| {
        let is_shared = source.as_ptr_range().contains(&data.as_ptr()) && data.len() >= source.len() / 8 * 7;
        if is_shared { source.slice_ref(data) } else { Bytes::copy_from_slice(data) }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Payload;

    #[test]
    fn share_only_a_payload_that_fills_most_of_its_source() {
        let expected = [100, 100_000].map(|length| Payload::new(vec![7; length].into(), Default::default(), 0));
        let source = Bytes::from(postcard::to_stdvec(&expected).unwrap());
        let payloads: [Payload; 2] = decode_shared(source.clone(), |bytes| postcard::from_bytes(bytes).unwrap());
        assert_eq!(payloads, expected);
        assert_eq!(payloads.map(|payload| source.as_ptr_range().contains(&payload.data.as_ptr())), [false, true]);
        assert!(source.is_unique());
    }
}
