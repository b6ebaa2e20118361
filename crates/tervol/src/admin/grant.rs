//! `tervol grant`

use anyhow::{Error, Result};
use tervol_protocol::matches_volume_pattern;

use super::Client;
use crate::output::{Format, format_table, print_line, print_note};

#[derive(clap::Subcommand)]
pub enum GrantCommand {
    /// Let a gateway use volumes
    Add(GrantArguments),
    /// Remove grants that no running guest depends on
    Remove {
        #[command(flatten)]
        arguments: GrantArguments,
        /// Remove them although guests use the volumes. Their I/O fails at once
        #[arg(long)]
        force: bool,
    },
    /// List the grants of every gateway
    List(Format),
}

#[derive(clap::Args)]
pub struct GrantArguments {
    /// The name in the gateway's credentials
    gateway: String,
    /// A volume's name, or a prefix followed by '*', which also covers future volumes
    #[arg(required = true, value_name = "PATTERN")]
    patterns: Vec<String>,
}

impl GrantCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        match self {
            Self::Add(GrantArguments { gateway, patterns }) => {
                for pattern in patterns {
                    api.add_grant(&gateway, &pattern).await?;
                    print_line(format_args!("Granted {pattern} to {gateway}"))?;
                }
                Ok(())
            }
            Self::Remove { arguments, force } => {
                remove_grants(client, &arguments.gateway, &arguments.patterns, force).await
            }
            Self::List(format) => format.print_value(&api.list_grants().await?, |grants| {
                let rows = grants.iter().map(|grants| format!("{}\t{}", grants.gateway, grants.patterns.join(" ")));
                format_table("GATEWAY\tVOLUMES", rows)
            }),
        }
    }
}

/// A typing error or a wider grant must not leave the operator believing that access has ended.
async fn remove_grants(client: &Client, gateway: &str, patterns: &[String], is_forced: bool) -> Result<()> {
    let grants = client.api.list_grants().await?.into_iter().find(|grants| grants.gateway == gateway);
    let mut granted = grants.map(|grants| grants.patterns).unwrap_or_default();
    let mut failures = Vec::new();
    let (listed_patterns, unlisted_patterns): (Vec<_>, Vec<_>) =
        patterns.iter().partition(|pattern| granted.contains(pattern));
    let mut has_unknown_pattern = false;
    for pattern in unlisted_patterns {
        let message = format!("gateway {gateway:?} has no grant {pattern:?}; its grants are {granted:?}");
        // An earlier command may have stored the removal and then failed. This request completes it.
        match client.api.remove_unlisted_grant(gateway, pattern, false).await {
            Ok(true) => print_line(format_args!("Removed {pattern} from {gateway}"))?,
            Ok(false) => {
                has_unknown_pattern = true;
                failures.push(Error::msg(message));
            }
            Err(error) => failures.push(Error::from(error).context(message)),
        }
    }
    if has_unknown_pattern {
        return report_failures(failures);
    }
    granted.retain(|pattern| !patterns.contains(pattern));
    for pattern in listed_patterns {
        // An unreachable server of one volume must not prevent the removal of the other grants.
        if let Err(error) = client.api.remove_grant(gateway, pattern, is_forced).await {
            let error = Error::from(error);
            failures.push(if patterns.len() > 1 { error.context(format!("grant {pattern:?}")) } else { error });
            continue;
        }
        print_line(format_args!("Removed {pattern} from {gateway}"))?;
        let is_overlapping = |other: &&String| {
            matches_volume_pattern(other, pattern.trim_end_matches('*'))
                || matches_volume_pattern(pattern, other.trim_end_matches('*'))
        };
        if let Some(other) = granted.iter().find(is_overlapping) {
            print_note(format_args!("warning: {gateway} keeps access through its grant {other:?}"));
        }
    }
    report_failures(failures)
}

/// Returns the last of `failures`, and prints the others.
fn report_failures(mut failures: Vec<Error>) -> Result<()> {
    let Some(last_error) = failures.pop() else { return Ok(()) };
    for error in failures {
        print_note(format_args!("error: {error:#}"));
    }
    Err(last_error)
}
