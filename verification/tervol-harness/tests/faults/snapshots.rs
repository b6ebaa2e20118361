//! Snapshots, rollbacks and clones: their limits, and their content across rebuilds, crashes and damage.

use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, process, thread};

use anyhow::{Context, Result};
use tervol_api::EventKind;
use tervol_harness::faults::FaultOptions;
use tervol_harness::process::{map_in_parallel, run_command};
use tervol_harness::snapshot::SnapshotUser;
use tervol_harness::volume::BLOCK_SIZE;
use tervol_nbd::client::{ClientError, Command};

use crate::scenario::*;

const EPERM: u32 = 1;

fn start_scenario(cluster: FaultOptions) -> Result<Scenario> {
    Scenario::start(Setup { cluster, checked_bytes: 8 * MIB, ..Setup::default() })
}

/// Creates the volume `image` with a snapshot `base`, and returns its content.
fn create_image(scenario: &Scenario, size_bytes: u64) -> Result<Vec<u8>> {
    scenario.create_volume("image", size_bytes)?;
    let content = generate_data(1, size_bytes);
    scenario.connect_export("image")?.write_at(0, &content)?;
    scenario.run_tervol(&["snapshot", "create", "image", "base"])?;
    Ok(content)
}

fn count_data_bytes(scenario: &Scenario, server: &str) -> Result<u64> {
    let files = scenario.list_files(server, ".data.")?.into_iter().filter_map(|path| fs::metadata(path).ok());
    Ok(files.map(|metadata| metadata.blocks() * 512).sum())
}

#[test]
fn refuse_invalid_snapshot_requests() -> Result<()> {
    let scenario = start_scenario(FaultOptions::default())?;
    let content = scenario.create_checked_snapshot(&scenario.volume, "first")?;
    scenario.check_refusal(&["snapshot", "create", VOLUME, "first"], "already has a snapshot \"first\"")?;
    scenario.check_refusal(&["snapshot", "create", VOLUME, "a@b"], "snapshot name \"a@b\" is invalid")?;
    scenario.check_refusal(&["snapshot", "rollback", VOLUME, "first"], "is attached")?;
    scenario.check_refusal(&["volume", "clone", VOLUME, "first", VOLUME], "already exists")?;
    scenario.check_refusal(&["volume", "clone", VOLUME, "missing", "copy"], "has no snapshot \"missing\"")?;
    for command in ["delete", "rollback", "uri"] {
        scenario.check_refusal(&["snapshot", command, VOLUME, "missing"], "has no snapshot \"missing\"")?;
    }

    let uri = scenario.run_tervol(&["snapshot", "uri", VOLUME, "first"])?;
    run_command(process::Command::new("nbdinfo").args(["--is", "read-only", uri.trim()]))?;
    let path = scenario.get_scratch_directory().join("first.img");
    run_command(process::Command::new("nbdcopy").arg(uri.trim()).arg(&path))?;
    assert!(fs::read(path)? == content);
    let mut reader = scenario.connect_export("db@first")?;
    let (offset, length) = (0, 512);
    for command in [
        Command::Write { offset, data: &[1; 512] },
        Command::Trim { offset, length },
        Command::WriteZeroes { offset, length },
    ] {
        let result = reader.execute_command(command);
        assert!(matches!(result, Err(ClientError::RequestFailed { error_code: EPERM })), "{result:?}");
    }

    map_in_parallel(&[0, 1, 2], |thread| {
        (0..83).try_for_each(|index| {
            scenario.run_tervol(&["snapshot", "create", VOLUME, &format!("{thread}-{index}")]).map(drop)
        })
    })?;
    scenario.check_refusal(&["snapshot", "create", VOLUME, "extra"], "snapshot_limit=250")?;
    assert_eq!(scenario.run_tervol(&["snapshot", "list", VOLUME])?.lines().count(), 1 + 250);
    scenario.check_export("db@first", &content)?;
    scenario.run_tervol(&["snapshot", "delete", VOLUME, "first"])?;
    scenario.run_tervol(&["snapshot", "create", VOLUME, "first"])?;
    assert!(reader.read_at(0, 512).is_err(), "the reader must not see the new snapshot of the same name");
    scenario.finish()
}

/// A guest writes a counter to two distant blocks in turn, so no instant has the second ahead of the first.
#[test]
fn snapshot_holds_a_prefix_of_dependent_writes() -> Result<()> {
    let scenario = start_scenario(FaultOptions::default())?;
    // The model of a checked volume of this size would reserve 16 GiB of memory.
    scenario.run_tervol(&["volume", "create", "ledger", "--size", "1TiB"])?;
    let (offsets, is_done) = ([0, (1 << 40) - BLOCK_SIZE], AtomicBool::new(false));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut client = scenario.connect_export("ledger")?;
            let mut counters = (1_u64..).take_while(|_| !is_done.load(Ordering::Relaxed));
            counters.try_for_each(|counter| {
                offsets.iter().try_for_each(|offset| client.write_at(*offset, &counter.to_le_bytes()))
            })?;
            anyhow::Ok(())
        });
        let result = (0..20).try_for_each(|index| {
            scenario.run_tervol(&["snapshot", "create", "ledger", &index.to_string()])?;
            let mut reader = scenario.connect_export(&format!("ledger@{index}"))?;
            let [first, second] =
                offsets.map(|offset| anyhow::Ok(u64::from_le_bytes(reader.read_at(offset, 8)?[..].try_into()?)));
            let (first, second) = (first?, second?);
            anyhow::ensure!(first == second || first == second + 1, "first={first} second={second}");
            Ok(())
        });
        is_done.store(true, Ordering::Relaxed);
        writer.join().unwrap().and(result)
    })?;
    scenario.finish()
}

