//! The directory of vhost-user sockets. Each entry's name is an export, and the gateway listens on it.
//!
//! The directory is the only state: an empty file requests a socket, and after a crash the stale sockets do. A socket
//! for every granted volume would be one for each of the fleet's volumes on each hypervisor.

use std::collections::BTreeMap;
use std::fs::{self, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tervol_nbd::Listener;
use tokio::net::UnixStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

const SCAN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SOCKET_COUNT: usize = 4096;
/// A socket is bound under this name, which no export has, and then renamed. So a crash loses no entry.
const TEMPORARY_NAME: &str = "+";

pub fn get_vhost_user_directory(socket_path: &Path) -> PathBuf {
    socket_path.with_extension("vhost")
}

pub(super) struct AcceptedSocket {
    pub export_name: String,
    pub socket: UnixStream,
}

struct Entry {
    inode: u64,
    /// Empty if the gateway cannot listen. That is logged once.
    _acceptor: JoinSet<()>,
}

pub(super) struct SocketDirectory {
    path: PathBuf,
    has_group_access: bool,
    entries: BTreeMap<String, Entry>,
    sockets: mpsc::Sender<AcceptedSocket>,
}

impl SocketDirectory {
    /// The caller must listen on `socket_path`, which shows that no other gateway uses the directory.
    pub fn new(socket_path: &Path, has_group_access: bool, sockets: mpsc::Sender<AcceptedSocket>) -> Self {
        Self { path: get_vhost_user_directory(socket_path), has_group_access, entries: BTreeMap::new(), sockets }
    }

    /// Dropping the future closes the sockets, but keeps their files.
    pub async fn maintain_sockets(mut self) {
        let mut has_failed = false;
        loop {
            let result = self.scan_directory().await;
            if let Some(error) = result.as_ref().err().filter(|_| !has_failed) {
                tracing::error!(path = ?self.path, %error, "cannot use the directory of vhost-user sockets");
            }
            has_failed = result.is_err();
            tokio::time::sleep(SCAN_INTERVAL).await;
        }
    }

    /// The group may use a socket, but neither list nor request one.
    pub fn create_directory(&self) -> io::Result<()> {
        let mode = if self.has_group_access { 0o710 } else { 0o700 };
        match self.path.metadata() {
            Ok(metadata) if metadata.mode() & 0o777 == mode => return Ok(()),
            Ok(_) => {}
            Err(_) => fs::create_dir(&self.path)?,
        }
        fs::set_permissions(&self.path, Permissions::from_mode(mode))
    }

    async fn scan_directory(&mut self) -> io::Result<()> {
        self.create_directory()?;
        let read_entry = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok().filter(|name| name != TEMPORARY_NAME)?;
            Some((name, entry.metadata().ok().filter(is_replaceable)?.ino()))
        };
        let inodes: BTreeMap<_, _> = fs::read_dir(&self.path)?.flatten().filter_map(read_entry).collect();
        self.entries.retain(|name, entry| inodes.get(name) == Some(&entry.inode));
        for (export_name, inode) in inodes {
            if !self.entries.contains_key(&export_name) {
                let entry = self.bind_socket(export_name.clone()).await.unwrap_or_else(|error| {
                    tracing::error!(export_name, %error, "cannot listen on a vhost-user socket");
                    Entry { inode, _acceptor: JoinSet::new() }
                });
                self.entries.insert(export_name, entry);
            }
        }
        Ok(())
    }

    async fn bind_socket(&self, export_name: String) -> io::Result<Entry> {
        if self.entries.len() >= MAX_SOCKET_COUNT {
            return Err(io::Error::other(format!("the directory has more than max_socket_count={MAX_SOCKET_COUNT}")));
        }
        let temporary_path = self.path.join(TEMPORARY_NAME);
        let listener = Listener::bind(&temporary_path).await.map_err(io::Error::other)?;
        super::set_socket_mode(&temporary_path, self.has_group_access)?;
        let inode = temporary_path.metadata()?.ino();
        fs::rename(&temporary_path, self.path.join(&export_name))?;
        let sockets = self.sockets.clone();
        let mut acceptor = JoinSet::new();
        acceptor.spawn(async move {
            loop {
                let socket = listener.accept_connection().await;
                let _ = sockets.send(AcceptedSocket { export_name: export_name.clone(), socket }).await;
            }
        });
        Ok(Entry { inode, _acceptor: acceptor })
    }
}

fn is_replaceable(metadata: &Metadata) -> bool {
    metadata.file_type().is_socket() || metadata.is_file() && metadata.len() == 0
}
