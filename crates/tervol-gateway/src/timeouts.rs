//! All of the gateway's timers, derived from the failure timeout.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// A core with more attachments coarsens their timers in proportion. See `journal/many-replicas.md`.
pub(crate) const MAX_PRECISE_VOLUME_COUNT: usize = 100;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    pub failure_timeout: Duration,
    pub ping_interval: Duration,
    /// How long a listing or an attach waits for a controller. It covers several leader elections.
    pub control_timeout: Duration,
    /// How long a primary may be silent about one volume while its server is alive.
    pub stream_timeout: Duration,
    min_retry_delay: Duration,
    /// How long a new connection waits for the primary to confirm the volume's size, before the controller is asked too.
    pub size_query_timeout: Duration,
    /// How long the read of a snapshot waits for the repair of its blocks.
    pub damaged_read_timeout: Duration,
    /// The least time between two batches of a volume with requests in flight.
    pub batch_interval: Duration,
}

impl Timeouts {
    pub fn new(failure_timeout: Duration) -> Self {
        // A long failure timeout must not slow down retries.
        let period = failure_timeout.min(tervol_protocol::DEFAULT_FAILURE_TIMEOUT);
        Self {
            failure_timeout,
            ping_interval: period / 5,
            control_timeout: failure_timeout * 10,
            stream_timeout: failure_timeout * 10,
            min_retry_delay: period / 100,
            size_query_timeout: period * 2,
            damaged_read_timeout: failure_timeout * 30,
            batch_interval: Duration::ZERO,
        }
    }

    /// Delays `time` by at most a quarter of `ping_interval`, which no tick takes for a pause of the process.
    pub(crate) fn round_tick_time(&self, time: Timestamp, volume_count: usize) -> Timestamp {
        let step_count = (volume_count / MAX_PRECISE_VOLUME_COUNT).min(25) as u32;
        match (self.ping_interval / 100 * step_count).as_nanos() {
            0 => time,
            resolution => Timestamp(Duration::from_nanos(time.0.as_nanos().next_multiple_of(resolution) as u64)),
        }
    }

    /// The delay is a fraction of `outage_duration`, so retries add little to a short failover and little load to a
    /// long outage.
    pub fn get_retry_delay(&self, outage_duration: Duration) -> Duration {
        (outage_duration / 8).clamp(self.min_retry_delay, self.ping_interval)
    }
}
