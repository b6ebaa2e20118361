//! A gateway learns of, and attaches, only the volumes that are granted to it.

use tervol_api::ApiError;
use tervol_controller::{AdminRequest, Command, VolumeUpdate};
use tervol_protocol::*;

use crate::fixture::*;

const GATEWAY_ID: GatewayId = GatewayId(7);
const RESTRICTED: NodeId = NodeId::Gateway(GATEWAY_ID);

fn add_grant(fixture: &mut Fixture, pattern: &str) {
    fixture.commit(Command::AddGrant { gateway_id: GATEWAY_ID, gateway: "restricted".into(), pattern: pattern.into() });
}

fn remove_grant(fixture: &mut Fixture, pattern: &str) {
    fixture.commit(Command::RemoveGrant { gateway_id: GATEWAY_ID, pattern: pattern.into() });
}

fn exchange_request(fixture: &mut Fixture, request: ControlRequest) -> ControlCommand {
    fixture.sent.clear();
    fixture.deliver(RESTRICTED, request);
    fixture.run_until_idle();
    assert_eq!(fixture.sent.len(), 1);
    fixture.sent.remove(0).1
}

fn list_names(fixture: &mut Fixture, name: Option<&str>) -> Vec<String> {
    match exchange_request(fixture, ControlRequest::ListVolumes { request_id: 1, name: name.map(Into::into) }) {
        ControlCommand::VolumeList { volumes, .. } => volumes.into_iter().map(|volume| volume.name).collect(),
        reply => panic!("reply={reply:?}"),
    }
}

#[test]
fn refuse_replacement_of_converted_volume_after_1024_deletions() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    let mut state = fixture.core.get_state().clone();
    state.fence_existing_names();
    fixture.core.replace_state(state);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT);
    for name in std::iter::once("db").chain(std::iter::repeat_n("other", 1024)) {
        if name != "db" {
            fixture.create_volume(name).unwrap();
        }
        let query = tervol_api::DeleteVolumeQuery { is_purged: true, ..Default::default() };
        fixture.execute(AdminRequest::DeleteVolume { name: name.into(), query }).unwrap();
    }
    fixture.create_volume("db").unwrap();
    add_grant(&mut fixture, "db");
    assert_eq!(fixture.attach(RESTRICTED, 1, false), Some(Err(AttachError::Fenced { name: "db".into() })));
}

#[test]
fn hide_and_refuse_volume_without_grant() {
    let (mut fixture, _) = Fixture::with_volume(3);
    fixture.create_volume("db2").unwrap();
    fixture.create_volume("web-1").unwrap();
    assert!(list_names(&mut fixture, None).is_empty());
    add_grant(&mut fixture, "db2");
    add_grant(&mut fixture, "web-*");
    assert_eq!(list_names(&mut fixture, None), ["db2", "web-1"]);
    assert!(list_names(&mut fixture, Some("db")).is_empty());

    let expected = fixture.get_config();
    assert_eq!(fixture.attach(RESTRICTED, 1, true), Some(Err(AttachError::NotGranted { name: "db".into() })));
    let (volume_id, generation) = (expected.volume_id, expected.attachment.unwrap().generation);
    for request in [
        ControlRequest::GetVolume { volume_id },
        ControlRequest::Detach { volume_id, generation },
        ControlRequest::SuspectPrimary { volume_id, epoch: expected.epoch, is_provisional: false },
    ] {
        assert!(matches!(exchange_request(&mut fixture, request), ControlCommand::NotGranted { .. }));
    }
    assert_eq!(fixture.get_config(), expected);
}

#[test]
fn end_attachment_with_its_last_grant() {
    let (mut fixture, servers) = Fixture::with_volume(3);
    add_grant(&mut fixture, "db");
    add_grant(&mut fixture, "d*");
    let expected = fixture.attach(RESTRICTED, 1, true).unwrap().unwrap();
    remove_grant(&mut fixture, "db");
    assert_eq!(fixture.get_config().attachment, Some(expected));
    fixture.sent.clear();
    remove_grant(&mut fixture, "d*");
    let config = fixture.get_config();
    assert_eq!(config.attachment, None);
    assert!(fixture.sent.contains(&(NodeId::Server(servers[0]), ControlCommand::Volume(config))));
    assert!(fixture.sent.iter().any(|sent| matches!(sent, (RESTRICTED, ControlCommand::NotGranted { .. }))));
}

