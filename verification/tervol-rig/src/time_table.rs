//! Formats where the time of a storm went, as one Markdown table. `docs/development/rig.md` defines its rows.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use tervol_api::Event;
use tervol_harness::LoadReport;
use tervol_harness::report::{Latencies, Sample};
use tervol_harness::volume::Operation;

use self::statistics::{FinishTimes, Utilization, format_shares};
pub use self::timeline::FaultClock;
use self::timeline::{LostReplica, ReplicaTimeline};
use crate::case::{Case, LinkLimit};
use crate::latency::LatencyGroup;
use crate::phase::Poll;
use crate::report::{RebuildResult, Report, Verdict};

mod statistics;
mod timeline;

/// Beside the last one.
const DESCRIBED_SERVER_COUNT: usize = 4;

/// A row's measure and result.
type Row = (String, String);

pub struct TimeTable<'a> {
    case: &'a Case,
    /// Describes the machines.
    setup: String,
    /// Those since the fault.
    events: Vec<Event>,
    report: &'a Report,
    rebuild: &'a RebuildResult,
    link_rate: f64,
    clock: FaultClock,
    /// In the order of their promotions. Not empty.
    replicas: Vec<ReplicaTimeline>,
    /// From the fault until the first placement, which ends the replacement delay.
    start_seconds: f64,
    promotions: FinishTimes,
}

impl<'a> TimeTable<'a> {
    pub fn new(
        case: &'a Case,
        setup: String,
        report: &'a Report,
        mut events: Vec<Event>,
        clock: FaultClock,
    ) -> Result<Self> {
        let LinkLimit::PerServer(link_rate) = case.link_limit else { bail!("case={} has no link rate", case.name) };
        let rebuild = report.rebuild.as_ref().filter(|rebuild| rebuild.is_finished);
        let rebuild = rebuild.context("--time-table needs a finished rebuild: raise --rebuild-timeout")?;
        events.retain(|event| clock.get_event_seconds(event) >= 0.0);
        let (polls, failed_servers) = (&report.phases.rebuild.polls[..], &report.failed_servers[..]);
        let losses = rebuild.lost_replica_counts.iter().flat_map(|(volume, &count)| {
            (0..count).map(move |index| LostReplica { volume, failed_servers, index, is_last: index + 1 == count })
        });
        let replicas = losses.map(|loss| ReplicaTimeline::new(loss, &events, polls, &clock));
        let mut replicas = replicas.collect::<Result<Vec<_>>>()?;
        if replicas.is_empty() {
            bail!("the failed servers had no replica");
        }
        replicas.sort_by(|left, right| left.proof_seconds.total_cmp(&right.proof_seconds));
        let start_seconds = replicas.iter().map(|replica| replica.placement_seconds).fold(f64::INFINITY, f64::min);
        let promotions = FinishTimes::new(replicas.iter().map(|replica| replica.promotion_seconds));
        Ok(Self { case, setup, events, report, rebuild, link_rate, clock, replicas, start_seconds, promotions })
    }

    /// `load_start_time` is the origin of the times in `samples`.
    pub fn format_markdown(&self, samples: &LoadReport, load_start_time: Instant) -> String {
        let parts = [
            ("Run", self.list_total_rows()),
            ("Since the kill, s", self.list_failover_rows()),
            ("Since the first placement, s", self.list_rebuild_rows()),
            ("Guests' requests, ms", self.list_latency_rows(samples, load_start_time)),
            ("Volumes' write p99", self.list_group_rows()),
            ("Until 90% were promoted", self.list_utilization_rows()),
            ("Why the last were last", self.list_tail_rows()),
        ];
        let mut text = String::from("| Part | Measure | Result |\n|---|---|---|\n");
        for (part, rows) in parts {
            for (index, (measure, result)) in rows.iter().enumerate() {
                let part = if index == 0 { format!("**{part}** ") } else { String::new() };
                text += &format!("| {part}| {measure} | {result} |\n");
            }
        }
        text
    }

