//! `tervol volume recover`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use tervol_api::{ApiError, DroppedReplica, RecoveryOutcome, RecoveryPlan, RecoveryStatus, WriteLoss};

use super::Client;
use crate::output::{Format, create_progress_bar, format_bytes, print_line, set_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PRINTED_RANGE_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct RecoverCommand {
    name: String,
    /// Keep the replica on this server [default: the complete one with the latest write]
    #[arg(long, value_name = "SERVER", conflicts_with = "confirm")]
    from: Option<String>,
    /// Execute the plan that this command printed, and accept its losses
    #[arg(long, value_name = "PLAN_ID")]
    confirm: Option<u64>,
    #[command(flatten)]
    format: Format,
}

impl RecoverCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let name = self.name;
        if let Some(plan_id) = self.confirm {
            let volume = client.api.recover_volume(&name, plan_id).await?;
            let remainder = "I/O resumes once it is copied to a second server; follow that with `tervol status`";
            let fences = super::attachment::format_fence_suffix(&volume);
            return self
                .format
                .print_value(&volume, |_| format!("Recovered {name} from one replica. {remainder}{fences}"));
        }
        let bar = create_progress_bar(format!("Reading the reachable replicas of {name}"));
        let report_progress = |status: &RecoveryStatus| set_progress(&bar, status.completed_bytes, status.total_bytes);
        let (status, plan) = wait_for_plan(client, &name, self.from, report_progress).await?;
        drop(bar);
        self.format.print_value(&status, |status| format_plan(&name, status.plan_id, &plan))
    }
}

pub(super) async fn wait_for_plan(
    client: &Client,
    name: &str,
    server: Option<String>,
    report_progress: impl Fn(&RecoveryStatus),
) -> Result<(RecoveryStatus, RecoveryPlan)> {
    let mut status = client.api.plan_recovery(name, server).await?;
    loop {
        match status.outcome.clone() {
            Some(RecoveryOutcome::Refused { reason }) => bail!(ApiError::RecoveryRefused { name: name.into(), reason }),
            Some(RecoveryOutcome::Planned(plan)) => return Ok((status, plan)),
            None => report_progress(&status),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        status = client.api.get_recovery_plan(status.plan_id).await?;
    }
}

#[derive(clap::Args)]
pub struct DiscardCommand {
    name: String,
    /// Only those on this server
    #[arg(long, value_name = "SERVER")]
    server: Option<String>,
}

impl DiscardCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self { name, server } = self;
        let mut replicas = client.api.get_volume(&name).await?.retained_replicas;
        if let Some(server) = server {
            replicas.retain(|replica| replica.server == server);
            ensure!(!replicas.is_empty(), "server {server:?} retains no replica of volume {name:?}");
        }
        client
            .api
            .discard_retained_replicas(&name, replicas.iter().map(|replica| replica.replica_id).collect())
            .await?;
        print_line(format_args!("Discarded the retained replicas of {name} (replica_count={})", replicas.len()))
    }
}

