//! Sentences for people, shared by the command line and the web page.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use tervol_protocol::SpaceUsage;

use crate::{ClusterStatus, ExpiringCredentials, Health, ReplicaState, VolumeStatus};

const MAX_ADVISED_SERVER_COUNT: usize = 12;
const MAX_EXPIRY_WARNING_COUNT: usize = 4;

fn format_volume_count(count: usize, singular_verb: &str, plural_verb: &str) -> String {
    if count == 1 { format!("1 volume {singular_verb}") } else { format!("{count} volumes {plural_verb}") }
}

/// Returns the first `MAX_ADVISED_SERVER_COUNT` of `names`, or `None` if there are none.
fn join_names<'a>(mut names: impl Iterator<Item = &'a String>) -> Option<String> {
    let mut parts = Vec::from_iter(names.by_ref().take(MAX_ADVISED_SERVER_COUNT).map(String::as_str));
    parts.extend(names.next().map(|_| "..."));
    (!parts.is_empty()).then(|| parts.join(", "))
}

/// Keeps the two largest units.
pub fn format_seconds(seconds: u64) -> String {
    let text = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    text.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

pub fn describe_usage(usage: &SpaceUsage) -> String {
    let SpaceUsage { live_bytes, snapshot_bytes, shared_bytes, reclaimable_bytes, metadata_bytes } = *usage;
    let [live, snapshot, shared, reclaimable, metadata] =
        [live_bytes, snapshot_bytes, shared_bytes, reclaimable_bytes, metadata_bytes].map(ByteSize);
    format!("{live} live, {snapshot} snapshots, {shared} shared, {reclaimable} reclaimable, {metadata} metadata")
}

impl crate::MirrorSummary {
    fn list_warnings(&self) -> Vec<String> {
        let split = join_names(self.split_mirrors.iter()).map(|names| {
            format!(
                "SPLIT: the standby of mirror {names} was promoted, so writes in this cluster reach no copy: stop the guests, \
                 and run `tervol mirror reverse`"
            )
        });
        let late = join_names(self.late_mirrors.iter())
            .map(|names| format!("Mirror {names} is late: see `tervol mirror status`"));
        split.into_iter().chain(late).collect()
    }
}

impl ClusterStatus {
    /// Answers whether the data is safe.
    pub fn describe_safety(&self) -> String {
        let repair = &self.repair;
        let findings = [
            (repair.no_replica_volume_count, "has", "have", "no reachable in-sync replica"),
            (repair.one_replica_volume_count, "has", "have", "only 1 of 3 replicas"),
            (repair.two_replica_volume_count, "has", "have", "2 of 3 replicas"),
            (repair.shared_host_volume_count, "has", "have", "two replicas on one host"),
            (repair.divergent_volume_count, "has", "have", "replicas that differ"),
            (self.unavailable_volume_count, "serves", "serve", "no I/O"),
            (self.space.out_of_space_volume_count, "fails", "fail", "writes for lack of space"),
        ];
        let findings: Vec<_> = (findings.into_iter().filter(|(count, ..)| *count > 0))
            .map(|(count, singular, plural, finding)| {
                format!("{} {finding}", format_volume_count(count, singular, plural))
            })
            .collect();
        let is_verifying = self.verification.volume_count > 0;
        let degraded_verdict =
            if is_verifying { "Verifying, with reduced redundancy" } else { "Safe, with reduced redundancy" };
        let verdict = match self.health {
            Health::Unavailable if findings.is_empty() => return "UNKNOWN: the controllers lack volumes".into(),
            _ if repair.no_replica_volume_count + repair.one_replica_volume_count > 0 => "AT RISK",
            _ if repair.shared_host_volume_count + repair.divergent_volume_count > 0 => "AT RISK",
            Health::Unavailable if self.state_problem.is_some() => "UNKNOWN",
            Health::Unavailable if is_verifying => "Verifying, but unavailable",
            Health::Unavailable => "Safe, but unavailable",
            Health::Degraded if is_verifying && self.space.out_of_space_volume_count > 0 => {
                "Verifying, but OUT OF SPACE"
            }
            Health::Degraded if self.space.out_of_space_volume_count > 0 => "Safe, but OUT OF SPACE",
            Health::Degraded if findings.is_empty() => {
                let subject = format_volume_count(self.degraded_volume_count, "has", "have");
                return format!("{degraded_verdict}: {subject} a restarted replica that is not confirmed yet");
            }
            Health::Degraded => degraded_verdict,
            Health::Verifying => {
                let subject = format_volume_count(self.verifying_volume_count, "has", "have");
                return format!("Verifying: {subject} a restarted replica that has not read all its blocks yet");
            }
            Health::Healthy => return "Safe: every volume has 3 in-sync replicas".into(),
        };
        format!("{verdict}: {}", findings.join(", "))
    }

    /// Returns `None` unless a server is verifying its replicas.
    pub fn describe_verification(&self) -> Option<String> {
        let subject = format_volume_count(self.verification.volume_count, "has", "have");
        let remaining_size = ByteSize(self.verification.remaining_bytes);
        (self.verification.volume_count > 0).then(|| format!("{subject} an unverified replica, {remaining_size} left"))
    }

    /// Returns the problems that do not affect `health`.
    pub fn list_warnings(&self) -> Vec<String> {
        let refusals = self
            .refused_nodes
            .iter()
            .take(MAX_ADVISED_SERVER_COUNT)
            .filter_map(|node| Some(format!("{} is refused, because {}", node.name, node.refusal.as_ref()?)));
        let nodes = refusals.chain(self.describe_offline_gateways()).chain(self.describe_maintenance());
        let nodes = self.mirrors.list_warnings().into_iter().chain(nodes);
        nodes.chain(self.describe_overdue_verifications()).chain(self.describe_expiring_credentials()).collect()
    }

    fn describe_overdue_verifications(&self) -> Option<String> {
        let names = join_names(self.verification.overdue_servers.iter())?;
        Some(format!("The verification of {names} is overdue: see TervolVerificationOverdue in docs/runbook.md"))
    }

    fn describe_maintenance(&self) -> Option<String> {
        let names = join_names(self.maintenance_servers.iter())?;
        Some(format!(
            "In maintenance until `tervol server activate` (server_count={}): {names}",
            self.maintenance_server_count
        ))
    }

    fn describe_offline_gateways(&self) -> Option<String> {
        let names = join_names(self.offline_gateways.keys())?;
        let subject = format_volume_count(self.offline_gateways.values().sum(), "is", "are");
        Some(format!("{subject} attached to an offline gateway ({names}), whose guests may have no I/O"))
    }

    /// Returns one warning for each of the credentials that expire first.
    fn describe_expiring_credentials(&self) -> Vec<String> {
        let describe_entry = |ExpiringCredentials { name, role, remaining_seconds }: &ExpiringCredentials| {
            let state = match remaining_seconds {
                0 => "have EXPIRED".into(),
                _ => format!("expire in {}", format_seconds(*remaining_seconds)),
            };
            format!("The credentials of {role} {name} {state}: rotate or revoke them")
        };
        let mut warnings: Vec<_> =
            self.expiring_credentials.iter().take(MAX_EXPIRY_WARNING_COUNT).map(describe_entry).collect();
        if warnings.len() < self.expiring_credentials_count {
            warnings.push(format!("...{} in total: see `tervol status --json`", self.expiring_credentials_count));
        }
        warnings
    }

    /// Answers what is rebuilding and when it will finish, in at least one sentence.
    pub fn describe_repair(&self) -> Vec<String> {
        let repair = &self.repair;
        let mut sentences = vec![match (self.rebuild_count, repair.queued_volume_count, repair.remaining_seconds) {
            (0, 0, _) => "none running".into(),
            (running_count, queued_count, None) => {
                format!("{running_count} running, {queued_count} queued, no estimate yet")
            }
            (running_count, queued_count, Some(seconds)) => format!(
                "{running_count} running, {queued_count} queued, {} left at {}/s, done in about {}",
                ByteSize(repair.remaining_bytes),
                ByteSize(repair.bytes_per_second),
                format_seconds(seconds)
            ),
        }];
        if repair.unavailable_waiting_volume_count > 0 {
            let subject = format_volume_count(repair.unavailable_waiting_volume_count, "is", "are");
            sentences.push(format!(
                "{subject} unavailable until a server returns, a failover completes or a recovery is forced"
            ));
        }
        let delayed_count = repair.waiting_volume_count - repair.unavailable_waiting_volume_count;
        if delayed_count > 0 {
            let describe_extension =
                |seconds| format!(", but up to {} in maintenance or a mass outage", format_seconds(seconds));
            sentences.push(format!(
                "{} for a server to return (replacement_delay is {}{})",
                format_volume_count(delayed_count, "waits", "wait"),
                format_seconds(repair.replacement_delay_seconds),
                repair.extended_delay_seconds.map(describe_extension).unwrap_or_default()
            ));
        }
        if repair.replaying_volume_count > 0 {
            let subject = format_volume_count(repair.replaying_volume_count, "has", "have");
            sentences.push(format!("{subject} a replica that replays the writes which it has missed"));
        }
        if repair.blocked_volume_count > 0 {
            let subject = format_volume_count(repair.blocked_volume_count, "is", "are");
            sentences.push(format!("{subject} BLOCKED: no server can take a new replica"));
        }
        sentences
    }

    /// Answers what to do about missing state, and about the unavailable ones of `volumes`.
    pub fn describe_advice(&self, volumes: &[VolumeStatus]) -> Option<String> {
        let state_advice =
            self.state_problem.iter().map(|problem| format!("See docs/controller-recovery.md: {problem}."));
        // Servers that outdated controllers refuse only seem offline, and their restart would fence the guests.
        let is_outdated = self.state_problem.is_some() && 2 * self.online_server_count < self.server_count;
        let volume_advice = self.describe_volume_advice(volumes).filter(|_| !is_outdated);
        let witness_advice = self.witness_problem.iter().map(|problem| format!("All {problem}."));
        let divergence_advice = volumes.iter().find_map(VolumeStatus::describe_divergence_advice);
        state_advice
            .chain(volume_advice)
            .chain(divergence_advice)
            .chain(witness_advice)
            .reduce(|first, second| format!("{first} {second}"))
    }

    /// Answers what to do about the unavailable ones of `volumes`. Returns `None` if there are none.
    fn describe_volume_advice(&self, volumes: &[VolumeStatus]) -> Option<String> {
        let volumes = volumes.iter().filter(|volume| volume.health == Health::Unavailable && !volume.is_incomplete);
        let count_in_sync =
            |volume: &VolumeStatus| volume.replicas.iter().filter(|replica| replica.state.is_current()).count();
        let min_in_sync_count = volumes.clone().map(count_in_sync).min()?;
        let election_wait = volumes
            .clone()
            .find_map(|volume| Some(format!(" For volume {:?}, {}.", volume.name, volume.election_wait.as_ref()?)))
            .unwrap_or_default();
        let entry = if min_in_sync_count < 2 { "TervolVolumeAtRisk" } else { "TervolVolumeUnavailable" };
        let recovery = volumes.clone().find(|volume| volume.needs_recovery).map(|volume| {
            format!(
                "Run `tervol recovery resume` for all volumes that need a forced recovery, or `tervol volume recover {}`",
                volume.name
            )
        });
        let replicas =
            volumes.flat_map(|volume| &volume.replicas).filter(|replica| replica.state == ReplicaState::Offline);
        let replica_servers: BTreeSet<_> = replicas.map(|replica| replica.server.as_str()).collect();
        // A replica that is not in sync can be on an online server, which needs no restart.
        let offline_servers = self.offline_servers.iter().filter(|server| server.mode != crate::ServerMode::Removed);
        let names: Vec<_> =
            offline_servers.map(|server| server.name.as_str()).filter(|name| replica_servers.contains(name)).collect();
        let action = match names.len() {
            0 => "Check `tervol events`".into(),
            1..=MAX_ADVISED_SERVER_COUNT => format!("Restart {}", names.join(", ")),
            _ => format!("Restart {} and the other offline servers", names[..MAX_ADVISED_SERVER_COUNT].join(", ")),
        };
        let action = match recovery {
            Some(recovery) if names.is_empty() => recovery,
            Some(recovery) => format!("{action}. {recovery}"),
            None => action,
        };
        Some(format!("{action}. Do not wipe or replace a disk. See {entry} in docs/runbook.md.{election_wait}"))
    }
}
