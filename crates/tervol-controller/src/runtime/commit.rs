//! Turns commands into log entries.

use std::sync::Arc;
use std::time::SystemTime;

use tervol_api::ApiError;
use tervol_protocol::{ClusterId, TimelineId, VersionRange};

use super::context::Context;
use super::format::Batch;
use crate::Command;

/// Returns once idempotent `commands` are applied. They need no decision of the reconciler, so they bypass it.
pub(super) async fn commit_commands(context: &Context, commands: Vec<Command>) -> Result<(), ApiError> {
    let raft = context.raft.get().ok_or(ApiError::NotLeader)?;
    if commands.iter().any(requires_authority) {
        let (locked, now) = context.shared.lock();
        locked.core.validate_authority(now)?;
    }
    let actor = super::actor::find_actor();
    let commands: Vec<_> = commands.into_iter().map(|command| command.with_actor(actor.as_deref())).collect();
    let write = raft.client_write(build_batch(&commands));
    match tokio::time::timeout(context.timeouts.commit, write).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(ApiError::NotLeader),
    }
}

/// Locked controllers still record who calls them, and take the commands that end the lock.
fn requires_authority(command: &Command) -> bool {
    match command {
        Command::RecordSerial { .. } | Command::RecordApiClient { .. } | Command::ResumeWithoutServers { .. } => false,
        Command::Recover(command) => !command.is_part_of_start(),
        _ => true,
    }
}

/// A new cluster starts at the newest version. The log shows whether it is new, because the state may not be applied yet.
pub(super) fn build_first_batch(context: &Context) -> Arc<Batch> {
    let is_new = context.log_store.get().is_some_and(|log_store| !log_store.is_cluster_initialized());
    let mut commands =
        Vec::from_iter(is_new.then(|| Command::FinalizeUpgrade { version: VersionRange::get_supported().max }));
    commands.push(Command::InitializeCluster { cluster_id: ClusterId(rand::random()) });
    commands.push(Command::StartTimeline { timeline_id: TimelineId(rand::random()) });
    Arc::new(Batch::Commands(commands))
}

/// In milliseconds since the Unix epoch.
pub(super) fn read_wall_clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(super) fn build_batch(commands: &[Command]) -> Arc<Batch> {
    let unix_milliseconds = read_wall_clock();
    Arc::new(Batch::Commands([&[Command::SetClock { unix_milliseconds }], commands].concat()))
}
