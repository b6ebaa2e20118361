//! Many clones of one image: rebuilds that share it, their spreading, and the end of the sharing.

use std::time::Duration;

use tervol_controller::{AdminRequest, SnapshotCommandKind as Kind, VolumeUpdate};
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, Sharing};
use tervol_sim::{CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    copy_image_once_per_target,
    rebuild_siblings_of_a_stuck_clone,
    share_image_of_grandparent,
    spread_clones_over_all_servers,
    spread_image_ahead_of_its_clones,
    create_clones_while_copies_of_the_image_fail,
    flatten_clone_across_a_power_loss,
    release_overwritten_image,
    sample_image_while_a_flattening_waits_for_space,
    apply_config_that_another_deletion_has_overtaken,
);

const IMAGE_BYTES: u64 = 64 * BLOCK_BYTES;

/// Returns a cluster with clones that have each overwritten another block of the image, and the source's servers.
fn start_clones(config: SimulationConfig, clone_count: u64) -> Outcome<(Simulation, [usize; 3])> {
    let (mut simulation, client, servers) = start_cluster(SimulationConfig { audit_probability: 0.02, ..config })?;
    write_image_blocks(&mut simulation, client)?;
    simulation.change_snapshots(0, Kind::Create, "image")?;
    for block in 0..clone_count {
        let clone = simulation.clone_volume(0, "image")?;
        let client = simulation.attach_volume(1, clone, false)?;
        simulation.write_block(client, block)?;
        simulation.release_client(client);
    }
    Ok((simulation, servers))
}

fn write_image_blocks(simulation: &mut Simulation, client: tervol_sim::Client) -> Outcome {
    for offset in (0..8).map(|region| region * BLOCKS_PER_REGION * BLOCK_BYTES) {
        simulation.write_bytes(client, offset..offset + IMAGE_BYTES / 16)?;
        simulation.write_bytes(client, offset + IMAGE_BYTES / 16..offset + IMAGE_BYTES / 8)?;
    }
    Ok(())
}

/// The only target is a fourth server, or C with an empty disk. In some runs only the clones still have the image. The
/// first copy is interrupted.
fn copy_image_once_per_target(seed: u64) -> Outcome {
    let server_count = 3 + (seed / 2 % 2) as usize;
    let (mut simulation, [a, b, c]) =
        start_clones(SimulationConfig { server_count, ..SimulationConfig::new(seed) }, 6)?;
    if seed.is_multiple_of(3) {
        simulation.change_snapshots(0, Kind::Delete, "image")?;
    }
    let chunk_rule = simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    let target = (0..server_count).find(|server| ![a, b, c].contains(server)).unwrap_or(c);
    simulation.wipe_disk(c);
    if target == c {
        simulation.start_server(c)
    } else {
        simulation.destroy_server(c)
    }
    simulation.wait_for_kind(MessageKind::Verified)?;
    simulation.run_for(Duration::from_secs(6))?;
    simulation.take_held_messages(chunk_rule);
    simulation.disable_rule(chunk_rule);
    simulation.wait_until_healthy(TIMEOUT)?;

    // Without its snapshot, the source has a copy of its own.
    let expected_count = if seed.is_multiple_of(3) { 2 } else { 1 };
    let counters = simulation.get_server_counters(target);
    assert_eq!(counters.base_lane_bytes_received / IMAGE_BYTES, expected_count, "seed={seed}");
    assert_eq!(counters.cloned_replicas, 7 - expected_count);
    assert!(simulation.get_count("server.rebuilds_interrupted") > 0);
    simulation.restart_server(target, CrashKind::PowerLoss);
    simulation.finish().map(drop)
}

/// No base chunk of the volume that copies the image ever arrives.
fn rebuild_siblings_of_a_stuck_clone(seed: u64) -> Outcome {
    let (mut simulation, [_, _, c]) =
        start_clones(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) }, 2)?;
    let mut stuck_id = None;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        let volume_id = envelope.message.find_volume_id();
        envelope.get_kind() == MessageKind::BaseChunk && *stuck_id.get_or_insert(volume_id) == volume_id
    });
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(Duration::from_secs(4))?;
    let count_healthy = |simulation: &Simulation| (0..3).filter(|volume| simulation.is_healthy(*volume)).count();
    assert_eq!(count_healthy(&simulation), 0);
    simulation.wait_until(TIMEOUT, "the siblings are healthy", |simulation| count_healthy(simulation) == 2)?;
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

