//! `tervol volume socket`

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_gateway::READ_ONLY_SUFFIX;
use tervol_gateway::runtime::get_vhost_user_directory;
use tervol_protocol::SNAPSHOT_SEPARATOR;

use crate::admin::Client;
use crate::output::Format;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LISTEN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct SocketCommand {
    /// A volume, or VOLUME@SNAPSHOT
    name: String,
    /// A gateway of the client configuration, on this machine [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    /// Use a second socket, whose clients leave the right to write to another process
    #[arg(long)]
    read_only: bool,
    /// Remove the socket instead. Its open connections stay
    #[arg(long)]
    remove: bool,
    #[command(flatten)]
    format: Format,
}

impl SocketCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let name = self.name.as_str();
        ensure!(Path::new(name).file_name().is_some_and(|file_name| file_name == name), "name={name:?} is no volume");
        let directory = get_vhost_user_directory(client.get_socket_path(self.gateway.as_deref())?);
        let suffix = if self.read_only && !name.contains(SNAPSHOT_SEPARATOR) { READ_ONLY_SUFFIX } else { "" };
        let path = directory.join(format!("{name}{suffix}"));
        if self.remove {
            ignore_error(fs::remove_file(&path), ErrorKind::NotFound)
                .with_context(|| format!("cannot remove path={path:?}"))?;
        } else {
            check_export(client, name).await?;
            request_socket(&path).await?;
        }
        let text = if self.remove { format!("Removed {}", path.display()) } else { path.display().to_string() };
        self.format.print_value(&serde_json::json!({ "path": path.to_string_lossy() }), |_| text.clone())
    }
}

async fn check_export(client: &Client, name: &str) -> Result<()> {
    let Some((volume_name, snapshot_name)) = name.split_once(SNAPSHOT_SEPARATOR) else {
        return Ok(client.api.get_volume(name).await.map(drop)?);
    };
    let snapshots = client.api.list_snapshots(volume_name).await?;
    ensure!(snapshots.iter().any(|snapshot| snapshot.name == snapshot_name), "snapshot {name:?} does not exist");
    Ok(())
}

/// The gateway replaces an empty file with a socket.
async fn request_socket(path: &Path) -> Result<()> {
    let address = SocketAddr::from_pathname(path)
        .with_context(|| format!("path={path:?} is too long for a socket; choose a shorter socket_path"))?;
    ignore_error(File::create_new(path).map(drop), ErrorKind::AlreadyExists).with_context(|| {
        format!("cannot create path={path:?}: that needs a running gateway on this machine, and root or its user")
    })?;
    let start_time = Instant::now();
    while let Err(error) = UnixStream::connect_addr(&address) {
        ensure!(
            start_time.elapsed() < LISTEN_TIMEOUT,
            "the gateway did not listen on path={path:?} within timeout={LISTEN_TIMEOUT:?}: {error}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn ignore_error(result: io::Result<()>, ignored_kind: ErrorKind) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ignored_kind { Ok(()) } else { Err(error) })
}
