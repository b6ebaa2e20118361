//! A server returns with an empty or rolled-back disk, and then the primary is gone.

mod last_member;
mod lost_tails;

use std::time::Duration;

use anyhow::Result;
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::status::Health;

use crate::scenario::*;

#[derive(Clone, Copy)]
enum DiskLoss {
    Empty,
    Old,
}

/// Returns a cluster without spares whose first backup has a saved copy that the volume has since overwritten.
fn start_scenario() -> Result<Scenario> {
    let replacement_delay = Duration::from_secs(600);
    let scenario = Scenario::start(FaultOptions { server_count: 3, replacement_delay, ..FaultOptions::default() })?;
    let failed_node = &scenario.backups[0];
    scenario.kill_node(failed_node)?;
    scenario.save_node_data(failed_node)?;
    let mark = scenario.mark_events()?;
    scenario.wait_for(|status| !status.is_in_sync_on(failed_node))?;
    scenario.start_node(failed_node)?;
    scenario.wait_for_health()?;
    assert!(scenario.find_events(mark, EventKind::VoteLost, None)?.is_empty());
    scenario.volume.fill()?;
    scenario.wait_for_health()?;
    scenario.limit_rebuild_rate(Some(STALLED_REBUILD_RATE))?;
    Ok(scenario)
}

/// The first backup must be stopped.
fn return_with_lost_disk(scenario: &Scenario, loss: DiskLoss) -> Result<()> {
    let failed_node = &scenario.backups[0];
    match loss {
        DiskLoss::Empty => scenario.wipe_node(failed_node)?,
        DiskLoss::Old => scenario.restore_node_data(failed_node)?,
    }
    scenario.start_node(failed_node)
}

/// The other backup has every write, so it takes over.
fn check_failover_to_intact_backup(loss: DiskLoss) -> Result<()> {
    let scenario = start_scenario()?;
    let ([failed_node, intact_backup], mark) = (&scenario.backups, scenario.mark_events()?);
    scenario.kill_node(failed_node)?;
    return_with_lost_disk(&scenario, loss)?;
    scenario.wait_for_rebuild()?;
    scenario.kill_node(&scenario.primary)?;
    assert_eq!(scenario.wait_for_failover(&scenario.primary)?, *intact_backup);
    scenario.check_guest_waits(|status| !status.is_in_sync_on(failed_node))?;

    scenario.limit_rebuild_rate(None)?;
    scenario.wait_for_progress()?;
    scenario.wait_for_event(mark, EventKind::Promotion, failed_node)?;
    assert!(scenario.find_events(mark, EventKind::PrimaryElected, Some(failed_node))?.is_empty());
    scenario.start_node(&scenario.primary)?;
    scenario.finish()
}

/// The primary dies before it can evict the failed node, and only those two held the last writes. A vote of the failed
/// node would complete a quorum that elects a replica without them.
fn check_wait_for_primary(loss: DiskLoss) -> Result<()> {
    let scenario = start_scenario()?;
    let ([failed_node, lagging_backup], mark) = (&scenario.backups, scenario.mark_events()?);
    // Without the controllers, the lagging backup stays in the set.
    scenario.partition_nodes(&[&scenario.primary], &[lagging_backup])?;
    let controllers = scenario.list_node_names("controller")?;
    controllers.iter().try_for_each(|controller| scenario.kill_node(controller))?;
    scenario.wait_for_progress()?;
    scenario.kill_node(&scenario.primary)?;
    scenario.kill_node(failed_node)?;
    scenario.heal_partitions()?;
    return_with_lost_disk(&scenario, loss)?;
    controllers.iter().try_for_each(|controller| scenario.start_node(controller))?;
    crate::power_loss::resume_without_servers(&scenario, &[&scenario.primary, failed_node])?;

    scenario.wait_for_event(mark, EventKind::VoteLost, failed_node)?;
    scenario.wait_for(|status| status.primary.is_none())?;
    scenario.check_guest_waits(|status| status.primary.is_none() && status.health == Health::Unavailable)?;
    assert!(scenario.find_events(mark, EventKind::PrimaryElected, None)?.is_empty());

    scenario.limit_rebuild_rate(None)?;
    scenario.start_node(&scenario.primary)?;
    if let DiskLoss::Empty = loss {
        // The primary has restarted, so the election waits for the previous disk of the failed node.
        scenario.wait_for(|status| status.election_wait.is_some())?;
        scenario.kill_node(failed_node)?;
        scenario
            .wait_for(|status| status.election_wait.as_ref().is_some_and(|wait| !wait.contains("previous disk")))?;
        crate::power_loss::elect_without_server(&scenario, failed_node)?;
        scenario.start_node(failed_node)?;
    }
    assert_eq!(scenario.get_primary()?, scenario.primary);
    scenario.finish()
}

#[test]
fn elect_intact_backup_over_empty_disk() -> Result<()> {
    check_failover_to_intact_backup(DiskLoss::Empty)
}

#[test]
fn elect_intact_backup_over_old_disk() -> Result<()> {
    check_failover_to_intact_backup(DiskLoss::Old)
}

#[test]
fn wait_for_primary_when_quorum_needs_empty_disk() -> Result<()> {
    check_wait_for_primary(DiskLoss::Empty)
}

#[test]
fn wait_for_primary_when_quorum_needs_old_disk() -> Result<()> {
    check_wait_for_primary(DiskLoss::Old)
}
