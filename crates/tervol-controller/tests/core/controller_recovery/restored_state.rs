//! What a recovery restores of a volume's state, and what it must not restore from stale evidence.

use tervol_controller::{AccessKind, ClusterState, SnapshotCommandKind, VolumeRecord, VolumeUpdate};

use super::*;
use crate::retention::change_snapshots;

const LAST_LSN: Lsn = Lsn(1000);

fn get_record(fixture: &Fixture) -> &VolumeRecord {
    fixture.core.get_state().find_volume("db").unwrap()
}

/// Returns the entries of three running members that have applied the current config, the primary's first.
fn list_entries(lost: &Fixture) -> Vec<(ServerId, InventoryEntry)> {
    let config = lost.get_config();
    let build_member = |location: &ReplicaLocation| {
        let entry = InventoryEntry {
            replica_id: location.replica_id,
            volume_id: config.volume_id,
            config: Some(config.clone().into()),
            config_revision: config.revision,
            membership: Some(StoredMembership::from(&config).into()),
            ..build_entry(config.epoch.0, LAST_LSN.0)
        };
        (location.server_id, entry)
    };
    let mut entries = Vec::from_iter(config.iter_locations().map(build_member));
    entries.sort_by_key(|(server_id, _)| Some(*server_id) != lost.find_primary());
    entries
}

/// The servers of `entries` are witnesses, and have stored the last position of `lost`.
fn start_recovery(lost: &Fixture, survivor: Option<&ClusterState>, entries: &[(ServerId, InventoryEntry)]) -> Fixture {
    let mut fixture = Fixture::new(3);
    fixture.commit(FINALIZATION);
    fixture.is_seal_automatic = false;
    fixture.servers.values_mut().for_each(|server| server.is_running = false);
    let (state, position) = (lost.core.get_state(), lost.core.get_state().get_position());
    let holdings = Holdings {
        cluster_id: Some(state.get_cluster_id()),
        revision: position.revision,
        position,
        ..Holdings::default()
    };
    for server_id in Vec::from_iter(fixture.servers.keys().copied()) {
        fixture.core.handle_disconnect(fixture.now, NodeId::Server(server_id));
    }
    for (server_id, _) in entries {
        fixture
            .send(*server_id, ControlRequest::Heartbeat(Heartbeat { holdings, ..fixture.build_heartbeat(*server_id) }));
    }
    let start = fixture.core.read_status(fixture.now).unwrap().plan_controller_recovery(survivor, entries.len());
    for command in start.unwrap().prepend_imports(survivor) {
        fixture.commit(Command::Recover(command));
    }
    fixture.commit(Command::StartTimeline { timeline_id: TimelineId(1) });
    fixture
}

fn send_inventory(
    fixture: &mut Fixture,
    (server_id, entry): &(ServerId, InventoryEntry),
    revocations: Vec<(String, u64)>,
) {
    let inventory = Inventory {
        boot_id: BootId(1),
        generation: GENERATION,
        replicas: vec![entry.clone()],
        revocations,
        reserved_serials: Vec::new(),
        server_roster: None,
    };
    fixture.send(*server_id, ControlRequest::Inventory(inventory));
}

fn recover_volume(lost: &Fixture, survivor: Option<&ClusterState>, entries: &[(ServerId, InventoryEntry)]) -> Fixture {
    let mut fixture = start_recovery(lost, survivor, entries);
    entries.iter().for_each(|entry| send_inventory(&mut fixture, entry, Vec::new()));
    fixture
}

fn update_volume(fixture: &mut Fixture, update: VolumeUpdate) {
    fixture.execute(AdminRequest::UpdateVolume { name: "db".into(), update }).unwrap();
}

fn issue_token(fixture: &mut Fixture, is_token_only: bool) -> IssuedToken {
    let gateway = "hypervisor".to_owned();
    let gateway_id = GatewayId::from_name(&gateway);
    fixture.commit(Command::AddGrant { gateway_id, gateway: gateway.clone(), pattern: "*".into() });
    update_volume(fixture, VolumeUpdate::Attach { gateway, is_forced: false, is_token_only });
    fixture.get_config().writer.token.unwrap()
}

fn create_cluster() -> Fixture {
    let mut lost = Fixture::new(3);
    lost.create_volume("db").unwrap();
    lost
}

