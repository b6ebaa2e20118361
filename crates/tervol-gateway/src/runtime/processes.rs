//! Identifies the process at the other end of the NBD socket, and proves the exit of a process.

use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use procfs::process::{Process, Stat, StatFlags};
use procfs::{ProcError, ProcResult};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FsWord, PROC_SUPER_MAGIC, fstat, fstatfs, statfs};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};
use tervol_protocol::{GatewayId, ProcessId};

use crate::{ClientPeer, ClientProcess};

/// The file system of pidfds since Linux 6.9. Before it, all pidfds have one inode.
const PIDFS_MAGIC: FsWord = 0x5049_4446;
/// `PROC_PID_INIT_INO` in the kernel.
const INITIAL_NAMESPACE_INODE: u64 = 0xEFFF_FFFC;
/// Bounds the record of one connection.
const MAX_ANCESTOR_COUNT: usize = 256;

/// Returns a constant where `/proc` hides the ID.
pub fn get_kernel_boot_id() -> u64 {
    static BOOT_ID: LazyLock<u64> =
        LazyLock::new(|| GatewayId::from_name(&procfs::sys::kernel::random::boot_id().unwrap_or_default()).0);
    *BOOT_ID
}

/// Returns `None` if the ID is hidden, or if a container runtime has mounted its own ID over the kernel's, because that one
/// changes without a reboot.
pub fn find_verified_boot_id() -> Option<u64> {
    static BOOT_ID: LazyLock<Option<u64>> = LazyLock::new(|| {
        let is_from_kernel = statfs("/proc/sys/kernel/random/boot_id").ok()?.f_type == PROC_SUPER_MAGIC;
        Some(get_kernel_boot_id()).filter(|boot_id| is_from_kernel && *boot_id != GatewayId::from_name("").0)
    });
    *BOOT_ID
}

/// Returns true only if both `recorded_boot_id` and the present ID are known, and differ.
pub(super) fn is_other_boot(recorded_boot_id: Option<u64>) -> bool {
    recorded_boot_id.zip(find_verified_boot_id()).is_some_and(|(recorded, present)| recorded != present)
}

/// The kernel reuses the inode of a PID namespace only after all its processes have exited.
pub(super) fn read_namespace_inode() -> io::Result<u64> {
    match std::fs::metadata("/proc/self/ns/pid") {
        // The kernel was built without PID namespaces.
        Err(error) if error.kind() == io::ErrorKind::NotFound && std::fs::exists("/proc/self/ns")? => {
            Ok(INITIAL_NAMESPACE_INODE)
        }
        result => Ok(result?.ino()),
    }
}

/// `pid` is that of `SO_PEERCRED`, which is 0 for a process outside this PID namespace. Fails instead of returning another
/// identity than at the process's other connections, such as for lack of descriptors. Blocks on `/proc`.
/// Also returns the processes between a forked worker and its `parent_id`.
pub(super) fn identify_peer(pid: Option<i32>) -> io::Result<(ClientPeer, Vec<ProcessId>)> {
    let Some(id) = pid.filter(|pid| *pid > 0).map(read_unique_id).transpose()?.flatten() else {
        return Ok((ClientPeer::Unidentified, Vec::new()));
    };
    let mut ancestor_ids = list_forked_ancestors(id.pid)?;
    Ok((ClientPeer::Process(ClientProcess { id, parent_id: ancestor_ids.pop() }), ancestor_ids))
}

/// Returns the processes between `process` and its `parent_id`, for a connection that an earlier release has accepted. Blocks on `/proc`.
pub(super) fn list_intermediate_processes(process: ClientProcess) -> Vec<ProcessId> {
    let is_running = process.parent_id.is_some() && !has_process_exited(process.id);
    let ancestor_ids = is_running.then(|| list_forked_ancestors(process.id.pid).ok()).flatten();
    ancestor_ids.into_iter().flatten().filter(|id| Some(*id) != process.parent_id).collect()
}

/// Returns the chain of workers of one program that has forked `pid`, nearest first.
fn list_forked_ancestors(mut pid: i32) -> io::Result<Vec<ProcessId>> {
    let mut ancestor_ids = Vec::new();
    while let Some(parent_pid) = ignore_hidden_process(find_worker_parent(pid))?.flatten() {
        if ancestor_ids.len() == MAX_ANCESTOR_COUNT {
            return Err(io::Error::other(format!("it has more forked ancestors than limit={MAX_ANCESTOR_COUNT}")));
        }
        ancestor_ids.extend(read_unique_id(parent_pid)?);
        pid = parent_pid;
    }
    Ok(ancestor_ids)
}

/// A later process with the same PID would pass for one that has exited and left its connection open, as `nbd-client` does.
fn read_unique_id(pid: i32) -> io::Result<Option<ProcessId>> {
    match read_process_id(pid) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(result?.filter(|id| id.start_ticks.is_some() || id.pidfd_inode.is_some())),
    }
}

