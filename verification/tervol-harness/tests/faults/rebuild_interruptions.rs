//! Rebuilds that are interrupted once, hundreds of times, or by a second failure.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_harness::process::map_in_parallel;
use tervol_harness::status::Health;
use tervol_harness::volume::BLOCK_SIZE;
use tervol_harness::{CheckedVolume, wait_until};
use tervol_protocol::{Fenced, Lsn, Message, Session};

use crate::messages::find_base_chunk;
use crate::scenario::*;

const RESUMED_VOLUME_BYTES: u64 = 128 * MIB;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interruption {
    LearnerCrash,
    PrimaryCrash,
    LinkCut,
}

/// Follows the base lane in the proxy, which interrupts it at an exact block.
#[derive(Default)]
struct BaseLaneTrace {
    /// A block that was rewritten has another stamp, so it is not a duplicate.
    sent_versions: HashSet<(u64, Lsn)>,
    duplicate_bytes: u64,
    /// The block at which to interrupt, and the process to kill.
    trigger: Option<(u64, Option<Pid>)>,
    is_interrupted: bool,
    /// The session that has reached the last trigger.
    interrupted_session: Option<Session>,
    /// `duplicate_bytes` at each trigger.
    duplicate_totals: Vec<u64>,
}

fn check_resumption(interruption: Interruption) -> Result<()> {
    let cluster = FaultOptions { has_proxy: true, ..FaultOptions::default() };
    let scenario = Scenario::start(Setup { cluster, checked_bytes: RESUMED_VOLUME_BYTES, ..Setup::default() })?;
    let (learner, trace) = (&scenario.spares[0], Arc::new(Mutex::new(BaseLaneTrace::default())));
    let proxy_trace = trace.clone();
    let _rule = scenario.get_proxy().drop_messages(move |envelope| {
        let (Some(chunk), mut trace) = (find_base_chunk(envelope), proxy_trace.lock().unwrap()) else { return false };
        let Message::Primary(Fenced { session, .. }) = envelope.message else { return false };
        for run in chunk.runs.iter().filter(|run| run.has_data) {
            for block in run.first_block..run.first_block + u64::from(run.block_count) {
                trace.duplicate_bytes += BLOCK_SIZE * u64::from(!trace.sent_versions.insert((block, run.stamp)));
                if let Some((_, pid)) = trace.trigger.take_if(|trigger| block >= trigger.0) {
                    pid.inspect(|pid| kill_process(*pid, Signal::KILL).expect("the failed node is running"));
                    let duplicate_bytes = trace.duplicate_bytes;
                    trace.duplicate_totals.push(duplicate_bytes);
                    (trace.is_interrupted, trace.interrupted_session) = (true, Some(session));
                }
            }
        }
        // The next primary's session can start before the test notices the crash, and its connection loses nothing.
        trace.is_interrupted
            && (interruption != Interruption::PrimaryCrash || trace.interrupted_session == Some(session))
    });
    scenario.limit_rebuild_rate(Some(16 * MIB))?;
    scenario.kill_node(&scenario.backups[1])?;

    for percentage in [30, 60, 95] {
        let (primary, mark) = (scenario.get_primary()?, scenario.mark_events()?);
        let failed_node = if interruption == Interruption::PrimaryCrash { &primary } else { learner };
        let pid = scenario.find_running_pid(failed_node)?.filter(|_| interruption != Interruption::LinkCut);
        trace.lock().unwrap().trigger = Some((RESUMED_VOLUME_BYTES / BLOCK_SIZE * percentage / 100, pid));
        wait_for_condition("the base lane reaches the trigger", || Ok(trace.lock().unwrap().is_interrupted))?;
        match interruption {
            Interruption::PrimaryCrash => {
                trace.lock().unwrap().is_interrupted = false;
                scenario.start_node(failed_node)?;
                scenario.wait_for_event(mark, EventKind::ElectionStarted, failed_node)?;
                scenario.wait_for_progress()?;
            }
            Interruption::LearnerCrash => {
                scenario.wait_for_event(mark, EventKind::SessionEnded, learner)?;
                trace.lock().unwrap().is_interrupted = false;
                scenario.start_node(failed_node)?;
            }
            Interruption::LinkCut => {
                // Sessions that started during the previous cut can end after `mark`.
                let mark = scenario.mark_events()?;
                scenario.partition_nodes(&[&scenario.primary, &scenario.backups[0]], &[learner])?;
                scenario.wait_for_event(mark, EventKind::SessionEnded, learner)?;
                trace.lock().unwrap().is_interrupted = false;
                scenario.heal_partitions()?;
            }
        }
    }
    scenario.wait_for_replacement(&scenario.backups[1])?;
    let mut duplicate_totals = trace.lock().unwrap().duplicate_totals.clone();
    duplicate_totals.push(trace.lock().unwrap().duplicate_bytes);
    let duplicate_bytes: Vec<_> = duplicate_totals.windows(2).map(|totals| totals[1] - totals[0]).collect();
    eprintln!("interruption={interruption:?} duplicate_bytes={duplicate_bytes:?} of {RESUMED_VOLUME_BYTES}");
    ensure!(duplicate_bytes.iter().all(|bytes| *bytes <= RESUMED_VOLUME_BYTES / 20), "more than 5% was sent again");
    scenario.finish()
}

