//! The pin. Any backup may be pinned at any time, which covers every absence of the other one.
//!
//! Invariant: a replica whose `pinned_epoch` is set has every record that was committed in that epoch.

use super::{Action, ProtocolModel};
use crate::log::{Epoch, Lsn, PinChange, Record};
use crate::replica_set::ReplicaId;
use crate::rule::Rule;
use crate::state::{Pin, Primary, State};

impl ProtocolModel {
    pub fn list_pin_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (epoch, primary) in state.iter_primaries() {
            if state.counters.pin_count < self.bounds.pin_count {
                // The pinned backup is pinned again after its restart, or if the other one leaves during the release.
                let is_candidate =
                    |id| primary.session_ids[id].is_some() && primary.pin.is_none_or(|pin| pin.replica_id == id);
                let backups = primary.config.voters.without_replica(primary.replica_id).filter_replicas(is_candidate);
                actions.extend(backups.iter_replicas().map(|replica_id| Action::PinBackup { epoch, replica_id }));
            }
            let Some(pin) = primary.pin else { continue };
            let is_acknowledged =
                |lsn| self.has_pinned_copy(primary, lsn) || !self.has_rule(Rule::PinReleaseAcknowledgment);
            if !primary.config.members.has_replica(pin.replica_id) || pin.release_lsn.is_some_and(is_acknowledged) {
                actions.push(Action::EndPin { epoch });
            } else if pin.release_lsn.is_none() {
                actions.push(Action::LogPinRelease { epoch });
            }
        }
    }

    /// Returns whether no backup is pinned, or the pinned one has acknowledged `lsn`.
    pub fn has_pinned_copy(&self, primary: &Primary, lsn: Lsn) -> bool {
        primary.pin.is_none_or(|pin| {
            self.get_accepted_reply(primary, pin.replica_id).is_some_and(|reply| reply.acknowledged_lsn >= lsn)
        })
    }

    /// Returns the primary that has pinned `backup_id`, if the last pin record in that log is committed.
    pub fn find_current_former_primary(&self, state: &State, backup_id: ReplicaId) -> Option<ReplicaId> {
        let log = state.replicas[backup_id].log;
        let find_pin_change = |lsn| Some((lsn, log.get_record(lsn).pin_change?));
        let (lsn, PinChange::Pin { primary_id, .. }) = (1..=log.get_last_lsn()).rev().find_map(find_pin_change)? else {
            return None;
        };
        let is_committed = state.history.committed_log.has_prefix(&log.get_prefix(lsn));
        (is_committed || !self.has_rule(Rule::PinCommitCheck)).then_some(primary_id)
    }

    pub fn pin_backup(&self, state: &mut State, epoch: Epoch, replica_id: ReplicaId) {
        state.counters.pin_count += 1;
        let primary = state.get_primary_mut(epoch);
        primary.pin = Some(Pin { replica_id, release_lsn: None });
        let session_id = primary.session_ids[replica_id].expect("PinBackup is listed only for a backup with a link");
        let primary_id = primary.replica_id;
        sequence_pin_change(state, epoch, PinChange::Pin { primary_id, replica_id, session_id });
    }

    pub fn log_pin_release(&self, state: &mut State, epoch: Epoch) {
        let release_lsn = Some(sequence_pin_change(state, epoch, PinChange::Release));
        let pin = &mut state.get_primary_mut(epoch).pin;
        *pin = pin.map(|pin| Pin { release_lsn, ..pin });
    }

    pub fn follow_pin_change(&self, state: &mut State, follower_id: ReplicaId, record: Record) {
        let follower = &mut state.replicas[follower_id];
        let is_named = match record.pin_change {
            None => return,
            Some(PinChange::Release) => false,
            Some(PinChange::Pin { replica_id, session_id, .. }) => {
                replica_id == follower_id
                    && (session_id == follower.session.id || !self.has_rule(Rule::PinSessionCheck))
            }
        };
        follower.pinned_epoch = if is_named { record.epoch } else { 0 };
    }
}

fn sequence_pin_change(state: &mut State, epoch: Epoch, pin_change: PinChange) -> Lsn {
    let record = Record { epoch, write_id: 0, pin_change: Some(pin_change) };
    let replica_id = state.get_primary_mut(epoch).replica_id;
    state.replicas[replica_id].log.append_record(record);
    let log = &mut state.get_epoch_mut(epoch).log;
    log.append_record(record);
    log.get_last_lsn()
}

#[cfg(test)]
mod tests {
    use stateright::Model;

    use super::*;
    use crate::configuration::Bounds;
    use crate::invariant::is_promise_satisfied;
    use crate::property::Promise;
    use crate::replica_set::{REPLICA_IDS, ReplicaSet};

    /// The pinned backup B is elected alone, and saves a write with the new member D. C then confirms a read of the old primary.
    /// A breadth-first search for these 25 steps does not fit in memory.
    #[test]
    fn detect_missing_pinned_probe() {
        let [_, b, c, d] = REPLICA_IDS;
        let reporters = ReplicaSet::default().with_replica(b);
        let actions = [
            Action::PinBackup { epoch: 1, replica_id: b },
            Action::AppendRecord { replica_id: b, epoch: 1 },
            Action::IncrementEpoch,
            Action::SealReplica { replica_id: b },
            Action::ElectPrimary { replica_id: b, reporters },
            Action::StartEpoch { epoch: 2 },
            Action::FlushLog { replica_id: b },
            Action::AdmitSession { replica_id: d },
            Action::DeliverConfig { epoch: 2, version: 1 },
            Action::StartSession { epoch: 2, replica_id: d },
            Action::ResetLearner { session_id: 1 },
            Action::CompleteRebuild { replica_id: d },
            Action::AppendRecord { replica_id: d, epoch: 2 },
            Action::AppendRecord { replica_id: d, epoch: 2 },
            Action::ProposeMembers { epoch: 2, members: reporters.with_replica(d) },
            Action::AcceptProposal { epoch: 2 },
            Action::DeliverConfig { epoch: 2, version: 2 },
            Action::CommitRecord { epoch: 2, lsn: 3 },
            Action::SequenceWrite { epoch: 2 },
            Action::FlushLog { replica_id: b },
            Action::AppendRecord { replica_id: d, epoch: 2 },
            Action::CommitRecord { epoch: 2, lsn: 4 },
            Action::ReceiveRead { epoch: 1 },
            Action::ConfirmProbe { replica_id: c },
            Action::AnswerRead,
        ];
        let bounds = Bounds {
            replica_count: 4,
            epoch_count: 2,
            write_count: 1,
            proposal_count: 1,
            session_count: 1,
            pin_count: 1,
            has_reads: true,
            ..Bounds::MINIMAL
        };
        // Fails with the first action that is not enabled.
        let run_actions = |removed_rule| {
            let model = ProtocolModel::new(bounds, removed_rule);
            let state = actions.iter().try_fold(State::new_initial(&bounds), |state, action| {
                let mut steps = model.next_steps(&state).into_iter();
                steps.find(|step| step.0 == *action).map(|step| step.1).ok_or(*action)
            });
            state.map(|state| is_promise_satisfied(Promise::P2, &state))
        };
        assert_eq!([None, Some(Rule::PinnedProbe)].map(run_actions), [Err(Action::AnswerRead), Ok(false)]);
    }
}
