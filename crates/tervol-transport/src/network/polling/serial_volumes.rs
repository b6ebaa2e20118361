//! Finds the serial volumes: those whose guest sends each request just after it has all earlier replies.
//!
//! The gateway decides, and renews a lease at the primary with a `PollHint`, which the primary passes to the first
//! follower that it addresses. One follower suffices for a commit, so the others sleep as under any light load.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tervol_protocol::{GuestReply, GuestReplyBody, GuestRequest, GuestRequestBody, Message, VolumeId};

/// Each sample of this many requests can renew the lease.
const SAMPLE_REQUEST_COUNT: u32 = 64;
/// With independent arrivals, less than 60% of the requests look serial at any rate.
const MIN_SERIAL_COUNT: u32 = 52;
/// It lapses between samples if requests take over 1.5 ms, of which polling would save little.
const LEASE_DURATION: Duration = Duration::from_millis(100);
/// The entries of volumes without a lease are removed at this interval.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct VolumeTraffic {
    /// Its `reply_sequence` and arrival time.
    last_reply: Option<(u64, Instant)>,
    request_count: u32,
    serial_count: u32,
    lease_end: Option<Instant>,
    /// The last renewal is yet to be passed on.
    is_hint_due: bool,
}

pub(super) struct SerialVolumes {
    poll_duration: Duration,
    volumes: FxHashMap<VolumeId, VolumeTraffic>,
    cleanup_time: Instant,
}

impl SerialVolumes {
    pub fn new(poll_duration: Duration, now: Instant) -> Self {
        Self { poll_duration, volumes: FxHashMap::default(), cleanup_time: now }
    }

    /// Returns the volume of `message`, unless that can neither start a lease nor belong to one.
    pub fn find_relevant_volume(&self, message: &Message) -> Option<VolumeId> {
        let can_start_lease = matches!(message, Message::GuestRequest(_) | Message::PollHint { .. });
        message.find_volume_id().filter(|volume_id| can_start_lease || self.volumes.contains_key(volume_id))
    }

    /// Returns whether the volume is serial.
    pub fn record_message(&mut self, now: Instant, volume_id: VolumeId, message: &Message) -> bool {
        if now >= self.cleanup_time {
            self.cleanup_time = now + CLEANUP_INTERVAL;
            self.volumes.retain(|_, traffic| Some(now) < traffic.lease_end);
        }
        let traffic = self.volumes.entry(volume_id).or_default();
        let is_renewed = match *message {
            Message::GuestRequest(GuestRequest { body: GuestRequestBody::Operation { sequence, .. }, .. }) => {
                let is_serial = traffic.last_reply.is_some_and(|(reply_sequence, reply_time)| {
                    reply_sequence.wrapping_add(1) == sequence && now - reply_time < self.poll_duration
                });
                traffic.serial_count += u32::from(is_serial);
                traffic.request_count = (traffic.request_count + 1) % SAMPLE_REQUEST_COUNT;
                traffic.request_count == 0 && std::mem::take(&mut traffic.serial_count) >= MIN_SERIAL_COUNT
            }
            Message::GuestReply(GuestReply { body: GuestReplyBody::Completed { reply_sequence, .. }, .. }) => {
                traffic.last_reply = Some((reply_sequence, now));
                false
            }
            _ => matches!(message, Message::PollHint { .. }),
        };
        if is_renewed {
            traffic.lease_end = Some(now + LEASE_DURATION);
            traffic.is_hint_due = true;
        }
        Some(now) < traffic.lease_end
    }

    /// Returns true once after each renewal of the volume's lease.
    pub fn take_due_hint(&mut self, volume_id: VolumeId) -> bool {
        self.volumes.get_mut(&volume_id).is_some_and(|traffic| std::mem::take(&mut traffic.is_hint_due))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use tervol_protocol::{Operation, OperationError};

    use super::*;

    const POLL_DURATION: Duration = Duration::from_micros(500);
    const VOLUME_ID: VolumeId = VolumeId(1);

    /// Returns the fraction of 10,000 requests and their replies after which the gateway polls.
    fn measure_polled_fraction(latency_us: u64, mut draw_gap_us: impl FnMut() -> f64) -> f64 {
        let (volume_id, stream_id) = (VOLUME_ID, Default::default());
        let mut time = Instant::now();
        let mut volumes = SerialVolumes::new(POLL_DURATION, time);
        let mut messages = Vec::new();
        for sequence in 1..=10_000 {
            time += Duration::from_secs_f64(draw_gap_us() / 1e6);
            let body = GuestRequestBody::Operation { sequence, operation: Operation::Read { offset: 0, length: 1 } };
            messages.push((time, Message::GuestRequest(GuestRequest { volume_id, stream_id, body })));
            let result = Err(OperationError::Unreadable);
            let body =
                GuestReplyBody::Completed { reply_sequence: sequence, sequence, saved_lsn: Default::default(), result };
            let reply = Message::GuestReply(GuestReply { volume_id, stream_id, body });
            messages.push((time + Duration::from_micros(latency_us), reply));
        }
        messages.sort_by_key(|(time, _)| *time);
        let serial_messages =
            messages.iter().filter(|(time, message)| volumes.record_message(*time, volume_id, message));
        serial_messages.count() as f64 / messages.len() as f64
    }

    #[test]
    fn poll_for_a_guest_that_answers_each_reply_at_once() {
        assert!(measure_polled_fraction(300, || 400.0) > 0.99);
        assert_eq!(measure_polled_fraction(300, || 900.0), 0.0);
        assert_eq!(measure_polled_fraction(300, || 200.0), 0.0);
    }

    #[test]
    fn do_not_poll_for_independent_arrivals() {
        let mut random = StdRng::seed_from_u64(1);
        for mean_gap_us in [20.0, 200.0, 500.0, 1000.0, 5000.0] {
            let fraction = measure_polled_fraction(250, || -mean_gap_us * (1.0 - random.random::<f64>()).ln());
            assert_eq!(fraction, 0.0, "mean_gap_us={mean_gap_us}");
        }
    }

    #[test]
    fn pass_each_renewal_on_once_and_let_the_lease_lapse() {
        let start = Instant::now();
        let mut volumes = SerialVolumes::new(POLL_DURATION, start);
        for _ in 0..2 {
            volumes.record_message(start, VOLUME_ID, &Message::PollHint { volume_id: VOLUME_ID });
            assert_eq!([(); 2].map(|()| volumes.take_due_hint(VOLUME_ID)), [true, false]);
        }
        assert!(volumes.record_message(start, VOLUME_ID, &Message::Ping));
        assert!(!volumes.record_message(start + LEASE_DURATION, VOLUME_ID, &Message::Ping));
    }
}
