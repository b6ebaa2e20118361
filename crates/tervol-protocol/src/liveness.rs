//! Failure detection per pair of nodes. Any byte from a peer, on any lane, shows that it is alive.
//!
//! A node pings only a peer that it waits for and that sends nothing, so neither a busy nor an idle pair costs a
//! message. No node assumes another's timers, so their failure timeouts may differ.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NetworkOutput, NodeId, Timestamp};

pub const DEFAULT_FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// While a guest waits for the peer.
pub const PING_INTERVAL: Duration = Duration::from_millis(10);
/// With the default failure timeout. It exceeds one queue of 50 ms, which a burst can fill before any history shows it.
const MIN_LATE_TIMEOUT: Duration = Duration::from_millis(55);
/// A round trip through two such queues. A full link can also drop the gateway's ping, so the gateway's silence does
/// not add to that of the controller.
pub const FULL_LINK_ROUND_TRIP: Duration = MIN_LATE_TIMEOUT.saturating_mul(2);
/// Both timeouts are at least this multiple of the level below them: the peak delay, and the late timeout.
const TIMEOUT_FACTOR: u32 = 2;
const PEAK_HALF_LIFE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerState {
    Responsive,
    /// A ping is unanswered for much longer than this peer's recent ones. That justifies only what moves no data.
    Late,
    /// No byte has arrived for at least the failure timeout.
    Silent,
}

struct Wait {
    /// This node's own pauses move it forward.
    start_time: Timestamp,
    renewal_time: Timestamp,
    next_ping_time: Timestamp,
    state: PeerState,
}

/// The longest time from a first ping to the next byte, which decays from `time` on.
struct PeakDelay {
    delay: Duration,
    time: Timestamp,
}

pub struct PeerMonitor {
    failure_timeout: Duration,
    first_ping_delay: Duration,
    ping_interval: Duration,
    /// No peer is late after a shorter silence.
    min_late_silence: Duration,
    waits: FxHashMap<NodeId, Wait>,
    peak_delays: FxHashMap<NodeId, PeakDelay>,
    /// No ping is due earlier.
    deadline: Option<Timestamp>,
}

impl PeerMonitor {
    pub fn new(failure_timeout: Duration, first_ping_delay: Duration, ping_interval: Duration) -> Self {
        let (min_late_silence, waits, peak_delays) = Default::default();
        Self { failure_timeout, first_ping_delay, ping_interval, min_late_silence, waits, peak_delays, deadline: None }
    }

    pub fn with_min_late_silence(self, min_late_silence: Duration) -> Self {
        Self { min_late_silence, ..self }
    }

    /// Waits for the next byte from `peer`. The wait ends unless it is renewed within the failure timeout.
    pub fn expect_reply(&mut self, now: Timestamp, peer: NodeId) {
        let next_ping_time = now + self.first_ping_delay;
        let new_wait = Wait { start_time: now, renewal_time: now, next_ping_time, state: PeerState::Responsive };
        let wait = self.waits.entry(peer).or_insert(new_wait);
        wait.renewal_time = now;
        self.deadline = Some(self.deadline.map_or(wait.next_ping_time, |deadline| deadline.min(wait.next_ping_time)));
    }

    /// Returns the state that the receipt ends.
    pub fn record_receipt(&mut self, now: Timestamp, peer: NodeId) -> PeerState {
        let Some(mut wait) = self.waits.remove(&peer) else { return PeerState::Responsive };
        self.discount_pause(now, &mut wait);
        let delay = now - (wait.start_time + self.first_ping_delay);
        // An outage says nothing about a live peer's delays, and one outlier at most doubles the late timeout.
        if !delay.is_zero() && wait.state != PeerState::Silent {
            let delay = delay.min(self.get_late_timeout(now, peer)).max(self.get_peak_delay(now, peer));
            self.peak_delays.insert(peer, PeakDelay { delay, time: now });
        }
        wait.state
    }

    /// For a node that has not sent what its peers should answer.
    pub fn cancel_waits(&mut self) {
        self.waits.clear();
        self.deadline = None;
    }

