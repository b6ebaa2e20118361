//! The record of a data directory's owner, and of how far it has joined its cluster.

use std::collections::{BTreeMap, BTreeSet};

use openraft::type_config::alias::{StoredMembershipOf, VoteOf};
use serde::{Deserialize, Serialize};

use super::config::RuntimeError;
use super::database::{Change, Database};
use super::format::TypeConfig;
use super::members::build_founding_membership;

pub(super) const ENROLLMENT_KEY: &str = "enrollment";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Enrollment {
    pub name: String,
    /// The configured names when the directory was empty. The log has the later members.
    members: BTreeSet<String>,
    /// Random value chosen when the directory is formatted.
    directory_id: u64,
    pub phase: Phase,
    /// Derived from the founding directories, so that members of an earlier founding are refused. 0 in format 2.
    #[serde(default)]
    pub group_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    Empty,
    /// These directories were all empty at once, so none of them has forgotten anything.
    Founder {
        directory_ids: BTreeSet<u64>,
    },
    CatchingUp {
        barrier_index: u64,
    },
    CaughtUp,
}

/// An entry that the leader committed while the requesting member was not running Raft.
#[derive(Serialize, Deserialize)]
pub(super) struct Barrier {
    pub vote: VoteOf<TypeConfig>,
    pub index: u64,
}

impl Enrollment {
    /// Writes nothing. Fails if the directory belongs to another `name`.
    pub fn read_or_create(
        database: &Database,
        name: &str,
        members: &BTreeMap<String, String>,
    ) -> Result<Self, RuntimeError> {
        let names = BTreeSet::from_iter(members.keys().cloned());
        let Some(recorded) = database.read_json::<Self>(ENROLLMENT_KEY).map_err(|error| database.wrap_error(error))?
        else {
            return Ok(Self {
                name: name.into(),
                members: names,
                directory_id: rand::random(),
                phase: Phase::Empty,
                group_id: 0,
            });
        };
        if recorded.name != name {
            return Err(recorded.build_mismatch_error(name, members));
        }
        Ok(if recorded.phase == Phase::Empty { Self { members: names, ..recorded } } else { recorded })
    }

    pub fn build_membership(&self) -> StoredMembershipOf<TypeConfig> {
        build_founding_membership(self.members.iter())
    }

    pub async fn write_to(&self, database: &Database) -> Result<(), RuntimeError> {
        database.write(vec![Change::put_json(ENROLLMENT_KEY, self)]).await.map_err(|error| database.wrap_error(error))
    }

    pub fn read_group_id(database: &Database) -> std::io::Result<Option<u64>> {
        Ok(database.read_json::<Self>(ENROLLMENT_KEY)?.and_then(|enrollment| enrollment.find_group_id()))
    }

    pub fn find_group_id(&self) -> Option<u64> {
        (self.phase != Phase::Empty).then_some(self.group_id)
    }

    pub fn lists_member(&self, name: &str) -> bool {
        self.members.contains(name)
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.phase, Phase::Founder { .. } | Phase::CaughtUp)
    }

    pub fn build_mismatch_error(&self, name: &str, members: &BTreeMap<String, String>) -> RuntimeError {
        RuntimeError::MembersChanged {
            recorded: format!("name={:?} members={:?}", self.name, self.members),
            configured: format!("name={name:?} members={:?}", members.keys()),
        }
    }

    /// Returns the founding directories if this one is among them. `peers` has the members that answered.
    pub fn find_founders(&self, peers: &[Self]) -> Option<BTreeSet<u64>> {
        let adopted = peers.iter().find_map(|peer| match &peer.phase {
            Phase::Founder { directory_ids }
                if directory_ids.contains(&self.directory_id) && peer.members == self.members =>
            {
                Some(directory_ids.clone())
            }
            _ => None,
        });
        let empty_members: BTreeMap<_, _> = (peers.iter().chain([self]))
            .filter(|member| member.phase == Phase::Empty && member.members == self.members)
            .map(|member| (&member.name, member.directory_id))
            .collect();
        adopted
            .or_else(|| empty_members.keys().copied().eq(&self.members).then(|| empty_members.into_values().collect()))
    }
}
