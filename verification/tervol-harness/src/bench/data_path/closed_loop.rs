//! Clients that each keep a number of requests in flight, on one connection and one thread.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use crate::CheckedVolume;
use crate::load::permute_rank;
use crate::volume::{Operation, Request};

#[derive(Clone, Copy)]
pub(super) enum AccessPattern {
    /// The exponent is that of a Zipf distribution over offsets; 0 is uniform.
    Random {
        exponent: f64,
    },
    Sequential,
}

#[derive(Clone, Copy)]
pub(super) struct Client<'a> {
    pub volume: &'a CheckedVolume,
    /// The other requests are writes.
    pub read_fraction: f64,
    pub length: u32,
    pub pattern: AccessPattern,
    pub depth: usize,
}

impl Client<'_> {
    /// Runs until the end of `interval`, and returns the latencies of the requests that complete in it.
    pub fn run_requests(&self, interval: &Range<Instant>) -> Result<Vec<Duration>> {
        let Self { volume, read_fraction, length, pattern, depth } = *self;
        let offset_count = volume.size_bytes / u64::from(length);
        let ranks = match pattern {
            AccessPattern::Random { exponent } => Some(Zipf::new(offset_count as f64, exponent)?),
            AccessPattern::Sequential => None,
        };
        let mut random = SmallRng::from_os_rng();
        let (mut sender, mut receiver) = volume.connect()?.split();
        let mut in_flight = HashMap::new();
        let mut payload = Vec::new();
        let mut latencies = Vec::new();
        let mut cookie = 0;
        loop {
            while in_flight.len() < depth && Instant::now() < interval.end {
                let draw_index = |ranks| permute_rank(random.sample::<f64, _>(ranks) as u64, offset_count);
                let offset = ranks.map_or(cookie % offset_count, draw_index) * u64::from(length);
                let operation = if random.random_bool(read_fraction) { Operation::Read } else { Operation::Write };
                let request = Request { operation, offset, length };
                in_flight.insert(cookie, (volume.begin_request(request, &mut payload), Instant::now()));
                sender.send_request(cookie, request.to_command(&payload))?;
                cookie += 1;
            }
            if in_flight.is_empty() {
                return Ok(latencies);
            }
            let reply = receiver.receive_reply()?;
            let now = Instant::now();
            let (request, send_time) = in_flight.remove(&reply.cookie).expect("the client checks cookies");
            volume.check_violations(&volume.finish_request(request, &reply.into_result()?))?;
            latencies.extend(interval.contains(&now).then(|| now - send_time));
        }
    }
}
