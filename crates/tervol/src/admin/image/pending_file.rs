//! The output of an export.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// A new file that appears under its name only when it is complete and durable.
pub struct PendingFile {
    file: tempfile::NamedTempFile,
    directory: PathBuf,
    pub path: PathBuf,
}

impl PendingFile {
    pub fn create(path: &Path) -> Result<Self> {
        ensure!(path.symlink_metadata().is_err(), "output={} already exists", path.display());
        let directory = std::path::absolute(path)?.parent().context("the output is not a file")?.to_owned();
        let file = tempfile::Builder::new().prefix(".tervol-export-").tempfile_in(&directory);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { file, directory, path: path.to_owned() })
    }

    pub fn clone_handle(&self) -> Result<File> {
        Ok(self.file.as_file().try_clone()?)
    }

    pub fn persist(self) -> Result<()> {
        self.file.as_file().sync_all()?;
        self.file.persist_noclobber(&self.path).with_context(|| format!("cannot create {}", self.path.display()))?;
        Ok(File::open(self.directory)?.sync_all()?)
    }
}
