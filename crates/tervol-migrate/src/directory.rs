//! Finds the role and the user that a data directory belongs to.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

const CONTROLLER_FILE: &str = "controller.redb";
const SERVER_FILE: &str = "wal";
/// The files of a gateway, and of a node that has stored no state yet. Their owner reads every released version of them.
const STATELESS_PREFIXES: [&str; 6] = ["cluster-info.", "lost+found", "owner.", "readers.", "revocations.", "upgrade."];

#[derive(Clone, Copy)]
pub enum DirectoryKind {
    Controller,
    Server,
    Stateless,
}

impl DirectoryKind {
    pub fn get_main_file(self) -> Option<&'static str> {
        match self {
            Self::Controller => Some(CONTROLLER_FILE),
            Self::Server => Some(SERVER_FILE),
            Self::Stateless => None,
        }
    }
}

pub fn classify_directory(directory: &Path) -> Result<DirectoryKind> {
    let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = entries.collect::<Result<Vec<_>>>()?;
    names.retain(|name| !STATELESS_PREFIXES.iter().any(|prefix| name.starts_with(prefix)));
    let has_file = |expected: &str| names.iter().any(|name| name == expected);
    match (has_file(CONTROLLER_FILE), has_file(SERVER_FILE), names.iter().min()) {
        (true, true, _) => bail!("it has both {CONTROLLER_FILE:?} of a controller and {SERVER_FILE:?} of a server"),
        (true, false, _) => Ok(DirectoryKind::Controller),
        (false, true, _) => Ok(DirectoryKind::Server),
        (false, false, None) => Ok(DirectoryKind::Stateless),
        (false, false, Some(name)) => bail!(
            "it has the entry {name:?}, but neither {CONTROLLER_FILE:?} nor {SERVER_FILE:?}. Pass the data_directory of one node"
        ),
    }
}

/// Returns if this process has the user of `path`. Root restarts the program as that user, because the node could not open the
/// new files of another one.
pub fn run_as_file_owner(path: &Path) -> Result<()> {
    let metadata = fs::metadata(path).with_context(|| format!("cannot access path={}", path.display()))?;
    let (owner_id, user_id) = (metadata.uid(), rustix::process::geteuid().as_raw());
    if owner_id == user_id {
        return Ok(());
    }
    ensure!(user_id == 0, "its files belong to user_id={owner_id}. Run this program as that user or as root");
    // Unlike the program's path, this one needs no permission for any parent directory.
    let mut command = Command::new("/proc/self/exe");
    let error = command.args(std::env::args_os().skip(1)).uid(owner_id).gid(metadata.gid()).exec();
    Err(error).with_context(|| format!("cannot continue as user_id={owner_id}, which owns its files"))
}
