//! The encodings of Raft log entries and of the state, on disk and between controllers.
//!
//! Decoding drops nothing: a controller that ignored an unknown field would compute another state than its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use minicbor::{Decode, Encode};
use openraft::type_config::alias::{EntryOf, LeaderIdOf};
use openraft::{Entry, EntryPayload, LogId, Membership};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tervol_protocol::encoding::{decode_tagged, decode_tagged_exact, encode_tagged, is_default};
use tervol_protocol::{ClusterVersion, UnsupportedVersion, VersionRange};

use crate::{ClusterState, Command};

/// Covers the directory's files and the RPCs between controllers. A new field or command raises only the `ClusterVersion`.
pub(super) const FORMAT_VERSION: u32 = 7;
/// No node opens a directory in which `tervol-migrate` has replaced the log, but has yet to remove the snapshot.
pub(super) const CONVERTING_FORMAT_VERSION: u32 = 0;
/// Only `tervol-migrate` reads them.
pub(super) const LEGACY_FORMAT_VERSIONS: [u32; 3] = [2, 5, CONVERTING_FORMAT_VERSION];
/// The first byte of an encoded state.
const STATE_PREFIX: [u8; 1] = [FORMAT_VERSION as u8];

openraft::declare_raft_types!(pub(super) TypeConfig: D = Arc<Batch>, R = (), Node = ControllerNode);

/// A member in Raft's membership. Empty until the first change, because the founders' configurations may differ.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(default)]
pub(super) struct ControllerNode {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub api_address: String,
    /// For servers and gateways. `None` for a founder, which their configurations list.
    #[n(2)]
    pub node_address: Option<String>,
}

