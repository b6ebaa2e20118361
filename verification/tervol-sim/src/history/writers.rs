//! Checks that a superseded writer never overwrites its successor.

use super::{GuestOperation, History, OperationKind};
use crate::{Client, OperationId, Violation};

struct SavedWrite {
    id: OperationId,
    client: Client,
    invocation_tick: u64,
    response_tick: u64,
}

impl SavedWrite {
    fn from_operation((id, operation): (OperationId, &GuestOperation)) -> Option<Self> {
        let is_mutation = !matches!(operation.kind, OperationKind::Read | OperationKind::GetAllocation);
        let response = operation.response.filter(|response| is_mutation && response.result.is_ok())?;
        Some(Self {
            id,
            client: operation.client,
            invocation_tick: operation.invocation_tick,
            response_tick: response.tick,
        })
    }

    fn precedes(&self, other: &Self) -> bool {
        self.response_tick < other.invocation_tick
    }
}

impl History {
    /// No write of another writer lies between two writes of one guest, or of one connection over TLS.
    pub(super) fn check_writers(&self, volume: usize) -> Result<(), Violation> {
        let writes = self.iter_operations().filter_map(SavedWrite::from_operation);
        let writes = Vec::from_iter(writes.filter(|write| write.client.volume == volume));
        for write in writes.iter().filter(|write| write.client.guest_id.is_some()) {
            let is_same_guest = |other: &SavedWrite| other.client.guest_id == write.client.guest_id;
            let is_same_connection =
                |other: &SavedWrite| other.client == write.client || write.client.tls_sequence.is_none();
            for is_same_writer in [&is_same_guest as &dyn Fn(&SavedWrite) -> bool, &is_same_connection] {
                let own_writes = writes.iter().filter(|other| is_same_writer(other));
                let first = own_writes.min_by_key(|other| other.response_tick).expect("`write` is one of them");
                let is_successor =
                    |other: &&SavedWrite| !is_same_writer(other) && first.precedes(other) && other.precedes(write);
                if let Some(successor) = writes.iter().find(is_successor) {
                    return Err(Violation::SupersededWriter { operation: write.id, successor: successor.id });
                }
            }
        }
        Ok(())
    }
}
