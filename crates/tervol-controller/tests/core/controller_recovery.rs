//! The reconstruction of a volume from inventories.

mod absent_members;
mod histories;
mod names;
mod restored_controllers;
mod restored_state;
mod server_counts;
mod unresolved_volumes;

use tervol_api::{RetentionSettings, UnclaimedState};
use tervol_controller::{AdminRequest, Command, RecoveryCommand};
use tervol_protocol::*;

use crate::fixture::*;

const GENERATION: u64 = 2;

/// Empty controllers start at the newest version.
pub const FINALIZATION: Command = Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS };

fn build_start(server_count: usize) -> RecoveryCommand {
    RecoveryCommand::Start { cluster_id: ClusterId(7), generation: GENERATION, server_count, proved_revision: None }
}

/// A complete replica whose whole log is applied.
fn build_entry(epoch: u64, lsn: u64) -> InventoryEntry {
    let sealed_epoch = Epoch(epoch).with_generation(GENERATION - 1);
    let header = ReplicaHeader { volume_id: VolumeId(1), volume_name: "db".into(), sealed_epoch, ..Default::default() };
    let position = Position { epoch: Epoch(epoch), lsn: Lsn(lsn) };
    let state = VolumeState { size_bytes: VOLUME_BYTES, ..VolumeState::default() };
    InventoryEntry::new(ReplicaId(0), &header, &Coverage::new_complete(), position..=position, &state)
}

/// Gives each entry a server and a replica ID from 10 on. All commands are applied before the leader sends anything.
fn recover_from_entries(entries: &[InventoryEntry]) -> Fixture {
    let add_members = |entry: &InventoryEntry| {
        let members = entries.iter().zip(10..).filter(|(other, _)| other.volume_id == entry.volume_id);
        add_default_members(entry, members.map(|(_, id)| id))
    };
    recover_with_imports(&Vec::from_iter(entries.iter().map(add_members)), Vec::new())
}

fn add_default_members(entry: &InventoryEntry, member_ids: impl Iterator<Item = u64>) -> InventoryEntry {
    let membership = StoredMembership { member_ids: member_ids.map(ReplicaId).collect(), ..Default::default() };
    InventoryEntry { membership: entry.membership.clone().or(Some(membership.into())), ..entry.clone() }
}

/// Gives the members the IDs that `recover_fixture` reports.
fn renumber_members(mut config: VolumeConfig) -> VolumeConfig {
    config.members.iter_mut().zip(10..).for_each(|(member, id)| member.location.replica_id = ReplicaId(id));
    config
}

fn build_acceptance(volume_id: VolumeId) -> Command {
    Command::Recover(RecoveryCommand::AcceptVolume { volume_id, replica_id: None })
}

fn recover_with_imports(entries: &[InventoryEntry], imports: Vec<RecoveryCommand>) -> Fixture {
    recover_fixture(Fixture::new(entries.len()), entries, imports)
}

