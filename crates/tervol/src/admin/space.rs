//! `tervol space`

use anyhow::Result;
use tervol_api::SpaceLimits;

use super::Client;
use super::rebuild::Limit;
use crate::output::Format;

#[derive(clap::Subcommand)]
pub enum SpaceCommand {
    /// Show the limit on over-commit, after changing it if one is given
    Limits {
        /// The most that the sizes of a server's volumes may add up to, in percent of its capacity
        #[arg(long, value_name = "N|unlimited")]
        max_provisioned_percent: Option<Limit<u32>>,
        #[command(flatten)]
        format: Format,
    },
}

impl SpaceCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self::Limits { max_provisioned_percent, format } = self;
        if let Some(Limit(max_provisioned_percent)) = max_provisioned_percent {
            client.api.set_space_limits(SpaceLimits { max_provisioned_percent }).await?;
        }
        format.print_value(&client.api.get_space_limits().await?, |limits| {
            let limit = limits.max_provisioned_percent.map(|percent| format!("{percent}% of each server's capacity"));
            format!("Maximum provisioned:\t{}", Limit(limit))
        })
    }
}
