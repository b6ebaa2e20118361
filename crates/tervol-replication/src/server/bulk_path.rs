//! The chunks of all base lanes from one shard to one peer.
//!
//! They share one window, so neither the queue in the network nor the size of a chunk depends on the number of lanes.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_flow::{PathWindow, Reference, SendMark};
use tervol_protocol::{ChunkReceipt, Message, Timestamp, VolumeId};

/// An older chunk may be lost, and must not block the other lanes. Its own lane still waits for it.
pub(super) const WINDOW_TIMEOUT: Duration = Duration::from_millis(100);
/// An older chunk gives no sample, and a path without a younger one is forgotten.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Chunk {
    pub volume_id: VolumeId,
    pub sequence: u64,
    pub message: Message,
    pub byte_count: u64,
    /// It competes with a congested log lane, whose queue would close the window.
    pub is_window_ignored: bool,
}

struct SentChunk {
    volume_id: VolumeId,
    sequence: u64,
    byte_count: u64,
    mark: SendMark,
    is_window_ignored: bool,
}

#[derive(Default)]
pub(super) struct BulkPath {
    pub window: PathWindow,
    pub is_peer_without_guests: bool,
    /// From the last receipt.
    pub peer_path_count: usize,
    /// That of the peer's guests.
    pub peer_reference: Option<Reference>,
    /// The turn in which the last chunk left.
    pub last_turn: u64,
    /// Each lane adds at most one window.
    waiting_chunks: VecDeque<Chunk>,
    /// Ascending by time.
    sent_chunks: VecDeque<SentChunk>,
    last_send_time: Timestamp,
    /// When a sent chunk last occupied over half of the window, or made the next one wait.
    last_use_time: Timestamp,
}

impl BulkPath {
    pub fn push_chunk(&mut self, chunk: Chunk) {
        self.waiting_chunks.push_back(chunk);
    }

    pub fn is_busy(&self, now: Timestamp) -> bool {
        !self.waiting_chunks.is_empty() || now - self.last_send_time < WINDOW_TIMEOUT
    }

    pub fn is_in_use(&self, now: Timestamp) -> bool {
        !self.waiting_chunks.is_empty() || now - self.last_send_time < SAMPLE_TIMEOUT
    }

    /// Iterates over the chunks that occupy the window, the latest first.
    fn iter_in_flight(&self, now: Timestamp) -> impl Iterator<Item = &SentChunk> {
        let recent_chunks =
            self.sent_chunks.iter().rev().take_while(move |sent| now - sent.mark.send_time < WINDOW_TIMEOUT);
        recent_chunks.filter(|sent| !sent.is_window_ignored)
    }

    fn is_window_closed(&self, now: Timestamp) -> bool {
        now < self.window.get_ready_time() || self.is_window_full(now)
    }

    fn count_in_flight_bytes(&self, now: Timestamp) -> u64 {
        self.iter_in_flight(now).map(|sent| sent.byte_count).sum()
    }

    fn is_window_full(&self, now: Timestamp) -> bool {
        let in_flight_bytes = self.count_in_flight_bytes(now);
        let next_bytes = self.waiting_chunks.front().map_or(1, |chunk| chunk.byte_count);
        in_flight_bytes > 0 && in_flight_bytes + next_bytes > self.window.get_size_bytes()
    }

    pub fn can_send(&self, now: Timestamp) -> bool {
        self.waiting_chunks.front().is_some_and(|chunk| chunk.is_window_ignored || !self.is_window_closed(now))
    }

    /// Returns when the window opens for a waiting chunk without a receipt.
    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        self.waiting_chunks.front()?;
        if !self.is_window_full(now) {
            return Some(self.window.get_ready_time()).filter(|time| *time > now);
        }
        self.iter_in_flight(now).last().map(|sent| sent.mark.send_time + WINDOW_TIMEOUT)
    }

    /// Requires [`Self::can_send`].
    pub fn pop_chunk(&mut self, now: Timestamp) -> Chunk {
        let chunk = self.waiting_chunks.pop_front().expect("a path that can send has a chunk");
        let Chunk { volume_id, sequence, byte_count, is_window_ignored, .. } = chunk;
        while self.sent_chunks.pop_front_if(|sent| now - sent.mark.send_time >= SAMPLE_TIMEOUT).is_some() {}
        let paced_bytes = if is_window_ignored { 0 } else { byte_count };
        let mark = self.window.record_send(now, paced_bytes, self.sent_chunks.is_empty());
        self.sent_chunks.push_back(SentChunk { volume_id, sequence, byte_count, mark, is_window_ignored });
        self.last_send_time = now;
        if self.is_window_closed(now) || 2 * self.count_in_flight_bytes(now) > self.window.get_size_bytes() {
            self.last_use_time = now;
        }
        chunk
    }

    /// Ignores a receipt for an unknown chunk.
    pub fn record_receipt(&mut self, now: Timestamp, volume_id: VolumeId, receipt: ChunkReceipt) {
        let is_received = |sent: &SentChunk| (sent.volume_id, sent.sequence) == (volume_id, receipt.sequence);
        let Some(index) = self.sent_chunks.iter().position(is_received) else { return };
        let delay = Duration::from_micros(receipt.delay_microseconds);
        // The receipts of one flight may arrive together, and only the first finds the window full.
        let was_used = self.is_window_full(now) || self.last_use_time >= self.sent_chunks[index].mark.send_time;
        let sent = self.sent_chunks.remove(index).expect("the index was just found");
        self.window.record_receipt(now, sent.mark, sent.byte_count, delay, was_used);
        self.is_peer_without_guests = !receipt.has_guest_traffic;
        self.peer_path_count = receipt.path_count as usize;
        self.peer_reference = (receipt.reference_microseconds > 0).then(|| Reference {
            round_trip: Duration::from_micros(receipt.reference_microseconds.into()),
            tolerated_delay: Duration::from_micros(receipt.tolerated_microseconds.into()),
        });
    }
}
