//! Partial, one-way and flapping partitions. The guest is served during each, without a failover loop.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use tervol_harness::faults::{EventKind, FaultOptions};

use crate::scenario::*;

const LOOP_OBSERVATION_DURATION: Duration = Duration::from_secs(8);

/// Keeps the partition that `partition` creates, and allows `max_election_count` elections while it lasts.
fn check_partition(
    scenario: &Scenario,
    max_election_count: usize,
    partition: impl FnOnce(&str) -> Result<()>,
) -> Result<()> {
    let (primary, mark) = (scenario.get_primary()?, scenario.mark_events()?);
    partition(&primary)?;
    thread::sleep(LOOP_OBSERVATION_DURATION);
    scenario.wait_for_progress()?;
    let elections = scenario.find_events(mark, EventKind::ElectionStarted, None)?;
    assert!(elections.len() <= max_election_count, "{elections:#?}");
    scenario.heal_partitions()?;
    scenario.wait_for_progress()?;
    scenario.wait_for_health().map(drop)
}

/// Cuts the primary off from the nodes that `select_peers` returns: in both directions, then in each one.
fn check_each_direction(
    max_election_count: usize,
    select_peers: fn(&Scenario, &str) -> Result<Vec<String>>,
) -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    check_partition(&scenario, max_election_count, |primary| {
        scenario.partition_nodes(&[primary], &select_peers(&scenario, primary)?)
    })?;
    check_partition(&scenario, max_election_count, |primary| {
        scenario.partition_one_way(&[primary], &select_peers(&scenario, primary)?)
    })?;
    check_partition(&scenario, max_election_count, |primary| {
        scenario.partition_one_way(&select_peers(&scenario, primary)?, &[primary])
    })?;
    scenario.finish()
}

fn list_backups(scenario: &Scenario, primary: &str) -> Result<Vec<String>> {
    Ok(scenario.get_status()?.list_in_sync_servers().into_iter().filter(|server| server != primary).collect())
}

#[test]
fn cut_primary_from_gateway() -> Result<()> {
    check_each_direction(2, |_, _| Ok(vec![GATEWAY.into()]))
}

#[test]
fn cut_primary_from_one_backup() -> Result<()> {
    check_each_direction(1, |scenario, primary| Ok(list_backups(scenario, primary)?.split_off(1)))
}

#[test]
fn cut_primary_from_both_backups() -> Result<()> {
    check_each_direction(2, list_backups)
}

#[test]
fn drop_only_the_large_packets_from_primary_to_backups() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    check_partition(&scenario, 2, |primary| {
        scenario.drop_large_packets(&[primary], &scenario.list_node_names("server")?)
    })?;
    scenario.finish()
}

#[test]
fn cut_primary_from_controllers() -> Result<()> {
    check_each_direction(2, |scenario, _| scenario.list_node_names("controller"))
}

/// Neither member can serve without the other. Each election would restart the rebuild that ends the outage.
#[test]
fn keep_rebuilding_when_the_last_two_members_are_cut_from_each_other() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let learner = scenario.start_rebuild(STALLED_REBUILD_RATE)?;
    let mark = scenario.mark_events()?;
    scenario.partition_nodes(&[&scenario.primary], &[&scenario.backups[0]])?;
    thread::sleep(LOOP_OBSERVATION_DURATION);
    let elections = scenario.find_events(mark, EventKind::ElectionStarted, None)?;
    assert!(elections.is_empty(), "{elections:#?}");

    scenario.limit_rebuild_rate(None)?;
    scenario.wait_for_event(mark, EventKind::Promotion, &learner)?;
    scenario.wait_for_progress()?;
    scenario.heal_partitions()?;
    scenario.finish()
}

#[test]
fn fail_over_when_only_the_backup_reaches_the_learner() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let learner = scenario.start_rebuild(STALLED_REBUILD_RATE)?;
    scenario.limit_rebuild_rate(Some(4 * MIB))?;
    check_partition(&scenario, 1, |primary| scenario.partition_nodes(&[primary], &[&scenario.backups[0], &learner]))?;
    scenario.finish()
}

#[test]
fn back_off_when_gateway_reaches_no_server() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let mark = scenario.mark_events()?;
    scenario.partition_nodes(&[GATEWAY], &scenario.list_node_names("server")?)?;
    thread::sleep(3 * LOOP_OBSERVATION_DURATION);
    scenario.heal_partitions()?;
    // One election per failure timeout would be 24.
    let elections = scenario.find_events(mark, EventKind::ElectionStarted, None)?;
    assert!(elections.len() <= 10, "{elections:#?}");
    scenario.finish()
}

#[test]
fn flap_link_of_primary() -> Result<()> {
    let scenario = Scenario::start(FaultOptions::default())?;
    let mark = scenario.mark_events()?;
    for down_ms in [300, 1500, 700, 1200, 2500, 1100, 400, 1500, 1300, 900] {
        scenario.isolate_node(&scenario.primary)?;
        thread::sleep(Duration::from_millis(down_ms));
        scenario.heal_partitions()?;
        thread::sleep(Duration::from_millis(600));
    }
    // The primary moves away from the link and does not return to it.
    let elections = scenario.find_events(mark, EventKind::ElectionStarted, None)?;
    assert!((1..=2).contains(&elections.len()), "{elections:#?}");
    scenario.finish()
}
