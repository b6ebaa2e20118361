//! Who has issued a token, and which servers a change of it waits for.

use tervol_controller::{AccessKind, AdminRequest, Command, VolumeUpdate};
use tervol_protocol::*;

use crate::controller_recovery::FINALIZATION;
use crate::fixture::*;

const GATEWAY_NAME: &str = "hypervisor";

fn update_volume(fixture: &mut Fixture, name: &str, update: VolumeUpdate) {
    fixture.execute(AdminRequest::UpdateVolume { name: name.into(), update }).unwrap();
}

fn build_attach() -> VolumeUpdate {
    VolumeUpdate::Attach { gateway: GATEWAY_NAME.into(), is_forced: false, is_token_only: true }
}

fn build_publication() -> VolumeUpdate {
    VolumeUpdate::EnsureToken { gateway: GATEWAY_NAME.into() }
}

/// Returns a cluster of version 6 in which `update` has issued a token for "db". As in release 0.3.0, its update token has no tag.
fn start_with_token(update: VolumeUpdate) -> Fixture {
    let mut fixture = Fixture::new(3);
    let gateway_id = GatewayId::from_name(GATEWAY_NAME);
    fixture.commit(Command::AddGrant { gateway_id, gateway: GATEWAY_NAME.into(), pattern: "*".into() });
    ["db", "other"].into_iter().for_each(|name| drop(fixture.create_volume(name).unwrap()));
    update_volume(&mut fixture, "db", update);
    assert!(!fixture.core.get_state().has_corrected_transitions());
    fixture
}

/// Logs one event, and changes a config on every server.
fn change_other_volume(fixture: &mut Fixture) {
    update_volume(fixture, "other", VolumeUpdate::SetProtection(false));
}

fn expire_events(fixture: &mut Fixture) {
    let revision = fixture.core.get_state().get_revision();
    while fixture.core.get_state().get_events()[0].revision <= revision {
        change_other_volume(fixture);
    }
}

/// The condition of a CSI unpublish.
fn is_token_left_by_unpublish(fixture: &Fixture) -> bool {
    let token = fixture.get_status().token.unwrap();
    token.is_exclusive || token.is_issuer_unknown
}

fn is_change_acknowledged(fixture: &Fixture) -> bool {
    let volume_id = fixture.get_config().volume_id;
    let accesses = fixture.core.read_status(fixture.now).unwrap().list_unenforced_access(Some(volume_id));
    accesses.iter().all(|access| access.kind != AccessKind::Attachment)
}

fn connect_gateway(fixture: &mut Fixture) {
    fixture.attach(NodeId::Gateway(GatewayId::from_name(GATEWAY_NAME)), 1, false).unwrap().unwrap();
    fixture.run_for(TIMEOUT);
}

#[test]
fn end_no_token_of_operator_from_before_finalization() {
    for (update, expected) in [(build_attach(), true), (build_publication(), false)] {
        let fixture = &mut start_with_token(update);
        // The publish of release 0.3.0 returns an existing token.
        update_volume(fixture, "db", build_publication());
        let get_flags =
            |fixture: &Fixture| fixture.get_status().token.map(|token| (token.is_exclusive, token.is_issuer_unknown));
        assert_eq!(get_flags(fixture), Some((expected, false)), "before the finalization");
        fixture.commit(FINALIZATION);
        fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
        expire_events(fixture);
        assert_eq!(get_flags(fixture), Some((expected, false)), "after the expiry of its event");
    }
}

#[test]
fn record_issuer_without_tag_or_event() {
    for (update, expected) in
        [(build_attach(), TokenIssuer::Operator), (build_publication(), TokenIssuer::Orchestrator)]
    {
        let fixture = &mut start_with_token(build_attach());
        assert_eq!(fixture.get_config().writer.token.unwrap().issuer, None);
        fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
        update_volume(fixture, "db", VolumeUpdate::Detach { is_forced: false });
        update_volume(fixture, "db", update);
        expire_events(fixture);
        assert_eq!(fixture.get_config().writer.token.unwrap().issuer, Some(expected));
        assert_eq!(is_token_left_by_unpublish(fixture), expected == TokenIssuer::Operator);
    }
}

