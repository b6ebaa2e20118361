//! Hedged reads: the primary asks another replica for the data of a pending read, and answers with that.
//!
//! The primary may ask any replica, so only the recipient's own checks protect P2 and P3.

use super::{Action, ProtocolModel};
use crate::log::Lsn;
use crate::property::{Event, Promise};
use crate::replica_set::{ReplicaId, ReplicaSet};
use crate::rule::Rule;
use crate::state::{Hedge, PendingRead, Primary, State};

impl ProtocolModel {
    pub fn list_hedge_actions(&self, state: &State, read: PendingRead, primary: &Primary, actions: &mut Vec<Action>) {
        match read.hedge {
            Hedge::Unsent if self.bounds.has_hedged_reads && self.is_serving(state, read.epoch, primary) => {
                actions.push(Action::HedgeRead);
            }
            Hedge::Sent { commit_lsn } => {
                for replica_id in ReplicaSet::ALL.without_replica(primary.replica_id).iter_replicas() {
                    let replica = &state.replicas[replica_id];
                    let is_matched = self.get_followed_epoch(state, replica_id) == Some(read.epoch);
                    if (is_matched || !self.has_rule(Rule::HedgeSessionCheck))
                        && (replica.is_complete || !self.has_rule(Rule::HedgeCompleteness))
                    {
                        let min_lsn = if self.has_rule(Rule::HedgeCatchUp) { commit_lsn } else { 1 };
                        // Later appends may have told the replica of later commits.
                        let applied_lsns = min_lsn..=primary.commit_lsn.min(replica.durable_lsn);
                        actions.extend(applied_lsns.map(|lsn| Action::ServeHedgedRead { replica_id, lsn }));
                    }
                }
            }
            _ => {}
        }
    }

    pub fn hedge_read(&self, state: &mut State) {
        let read = state.read.expect("HedgeRead is listed only for a pending read");
        let commit_lsn = state.get_primary_mut(read.epoch).commit_lsn;
        state.read = Some(PendingRead { hedge: Hedge::Sent { commit_lsn }, ..read });
    }

    pub fn serve_hedged_read(&self, state: &mut State, replica_id: ReplicaId, applied_lsn: Lsn) {
        let read = state.read.expect("ServeHedgedRead is listed only for a pending read");
        let replica = state.replicas[replica_id];
        state.history.record_violation_if(Promise::P3, !replica.is_complete);
        self.record_event_if(Event::HedgedReadAfterFailover, read.epoch > 1);
        self.record_event_if(Event::HedgedReadAfterRebuild, replica.session.id != 0);
        let hedge = Hedge::Answered { log: replica.log.get_prefix(applied_lsn) };
        state.read = Some(PendingRead { hedge, ..read });
    }
}
