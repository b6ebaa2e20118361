//! Binds an `idempotency_token` to the request that carries it.

use serde::Serialize;

/// Returns a token that only a repetition of `request` has, so a reused `token` never suppresses another request.
pub(super) fn bind_token(token: Option<u64>, request: impl Serialize) -> Option<u64> {
    let hash = blake3::hash(&postcard::to_stdvec(&(token?, request)).expect("requests are serializable"));
    hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}