#[test]
fn resume_rebuild_after_learner_crashes() -> Result<()> {
    check_resumption(Interruption::LearnerCrash)
}

#[test]
fn resume_rebuild_after_primary_crashes() -> Result<()> {
    check_resumption(Interruption::PrimaryCrash)
}

#[test]
fn resume_rebuild_while_guest_io_waits_for_it() -> Result<()> {
    let scenario = Scenario::start(Setup { loaded_bytes: Some(MIB), ..Setup::default() })?;
    let learner = &scenario.spares[0];
    scenario.limit_rebuild_rate(Some(4 * MIB))?;
    scenario.backups.iter().try_for_each(|backup| scenario.kill_node(backup))?;
    scenario.wait_for_counter(learner, "base_lane_bytes_received", scenario.volume.size_bytes / 4)?;
    scenario.kill_node(learner)?;
    scenario.limit_rebuild_rate(None)?;
    scenario.start_node(learner)?;
    scenario.wait_for_event(0, EventKind::Promotion, learner)?;
    let received_bytes = scenario.get_counter(learner, "base_lane_bytes_received")?;
    ensure!(
        received_bytes <= scenario.volume.size_bytes * 80 / 100,
        "the rebuild copied everything again: received_bytes={received_bytes}"
    );
    Ok(())
}

#[test]
fn resume_rebuild_after_link_cuts() -> Result<()> {
    check_resumption(Interruption::LinkCut)
}

