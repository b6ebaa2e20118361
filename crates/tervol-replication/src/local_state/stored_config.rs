//! The part of its config that a replica stores in its header, for controller recoveries and offline tools.

use tervol_protocol::{Record, RecordBody};

use super::LocalState;
use crate::Context;

impl LocalState {
    /// Returns whether the config has ended an import whose last writes the replica is not known to have.
    fn is_import_end_awaited(&self) -> bool {
        self.header.has_unfinished_import && !self.config.has_unfinished_import
    }

    /// Returns whether the replica's content may be that of the middle of a finished import. No guest has attached since.
    pub fn has_partial_import(&self) -> bool {
        let generation = self.log.compute_state(self.log.get_last_lsn()).attachment_generation;
        self.is_import_end_awaited() && generation.0 <= self.header.config_position.revision.0
    }

    /// Returns whether `record` must wait for a later config. An attachment that follows the stored config of an import counts
    /// as a guest's, and so as the end of that import, but this one may be the import's own.
    pub fn is_config_required(&self, record: &Record) -> bool {
        self.config.has_unfinished_import
            && matches!(record.body, RecordBody::Attach { generation } if generation.0 > self.config.revision.0)
    }

    /// Must follow each change of the config. The header keeps the last config of an import until [`Self::confirm_import_end`].
    pub fn store_config(&mut self, context: &mut Context) {
        if !self.is_import_end_awaited() {
            self.copy_config_to_header(context);
        }
    }

    /// The replica must hold every committed record.
    pub fn confirm_import_end(&mut self, context: &mut Context) {
        if self.is_import_end_awaited() && self.can_vote() {
            self.copy_config_to_header(context);
        }
    }

    fn copy_config_to_header(&mut self, context: &mut Context) {
        let Self { header, config, log, .. } = self;
        let has_reported_ranges =
            header.unreported_regions.remove_ranges(|range| config.held_regions.covers_range(range));
        if has_reported_ranges
            || header.config_position != config.get_timeline_position()
            || header.membership.is_none()
        {
            header.membership = Some(Box::new((&*config).into()));
            header.config_position = config.get_timeline_position();
            header.has_unfinished_import = config.has_unfinished_import;
            // A deletion or a restoration renames the volume, and tools without a controller read the name from the header.
            header.volume_name.clone_from(&config.name);
            // The seal of a new epoch writes the header too.
            if config.epoch <= header.sealed_epoch {
                log.write_header_without_fence(context, header);
            }
        }
    }
}
