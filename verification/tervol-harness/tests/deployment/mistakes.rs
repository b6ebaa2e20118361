//! An operator's mistakes are refused, or can be undone.

use anyhow::{Result, ensure};
use serde_json::Value;
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;

use crate::support::*;

fn connect_volume(cluster: &LocalCluster, name: &str) -> Result<NbdClient> {
    Ok(NbdClient::connect(&run_line(cluster, &format!("volume uri {name}"))?)?)
}

fn write_pattern(cluster: &LocalCluster, name: &str, pattern: u8) -> Result<()> {
    connect_volume(cluster, name)?.write_at(0, &vec![pattern; MIB as usize])?;
    wait_until_detached(cluster, name)
}

fn check_pattern(cluster: &LocalCluster, name: &str, expected: u8) -> Result<()> {
    let data = connect_volume(cluster, name)?.read_at(0, MIB as u32)?;
    ensure!(data.iter().all(|byte| *byte == expected), "volume={name} starts with {}, expected={expected}", data[0]);
    wait_until_detached(cluster, name)
}

fn read_json(cluster: &LocalCluster, command: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_line(cluster, &format!("{command} --json"))?)?)
}

fn wait_for_space(cluster: &LocalCluster, condition: impl Fn(&Value) -> bool) -> Result<()> {
    wait_until(TIMEOUT, || {
        let status = read_json(cluster, "status")?;
        ensure!(condition(&status["space"]), "unexpected space={}", status["space"]);
        Ok(())
    })
}

#[test]
fn restore_deleted_volume_after_restart_and_reuse_of_its_name() -> Result<()> {
    let cluster = start_cluster()?;
    let run = |arguments: &str| run_line(&cluster, arguments);
    run("volume create db --size 4MiB")?;
    run("grant add other db")?;
    write_pattern(&cluster, "db", 1)?;
    run("snapshot create db first")?;
    run("volume protect db")?;
    assert_error(run("volume delete db --with-snapshots --purge"), "is protected");
    assert_error(run("snapshot rollback db first"), "is protected");
    run("volume unprotect db")?;
    run("volume delete db --with-snapshots")?;
    assert_eq!(run("volume list --json")?, "[]");
    assert!(!run("grant list")?.contains("other"));

    run("volume create db --size 4MiB")?;
    check_pattern(&cluster, "db", 0)?;
    cluster.stop_all_nodes()?;
    cluster.start_all_nodes()?;
    wait_for_space(&cluster, |space| space["retained_bytes"] == 3 * MIB)?;
    assert!(run("status")?.contains("3.0 MiB retained"));
    assert_error(run("volume restore db"), "already exists");
    run("volume restore db --as old")?;
    check_pattern(&cluster, "old", 1)?;
    assert_eq!(read_json(&cluster, "snapshot list old")?[0]["name"], "first");
    assert_eq!(read_json(&cluster, "grant list")?[1]["patterns"][0], "old");

    run("volume delete old --with-snapshots")?;
    assert_error(run("retention purge 1"), "retention_id=1");
    run(&format!("retention purge {}", read_json(&cluster, "retention list")?[0]["retention_id"]))?;
    assert_error(run("volume restore old"), "no deleted volume");
    wait_for_space(&cluster, |space| space["usage"]["live_bytes"] == 0)?;
    cluster.close();
    Ok(())
}

#[test]
fn undo_rollback_until_the_period_ends() -> Result<()> {
    let cluster = start_cluster()?;
    let run = |arguments: &str| run_line(&cluster, arguments);
    run("volume create db --size 4MiB")?;
    write_pattern(&cluster, "db", 1)?;
    run("snapshot create db first")?;
    write_pattern(&cluster, "db", 2)?;
    run("snapshot rollback db first --purge")?;
    assert_error(run("snapshot undo-rollback db"), "no rollback");

    write_pattern(&cluster, "db", 3)?;
    run("snapshot rollback db first")?;
    check_pattern(&cluster, "db", 1)?;
    write_pattern(&cluster, "db", 4)?;
    run("snapshot delete db first")?;
    assert_eq!(run("snapshot list db --json")?, "[]");
    for expected in [3, 4] {
        run("snapshot undo-rollback db")?;
        check_pattern(&cluster, "db", expected)?;
    }
    run("volume verify db")?;

    run("retention period 1s")?;
    wait_for_space(&cluster, |space| space["retained_item_count"] == 0)?;
    assert!(run("events --kind purged")?.contains("the retention period has ended"));
    check_pattern(&cluster, "db", 4)?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_to_undo_rollback_that_is_not_retained() -> Result<()> {
    let cluster = start_cluster()?;
    let run = |arguments: &str| run_line(&cluster, arguments);
    run("volume create db --size 4MiB")?;
    run("snapshot create db first")?;
    for option in ["", " --purge"] {
        run("snapshot rollback db first")?;
        run(&format!("snapshot rollback db first{option}"))?;
        if option.is_empty() {
            run(&format!("retention purge {}", read_json(&cluster, "retention list")?[1]["retention_id"]))?;
        }
        assert_error(run("snapshot undo-rollback db"), "not known to precede the last rollback");
    }
    cluster.close();
    Ok(())
}

#[test]
fn name_the_guests_that_a_command_would_break() -> Result<()> {
    let cluster = start_cluster()?;
    let run = |arguments: &str| run_line(&cluster, arguments);
    run("volume create db --size 4MiB")?;
    run("volume create idle --size 4MiB")?;
    let mut client = connect_volume(&cluster, "db")?;
    assert_error(run("grant remove gateway-1 *"), "volume_count=1 (db)");
    assert_error(run("credentials revoke gateway-1 --role gateway"), "volume_count=1 (db)");
    run("grant add gateway-1 db")?;
    run("grant remove gateway-1 *")?;

    cluster.kill_node("server-3")?;
    cluster.wait_for_status("db", TIMEOUT, |status| !status.is_in_sync_on("server-3"))?;
    assert_error(run("credentials revoke server-1 --role server"), "volume_count=1 (db)");
    client.write_at(0, &[1])?;
    run("grant remove gateway-1 db --force")?;
    wait_until_detached(&cluster, "db")?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_retained_rollback_at_the_snapshot_limit() -> Result<()> {
    let cluster = start_cluster()?;
    let run = |arguments: &str| run_line(&cluster, arguments);
    let volume = cluster.create_volume("db", MIB)?;
    let stream_path = cluster.get_scratch_directory().join("changes.stream");
    run("snapshot create db empty")?;
    volume.connect()?.write_at(0, &[1; 4096])?;
    run("snapshot create db base")?;
    run("snapshot create db next")?;
    run(&format!("snapshot export db next {} --base base", stream_path.display()))?;
    run("snapshot delete db next")?;
    for index in 3..tervol_protocol::MAX_SNAPSHOT_COUNT {
        run(&format!("snapshot create db filler-{index}"))?;
    }
    wait_until_detached(&cluster, "db")?;
    run("snapshot rollback db empty")?;
    assert_error(run(&format!("snapshot import db {}", stream_path.display())), "counting retained rollbacks");
    assert_error(run("snapshot create db extra"), "purge a retained rollback");
    let error = run("snapshot undo-rollback db").unwrap_err().to_string();
    let (_, command) = error.split_once("`tervol ").expect("the error names a command");
    wait_until_detached(&cluster, "db")?;
    run(command.split('`').next().unwrap())?;
    assert_eq!(volume.connect()?.read_at(0, 4096)?, [1; 4096]);
    cluster.close();
    Ok(())
}
