//! Identifies the process and the user at the other end of the NBD socket. Everything here blocks.

use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::time::Duration;

use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerPidfd;
use nix::unistd::{Uid, User};
use procfs::process::{Process, StatFlags, all_processes};
use procfs::{ProcError, ProcResult};
use rustix::fs::{FsWord, PROC_SUPER_MAGIC, fstat, fstatfs, statfs};
use rustix::io::Errno;
use rustix::param::clock_ticks_per_second;
use rustix::process::{Pid, test_kill_process};
use rustix::time::{ClockId, clock_gettime};
use tervol_protocol::{GatewayId, NbdPeer};
use tokio::net::unix::UCred;

use super::export_filter::ExportFilter;
use crate::attachment::ClientPeer;

/// Returns a constant where `/proc` hides the ID.
pub fn get_kernel_boot_id() -> u64 {
    static BOOT_ID: LazyLock<u64> =
        LazyLock::new(|| GatewayId::from_name(&procfs::sys::kernel::random::boot_id().unwrap_or_default()).0);
    *BOOT_ID
}

/// Equals [`get_kernel_boot_id`] where `/proc` hides the ID.
static UNKNOWN_BOOT_ID: LazyLock<u64> = LazyLock::new(NbdPeer::compute_unknown_boot_id);

/// Returns [`UNKNOWN_BOOT_ID`] if a container runtime has mounted its own ID over the kernel's, because that one changes
/// without a reboot.
pub(super) fn get_verified_boot_id() -> u64 {
    static BOOT_ID: LazyLock<u64> = LazyLock::new(|| match statfs("/proc/sys/kernel/random/boot_id") {
        Ok(file_system) if file_system.f_type == PROC_SUPER_MAGIC => get_kernel_boot_id(),
        _ => *UNKNOWN_BOOT_ID,
    });
    *BOOT_ID
}

pub(super) fn can_detect_reboot() -> bool {
    get_verified_boot_id() != *UNKNOWN_BOOT_ID
}

/// Returns true only if both `recorded_boot_id` and the present ID are known, and differ.
pub(super) fn is_other_boot(recorded_boot_id: u64) -> bool {
    can_detect_reboot() && recorded_boot_id != *UNKNOWN_BOOT_ID && recorded_boot_id != get_verified_boot_id()
}

/// The file system of pidfds since Linux 6.9. Before it, all pidfds have one inode.
const PIDFS_MAGIC: FsWord = 0x5049_4446;

/// The kernel reuses the inode of a PID namespace only after all its processes have exited.
fn read_namespace_inode() -> io::Result<u64> {
    match std::fs::metadata("/proc/self/ns/pid") {
        // The kernel was built without PID namespaces.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(NbdPeer::INITIAL_NAMESPACE_INODE),
        result => Ok(result?.ino()),
    }
}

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
        let namespace_inode = read_namespace_inode()?;
        Ok(NbdPeer::LocalProcess { kernel_boot_id: get_verified_boot_id(), namespace_inode, pid, start_id })
    };
    Ok(ClientPeer { peer: build_peer(root_pid)?, worker: (pid != root_pid).then(|| build_peer(pid)).transpose()? })
}