#[test]
fn restore_no_attachment_whose_end_only_the_primary_knew() {
    let (mut lost, _) = Fixture::with_volume(3);
    let stale_state = lost.core.get_state().clone();
    let backups = list_entries(&lost).split_off(1);
    update_volume(&mut lost, VolumeUpdate::Detach { is_forced: true });
    let mut restarted_primary = list_entries(&lost).remove(0);
    restarted_primary.1.config = None;
    for entries in [[backups.clone(), vec![restarted_primary]].concat(), backups] {
        for survivor in [None, Some(&stale_state)] {
            assert_eq!(recover_volume(&lost, survivor, &entries).get_config().attachment, None);
        }
    }
}

#[test]
fn keep_holder_that_the_primary_or_a_current_directory_proves() {
    let (lost, _) = Fixture::with_volume(3);
    let (entries, expected) = (list_entries(&lost), lost.get_config().attachment);
    assert_eq!(recover_volume(&lost, None, &entries[..2]).get_config().attachment, expected);
    assert_eq!(recover_volume(&lost, Some(lost.core.get_state()), &entries[1..]).get_config().attachment, expected);
}

#[test]
fn restore_no_token_that_the_directory_has_replaced() {
    let mut lost = create_cluster();
    let gateway_id = issue_token(&mut lost, false).gateway_id;
    lost.attach(NodeId::Gateway(gateway_id), 1, false).unwrap().unwrap();
    let backups = list_entries(&lost).split_off(1);
    let expected = issue_token(&mut lost, false);
    assert_eq!(recover_volume(&lost, Some(lost.core.get_state()), &backups).get_config().writer.token, Some(expected));
}

#[test]
fn keep_token_of_disconnected_guest_only_from_current_directory() {
    let mut lost = create_cluster();
    let ended = issue_token(&mut lost, true);
    let (stale_state, entries) = (lost.core.get_state().clone(), list_entries(&lost));
    let current = issue_token(&mut lost, true);
    assert_eq!(recover_volume(&lost, Some(lost.core.get_state()), &entries).get_config().writer.token, Some(current));
    for survivor in [None, Some(&stale_state)] {
        let writer = recover_volume(&lost, survivor, &entries).get_config().writer;
        assert!(writer.is_token_required() && !writer.has_token(ended.token), "writer={writer:?}");
    }
}

#[test]
fn keep_origin_of_restored_token_and_replace_only_a_substitute() {
    use tervol_api::TokenOrigin;
    let mut lost = create_cluster();
    let issued = issue_token(&mut lost, true);
    let entries = list_entries(&lost);
    for (survivor, expected) in [(Some(lost.core.get_state()), TokenOrigin::Other), (None, TokenOrigin::Recovery)] {
        let fixture = &mut recover_volume(&lost, survivor, &entries);
        let status = fixture.get_status().token.unwrap();
        assert_eq!(status.origin, Some(expected));
        let gateway = "hypervisor".to_owned();
        fixture.commit(Command::AddGrant {
            gateway_id: issued.gateway_id,
            gateway: gateway.clone(),
            pattern: "*".into(),
        });
        update_volume(fixture, VolumeUpdate::EnsureToken { gateway });
        let is_kept = fixture.get_status().token.unwrap().export_name == status.export_name;
        assert_eq!(is_kept, expected == TokenOrigin::Other);
    }
}

#[test]
fn report_no_end_of_token_whose_volume_a_recovery_may_still_find() {
    let mut lost = create_cluster();
    let token = issue_token(&mut lost, true).token;
    let fixture = &mut recover_volume(&lost, None, &list_entries(&lost));
    let token = AttachmentToken { volume_id: VolumeId(token.volume_id.0 + 1), ..token };
    let error = crate::admin::handoffs::find_attach_error(fixture, 1, Some(token));
    assert!(matches!(error, Some(AttachError::NotGranted { .. })), "error={error:?}");
}

#[test]
fn restore_revocation_that_only_servers_have() {
    let lost = create_cluster();
    let entries = list_entries(&lost);
    let mut fixture = start_recovery(&lost, Some(lost.core.get_state()), &entries);
    for (entry, min_serial) in entries.iter().zip([5, 9, 7]) {
        send_inventory(&mut fixture, entry, vec![("former.admin".into(), min_serial)]);
    }
    let revocations = fixture.core.get_state().iter_revocations();
    assert_eq!(
        Vec::from_iter(revocations.map(|found| (found.holder.as_str(), found.min_serial))),
        [("former.admin", 9)]
    );
}

