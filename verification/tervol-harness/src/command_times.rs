//! Times each command against a real cluster, as the number of volumes grows.

use std::time::Instant;

use anyhow::{Context, Result};

use crate::cluster::STEP_TIMEOUT;

use crate::process::{map_in_parallel, run_command};
use crate::status::{Health, Role};
use crate::{ClusterOptions, LocalCluster, wait_until};

const CREATION_CONCURRENCY: usize = 16;
const SUBJECT_BYTES: u64 = 16 << 20;

/// One round runs these in order, and must leave the cluster as it was. Each is a figure name and its arguments.
/// The volume `subject` is full, and `{backup}` is the server of one of its backups.
const COMMANDS: &[(&str, &str)] = &[
    ("completions", "completions bash"),
    ("status", "status"),
    ("status_json", "status --json"),
    ("events", "events"),
    ("events_of_volume", "events --volume subject"),
    ("events_all", "events --limit 10000 --json"),
    ("volume_list", "volume list"),
    ("volume_list_json", "volume list --json"),
    ("volume_show", "volume show subject"),
    ("volume_uri", "volume uri subject"),
    ("volume_verify", "volume verify subject"),
    ("volume_set_primary", "volume set-primary subject {backup}"),
    ("volume_export", "volume export subject image.raw"),
    ("volume_import", "volume import imported image.raw"),
    ("snapshot_create", "snapshot create imported first"),
    ("snapshot_list", "snapshot list imported"),
    ("snapshot_uri", "snapshot uri imported first"),
    ("volume_clone", "volume clone imported first clone"),
    ("volume_delete_clone", "volume delete clone"),
    ("snapshot_rollback", "snapshot rollback imported first"),
    ("snapshot_delete", "snapshot delete imported first"),
    ("volume_resize", "volume resize imported --size 1GiB"),
    ("volume_limits", "volume limits imported --max-iops 100"),
    ("volume_attach", "volume attach imported --gateway gateway-1"),
    ("volume_handoff", "volume handoff imported --to gateway-2"),
    ("volume_detach", "volume detach imported"),
    ("volume_delete", "volume delete imported"),
    ("volume_create", "volume create empty --size 1GiB"),
    ("volume_delete_empty", "volume delete empty"),
    ("server_list", "server list"),
    ("server_show", "server show {backup}"),
    ("server_cordon", "server cordon {backup}"),
    ("server_activate", "server activate {backup}"),
    ("rebuild_limits", "rebuild limits"),
    ("grant_add", "grant add spare subject"),
    ("grant_list", "grant list"),
    ("grant_remove", "grant remove spare subject"),
    ("credentials_list_revoked", "credentials list-revoked"),
];

/// Their work grows with the replicas of a server, so they run once.
const BULK_COMMANDS: &[(&str, &str)] = &[
    ("server_maintenance", "server maintenance {backup}"),
    ("server_drain", "server drain {backup}"),
    ("server_remove", "server remove {backup}"),
    ("server_activate_drained", "server activate {backup}"),
    ("rebalance", "rebalance"),
    ("cluster_down", "cluster down --directory cluster"),
    ("cluster_up", "cluster up --directory cluster"),
];

#[derive(clap::Args)]
pub struct CommandTimesArguments {
    /// Each count gets a new cluster
    #[arg(long, value_delimiter = ',', default_value = "10,10000")]
    volumes: Vec<usize>,
    #[arg(long, default_value_t = 16)]
    servers: usize,
    /// The median over this many runs is printed
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Omit drain, rebalance and the other commands that move replicas or restart nodes
    #[arg(long)]
    skip_bulk: bool,
}

pub fn run_benchmark(arguments: &CommandTimesArguments) -> Result<()> {
    arguments.volumes.iter().try_for_each(|volume_count| measure_cluster(arguments, *volume_count))
}

fn measure_cluster(arguments: &CommandTimesArguments, volume_count: usize) -> Result<()> {
    let print_figure = |name: &str, milliseconds: f64| println!("{name}_{volume_count}_ms: {milliseconds:.0}");
    let extra_arguments = ["--wal-size", "64MiB", "--gateways", "2"].map(String::from).into();
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: arguments.servers,
        extra_arguments,
        ..ClusterOptions::default()
    })?;
    cluster.create_volume("subject", SUBJECT_BYTES)?.fill()?;
    map_in_parallel(&Vec::from_iter(1..=CREATION_CONCURRENCY), |first_index| {
        (*first_index..volume_count).step_by(CREATION_CONCURRENCY).try_for_each(|index| {
            cluster.run_tervol(&["volume", "create", &format!("volume-{index}"), "--size", "1GiB"]).map(drop)
        })
    })?;
    let measure_round = |_| {
        let backup = prepare_round(&cluster)?;
        COMMANDS.iter().map(|(_, command)| measure_command(&cluster, command, &backup)).collect()
    };
    let rounds: Vec<Vec<f64>> = (0..arguments.rounds).map(measure_round).collect::<Result<_>>()?;
    for (index, (name, _)) in COMMANDS.iter().enumerate() {
        let mut times: Vec<_> = rounds.iter().map(|round| round[index]).collect();
        times.sort_by(f64::total_cmp);
        print_figure(name, times[times.len() / 2]);
    }
    if !arguments.skip_bulk {
        let backup = prepare_round(&cluster)?;
        for (name, command) in BULK_COMMANDS {
            print_figure(name, measure_command(&cluster, command, &backup)?);
        }
    }
    cluster.close();
    Ok(())
}

/// Returns the server that replaces `{backup}`.
fn prepare_round(cluster: &LocalCluster) -> Result<String> {
    let backup = wait_until(STEP_TIMEOUT, || {
        let status = cluster.get_volume_status("subject")?;
        Role::Backup.find_server(&status).filter(|_| status.health == Health::Healthy).context("subject is not healthy")
    })?;
    let image_path = cluster.get_scratch_directory().join("image.raw");
    if image_path.exists() {
        std::fs::remove_file(image_path)?;
    }
    Ok(backup)
}

/// Returns milliseconds, including the start of the process.
fn measure_command(cluster: &LocalCluster, arguments: &str, backup: &str) -> Result<f64> {
    let mut command = cluster.create_tervol_command();
    command.args(arguments.replace("{backup}", backup).split(' ')).current_dir(cluster.get_scratch_directory());
    let start_time = Instant::now();
    run_command(&mut command).map(|_| start_time.elapsed().as_secs_f64() * 1e3)
}
