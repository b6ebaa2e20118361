//! Finds what the slowest writes waited for, from the kernel's tracepoints.
//!
//! Requests are encrypted, so waits are matched to a write by time and by node. That shows correlation, and the mean
//! of all writes is the control.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::network::run_script;
use crate::testbed::Testbed;

/// Stands for the load generator, whose threads are traced like shard threads.
pub const LOAD_NODE_INDEX: usize = usize::MAX;
const EVENTS: &str = "sched:sched_switch sched:sched_waking block:block_rq_issue block:block_rq_complete \
                      net:net_dev_queue net:net_dev_xmit";
const BUFFER_KIB_PER_CORE: usize = 32 << 10;
const TRACE_DURATION: Duration = Duration::from_secs(2);
/// One 4 KiB block with its headers. The tracepoints lack the DSCP, so the length selects the guests' packets.
const GUEST_PACKET_BYTES: Range<u32> = 4096..4608;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum WaitKind {
    /// A shard thread ran without a context switch.
    Running,
    /// A shard thread waited for a core.
    Runnable,
    /// A shard thread slept uninterruptibly.
    Blocked,
    /// A write or a flush was in the device.
    Disk,
    /// A guest's packet was in a shaper.
    Link,
}

/// By node index and kind. All times are seconds of `CLOCK_MONOTONIC`.
type Waits = BTreeMap<(usize, WaitKind), Vec<Range<f64>>>;

pub fn to_monotonic_seconds(time: Instant) -> f64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec as f64 + now.tv_nsec as f64 / 1e9 - time.elapsed().as_secs_f64()
}

/// An ftrace instance of its own, which does not affect other users of ftrace.
pub struct Trace {
    directory: PathBuf,
}

impl Trace {
    pub fn create() -> Result<Self> {
        let suffix = SystemTime::UNIX_EPOCH.elapsed()?.as_nanos();
        let trace = Self { directory: format!("/run/tracing/instances/tervol-rig-{suffix}").into() };
        run_script(&format!(
            "mkdir -p /run/tracing
             mountpoint -q /run/tracing || mount -t tracefs tracefs /run/tracing
             mkdir {0}; cd {0}
             echo 0 > tracing_on; echo mono > trace_clock; echo {BUFFER_KIB_PER_CORE} > buffer_size_kb
             for event in {EVENTS}; do echo $event >> set_event; done",
            trace.directory.display()
        ))?;
        Ok(trace)
    }

    /// Returns the recorded interval.
    pub fn record_events(&self, delay: Duration) -> Result<Range<f64>> {
        thread::sleep(delay);
        fs::write(self.directory.join("tracing_on"), "1")?;
        let start_time = to_monotonic_seconds(Instant::now());
        thread::sleep(TRACE_DURATION);
        fs::write(self.directory.join("tracing_on"), "0")?;
        Ok(start_time..start_time + TRACE_DURATION.as_secs_f64())
    }

    pub fn summarize_writes(&self, testbed: &Testbed, writes: Vec<TracedWrite>) -> Result<TraceSummary> {
        let mut parser = Parser::default();
        for (index, node) in testbed.iter_nodes().enumerate() {
            parser.nodes_by_core.extend(node.cores.0.iter().map(|core| (*core, index)));
            let devices = node.disk.iter().map(|disk| format!("{},{}", disk.device.0, disk.device.1));
            let devices = devices.chain(["in", "out", "ifb"].map(|suffix| format!("{}-{suffix}", node.name)));
            parser.nodes_by_device.extend(devices.map(|device| (device, index)));
        }
        parser.nodes_by_core.extend(testbed.cores.load.0.iter().map(|core| (*core, LOAD_NODE_INDEX)));
        for line in BufReader::new(File::open(self.directory.join("trace"))?).split(b'\n') {
            let line = line?;
            let line = String::from_utf8_lossy(&line);
            if let Some(counts) = get_field(&line, "entries-written: ").and_then(|counts| counts.split_once('/')) {
                ensure!(counts.0 == counts.1, "the trace buffer overflowed: {line}");
            }
            parser.parse_line(&line);
        }
        summarize_waits(parser.waits, writes).context("no 4 KiB write ran during the trace")
    }
}

impl Drop for Trace {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir(&self.directory) {
            eprintln!("cannot remove the ftrace instance {}: {error}", self.directory.display());
        }
    }
}

fn get_field<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    text.split_once(prefix)?.1.split(' ').next()
}