/// The clone in between is deleted, and the rebuild of its own clone starts after that of the source.
fn share_image_of_grandparent(seed: u64) -> Outcome {
    let (mut simulation, [_, _, c]) =
        start_clones(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) }, 1)?;
    simulation.change_snapshots(1, Kind::Create, "variant")?;
    let grandchild = simulation.clone_volume(1, "variant")?;
    simulation.retire_guest(1);
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.request_deletion("volume-1".into()));
    let volume_id = simulation.get_volume_config(grandchild).volume_id;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.get_kind() == MessageKind::StartRebuild && envelope.message.find_volume_id() == Some(volume_id)
    });
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(2 * SETTLE_DURATION)?;
    simulation.disable_rule(rule);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_server_counters(c).base_lane_bytes_received / IMAGE_BYTES, 1);
    simulation.finish().map(drop)
}

/// With an odd seed, three servers are then replaced and return empty.
fn spread_clones_over_all_servers(seed: u64) -> Outcome {
    let (mut simulation, servers) =
        start_clones(SimulationConfig { server_count: 6, ..SimulationConfig::new(seed) }, 30)?;
    let replaced_servers = (0..6).filter(|server| seed % 2 == 1 && !servers.contains(server));
    for server in replaced_servers.clone() {
        simulation.wait_until_healthy(TIMEOUT)?;
        simulation.wipe_disk(server);
    }
    simulation.wait_until_healthy(TIMEOUT)?;
    replaced_servers.for_each(|server| simulation.start_server(server));
    simulation.run_for(Duration::from_secs(5))?;
    simulation.wait_until_healthy(TIMEOUT)?;
    for server in 0..6 {
        let clone_count = (1..=30).filter(|clone| simulation.list_members(*clone).contains(&server)).count();
        assert!((1..=20).contains(&clone_count), "server={server} clone_count={clone_count}");
        let received_bytes = simulation.get_server_counters(server).base_lane_bytes_received;
        assert!(received_bytes < 2 * IMAGE_BYTES, "seed={seed} server={server} received_bytes={received_bytes}");
    }
    simulation.finish().map(drop)
}

fn spread_image_ahead_of_its_clones(seed: u64) -> Outcome {
    let (mut simulation, _) = start_clones(SimulationConfig { server_count: 15, ..SimulationConfig::new(seed) }, 0)?;
    let clones = (0..60).map(|_| simulation.clone_volume(0, "image")).collect::<Outcome<Vec<_>>>()?;
    let count_clones =
        |server| clones.iter().filter(|clone| simulation.list_members(**clone).contains(&server)).count();
    // The share is 15. A server whose copy ends last gets only one replica of each further clone.
    let clone_counts: Vec<_> = (0..15).map(count_clones).filter(|count| *count > 0).collect();
    assert!(
        clone_counts.len() == 12 && clone_counts.iter().all(|count| *count <= 20),
        "seed={seed} clone_counts={clone_counts:?}"
    );
    let event_counts =
        ["controller.move_started", "controller.election_started"].map(|name| simulation.get_count(name));
    assert_eq!(event_counts, [9, 0], "seed={seed}");
    simulation.check_history()
}

