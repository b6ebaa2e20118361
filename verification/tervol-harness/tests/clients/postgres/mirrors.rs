//! PostgreSQL on two mirrored volumes, which move between two clusters under random faults.
//!
//! `TERVOL_MIRROR_PROMOTIONS` and `TERVOL_MIRROR_SEED` select a longer or another run.

use std::net::Ipv4Addr;
use std::process::Stdio;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tervol_harness::ClusterOptions;

use super::*;

const VOLUMES: [&str; 2] = ["data", "wal"];
const FAULTS_PER_PROMOTION: usize = 3;

fn read_setting(name: &str, default: u64) -> Result<u64> {
    std::env::var(name).map_or(Ok(default), |text| Ok(text.parse()?))
}

fn run_json(cluster: &LocalCluster, line: &str) -> Result<Value> {
    let arguments = Vec::from_iter(line.split(' ').chain(["--json"]));
    Ok(serde_json::from_str(&cluster.run_tervol(&arguments)?)?)
}

fn start_mirror(standby: &LocalCluster) -> Result<ChildGuard> {
    ChildGuard::spawn(standby.create_tervol_command().args(["mirror", "run", "db"]).stdout(Stdio::null()))
}

/// Returns once a round that has started after the call is complete.
fn wait_for_new_round(standby: &LocalCluster) -> Result<()> {
    let read_number = || anyhow::Ok(run_json(standby, "mirror status db")?[0]["round"]["number"].as_u64().unwrap_or(0));
    let first_number = wait_until(TIMEOUT, read_number)?;
    wait_until(TIMEOUT, || (read_number()? >= first_number + 2).then_some(()).context("no round has ended"))
}

/// The gateway keeps running, because `nbdfuse` does not reconnect.
fn kill_servers_and_controllers(cluster: &LocalCluster) -> Result<()> {
    let nodes = cluster.list_nodes()?;
    nodes.iter().filter(|node| node.role != "gateway").try_for_each(|node| cluster.kill_node(&node.name))
}

fn inject_fault(
    source: &LocalCluster,
    standby: &LocalCluster,
    mirror: &mut ChildGuard,
    rng: &mut SmallRng,
) -> Result<()> {
    let duration = Duration::from_millis(rng.random_range(0..2000));
    let kind = rng.random_range(0..4);
    println!("fault={} duration={duration:?}", ["process", "link", "standby", "source"][kind]);
    match kind {
        0 => {
            mirror.kill()?;
            *mirror = start_mirror(standby)?;
        }
        1 => {
            // The commands connect from this address.
            let source_ips = Vec::from_iter(source.list_nodes()?.iter().map(|node| node.ip));
            source.get_network().drop_packets(&[Ipv4Addr::LOCALHOST], &source_ips, 0)?;
        }
        2 => standby.kill_all_nodes()?,
        _ => kill_servers_and_controllers(source)?,
    }
    std::thread::sleep(duration);
    source.heal_partitions()?;
    [source, standby].into_iter().try_for_each(LocalCluster::start_all_nodes)?;
    std::thread::sleep(Duration::from_millis(rng.random_range(0..3000)));
    Ok(())
}

