//! The first message in each direction of a connection. The dialer sends its hello first.
//!
//! | Bytes | Content |
//! |---|---|
//! | 4 | `TRVL` |
//! | 4 | The highest supported version, big-endian. Protocol 4 and older have their only version here |
//! | 1 | The lane in the low 3 bits, and the shard key above them |
//! | 1 | The gateway's shard |
//! | 2 | The length of the body, big-endian |
//! | | `HelloBody`, in the tagged encoding |

use std::io;

use minicbor::{Decode, Encode};
use tervol_protocol::encoding::{decode_tagged, encode_tagged};
use tervol_protocol::{ClusterId, ClusterVersion, Lane, ShardIndex, ShardKey, VersionRange};

use crate::tls::TlsStream;

const MAGIC: u32 = u32::from_be_bytes(*b"TRVL");
const LANE_BIT_COUNT: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HelloError {
    #[error("the peer's magic={magic:#010x} is not that of the Tervol node protocol")]
    WrongMagic { magic: u32 },
    #[error(
        "peer_versions={peer_versions} of the node protocol do not overlap local_versions={}",
        VersionRange::get_supported()
    )]
    VersionMismatch { peer_versions: VersionRange },
    #[error("peer_cluster_id={peer_cluster_id} does not equal local_cluster_id={local_cluster_id}")]
    ClusterMismatch { peer_cluster_id: ClusterId, local_cluster_id: ClusterId },
    #[error("lane_index={lane_index} is unknown")]
    UnknownLane { lane_index: u8 },
    #[error("shard_key={key_index} is unknown")]
    UnknownShardKey { key_index: u8 },
    #[error("gateway_shard={shard_index} is unknown")]
    UnknownGatewayShard { shard_index: u8 },
    #[error("cannot decode the peer's hello: {0}")]
    Malformed(#[from] minicbor::decode::Error),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hello {
    /// A leader offers only the cluster version, so that it admits exactly the nodes that support it.
    pub versions: VersionRange,
    pub release: Option<[u16; 3]>,
    /// `None` from a controller, and from a node that has received no config yet.
    pub cluster_id: Option<ClusterId>,
    pub lane: Lane,
    pub shard_key: ShardKey,
    /// Of the dialer, if that is a gateway.
    pub gateway_shard: ShardIndex,
    pub incarnation: u64,
    /// Orders the periods of controller leadership. Other nodes send 0.
    pub leader_term: u64,
}

#[derive(Encode, Decode)]
struct HelloBody {
    #[n(0)]
    min_version: ClusterVersion,
    #[n(1)]
    incarnation: u64,
    #[n(2)]
    leader_term: u64,
    #[n(3)]
    cluster_id: Option<ClusterId>,
    #[n(4)]
    release: Option<[u16; 3]>,
}

impl Hello {
    pub fn validate_cluster_id(&self, local_cluster_id: Option<ClusterId>) -> Result<(), HelloError> {
        match self.cluster_id.zip(local_cluster_id) {
            Some((peer_cluster_id, local_cluster_id)) if peer_cluster_id != local_cluster_id => {
                Err(HelloError::ClusterMismatch { peer_cluster_id, local_cluster_id })
            }
            _ => Ok(()),
        }
    }

    pub fn encode_to_vec(self) -> Vec<u8> {
        let Self { versions, release, cluster_id, lane, shard_key, gateway_shard, incarnation, leader_term } = self;
        let body =
            encode_tagged(&HelloBody { min_version: versions.min, incarnation, leader_term, cluster_id, release });
        let fields: [&[u8]; 5] = [
            &MAGIC.to_be_bytes(),
            &versions.max.0.to_be_bytes(),
            &[(shard_key.get_index() as u8) << LANE_BIT_COUNT | lane as u8, gateway_shard.get_index() as u8],
            &(body.len() as u16).to_be_bytes(),
            &body,
        ];
        fields.concat()
    }

