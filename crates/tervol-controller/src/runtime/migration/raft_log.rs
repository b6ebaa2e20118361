//! Replaces a Raft log with one entry that has its final state, and one with its membership.
//!
//! A stopped controller cannot tell which of its entries are committed. So the new entries are uncommitted, and their leader ID
//! encodes the old log's last ID. Equal leader IDs then mean equal old logs and equal states, and an election ranks the new logs as
//! it ranked the old ones. Converted controllers form a new Raft group, so no election compares a new log with an old one.

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use openraft::type_config::alias::{LeaderIdOf, LogIdOf, VoteOf};
use openraft::{Entry, EntryPayload, LogId, Vote};
use tervol_protocol::TimelineId;
use tervol_protocol::encoding::encode_tagged;

use crate::ClusterState;
use crate::runtime::database::{Change, Database};
use crate::runtime::enrollment::{ENROLLMENT_KEY, Enrollment, Phase};
use crate::runtime::format::{Batch, TypeConfig, encode_entry};
use crate::runtime::log_store::{LAST_PURGED_KEY, VOTE_KEY};
use crate::runtime::stored_state::StoredHistory;
use crate::state::finish_conversion;

/// The low bits of a leader's node ID, which the index replaces.
const INDEX_MASK: u64 = u32::MAX as u64;
const ENTRY_COUNT: u64 = 2;

/// Keeps the order of the log IDs whose leaders are among `member_ids`. Returns `None` if it cannot.
fn encode_log_id(
    log_id: LogIdOf<TypeConfig>,
    mut member_ids: impl Iterator<Item = u64>,
) -> Option<LeaderIdOf<TypeConfig>> {
    let LeaderIdOf::<TypeConfig> { term, node_id } = log_id.leader_id;
    let is_ambiguous = member_ids.any(|member_id| member_id != node_id && member_id ^ node_id <= INDEX_MASK);
    let node_id = node_id & !INDEX_MASK | log_id.index;
    (log_id.index <= INDEX_MASK && !is_ambiguous).then_some(LeaderIdOf::<TypeConfig> { term, node_id })
}

/// A majority has voted in the term of each old entry, so each new leader's ID follows those of all converted entries.
fn convert_vote(vote: Option<VoteOf<TypeConfig>>, log_id: LogIdOf<TypeConfig>) -> VoteOf<TypeConfig> {
    Vote::new(vote.map_or(0, |vote| vote.leader_id.term).max(log_id.leader_id.term) + 1, 0)
}