#[test]
fn bind_token_once_after_finalization() {
    let fixture = &mut start_with_token(build_attach());
    connect_gateway(fixture);
    let find_client_after_claim = |fixture: &mut Fixture, client| {
        let VolumeConfig { volume_id, attachment, writer, .. } = fixture.get_config().clone();
        let token_claim = Some(TokenClaim { token: writer.token.unwrap().token, client, is_spent: false });
        let update = WriterUpdate { version: writer.version + 1, token_claim, ..WriterUpdate::default() };
        fixture.commit(Command::UpdateWriter { volume_id, generation: attachment.unwrap().generation, update });
        fixture.get_config().writer.find_token_claim().map(|claim| claim.client)
    };
    assert_eq!(find_client_after_claim(fixture, TokenClient::Local), None);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
    let first_client = TokenClient::Tls { credentials_id: 1 };
    for client in [first_client, TokenClient::Tls { credentials_id: 2 }, TokenClient::Local] {
        assert_eq!(find_client_after_claim(fixture, client), Some(first_client));
    }
}

#[test]
fn end_no_token_of_operator_whose_event_has_expired_before_finalization() {
    let fixture = &mut start_with_token(build_attach());
    expire_events(fixture);
    fixture.commit(FINALIZATION);
    assert!(is_token_left_by_unpublish(fixture), "an unpublish ends the token");
}

#[test]
fn wait_for_primary_of_held_volume_only_if_its_token_has_changed() {
    let unused_token = VolumeUpdate::Attach { gateway: GATEWAY_NAME.into(), is_forced: false, is_token_only: false };
    for (first_update, expected) in [(build_publication(), true), (unused_token, false)] {
        let fixture = &mut start_with_token(first_update);
        connect_gateway(fixture);
        fixture.servers.values_mut().for_each(|server| server.is_running = false);
        // The second request is the retry of one that has timed out.
        for _ in 0..2 {
            update_volume(fixture, "db", build_publication());
            assert!(fixture.get_config().attachment.is_some());
            assert_eq!(is_change_acknowledged(fixture), expected);
        }
        fixture.servers.values_mut().for_each(|server| server.is_running = true);
        fixture.run_for(TIMEOUT / 2);
        assert!(is_change_acknowledged(fixture));
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the new leader waits for the unavailable volume")]
fn acknowledge_end_of_released_token_of_unavailable_volume_after_leader_change() {
    let fixture = &mut start_with_token(build_attach());
    fixture.commit(FINALIZATION);
    connect_gateway(fixture);
    let config = fixture.get_config();
    fixture.servers.values_mut().for_each(|server| server.is_running = false);
    fixture.commit(Command::Detach { volume_id: config.volume_id, generation: config.attachment.unwrap().generation });
    assert!(is_change_acknowledged(fixture), "the first leader waits");
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 5);
    update_volume(fixture, "db", VolumeUpdate::Detach { is_forced: false });
    fixture.run_for(TIMEOUT * 60);
    assert!(is_change_acknowledged(fixture), "the new leader waits for the unavailable volume");
}

#[test]
fn acknowledge_detach_although_every_heartbeat_crosses_a_change_of_another_volume() {
    let fixture = &mut start_with_token(build_attach());
    connect_gateway(fixture);
    let primary_id = fixture.find_primary().unwrap();
    let earlier_heartbeat = fixture.build_heartbeat(primary_id);
    fixture.now = fixture.now + TIMEOUT / 10;
    update_volume(fixture, "db", VolumeUpdate::Detach { is_forced: true });
    let later_heartbeat = fixture.build_heartbeat(primary_id);
    for (heartbeat, expected) in [(earlier_heartbeat, false), (later_heartbeat, true)] {
        fixture.now = fixture.now + TIMEOUT / 10;
        change_other_volume(fixture);
        fixture.send(primary_id, ControlRequest::Heartbeat(heartbeat));
        assert_eq!(is_change_acknowledged(fixture), expected);
    }
}
