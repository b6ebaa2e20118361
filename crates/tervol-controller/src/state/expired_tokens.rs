//! The idempotency tokens that have left the history in which a retry finds its result. Such a retry is refused.
//!
//! The last keys are stored exactly, and all earlier ones in a Bloom filter. That has no false negatives, so no retry is
//! executed again. Its false positives refuse a new token: 2 in 100,000 after 5 million keys, and 5 in 1,000 after 12 million.

use std::collections::{BTreeSet, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_api::{ApiError, RECENT_TOKEN_HEADER};
use tervol_protocol::VolumeId;

use super::{ClusterState, Command, RecoveryCommand, Transaction, VolumeRecord};

/// At least this many of the last keys are exact.
const EXACT_KEY_CAPACITY: usize = 1 << 20;
/// The keys of one set move into the filter together.
const KEYS_PER_SET: usize = 1 << 16;
/// 16 MiB.
const FILTER_WORD_COUNT: usize = 1 << 21;
const FILTER_HASH_COUNT: u64 = 8;
/// Keeps a log entry near 1 MB.
const WORDS_PER_COMMAND: usize = 1 << 17;

/// How long ago a client may have first sent its token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TokenAge {
    /// Fewer than `EXACT_KEY_CAPACITY` tokens have expired since, so the filter need not be checked.
    Recent,
    Unknown,
}

/// The history that records a token.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum TokenScope<'a> {
    Cluster,
    Update(VolumeId),
    Snapshot(VolumeId),
    /// The name of the new volume.
    Creation(&'a str),
}

