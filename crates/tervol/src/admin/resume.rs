//! `tervol recovery resume`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use serde::Serialize;
use tervol_api::{ControllerLock, ReplicaState, ResumptionPlan, WriteLoss, format_server_names};

use super::Client;
use super::recovery::wait_for_plan;
use super::server_mode::list_unavailable_volumes;
use crate::output::{Format, create_spinner, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Covers the registration of the connected servers, and the elections.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(120);
/// The command names the volumes whose second replica takes longer.
const COPY_TIMEOUT: Duration = Duration::from_secs(120);
const PLAN_ID_LENGTH: usize = 12;
/// Each plan reads a whole replica.
const CONCURRENT_RECOVERY_COUNT: usize = 16;
const OUTDATED_PLAN_ADVICE: &str =
    "which the plan did not show. No recovery was forced: check `tervol recovery resume` again";

#[derive(clap::Args)]
pub struct ResumeCommand {
    /// Execute the plan that this command printed, and accept its losses
    #[arg(long, value_name = "PLAN_ID", conflicts_with = "json", num_args = 0..=1, default_missing_value = "")]
    confirm: Option<String>,
    /// Only unlock the controllers. Volumes keep waiting for their absent replicas
    #[arg(long, requires = "confirm")]
    controllers_only: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct IdentifiedPlan {
    /// A digest of everything that [`format_plan`] states.
    plan_id: String,
    #[serde(flatten)]
    plan: ResumptionPlan,
}

impl IdentifiedPlan {
    fn new(plan: ResumptionPlan) -> Result<Self> {
        let content = serde_json::to_vec(&ResumptionPlan { registering_server_count: 0, ..plan.clone() })?;
        Ok(Self { plan_id: blake3::hash(&content).to_hex()[..PLAN_ID_LENGTH].into(), plan })
    }

    fn is_empty(&self) -> bool {
        self.plan.lock.is_none() && iter_volume_names(&self.plan).next().is_none()
    }
}

impl ResumeCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let current = IdentifiedPlan::new(fetch_final_plan(client).await?)?;
        let Some(confirmed_id) = self.confirm else { return self.format.print_value(&current, format_plan) };
        if confirmed_id != current.plan_id {
            print_line(format_plan(&current))?;
            ensure!(
                current.is_empty(),
                "--confirm has plan_id={confirmed_id:?}, which is not the ID of the current plan. Nothing has changed: \
                 read that plan, and confirm it with its ID"
            );
            if self.controllers_only {
                return Ok(());
            }
            return ensure_no_failure(wait_until_available(client, BTreeSet::new(), &BTreeSet::new()).await?);
        }
        let plan = current.plan;
        if let Some(ControllerLock { absent_servers, changed_disk_servers, contradicting_servers }) = plan.lock.clone()
        {
            client
                .api
                .resume_controllers([absent_servers, changed_disk_servers, contradicting_servers].concat())
                .await?;
            print_line("The controllers are unlocked")?;
        }
        if self.controllers_only { Ok(()) } else { resume_volumes(client, &plan).await }
    }
}

fn iter_volume_names(plan: &ResumptionPlan) -> impl Iterator<Item = &String> {
    plan.waiting_volumes.iter().chain(&plan.volumes_without_quorum).chain(&plan.volumes_without_target)
}

