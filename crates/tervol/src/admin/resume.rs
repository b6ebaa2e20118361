//! `tervol recovery resume`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use tervol_api::{ControllerLock, ReplicaState, ResumptionPlan, WriteLoss, format_server_names};

use super::Client;
use super::recovery::wait_for_plan;
use crate::output::{Format, create_spinner, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Covers the registration of the connected servers, and the elections.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(120);
/// Each plan reads a whole replica.
const CONCURRENT_RECOVERY_COUNT: usize = 16;
const OUTDATED_PLAN_ADVICE: &str =
    "which the plan did not show. No recovery was forced: check `tervol recovery resume` again";

#[derive(clap::Args)]
pub struct ResumeCommand {
    /// Resume, and accept the losses that the command prints without this option
    #[arg(long, conflicts_with = "json")]
    confirm: bool,
    /// Only unlock the controllers. Volumes keep waiting for their absent replicas
    #[arg(long, requires = "confirm")]
    controllers_only: bool,
    #[command(flatten)]
    format: Format,
}

impl ResumeCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let plan = client.api.get_resumption_plan().await?;
        if !self.confirm {
            return self.format.print_value(&plan, format_plan);
        }
        if let Some(ControllerLock { absent_servers, changed_disk_servers, contradicting_servers }) = plan.lock {
            client
                .api
                .resume_controllers([absent_servers, changed_disk_servers, contradicting_servers].concat())
                .await?;
            print_line("The controllers are unlocked")?;
        }
        if self.controllers_only {
            return Ok(());
        }
        let names = resume_waiting_volumes(client, &plan.absent_servers).await?;
        let planned_names = BTreeSet::from_iter(&plan.volumes_without_quorum);
        if let Some(name) = names.iter().find(|name| !planned_names.contains(name)) {
            bail!("volume {name:?} has no quorum either, {OUTDATED_PLAN_ADVICE}");
        }
        let recoveries = futures::stream::iter(&names).map(async |name| (name, recover_volume(client, name).await));
        let mut results = recoveries.buffer_unordered(CONCURRENT_RECOVERY_COUNT);
        let mut failure_count = 0;
        while let Some((name, result)) = results.next().await {
            failure_count += usize::from(result.is_err());
            print_line(result.unwrap_or_else(|error| format!("{name} stays unavailable: {error:#}")))?;
        }
        ensure!(
            failure_count == 0,
            "volume_count={failure_count} stay unavailable: start their servers, or run `tervol volume recover` for each"
        );
        print_line("No volume waits for an absent server")
    }
}

/// Returns the names of the volumes that lack a quorum. Locked controllers have checked no disk, so this fails if more than
/// `absent_servers` turn out to be absent.
async fn resume_waiting_volumes(client: &Client, absent_servers: &[String]) -> Result<Vec<String>> {
    let _spinner = create_spinner("Waiting for the elections");
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    loop {
        let plan = client.api.get_resumption_plan().await?;
        if plan.registering_server_count == 0
            && let Some(server) = plan.absent_servers.iter().find(|server| !absent_servers.contains(server))
        {
            bail!("{server} is offline or runs without its disk, {OUTDATED_PLAN_ADVICE}");
        }
        if plan.waiting_volumes.is_empty() && plan.registering_server_count == 0 {
            return Ok(plan.volumes_without_quorum);
        }
        ensure!(
            Instant::now() < deadline,
            "waiting_volume_count={} and registering_server_count={} after timeout={ELECTION_TIMEOUT:?}: see `tervol status`",
            plan.waiting_volumes.len(),
            plan.registering_server_count
        );
        if plan.registering_server_count == 0 {
            client.api.resume_volumes(absent_servers.to_vec()).await?;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Accepts only the loss that [`format_plan`] states.
async fn recover_volume(client: &Client, name: &str) -> Result<String> {
    let (status, plan) = wait_for_plan(client, name, None, |_| {}).await?;
    let replicas = client.api.get_volume(name).await?.replicas;
    let is_member =
        replicas.iter().any(|replica| replica.server == plan.server && replica.state == ReplicaState::InSync);
    ensure!(is_member && plan.write_loss != WriteLoss::Arbitrary, "its replica on {} was not in sync", plan.server);
    let is_intact = plan.damaged_byte_ranges.is_empty() && plan.damaged_snapshots.is_empty();
    ensure!(
        is_intact && plan.pending_rollback.is_none(),
        "its replica on {} has damage or a pending rollback",
        plan.server
    );
    let volume = client.api.recover_volume(name, status.plan_id).await?;
    Ok(format!("Recovered {name} from {}{}", plan.server, super::attachment::format_fence_suffix(&volume)))
}

fn format_plan(plan: &ResumptionPlan) -> String {
    let mut lines = Vec::from_iter(plan.lock.iter().map(|lock| {
        format!(
            "Lock:\t{lock}\n\tIf they were restored from a copy, resuming UNDOES EVERY CHANGE since then: removed grants, \
             revoked credentials,\n\tended attachments and purged volumes return, and volumes can lose writes. Otherwise it \
             loses nothing"
        )
    }));
    let sections = [
        ("Absent", &plan.absent_servers, "Their replicas catch up or are retained when they return"),
        (
            "Waiting",
            &plan.waiting_volumes,
            "No write is lost, unless the disk of another replica was restored or has lost flushed data",
        ),
        (
            "No quorum",
            &plan.volumes_without_quorum,
            "Each continues from its last in-sync replica, if one is online. ALL WRITES that the others saved without it ARE \
             LOST,\n\tand its guest must restart. The others' files stay until `tervol volume discard-replicas`",
        ),
    ];
    for (label, names, consequence) in sections.into_iter().filter(|(_, names, _)| !names.is_empty()) {
        lines.push(format!("{label}:\t{}\n\t{consequence}", format_server_names(names)));
    }
    if lines.is_empty() {
        return "Nothing waits for an absent server".into();
    }
    lines.push("\nNothing has changed yet. If the servers can return, start them instead.".into());
    lines.push("To continue without them: tervol recovery resume --confirm".into());
    lines.join("\n")
}
