//! A member of the newest known config whose server has reported without it.

use super::*;

/// The surviving config has `member_ids`, and the highest of them as its revision. Reported replicas have IDs from 10 on.
fn build_imports(member_ids: [u64; 3]) -> Vec<RecoveryCommand> {
    let (lost, _) = Fixture::with_volume(3);
    let mut record = lost.core.get_state().find_volume("db").unwrap().clone();
    record.config.volume_id = VolumeId(1);
    for (member, id) in record.config.members.iter_mut().zip(member_ids) {
        member.location.replica_id = ReplicaId(id);
    }
    record.config.revision = Revision(member_ids.into_iter().max().unwrap());
    vec![RecoveryCommand::ImportVolumes(vec![record])]
}

fn recover_with_members(member_ids: [u64; 3], entries: &[InventoryEntry]) -> Fixture {
    let mut fixture = Fixture::new(entries.len());
    fixture.commit(Command::StartTimeline { timeline_id: TimelineId(1) });
    recover_fixture(fixture, entries, build_imports(member_ids))
}

fn find_unclaimed_state(fixture: &Fixture) -> Option<UnclaimedState> {
    let volumes = fixture.core.get_state().list_unclaimed_volumes();
    volumes.iter().find(|volume| volume.name == "db").map(|volume| volume.state)
}

fn build_other_entry() -> InventoryEntry {
    InventoryEntry { volume_id: VolumeId(2), volume_name: "other".into(), ..build_entry(1, 5) }
}

#[test]
fn wait_if_servers_report_without_two_members() {
    let entries = [build_entry(1, 5), build_entry(1, 5), build_other_entry()];
    assert_eq!(find_unclaimed_state(&recover_with_members([8, 9, 11], &entries)), Some(UnclaimedState::Unconfirmed));
    assert_eq!(find_unclaimed_state(&recover_with_members([9, 10, 11], &entries)), None);
}

#[test]
fn count_member_without_vote_as_absent() {
    let entries = [build_entry(1, 5), build_entry(1, 5), InventoryEntry { can_vote: false, ..build_entry(1, 5) }];
    assert_eq!(find_unclaimed_state(&recover_with_members([9, 11, 12], &entries)), Some(UnclaimedState::Unconfirmed));
}

#[test]
fn accept_only_later_replicas_as_replacements_of_members() {
    let entries = [5, 5, 5].map(|lsn| build_entry(1, lsn));
    assert_eq!(find_unclaimed_state(&recover_with_members([8, 9, 10], &entries)), None);
    assert_eq!(find_unclaimed_state(&recover_with_members([12, 13, 14], &entries)), Some(UnclaimedState::Unconfirmed));
}

/// Headers of server format 1 name no members, so both replicas may have been replaced long ago.
#[test]
fn confirm_no_volume_whose_members_are_unknown() {
    let fixture = recover_with_imports(&[build_entry(1, 5), build_entry(1, 5)], Vec::new());
    assert_eq!(find_unclaimed_state(&fixture), Some(UnclaimedState::Unconfirmed));
}

/// Replica 10 was replaced, and replica 11 was evicted later. Of the two members with the latest writes, one is omitted
/// and the other's server reports without it. No directory is imported, and all servers have restarted.
#[test]
fn confirm_no_stale_volume_without_known_config() {
    let replaced_entry = add_membership(build_entry(1, 5), 20, &[9, 10, 11], &[]);
    let evicted_entry = add_membership(build_entry(1, 6), 30, &[9, 11, 21], &[]);
    let mut fixture = Fixture::new(3);
    fixture.commit(Command::StartTimeline { timeline_id: TimelineId(1) });
    let fixture = recover_fixture(fixture, &[replaced_entry, evicted_entry, build_other_entry()], Vec::new());
    assert!(fixture.core.get_state().find_volume("db").is_none(), "the stale volume is confirmed");
    assert_eq!(find_unclaimed_state(&fixture), Some(UnclaimedState::Unconfirmed));
}

