//! How an NBD client reaches an export.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Client;
use crate::output::Format;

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
    pub fn print_uri(&self, client: &Client, export_name: &str) -> Result<()> {
        let key = if self.qemu { "qemu_arguments" } else { "uri" };
        let text = self.format_uri(client, export_name)?;
        self.format.print_value(&serde_json::json!({ key: text }), |_| text.clone())
    }

    /// The URI has the snapshot's IDs, so a client that reconnects cannot reach a later snapshot of that name.
    pub async fn print_snapshot_uri(&self, client: &Client, volume: &str, snapshot: &str) -> Result<()> {
        let snapshot_id = super::snapshot::get_snapshot(client, volume, snapshot).await?.snapshot_id;
        self.print_uri(client, &client.pin_snapshot_name(volume, snapshot, Some(snapshot_id)).await?)
    }

    fn format_uri(&self, client: &Client, export_name: &str) -> Result<String> {
        let name = self.gateway.as_deref();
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
