//! `tervol volume attach`, `detach`, `handoff` and `multi-writer`

use anyhow::Result;
use tervol_controller::api::VolumeStatus;

use super::Client;
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum AttachmentCommand {
    /// Reserve a volume for one gateway, also while no client is connected, and lift its fence
    Attach {
        name: String,
        /// [default: the first gateway of the client configuration]
        #[arg(long, value_name = "NAME")]
        gateway: Option<String>,
        /// Take the volume from another gateway, whose requests then fail
        #[arg(long)]
        force: bool,
    },
    /// End a volume's reservation and any handoff
    Detach {
        name: String,
        /// Also fence a gateway that has clients or is gone
        #[arg(long)]
        force: bool,
    },
    /// Prepare a live migration: a second gateway may read the volume, and takes it over with its first write
    Handoff {
        name: String,
        /// The gateway of the destination host
        #[arg(long, value_name = "GATEWAY", required_unless_present = "cancel")]
        to: Option<String>,
        /// Fence the destination after a failed migration. Fails if it has already taken over
        #[arg(long, conflicts_with = "to")]
        cancel: bool,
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
        match self {
            Self::Attach { name, gateway, force } => {
                let gateway = gateway.map_or_else(|| client.get_default_gateway().map(str::to_owned), Ok)?;
                api.attach_volume(&name, &gateway, force).await?;
                print_line(format_args!("Attached {name} to {gateway}{}", format_uri_suffix(client, &name, &gateway)))
            }
            Self::Detach { name, force } => {
                let volume = api.detach_volume(&name, force).await?;
                print_line(format_args!("Detached {name}{}", format_fence_suffix(&volume)))
            }
            Self::MultiWriter { name, is_enabled } => {
                api.set_multi_writer(&name, is_enabled).await?;
                print_line(format_args!("{name} admits {}", if is_enabled { "several writers" } else { "one writer" }))
            }
            Self::Handoff { name, to: Some(gateway), .. } => {
                api.start_handoff(&name, &gateway).await?;
                let suffix = format_uri_suffix(client, &name, &gateway);
                print_line(format_args!("{gateway} may open {name}, and takes it over with its first write{suffix}"))
            }
            Self::Handoff { name, to: None, .. } => {
                api.cancel_handoff(&name).await?;
                print_line(format_args!("Cancelled the handoff of {name}; the destination has written nothing"))
            }
        }
    }
}

/// Returns one line for each fenced gateway, with the command that readmits it.
pub fn format_fence_suffix(volume: &VolumeStatus) -> String {
    let name = &volume.name;
    let format_line = |gateway| {
        format!("\n{gateway} is fenced. Once its guest has stopped: tervol volume attach {name} --gateway {gateway}")
    };
    volume.fenced_gateways.iter().map(format_line).collect()
}

/// Only the socket of a gateway on this machine is known.
fn format_uri_suffix(client: &Client, name: &str, gateway: &str) -> String {
    client.format_volume_uri(name, Some(gateway)).map(|uri| format!(": {uri}")).unwrap_or_default()
}
