//! Detects that a restart has moved the gateway out of the kernel's initial PID namespace, whose processes keep running.
//!
//! A move out of another namespace is not detected, because it looks like the restart of a container with all its processes.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

use super::socket_peer::get_uptime_ticks;
use super::state_file::StateFile;

/// `PROC_PID_INIT_INO` in the kernel.
const INITIAL_NAMESPACE_INODE: u64 = 0xEFFF_FFFC;

static NAMESPACE_CHANGE_TICKS: OnceLock<u64> = OnceLock::new();

/// Returns the uptime at which the gateway left the initial namespace, if it has during this kernel boot.
pub(super) fn find_namespace_change_ticks() -> Option<u64> {
    NAMESPACE_CHANGE_TICKS.get().copied()
}

/// Call it once this process owns `socket_path`, and before it checks whether a client has exited. Blocks.
pub(super) fn record_pid_namespace(socket_path: &Path) {
    let Ok(namespace) = std::fs::metadata("/proc/self/ns/pid") else { return };
    // The file exists once a process has run in the initial namespace.
    let file = StateFile::new(socket_path, "namespace");
    let change_ticks = if namespace.ino() == INITIAL_NAMESPACE_INODE {
        None
    } else {
        let Some(saved_ticks) = file.load_state::<Option<u64>>() else { return };
        Some(*NAMESPACE_CHANGE_TICKS.get_or_init(|| saved_ticks.unwrap_or_else(get_uptime_ticks)))
    };
    if let Err(error) = file.save_state(|| Some(change_ticks)) {
        tracing::warn!(%error, "cannot record the gateway's PID namespace");
    }
}
