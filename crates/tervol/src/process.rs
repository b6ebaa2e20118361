//! Processes that outlive the command that started them.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal, setsid};

pub const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub enum Lifetime {
    Detached,
    /// The kernel kills the node when the calling thread ends.
    UntilParentExits,
}

pub struct Process {
    pub pid: i32,
    /// The boot ID and the start time, which distinguish the process from a later one with the same PID.
    pub start_id: String,
}

impl Process {
    /// Runs this executable as `tervol <subcommand> --config <config_path>` in a new session.
    pub fn spawn_node(subcommand: &str, config_path: &Path, log_path: &Path, lifetime: Lifetime) -> Result<Self> {
        Self::spawn_command(&[subcommand.as_ref(), "--config".as_ref(), config_path.as_ref()], log_path, lifetime)
    }

    pub fn spawn_command(arguments: &[&OsStr], log_path: &Path, lifetime: Lifetime) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments).current_dir("/");
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // SAFETY: the closure makes only system calls, which is allowed between fork and exec.
        unsafe {
            command.pre_exec(move || {
                setsid()?;
                Ok(set_parent_process_death_signal((lifetime == Lifetime::UntilParentExits).then_some(Signal::KILL))?)
            });
        }
        let pid = command
            .spawn()
            .with_context(|| format!("cannot start tervol with arguments={arguments:?}"))?
            .id()
            .try_into()?;
        Ok(Self { pid, start_id: read_start_id(pid).with_context(|| format!("cannot read /proc/{pid}/stat"))? })
    }

    /// True until the last thread has ended, because until then the process holds its files and sockets.
    pub fn is_running(&self) -> bool {
        self.read_status().is_some_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
    }

    /// True if the process has received SIGKILL or has released its memory.
    pub fn is_exiting(&self) -> bool {
        self.read_status().is_some_and(|status| {
            let pending = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:\t")?, 16).ok());
            pending.is_some_and(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0) || !status.contains("VmSize:")
        })
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.is_running()) else { return Ok(()) };
        match kill_process(pid, signal) {
            Err(rustix::io::Errno::SRCH) => Ok(()),
            result => result.with_context(|| format!("cannot signal pid={}", self.pid)),
        }
    }

    /// Returns whether the process exited within `timeout`.
    pub async fn wait_for_exit(&self, timeout: Duration) -> bool {
        let start = Instant::now();
        while self.is_running() && start.elapsed() < timeout {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        !self.is_running()
    }

    fn read_status(&self) -> Option<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        (read_start_id(self.pid)? == self.start_id).then_some(status)
    }
}

fn read_start_id(pid: i32) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // `starttime` is the 20th field after the command name, which may contain spaces and parentheses.
    let start_time = stat.rsplit_once(')')?.1.split_whitespace().nth(19)?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Some(format!("{}/{start_time}", boot_id.trim()))
}
