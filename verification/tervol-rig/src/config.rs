//! Writes the credentials and configuration files of a new cluster into one directory.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use tervol_harness::process::run_command;

pub const AUTHORITY_FILE_NAME: &str = "authority.pem";

pub struct ConfigWriter<'a> {
    /// An absolute path.
    binary: &'a Path,
    directory: &'a Path,
}

impl<'a> ConfigWriter<'a> {
    pub fn create_authority(binary: &'a Path, directory: &'a Path) -> Result<Self> {
        let writer = Self { binary, directory };
        writer.run_tervol(&["credentials", "create-authority", "--output", AUTHORITY_FILE_NAME])?;
        Ok(writer)
    }

    /// Writes `NAME.pem`, and `NAME.toml` with the further lines `settings`.
    pub fn write_config(&self, role: &str, name: &str, settings: &str) -> Result<()> {
        let file = format!("{name}.pem");
        self.run_tervol(&[
            "credentials",
            "issue",
            name,
            "--role",
            role,
            "--authority",
            AUTHORITY_FILE_NAME,
            "--output",
            &file,
        ])?;
        Ok(fs::write(self.directory.join(format!("{name}.toml")), format!("credentials = {file:?}\n{settings}\n"))?)
    }

    fn run_tervol(&self, arguments: &[&str]) -> Result<()> {
        run_command(Command::new(self.binary).current_dir(self.directory).args(arguments)).map(drop)
    }
}
