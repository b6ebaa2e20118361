//! Keeps each volume's writers known across a restart of the gateway, also while the controllers cannot record them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tervol_protocol::{ClusterId, ControlCommand, Message, NbdPeer, VolumeId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::driver::SharedCore;
use super::shards::Shards;
use super::socket_peer::{find_start_ticks, get_uptime_ticks, has_started_since};
use super::state_file::{SaveError, StateFile, decode_trailing_field, run_blocking};
use crate::attachment::ClientPeer;
use crate::timeouts::Timeouts;
use crate::writer_replay::AttachmentWriters;
use crate::{ClientId, ControlError, GatewayCore};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a client of version 0.1.0 has to reconnect before a later process may replace it. QEMU retries within 16 s.
const UNRECORDED_WRITER_TIMEOUT: Duration = Duration::from_secs(17);

#[derive(Clone, Default, Serialize, Deserialize)]
struct WriterState {
    /// When the first process wrote this file. A process that has started since is no client of version 0.1.0.
    creation_ticks: u64,
    /// The volumes on which such a process was admitted in place of an unrecorded writer. No other client may write.
    fenced_volumes: BTreeSet<(ClusterId, VolumeId)>,
    /// In the file, those of all attachments. In memory, those of the previous process that have yet to be replayed.
    attachments: Vec<AttachmentWriters>,
    /// The last client that was admitted in place of each volume's unrecorded writer. Version 0.1.0 let every client write, so
    /// any other process that predates the upgrade may yet resend a write.
    #[serde(deserialize_with = "decode_trailing_field")]
    replacement_writers: BTreeMap<(ClusterId, VolumeId), NbdPeer>,
}

pub(super) struct WriterFile {
    file: StateFile,
    shards: Arc<Shards>,
    timeouts: Timeouts,
    /// Its holder must not lock a shard.
    state: Mutex<WriterState>,
    /// Before it, no client of this process could attach.
    first_command_time: OnceLock<Instant>,
}

impl WriterFile {
    pub fn load(socket_path: &std::path::Path, shards: Arc<Shards>, timeouts: Timeouts) -> Arc<Self> {
        let file = StateFile::new(socket_path, "writers");
        let state =
            file.load_state().unwrap_or(WriterState { creation_ticks: get_uptime_ticks(), ..Default::default() });
        Arc::new(Self { file, shards, timeouts, state: Mutex::new(state), first_command_time: OnceLock::new() })
    }

    fn lock_state(&self) -> MutexGuard<'_, WriterState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Returns `None` once the shards have dropped the volumes of their clients for a shutdown.
    fn list_attachments(&self) -> Option<Vec<AttachmentWriters>> {
        let mut attachments = Vec::new();
        for shard in self.shards.get_all() {
            let state = Some(shard.lock_state()).filter(|state| !state.is_stopping)?;
            attachments.extend(state.core.iter_attachment_writers());
        }
        Some(attachments)
    }

    /// Call it after the shards have restored their attachments, and before their drivers start.
    pub fn start_replay(&self) {
        let restored = self.list_attachments().unwrap_or_default();
        self.finish_replays(|saved| restored.iter().any(|attachment| attachment.volume_id == saved.volume_id));
    }

    pub fn is_replaying(&self) -> bool {
        !self.lock_state().attachments.is_empty()
    }

    pub fn handle_command(&self, command: &ControlCommand) {
        self.first_command_time.get_or_init(Instant::now);
        if self.is_replaying() {
            self.finish_replays(|saved| saved.handle_command(command));
        }
    }

    fn finish_replays(&self, mut is_finished: impl FnMut(&mut AttachmentWriters) -> bool) {
        self.lock_state().attachments.retain_mut(|saved| !is_finished(saved));
        // A new attachment inherits the controllers' record, and its generation makes them ignore the replay.
        let is_replaying = self.is_replaying();
        for shard in self.shards.get_all() {
            shard.update_state(|state| state.core.set_attaches_paused(is_replaying));
        }
    }

    /// Replays the previous process's records, and saves every change. Never returns.
    pub async fn synchronize_writers(self: Arc<Self>, requests: mpsc::Sender<Message>) {
        let mut has_failed = false;
        loop {
            for saved in &self.lock_state().attachments {
                let _ = requests.try_send(Message::ControlRequest(Box::new(saved.build_request())));
            }
            let result = self.save_writers().await;
            if let (Err((error, _)), false) = (&result, has_failed) {
                tracing::error!(%error, "new writers need the controllers");
            }
            has_failed = result.is_err();
            if has_failed || self.is_replaying() {
                sleep(self.timeouts.ping_interval).await;
            } else {
                self.shards.writer_changes.notified().await;
            }
        }
    }

