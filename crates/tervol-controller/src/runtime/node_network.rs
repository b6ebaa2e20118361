//! Serves the nodes' connections on a thread of its own. At 9,600 servers, their heartbeats alone take half a core.

use std::time::Duration;

use tervol_protocol::{ClusterInfo, ControlRequest, Message, NetworkOutput};
use tervol_transport::{Network, NetworkEvent};
use tokio::sync::mpsc;
use tokio::time::{Instant, interval, sleep_until};

use super::duplicates::SealReportFilter;
use super::thread_pool::ThreadPool;

const OUTPUT_BATCH_CAPACITY: usize = 64;
/// The core takes all waiting batches at once, so that it detects silence from the newest heartbeats.
pub(super) const EVENT_BATCH_CAPACITY: usize = 1024;
/// No socket is read while this many events wait for room in that queue.
const MAX_WAITING_EVENT_COUNT: usize = 1 << 16;

/// After a batch of only heartbeats the next is read this much later. Otherwise each heartbeat wakes three threads.
const IDLE_READ_DELAY: Duration = Duration::from_millis(1);

/// The result of one turn of the core.
pub(super) struct OutputBatch {
    /// For [`Network::set_leader_term`].
    pub leader_term: Option<u64>,
    pub is_new_term: bool,
    /// `None` if it is unchanged.
    pub cluster_info: Option<ClusterInfo>,
    pub outputs: Vec<NetworkOutput>,
}

pub(super) struct NodeNetwork {
    pub events: mpsc::Receiver<Vec<NetworkEvent>>,
    pub outputs: mpsc::Sender<OutputBatch>,
}

impl NodeNetwork {
    /// The task ends when the result is dropped.
    pub fn start(pool: &ThreadPool, network: Network, seal_report_period: Duration) -> Self {
        let (event_sender, events) = mpsc::channel(EVENT_BATCH_CAPACITY);
        let (outputs, output_receiver) = mpsc::channel(OUTPUT_BATCH_CAPACITY);
        pool.spawn_task(serve_network(network, event_sender, output_receiver, seal_report_period));
        Self { events, outputs }
    }
}

async fn serve_network(
    mut network: Network,
    event_sender: mpsc::Sender<Vec<NetworkEvent>>,
    mut output_receiver: mpsc::Receiver<OutputBatch>,
    seal_report_period: Duration,
) {
    let mut events = Vec::new();
    let mut batches = Vec::new();
    let mut seal_reports = SealReportFilter::default();
    let mut filter_periods = interval(seal_report_period);
    let mut read_time = None;
    loop {
        let may_read = read_time.is_none() && events.len() < MAX_WAITING_EVENT_COUNT;
        tokio::select! {
            batch_count = output_receiver.recv_many(&mut batches, OUTPUT_BATCH_CAPACITY) => {
                if batch_count == 0 {
                    return;
                }
                if batches.iter().any(|batch| batch.is_new_term) {
                    seal_reports = SealReportFilter::default();
                }
                batches.drain(..).for_each(|batch| queue_outputs(&mut network, batch));
                network.flush();
            }
            Ok(permit) = event_sender.reserve(), if !events.is_empty() => {
                seal_reports.filter_events(&mut events);
                read_time = events.iter().all(is_heartbeat).then(|| Instant::now() + IDLE_READ_DELAY);
                permit.send(std::mem::take(&mut events));
            }
            _ = filter_periods.tick() => seal_reports.start_period(),
            () = sleep_until(read_time.unwrap_or_else(Instant::now)), if read_time.is_some() => read_time = None,
            () = network.receive_events(&mut events), if may_read => {}
        }
    }
}

fn is_heartbeat(event: &NetworkEvent) -> bool {
    matches!(event, NetworkEvent::Message { message: Message::ControlRequest(request), .. } if matches!(**request, ControlRequest::Heartbeat(_)))
}

fn queue_outputs(network: &mut Network, batch: OutputBatch) {
    if let Some(info) = batch.cluster_info {
        network.set_cluster_info(info);
    }
    network.set_leader_term(batch.leader_term);
    for output in batch.outputs {
        // A controller dials no node, so it has no other output.
        if let NetworkOutput::Send { destination, lane, message } = output {
            network.send(destination, lane, message);
        }
    }
}