#[test]
fn drop_grant_with_its_volume() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    add_grant(&mut fixture, "db");
    assert_eq!(list_names(&mut fixture, None), ["db"]);
    fixture.execute(AdminRequest::DeleteVolume { name: "db".into(), query: Default::default() }).unwrap();
    fixture.create_volume("db").unwrap();
    assert!(list_names(&mut fixture, None).is_empty());
}

#[test]
fn refuse_machine_that_its_clone_has_displaced() {
    let (mut fixture, _) = Fixture::with_volume(3);
    add_grant(&mut fixture, "db");
    let mut request_id = 0;
    let mut attach = |fixture: &mut Fixture, kernel_boot_id, is_forced| {
        request_id += 1;
        let instance = GatewayInstance { installation_id: 1, kernel_boot_id };
        fixture.attach_instance(RESTRICTED, instance, request_id, is_forced).unwrap()
    };
    let expected = Err(AttachError::OtherInstance { name: "db".into() });
    attach(&mut fixture, 1, true).unwrap();
    // A restart of the process, then a reboot or a clone, then a restart there.
    for kernel_boot_id in [1, 2, 2] {
        attach(&mut fixture, kernel_boot_id, false).unwrap();
    }
    assert_eq!(attach(&mut fixture, 1, false), expected);

    let config = fixture.get_config();
    fixture.commit(Command::Detach { volume_id: config.volume_id, generation: config.attachment.unwrap().generation });
    assert_eq!(attach(&mut fixture, 1, false), expected);
    attach(&mut fixture, 2, false).unwrap();
    attach(&mut fixture, 1, true).unwrap();
    attach(&mut fixture, 1, false).unwrap();
    assert_eq!(attach(&mut fixture, 2, false), expected);
}

#[test]
fn readmit_displaced_machine_only_with_the_plain_names_of_its_gateway() {
    let build_attach =
        |gateway: &str, is_token_only| VolumeUpdate::Attach { gateway: gateway.into(), is_forced: true, is_token_only };
    let cases = [
        (VolumeUpdate::Unfence { gateway: "other".into() }, false),
        (build_attach("other", false), false),
        (build_attach("cloned", true), false),
        (VolumeUpdate::Unfence { gateway: "cloned".into() }, true),
        (build_attach("cloned", false), true),
    ];
    for (update, is_readmitted) in cases {
        let (mut fixture, _) = Fixture::with_volume(3);
        fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
        for name in ["cloned", "other"] {
            fixture.commit(Command::AddGrant {
                gateway_id: GatewayId::from_name(name),
                gateway: name.into(),
                pattern: "db".into(),
            });
        }
        let attach = |fixture: &mut Fixture, request_id, kernel_boot_id| {
            let instance = GatewayInstance { installation_id: 1, kernel_boot_id };
            fixture
                .attach_instance(NodeId::Gateway(GatewayId::from_name("cloned")), instance, request_id, request_id == 1)
                .unwrap()
        };
        attach(&mut fixture, 1, 1).unwrap();
        attach(&mut fixture, 2, 2).unwrap();
        let config = fixture.get_config();
        fixture
            .commit(Command::Detach { volume_id: config.volume_id, generation: config.attachment.unwrap().generation });
        fixture.execute(AdminRequest::UpdateVolume { name: "db".into(), update: update.clone() }).unwrap();
        let is_displaced = attach(&mut fixture, 3, 1) == Err(AttachError::OtherInstance { name: "db".into() });
        assert_eq!(is_displaced, !is_readmitted, "update={update:?}");
    }
}

#[test]
fn refuse_reservation_that_commits_after_grant_removal() {
    let gateway_id = GatewayId::from_name("h2");
    for update in [
        VolumeUpdate::Attach { gateway: "h2".into(), is_forced: true, is_token_only: false },
        VolumeUpdate::SetHandoff { gateway: Some("h2".into()) },
    ] {
        let (mut fixture, _) = Fixture::with_volume(3);
        fixture.commit(Command::AddGrant { gateway_id, gateway: "h2".into(), pattern: "db".into() });
        fixture
            .core
            .submit_admin_request(fixture.now, AdminRequest::UpdateVolume { name: "db".into(), update })
            .unwrap();
        fixture.core.advance(fixture.now);
        let [command] = fixture.core.take_commands().try_into().unwrap();
        fixture.commit(Command::RemoveGrant { gateway_id, pattern: "db".into() });
        let expected = fixture.core.get_state().find_volume("db").cloned();

        fixture.commit(command);
        assert_eq!(fixture.core.get_state().find_volume("db"), expected.as_ref());
        assert!(matches!(fixture.core.poll_admin_reply(), Some((_, Err(ApiError::NotGranted { .. })))));
    }
}

