//! The graceful restart. On SIGHUP or SIGUSR2 the process executes its program again, which may be a new version, and
//! passes on its NBD socket, local connections and attachments. The PID stays, so a service manager needs no cooperation.

use std::convert::Infallible;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, MutexGuard, Weak};
use std::time::Duration;

use minicbor::{Decode, Encode};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use tervol_protocol::Revocation;
use tervol_protocol::encoding::decode_tagged;
use tervol_transport::{ActivePeer, Credentials, Role};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;

use super::RuntimeConfig;
use super::backend::VolumeBackend;
use super::driver::State;
use super::servers::{SavedServers, Servers};
use super::tls_listener::ConnectionCounter;
use super::usage::{VolumeUsage, get_unix_milliseconds};
use crate::gateway::saved_state::SavedState;
use crate::{ClientEntry, ClientId, GatewayCore};

/// Names the descriptor of the file that holds the encoded [`InheritedState`].
const STATE_VARIABLE: &str = "TERVOL_RESTART_STATE";
/// If set, the program only checks its configuration and the state on its standard input.
const CHECK_VARIABLE: &str = "TERVOL_RESTART_CHECK";
/// The first byte of the state, in every version. Increment it for a field of [`InheritedState`] that an older program must not skip.
const FORMAT_VERSION: u8 = 6;
const CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// Until then, connections are accepted beside the unfinished handshakes.
const ACCEPT_DURATION: Duration = Duration::from_secs(30);
/// Exceeds the time that a client may idle in its handshake.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error(
        "the running gateway saves format_version={format_version}, but this program expects {FORMAT_VERSION}: restart the gateway instead of reloading it"
    )]
    FormatVersion { format_version: u8 },
    #[error("the running gateway's state is not valid for this program: {0}")]
    Encoding(#[from] minicbor::decode::Error),
    #[error("name and socket_path must stay {previous:?} in a graceful restart, but are now {configured:?}")]
    ConfigChanged { previous: (String, PathBuf), configured: (String, PathBuf) },
    #[error("program={program:?} refuses to take over: {message}")]
    Refused { program: PathBuf, message: String },
    #[error("a connection was in its handshake throughout timeout={SUSPENSION_TIMEOUT:?}")]
    SuspensionTimeout,
    #[error("it would close tls_connection_count={connection_count}: disconnect them, or set reload_closes_tls = true")]
    TlsConnections { connection_count: usize },
    #[error("cannot listen on address={address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot use the credentials file: {0}")]
    Credentials(#[from] tervol_transport::TrustError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Encode, Decode)]
struct InheritedState {
    #[n(0)]
    identity: (String, PathBuf),
    #[n(1)]
    core: SavedState,
    /// The successor serves the attached volumes without a controller, so it cannot wait for the list from one.
    #[n(2)]
    revocations: (Vec<Revocation>, u64),
    #[n(3)]
    tls_connection_count: usize,
    #[n(4)]
    servers: SavedServers,
    /// The TCP addresses that become free at the `exec`.
    #[n(5)]
    listen_addresses: Vec<SocketAddr>,
    /// Whether `core` may have mutations of connections over TLS. `None` from release 0.3.0, which counts no closed connection.
    #[n(6)]
    may_have_tls_mutations: Option<bool>,
    /// `None` without `has_volume_metrics`.
    #[n(7)]
    volume_usage: Option<Vec<(String, VolumeUsage)>>,
}

pub struct Restarter {
    /// Resolved at the start, because the link in `/proc` follows the old file after an upgrade.
    program: PathBuf,
    identity: (String, PathBuf),
    credentials: Credentials,
    listen_addresses: Vec<SocketAddr>,
    requests: Signal,
    hangups: Signal,
    inherited_state: Option<InheritedState>,
    /// Stands for the connections over TLS whose mutations are in `inherited_state`, which has none of their certificates.
    inherited_peer: Option<Arc<ActivePeer>>,
    /// Refers to `inherited_peer` until those mutations have finished.
    unfinished_peer: Weak<ActivePeer>,
    pub(super) tls_connections: ConnectionCounter,
}

impl Restarter {
    /// Call it once, when the configuration has been validated but before any socket is bound. Returns `None` if this
    /// process was started only as a check, and must now exit successfully.
    pub fn initialize(config: &RuntimeConfig, credentials: Credentials) -> Result<Option<Self>, RestartError> {
        let identity = (config.options.name.clone(), config.socket_path.clone());
        let listen_addresses: Vec<_> =
            config.tls.iter().map(|tls| tls.listen_address).chain(config.metrics_address).collect();
        if std::env::var_os(CHECK_VARIABLE).is_some() {
            let state = read_state(io::stdin(), &identity)?;
            check_addresses(&listen_addresses, state.listen_addresses)?;
            // The running process has ignored a file with revoked credentials, and its working key is only in its memory.
            let (revocations, version) = state.revocations;
            credentials.merge_revocations(revocations, version);
            credentials.check_certificate(&credentials.get_certificate())?;
            let connection_count = state.tls_connection_count;
            if connection_count > 0 && !config.is_tls_closed_by_reload {
                return Err(RestartError::TlsConnections { connection_count });
            }
            return Ok(None);
        }
        let descriptor = std::env::var(STATE_VARIABLE).ok().and_then(|text| text.parse().ok());
        let read_descriptor = |descriptor| read_state(File::from(adopt_descriptor(descriptor)?), &identity);
        let inherited_state = descriptor.map(read_descriptor).transpose()?;
        if let Some(InheritedState { revocations: (revocations, version), .. }) = &inherited_state {
            credentials.merge_revocations(revocations.iter().cloned(), *version);
        }
        let may_have_tls_mutations = inherited_state.as_ref().is_some_and(|state| {
            state.may_have_tls_mutations.unwrap_or(state.tls_connection_count > 0 || config.tls.is_some())
        });
        let inherited_peer =
            may_have_tls_mutations.then(|| Arc::new(credentials.register_unknown_peer(Role::NbdClient)));
        let requests = signal(SignalKind::user_defined2())?;
        let hangups = signal(SignalKind::hangup())?;
        set_signal_mask(libc::SIG_UNBLOCK);
        let program = locate_program()?;
        let tls_connections = ConnectionCounter::default();
        Ok(Some(Self {
            program,
            identity,
            credentials,
            listen_addresses,
            requests,
            hangups,
            inherited_state,
            inherited_peer,
            unfinished_peer: Weak::new(),
            tls_connections,
        }))
    }

    /// Whether this process has yet to adopt the connections of a predecessor.
    pub fn is_successor(&self) -> bool {
        self.inherited_state.is_some()
    }

    /// Returns the entries of the predecessor's read-only connections.
    pub(super) fn list_reader_entries(&self) -> Vec<ClientEntry> {
        self.inherited_state.as_ref().map(|state| state.servers.list_reader_entries()).unwrap_or_default()
    }

    /// Returns the predecessor's servers, if there was a predecessor.
    pub(super) fn restore_servers(
        &mut self,
        config: &RuntimeConfig,
        backend: &Arc<VolumeBackend>,
    ) -> Result<Option<Servers>, RestartError> {
        let Some(state) = self.inherited_state.take() else { return Ok(None) };
        let mut shards = backend.shards.lock_states();
        let mut cores: Vec<_> = shards.iter_mut().map(|shard| &mut shard.core).collect();
        let clients = GatewayCore::restore_state(&mut cores, Default::default(), state.core);
        drop(shards);
        if let Some(peer) = self.inherited_peer.take() {
            self.unfinished_peer = Arc::downgrade(&peer);
            for (shard, peer) in backend.shards.get_all().iter().map(|shard| (shard.clone(), peer.clone())) {
                tokio::spawn(async move { shard.finish_mutations(ClientId::RELEASED, || peer.is_revoked()).await });
            }
        }
        let connection_count = clients.len();
        let ledger = backend.shards.ledger.as_ref();
        let _meters = ledger.zip(state.volume_usage).map(|(ledger, usage)| ledger.restore_usage(usage));
        let servers = Servers::restore_state(state.servers, clients, config, backend)?;
        tracing::info!(connection_count, "graceful restart completed");
        Ok(Some(servers))
    }

    /// Serves connections and restart requests. A restart that fails leaves this process serving.
    pub(super) async fn serve_connections(mut self, mut servers: Servers, backend: &VolumeBackend) -> Infallible {
        loop {
            tokio::select! {
                never = servers.serve_connections() => return never,
                Some(()) = self.requests.recv() => {}
                Some(()) = self.hangups.recv() => {}
            }
            let Err(error) = self.restart_process(&mut servers, backend).await;
            tracing::error!(%error, "graceful restart failed");
        }
    }

    async fn restart_process(
        &self,
        servers: &mut Servers,
        backend: &VolumeBackend,
    ) -> Result<Infallible, RestartError> {
        let shards = &backend.shards;
        let mut checked_tls_count = self.tls_connections.get_count();
        let tls_count = loop {
            let mut state = self.save_state(servers, &shards.lock_states(), checked_tls_count, &mut Vec::new());
            // The check needs no copy of their data.
            state.core.mutations.clear();
            let state_file = create_state_file(&state)?;
            tokio::select! {
                never = servers.serve_connections() => match never {},
                result = self.check_program(state_file) => result?,
            }
            let suspension = servers.nbd.suspend_connections(ACCEPT_DURATION);
            timeout(SUSPENSION_TIMEOUT, suspension).await.map_err(|_| RestartError::SuspensionTimeout)?;
            match self.tls_connections.get_count() {
                // The check has permitted closing connections over TLS only if it saw one, so it runs once more.
                tls_count @ 1.. if checked_tls_count == 0 => checked_tls_count = tls_count,
                tls_count => break tls_count,
            }
        };

        // The shards stay locked, so that they send nothing after their state is saved.
        let mut locked_shards = shards.lock_states();
        for (state, shard) in locked_shards.iter_mut().zip(shards.get_all()) {
            state.route_events(shard.get_time());
            servers.complete_mutations(state);
            state.update_meters();
        }
        // The successor takes each saved connection that it does not inherit for a lost one.
        backend.ledger_file.save_entries().unwrap_or_else(|error| tracing::error!(%error, "cannot record the clients"));
        backend
            .earlier_tokens
            .iter()
            .filter(|tokens| tokens.has_entries())
            .for_each(|tokens| _ = tokens.save_entries());
        let mut descriptors = Vec::new();
        let state_file = create_state_file(&InheritedState {
            volume_usage: shards.ledger.as_ref().map(|ledger| ledger.list_usage(get_unix_milliseconds())),
            ..self.save_state(servers, &locked_shards, tls_count, &mut descriptors)
        })?;
        descriptors.push(state_file.as_fd());
        // Until the successor has a handler, another request would terminate it.
        set_signal_mask(libc::SIG_BLOCK);
        let result = set_descriptor_flags(&descriptors, FdFlags::empty())
            .and_then(|()| Err(self.build_command().env(STATE_VARIABLE, state_file.as_raw_fd().to_string()).exec()));
        set_signal_mask(libc::SIG_UNBLOCK);
        // SAFETY: this restores the Rust runtime's disposition, which `exec` has reset. No handler is involved.
        unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
        set_descriptor_flags(&descriptors, FdFlags::CLOEXEC)?;
        Ok(result?)
    }

    fn build_command(&self) -> Command {
        let mut command = Command::new(&self.program);
        let mut arguments = std::env::args_os();
        command.arg0(arguments.next().unwrap_or_default()).args(arguments).env_remove(STATE_VARIABLE);
        command
    }

    /// There is no way back after `exec`, so a child process first shows that the program would start.
    async fn check_program(&self, state_file: File) -> Result<(), RestartError> {
        let mut command = tokio::process::Command::from(self.build_command());
        command
            .env(CHECK_VARIABLE, "1")
            .env("TERVOL_LOG", "off")
            .stdin(state_file)
            .stdout(Stdio::null())
            .kill_on_drop(true);
        let message = match timeout(CHECK_TIMEOUT, command.output()).await {
            Ok(Ok(output)) if output.status.success() => return Ok(()),
            Ok(Ok(output)) => format!("{} ({})", String::from_utf8_lossy(&output.stderr).trim(), output.status),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no exit within timeout={CHECK_TIMEOUT:?}"),
        };
        Err(RestartError::Refused { program: self.program.clone(), message })
    }

    /// Appends the descriptors that the state refers to.
    fn save_state<'a>(
        &self,
        servers: &'a Servers,
        shards: &[MutexGuard<State>],
        tls_connection_count: usize,
        descriptors: &mut Vec<BorrowedFd<'a>>,
    ) -> InheritedState {
        let cores: Vec<_> = shards.iter().map(|shard| &shard.core).collect();
        let client_ids = servers.list_client_ids();
        InheritedState {
            identity: self.identity.clone(),
            core: GatewayCore::save_state(&cores, &client_ids),
            revocations: self.credentials.list_revocations(),
            tls_connection_count,
            servers: servers.save_state(descriptors),
            listen_addresses: self.listen_addresses.clone(),
            may_have_tls_mutations: Some(tls_connection_count > 0 || self.unfinished_peer.strong_count() > 0),
            volume_usage: None,
        }
    }
}

fn create_state_file(state: &InheritedState) -> io::Result<File> {
    let mut file = File::from(memfd_create("restart-state", MemfdFlags::CLOEXEC)?);
    write_state(BufWriter::new(&file), state)?;
    file.rewind()?;
    Ok(file)
}

/// Returns the path that was passed to `exec`. Its symbolic links stay unresolved, because an upgrade may change them.
fn locate_program() -> io::Result<PathBuf> {
    let path = Path::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    // After `fexecve`, the path names a descriptor.
    if path.starts_with("/dev/fd") || path.starts_with("/proc") || !path.is_file() {
        return std::env::current_exe();
    }
    std::path::absolute(path)
}

/// Logs the error of a successor instead of returning it, because an exit would drop the guests that it has inherited.
pub fn tolerate_error<T, E: std::fmt::Display>(is_successor: bool, result: Result<T, E>) -> Result<Option<T>, E> {
    match result {
        Err(error) if is_successor => {
            tracing::error!(%error, "the graceful restart is incomplete: correct the cause, and reload again");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Fails unless all `addresses` can be bound at once after the predecessor has closed `released_addresses`.
fn check_addresses(addresses: &[SocketAddr], mut released_addresses: Vec<SocketAddr>) -> Result<(), RestartError> {
    let mut listeners = Vec::new();
    for &address in addresses {
        match released_addresses.iter().position(|released| *released == address) {
            Some(index) => _ = released_addresses.swap_remove(index),
            None => {
                listeners.push(TcpListener::bind(address).map_err(|error| RestartError::Listen { address, error })?)
            }
        }
    }
    Ok(())
}

fn write_state(mut destination: impl Write, state: &InheritedState) -> io::Result<()> {
    destination.write_all(&[FORMAT_VERSION])?;
    minicbor::encode(state, minicbor::encode::write::Writer::new(&mut destination)).map_err(io::Error::other)?;
    destination.flush()
}

fn read_state(mut source: impl Read, identity: &(String, PathBuf)) -> Result<InheritedState, RestartError> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    // The file is in memory, and decoding makes another copy.
    drop(source);
    let state: InheritedState = match bytes.split_first().ok_or_else(minicbor::decode::Error::end_of_input)? {
        (&FORMAT_VERSION, remainder) => decode_tagged(remainder)?,
        (&format_version, _) => return Err(RestartError::FormatVersion { format_version }),
    };
    if state.identity != *identity {
        return Err(RestartError::ConfigChanged { previous: state.identity, configured: identity.clone() });
    }
    Ok(state)
}

pub(super) fn adopt_descriptor(descriptor: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: `fcntl` accepts any number. A descriptor that this process opened itself has `FD_CLOEXEC`.
    if descriptor <= libc::STDERR_FILENO || unsafe { libc::fcntl(descriptor, libc::F_GETFD) } != 0 {
        return Err(io::Error::other(format!("descriptor={descriptor} of {STATE_VARIABLE} was not inherited")));
    }
    // SAFETY: the descriptor is open and inherited, so nothing owns it. The flag below prevents a second adoption.
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
    fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

fn set_descriptor_flags(descriptors: &[BorrowedFd], flags: FdFlags) -> io::Result<()> {
    Ok(descriptors.iter().try_for_each(|descriptor| fcntl_setfd(descriptor, flags))?)
}

/// Blocks or unblocks SIGHUP and SIGUSR2 in this thread.
fn set_signal_mask(operation: libc::c_int) {
    // SAFETY: `sigemptyset` initializes the set, and all pointers are valid or null.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGHUP);
        libc::sigaddset(&mut signals, libc::SIGUSR2);
        libc::pthread_sigmask(operation, &signals, std::ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_identity() -> (String, PathBuf) {
        ("g".into(), "/s".into())
    }

    #[test]
    fn keep_bytes_of_inherited_state() {
        let parts: [&[u8]; _] = [
            b"\x06\x86\x82\x61g\x62/s",
            // The core: no attachment, and one detach.
            b"\x86\x80\x81\x84\x01\x62db\x02\x03",
            // Clients with a process and its parent, with a token, with a lock, and with an error.
            b"\x84\x82\x00\x82\x01\x82\x01\x81\x82\x85\x01\x02\x03\x04\x05\x85\x01\x02\x06\x07\x08",
            b"\x82\x00\x82\x01\x82\x00\x82\x83\x01\x02\x03\x82\x04\x05",
            b"\x82\x00\x82\x01\x82\x02\x80\x82\x02\x81\x82\x04\x80",
            // One attach, and the cluster ID.
            b"\x81\x84\x62db\x07\x83\x01\x02\x03\x04\x09",
            // One volume with a write of one byte.
            b"\x81\x82\x01\x82\x81\x83\x00\x00\x07\x81\x85\x02\x01\x82\x00\x81\x41w\x00\x80",
            // The revocations, and the number of TLS connections.
            b"\x82\x80\x01\x00",
            // The listener, and one connection with two contexts, input and output.
            b"\x82\x03\x81\x83\x04\x10\x84\x84\x10\xf4\xf5\x82\x82\x00\x80\x82\x01\x81\x06\x41i\x41o",
            // Its write in flight, and one evicted range.
            b"\x84\x81\x83\x07\x85\x00\x01\x09\x02\x01\x00\x81\x83\x01\x02\x03\xf6\xf4",
            // The listen addresses.
            b"\x80",
        ];
        let (expected, mut bytes) = (parts.concat(), Vec::new());
        write_state(&mut bytes, &read_state(expected.as_slice(), &build_identity()).unwrap()).unwrap();
        assert_eq!(bytes, expected);
    }

    #[test]
    fn refuse_state_of_earlier_format() {
        let message = read_state([4, 1, b'g'].as_slice(), &build_identity()).map(drop).unwrap_err().to_string();
        assert!(message.contains("format_version=4") && message.contains("restart the gateway"), "message={message}");
    }
}
