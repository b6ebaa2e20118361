//! Merges block versions from peers, for rebuilds and repairs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};
use tervol_protocol::mutation::Mutation;
use tervol_protocol::{BlockVersions, DiskId, LayerId, Lsn, mutation};

use super::base_page::{BasePage, BasePagePlan, DenseLayer};
use super::incoming::{IncomingRegion, IncomingVersion, group_by_region, join_versions};
use super::merged_region::build_page_runs;
use crate::context::StoreContext;
use crate::disk::{PAGE_BYTES, PAGE_SIZE, PooledBuffer};
use crate::error::ReadError;
use crate::file_name::FileName;
use crate::geometry::{Address, REGION_BLOCK_COUNT, Region, coalesce_pages, get_blocks, get_region};
use crate::index::GroupCache;
use crate::io::{Io, IoClass};
use crate::map::{MapExcess, RegionEntry, get_group};
use crate::options::StoreOptions;
use crate::read::{BlockReader, CachePolicy, View};
use crate::replica::{DiskReplica, NewVersion, ReplicaRegistry, ReplicaState};
use crate::table::{
    BranchPointReads, LiveVersions, PageCache, RegionContent, StoredChecksum, StoredRegion, TablePage, Tombstone,
};

/// A base lane may send a full region in small pieces, so a few blocks that lie close together get a home.
const MIN_HOME_BLOCK_COUNT: usize = 4;
/// A merge that supersedes this many versions in a home gets a new home. A smaller one takes slots.
const MIN_HOME_REPLACEMENT_COUNT: usize = 64;
/// One step of background work merges this many regions.
const STEP_REGION_COUNT: usize = 16;
/// The merge rule takes base chunks together until they have this much data, which bounds its step.
const STEP_DATA_BYTES: usize = 256 << 10;

/// What the incoming versions are known to include.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MergeKind {
    /// All live versions of their blocks.
    Repair,
    /// Versions that may be outdated. They include all live versions that are stamped at most `watermark`.
    Restoration { watermark: Option<Lsn> },
    /// Some of the versions between the watermark of their region and the base LSN.
    BaseChunk,
}

/// A replica when a merge was requested. The incoming versions are complete only as of then.
struct MergeStart {
    applied_lsn: Lsn,
    loss_count: u64,
    reset_count: u64,
}

impl MergeStart {
    fn capture(state: &ReplicaState) -> Self {
        Self {
            applied_lsn: state.metadata.applied.lsn,
            loss_count: state.map.get_loss_count(),
            reset_count: state.reset_count,
        }
    }

    /// Returns whether the digest of `region` would not cover the merge. A lane that has moved to another source repeats
    /// chunks, and one that arrives this late could hide the proved versions in an unreadable page.
    fn has_missed_digest(&self, state: &ReplicaState, region: Region) -> bool {
        state.reset_count > self.reset_count || u64::from(region) < state.first_undigested_region
    }

    /// Returns whether a write that was applied while the merge waited for its reads may be in a lost page or frame.
    /// A restoration mark would then hide it. In a rebuild, the proof finds that.
    fn may_have_lost_later_write(&self, state: &ReplicaState, region: Region) -> bool {
        let has_later_page = |entry: RegionEntry| entry.page_count > 0 && { entry.page_stamp } > self.applied_lsn;
        state.metadata.coverage.is_complete
            && state.metadata.applied.lsn > self.applied_lsn
            && (state.map.get_loss_count() > self.loss_count || state.map.find_entry(region).is_none_or(has_later_page))
    }
}

pub(crate) struct VersionMerger {
    options: Rc<StoreOptions>,
    disk_id: DiskId,
    page_cache: Rc<PageCache>,
    replicas: Rc<ReplicaRegistry>,
    io: Rc<Io>,
    groups: Rc<GroupCache>,
    reader: Rc<BlockReader>,
}

impl VersionMerger {
    pub fn new(context: &StoreContext, groups: Rc<GroupCache>, reader: Rc<BlockReader>) -> Rc<Self> {
        let StoreContext { options, disk_id, page_cache, replicas, io, .. } = context.clone();
        Rc::new(Self { options, disk_id, page_cache, replicas, io, groups, reader })
    }

