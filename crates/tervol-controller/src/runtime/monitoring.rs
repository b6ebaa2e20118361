//! The controller's metrics, and the samples for the web page's plots.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::MutexGuard;

use serde::Serialize;
use strum::VariantArray;
use tervol_protocol::GuestLatency;
use tervol_transport::Scrape;
use tokio::time::MissedTickBehavior;

use super::Context;
use super::http_api::add_controllers;
use crate::api::EventKind;
use crate::web::{History, SAMPLE_INTERVAL};

#[derive(Serialize)]
struct Counters {
    events: BTreeMap<EventKind, u64>,
    #[serde(flatten)]
    guest_latency: Option<GuestLatency>,
}

#[derive(Serialize)]
struct Gauges {
    is_leader: bool,
    revision: u64,
    #[serde(flatten)]
    leader: Option<LeaderGauges>,
}

/// No metric has a volume or server label, so the number of series does not grow with the cluster.
#[derive(Serialize)]
struct LeaderGauges {
    unreachable_controllers: usize,
    servers: usize,
    online_servers: usize,
    /// Without those in maintenance, and those that hold no replica.
    failed_servers: usize,
    volumes: usize,
    degraded_volumes: usize,
    unavailable_volumes: usize,
    /// With fewer than two reachable in-sync replicas.
    endangered_volumes: usize,
    blocked_volumes: usize,
    running_rebuilds: usize,
    queued_rebuilds: usize,
    rebuild_remaining_bytes: u64,
    rebuild_remaining_seconds: u64,
    rebuild_bytes_per_second: u64,
}

pub(super) fn answer_scrape(context: &Context, scrape: Scrape) {
    let (locked, now) = context.shared.lock();
    let (state, reader) = (locked.core.get_state(), locked.core.read_status(now).ok());
    // A kind without events is exported too, or `increase` would miss its first event.
    let count_events = |kind: &EventKind| (*kind, state.get_event_counts().get(kind).copied().unwrap_or(0));
    let counters = Counters {
        events: EventKind::VARIANTS.iter().map(count_events).collect(),
        guest_latency: reader.as_ref().map(|reader| reader.get_guest_latency()),
    };
    let leader = reader.map(|reader| {
        let mut status = reader.get_cluster_status();
        add_controllers(context, &mut status);
        LeaderGauges {
            unreachable_controllers: status.controllers.iter().filter(|controller| !controller.is_reachable).count(),
            servers: status.server_count,
            online_servers: status.online_server_count,
            failed_servers: reader.count_failed_servers(),
            volumes: status.volume_count,
            degraded_volumes: status.degraded_volume_count,
            unavailable_volumes: status.unavailable_volume_count,
            endangered_volumes: status.repair.one_replica_volume_count + status.repair.no_replica_volume_count,
            blocked_volumes: status.repair.blocked_volume_count,
            running_rebuilds: status.rebuild_count,
            queued_rebuilds: status.repair.queued_volume_count,
            rebuild_remaining_bytes: status.repair.remaining_bytes,
            rebuild_remaining_seconds: status.repair.remaining_seconds.unwrap_or(0),
            rebuild_bytes_per_second: status.repair.bytes_per_second,
        }
    });
    let gauges = Gauges { is_leader: locked.core.is_leading(), revision: state.get_revision().0, leader };
    drop(locked);
    scrape.send_metrics(&counters, &gauges);
}

impl Context {
    pub(super) fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no task panics while it holds the history")
    }
}

pub(super) async fn record_history(context: &Context) -> Infallible {
    let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        let (locked, now) = context.shared.lock();
        match locked.core.read_status(now) {
            Ok(reader) => context.lock_history().record_sample(now, &reader),
            Err(_) => *context.lock_history() = History::default(),
        }
    }
}
