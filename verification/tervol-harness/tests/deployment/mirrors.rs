//! Mirrors between two clusters, on the command line. The standby reads the source over TLS.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tervol_harness::process::ChildGuard;
use tervol_harness::upgrade::VersionOverride;
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_nbd::client::Command;
use tervol_transport::Role;

use crate::support::*;

const VOLUMES: [&str; 2] = ["data", "wal"];
const SIZE_BYTES: usize = 8 << 20;

/// The content of each of `VOLUMES`.
type Content = [Vec<u8>; 2];

struct Sites {
    /// Declared first, so that it is dropped before the cluster whose directory contains it.
    second: LocalCluster,
    first: LocalCluster,
}

fn run_json(cluster: &LocalCluster, line: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_line(cluster, &format!("{line} --json"))?)?)
}

fn show_mirror(cluster: &LocalCluster) -> Result<Value> {
    Ok(run_json(cluster, "mirror status db")?[0].take())
}

/// Overwrites `byte_count` bytes of each volume from `offset` on.
fn write_volumes(cluster: &LocalCluster, content: &mut Content, offset: usize, byte_count: usize) -> Result<()> {
    for (name, content) in VOLUMES.iter().zip(content) {
        let seed = u64::from_le_bytes(content[offset..][..8].try_into()?) ^ (offset + byte_count + name.len()) as u64;
        let data = &mut content[offset..][..byte_count];
        rand::rngs::StdRng::seed_from_u64(seed).fill(data);
        cluster.connect_export(name)?.write_at(offset as u64, data)?;
    }
    Ok(())
}

fn check_volumes(cluster: &LocalCluster, suffix: &str, content: &Content) -> Result<()> {
    VOLUMES
        .iter()
        .zip(content)
        .try_for_each(|(name, content)| cluster.check_export(&format!("{name}{suffix}"), content))
}

fn check_last_round(cluster: &LocalCluster, content: &Content) -> Result<()> {
    let name = show_mirror(cluster)?["round"]["snapshot_name"].as_str().context("no round")?.to_owned();
    check_volumes(cluster, &format!("@{name}"), content)
}

fn list_snapshots(cluster: &LocalCluster) -> Result<Vec<String>> {
    let snapshots = run_json(cluster, "snapshot list data")?;
    Ok(snapshots.as_array().unwrap().iter().map(|snapshot| snapshot["name"].as_str().unwrap().into()).collect())
}

fn start_line(cluster: &LocalCluster, line: &str) -> Result<ChildGuard> {
    ChildGuard::spawn(cluster.create_tervol_command().args(line.split(' ')).stdout(Stdio::null()))
}

fn signal_process(process: &ChildGuard, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_child(process), signal)?)
}

fn wait_for_exit_code(process: &mut ChildGuard) -> Result<Option<i32>> {
    wait_until(TIMEOUT, || Ok(process.try_wait()?.context("the process is running")?.code()))
}

impl Sites {
    fn start() -> Result<Self> {
        let first = start_cluster()?;
        Ok(Self { second: first.start_second_cluster()?, first })
    }

    fn format_addition(&self, interval: &str) -> Result<String> {
        Ok(format!(
            "mirror add db wal data --interval {interval} --from {}",
            self.first.write_remote_config()?.display()
        ))
    }

    /// The mirror `db` has had one round from the first cluster to the second.
    fn start_mirrored() -> Result<(Self, Content)> {
        let sites = Self::start()?;
        let mut content = [vec![0; SIZE_BYTES], vec![0; SIZE_BYTES]];
        VOLUMES.iter().try_for_each(|name| sites.first.create_volume(name, SIZE_BYTES as u64).map(drop))?;
        write_volumes(&sites.first, &mut content, 0, SIZE_BYTES / 2)?;
        run_line(&sites.second, &sites.format_addition("1s")?)?;
        assert_error(run_line(&sites.second, "mirror promote db --force"), "no complete round");
        assert_eq!(run_json(&sites.second, "mirror run db --once")?["round"]["copied_bytes"], SIZE_BYTES);
        Ok((sites, content))
    }

