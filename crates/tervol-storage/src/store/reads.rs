//! The part of the public interface that reads blocks and their allocation.

use std::ops::Range;
use std::sync::Arc;

use tervol_protocol::{AllocationRun, LayerId, Payload, ReplicaId, SnapshotRef, StampSet};

use super::Store;
use crate::error::ReadError;
use crate::geometry::{get_blocks, get_regions};
use crate::io::IoClass;
use crate::read::View;

impl Store {
    pub(super) fn capture_view(&self, id: ReplicaId, blocks: Range<u64>, reads_data: bool) -> Result<View, ReadError> {
        Ok(View::capture(&self.engine.reader, &self.get_replica(id)?, blocks, reads_data))
    }

    /// Returns the stamps that `snapshot` reads, or else the head.
    pub(super) fn find_stamps(&self, id: ReplicaId, snapshot: Option<SnapshotRef>) -> Result<Arc<StampSet>, ReadError> {
        let replica = self.get_replica(id)?;
        let Some(snapshot_id) = snapshot else { return Ok(replica.read_state(|state| state.head_stamps.clone())) };
        let catalog = replica.get_catalog();
        let snapshot = catalog
            .find_snapshot(snapshot_id)
            .ok_or(ReadError::UnknownSnapshot { snapshot_id: snapshot_id.get_content_id() })?;
        Ok(Arc::new(catalog.compute_visible_stamps(LayerId(snapshot.lsn))))
    }

    /// Returns verified data, with zeros for trimmed and unwritten blocks.
    pub fn read_blocks(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Payload, ReadError>> + use<> {
        self.read_blocks_at(id, None, blocks)
    }

    /// Like [`Self::read_blocks`], for `snapshot` if it is given. Reads of snapshots are background I/O.
    pub fn read_blocks_at(
        &self,
        id: ReplicaId,
        snapshot: Option<SnapshotRef>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Payload, ReadError>> + use<> {
        if snapshot.is_none() {
            self.engine.context.throttle.record_foreground_request();
        }
        let view = self.capture_view(id, blocks.clone(), true);
        // A caller starts a batch of reads before it polls one, so their cache misses overlap.
        view.iter().for_each(|view| view.own.prefetch_versions(&self.engine.reader, blocks.start));
        let stamps = self.find_stamps(id, snapshot);
        async move {
            let view = view?;
            view.check_deletion(match snapshot {
                Some(_) => Box::pin(view.read_bulk_blocks(&*stamps?, blocks)).await,
                None => view.read_blocks(&*stamps?, blocks).await,
            })
        }
    }

    /// Describes `blocks` or a non-empty prefix.
    pub fn read_allocation(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        self.read_runs(id, None, None, blocks)
    }

    /// Like [`Self::read_allocation`], for `snapshot` if it is given.
    pub fn read_allocation_at(
        &self,
        id: ReplicaId,
        snapshot: Option<SnapshotRef>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        self.read_runs(id, None, snapshot, blocks)
    }

    /// Describes `blocks` or a non-empty prefix. `has_data` means that a write or a trim makes the blocks of `base` differ
    /// from those of `target`, or else of the head. Reads the table only where one did.
    pub fn read_changes(
        &self,
        id: ReplicaId,
        base: SnapshotRef,
        target: Option<SnapshotRef>,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        self.read_runs(id, Some(base), target, blocks)
    }

    fn read_runs(
        &self,
        id: ReplicaId,
        base: Option<SnapshotRef>,
        target: Option<SnapshotRef>,
        mut blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        let query = self.get_replica(id).and_then(|replica| {
            let base_stamps = base.map(|_| self.find_stamps(id, base)).transpose()?;
            let stamps = self.find_stamps(id, target)?;
            let (regions, has_more) = replica.read_state(|state| {
                state.list_candidate_regions(base_stamps.as_deref(), &stamps, get_regions(&blocks))
            });
            let end_block = regions.last().map_or(blocks.start, |region| get_blocks(*region).end.min(blocks.end));
            blocks.end = if has_more { end_block } else { blocks.end };
            Ok((
                View::capture(&self.engine.reader, &replica, blocks.start..end_block, false),
                base_stamps,
                stamps,
                regions,
            ))
        });
        async move {
            let (view, base_stamps, stamps, regions) = query?;
            let class = if target.is_some() { IoClass::Bulk } else { IoClass::Guest };
            view.check_deletion(view.read_runs((base_stamps.as_deref(), &stamps), &regions, blocks, class).await)
        }
    }
}
