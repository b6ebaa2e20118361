//! `tervol volume limits`

use anyhow::Result;
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use serde_json::json;
use tervol_protocol::IoLimits;

use super::Client;
use super::rebuild::{Limit, collect_changes, parse_rate};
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
        let changes = collect_changes([
            ("is_sharing_disabled", self.fair_sharing.map(|is_enabled| json!(!is_enabled))),
            ("max_iops", self.max_iops.map(|limit| json!(limit.0))),
            ("max_bytes_per_second", self.max_rate.map(|limit| json!(limit.0.map(|rate| rate.0)))),
        ]);
        let volume = match changes.is_empty() {
            true => client.api.get_volume(&self.name).await?,
            false => client.api.set_volume_limits(&self.name, changes).await?,
        };
        self.format.print_value(&volume.limits, format_limits)
    }
}

pub fn format_limits(limits: &IoLimits) -> String {
    let iops = limits.max_iops.map_or("unlimited".into(), |iops| iops.to_string());
    let rate = limits.max_bytes_per_second.map_or("unlimited".into(), |rate| format!("{}/s", format_bytes(rate)));
    let sharing = if limits.is_sharing_disabled { "off" } else { "on" };
    format!("IOPS limit:\t{iops}\nRate limit:\t{rate}\nFair sharing:\t{sharing}")
}
