//! The holder and the fences of a volume. Each handoff is from gateway 1 to gateway 2.

use tervol_api::ApiError;
use tervol_controller::{AdminRequest, Command, SnapshotCommandKind, VolumeUpdate};
use tervol_protocol::*;

use crate::fixture::*;
use crate::retention::change_snapshots;

pub(super) fn format_gateway_name(index: u64) -> String {
    format!("hv{index}")
}

pub(super) fn get_gateway_id(index: u64) -> GatewayId {
    GatewayId::from_name(&format_gateway_name(index))
}

pub(super) fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    for index in 1..=3 {
        let gateway = format_gateway_name(index);
        fixture.commit(Command::AddGrant { gateway_id: get_gateway_id(index), gateway, pattern: "*".into() });
    }
    fixture
}

fn attach_gateway(fixture: &mut Fixture, index: u64) -> Result<Attachment, AttachError> {
    fixture.attach(NodeId::Gateway(get_gateway_id(index)), fixture.log.len() as u64, false).unwrap()
}

fn detach_holder(fixture: &mut Fixture) {
    let config = fixture.get_config();
    fixture.commit(Command::Detach { volume_id: config.volume_id, generation: config.attachment.unwrap().generation });
}

pub(super) fn update_volume(fixture: &mut Fixture, update: VolumeUpdate) -> Result<(), ApiError> {
    fixture.execute(AdminRequest::UpdateVolume { name: "db".into(), update }).map(drop)
}

fn set_handoff(fixture: &mut Fixture, index: Option<u64>) -> Result<(), ApiError> {
    update_volume(fixture, VolumeUpdate::SetHandoff { gateway: index.map(format_gateway_name) })
}

fn reserve_volume(fixture: &mut Fixture, index: u64, is_forced: bool) {
    update_volume(
        fixture,
        VolumeUpdate::Attach { gateway: format_gateway_name(index), is_forced, is_token_only: false },
    )
    .unwrap();
}

fn create_pending_handoff() -> Fixture {
    let mut fixture = create_fixture();
    attach_gateway(&mut fixture, 1).unwrap();
    set_handoff(&mut fixture, Some(2)).unwrap();
    fixture
}

#[track_caller]
fn assert_destination_is_holder(fixture: &mut Fixture) {
    assert_eq!(fixture.get_status().attachment.and_then(|holder| holder.gateway), Some(format_gateway_name(2)));
    assert!(attach_gateway(fixture, 1).is_err() && attach_gateway(fixture, 3).is_err());
    assert_eq!(set_handoff(fixture, None), Err(ApiError::NoHandoff { name: "db".into() }));
    assert_eq!(set_handoff(fixture, Some(3)), Ok(()));
}

#[test]
fn complete_handoff_when_source_attachment_ends() {
    let source_endings: [fn(&mut Fixture); 3] = [
        detach_holder,
        |fixture| reserve_volume(fixture, 2, true),
        |fixture| fixture.commit(Command::RemoveGrant { gateway_id: get_gateway_id(1), pattern: "*".into() }),
    ];
    for end_source_attachment in source_endings {
        let mut fixture = create_pending_handoff();
        let destination = NodeId::Gateway(get_gateway_id(2));
        fixture.attach(destination, 1, false).unwrap().unwrap();
        end_source_attachment(&mut fixture);
        // The destination repeats its request if the reply is lost.
        assert_eq!(fixture.attach(destination, 1, false), fixture.get_config().attachment.map(Ok));
        assert_destination_is_holder(&mut fixture);
    }
}

#[test]
fn complete_handoff_at_attach_if_source_has_only_reservation() {
    let mut fixture = create_fixture();
    reserve_volume(&mut fixture, 1, false);
    set_handoff(&mut fixture, Some(2)).unwrap();
    attach_gateway(&mut fixture, 2).unwrap();
    assert_eq!(fixture.get_status().reserved_gateway, Some(format_gateway_name(2)));
    assert_destination_is_holder(&mut fixture);
}

