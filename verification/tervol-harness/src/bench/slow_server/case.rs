//! One volume under load, one of whose servers becomes slow and stays slow.

use std::ops::Range;
use std::time::Duration;
use std::{fmt, slice, thread};

use anyhow::{Context, Result, ensure};

use super::{MAX_P99_RATIO, SlowFault, SlowServerArguments, Testbed};
use crate::cluster::STEP_TIMEOUT;
use crate::volume::Operation;
use crate::{CheckedVolume, Load, LoadOptions, LoadReport, Role, VolumeStatus, wait_until};

const VOLUME: &str = "slow-server";
/// The duration of the intervals whose p99 is compared.
const PHASE_DURATION: Duration = Duration::from_secs(10);
/// From the fault until the second of those intervals.
const RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// Each poll starts a process, which disturbs the load.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum SlowRole {
    Primary,
    Backup,
    Learner,
}

#[derive(Clone, Copy)]
struct TailLatency {
    read_ms: f64,
    write_ms: f64,
}

impl TailLatency {
    fn measure_p99(report: &LoadReport, interval: Range<Duration>) -> Self {
        let get_p99 = |operation| report.volumes[0].collect_latencies(operation, &interval).get_quantile_ms(0.99);
        Self { read_ms: get_p99(Operation::Read), write_ms: get_p99(Operation::Write) }
    }

    fn is_near(self, normal: Self) -> bool {
        self.read_ms <= MAX_P99_RATIO * normal.read_ms && self.write_ms <= MAX_P99_RATIO * normal.write_ms
    }
}

impl fmt::Display for TailLatency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.2}/{:.2}", self.read_ms, self.write_ms)
    }
}

pub(super) struct CaseResult {
    normal: TailLatency,
    /// Before any detection, so only hedging helps.
    first_second: TailLatency,
    recovered: TailLatency,
    /// After `recovered`, so it includes the copy.
    until_replacement: TailLatency,
    /// From the fault until the first second with a restored p99.
    recovery_duration: Option<Duration>,
    pub replacement_duration: Option<Duration>,
}

impl CaseResult {
    pub fn is_p99_restored(&self) -> bool {
        self.recovered.is_near(self.normal)
    }
}

impl fmt::Display for CaseResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { normal, first_second, recovered, until_replacement, .. } = self;
        let describe =
            |duration: Option<Duration>| duration.map_or("never".into(), |duration| format!("{duration:.1?}"));
        write!(
            formatter,
            "read/write p99_ms: normal={normal} first_1s={first_second} after_5s={recovered} \
             until_replacement={until_replacement} recovery={} replacement={}",
            describe(self.recovery_duration),
            describe(self.replacement_duration)
        )
    }
}

fn get_status(testbed: &impl Testbed) -> Result<VolumeStatus> {
    Ok(serde_json::from_str(&testbed.run_tervol(&["volume", "show", VOLUME, "--json"])?)?)
}

/// Returns a server in `role`. A learner's rebuild is limited so that it outlasts the first phase.
fn prepare_role(testbed: &mut impl Testbed, role: SlowRole) -> Result<String> {
    let member_role = if role == SlowRole::Primary { Role::Primary } else { Role::Backup };
    let member = member_role.find_server(&get_status(testbed)?).context("the volume is not healthy")?;
    if role != SlowRole::Learner {
        return Ok(member);
    }
    testbed.run_tervol(&["rebuild", "limits", "--max-rate", "1MiB"])?;
    testbed.start_replacement(&member)?;
    wait_until(STEP_TIMEOUT, || Ok(get_status(testbed)?.rebuilds.pop().context("no rebuild has started")?.server))
}

pub(super) fn measure_case(
    testbed: &mut impl Testbed,
    arguments: &SlowServerArguments,
    role: SlowRole,
    fault: SlowFault,
) -> Result<CaseResult> {
    testbed.run_tervol(&["volume", "create", VOLUME, "--size", &arguments.volume_size.0.to_string()])?;
    let volume = CheckedVolume::open(testbed.run_tervol(&["volume", "uri", VOLUME])?.trim())?;
    volume.fill()?;
    let options = LoadOptions { requests_per_second: Some(arguments.rate), block_skew: 0.9, ..LoadOptions::default() };
    let load = Load::start(slice::from_ref(&volume), options)?;
    thread::sleep(RECOVERY_DURATION);
    let server = prepare_role(testbed, role)?;

    let get_time = || load.get_start_time().elapsed();
    let normal_start = get_time();
    thread::sleep(PHASE_DURATION);
    testbed.inject_fault(&server, fault)?;
    let fault_time = get_time();
    if role == SlowRole::Learner {
        testbed.run_tervol(&["rebuild", "limits", "--max-rate", "unlimited"])?;
    }
    thread::sleep(RECOVERY_DURATION + PHASE_DURATION);
    let replacement_duration =
        wait_until(arguments.replacement_timeout.saturating_sub(get_time() - fault_time), || {
            thread::sleep(POLL_INTERVAL);
            ensure!(get_status(testbed)?.is_healthy_without(&server), "server={server} still has a replica");
            Ok(get_time() - fault_time)
        });
    testbed.end_faults(&server)?;
    let report = load.stop();
    report.check_no_errors()?;
    volume.read_back()?;
    testbed.run_tervol(&["volume", "verify", VOLUME])?;
    wait_until(STEP_TIMEOUT, || testbed.run_tervol(&["volume", "delete", VOLUME, "--purge"]))?;

    let measure_p99 = |start, duration| TailLatency::measure_p99(&report, start..start + duration);
    let normal = measure_p99(normal_start, PHASE_DURATION);
    let mut offsets =
        (0..).map(|index| POLL_INTERVAL * index / 2).take_while(|offset| fault_time + *offset < report.duration);
    let replacement_duration = replacement_duration.ok();
    let end_time = replacement_duration.map_or(report.duration, |duration| fault_time + duration);
    Ok(CaseResult {
        normal,
        first_second: measure_p99(fault_time, Duration::from_secs(1)),
        recovered: measure_p99(fault_time + RECOVERY_DURATION, PHASE_DURATION),
        until_replacement: TailLatency::measure_p99(&report, fault_time + RECOVERY_DURATION + PHASE_DURATION..end_time),
        recovery_duration: offsets
            .find(|offset| measure_p99(fault_time + *offset, Duration::from_secs(1)).is_near(normal)),
        replacement_duration,
    })
}
