//! Delays a server's first write until a leader has accepted its version. A server that was down during an upgrade has
//! no other way to learn that it is too old. The shards read their WALs meanwhile.

use std::future::poll_fn;

use tervol_metrics::MetricsEndpoint;
use tervol_protocol::{Node, Timestamp, UnsupportedVersion};
use tervol_storage::{DiskQueue, FileDisk};
use tokio::sync::watch;

use crate::ShardCore;

#[derive(Clone, Default)]
pub(super) struct WriteGate {
    is_open: watch::Sender<bool>,
    waiting_shard_count: watch::Sender<usize>,
}

impl WriteGate {
    pub fn is_open(&self) -> bool {
        *self.is_open.borrow()
    }

    /// Runs the recovery of `core` up to its first write. Returns when the gate is open, or the recovery has failed.
    pub async fn load_store(&self, core: &mut ShardCore, disk: &mut FileDisk, queue: &DiskQueue) {
        let now = Timestamp::default();
        loop {
            let is_runnable = core.advance(now) <= now;
            if core.get_fatal_error().is_some() {
                return;
            }
            if queue.has_queued_change() {
                break;
            }
            disk.submit_requests(queue);
            if !is_runnable {
                poll_fn(|context| disk.poll_completions(context, queue)).await;
            }
        }
        self.waiting_shard_count.send_modify(|count| *count += 1);
        _ = self.is_open.subscribe().wait_for(|is_open| *is_open).await;
    }

    /// Once `shard_count` shards wait for `admission`, the server counts as started, and answers scrapes.
    pub async fn open_after_admission(
        &self,
        admission: impl Future<Output = Result<(), UnsupportedVersion>>,
        shard_count: usize,
        metrics: &mut MetricsEndpoint,
    ) -> Result<(), UnsupportedVersion> {
        let answer_scrapes = async {
            _ = self.waiting_shard_count.subscribe().wait_for(|count| *count >= shard_count).await;
            tracing::info!("waiting for a leading controller before the first write");
            loop {
                let scrape = metrics.receive_scrape().await;
                scrape.send_metrics(|metrics| {
                    crate::metrics::add_server_metrics(metrics, Default::default(), Default::default())
                });
            }
        };
        tokio::select! {
            biased;
            result = admission => result.map(|()| _ = self.is_open.send_replace(true)),
            result = answer_scrapes => result,
        }
    }
}