/// Returns `None` only if no running process has `pid` in this PID namespace.
fn read_process_id(pid: i32) -> io::Result<Option<ProcessId>> {
    let Some(checked_pid) = Pid::from_raw(pid.max(0)) else { return Ok(None) };
    let pidfd_inode = match pidfd_open(checked_pid, PidfdFlags::empty()) {
        Ok(pidfd) if poll(&mut [PollFd::new(&pidfd, PollFlags::IN)], Some(&Timespec::default()))? > 0 => {
            return Ok(None);
        }
        Ok(pidfd) => (fstatfs(&pidfd)?.f_type == PIDFS_MAGIC).then_some(fstat(&pidfd)?.st_ino),
        Err(error @ (Errno::MFILE | Errno::NFILE | Errno::NOMEM)) => return Err(error.into()),
        // A seccomp filter can refuse the call with any error.
        Err(_) => None,
    };
    let stat = ignore_hidden_process(open_process(pid).and_then(|process| process.stat()))?;
    let is_zombie = |stat: &Stat| stat.state == 'Z' && stat.num_threads <= 1;
    if stat.as_ref().is_some_and(is_zombie) || test_kill_process(checked_pid) == Err(Errno::SRCH) {
        return Ok(None);
    }
    // The kernel adds the offset of the reader's time namespace to a start time.
    static HAS_TIME_OFFSET: LazyLock<bool> =
        LazyLock::new(|| match std::fs::read_to_string("/proc/self/timens_offsets") {
            Ok(offsets) => offsets.lines().flat_map(|line| line.split_whitespace().skip(1)).any(|offset| offset != "0"),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        });
    let start_ticks = stat.map(|stat| stat.starttime).filter(|_| !*HAS_TIME_OFFSET);
    let (kernel_boot_id, namespace_inode) = (find_verified_boot_id(), read_namespace_inode()?);
    Ok(Some(ProcessId { kernel_boot_id, namespace_inode, pid, start_ticks, pidfd_inode }))
}

/// Returns true only with proof, so no error counts as an exit. Blocks on `/proc`.
pub(super) fn has_process_exited(recorded: ProcessId) -> bool {
    let Ok(namespace_inode) = read_namespace_inode() else { return false };
    if recorded.namespace_inode != namespace_inode {
        return is_other_boot(recorded.kernel_boot_id);
    }
    match read_process_id(recorded.pid) {
        // An equal start time overrides the boot ID, which an emulated `/proc` can change without a reboot.
        Ok(Some(present)) if present.is_same_process(recorded) => {
            present.start_ticks.and(recorded.start_ticks).or(present.pidfd_inode.and(recorded.pidfd_inode)).is_none()
                && is_other_boot(recorded.kernel_boot_id)
        }
        result => result.is_ok(),
    }
}

pub(super) async fn select_exited_processes(mut processes: Vec<ProcessId>) -> Vec<ProcessId> {
    if processes.is_empty() {
        return processes;
    }
    let select_processes = move || {
        processes.retain(|process| has_process_exited(*process));
        processes
    };
    tokio::task::spawn_blocking(select_processes).await.unwrap_or_default()
}

/// Returns `None` if `/proc` hides the process, or if it no longer exists.
fn ignore_hidden_process<T>(result: ProcResult<T>) -> io::Result<Option<T>> {
    match result {
        Err(ProcError::NotFound(_) | ProcError::PermissionDenied(_)) => Ok(None),
        Err(ProcError::Io(error, _)) if Errno::from_io_error(&error) == Some(Errno::SRCH) => Ok(None),
        result => result.map(Some).map_err(io::Error::other),
    }
}

/// A `/proc` that was mounted in an outer PID namespace shows another process under `pid`, so it counts as hiding this one.
fn open_process(pid: i32) -> ProcResult<Process> {
    if Process::myself()?.status()?.nspid.is_some_and(|pids| pids.len() > 1) {
        return Err(ProcError::PermissionDenied(None));
    }
    Process::new(pid)
}

/// Unlike `Process::cmdline`, accepts arguments that are not UTF-8.
fn read_command_line(process: &Process) -> ProcResult<Vec<u8>> {
    let mut bytes = Vec::new();
    process.open_relative("cmdline")?.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Returns the parent if it forked `pid` as a worker of the same program, as fio does for each job. A daemon has not
/// executed a program since its fork either, but its command line is not that of the process that has adopted it.
fn find_worker_parent(pid: i32) -> ProcResult<Option<i32>> {
    let process = open_process(pid)?;
    let stat = process.stat()?;
    let is_forked = stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0;
    Ok((is_forked && read_command_line(&process)? == read_command_line(&Process::new(stat.ppid)?)?)
        .then_some(stat.ppid))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_own_id() -> ProcessId {
        read_process_id(std::process::id() as i32).unwrap().unwrap()
    }

    fn change_boot_id(process: ProcessId) -> ProcessId {
        ProcessId { kernel_boot_id: Some(!get_kernel_boot_id()), ..process }
    }

    #[test]
    fn prove_exit_only_in_recorded_namespace_or_after_reboot() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let process = read_process_id(child.id() as i32).unwrap().unwrap();
        let foreign_process = ProcessId { namespace_inode: !process.namespace_inode, ..process };
        let results_before_exit = [process, foreign_process].map(has_process_exited);
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(results_before_exit, [false, false]);
        assert_eq!([process, foreign_process].map(has_process_exited), [true, false]);
        assert_eq!(has_process_exited(change_boot_id(foreign_process)), find_verified_boot_id().is_some());
    }

    #[test]
    fn keep_running_process_whose_boot_id_has_changed() {
        assert!(!has_process_exited(change_boot_id(read_own_id())));
    }

    #[test]
    fn distinguish_processes_with_one_pid() {
        let process = read_own_id();
        let earlier_process = ProcessId { start_ticks: Some(0), pidfd_inode: Some(0), ..process };
        assert!(!process.is_same_process(earlier_process) && has_process_exited(earlier_process));
        let foreign_process = ProcessId { namespace_inode: 1, start_ticks: None, pidfd_inode: None, ..process };
        assert!(!process.is_same_process(foreign_process));
        assert_eq!(identify_peer(Some(0)).unwrap(), (ClientPeer::Unidentified, Vec::new()));
    }
}