#[test]
fn refuse_cancellation_after_forced_reservation_for_destination() {
    let mut fixture = create_pending_handoff();
    reserve_volume(&mut fixture, 2, true);
    let result = update_volume(&mut fixture, VolumeUpdate::CancelHandoff);
    assert_eq!(result, Err(ApiError::NoHandoff { name: "db".into() }));
    attach_gateway(&mut fixture, 2).unwrap();
    assert_destination_is_holder(&mut fixture);
}

#[test]
fn end_unused_handoff_when_source_detaches() {
    let mut fixture = create_pending_handoff();
    detach_holder(&mut fixture);
    attach_gateway(&mut fixture, 3).unwrap();
    assert_eq!(attach_gateway(&mut fixture, 2), Err(AttachError::AttachedElsewhere { name: "db".into() }));
}

#[test]
fn keep_fence_for_next_volume_of_same_name() {
    let mut fixture = create_fixture();
    attach_gateway(&mut fixture, 1).unwrap();
    update_volume(&mut fixture, VolumeUpdate::Detach { is_forced: true }).unwrap();
    for _ in 0..2 {
        fixture.execute(AdminRequest::DeleteVolume { name: "db".into(), query: Default::default() }).unwrap();
        fixture.create_volume("db").unwrap();
        assert_eq!(attach_gateway(&mut fixture, 1), Err(AttachError::Fenced { name: "db".into() }));
    }
    reserve_volume(&mut fixture, 1, false);
    attach_gateway(&mut fixture, 1).unwrap();
}

#[test]
fn fence_standby_at_forced_reservation() {
    for index in [1, 3] {
        let mut fixture = create_pending_handoff();
        attach_gateway(&mut fixture, 2).unwrap();
        reserve_volume(&mut fixture, index, true);
        assert_eq!(fixture.get_config().standby, None);
        assert_eq!(attach_gateway(&mut fixture, 2), Err(AttachError::Fenced { name: "db".into() }));
    }
}

#[test]
fn accept_repeated_cancellation_until_destination_attaches() {
    let mut fixture = create_pending_handoff();
    for _ in 0..2 {
        assert_eq!(set_handoff(&mut fixture, None), Ok(()));
    }
    detach_holder(&mut fixture);
    attach_gateway(&mut fixture, 2).unwrap();
    assert_destination_is_holder(&mut fixture);
}

pub(super) const PROCESS: ProcessId =
    ProcessId { kernel_boot_id: None, namespace_inode: 1, pid: 1, start_ticks: Some(1), pidfd_inode: None };

fn attach_process(fixture: &mut Fixture, index: u64) -> AttachmentGeneration {
    attach_gateway(fixture, index).unwrap();
    let Attachment { gateway_id, generation } = fixture.get_config().iter_attachments().last().unwrap();
    let version = fixture.log.len() as u64;
    let update = WriterUpdate { version, processes: vec![PROCESS], ..WriterUpdate::default() };
    let request = ControlRequest::UpdateWriter { volume_id: fixture.get_config().volume_id, generation, update };
    fixture.deliver(NodeId::Gateway(gateway_id), request);
    fixture.run_until_idle();
    generation
}

#[test]
fn keep_writer_of_standby_at_its_promotion() {
    let mut fixture = create_pending_handoff();
    attach_process(&mut fixture, 2);
    detach_holder(&mut fixture);
    assert_eq!(fixture.get_config().writer.processes, [PROCESS]);
    // The destination has not used its token, so that reserves nothing.
    detach_holder(&mut fixture);
    attach_gateway(&mut fixture, 3).unwrap();
}

#[test]
fn ignore_release_that_omits_a_recorded_process() {
    let mut fixture = create_fixture();
    let (generation, volume_id) = (attach_process(&mut fixture, 1), fixture.get_config().volume_id);
    for (exited_processes, is_released) in [(Vec::new(), false), (vec![PROCESS], true)] {
        let release = Release { volume_id, generation, instance: Default::default(), exited_processes };
        fixture.commit(Command::Release { gateway_id: get_gateway_id(1), release });
        assert_eq!(fixture.get_config().attachment.is_none(), is_released);
    }
}

