//! The controller's metrics, and the samples for the web page's plots.

use std::collections::BTreeMap;
use std::convert::Infallible;

use enum_map::EnumMap;
use openraft::async_runtime::WatchReceiver;
use strum::VariantArray;
use tervol_metrics::{MetricSet, Scrape, add_fields};
use tervol_protocol::{DelayCause, GuestLatency, SpaceUsage};
use tokio::time::MissedTickBehavior;

use super::context::Context;
use super::http_api::add_runtime_status;
use crate::ElectionKind;
use crate::web::{History, SAMPLE_INTERVAL};
use tervol_api::{EventKind, PoolStatus, TenantUsage};

#[derive(Default)]
struct Counters {
    events: BTreeMap<EventKind, u64>,
    election_causes: BTreeMap<ElectionKind, u64>,
    guest_latency: Option<GuestLatency>,
}

struct Gauges {
    is_leader: bool,
    revision: u64,
    leader: Option<LeaderGauges>,
}

/// Labels name only tenants, pools and the bounded lists of a status, so the number of series does not grow with the cluster.
struct LeaderGauges {
    is_waiting_for_servers: bool,
    unreachable_controllers: usize,
    servers: usize,
    online_servers: usize,
    /// Without those in maintenance, and those that hold no replica.
    failed_servers: usize,
    maintenance_servers: usize,
    volumes: usize,
    verifying_volumes: usize,
    verification_remaining_bytes: u64,
    overdue_verifications_by_server: BTreeMap<String, usize>,
    replaying_volumes: usize,
    degraded_volumes: usize,
    unavailable_volumes: usize,
    /// The volumes with fewer than two reachable in-sync replicas.
    endangered_volumes: usize,
    blocked_volumes: usize,
    running_rebuilds: usize,
    queued_rebuilds: usize,
    rebuild_remaining_bytes: u64,
    rebuild_remaining_seconds: u64,
    rebuild_bytes_per_second: u64,
    capacity_bytes: u64,
    free_bytes: u64,
    provisioned_bytes: u64,
    reserved_bytes: u64,
    usage: SpaceUsage,
    filling_disks_by_server: BTreeMap<String, usize>,
    full_disks_by_server: BTreeMap<String, usize>,
    slow_by_server: BTreeMap<String, usize>,
    slow_servers_by_cause: EnumMap<DelayCause, usize>,
    out_of_space_by_volume: BTreeMap<String, usize>,
    pool_capacity_bytes: BTreeMap<String, u64>,
    pool_used_bytes: BTreeMap<String, u64>,
    pool_free_bytes: BTreeMap<String, u64>,
    pool_provisioned_bytes: BTreeMap<String, u64>,
    pool_arriving_volumes: BTreeMap<String, u64>,
    pool_shared_zone_volumes: BTreeMap<String, u64>,
    tenant_used_bytes: BTreeMap<String, u64>,
    tenant_provisioned_bytes: BTreeMap<String, u64>,
    tenant_volumes: BTreeMap<String, u64>,
    mirrors: usize,
    mirror_max_lag_seconds: u64,
    late_mirrors: usize,
    split_mirrors: usize,
}

fn add_controller_metrics(metrics: &mut MetricSet, counters: Counters, gauges: Gauges) {
    add_fields! {
        metrics, Gauges { leader } = gauges;
        is_leader: add_gauge("1 on the leader of the controllers"),
        revision: add_gauge("Revision of the applied cluster state"),
    }
    if let Some(gauges) = leader {
        add_leader_metrics(metrics, gauges);
    }
    add_fields! {
        metrics, Counters { guest_latency } = counters;
        events: add_labeled_counter("kind", "Events since the creation of the cluster, by kind"),
        election_causes: add_labeled_counter("kind", "Elections that the controllers have started, by cause"),
    }
    if let Some(latency) = guest_latency {
        metrics.add_guest_latency(latency, "as all primaries have measured it");
    }
}

