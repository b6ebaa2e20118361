//! The names, fences, grants and import marks that a recovery must keep.

use tervol_controller::{AttachCommand, ClusterState, Retention};

use super::*;

const TENANT: &str = "tenant";

/// Returns a recovery that ends once `server_count` of three servers have reported.
fn start_recovery(survivor: Option<&ClusterState>, server_count: usize) -> ClusterState {
    let mut state = Fixture::new(3).core.get_state().clone();
    state.apply(&FINALIZATION);
    state.apply(&Command::StartTimeline { timeline_id: TimelineId(1) });
    let start = build_start(server_count);
    for command in survivor.into_iter().flat_map(ClusterState::list_import_commands).chain([start]) {
        state.apply(&Command::Recover(command));
    }
    state
}

fn report_entries(state: &mut ClusterState, server_indexes: std::ops::Range<usize>, entries: &[InventoryEntry]) {
    for server_index in server_indexes {
        let (&server_id, server) = state.get_servers().iter().nth(server_index).unwrap();
        let assign_id = |entry: &InventoryEntry| {
            // A new volume's replicas have the next three IDs.
            let first_id = entry.volume_id.get_revision().0 + 1;
            InventoryEntry {
                replica_id: ReplicaId(first_id + server_index as u64),
                ..add_default_members(entry, first_id..first_id + 3)
            }
        };
        let replicas = entries.iter().map(assign_id).collect();
        let inventory = Inventory {
            boot_id: server.registration.boot_id,
            generation: GENERATION,
            replicas,
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: None,
        };
        state.apply(&Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
    }
}

fn recover_state(survivor: Option<&ClusterState>, entries: &[InventoryEntry]) -> ClusterState {
    let mut state = start_recovery(survivor, 3);
    report_entries(&mut state, 0..3, entries);
    state
}

fn add_grant(state: &mut ClusterState, pattern: &str) {
    let gateway_id = GatewayId::from_name(TENANT);
    state.apply(&Command::AddGrant { gateway_id, gateway: TENANT.into(), pattern: pattern.into() });
}

fn create_volume(state: &mut ClusterState) -> VolumeId {
    let (servers, revision) = (state.get_servers().keys().copied().collect(), state.get_revision());
    let (name, size_bytes) = ("db".into(), VOLUME_BYTES);
    state.apply(&Command::CreateVolume {
        name,
        size_bytes,
        token: revision.0,
        servers,
        revision,
        import_token: None,
        pool: Default::default(),
    });
    state.find_volume("db").unwrap().config.volume_id
}

fn attach_volume(state: &mut ClusterState) -> Result<VolumeConfig, AttachError> {
    add_grant(state, "*");
    let command = AttachCommand {
        gateway_id: GatewayId::from_name(TENANT),
        boot_id: BootId(1),
        request_id: state.get_revision().0,
        name: "db".into(),
        is_forced: false,
        instance: Default::default(),
        lock_token: None,
        token: None,
        released_generation: None,
    };
    state.apply(&Command::Attach(command)).attach_result.unwrap()
}

fn build_survivor() -> (ClusterState, VolumeId) {
    let mut state = Fixture::new(3).core.get_state().clone();
    let volume_id = create_volume(&mut state);
    (state, volume_id)
}

#[test]
fn give_name_to_restored_volume() {
    let entries = [(1, 50), (20, 30)].map(|(id, revision)| InventoryEntry {
        volume_id: VolumeId(id),
        config_revision: Revision(revision),
        ..build_entry(1, 5)
    });
    for server_count in [3, 2] {
        let mut state = start_recovery(None, server_count);
        report_entries(&mut state, 0..1, &entries[1..]);
        report_entries(&mut state, 1..3, &entries);
        assert_eq!(state.find_volume("db").unwrap().config.volume_id, VolumeId(1), "server_count={server_count}");
        assert_eq!(state.get_volumes().len(), 2);
    }
}

#[test]
fn revive_purged_volume_only_on_acceptance() {
    let (mut survivor, volume_id) = build_survivor();
    survivor.apply(&Command::DeleteVolume { volume_id, with_snapshots: false });
    let mut state = recover_state(Some(&survivor), &[InventoryEntry { volume_id, ..build_entry(1, 5) }]);
    assert!(state.get_volumes().is_empty());
    state.apply(&build_acceptance(volume_id));
    assert!(state.find_volume("db").is_some());
}

#[test]
fn fence_unattached_volume_until_admission() {
    let mut state = recover_state(None, &[build_entry(1, 5)]);
    assert_eq!(attach_volume(&mut state.clone()), Err(AttachError::Fenced { name: "db".into() }));
    state.apply(&Command::Recover(RecoveryCommand::AdmitGateway { gateway: TENANT.into() }));
    attach_volume(&mut state).unwrap();
}

#[test]
fn fence_later_volume_with_recovered_name() {
    let (mut survivor, volume_id) = build_survivor();
    attach_volume(&mut survivor).unwrap();
    survivor.apply(&Command::RemoveGrant { gateway_id: GatewayId::from_name(TENANT), pattern: "*".into() });
    survivor.apply(&Command::DeleteVolume { volume_id, with_snapshots: false });
    let deleted_entry = InventoryEntry {
        volume_name: VolumeName::new("db", VolumeLifecycle::Deleted { retention_id: 9 }),
        ..build_entry(1, 5)
    };
    for mut state in [recover_state(Some(&survivor), &[]), recover_state(None, &[deleted_entry])] {
        create_volume(&mut state);
        assert_eq!(attach_volume(&mut state), Err(AttachError::Fenced { name: "db".into() }));
    }
}

#[test]
fn keep_mark_of_unfinished_import_unless_a_later_attachment_wrote() {
    for (generation, expected) in [(29, Some(AttachError::Incomplete { name: "db".into() })), (31, None)] {
        let entry = InventoryEntry {
            config_revision: Revision(30),
            has_unfinished_import: true,
            attachment_generation: AttachmentGeneration(generation),
            ..build_entry(1, 5)
        };
        let mut state = recover_state(None, &[entry]);
        state.apply(&Command::Recover(RecoveryCommand::AdmitGateway { gateway: TENANT.into() }));
        assert_eq!(attach_volume(&mut state).err(), expected);
    }
}

#[test]
fn restore_no_grant_from_a_directory() {
    for pattern in ["db", "*"] {
        let (mut survivor, volume_id) = build_survivor();
        add_grant(&mut survivor, pattern);
        let state = recover_state(Some(&survivor), &[InventoryEntry { volume_id, ..build_entry(1, 5) }]);
        assert!(state.find_volume("db").is_some() && !state.is_granted(GatewayId::from_name(TENANT), "db"));
    }
}

/// The survivor precedes its volume's purge, and all of that volume's servers have reported without it.
#[test]
fn give_name_to_successor_of_missing_volume() {
    let entry = InventoryEntry { volume_id: VolumeId(1000), ..build_entry(1, 5) };
    let state = recover_state(Some(&build_survivor().0), &[entry]);
    assert_eq!(state.find_volume("db").unwrap().config.volume_id, VolumeId(1000));
}

/// The survivor was restored, and has skipped a greater gap than timeline 101, in which the name was reused.
#[test]
fn give_no_name_if_the_survivor_lacks_a_timeline() {
    let mut survivor = Fixture::new(3).core.get_state().clone();
    survivor.apply(&Command::StartTimeline { timeline_id: TimelineId(1000) });
    let volume_id = create_volume(&mut survivor);
    let build_claim = |volume_id: VolumeId, timeline_id| InventoryEntry {
        volume_id,
        config_revision: Revision(volume_id.get_revision().0 + 4),
        timeline_id: TimelineId(timeline_id),
        ..build_entry(1, 5)
    };
    // Timeline 1001 has either restored the survivor's volume, or belongs to restored controllers that lack its deletion.
    for timeline_id in [1000, 1001] {
        let entries = [build_claim(VolumeId(101), 101), build_claim(volume_id, timeline_id)];
        let mut state = recover_state(Some(&survivor), &entries);
        state.apply(&build_acceptance(VolumeId(101)));
        assert!(state.find_volume("db").is_none());
        assert_eq!(state.get_volumes().len(), 2);
    }
}

/// Restored controllers have run the purged volume 1 in timeline 1000. Their directory is not imported.
#[test]
fn give_no_name_to_purged_volume_without_restored_directory() {
    let entries = [(1, 1000), (101, 101)].map(|(id, timeline_id)| InventoryEntry {
        volume_id: VolumeId(id),
        config_revision: Revision(timeline_id + 4),
        timeline_id: TimelineId(timeline_id),
        ..build_entry(1, 5)
    });
    let mut state = recover_state(None, &entries);
    assert!(state.find_volume("db").is_none(), "the order of the timelines is unknown, but a volume has the name");
    assert_eq!(state.get_volumes().len(), 2);
    assert_eq!(state.get_events().iter().filter(|event| event.detail.contains("does not get its name")).count(), 2);
    create_volume(&mut state);
    assert_eq!(attach_volume(&mut state), Err(AttachError::Fenced { name: "db".into() }));
}

fn build_name_claim((id, revision, timeline_id): (u64, u64, u64)) -> InventoryEntry {
    InventoryEntry {
        volume_id: VolumeId(id),
        config_revision: Revision(revision),
        timeline_id: TimelineId(timeline_id),
        ..build_entry(1, 5)
    }
}

#[test]
fn withhold_ambiguous_name_from_volume_that_is_confirmed_later() {
    for claims in [[(1, 1004, 1000), (101, 105, 101)], [(101, 105, 101), (1, 1004, 1000)]] {
        let entries = claims.map(build_name_claim);
        let mut state = start_recovery(None, 2);
        report_entries(&mut state, 0..1, &entries[..1]);
        report_entries(&mut state, 1..3, &entries);
        assert!(state.get_volumes().len() == 2 && state.find_volume("db").is_none(), "claims={claims:?}");
    }
}

/// The survivor was restored, and has deleted its volume again after running it in timeline 1000.
#[test]
fn give_no_name_to_volume_that_restored_directory_retains() {
    let mut survivor = Fixture::new(3).core.get_state().clone();
    survivor.apply(&Command::StartTimeline { timeline_id: TimelineId(1000) });
    let volume_id = create_volume(&mut survivor);
    let config_revision = survivor.get_volumes()[&volume_id].config.revision;
    survivor.apply(&Command::RetainVolume { volume_id, config_revision, with_snapshots: false });
    let entries = [(volume_id.0, config_revision.0, 1000), (101, 105, 101)].map(build_name_claim);
    let mut state = recover_state(Some(&survivor), &entries);
    state.apply(&build_acceptance(VolumeId(101)));
    assert!(state.get_volumes().len() == 2 && state.find_volume("db").is_none());
}

/// The replicas of the survivor's deleted volume have the name "db" in timeline 1001, which the survivor lacks.
#[test]
fn order_claims_only_within_one_timeline() {
    let mut survivor = Fixture::new(3).core.get_state().clone();
    survivor.apply(&Command::StartTimeline { timeline_id: TimelineId(1000) });
    let volume_id = create_volume(&mut survivor);
    let config_revision = survivor.get_volumes()[&volume_id].config.revision;
    survivor.apply(&Command::RetainVolume { volume_id, config_revision, with_snapshots: false });
    let other_id = VolumeId(survivor.get_revision().0 + 1);
    let build_claim = |volume_id, revision_offset, timeline_id| InventoryEntry {
        volume_id,
        config_revision: Revision(other_id.0 + revision_offset),
        timeline_id: TimelineId(timeline_id),
        ..build_entry(1, 5)
    };
    // Timeline 1001 is that of restored controllers in the first case, and undoes the deletion in the third.
    // In the second, it may be either.
    for (revision_offset, other_timeline_id, expected) in [(1, 1000, None), (9, 1000, None), (9, 1001, Some(volume_id))]
    {
        let entries = [build_claim(volume_id, revision_offset, 1001), build_claim(other_id, 5, other_timeline_id)];
        let mut state = recover_state(Some(&survivor), &entries);
        state.apply(&build_acceptance(volume_id));
        assert_eq!(state.find_volume("db").map(|record| record.config.volume_id), expected);
        assert_eq!(state.get_volumes().len(), 2);
    }
}

/// The survivor was restored from a copy of running controllers, whose timeline 100 went on to reuse the name.
#[test]
fn give_no_name_if_the_survivor_lacks_the_end_of_a_timeline() {
    let mut survivor = Fixture::new(3).core.get_state().clone();
    survivor.apply(&Command::StartTimeline { timeline_id: TimelineId(100) });
    let volume_id = create_volume(&mut survivor);
    let other_id = survivor.get_revision().0 + 1;
    survivor.apply(&Command::StartTimeline { timeline_id: TimelineId(1000) });
    for _ in 0..10 {
        add_grant(&mut survivor, "db");
        survivor.apply(&Command::RemoveGrant { gateway_id: GatewayId::from_name(TENANT), pattern: "db".into() });
    }
    let entries = [(volume_id.0, survivor.get_revision().0, 1000), (other_id, other_id + 4, 100)].map(build_name_claim);
    let mut state = recover_state(Some(&survivor), &entries);
    state.apply(&build_acceptance(VolumeId(other_id)));
    assert!(state.get_volumes().len() == 2 && state.find_volume("db").is_none());
}

#[test]
fn fence_admitted_gateway_from_volume_that_is_accepted_later() {
    let mut state = start_recovery(None, 1);
    report_entries(&mut state, 0..1, &[build_entry(1, 5)]);
    state.apply(&Command::Recover(RecoveryCommand::AdmitGateway { gateway: TENANT.into() }));
    let mut confirmed_state = state.clone();
    report_entries(&mut confirmed_state, 1..3, &[build_entry(1, 5)]);
    attach_volume(&mut confirmed_state).unwrap();
    state.apply(&build_acceptance(VolumeId(1)));
    assert_eq!(attach_volume(&mut state), Err(AttachError::Fenced { name: "db".into() }));
}

/// One replica has the name "other", with the highest revision.
#[test]
fn order_names_of_one_volume_only_within_one_timeline() {
    for (timeline_id, expected_prefix) in [(100, "other"), (1000, "recovered-")] {
        let mut state = start_recovery(None, 3);
        let renamed_entry = InventoryEntry { volume_name: "other".into(), ..build_name_claim((1, 50, timeline_id)) };
        report_entries(&mut state, 0..1, &[renamed_entry]);
        report_entries(&mut state, 1..3, &[build_name_claim((1, 5, 100))]);
        let name = &state.get_volumes()[&VolumeId(1)].config.name;
        assert!(name.starts_with(expected_prefix), "timeline_id={timeline_id} name={name}");
    }
}

/// Restored controllers have run the purged volume 1. Two servers of volume 101 are down, so they have not registered.
#[test]
fn give_no_name_to_purged_volume_while_servers_of_its_successor_are_absent() {
    let entries = [(1, 1004, 1000), (101, 105, 101)].map(build_name_claim);
    let mut state = start_recovery(None, 3);
    report_entries(&mut state, 0..1, &entries);
    report_entries(&mut state, 1..3, &entries[..1]);
    assert!(state.get_volumes().len() == 1 && state.find_volume("db").is_none());
}

/// The old guest would reconnect by name, and read data that is older than its own writes.
#[test]
fn lift_fence_of_accepted_or_discarded_name_by_no_admission() {
    let volume_id = VolumeId(1);
    let discard = Command::Recover(RecoveryCommand::DiscardReplicas { volume_id, replica_ids: vec![ReplicaId(2)] });
    let admission = Command::Recover(RecoveryCommand::AdmitGateway { gateway: TENANT.into() });
    for command in [build_acceptance(volume_id), discard] {
        for commands in [[&admission, &command], [&command, &admission]] {
            let mut state = start_recovery(None, 1);
            report_entries(&mut state, 0..1, &[build_entry(1, 5)]);
            commands.into_iter().for_each(|command| drop(state.apply(command)));
            if state.find_volume("db").is_none() {
                create_volume(&mut state);
            }
            assert_eq!(attach_volume(&mut state), Err(AttachError::Fenced { name: "db".into() }), "{commands:?}");
        }
    }
}

/// A recovery without a directory has listed the hidden snapshot of the survivor as `recovered-ID`.
#[test]
fn hide_no_snapshot_in_second_recovery_from_older_directory() {
    let (survivor, volume_id) = build_survivor();
    let mut record = survivor.get_volumes()[&volume_id].clone();
    let mut first_state = recover_state(None, &[InventoryEntry { volume_id, ..build_entry(1, 5) }]);
    let VolumeConfig { epoch, snapshot_operation, revision, .. } = first_state.get_volumes()[&volume_id].config;
    let snapshots = vec![SavedSnapshot { id: SnapshotId(3), lsn: Lsn(2), size_bytes: VOLUME_BYTES }];
    let report = SnapshotReport {
        is_barrier_intact: false,
        volume_id,
        epoch,
        operation_id: snapshot_operation.unwrap().id,
        snapshots,
    };
    first_state.apply(&Command::FinishSnapshotOperation(report));
    record.registry = first_state.get_volumes()[&volume_id].registry.clone();
    record.registry.snapshots[0].retention = Some(Retention { id: 4, start_seconds: Some(0), unix_milliseconds: 0 });

    for (config_revision, expected_count) in [(revision, 1), (record.config.revision, 0)] {
        let mut state = start_recovery(None, 3);
        state.apply(&Command::Recover(RecoveryCommand::ImportVolumes(vec![record.clone()])));
        report_entries(&mut state, 0..3, &[InventoryEntry { volume_id, config_revision, ..build_entry(1, 5) }]);
        assert_eq!(state.get_volumes()[&volume_id].registry.iter_visible_snapshots().count(), expected_count);
    }
}
