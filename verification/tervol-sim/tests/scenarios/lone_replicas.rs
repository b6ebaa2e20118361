//! A restarted replica serves snapshots while no other server runs.

use tervol_controller::SnapshotCommandKind as Kind;
use tervol_sim::{CrashKind, MessageKind, RuleAction, SimulationConfig, SnapshotQuery};

use crate::support::*;

define_tests!(
    read_snapshot_despite_unapplied_creation,
    read_snapshot_despite_unapplied_deletion_of_another,
    read_snapshot_despite_unapplied_rollback,
);

fn read_snapshot_despite_unapplied_creation(seed: u64) -> Outcome {
    check_read_on_lone_replica(seed, Kind::Create, "third")
}

fn read_snapshot_despite_unapplied_deletion_of_another(seed: u64) -> Outcome {
    check_read_on_lone_replica(seed, Kind::Delete, "first")
}

fn read_snapshot_despite_unapplied_rollback(seed: u64) -> Outcome {
    check_read_on_lone_replica(seed, Kind::Rollback, "first")
}

/// All servers crash when B has flushed the operation on the snapshot `name`, and before it is committed.
fn check_read_on_lone_replica(seed: u64, kind: Kind, name: &str) -> Outcome {
    let config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    let (mut simulation, client, servers @ [_, b, _]) = start_cluster(config)?;
    for snapshot_name in ["first", "second"] {
        simulation.change_snapshots(0, Kind::Create, snapshot_name)?;
        simulation.write_block(client, 1)?;
    }
    simulation.release_client(client);
    simulation.read_back_snapshots(0)?;
    simulation.run_for(SETTLE_DURATION)?;
    let last_lsn = simulation.get_last_lsn(b);
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Acknowledgment);
    let request = simulation.build_snapshot_request(0, kind, name);
    assert!(simulation.submit_admin_request(request));
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_last_lsn(b) > last_lsn);
    servers.into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.disable_rule(rule);

    simulation.start_server(b);
    let read_count = simulation.get_count("compared_snapshot_reads");
    simulation.start_reader(0, 0, "second", vec![SnapshotQuery::Read(0..4)]);
    simulation.wait_until(TIMEOUT, "the snapshot is read", |simulation| {
        simulation.get_server_counters(b).snapshot_reads > 0
    })?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_count("compared_snapshot_reads"), read_count + 1);
    simulation.finish().map(drop)
}
