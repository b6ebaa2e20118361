//! Bounds the configs that the leader sends again to servers that seem to have missed them.
//!
//! While the leader is behind, most requests and heartbeats are older than its last update and look like such a loss.
//! Answering them all would put it further behind. A server that gets no answer repeats its message.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// About a twentieth of a core at the default timeout.
const CONFIGS_PER_TIMEOUT: usize = 10_000;

#[derive(Default)]
pub(super) struct ResendBudget {
    period_end: Timestamp,
    sent_count: usize,
}

impl ResendBudget {
    /// Returns whether `config_count` configs may be sent now. The first call of a period always may.
    pub fn take_configs(&mut self, now: Timestamp, period: Duration, config_count: usize) -> bool {
        if now >= self.period_end {
            self.period_end = now + period;
            self.sent_count = 0;
        }
        let is_allowed = self.sent_count < CONFIGS_PER_TIMEOUT;
        self.sent_count += config_count;
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_configs_until_next_period() {
        let mut budget = ResendBudget::default();
        let timeout = Duration::from_secs(1);
        let mut take_configs = |milliseconds, config_count| {
            budget.take_configs(Timestamp(Duration::from_millis(milliseconds)), timeout, config_count)
        };
        assert!(take_configs(0, 2 * CONFIGS_PER_TIMEOUT));
        assert!(!take_configs(999, 1));
        assert!(take_configs(1000, CONFIGS_PER_TIMEOUT - 1));
        assert!(take_configs(1001, 1));
        assert!(!take_configs(1002, 1));
    }
}