#[test]
fn call_only_prefix_of_undisputed_log_obsolete() {
    let mut lost = create_cluster();
    lost.suspect_primary(NodeId::Server(lost.find_primary().unwrap()));
    let epoch = lost.get_config().epoch.0;
    let cases = [
        (epoch, false, UnclaimedState::Obsolete),
        (epoch - 1, false, UnclaimedState::Diverged),
        (epoch, true, UnclaimedState::Diverged),
    ];
    for (late_epoch, is_held, expected) in cases {
        let mut entries = list_entries(&lost);
        let mut late = entries.pop().unwrap();
        late.1.last_position = Position { epoch: Epoch(late_epoch), lsn: Lsn(5) };
        let replica_groups = vec![vec![entries[0].1.replica_id], vec![late.1.replica_id]];
        let range = HeldRange { regions: 0..1, cause: HoldCause::Divergence { replica_groups } };
        entries[0].1.config.as_mut().unwrap().held_regions = HeldRegions::from_iter(is_held.then_some(range));
        entries[1].1.config = None;
        let mut fixture = recover_volume(&lost, None, &entries);
        send_inventory(&mut fixture, &late, Vec::new());
        assert_eq!(list_unclaimed_states(&fixture), [expected], "late_epoch={late_epoch} is_held={is_held}");
    }
}

#[test]
fn keep_content_id_only_from_directory_with_latest_config() {
    let mut lost = create_cluster();
    change_snapshots(&mut lost, SnapshotCommandKind::Create, "base").unwrap();
    let stale_state = lost.core.get_state().clone();
    update_volume(&mut lost, VolumeUpdate::SetProtection(true));
    for (survivor, expected) in [(lost.core.get_state(), true), (&stale_state, false)] {
        let fixture = recover_volume(&lost, Some(survivor), &list_entries(&lost));
        let [before, after] = [&lost, &fixture].map(|fixture| &get_record(fixture).registry.snapshots[0]);
        assert_eq!((&after.name, after.content_id == before.content_id), (&before.name, expected));
    }
}

/// The accepted replica is the first primary, and the second one has saved the snapshot `retaken`.
#[test]
fn delete_snapshot_that_accepted_replica_has_not_committed() {
    let mut lost = create_cluster();
    change_snapshots(&mut lost, SnapshotCommandKind::Create, "committed").unwrap();
    let mut entry = list_entries(&lost).remove(0);
    lost.suspect_primary(NodeId::Server(entry.0));
    change_snapshots(&mut lost, SnapshotCommandKind::Create, "retaken").unwrap();
    let [committed, retaken] = &get_record(&lost).registry.snapshots[..] else { panic!("two snapshots exist") };
    entry.1.applied.lsn = committed.lsn;
    let mut fixture = recover_volume(&lost, Some(lost.core.get_state()), &[entry]);
    fixture.commit(build_acceptance(lost.get_config().volume_id));
    let [kept] = &get_record(&fixture).registry.snapshots[..] else { panic!("one snapshot remains") };
    assert!(kept.name == committed.name && kept.content_id != committed.content_id);
    assert_eq!(fixture.get_config().recovery.unwrap().damage.snapshot_ids, [retaken.id.into()]);
}

#[test]
fn send_no_empty_listing_to_reader_whose_grant_is_lost() {
    let lost = create_cluster();
    let mut fixture = recover_volume(&lost, None, &list_entries(&lost));
    fixture.servers.values_mut().for_each(|server| server.is_running = true);
    fixture.run_for(TIMEOUT);
    let request_listings = |fixture: &mut Fixture| {
        fixture.sent.clear();
        fixture
            .deliver(NodeId::Gateway(GatewayId(3)), ControlRequest::ListSnapshots { request_id: 1, name: "db".into() });
        fixture.run_until_idle();
        Vec::from_iter(fixture.sent.iter().filter_map(|(_, command)| match command {
            ControlCommand::SnapshotList { listing, .. } => Some(listing.is_some()),
            _ => None,
        }))
    };
    assert!(request_listings(&mut fixture).is_empty());
    fixture.commit(Command::AddGrant { gateway_id: GatewayId(3), gateway: "gateway-3".into(), pattern: "db".into() });
    assert_eq!(request_listings(&mut fixture), [true]);
}

#[test]
fn restore_tenants_only_from_current_directory() {
    let mut lost = create_cluster();
    let set_tenant = |name: &str| Command::SetTenant { name: name.into(), quota: Some(Default::default()) };
    lost.commit(set_tenant("first"));
    let stale_state = lost.core.get_state().clone();
    lost.commit(set_tenant("second"));
    for (survivor, expected) in [(lost.core.get_state(), 2), (&stale_state, 0)] {
        let fixture = recover_volume(&lost, Some(survivor), &list_entries(&lost));
        assert_eq!(fixture.count_events(tervol_api::EventKind::TenantChanged), expected);
    }
}