fn recover_fixture(mut fixture: Fixture, entries: &[InventoryEntry], imports: Vec<RecoveryCommand>) -> Fixture {
    fixture.commit(FINALIZATION);
    fixture.is_seal_automatic = false;
    fixture.sent.clear();
    let start = build_start(entries.len());
    let mut commands = Vec::from_iter(imports.into_iter().chain([start]).map(Command::Recover));
    for (((&server_id, server), entry), id) in fixture.servers.iter().zip(entries).zip(10..) {
        let boot_id = BootId(2);
        commands.push(Command::Register {
            registration: Registration { boot_id, boot_generation: 2, ..server.registration.clone() }.into(),
            previous_boot_id: Some(server.registration.boot_id),
            previous_wal_positions: Default::default(),
        });
        let replicas = vec![InventoryEntry { replica_id: ReplicaId(id), ..entry.clone() }];
        let inventory = Inventory {
            boot_id,
            generation: GENERATION,
            replicas,
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: None,
        };
        commands.push(Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
    }
    commands.iter().for_each(|command| fixture.core.apply(fixture.now, command));
    fixture.run_until_idle();
    fixture
}

fn list_unclaimed_states(fixture: &Fixture) -> Vec<UnclaimedState> {
    fixture.core.get_state().list_unclaimed_volumes().iter().map(|volume| volume.state).collect()
}

#[test]
fn send_no_assignments_from_before_the_reconstruction() {
    let fixture = recover_from_entries(&[5, 5, 5].map(|lsn| build_entry(1, lsn)));
    assert_eq!(fixture.get_config().members.len(), 3);
    let is_empty_list =
        |command: &_| matches!(command, ControlCommand::Assignments { configs, .. } if configs.is_empty());
    assert!(!fixture.sent.iter().any(|(_, command)| is_empty_list(command)));
}

#[test]
fn admit_only_equal_logs_and_leave_out_dropped_lineage() {
    let fixture = recover_from_entries(&[build_entry(3, 60), build_entry(3, 61), build_entry(2, 100)]);
    let config = fixture.get_config();
    let replica_ids: Vec<_> = config.iter_locations().map(|location| location.replica_id.0).collect();
    assert_eq!((replica_ids, config.members.len()), (vec![11, 10], 1));
    assert_eq!(config.epoch, Epoch(4).with_generation(GENERATION));
    assert_eq!(list_unclaimed_states(&fixture), [UnclaimedState::Diverged]);
}

#[test]
fn keep_rename_that_most_replicas_have_missed() {
    let stale_config = Fixture::with_volume(3).0.get_config();
    for (renamed_index, config) in [(0, None), (2, None), (1, Some(Box::new(stale_config.clone())))] {
        let stale_entry = InventoryEntry { config, config_revision: stale_config.revision, ..build_entry(1, 5) };
        let mut entries = vec![stale_entry; 3];
        let config_revision = Revision(stale_config.revision.0 + 1);
        entries[renamed_index] = InventoryEntry { volume_name: "renamed".into(), config_revision, ..build_entry(1, 5) };
        let fixture = recover_from_entries(&entries);
        assert!(fixture.core.get_state().find_volume("renamed").is_some(), "renamed_index={renamed_index}");
    }
}

#[test]
fn restore_labels_and_creation_time() {
    let (labels, creation_unix_milliseconds) = (Labels::from([("team".into(), "payments".into())]), Some(7));
    let config = renumber_members(Fixture::with_volume(3).0.get_config());
    let config = VolumeConfig { labels: labels.clone(), creation_unix_milliseconds, ..config };
    let entry = InventoryEntry { volume_id: config.volume_id, config: Some(config.into()), ..build_entry(1, 5) };
    let config = recover_from_entries(&vec![entry; 3]).get_config();
    assert_eq!((config.labels, config.creation_unix_milliseconds), (labels, creation_unix_milliseconds));
}

#[test]
fn restore_pool_from_the_later_of_config_and_newest_replica() {
    // The replicas have the IDs 10 to 12, and the pool of their servers is `fast`.
    for (config_revision, expected_pool) in [(None, "fast"), (Some(11), "fast"), (Some(13), "slow")] {
        let config = renumber_members(Fixture::with_volume(3).0.get_config());
        let (volume_id, pool) = (config.volume_id, crate::pools::parse_name("slow"));
        let config =
            config_revision.map(|revision| VolumeConfig { pool, revision: Revision(revision), ..config }.into());
        let entry = add_default_members(&InventoryEntry { volume_id, config, ..build_entry(1, 5) }, 10..13);
        let fixture = recover_fixture(crate::pools::start_pools(3, 0), &vec![entry; 3], Vec::new());
        assert_eq!(fixture.get_config().pool.as_str(), expected_pool, "config_revision={config_revision:?}");
    }
}

#[test]
fn send_no_config_before_the_first_heartbeat() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let VolumeConfig { volume_id, attachment, .. } = fixture.get_config();
    fixture.core.start_leading(fixture.now, 100);
    fixture.core.apply(fixture.now, &Command::Detach { volume_id, generation: attachment.unwrap().generation });
    let outputs = Vec::from_iter(std::iter::from_fn(|| fixture.core.poll_network_output()));
    assert!(matches!(outputs[..], [NetworkOutput::Send { destination: NodeId::Gateway(_), .. }]), "{outputs:?}");
}