    /// An error also says whether the outdated file is removed.
    async fn save_writers(self: &Arc<Self>) -> Result<(), (SaveError, bool)> {
        let writer_file = self.clone();
        let save_state = move || {
            let result = writer_file.file.save_state(|| {
                let mut state = writer_file.lock_state().clone();
                state.attachments.extend(writer_file.list_attachments()?);
                Some(state)
            });
            result.map_err(|error| (error, writer_file.file.remove_outdated_state()))
        };
        run_blocking(save_state).await
    }

    /// Returns until when `peer` must leave the attached volume `name` to a client of version 0.1.0.
    pub fn find_unrecorded_writer_deadline(&self, shard: &SharedCore, name: &str, peer: NbdPeer) -> Option<Instant> {
        let is_later_process = has_started_since(peer, self.lock_state().creation_ticks);
        let deadline = *self.first_command_time.get_or_init(Instant::now) + UNRECORDED_WRITER_TIMEOUT;
        let is_awaited =
            is_later_process && Instant::now() < deadline && shard.lock_state().core.is_unrecorded_writer_awaited(name);
        is_awaited.then_some(deadline)
    }

    /// Returns whether the attached client may write. If it may, the gateway's next process will wait for it.
    pub async fn admit_writer(
        self: &Arc<Self>,
        shard: &SharedCore,
        client_id: ClientId,
        client: ClientPeer,
    ) -> Result<bool, ControlError> {
        let peer = client.peer;
        let is_later_process = has_started_since(peer, self.lock_state().creation_ticks);
        if !shard
            .update_state(|state| self.admit_unless_fenced(&mut state.core, client_id, client, is_later_process))?
        {
            return Ok(false);
        }
        let is_holder = shard.lock_state().core.find_client_volume(client_id).is_none_or(|volume| volume.is_holder());
        match self.save_writers().await {
            // A client over TLS also outlives a reboot of this machine, and so the file. The source of a handoff learns of a
            // standby's writer only from the controllers.
            Ok(()) if is_holder && !matches!(peer, NbdPeer::Host(_)) => return Ok(true),
            // The replay of the outdated file would replace the controllers' record.
            Err((error, false)) => return Err(ControlError::StateNotSaved { reason: error.to_string() }),
            _ => {}
        }
        let timeout = self.timeouts.control_timeout;
        let is_recorded =
            wait_until(Instant::now() + timeout, || shard.lock_state().core.is_writer_recorded(client_id));
        is_recorded.await.then_some(true).ok_or(ControlError::ControllerUnavailable { timeout })
    }

    fn admit_unless_fenced(
        &self,
        core: &mut GatewayCore,
        client_id: ClientId,
        client: ClientPeer,
        is_later_process: bool,
    ) -> Result<bool, ControlError> {
        let volume = core.find_client_volume(client_id).filter(|volume| !volume.config.is_multi_writer);
        let Some(volume) = volume else {
            return core.admit_client(client_id, Some(client));
        };
        let volume_key = (volume.config.cluster_id, volume.config.volume_id);
        // The unrecorded writer remains until the first write, so a later process that has only read fences nobody.
        let is_unwritten = volume.write_access.has_unrecorded_writer();
        let WriterState { creation_ticks, fenced_volumes, replacement_writers, .. } = &mut *self.lock_state();
        let is_other_earlier_process = find_start_ticks(client.peer).is_some_and(|ticks| ticks < *creation_ticks)
            && replacement_writers.get(&volume_key).is_some_and(|writer| !client.peer.matches_record(*writer))
            && !volume.write_access.list_writers().iter().any(|writer| client.peer.matches_record(writer.peer));
        if !is_unwritten && (is_other_earlier_process || !is_later_process && fenced_volumes.contains(&volume_key)) {
            tracing::warn!(volume = volume.config.name, peer = %client.peer, "the connection is read-only: its client may predate the gateway's upgrade, and another process has written");
            return Ok(false);
        }
        let may_write = core.admit_client(client_id, Some(client))?;
        if may_write && is_unwritten {
            replacement_writers.insert(volume_key, client.peer);
            _ = if is_later_process { fenced_volumes.insert(volume_key) } else { fenced_volumes.remove(&volume_key) };
        }
        Ok(may_write)
    }
}

/// Returns false if `is_done` is still false at `deadline`.
pub(super) async fn wait_until(deadline: Instant, is_done: impl Fn() -> bool) -> bool {
    while !is_done() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
    true
}
