//! Reads the stored revocations of the release before 0.3.0.

use std::collections::BTreeMap;
use std::io;

/// Returns the version of the list, and the minimum serial of each holder.
pub(super) fn decode_legacy_revocations(payload: &[u8]) -> io::Result<(u64, BTreeMap<String, u64>)> {
    postcard::from_bytes(payload).map_err(io::Error::other)
}