    /// Returns a process whose round has written a part of the changes, and would need more than half an hour for the rest.
    fn start_partial_round(&self, content: &mut Content) -> Result<ChildGuard> {
        write_volumes(&self.first, content, 0, SIZE_BYTES)?;
        let count_written_bytes = || self.second.get_counter("gateway-1", "write_bytes");
        let previous_bytes = count_written_bytes()?;
        let process = start_line(&self.second, "mirror run db --once --max-rate 4KB")?;
        wait_until(TIMEOUT, || {
            ensure!(count_written_bytes()? > previous_bytes, "the round has written nothing");
            Ok(())
        })?;
        Ok(process)
    }

    fn close(self) -> Result<()> {
        self.second.close();
        self.first.close();
        Ok(())
    }
}

#[test]
fn copy_changes_promote_as_planned_and_fail_back() -> Result<()> {
    let (sites, mut content) = Sites::start_mirrored()?;
    let Sites { first, second } = &sites;
    check_last_round(second, &content)?;
    assert_error(second.connect_export("data").map(drop), "role=standby");
    let base = list_snapshots(second)?.remove(0);
    for line in [
        "volume attach data --gateway gateway-1 --force",
        "volume resize data --size 1GiB",
        "volume delete data --with-snapshots",
        "snapshot create data other",
        &format!("snapshot rollback data {base}"),
        &format!("snapshot delete data {base}"),
    ] {
        assert_error(run_line(second, line), "role=standby, which refuses");
    }
    assert_error(run_line(first, "volume delete data --with-snapshots"), "role=source, which refuses");
    assert_error(run_line(first, &format!("snapshot delete-group {base}")), "role=source, which refuses");
    assert_error(run_line(second, "mirror reverse db"), "has had no promotion");
    assert_eq!(show_volume(second, "data")?["mirror"], json!({"name": "db", "role": "standby"}));
    assert_eq!(run_json(second, "status")?["incomplete_volume_count"], 0);

    // A rollback, a trim and a resize of the source are changes like any other, and rounds log no events.
    run_line(first, "snapshot create-group own data wal")?;
    write_volumes(first, &mut content.clone(), SIZE_BYTES - 8192, 8192)?;
    let event_counts = run_json(second, "status")?["event_counts"].take();
    assert_eq!(run_json(second, "mirror run db --once")?["round"]["copied_bytes"], 2 * 8192);
    for kind in ["attached", "snapshot_created", "snapshot_deleted", "mirror_changed"] {
        assert_eq!(run_json(second, "status")?["event_counts"][kind], event_counts[kind], "kind={kind}");
    }
    run_line(first, "snapshot rollback-group own --purge")?;
    first.connect_export("data")?.execute_command(Command::Trim { offset: 4096, length: 2 << 20 })?;
    content[0][4096..][..2 << 20].fill(0);
    run_line(first, "volume resize wal --size 12MiB")?;
    content[1].resize(12 << 20, 0);
    run_line(second, "mirror run db --once")?;
    check_last_round(second, &content)?;
    assert_eq!([list_snapshots(first)?.len(), list_snapshots(second)?.len()], [2, 1]);

    let mut service = start_line(second, "mirror run db")?;
    let guest = first.connect_export("wal")?;
    assert_error(run_line(second, "mirror promote db"), "is attached");
    drop(guest);
    write_volumes(first, &mut content, 4096, 4096)?;
    run_line(first, "volume limits data --max-iops 50000")?;
    for _ in 0..2 {
        assert_eq!(run_json(second, "mirror promote db")?["role"], "promoted");
    }
    assert_eq!(wait_for_exit_code(&mut service)?, Some(3));
    check_volumes(second, "", &content)?;
    assert_eq!(show_volume(second, "data")?["limits"]["max_iops"], 50000);
    assert_error(first.connect_export("data").map(drop), "role=demoted");
    assert_error(run_line(first, "mirror promote db"), "pass --force");
    assert_eq!(show_mirror(first)?["is_split"], false);

    write_volumes(second, &mut content, 8192, 4096)?;
    let reversal = run_json(first, "mirror reverse db")?;
    assert_eq!((&reversal["round"]["copied_bytes"], &reversal["kept_snapshot"]), (&json!(8192), &Value::Null));
    run_line(first, "mirror promote db")?;
    check_volumes(first, "", &content)?;

    // The removal completes a move.
    run_line(first, "mirror remove db")?;
    assert_eq!(list_snapshots(first)?, ["own"]);
    assert_error(second.connect_export("data").map(drop), "incomplete");
    run_line(second, "volume delete data --with-snapshots")?;
    assert_eq!([run_json(first, "mirror status")?, run_json(second, "mirror status")?], [json!([]), json!([])]);
    sites.close()
}

