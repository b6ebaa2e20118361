//! Measures the delay of each direction of a server's link, as guests' messages see it.
//!
//! Probes go to all active peers in turn, because only a queue at this server's own link delays all of them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use tervol_protocol::{ServerId, Timestamp, VolumeId};

const PROBE_INTERVAL: Duration = Duration::from_millis(3);
/// A peer that has sent nothing but probes for this long is forgotten.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

struct Peer {
    /// A volume that this shard has in common with the peer.
    volume_id: VolumeId,
    receive_time: Timestamp,
    /// The peer's clock minus the local one.
    clock_offset_seconds: Option<f64>,
}

#[derive(Default)]
pub(crate) struct QueueProber {
    peers: BTreeMap<ServerId, Peer>,
    last_peer: Option<ServerId>,
    next_probe_time: Timestamp,
}

impl QueueProber {
    pub fn record_receipt(&mut self, now: Timestamp, peer: ServerId, volume_id: VolumeId) {
        let new_peer = Peer { volume_id, receive_time: now, clock_offset_seconds: None };
        self.peers.entry(peer).or_insert(new_peer).receive_time = now;
    }

    /// Returns the peer that is due for a probe.
    pub fn poll_destination(&mut self, now: Timestamp) -> Option<(ServerId, VolumeId)> {
        if now < self.next_probe_time {
            return None;
        }
        self.next_probe_time = now + PROBE_INTERVAL;
        self.peers.retain(|_, peer| now - peer.receive_time < PEER_TIMEOUT);
        let later_peers =
            self.peers.range((self.last_peer.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let (&server_id, peer) = later_peers.chain(&self.peers).next()?;
        self.last_peer = Some(server_id);
        Some((server_id, peer.volume_id))
    }

    /// Returns the delays of the probe and of its reply.
    ///
    /// Neither delay is negative, which bounds the clock offset. Its error is thus at most the least round trip, whatever
    /// the drift, and also after a restart of the peer.
    pub fn split_round_trip(
        &mut self,
        now: Timestamp,
        peer: ServerId,
        send_time: Duration,
        reply_time: Duration,
    ) -> Option<[Duration; 2]> {
        let round_trip = now.0.checked_sub(send_time)?;
        let max_offset = reply_time.as_secs_f64() - send_time.as_secs_f64();
        let min_offset = max_offset - round_trip.as_secs_f64();
        let offset = self.peers.get_mut(&peer)?.clock_offset_seconds.get_or_insert(min_offset.midpoint(max_offset));
        *offset = offset.clamp(min_offset, max_offset);
        let egress_delay = Duration::from_secs_f64(max_offset - *offset).min(round_trip);
        Some([egress_delay, round_trip - egress_delay])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attribute_a_queue_to_its_direction_despite_clock_changes() {
        let mut prober = QueueProber::default();
        let mut now = Timestamp(Duration::from_secs(100));
        prober.record_receipt(now, ServerId(1), VolumeId(1));
        for clock_offset in [5000, 5003, 0, 70_000].map(Duration::from_millis) {
            for delays in [[100, 100], [8000, 100], [100, 8000]] {
                let [egress_delay, ingress_delay] = delays.map(Duration::from_micros);
                let send_time = now.0;
                now = now + egress_delay + ingress_delay;
                let reply_time = send_time + egress_delay + clock_offset;
                let [measured, _] = prober.split_round_trip(now, ServerId(1), send_time, reply_time).unwrap();
                assert!(measured.abs_diff(egress_delay) <= Duration::from_micros(101), "{measured:?} for {delays:?}");
            }
        }
    }
}
