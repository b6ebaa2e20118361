//! All links of a node, and the order in which those that can make progress are served.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::task::Waker;

use rustc_hash::FxHashMap;
use tervol_protocol::{Lane, NodeId, ShardKey};

use super::link::PeerLink;
use super::shard::Endpoint;
use super::wakeups::Wakeups;

#[derive(Clone, Copy)]
pub(super) enum Priority {
    /// The control and foreground lanes. Each batch serves all their links.
    Urgent,
    /// The log and base lanes, which share one budget per batch.
    Bulk,
}

impl Priority {
    fn from_lane(lane: Lane) -> Self {
        if lane <= Lane::Foreground { Self::Urgent } else { Self::Bulk }
    }
}

/// Link indexes in round-robin order, each at most once.
#[derive(Default)]
pub(super) struct ReadyLinks {
    queues: [VecDeque<usize>; 2],
    is_queued: Vec<bool>,
}

impl ReadyLinks {
    fn push_link(&mut self, index: usize, lane: Lane) {
        if !self.is_queued[index] {
            self.is_queued[index] = true;
            self.queues[Priority::from_lane(lane) as usize].push_back(index);
        }
    }

    pub fn pop_link(&mut self, priority: Priority) -> Option<usize> {
        let index = self.queues[priority as usize].pop_front()?;
        self.is_queued[index] = false;
        Some(index)
    }

    pub fn count_links(&self, priority: Priority) -> usize {
        self.queues[priority as usize].len()
    }
}

/// A link keeps its index for the life of the process.
#[derive(Default)]
pub(super) struct LinkTable {
    pub readers: ReadyLinks,
    pub writers: ReadyLinks,
    links: Vec<PeerLink>,
    indexes: FxHashMap<(Endpoint, Lane), usize>,
    wakeups: Arc<Wakeups>,
}

impl LinkTable {
    pub fn find_index(&self, endpoint: Endpoint, lane: Lane) -> Option<usize> {
        self.indexes.get(&(endpoint, lane)).copied()
    }

    pub fn list_lane_indexes(&self, endpoint: Endpoint) -> Vec<usize> {
        Lane::ALL.into_iter().filter_map(|lane| self.find_index(endpoint, lane)).collect()
    }

    /// Yields the links to `peer` on `lane` that have a connection or a dial, by shard key.
    pub fn iter_open_indexes(&self, peer: NodeId, lane: Lane) -> impl Iterator<Item = usize> {
        ShardKey::iter_all()
            .filter_map(move |shard_key| self.find_index(Endpoint { peer, shard_key }, lane))
            .filter(|index| !self.links[*index].is_closed())
    }

    /// Creates the link if it does not exist.
    pub fn open_link(&mut self, endpoint: Endpoint, lane: Lane) -> usize {
        *self.indexes.entry((endpoint, lane)).or_insert_with(|| {
            let index = self.links.len();
            self.links.push(PeerLink::new(endpoint, lane, self.wakeups.create_waker(index)));
            self.readers.is_queued.push(false);
            self.writers.is_queued.push(false);
            index
        })
    }

    pub fn iter_indexes(&self) -> std::ops::Range<usize> {
        0..self.links.len()
    }

    pub fn get_links(&mut self) -> &mut [PeerLink] {
        &mut self.links
    }

    /// Appends the links that were woken to `indexes`. Later wake-ups wake `owner`.
    pub fn take_woken_links(&self, owner: &Waker, indexes: &mut Vec<usize>) {
        self.wakeups.drain_into(owner, indexes);
    }

    pub fn schedule_read(&mut self, index: usize) {
        self.readers.push_link(index, self.links[index].lane);
    }

    pub fn schedule_write(&mut self, index: usize) {
        // `has_unsent_frames` takes a lock that a transfer thread uses too.
        if !self.writers.is_queued[index] && self.links[index].has_unsent_frames() {
            self.writers.push_link(index, self.links[index].lane);
        }
    }

    pub fn has_ready_links(&self) -> bool {
        self.readers.queues.iter().chain(&self.writers.queues).any(|queue| !queue.is_empty())
    }
}

impl Index<usize> for LinkTable {
    type Output = PeerLink;

    fn index(&self, index: usize) -> &PeerLink {
        &self.links[index]
    }
}

impl IndexMut<usize> for LinkTable {
    fn index_mut(&mut self, index: usize) -> &mut PeerLink {
        &mut self.links[index]
    }
}
