//! The totals of each volume, for its metrics. See `journal/usage-metrics.md`.
//!
//! A request counts once, when its reply is queued. The totals under one name and one `start_unix_milliseconds` never decrease,
//! also in a graceful restart. They outlast the volume's last connection, so that a scrape gets their final values.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};

use minicbor::{Decode, Encode};
use tervol_nbd::RequestKind;
use tervol_protocol::{GuestLatency, Labels, LatencyParts};

use crate::{ClientId, GatewayCore};

/// Covers a scrape interval and a rule's interval of one minute each, and one failed scrape.
const UNUSED_RETENTION: Duration = Duration::from_secs(180);
/// Of the volumes without a connection. Those that were used last are kept.
const MAX_UNUSED_VOLUME_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct RequestTotal {
    #[n(0)]
    pub request_count: u64,
    #[n(1)]
    pub byte_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct VolumeUsage {
    /// When all totals were zero.
    #[n(0)]
    pub start_unix_milliseconds: u64,
    #[n(1)]
    last_use_unix_milliseconds: u64,
    #[n(2)]
    pub reads: RequestTotal,
    #[n(3)]
    pub writes: RequestTotal,
    #[n(4)]
    pub discards: RequestTotal,
    /// These count in no [`RequestTotal`].
    #[n(5)]
    pub failed_request_count: u64,
    #[n(6)]
    pub latency: GuestLatency,
    #[n(7)]
    pub latency_parts: LatencyParts,
    /// See [`crate::ThrottledTime`].
    #[n(8)]
    pub limit_duration: Duration,
    #[n(9)]
    pub backlog_duration: Duration,
    #[n(10)]
    pub labels: Labels,
}

/// The volume's connections share one thread, so only a scrape contends for the lock.
pub(super) struct VolumeMeter(Mutex<VolumeUsage>);

pub(super) fn get_unix_milliseconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl VolumeMeter {
    pub fn lock_usage(&self) -> MutexGuard<'_, VolumeUsage> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn count_request(&self, kind: RequestKind, length: u32, is_successful: bool) {
        let usage = &mut *self.lock_usage();
        let total = match kind {
            _ if !is_successful => return usage.failed_request_count += 1,
            RequestKind::Read => &mut usage.reads,
            RequestKind::Write => &mut usage.writes,
            RequestKind::Discard => &mut usage.discards,
            RequestKind::Other => return,
        };
        total.request_count += 1;
        total.byte_count = total.byte_count.saturating_add(length.into());
    }

    /// Adds what only `core` knows. Call it before each use of the totals, and before the release of `client_id`.
    pub fn update_from_core(&self, core: &mut GatewayCore, client_id: ClientId) {
        let usage = &mut *self.lock_usage();
        usage.last_use_unix_milliseconds = get_unix_milliseconds();
        if let Some(config) = core.find_client_config(client_id) {
            usage.labels.clone_from(&config.labels);
        }
        let throttled = core.take_throttled_time(client_id);
        usage.limit_duration += throttled.limit_duration;
        usage.backlog_duration += throttled.backlog_duration;
    }
}

/// The meters of all shards, by the volume's name. A meter is in use while a connection has a reference to it.
#[derive(Default)]
pub(super) struct UsageLedger(Mutex<BTreeMap<String, Arc<VolumeMeter>>>);

