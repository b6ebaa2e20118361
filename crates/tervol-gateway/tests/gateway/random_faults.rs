//! Overlapping requests over a network that loses, delays, duplicates and reorders messages, with failovers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::prelude::*;
use tervol_gateway::*;
use tervol_protocol::*;

use crate::mock_cluster::get_server;
use crate::scenario::*;
use crate::writers::reload_gateway;

const IMAGE_BYTES: u64 = 16 * BLOCK_BYTES;
const REQUEST_COUNT: u64 = 200;

struct PendingRequest {
    range: Range<u64>,
    is_mutation: bool,
    /// Set for a read that no write overlaps in both time and range.
    expected_data: Option<Vec<u8>>,
}

fn is_overlapping(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

struct Guest {
    /// The result of all submitted writes, in submission order.
    image: Vec<u8>,
    pending: BTreeMap<u64, PendingRequest>,
    checked_read_count: u64,
}

impl Guest {
    fn generate_request(&mut self, rng: &mut StdRng, tag: u64) -> IoRequest {
        let alignment = *[1, 512, BLOCK_BYTES].choose(rng).unwrap();
        let offset = rng.random_range(0..IMAGE_BYTES) / alignment * alignment;
        let length = rng.random_range(1..3 * BLOCK_BYTES).next_multiple_of(alignment).min(IMAGE_BYTES - offset);
        let range = offset..offset + length;
        let bytes = &mut self.image[offset as usize..range.end as usize];
        let (request, byte) = match rng.random_range(0..6) {
            0 | 1 => (IoRequest::Read { offset, length }, None),
            2 => (IoRequest::Trim { offset, length }, Some(0)),
            _ => (build_write(offset, length, tag as u8), Some(tag as u8)),
        };
        let mut overlapping = self.pending.values_mut().filter(|other| is_overlapping(&other.range, &range));
        let mut expected_data = None;
        if let Some(byte) = byte {
            bytes.fill(byte);
            overlapping.for_each(|other| other.expected_data = None);
        } else if !overlapping.any(|other| other.is_mutation) {
            expected_data = Some(bytes.to_vec());
        }
        self.pending.insert(tag, PendingRequest { range, is_mutation: byte.is_some(), expected_data });
        request
    }

    fn check_event(&mut self, event: GuestEvent, seed: u64) {
        let GuestEvent::Completed { tag, result: Ok(output), .. } = event else {
            panic!("seed={seed} event={event:?}")
        };
        let request = self.pending.remove(&tag).unwrap_or_else(|| panic!("seed={seed} tag={tag} completed twice"));
        if let (IoOutput::Data(segments), Some(expected_data)) = (output, request.expected_data) {
            assert!(segments.concat() == expected_data, "seed={seed} tag={tag} read wrong data");
            self.checked_read_count += 1;
        }
    }
}

/// Messages by delivery step.
#[derive(Default)]
struct LossyLink(BTreeMap<u64, Vec<Envelope>>);

impl LossyLink {
    /// Accepts `envelopes` and returns those that are due.
    fn exchange_messages(&mut self, rng: &mut StdRng, step: u64, envelopes: Vec<Envelope>) -> Vec<Envelope> {
        for envelope in envelopes {
            let late_step = step + rng.random_range(2..500);
            let delivery_steps = match rng.random_range(0..100) {
                0 => vec![],
                1 => vec![late_step],
                2 => vec![step + 1, late_step],
                _ => vec![step + 1],
            };
            for delivery_step in delivery_steps {
                self.0.entry(delivery_step).or_default().push(envelope.clone());
            }
        }
        self.0.remove(&step).unwrap_or_default()
    }
}

fn run_seed(seed: u64, has_reloads: bool) -> (Counters, u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (mut scenario, mut client_id) = Scenario::create_attached();
    let mut guest = Guest { image: vec![0; IMAGE_BYTES as usize], pending: BTreeMap::new(), checked_read_count: 0 };
    let (mut request_link, mut reply_link) = (LossyLink::default(), LossyLink::default());
    let queue_depth = rng.random_range(1..32);
    let mut tags = 0..REQUEST_COUNT;
    let mut step = 0;
    while !(tags.is_empty() && guest.pending.is_empty()) {
        step += 1;
        assert!(step < 200_000, "seed={seed} makes no progress");
        scenario.now = scenario.now + Duration::from_millis(1);
        while guest.pending.len() < queue_depth
            && let Some(tag) = tags.next()
        {
            scenario.gateway.submit_request(client_id, tag, guest.generate_request(rng, tag));
        }
        match rng.random_range(0..1000) {
            0 => scenario.cluster.elect_primary(None),
            1..4 => scenario.cluster.elect_primary(Some(rng.random_range(0..3))),
            4..10 => scenario.gateway.handle_disconnect(scenario.now, get_server(rng.random_range(0..3))),
            10..40 if has_reloads => {
                client_id = reload_gateway(&mut scenario, &[client_id])[0];
                for (tag, PendingRequest { range, .. }) in
                    guest.pending.iter().filter(|(_, request)| !request.is_mutation)
                {
                    let request = IoRequest::Read { offset: range.start, length: range.end - range.start };
                    scenario.gateway.submit_request(client_id, *tag, request);
                }
            }
            _ => {}
        }
        let requests = request_link.exchange_messages(rng, step, scenario.take_requests());
        let replies = reply_link.exchange_messages(rng, step, scenario.deliver_requests(requests));
        scenario.deliver_replies(replies);
        while let Some(event) = scenario.gateway.poll_event() {
            guest.check_event(event, seed);
        }
    }
    scenario.deliver_requests(request_link.0.into_values().flatten().collect());
    for (index, expected_block) in (0..).zip(guest.image.chunks(BLOCK_SIZE)) {
        assert!(scenario.cluster.get_block(index) == expected_block, "seed={seed} block_index={index} differs");
    }
    (scenario.gateway.get_counters(), guest.checked_read_count)
}

#[test]
fn requests_complete_once_and_writes_apply_in_submission_order() {
    let mut totals = [0; 6];
    for seed in 0..300 {
        let (counters, checked_read_count) = run_seed(seed, false);
        let Counters { overlapping_operations, resent_operations, reply_gaps, stale_replies, .. } = counters;
        let counts = [
            counters.coalesced_writes,
            overlapping_operations,
            resent_operations,
            reply_gaps,
            stale_replies,
            checked_read_count,
        ];
        totals = std::array::from_fn(|index| totals[index] + counts[index]);
    }
    assert!(totals.iter().all(|total| *total > 100), "totals={totals:?}");
}

#[test]
fn keep_submission_order_across_reloads() {
    assert!((0..100).map(|seed| run_seed(seed, true).1).sum::<u64>() > 100);
}

#[test]
fn same_seed_gives_the_same_run() {
    assert_eq!(run_seed(1, false), run_seed(1, false));
}
