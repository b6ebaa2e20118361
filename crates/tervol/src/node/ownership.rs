//! `tervol adopt-files`, which a systemd unit runs as root before its node starts.
//!
//! All roles once shared one user. The package cannot change the owners when it is installed, because the nodes are
//! still running then.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::{ControllerConfig, ServerConfig};
use crate::config_file::{Config, load_config, resolve_config_path, resolve_path};

#[derive(Clone, Copy, clap::ValueEnum)]
enum NodeKind {
    Controller,
    Server,
}

#[derive(clap::Args)]
pub struct AdoptCommand {
    kind: NodeKind,
    /// The previous user and group. The files of others stay as they are
    #[arg(long, value_name = "NAME")]
    from: String,
    /// The new user and group
    #[arg(long, value_name = "NAME")]
    to: String,
}

impl AdoptCommand {
    pub fn run_command(self, config_path: Option<PathBuf>) -> Result<()> {
        let paths = match self.kind {
            NodeKind::Controller => {
                list_paths(config_path, |config: ControllerConfig| [config.credentials, config.data_directory])?
            }
            NodeKind::Server => {
                list_paths(config_path, |config: ServerConfig| [config.credentials, config.data_directory])?
            }
        };
        let Self { from, to, .. } = self;
        for arguments in [[format!("--from={from}"), to.clone()], [format!("--from=:{from}"), format!(":{to}")]] {
            // The node can create links in its directory, so none is followed.
            let status = Command::new("chown").args(["--recursive", "-P"]).args(&arguments).args(&paths).status();
            let status = status.context("cannot run chown")?;
            ensure!(status.success(), "chown with arguments={arguments:?} failed: {status}");
        }
        Ok(())
    }
}

/// Returns the canonical paths of the configuration, the credentials and the data directory, as far as they exist.
fn list_paths<C: Config>(config_path: Option<PathBuf>, get_paths: fn(C) -> [PathBuf; 2]) -> Result<Vec<PathBuf>> {
    let config_path = resolve_config_path::<C>(config_path)?;
    let (config, directory) = load_config::<C>(&config_path)?;
    let [credentials, data_directory] = get_paths(config);
    let paths = [
        &resolve_path(directory, "credentials", &credentials)?,
        &resolve_path(directory, "data_directory", &data_directory)?,
        &config_path,
    ];
    Ok(paths.into_iter().filter_map(|path| path.canonicalize().ok()).collect())
}
