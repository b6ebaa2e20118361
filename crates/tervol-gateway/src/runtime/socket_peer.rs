//! Identifies the process and the user at the other end of the NBD socket. Everything here blocks.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::LazyLock;
use std::time::Duration;

use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerPidfd;
use nix::unistd::{Uid, User};
use procfs::process::{Process, StatFlags};
use procfs::{ProcError, ProcResult};
use rustix::fs::{FsWord, fstat, fstatfs};
use rustix::io::Errno;
use rustix::param::clock_ticks_per_second;
use rustix::process::{Pid, test_kill_process};
use rustix::time::{ClockId, clock_gettime};
use tervol_protocol::{GatewayId, NbdPeer};
use tokio::net::unix::UCred;

use super::export_filter::ExportFilter;
use super::pid_namespace::find_namespace_change_ticks;
use crate::attachment::ClientPeer;

/// Returns a constant where `/proc` hides the ID.
pub fn get_kernel_boot_id() -> u64 {
    static BOOT_ID: LazyLock<u64> =
        LazyLock::new(|| GatewayId::from_name(&procfs::sys::kernel::random::boot_id().unwrap_or_default()).0);
    *BOOT_ID
}

/// The file system of pidfds since Linux 6.9. Before it, all pidfds have one inode.
const PIDFS_MAGIC: FsWord = 0x5049_4446;

/// Fails instead of returning another identity than at the process's other connections, such as for lack of descriptors.
pub(super) fn identify_process(socket: BorrowedFd, credentials: UCred) -> io::Result<ClientPeer> {
    let Some(pid) = credentials.pid().filter(|pid| *pid > 0) else {
        return Ok(identify_foreign_process(socket)?.into());
    };
    let mut root_pid = pid;
    while let Some(parent_pid) = ignore_hidden_process(find_worker_parent(root_pid))?.flatten() {
        root_pid = parent_pid;
    }
    let build_peer = |pid| -> io::Result<_> {
        let start_id = ignore_hidden_process(read_start_id(pid))?.flatten().unwrap_or_default();
        Ok(NbdPeer::Process { pid, start_id })
    };
    Ok(ClientPeer { peer: build_peer(root_pid)?, worker: (pid != root_pid).then(|| build_peer(pid)).transpose()? })
}

fn identify_foreign_process(socket: BorrowedFd) -> io::Result<NbdPeer> {
    let pidfd = match getsockopt(&socket, PeerPidfd) {
        Err(nix::errno::Errno::ENOPROTOOPT) => return Ok(NbdPeer::Unknown),
        result => result?,
    };
    if fstatfs(&pidfd)?.f_type != PIDFS_MAGIC {
        return Ok(NbdPeer::Unknown);
    }
    Ok(NbdPeer::ForeignProcess { kernel_boot_id: get_kernel_boot_id(), pidfd_inode: fstat(&pidfd)?.st_ino })
}

/// Returns true only with proof, so no error counts as an exit.
pub(super) fn has_process_exited(peer: NbdPeer) -> bool {
    match peer {
        // Its `pid` may belong to the gateway's previous PID namespace.
        NbdPeer::Process { .. }
            if find_namespace_change_ticks().is_some_and(|ticks| !has_started_since(peer, ticks)) =>
        {
            false
        }
        NbdPeer::Process { pid, start_id } => {
            // A `start_id` of 0 means that `/proc` has hidden the process.
            Pid::from_raw(pid).map(test_kill_process) == Some(Err(Errno::SRCH))
                || start_id != 0 && read_start_id(pid).is_ok_and(|current_id| current_id != Some(start_id))
        }
        NbdPeer::ForeignProcess { kernel_boot_id, .. } => kernel_boot_id != get_kernel_boot_id(),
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

/// Returns `None` if `/proc` hides the process, or if it no longer exists.
fn ignore_hidden_process<T>(result: ProcResult<T>) -> io::Result<Option<T>> {
    match result {
        Err(ProcError::NotFound(_) | ProcError::PermissionDenied(_)) => Ok(None),
        Err(ProcError::Io(error, _)) if Errno::from_io_error(&error) == Some(Errno::SRCH) => Ok(None),
        result => result.map(Some).map_err(io::Error::other),
    }
}

/// Returns `None` if all threads of the process have exited.
fn read_start_id(pid: i32) -> ProcResult<Option<u64>> {
    let stat = Process::new(pid)?.stat()?;
    Ok((stat.state != 'Z' || stat.num_threads > 1).then(|| get_kernel_boot_id().wrapping_add(stat.starttime)))
}

/// Returns the parent if it forked `pid` as a worker of the same program, as fio does for each job. A daemon has not
/// executed a program since its fork either, but its command line is not that of the process that has adopted it.
fn find_worker_parent(pid: i32) -> ProcResult<Option<i32>> {
    let process = Process::new(pid)?;
    let stat = process.stat()?;
    let is_forked = stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0;
    Ok((is_forked && process.cmdline()? == Process::new(stat.ppid)?.cmdline()?).then_some(stat.ppid))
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
