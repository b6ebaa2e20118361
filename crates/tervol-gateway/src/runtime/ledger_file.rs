//! Stores the [`ClientLedger`] in `SOCKET_PATH.readers`. A connection's entry is saved before its handshake ends.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::Notify;

use super::processes::{has_process_exited, read_namespace_inode};
use super::state_file::{SaveError, StateFile, run_blocking};
use crate::{ClientEntry, ClientId, ClientLedger, ControlError};

pub(super) struct LedgerFile {
    file: StateFile,
    ledger: Mutex<ClientLedger>,
    removals: Notify,
}

impl LedgerFile {
    /// `inherited_entries` are those of the connections that a reload has kept open.
    pub fn load(socket_path: &Path, inherited_entries: Vec<ClientEntry>) -> Arc<Self> {
        let file = StateFile::new(socket_path, "readers");
        let saved_entries = file.load_state::<Vec<ClientEntry>>();
        let ledger =
            ClientLedger::new(read_namespace_inode().ok(), saved_entries.unwrap_or_default(), inherited_entries);
        Arc::new(Self { file, ledger: Mutex::new(ledger), removals: Notify::new() })
    }

    pub fn lock_ledger(&self) -> MutexGuard<'_, ClientLedger> {
        self.ledger.lock().expect("no holder of the lock panics")
    }

    /// A failure does not refuse the writer, because the controllers' record and the fence protect its volume too. Also after one, the
    /// caller must call [`Self::remove_client`].
    pub async fn record_writer(self: &Arc<Self>, client_id: ClientId, entry: ClientEntry) {
        self.lock_ledger().record_writer(client_id, entry);
        self.save_in_background().await.unwrap_or_else(|error| tracing::error!(%error, "cannot record a writer"));
    }

    /// Also after an error, the caller must call [`Self::remove_client`].
    pub async fn record_reader(self: &Arc<Self>, client_id: ClientId, entry: ClientEntry) -> Result<(), ControlError> {
        let has_stated_ids = entry.has_stated_ids;
        self.lock_ledger().insert_client(client_id, entry);
        match self.save_in_background().await {
            Err(error) if !has_stated_ids => Err(ControlError::StateNotSaved { reason: error.to_string() }),
            _ => Ok(()),
        }
    }

    pub fn remove_client(&self, client_id: ClientId) {
        if self.lock_ledger().remove_client(client_id) {
            self.removals.notify_one();
        }
    }

    /// Saves the restored clients, and then every removal. Never returns.
    pub async fn synchronize_clients(self: Arc<Self>) {
        loop {
            if let Err(error) = self.save_in_background().await {
                tracing::error!(%error, "cannot record the read-only clients");
            }
            self.removals.notified().await;
        }
    }

    async fn save_in_background(self: &Arc<Self>) -> Result<(), SaveError> {
        let ledger_file = self.clone();
        run_blocking(move || ledger_file.save_entries()).await
    }

    /// Also removes the lost connections of processes that have exited. Blocks.
    pub fn save_entries(&self) -> Result<(), SaveError> {
        self.file.save_state(|| {
            let mut exited_ids = self.lock_ledger().list_lost_processes();
            exited_ids.retain(|id| has_process_exited(*id));
            let mut ledger = self.lock_ledger();
            ledger.remove_exited_processes(&exited_ids);
            ledger.list_entries()
        })
    }
}
