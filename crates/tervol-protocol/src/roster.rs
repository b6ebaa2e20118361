//! A set of servers in constant size. Two different sets have equal counts and sums with a probability of about 2^-64.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Revision, ServerId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ServerRoster {
    #[n(0)]
    pub server_count: usize,
    /// Wraps. Each `ServerId` is a hash of a name.
    #[n(1)]
    id_sum: u64,
    /// The revision at which a leader has computed the set. Each addition of a server raises it.
    #[cbor(n(2), default)]
    pub revision: Revision,
}

impl ServerRoster {
    /// `server_id` must not be in the set yet.
    pub fn add_server(self, server_id: ServerId) -> Self {
        Self { server_count: self.server_count + 1, id_sum: self.id_sum.wrapping_add(server_id.0), ..self }
    }

    /// `server_id` must be in the set.
    pub fn remove_server(self, server_id: ServerId) -> Self {
        Self { server_count: self.server_count - 1, id_sum: self.id_sum.wrapping_sub(server_id.0), ..self }
    }

    pub fn with_revision(self, revision: Revision) -> Self {
        Self { revision, ..self }
    }

    pub fn has_same_servers(&self, other: &Self) -> bool {
        (self.server_count, self.id_sum) == (other.server_count, other.id_sum)
    }
}

/// The IDs must be distinct.
impl FromIterator<ServerId> for ServerRoster {
    fn from_iter<I: IntoIterator<Item = ServerId>>(server_ids: I) -> Self {
        server_ids.into_iter().fold(Self::default(), Self::add_server)
    }
}
