//! Decides when to release the attachments that an earlier process of this gateway or an absent writer has left.

use std::time::Duration;

use tervol_protocol::{GatewayInstance, NbdPeer, RecordedAttachment, Release};

use super::driver::SharedCore;
use super::socket_peer::{ProcessState, has_process_exited, read_process_state};

/// How long a client that the gateway cannot identify has to reconnect.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) async fn remove_exited_writers(shard: &SharedCore) {
    let absent_writers = shard.lock_state().core.list_absent_writers();
    for writer in absent_writers {
        let has_exited = tokio::task::spawn_blocking(move || has_process_exited(writer.peer)).await;
        if has_exited.unwrap_or(false) {
            shard.update_state(|state| state.core.remove_absent_writer(writer));
        }
    }
}

/// `unused_duration` is how long a client could have reconnected. Blocks on `/proc`.
pub(super) fn plan_release(
    attachment: &RecordedAttachment,
    instance: GatewayInstance,
    unused_duration: Duration,
) -> Option<Release> {
    let RecordedAttachment { volume_id, generation, ref writers, is_multi_writer } = *attachment;
    // A running process and a client over TLS keep their claim.
    let keeps_claim =
        |peer: &NbdPeer| matches!(peer, NbdPeer::Host(_)) || read_process_state(*peer) == ProcessState::Running;
    if writers.iter().any(keeps_claim) {
        return None;
    }
    let is_exit_proved = |peer: &NbdPeer| match peer {
        // A `start_id` of 0 means that `/proc` hides the process.
        NbdPeer::LocalProcess { start_id: 0, .. } | NbdPeer::Process { start_id: 0, .. } => false,
        _ => has_process_exited(*peer),
    };
    let has_writer_exited = !is_multi_writer && !writers.is_empty() && writers.iter().all(is_exit_proved);
    let release = Release { volume_id, generation, instance, has_writer_exited };
    (has_writer_exited || unused_duration >= RECONNECT_TIMEOUT).then_some(release)
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test]
    async fn release_without_a_fence_only_if_no_writer_can_return() {
        let (socket, _other_end) = tokio::net::UnixStream::pair().unwrap();
        let running =
            crate::runtime::socket_peer::identify_process(socket.as_fd(), socket.peer_cred().unwrap()).unwrap().peer;
        let kernel_boot_id = crate::runtime::get_kernel_boot_id();
        let build_foreign_process = |kernel_boot_id| NbdPeer::ForeignProcess { kernel_boot_id, pidfd_inode: 1 };
        let exited = NbdPeer::Process { pid: i32::MAX, start_id: 1 };
        for (writer, is_multi_writer, expected) in [
            (Some(running), false, [None, None]),
            (Some(NbdPeer::Host([127, 0, 0, 1].into())), false, [None, None]),
            (Some(exited), false, [Some(true), Some(true)]),
            (Some(exited), true, [None, Some(false)]),
            (Some(NbdPeer::Process { pid: i32::MAX, start_id: 0 }), false, [None, Some(false)]),
            (Some(NbdPeer::Unknown), false, [None, Some(false)]),
            (Some(build_foreign_process(kernel_boot_id)), false, [None, Some(false)]),
            (Some(build_foreign_process(!kernel_boot_id)), false, [Some(true), Some(true)]),
            (None, false, [None, Some(false)]),
        ] {
            let attachment = RecordedAttachment {
                volume_id: Default::default(),
                generation: Default::default(),
                writers: Vec::from_iter(writer),
                is_multi_writer,
            };
            let releases = [Duration::ZERO, RECONNECT_TIMEOUT]
                .map(|duration| plan_release(&attachment, Default::default(), duration));
            assert_eq!(releases.map(|release| Some(release?.has_writer_exited)), expected, "{attachment:?}");
        }
    }
}
