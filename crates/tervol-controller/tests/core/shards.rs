use tervol_protocol::*;

use crate::fixture::*;

/// Gives the server a second shard that has had the same boots as the first.
fn copy_boots_to_second_shard(registration: &mut Registration) {
    let (boot_generation, recent_boot_ids) = (registration.boot_generation, registration.recent_boot_ids.clone());
    registration.shards.further_boots = vec![ShardBoots { boot_generation, recent_boot_ids }];
}

#[test]
fn remove_vote_if_one_shard_is_old_or_missing() {
    type ChangeDisk = fn(&mut Registration);
    let cases: [(ChangeDisk, bool); 5] = [
        (|_| {}, true),
        (|registration| registration.wal_positions = WalPositions::from_iter([900, 99]), false),
        (|registration| registration.shards.further_boots.clear(), false),
        (|registration| registration.shards.further_boots[0].boot_generation -= 1, false),
        (|registration| registration.shards.further_boots[0].recent_boot_ids = vec![BootId(u64::MAX); 2], false),
    ];
    for (index, (change_disk, expected_vote)) in cases.into_iter().enumerate() {
        let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
        fixture.restart_server(backup, copy_boots_to_second_shard);
        assert!(fixture.has_vote(backup), "a new shard is no rollback");
        fixture.get_server(backup).registration.wal_positions = WalPositions::from_iter([100, 100]);
        fixture.run_for(TIMEOUT / 2);
        fixture.restart_server(backup, |registration| {
            copy_boots_to_second_shard(registration);
            change_disk(registration);
        });
        assert_eq!(fixture.has_vote(backup), expected_vote, "index={index}");
    }
}

#[test]
fn fill_shards_in_order_and_then_evenly() {
    let options = ShardOptions { count: 3, min_replica_count: 2 };
    let mut fixture = Fixture::with_servers((0..3).map(|index| Registration {
        shards: ShardRegistration { options, further_boots: Vec::new() },
        ..build_registration(index, format!("host-{index}"), format!("rack-{index}"))
    }));
    let create_volume = |index| {
        let name = format!("volume-{index}");
        fixture.create_volume(&name).unwrap();
        fixture.core.get_state().find_volume(&name).unwrap().config.volume_id.get_shard_key().get_index()
    };
    assert_eq!((0..10).map(create_volume).collect::<Vec<_>>(), [0, 0, 1, 1, 2, 2, 2, 1, 0, 2]);
}
