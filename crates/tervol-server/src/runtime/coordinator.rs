//! Starts a thread for each shard, and drives the [`Coordinator`] on the calling thread.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tervol_metrics::{MetricsEndpoint, Scrape};
use tervol_protocol::{ControlRequest, Message, Node, Timestamp};
use tervol_storage::{DataDirectory, StoreError};
use tervol_transport::Network;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::host_monitor::start_host_monitor;
use super::nic_speed::start_nic_monitor;
use super::write_gate::WriteGate;
use super::{MIN_SHARD_MEMORY_BYTES, RuntimeError, ShardEvent, ShardRequest, ShardThread};
use crate::{Coordinator, Counters, Gauges, ServerOptions, ShardContent, SharedResources};

/// The kernel releases a killed predecessor's lock only after its disk requests have completed.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Everything acknowledged is already durable, but without its stop record a server proves no election.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// Between the coordinator and the shards. It holds a message for every replica of a large server.
const QUEUE_CAPACITY: usize = 1 << 16;
/// The WALs of all further shards may take this part of the free space.
const FREE_SPACE_DIVISOR: u64 = 50;

/// The running threads, and what a further one needs.
struct ShardThreads {
    options: ServerOptions,
    directory: DataDirectory,
    resources: SharedResources,
    origin: Instant,
    write_gate: WriteGate,
    configure_network: Arc<dyn Fn(&mut Network) + Send + Sync>,
    request_senders: Vec<mpsc::Sender<ShardRequest>>,
    event_sender: mpsc::Sender<(usize, ShardEvent)>,
    events: mpsc::Receiver<(usize, ShardEvent)>,
    contents: Vec<ShardContent>,
}

impl ShardThreads {
    /// Adds shards until there are `shard_count`, and waits until they have opened their stores.
    async fn open_shards(&mut self, network: &mut Network, shard_count: usize) -> Result<(), RuntimeError> {
        let new_shards = self.contents.len()..shard_count;
        for shard in new_shards.clone() {
            let (request_sender, requests) = mpsc::channel(QUEUE_CAPACITY);
            self.request_senders.push(request_sender);
            self.contents.push(ShardContent::default());
            let thread = ShardThread {
                shard,
                options: self.options.clone(),
                directory: self.directory.clone(),
                resources: self.resources.clone(),
                origin: self.origin,
                acceptor: network.add_shard(),
                write_gate: self.write_gate.clone(),
                configure_network: self.configure_network.clone(),
                requests,
                event_sender: self.event_sender.clone(),
            };
            thread.spawn().map_err(|source| RuntimeError::Thread { shard, source })?;
        }
        for _ in new_shards {
            let (shard, content) = receive_content(async || self.receive_event().await).await?;
            self.contents[shard] = content;
        }
        Ok(())
    }

    async fn receive_event(&mut self) -> Result<(usize, ShardEvent), RuntimeError> {
        match self.events.recv().await.expect("`event_sender` keeps the channel open") {
            (_, ShardEvent::Failed(error)) => Err(error),
            event => Ok(event),
        }
    }

    /// Succeeds only if the first `shard_count` shards have stored their stop records.
    async fn stop_shards(&mut self, shard_count: usize) -> Result<(), RuntimeError> {
        let stop_all = async {
            let stops = self.request_senders.iter().take(shard_count).map(stop_shard);
            if futures::future::join_all(stops).await.into_iter().all(|is_stopped| is_stopped) {
                return Ok(());
            }
            // A shard that has ended reports its error as an event.
            loop {
                self.receive_event().await?;
            }
        };
        tokio::time::timeout(STOP_TIMEOUT, stop_all).await.map_err(|_| RuntimeError::UncleanStop(STOP_TIMEOUT))?
    }

