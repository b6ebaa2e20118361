//! A snapshot on the command line: `VOLUME@SNAPSHOT`, or the two names as separate arguments.

use std::ffi::OsString;

use anyhow::{Result, bail, ensure};
use tervol_protocol::SNAPSHOT_SEPARATOR;

#[derive(clap::Args)]
pub struct SnapshotArguments {
    #[arg(value_name = "VOLUME[@SNAPSHOT]")]
    volume: String,
    /// Omitted if the first argument names it
    snapshot: Option<OsString>,
}

impl SnapshotArguments {
    /// Returns the names of the volume and of the snapshot.
    pub fn resolve_names(&self) -> Result<(String, String)> {
        let argument = &self.volume;
        match (argument.split_once(SNAPSHOT_SEPARATOR), &self.snapshot) {
            (Some((volume, snapshot)), None) => Ok((volume.into(), snapshot.into())),
            (None, Some(snapshot)) => Ok((argument.clone(), snapshot.to_string_lossy().into())),
            (Some(_), Some(extra)) => {
                bail!("argument={extra:?} is unexpected, because {argument:?} names the snapshot")
            }
            (None, None) => bail!("an argument is missing: expected {argument}@SNAPSHOT or {argument} SNAPSHOT first"),
        }
    }

    /// For a command with one more positional argument, which is parsed as `snapshot` if it is the second. Must precede
    /// [`Self::resolve_names`].
    pub fn take_last_argument(&mut self, third_argument: Option<OsString>, value_name: &str) -> Result<OsString> {
        let argument = third_argument.or_else(|| self.snapshot.take());
        argument.ok_or_else(|| anyhow::anyhow!("the argument {value_name} is missing"))
    }
}

/// Returns the snapshot's name from `SNAPSHOT` or `VOLUME@SNAPSHOT`.
pub fn strip_volume(argument: &str, expected_volume: &str) -> Result<String> {
    let (volume, snapshot) = argument.split_once(SNAPSHOT_SEPARATOR).unwrap_or((expected_volume, argument));
    ensure!(volume == expected_volume, "{argument:?} is not a snapshot of volume {expected_volume:?}");
    Ok(snapshot.into())
}