    /// Starts the merge of `versions`. The future resolves when the accepted blocks are written.
    pub fn start_merge(
        self: &Rc<Self>,
        replica: Rc<DiskReplica>,
        versions: BlockVersions,
        kind: MergeKind,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        self.spawn_merge(replica, vec![versions], kind, None)
    }

    /// Like [`Self::start_merge`] for consecutive chunks of a base lane.
    pub fn start_base_merge(
        self: &Rc<Self>,
        replica: Rc<DiskReplica>,
        chunks: Vec<BlockVersions>,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let find_region = |chunk: &BlockVersions| chunk.runs.first().map(|run| get_region(run.first_block));
        let (mut merges, mut step, mut step_bytes) = (Vec::new(), Vec::new(), 0);
        let mut spawn_merge =
            |parts, plan| merges.push(self.spawn_merge(replica.clone(), parts, MergeKind::BaseChunk, plan));
        let mut chunks = chunks.into_iter().peekable();
        while let Some(region) = chunks.peek().map(find_region) {
            let parts = Vec::from_iter(std::iter::from_fn(|| chunks.next_if(|chunk| find_region(chunk) == region)));
            let dense = DenseLayer::find(&parts, &replica.get_catalog(), self.options.min_base_page_block_count);
            if let Some(plan) = dense.and_then(|dense| replica.modify_state(|state| dense.reserve_chunk(state))) {
                spawn_merge(parts, Some(plan));
                continue;
            }
            for part in parts {
                step_bytes += part.payload.data.len();
                step.push(part);
                if step_bytes >= STEP_DATA_BYTES {
                    spawn_merge(std::mem::take(&mut step), None);
                    step_bytes = 0;
                }
            }
        }
        if !step.is_empty() {
            spawn_merge(step, None);
        }
        try_join_all(merges).map_ok(drop)
    }

    fn spawn_merge(
        self: &Rc<Self>,
        replica: Rc<DiskReplica>,
        parts: Vec<BlockVersions>,
        kind: MergeKind,
        plan: Option<BasePagePlan>,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let sequence = replica.register_merge();
        let start = replica.read_state(MergeStart::capture);
        let (lineage_id, catalog) = (replica.get_lineage_id(), replica.get_catalog());
        let split_policy = replica.read_state(|state| self.reader.find_split_policy(state));
        let merger = self.clone();
        self.replicas.spawn_replica_task(&replica.clone(), async move {
            let is_aligned =
                matches!(&parts[..], [part] if part.payload.data.as_ptr().addr().is_multiple_of(PAGE_SIZE));
            let length = parts.iter().map(|part| part.payload.data.len()).sum();
            // Taken here, because each compute thread would otherwise keep a pool.
            let pooled_buffer = (!is_aligned).then(|| PooledBuffer::take_from_pool(length));
            let join_parts = move || {
                let buffer =
                    pooled_buffer.map(|buffer| buffer.unwrap_or_else(|| PooledBuffer::allocate_on_heap(length)));
                let versions = join_versions(parts, lineage_id, buffer)?;
                let page = plan.map(|plan| BasePage::compute(plan, &versions, &catalog, split_policy.as_ref()));
                Ok((versions, page))
            };
            let result = if kind == MergeKind::BaseChunk { merger.io.compute(join_parts).await } else { join_parts() };
            let (versions, page) = match result {
                Ok(output) => output,
                Err(error) => {
                    if let Some(plan) = plan {
                        merger.replicas.change_replica(&replica, |state| plan.abandon_chunk(state));
                    }
                    replica.finish_merge(sequence);
                    return drop(sender.send(Err(error)));
                }
            };
            let addresses = match page {
                Some(page) => merger.store_base_page(&replica, page, &start).await,
                None => None,
            };
            let addresses = match addresses {
                Some(addresses) => addresses,
                None => merger.insert_versions(&replica, &versions, &start, kind).await,
            };
            replica.finish_merge(sequence);
            if !addresses.is_empty() {
                merger.io.write_back_buffer(&replica, addresses, &versions.payload.data).await;
            }
            // The deltas of a region with a lost page can be merged only after its repair.
            let is_blocked = |excess: MapExcess| match kind {
                MergeKind::Repair => excess.has_change_excess,
                _ => excess.blocks_writes(),
            };
            replica.wait_until(|state| !is_blocked(state.map_excess)).await;
            if !replica.is_gone() {
                let _ = sender.send(Ok(()));
            }
        });
        receiver.map(|result| result.unwrap_or(Err(ReadError::Deleted)))
    }