fn format_plan(name: &str, plan_id: u64, plan: &RecoveryPlan) -> String {
    let RecoveryPlan { server, epoch, lsn, .. } = plan;
    let mut lines = vec![
        format!(
            "Recovery would keep only the replica of {name} on {server}, which ends at epoch {epoch}, LSN {lsn}.\n"
        ),
        format!("Writes:\t{}", format_write_loss(plan)),
    ];
    lines.extend(plan.pending_rollback.iter().map(|name| {
        format!(
            "Rollback:\tOne to {name} is pending. If {server} has received it, ALL WRITES since {name} ARE DISCARDED"
        )
    }));
    if plan.has_partial_import {
        lines.push(format!("Import:\t{server} may lack its end. The volume will be INCOMPLETE until it is rolled back or imported again"));
    }
    if plan.has_unconfirmed_blocks {
        lines.push(format!(
            "Checksums:\tNot converted. If the disk of {server} has lost a write, the STALE BLOCK may be served"
        ));
    }
    let held_ranges = plan.held_byte_ranges.iter();
    lines.extend(held_ranges.map(|range| {
        format!("Held:\tThe replicas differ in byte_range={range:?}. The content of {server} REPLACES the others")
    }));
    let ranges = &plan.damaged_byte_ranges;
    lines.push(match ranges.iter().map(|range| range.end - range.start).sum() {
        0 => "Damage:\tNone in the volume; every block was read and verified".into(),
        byte_count => format!("Damage:\t{} is unreadable and will read as zeros:", format_bytes(byte_count)),
    });
    let printed_ranges = ranges.iter().take(MAX_PRINTED_RANGE_COUNT);
    lines.extend(printed_ranges.map(|range| format!("\toffset={} length={}", range.start, range.end - range.start)));
    if ranges.len() > MAX_PRINTED_RANGE_COUNT {
        lines.push(format!("\tand {} more ranges, which --json lists", ranges.len() - MAX_PRINTED_RANGE_COUNT));
    }
    lines.extend(
        plan.damaged_snapshots
            .iter()
            .map(|name| format!("Snapshot:\t{name} is damaged and will be deleted: {server} lacks all or part of it")),
    );
    if !plan.damaged_snapshots.is_empty() {
        let command = "tervol replica export --salvage --snapshot-id ID";
        lines.push(format!("\tTo keep what is left of a snapshot, first stop {server} and run `{command}` there"));
    }
    let uncertain_snapshots = plan.uncertain_snapshots.iter().flatten();
    lines.extend(
        uncertain_snapshots.map(|name| {
            format!("Snapshot:\t{name} MAY BE LOST. {server} must be upgraded to report whether it has it")
        }),
    );
    if plan.uncertain_snapshots.is_none() && plan.write_loss != WriteLoss::None {
        lines.push(
            "Snapshots:\tThose taken after the first lost write are lost with it. These controllers cannot name them"
                .into(),
        );
    }
    lines.extend(plan.dropped_replicas.iter().map(format_dropped_replica));
    if !plan.dropped_replicas.is_empty() {
        lines.push(format!("\tTheir files stay until `tervol volume discard-replicas {name}`"));
    }
    if plan.is_attached {
        lines.push("Guest:\tIts requests will fail. Stop it now, because its memory may be ahead of the volume".into());
    }
    lines.push("\nNothing has changed yet. If a lost server can still return, start it instead.".into());
    lines.push(format!("To accept these losses: tervol volume recover {name} --confirm {plan_id}"));
    lines.join("\n")
}

fn format_write_loss(RecoveryPlan { server, lsn, complete_lsn, write_loss, .. }: &RecoveryPlan) -> String {
    match *write_loss {
        WriteLoss::None => format!("None is lost; {server} holds every acknowledged write"),
        WriteLoss::Arbitrary => {
            format!(
                "ANY WRITE MAY BE LOST after LSN {complete_lsn}. {server} was being rebuilt or has a damaged index, so blocks may be old or zero"
            )
        }
        WriteLoss::Recent => format!(
            "The last acknowledged writes MAY BE LOST. {server} was in sync until the others went offline, and lacks all that they saved without it"
        ),
        WriteLoss::SinceDeparture { unix_milliseconds: Some(time) } => {
            let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time));
            format!(
                "ALL WRITES ARE LOST since {server} fell behind, which may have been long before its eviction at {time}"
            )
        }
        WriteLoss::SinceDeparture { unix_milliseconds: None } => {
            format!(
                "Any after LSN {lsn} ARE LOST. Their number is unknown: {server} may have fallen behind, or has a damaged log or an old disk"
            )
        }
    }
}

fn format_dropped_replica(
    DroppedReplica { server, offline_seconds, complete_lsn, is_ahead }: &DroppedReplica,
) -> String {
    let state = match (offline_seconds.map(Duration::from_secs).map(humantime::format_duration), complete_lsn) {
        (Some(duration), _) => format!(", offline for {duration}"),
        (None, Some(lsn)) => format!(", complete through LSN {lsn}"),
        (None, None) => String::new(),
    };
    let warning = if *is_ahead { format!(", IS AHEAD: compare the plan of `--from {server}`") } else { String::new() };
    format!("Dropped:\t{server}{state}{warning}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_loss_of_snapshots_that_an_earlier_release_cannot_prove() {
        let plan = serde_json::json!({
            "server": "server-1", "epoch": 1, "lsn": 1, "write_loss": { "kind": "recent" }, "damaged_byte_ranges": [],
            "damaged_snapshots": [], "dropped_replicas": [], "is_attached": false,
        });
        let mut plan: RecoveryPlan = serde_json::from_value(plan).unwrap();
        assert!(format_plan("db", 1, &plan).contains("Those taken after the first lost write are lost"));
        plan.uncertain_snapshots = Some(vec!["nightly".into()]);
        assert!(format_plan("db", 1, &plan).contains("nightly MAY BE LOST"));
        plan.uncertain_snapshots = Some(Vec::new());
        assert!(!format_plan("db", 1, &plan).contains("Snapshot"));
    }
}
