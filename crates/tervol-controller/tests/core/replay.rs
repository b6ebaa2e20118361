//! Random histories: the state's indexes stay exact, and no applied command changes a config a second time.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tervol_api::{Health, ReplicaState, VolumeStatus};
use tervol_controller::{AdminRequest, ClusterState};
use tervol_protocol::encoding::{decode_tagged_exact, encode_tagged};
use tervol_protocol::*;

use crate::fixture::*;

fn execute_action(fixture: &mut Fixture, action: u8, index: usize) {
    let server_id = *fixture.servers.keys().nth(index).unwrap();
    let mut members: Vec<_> = fixture.get_config().members.iter().map(|member| member.location.server_id).collect();
    let (primary, session) = (fixture.find_primary(), fixture.find_session());
    match action {
        0 => fixture.kill_server(server_id),
        1 | 2 => fixture.restart_server(server_id, |_| {}),
        3 if index == 0 => fixture.restart_server(server_id, |registration| registration.disk_id.0 += 1),
        4 => fixture.suspect_primary(GATEWAY),
        5 if primary.is_some() => {
            members.retain(|member| *member != server_id);
            fixture.propose_members(&members);
        }
        6 if session.is_some() => {
            members.extend(session.map(|(learner, _)| learner));
            fixture.propose_members(&members);
        }
        7 if session.is_some() => fixture.end_session(SessionEndReason::DigestMismatch { regions: 0..1 }),
        8 => fixture.replace_leader(),
        9 => fixture.run_for(REPLACEMENT_DELAY),
        10 => drop(fixture.attach(GATEWAY, fixture.log.len() as u64, false)),
        11 => drop(fixture.submit(build_creation("temporary", VOLUME_BYTES))),
        12 => drop(fixture.submit(AdminRequest::DeleteVolume { name: "temporary".into(), query: Default::default() })),
        _ => fixture.run_for(TIMEOUT),
    }
}

fn check_indexes(state: &ClusterState) {
    for (server_id, server) in state.get_servers() {
        let configs = state.get_volumes().values().map(|record| &record.config);
        let configs: Vec<_> =
            configs.filter(|config| config.iter_locations().any(|location| location.server_id == *server_id)).collect();
        assert!(server.load.volumes.iter().eq(configs.iter().map(|config| &config.volume_id)));
        assert_eq!(
            server.load.config_fingerprint,
            configs.iter().fold(0, |sum, config| sum ^ config.compute_fingerprint())
        );
    }
    for config in state.get_volumes().values().map(|record| &record.config) {
        let servers: BTreeSet<_> = config.iter_locations().map(|location| location.server_id).collect();
        assert_eq!(servers.len(), config.iter_locations().count());
        assert!(config.learners.iter().filter(|learner| learner.session_id.is_some()).count() <= 1);
        assert!(config.primary.is_none_or(|primary| config.find_member(primary.replica_id).unwrap().has_vote));
    }
}

/// The cluster's status comes from an index, and a volume's from its record.
fn check_status(fixture: &Fixture) {
    let Ok(reader) = fixture.core.read_status(fixture.now) else { return };
    let (mut status, mut expected) = (reader.get_cluster_status(), reader.list_volumes("", 1000).volumes);
    expected.retain(|volume| volume.health != Health::Healthy || !volume.rebuilds.is_empty());
    status.degraded_volumes.sort_by_key(|volume| volume.name.clone());
    assert_eq!(status.degraded_volumes, expected);
    let count_volumes =
        |is_counted: &dyn Fn(&VolumeStatus) -> bool| expected.iter().filter(|volume| is_counted(volume)).count();
    let count_in_sync =
        |volume: &VolumeStatus| volume.replicas.iter().filter(|replica| replica.state == ReplicaState::InSync).count();
    assert_eq!(status.degraded_volume_count, count_volumes(&|volume| volume.health == Health::Degraded));
    assert_eq!(status.unavailable_volume_count, count_volumes(&|volume| volume.health == Health::Unavailable));
    assert_eq!(status.rebuild_count, count_volumes(&|volume| !volume.rebuilds.is_empty()));
    assert_eq!(status.repair.one_replica_volume_count, count_volumes(&|volume| count_in_sync(volume) == 1));
    assert_eq!(status.repair.two_replica_volume_count, count_volumes(&|volume| count_in_sync(volume) == 2));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn ignore_replay_of_any_applied_command(actions in prop::collection::vec((0..15u8, 0..5usize), 1..80)) {
        let (mut fixture, _) = Fixture::with_volume(5);
        for (action, index) in actions {
            execute_action(&mut fixture, action, index);
            check_indexes(fixture.core.get_state());
            check_status(&fixture);
        }
        let mut state: ClusterState = decode_tagged_exact(&encode_tagged(fixture.core.get_state())).unwrap();
        prop_assert_eq!(&state, fixture.core.get_state());
        for command in &fixture.log {
            let command = decode_tagged_exact(&encode_tagged(command)).unwrap();
            prop_assert!(state.apply(&command).changes.is_empty(), "command={command:?}");
        }
        prop_assert_eq!(state.get_servers(), fixture.core.get_state().get_servers());
    }
}
