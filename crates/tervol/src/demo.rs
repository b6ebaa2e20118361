//! `tervol demo`: a failover and a rebuild under write load, on a temporary cluster.

mod guest;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use rustix::process::Signal;
use tervol_api::Health;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use self::guest::Guest;
use crate::admin::{Client, format_rebuild, verify_volume};
use crate::local::{LocalCluster, Settings};
use crate::output::{Format, format_bytes, print_line};
use crate::process::Lifetime;
use crate::signals::watch_termination;

const VOLUME_NAME: &str = "demo";
const VOLUME_BYTES: u64 = 256 << 20;
const WAL_BYTES: u64 = 64 << 20;
const REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
const LOAD_DURATION_BEFORE_KILL: Duration = Duration::from_secs(1);
const REBUILD_TIMEOUT: Duration = Duration::from_secs(600);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);

pub async fn run_demo() -> Result<()> {
    let termination = watch_termination()?;
    let directory = tempfile::Builder::new().prefix("tervol-demo-").tempdir()?;
    let settings =
        Settings { replacement_delay: Some(REPLACEMENT_DELAY), wal_bytes: Some(WAL_BYTES), ..Settings::default() };
    let mut cluster = LocalCluster::configure(directory.path(), settings)?;
    let result = tokio::select! {
        result = run_scenario(&mut cluster) => result,
        () = termination => Err(anyhow!("interrupted")),
    };
    let cleanup_result = cluster.stop_all_nodes().await.and_then(|()| Ok(directory.close()?));
    result.and(cleanup_result)?;
    print_line("The demo passed. The cluster is stopped and its data is deleted.")
}

async fn run_scenario(cluster: &mut LocalCluster) -> Result<()> {
    print_line(format_args!(
        "Starting 3 controllers, 4 servers and a gateway in {}",
        cluster.state.directory.display()
    ))?;
    cluster.start_all_nodes(Lifetime::UntilParentExits).await?;
    let client = cluster.create_client()?;

    print_line(format_args!("Creating a {} volume and filling it through NBD", format_bytes(VOLUME_BYTES)))?;
    client.api.create_volume(VOLUME_NAME, VOLUME_BYTES).await?;
    let uri = client.format_volume_uri(VOLUME_NAME, None)?;
    let mut guest = spawn_blocking(move || Guest::fill_volume(&uri)).await??;

    let is_stopped = Arc::new(AtomicBool::new(false));
    let mut load = spawn_blocking({
        let is_stopped = is_stopped.clone();
        move || guest.write_until_stopped(&is_stopped).map(|()| guest)
    });
    let rebuilt_server = tokio::select! {
        result = timeout(REBUILD_TIMEOUT, replace_primary(cluster, &client)) => result.context("the rebuild did not end")??,
        result = &mut load => bail!("a guest write failed: {:#}", result?.err().context("the load ended early")?),
    };
    is_stopped.store(true, Ordering::Relaxed);
    let mut guest = load.await?.context("a guest write failed")?;
    let Guest { write_count, longest_write, .. } = guest;
    print_line(format_args!(
        "The guest made {write_count} writes without an error; the longest took {longest_write:.0?}"
    ))?;

    print_line(format_args!("Making {rebuilt_server} the primary and reading the volume from it"))?;
    client.api.set_primary(VOLUME_NAME, &rebuilt_server).await?;
    let block_count = spawn_blocking(move || guest.verify_blocks()).await??;
    print_line(format_args!("All {block_count} blocks hold their last acknowledged write"))?;
    verify_volume(&client, VOLUME_NAME, Format::default()).await
}

/// Kills the primary, prints the volume's status until it is healthy again, and returns the new replica's server.
async fn replace_primary(cluster: &LocalCluster, client: &Client) -> Result<String> {
    sleep(LOAD_DURATION_BEFORE_KILL).await;
    let original = client.api.get_volume(VOLUME_NAME).await?;
    let primary = cluster.state.nodes.iter().find(|node| Some(&node.name) == original.primary.as_ref());
    let primary = primary.context("the volume has no primary")?;
    print_line(format_args!("Killing the primary, {}, during random 4 KiB writes", primary.name))?;
    primary.find_running_process().context("the primary has already exited")?.send_signal(Signal::KILL)?;
    let start = Instant::now();
    let mut previous_text = String::new();
    loop {
        sleep(STATUS_INTERVAL).await;
        let volume = client.api.get_volume(VOLUME_NAME).await?;
        let mut text = format!("{}, primary {}", volume.health, volume.primary.as_deref().unwrap_or("in election"));
        text.extend(volume.rebuilds.iter().map(|rebuild| format!(", {}", format_rebuild(rebuild))));
        if text != previous_text {
            print_line(format_args!("{:>6.1} s  {text}", start.elapsed().as_secs_f64()))?;
            previous_text = text;
        }
        let mut servers = volume.replicas.into_iter().map(|replica| replica.server);
        let new_server = servers.find(|server| original.replicas.iter().all(|replica| replica.server != *server));
        if let (Health::Healthy, Some(server)) = (volume.health, new_server) {
            return Ok(server);
        }
    }
}
