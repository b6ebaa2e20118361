//! `tervol volume limits`

use anyhow::Result;
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use tervol_protocol::IoLimits;

use super::Client;
use super::rebuild::{Limit, parse_rate};
use crate::output::{Format, format_bytes};

#[derive(clap::Args)]
pub struct LimitsCommand {
    name: String,
    /// Requests per second, or "unlimited"
    #[arg(long, value_name = "COUNT")]
    max_iops: Option<Limit<u64>>,
    /// Bytes read and written per second, such as 100MB, or "unlimited"
    #[arg(long, value_name = "BYTES", value_parser = parse_rate)]
    max_rate: Option<Limit<ByteSize>>,
    /// Whether the volume yields to its neighbors while it saturates its servers
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    fair_sharing: Option<bool>,
    #[command(flatten)]
    format: Format,
}

impl LimitsCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let current = client.api.get_volume(&self.name).await?.limits;
        let limits = IoLimits {
            is_sharing_disabled: self.fair_sharing.map_or(current.is_sharing_disabled, |is_enabled| !is_enabled),
            max_iops: self.max_iops.map_or(current.max_iops, |limit| limit.0),
            max_bytes_per_second: self
                .max_rate
                .map_or(current.max_bytes_per_second, |limit| limit.0.map(|rate| rate.0)),
        };
        if limits != current {
            client.api.set_volume_limits(&self.name, limits).await?;
        }
        self.format.print_value(&limits, format_limits)
    }
}

pub fn format_limits(limits: &IoLimits) -> String {
    let iops = limits.max_iops.map_or("unlimited".into(), |iops| iops.to_string());
    let rate = limits.max_bytes_per_second.map_or("unlimited".into(), |rate| format!("{}/s", format_bytes(rate)));
    let sharing = if limits.is_sharing_disabled { "off" } else { "on" };
    format!("IOPS limit:\t{iops}\nRate limit:\t{rate}\nFair sharing:\t{sharing}")
}