#[test]
fn promote_last_complete_round_by_force_and_reverse_the_split() -> Result<()> {
    let (sites, mut promoted_content) = Sites::start_mirrored()?;
    let Sites { first, second } = &sites;
    let mut lost_content = promoted_content.clone();
    let round = sites.start_partial_round(&mut lost_content)?;
    // Its connections stay open.
    signal_process(&round, Signal::STOP)?;
    first.kill_all_nodes()?;
    let output = run_line(second, "mirror promote db --force")?;
    assert!(output.contains("the last complete round is"), "output={output}");
    check_volumes(second, "", &promoted_content)?;
    signal_process(&round, Signal::CONT)?;
    assert_eq!(wait_for_exit_code(&mut { round })?, Some(1));
    check_volumes(second, "", &promoted_content)?;
    write_volumes(second, &mut promoted_content, 0, 4096)?;

    let mut service = start_line(second, "mirror run db")?;
    first.start_all_nodes()?;
    assert_eq!(wait_for_exit_code(&mut service)?, Some(3));
    assert!(run_line(first, "status")?.contains("SPLIT"));
    assert_eq!(first.get_counter(&find_leader(first)?, "split_mirrors")?, 1);
    assert_error(run_line(second, "mirror run db --once"), "takes no further round");
    assert_error(run_line(second, &sites.format_addition("1s")?), "another mirror");
    assert_error(run_line(second, "mirror remove db"), "is split");

    run_line(first, "volume protect wal")?;
    assert_error(run_line(second, "mirror reverse db"), "is protected");
    run_line(first, "volume unprotect wal")?;
    let kept_name = run_json(second, "mirror reverse db")?["kept_snapshot"].as_str().unwrap().to_owned();
    assert_eq!(run_json(first, "mirror run db --once")?["round"]["copied_bytes"], 2 * 4096);
    assert_eq!(run_json(second, "mirror reverse db")?["kept_snapshot"], Value::Null);
    check_volumes(first, &format!("@{kept_name}"), &lost_content)?;
    assert_eq!(run_json(first, "status")?["mirrors"]["split_mirror_count"], 0);
    run_line(first, "mirror promote db")?;
    check_volumes(first, "", &promoted_content)?;
    sites.close()
}

#[test]
fn continue_after_killed_round_gateway_restart_and_failed_promotion() -> Result<()> {
    let (sites, mut content) = Sites::start_mirrored()?;
    let Sites { first, second } = &sites;
    // The next round does not copy the blocks that the killed one has written.
    run_line(first, "snapshot create-group own data wal")?;
    let mut round = sites.start_partial_round(&mut content.clone())?;
    signal_process(&round, Signal::KILL)?;
    wait_for_exit_code(&mut round)?;
    run_line(first, "snapshot rollback-group own --purge")?;
    run_line(first, "snapshot delete-group own")?;
    run_line(second, "mirror run db --once")?;
    check_last_round(second, &content)?;
    assert_eq!([list_snapshots(first)?.len(), list_snapshots(second)?.len()], [1, 1]);

    // One process outlasts the loss of its connections, and shares the rounds with another.
    write_volumes(first, &mut content, 0, SIZE_BYTES)?;
    let mut service = start_line(second, "mirror run db --max-rate 4MB")?;
    wait_for_recorded_writer(second, "data")?;
    second.restart_node("gateway-1")?;
    wait_until(TIMEOUT, || check_last_round(second, &content))?;
    let other_service = start_line(second, "mirror run db")?;
    for _ in 0..2 {
        write_volumes(first, &mut content, 0, 4096)?;
        wait_until(TIMEOUT, || check_last_round(second, &content))?;
    }
    for service in [&mut service, &mut { other_service }] {
        signal_process(service, Signal::TERM)?;
        assert_eq!(wait_for_exit_code(service)?, Some(0));
    }

    write_volumes(first, &mut content, 4096, 4096)?;
    VOLUMES.iter().try_for_each(|name| wait_until_detached(first, name))?;
    first.kill_node("gateway-1")?;
    assert_error(run_line(second, "mirror promote db"), "the source is unchanged");
    first.start_node("gateway-1")?;
    assert!(show_mirror(first)?["failure"].as_str().unwrap().contains("no gateway of the source"));
    // A promotion that is killed after this step leaves the source closed.
    let api = first.create_api_client()?;
    let demote_source = async { api.change_mirror(&api.get_mirror("db").await?, tervol_api::MirrorStep::Demote).await };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(demote_source)?;
    assert_error(first.connect_export("data").map(drop), "role=demoting");
    assert_eq!(run_json(first, "mirror promote db")?["role"], "source");
    write_volumes(first, &mut content, 8192, 4096)?;
    run_line(second, "mirror promote db")?;
    check_volumes(second, "", &content)?;
    sites.close()
}

