//! Checks that a data directory is durable, and binds it to the first node that uses it.
//!
//! A server deletes the replicas that the controllers do not assign to it. On another server's disk, as after two
//! mounts were swapped, it would delete all of them.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tervol_storage::create_durable_directory;
use tervol_transport::Identity;

use crate::config_file::resolve_path;

/// The owner is the name of an empty file, which a power loss cannot tear.
const OWNER_PREFIX: &str = "owner.";

/// Fails if a restart would lose the directory, unless `cluster up` or `demo` has generated the configuration.
pub fn resolve_data_directory(config_directory: &Path, path: &Path) -> Result<PathBuf> {
    let directory = resolve_path(config_directory, "data_directory", path)?;
    if crate::files::is_cluster_directory(&config_directory.join("..")) {
        return Ok(directory);
    }
    let existing_ancestor = std::path::absolute(&directory)?.ancestors().find_map(|path| path.canonicalize().ok());
    // A chroot may have no /proc.
    let mount_table = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").unwrap_or_default()).into_owned();
    if let Some(kind) = existing_ancestor.and_then(|path| find_volatile_mount(&mount_table, &path)) {
        bail!(
            "data_directory={} is on {kind}, so a restart would lose its data. Check the path and the mounts",
            directory.display()
        );
    }
    Ok(directory)
}

/// Describes the mount of the canonical `path` if it is volatile. `mount_table` has the format of proc_pid_mountinfo(5).
fn find_volatile_mount<'a>(mount_table: &'a str, path: &Path) -> Option<&'a str> {
    let parse_line = |line: &'a str| {
        let (mount, file_system) = line.split_once(" - ")?;
        let mut fields = mount.split(' ').skip(3);
        Some((fields.next()?, fields.next()?.replace("\\040", " "), file_system.split(' ').next()?))
    };
    let mounts = mount_table.lines().filter_map(parse_line).filter(|(_, mount_point, _)| path.starts_with(mount_point));
    match mounts.max_by_key(|(_, mount_point, _)| mount_point.len())? {
        (_, _, kind @ ("tmpfs" | "ramfs" | "devtmpfs" | "rootfs")) => Some(kind),
        (root, ..) => root.contains("/systemd-private-").then_some("the private temporary directory of a systemd unit"),
    }
}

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
            .inspect(|()| flush_ancestors(directory))
            .with_context(describe_failure),
    }
}

/// Whoever has just created them may not have flushed them. The node need not be able to read them.
fn flush_ancestors(directory: &Path) {
    for ancestor in directory.canonicalize().unwrap_or_default().ancestors().skip(1) {
        if let Err(error) = File::open(ancestor).and_then(|handle| handle.sync_all()) {
            tracing::debug!(%error, ?ancestor, "cannot flush an ancestor of the data directory");
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classify_the_innermost_mount() {
        let mount_table = "1 0 8:1 / / rw shared:1 - ext4 /dev/sda1 rw
2 1 8:1 /var/tmp/systemd-private-1f-tervol.service-Ab/tmp /var/tmp rw - ext4 /dev/sda1 rw
3 1 0:20 / /run rw - tmpfs tmpfs rw
4 3 8:17 / /run/disk\\0401 rw - xfs /dev/sdb1 rw
5 1 8:33 / /srv rw - xfs /dev/sdc1 rw
6 5 0:21 / /srv rw - ramfs none rw";
        let find_kind = |path: &str| find_volatile_mount(mount_table, Path::new(path));
        assert_eq!(["/var/lib/a", "/runtime", "/run/disk 1/a"].map(find_kind), [None; 3]);
        assert_eq!(["/run/a", "/srv"].map(find_kind), [Some("tmpfs"), Some("ramfs")]);
        assert!(find_kind("/var/tmp/a").is_some_and(|kind| kind.contains("systemd")));
    }
}