    /// A shard beyond the configured count gets no new key, so it needs memory only if it has replicas.
    fn check_memory_limit(&self, memory_limit_bytes: u64) -> Result<(), RuntimeError> {
        let surplus_shards = self.contents.iter().skip(self.options.shards.count);
        let active_shard_count = self.contents.len() - surplus_shards.filter(|content| content.keys.is_empty()).count();
        let required_bytes = active_shard_count as u64 * MIN_SHARD_MEMORY_BYTES;
        if required_bytes > memory_limit_bytes {
            return Err(RuntimeError::MemoryLimit { active_shard_count, required_mib: required_bytes >> 20 });
        }
        Ok(())
    }

    /// Returns the configured count, or less if the further WALs would fill the disk.
    fn limit_shard_count(&self) -> Result<usize, RuntimeError> {
        let free_bytes = self.directory.get_free_bytes()?;
        let shard_count = self.options.shards.count;
        let addable_count = free_bytes / FREE_SPACE_DIVISOR / self.options.get_shard_wal_bytes(1);
        let max_count = self.contents.len().max(1 + addable_count as usize);
        if max_count < shard_count {
            tracing::warn!(free_bytes, shard_count, max_count, "the disk lacks the space for the WALs of more shards");
        }
        Ok(shard_count.min(max_count))
    }
}

/// Waits until the next shard has opened. Drops the heartbeats with which an open one reports a disk stall meanwhile,
/// because its first heartbeat after the start repeats that state.
async fn receive_content(
    mut receive_event: impl AsyncFnMut() -> Result<(usize, ShardEvent), RuntimeError>,
) -> Result<(usize, ShardContent), RuntimeError> {
    loop {
        if let (shard, ShardEvent::Opened(content)) = receive_event().await? {
            return Ok((shard, content));
        }
    }
}

/// Runs until a fatal error, or until `stop_signal` completes.
///
/// `network` keeps the listener and the controllers. `configure_network` is called with the network of each shard.
pub async fn run_server(
    options: ServerOptions,
    data_directory: &Path,
    memory_limit_bytes: u64,
    mut network: Network,
    configure_network: impl Fn(&mut Network) + Send + Sync + 'static,
    mut metrics: MetricsEndpoint,
    stop_signal: impl Future<Output = ()>,
) -> Result<(), RuntimeError> {
    let mut stop_signal = pin!(stop_signal);
    let (event_sender, events) = mpsc::channel(QUEUE_CAPACITY);
    let mut shards = ShardThreads {
        options,
        directory: lock_directory(data_directory).await?,
        resources: SharedResources::default(),
        origin: Instant::now(),
        write_gate: WriteGate::default(),
        configure_network: Arc::new(configure_network),
        request_senders: Vec::new(),
        event_sender,
        events,
        contents: Vec::new(),
    };
    if let Err(error) = start_nic_monitor(shards.options.address.clone(), shards.resources.link_limits.clone()) {
        tracing::warn!(%error, "cannot start the thread that reads the speed of the network interface");
    }
    let (write_gate, stored_shard_count) = (shards.write_gate.clone(), shards.directory.count_shards()?);
    let admission = write_gate.open_after_admission(network.wait_for_leader(), stored_shard_count, &mut metrics);
    let disk_quotas = shards.options.disk_quotas.clone();
    if let Err(error) = start_host_monitor(shards.resources.clone(), data_directory.into(), disk_quotas) {
        tracing::warn!(%error, "cannot start the thread that reads the CPU times and the disk's limits");
    }
    tervol_storage::start_prefaulting();
    let open_all_shards = async {
        // A directory that cannot be opened gets no new files.
        shards.open_shards(&mut network, stored_shard_count).await?;
        shards.open_shards(&mut network, shards.limit_shard_count()?).await
    };
    tokio::select! {
        result = open_all_shards => result?,
        Err(error) = admission => return Err(error.into()),
        () = &mut stop_signal => {
            // Nothing is written behind a closed gate, and a new shard has no replica.
            return shards.stop_shards(if write_gate.is_open() { stored_shard_count } else { 0 }).await;
        }
    }
    shards.check_memory_limit(memory_limit_bytes)?;
    let mut coordinator =
        Coordinator::new(&shards.options, &shards.contents).map_err(|error| RuntimeError::Fatal(error.to_string()))?;
    network.set_shard_owners(coordinator.get_key_owners());
    // An answered scrape signals readiness, so scrapes wait until recovery has succeeded.
    let mut tasks = JoinSet::new();
    tasks.spawn(serve_scrapes(metrics, shards.request_senders.clone()));

    let mut network_events = Vec::new();
    loop {
        let deadline = shards.origin + coordinator.advance(Timestamp(shards.origin.elapsed())).0;
        while let Some((shard, input)) = coordinator.poll_shard_input() {
            // A shard that has ended reports its error as an event.
            let _ = shards.request_senders[shard].send(ShardRequest::Input(input)).await;
        }
        network.send_outputs(&mut coordinator);
        tokio::select! {
            () = network.receive_events(&mut network_events) => {
                let now = Timestamp(shards.origin.elapsed());
                network_events.drain(..).for_each(|event| event.deliver_to(&mut coordinator, now));
            }
            event = shards.receive_event() => {
                if let (shard, ShardEvent::ToController(mut message)) = event? {
                    if let Message::ControlRequest(request) = &mut message
                        && let ControlRequest::Inventory(inventory) = &mut **request
                    {
                        inventory.record_revocations(&network.list_enforced_revocations());
                        inventory.server_roster = network.watch_cluster_info().borrow().server_roster;
                    }
                    coordinator.handle_shard_message(shard, message);
                }
            }
            () = sleep_until(deadline) => {}
            () = &mut stop_signal => break,
        }
    }
    shards.stop_shards(shards.request_senders.len()).await
}

