//! `tervol pool`, `tervol volume set-pool`, and the `--pool` of the commands that create volumes.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tervol_api::PoolStatus;
use tervol_protocol::PoolName;

use super::Client;
use crate::output::{Format, create_spinner, format_bytes, format_table};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The leader repeats a placement that has failed, and a target may only be restarting.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
const TABLE_HEADER: &str = "POOL\tZONES\tSERVERS\tUSED\tFREE\tPROVISIONED\tREPLICAS\tARRIVING";

#[derive(clap::Args)]
pub struct PoolArgument {
    /// The pool whose servers store a new volume
    #[arg(long, value_name = "NAME", default_value_t)]
    pub pool: PoolName,
}

#[derive(clap::Subcommand)]
pub enum PoolCommand {
    /// List the pools with their zones and space
    List(Format),
}

impl PoolCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self::List(format) = self;
        let pools = client.api.get_status().await?.space.pools;
        format.print_value(&pools, |pools| format_table(TABLE_HEADER, pools.iter().map(format_row)))
    }
}

fn format_row(pool: &PoolStatus) -> String {
    let PoolStatus { name, server_count, online_server_count, replica_count, arriving_volume_count, .. } = pool;
    let zones = Vec::from_iter(pool.zones.iter().map(|zone| zone.as_str())).join(",");
    let sizes = [pool.used_bytes, pool.free_bytes, pool.provisioned_bytes].map(format_bytes).join("\t");
    format!(
        "{name}\t{zones}\t{online_server_count} of {server_count}\t{sizes}\t{replica_count}\t{arriving_volume_count}"
    )
}

/// Returns the lines of `tervol status`. The space of a sole pool is that of the cluster.
pub fn format_status_lines(pools: &[PoolStatus]) -> Vec<String> {
    let mut lines = Vec::new();
    for pool @ PoolStatus { name, arriving_volume_count, shared_zone_volume_count, .. } in pools {
        if pools.len() > 1 {
            let [used, free] = [pool.used_bytes, pool.free_bytes].map(format_bytes);
            lines.push(format!(
                "Pool:\t{name}: {used} used, {free} free, arriving_volume_count={arriving_volume_count}"
            ));
        }
        if *shared_zone_volume_count > 0 {
            lines.push(format!(
                "Zones:\tin pool {name}, volume_count={shared_zone_volume_count} have two replicas in one zone"
            ));
        }
    }
    lines
}

#[derive(clap::Args)]
pub struct SetPoolCommand {
    name: String,
    pool: PoolName,
    /// Return once the move has started
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    format: Format,
}

impl SetPoolCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self { name, pool, no_wait, format } = self;
        let spinner = create_spinner(format!("Moving {name} to pool {pool}"));
        let mut volume = client.api.set_pool(&name, &pool).await?;
        let volume_id = volume.volume_id;
        let mut unblocked_at = Instant::now();
        loop {
            ensure!(volume.volume_id == volume_id, "volume {name:?} was deleted during its move");
            ensure!(
                volume.pool == pool,
                "another command has since assigned volume {name:?} to pool {:?}",
                volume.pool
            );
            if no_wait || volume.servers_outside_pool.is_empty() {
                break;
            }
            match &volume.placement_error {
                None => unblocked_at = Instant::now(),
                Some(error) if unblocked_at.elapsed() >= PLACEMENT_TIMEOUT => bail!(
                    "the move of volume {name:?} to pool {pool:?} is blocked, and continues once a server qualifies: {error}"
                ),
                Some(_) => {}
            }
            let servers = volume.servers_outside_pool.join(", ");
            spinner
                .set_message(format!("Moving {name} to pool {pool}: it is {}, and still on {servers}", volume.health));
            tokio::time::sleep(POLL_INTERVAL).await;
            volume = client.api.get_volume(&name).await?;
        }
        drop(spinner);
        format.print_value(&volume, |volume| match volume.servers_outside_pool.is_empty() {
            true => format!("{name} is in pool {pool}"),
            false => format!("{name} is moving to pool {pool}"),
        })
    }
}