/// Returns once the leader has heard each server, or has declared it lost.
async fn fetch_final_plan(client: &Client) -> Result<ResumptionPlan> {
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    loop {
        let plan = client.api.get_resumption_plan().await?;
        let unheard_server_count = plan.unheard_server_count;
        if unheard_server_count == 0 {
            return Ok(plan);
        }
        ensure!(
            Instant::now() < deadline,
            "the leader still waits for unheard_server_count={unheard_server_count} after timeout={ELECTION_TIMEOUT:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Succeeds only once every volume of `confirmed` serves I/O.
async fn resume_volumes(client: &Client, confirmed: &ResumptionPlan) -> Result<()> {
    let remaining = resume_waiting_volumes(client, &confirmed.absent_servers).await?;
    let planned_names = BTreeSet::from_iter(&confirmed.volumes_without_quorum);
    if let Some(name) = remaining.volumes_without_quorum.iter().find(|name| !planned_names.contains(name)) {
        bail!("volume {name:?} has no quorum either, {OUTDATED_PLAN_ADVICE}");
    }
    let mut failed_names = BTreeSet::from_iter(&remaining.volumes_without_target);
    for name in &failed_names {
        print_line(format_args!("{name} stays unavailable: no server can take its second replica"))?;
    }
    // The operator was told that these keep their replicas.
    let excluded_names = &failed_names | &BTreeSet::from_iter(&confirmed.volumes_without_target);
    let names = remaining.volumes_without_quorum.iter().filter(|name| !excluded_names.contains(name));
    let recoveries = futures::stream::iter(names).map(async |name| (name, recover_volume(client, name).await));
    let mut results = recoveries.buffer_unordered(CONCURRENT_RECOVERY_COUNT);
    while let Some((name, result)) = results.next().await {
        failed_names.extend(result.is_err().then_some(name));
        print_line(result.unwrap_or_else(|error| format!("{name} stays unavailable: {error:#}")))?;
    }
    let awaited_names = iter_volume_names(confirmed).cloned().collect();
    ensure_no_failure(failed_names.len() + wait_until_available(client, awaited_names, &failed_names).await?)?;
    print_line("No volume waits for an absent server")
}

fn ensure_no_failure(failure_count: usize) -> Result<()> {
    ensure!(
        failure_count == 0,
        "volume_count={failure_count} stay unavailable: start their servers, or see `tervol status`"
    );
    Ok(())
}

/// A volume with one in-sync replica is in no plan, although an interrupted command may have forced its recovery. It is
/// added to `names`, because it stays unavailable for a moment after its second replica has joined.
fn track_volume(names: &mut BTreeSet<String>, name: &str, states: &[ReplicaState]) -> bool {
    if states.iter().filter(|state| state.is_current()).count() < 2 {
        names.insert(name.into());
    }
    names.contains(name)
}

/// Waits for the volumes that are among `names` or lack a second replica, but not for `failed_names`. Prints those that are
/// still unavailable after [`COPY_TIMEOUT`], and returns their number.
async fn wait_until_available(
    client: &Client,
    mut names: BTreeSet<String>,
    failed_names: &BTreeSet<&String>,
) -> Result<usize> {
    let spinner = create_spinner("Waiting for two in-sync replicas of each volume");
    let deadline = Instant::now() + COPY_TIMEOUT;
    let volumes = loop {
        let mut volumes = list_unavailable_volumes(client, None).await?;
        volumes.retain(|volume| {
            let states = Vec::from_iter(volume.replicas.iter().map(|replica| replica.state));
            track_volume(&mut names, &volume.name, &states) && !failed_names.contains(&volume.name)
        });
        if volumes.is_empty() || Instant::now() >= deadline {
            break volumes;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    drop(spinner);
    for volume in &volumes {
        let end = if volume.rebuilds.is_empty() { "" } else { " until the rebuild of its second replica ends" };
        print_line(format_args!("{} stays unavailable{end}", volume.name))?;
    }
    Ok(volumes.len())
}

/// Returns the plan that remains once no volume with a quorum waits. Locked controllers have checked no disk, so this fails
/// if more than `absent_servers` turn out to be absent.
async fn resume_waiting_volumes(client: &Client, absent_servers: &[String]) -> Result<ResumptionPlan> {
    let _spinner = create_spinner("Waiting for the elections");
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    loop {
        let plan = fetch_final_plan(client).await?;
        if plan.registering_server_count == 0
            && let Some(server) = plan.absent_servers.iter().find(|server| !absent_servers.contains(server))
        {
            bail!("{server} is offline or runs without its disk, {OUTDATED_PLAN_ADVICE}");
        }
        if plan.waiting_volumes.is_empty() && plan.registering_server_count == 0 {
            return Ok(plan);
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
    let is_member = replicas.iter().any(|replica| replica.server == plan.server && replica.state.is_current());
    ensure!(is_member && plan.write_loss != WriteLoss::Arbitrary, "its replica on {} was not in sync", plan.server);
    let lost_snapshots = [plan.damaged_snapshots, plan.uncertain_snapshots.unwrap_or_default()].concat();
    ensure!(
        lost_snapshots.is_empty(),
        "its replica on {} may lose the snapshots [{}]: see `tervol volume recover {name}`",
        plan.server,
        lost_snapshots.join(" ")
    );
    ensure!(
        plan.damaged_byte_ranges.is_empty() && plan.pending_rollback.is_none(),
        "its replica on {} has damage or a pending rollback",
        plan.server
    );
    ensure!(!plan.has_partial_import, "its replica on {} may lack the end of an import", plan.server);
    let volume = client.api.recover_volume(name, status.plan_id).await?;
    Ok(format!("Recovered {name} from {}{}", plan.server, super::attachment::format_fence_suffix(&volume)))
}

fn format_plan(IdentifiedPlan { plan_id, plan }: &IdentifiedPlan) -> String {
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
        (
            "No target",
            &plan.volumes_without_target,
            "No server can take a second replica, so each STAYS UNAVAILABLE, and no recovery is forced. Start or add a server",
        ),
    ];
    for (label, names, consequence) in sections.into_iter().filter(|(_, names, _)| !names.is_empty()) {
        lines.push(format!("{label}:\t{}\n\t{consequence}", format_server_names(names)));
    }
    if lines.is_empty() {
        return "Nothing waits for an absent server".into();
    }
    lines.push("\nNothing has changed yet. If the servers can return, start them instead.".into());
    lines.push(format!("To continue without them: tervol recovery resume --confirm {plan_id}"));
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn await_unavailable_volume_with_one_replica_outside_the_plan() {
        let mut names = BTreeSet::new();
        let is_awaited = |count| track_volume(&mut names, "db", &vec![ReplicaState::InSync; count]);
        assert_eq!([2, 1, 2].map(is_awaited), [false, true, true]);
    }
}
