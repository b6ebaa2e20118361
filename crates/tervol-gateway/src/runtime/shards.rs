//! The threads of a gateway's shards. Each has its own runtime, core, client connections and connections to servers.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use tervol_nbd::MemoryPool;
use tervol_protocol::{Message, ShardIndex};
use tervol_transport::Network;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::RuntimeConfig;
use super::driver::{SharedCore, State, drive_core};
use super::usage::{UsageLedger, VolumeUsage, get_unix_milliseconds};
use crate::{Counters, GatewayCore, select_shard};

/// Dropping it ends the threads.
pub struct Shards {
    shards: Vec<Arc<SharedCore>>,
    memory_pool: Arc<MemoryPool>,
    /// `None` without `has_volume_metrics`.
    pub(super) ledger: Option<UsageLedger>,
    /// Held from the selection of a shard until it has started its attach.
    selection_lock: Mutex<()>,
    _stop_senders: Vec<oneshot::Sender<Infallible>>,
}

impl Shards {
    pub async fn start(config: &RuntimeConfig) -> io::Result<Arc<Self>> {
        let memory_pool = Arc::new(MemoryPool::new(config.request_memory_bytes));
        let mut shards = Vec::new();
        let mut stop_senders = Vec::new();
        // The guests of a reload wait for this, so the threads start in parallel.
        let threads = (0..config.shard_count).map(start_thread).collect::<io::Result<Vec<_>>>()?;
        let cores = GatewayCore::create_shards(&config.options, config.shard_count);
        for ((handle_receiver, stop_sender), core) in threads.into_iter().zip(cores) {
            let runtime = handle_receiver.await.map_err(io::Error::other)??;
            shards.push(Arc::new(SharedCore::new(core, runtime, memory_pool.clone())));
            stop_senders.push(stop_sender);
        }
        let ledger = config.has_volume_metrics.then(UsageLedger::default);
        Ok(Arc::new(Self {
            shards,
            memory_pool,
            ledger,
            selection_lock: Mutex::default(),
            _stop_senders: stop_senders,
        }))
    }

    /// The drivers send their messages for the controller to `control_sender`.
    pub(super) fn start_drivers(
        &self,
        config: &RuntimeConfig,
        network: &Network,
        control_sender: &mpsc::Sender<Message>,
    ) -> JoinSet<()> {
        let polling = config.polling;
        let mut drivers = JoinSet::new();
        for (shard_index, shard) in ShardIndex::iter_all().zip(&self.shards) {
            let _runtime_guard = shard.runtime.enter();
            let mut network = network.start_gateway_shard(shard_index);
            let shard = shard.clone();
            let control_sender = control_sender.clone();
            drivers.spawn(async move {
                network.configure_shard_thread(polling);
                drive_core(shard, network, control_sender).await;
            });
        }
        drivers
    }

    /// Each driver then returns once its other volumes are detached.
    pub(super) fn abandon_clients(&self) {
        for shard in &self.shards {
            shard.update_state(|state| {
                state.core.abandon_clients();
                state.is_stopping = true;
            });
        }
    }

    pub(super) fn get_all(&self) -> &[Arc<SharedCore>] {
        &self.shards
    }

    /// No shard sends anything while the result lives.
    pub(super) fn lock_states(&self) -> Vec<MutexGuard<'_, State>> {
        self.shards.iter().map(|shard| shard.lock_state()).collect()
    }

    /// Calls `use_shard` with the shard for the volume `name`.
    pub(super) fn select_shard<T>(&self, name: &str, use_shard: impl FnOnce(&Arc<SharedCore>) -> T) -> T {
        let _guard = self.selection_lock.lock().expect("no holder of the lock panics");
        use_shard(&self.shards[select_shard(self.shards.iter().map(|shard| shard.lock_state()), name)])
    }

    /// Returns the totals of each volume that has, or recently had, a connection, in name order.
    pub fn list_volume_usage(&self) -> Vec<(String, VolumeUsage)> {
        let Some(ledger) = &self.ledger else { return Vec::new() };
        self.shards.iter().for_each(|shard| shard.lock_state().update_meters());
        ledger.list_usage(get_unix_milliseconds())
    }

    pub fn sum_counters(&self) -> Counters {
        let mut counters = Counters { memory_waits: self.memory_pool.get_wait_count(), ..Counters::default() };
        self.shards.iter().for_each(|shard| counters += shard.lock_state().get_counters());
        counters
    }
}

/// The thread runs until the returned sender is dropped.
fn start_thread(
    shard_index: usize,
) -> io::Result<(oneshot::Receiver<io::Result<Handle>>, oneshot::Sender<Infallible>)> {
    let (handle_sender, handle_receiver) = oneshot::channel();
    let (stop_sender, stop_receiver) = oneshot::channel();
    let run_thread = move || match Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => {
            let _ = handle_sender.send(Ok(runtime.handle().clone()));
            let _ = runtime.block_on(stop_receiver);
        }
        Err(error) => _ = handle_sender.send(Err(error)),
    };
    std::thread::Builder::new().name(format!("shard-{shard_index}")).spawn(run_thread)?;
    Ok((handle_receiver, stop_sender))
}