/// Returns a cluster whose gateway has released its attachment, and whose operator has then replaced the token. Also
/// returns the ended token, and the entries from before the release.
fn replace_released_token() -> (Fixture, IssuedToken, Vec<(ServerId, InventoryEntry)>) {
    let mut lost = create_cluster();
    let gateway_id = issue_token(&mut lost, false).gateway_id;
    let generation = lost.attach(NodeId::Gateway(gateway_id), 1, false).unwrap().unwrap().generation;
    let ended = lost.get_config().writer.token.unwrap();
    let entries = list_entries(&lost);
    lost.commit(Command::Detach { volume_id: lost.get_config().volume_id, generation });
    issue_token(&mut lost, true);
    (lost, ended, entries)
}

#[test]
fn restore_no_token_from_primary_that_a_header_contradicts() {
    let (lost, ended, stale_entries) = replace_released_token();
    let mut entries = list_entries(&lost);
    entries.iter_mut().for_each(|(_, entry)| entry.config = None);
    entries[0] = stale_entries[0].clone();
    assert!(!recover_volume(&lost, None, &entries).get_config().writer.has_token(ended.token));
}

/// Returns whether a new attachment of the token's gateway gets `issued`.
fn attach_with_token(fixture: &mut Fixture, issued: IssuedToken) -> bool {
    let IssuedToken { gateway_id, token, .. } = issued;
    fixture.commit(Command::AddGrant { gateway_id, gateway: "hypervisor".into(), pattern: "*".into() });
    let mut state = fixture.core.get_state().clone();
    let command = tervol_controller::AttachCommand {
        gateway_id,
        boot_id: BootId(2),
        request_id: 1,
        name: "db".into(),
        is_forced: false,
        instance: Default::default(),
        lock_token: None,
        token: Some(token),
        released_generation: None,
    };
    let result = state.apply(&Command::Attach(command)).attach_result.unwrap();
    assert!(matches!(result, Ok(_) | Err(AttachError::TokenEnded { .. })), "result={result:?}");
    assert_eq!(state.find_volume("db").unwrap().config.writer.has_token(token), result.is_ok());
    result.is_ok()
}

#[test]
fn restore_no_token_whose_end_no_replica_has_seen() {
    let (lost, ended, stale_entries) = replace_released_token();
    assert!(
        !attach_with_token(&mut recover_volume(&lost, None, &stale_entries), ended),
        "the ended token has returned"
    );
}

#[test]
fn keep_restored_token_only_if_its_holder_confirms_it_before_the_release() {
    let mut lost = create_cluster();
    lost.commit(FINALIZATION);
    let issued = issue_token(&mut lost, true);
    let gateway = NodeId::Gateway(issued.gateway_id);
    let generation = lost.attach(gateway, 1, false).unwrap().unwrap().generation;
    let volume_id = lost.get_config().volume_id;
    for (confirmed_generation, expected) in [(generation, true), (AttachmentGeneration(generation.0 + 1), false)] {
        let fixture = &mut recover_volume(&lost, None, &list_entries(&lost));
        assert!(fixture.get_status().token.unwrap().is_exclusive, "an unpublish would end the operator's token");
        let update = WriterUpdate { confirms_token: true, ..WriterUpdate::default() };
        fixture.deliver(gateway, ControlRequest::UpdateWriter { volume_id, generation: confirmed_generation, update });
        fixture.run_until_idle();
        fixture.commit(Command::Detach { volume_id, generation });
        let writer = fixture.get_config().writer;
        assert_eq!((writer.is_token_required(), writer.has_token(issued.token)), (true, expected));
        assert_eq!(attach_with_token(fixture, issued), expected);
    }
}

#[test]
fn acknowledge_end_of_released_token_while_all_servers_are_down() {
    let mut lost = create_cluster();
    lost.commit(FINALIZATION);
    let ended = issue_token(&mut lost, true);
    let generation = lost.attach(NodeId::Gateway(ended.gateway_id), 1, false).unwrap().unwrap().generation;
    lost.run_for(TIMEOUT);
    let (entries, volume_id) = (list_entries(&lost), lost.get_config().volume_id);
    lost.servers.values_mut().for_each(|server| server.is_running = false);
    lost.commit(Command::Detach { volume_id, generation });
    issue_token(&mut lost, true);
    let accesses = lost.core.read_status(lost.now).unwrap().list_unenforced_access(Some(volume_id));
    assert!(accesses.iter().all(|access| access.kind != AccessKind::Attachment), "the end of the token waits");
    assert!(!attach_with_token(&mut recover_volume(&lost, None, &entries), ended), "the ended token has returned");
}

