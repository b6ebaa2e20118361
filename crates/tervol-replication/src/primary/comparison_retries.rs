//! A member that cannot read a block has not been compared there. Its read has started a repair, so the comparison is repeated.

use std::time::Duration;

use tervol_protocol::Timestamp;
use tervol_protocol::mutation::{self, Mutation};

use super::comparison::ComparisonScope;
use crate::ServerState;

/// The delay between two rounds doubles within these bounds, so damage without an intact copy costs little.
const MIN_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_hours(1);
/// Beyond this count, the last range grows to cover a further one.
const MAX_SCOPE_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct ComparisonRetries {
    current_round: Vec<ComparisonScope>,
    next_round: Vec<ComparisonScope>,
    next_round_time: Timestamp,
    delay: Duration,
}

impl ComparisonRetries {
    /// Unless `is_retry`, the damage in `scope` is new, which resets the delay.
    pub fn insert_scope(&mut self, now: Timestamp, scope: ComparisonScope, is_retry: bool) {
        if mutation::is_enabled(Mutation::SkipComparisonAfterRepair) {
            return;
        }
        self.delay = if is_retry { self.delay } else { MIN_DELAY };
        if self.next_round.is_empty() || now + self.delay < self.next_round_time {
            self.next_round_time = now + self.delay;
        }
        if self.next_round.contains(&scope) {
            return;
        }
        let is_full = self.next_round.len() >= MAX_SCOPE_COUNT;
        match (self.next_round.last_mut(), scope) {
            (Some(ComparisonScope::Regions(last)), ComparisonScope::Regions(regions))
                if is_full || last.end == regions.start =>
            {
                *last = last.start.min(regions.start)..last.end.max(regions.end);
            }
            (_, scope) => self.next_round.push(scope),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.current_round.is_empty() && self.next_round.is_empty()
    }

    pub fn take_due_scope(&mut self, now: Timestamp) -> Option<ComparisonScope> {
        if self.current_round.is_empty() && !self.next_round.is_empty() && now >= self.next_round_time {
            self.current_round = std::mem::take(&mut self.next_round);
            self.delay = (2 * self.delay).min(MAX_DELAY);
        }
        self.current_round.pop()
    }

    /// Returns whether some scope is not yet compared, and its repair may still succeed.
    pub fn is_waiting_for_repair(&self, server: &ServerState, is_retry_running: bool) -> bool {
        (is_retry_running || !self.is_empty()) && self.delay < server.timeouts.session_repair
    }
}