#[test]
fn read_snapshots_from_rebuilt_replica() -> Result<()> {
    let mut scenario = start_scenario(FaultOptions::default())?;
    let mut snapshots = Vec::new();
    let mut create_snapshot = |scenario: &Scenario, name: &'static str| {
        scenario.volume.fill()?;
        snapshots.push((name, scenario.create_checked_snapshot(&scenario.volume, name)?));
        anyhow::Ok(())
    };
    scenario.stop_load()?.check_no_errors()?;
    ["first", "deleted", "third"].into_iter().try_for_each(|name| create_snapshot(&scenario, name))?;
    let learner = scenario.start_rebuild(STALLED_REBUILD_RATE)?;
    create_snapshot(&scenario, "during-rebuild")?;
    scenario.run_tervol(&["snapshot", "delete", VOLUME, "deleted"])?;
    snapshots.remove(1);
    scenario.run_tervol(&["snapshot", "rollback", VOLUME, "first"])?;
    scenario.check_export(VOLUME, &snapshots[0].1)?;
    scenario.run_tervol(&["volume", "clone", VOLUME, "third", "copy"])?;
    scenario.check_export("copy", &snapshots[1].1)?;
    assert!(!scenario.get_status()?.is_in_sync_on(&learner), "the rebuild has ended before the operations");
    scenario.volume.fill()?;
    scenario.start_load()?;
    snapshots.push(("under-load", scenario.create_checked_snapshot(&scenario.volume, "under-load")?));

    scenario.limit_rebuild_rate(None)?;
    assert!(scenario.wait_for_replacement(&scenario.backups[1])?.is_in_sync_on(&learner));
    scenario.wait_until_replaced("copy", &scenario.backups[1], TIMEOUT)?;
    assert_eq!(scenario.sum_counter("digest_mismatches")?, 0);
    scenario.run_tervol(&["volume", "verify", "copy"])?;
    // Only the rebuilt replica is left to answer.
    let others = [scenario.primary.clone(), scenario.backups[0].clone()];
    scenario.set_primary(&learner)?;
    others.iter().try_for_each(|server| scenario.kill_node(server))?;
    snapshots.iter().try_for_each(|(name, content)| scenario.check_export(&format!("db@{name}"), content))?;
    others.iter().try_for_each(|server| scenario.start_node(server))?;
    scenario.finish()
}

#[test]
fn use_snapshots_through_power_losses() -> Result<()> {
    let scenario = start_scenario(FaultOptions { has_faulty_disks: true, ..FaultOptions::default() })?;
    let mut user = SnapshotUser::new(&scenario, 1)?;
    let servers = scenario.list_node_names("server")?;
    let leader = scenario.find_controller_leader()?;
    for (seed, failed_nodes) in (0..).zip([vec![servers[0].clone()], vec![servers[1].clone(), leader], servers.clone()])
    {
        thread::scope(|scope| {
            let steps = scope.spawn(|| (0..25).try_for_each(|_| user.run_step(&scenario)));
            scenario.wait_for_progress()?;
            scenario.cut_power(&failed_nodes, seed)?;
            if failed_nodes.len() < servers.len() {
                steps.join().unwrap()?;
                return scenario.start_all_nodes();
            }
            scenario.start_all_nodes()?;
            steps.join().unwrap()
        })?;
        user.list_volumes().into_iter().try_for_each(|name| scenario.wait_until_healthy(name, TIMEOUT).map(drop))?;
        scenario.wait_for_health()?;
        user.check_all(&scenario)?;
    }
    assert!(SnapshotUser::STEP_NAMES.iter().all(|name| user.step_counts.contains_key(name)), "{:?}", user.step_counts);
    user.list_volumes().into_iter().try_for_each(|name| scenario.run_tervol(&["volume", "verify", name]).map(drop))?;
    assert_eq!(scenario.sum_counter("digest_mismatches")?, 0);
    scenario.finish()
}

