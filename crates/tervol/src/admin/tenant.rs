//! `tervol tenant`

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use serde_json::json;
use tervol_api::TenantStatus;
use tervol_protocol::PoolName;

use super::Client;
use super::rebuild::{Limit, collect_changes};
use crate::output::{Format, format_bytes, format_table, print_line};

#[derive(clap::Subcommand)]
pub enum TenantCommand {
    /// Create a tenant, which owns the volumes NAME.*, or change its quotas
    Set {
        name: String,
        /// The most that the sizes of its volumes may add up to, such as 2TiB
        #[arg(long, value_name = "BYTES|unlimited")]
        max_provisioned: Option<Limit<ByteSize>>,
        /// The same for its volumes in one pool, such as nvme=500GiB. 0 bars it from that pool. May be repeated
        #[arg(long, value_name = "POOL=BYTES|unlimited", value_parser = parse_pool_limit)]
        max_provisioned_in: Vec<(PoolName, Option<u64>)>,
        /// The most volumes, including deleted ones that are retained
        #[arg(long, value_name = "N|unlimited")]
        max_volumes: Option<Limit<u64>>,
        /// The most snapshots of all its volumes
        #[arg(long, value_name = "N|unlimited")]
        max_snapshots: Option<Limit<u64>>,
    },
    /// End a tenant's access to the API. Its volumes and their attachments remain
    Remove { name: String },
    /// List the tenants with their usage and quotas
    List(Format),
}

impl TenantCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        match self {
            Self::Set { name, max_provisioned, max_provisioned_in, max_volumes, max_snapshots } => {
                let pool_limits = Some(BTreeMap::from_iter(max_provisioned_in)).filter(|limits| !limits.is_empty());
                let changes = collect_changes([
                    ("max_provisioned_bytes", max_provisioned.map(|limit| json!(limit.0.map(|size| size.0)))),
                    ("max_provisioned_bytes_by_pool", pool_limits.map(|limits| json!(limits))),
                    ("max_volume_count", max_volumes.map(|limit| json!(limit.0))),
                    ("max_snapshot_count", max_snapshots.map(|limit| json!(limit.0))),
                ]);
                client.api.set_tenant(&name, changes).await?;
                print_line(format_args!("Tenant {name} owns the volumes {name}.*"))
            }
            Self::Remove { name } => {
                client.api.remove_tenant(&name).await?;
                print_line(format_args!("Removed tenant {name}"))
            }
            Self::List(format) => format.print_value(&client.api.list_tenants().await?, |tenants| {
                format_table("TENANT\tPROVISIONED\tVOLUMES\tSNAPSHOTS\tPOOLS", tenants.iter().map(format_tenant))
            }),
        }
    }
}

fn parse_pool_limit(text: &str) -> Result<(PoolName, Option<u64>)> {
    let (pool, limit) = text.split_once('=').context("expected POOL=BYTES or POOL=unlimited")?;
    let limit = limit.parse::<Limit<ByteSize>>().map_err(|error| anyhow!("{error}"))?;
    Ok((pool.parse()?, limit.0.map(|size| size.0)))
}

fn format_tenant(TenantStatus { name, quota, usage, provisioned_bytes_by_pool }: &TenantStatus) -> String {
    let mut pools = provisioned_bytes_by_pool.clone();
    quota.max_provisioned_bytes_by_pool.keys().for_each(|pool| _ = pools.entry(pool.clone()).or_default());
    let pools = pools.iter().map(|(pool, provisioned_bytes)| {
        let limit = Limit(quota.max_provisioned_bytes_by_pool.get(pool).copied().map(format_bytes));
        format!("{pool}: {} of {limit}", format_bytes(*provisioned_bytes))
    });
    format!(
        "{name}\t{} of {}\t{} of {}\t{} of {}\t{}",
        format_bytes(usage.provisioned_bytes),
        Limit(quota.max_provisioned_bytes.map(format_bytes)),
        usage.volume_count,
        Limit(quota.max_volume_count),
        usage.snapshot_count,
        Limit(quota.max_snapshot_count),
        Vec::from_iter(pools).join(", "),
    )
}
