//! Binds a data directory to the first node that uses it.
//!
//! A server deletes the replicas that the controllers do not assign to it. On another server's disk, as after two
//! mounts were swapped, it would delete all of them.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, bail};
use tervol_storage::create_durable_directory;
use tervol_transport::Identity;

/// The owner is the name of an empty file, which a power loss cannot tear.
const OWNER_PREFIX: &str = "owner.";

/// Creates `directory` with mode 0700 if it is missing. Fails, and changes nothing, if another node owns it.
pub fn claim_data_directory(directory: &Path, identity: &Identity) -> Result<()> {
    let expected_name = format!("{OWNER_PREFIX}{}.{}", identity.name, identity.role);
    let describe_failure = || format!("cannot use data_directory={}", directory.display());
    create_durable_directory(directory).with_context(describe_failure)?;
    match find_owner_file(directory).with_context(describe_failure)? {
        Some(name) if name == expected_name => Ok(()),
        Some(name) => bail!(
            "data_directory={} belongs to another node: it has the file {name:?}, but this is {identity}. Check the \
             mounts and the credentials, or empty the directory to discard its data",
            directory.display()
        ),
        None => File::create(directory.join(expected_name))
            .and_then(|file| file.sync_all())
            .and_then(|()| File::open(directory)?.sync_all())
            .with_context(describe_failure),
    }
}

fn find_owner_file(directory: &Path) -> io::Result<Option<String>> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(OWNER_PREFIX) {
            return Ok(Some(name));
        }
    }
    Ok(None)
}