#[derive(Default)]
struct Parser {
    nodes_by_core: HashMap<usize, usize>,
    nodes_by_device: HashMap<String, usize>,
    /// By thread ID: the state and its start time. Sleeping threads are absent.
    threads: HashMap<u32, (WaitKind, f64)>,
    /// The start times of packets and disk requests, by device and address.
    requests: HashMap<(String, String), f64>,
    waits: Waits,
}

impl Parser {
    /// Returns `None` for a line that ends no wait.
    fn parse_line(&mut self, line: &str) -> Option<()> {
        let (header, rest) = line.split_once(": ")?;
        let (event, fields) = rest.split_once(": ")?;
        let time: f64 = header.rsplit(' ').next()?.parse().ok()?;
        let core: usize = header.rsplit_once('[')?.1.split_once(']')?.0.parse().ok()?;
        // A single shard runs on the main thread.
        let find_shard_thread = |name_prefix, id_prefix| -> Option<u32> {
            get_field(fields, name_prefix)
                .filter(|name| ["tervol", "tervol-rig"].contains(name) || name.contains("shard-"))?;
            get_field(fields, id_prefix)?.parse().ok()
        };
        let (kind, device, address) = match event {
            "sched_waking" => {
                let thread_id = find_shard_thread("comm=", " pid=")?;
                // The core is the waker's, so a blocked interval ends only when the thread runs on its own.
                self.threads.entry(thread_id).or_insert((WaitKind::Runnable, time));
                return None;
            }
            "sched_switch" => {
                if let Some(thread_id) = find_shard_thread("prev_comm=", "prev_pid=") {
                    let state = match get_field(fields, "prev_state=")? {
                        "R" | "R+" => Some(WaitKind::Runnable),
                        "D" => Some(WaitKind::Blocked),
                        _ => None,
                    };
                    self.change_thread_state(thread_id, core, time, state);
                }
                let thread_id = find_shard_thread("next_comm=", "next_pid=")?;
                return self.change_thread_state(thread_id, core, time, Some(WaitKind::Running));
            }
            "block_rq_issue" | "block_rq_complete" => {
                let (device, operation) = fields.split_once(' ')?;
                let sector = match operation.split(' ').next()? {
                    "FF" => "flush",
                    operation if operation.contains('W') => get_field(fields, "() ")?,
                    _ => return None,
                };
                (WaitKind::Disk, device, sector)
            }
            _ => {
                get_field(fields, " len=")?.parse().ok().filter(|length| GUEST_PACKET_BYTES.contains(length))?;
                (WaitKind::Link, get_field(fields, "dev=")?, get_field(fields, "skbaddr=")?)
            }
        };
        let node_index = *self.nodes_by_device.get(device)?;
        let key = (device.to_owned(), address.to_owned());
        if matches!(event, "block_rq_issue" | "net_dev_queue") {
            self.requests.insert(key, time);
            return None;
        }
        let start_time = self.requests.remove(&key)?;
        self.waits.entry((node_index, kind)).or_default().push(start_time..time);
        Some(())
    }

    fn change_thread_state(&mut self, thread_id: u32, core: usize, time: f64, state: Option<WaitKind>) -> Option<()> {
        let (kind, start_time) = match state {
            Some(state) => self.threads.insert(thread_id, (state, time)),
            None => self.threads.remove(&thread_id),
        }?;
        self.waits.entry((*self.nodes_by_core.get(&core)?, kind)).or_default().push(start_time..time);
        Some(())
    }
}

pub struct TracedWrite<'a> {
    /// From the intended send time until the reply.
    pub interval: Range<f64>,
    /// The role of each node that serves the volume, by node index.
    pub roles: &'a BTreeMap<usize, &'static str>,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct WaitSummary {
    /// The mean, over all writes, of the longest single wait that overlapped the write.
    pub all_us: f64,
    /// The same over the slowest 1%.
    pub slowest_us: f64,
}

#[derive(Debug, Serialize)]
pub struct TraceSummary {
    pub write_count: usize,
    pub latency: WaitSummary,
    /// By role and kind, such as `primary.running`.
    pub waits: BTreeMap<String, WaitSummary>,
}