/// All clones together wait for the copies once. A target then fails.
fn create_clones_while_copies_of_the_image_fail(seed: u64) -> Outcome {
    let (mut simulation, servers) =
        start_clones(SimulationConfig { server_count: 6, ..SimulationConfig::new(seed) }, 0)?;
    let rule = simulation.add_rule(RuleAction::Drop, |envelope| envelope.get_kind() == MessageKind::BaseChunk);
    let start_time = simulation.get_time();
    (0..20).try_for_each(|_| simulation.clone_volume(0, "image").map(drop))?;
    let duration = simulation.get_time() - start_time;
    assert!((9..13).contains(&duration.as_secs()), "seed={seed} duration={duration:?}");
    let target = (0..6).find(|server| !servers.contains(server)).expect("three servers lack the source");
    simulation.restart_server(target, CrashKind::PowerLoss);
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

fn flatten_clone_across_a_power_loss(seed: u64) -> Outcome {
    let (mut simulation, servers) = start_clones(SimulationConfig::new(seed), 1)?;
    simulation.change_snapshots(1, Kind::Create, "own")?;
    assert!(
        simulation.submit_admin_request(AdminRequest::UpdateVolume {
            name: "volume-1".into(),
            update: VolumeUpdate::Flatten
        })
    );
    simulation.run_for(Duration::from_millis(50 * (seed % 12)))?;
    servers.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
    simulation.wait_until(TIMEOUT, "the clone shares no files", |simulation| {
        let config = simulation.get_volume_config(1);
        config.origin.is_none() && config.iter_locations().all(|location| !simulation.has_shared_files(location))
    })?;
    simulation.finish().map(drop)
}

/// Of three clones of a deleted snapshot, one overwrites all of it. Then one of the others is deleted.
fn release_overwritten_image(seed: u64) -> Outcome {
    let (mut simulation, _) = start_clones(SimulationConfig::new(seed), 3)?;
    let get_sharing = |simulation: &Simulation, clone| simulation.get_volume_config(clone).sharing;
    simulation.change_snapshots(0, Kind::Delete, "image")?;
    let client = simulation.attach_volume(0, 1, true)?;
    write_image_blocks(&mut simulation, client)?;
    simulation
        .wait_until(TIMEOUT, "the image is released", |simulation| get_sharing(simulation, 1) == Sharing::NoImage)?;
    assert_eq!([2, 3].map(|clone| get_sharing(&simulation, clone)), [Sharing::OrphanedImage; 2]);
    simulation.retire_guest(3);
    assert!(simulation.request_deletion("volume-3".into()));
    simulation.wait_until(TIMEOUT, "the last image is released", |simulation| {
        get_sharing(simulation, 2) == Sharing::NoImage
    })?;
    simulation.finish().map(drop)
}

/// The purges that would end the shortage wait for the sample.
fn sample_image_while_a_flattening_waits_for_space(seed: u64) -> Outcome {
    let server_shards = vec![tervol_protocol::ShardOptions { count: 1, min_replica_count: 0 }];
    let config = SimulationConfig { server_count: 3, server_shards, ..SimulationConfig::new(seed) };
    let (mut simulation, servers) = start_clones(config, 3)?;
    let client = simulation.attach_volume(0, 1, true)?;
    write_image_blocks(&mut simulation, client)?;
    let get_sharing = |simulation: &Simulation, clone| simulation.get_volume_config(clone).sharing;
    let request = AdminRequest::UpdateVolume { name: "volume-2".into(), update: VolumeUpdate::Flatten };
    let rule = simulation.add_rule(RuleAction::Hold, |envelope| {
        use tervol_protocol::{ControlCommand, Message};
        matches!(&envelope.message, Message::ControlCommand(command)
            if matches!(**command, ControlCommand::Volume(_) | ControlCommand::Assignments { .. }))
    });
    assert!(simulation.submit_admin_request(request));
    simulation.wait_for_held_message(rule)?;
    servers.into_iter().for_each(|server| simulation.set_free_space(server, Some(0)));
    simulation.run_for(Duration::from_secs(1))?;
    simulation.release_messages(rule);
    simulation.run_for(Duration::from_secs(3))?;
    simulation.change_snapshots(0, Kind::Delete, "image")?;
    simulation
        .wait_until(TIMEOUT, "the image is released", |simulation| get_sharing(simulation, 1) == Sharing::NoImage)?;
    assert!(simulation.get_volume_config(2).is_flattening());
    servers.into_iter().for_each(|server| simulation.set_free_space(server, None));
    simulation.finish().map(drop)
}

/// The purge of a source changes the configs of its clones in the same command. No full list may be needed for those.
fn apply_config_that_another_deletion_has_overtaken(seed: u64) -> Outcome {
    use tervol_protocol::{ControlCommand, Message};
    let server_shards = vec![tervol_protocol::ShardOptions { count: 1, min_replica_count: 0 }];
    let config = SimulationConfig { server_count: 3, server_shards, volume_count: 2, ..SimulationConfig::new(seed) };
    let (mut simulation, _, _) = start_cluster(config)?;
    let mut hold_commands = |is_held: fn(&ControlCommand) -> bool| {
        simulation.add_rule(
            RuleAction::Hold,
            move |envelope| matches!(&envelope.message, Message::ControlCommand(command) if is_held(command)),
        )
    };
    let list_rule = hold_commands(|command| matches!(command, ControlCommand::Assignments { .. }));
    let config_rule = hold_commands(|command| matches!(command, ControlCommand::Volume(_)));
    let request = simulation.build_snapshot_request(0, Kind::Create, "first");
    assert!(simulation.submit_admin_request(request));
    simulation.wait_for_held_message(config_rule)?;
    simulation.retire_guest(1);
    let (name, query) = (
        simulation.get_volume_config(1).name.to_string(),
        tervol_api::DeleteVolumeQuery { is_purged: true, ..Default::default() },
    );
    let volume_id = simulation.get_volume_config(1).volume_id;
    assert!(simulation.submit_admin_request(AdminRequest::DeleteVolume { name, query }));
    simulation.wait_until(TIMEOUT, "volume 1 is purged", |simulation| {
        !simulation.get_cluster_state().get_volumes().contains_key(&volume_id)
    })?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.release_messages(config_rule);
    simulation.wait_until(10 * SETTLE_DURATION, "the snapshot exists", |simulation| {
        !simulation.list_snapshots(0).is_empty()
    })?;
    simulation.release_messages(list_rule);
    simulation.finish().map(drop)
}
