//! Stands in for the `TokenBinding` of a token over TLS until the finalization to cluster version 8, before which the controllers have none.
//!
//! The file is that of release 0.3.1, so an upgrade and a rollback both keep its refusals. No token with a `TokenBinding` enters it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use minicbor::{Decode, Encode};
use tervol_protocol::{AttachmentToken, ExportIds, ExportMode, ExportName};

use super::state_file::{SaveError, StateFile, run_blocking};
use crate::client_ledger::PeerId;
use crate::{ClientId, ClientPeer, TlsConnection};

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
    /// Whether a connection of the same name has done so, and the peer of this one has not ended it.
    #[cbor(n(2), default, skip_if = "tervol_protocol::encoding::is_default")]
    is_replaced: bool,
}

#[derive(Default)]
struct TokenState {
    /// Only the latest token of each volume has entries.
    entries: Vec<EarlierEntry>,
    /// The open connections, each with its entry in `entries`.
    connections: BTreeMap<ClientId, OpenConnection>,
}

struct OpenConnection {
    entry: EarlierEntry,
    sequence: u64,
    is_replaced: bool,
}

impl OpenConnection {
    /// Returns the entry that refuses the client, once the gateway has ended this connection.
    fn build_refusal(&self) -> Option<EarlierEntry> {
        let token = self.entry.token.map(|earlier| EarlierToken { is_replaced: true, ..earlier });
        self.is_replaced.then(|| EarlierEntry { token, ..self.entry.clone() })
    }
}

pub(super) struct EarlierTokens {
    file: StateFile,
    state: Mutex<TokenState>,
}

impl EarlierTokens {
    pub fn load(path: PathBuf) -> Arc<Self> {
        let file = StateFile::create_durable(path);
        let mut entries = file.load_state::<Vec<EarlierEntry>>().unwrap_or_default();
        entries.retain(|entry| entry.token.is_some());
        Arc::new(Self { file, state: Mutex::new(TokenState { entries, ..TokenState::default() }) })
    }