#[test]
fn leak_nothing_over_hundreds_of_aborted_rebuilds() -> Result<()> {
    const VOLUME_COUNT: usize = 10;
    const VOLUME_BYTES: u64 = 16 * MIB;
    const WARM_UP_ROUND_COUNT: usize = 5;
    const ROUND_COUNT: usize = 35;
    // The allocator then returns freed memory at once, so the resident size follows the live allocations.
    let environment = ["MIMALLOC_ALLOW_THP", "MIMALLOC_PURGE_DELAY"].map(|name| (name.into(), "0".into())).into();
    let cluster = FaultOptions { server_count: 3, has_proxy: true, environment, ..FaultOptions::default() };
    let wal_bytes = cluster.wal_bytes;
    let scenario = Scenario::start(Setup { cluster, checked_bytes: VOLUME_BYTES, ..Setup::default() })?;
    let create_volume = |index| scenario.create_volume(&format!("idle-{index}"), VOLUME_BYTES);
    let idle_volumes = (1..VOLUME_COUNT).map(create_volume).collect::<Result<Vec<_>>>()?;
    idle_volumes.iter().try_for_each(CheckedVolume::fill)?;
    let learner = &scenario.backups[1];
    for status in scenario.list_volume_statuses()? {
        scenario.wait_until_healthy(&status.name, TIMEOUT)?;
        scenario.run_tervol(&["volume", "set-primary", &status.name, &scenario.primary])?;
    }
    // Every slot is needed in every round, so one leaked slot stops the test.
    let slot_count = VOLUME_COUNT.to_string();
    scenario.run_tervol(&["rebuild", "limits", "--source-slots", &slot_count, "--target-slots", &slot_count])?;
    scenario.limit_rebuild_rate(Some(MIB))?;
    scenario.kill_node(learner)?;
    scenario.wipe_node(learner)?;
    scenario.start_node(learner)?;

    let (nodes, mut session_ids) = (scenario.list_node_names("server")?, HashSet::new());
    let measure_nodes = || map_in_parallel(&nodes, |node| scenario.measure_resources(node));
    let mut usages = Vec::new();
    let survivors = [&scenario.primary, &scenario.backups[0]];
    let sum_counter = |counter| survivors.iter().map(|node| scenario.get_counter(node, counter)).sum::<Result<u64>>();
    let initial_election_count = sum_counter("elections_won")?;
    for round in 1..=ROUND_COUNT {
        let new_ids = wait_until(TIMEOUT, || {
            let rebuilds = scenario.list_volume_statuses()?.into_iter().flat_map(|status| status.rebuilds);
            let ids = rebuilds.filter(|rebuild| rebuild.state.transferred_bytes > 0).map(|rebuild| rebuild.session_id);
            let new_ids: Vec<_> = ids.filter(|id| !session_ids.contains(id)).collect();
            ensure!(new_ids.len() == VOLUME_COUNT, "round={round} has only the sessions {new_ids:?}");
            Ok(new_ids)
        })?;
        session_ids.extend(new_ids);
        if round == WARM_UP_ROUND_COUNT || round == ROUND_COUNT {
            usages.push(measure_nodes()?);
        }
        scenario.get_proxy().reset_connections(learner);
    }
    // A primary can move to the other survivor, which also aborts its session.
    wait_until(TIMEOUT, || {
        let abort_count = sum_counter("rebuilds_interrupted")? + sum_counter("elections_won")? - initial_election_count;
        ensure!(abort_count >= (ROUND_COUNT * VOLUME_COUNT) as u64, "abort_count={abort_count}");
        Ok(())
    })?;
    for (node, (before, after)) in nodes.iter().zip(usages[0].iter().zip(&usages[1])) {
        eprintln!("node={node} before={before:?} after={after:?}");
        // Each replica opens its data and index files at its first checkpoint.
        assert!(after.descriptor_count <= before.descriptor_count + 2 * VOLUME_COUNT);
        // An aborted session that kept its read buffers would hold 4 MiB.
        tervol_known_issue::expect_intermittent_failure("the resident size has grown by 16 to 32 MiB", || {
            let growth_bytes = after.resident_bytes.saturating_sub(before.resident_bytes);
            ensure!(growth_bytes <= 32 * MIB, "growth_bytes={growth_bytes} exceeds the known issue");
            ensure!(growth_bytes <= 16 * MIB, "the resident size has grown by 16 to 32 MiB");
            Ok(())
        })?;
    }

    scenario.limit_rebuild_rate(None)?;
    for volume in &idle_volumes {
        scenario.wait_until_healthy(&volume.name, TIMEOUT)?;
        scenario.run_tervol(&["volume", "verify", &volume.name])?;
        volume.read_back()?;
    }
    scenario.wait_for_health()?;
    let disk_bytes = scenario.measure_resources(learner)?.disk_bytes;
    // Each of the two shards has a WAL.
    assert!(disk_bytes <= 2 * wal_bytes + VOLUME_COUNT as u64 * VOLUME_BYTES * 11 / 10, "disk_bytes={disk_bytes}");
    let paths = scenario.list_files(learner, "replica.")?;
    let replica_ids =
        paths.iter().filter_map(|path| path.file_name()?.to_str()?.split_once("replica.")?.1.split('.').next());
    assert_eq!(replica_ids.collect::<std::collections::BTreeSet<_>>().len(), VOLUME_COUNT, "paths={paths:?}");
    scenario.finish()
}

/// With one in-sync replica I/O waits. It resumes when the failed server returns, or else when the learner is promoted.
fn check_second_failure(is_primary_lost: bool) -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 5, ..FaultOptions::default() })?;
    let learner = scenario.start_rebuild(STALLED_REBUILD_RATE)?;
    let failed_node = if is_primary_lost { &scenario.primary } else { &scenario.backups[0] };
    scenario.kill_node(failed_node)?;
    scenario.wait_for(|status| status.health == Health::Unavailable)?;
    scenario.check_guest_waits(|status| !status.is_in_sync_on(&learner))?;
    scenario.start_node(failed_node)?;
    scenario.wait_for_progress()?;
    assert!(!scenario.get_status()?.is_in_sync_on(&learner));

    let survivor = scenario.get_primary()?;
    let status = scenario.wait_for(|status| status.health == Health::Degraded)?;
    let other_member = status.list_in_sync_servers().into_iter().find(|server| *server != survivor);
    scenario.kill_node(&if is_primary_lost { survivor } else { other_member.expect("I/O needs two members") })?;
    scenario.wait_for(|status| status.health == Health::Unavailable)?;
    scenario.limit_rebuild_rate(None)?;
    scenario.finish()
}

#[test]
fn lose_primary_during_rebuild() -> Result<()> {
    check_second_failure(true)
}

#[test]
fn lose_second_backup_during_rebuild() -> Result<()> {
    check_second_failure(false)
}

#[test]
fn lose_learner_during_rebuild() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 5, ..FaultOptions::default() })?;
    let learner = scenario.start_rebuild(STALLED_REBUILD_RATE)?;
    scenario.kill_node(&learner)?;
    scenario.check_invariant(OBSERVATION_DURATION, |status| status.health == Health::Degraded)?;
    scenario.wait_for_progress()?;
    scenario.limit_rebuild_rate(None)?;
    scenario.wait_for_replacement(&learner)?;
    scenario.finish()
}
