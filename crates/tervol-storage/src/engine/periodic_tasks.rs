//! The periodic tasks of a store.

use std::rc::Rc;
use std::time::Duration;

use super::Engine;
use crate::context::StoreContext;
use crate::lifecycle::WalEraser;
use crate::migration::convert_indexes;
use crate::runtime::TICK_INTERVAL;
use crate::space::Pressure;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// At 1 GB/s, the files grow by an eighth of the default budget between two measurements.
const BUSY_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(20);
/// A measurement takes about 10 µs for each changed replica.
const MEASUREMENT_PAUSE_PER_REPLICA: Duration = Duration::from_micros(200);
/// Other programs may use the file system too.
const IDLE_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn spawn_periodic_tasks(engine: &Rc<Engine>) {
    let runtime = &engine.context.runtime;
    runtime.spawn_task(run_space_monitor(engine.clone()));
    runtime.spawn_task(run_maintenance(engine.clone()));
    runtime.spawn_task(engine.pruner.clone().run_clone_maintenance());
    runtime.spawn_task(engine.lifecycle.clone().retry_unopenable_files());
    runtime.spawn_task(WalEraser::new(&engine.context, engine.log.clone(), engine.manifest.clone()).run_erasures());
    runtime.spawn_task(engine.backlog_file.clone().run_reclamation());
    runtime.spawn_task(run_map_monitor(engine.clone()));
    runtime.spawn_task(convert_indexes(engine.context.clone(), engine.checkpointer.clone()));
}

async fn run_space_monitor(engine: Rc<Engine>) {
    let StoreContext { runtime, space, replicas, .. } = &engine.context;
    let mut measured_count = 0;
    loop {
        let start_time = runtime.get_time();
        let get_interval = || match space.get_budget().has_changes() {
            true if space.get_pressure() > Pressure::None => BUSY_MEASUREMENT_INTERVAL,
            true => BUSY_MEASUREMENT_INTERVAL.max(MEASUREMENT_PAUSE_PER_REPLICA * measured_count),
            false => IDLE_MEASUREMENT_INTERVAL,
        };
        runtime.wait_until(|| runtime.get_time() - start_time >= get_interval()).await;
        measured_count = space.get_budget().count_changed_replicas() as u32;
        if let Err(error) = engine.space_meter.measure_space().await {
            tracing::warn!(%error, "cannot measure the disk space");
            runtime.sleep(IDLE_MEASUREMENT_INTERVAL).await;
        }
        let is_scan_due =
            replicas.get_scan_interval() <= BUSY_MEASUREMENT_INTERVAL || space.get_pressure() > Pressure::None;
        if space.get_budget().has_batch() && is_scan_due {
            start_reclamation(&engine);
        }
    }
}

async fn run_maintenance(engine: Rc<Engine>) {
    let StoreContext { runtime, replicas, .. } = &engine.context;
    loop {
        runtime.sleep(MAINTENANCE_INTERVAL.max(replicas.get_scan_interval())).await;
        engine.map_limiter.update_summary_bytes();
        engine.map_limiter.update_memory_share();
        for replica in replicas.list_all() {
            if replica.is_gone() && !replica.has_clones() {
                engine.lifecycle.delete_replica(replica);
            } else {
                replica.modify_state(|state| state.map.allocator.decay_demand());
                engine.frame_recoverer.start_retries(&replica);
            }
        }
        start_reclamation(&engine);
        engine.space_meter.start_census();
        engine.sweeper.start_sweep();
    }
}

async fn run_map_monitor(engine: Rc<Engine>) {
    let StoreContext { runtime, replicas, map_budget, .. } = &engine.context;
    loop {
        // Writes wait for the check that ends an exhaustion.
        let scan_interval = if map_budget.is_exhausted() { Duration::ZERO } else { replicas.get_scan_interval() };
        runtime.sleep(TICK_INTERVAL.max(scan_interval)).await;
        engine.map_limiter.enforce_limits();
    }
}

/// Starts the merges, checkpoints, compactions and punches that are due.
fn start_reclamation(engine: &Engine) {
    engine.table_merger.start_table_merges();
    engine.compactor.start_compaction();
    let mut remaining_count = engine.checkpointer.get_routine_checkpoint_limit();
    for replica in engine.context.replicas.list_all() {
        engine.checkpointer.start_due_checkpoint(&replica, &mut remaining_count);
        engine.reclaimer.start_hole_punching(&replica);
    }
}
