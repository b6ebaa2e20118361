//! Guests with an identity: local processes and holders of tokens, which outlive their connections and their gateway's process.

use tervol_gateway::{ClientPeer, ClientProcess, ExportRequest, TlsConnection};
use tervol_protocol::{AttachmentToken, BootId, ExportMode, ExportName, ProcessId};

use super::{Simulation, get_volume_name};
use crate::{Client, GuestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestKind {
    /// A local process that opens the plain name.
    Process,
    LocalToken(AttachmentToken),
    TlsToken(AttachmentToken),
    /// Like `TlsToken`, with a second credentials name.
    OtherTlsToken(AttachmentToken),
}

pub(super) struct Guest {
    gateway: usize,
    volume: usize,
    kind: GuestKind,
    is_running: bool,
    connection_count: u64,
}

/// Returns the process behind the clients without a [`GuestId`]. It exits with its gateway's process, which has `boot_id`.
pub(super) fn build_default_process(gateway: usize, boot_id: BootId) -> ProcessId {
    ProcessId { start_ticks: Some(boot_id.0), ..build_process(gateway, -1) }
}

/// Returns `None` unless `peer` is a [`GuestKind::Process`].
pub(super) fn find_guest_process(peer: ClientPeer) -> Option<ProcessId> {
    let ClientPeer::Process(process) = peer else { return None };
    (process.id.pid >= 0).then_some(process.id)
}

fn build_process(gateway: usize, pid: i32) -> ProcessId {
    ProcessId { kernel_boot_id: None, namespace_inode: gateway as u64, pid, start_ticks: None, pidfd_inode: None }
}

impl Simulation {
    /// No other writer may write between two writes of the guest, so it must close no connection before [`Self::stop_guest`].
    pub fn start_guest(&mut self, gateway: usize, volume: usize, kind: GuestKind) -> GuestId {
        self.guests.push(Guest { gateway, volume, kind, is_running: true, connection_count: 0 });
        GuestId(self.guests.len() - 1)
    }

    /// Starts to open a connection. The guest's gateway must be running.
    pub fn connect_guest(&mut self, guest_id: GuestId) -> Client {
        let guest = &mut self.guests[guest_id.0];
        assert!(guest.is_running, "{guest_id:?} has stopped");
        guest.connection_count += 1;
        let Guest { gateway, volume, kind, connection_count: sequence, .. } = *guest;
        let name = get_volume_name(volume);
        let (name, peer) = match kind {
            GuestKind::Process => {
                let process = ClientProcess { id: build_process(gateway, guest_id.0 as i32), parent_id: None };
                (ExportName::new(&name, ExportMode::Plain), ClientPeer::Process(process))
            }
            GuestKind::LocalToken(token) => (ExportName::from_token(&name, token), ClientPeer::Unidentified),
            GuestKind::TlsToken(token) | GuestKind::OtherTlsToken(token) => {
                let credentials_id = if kind == GuestKind::TlsToken(token) { 1 } else { 2 };
                (ExportName::from_token(&name, token), ClientPeer::Tls(TlsConnection { credentials_id, sequence }))
            }
        };
        let client = self.open_export(gateway, volume, ExportRequest { name, peer, is_forced: false });
        Client {
            guest_id: Some(guest_id),
            tls_sequence: matches!(peer, ClientPeer::Tls(_)).then_some(sequence),
            ..client
        }
    }

    /// The guest continues as a new process on `gateway`, and its old process exits. The caller must release the old clients.
    pub fn migrate_process(&mut self, guest_id: GuestId, gateway: usize) {
        self.guests[guest_id.0].gateway = gateway;
    }

    /// The guest's process exits. The caller must release its clients.
    pub fn stop_guest(&mut self, guest_id: GuestId) {
        self.guests[guest_id.0].is_running = false;
    }

    pub(super) fn has_process_exited(&self, process: ProcessId, boot_id: BootId) -> bool {
        match usize::try_from(process.pid) {
            Ok(index) => {
                !self.guests[index].is_running || process != build_process(self.guests[index].gateway, process.pid)
            }
            Err(_) => process.start_ticks != Some(boot_id.0),
        }
    }

    pub(super) fn has_later_tls_connection(&self, client: Client) -> bool {
        let connection = client.guest_id.zip(client.tls_sequence);
        connection.is_some_and(|(guest_id, sequence)| sequence < self.guests[guest_id.0].connection_count)
    }
}
