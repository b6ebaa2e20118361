//! Puts a new volume size into the log, and tells the controller once every later primary will know it.

use tervol_protocol::{ClusterVersion, ControlRequest, Lsn, RecordBody, Timestamp};

use crate::Context;
use crate::local_state::LocalState;

pub(super) struct VolumeSize {
    /// The size after the last sequenced record.
    pub size_bytes: u64,
    /// The record that set `size_bytes`, or a later one.
    lsn: Lsn,
    save_time: Option<Timestamp>,
    is_reported: bool,
    /// An earlier primary has sequenced the record, and may have reported it.
    is_inherited: bool,
}

impl VolumeSize {
    pub fn new(local: &LocalState, epoch_start_lsn: Lsn) -> Self {
        let size_bytes = local.log.compute_state(epoch_start_lsn).size_bytes;
        Self { size_bytes, lsn: epoch_start_lsn, save_time: None, is_reported: false, is_inherited: true }
    }

    /// After a forced recovery, the log may also lack the size that gateways already use.
    pub fn apply_config(&mut self, local: &mut LocalState, context: &mut Context) {
        let size_bytes = local.config.get_target_size_bytes();
        if size_bytes > self.size_bytes {
            let lsn = local.log.sequence_record(context, local.header.sealed_epoch, RecordBody::Resize { size_bytes });
            *self = Self { size_bytes, lsn, save_time: None, is_reported: false, is_inherited: false };
        }
    }

    /// Returns `None` if the controllers may have committed a pending resize, which they do only after its report. From cluster
    /// version 7, that resize stays pending for their clients until this config has it.
    pub fn find_committed_size_bytes(&self, local: &LocalState, context: &Context) -> Option<u64> {
        let is_uncertain = context.server.cluster_version < ClusterVersion::CORRECTED_TRANSITIONS
            && local.config.pending_size_bytes.is_some()
            && (self.is_reported || self.is_inherited);
        (!is_uncertain).then_some(local.config.size_bytes)
    }

    pub fn report_saved_size(&mut self, local: &LocalState, context: &mut Context, saved_lsn: Lsn, is_heartbeat: bool) {
        let Some(size_bytes) = local.config.pending_size_bytes.filter(|_| saved_lsn >= self.lsn) else { return };
        let save_time = *self.save_time.get_or_insert(context.server.now);
        // A report that no leader receives would only make the size uncertain.
        if (!self.is_reported || is_heartbeat) && context.server.probe_controller_since(save_time, context.io) {
            self.is_reported = true;
            context.send_to_controller(ControlRequest::SizeSaved { volume_id: local.header.volume_id, size_bytes });
        }
    }
}