#[test]
fn end_token_with_grant_of_its_gateway() {
    for is_connected in [false, true] {
        let mut fixture = create_fixture();
        reserve_volume(&mut fixture, 1, false);
        if is_connected {
            attach_gateway(&mut fixture, 1).unwrap();
        }
        assert!(fixture.get_status().token.is_some());
        remove_grant(&mut fixture, 1);
        assert_eq!(fixture.get_status().token, None);
    }
}

#[test]
fn keep_new_holder_at_repeated_forced_detach() {
    let mut fixture = create_fixture();
    attach_gateway(&mut fixture, 1).unwrap();
    let update = VolumeUpdate::Detach { is_forced: true };
    let request = AdminRequest::UpdateVolumeOnce { name: "db".into(), update, idempotency_token: 7 };
    fixture.execute(request.clone()).unwrap();
    let attachment = attach_gateway(&mut fixture, 2).unwrap();
    fixture.execute(request).unwrap();
    assert_eq!(fixture.get_config().attachment, Some(attachment));
}

#[test]
fn release_standby_of_restarted_gateway() {
    let mut fixture = create_pending_handoff();
    attach_gateway(&mut fixture, 2).unwrap();
    let VolumeConfig { volume_id, standby, .. } = fixture.get_config();
    let generation = standby.unwrap().generation;
    let release = Release { volume_id, generation, instance: Default::default(), exited_processes: Vec::new() };
    fixture.commit(Command::Release { gateway_id: get_gateway_id(2), release });
    detach_holder(&mut fixture);
    attach_gateway(&mut fixture, 1).unwrap();
}

#[test]
fn fence_destination_of_cancelled_handoff() {
    let preceding_steps: [fn(&mut Fixture); 3] =
        [|_| (), |fixture| assert!(attach_gateway(fixture, 2).is_ok()), detach_holder];
    for run_step in preceding_steps {
        let mut fixture = create_pending_handoff();
        run_step(&mut fixture);
        update_volume(&mut fixture, VolumeUpdate::CancelHandoff).unwrap();
        assert_eq!(attach_gateway(&mut fixture, 2), Err(AttachError::Fenced { name: "db".into() }));
        attach_gateway(&mut fixture, 1).unwrap();
        set_handoff(&mut fixture, Some(2)).unwrap();
        attach_gateway(&mut fixture, 2).unwrap();
    }
}

#[test]
fn detach_gateway_only_with_its_last_credentials() {
    let mut fixture = create_fixture();
    reserve_volume(&mut fixture, 1, false);
    let attachment = attach_gateway(&mut fixture, 1).unwrap();
    let holder = "hv1.gateway";
    fixture.commit(Command::RecordSerial { holder: holder.into(), serial: 10 });
    for (min_serial, expected) in [(10, Some(attachment)), (11, None)] {
        fixture.commit(Command::RevokeGateway { gateway: "hv1".into(), min_serial });
        assert_eq!(fixture.get_config().attachment, expected);
    }
    assert_eq!(attach_gateway(&mut fixture, 1), Err(AttachError::Fenced { name: "db".into() }));
    attach_gateway(&mut fixture, 2).unwrap();
}

fn cancel_handoff(fixture: &mut Fixture) {
    update_volume(fixture, VolumeUpdate::CancelHandoff).unwrap();
}

fn remove_grant(fixture: &mut Fixture, index: u64) {
    fixture.commit(Command::RemoveGrant { gateway_id: get_gateway_id(index), pattern: "*".into() });
}