#[test]
fn keep_holder_if_unpublished_change_keeps_it() {
    let (lost, _) = Fixture::with_volume(3);
    let config = renumber_members(lost.get_config());
    assert!(config.attachment.is_some());
    let entry =
        InventoryEntry { volume_id: config.volume_id, config: Some(config.clone().into()), ..build_entry(1, 5) };
    for attachment in [config.attachment, None] {
        let mut record = lost.core.get_state().get_volumes()[&config.volume_id].clone();
        record.config = VolumeConfig { revision: Revision(config.revision.0 + 1), attachment, ..config.clone() };
        let imports = vec![RecoveryCommand::ImportVolumes(vec![record])];
        assert_eq!(recover_with_imports(&vec![entry.clone(); 3], imports).get_config().attachment, attachment);
    }
}

#[test]
fn restore_no_grant_of_recovered_deletion() {
    let (mut lost, _) = Fixture::with_volume(3);
    let volume_id = lost.get_config().volume_id;
    let gateway_id = GatewayId::from_name("tenant");
    lost.commit(Command::AddGrant { gateway_id, gateway: "tenant".into(), pattern: "db".into() });
    lost.commit(Command::Detach { volume_id, generation: lost.get_config().attachment.unwrap().generation });
    lost.execute(AdminRequest::DeleteVolume { name: "db".into(), query: Default::default() }).unwrap();
    let mut record = lost.core.get_state().get_volumes()[&volume_id].clone();
    record.config = renumber_members(record.config);
    let entry = InventoryEntry { volume_id, volume_name: record.config.name.clone(), ..build_entry(1, 5) };
    let mut fixture = recover_with_imports(&vec![entry; 3], vec![RecoveryCommand::ImportVolumes(vec![record])]);
    let items = fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default());
    fixture.execute(AdminRequest::RestoreVolume { retention_id: items[0].retention_id, name: "db".into() }).unwrap();
    assert!(!fixture.core.get_state().is_granted(gateway_id, "db"));
}

/// Its restoration may have been lost with the controllers.
#[test]
fn keep_recovered_deletion_after_the_retention_period() {
    let entry = InventoryEntry {
        volume_name: VolumeName::new("db", VolumeLifecycle::Deleted { retention_id: 9 }),
        ..build_entry(1, 5)
    };
    let mut fixture = recover_from_entries(&[entry.clone(), entry.clone(), entry]);
    fixture.execute(AdminRequest::SetRetention(RetentionSettings { period_seconds: 0 })).unwrap();
    fixture.run_for(TIMEOUT * 30);
    let items = fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default());
    assert_eq!(Vec::from_iter(items.iter().map(|item| item.remaining_seconds)), [None]);
    fixture.execute(AdminRequest::RestoreVolume { retention_id: items[0].retention_id, name: "db".into() }).unwrap();
    assert_eq!(fixture.get_config().volume_id, VolumeId(1));
}

/// `volume restore` chooses the last item of a name.
#[test]
fn keep_the_order_of_deletions() {
    let build_deleted_entry = |id: u64| InventoryEntry {
        volume_id: VolumeId(id),
        volume_name: VolumeName::new("db", VolumeLifecycle::Deleted { retention_id: id + 1 }),
        ..build_entry(1, 5)
    };
    let fixture = recover_from_entries(&[1, 1, 3, 3].map(build_deleted_entry));
    let items = fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default());
    assert_eq!(Vec::from_iter(items.iter().map(|item| item.volume_id.0)), [1, 3]);
}

#[test]
fn give_recovered_snapshot_a_53_bit_content_id() {
    let mut fixture = recover_from_entries(&[5, 5, 5].map(|lsn| build_entry(1, lsn)));
    fixture.commit(Command::SetClock { unix_milliseconds: (1 << 41) - 1 });
    let VolumeConfig { volume_id, epoch, snapshot_operation, .. } = fixture.get_config();
    let operation_id = snapshot_operation.unwrap().id;
    let snapshots = vec![SavedSnapshot { id: SnapshotId(3), lsn: Lsn(2), size_bytes: VOLUME_BYTES }];
    fixture.commit(Command::FinishSnapshotOperation(SnapshotReport {
        is_barrier_intact: false,
        volume_id,
        epoch,
        operation_id,
        snapshots,
    }));
    assert!(fixture.core.get_state().find_volume("db").unwrap().registry.snapshots[0].content_id < 1 << 53);
}

