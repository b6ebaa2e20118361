//! The option that selects the measured build.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tervol_harness::process::locate_binary;

#[derive(clap::Args)]
pub struct BinaryOption {
    /// The build to measure [default: the tervol beside this program]
    #[arg(long, env = "TERVOL_BINARY")]
    binary: Option<PathBuf>,
}

impl BinaryOption {
    /// Returns an absolute path.
    pub fn resolve_path(&self) -> Result<PathBuf> {
        let binary = self.binary.clone().map_or_else(locate_binary, Ok)?;
        binary.canonicalize().with_context(|| format!("cannot resolve --binary={}", binary.display()))
    }
}
