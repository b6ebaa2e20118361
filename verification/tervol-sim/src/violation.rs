//! The ways in which a run fails.

use std::time::Duration;

use tervol_gateway::IoError;
use tervol_protocol::{Position, ReplicaId, VolumeId};

use crate::OperationId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("not linearizable: volume={volume} offset={offset}: no order explains {operation}\n{history}")]
    NotLinearizable { volume: usize, offset: u64, operation: String, history: String },
    #[error("corrupt read: {operation} returned bytes at offset={offset} that no guest wrote there")]
    CorruptRead { operation: OperationId, offset: u64 },
    #[error("fencing failed: {operation} succeeded, but was submitted after a later attachment had served I/O")]
    FencedOperationSucceeded { operation: OperationId },
    #[error("second writer: {operation} succeeded, although another writer had superseded its writer with {successor}")]
    SupersededWriter { operation: OperationId, successor: OperationId },
    #[error("displaced writer: the process that holds the volume has lost it to another one")]
    DisplacedWriter,
    #[error("unexpected guest error: {operation}: {error}")]
    UnexpectedError { operation: OperationId, error: IoError },
    #[error("not durable: volume_id={volume_id} {position:?} was acknowledged while flushed only on {holders:?}")]
    NotDurable { volume_id: VolumeId, position: Position, holders: Vec<ReplicaId> },
    #[error("saved write lost: volume_id={volume_id}: {saved:?} is not in the log that ends at {last:?}")]
    SavedWriteLost { volume_id: VolumeId, saved: Position, last: Position },
    #[error("last copy deleted: server={server} deleted replica_id={replica_id}, whose data may exist nowhere else")]
    LastCopyDeleted { server: usize, replica_id: ReplicaId },
    #[error("change undone: restored controllers have authority, although they lack {change}")]
    ChangeUndone { change: &'static str },
    #[error("position reused: volume_id={volume_id} has two different records at {position:?}")]
    PositionReused { volume_id: VolumeId, position: Position },
    #[error("replica differs {occasion}: replica_id={replica_id}: {difference}")]
    ReplicaDiffers { occasion: &'static str, replica_id: ReplicaId, difference: String },
    #[error("snapshot differs: volume={volume}: {difference}")]
    SnapshotDiffers { volume: usize, difference: String },
    #[error("request repeated: two snapshot operations started with token={token}")]
    RequestRepeated { token: u64 },
    #[error("false verification result: volume_id={volume_id}: {outcome} without injected damage")]
    FalseDifference { volume_id: VolumeId, outcome: String },
    #[error("log bound exceeded: server={server} retained_bytes={retained_bytes} limit_bytes={limit_bytes}")]
    LogBoundExceeded { server: usize, retained_bytes: u64, limit_bytes: u64 },
    #[error("backlog bound exceeded: server={server} backlog_bytes={backlog_bytes} limit_bytes={limit_bytes}")]
    BacklogBoundExceeded { server: usize, backlog_bytes: u64, limit_bytes: u64 },
    #[error("pinned backup behind: replica_id={replica_id} has not flushed {saved:?}, which was acknowledged")]
    PinnedBackupBehind { replica_id: ReplicaId, saved: Position },
    #[error("unexpected exit: server={server}: {error}")]
    UnexpectedExit { server: usize, error: String },
    #[error("timeout: {condition} within timeout={timeout:?}\n{state}")]
    Timeout { condition: String, timeout: Duration, state: String },
    #[error("failover loop: volume={volume} had election_count={election_count} because of one slow server")]
    FailoverLoop { volume: usize, election_count: u64 },
    #[error("busy loop: event_count={event_count} events within one simulated second")]
    BusyLoop { event_count: u64 },
    #[error("panic: {message}")]
    Panic { message: String },
}
