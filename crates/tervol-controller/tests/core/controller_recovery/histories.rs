//! A volume whose replicas 10 and 11 have a config of timeline 101, and whose replicas 40 and 41 have one of timeline 102.

use std::collections::BTreeSet;

use tervol_controller::ClusterState;

use super::*;

/// The first of `member_ids` is the primary.
fn build_replica(id: u64, revision: u64, epoch: u64, member_ids: &[u64]) -> InventoryEntry {
    let member_ids = Vec::from_iter(member_ids.iter().copied().map(ReplicaId));
    let membership =
        StoredMembership { epoch: Epoch(epoch), primary_id: Some(member_ids[0]), member_ids, ..Default::default() };
    InventoryEntry {
        replica_id: ReplicaId(id),
        config_revision: Revision(revision),
        timeline_id: TimelineId(if id < 40 { 101 } else { 102 }),
        membership: Some(membership.into()),
        ..build_entry(epoch, revision)
    }
}

/// Each argument has the revision and the epoch of one pair.
fn build_pairs(original: (u64, u64), moved: (u64, u64)) -> Vec<InventoryEntry> {
    let build_pair = |ids: [u64; 2], (revision, epoch)| ids.map(|id| build_replica(id, revision, epoch, &ids));
    [build_pair([10, 11], original), build_pair([40, 41], moved)].concat()
}

fn recover_state(survivor: Option<&ClusterState>, entries: Vec<InventoryEntry>) -> ClusterState {
    let server_count = entries.len();
    let start = build_start(server_count);
    apply_recovery(survivor.into_iter().flat_map(ClusterState::list_import_commands).chain([start]).collect(), entries)
}

fn apply_recovery(mut commands: Vec<RecoveryCommand>, entries: Vec<InventoryEntry>) -> ClusterState {
    let mut state = Fixture::new(entries.len()).core.get_state().clone();
    state.apply(&FINALIZATION);
    state.apply(&Command::StartTimeline { timeline_id: TimelineId(1) });
    for ((&server_id, server), entry) in state.get_servers().iter().zip(entries) {
        let inventory = Inventory {
            boot_id: server.registration.boot_id,
            generation: GENERATION,
            replicas: vec![entry],
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: None,
        };
        commands.push(RecoveryCommand::RecordInventory { server_id, inventory });
    }
    commands.into_iter().for_each(|command| drop(state.apply(&Command::Recover(command))));
    state
}

fn list_states(state: &ClusterState) -> Vec<(UnclaimedState, usize)> {
    state.list_unclaimed_volumes().iter().map(|volume| (volume.state, volume.replica_ids.len())).collect()
}

/// Expects that the volume continues only with the pair that the operator names, and that the other is kept.
fn check_choice(entries: Vec<InventoryEntry>) {
    let mut state = recover_state(None, entries);
    state.apply(&build_acceptance(VolumeId(1)));
    assert_eq!(list_states(&state), [(UnclaimedState::Unconfirmed, 4)]);
    for id in [10, 40] {
        let (mut state, replica_id) = (state.clone(), Some(ReplicaId(id)));
        state.apply(&Command::Recover(RecoveryCommand::AcceptVolume { volume_id: VolumeId(1), replica_id }));
        let locations = state.find_volume("db").unwrap().config.iter_locations();
        assert_eq!(BTreeSet::from_iter(locations.map(|location| location.replica_id.0)), [id, id + 1].into());
        assert_eq!(list_states(&state), [(UnclaimedState::Diverged, 2)]);
    }
}

#[test]
fn keep_both_histories_of_volume_that_restored_controllers_have_run() {
    // Replicas return to the config, the epoch decreases, and an epoch has two primaries.
    [(90, 3), (30, 3), (30, 2)].into_iter().for_each(|original| check_choice(build_pairs(original, (50, 2))));
}

#[test]
fn confirm_no_volume_with_earlier_timeline_that_the_survivor_lacks() {
    for (timeline_ids, expected) in
        [([100, 102], (UnclaimedState::Unconfirmed, 4)), ([101, 102], (UnclaimedState::Obsolete, 2))]
    {
        let mut survivor = Fixture::new(3);
        for id in timeline_ids {
            survivor.commit(Command::StartTimeline { timeline_id: TimelineId(id) });
            survivor.create_volume(&format!("other-{id}")).unwrap();
        }
        let volume_id = *survivor.core.get_state().get_volumes().keys().next().unwrap();
        let entries = build_pairs((30, 1), (50, 2)).into_iter().map(|entry| InventoryEntry { volume_id, ..entry });
        let state = recover_state(Some(survivor.core.get_state()), entries.collect());
        assert_eq!(list_states(&state)[0], expected);
    }
}