#[test]
fn list_attachments_without_a_request_until_the_restored_token_is_resolved() {
    let mut lost = create_cluster();
    lost.commit(FINALIZATION);
    let issued = issue_token(&mut lost, true);
    let gateway = NodeId::Gateway(issued.gateway_id);
    lost.attach(gateway, 1, false).unwrap().unwrap();
    let find_list = |fixture: &mut Fixture| {
        fixture.sent.clear();
        for _ in 0..5 {
            let report = GatewayReport { name: "hypervisor".into(), boot_id: BootId(1), ..GatewayReport::default() };
            fixture.deliver(gateway, ControlRequest::GatewayReport(report));
            fixture.run_for(GATEWAY_REPORT_INTERVAL);
        }
        fixture.sent.iter().find_map(|(_, command)| match command {
            ControlCommand::AttachmentList { attachments, .. } => Some(attachments.clone()),
            _ => None,
        })
    };
    for has_new_leader in [false, true] {
        let fixture = &mut recover_volume(&lost, None, &list_entries(&lost));
        fixture.servers.values_mut().for_each(|server| server.is_running = true);
        if has_new_leader {
            fixture.replace_leader();
        }
        let RecordedAttachment { volume_id, generation, processes } = find_list(fixture).unwrap().remove(0);
        let release = Release { volume_id, generation, instance: Default::default(), exited_processes: processes };
        fixture.deliver(gateway, ControlRequest::Release(release));
        fixture.run_until_idle();
        let status = fixture.get_status();
        assert_eq!((status.attachment, status.token.unwrap().origin), (None, Some(tervol_api::TokenOrigin::Recovery)));
        assert_eq!(find_list(fixture), None);
    }
}

#[test]
fn keep_no_restored_token_for_a_publish_until_its_gateway_has_confirmed_it() {
    let mut lost = create_cluster();
    lost.commit(FINALIZATION);
    let issued = issue_token(&mut lost, true);
    let gateway = NodeId::Gateway(issued.gateway_id);
    let generation = lost.attach(gateway, 1, false).unwrap().unwrap().generation;
    let volume_id = lost.get_config().volume_id;
    for is_confirmed in [false, true] {
        let fixture = &mut recover_volume(&lost, None, &list_entries(&lost));
        let name = String::from("hypervisor");
        fixture.commit(Command::AddGrant { gateway_id: issued.gateway_id, gateway: name.clone(), pattern: "*".into() });
        let update = VolumeUpdate::EnsureToken { gateway: name };
        fixture.submit(AdminRequest::UpdateVolume { name: "db".into(), update }).unwrap();
        assert_eq!(fixture.core.poll_admin_reply(), None);
        let update = WriterUpdate { confirms_token: true, ..WriterUpdate::default() };
        fixture.commit(match is_confirmed {
            true => Command::UpdateWriter { volume_id, generation, update },
            false => Command::Detach { volume_id, generation },
        });
        fixture.core.poll_admin_reply().unwrap().1.unwrap();
        assert_eq!(fixture.get_config().writer.has_token(issued.token), is_confirmed);
        assert_ne!(fixture.get_status().token.unwrap().origin, Some(tervol_api::TokenOrigin::Recovery));
    }
}

#[test]
fn keep_origin_of_token_from_before_finalization_only_if_the_directory_has_that_token() {
    let mut lost = create_cluster();
    issue_token(&mut lost, true);
    lost.commit(FINALIZATION);
    let directory = lost.core.get_state().clone();
    let is_exclusive = |lost: &Fixture| {
        recover_volume(lost, Some(&directory), &list_entries(lost)).get_status().token.unwrap().is_exclusive
    };
    assert!(is_exclusive(&lost));
    update_volume(&mut lost, VolumeUpdate::Detach { is_forced: false });
    let update = VolumeUpdate::EnsureToken { gateway: "hypervisor".into() };
    // The API gives this tag to each request with `keeps_token`.
    lost.execute(AdminRequest::UpdateVolumeOnce { name: "db".into(), update, idempotency_token: 0x6b_6570 << 40 })
        .unwrap();
    assert!(!is_exclusive(&lost));
}

