//! Identifies the process and the user at the other end of the NBD socket. Everything here blocks.

use std::sync::LazyLock;
use std::time::Duration;

use nix::unistd::{Uid, User};
use procfs::process::{Process, StatFlags};
use rustix::io::Errno;
use rustix::param::clock_ticks_per_second;
use rustix::process::{Pid, test_kill_process};
use rustix::time::{ClockId, clock_gettime};
use tervol_protocol::{GatewayId, NbdPeer};
use tokio::net::unix::UCred;

use super::export_filter::ExportFilter;

/// Returns a constant where `/proc` hides the ID.
pub fn get_kernel_boot_id() -> u64 {
    static BOOT_ID: LazyLock<u64> =
        LazyLock::new(|| GatewayId::from_name(&procfs::sys::kernel::random::boot_id().unwrap_or_default()).0);
    *BOOT_ID
}

pub(super) fn identify_process(credentials: UCred) -> NbdPeer {
    let Some(mut pid) = credentials.pid().filter(|pid| *pid > 0) else { return NbdPeer::Unknown };
    while let Some(parent_pid) = find_worker_parent(pid) {
        pid = parent_pid;
    }
    NbdPeer::Process { pid, start_id: find_start_id(pid).unwrap_or_default() }
}

pub(super) fn has_process_exited(peer: NbdPeer) -> bool {
    match peer {
        // `/proc` hides this process.
        NbdPeer::Process { pid, start_id: 0 } => Pid::from_raw(pid).map(test_kill_process) == Some(Err(Errno::SRCH)),
        NbdPeer::Process { pid, start_id } => find_start_id(pid) != Some(start_id),
        NbdPeer::Host(_) | NbdPeer::Unknown | NbdPeer::Unrecorded => false,
    }
}

/// Returns the present time on the clock of a process's start time.
pub(super) fn get_uptime_ticks() -> u64 {
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).expect("the uptime is not negative");
    (uptime * clock_ticks_per_second() as u32).as_secs()
}

/// Returns false if the start time of `peer` is unknown.
pub(super) fn has_started_since(peer: NbdPeer, uptime_ticks: u64) -> bool {
    let NbdPeer::Process { start_id: start_id @ 1.., .. } = peer else { return false };
    start_id.wrapping_sub(get_kernel_boot_id()) >= uptime_ticks
}

/// Returns `None` if the process has exited, or if `/proc` hides the processes of other users.
fn find_start_id(pid: i32) -> Option<u64> {
    let stat = Process::new(pid).ok()?.stat().ok().filter(|stat| stat.state != 'Z')?;
    Some(get_kernel_boot_id().wrapping_add(stat.starttime))
}

/// Returns the parent if it forked `pid` as a worker of the same program, as fio does for each job. A daemon has not
/// executed a program since its fork either, but its command line is not that of the process that has adopted it.
fn find_worker_parent(pid: i32) -> Option<i32> {
    let process = Process::new(pid).ok()?;
    let stat = process.stat().ok().filter(|stat| stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0)?;
    (process.cmdline().ok()? == Process::new(stat.ppid).ok()?.cmdline().ok()?).then_some(stat.ppid)
}

/// Confines the user `NAME` to the volumes `NAME` and `NAME.*`. Root and the gateway's own user get no filter, since
/// they can read its credentials.
pub(super) fn build_user_filter(credentials: UCred) -> Option<ExportFilter> {
    let uid = Uid::from_raw(credentials.uid());
    if uid.is_root() || uid == Uid::effective() {
        return None;
    }
    Some(match User::from_uid(uid) {
        Ok(Some(User { name, .. })) => ExportFilter::new(format!("user {name:?}"), vec![format!("{name}.*"), name]),
        _ => ExportFilter::new(format!("uid={uid}, which has no user name,"), Vec::new()),
    })
}