    fn list_total_rows(&self) -> Vec<Row> {
        let Self { case, report, rebuild, start_seconds, .. } = *self;
        let size = format!(
            "{}. The {} killed servers held {} replicas of {} MiB. Guests sent {:.0} requests/s, and every read was checked. \
             All {:.2} GiB of the volumes were read back, and their replicas compared",
            self.setup,
            report.failed_servers.len(),
            rebuild.replica_count,
            case.volume_bytes >> 20,
            case.load.as_ref().and_then(|load| load.requests_per_second).unwrap_or(0.0),
            report.verified_bytes as f64 / f64::from(1 << 30),
        );
        let (seconds, limit) = (self.promotions.last - start_seconds, rebuild.limit_seconds[rebuild.busiest_resource]);
        let total = format!(
            "**{seconds:.1} s, or {:.2} times the limit**, from the first placement until full redundancy. \
             Before it, the configured replacement delay took {start_seconds:.1} s",
            seconds / limit,
        );
        let limits =
            Vec::from_iter(rebuild.limit_seconds.iter().map(|(name, seconds)| format!("{name} {seconds:.1} s")));
        let cpu_note = if case.has_cpu_limit {
            "CPU: a server's added CPU time over its spare cores"
        } else {
            "CPU time is not counted"
        };
        let limit = format!(
            "**{limit:.1} s**, the highest of {}. Ingress: the bytes of one target over the link rate that guests leave it, \
             for the slowest target. Egress: all bytes over the rate that guests leave all survivors. \
             {cpu_note}",
            limits.join(", "),
        );
        let validity = match &report.verdict.validity_errors[..] {
            [] => "Valid".to_owned(),
            errors => format!("**Invalid for p99 ratios:** {}", errors.join(", ")),
        };
        let validity = format!("{validity}. CPU steal {:.1}%", 100.0 * report.verdict.steal_fraction);
        let mut event_counts = BTreeMap::new();
        self.events.iter().for_each(|event| *event_counts.entry(event.kind).or_insert(0) += 1);
        let events = Vec::from_iter(event_counts.iter().map(|(kind, count)| format!("{count} `{kind}`"))).join(", ");
        let rows =
            [("Size", size), ("Time", total), ("Limit", limit), ("Noise", validity), ("Events since the kill", events)];
        rows.map(|(measure, result)| (measure.to_owned(), result)).into()
    }

    fn list_failover_rows(&self) -> Vec<Row> {
        let elections = self.replicas.iter().filter_map(|replica| replica.election.as_ref());
        let elections = Vec::from_iter(elections.map(|(server, seconds)| (server.as_str(), *seconds)));
        let evictions =
            Vec::from_iter(self.replicas.iter().filter_map(|it| Some((it.target.as_str(), it.eviction_seconds?))));
        vec![
            ("Detection and election of a new primary".into(), format_phase(&elections)),
            ("Eviction of the lost replica".into(), format_phase(&evictions)),
        ]
    }

    fn list_rebuild_rows(&self) -> Vec<Row> {
        let create_row = |measure: &str, get_seconds: fn(&ReplicaTimeline) -> f64| {
            let replicas = self.replicas.iter().map(|it| (it.target.as_str(), get_seconds(it) - self.start_seconds));
            (measure.to_owned(), format_phase(&Vec::from_iter(replicas)))
        };
        let catch_up = format!(
            "No phase of its own: new writes stream during the copy. The largest reported backlog of a rebuild was {:.2} MiB",
            self.report.phases.rebuild.peak_retained_log_bytes as f64 / f64::from(1 << 20),
        );
        vec![
            create_row("Waiting for a session", |replica| replica.session_seconds),
            create_row("Copy", |replica| replica.copy_seconds),
            ("Catch-up".into(), catch_up),
            create_row("Proof", |replica| replica.proof_seconds),
            create_row("Promotion", |replica| replica.promotion_seconds),
        ]
    }

