//! Rebuild experiments about the controller's choices: which volume goes first, and which learner is replaced.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::retention::{TIMEOUT, finish_experiment, start_throttled_rebuild};
use crate::faults::{Event, EventKind};
use crate::figures::Figures;
use crate::status::Health;
use crate::{ClusterOptions, LocalCluster, VolumeStatus, wait_until};

const SERVER_COUNT: usize = 6;
const SLOW_LINK_BYTES_PER_SECOND: u64 = 500_000;
const STORM_VOLUME_COUNT: u64 = 32;
/// The links carry this many volumes per second.
const STORM_LINK_VOLUME_RATE: u64 = 1;

fn start_cluster() -> Result<LocalCluster> {
    let replacement_delay = Duration::from_secs(1);
    LocalCluster::start(ClusterOptions {
        server_count: SERVER_COUNT,
        replacement_delay,
        max_backlog_bytes: Some(0),
        ..ClusterOptions::default()
    })
}

/// A first rebuild shows the controller a normal rate. The target of a second one gets 2% of that.
pub fn measure_slow_learner(size_bytes: u64) -> Result<Figures> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("rebuilt", size_bytes)?;
    volume.fill()?;
    cluster.wait_until_healthy(&volume.name, TIMEOUT)?;
    let (_, fault_target) = start_throttled_rebuild(&cluster, &volume)?;
    cluster.wait_until_replaced(&volume.name, &fault_target, TIMEOUT)?;

    let (slow_server, fault_target) = start_throttled_rebuild(&cluster, &volume)?;
    cluster.throttle_node(&slow_server, SLOW_LINK_BYTES_PER_SECOND)?;
    let start_time = Instant::now();
    cluster.wait_for_status(&volume.name, TIMEOUT, |status| {
        status.replicas.iter().all(|replica| replica.server != slow_server) || status.is_in_sync_on(&slow_server)
    })?;
    let mut figures = Figures::default();
    figures.add_figure("replacement_seconds", start_time.elapsed().as_secs_f64());
    let status = cluster.wait_until_replaced(&volume.name, &fault_target, TIMEOUT)?;
    ensure!(!status.is_in_sync_on(&slow_server), "the slow server={slow_server} was not replaced");
    figures.add_figure("full_redundancy_seconds", start_time.elapsed().as_secs_f64());
    figures.add_figure("slow_learner_seconds", size_bytes as f64 / SLOW_LINK_BYTES_PER_SECOND as f64);
    cluster.unthrottle_node(&slow_server)?;
    finish_experiment(cluster, &[volume], figures)
}

/// Kills a second server while the rebuilds for a first one are queued. `size_bytes` is the size of all volumes.
pub fn measure_last_replica(size_bytes: u64) -> Result<Figures> {
    let cluster = start_cluster()?;
    let volume_bytes = size_bytes / STORM_VOLUME_COUNT;
    let mut volumes = Vec::new();
    for number in 1..=STORM_VOLUME_COUNT {
        let volume = cluster.create_volume(&format!("volume-{number}"), volume_bytes)?;
        volume.fill()?;
        cluster.wait_until_healthy(&volume.name, TIMEOUT)?;
        volumes.push(volume);
    }
    let servers = cluster.list_node_names("server")?;
    servers.iter().try_for_each(|server| cluster.throttle_node(server, STORM_LINK_VOLUME_RATE * volume_bytes))?;
    let wait_for_statuses = |condition: &dyn Fn(&[VolumeStatus]) -> bool| {
        wait_until(TIMEOUT, || {
            let statuses = cluster.list_volume_statuses()?;
            ensure!(condition(&statuses), "last statuses: {statuses:?}");
            Ok(statuses)
        })
    };

    let first_fault_target = &servers[0];
    let affected_count =
        cluster.list_volume_statuses()?.iter().filter(|status| status.is_in_sync_on(first_fault_target)).count();
    cluster.kill_node(first_fault_target)?;
    // A volume that loses two of three members elects no primary, so the first fault target must have left every set.
    wait_until(TIMEOUT, || {
        let events: Vec<Event> = serde_json::from_str(&cluster.run_tervol(&["events", "--json", "--limit", "1000"])?)?;
        let eviction_count = events.iter().filter(|event| event.kind == EventKind::Eviction).count();
        ensure!(eviction_count >= affected_count, "eviction_count={eviction_count}, expected {affected_count}");
        Ok(())
    })?;
    let statuses = wait_for_statuses(&|statuses| statuses.iter().any(|status| !status.rebuilds.is_empty()))?;
    let list_exposed = |server: &String| -> BTreeSet<_> {
        let exposed = statuses.iter().filter(|status| status.health != Health::Healthy && status.is_in_sync_on(server));
        exposed.map(|status| status.name.clone()).collect()
    };
    let second_fault_target =
        servers[1..].iter().max_by_key(|server| list_exposed(server).len()).context("no server")?;
    let exposed_names = list_exposed(second_fault_target);
    cluster.kill_node(second_fault_target)?;
    let start_time = Instant::now();

    let count_survivors = |status: &VolumeStatus| {
        status
            .list_in_sync_servers()
            .iter()
            .filter(|server| ![first_fault_target, second_fault_target].contains(server))
            .count()
    };
    let count_missing = |statuses: &[VolumeStatus]| {
        statuses.iter().map(|status| 3_usize.saturating_sub(count_survivors(status))).sum::<usize>() as f64
    };
    let mut figures = Figures::default();
    figures.add_figure("last_replica_volumes", exposed_names.len() as f64);
    figures.add_figure("missing_replicas", count_missing(&statuses));
    let redundant = wait_for_statuses(&|statuses| statuses.iter().all(|status| count_survivors(status) >= 2))?;
    figures.add_figure("two_replicas_seconds", start_time.elapsed().as_secs_f64());
    figures.add_figure("missing_replicas_after_that", count_missing(&redundant));
    wait_for_statuses(&|statuses| count_missing(statuses) == 0.0)?;
    figures.add_figure("full_redundancy_seconds", start_time.elapsed().as_secs_f64());
    servers.iter().try_for_each(|server| cluster.unthrottle_node(server))?;
    finish_experiment(cluster, &volumes, figures)
}