#[test]
fn refuse_cancellation_if_source_cannot_resume() {
    let sequences: [&[fn(&mut Fixture)]; 5] = [
        &[cancel_handoff, |fixture| reserve_volume(fixture, 2, true)],
        &[|fixture| reserve_volume(fixture, 2, true), |fixture| remove_grant(fixture, 2)],
        &[|fixture| remove_grant(fixture, 1)],
        &[cancel_handoff, |fixture| update_volume(fixture, VolumeUpdate::Detach { is_forced: true }).unwrap()],
        &[detach_holder, |fixture| assert!(attach_gateway(fixture, 3).is_ok())],
    ];
    let results = sequences.map(|steps| {
        let mut fixture = create_pending_handoff();
        steps.iter().for_each(|run_step| run_step(&mut fixture));
        update_volume(&mut fixture, VolumeUpdate::CancelHandoff)
    });
    assert_eq!(results, sequences.map(|_| Err(ApiError::NoHandoff { name: "db".into() })));
}

#[test]
fn accept_cancellations_despite_fenced_source_of_previous_handoff() {
    let mut fixture = create_pending_handoff();
    reserve_volume(&mut fixture, 2, true);
    attach_gateway(&mut fixture, 2).unwrap();
    set_handoff(&mut fixture, Some(3)).unwrap();
    for _ in 0..2 {
        assert_eq!(update_volume(&mut fixture, VolumeUpdate::CancelHandoff), Ok(()));
    }
}

#[test]
fn keep_current_token_through_late_conditional_updates() {
    let fixture = &mut create_fixture();
    let find_token_id = |fixture: &Fixture| fixture.get_config().writer.token.map(|issued| issued.token.revision.0);
    let ensure_token = |fixture: &mut Fixture, index| {
        update_volume(fixture, VolumeUpdate::EnsureToken { gateway: format_gateway_name(index) })?;
        Ok(find_token_id(fixture))
    };
    let detach_gateway = |fixture: &mut Fixture, index, token_id| {
        let gateway = format_gateway_name(index);
        update_volume(fixture, VolumeUpdate::DetachGateway { gateway, token_id, is_forced: true }).unwrap();
        find_token_id(fixture)
    };
    let mut ended_tokens = vec![(1, None), (2, None)];
    for index in [1, 2, 1, 1] {
        let token_id = ensure_token(fixture, index).unwrap();
        assert_eq!(ensure_token(fixture, index), Ok(token_id));
        assert_eq!(ensure_token(fixture, 3), Err(ApiError::AttachedElsewhere { name: "db".into() }));
        for (old_index, old_token_id) in &ended_tokens {
            assert_ne!(*old_token_id, token_id);
            assert_eq!(detach_gateway(fixture, *old_index, *old_token_id), token_id);
        }
        assert_eq!(detach_gateway(fixture, index, token_id), None);
        ended_tokens.push((index, token_id));
    }
    let attachment = attach_gateway(fixture, 3).unwrap();
    detach_gateway(fixture, 1, None);
    assert_eq!(fixture.get_config().attachment, Some(attachment));
}

pub(super) fn finalize_upgrade(fixture: &mut Fixture) {
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
}

fn build_attach(index: u64, is_forced: bool) -> VolumeUpdate {
    VolumeUpdate::Attach { gateway: format_gateway_name(index), is_forced, is_token_only: true }
}

fn build_pending_error() -> ApiError {
    ApiError::HandoffPending { name: "db".into(), gateway: format_gateway_name(2) }
}

fn build_conditional_detach(fixture: &Fixture) -> VolumeUpdate {
    let token_id = fixture.get_config().writer.token.map(|issued| issued.token.revision.0);
    VolumeUpdate::DetachGateway { gateway: format_gateway_name(1), token_id, is_forced: true }
}

pub(super) fn request_attachment(fixture: &mut Fixture, index: u64, token: Option<AttachmentToken>, is_forced: bool) {
    let request = ControlRequest::Attach {
        boot_id: BootId(1),
        request_id: fixture.log.len() as u64,
        name: "db".into(),
        is_forced,
        instance: Default::default(),
        lock_token: None,
        token,
        released_generation: None,
    };
    fixture.deliver(NodeId::Gateway(get_gateway_id(index)), request);
    fixture.run_until_idle();
}