fn summarize_waits(waits: Waits, mut writes: Vec<TracedWrite>) -> Option<TraceSummary> {
    let get_length = |interval: &Range<f64>| interval.end - interval.start;
    writes.sort_by(|left, right| get_length(&right.interval).total_cmp(&get_length(&left.interval)));
    let mut overlaps = BTreeMap::new();
    for ((node_index, kind), mut intervals) in waits {
        intervals.sort_by(|left, right| left.start.total_cmp(&right.start));
        let max_length = intervals.iter().map(get_length).fold(0.0, f64::max);
        for (write_index, TracedWrite { interval, roles }) in writes.iter().enumerate() {
            let Some(role) = roles.get(&node_index) else { continue };
            let candidates = &intervals[intervals.partition_point(|wait| wait.start < interval.start - max_length)..];
            let longest = &mut overlaps.entry((*role, kind)).or_insert_with(|| vec![0.0; writes.len()])[write_index];
            for wait in candidates.iter().take_while(|wait| wait.start < interval.end) {
                *longest = (wait.end.min(interval.end) - wait.start.max(interval.start)).max(*longest);
            }
        }
    }
    let compute_mean_us = |seconds: &[f64]| (seconds.iter().sum::<f64>() / seconds.len() as f64 * 1e6).round();
    let summarize = |seconds: Vec<f64>| WaitSummary {
        all_us: compute_mean_us(&seconds),
        slowest_us: compute_mean_us(&seconds[..seconds.len().div_ceil(100)]),
    };
    let waits =
        overlaps.into_iter().map(|((role, kind), it)| (format!("{role}.{kind:?}").to_lowercase(), summarize(it)));
    (!writes.is_empty()).then(|| TraceSummary {
        write_count: writes.len(),
        latency: summarize(writes.iter().map(|write| get_length(&write.interval)).collect()),
        waits: waits.collect(),
    })
}

impl fmt::Display for TraceSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let WaitSummary { all_us, slowest_us } = self.latency;
        write!(formatter, "µs of all {} 4 KiB writes/slowest 1%: latency={all_us}/{slowest_us}", self.write_count)?;
        for (name, WaitSummary { all_us, slowest_us }) in &self.waits {
            write!(formatter, " {name}={all_us}/{slowest_us}")?;
        }
        writeln!(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINES: &str = "\
 sh-1 [007] d.s3. 1.000100: sched_waking: comm=tervol-shard-0 pid=9 prio=120 target_cpu=003
 sh-2 [003] d..2. 1.000150: sched_switch: prev_comm=sh prev_pid=2 prev_state=R ==> next_comm=tervol-shard-0 next_pid=9 x
 a-9 [003] ..... 1.000200: block_rq_issue: 7,1 WS 4096 () 512 + 8 be,0,4 [a]
 a-9 [003] ..... 1.000210: net_dev_queue: dev=server-1-out skbaddr=00ab len=4300 net_cookie=1
 a-9 [003] ..... 1.000211: net_dev_queue: dev=server-1-out skbaddr=00cd len=9014 net_cookie=1
 a-9 [003] ..... 1.000230: net_dev_xmit: dev=server-1-out skbaddr=00ab len=4300 rc=0
 a-9 [003] d..2. 1.000450: sched_switch: prev_comm=tervol-shard-0 prev_pid=9 prev_state=S ==> next_comm=sh next_pid=2 x
 b-5 [008] ..... 1.000600: block_rq_complete: 7,1 WS () 512 + 8 be,0,4 [0]
 b-5 [008] ..... 1.000900: net_dev_xmit: dev=server-1-out skbaddr=00cd len=9014 rc=0";

    fn create_parser() -> Parser {
        let nodes_by_device = [("7,1".into(), 0), ("server-1-out".into(), 0)].into();
        Parser { nodes_by_core: [(3, 0)].into(), nodes_by_device, ..Parser::default() }
    }

    #[test]
    fn attribute_waits_to_the_writes_that_they_overlap() {
        let mut parser = create_parser();
        LINES.lines().for_each(|line| _ = parser.parse_line(line));
        let roles = &[(0, "primary")].into();
        let writes = [2.0..2.0001, 1.0..1.0005].map(|interval| TracedWrite { interval, roles });
        assert_eq!(
            summarize_waits(parser.waits, writes.into()).unwrap().to_string(),
            "µs of all 2 4 KiB writes/slowest 1%: latency=300/500 primary.disk=150/300 primary.link=10/20 \
             primary.runnable=25/50 primary.running=150/300\n"
        );
    }

    #[test]
    fn record_no_wait_for_any_fragment_of_one_line() {
        for line in LINES.lines() {
            for index in 0..line.len() {
                let (prefix, suffix) = line.split_at(index);
                assert_eq!([prefix, suffix].map(|text| create_parser().parse_line(text)), [None; 2], "line={line}");
            }
        }
    }
}