#[test]
fn count_no_replica_of_revoked_server_that_is_still_online() {
    let (mut fixture, [first, second, _]) = Fixture::with_volume(3);
    let list_volumes =
        |fixture: &Fixture| fixture.core.read_status(fixture.now).unwrap().list_dependent_volumes(second);
    assert!(list_volumes(&fixture).is_empty());
    let holder = format!("{}.server", fixture.core.get_state().get_servers()[&first].registration.name);
    fixture.commit(Command::RevokeCredentials { holder, min_serial: 1 });
    assert_eq!(list_volumes(&fixture), ["db"]);
}

#[test]
fn keep_attachment_that_commits_before_unforced_removal() {
    let gateway_id = GatewayId::from_name("h2");
    for (pattern, command) in [
        (Some("db".to_owned()), Command::RemoveGrant { gateway_id, pattern: "db".into() }),
        (None, Command::RevokeGateway { gateway: "h2".into(), min_serial: 1 }),
    ] {
        let mut fixture = Fixture::new(3);
        fixture.create_volume("db").unwrap();
        fixture.commit(Command::AddGrant { gateway_id, gateway: "h2".into(), pattern: "db".into() });
        let removal = Command::ExecuteUnlessHeld { gateway_id, pattern, command: command.into() };
        let Attachment { generation, .. } = fixture.attach(NodeId::Gateway(gateway_id), 1, false).unwrap().unwrap();
        let expected = fixture.core.get_state().clone();
        fixture.commit(removal.clone());
        assert_eq!(fixture.core.get_state(), &expected);

        fixture.commit(Command::Detach { volume_id: fixture.get_config().volume_id, generation });
        fixture.commit(removal);
        let state = fixture.core.get_state();
        assert!(!state.is_granted(gateway_id, "db") || state.get_revocation_version() == 1);
    }
}

#[test]
fn await_servers_of_volume_that_an_earlier_leader_has_purged() {
    let (mut fixture, [_, backup, last_backup]) = Fixture::with_volume(5);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    let config = fixture.get_config();
    // The other two replicas still permit the attachment. The servers without a replica do not matter.
    for (server_id, server) in &mut fixture.servers {
        server.is_running = *server_id == last_backup;
    }
    fixture.commit(Command::RemoveGrant { gateway_id: config.attachment.unwrap().gateway_id, pattern: "*".into() });
    fixture.commit(Command::DeleteVolume { volume_id: config.volume_id, with_snapshots: false });
    assert!(fixture.core.get_state().get_volumes().is_empty());
    fixture.replace_leader();
    let has_unenforced_access = |fixture: &mut Fixture| {
        fixture.run_for(TIMEOUT * 2);
        let entries = fixture.core.read_status(fixture.now).unwrap().list_unenforced_access(None);
        entries.iter().any(|access| (access.gateway_id, access.volume_name.as_str()) == (None, "db"))
    };
    assert!(has_unenforced_access(&mut fixture));
    fixture.get_server(backup).is_running = true;
    assert!(!has_unenforced_access(&mut fixture));
}

#[test]
fn remove_revoked_reader_at_finalization() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let volume_id = fixture.get_config().volume_id;
    for gateway in ["h1", "h2"] {
        let gateway_id = GatewayId::from_name(gateway);
        fixture.commit(Command::AddGrant { gateway_id, gateway: gateway.into(), pattern: "db".into() });
        fixture.commit(Command::AddReader { volume_id, gateway_id });
    }
    fixture.commit(Command::RevokeGateway { gateway: "h2".into(), min_serial: 1 });
    assert_eq!(fixture.get_config().readers.len(), 2);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    assert_eq!(fixture.get_config().readers, [GatewayId::from_name("h1")]);
}
