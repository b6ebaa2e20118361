//! Sentences for people, shared by the command line and the web page.

use std::time::Duration;

use bytesize::ByteSize;

use super::{ClusterStatus, Health, ServerStatus};

fn format_volume_count(count: usize, singular_verb: &str, plural_verb: &str) -> String {
    if count == 1 { format!("1 volume {singular_verb}") } else { format!("{count} volumes {plural_verb}") }
}

/// Keeps the two largest units.
pub fn format_seconds(seconds: u64) -> String {
    let text = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    text.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

impl ClusterStatus {
    /// Answers whether the data is safe.
    pub fn describe_safety(&self) -> String {
        let repair = &self.repair;
        let findings = [
            (repair.no_replica_volume_count, "has", "have", "no reachable in-sync replica"),
            (repair.one_replica_volume_count, "has", "have", "only 1 of 3 replicas"),
            (repair.two_replica_volume_count, "has", "have", "2 of 3 replicas"),
            (self.unavailable_volume_count, "serves", "serve", "no I/O"),
        ];
        let findings: Vec<_> = (findings.into_iter().filter(|(count, ..)| *count > 0))
            .map(|(count, singular, plural, finding)| {
                format!("{} {finding}", format_volume_count(count, singular, plural))
            })
            .collect();
        let verdict = match self.health {
            _ if repair.no_replica_volume_count + repair.one_replica_volume_count > 0 => "AT RISK",
            Health::Unavailable => "Safe, but unavailable",
            Health::Degraded => "Safe, with reduced redundancy",
            Health::Healthy => return "Safe: every volume has 3 in-sync replicas".into(),
        };
        format!("{verdict}: {}", findings.join(", "))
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
        if repair.waiting_volume_count > 0 {
            sentences.push(format!(
                "{} for a server to return (replacement_delay is {})",
                format_volume_count(repair.waiting_volume_count, "waits", "wait"),
                format_seconds(repair.replacement_delay_seconds)
            ));
        }
        if repair.blocked_volume_count > 0 {
            let subject = format_volume_count(repair.blocked_volume_count, "is", "are");
            sentences.push(format!("{subject} BLOCKED: no server can take a new replica"));
        }
        sentences
    }
}

impl ServerStatus {
    pub fn describe_state(&self) -> &'static str {
        match self {
            Self { is_disk_stalled: true, .. } => "disk stalled",
            Self { is_online: false, .. } => "offline",
            Self { is_disk_full: true, .. } => "disk full",
            Self { is_slow: true, .. } => "slow",
            _ => "online",
        }
    }
}
