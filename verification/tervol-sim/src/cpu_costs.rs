//! The time that one iteration of a server's event loop occupies its thread.
//!
//! The constants are rounded from profiles of the rebuild benchmark. See `journal/background-work.md`.

use std::time::Duration;

use tervol_protocol::Message;
use tervol_storage::DiskOperation;

use crate::network::estimate_message_bytes;

pub(crate) const ITERATION_COST: Duration = Duration::from_micros(15);
/// To send or to receive one, with its system call and its replication logic.
const MESSAGE_COST: Duration = Duration::from_micros(30);
const DISK_REQUEST_COST: Duration = Duration::from_micros(25);
/// Encryption, copies and TCP.
const MESSAGE_KIB_COST: Duration = Duration::from_nanos(1200);
/// Checksums, copies and the block map.
const DISK_KIB_COST: Duration = Duration::from_nanos(400);

pub(crate) fn compute_message_cost(message: &Message) -> Duration {
    MESSAGE_COST + MESSAGE_KIB_COST * (estimate_message_bytes(message) >> 10) as u32
}

pub(crate) fn compute_disk_cost(operation: &DiskOperation) -> Duration {
    DISK_REQUEST_COST + DISK_KIB_COST * (operation.get_transfer_bytes() >> 10) as u32
}