#[test]
fn promote_no_later_generation_after_a_pause() -> Result<()> {
    let (sites, _) = Sites::start_mirrored()?;
    let Sites { first, second } = &sites;
    // Without replicas, the promotion waits for the rollback of a failed round.
    first.kill_node("gateway-1")?;
    assert_error(run_line(second, "mirror run db --once"), "no gateway of the source");
    first.start_node("gateway-1")?;
    let servers = second.list_node_names("server")?;
    servers.iter().try_for_each(|name| second.pause_node(name))?;
    let mut promotion = start_line(second, "mirror promote db --force")?;
    wait_until(TIMEOUT, || (show_mirror(second)?["role"] == "promoting").then_some(()).context("it has not started"))?;
    signal_process(&promotion, Signal::STOP)?;
    servers.iter().try_for_each(|name| second.resume_node(name))?;
    for (cluster, line) in [(second, "promote"), (second, "reverse"), (first, "promote"), (first, "reverse")] {
        wait_until(TIMEOUT, || run_line(cluster, &format!("mirror {line} db")))?;
    }
    signal_process(&promotion, Signal::CONT)?;
    assert_eq!(wait_for_exit_code(&mut promotion)?, Some(1));
    assert_eq!([show_mirror(first)?["role"].take(), show_mirror(second)?["role"].take()], ["source", "standby"]);
    sites.close()
}

fn recover_controllers(cluster: &LocalCluster, has_directory: bool) -> Result<()> {
    let leader = find_leader(cluster)?;
    let names = cluster.list_node_names("controller")?;
    names.iter().try_for_each(|name| cluster.kill_node(name))?;
    let directory = cluster.get_scratch_directory().join("kept-controller");
    let mut line = "recovery start --server-count 3".to_owned();
    if has_directory {
        let source = cluster.get_node(&leader)?.data_directory;
        tervol_harness::process::run_command(std::process::Command::new("cp").arg("-a").arg(source).arg(&directory))?;
        line += &format!(" --from-directory {}", directory.display());
    }
    names.iter().try_for_each(|name| cluster.wipe_node(name))?;
    names.iter().try_for_each(|name| cluster.start_node(name))?;
    wait_until(TIMEOUT, || {
        let status = run_json(cluster, "recovery status")?;
        ensure!(status["connected_server_count"] == 3, "status={status}");
        Ok(())
    })?;
    for line in [&line, "grant add gateway-1 *", "recovery admit gateway-1", "recovery finish"] {
        run_line(cluster, line)?;
    }
    Ok(())
}

#[test]
fn keep_standby_closed_through_controller_recoveries() -> Result<()> {
    let (sites, mut content) = Sites::start_mirrored()?;
    let Sites { first, second } = &sites;
    recover_controllers(second, true)?;
    assert_error(second.connect_export("data").map(drop), "role=standby");
    write_volumes(first, &mut content, 0, 4096)?;
    assert_eq!(run_json(second, "mirror run db --once")?["round"]["copied_bytes"], 2 * 4096);

    let lost_content = content.clone();
    // The full copy also removes what the source has trimmed.
    first.connect_export("data")?.execute_command(Command::Trim { offset: 0, length: 2 << 20 })?;
    content[0][..2 << 20].fill(0);
    recover_controllers(first, false)?;
    assert_error(run_line(second, "mirror run db --once"), "repeat `tervol mirror add`");
    run_line(second, &sites.format_addition("2s")?)?;
    run_line(second, "mirror run db --once")?;
    check_last_round(second, &content)?;
    let kept_name = list_snapshots(second)?.remove(0);
    assert!(kept_name.starts_with("before-full-copy-"), "kept_name={kept_name}");
    check_volumes(second, &format!("@{kept_name}"), &lost_content)?;

    recover_controllers(second, false)?;
    assert_error(run_line(second, "mirror promote db --force"), "does not exist");
    assert_error(second.connect_export("data").map(drop), "incomplete");
    sites.close()
}

