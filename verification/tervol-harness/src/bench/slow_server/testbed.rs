//! The clusters on which a server can be slowed.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rustix::process::{Signal, kill_process};

use crate::faults::{FaultCluster, FaultOptions};
use crate::process::{ChildGuard, locate_binary, run_command};

/// What the faults divide: a disk of 1 GB/s and a link of 10 Gbit/s.
const DISK_BYTES_PER_SECOND: u64 = 1_000_000_000;
const LINK_BYTES_PER_SECOND: u64 = 1_250_000_000;
/// Half of the default period of a control group's processor quota.
const PAUSE_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SlowFault {
    /// Ten times the disk's measured write latency, and 100 MB/s
    Disk10,
    /// A hundred times that latency, and 10 MB/s
    Disk100,
    /// 1% of the packets in each direction are lost
    Loss1,
    Loss5,
    /// 100 Mbit/s in each direction
    Link100,
    /// The process is stopped for 50 of every 100 ms
    Processor,
}

pub trait Testbed {
    fn run_tervol(&self, arguments: &[&str]) -> Result<String>;
    /// Makes the cluster replace the server's replicas.
    fn start_replacement(&mut self, server: &str) -> Result<()>;
    fn inject_fault(&mut self, server: &str, fault: SlowFault) -> Result<()>;
    fn end_faults(&mut self, server: &str) -> Result<()>;
}

/// Serves one case.
pub struct LocalTestbed {
    /// Dropping it ends the pauses.
    pause_guard: Option<mpsc::Sender<()>>,
    pub cluster: FaultCluster,
}

impl LocalTestbed {
    pub fn start(fault: SlowFault) -> Result<Self> {
        let has_faulty_disks = matches!(fault, SlowFault::Disk10 | SlowFault::Disk100);
        let options =
            FaultOptions { server_count: 5, wal_bytes: 64 << 20, has_faulty_disks, ..FaultOptions::default() };
        Ok(Self { pause_guard: None, cluster: FaultCluster::start(&options)? })
    }

    pub fn close(self) -> Result<()> {
        drop(self.pause_guard);
        self.cluster.close()
    }

    fn slow_disk(&self, server: &str, factor: u32) -> Result<()> {
        let metrics = self.cluster.fetch_metrics(server)?;
        let sum_line = metrics.lines().find(|line| line.starts_with("tervol_server_wal_latency_seconds_sum"));
        let seconds: f64 =
            sum_line.and_then(|line| line.rsplit(' ').next()).context("no WAL latency is exported")?.parse()?;
        let latency = Duration::try_from_secs_f64(
            seconds / self.cluster.get_counter(server, "wal_latency_seconds_count")? as f64,
        )?;
        self.cluster.get_disk(server).slow_transfers(DISK_BYTES_PER_SECOND / u64::from(factor), latency * (factor - 1));
        Ok(())
    }

    fn pause_periodically(&mut self, server: &str) -> Result<()> {
        let pid = self.cluster.signal_node(server, Signal::CONT)?;
        let (guard, receiver) = mpsc::channel();
        self.pause_guard = Some(guard);
        thread::spawn(move || {
            while receiver.recv_timeout(PAUSE_DURATION) == Err(RecvTimeoutError::Timeout) {
                kill_process(pid, Signal::STOP)?;
                thread::sleep(PAUSE_DURATION);
                kill_process(pid, Signal::CONT)?;
            }
            anyhow::Ok(())
        });
        Ok(())
    }
}

impl Testbed for LocalTestbed {
    fn run_tervol(&self, arguments: &[&str]) -> Result<String> {
        self.cluster.run_tervol(arguments)
    }

    fn start_replacement(&mut self, server: &str) -> Result<()> {
        self.cluster.kill_node(server)
    }

    fn inject_fault(&mut self, server: &str, fault: SlowFault) -> Result<()> {
        let ip = self.cluster.get_node(server)?.ip;
        match fault {
            SlowFault::Disk10 => self.slow_disk(server, 10),
            SlowFault::Disk100 => self.slow_disk(server, 100),
            SlowFault::Loss1 => self.cluster.get_network().drop_random_packets(ip, 1),
            SlowFault::Loss5 => self.cluster.get_network().drop_random_packets(ip, 5),
            SlowFault::Link100 => self.cluster.throttle_node(server, LINK_BYTES_PER_SECOND / 100),
            SlowFault::Processor => self.pause_periodically(server),
        }
    }

    /// The other faults end with the cluster.
    fn end_faults(&mut self, _server: &str) -> Result<()> {
        self.pause_guard = None;
        Ok(())
    }
}

/// The cluster of `TERVOL_CONFIG`.
pub(super) struct ExternalTestbed {
    fault_command: PathBuf,
    drained_server: Option<String>,
    /// The command returns only when the server has no replica.
    drain_process: Option<ChildGuard>,
}

impl ExternalTestbed {
    pub fn new(fault_command: &Path) -> Self {
        Self { fault_command: fault_command.to_owned(), drained_server: None, drain_process: None }
    }
}

impl Testbed for ExternalTestbed {
    fn run_tervol(&self, arguments: &[&str]) -> Result<String> {
        run_command(Command::new(locate_binary()?).args(arguments))
    }

    fn start_replacement(&mut self, server: &str) -> Result<()> {
        self.drained_server = Some(server.to_owned());
        self.drain_process = Some(ChildGuard::spawn(Command::new(locate_binary()?).args(["server", "drain", server]))?);
        Ok(())
    }

    fn inject_fault(&mut self, server: &str, fault: SlowFault) -> Result<()> {
        let fault = fault.to_possible_value().expect("no variant is skipped");
        run_command(Command::new(&self.fault_command).args([server, fault.get_name()])).map(drop)
    }

    fn end_faults(&mut self, server: &str) -> Result<()> {
        self.drain_process = None;
        if let Some(drained_server) = self.drained_server.take() {
            self.run_tervol(&["server", "uncordon", &drained_server])?;
        }
        run_command(Command::new(&self.fault_command).args([server, "none"])).map(drop)
    }
}