fn identify_foreign_process(socket: BorrowedFd) -> io::Result<NbdPeer> {
    let kernel_boot_id = get_verified_boot_id();
    let pidfd = match getsockopt(&socket, PeerPidfd) {
        Err(nix::errno::Errno::ENOPROTOOPT) => None,
        result => Some(result?),
    };
    Ok(match pidfd {
        Some(pidfd) if fstatfs(&pidfd)?.f_type == PIDFS_MAGIC => {
            NbdPeer::ForeignProcess { kernel_boot_id, pidfd_inode: fstat(&pidfd)?.st_ino }
        }
        _ => NbdPeer::UnidentifiedProcess { kernel_boot_id },
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProcessState {
    /// Its PID is in use, and not shown to belong to another process.
    Running,
    Exited,
    /// This gateway cannot prove its exit.
    Unobservable,
}

/// Returns true only with proof, so no error counts as an exit.
pub(super) fn has_process_exited(peer: NbdPeer) -> bool {
    read_process_state(peer) == ProcessState::Exited
}

pub(super) fn read_process_state(peer: NbdPeer) -> ProcessState {
    if is_from_other_boot(peer) {
        return ProcessState::Exited;
    }
    let (pid, start_id, recorded_inode) = match peer {
        NbdPeer::LocalProcess { pid, start_id, namespace_inode, .. } => (pid, start_id, Some(namespace_inode)),
        NbdPeer::Process { pid, start_id } => (pid, start_id, None),
        _ => return ProcessState::Unobservable,
    };
    let comparable_id = Some(start_id).filter(|start_id| is_start_id_of_boot(*start_id, get_verified_boot_id()));
    let is_pid_released = Pid::from_raw(pid).map(test_kill_process) == Some(Err(Errno::SRCH))
        || comparable_id.is_some() && read_start_id(pid).is_ok_and(|current_id| current_id != comparable_id);
    match read_namespace_inode() {
        Ok(inode) if !is_pid_released && recorded_inode.unwrap_or(inode) == inode => ProcessState::Running,
        Ok(inode) if recorded_inode == Some(inode) => ProcessState::Exited,
        Ok(NbdPeer::INITIAL_NAMESPACE_INODE)
            if (start_id != 0 || recorded_inode.is_none())
                && matches!(is_in_any_namespace(pid, comparable_id), Ok(false)) =>
        {
            ProcessState::Exited
        }
        _ => ProcessState::Unobservable,
    }
}

fn is_from_other_boot(peer: NbdPeer) -> bool {
    match peer {
        NbdPeer::LocalProcess { kernel_boot_id, .. }
        | NbdPeer::ForeignProcess { kernel_boot_id, .. }
        | NbdPeer::UnidentifiedProcess { kernel_boot_id } => is_other_boot(kernel_boot_id),
        NbdPeer::Process { start_id, .. } => {
            start_id != 0
                && can_detect_reboot()
                && !is_start_id_of_boot(start_id, *UNKNOWN_BOOT_ID)
                && !is_start_id_of_boot(start_id, get_verified_boot_id())
        }
        NbdPeer::Host(_) | NbdPeer::Unknown | NbdPeer::Unrecorded => false,
    }
}

fn is_start_id_of_boot(start_id: u64, kernel_boot_id: u64) -> bool {
    start_id != 0 && start_id.wrapping_sub(kernel_boot_id) <= NbdPeer::MAX_UPTIME_TICKS
}

/// Returns false only if the connecting `peer` is shown to differ from `recorded`. One process has several identities if the
/// gateway's version, PID namespace or access to `/proc` has changed.
pub(super) fn may_match_record(peer: NbdPeer, recorded: NbdPeer) -> bool {
    use NbdPeer::{ForeignProcess, Host, LocalProcess, Process, UnidentifiedProcess};
    match (peer, recorded) {
        _ if peer.matches_record(recorded) => true,
        (Host(_), _) | (_, Host(_)) | (ForeignProcess { .. }, ForeignProcess { .. }) => false,
        (
            LocalProcess { .. } | ForeignProcess { .. } | UnidentifiedProcess { .. },
            LocalProcess { namespace_inode, .. },
        ) if read_namespace_inode().is_ok_and(|inode| inode == namespace_inode) => false,
        (
            LocalProcess { kernel_boot_id, start_id: start_id @ 1.., .. },
            LocalProcess { start_id: recorded_id, .. } | Process { start_id: recorded_id, .. },
        ) if is_start_id_of_boot(recorded_id, kernel_boot_id) => start_id == recorded_id,
        _ => true,
    }
}

/// Returns whether a process with `start_id`, or any process for `None`, has `pid` in this PID namespace or a nested one. Fails
/// if `/proc` hides processes.
fn is_in_any_namespace(pid: i32, start_id: Option<u64>) -> ProcResult<bool> {
    // With `hidepid`, the listing omits other users' processes without an error.
    read_start_id(1)?;
    for process in all_processes()? {
        let is_match = process.and_then(|process| {
            Ok(read_start_id(process.pid)?.is_some_and(|current_id| start_id.unwrap_or(current_id) == current_id)
                && process.status()?.nspid.is_none_or(|pids| pids.contains(&pid)))
        });
        match is_match {
            Ok(false) => {}
            Err(error) if is_missing_process(&error) => {}
            result => return result,
        }
    }
    Ok(false)
}

/// Returns the present time on the clock of a process's start time.
pub(super) fn get_uptime_ticks() -> u64 {
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).expect("the uptime is not negative");
    (uptime * clock_ticks_per_second() as u32).as_secs()
}

/// Returns false if the start time of `peer` is unknown.
pub(super) fn has_started_since(peer: NbdPeer, uptime_ticks: u64) -> bool {
    find_start_ticks(peer).is_some_and(|start_ticks| start_ticks >= uptime_ticks)
}

pub(super) fn find_start_ticks(peer: NbdPeer) -> Option<u64> {
    let NbdPeer::LocalProcess { start_id: start_id @ 1.., .. } = peer else { return None };
    Some(start_id.wrapping_sub(get_verified_boot_id()))
}

/// Returns `None` if `/proc` hides the process, or if it no longer exists.
fn ignore_hidden_process<T>(result: ProcResult<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_missing_process(&error) || matches!(error, ProcError::PermissionDenied(_)) => Ok(None),
        result => result.map(Some).map_err(io::Error::other),
    }
}

fn is_missing_process(error: &ProcError) -> bool {
    match error {
        ProcError::Io(error, _) => Errno::from_io_error(error) == Some(Errno::SRCH),
        error => matches!(error, ProcError::NotFound(_)),
    }
}

/// A `/proc` that was mounted in an outer PID namespace shows another process under `pid`, so it counts as hiding this one.
fn open_process(pid: i32) -> ProcResult<Process> {
    if Process::myself()?.status()?.nspid.is_some_and(|pids| pids.len() > 1) {
        return Err(ProcError::PermissionDenied(None));
    }
    Process::new(pid)
}

/// Returns `None` if all threads of the process have exited.
fn read_start_id(pid: i32) -> ProcResult<Option<u64>> {
    // The kernel adds the offset of the reader's time namespace to a start time, so such a time counts as hidden.
    static HAS_TIME_OFFSET: LazyLock<bool> = LazyLock::new(|| {
        let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        offsets.lines().flat_map(|line| line.split_whitespace().skip(1)).any(|offset| offset != "0")
    });
    if *HAS_TIME_OFFSET {
        return Err(ProcError::PermissionDenied(None));
    }
    let stat = open_process(pid)?.stat()?;
    Ok((stat.state != 'Z' || stat.num_threads > 1).then(|| get_verified_boot_id().wrapping_add(stat.starttime)))
}

/// Returns the parent if it forked `pid` as a worker of the same program, as fio does for each job. A daemon has not
/// executed a program since its fork either, but its command line is not that of the process that has adopted it.
fn find_worker_parent(pid: i32) -> ProcResult<Option<i32>> {
    let process = open_process(pid)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prove_exit_only_in_recorded_or_initial_namespace_or_after_reboot() {
        use ProcessState::{Exited, Running, Unobservable};
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let pid = child.id() as i32;
        let start_id = read_start_id(pid).ok().flatten().unwrap_or_default();
        let (kernel_boot_id, inode) = (get_verified_boot_id(), read_namespace_inode().unwrap());
        let peers = [
            NbdPeer::LocalProcess { kernel_boot_id, namespace_inode: inode, pid, start_id },
            NbdPeer::LocalProcess { kernel_boot_id, namespace_inode: !inode, pid, start_id },
            NbdPeer::Process { pid, start_id },
            NbdPeer::LocalProcess { kernel_boot_id, namespace_inode: !inode, pid, start_id: 0 },
            NbdPeer::UnidentifiedProcess { kernel_boot_id },
        ];
        let states_before_exit = peers.map(read_process_state);
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(states_before_exit, [Running, Unobservable, Running, Unobservable, Unobservable]);
        let can_list_all = inode == NbdPeer::INITIAL_NAMESPACE_INODE && read_start_id(1).is_ok();
        let listed_state = if can_list_all { Exited } else { Unobservable };
        assert_eq!(peers.map(read_process_state), [Exited, listed_state, listed_state, Unobservable, Unobservable]);
        assert_eq!(
            has_process_exited(NbdPeer::Process { pid, start_id: 0 }),
            inode == NbdPeer::INITIAL_NAMESPACE_INODE
        );

        let kernel_boot_id = kernel_boot_id ^ 1 << 63;
        let peers = [
            NbdPeer::LocalProcess { kernel_boot_id, namespace_inode: !inode, pid: 1, start_id: 0 },
            NbdPeer::Process { pid: 1, start_id: kernel_boot_id },
            NbdPeer::UnidentifiedProcess { kernel_boot_id },
        ];
        assert_eq!(peers.map(read_process_state), [Exited; 3]);
    }

    #[test]
    fn distinguish_processes_only_by_comparable_ids() {
        let (kernel_boot_id, inode) = (get_verified_boot_id(), read_namespace_inode().unwrap());
        let [first_id, second_id] = [1, 2].map(|ticks| kernel_boot_id.wrapping_add(ticks));
        let build_local =
            |namespace_inode, pid, start_id| NbdPeer::LocalProcess { kernel_boot_id, namespace_inode, pid, start_id };
        let build_foreign = |pidfd_inode| NbdPeer::ForeignProcess { kernel_boot_id, pidfd_inode };
        for (peer, recorded, expected) in [
            (build_local(!inode, 7, 0), NbdPeer::Process { pid: 7, start_id: 0 }, true),
            (build_local(inode, 7, first_id), NbdPeer::Process { pid: 8, start_id: 0 }, true),
            (build_local(inode, 7, first_id), NbdPeer::Process { pid: 7, start_id: second_id }, false),
            (build_local(inode, 7, first_id), build_local(inode, 7, 0), true),
            (build_local(inode, 7, first_id), build_local(inode, 8, 0), false),
            (build_local(inode, 7, first_id), build_local(inode, 7, second_id), false),
            (build_local(inode, 7, first_id), build_local(!inode, 8, first_id), true),
            (build_local(inode, 7, first_id), build_local(!inode, 7, second_id), false),
            (build_local(inode, 7, first_id), build_foreign(1), true),
            (build_foreign(1), build_local(!inode, 7, first_id), true),
            (build_foreign(1), build_local(inode, 7, first_id), false),
            (build_foreign(1), build_foreign(2), false),
            (NbdPeer::Host([10, 0, 0, 1].into()), NbdPeer::Unknown, false),
        ] {
            assert_eq!(may_match_record(peer, recorded), expected, "peer={peer:?} recorded={recorded:?}");
        }
    }
}