impl UsageLedger {
    /// Also removes the expired meters.
    fn lock_meters(&self, unix_milliseconds: u64) -> MutexGuard<'_, BTreeMap<String, Arc<VolumeMeter>>> {
        let mut meters = self.0.lock().expect("no holder of the lock panics");
        let unused_meters = meters.iter().filter(|(_, meter)| Arc::strong_count(meter) == 1);
        // The clock may have been set back.
        let compute_age =
            |meter: &VolumeMeter| unix_milliseconds.abs_diff(meter.lock_usage().last_use_unix_milliseconds);
        let mut ages = Vec::from_iter(unused_meters.map(|(name, meter)| (compute_age(meter), name)));
        ages.sort_unstable();
        let kept_count = ages.partition_point(|(age, _)| Duration::from_millis(*age) < UNUSED_RETENTION);
        let expired_ages = &ages[kept_count.min(MAX_UNUSED_VOLUME_COUNT)..];
        for name in Vec::from_iter(expired_ages.iter().map(|(_, name)| String::clone(name))) {
            meters.remove(&name);
        }
        meters
    }

    pub fn open_meter(&self, unix_milliseconds: u64, name: &str) -> Arc<VolumeMeter> {
        let usage = VolumeUsage {
            start_unix_milliseconds: unix_milliseconds,
            last_use_unix_milliseconds: unix_milliseconds,
            ..VolumeUsage::default()
        };
        let mut meters = self.lock_meters(unix_milliseconds);
        meters.entry(name.into()).or_insert_with(|| Arc::new(VolumeMeter(Mutex::new(usage)))).clone()
    }

    pub fn add_latency_parts(&self, parts_by_name: &[(String, LatencyParts)]) {
        let meters = self.0.lock().expect("no holder of the lock panics");
        for (name, parts) in parts_by_name {
            if let Some(meter) = meters.get(name) {
                meter.lock_usage().latency_parts.add_parts(*parts);
            }
        }
    }

    pub fn list_usage(&self, unix_milliseconds: u64) -> Vec<(String, VolumeUsage)> {
        let meters = self.lock_meters(unix_milliseconds);
        meters.iter().map(|(name, meter)| (name.clone(), meter.lock_usage().clone())).collect()
    }

    /// `saved` is the predecessor's [`Self::list_usage`]. The ledger must be empty. Returns the meters, which do not expire
    /// while the caller restores their connections.
    pub fn restore_usage(&self, saved: Vec<(String, VolumeUsage)>) -> Vec<Arc<VolumeMeter>> {
        let mut meters = self.0.lock().expect("no holder of the lock panics");
        meters.extend(saved.into_iter().map(|(name, usage)| (name, Arc::new(VolumeMeter(Mutex::new(usage))))));
        meters.values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_totals_while_in_use_and_for_the_retention_period() {
        let (ledger, retention) = (UsageLedger::default(), UNUSED_RETENTION.as_millis() as u64);
        let list_names = |time| Vec::from_iter(ledger.list_usage(time).into_iter().map(|(name, _)| name));
        let _attached = ledger.open_meter(0, "attached");
        ledger.open_meter(0, "detached").count_request(RequestKind::Write, 512, true);
        let meter = ledger.open_meter(retention - 1, "detached");
        assert_eq!(meter.lock_usage().writes, RequestTotal { request_count: 1, byte_count: 512 });
        drop(meter);
        assert_eq!(list_names(retention - 1), ["attached", "detached"]);
        assert_eq!(list_names(retention), ["attached"]);
        let usage = ledger.open_meter(retention, "detached").lock_usage().clone();
        assert_eq!((usage.start_unix_milliseconds, usage.writes), (retention, RequestTotal::default()));
    }

    #[test]
    fn bound_the_unused_volumes() {
        let (ledger, volume_count) = (UsageLedger::default(), MAX_UNUSED_VOLUME_COUNT as u64 + 10);
        (0..volume_count).for_each(|index| drop(ledger.open_meter(index, &format!("{index:05}"))));
        let usage = ledger.list_usage(volume_count);
        assert_eq!((usage.len(), usage[0].0.as_str()), (MAX_UNUSED_VOLUME_COUNT, "00010"));
    }

    #[test]
    fn count_no_bytes_of_a_failed_request() {
        let meter = UsageLedger::default().open_meter(0, "db");
        meter.count_request(RequestKind::Write, 512, false);
        assert_eq!(*meter.lock_usage(), VolumeUsage { failed_request_count: 1, ..VolumeUsage::default() });
    }
}