#[test]
fn keep_100_clones_after_their_source_is_deleted() -> Result<()> {
    let scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let (server, size_bytes) = (&scenario.primary, 2 * MIB);
    let content = create_image(&scenario, size_bytes)?;
    let initial_bytes = count_data_bytes(&scenario, server)?;
    let clones: Vec<_> = (0..100).map(|index| (index, format!("clone-{index}"))).collect();
    map_in_parallel(&clones, |(index, name)| {
        scenario.run_tervol(&["volume", "clone", "image", "base", name])?;
        Ok(scenario.connect_export(name)?.write_at(index * 512, &[0xA5; 512])?)
    })?;
    scenario.run_tervol(&["volume", "delete", "image", "--with-snapshots", "--purge"])?;
    scenario.restart_node(server)?;
    for (index, name) in &clones {
        let mut expected = content.clone();
        expected[*index as usize * 512..][..512].fill(0xA5);
        scenario.check_export(name, &expected)?;
    }
    assert!(
        count_data_bytes(&scenario, &scenario.backups[0])? < initial_bytes + 20 * size_bytes,
        "the clones have copied their image"
    );
    scenario.wait_until_healthy("clone-99", TIMEOUT)?;
    scenario.run_tervol(&["volume", "verify", "clone-99"])?;
    scenario.finish()
}

#[test]
fn rebuild_clones_with_one_copy_of_their_image_and_flatten_them() -> Result<()> {
    let scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let server = &scenario.backups[0];
    let size_bytes = 32 * MIB;
    let mut content = create_image(&scenario, size_bytes)?;
    content[..512].fill(0xA5);
    let clones = ["first", "second", "third"];
    for name in clones {
        scenario.run_tervol(&["volume", "clone", "image", "base", name])?;
        scenario.connect_export(name)?.write_at(0, &content[..512])?;
    }
    assert!(scenario.run_tervol(&["volume", "show", "image"])?.contains("first, second, third"));
    assert!(scenario.run_tervol(&["volume", "show", "first"])?.contains("image@base"));
    scenario.kill_node(server)?;
    scenario.wipe_node(server)?;
    scenario.start_node(server)?;
    scenario.wait_for_counter(server, "cloned_replicas", 3)?;
    clones.iter().try_for_each(|name| scenario.wait_until_healthy(name, TIMEOUT).map(drop))?;
    assert_eq!(count_data_bytes(&scenario, server)? / size_bytes, 1);

    // The volume that is rebuilt first holds the image in its own files, so flattening that one would copy nothing.
    let promotions = scenario.find_events(0, EventKind::Promotion, Some(server))?;
    let mut rebuilt_volumes = promotions.iter().filter_map(|event| event.volume.as_deref());
    let last_clone = rebuilt_volumes.rfind(|name| clones.contains(name)).context("a clone was promoted")?;
    scenario.run_tervol(&["volume", "flatten", last_clone])?;
    assert!(!scenario.run_tervol(&["volume", "show", last_clone])?.contains("Parent"));
    assert_eq!(count_data_bytes(&scenario, server)? / size_bytes, 2);
    for name in ["image"].into_iter().chain(clones).filter(|name| *name != last_clone) {
        scenario.run_tervol(&["volume", "delete", name, "--with-snapshots", "--purge"])?;
    }
    wait_for_condition("the image is freed", || Ok(count_data_bytes(&scenario, server)? < size_bytes * 3 / 2))?;
    scenario.check_export(last_clone, &content)?;
    scenario.run_tervol(&["volume", "verify", last_clone])?;
    scenario.finish()
}

#[test]
fn repair_and_free_blocks_that_only_a_snapshot_holds() -> Result<()> {
    let scenario = start_scenario(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    let size_bytes = 32 * MIB;
    let content = create_image(&scenario, size_bytes)?;
    scenario.connect_export("image")?.execute_command(Command::Trim { offset: 0, length: size_bytes as u32 })?;
    let server = scenario.get_volume_status("image")?.primary.context("the volume has a primary")?;
    let find_block = || {
        for path in scenario.list_files(&server, ".data.")? {
            let index =
                fs::read(&path)?.chunks(BLOCK_SIZE as usize).position(|page| page == &content[..BLOCK_SIZE as usize]);
            if let Some(index) = index {
                return Ok((path.file_name().unwrap().to_string_lossy().into_owned(), index as u64 * BLOCK_SIZE));
            }
        }
        anyhow::bail!("no data file of server={server} has the snapshot's first block")
    };
    let detect_damage = || {
        let (file_name, offset) = tervol_harness::wait_until(TIMEOUT, find_block)?;
        scenario.flip_bits(&server, &file_name, &[offset + 9])?;
        scenario.check_refusal(&["volume", "verify", "image"], &format!("the replica on {server} is damaged"))
    };
    let mut repair_count = 1;
    if let Err(error) = detect_damage() {
        // The scrub, which reads the block once per hour, may have repaired it before the verification.
        scenario.wait_for_log(&server, "scrub found blocks").context(error)?;
        detect_damage()?;
        repair_count += 1;
    }
    scenario.wait_for_counter(&server, "repairs", repair_count)?;
    scenario.run_tervol(&["volume", "verify", "image"])?;
    scenario.check_export("image@base", &content)?;

    let used_bytes = count_data_bytes(&scenario, &server)?;
    scenario.run_tervol(&["snapshot", "delete", "image", "base"])?;
    wait_for_condition("the snapshot's space is freed", || {
        Ok(count_data_bytes(&scenario, &server)? < used_bytes - size_bytes / 2)
    })?;
    scenario.finish()
}