#[test]
fn advise_no_restart_of_refused_servers() {
    let (mut fixture, server_ids) = Fixture::with_volume(3);
    server_ids.into_iter().for_each(|server_id| fixture.kill_server(server_id));
    fixture.run_for(TIMEOUT * 5);
    let get_advice = |fixture: &Fixture| {
        let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
        status.describe_advice(&status.degraded_volumes).unwrap()
    };
    assert!(get_advice(&fixture).contains("Restart"));

    for server_id in server_ids {
        let holdings = Holdings { revision: Revision::from_generation(GENERATION), ..Holdings::default() };
        let heartbeat = Heartbeat { holdings, ..fixture.build_heartbeat(server_id) };
        fixture.send(server_id, ControlRequest::Heartbeat(heartbeat));
    }
    let advice = get_advice(&fixture);
    assert!(advice.contains("newer state") && !advice.contains("Restart"), "{advice}");
}

#[test]
fn create_no_volume_while_a_server_has_a_newer_state() {
    let (mut fixture, [server_id, ..]) = Fixture::with_volume(7);
    let state = fixture.core.get_state();
    let revision = Revision(state.get_revision().0 + 1000);
    let holdings = Holdings { cluster_id: Some(state.get_cluster_id()), revision, ..Holdings::default() };
    fixture.send(server_id, ControlRequest::Heartbeat(Heartbeat { holdings, ..fixture.build_heartbeat(server_id) }));
    assert!(matches!(fixture.create_volume("second"), Err(tervol_api::ApiError::ControllerRecoveryRequired { .. })));
    fixture.kill_server(server_id);
    fixture.run_for(TIMEOUT * 2);
    fixture.create_volume("second").unwrap();
}

/// The second fixture is a restored copy of the first, and reaches no server of the first one's volume.
#[test]
fn reuse_no_volume_id_after_a_restore() {
    let volume_ids = [(101, "first"), (102, "second")].map(|(timeline_id, name)| {
        let mut fixture = Fixture::new(3);
        fixture.commit(Command::StartTimeline { timeline_id: TimelineId(timeline_id) });
        fixture.create_volume(name).unwrap();
        fixture.core.get_state().find_volume(name).unwrap().config.volume_id
    });
    assert_ne!(volume_ids[0], volume_ids[1]);
}

#[test]
#[ignore = "a measurement: run with --release -- --ignored --nocapture"]
fn measure_reconstruction_at_fleet_size() {
    let (server_count, volume_count) = (2400, 40_000);
    let mut fixture = Fixture::new(server_count);
    let start = build_start(server_count);
    fixture.commit(Command::Recover(start));
    let mut longest_duration = std::time::Duration::ZERO;
    for (index, &server_id) in fixture.servers.keys().enumerate() {
        let build_replica = |id: u64| InventoryEntry {
            replica_id: ReplicaId(id),
            volume_id: VolumeId(id / 3),
            volume_name: format!("volume-{}", id / 3).into(),
            ..add_default_members(&build_entry(1, 5), id / 3 * 3..id / 3 * 3 + 3)
        };
        let replicas = (index as u64..3 * volume_count).step_by(server_count).map(build_replica).collect();
        let inventory = Inventory {
            boot_id: BootId(1),
            generation: GENERATION,
            replicas,
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: None,
        };
        let start_time = std::time::Instant::now();
        fixture.core.apply(fixture.now, &Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
        longest_duration = longest_duration.max(start_time.elapsed());
    }
    assert_eq!(fixture.core.get_state().get_volumes().len() as u64, volume_count);
    println!("the longest command took {longest_duration:?}");
}

#[test]
fn wait_if_incomplete_replica_shows_later_commit() {
    let learner = InventoryEntry { can_vote: false, ..build_entry(1, 9) };
    let fixture = recover_from_entries(&[build_entry(1, 5), build_entry(1, 5), learner]);
    assert_eq!(list_unclaimed_states(&fixture), [UnclaimedState::Unconfirmed]);
    assert!(fixture.core.get_state().get_volumes().is_empty());
}