/// Connects a client with the token of gateway `index`, and returns the generation of its attachment.
pub(super) fn connect_token(fixture: &mut Fixture, index: u64) -> Option<AttachmentGeneration> {
    let (gateway_id, config) = (get_gateway_id(index), fixture.get_config());
    let is_standby = config.standby_writer.token.is_some_and(|issued| issued.gateway_id == gateway_id);
    let token = config.get_writer_record(is_standby).token.filter(|issued| issued.gateway_id == gateway_id)?.token;
    request_attachment(fixture, index, Some(token), false);
    record_writer(fixture, index, WriterUpdate { used_token: Some(token), ..WriterUpdate::default() })
}

/// Returns `None` unless gateway `index` has an attachment.
pub(super) fn record_writer(fixture: &mut Fixture, index: u64, update: WriterUpdate) -> Option<AttachmentGeneration> {
    let (gateway_id, config) = (get_gateway_id(index), fixture.get_config());
    let generation = config.iter_attachments().find(|attachment| attachment.gateway_id == gateway_id)?.generation;
    let update = WriterUpdate { version: fixture.log.len() as u64, ..update };
    let request = ControlRequest::UpdateWriter { volume_id: config.volume_id, generation, update };
    fixture.deliver(NodeId::Gateway(gateway_id), request);
    fixture.run_until_idle();
    Some(generation)
}

/// The guest on gateway 2 has used its token, and is reconnecting.
fn disconnect_destination(fixture: &mut Fixture) {
    set_handoff(fixture, Some(2)).unwrap();
    let generation = connect_token(fixture, 2).unwrap();
    fixture.commit(Command::Detach { volume_id: fixture.get_config().volume_id, generation });
}

#[test]
fn refuse_commands_that_ignore_destination_before_finalization() {
    let fixture = &mut create_fixture();
    change_snapshots(fixture, SnapshotCommandKind::Create, "base").unwrap();
    reserve_volume(fixture, 1, false);
    attach_process(fixture, 1);
    disconnect_destination(fixture);
    detach_holder(fixture);
    let config = fixture.get_config();
    let gateway = format_gateway_name(1);
    let plain_attach = VolumeUpdate::Attach { gateway: gateway.clone(), is_forced: false, is_token_only: false };
    for update in
        [build_attach(1, false), plain_attach, VolumeUpdate::EnsureToken { gateway }, build_conditional_detach(fixture)]
    {
        assert_eq!(update_volume(fixture, update), Err(build_pending_error()));
    }
    assert_eq!(change_snapshots(fixture, SnapshotCommandKind::Rollback, "base"), Err(build_pending_error()));
    let result = fixture.attach(NodeId::Gateway(get_gateway_id(3)), 1, true);
    assert_eq!(result, Some(Err(AttachError::AttachedElsewhere { name: "db".into() })));
    assert_eq!(fixture.get_config(), config);
}

#[test]
fn complete_handoff_to_reconnecting_destination() {
    let fixture = &mut create_fixture();
    finalize_upgrade(fixture);
    attach_process(fixture, 1);
    disconnect_destination(fixture);
    let token = fixture.get_config().standby_writer.token;
    detach_holder(fixture);
    assert_eq!(
        (fixture.get_config().writer.token, update_volume(fixture, VolumeUpdate::CompleteHandoff)),
        (token, Ok(()))
    );
}

#[test]
fn keep_unused_token_of_completed_handoff_until_destination_has_a_writer() {
    for uses_token in [false, true] {
        let fixture = &mut create_fixture();
        finalize_upgrade(fixture);
        attach_process(fixture, 1);
        set_handoff(fixture, Some(2)).unwrap();
        update_volume(fixture, VolumeUpdate::CompleteHandoff).unwrap();
        if uses_token {
            connect_token(fixture, 2).unwrap()
        } else {
            attach_process(fixture, 2)
        };
        detach_holder(fixture);
        assert_eq!(fixture.get_status().reserved_gateway, uses_token.then(|| format_gateway_name(2)));
        assert_eq!(attach_gateway(fixture, 3).is_err(), uses_token);
    }
}

