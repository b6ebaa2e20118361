//! A backup's side of a pin.
//!
//! Invariant: a seal report claims the pin only if this process has followed the last pin record of the last elected epoch in the
//! session that the record names, and is confirmed. A restart or a reset clears the pin.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BootId, Epoch, Position, Record, RecordBody, ServerId, SessionId};

use super::LocalState;

#[derive(Clone, Copy)]
pub(crate) struct FollowedPin {
    position: Position,
    primary_server_id: ServerId,
}

impl LocalState {
    pub fn find_pinned_epoch(&self) -> Option<Epoch> {
        self.pin.map(|pin| pin.position.epoch)
    }

    /// Is called for each record that this process appends as a follower of `primary_server_id` in `session_id`.
    pub fn follow_pin(&mut self, record: &Record, primary_server_id: ServerId, session_id: SessionId, boot_id: BootId) {
        if let RecordBody::PinBackup(backup) = record.body {
            let is_named = backup.is_some_and(|backup| {
                (backup.replica_id, backup.session_id) == (self.replica_id, session_id)
                    && (backup.boot_id == boot_id || mutation::is_enabled(Mutation::AcceptPinOfEarlierBoot))
            });
            self.pin = is_named.then_some(FollowedPin { position: record.position, primary_server_id });
        }
    }

    /// Returns whether this replica has every record that was committed before the election of `epoch`. An epoch ends only after it
    /// has had a primary, or else by a jump.
    pub fn is_pinned_before(&self, epoch: Epoch) -> bool {
        let is_last =
            |pinned: Epoch| pinned.0 + 1 == epoch.0 || mutation::is_enabled(Mutation::ReportPinOfEarlierEpoch);
        self.is_confirmed && self.find_pinned_epoch().is_some_and(is_last)
    }

    /// Returns the server of the last primary if that has flushed every record that was committed before `epoch`. From its pin
    /// record on, no commit has preceded its own flush.
    pub fn find_current_former_primary(&self, epoch: Epoch) -> Option<ServerId> {
        let pin = self.pin.filter(|_| self.is_pinned_before(epoch))?;
        (pin.position.lsn <= self.log.get_commit_lsn()).then_some(pin.primary_server_id)
    }
}