    /// Returns the addresses at which the region's other versions got dirty blocks, or `None` if no version was stored.
    async fn store_base_page(
        &self,
        replica: &Rc<DiskReplica>,
        mut page: BasePage,
        start: &MergeStart,
    ) -> Option<Vec<Address>> {
        let region = page.merged.region;
        replica.modify_state(|state| page.merged.reserve_pages(state));
        let write_page = async {
            for (first_page, buffer) in build_page_runs(self.disk_id, replica.id, std::slice::from_ref(&page.merged)) {
                let target =
                    (FileName::Table { replica_id: replica.id }, u64::from(first_page) * PAGE_BYTES, buffer.len());
                // The digest of the region reads the page back.
                self.io.write_replica_file(replica, IoClass::Bulk, target, || buffer.clone()).await;
            }
        };
        futures::join!(write_page, self.io.write_unreferenced_blocks(replica, &page.extents));
        let _pin = self.groups.load_group(replica, get_group(region), true).await;
        self.page_cache.remove_page(replica.cache_key, page.merged.pages.start);
        let is_gone = replica.is_gone();
        self.replicas.change_replica(replica, |state| {
            if is_gone || start.has_missed_digest(state, region) || !page.install_page(state) {
                page.plan.abandon_chunk(state);
                state.map.allocator.free_table_pages(page.merged.pages);
                return None;
            }
            if page.other_versions.is_empty() {
                return Some(Vec::new());
            }
            let deltas = state.map.find_region(region).and_then(|(_, deltas)| deltas.cloned());
            let own = StoredRegion { region, page: TablePage::Loaded(page.merged.page), deltas };
            let content = RegionContent { own, sources: Vec::new() };
            let incoming = IncomingRegion { versions: page.other_versions, unwritten_indexes: Vec::new() };
            Some(state.merge_region(region, content, incoming, MergeKind::BaseChunk))
        })
    }

    /// Returns the addresses that got dirty blocks.
    async fn insert_versions(
        &self,
        replica: &Rc<DiskReplica>,
        versions: &BlockVersions,
        start: &MergeStart,
        kind: MergeKind,
    ) -> Vec<Address> {
        let replaces_lost = !matches!(kind, MergeKind::Restoration { .. });
        let mut addresses = Vec::new();
        for (position, (region, versions)) in group_by_region(versions).into_iter().enumerate() {
            if position > 0 && position.is_multiple_of(STEP_REGION_COUNT) {
                self.io.yield_to_guests().await;
            }
            // Replacing an unreadable frame loses its stamps, which only a merge with `replaces_lost` can restore.
            let pin = self.groups.load_group(replica, get_group(region), replaces_lost).await;
            if pin.is_none() && !replaces_lost {
                continue;
            }
            let content = self.load_current_region(replica, region).await;
            if !replica.is_gone() {
                addresses.extend(self.replicas.change_replica(replica, |state| {
                    if kind == MergeKind::BaseChunk && start.has_missed_digest(state, region) {
                        return Vec::new();
                    }
                    let kind = match kind {
                        _ if start.may_have_lost_later_write(state, region) => {
                            MergeKind::Restoration { watermark: None }
                        }
                        MergeKind::Restoration { watermark: Some(lsn) }
                            if state.are_later_versions_deltas(region, lsn) =>
                        {
                            MergeKind::Repair
                        }
                        _ => kind,
                    };
                    state.merge_region(region, content, versions, kind)
                }));
            }
        }
        addresses
    }

    /// Returns the content as of the return, not the call, so that the merge rule can be tested without a suspension. The
    /// group of `region` must be pinned.
    async fn load_current_region(&self, replica: &Rc<DiskReplica>, region: Region) -> RegionContent {
        let is_pinned = replica.read_state(|state| state.group_locks.is_pinned(get_group(region)));
        assert!(is_pinned || replica.is_deleted(), "the group of region={region} is not pinned");
        loop {
            let view = View::capture(&self.reader, replica, get_blocks(region), false);
            // As bulk I/O, the read would queue behind all reads of the proof, for longer than the lane's timeout if they are paced.
            let mut content = view.load_region(region, IoClass::TableWriteback, CachePolicy::Use).await;
            if content.is_any_page_lost() {
                // A transient error must not cost the region's proof.
                content = view.load_region(region, IoClass::TableWriteback, CachePolicy::Use).await;
            }
            let (entry, deltas) = replica.read_state(|state| {
                let (entry, deltas) = state.map.find_region(region).unwrap_or_default();
                (entry, deltas.cloned())
            });
            let (old_entry, _) = view.own.get_region(region);
            if entry.get_pages() == old_entry.get_pages() || replica.is_deleted() {
                content.own.deltas = deltas;
                return content;
            }
        }
    }
}