#[test]
fn leave_volume_to_destination_at_conditional_detach_of_source() {
    let fixture = &mut create_fixture();
    finalize_upgrade(fixture);
    update_volume(fixture, build_attach(1, false)).unwrap();
    connect_token(fixture, 1).unwrap();
    set_handoff(fixture, Some(2)).unwrap();
    let token = fixture.get_config().standby_writer.token;
    update_volume(fixture, build_conditional_detach(fixture)).unwrap();
    assert_eq!((fixture.get_config().writer.token, fixture.get_status().fenced_gateways), (token, vec!["hv1".into()]));
}

#[test]
fn cancel_handoff_from_fenced_gateway_with_token() {
    let fixture = &mut create_fixture();
    finalize_upgrade(fixture);
    attach_process(fixture, 1);
    update_volume(fixture, build_attach(1, true)).unwrap();
    assert_eq!(fixture.get_status().fenced_gateways, ["hv1"]);
    set_handoff(fixture, Some(2)).unwrap();
    cancel_handoff(fixture);
    // The source's token ends, so it cannot resume.
    update_volume(fixture, build_attach(1, false)).unwrap();
    assert_eq!(update_volume(fixture, VolumeUpdate::CancelHandoff), Err(ApiError::NoHandoff { name: "db".into() }));
}

#[test]
fn refuse_completion_if_third_gateway_holds_volume() {
    let take_volume: [fn(&mut Fixture); 2] = [
        |fixture| reserve_volume(fixture, 3, true),
        |fixture| assert!(fixture.attach(NodeId::Gateway(get_gateway_id(3)), 1, true).unwrap().is_ok()),
    ];
    for run_step in take_volume {
        let fixture = &mut create_fixture();
        finalize_upgrade(fixture);
        attach_process(fixture, 1);
        set_handoff(fixture, Some(2)).unwrap();
        run_step(fixture);
        assert_eq!(
            update_volume(fixture, VolumeUpdate::CompleteHandoff),
            Err(ApiError::NoHandoff { name: "db".into() })
        );
    }
}

#[test]
fn add_no_fence_when_token_replaces_token() {
    for is_finalized in [false, true] {
        let fixture = &mut create_fixture();
        is_finalized.then(|| finalize_upgrade(fixture));
        update_volume(fixture, build_attach(1, false)).unwrap();
        connect_token(fixture, 1).unwrap();
        update_volume(fixture, build_attach(1, false)).unwrap();
        assert_eq!(
            (fixture.get_config().attachment, fixture.get_status().fenced_gateways.is_empty()),
            (None, is_finalized)
        );
    }
}

#[test]
fn keep_plain_guest_at_late_detach_with_ended_token() {
    let fixture = &mut create_fixture();
    reserve_volume(fixture, 1, false);
    let update = build_conditional_detach(fixture);
    update_volume(fixture, update.clone()).unwrap();
    let attachment = attach_gateway(fixture, 1).unwrap();
    update_volume(fixture, update).unwrap();
    assert_eq!(fixture.get_config().attachment, Some(attachment));
}

#[test]
fn count_disconnected_token_as_guest() {
    let fixture = &mut create_fixture();
    update_volume(fixture, VolumeUpdate::SetMultiWriter(true)).unwrap();
    update_volume(fixture, build_attach(1, false)).unwrap();
    let result = update_volume(fixture, VolumeUpdate::SetMultiWriter(false));
    assert_eq!(result, Err(ApiError::VolumeAttached { name: "db".into() }));
    let server_ids = Vec::from_iter(fixture.get_config().iter_locations().map(|location| location.server_id));
    fixture.kill_server(server_ids[2]);
    fixture.run_for(TIMEOUT * 4);
    assert_eq!(fixture.core.read_status(fixture.now).unwrap().list_dependent_volumes(server_ids[0]), ["db"]);
}

