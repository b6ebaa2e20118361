//! Snapshot groups: their consistency under failovers, their commands, and their refusals.

use anyhow::Result;
use tervol_api::SnapshotGroupStatus;
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::snapshot_groups::{GroupArguments, check_groups};
use tervol_harness::wait_until;

use crate::scenario::*;

const VOLUMES: [&str; 2] = ["db-data", "db-wal"];

#[test]
fn keep_dependent_writes_in_order_across_failovers() -> Result<()> {
    let _permit = ClusterPermit::acquire();
    let arguments = GroupArguments { group_count: 30, volume_count: 4, min_fault_count: 4, without_barrier: false };
    let figures = check_groups(&arguments)?;
    assert_eq!(figures.get_figure("inconsistent_count"), Some(0.0), "{figures}");
    assert!(figures.get_figure("write_count") > figures.get_figure("group_count"), "{figures}");
    Ok(())
}

fn start_cluster(volumes: &[&str]) -> Result<FaultCluster> {
    let cluster = FaultCluster::start(&FaultOptions::default())?;
    volumes.iter().try_for_each(|volume| cluster.create_volume(volume, MIB).map(drop))?;
    Ok(cluster)
}

fn run_line(cluster: &FaultCluster, line: &str) -> Result<String> {
    cluster.run_tervol(&Vec::from_iter(line.split_whitespace()))
}

fn check_refusal(cluster: &FaultCluster, line: &str, expected: &str) -> Result<()> {
    cluster.check_refusal(&Vec::from_iter(line.split_whitespace()), expected)
}

fn list_groups(cluster: &FaultCluster) -> Result<Vec<SnapshotGroupStatus>> {
    Ok(serde_json::from_str(&run_line(cluster, "snapshot list-groups --json")?)?)
}

fn fill_volumes(cluster: &FaultCluster, first_seed: u64) -> Result<()> {
    for (seed, volume) in (first_seed..).zip(VOLUMES) {
        cluster.connect_export(volume)?.write_at(0, &generate_data(seed, MIB))?;
        wait_for_condition("the volume is detached", || Ok(cluster.show_volume(volume)?["attachment"].is_null()))?;
    }
    Ok(())
}

#[test]
fn run_the_commands_of_the_manual() -> Result<()> {
    let _permit = ClusterPermit::acquire();
    let cluster = start_cluster(&VOLUMES)?;
    fill_volumes(&cluster, 0)?;
    let manual = include_str!("../../../../docs/snapshot-groups.md");
    for (index, line) in manual.lines().filter_map(|line| line.strip_prefix("tervol ")?.split('#').next()).enumerate() {
        run_line(&cluster, line)?;
        if index == 0 {
            fill_volumes(&cluster, 2)?;
        }
    }
    for (seed, volume) in (0..).zip(VOLUMES) {
        cluster.check_export(volume, &generate_data(seed, MIB))?;
        cluster.check_export(&format!("test-{volume}"), &generate_data(seed, MIB))?;
    }
    assert_eq!(list_groups(&cluster)?, []);
    cluster.close()
}

#[test]
fn change_no_volume_if_one_is_refused() -> Result<()> {
    let _permit = ClusterPermit::acquire();
    let cluster = start_cluster(&["db-data", "db-wal", "test-db-wal"])?;
    run_line(&cluster, "snapshot create db-wal single")?;
    let many_volumes: String = (0..17).map(|index| format!(" volume-{index}")).collect();
    for (arguments, expected) in [
        ("single db-data db-wal", "volume \"db-wal\" already has a snapshot"),
        ("cut db-data missing", "volume \"missing\" does not exist"),
        ("cut db-data db-data", "named twice"),
        ("a@b db-data", "snapshot name \"a@b\" is invalid"),
        (&format!("cut{many_volumes}"), "volume_count=17"),
    ] {
        check_refusal(&cluster, &format!("snapshot create-group {arguments}"), expected)?;
    }
    assert_eq!(run_line(&cluster, "snapshot list db-data --json")?.trim(), "[]");

    run_line(&cluster, "snapshot create-group cut db-wal db-data")?;
    fill_volumes(&cluster, 0)?;
    check_refusal(&cluster, "snapshot clone-group cut --prefix test-", "\"test-db-wal\" already exists")?;
    check_refusal(&cluster, "volume show test-db-data", "does not exist")?;
    run_line(&cluster, "volume protect db-wal")?;
    wait_until(TIMEOUT, || check_refusal(&cluster, "snapshot rollback-group cut", "\"db-wal\" is protected"))?;
    cluster.check_export("db-data", &generate_data(0, MIB))?;

    run_line(&cluster, "snapshot create-group cut test-db-wal")?;
    check_refusal(&cluster, "snapshot delete-group cut", "2 snapshot groups are called")?;
    // A later snapshot of the same name is no member.
    run_line(&cluster, "snapshot delete db-wal cut")?;
    run_line(&cluster, "snapshot create db-wal cut")?;
    check_refusal(&cluster, "snapshot rollback-group cut db-data", "is incomplete")?;
    check_refusal(&cluster, "snapshot clone-group cut db-data --suffix -copy", "is incomplete")?;
    assert_eq!(Vec::from_iter(list_groups(&cluster)?.iter().map(|group| group.is_complete)), [false, true]);
    run_line(&cluster, "snapshot delete-group cut db-data")?;
    assert_eq!(list_groups(&cluster)?.len(), 1);
    cluster.check_export("db-wal@cut", &generate_data(1, MIB))?;
    cluster.close()
}
