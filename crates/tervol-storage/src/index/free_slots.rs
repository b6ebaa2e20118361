//! Reads sections of free slots from the index file.

use std::rc::Rc;

use roaring::RoaringBitmap;

use super::format::IndexFile;
use super::reader::IndexReader;
use crate::frame::FrameLocation;
use crate::io::IoClass;
use crate::replica::DiskReplica;
use crate::space::Section;

impl IndexReader {
    /// An unusable frame counts as empty, which costs only the space of its slots.
    pub async fn read_stored_slots(
        &self,
        file: IndexFile,
        section: Section,
        frame: Option<FrameLocation>,
    ) -> RoaringBitmap {
        self.find_stored_slots(file, section, frame).await.unwrap_or_default()
    }

    /// Returns `None` if `frame` is unusable.
    pub async fn find_stored_slots(
        &self,
        file: IndexFile,
        section: Section,
        frame: Option<FrameLocation>,
    ) -> Option<RoaringBitmap> {
        let Some(frame) = frame else { return Some(RoaringBitmap::new()) };
        let body = self.read_frame_body(file, file.get_slot_key(section, frame), frame, IoClass::Guest).await;
        let body = body
            .inspect_err(|cause| tracing::warn!(file = %file.get_name(), section, %cause, "cannot read free slots"));
        postcard::from_bytes(&body.ok()?.1).ok()
    }

    /// No slot may be reserved meanwhile without being used, so only the task that punches holes calls this.
    pub async fn load_slot_section(&self, replica: &Rc<DiskReplica>, section: Section) {
        let _pin = replica.pin_files();
        let file = self.get_index_file(replica);
        let frame = replica.read_state(|state| state.map.allocator.get_free_slots().frames.get(&section).copied());
        let stored_slots = self.read_stored_slots(file, section, frame).await;
        if replica.get_index_extent().generation == file.generation {
            replica.modify_state(|state| state.map.allocator.install_section(section, stored_slots));
        }
    }
}