    fn list_latency_rows(&self, samples: &LoadReport, load_start_time: Instant) -> Vec<Row> {
        let phases = &self.report.phases;
        let intervals = [
            ("Before the fault", phases.no_fault[0].interval.start..phases.no_fault[1].interval.end),
            ("First 3 s after the kill", self.clock.fault_time..phases.floor.interval.start),
            ("Degraded, without a rebuild", phases.floor.interval.clone()),
            ("During the rebuild", phases.rebuild.interval.clone()),
        ];
        let rows = intervals.map(|(measure, interval)| {
            let results = [("Writes", Operation::Write), ("Reads", Operation::Read)].map(|(label, operation)| {
                let requests = samples.volumes.iter().flat_map(|volume| volume.iter_samples(operation));
                let requests = requests.filter(|sample| interval.contains(&(load_start_time + sample.intended_time)));
                let latencies = Latencies::from_iter(requests.map(Sample::get_latency));
                let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| latencies.get_quantile_ms(quantile));
                format!("{label}: median {p50:.2}, slowest 1% from {p99:.2} to {max:.1}")
            });
            (measure.to_owned(), results.join("<br>"))
        });
        rows.into()
    }

    fn list_group_rows(&self) -> Vec<Row> {
        let mut groups = Vec::from_iter(&self.report.groups);
        groups.sort_by(|left, right| left.p99_ratio.total_cmp(&right.p99_ratio));
        let describe_group = |group: &LatencyGroup| {
            let LatencyGroup { volumes, reference_p99_ms, p99_ms, p99_ratio, floor_ratio, .. } = group;
            format!(
                "**{p99_ratio:.2} times**: {:.2} ms during the rebuild, {reference_p99_ms:.2} ms before the fault, and {:.2} ms \
                 ({floor_ratio:.2} times) while degraded. {}{}, {}",
                p99_ms.rebuild,
                p99_ms.floor,
                volumes[0],
                if volumes.len() > 1 { format!(" pooled with {} more", volumes.len() - 1) } else { String::new() },
                if group.is_affected { "affected" } else { "unaffected" },
            )
        };
        let Verdict { floor_ratio, aa_ratio, .. } = self.report.verdict;
        let context = format!(
            "Up to {floor_ratio:.2} times while degraded, and up to {aa_ratio:.2} between two phases before the fault. \
             The longest stall after the failover was {:.0} ms",
            self.report.longest_stall_ms,
        );
        vec![
            (format!("The worst of {} groups", groups.len()), describe_group(groups[groups.len() - 1])),
            ("The median group".into(), describe_group(groups[groups.len() / 2])),
            ("Any group".into(), context),
        ]
    }

    /// Returns the polls of the rebuild up to the one at `end_seconds`.
    fn select_polls(&self, end_seconds: f64) -> &[Poll] {
        let polls = &self.report.phases.rebuild.polls;
        &polls[..polls.partition_point(|poll| self.clock.get_poll_seconds(poll) <= end_seconds).max(1)]
    }

    fn compute_utilization(&self, server: &str, polls: &[Poll]) -> Utilization {
        let seconds = (polls[polls.len() - 1].time - polls[0].time).as_secs_f64();
        let samples = Vec::from_iter(polls.iter().map(|poll| poll.servers[server]));
        Utilization::new(&samples, seconds, self.link_rate)
    }

    /// Returns the new replicas of each survivor, in the order of their promotions.
    fn group_replicas(&self) -> BTreeMap<&str, Vec<&ReplicaTimeline>> {
        let list_replicas = |server: &str| Vec::from_iter(self.replicas.iter().filter(|it| it.target == server));
        self.rebuild.cpu_seconds_per_gb.keys().map(|server| (server.as_str(), list_replicas(server))).collect()
    }

    fn list_utilization_rows(&self) -> Vec<Row> {
        let (polls, servers) = (self.select_polls(self.promotions.p90), self.group_replicas());
        let utilizations = Vec::from_iter(servers.keys().map(|server| self.compute_utilization(server, polls)));
        let create_row = |measure: &str, get_fraction: fn(&Utilization) -> f64| {
            let percents = Vec::from_iter(utilizations.iter().map(|it| 100.0 * get_fraction(it)));
            let mean = percents.iter().sum::<f64>() / percents.len() as f64;
            let [min, max] = [f64::min, f64::max].map(|select| percents.iter().copied().fold(f64::NAN, select));
            (measure.to_owned(), format!("**{mean:.0}%** of the time; by server from {min:.0} to {max:.0}%"))
        };
        let server_waits =
            servers.values().flat_map(|replicas| polls.iter().flat_map(|poll| weigh_waits(replicas, poll)));
        let replica_waits = polls.iter().flat_map(|poll| {
            let replicas = self.replicas.iter().filter(|replica| replica.is_missing(poll));
            replicas.map(|replica| (replica.describe_session(poll).unwrap_or_else(|| "no session".into()), 1.0))
        });
        vec![
            create_row("Computing: all cores, with polling", |it| it.cores),
            create_row("Computing: the shard's thread, with polling", |it| it.shard_running),
            create_row("That thread waiting for a core", |it| it.shard_runnable),
            create_row("The cores that process its packets, with all their work", |it| it.packet_cores),
            create_row("Its cores withheld by a hypervisor", |it| it.steal),
            create_row("Sending", |it| it.sending),
            create_row("Receiving", |it| it.receiving),
            create_row("On disk: a request is in flight", |it| it.disk),
            ("What the servers waited for, as targets".into(), format_shares(server_waits)),
            ("What the unfinished replicas waited for".into(), format_shares(replica_waits)),
        ]
    }

    fn describe_server(&self, server: &str, replicas: &[&ReplicaTimeline]) -> String {
        let Some(last) = replicas.last() else { return format!("{server}: no new replica") };
        let polls = self.select_polls(last.promotion_seconds);
        let unfinished_polls = &polls[..polls.len() - 1];
        let utilization = self.compute_utilization(server, polls);
        format!(
            "{server}: done at {:.1} s with {} replicas. Guests used {:.0}% of its ingress, and all traffic {:.0}% until then. \
             Its shard ran {:.0}% of that time, with {:.0}% steal. Waits: {}",
            last.promotion_seconds - self.start_seconds,
            replicas.len(),
            100.0 * self.report.phases.floor.usage[server].received_rate / self.link_rate,
            100.0 * utilization.receiving,
            100.0 * utilization.shard_running,
            100.0 * utilization.steal,
            format_shares(unfinished_polls.iter().flat_map(|poll| weigh_waits(replicas, poll))),
        )
    }

    fn list_tail_rows(&self) -> Vec<Row> {
        let last_server = self.replicas[self.replicas.len() - 1].target.as_str();
        let servers = self.group_replicas();
        let mut others = Vec::new();
        for server in self.replicas.iter().rev().map(|replica| replica.target.as_str()) {
            if server != last_server && !others.contains(&server) && others.len() < DESCRIBED_SERVER_COUNT {
                others.push(server);
            }
        }
        let others = Vec::from_iter(others.iter().map(|server| self.describe_server(server, &servers[server])));
        let split_seconds =
            |it: &ReplicaTimeline| [it.session_seconds - self.start_seconds, it.proof_seconds - it.session_seconds];
        let [median_wait, median_duration] =
            [0, 1].map(|index| FinishTimes::new(self.replicas.iter().map(|it| split_seconds(it)[index])).p50);
        let tail = self.replicas.iter().rev().take(self.replicas.len().div_ceil(10)).map(|replica| {
            let [wait, duration] = split_seconds(replica);
            let cause = match replica.session_count {
                1 if wait - median_wait >= duration - median_duration => "waiting for others".into(),
                1 => "a slower session".into(),
                session_count => format!("{session_count} sessions"),
            };
            let ReplicaTimeline { volume, source, target, .. } = replica;
            format!("{volume} from {source} to {target}: {cause}. It waited {wait:.1} s for a session and then took {duration:.1} s")
        });
        vec![
            ("The last tenth of the replicas".into(), Vec::from_iter(tail).join("<br>")),
            (
                "Medians of all replicas".into(),
                format!("Waited {median_wait:.1} s, and then took {median_duration:.1} s"),
            ),
            ("The last server".into(), self.describe_server(last_server, &servers[last_server])),
            ("The servers before it".into(), others.join("<br>")),
        ]
    }
}

/// Divides one poll of a server equally among the waits of the sessions of `replicas`, which it receives.
fn weigh_waits(replicas: &[&ReplicaTimeline], poll: &Poll) -> Vec<(String, f64)> {
    let waits = Vec::from_iter(replicas.iter().filter_map(|replica| replica.describe_session(poll)));
    if waits.is_empty() {
        let has_work = replicas.iter().any(|replica| replica.is_missing(poll));
        return vec![(if has_work { "no session" } else { "the other servers" }.to_owned(), 1.0)];
    }
    let weight = 1.0 / waits.len() as f64;
    waits.into_iter().map(|wait| (wait, weight)).collect()
}

fn format_finish_times(population: &str, FinishTimes { count, p50, p90, last }: FinishTimes) -> String {
    format!("{count} {population}: half {p50:.2}, 90% {p90:.2}, last {last:.2}, tail {:.2}", last - p90)
}

/// `replicas` has the server and the finish time of each.
fn format_phase(replicas: &[(&str, f64)]) -> String {
    format!(
        "{}<br>{}",
        format_finish_times("replicas", FinishTimes::new(replicas.iter().map(|(_, seconds)| *seconds))),
        format_finish_times("servers", FinishTimes::from_servers(replicas.iter().copied())),
    )
}