fn add_leader_metrics(metrics: &mut MetricSet, gauges: LeaderGauges) {
    add_fields! {
        metrics, LeaderGauges { usage } = gauges;
        is_waiting_for_servers: add_gauge("1 while the leader is locked, lacks volumes or waits for offline witnesses"),
        unreachable_controllers: add_gauge("Controllers that the leader cannot reach"),
        servers: add_gauge("Registered servers"),
        online_servers: add_gauge("Servers that are online"),
        failed_servers: add_gauge("Offline servers that hold replicas and are not in maintenance"),
        maintenance_servers: add_gauge("Servers in maintenance, online or not"),
        volumes: add_gauge("Volumes in the cluster"),
        verifying_volumes: add_gauge("Volumes with a member that has not read all its blocks since its server's start"),
        verification_remaining_bytes: add_gauge("Bytes that the verifications after a start have yet to read"),
        overdue_verifications_by_server:
            add_labeled_gauge("server", "1 for each server whose verification is overdue; the empty name counts the unlisted ones"),
        replaying_volumes: add_gauge("Volumes with a member that replays the writes which it has missed"),
        degraded_volumes: add_gauge("Volumes whose health is degraded"),
        unavailable_volumes: add_gauge("Volumes that cannot serve I/O"),
        endangered_volumes: add_gauge("Volumes with fewer than two reachable in-sync replicas"),
        blocked_volumes: add_gauge("Volumes for whose new replica no server qualifies"),
        running_rebuilds: add_gauge("Rebuilds in progress"),
        queued_rebuilds: add_gauge("Rebuilds that wait for a slot"),
        rebuild_remaining_bytes: add_gauge("Bytes that the running and queued rebuilds have yet to copy"),
        rebuild_remaining_seconds:
            add_gauge("Estimated time until the running and queued rebuilds finish, or 0 if unknown"),
        rebuild_bytes_per_second: add_gauge("Total rate of the running rebuilds"),
        capacity_bytes: add_gauge("Size of the file systems that hold replicas"),
        free_bytes: add_gauge("Free space of the file systems that hold replicas"),
        provisioned_bytes: add_gauge("Total size of the volumes, counted once per replica"),
        reserved_bytes: add_gauge("Space reserved for replicas that are being rebuilt"),
        filling_disks_by_server:
            add_labeled_gauge("server", "1 for each server that is low on space; the empty name counts the unlisted ones"),
        full_disks_by_server:
            add_labeled_gauge("server", "1 for each server that refuses writes; the empty name counts the unlisted ones"),
        slow_by_server: add_labeled_gauge("server", "1 for each server that is flagged as slow"),
        slow_servers_by_cause: add_labeled_gauge("cause", "Servers that are flagged as slow, by cause"),
        out_of_space_by_volume:
            add_labeled_gauge("volume", "1 for each volume whose writes fail for lack of space; the empty name counts the unlisted ones"),
        pool_capacity_bytes: add_labeled_gauge("pool", "Size of the file systems of a pool's servers"),
        pool_used_bytes: add_labeled_gauge("pool", "Size of the replicas' files on a pool's servers"),
        pool_free_bytes: add_labeled_gauge("pool", "Free space of a pool's online servers"),
        pool_provisioned_bytes: add_labeled_gauge("pool", "Total size of the volumes on a pool's servers, counted once per replica"),
        pool_arriving_volumes: add_labeled_gauge("pool", "Volumes of a pool that still have a replica in another one"),
        pool_shared_zone_volumes:
            add_labeled_gauge("pool", "Volumes with two members in one zone, although their pool has three zones"),
        tenant_used_bytes: add_labeled_gauge("tenant", "Data of one replica of each volume of a tenant, with snapshots"),
        tenant_provisioned_bytes: add_labeled_gauge("tenant", "Total size of the volumes of a tenant"),
        tenant_volumes: add_labeled_gauge("tenant", "Volumes of a tenant, with the deleted ones that are retained"),
        mirrors: add_gauge("Mirrors that this cluster is a side of"),
        mirror_max_lag_seconds: add_gauge("Greatest age of the last round of a mirror that is neither promoted nor split"),
        late_mirrors: add_gauge("Mirrors whose last round is older than two intervals and a minute"),
        split_mirrors: add_gauge("Mirrors whose standby was promoted without this cluster's last writes"),
    }
    metrics.add_space_usage(usage);
}

/// Returns 1 for each of `names`, and the rest of `total_count` under the empty name.
fn build_named_counts<'a>(names: impl Iterator<Item = &'a String>, total_count: usize) -> BTreeMap<String, usize> {
    let mut counts: BTreeMap<_, _> = names.map(|name| (name.clone(), 1)).collect();
    counts.insert(String::new(), total_count.saturating_sub(counts.len()));
    counts
}

/// Returns whether this process has applied all entries that its predecessor may have applied.
fn has_replayed_log(context: &Context) -> bool {
    let Some(raft) = context.raft.get() else { return false };
    let receiver = raft.metrics();
    let metrics = receiver.borrow_watched();
    let (Some(last_index), Some(last_applied)) = (metrics.last_log_index, &metrics.last_applied) else { return false };
    // A leader may truncate the uncommitted end of the initial log.
    last_applied.index() >= last_index.min(*context.initial_log_index.get_or_init(|| last_index))
}