/// The content of one Raft log entry.
#[derive(Clone, Debug, PartialEq, Encode, Decode, derive_more::Display)]
pub(super) enum Batch {
    #[display("{} commands", _0.len())]
    #[n(0)]
    Commands(#[n(0)] Vec<Command>),
    /// A JSON array of commands of format 2 or 5. Only `tervol-migrate` applies it, but a log may retain it behind its snapshot.
    #[display("legacy commands")]
    #[n(1)]
    Legacy(#[n(0)] String),
    /// The first entry of a log that `tervol-migrate` has written. It replaces the state.
    #[display("converted state")]
    #[n(2)]
    ConvertedState(#[n(0)] Box<ClusterState>),
}

/// `cause` names what only `tervol-migrate` reads.
pub(super) fn build_conversion_error(cause: &str) -> io::Error {
    io::Error::other(format!(
        "the data directory is from an earlier release ({cause}): stop all nodes and their clients, and run \
         `tervol-migrate --directory DATA_DIRECTORY` for each controller and server. If the other controllers already run this \
         release, empty this directory instead"
    ))
}

pub(super) fn build_legacy_entry_error() -> io::Error {
    build_conversion_error("a log entry has format_version=2 or 5")
}

impl Batch {
    pub fn apply_to(&self, state: &mut ClusterState) -> io::Result<()> {
        match self {
            Self::Commands(commands) => commands.iter().for_each(|command| drop(state.apply(command))),
            Self::Legacy(_) => return Err(build_legacy_entry_error()),
            Self::ConvertedState(converted) => state.clone_from(converted),
        }
        Ok(())
    }

    /// Whether the cluster exists after this batch, whatever precedes it.
    pub fn initializes_cluster(&self) -> bool {
        match self {
            Self::Commands(commands) => {
                commands.iter().any(|command| matches!(command, Command::InitializeCluster { .. }))
            }
            Self::Legacy(_) | Self::ConvertedState(_) => true,
        }
    }

    /// A controller that stored the finalization of an unsupported version would count toward its quorum.
    fn validate_version(self) -> Result<Self, UnsupportedVersion> {
        if let Self::Commands(commands) = &self {
            commands.iter().try_for_each(|command| match command.strip_wrappers() {
                Command::FinalizeUpgrade { version } => VersionRange::get_supported().validate_version(*version),
                _ => Ok(()),
            })?;
        }
        Ok(self)
    }
}

/// The RPCs are JSON, and carry a batch in its stored encoding.
impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BASE64.encode(encode_tagged(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = BASE64.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)?;
        let batch: Self = decode_tagged_exact(&bytes).map_err(serde::de::Error::custom)?;
        batch.validate_version().map_err(serde::de::Error::custom)
    }
}

#[derive(Encode, Decode)]
struct StoredEntry {
    #[n(0)]
    term: u64,
    #[n(1)]
    leader_id: u64,
    #[n(2)]
    index: u64,
    #[n(3)]
    payload: StoredPayload,
}

#[derive(Encode, Decode)]
enum StoredPayload {
    #[n(0)]
    Blank,
    #[n(1)]
    Batch(#[n(0)] Batch),
    #[n(2)]
    Membership {
        #[n(0)]
        voter_sets: Vec<BTreeSet<u64>>,
        #[n(1)]
        member_ids: Vec<u64>,
        /// `None` if all are empty.
        #[n(2)]
        nodes: Option<Vec<ControllerNode>>,
    },
}

pub(super) fn encode_entry(entry: &EntryOf<TypeConfig>) -> Vec<u8> {
    let payload = match &entry.payload {
        EntryPayload::Blank => StoredPayload::Blank,
        EntryPayload::Normal(batch) => StoredPayload::Batch(Batch::clone(batch)),
        EntryPayload::Membership(membership) => StoredPayload::Membership {
            voter_sets: membership.get_joint_config().clone(),
            member_ids: membership.nodes().map(|(member_id, _)| *member_id).collect(),
            nodes: Some(Vec::from_iter(membership.nodes().map(|(_, node)| node.clone())))
                .filter(|nodes| !nodes.iter().all(is_default)),
        },
    };
    let LogId { leader_id, index } = entry.log_id;
    encode_tagged(&StoredEntry { term: leader_id.term, leader_id: leader_id.node_id, index, payload })
}

pub(super) fn decode_entry(bytes: &[u8]) -> io::Result<EntryOf<TypeConfig>> {
    let StoredEntry { term, leader_id, index, payload } =
        decode_tagged_exact(bytes).map_err(|error| io::Error::other(format!("cannot decode a log entry: {error}")))?;
    let payload = match payload {
        StoredPayload::Blank => EntryPayload::Blank,
        StoredPayload::Batch(batch) => {
            EntryPayload::Normal(Arc::new(batch.validate_version().map_err(io::Error::other)?))
        }
        StoredPayload::Membership { voter_sets, member_ids, nodes } => {
            let nodes = nodes.into_iter().flatten().chain(std::iter::repeat_with(ControllerNode::default));
            let nodes = BTreeMap::from_iter(member_ids.into_iter().zip(nodes));
            EntryPayload::Membership(Membership::new(voter_sets, nodes).map_err(io::Error::other)?)
        }
    };
    Ok(Entry { log_id: LogId::new(LeaderIdOf::<TypeConfig> { term, node_id: leader_id }, index), payload })
}

/// The first field of `ClusterState`, which every version can decode.
#[derive(Decode)]
struct StateVersion(#[n(0)] ClusterVersion);

pub(super) fn is_current_state(bytes: &[u8]) -> bool {
    bytes.starts_with(&STATE_PREFIX)
}

pub(super) fn decode_snapshot_state(bytes: &[u8]) -> io::Result<ClusterState> {
    match is_current_state(bytes) {
        true => decode_state(bytes),
        false => Err(build_conversion_error("its snapshot has format_version=2 or 5")),
    }
}

pub(super) fn encode_state(state: &ClusterState) -> Vec<u8> {
    let mut bytes = STATE_PREFIX.to_vec();
    minicbor::encode(state, &mut bytes).expect("writing to a vector cannot fail");
    bytes
}

pub(super) fn decode_state(bytes: &[u8]) -> io::Result<ClusterState> {
    let Some(body) = bytes.strip_prefix(&STATE_PREFIX) else {
        return Err(io::Error::other(format!("the state does not have format_version={FORMAT_VERSION}")));
    };
    let wrap_error = |error| io::Error::other(format!("cannot decode the state: {error}"));
    let StateVersion(version) = decode_tagged(body).map_err(wrap_error)?;
    VersionRange::get_supported().validate_version(version).map_err(io::Error::other)?;
    decode_tagged_exact(body).map_err(wrap_error)
}

pub(super) fn encode_states(states: &[ClusterState]) -> Vec<u8> {
    Vec::from_iter(states.iter().map(encode_state)).concat()
}

pub(super) fn decode_states(mut bytes: &[u8]) -> io::Result<Vec<ClusterState>> {
    let mut states = Vec::new();
    while !bytes.is_empty() {
        let mut decoder = minicbor::Decoder::new(bytes);
        decoder.set_position(STATE_PREFIX.len());
        // `decode_state` names the cause of an error.
        let length = decoder.skip().map_or(bytes.len(), |()| decoder.position());
        states.push(decode_state(&bytes[..length])?);
        bytes = &bytes[length..];
    }
    Ok(states)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `SetClock` with `unix_milliseconds` = 9.
    const GOLDEN_BATCH: &[u8] = &[0x82, 0, 0x81, 0x81, 0x82, 0, 0x81, 9];
    /// Term 1, leader 2, index 3, and the start of the payload.
    const GOLDEN_ENTRY_PREFIX: &[u8] = &[0x84, 1, 2, 3, 0x82];

    #[test]
    fn match_golden_bytes_of_entries() {
        let batch = Batch::Commands(vec![Command::SetClock { unix_milliseconds: 9 }]);
        let membership = Membership::new_with_defaults(vec![[4].into()], [4, 5]);
        let node = ControllerNode { name: "n".into(), api_address: "a".into(), node_address: Some("b".into()) };
        let changed_membership = Membership::new(vec![[4].into()], BTreeMap::from([(4, node)])).unwrap();
        for (payload, payload_bytes) in [
            (EntryPayload::Blank, vec![0, 0x80]),
            (EntryPayload::Normal(Arc::new(batch)), [&[1, 0x81], GOLDEN_BATCH].concat()),
            (EntryPayload::Normal(Arc::new(Batch::Legacy("[]".into()))), b"\x01\x81\x82\x01\x81\x62[]".into()),
            (EntryPayload::Membership(membership), vec![2, 0x82, 0x81, 0x81, 4, 0x82, 4, 5]),
            (
                EntryPayload::Membership(changed_membership),
                b"\x02\x83\x81\x81\x04\x81\x04\x81\x83\x61n\x61a\x61b".into(),
            ),
        ] {
            let entry = Entry { log_id: openraft::testing::log_id::<TypeConfig>(1, 2, 3), payload };
            let expected = [GOLDEN_ENTRY_PREFIX, &payload_bytes].concat();
            assert_eq!(encode_entry(&entry), expected);
            assert_eq!(decode_entry(&expected).unwrap(), entry);
        }
    }

    #[test]
    fn refuse_batch_with_unknown_field_or_command() {
        let unknown_field: &[u8] = &[0x82, 0, 0x81, 0x81, 0x82, 0, 0x82, 9, 1];
        let unknown_command: &[u8] = &[0x82, 0, 0x81, 0x81, 0x82, 0x18, 0xff, 0x80];
        let later_version =
            encode_tagged(&Batch::Commands(vec![Command::FinalizeUpgrade { version: ClusterVersion(99) }]));
        for (bytes, is_accepted) in
            [(GOLDEN_BATCH, true), (unknown_field, false), (unknown_command, false), (&later_version, false)]
        {
            assert_eq!(decode_entry(&[GOLDEN_ENTRY_PREFIX, &[1, 0x81], bytes].concat()).is_ok(), is_accepted);
            assert_eq!(serde_json::from_value::<Batch>(BASE64.encode(bytes).into()).is_ok(), is_accepted);
        }
    }

    #[test]
    fn refuse_state_of_later_version_or_with_unknown_field() {
        let bytes = encode_state(&ClusterState::default());
        assert_eq!(decode_state(&bytes).unwrap(), ClusterState::default());
        let [7, 0x98, field_count, 5, ref fields @ ..] = bytes[..] else { panic!("bytes={bytes:?}") };

        let error = decode_state(&[&[7, 0x98, field_count, 23], fields].concat()).unwrap_err().to_string();
        assert!(error.contains("cluster_version=23 is outside supported_versions=5..="), "{error}");
        let error = decode_state(&[&[7, 0x98, field_count + 1, 5], fields, &[1]].concat());
        assert!(error.unwrap_err().to_string().contains("a field or a variant"));
    }
}
