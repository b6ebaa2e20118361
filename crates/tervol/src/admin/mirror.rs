//! `tervol mirror`. The commands keep no state: each reads the records of both clusters, and continues from there.

mod copy;
mod gateways;
mod pacing;
mod pair;
mod promotion;
mod reversal;
mod round;
mod runner;
mod setup;
mod status;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};

use self::round::CopyArguments;
use super::Client;
use crate::output::Format;

#[derive(clap::Subcommand)]
pub enum MirrorCommand {
    /// Create standby copies of another cluster's volumes in this one
    Add(AddArguments),
    /// Copy the source's changes to this cluster at the mirror's interval
    Run {
        #[command(flatten)]
        mirror: MirrorArguments,
        /// End after one round
        #[arg(long)]
        once: bool,
        #[command(flatten)]
        copy: CopyArguments,
    },
    /// Show each mirror's role and lag in this cluster, and the role in the other one
    Status {
        /// [default: all]
        name: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Make the source refuse writers, copy its last changes, and make this cluster's volumes accept writers
    Promote {
        #[command(flatten)]
        mirror: MirrorArguments,
        /// Do without the source: continue from the last complete round, and lose all later writes
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        copy: CopyArguments,
    },
    /// After a promotion, make the former source the standby. Works against either cluster
    Reverse {
        #[command(flatten)]
        mirror: MirrorArguments,
        /// The standby's new interval
        #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse_duration)]
        interval: Option<Duration>,
        #[command(flatten)]
        copy: CopyArguments,
    },
    /// End a mirror in both clusters. All volumes remain, and those that refuse writers keep doing so
    Remove {
        #[command(flatten)]
        mirror: MirrorArguments,
        /// Remove only this cluster's record, as when the other cluster is gone
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub struct AddArguments {
    name: String,
    /// 1 to 16 volumes of the source. Each round copies them as of one instant
    #[arg(required = true, value_name = "VOLUME")]
    volumes: Vec<String>,
    /// The client configuration of the source
    #[arg(long, value_name = "CLIENT_CONFIG")]
    from: PathBuf,
    /// The time between the starts of two rounds
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = crate::duration::parse_duration)]
    interval: Duration,
    #[command(flatten)]
    placement: super::pool::PoolArgument,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct MirrorArguments {
    name: String,
    /// The client configuration of the other cluster [default: the path that `add` or `reverse` has stored]
    #[arg(long, value_name = "CLIENT_CONFIG")]
    from: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

impl MirrorCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let is_service = matches!(self, Self::Run { once: false, .. });
        let termination = crate::signals::defer_termination()?;
        let execute_command = async {
            match self {
                Self::Add(arguments) => setup::add_mirror(client, arguments).await,
                Self::Run { mirror, once: true, copy } => runner::run_once(client, &mirror, &copy).await,
                Self::Run { mirror, once: false, copy } => runner::run_rounds(client, &mirror, &copy).await,
                Self::Status { name, format } => status::show_mirrors(client, name.as_deref(), format).await,
                Self::Promote { mirror, force, copy } => promotion::promote_mirror(client, &mirror, force, &copy).await,
                Self::Reverse { mirror, interval, copy } => {
                    reversal::reverse_mirror(client, &mirror, interval, &copy).await
                }
                Self::Remove { mirror, force } => setup::remove_mirror(client, &mirror, force).await,
            }
        };
        tokio::select! {
            biased;
            () = termination => if is_service { Ok(()) } else { bail!("interrupted by a signal: repeat the command to continue") },
            result = execute_command => result,
        }
    }
}