#[test]
fn return_no_later_token_to_repeated_conditional_attach() {
    for later_index in [1, 2] {
        let fixture = &mut create_fixture();
        update_volume(fixture, build_attach(1, false)).unwrap();
        let execute_request = |fixture: &mut Fixture| {
            let update = VolumeUpdate::EnsureToken { gateway: "hv1".into() };
            fixture
                .execute(AdminRequest::UpdateVolumeOnce { name: "db".into(), update, idempotency_token: 7 })
                .unwrap();
            fixture.core.read_status(fixture.now).unwrap().get_volume_with_kept_token("db", "hv1", 7).unwrap().token
        };
        let token = fixture.get_status().token;
        assert_eq!([execute_request(fixture), execute_request(fixture)], [token.clone(), token]);
        update_volume(fixture, build_attach(later_index, true)).unwrap();
        assert_eq!(execute_request(fixture), None);
    }
}

#[test]
fn end_lock_client_like_a_process_at_token_only_attach() {
    for is_finalized in [false, true] {
        let fixture = &mut create_fixture();
        is_finalized.then(|| finalize_upgrade(fixture));
        attach_gateway(fixture, 1).unwrap();
        record_writer(fixture, 1, WriterUpdate { has_lock_writer: true, ..WriterUpdate::default() }).unwrap();
        assert_eq!(fixture.get_config().writer.has_lock_writer, is_finalized);
        assert_eq!(update_volume(fixture, build_attach(1, false)).is_err(), is_finalized);
        if is_finalized {
            update_volume(fixture, build_attach(1, true)).unwrap();
            assert_eq!((fixture.get_config().attachment, fixture.get_config().writer.has_lock_writer), (None, false));
        }
    }
}

#[test]
fn change_first_revision_only_for_another_writer_or_a_rollback() {
    let fixture = &mut create_fixture();
    attach_process(fixture, 1);
    assert_eq!(fixture.get_config().writer.first_revision, None);
    finalize_upgrade(fixture);
    change_snapshots(fixture, SnapshotCommandKind::Create, "base").unwrap();
    type Step = fn(&mut Fixture);
    let steps: [(Step, bool); 9] = [
        (|fixture| _ = attach_process(fixture, 1), false),
        (|fixture| update_volume(fixture, VolumeUpdate::Detach { is_forced: true }).unwrap(), false),
        (|fixture| reserve_volume(fixture, 2, false), false),
        (|fixture| _ = attach_process(fixture, 2), true),
        (detach_holder, false),
        (|fixture| _ = change_snapshots(fixture, SnapshotCommandKind::Rollback, "base").unwrap(), true),
        (|fixture| set_handoff(fixture, Some(3)).unwrap(), false),
        (|fixture| update_volume(fixture, VolumeUpdate::CompleteHandoff).unwrap(), false),
        (|fixture| update_volume(fixture, build_attach(3, false)).unwrap(), true),
    ];
    for (index, (run_step, expected)) in steps.into_iter().enumerate() {
        let previous_revision = fixture.get_config().writer.first_revision;
        run_step(fixture);
        assert_eq!(fixture.get_config().writer.first_revision != previous_revision, expected, "index={index}");
    }
}

#[test]
fn record_fence_in_config_only_after_finalization() {
    for is_forced in [false, true] {
        let fixture = &mut create_fixture();
        attach_process(fixture, 1);
        if is_forced {
            update_volume(fixture, VolumeUpdate::Detach { is_forced }).unwrap();
        }
        assert!(!fixture.get_config().has_had_fence);
        finalize_upgrade(fixture);
        // It lifts the fence.
        reserve_volume(fixture, 1, false);
        attach_process(fixture, 1);
        assert_eq!(fixture.get_config().has_had_fence, is_forced);
    }
}