pub(super) fn answer_scrape(context: &Context, scrape: Scrape) {
    let has_replayed_log = has_replayed_log(context);
    let (locked, now) = context.shared.lock();
    let state = locked.core.get_state();
    let reader = locked.core.read_status(now).ok();
    // A kind without events is exported too, or `increase` would miss its first event.
    let count_events = |kind: &EventKind| (*kind, state.get_event_counts().get(kind).copied().unwrap_or(0));
    let mut counters =
        Counters { guest_latency: reader.as_ref().map(|reader| reader.get_guest_latency()), ..Counters::default() };
    // Prometheus takes a counter that decreases for one that has restarted from zero.
    if has_replayed_log {
        counters.events = EventKind::VARIANTS.iter().map(count_events).collect();
        counters.election_causes =
            ElectionKind::VARIANTS.iter().map(|kind| (*kind, state.count_elections(*kind))).collect();
    }
    let leader = reader.map(|reader| {
        let mut status = reader.get_cluster_status();
        add_runtime_status(context, &mut status);
        let space = &status.space;
        let iter_server_names = |is_full| {
            space.fullest_servers.iter().filter(move |server| server.is_disk_full == is_full).map(|server| &server.name)
        };
        let named_volumes = status.degraded_volumes.iter().filter(|_| context.has_volume_metrics);
        let volume_names = named_volumes.filter(|volume| volume.is_out_of_space).map(|volume| &volume.name);
        let tenants = state.describe_tenants(None);
        let collect_by_tenant = |get_value: fn(TenantUsage) -> u64| {
            tenants.iter().map(|tenant| (tenant.name.clone(), get_value(tenant.usage))).collect()
        };
        let collect_by_pool = |get_value: fn(&PoolStatus) -> u64| {
            space.pools.iter().map(|pool| (pool.name.to_string(), get_value(pool))).collect()
        };
        let slow_servers = reader.list_flagged_servers();
        let count_slow_servers = |cause| slow_servers.iter().filter(|server| server.slow_cause == Some(cause)).count();
        let mirrors = state.summarize_mirrors(super::commit::read_wall_clock());
        LeaderGauges {
            mirrors: mirrors.mirror_count,
            mirror_max_lag_seconds: mirrors.max_lag_seconds,
            late_mirrors: mirrors.late_mirror_count,
            split_mirrors: mirrors.split_mirror_count,
            slow_by_server: build_named_counts(slow_servers.iter().map(|server| &server.name), 0),
            slow_servers_by_cause: EnumMap::from_fn(count_slow_servers),
            capacity_bytes: space.capacity_bytes,
            free_bytes: space.free_bytes,
            provisioned_bytes: space.provisioned_bytes,
            reserved_bytes: space.reserved_bytes,
            usage: space.usage,
            filling_disks_by_server: build_named_counts(iter_server_names(false), space.filling_server_count),
            full_disks_by_server: build_named_counts(iter_server_names(true), space.full_server_count),
            out_of_space_by_volume: build_named_counts(volume_names, space.out_of_space_volume_count),
            pool_capacity_bytes: collect_by_pool(|pool| pool.capacity_bytes),
            pool_used_bytes: collect_by_pool(|pool| pool.used_bytes),
            pool_free_bytes: collect_by_pool(|pool| pool.free_bytes),
            pool_provisioned_bytes: collect_by_pool(|pool| pool.provisioned_bytes),
            pool_arriving_volumes: collect_by_pool(|pool| pool.arriving_volume_count as u64),
            pool_shared_zone_volumes: collect_by_pool(|pool| pool.shared_zone_volume_count as u64),
            tenant_used_bytes: reader.sum_used_bytes_by_tenant(),
            tenant_provisioned_bytes: collect_by_tenant(|usage| usage.provisioned_bytes),
            tenant_volumes: collect_by_tenant(|usage| usage.volume_count),
            is_waiting_for_servers: reader.are_volumes_missing() || status.witness_problem.is_some(),
            unreachable_controllers: status.controllers.iter().filter(|controller| !controller.is_reachable).count(),
            servers: status.server_count,
            online_servers: status.online_server_count,
            failed_servers: reader.count_failed_servers(),
            maintenance_servers: status.maintenance_server_count,
            volumes: status.volume_count,
            verifying_volumes: status.verification.volume_count,
            verification_remaining_bytes: status.verification.remaining_bytes,
            overdue_verifications_by_server: build_named_counts(
                status.verification.overdue_servers.iter(),
                status.verification.overdue_server_count,
            ),
            replaying_volumes: status.repair.replaying_volume_count,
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
    scrape.send_metrics(|metrics| add_controller_metrics(metrics, counters, gauges));
}

pub(super) async fn record_history(context: &Context) -> Infallible {
    let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        let (locked, now) = context.shared.lock();
        match locked.core.read_status(now) {
            Ok(reader) => context.history.lock().record_sample(now, &reader),
            Err(_) => *context.history.lock() = History::default(),
        }
    }
}
