//! How a server addresses one shard of a gateway.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{GatewayId, NodeId};

pub const MAX_GATEWAY_SHARD_COUNT: usize = 16;

/// The gateway chooses a volume's shard at each attachment, so a server replies to the shard that sent the request.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct ShardIndex(u8);

impl ShardIndex {
    pub fn from_index(index: usize) -> Option<Self> {
        Self::iter_all().nth(index)
    }

    pub fn get_index(self) -> usize {
        self.0.into()
    }

    pub fn iter_all() -> impl Iterator<Item = Self> {
        (0..MAX_GATEWAY_SHARD_COUNT as u8).map(Self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct GatewayShard {
    #[n(0)]
    pub gateway_id: GatewayId,
    #[n(1)]
    pub shard_index: ShardIndex,
}

impl NodeId {
    /// Returns any other node than a gateway unchanged.
    pub fn with_gateway_shard(self, shard_index: ShardIndex) -> Self {
        match self {
            Self::Gateway(gateway_id) => Self::GatewayShard(GatewayShard { gateway_id, shard_index }),
            node_id => node_id,
        }
    }
}