#[test]
fn give_next_handoff_no_stamp_of_a_fenced_destination() {
    let fixture = &mut create_pending_handoff();
    finalize_upgrade(fixture);
    attach_process(fixture, 2);
    assert!(fixture.get_config().standby_writer.first_revision.is_some());
    reserve_volume(fixture, 1, true);
    set_handoff(fixture, Some(2)).unwrap();
    assert_eq!(fixture.get_config().standby_writer.first_revision, None);
}

#[test]
fn issue_no_token_after_another_update() {
    let gateway = format_gateway_name(1);
    for update in [VolumeUpdate::EnsureToken { gateway: gateway.clone() }, build_attach(1, false)] {
        let fixture = &mut create_fixture();
        let build_request = |fixture: &Fixture| AdminRequest::ExecuteAfterUpdate {
            update_id: fixture.get_status().update_id.unwrap(),
            request: AdminRequest::UpdateVolume { name: "db".into(), update: update.clone() }.into(),
        };
        let late_request = build_request(fixture);
        let detach = VolumeUpdate::DetachGateway { gateway: gateway.clone(), token_id: None, is_forced: false };
        update_volume(fixture, detach).unwrap();
        fixture.execute(late_request.clone()).unwrap();
        let status = fixture.get_status();
        assert_eq!((status.token, status.reserved_gateway), (None, None), "update={update:?}");

        fixture.execute(build_request(fixture)).unwrap();
        let expected = fixture.get_config().writer.token.unwrap();
        fixture.execute(late_request).unwrap();
        assert_eq!(fixture.get_config().writer.token, Some(expected), "update={update:?}");
    }
}

#[test]
fn report_end_of_token_of_deleted_volume_only_in_its_cluster() {
    for is_purged in [false, true] {
        let fixture = &mut create_fixture();
        update_volume(fixture, build_attach(1, false)).unwrap();
        let token = fixture.get_config().writer.token.unwrap().token;
        update_volume(fixture, VolumeUpdate::Detach { is_forced: true }).unwrap();
        let query = tervol_api::DeleteVolumeQuery { is_purged, ..Default::default() };
        fixture.execute(AdminRequest::DeleteVolume { name: "db".into(), query }).unwrap();
        let foreign_token = AttachmentToken { cluster_id: ClusterId(token.cluster_id.0 ^ 1), ..token };
        for (token, expected) in [
            (Some(token), AttachError::TokenEnded { name: "db".into() }),
            (Some(foreign_token), AttachError::UnknownVolume { name: "db".into() }),
            (None, AttachError::UnknownVolume { name: "db".into() }),
        ] {
            assert_eq!(find_attach_error(fixture, 1, token), Some(expected), "is_purged={is_purged}");
        }
    }
}

#[test]
fn confirm_end_of_token_only_if_no_gateway_has_it() {
    let fixture = &mut create_fixture();
    finalize_upgrade(fixture);
    update_volume(fixture, build_attach(1, false)).unwrap();
    let token = fixture.get_config().writer.token.unwrap().token;
    let foreign_token = AttachmentToken { cluster_id: ClusterId(token.cluster_id.0 ^ 1), ..token };
    // A gateway with the wrong credentials.
    for (index, token) in [(2, token), (1, foreign_token)] {
        assert_eq!(find_attach_error(fixture, index, Some(token)), Some(AttachError::TokenEnded { name: "db".into() }));
    }
    update_volume(fixture, build_attach(2, true)).unwrap();
    assert_eq!(find_attach_error(fixture, 1, Some(token)), Some(AttachError::TokenEndConfirmed { name: "db".into() }));
}

pub(crate) fn find_attach_error(
    fixture: &mut Fixture,
    index: u64,
    token: Option<AttachmentToken>,
) -> Option<AttachError> {
    fixture.sent.clear();
    request_attachment(fixture, index, token, false);
    fixture.sent.iter().find_map(|(_, command)| match command {
        ControlCommand::AttachResult { result, .. } => result.clone().err(),
        _ => None,
    })
}
