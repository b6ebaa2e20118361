//! Names what a throttled guest waits for, in the volume's status and the metrics.

use std::time::Duration;

use tervol_protocol::{Throttle, ThrottleCause, Timestamp};

use super::{Peer, Primary};
use crate::ServerState;
use crate::local_state::LocalState;

/// A gateway's `Backlog` holds for this long, because the next one may queue behind the volume's data.
const BACKLOG_LIFETIME: std::time::Duration = std::time::Duration::from_secs(2);
/// A full window takes 50 ms or more. If no request has been here for half of that, the time is spent on the way.
const MIN_LOCAL_DELAY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct ThrottleMonitor {
    backlog_deadline: Timestamp,
    is_at_limit: bool,
    throttle: Option<Throttle>,
}

impl ThrottleMonitor {
    pub fn record_backlog(&mut self, server: &ServerState, is_at_limit: bool) {
        self.backlog_deadline = server.now + BACKLOG_LIFETIME;
        self.is_at_limit = is_at_limit;
    }

    pub fn get_throttle(&self) -> Option<Throttle> {
        self.throttle
    }
}

impl Primary {
    /// Returns what the oldest started request waits for.
    pub(super) fn find_bottleneck(&self, local: &LocalState) -> Option<Throttle> {
        let log = &local.log;
        let is_disk_busy = !log.is_flushed() || self.frontend.reads.is_waiting_for_disk();
        if is_disk_busy && log.get_durable_lsn() <= log.get_commit_lsn() {
            return Some(Throttle { cause: ThrottleCause::PrimaryDisk, replica_id: local.replica_id });
        }
        let backups = self.peers.iter().filter(|peer| peer.rebuild.is_none());
        backups.max_by_key(|peer| peer.link.acknowledged_lsn).map(Peer::describe_throttle)
    }

    /// Is called once per heartbeat interval, with the result of `admit_writes`.
    pub(super) fn sample_throttle(
        &mut self,
        local: &LocalState,
        server: &mut ServerState,
        admission: Option<Throttle>,
    ) {
        let monitor = &self.throttle_monitor;
        let describe = |cause| Throttle { cause, replica_id: local.replica_id };
        let oldest_arrival = self.frontend.stream.as_ref().and_then(|stream| stream.find_oldest_arrival());
        let throttle = match admission {
            None if server.now >= monitor.backlog_deadline => None,
            None if monitor.is_at_limit => Some(describe(ThrottleCause::VolumeLimit)),
            None if oldest_arrival.is_some_and(|time| server.now - time >= MIN_LOCAL_DELAY) => {
                self.find_bottleneck(local)
            }
            None => Some(describe(ThrottleCause::GatewayPath)),
            Some(_) => admission,
        };
        if let Some(Throttle { cause, .. }) = throttle {
            server.counters.throttle_samples[cause] += 1;
        }
        self.throttle_monitor.throttle = throttle;
    }
}
