//! The confirmation of a log that has lost its end without any detection.
//!
//! Invariant: a confirmed log has every record that an earlier boot has acknowledged to the primary that confirmed it.

use super::{Action, ProtocolModel};
use crate::replica_set::REPLICA_IDS;
use crate::rule::Rule;
use crate::state::{Confirmation, State};

impl ProtocolModel {
    pub fn list_confirmation_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for replica_id in REPLICA_IDS.into_iter().filter(|&id| !state.replicas[id].is_confirmed()) {
            let Some(followed_epoch) = self.get_followed_epoch(state, replica_id) else { continue };
            let replica = &state.replicas[replica_id];
            match replica.confirmation {
                Some(Confirmation::Sent { epoch, required_lsn }) if epoch == followed_epoch => actions
                    .extend((replica.log.get_last_lsn() >= required_lsn).then_some(Action::ConfirmLog { replica_id })),
                _ => {
                    let epoch_state = state.get_epoch(followed_epoch);
                    let primary = epoch_state.primary.filter(|primary| primary.commit_lsn >= epoch_state.start_lsn);
                    let required_lsn = match primary {
                        // The first append of the epoch may arrive at any time.
                        _ if !self.has_rule(Rule::ConfirmationBootCheck) => epoch_state.start_lsn,
                        Some(primary) if !self.has_rule(Rule::ConfirmationLsnCheck) => primary.commit_lsn,
                        Some(_) => epoch_state.log.get_last_lsn(),
                        None => continue,
                    };
                    actions.push(Action::SendConfirmation { replica_id, epoch: followed_epoch, required_lsn });
                }
            }
        }
    }
}