impl TokenScope<'_> {
    fn compute_key(self, token: u64) -> u64 {
        let hash = blake3::hash(&postcard::to_stdvec(&(self, token)).expect("a scope is serializable"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Empty below cluster version 7.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct ExpiredTokens {
    /// Oldest first.
    #[n(0)]
    exact_keys: VecDeque<BTreeSet<u64>>,
    /// Empty until the first key leaves `exact_keys`.
    #[n(1)]
    filter_words: Vec<u64>,
    /// Whether a controller recovery has lacked the tokens of some requests.
    #[cbor(n(2), default, skip_if = "tervol_protocol::encoding::is_default")]
    pub is_incomplete: bool,
}

/// Iterates over the word index and the mask of each bit of `key`.
fn iter_filter_bits(key: u64) -> impl Iterator<Item = (usize, u64)> {
    let bit_indexes = (0..FILTER_HASH_COUNT).map(move |index| key.wrapping_add(index * ((key >> 32) | 1)));
    bit_indexes.map(|bit_index| ((bit_index / 64) as usize % FILTER_WORD_COUNT, 1 << (bit_index % 64)))
}

impl ExpiredTokens {
    fn insert_key(&mut self, key: u64) {
        match self.exact_keys.back_mut().filter(|keys| keys.len() < KEYS_PER_SET) {
            Some(keys) => _ = keys.insert(key),
            None => self.exact_keys.push_back([key].into()),
        }
        if self.exact_keys.len() > EXACT_KEY_CAPACITY / KEYS_PER_SET + 1
            && let Some(oldest_keys) = self.exact_keys.pop_front()
        {
            self.filter_words.resize(FILTER_WORD_COUNT, 0);
            let bits = oldest_keys.into_iter().flat_map(iter_filter_bits);
            bits.for_each(|(index, mask)| self.filter_words[index] |= mask);
        }
    }

    fn validate_key(&self, key: u64, age: TokenAge) -> Result<(), ApiError> {
        let is_set = |(index, mask)| self.filter_words.get(index).is_some_and(|word: &u64| word & mask != 0);
        let reason = if self.exact_keys.iter().any(|keys| keys.contains(&key)) {
            // A controller recovery also expires the tokens of pending requests, which it drops.
            "a request with this idempotency_token may have been executed earlier, and its result is no longer stored: \
             check its effect, and use a new token if it has had none"
                .into()
        } else if age == TokenAge::Unknown && iter_filter_bits(key).all(is_set) {
            format!(
                "a request with this idempotency_token may have been executed over {EXACT_KEY_CAPACITY} requests ago. \
                 If the token is new, use another one, or send the header {RECENT_TOKEN_HEADER}"
            )
        } else {
            return Ok(());
        };
        Err(ApiError::MalformedRequest { reason })
    }
}

impl VolumeRecord {
    fn iter_token_keys(&self) -> impl Iterator<Item = u64> {
        let volume_id = self.config.volume_id;
        let update_keys =
            self.recent_update_tokens.iter().map(move |token| TokenScope::Update(volume_id).compute_key(*token));
        let snapshot_tokens = self.registry.completed_tokens.iter().copied();
        let snapshot_tokens = snapshot_tokens.chain(self.registry.pending.as_ref().map(|command| command.token));
        let snapshot_keys = snapshot_tokens.map(move |token| TokenScope::Snapshot(volume_id).compute_key(token));
        // The recovery may discard the volume. While it exists, the retry of its creation proposes nothing.
        update_keys
            .chain(snapshot_keys)
            .chain([TokenScope::Creation(&self.config.name).compute_key(self.creation_token)])
    }
}

impl ClusterState {
    /// Returns a generation from which on this state knows the token of every executed request.
    pub fn get_token_generation(&self) -> u64 {
        if self.expired_tokens.is_incomplete { self.revision.get_generation() } else { 0 }
    }

    pub(crate) fn validate_token(&self, scope: TokenScope, token: u64, age: TokenAge) -> Result<(), ApiError> {
        self.expired_tokens.validate_key(scope.compute_key(token), age)
    }

    /// Refuses a `command` that has a client's token, and that an earlier attempt has executed.
    pub(crate) fn validate_command_tokens(&self, command: &Command, age: TokenAge) -> Result<(), ApiError> {
        let validate = |scope, token: &u64| self.validate_token(scope, *token, age);
        match command {
            Command::UpdateVolume { volume_id, token, .. } => validate(TokenScope::Update(*volume_id), token),
            Command::StartSnapshotOperation { volume_id, command, .. } => {
                validate(TokenScope::Snapshot(*volume_id), &command.token)
            }
            Command::StartGroupOperation(members) => (members.iter())
                .try_for_each(|member| validate(TokenScope::Snapshot(member.volume_id), &member.command.token)),
            Command::CreateVolume { name, token, .. } => validate(TokenScope::Creation(name), token),
            Command::CloneVolume(clone) => validate(TokenScope::Creation(&clone.name), &clone.token),
            Command::CloneGroup(clones) => {
                clones.iter().try_for_each(|clone| validate(TokenScope::Creation(&clone.name), &clone.token))
            }
            _ => Ok(()),
        }
    }

    /// Returns the commands that make recovered controllers refuse all tokens of this state. A recovery keeps no history of results.
    pub(super) fn list_token_imports(&self) -> Vec<RecoveryCommand> {
        let ExpiredTokens { exact_keys, filter_words, .. } = &self.expired_tokens;
        let cluster_tokens = self.token_history.completed_tokens.iter();
        let creations = self.retention.deleted_creations.iter();
        let keys: Vec<_> = (exact_keys.iter().flatten().copied())
            .chain(cluster_tokens.map(|token| TokenScope::Cluster.compute_key(*token)))
            .chain(creations.map(|(name, token)| TokenScope::Creation(name).compute_key(*token)))
            .chain(self.volumes.values().flat_map(VolumeRecord::iter_token_keys))
            .collect();
        let filter_imports = filter_words.chunks(WORDS_PER_COMMAND).enumerate().map(|(index, words)| {
            RecoveryCommand::ImportTokenFilter { first_index: index * WORDS_PER_COMMAND, words: words.to_vec() }
        });
        let key_imports = keys.chunks(WORDS_PER_COMMAND).map(|keys| RecoveryCommand::ImportTokenKeys(keys.to_vec()));
        filter_imports.chain(key_imports).collect()
    }
}

impl Transaction<'_> {
    /// Must follow each removal of a token from the history of `scope`.
    pub(super) fn expire_token(&mut self, scope: TokenScope, token: u64) {
        if self.state.has_corrected_transitions() {
            self.state.expired_tokens.insert_key(scope.compute_key(token));
        }
    }

    /// Adds `token` to `history`, which is newest first, and expires the tokens beyond `capacity`.
    pub(super) fn push_token(&mut self, scope: TokenScope, history: &mut VecDeque<u64>, capacity: usize, token: u64) {
        history.push_front(token);
        history.drain(capacity.min(history.len())..).for_each(|token| self.expire_token(scope, token));
    }

    pub(super) fn record_token_loss(&mut self, is_lost: bool) {
        self.state.expired_tokens.is_incomplete |= is_lost && self.state.has_corrected_transitions();
    }

    pub(super) fn import_token_keys(&mut self, keys: &[u64]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        keys.iter().for_each(|key| self.state.expired_tokens.insert_key(*key));
        Some(())
    }

    pub(super) fn import_token_filter(&mut self, first_index: usize, words: &[u64]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        let filter_words = &mut self.state.expired_tokens.filter_words;
        filter_words.resize(FILTER_WORD_COUNT, 0);
        filter_words.iter_mut().skip(first_index).zip(words).for_each(|(word, imported)| *word |= imported);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known issue: no bounded state without false negatives avoids false positives.
    #[test]
    #[should_panic(expected = "a new token is refused")]
    fn accept_every_new_token_after_many_have_expired() {
        let mut tokens = ExpiredTokens { filter_words: vec![0; FILTER_WORD_COUNT], ..ExpiredTokens::default() };
        let build_key = |token| TokenScope::Cluster.compute_key(token);
        let bits = (0..6_000_000).map(build_key).flat_map(iter_filter_bits);
        bits.for_each(|(index, mask)| tokens.filter_words[index] |= mask);
        let is_accepted = |token| tokens.validate_key(build_key(token), TokenAge::Unknown).is_ok();
        assert!((6_000_000..7_000_000).all(is_accepted), "a new token is refused");
    }

    #[test]
    fn refuse_keys_that_have_left_the_exact_list_also_after_recovery() {
        let build_key = |index: usize| (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (mut lost, mut recovered) = (ClusterState::default(), ClusterState::default());
        let key_count = EXACT_KEY_CAPACITY + KEYS_PER_SET + 20;
        (0..key_count).for_each(|index| lost.expired_tokens.insert_key(build_key(index)));
        lost.list_token_imports().into_iter().for_each(|command| drop(recovered.apply(&Command::Recover(command))));
        for ClusterState { expired_tokens, .. } in [lost, recovered] {
            assert_eq!(expired_tokens.exact_keys.iter().flatten().count(), EXACT_KEY_CAPACITY + 20);
            let is_refused = |index, age| expired_tokens.validate_key(build_key(index), age).is_err();
            assert!((0..key_count).step_by(13).all(|index| is_refused(index, TokenAge::Unknown)));
            let is_exact = [KEYS_PER_SET - 1, KEYS_PER_SET].map(|index| is_refused(index, TokenAge::Recent));
            assert_eq!(is_exact, [false, true]);
            assert!(!(key_count..key_count + 20).any(|index| is_refused(index, TokenAge::Unknown)));
        }
    }
}
