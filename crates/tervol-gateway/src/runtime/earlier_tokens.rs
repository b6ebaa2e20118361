//! Binds a token to its first client over TLS until the finalization to cluster version 8, before which the controllers cannot.
//!
//! The file is that of release 0.3.1, so an upgrade and a rollback both keep its refusals. No token with a `TokenBinding` enters it.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use minicbor::{Decode, Encode};
use tervol_protocol::{AttachmentToken, ExportIds, ExportMode, ExportName};

use super::state_file::{StateFile, run_blocking};
use crate::ClientPeer;
use crate::client_ledger::PeerId;

/// The fields that release 0.3.1 needs of a connection over TLS.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
struct EarlierEntry {
    #[n(0)]
    peer_id: PeerId,
    #[n(1)]
    name: String,
    #[n(2)]
    ids: ExportIds,
    #[n(3)]
    has_stated_ids: bool,
    #[n(6)]
    token: Option<EarlierToken>,
}

#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
struct EarlierToken {
    #[n(0)]
    token: AttachmentToken,
    /// Whether a client of another name has opened `token` later.
    #[n(1)]
    is_superseded: bool,
    /// Whether a connection of the same name has done so, while this one was open.
    #[cbor(n(2), default, skip_if = "tervol_protocol::encoding::is_default")]
    is_replaced: bool,
}

pub(super) struct EarlierTokens {
    file: StateFile,
    /// Only the latest token of each volume has entries.
    entries: Mutex<Vec<EarlierEntry>>,
}

impl EarlierTokens {
    pub fn load(path: PathBuf) -> Arc<Self> {
        let file = StateFile::create_durable(path);
        let mut entries = file.load_state::<Vec<EarlierEntry>>().unwrap_or_default();
        entries.retain(|entry| entry.token.is_some());
        Arc::new(Self { file, entries: Mutex::new(entries) })
    }

    fn lock_entries(&self) -> MutexGuard<'_, Vec<EarlierEntry>> {
        self.entries.lock().expect("no holder of the lock panics")
    }

    pub fn has_other_client(&self, token: AttachmentToken, peer: ClientPeer) -> bool {
        self.lock_entries().iter().any(|entry| {
            entry.token.filter(|earlier| earlier.token == token).is_some_and(|earlier| {
                match entry.peer_id == peer.into() {
                    true => earlier.is_superseded || earlier.is_replaced,
                    false => !earlier.is_superseded,
                }
            })
        })
    }

    /// Must precede the client's first write. A failed save refuses no guest, and this process still refuses the other clients.
    pub async fn record_client(self: &Arc<Self>, volume_name: &str, token: AttachmentToken, peer: ClientPeer) {
        let entry = EarlierEntry {
            peer_id: peer.into(),
            name: ExportName::new(volume_name, ExportMode::Token).to_string(),
            ids: ExportIds { cluster_id: token.cluster_id, volume_id: token.volume_id, instance_id: None },
            has_stated_ids: true,
            token: Some(EarlierToken { token, is_superseded: false, is_replaced: false }),
        };
        {
            let mut entries = self.lock_entries();
            entries.retain(|other| other.ids != entry.ids || other.token.is_some_and(|earlier| earlier.token >= token));
            if !entries.contains(&entry) {
                entries.push(entry);
            }
        }
        let tokens = self.clone();
        let result = run_blocking(move || tokens.file.save_state(|| tokens.lock_entries().clone())).await;
        result.unwrap_or_else(|error| tracing::error!(%error, "cannot record the client of a token"));
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::encoding::decode_tagged_exact;
    use tervol_protocol::{ClusterId, Revision, VolumeId};

    use super::*;
    use crate::TlsConnection;

    fn build_token(revision: u64) -> AttachmentToken {
        AttachmentToken { cluster_id: ClusterId(2), volume_id: VolumeId(3), revision: Revision(revision) }
    }

    fn build_peer(credentials_id: u64) -> ClientPeer {
        ClientPeer::Tls(TlsConnection { credentials_id, sequence: 0 })
    }

    fn list_refusals(tokens: &EarlierTokens, revision: u64) -> [bool; 3] {
        [build_peer(1), build_peer(2), ClientPeer::Unidentified]
            .map(|peer| tokens.has_other_client(build_token(revision), peer))
    }

    #[tokio::test]
    async fn refuse_other_clients_after_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let load_tokens = || EarlierTokens::load(directory.path().join("readers"));
        load_tokens().record_client("db", build_token(5), build_peer(1)).await;
        assert_eq!([5, 6].map(|revision| list_refusals(&load_tokens(), revision)), [[false, true, true], [false; 3]]);
        load_tokens().record_client("db", build_token(6), build_peer(2)).await;
        assert_eq!(list_refusals(&load_tokens(), 6), [true, false, true]);
        assert_eq!(load_tokens().lock_entries().len(), 1);
    }

    #[test]
    fn refuse_client_that_release_0_3_1_has_superseded() {
        let directory = tempfile::tempdir().unwrap();
        let tokens = EarlierTokens::load(directory.path().join("readers"));
        for (credentials_id, is_superseded) in [(b"\x01", b"\xf5"), (b"\x02", b"\xf4")] {
            let middle = b"\x68db+token\x82\x02\x03\xf5\xf6\xf6\x82\x83\x02\x03\x05";
            let bytes = [b"\x87\x82\x02\x81".as_slice(), credentials_id, middle, is_superseded].concat();
            tokens.lock_entries().push(decode_tagged_exact(&bytes).unwrap());
        }
        assert_eq!(list_refusals(&tokens, 5), [true, false, true]);
    }
}