/// A request that ends a token is acknowledged only once its volume has no unenforced `AccessKind::Attachment`.
/// Before the finalization, the gateway may be unable to confirm a restored token.
#[test]
fn acknowledge_no_end_of_token_before_the_primary_has_seen_the_release() {
    let mut lost = create_cluster();
    let ended = issue_token(&mut lost, false);
    let generation = lost.attach(NodeId::Gateway(ended.gateway_id), 1, false).unwrap().unwrap().generation;
    lost.run_for(TIMEOUT);
    let (mut entries, volume_id) = (list_entries(&lost), lost.get_config().volume_id);
    let is_acknowledged = |fixture: &Fixture| {
        let accesses = fixture.core.read_status(fixture.now).unwrap().list_unenforced_access(Some(volume_id));
        accesses.iter().all(|access| access.kind != AccessKind::Attachment)
    };
    lost.servers.values_mut().for_each(|server| server.is_running = false);
    lost.commit(Command::Detach { volume_id, generation });
    let released_entry = list_entries(&lost).remove(0);
    issue_token(&mut lost, true);
    assert!(!is_acknowledged(&lost), "the end of the token is acknowledged, although no replica has seen the release");
    lost.get_server(entries[0].0).is_running = true;
    lost.run_for(TIMEOUT / 2);
    assert!(is_acknowledged(&lost));
    entries[0] = released_entry;
    assert!(!recover_volume(&lost, None, &entries).get_config().writer.has_token(ended.token));
}

#[test]
fn wait_for_no_server_whose_revocation_is_restored() {
    let lost = create_cluster();
    let entries = list_entries(&lost);
    let mut fixture = start_recovery(&lost, None, &entries);
    let revoked_id = entries[2].0;
    let revocations = vec![(format!("{}.server", fixture.servers[&revoked_id].registration.name), 1)];
    send_inventory(&mut fixture, &entries[0], revocations);
    fixture.kill_server(revoked_id);
    fixture.send(entries[1].0, ControlRequest::Heartbeat(fixture.build_heartbeat(entries[1].0)));
    assert_eq!(fixture.core.get_state().find_required_server_count(), Some(2));
    send_inventory(&mut fixture, &entries[1], Vec::new());
    assert_eq!(fixture.get_config().members.len(), 2);
}

#[test]
fn execute_no_request_of_the_directory_again() {
    let mut lost = create_cluster();
    let build_request = |is_protected, idempotency_token| {
        let update = VolumeUpdate::SetProtection(is_protected);
        AdminRequest::UpdateVolumeOnce { name: "db".into(), update, idempotency_token }
    };
    lost.execute(build_request(false, 1)).unwrap();
    lost.execute(build_request(true, 2)).unwrap();
    let mut fixture = recover_volume(&lost, Some(lost.core.get_state()), &list_entries(&lost));
    fixture.servers.values_mut().for_each(|server| server.is_running = true);
    fixture.run_for(TIMEOUT);
    assert!(fixture.execute(build_request(false, 1)).unwrap_err().to_string().contains("executed earlier"));
    fixture.execute(build_request(false, 3)).unwrap();
}

#[test]
fn require_generation_only_after_recovery_that_has_lost_tokens() {
    let mut lost = create_cluster();
    let stale_state = lost.core.get_state().clone();
    change_snapshots(&mut lost, SnapshotCommandKind::Create, "base").unwrap();
    let entries = list_entries(&lost);
    for (survivor, expected) in [(Some(lost.core.get_state()), false), (Some(&stale_state), true), (None, true)] {
        let first = recover_volume(&lost, survivor, &entries);
        let second = start_recovery(&first, Some(first.core.get_state()), &entries);
        for state in [first.core.get_state(), second.core.get_state()] {
            assert_eq!(state.get_token_generation(), u64::from(expected) * state.get_revision().get_generation());
        }
    }
}

#[test]
fn refuse_rollback_with_revision_from_before_the_recovery() {
    let mut lost = create_cluster();
    change_snapshots(&mut lost, SnapshotCommandKind::Create, "base").unwrap();
    let fixture = recover_volume(&lost, Some(lost.core.get_state()), &list_entries(&lost));
    let is_accepted = |source: &Fixture| {
        let revision = Some(source.core.get_state().get_revision().0);
        get_record(&fixture).validate_retry(SnapshotCommandKind::Rollback, "base", Some(1), revision).is_ok()
    };
    assert_eq!([&lost, &fixture].map(is_accepted), [false, true]);
}

