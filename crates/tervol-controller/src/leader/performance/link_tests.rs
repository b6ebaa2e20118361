//! Checks that other links are faster before a server's link is classified as slow.
//!
//! A primary sends twice what a backup receives. So where all links are equally slow, only the primary's has a queue, and
//! no passive measurement shows the difference to one slow link.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_protocol::{ControlCommand, MAX_TRANSFER_BYTES, ServerId, Timestamp};

/// Between two tests for one server, and the lifetime of a result.
const TEST_INTERVAL: Duration = Duration::from_secs(10);
/// It exceeds the burst that a rate limiter usually lets pass at once.
const MIN_TEST_BYTES: u64 = 256 << 10;
/// The tested path must carry this multiple of the slow server's traffic.
const MIN_RATE_FACTOR: u64 = 2;

struct LinkTest {
    sender_id: ServerId,
    expires_at: Timestamp,
    required_rate: u64,
    has_passed: bool,
}

/// Has at most one test for each server in doubt.
#[derive(Default)]
pub(in crate::leader) struct LinkTests {
    tests: FxHashMap<ServerId, LinkTest>,
    commands: Vec<(ServerId, ControlCommand)>,
}

impl LinkTests {
    /// Tests the path between two peers of `server_id`, whose busier direction carries `link_rate` bytes per second.
    pub(super) fn start_test(
        &mut self,
        now: Timestamp,
        server_id: ServerId,
        link_rate: u64,
        [sender_id, peer_id]: [ServerId; 2],
    ) {
        if self.tests.contains_key(&server_id) {
            return;
        }
        let required_rate = link_rate.saturating_mul(MIN_RATE_FACTOR);
        self.tests.insert(
            server_id,
            LinkTest { sender_id, expires_at: now + TEST_INTERVAL, required_rate, has_passed: false },
        );
        let byte_count = link_rate.clamp(MIN_TEST_BYTES, MAX_TRANSFER_BYTES);
        self.commands.push((sender_id, ControlCommand::TestLink { peer_id, byte_count }));
    }

    pub(super) fn record_result(&mut self, sender_id: ServerId, rate: u64) {
        for test in self.tests.values_mut().filter(|test| test.sender_id == sender_id) {
            test.has_passed |= rate >= test.required_rate;
        }
    }

    pub(super) fn has_passed(&self, server_id: ServerId) -> bool {
        self.tests.get(&server_id).is_some_and(|test| test.has_passed)
    }

    pub(super) fn expire_tests(&mut self, now: Timestamp) {
        self.tests.retain(|_, test| now < test.expires_at);
    }

    /// Returns each command with its recipient.
    pub fn take_commands(&mut self) -> Vec<(ServerId, ControlCommand)> {
        std::mem::take(&mut self.commands)
    }
}
