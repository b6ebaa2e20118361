//! The Raft log and vote. Reads come from memory, so a leader replicates an entry while it flushes it.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, StoredMembershipOf, VoteOf};
use openraft::{EntryPayload, LogState, RaftLogReader, StoredMembership};

use super::database::{Change, Database, build_damage_error};
use super::election_backoff::ElectionBackoff;
use super::format::{TypeConfig, decode_entry, encode_entry};

pub(super) const VOTE_KEY: &str = "vote";
pub(super) const LAST_PURGED_KEY: &str = "last_purged";

#[derive(Clone)]
pub(super) struct LogStore {
    database: Database,
    cache: Arc<Mutex<LogCache>>,
    pub election_backoff: Arc<parking_lot::Mutex<ElectionBackoff>>,
}

struct LogCache {
    vote: Option<VoteOf<TypeConfig>>,
    last_purged: Option<LogIdOf<TypeConfig>>,
    entries: BTreeMap<u64, EntryOf<TypeConfig>>,
}

impl LogCache {
    fn get_first_index(&self) -> u64 {
        self.last_purged.map_or(0, |log_id| log_id.index + 1)
    }

    /// Raft would apply the entries around a gap, and every later ID would differ from that of the other members.
    fn validate_indexes(&self) -> io::Result<()> {
        let mut indexes = self.entries.values().map(|entry| entry.log_id.index).zip(self.get_first_index()..);
        indexes.find(|(index, expected_index)| index != expected_index).map_or(Ok(()), |(index, expected_index)| {
            Err(build_damage_error(format!("the log has index={index} in place of expected_index={expected_index}")))
        })
    }
}

impl LogStore {
    pub fn load(database: Database) -> io::Result<Self> {
        Self::load_with_decoder(database, decode_entry)
    }

    pub fn load_with_decoder(
        database: Database,
        decode_entry: fn(&[u8]) -> io::Result<EntryOf<TypeConfig>>,
    ) -> io::Result<Self> {
        let entries = database.read_entries()?.into_iter().map(|(index, bytes)| Ok((index, decode_entry(&bytes)?)));
        let cache = LogCache {
            vote: database.read_json(VOTE_KEY)?,
            last_purged: database.read_json(LAST_PURGED_KEY)?,
            entries: entries.collect::<io::Result<_>>()?,
        };
        cache.validate_indexes()?;
        Ok(Self { database, cache: Arc::new(Mutex::new(cache)), election_backoff: Arc::default() })
    }

    pub fn get_first_index(&self) -> u64 {
        self.lock_cache().get_first_index()
    }

    pub fn find_last_log_id(&self) -> Option<LogIdOf<TypeConfig>> {
        let cache = self.lock_cache();
        cache.entries.last_key_value().map(|(_, entry)| entry.log_id).or(cache.last_purged)
    }

    /// Includes the purged entries. Other batches, such as a joining member's barrier, can precede `InitializeCluster`.
    pub fn is_cluster_initialized(&self) -> bool {
        let cache = self.lock_cache();
        cache.last_purged.is_some()
            || cache.entries.values().any(|entry| match &entry.payload {
                EntryPayload::Normal(batch) => batch.initializes_cluster(),
                EntryPayload::Blank | EntryPayload::Membership(_) => false,
            })
    }

    pub fn find_last_membership(&self) -> Option<StoredMembershipOf<TypeConfig>> {
        self.lock_cache().entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(StoredMembership::new(Some(entry.log_id), membership.clone())),
            _ => None,
        })
    }

    pub fn find_log_id(&self, index: u64) -> Option<LogIdOf<TypeConfig>> {
        self.lock_cache().entries.get(&index).map(|entry| entry.log_id)
    }

    pub fn list_entries(&self, range: impl RangeBounds<u64>) -> Vec<EntryOf<TypeConfig>> {
        // `BTreeMap::range` panics if the start is beyond the end.
        let cache = self.lock_cache();
        let entries = cache.entries.range((range.start_bound(), Bound::Unbounded));
        entries.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect()
    }

    fn lock_cache(&self) -> MutexGuard<'_, LogCache> {
        self.cache.lock().expect("no task panics while it holds the log cache")
    }
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<TypeConfig>>> {
        Ok(self.list_entries(range))
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<TypeConfig>>> {
        Ok(self.lock_cache().vote)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let last_log_id = self.find_last_log_id();
        Ok(LogState { last_purged_log_id: self.lock_cache().last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<TypeConfig>) -> io::Result<()> {
        let start_time = Instant::now();
        self.database.write(vec![Change::put_json(VOTE_KEY, vote)]).await?;
        self.lock_cache().vote = Some(*vote);
        self.election_backoff.lock().record_vote(Instant::now(), start_time.elapsed());
        Ok(())
    }

    /// Stores nothing: a restarted member learns the commit point from a leader.
    async fn save_committed(&mut self, _: Option<LogIdOf<TypeConfig>>) -> io::Result<()> {
        self.election_backoff.lock().record_commit();
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<TypeConfig>> + Send,
        I::IntoIter: Send,
    {
        let mut changes = Vec::new();
        for entry in entries {
            changes.push(Change::PutEntry(entry.log_id.index, encode_entry(&entry)));
            self.lock_cache().entries.insert(entry.log_id.index, entry);
        }
        self.database.submit(changes, |result| callback.io_completed(result)).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<TypeConfig>>) -> io::Result<()> {
        let first_index = last_log_id.map_or(0, |log_id| log_id.index + 1);
        self.lock_cache().entries.retain(|index, _| *index < first_index);
        self.database.write(vec![Change::RemoveEntries((Bound::Included(first_index), Bound::Unbounded))]).await
    }

    async fn purge(&mut self, log_id: LogIdOf<TypeConfig>) -> io::Result<()> {
        {
            let mut cache = self.lock_cache();
            cache.last_purged = Some(log_id);
            cache.entries.retain(|index, _| *index > log_id.index);
        }
        let removal = Change::RemoveEntries((Bound::Unbounded, Bound::Included(log_id.index)));
        self.database.write(vec![Change::put_json(LAST_PURGED_KEY, &log_id), removal]).await
    }
}