#[test]
fn confirm_volume_if_restored_controllers_have_reached_one_member() {
    let mut entries = [(10, 45, 3), (40, 50, 2), (41, 50, 2)]
        .map(|(id, revision, epoch)| build_replica(id, revision, epoch, &[40, 41, 10]));
    for lsn in [45, 50] {
        let position = Position { epoch: Epoch(2), lsn: Lsn(lsn) };
        (entries[0].applied, entries[0].last_position) = (position, position);
        assert_eq!(list_states(&recover_state(None, entries.to_vec())), [], "lsn={lsn}");
    }
}

/// The survivor was restored, and has raised the revision although all servers refused it.
#[test]
fn take_settings_from_running_servers_despite_later_revision_of_restored_survivor() {
    let mut survivor = Fixture::new(3);
    survivor.commit(Command::StartTimeline { timeline_id: TimelineId(1000) });
    survivor.create_volume("db").unwrap();
    let config = VolumeConfig {
        revision: Revision(survivor.get_config().revision.0 - 1),
        timeline_id: TimelineId(101),
        is_multi_writer: true,
        ..survivor.get_config()
    };
    let entries = config.iter_locations().map(|location| InventoryEntry {
        replica_id: location.replica_id,
        volume_id: config.volume_id,
        config: Some(config.clone().into()),
        ..build_entry(1, 5)
    });
    let state = recover_state(Some(survivor.core.get_state()), entries.collect());
    assert!(state.find_volume("db").unwrap().config.is_multi_writer);
}

/// A guest has written to the original pair under restored controllers. A pair that was only replaced reports the same.
#[test]
fn report_writes_under_restored_controllers_with_lower_epoch() {
    let mut entries = build_pairs((30, 2), (50, 3));
    entries.reverse();
    // With `server_count=2`, the original pair reports after the reconstruction.
    for (server_count, entry_count, expected) in [
        (2, 4, (UnclaimedState::Diverged, 2)),
        (2, 3, (UnclaimedState::Diverged, 1)),
        (3, 3, (UnclaimedState::Unconfirmed, 3)),
    ] {
        let start = build_start(server_count);
        let state = apply_recovery(vec![start], entries[..entry_count].to_vec());
        assert_eq!(list_states(&state), [expected], "server_count={server_count}");
    }
}

#[test]
fn require_acceptance_after_writes_under_restored_controllers_with_lower_epoch() {
    check_choice(build_pairs((30, 2), (50, 3)));
}

/// The restored controllers were stopped during an election, so the original pair has sealed the epoch of the other.
#[test]
fn overwrite_no_writes_under_restored_controllers_with_pending_election() {
    let mut entries = build_pairs((30, 3), (50, 3));
    for entry in &mut entries[..2] {
        entry.membership.as_mut().unwrap().primary_id = None;
        (entry.applied.epoch, entry.last_position.epoch) = (Epoch(2), Epoch(2));
    }
    check_choice(entries);
}

/// Either the primary or every peer of the replaced replica has continued with the volume.
#[test]
fn list_replaced_replica_as_obsolete_after_leader_change() {
    for (revision, member_ids) in [(45, [10, 40, 41]), (40, [40, 10, 11])] {
        let mut entries = build_pairs((45, 2), (50, 3));
        entries.splice(..2, [build_replica(10, revision, 2, &member_ids)]);
        // Only a config shows that no forced recovery has dropped it.
        let retained = RetainedReplica { replica_id: ReplicaId(10), server_id: ServerId(1), requires_discard: true };
        let build_config = |retained_replicas| VolumeConfig {
            revision: Revision(50),
            epoch: Epoch(3),
            retained_replicas,
            ..VolumeConfig::new(ClusterId(7), VolumeId(1), "db".into(), VOLUME_BYTES, Vec::new())
        };
        for (config, expected) in [
            (Some(build_config(Vec::new())), UnclaimedState::Obsolete),
            (Some(build_config(vec![retained])), UnclaimedState::Diverged),
            (None, UnclaimedState::Diverged),
        ] {
            entries[1].config = config.map(Box::new);
            let states = list_states(&recover_state(None, entries.clone()));
            assert_eq!(states, [(expected, 1)], "member_ids={member_ids:?}");
        }
    }
}

/// Replica 10 was offline from the middle of an import, and restored controllers have sent it that config again.
#[test]
fn require_choice_between_import_marks_of_two_timelines() {
    for id in [10, 40] {
        let mut entries =
            [(10, 90), (40, 50), (41, 50)].map(|(id, revision)| build_replica(id, revision, 2, &[40, 41, 10]));
        // It has caught up from the primary, which still runs with the lost config.
        let position = entries[1].last_position;
        (entries[0].has_unfinished_import, entries[0].applied, entries[0].last_position) = (true, position, position);
        let (mut state, replica_id) = (recover_state(None, entries.into()), Some(ReplicaId(id)));
        assert!(state.list_unclaimed_volumes()[0].is_history_ambiguous);
        state.apply(&Command::Recover(RecoveryCommand::AcceptVolume { volume_id: VolumeId(1), replica_id }));
        assert_eq!(state.find_volume("db").unwrap().config.has_unfinished_import, id == 10);
    }
}