/// The first of `member_ids` is the primary of epoch 1.
fn add_membership(entry: InventoryEntry, revision: u64, member_ids: &[u64], learner_ids: &[u64]) -> InventoryEntry {
    let [member_ids, learner_ids] =
        [member_ids, learner_ids].map(|ids| Vec::from_iter(ids.iter().copied().map(ReplicaId)));
    let membership = StoredMembership {
        epoch: Epoch(1),
        primary_id: Some(member_ids[0]),
        member_ids,
        learner_ids,
        ..Default::default()
    };
    InventoryEntry { config_revision: Revision(revision), membership: Some(membership.into()), ..entry }
}

#[test]
fn wait_for_absent_learner_only_without_the_current_primary() {
    for (epoch, member_ids, learner_ids, is_confirmed) in [
        (1, &[9, 10, 11][..], &[][..], true),
        (1, &[9, 10, 11], &[21], false),
        (1, &[10, 9, 11], &[21], true),
        (2, &[10, 9, 11], &[21], false),
        (2, &[10, 11], &[9, 21], true),
        (1, &[9], &[10, 11, 21], false),
    ] {
        let entry = add_membership(build_entry(epoch, 5), 30, member_ids, learner_ids);
        let state = find_unclaimed_state(&recover_from_entries(&[entry.clone(), entry]));
        assert_eq!(
            state.is_none(),
            is_confirmed,
            "epoch={epoch} member_ids={member_ids:?} learner_ids={learner_ids:?}"
        );
    }
}

#[test]
fn prefer_stored_members_to_those_of_an_older_directory() {
    let entry = add_membership(build_entry(1, 5), 30, &[10, 11], &[]);
    assert_eq!(find_unclaimed_state(&recover_with_members([8, 9, 10], &[entry.clone(), entry])), None);
}

/// Both backups have kept running and have every write. The primary's server reports without its disk.
#[test]
fn keep_holder_of_accepted_volume_without_lost_write() {
    let config = Fixture::with_volume(3).0.get_config();
    let mut fixture = Fixture::new(3);
    let start = build_start(3);
    fixture.commit(Command::Recover(start));
    for &ReplicaLocation { server_id, replica_id, .. } in config.iter_locations() {
        let entry = InventoryEntry {
            replica_id,
            volume_id: config.volume_id,
            config: Some(config.clone().into()),
            config_revision: config.revision,
            membership: Some(Box::new((&config).into())),
            ..build_entry(1, 5)
        };
        let replicas = Vec::from_iter((config.primary.unwrap().replica_id != replica_id).then_some(entry));
        let inventory = Inventory {
            boot_id: BootId(1),
            generation: GENERATION,
            replicas,
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: None,
        };
        fixture.commit(Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
    }
    assert_eq!(list_unclaimed_states(&fixture), [UnclaimedState::Unconfirmed]);
    fixture.commit(build_acceptance(config.volume_id));
    let attachment = fixture.get_config().attachment;
    let check_attachment = || {
        assert!(attachment == config.attachment, "the acceptance has ended the attachment");
        Ok(())
    };
    tervol_known_issue::expect_known_failure("has ended the attachment", check_attachment).unwrap();
}

/// An absent primary may have replaced both backups by a learner, whose server has started without its disk.
#[test]
fn wait_beside_server_without_replicas_only_for_absent_primary() {
    for (member_ids, has_empty_server, is_confirmed) in
        [([9, 10, 11], true, false), ([9, 10, 11], false, true), ([10, 9, 11], true, true)]
    {
        let mut fixture = Fixture::new(3);
        fixture.commit(FINALIZATION);
        fixture.commit(Command::Recover(build_start(3)));
        let backup_entry = add_membership(build_entry(1, 5), 30, &member_ids, &[]);
        let entries = [Some(backup_entry.clone()), Some(backup_entry), (!has_empty_server).then(build_other_entry)];
        for ((server_id, entry), id) in
            Vec::from_iter(fixture.servers.keys().copied()).into_iter().zip(entries).zip(10..)
        {
            let replicas = Vec::from_iter(entry.map(|entry| InventoryEntry { replica_id: ReplicaId(id), ..entry }));
            let inventory = Inventory {
                boot_id: BootId(1),
                generation: GENERATION,
                replicas,
                revocations: Vec::new(),
                reserved_serials: Vec::new(),
                server_roster: None,
            };
            fixture.commit(Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
        }
        let has_volume = fixture.core.get_state().find_volume("db").is_some();
        assert_eq!(has_volume, is_confirmed, "member_ids={member_ids:?} has_empty_server={has_empty_server}");
    }
}