/// Returns true when the WAL of `shard` is witnessed, and false if `shard` has failed.
async fn stop_shard(shard: &mpsc::Sender<ShardRequest>) -> bool {
    let (sender, receiver) = oneshot::channel();
    let _ = shard.send(ShardRequest::Stop(sender)).await;
    receiver.await.is_ok()
}

async fn serve_scrapes(mut metrics: MetricsEndpoint, shards: Vec<mpsc::Sender<ShardRequest>>) {
    loop {
        answer_scrape(metrics.receive_scrape().await, &shards).await;
    }
}

/// Returns `None` if a shard has ended.
async fn answer_scrape(scrape: Scrape, shards: &[mpsc::Sender<ShardRequest>]) -> Option<()> {
    let mut counters = Counters::default();
    let mut gauges = Gauges::default();
    for shard in shards {
        let (sender, receiver) = oneshot::channel();
        shard.send(ShardRequest::Metrics(sender)).await.ok()?;
        let (shard_counters, shard_gauges) = receiver.await.ok()?;
        counters.add_shard(&shard_counters);
        gauges.add_shard(shard_gauges);
    }
    scrape.send_metrics(|metrics| crate::metrics::add_server_metrics(metrics, counters, gauges));
    Some(())
}

async fn lock_directory(path: &Path) -> Result<DataDirectory, StoreError> {
    let start = Instant::now();
    loop {
        match DataDirectory::lock(path, true) {
            Err(StoreError::DirectoryLocked { .. }) if start.elapsed() < LOCK_TIMEOUT => sleep(LOCK_RETRY_DELAY).await,
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{ClusterId, Message, RepairMessage, VolumeId};

    use super::*;

    #[test]
    fn wait_for_an_opening_shard_despite_a_message_of_an_open_one() {
        let message = Message::Repair(RepairMessage::Request { volume_id: VolumeId(1), blocks: 0..1 });
        let content = ShardContent { cluster_id: Some(ClusterId(7)), ..ShardContent::default() };
        let mut events = [(0, ShardEvent::ToController(message)), (1, ShardEvent::Opened(content))].into_iter();
        let (shard, content) =
            futures::executor::block_on(receive_content(async || Ok(events.next().unwrap()))).unwrap();
        assert_eq!((shard, content.cluster_id), (1, Some(ClusterId(7))));
    }
}
