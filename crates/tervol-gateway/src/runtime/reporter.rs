//! Tells the controller what this gateway serves, and which recorded attachments it no longer needs.

use std::cmp::Reverse;
use std::sync::Arc;

use tervol_protocol::{
    BootId, ControlRequest, GATEWAY_REPORT_INTERVAL, GatewayReport, GuestActivity, MAX_ACTIVE_VOLUME_COUNT, Message,
    RecordedAttachment, Release,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::processes::select_exited_processes;
use super::shards::Shards;
use crate::GatewayOptions;

pub(super) type AttachmentList = (BootId, Vec<RecordedAttachment>);

pub(super) struct Reporter {
    options: GatewayOptions,
    requests: mpsc::Sender<Message>,
    attachment_lists: mpsc::Receiver<AttachmentList>,
    /// The recorded attachments that no client of this process has used. `None` while the list is requested.
    unused_attachments: Option<Vec<RecordedAttachment>>,
}

impl Reporter {
    pub fn new(
        options: GatewayOptions,
        requests: mpsc::Sender<Message>,
        attachment_lists: mpsc::Receiver<AttachmentList>,
    ) -> Self {
        Self { options, requests, attachment_lists, unused_attachments: None }
    }

    pub async fn send_reports(mut self, shards: Arc<Shards>) {
        let mut start_time = Instant::now();
        loop {
            let duration = start_time.elapsed();
            start_time += duration;
            self.send_report(&shards, duration).await;
            sleep(GATEWAY_REPORT_INTERVAL).await;
        }
    }

    async fn send_report(&mut self, shards: &Shards, duration: std::time::Duration) {
        let GatewayOptions { name, boot_id, instance, .. } = self.options.clone();
        let mut report = GatewayReport { name, boot_id, instance, duration, ..GatewayReport::default() };
        for shard in shards.get_all() {
            let processes = shard.lock_state().core.list_disconnected_processes();
            let exited_processes = select_exited_processes(processes).await;
            if !exited_processes.is_empty() {
                shard.update_state(|state| state.core.remove_exited_processes(&exited_processes));
            }
            let mut state = shard.lock_state();
            // A shard that stops has dropped the volumes of its clients.
            if state.is_stopping {
                return;
            }
            state.core.extend_report(&mut report);
        }
        self.release_attachments(&report).await;
        report.needs_attachment_list = self.unused_attachments.is_none();
        report.needs_latency_parts = shards.ledger.is_some();
        report.volumes.retain(|(_, activity)| *activity != GuestActivity::default());
        report.volumes.sort_unstable_by_key(|(_, activity)| {
            Reverse(activity.latency.sample_count + activity.pending_request_count)
        });
        report.volumes.truncate(MAX_ACTIVE_VOLUME_COUNT);
        self.send_request(ControlRequest::GatewayReport(report));
    }

    /// Releases each unused attachment whose writing processes have all exited. `report` lists every volume that this process has
    /// attached.
    async fn release_attachments(&mut self, report: &GatewayReport) {
        let new_list = self.attachment_lists.try_recv().ok().filter(|(boot_id, _)| *boot_id == report.boot_id);
        let attachments = new_list.map(|(_, attachments)| attachments).or(self.unused_attachments.take());
        let Some(mut attachments) = attachments else { return };
        attachments.retain(|attachment| report.volumes.iter().all(|(volume_id, _)| *volume_id != attachment.volume_id));
        let instance = report.instance;
        self.unused_attachments = Some(attachments.clone());
        for RecordedAttachment { volume_id, generation, processes } in attachments {
            if select_exited_processes(processes.clone()).await == processes {
                let release = Release { volume_id, generation, instance, exited_processes: processes };
                self.send_request(ControlRequest::Release(release));
                // The next list shows whether the release has taken effect.
                self.unused_attachments = None;
            }
        }
    }

    fn send_request(&self, request: ControlRequest) {
        let _ = self.requests.try_send(Message::ControlRequest(Box::new(request)));
    }
}