/// A primary whose disk is lost may have taken the snapshot again. Two equal logs prove that it is saved.
#[test]
fn delete_uncommitted_snapshot_of_accepted_replica_without_directory() {
    let lost = create_cluster();
    let mut entries = list_entries(&lost);
    entries.iter_mut().for_each(|(_, entry)| entry.uncommitted_snapshot_ids = vec![SnapshotId(7)]);
    assert_eq!(recover_volume(&lost, None, &entries).get_config().recovery, None);
    for survivor in [None, Some(lost.core.get_state())] {
        let mut fixture = recover_volume(&lost, survivor, &entries[..1]);
        fixture.commit(build_acceptance(lost.get_config().volume_id));
        let damaged_ids = fixture.get_config().recovery.map(|recovery| recovery.damage.snapshot_ids);
        assert_eq!(damaged_ids, Some(vec![SnapshotId(7).into()]));
    }
}

#[test]
fn restore_multi_writer_setting_only_with_proof() {
    let mut lost = create_cluster();
    update_volume(&mut lost, VolumeUpdate::SetMultiWriter(true));
    let (stale_state, stale_entries) = (lost.core.get_state().clone(), list_entries(&lost));
    assert!(recover_volume(&lost, None, &stale_entries).get_config().is_multi_writer);
    assert!(recover_volume(&lost, Some(&stale_state), &stale_entries[1..]).get_config().is_multi_writer);
    update_volume(&mut lost, VolumeUpdate::SetMultiWriter(false));
    let mut restarted_entries = list_entries(&lost);
    restarted_entries.iter_mut().for_each(|(_, entry)| entry.config = None);
    for entries in [&restarted_entries, &stale_entries[1..]] {
        assert!(!recover_volume(&lost, Some(&stale_state), entries).get_config().is_multi_writer);
    }
}

#[test]
fn supersede_earlier_writers_of_volume_without_holder() {
    let lost = create_cluster();
    let first_revision = recover_volume(&lost, None, &list_entries(&lost)).get_config().writer.first_revision;
    assert!(first_revision > Some(lost.core.get_state().get_revision()), "first_revision={first_revision:?}");
}

#[test]
fn keep_end_of_import_that_only_the_directory_has() {
    let mut lost = create_cluster();
    let mut entries = list_entries(&lost);
    entries.iter_mut().for_each(|(_, entry)| entry.has_unfinished_import = true);
    update_volume(&mut lost, VolumeUpdate::SetProtection(true));
    let survivor = Some(lost.core.get_state());
    assert!(!recover_volume(&lost, survivor, &entries).get_config().has_unfinished_import);
    // A sole replica may lack the import's last writes.
    let mut fixture = recover_volume(&lost, survivor, &entries[..1]);
    fixture.commit(build_acceptance(lost.get_config().volume_id));
    assert!(fixture.get_config().has_unfinished_import);
}

#[test]
fn keep_undo_of_last_rollback_only_from_directory_with_latest_config() {
    let mut lost = create_cluster();
    change_snapshots(&mut lost, SnapshotCommandKind::Create, "base").unwrap();
    change_snapshots(&mut lost, SnapshotCommandKind::ReversibleRollback, "base").unwrap();
    let stale_state = lost.core.get_state().clone();
    change_snapshots(&mut lost, SnapshotCommandKind::ReversibleRollback, "base").unwrap();
    for (survivor, expected) in [(lost.core.get_state(), true), (&stale_state, false)] {
        let fixture = recover_volume(&lost, Some(survivor), &list_entries(&lost));
        let registry = serde_json::to_value(&get_record(&fixture).registry).unwrap();
        assert_eq!(!registry["undo_snapshot_id"].is_null(), expected);
    }
}

#[test]
fn repeat_no_update_id_after_the_recovery() {
    let lost = create_cluster();
    assert_ne!(recover_volume(&lost, None, &list_entries(&lost)).get_status().update_id, lost.get_status().update_id);
}

#[test]
fn create_no_volume_of_the_directory_again_after_its_discard() {
    let mut lost = Fixture::new(3);
    let request = AdminRequest::CreateVolume(tervol_api::CreateVolumeRequest {
        name: "db".into(),
        size_bytes: VOLUME_BYTES,
        idempotency_token: Some(1),
        import_token: None,
        pool: Default::default(),
    });
    lost.execute(request.clone()).unwrap();
    let mut fixture = Fixture::new(3);
    let start = RecoveryCommand::Start {
        cluster_id: fixture.core.get_state().get_cluster_id(),
        generation: GENERATION,
        server_count: 0,
        proved_revision: None,
    };
    let imports = start.prepend_imports(Some(lost.core.get_state()));
    // Without the volume's record, as after `recovery discard`.
    for command in imports.into_iter().filter(|command| matches!(command, RecoveryCommand::ImportTokenKeys(_))) {
        fixture.commit(Command::Recover(command));
    }
    assert!(fixture.execute(request).unwrap_err().to_string().contains("executed earlier"));
}