fn compute_hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// `state` is that at the end of `history`.
pub(super) fn build_log_changes(
    database: &Database,
    history: &StoredHistory,
    mut state: ClusterState,
) -> io::Result<Vec<Change>> {
    let mut changes = Vec::new();
    let enrollment = database.read_json::<Enrollment>(ENROLLMENT_KEY)?;
    if let Some(mut enrollment) = enrollment.filter(|enrollment| enrollment.phase != Phase::Empty) {
        // Another release might convert the same log to another state.
        enrollment.group_id = compute_hash(format!("{} {}", enrollment.group_id, env!("CARGO_PKG_VERSION")).as_bytes());
        if let Phase::CatchingUp { barrier_index } = &mut enrollment.phase {
            *barrier_index = ENTRY_COUNT;
        }
        changes.push(Change::put_json(ENROLLMENT_KEY, &enrollment));
    }
    let snapshot_log_id = history.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
    let Some(log_id) = history.log_store.find_last_log_id().max(snapshot_log_id) else { return Ok(changes) };
    let membership = history.get_membership().membership().clone();
    let leader_id = encode_log_id(log_id, membership.nodes().map(|(member_id, _)| *member_id))
        .ok_or_else(|| io::Error::other(format!("last_log_id={log_id} has no unique encoding")))?;
    let timeline_id = TimelineId(compute_hash(&encode_tagged(&state)));
    finish_conversion(&mut state, timeline_id);
    // A follower that has received only the first entry must have the state.
    let payloads: [_; ENTRY_COUNT as usize] =
        [EntryPayload::Normal(Arc::new(Batch::ConvertedState(Box::new(state)))), EntryPayload::Membership(membership)];
    changes.push(Change::RemoveEntries((Bound::Unbounded, Bound::Unbounded)));
    changes.push(Change::RemoveValue(LAST_PURGED_KEY));
    changes.push(Change::put_json(VOTE_KEY, &convert_vote(database.read_json(VOTE_KEY)?, log_id)));
    for (index, payload) in (0..).zip(payloads) {
        changes.push(Change::PutEntry(index, encode_entry(&Entry { log_id: LogId::new(leader_id, index), payload })));
    }
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MEMBER_IDS: [u64; 3] = [0x1111_1111_ffff_ffff, 0x1111_1112_0000_0000, u64::MAX];
    const MAJORITIES: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

    /// A member of a model of Raft. Its state is its log.
    #[derive(Clone, Default)]
    struct Member {
        vote: Option<LeaderIdOf<TypeConfig>>,
        log: Vec<LogIdOf<TypeConfig>>,
    }

    /// A step is an action, a member, its peer, and a number of entries. Returns the members and the committed log.
    fn run_raft(steps: &[(u8, usize, usize, usize)]) -> ([Member; 3], Vec<LogIdOf<TypeConfig>>) {
        let first_log_id = LogId::new(LeaderIdOf::<TypeConfig> { term: 0, node_id: 0 }, 0);
        let mut members: [_; 3] = std::array::from_fn(|_| Member { vote: None, log: vec![first_log_id] });
        let (mut elected_ids, mut committed) = (Vec::new(), Vec::new());
        for &(action, index, peer_index, entry_count) in steps.iter().filter(|step| step.1 != step.2) {
            let [member, peer] = members.get_disjoint_mut([index, peer_index]).unwrap();
            let led_id = member.vote.filter(|vote| vote.node_id == MEMBER_IDS[index] && elected_ids.contains(vote));
            match (action, led_id) {
                (0, _) | (_, None) => {
                    let term = member.vote.map_or(0, |vote| vote.term) + 1;
                    member.vote = Some(LeaderIdOf::<TypeConfig> { term, node_id: MEMBER_IDS[index] });
                    if member.vote > peer.vote && member.log.last() >= peer.log.last() {
                        peer.vote = member.vote;
                        elected_ids.extend(member.vote);
                    }
                }
                (1 | 2, Some(leader_id)) => member.log.push(LogId::new(leader_id, member.log.len() as u64)),
                (_, Some(leader_id)) if member.vote >= peer.vote => {
                    peer.vote = member.vote;
                    let common_count =
                        member.log.iter().zip(&peer.log).take_while(|(left, right)| left == right).count();
                    let prefix = &member.log[..member.log.len().min(common_count + entry_count)];
                    if prefix.len() > common_count {
                        peer.log = prefix.to_vec();
                    }
                    if prefix.last().unwrap().leader_id == leader_id && prefix.len() > committed.len() {
                        committed = prefix.to_vec();
                    }
                }
                _ => {}
            }
        }
        (members, committed)
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 4000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn elect_only_states_with_all_committed_entries(
            steps in prop::collection::vec((0..6u8, 0..3usize, 0..3usize, 1..4usize), 0..80)
        ) {
            let (members, committed) = run_raft(&steps);
            let get_log_id = |index: usize| *members[index].log.last().unwrap();
            let get_leader_id = |index| encode_log_id(get_log_id(index), MEMBER_IDS.into_iter()).unwrap();
            for [first, second] in MAJORITIES {
                prop_assert_eq!(get_leader_id(first) == get_leader_id(second), members[first].log == members[second].log);
                let winner = if get_leader_id(first) >= get_leader_id(second) { first } else { second };
                prop_assert!(members[winner].log.starts_with(&committed));
                // The winner's entries must replace those of a member that starts later.
                let get_vote = |index: usize| {
                    let vote = members[index].vote.map(|vote| Vote::new(vote.term, vote.node_id));
                    convert_vote(vote, get_log_id(index)).leader_id
                };
                prop_assert!((0..3).all(|index| get_leader_id(index) < get_vote(first).max(get_vote(second))));
            }
        }
    }

    #[test]
    fn refuse_log_id_without_unique_encoding() {
        let encode = |node_id, index| {
            encode_log_id(LogId::new(LeaderIdOf::<TypeConfig> { term: 1, node_id }, index), MEMBER_IDS.into_iter())
        };
        assert!(encode(u64::MAX, INDEX_MASK).is_some());
        assert_eq!([encode(u64::MAX, INDEX_MASK + 1), encode(u64::MAX - 1, 0)], [None; 2]);
    }
}
