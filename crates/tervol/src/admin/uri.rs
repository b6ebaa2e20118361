//! How an NBD client reaches an export.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tervol_protocol::{ExportMode, ExportName};

use super::Client;
use crate::output::{Format, print_note};

/// A gateway's TCP port, as a client on this machine uses it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsGateway {
    /// `host:port`. The host must be in the gateway's credentials.
    pub address: String,
    /// Written by `tervol credentials export`.
    pub certificate_directory: PathBuf,
}

#[derive(clap::Args)]
pub struct UriArguments {
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    #[command(flatten)]
    format: UriFormat,
}

#[derive(clap::Args)]
pub struct UriFormat {
    /// Use the gateway's TLS port, even if its socket is configured too
    #[arg(long)]
    tls: bool,
    /// Print arguments for qemu-io or qemu-img, which accept no TLS URI
    #[arg(long)]
    qemu: bool,
    #[command(flatten)]
    format: Format,
}

impl UriArguments {
    /// A URI over TLS without a token is read-only, so it has the volume's IDs.
    pub async fn print_volume_uri(&self, client: &Client, name: &str, with_token: bool) -> Result<()> {
        let volume = client.api.get_volume(name).await?;
        let gateway = self.gateway.as_deref();
        if with_token {
            let mut tokens = volume.token.into_iter().chain(volume.handoff_token);
            let token = tokens.find(|token| gateway.is_none() || token.gateway.as_deref() == gateway);
            let token = token.with_context(|| {
                format!("volume {name:?} has no token for that gateway: run `tervol volume attach`")
            })?;
            return self.format.print_uri(client, &token.export_name, token.gateway.as_deref());
        }
        if !self.format.tls && (client.get_socket_path(gateway).is_ok() || client.tls_gateways.is_empty()) {
            return self.format.print_uri(client, name, gateway);
        }
        let export_name = client.add_export_ids(ExportName::new(name, ExportMode::ReadOnly), None).await?;
        self.format.print_uri(client, &export_name, gateway)?;
        print_note(format_args!(
            "This URI is read-only. To write over TLS, use the URI of `tervol volume attach {name} --tls`"
        ));
        Ok(())
    }

    /// The URI has the snapshot's IDs, so a client that reconnects cannot reach a later snapshot of that name.
    pub async fn print_snapshot_uri(&self, client: &Client, volume: &str, snapshot: &str) -> Result<()> {
        let snapshot_id = super::snapshot::get_snapshot(client, volume, snapshot).await?.snapshot_id;
        let export_name = client.pin_snapshot_name(volume, snapshot, Some(snapshot_id)).await?;
        self.format.print_uri(client, &export_name, self.gateway.as_deref())
    }
}

impl UriFormat {
    fn print_uri(&self, client: &Client, export_name: &str, gateway: Option<&str>) -> Result<()> {
        let key = if self.qemu { "qemu_arguments" } else { "uri" };
        let text = self.format_uri(client, export_name, gateway)?;
        self.format.print_value(&serde_json::json!({ key: text, "export_name": export_name }), |_| text.clone())
    }

    /// Fails if [`Self::print_uri_or_name`] would, so that a mistake ends no token.
    pub fn check_gateway(&self, client: &Client, gateway: &str) -> Result<()> {
        if self.tls || self.qemu { self.format_uri(client, "", Some(gateway)).map(drop) } else { Ok(()) }
    }

    /// Prints only `export_name` if the client configuration lacks `gateway`.
    pub fn print_uri_or_name(&self, client: &Client, export_name: &str, gateway: &str) -> Result<()> {
        match self.format_uri(client, export_name, Some(gateway)) {
            Ok(_) => self.print_uri(client, export_name, Some(gateway)),
            Err(_) => {
                self.format.print_value(&serde_json::json!({ "export_name": export_name }), |_| export_name.to_owned())
            }
        }
    }

    fn format_uri(&self, client: &Client, export_name: &str, name: Option<&str>) -> Result<String> {
        let mut candidates = client.tls_gateways.iter().filter(|(other, _)| name.is_none_or(|name| name == *other));
        let gateway = match (client.format_volume_uri(export_name, name), candidates.next()) {
            (Ok(uri), _) if !self.tls => return if self.qemu { join_arguments(&["-f", "raw", &uri]) } else { Ok(uri) },
            (Err(error), None) if !self.tls => return Err(error),
            (_, candidate) => candidate.context("the client configuration has no matching [tls_gateways] entry")?.1,
        };
        if !self.qemu {
            return Ok(tervol_nbd::format_tls_uri(&gateway.address, export_name, &gateway.certificate_directory));
        }
        let (host, port) = gateway.address.rsplit_once(':').context("a gateway's address has no port")?;
        let host = host.trim_matches(['[', ']']);
        let object =
            format!("tls-creds-x509,id=tervol,endpoint=client,dir={}", escape_option(&gateway.certificate_directory)?);
        let server = format!("file.server.type=inet,file.server.host={host},file.server.port={port}");
        let image = format!("driver=raw,file.driver=nbd,{server},file.export={export_name},file.tls-creds=tervol");
        join_arguments(&["--object", &object, "--image-opts", &image])
    }
}

fn escape_option(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("{path:?} is not UTF-8"))?.replace(',', ",,"))
}

/// Quotes only what needs it, so that the usual output also works in `$(...)`.
fn join_arguments(arguments: &[&str]) -> Result<String> {
    let is_plain =
        |text: &str| text.chars().all(|character| character.is_alphanumeric() || "+-_.,:/=@%?".contains(character));
    let quote = |text: &&str| Ok(if is_plain(text) { text.to_string() } else { shlex::try_quote(text)?.into() });
    Ok(arguments.iter().map(quote).collect::<Result<Vec<String>>>()?.join(" "))
}
