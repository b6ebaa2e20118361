//! Checks the metadata that a running store never reads, and rewrites it from memory while that is still possible.

use std::cell::Cell;
use std::rc::Rc;

use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::frame::FrameLocation;
use crate::index::{GroupCache, IndexReader};
use crate::io::IoClass;
use crate::manifest::ManifestWriter;
use crate::map::{END_GROUP, GroupIndex};
use crate::replica::{DiskReplica, ReplicaRegistry};

/// The manifest grows with the replica count, so a pass over all replicas reads it only about this many times.
const MANIFEST_READS_PER_PASS: usize = 16;

/// Returns the first resident group from `first_index` on that has a frame. Any other group is checked when it is loaded.
fn find_resident_frame(replica: &DiskReplica, first_index: GroupIndex) -> Option<(GroupIndex, FrameLocation)> {
    replica.read_state(|state| {
        let mut groups = state.map.iter_groups(first_index..END_GROUP).filter(|(_, group)| group.content.is_some());
        groups.find_map(|(index, group)| Some((index, group.history.frame?)))
    })
}

pub(crate) struct MetadataScrubber {
    replicas: Rc<ReplicaRegistry>,
    index_reader: Rc<IndexReader>,
    groups: Rc<GroupCache>,
    manifest: Rc<ManifestWriter>,
    checkpointer: Rc<Checkpointer>,
    /// The further calls that the last read of the manifest covers.
    covered_call_count: Cell<usize>,
}

impl MetadataScrubber {
    pub fn new(
        context: &StoreContext,
        index_reader: Rc<IndexReader>,
        groups: Rc<GroupCache>,
        manifest: Rc<ManifestWriter>,
        checkpointer: Rc<Checkpointer>,
    ) -> Rc<Self> {
        let StoreContext { replicas, .. } = context.clone();
        Rc::new(Self { replicas, index_reader, groups, manifest, checkpointer, covered_call_count: Cell::default() })
    }

    /// Makes the next [`Self::scrub_metadata`] read the manifest.
    pub fn require_manifest_read(&self) {
        self.covered_call_count.set(0);
    }

    /// Covers the manifest, and the index files of `replica` and of its chain of sources. Returns whether an index file was damaged.
    pub fn scrub_metadata(self: Rc<Self>, replica: Rc<DiskReplica>) -> impl Future<Output = bool> {
        let remaining_count = self.covered_call_count.get().checked_sub(1);
        self.covered_call_count.set(remaining_count.unwrap_or(self.replicas.count_all() / MANIFEST_READS_PER_PASS));
        self.scrub_files(replica, remaining_count.is_none())
    }

    async fn scrub_files(self: Rc<Self>, replica: Rc<DiskReplica>, is_manifest_due: bool) -> bool {
        if is_manifest_due && !self.manifest.verify_copies().await {
            self.manifest.commit_manifest().await;
        }
        let mut has_damage = false;
        let mut next_replica = Some(replica);
        while let Some(replica) = next_replica {
            if !self.verify_index(&replica).await {
                has_damage = true;
                self.checkpointer.rewrite_index_in_background(&replica).await;
            }
            replica.modify_state(|state| state.is_sweep_due |= std::mem::take(&mut state.is_unswept_since_start));
            next_replica = self.replicas.find_source(&replica).map(|(source, _)| source);
        }
        has_damage
    }

    /// Returns whether the index file is intact. Restores the damaged frames of resident groups.
    async fn verify_index(&self, replica: &Rc<DiskReplica>) -> bool {
        // The pin delays the removal of this generation.
        let _pin = replica.pin_files();
        let file = self.index_reader.get_index_file(replica);
        let extent = replica.get_index_extent();
        let is_current =
            || !replica.is_deleted() && self.index_reader.get_index_file(replica).generation == file.generation;
        let mut is_intact = true;
        if let Err(cause) = self.index_reader.scan_index_log(replica.id, extent, |_, _| ()).await
            && is_current()
        {
            tracing::error!(file = %file.get_name(), %cause, "damaged index log; it is rewritten from memory");
            is_intact = false;
        }
        let mut next_index = 0;
        while is_current()
            && let Some((index, frame)) = find_resident_frame(replica, next_index)
        {
            if let Err(cause) =
                self.index_reader.read_frame_body(file, file.get_group_key(index, frame), frame, IoClass::Bulk).await
                && is_current()
                && replica.is_resident(index)
            {
                self.groups.replace_frame(replica, index, cause);
                is_intact = false;
            }
            next_index = index + 1;
        }
        is_intact
    }
}