    fn lock_state(&self) -> MutexGuard<'_, TokenState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    pub fn has_entries(&self) -> bool {
        !self.lock_state().entries.is_empty()
    }

    pub fn has_other_client(&self, token: AttachmentToken, peer: ClientPeer) -> bool {
        self.lock_state().entries.iter().any(|entry| {
            entry.token.filter(|earlier| earlier.token == token).is_some_and(|earlier| {
                match entry.peer_id == peer.into() {
                    true => earlier.is_superseded || earlier.is_replaced,
                    false => !earlier.is_superseded,
                }
            })
        })
    }

    /// Must precede the client's first write. Fails only if the save fails while the client's earlier connection is open,
    /// because the next process would readmit that one. This process refuses the other clients even without the file.
    pub async fn record_client(
        self: &Arc<Self>,
        client_id: ClientId,
        connection: TlsConnection,
        volume_name: &str,
        token: AttachmentToken,
        is_multi_writer: bool,
    ) -> Result<(), SaveError> {
        let entry = EarlierEntry {
            peer_id: ClientPeer::Tls(connection).into(),
            name: ExportName::new(volume_name, ExportMode::Token).to_string(),
            ids: ExportIds { cluster_id: token.cluster_id, volume_id: token.volume_id, instance_id: None },
            has_stated_ids: true,
            token: Some(EarlierToken { token, is_superseded: false, is_replaced: false }),
        };
        let has_replaced_connection = {
            let TokenState { entries, connections } = &mut *self.lock_state();
            entries.retain(|other| other.ids != entry.ids || other.token.is_some_and(|earlier| earlier.token >= token));
            if !entries.contains(&entry) {
                entries.push(entry.clone());
            }
            // Two handshakes can call this in another order than that of their admissions.
            let mut is_replaced = false;
            for other in connections.values_mut().filter(|other| other.entry == entry && !is_multi_writer) {
                other.is_replaced |= other.sequence < connection.sequence;
                is_replaced |= other.sequence > connection.sequence;
            }
            connections
                .insert(client_id, OpenConnection { entry: entry.clone(), sequence: connection.sequence, is_replaced });
            connections.values().any(|other| other.entry == entry && other.is_replaced)
        };
        let tokens = self.clone();
        run_blocking(move || tokens.save_entries())
            .await
            .or_else(|error| if has_replaced_connection { Err(error) } else { Ok(()) })
    }

    /// The gateway closes the connection, so its client may reconnect.
    pub fn mark_connection_lost(&self, client_id: ClientId) {
        let mut state = self.lock_state();
        let refusal = state.connections.remove(&client_id).and_then(|connection| connection.build_refusal());
        state.entries.extend(refusal);
    }

    /// The peer has ended the connection. Returns whether [`Self::save_entries`] is due.
    pub fn remove_client(&self, client_id: ClientId) -> bool {
        self.lock_state().connections.remove(&client_id).is_some_and(|connection| connection.is_replaced)
    }

    /// Saves the state for the next process, for which this one has ended all open connections. Blocks, and logs a failure.
    pub fn save_entries(&self) -> Result<(), SaveError> {
        let list_entries = || {
            let state = self.lock_state();
            let refusals = state.connections.values().filter_map(OpenConnection::build_refusal);
            Vec::from_iter(state.entries.iter().cloned().chain(refusals))
        };
        let result = self.file.save_state(list_entries);
        result.inspect_err(|error| tracing::error!(%error, "cannot record the client of a token"))
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::encoding::decode_tagged_exact;
    use tervol_protocol::{ClusterId, Revision, VolumeId};

    use super::*;

    fn build_token(revision: u64) -> AttachmentToken {
        AttachmentToken { cluster_id: ClusterId(2), volume_id: VolumeId(3), revision: Revision(revision) }
    }

    fn build_peer(credentials_id: u64) -> ClientPeer {
        ClientPeer::Tls(TlsConnection { credentials_id, sequence: 0 })
    }

    /// `sequence` is also the `ClientId`.
    async fn open_token(
        tokens: &Arc<EarlierTokens>,
        revision: u64,
        name_id: u64,
        sequence: u64,
        is_multi_writer: bool,
    ) {
        let connection = TlsConnection { credentials_id: name_id, sequence };
        tokens
            .record_client(ClientId(sequence), connection, "db", build_token(revision), is_multi_writer)
            .await
            .unwrap()
    }

    fn list_refusals(tokens: &EarlierTokens, revision: u64) -> [bool; 3] {
        [build_peer(1), build_peer(2), ClientPeer::Unidentified]
            .map(|peer| tokens.has_other_client(build_token(revision), peer))
    }

    #[tokio::test]
    async fn refuse_other_clients_after_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let load_tokens = || EarlierTokens::load(directory.path().join("readers"));
        open_token(&load_tokens(), 5, 1, 1, false).await;
        assert_eq!([5, 6].map(|revision| list_refusals(&load_tokens(), revision)), [[false, true, true], [false; 3]]);
        open_token(&load_tokens(), 6, 2, 1, false).await;
        assert_eq!(list_refusals(&load_tokens(), 6), [true, false, true]);
        assert_eq!(load_tokens().lock_state().entries.len(), 1);
    }

    #[tokio::test]
    async fn refuse_credentials_name_only_if_gateway_has_ended_its_replaced_connection() {
        type EndConnection = fn(&EarlierTokens);
        // Each case has the refusal by this process, and that by the next one.
        let cases: [(&str, EndConnection, [bool; 2]); _] = [
            ("crash", |_| {}, [false, true]),
            ("revocation", |tokens| tokens.mark_connection_lost(ClientId(1)), [true; 2]),
            ("close or reset", |tokens| _ = tokens.remove_client(ClientId(1)), [false; 2]),
        ];
        for (case, end_connection, expected) in cases {
            for (sequences, is_multi_writer) in [([1, 2, 3], false), ([3, 2, 1], false), ([1, 2, 3], true)] {
                let directory = tempfile::tempdir().unwrap();
                let load_tokens = || EarlierTokens::load(directory.path().join("readers"));
                let tokens = load_tokens();
                for sequence in sequences {
                    open_token(&tokens, 5, 1, sequence, is_multi_writer).await;
                }
                assert_eq!(tokens.remove_client(ClientId(2)), !is_multi_writer);
                end_connection(&tokens);
                tokens.save_entries().unwrap();
                let refusals = [tokens, load_tokens()].map(|tokens| list_refusals(&tokens, 5)[0]);
                assert_eq!(refusals, expected.map(|is_refused| is_refused && !is_multi_writer), "case={case}");
                assert_eq!(list_refusals(&load_tokens(), 6), [false; 3]);
            }
        }
    }

    #[tokio::test]
    async fn refuse_only_superseding_connection_while_file_is_unwritable() {
        let directory = tempfile::tempdir().unwrap();
        let tokens = EarlierTokens::load(directory.path().join("missing/readers"));
        let is_admitted = async |sequence| {
            let connection = TlsConnection { credentials_id: 1, sequence };
            tokens.record_client(ClientId(sequence), connection, "db", build_token(5), false).await.is_ok()
        };
        assert!(is_admitted(1).await);
        for sequence in [2, 3] {
            assert!(!is_admitted(sequence).await, "a restart would readmit the superseded connection");
            tokens.remove_client(ClientId(sequence));
        }
        tokens.remove_client(ClientId(1));
        assert!(is_admitted(4).await);
    }

    #[test]
    fn refuse_client_that_release_0_3_1_has_superseded() {
        let directory = tempfile::tempdir().unwrap();
        let tokens = EarlierTokens::load(directory.path().join("readers"));
        for (credentials_id, is_superseded) in [(b"\x01", b"\xf5"), (b"\x02", b"\xf4")] {
            let middle = b"\x68db+token\x82\x02\x03\xf5\xf6\xf6\x82\x83\x02\x03\x05";
            let bytes = [b"\x87\x82\x02\x81".as_slice(), credentials_id, middle, is_superseded].concat();
            tokens.lock_state().entries.push(decode_tagged_exact(&bytes).unwrap());
        }
        assert_eq!(list_refusals(&tokens, 5), [true, false, true]);
    }
}
