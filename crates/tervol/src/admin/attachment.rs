//! `tervol volume attach`, `detach`, `unfence`, `handoff` and `multi-writer`

use anyhow::{Context, Result};
use tervol_api::client::ClientError;
use tervol_api::{ApiError, AttachRequest, TokenStatus, VolumeStatus};

use super::Client;
use super::uri::UriFormat;
use crate::output::{Format, print_line, print_note};

#[derive(clap::Subcommand)]
pub enum AttachmentCommand {
    /// Reserve a volume for one gateway, and print a URI with a new token, which alone may write. Every earlier token is then refused
    Attach {
        name: String,
        /// [default: the first gateway of the client configuration]
        #[arg(long, value_name = "NAME")]
        gateway: Option<String>,
        /// Take the volume from another gateway, whose requests then fail
        #[arg(long)]
        force: bool,
        /// Let the token open one connection, and refuse every reconnection
        #[arg(long)]
        single_connection: bool,
        /// Let a local process use the plain name until the token's first use, and lift the gateway's fence
        #[arg(long, conflicts_with_all = ["token_only", "single_connection"])]
        allow_plain_name: bool,
        /// The default. Scripts for release 0.3.1 pass it
        #[arg(long, hide = true)]
        token_only: bool,
        #[command(flatten)]
        format: UriFormat,
    },
    /// End a volume's reservation, its token and any handoff
    Detach {
        name: String,
        /// Also fence a gateway that has clients or is gone
        #[arg(long)]
        force: bool,
    },
    /// Let a fenced gateway's local processes use a volume's plain name again. Stop its old guest first
    Unfence {
        name: String,
        /// [default: the first gateway of the client configuration]
        #[arg(long, value_name = "NAME")]
        gateway: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Prepare a live migration: a second gateway may read the volume, and takes it over with its first write
    Handoff {
        name: String,
        /// The gateway of the destination host
        #[arg(long, value_name = "GATEWAY", required_unless_present_any = ["cancel", "complete"])]
        to: Option<String>,
        /// Fence the destination after a failed migration. Fails if it has already taken over
        #[arg(long, conflicts_with_all = ["to", "tls", "qemu", "json"])]
        cancel: bool,
        /// Give the volume to the destination after a successful migration, even if it has not written yet
        #[arg(long, conflicts_with_all = ["to", "cancel", "tls", "qemu", "json"])]
        complete: bool,
        #[command(flatten)]
        format: UriFormat,
    },
    /// Set whether several processes on one gateway may write to a volume at once
    MultiWriter {
        name: String,
        /// With on, the writers must coordinate, as a cluster file system does
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, required = true, hide_possible_values = true)]
        #[arg(value_parser = clap::builder::BoolishValueParser::new())]
        is_enabled: bool,
    },
}

impl AttachmentCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = &client.api;
        let resolve_gateway =
            |gateway: Option<String>| gateway.map_or_else(|| client.get_default_gateway().map(str::to_owned), Ok);
        match self {
            Self::Attach { name, gateway, force, single_connection, allow_plain_name, token_only: _, format } => {
                let gateway = resolve_gateway(gateway)?;
                format.check_gateway(client, &gateway)?;
                let request = AttachRequest {
                    is_forced: force,
                    is_token_only: !allow_plain_name,
                    is_single_connection: single_connection,
                    ..AttachRequest::new(&gateway)
                };
                let result = api.attach_volume(&name, &request).await;
                if single_connection && is_malformed(&result) {
                    require_version_8(client, "single-connection tokens").await?;
                }
                let export_name = get_export_name(result?.token)?;
                print_note(format_args!("Attached {name} to {gateway}"));
                format.print_uri_or_name(client, &export_name, &gateway)
            }
            Self::Detach { name, force } => {
                let volume = api.detach_volume(&name, force).await?;
                print_line(format_args!("Detached {name}{}", format_fence_suffix(&volume)))
            }
            Self::Unfence { name, gateway, format } => {
                let gateway = resolve_gateway(gateway)?;
                let result = api.unfence_gateway(&name, &gateway).await;
                if is_malformed(&result) {
                    require_version_8(client, "unfence requests, unlike `tervol volume attach --allow-plain-name`,")
                        .await?;
                }
                let volume = result?;
                if volume.token.as_ref().is_some_and(|token| token.is_required) {
                    print_note(format_args!("Only the token of {name} may write until `tervol volume detach {name}`"));
                }
                format.print_value(&volume, |_| format!("{gateway} is no longer fenced from {name}"))
            }
            Self::MultiWriter { name, is_enabled } => {
                api.set_multi_writer(&name, is_enabled).await?;
                print_line(format_args!("{name} admits {}", if is_enabled { "several writers" } else { "one writer" }))
            }
            Self::Handoff { name, to: Some(gateway), format, .. } => {
                format.check_gateway(client, &gateway)?;
                let export_name = get_export_name(api.start_handoff(&name, &gateway).await?.handoff_token)?;
                print_note(format_args!("{gateway} may open {name}, and takes it over with its first write"));
                format.print_uri_or_name(client, &export_name, &gateway)
            }
            Self::Handoff { name, complete: true, .. } => {
                api.complete_handoff(&name).await?;
                print_line(format_args!("Completed the handoff of {name}; the source can no longer write"))
            }
            Self::Handoff { name, to: None, .. } => {
                api.cancel_handoff(&name).await?;
                print_line(format_args!("Cancelled the handoff of {name}; the destination has written nothing"))
            }
        }
    }
}

fn is_malformed(result: &Result<VolumeStatus, ClientError>) -> bool {
    matches!(result, Err(ClientError::Api(ApiError::MalformedRequest { .. })))
}

/// A leader of release 0.3.1 reports a later request as malformed. If the query fails, as for a tenant, the leader decides.
async fn require_version_8(client: &Client, feature: &str) -> Result<(), ApiError> {
    let required_version = tervol_protocol::ClusterVersion::V8.0;
    match client.api.get_upgrade_status().await.map(|status| status.cluster_version) {
        Ok(cluster_version) if cluster_version < required_version => {
            Err(ApiError::ClusterVersionTooLow { feature: feature.into(), required_version, cluster_version })
        }
        _ => Ok(()),
    }
}

/// Returns one line for each fenced gateway, with the command that readmits it.
pub fn format_fence_suffix(volume: &VolumeStatus) -> String {
    let name = &volume.name;
    let format_line = |gateway| {
        format!("\n{gateway} is fenced. Once its guest has stopped: tervol volume unfence {name} --gateway {gateway}")
    };
    volume.fenced_gateways.iter().map(format_line).collect()
}

pub fn get_export_name(token: Option<TokenStatus>) -> Result<String> {
    Ok(token.context("another command has already ended the new token")?.export_name)
}