    /// The outer error is that of `stream`.
    pub async fn read_from(stream: &mut TlsStream) -> io::Result<Result<Self, HelloError>> {
        let magic = u32::from_be_bytes(stream.read_bytes().await?);
        if magic != MAGIC {
            return Ok(Err(HelloError::WrongMagic { magic }));
        }
        let max_version = ClusterVersion(u32::from_be_bytes(stream.read_bytes().await?));
        if max_version < ClusterVersion::FIRST {
            let peer_versions = VersionRange { min: max_version, max: max_version };
            return Ok(Err(HelloError::VersionMismatch { peer_versions }));
        }
        let route = stream.read_bytes().await?;
        let body_length = usize::from(u16::from_be_bytes(stream.read_bytes().await?));
        stream.fill_plaintext(body_length).await?;
        Ok(Self::decode_fields(max_version, route, stream.plaintext.drain(..body_length).as_slice()))
    }

    fn decode_fields(
        max_version: ClusterVersion,
        [route, shard_index]: [u8; 2],
        body: &[u8],
    ) -> Result<Self, HelloError> {
        let HelloBody { min_version, incarnation, leader_term, cluster_id, release } = decode_tagged(body)?;
        let versions = VersionRange { min: min_version, max: max_version };
        VersionRange::get_supported()
            .negotiate_version(versions)
            .ok_or(HelloError::VersionMismatch { peer_versions: versions })?;
        let key_index = route >> LANE_BIT_COUNT;
        let lane_index = route % (1 << LANE_BIT_COUNT);
        let lane = *Lane::ALL.get(usize::from(lane_index)).ok_or(HelloError::UnknownLane { lane_index })?;
        let shard_key = ShardKey::from_index(key_index.into()).ok_or(HelloError::UnknownShardKey { key_index })?;
        let gateway_shard =
            ShardIndex::from_index(shard_index.into()).ok_or(HelloError::UnknownGatewayShard { shard_index })?;
        Ok(Self { versions, release, cluster_id, lane, shard_key, gateway_shard, incarnation, leader_term })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN_BYTES: &[u8] = b"TRVL\0\0\0\x05\x2b\x03\0\x05\x84\x05\x07\x09\x0b";

    fn build_hello(min_version: u32, max_version: u32) -> Hello {
        Hello {
            versions: VersionRange { min: ClusterVersion(min_version), max: ClusterVersion(max_version) },
            release: None,
            cluster_id: Some(ClusterId(11)),
            lane: Lane::Base,
            shard_key: ShardKey::from_index(5).unwrap(),
            gateway_shard: ShardIndex::from_index(3).unwrap(),
            incarnation: 7,
            leader_term: 9,
        }
    }

    async fn receive_hello(bytes: &[u8]) -> Result<Hello, HelloError> {
        let (mut dialer, mut acceptor) = crate::tls::connect_streams().await;
        dialer.write_bytes(bytes).await.unwrap();
        Hello::read_from(&mut acceptor).await.unwrap()
    }

    #[tokio::test]
    async fn match_golden_bytes() {
        assert_eq!(build_hello(5, 5).encode_to_vec(), GOLDEN_BYTES);
        assert_eq!(receive_hello(GOLDEN_BYTES).await.unwrap(), build_hello(5, 5));
    }

    #[tokio::test]
    async fn accept_later_version_with_unknown_field() {
        let bytes = b"TRVL\0\0\0\x63\x2b\x03\0\x07\x86\x05\x07\x09\x0b\xf6\x01";
        assert_eq!(receive_hello(bytes).await.unwrap(), build_hello(5, 99));
    }

    #[tokio::test]
    async fn name_both_version_ranges_on_mismatch() {
        for (bytes, peer_versions) in
            [(b"TRVL\0\0\0\x04".to_vec(), "4..=4"), (build_hello(98, 99).encode_to_vec(), "98..=99")]
        {
            let message = receive_hello(&bytes).await.unwrap_err().to_string();
            assert!(message.contains(&format!("peer_versions={peer_versions}")), "{message}");
            assert!(message.contains(&format!("local_versions={}", VersionRange::get_supported())), "{message}");
        }
    }

    #[test]
    fn decode_every_single_byte_change_consistently() {
        for (index, value) in (8..GOLDEN_BYTES.len()).flat_map(|index| (0..=255).map(move |value| (index, value))) {
            let decode_bytes =
                |bytes: &[u8]| Hello::decode_fields(ClusterVersion(5), [bytes[8], bytes[9]], &bytes[12..]);
            let mut bytes = GOLDEN_BYTES.to_vec();
            bytes[index] = value;
            if let Ok(hello) = decode_bytes(&bytes) {
                assert_eq!(decode_bytes(&hello.encode_to_vec()).unwrap(), hello);
            }
        }
    }
}