#[test]
fn apply_roles_tenants_and_quotas_to_mirrors() -> Result<()> {
    let sites = Sites::start()?;
    let Sites { first, second } = &sites;
    run_line(second, "tenant set team --max-provisioned 3MiB")?;
    for name in ["team.a", "team.b", "foreign"] {
        run_line(first, &format!("volume create {name} --size 2MiB"))?;
    }
    issue_credentials(second, "team.member", Role::Tenant)?;
    issue_credentials(second, "viewer", Role::ReadOnly)?;
    let run_as = |name, line: &str| run_with_credentials(second, &locate_credentials(second, name), line);
    let from = format!("--from {}", first.write_remote_config()?.display());
    run_line(second, &format!("mirror add other foreign {from}"))?;
    assert_error(run_line(second, &format!("mirror add third foreign {from}")), "belongs to mirror \"other\"");
    assert_error(run_as("team.member", "mirror remove other --force"), "can use only");
    assert_error(run_as("team.member", &format!("mirror add team.db foreign {from}")), "must too");
    // A refused addition leaves nothing.
    assert_error(run_as("team.member", &format!("mirror add team.db team.a team.b {from}")), "its quota is");
    for _ in 0..2 {
        run_as("team.member", &format!("mirror add team.db team.b {from}"))?;
    }
    run_as("team.member", "mirror run team.db --once")?;
    // The snapshot of a failed round fills the source's quota.
    run_line(first, "tenant set team --max-snapshots 2")?;
    run_line(second, "tenant set team --max-snapshots 1")?;
    assert_error(run_as("team.member", "mirror run team.db --once"), "its quota is 1");
    run_line(second, "tenant set team --max-snapshots 2")?;
    run_as("team.member", "mirror run team.db --once")?;
    for line in ["mirror promote team.db", "mirror remove team.db", "mirror reverse team.db"] {
        assert_error(run_as("viewer", line), "does not permit");
    }
    assert_eq!(run_json(first, "mirror status team.db")?[0]["role"], "source");
    run_line(first, "volume resize team.b --size 4MiB")?;
    assert_error(run_as("team.member", "mirror run team.db --once"), "its quota is");
    assert_eq!(run_json(first, "snapshot list team.b")?.as_array().unwrap().len(), 1);
    let count_mirrors =
        |name| anyhow::Ok(serde_json::from_str::<Vec<Value>>(&run_as(name, "mirror status --json")?)?.len());
    assert_eq!([count_mirrors("team.member")?, count_mirrors("viewer")?], [1, 2]);
    assert_error(run_as("viewer", "mirror promote team.db --force"), "does not permit");
    run_as("team.member", "mirror promote team.db --force")?;
    assert_eq!(run_json(first, "status")?["mirrors"]["split_mirrors"], json!(["team.db"]));
    sites.close()
}

#[test]
fn refuse_mirrors_before_the_finalization() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let environment = version_override.build_environment();
    let first = LocalCluster::start(ClusterOptions { environment, server_count: 3, ..Default::default() })?;
    first.kill_all_nodes()?;
    version_override.set_version(None)?;
    first.start_all_nodes()?;
    let sites = Sites { second: first.start_second_cluster()?, first };
    VOLUMES.iter().try_for_each(|name| wait_until(TIMEOUT, || sites.first.create_volume(name, MIB).map(drop)))?;
    assert_error(run_line(&sites.first, "mirror status"), "upgrade finalize");
    assert_error(run_line(&sites.second, &sites.format_addition("1s")?), "upgrade finalize");
    wait_until(TIMEOUT, || run_line(&sites.first, "upgrade finalize"))?;
    run_line(&sites.second, &sites.format_addition("1s")?)?;
    sites.close()
}
