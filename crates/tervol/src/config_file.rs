//! TOML configuration files.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

/// Returns the configuration and its directory, against which its relative paths are resolved.
pub fn load_config<T: DeserializeOwned>(path: &Path) -> Result<(T, &Path)> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let config = toml::from_str(&text).with_context(|| format!("invalid configuration in {}", path.display()))?;
    Ok((config, path.parent().unwrap_or(Path::new("."))))
}