    /// Returns the state of `peer` at the last ping.
    pub fn get_state(&self, peer: NodeId) -> PeerState {
        self.waits.get(&peer).map_or(PeerState::Responsive, |wait| wait.state)
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    /// Returns whether the state of a peer has changed.
    pub fn send_due_pings(&mut self, now: Timestamp, outputs: &mut impl Extend<NetworkOutput>) -> bool {
        if self.deadline.is_none_or(|deadline| now < deadline) {
            return false;
        }
        let mut waits = std::mem::take(&mut self.waits);
        let mut has_changed = false;
        waits.retain(|_, wait| now - wait.renewal_time <= self.failure_timeout);
        for (&peer, wait) in waits.iter_mut().filter(|(_, wait)| wait.next_ping_time <= now) {
            let previous_state = wait.state;
            self.update_wait(now, peer, wait);
            has_changed |= wait.state != previous_state;
            outputs.extend([NetworkOutput::build_ping(peer)]);
        }
        self.deadline = waits.values().map(|wait| wait.next_ping_time).min();
        self.waits = waits;
        has_changed
    }

    fn update_wait(&self, now: Timestamp, peer: NodeId, wait: &mut Wait) {
        self.discount_pause(now, wait);
        let silence = now - wait.start_time;
        let late_timeout = self.get_late_timeout(now, peer);
        let silence_timeout = self.failure_timeout.max(TIMEOUT_FACTOR * late_timeout);
        // Each further ping also lets TCP recover a lost one without its retransmission timeout.
        wait.next_ping_time = now + (silence.min(self.failure_timeout) / 8).max(self.ping_interval);
        if silence >= silence_timeout {
            wait.state = PeerState::Silent;
            return;
        }
        wait.next_ping_time = wait.next_ping_time.min(wait.start_time + silence_timeout);
        if silence >= (self.first_ping_delay + late_timeout).max(self.min_late_silence) {
            wait.state = PeerState::Late;
        }
    }

    /// An overdue ping shows that this process did not run, so it could not have heard the peer.
    fn discount_pause(&self, now: Timestamp, wait: &mut Wait) {
        wait.start_time = wait.start_time + (now - (wait.next_ping_time + self.ping_interval / 2));
    }

    fn get_peak_delay(&self, now: Timestamp, peer: NodeId) -> Duration {
        let decay = |peak: &PeakDelay| peak.delay.mul_f64((-(now - peak.time).div_duration_f64(PEAK_HALF_LIFE)).exp2());
        self.peak_delays.get(&peer).map_or(Duration::ZERO, decay)
    }

    /// A failure timeout above the default raises the minimum in proportion.
    pub fn get_late_timeout(&self, now: Timestamp, peer: NodeId) -> Duration {
        let min_timeout =
            MIN_LATE_TIMEOUT.mul_f64(self.failure_timeout.div_duration_f64(DEFAULT_FAILURE_TIMEOUT).max(1.0));
        (TIMEOUT_FACTOR * self.get_peak_delay(now, peer)).max(min_timeout).min(self.failure_timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId::Controller;
    const INTERVAL: Duration = Duration::from_millis(10);

    struct Fixture {
        monitor: PeerMonitor,
        now: Timestamp,
        pings: Vec<NetworkOutput>,
    }

    impl Fixture {
        fn new() -> Self {
            let monitor = PeerMonitor::new(Duration::from_secs(1), INTERVAL, INTERVAL);
            Self { monitor, now: Timestamp::default(), pings: Vec::new() }
        }

        /// The peer answers after `delay_milliseconds`. Returns the milliseconds at which its state changed.
        fn wait_for_reply(&mut self, delay_milliseconds: u64) -> Vec<u64> {
            let mut change_times = Vec::new();
            for elapsed in 0..delay_milliseconds {
                self.monitor.expect_reply(self.now, PEER);
                let has_changed = self.monitor.send_due_pings(self.now, &mut self.pings);
                change_times.extend(has_changed.then_some(elapsed));
                self.now = self.now + Duration::from_millis(1);
            }
            self.monitor.record_receipt(self.now, PEER);
            change_times
        }
    }

    #[test]
    fn ping_neither_a_prompt_nor_an_unneeded_peer() {
        let mut fixture = Fixture::new();
        (0..100).for_each(|_| drop(fixture.wait_for_reply(9)));
        fixture.monitor.expect_reply(fixture.now, PEER);
        fixture.monitor.send_due_pings(fixture.now + Duration::from_secs(2), &mut fixture.pings);
        assert_eq!((fixture.pings, fixture.monitor.get_deadline()), (vec![], None));
    }

    #[test]
    fn adapt_to_delays_but_not_to_outages() {
        let mut fixture = Fixture::new();
        for _ in 0..3 {
            assert_eq!(fixture.wait_for_reply(5000), [70, 1000]);
        }
        let alarm_counts = [300; 5].map(|delay| fixture.wait_for_reply(delay).len());
        assert_eq!(alarm_counts, [1, 1, 1, 0, 0]);
        fixture.now = fixture.now + PEAK_HALF_LIFE * 5;
        assert_eq!(fixture.wait_for_reply(5000), [70, 1000]);
    }

    #[test]
    fn cancel_the_deadline_with_the_waits() {
        let mut fixture = Fixture::new();
        fixture.monitor.expect_reply(fixture.now, PEER);
        fixture.monitor.cancel_waits();
        assert_eq!(fixture.monitor.get_deadline(), None);
    }

    #[test]
    fn ignore_own_pause() {
        let mut fixture = Fixture::new();
        fixture.monitor.expect_reply(fixture.now, PEER);
        fixture.now = fixture.now + Duration::from_secs(30);
        assert_eq!(fixture.wait_for_reply(30), [0; 0]);
    }
}