#[test]
fn restore_no_holder_that_has_lost_its_access_while_the_volume_was_unconfirmed() {
    let mut lost = create_cluster();
    let gateway_id = issue_token(&mut lost, true).gateway_id;
    lost.attach(NodeId::Gateway(gateway_id), 1, false).unwrap().unwrap();
    let entries = list_entries(&lost);
    let removal = Command::RemoveGrant { gateway_id, pattern: "*".into() };
    let revocation = Command::RevokeGateway { gateway: "hypervisor".into(), min_serial: 1 };
    for (command, pattern) in [(removal, Some("*".to_owned())), (revocation, None)] {
        for is_forced in [false, true] {
            let mut fixture = start_recovery(&lost, None, &entries[..1]);
            send_inventory(&mut fixture, &entries[0], Vec::new());
            fixture.commit(Command::AddGrant { gateway_id, gateway: "hypervisor".into(), pattern: "*".into() });
            let guarded =
                Command::ExecuteUnlessHeld { gateway_id, pattern: pattern.clone(), command: command.clone().into() };
            fixture.commit(if is_forced { command.clone() } else { guarded });
            let accesses = fixture.core.read_status(fixture.now).unwrap().list_unenforced_access(None);
            assert!(accesses.iter().any(|access| access.volume_name == "db"), "no request would wait for the volume");
            for entry in &entries[1..] {
                fixture.send(entry.0, ControlRequest::Heartbeat(fixture.build_heartbeat(entry.0)));
                send_inventory(&mut fixture, entry, Vec::new());
            }
            let config = fixture.get_config();
            assert_eq!([config.attachment.is_none(), config.writer.token.is_none()], [is_forced; 2], "{command:?}");
        }
    }
}

#[test]
fn keep_deletion_that_only_the_current_directory_has() {
    let mut lost = create_cluster();
    let entries = list_entries(&lost);
    lost.execute(AdminRequest::DeleteVolume { name: "db".into(), query: Default::default() }).unwrap();
    let fixture = recover_volume(&lost, Some(lost.core.get_state()), &entries);
    assert!(fixture.core.get_state().find_volume("db").is_none(), "the deleted volume is live");
    assert_eq!(fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default()).len(), 1);
}

#[test]
fn delete_no_recovered_volume_before_its_snapshots_are_known() {
    let lost = create_cluster();
    let mut fixture = recover_volume(&lost, None, &list_entries(&lost));
    fixture.servers.values_mut().for_each(|server| server.is_running = true);
    fixture.run_for(TIMEOUT);
    assert!(get_record(&fixture).are_snapshots_unknown());
    let query = tervol_api::DeleteVolumeQuery { is_purged: true, ..Default::default() };
    fixture.submit(AdminRequest::DeleteVolume { name: "db".into(), query }).unwrap();
    assert!(fixture.core.poll_admin_reply().is_none(), "the deletion does not wait");
    let query = tervol_api::DeleteVolumeQuery { with_snapshots: true, ..query };
    fixture.execute(AdminRequest::DeleteVolume { name: "db".into(), query }).unwrap();
}

#[test]
fn issue_token_to_gateway_with_long_name() {
    let mut fixture = create_cluster();
    fixture.commit(FINALIZATION);
    let gateway = ["node"; 20].join(".");
    let gateway_id = GatewayId::from_name(&gateway);
    fixture.commit(Command::AddGrant { gateway_id, gateway: gateway.clone(), pattern: "*".into() });
    update_volume(&mut fixture, VolumeUpdate::EnsureToken { gateway });
    assert_eq!(fixture.get_config().writer.token.unwrap().gateway_id, gateway_id);
}

#[test]
fn restore_no_token_from_record_that_an_earlier_recovery_has_left_unresolved() {
    let mut lost = create_cluster();
    let ended = issue_token(&mut lost, true);
    let (stale_state, entries) = (lost.core.get_state().clone(), list_entries(&lost));
    issue_token(&mut lost, true);
    let mut first = start_recovery(&lost, Some(&stale_state), &entries[..1]);
    send_inventory(&mut first, &entries[0], Vec::new());
    let mut second = start_recovery(&first, Some(first.core.get_state()), &entries);
    let generation = second.core.get_state().get_revision().get_generation();
    for (server_id, entry) in entries {
        let inventory = Inventory {
            boot_id: BootId(1),
            generation,
            replicas: vec![entry],
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: None,
        };
        second.send(server_id, ControlRequest::Inventory(inventory));
    }
    assert!(!second.get_config().writer.has_token(ended.token), "the ended token has returned");
}