impl ReplicaState {
    /// Returns whether no table page that `region` reads, lost or not, has a version stamped after `watermark`.
    fn are_later_versions_deltas(&self, region: Region, watermark: Lsn) -> bool {
        let is_page_older = self.map.find_entry(region).is_some_and(|entry| { entry.page_stamp } <= watermark);
        (is_page_older || mutation::is_enabled(Mutation::RestorePageFromOlderPeer))
            && self.metadata.source.as_ref().is_none_or(|source| source.stamps.get_last_stamp() <= watermark)
    }

    /// Returns the addresses that got dirty blocks.
    fn merge_region(
        &mut self,
        region: Region,
        content: RegionContent,
        incoming: IncomingRegion,
        kind: MergeKind,
    ) -> Vec<Address> {
        let catalog = self.metadata.volume_state.catalog.clone();
        // With 250 snapshots a region can hold 64,000 versions, of which one chunk concerns a few hundred.
        let stored = content.list_live_versions(&catalog, &incoming.get_index_range());
        let is_empty = stored.versions.is_empty() && !stored.is_lost.contains(&true);
        let mut versions = if is_empty { incoming.versions } else { incoming.into_all_versions() };
        let has_hidden_versions = content.own.has_hidden_versions();
        // While it shares the deltas, an insertion would copy them all.
        drop(content);

        let watermark = self.metadata.coverage.verified_watermarks.iter().find(|step| step.end_region > region.into());
        // The chunks of a catch-up omit the versions up to the watermark, so their lost blocks still need a repair.
        let is_catch_up = kind == MergeKind::BaseChunk && watermark.is_some_and(|step| step.lsn > Lsn(0));
        if matches!(kind, MergeKind::Restoration { .. }) {
            // A peer that has missed a rollback has dead versions, whose gap may be closed here.
            let is_known = |version: &IncomingVersion| {
                let stored_version =
                    catalog.find_layer(version.stamp).and_then(|layer| stored.find_version(layer, version.index));
                version.stamp > catalog.get_gap_closure_lsn()
                    || stored_version.is_some_and(|stored| stored.stamp == version.stamp)
            };
            versions.retain(|version| !stored.is_lost[version.index] && is_known(version));
        } else if !is_catch_up {
            let lost_indexes: BTreeSet<_> =
                versions.iter().map(|version| version.index).filter(|index| stored.is_lost[*index]).collect();
            if !lost_indexes.is_empty() {
                let (generation, is_logged) = self.register_restoration();
                let create_mark = |indexes| Tombstone { generation, ..Tombstone::new(indexes, Lsn(0), is_logged) };
                self.insert_tombstones(region, lost_indexes, create_mark);
            }
        }
        // The copies supersede their originals in an unreadable page, which a crash before the checkpoint needs again.
        if versions.iter().any(|version| stored.is_lost[version.index]) {
            self.checkpoint.record_superseding_merge(region);
        }
        let mut layers = BTreeMap::<LayerId, BTreeMap<usize, IncomingVersion>>::new();
        // Of two versions of a block that this replica's catalog puts in one layer, the newer one remains.
        versions.sort_by_key(|version| version.stamp);
        let reads = BranchPointReads::compute(&catalog, &stored.versions);
        // A crash before the checkpoint needs the versions of a deleted branch point that these may shadow.
        if stored.versions.iter().any(|(layer, _)| reads.has_layer(*layer)) {
            self.checkpoint.record_superseding_merge(region);
        }
        for version in versions {
            if let Some(layer) = catalog.find_layer(version.stamp).filter(|id| !reads.is_shadowed(*id, version.index)) {
                layers.entry(layer).or_default().insert(version.index, version);
            }
        }
        let addresses = layers
            .into_iter()
            .flat_map(|(layer, versions)| {
                self.merge_layer(region, &stored, layer, versions.into_values(), has_hidden_versions)
            })
            .collect();
        let deltas = self.map.find_region(region).and_then(|(_, deltas)| deltas);
        if deltas.is_some_and(|deltas| deltas.data_versions.len() >= REGION_BLOCK_COUNT) {
            self.map.mark_filled(region);
        }
        addresses
    }

