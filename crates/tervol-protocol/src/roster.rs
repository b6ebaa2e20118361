//! A set of servers in constant size. Two different sets have equal rosters with a probability of about 2^-64.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::ServerId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ServerRoster {
    #[n(0)]
    pub server_count: usize,
    /// Wraps. Each `ServerId` is a hash of a name.
    #[n(1)]
    id_sum: u64,
}

impl ServerRoster {
    /// `server_id` must not be in the set yet.
    pub fn add_server(self, server_id: ServerId) -> Self {
        Self { server_count: self.server_count + 1, id_sum: self.id_sum.wrapping_add(server_id.0) }
    }

    /// `server_id` must be in the set.
    pub fn remove_server(self, server_id: ServerId) -> Self {
        Self { server_count: self.server_count - 1, id_sum: self.id_sum.wrapping_sub(server_id.0) }
    }
}

/// The IDs must be distinct.
impl FromIterator<ServerId> for ServerRoster {
    fn from_iter<I: IntoIterator<Item = ServerId>>(server_ids: I) -> Self {
        server_ids.into_iter().fold(Self::default(), Self::add_server)
    }
}