#[test]
fn pass_checks_on_every_promoted_copy() -> Result<()> {
    let mut rng = SmallRng::seed_from_u64(read_setting("TERVOL_MIRROR_SEED", 1)?);
    let first = LocalCluster::start(ClusterOptions { server_count: 3, ..Default::default() })?;
    let second = first.start_second_cluster()?;
    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, Permissions::from_mode(0o777))?;
    let wal_directory = directory.path().join("wal");
    fs::create_dir(&wal_directory)?;
    let attach_volumes = |cluster: &LocalCluster| -> Result<Vec<_>> {
        let attach_volume =
            |(name, path)| MountedVolume::attach(cluster.run_tervol(&["volume", "uri", name])?.trim(), path);
        VOLUMES.into_iter().zip([directory.path(), &wal_directory]).map(attach_volume).collect()
    };
    VOLUMES.iter().try_for_each(|name| first.create_volume(name, 512 << 20).map(drop))?;
    let mut volumes = attach_volumes(&first)?;
    volumes.iter().try_for_each(|volume| volume.create_file_system().and_then(|()| volume.mount()))?;
    let program_directory = run_command(Command::new("pg_config").arg("--bindir"))?.trim().into();
    let database = Database { directory: directory.path().to_owned(), program_directory };
    let wal_option = format!("--waldir={}/mount/wal", wal_directory.display());
    database.run_program("initdb", &["--data-checksums", "--wal-segsize=2", "--no-sync", &wal_option])?;
    volumes.iter().try_for_each(|volume| volume.run_tool(&["sync", "--file-system", "mount"]).map(drop))?;
    database.start_server()?;
    database.run_program("pgbench", &["--initialize", "--scale=1"])?;
    run_json(
        &second,
        &format!("mirror add db data wal --interval 1s --from {}", first.write_remote_config()?.display()),
    )?;

    let (mut source, mut standby) = (&first, &second);
    for index in 0..read_setting("TERVOL_MIRROR_PROMOTIONS", 2)? {
        let mut pgbench =
            ChildGuard::spawn(&mut database.create_command("pgbench", &["--no-vacuum", "--client=4", "--time=3600"]))?;
        let min_count = database.count_transactions()? + TRANSACTIONS_PER_STEP;
        wait_until(TIMEOUT, || {
            (database.count_transactions()? >= min_count).then_some(()).context("pgbench is stalled")
        })?;
        let mut mirror = start_mirror(standby)?;
        wait_for_new_round(standby)?;
        (0..FAULTS_PER_PROMOTION).try_for_each(|_| inject_fault(source, standby, &mut mirror, &mut rng))?;

        let is_forced = index % 4 != 1;
        let mut lag_seconds = Value::Null;
        if is_forced {
            // The source fails during a round. Its guest continues after the promotion.
            wait_until(TIMEOUT, || {
                let is_open = run_json(standby, "mirror status db")?[0]["open_round_idle_seconds"].is_number();
                is_open.then_some(()).context("no round is open")
            })?;
            kill_servers_and_controllers(source)?;
            lag_seconds = wait_until(TIMEOUT, || run_json(standby, "mirror promote db --force"))?["lag_seconds"].take();
            source.start_all_nodes()?;
        }
        pgbench.check_running()?;
        kill_process(Pid::from_child(&pgbench), Signal::ALARM)?;
        pgbench.wait_for_success(TIMEOUT)?;
        let max_count = database.count_transactions()?;
        database.stop_server("immediate")?;
        volumes.into_iter().try_for_each(MountedVolume::detach)?;
        wait_until(TIMEOUT, || run_json(standby, "mirror promote db"))?;

        volumes = attach_volumes(standby)?;
        volumes.iter().try_for_each(MountedVolume::mount)?;
        // Another process of that user may have the recorded PID by now.
        _ = fs::remove_file(directory.path().join("mount/data/postmaster.pid"));
        database.start_server()?;
        let count = database.count_transactions()?;
        println!(
            "promotion={index} is_forced={is_forced} lag_seconds={lag_seconds} count={count} source_count={max_count}"
        );
        let expected_counts = if is_forced { min_count..=max_count } else { max_count..=max_count };
        ensure!(expected_counts.contains(&count), "count={count} expected_counts={expected_counts:?}");
        assert_eq!(database.query_number(BALANCE_QUERY)?, 1);
        database.run_program("pg_amcheck", &["--install-missing", "--heapallindexed", "--parent-check"])?;
        database.stop_server("fast")?;
        database.run_program("pg_checksums", &["--check"])?;
        database.start_server()?;

        wait_until(TIMEOUT, || run_json(standby, "mirror reverse db"))?;
        (source, standby) = (standby, source);
    }
    database.stop_server("fast")?;
    volumes.into_iter().try_for_each(MountedVolume::detach)?;
    second.close();
    first.close();
    Ok(())
}
