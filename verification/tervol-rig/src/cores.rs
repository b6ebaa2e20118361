//! Sets of cores, their assignment to nodes, and the time that a hypervisor withholds from them.

use std::io::Write;
use std::ops::Range;
use std::process::Command;
use std::{fs, thread};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tervol_harness::process::ChildGuard;

const CONTROL_CORE_COUNT: usize = 2;
const LOAD_CORE_COUNT: usize = 2;
const GATEWAY_CORE_COUNT: usize = 4;
/// Of `/proc/stat`: `idle` and `iowait`.
const IDLE_COLUMNS: Range<usize> = 4..6;
const STEAL_COLUMNS: Range<usize> = 8..9;

#[derive(Clone, Debug, PartialEq)]
pub struct Cores(pub Vec<usize>);

impl Cores {
    pub fn from_affinity() -> Result<Self> {
        let affinity = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|core| affinity.is_set(*core)).collect()))
    }

    /// Threads and processes that the calling thread starts inherit its cores.
    pub fn pin_current_thread(&self) -> Result<()> {
        let mut affinity = CpuSet::new();
        self.0.iter().for_each(|core| affinity.set(*core));
        Ok(sched_setaffinity(None, &affinity)?)
    }

    pub fn run_pinned<T: Send>(&self, function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let run_function = || self.pin_current_thread().and_then(|()| function());
        thread::scope(|scope| scope.spawn(run_function).join()).expect("the pinned thread panicked")
    }

    /// Starts one busy loop per core.
    pub fn start_busy_loops(&self) -> Result<Vec<ChildGuard>> {
        let start_loop = || ChildGuard::spawn(Command::new("sh").args(["-c", "while :; do :; done"]));
        self.0.iter().map(|core| Self(vec![*core]).run_pinned(start_loop)).collect()
    }

    /// Returns the kernel's bitmap format: hexadecimal words of 32 bits, the most significant first.
    pub fn format_mask(&self) -> String {
        let mut words = vec![0u32; self.0.iter().max().map_or(1, |core| core / 32 + 1)];
        for core in &self.0 {
            words[core / 32] |= 1 << (core % 32);
        }
        words.iter().rev().map(|word| format!("{word:x}")).collect::<Vec<_>>().join(",")
    }

    /// Returns the mean steal time of the cores since boot.
    pub fn read_steal_seconds(&self) -> Result<f64> {
        self.parse_seconds(&fs::read_to_string("/proc/stat")?, STEAL_COLUMNS)
    }

    /// Returns the mean idle time of the cores since boot. Unlike the other times, the kernel measures it exactly.
    pub fn read_idle_seconds(&self) -> Result<f64> {
        self.parse_seconds(&fs::read_to_string("/proc/stat")?, IDLE_COLUMNS)
    }

    fn parse_seconds(&self, statistics: &str, columns: Range<usize>) -> Result<f64> {
        let mut tick_count = 0.0;
        for line in statistics.lines() {
            let fields: Vec<_> = line.split_whitespace().take(columns.end).collect();
            if fields.len() == columns.end && self.0.iter().any(|core| fields[0] == format!("cpu{core}")) {
                tick_count +=
                    fields[columns.clone()].iter().map(|field| field.parse::<f64>()).sum::<Result<f64, _>>()?;
            }
        }
        Ok(tick_count / self.0.len() as f64 / rustix::param::clock_ticks_per_second() as f64)
    }
}

/// Makes idle cores poll until the result is closed. A halted virtual core needs an interrupt and the host's scheduler
/// to wake up.
pub fn prevent_halting() -> Result<fs::File> {
    let file = fs::File::options().write(true).open("/dev/cpu_dma_latency");
    let mut file = file.context("cannot open /dev/cpu_dma_latency: pass --shared-machine")?;
    let max_wakeup_microseconds = 0i32;
    file.write_all(&max_wakeup_microseconds.to_ne_bytes())?;
    Ok(file)
}

pub struct CoreAssignment {
    pub all: Cores,
    /// For the controllers, the command line and the rig's polling.
    pub control: Cores,
    pub load: Cores,
    pub gateway: Cores,
    pub servers: Vec<Cores>,
    /// One core for the packets of each server.
    pub server_links: Vec<Cores>,
    /// For the disks' kernel workers: the spare cores if there is one per server, or else those of the servers.
    pub workers: Cores,
    /// If this exceeds the size of `all`, the sets overlap.
    pub required_count: usize,
}

impl CoreAssignment {
    pub fn new(all: Cores, server_count: usize, server_core_count: usize) -> Self {
        let mut required_count = 0;
        let mut take_cores = |count: usize| {
            required_count += count;
            Cores(all.0.iter().copied().cycle().skip(required_count - count).take(count.min(all.0.len())).collect())
        };
        let control = take_cores(CONTROL_CORE_COUNT);
        let load = take_cores(LOAD_CORE_COUNT);
        let gateway = take_cores(GATEWAY_CORE_COUNT);
        let servers: Vec<_> = (0..server_count).map(|_| take_cores(server_core_count)).collect();
        let server_links = (0..server_count).map(|_| take_cores(1)).collect();
        let workers = match all.0.get(required_count..) {
            Some(spare_cores) if spare_cores.len() >= server_count => Cores(spare_cores.to_vec()),
            _ => Cores(servers.iter().flat_map(|cores| cores.0.clone()).collect()),
        };
        Self { all, control, load, gateway, servers, server_links, workers, required_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_masks_of_several_words() {
        assert_eq!(Cores((24..32).collect()).format_mask(), "ff000000");
        assert_eq!(Cores(vec![64, 1]).format_mask(), "1,0,2");
    }

    #[test]
    fn average_the_times_of_the_own_cores() {
        let statistics = "cpu  0 0 0 700 0 0 0 175 0 0\ncpu0 0 0 0 100 0 0 0 25 0 0\n\
                          cpu1 0 0 0 200 0 0 0 50 0 0\ncpu2 0 0 0 400 100 0 0 100 0 0\n";
        let seconds = [STEAL_COLUMNS, IDLE_COLUMNS].map(|it| Cores(vec![1, 2]).parse_seconds(statistics, it).unwrap());
        assert_eq!(seconds, [0.75, 3.5]);
    }

    #[test]
    fn keep_workers_off_the_packet_load_and_gateway_cores() {
        let assign_workers = |core_count| CoreAssignment::new(Cores((0..32).collect()), 6, core_count).workers;
        assert_eq!([3, 1].map(assign_workers), [Cores((8..26).collect()), Cores((20..32).collect())]);
    }

    #[test]
    fn assign_disjoint_cores_if_there_are_enough() {
        let cores = CoreAssignment::new(Cores((0..32).collect()), 6, 3);
        let sets =
            [cores.control, cores.load, cores.gateway].into_iter().chain(cores.servers).chain(cores.server_links);
        assert_eq!(Vec::from_iter(sets.flat_map(|set| set.0)), Vec::from_iter(0..cores.required_count));
        assert_eq!(CoreAssignment::new(Cores(vec![4, 5]), 6, 3).servers[1], Cores(vec![5, 4]));
    }
}
