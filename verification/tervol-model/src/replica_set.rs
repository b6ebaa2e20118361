//! Replica identifiers and sets of them.

use std::fmt;

pub const REPLICA_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicaId {
    A,
    B,
    C,
    D,
}

pub const REPLICA_IDS: [ReplicaId; REPLICA_COUNT] = [ReplicaId::A, ReplicaId::B, ReplicaId::C, ReplicaId::D];

/// One value per replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReplicaMap<Value>([Value; REPLICA_COUNT]);

impl<Value> std::ops::Index<ReplicaId> for ReplicaMap<Value> {
    type Output = Value;

    fn index(&self, replica_id: ReplicaId) -> &Value {
        &self.0[replica_id as usize]
    }
}

impl<Value> std::ops::IndexMut<ReplicaId> for ReplicaMap<Value> {
    fn index_mut(&mut self, replica_id: ReplicaId) -> &mut Value {
        &mut self.0[replica_id as usize]
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ReplicaSet(u8);

impl ReplicaSet {
    pub const ALL: Self = Self::from_count(REPLICA_COUNT);

    /// The first `replica_count` replicas.
    pub const fn from_count(replica_count: usize) -> Self {
        Self((1 << replica_count) - 1)
    }

    pub fn has_replica(self, replica_id: ReplicaId) -> bool {
        self.0 & (1 << replica_id as u8) != 0
    }

    pub fn with_replica(self, replica_id: ReplicaId) -> Self {
        Self(self.0 | 1 << replica_id as u8)
    }

    pub fn without_replica(self, replica_id: ReplicaId) -> Self {
        Self(self.0 & !(1 << replica_id as u8))
    }

    pub fn count_replicas(self) -> u8 {
        self.0.count_ones() as u8
    }

    pub fn filter_replicas(self, predicate: impl Fn(ReplicaId) -> bool) -> Self {
        self.iter_replicas().filter(|&replica_id| predicate(replica_id)).fold(Self::default(), Self::with_replica)
    }

    pub fn iter_replicas(self) -> impl Iterator<Item = ReplicaId> {
        REPLICA_IDS.into_iter().filter(move |&replica_id| self.has_replica(replica_id))
    }

    pub fn iter_nonempty_subsets(self) -> impl Iterator<Item = Self> {
        (1..=self.0).filter(move |bits| bits & !self.0 == 0).map(Self)
    }
}

impl fmt::Debug for ReplicaSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter_replicas()).finish()
    }
}