    fn merge_layer(
        &mut self,
        region: Region,
        stored: &LiveVersions,
        layer: LayerId,
        versions: impl Iterator<Item = IncomingVersion>,
        has_hidden_versions: bool,
    ) -> Vec<Address> {
        let ignores_stamps = mutation::is_enabled(Mutation::SkipMergeRule);
        let mut data_versions = Vec::new();
        // No recovery repeats a merge, so these stay unchanged until a checkpoint has replaced them.
        let mut superseded_addresses = BTreeSet::new();
        let mut tombstones = BTreeMap::<Lsn, BTreeSet<usize>>::new();
        for IncomingVersion { index, stamp, content } in versions {
            let old_version = stored.find_version(layer, index);
            let old_stamp = old_version.map_or(Lsn(0), |old| old.stamp);
            // The merge rule. Equality counts, because the stored data may be damaged.
            if stamp < old_stamp && !ignores_stamps {
                continue;
            }
            let stamp = stamp.max(old_stamp);
            let own_version = old_version.filter(|old| old.has_data() && old.depth == 0);
            let old_copy = own_version.filter(|old| old.stamp == stamp);
            superseded_addresses.extend(own_version.filter(|old| old.stamp < stamp).map(|old| old.address));
            match content {
                Some((checksum, data)) => {
                    let checksum = StoredChecksum::new(checksum, stamp);
                    let version = NewVersion { index, stamp, checksum, is_logged: false };
                    data_versions.push((version, old_copy.map(|old| old.address), data));
                }
                // A restoration mark needs all versions of its block in the deltas, even those that are stored.
                None if stamp > old_stamp
                    || stored.is_lost[index]
                    || old_version.is_some_and(|old| old.depth > 0 || has_hidden_versions) =>
                {
                    tombstones.entry(stamp).or_default().insert(index);
                }
                None => {}
            }
        }
        for (stamp, indexes) in tombstones {
            self.insert_tombstones(region, indexes, |indexes| Tombstone::new(indexes, stamp, false));
        }

        let can_overwrite = self.can_overwrite_blocks(&get_blocks(region));
        let new_versions: Vec<_> = data_versions.iter().filter(|(_, address, _)| address.is_none()).collect();
        if let [(first, ..), .., (last, ..)] = new_versions[..]
            && can_overwrite
            && new_versions.len() >= MIN_HOME_BLOCK_COUNT.max((last.index - first.index) / 2)
        {
            let home = self.find_home(region, first.stamp);
            let superseded_count = home.map_or(0, |home| superseded_addresses.range(home.get_addresses()).count());
            if superseded_count < MIN_HOME_REPLACEMENT_COUNT {
                self.create_home(region, first.stamp, new_versions.len());
            } else if let Some(chunk) = self.map.allocate_chunk(region, new_versions.len()) {
                self.set_home(region, chunk, first.stamp);
            }
        }
        if !superseded_addresses.is_empty() {
            self.checkpoint.record_superseding_merge(region);
            self.map.mark_garbage(region);
        }
        let insert_version = |(version, old_address, data): (NewVersion, Option<u64>, Bytes)| {
            let mut address = old_address.unwrap_or_else(|| self.choose_address(region, &version, can_overwrite));
            if superseded_addresses.contains(&address) {
                address = self.choose_address(region, &version, false);
            }
            self.insert_data(region, version, address, Some(data));
            address
        };
        data_versions.into_iter().map(insert_version).collect()
    }

    fn insert_tombstones(
        &mut self,
        region: Region,
        indexes: BTreeSet<usize>,
        create_tombstone: impl Fn(Range<usize>) -> Tombstone,
    ) {
        for run in coalesce_pages(indexes.into_iter().map(|index| index as u64), 0, usize::MAX) {
            self.insert_tombstone(region, create_tombstone(run.start as usize..run.end as usize));
        }
    }
}
