//! Decides when a token is spent: `TokenBinding::is_spent` is committed before any write that a reconnecting client could undo.
//!
//! An attachment clears that flag only if it has set the flag itself, and every superseded connection has ended at its peer.

use std::collections::BTreeSet;

use tervol_protocol::{TokenClaim, WriterRecord};

use super::WriteClaim;
use crate::ClientId;

#[derive(Clone, Default)]
pub(crate) struct TokenAccess {
    /// Whether this attachment refuses the token too. It is never cleared.
    is_spent: bool,
    /// The open connections that a later one has superseded.
    superseded_ids: BTreeSet<ClientId>,
}

fn is_single_connection(record: &WriterRecord) -> bool {
    record.find_binding().is_some_and(|binding| binding.is_single_connection)
}

impl TokenAccess {
    /// `inherited_claim` is that of an earlier attachment or process, whose connections are lost.
    pub fn new(inherited_claim: Option<TokenClaim>) -> Self {
        Self { is_spent: inherited_claim.is_some_and(|claim| claim.is_spent), superseded_ids: BTreeSet::new() }
    }

    pub fn is_spent(&self, record: &WriterRecord, pending_claims: &[WriteClaim]) -> bool {
        self.is_spent || is_single_connection(record) && !pending_claims.is_empty()
    }

    pub fn has_superseded_clients(&self) -> bool {
        !self.superseded_ids.is_empty()
    }

    /// A writer of `record` has been admitted, and has ended the right of `superseded_ids`.
    pub fn record_admission(&mut self, record: &WriterRecord, superseded_ids: &[ClientId], is_multi_writer: bool) {
        self.is_spent |= is_single_connection(record);
        // A token without a binding gets one at the finalization, while these connections may still be open.
        if !is_multi_writer {
            self.superseded_ids.extend(superseded_ids);
        }
    }

    /// The gateway closes the connection, so its client may reconnect.
    pub fn mark_connection_lost(&mut self, client_id: ClientId) {
        self.is_spent |= self.superseded_ids.remove(&client_id);
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.superseded_ids.remove(&client_id);
    }
}
