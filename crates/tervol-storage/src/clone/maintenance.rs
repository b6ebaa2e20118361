//! The background task that prunes sources, and unlinks those that their clones no longer need.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;
use tervol_protocol::{END_REGION, Lsn, SnapshotCatalog, StampSet, Timestamp};

use super::pruning::PruningBatch;
use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::geometry::Region;
use crate::io::IoClass;
use crate::manifest::ManifestWriter;
use crate::merge::TableMerger;
use crate::metadata::CloneSource;
use crate::options::StoreOptions;
use crate::read::BlockReader;
use crate::replica::{DiskReplica, ReplicaRegistry};
use crate::runtime::{Runtime, TICK_INTERVAL};
use crate::table::{StoredRegion, TablePage};

/// Deletions are noticed this often. Overwrites are collected for a whole interval, because pruning forces checkpoints.
const POLLS_PER_CHECKPOINT_INTERVAL: u32 = 8;
/// Bounds the memory of a batch.
const MAX_BATCH_REGION_COUNT: u64 = 4096;

/// Everything except writes that decides which blocks of a source are shadowed.
#[derive(PartialEq)]
struct Structure {
    orphaned_snapshots: Vec<Arc<StampSet>>,
    is_retired: bool,
    descendants: Vec<DescendantState>,
}

#[derive(PartialEq)]
struct DescendantState {
    cache_key: u64,
    /// `None` if the replica is retired.
    catalog: Option<Arc<SnapshotCatalog>>,
    has_reliable_map: bool,
    is_flattened: bool,
}

/// A source and its descendants at the start of a scan.
struct Pass {
    start_time: Timestamp,
    structure: Structure,
    /// The applied LSN of each descendant.
    applied_lsns: Vec<Lsn>,
}

impl DescendantState {
    fn capture(replica: &Rc<DiskReplica>) -> Self {
        Self {
            cache_key: replica.cache_key,
            catalog: (!replica.read_state(|state| state.metadata.is_retired)).then(|| replica.get_catalog()),
            has_reliable_map: replica.has_reliable_map(),
            is_flattened: replica.is_flattened(),
        }
    }
}

/// Returns the allocated regions from `first_region` on that one step of a scan reads.
fn list_step_regions(replica: &DiskReplica, first_region: Region) -> Vec<Region> {
    replica.read_state(|state| state.limit_step(state.map.get_allocated_regions().range(first_region..)))
}

pub(crate) struct Pruner {
    options: Rc<StoreOptions>,
    pub(super) runtime: Rc<Runtime>,
    pub(super) replicas: Rc<ReplicaRegistry>,
    pub(super) reader: Rc<BlockReader>,
    manifest: Rc<ManifestWriter>,
    checkpointer: Rc<Checkpointer>,
    pub(super) table_merger: Rc<TableMerger>,
}

impl Pruner {
    pub fn new(
        context: &StoreContext,
        reader: Rc<BlockReader>,
        manifest: Rc<ManifestWriter>,
        checkpointer: Rc<Checkpointer>,
        table_merger: Rc<TableMerger>,
    ) -> Rc<Self> {
        let StoreContext { options, runtime, replicas, .. } = context.clone();
        Rc::new(Self { options, runtime, replicas, reader, manifest, checkpointer, table_merger })
    }

    /// Only this task changes the source of a replica that has one.
    pub async fn run_clone_maintenance(self: Rc<Self>) {
        let mut passes = BTreeMap::new();
        loop {
            self.runtime.sleep(self.options.checkpoint_interval / POLLS_PER_CHECKPOINT_INTERVAL).await;
            let mut last_passes = std::mem::take(&mut passes);
            let replicas = self.replicas.list_all();
            let deletion_counts =
                Vec::from_iter(replicas.iter().map(|replica| replica.read_state(|state| state.deletion_count)));
            for replica in &replicas {
                if replica.has_clones() {
                    // A pass lists all descendants of its source, so a chain of clones needs quadratic time.
                    self.runtime.steps.wait_for_step().await;
                    let last_pass = last_passes.remove(&replica.cache_key);
                    let pass = self.run_pass(replica, last_pass.as_ref()).await.or(last_pass);
                    passes.extend(pass.map(|pass| (replica.cache_key, pass)));
                } else if replica.is_flattened() {
                    self.replace_source(replica, None).await;
                }
            }
            for (replica, deletion_count) in replicas.iter().zip(deletion_counts) {
                replica.modify_state(|state| state.pruned_deletion_count = deletion_count);
            }
        }
    }

    /// Returns an upper bound of the cloned data that deletions have made dead, but that no merge is queued for yet.
    pub fn estimate_prunable_bytes(&self) -> u64 {
        let (mut visited_keys, mut total_bytes) = (BTreeSet::new(), 0);
        for replica in self.replicas.list_all() {
            // The link of a deleted clone stays until its deletion is durable.
            let has_deleted_clone = |source: &DiskReplica| self.replicas.list_clones(source).is_none();
            if replica.read_state(|state| state.deletion_count == state.pruned_deletion_count)
                && !has_deleted_clone(&replica)
            {
                continue;
            }
            let chain = std::iter::once(replica.clone()).chain(self.replicas.iter_sources(&replica));
            for source in chain.take_while(|source| visited_keys.insert(source.cache_key)) {
                let snapshots = match has_deleted_clone(&source) {
                    true => source.read_state(|state| state.list_deleted_cloned_snapshots()),
                    false => self.list_orphaned_snapshots(&source),
                };
                total_bytes += source.read_state(|state| {
                    let cloned_bytes: u64 = snapshots.iter().map(|stamps| state.estimate_cloned_bytes(stamps)).sum();
                    if state.has_reliable_map() { cloned_bytes.min(state.get_referenced_bytes()) } else { 0 }
                });
            }
        }
        total_bytes
    }

    pub(super) fn list_descendants(&self, source: &Rc<DiskReplica>) -> Option<Vec<Rc<DiskReplica>>> {
        let mut replicas = vec![source.clone()];
        let mut index = 0;
        while let Some(replica) = replicas.get(index) {
            // Quarantined replicas may form a cycle.
            if !replica.is_quarantined() {
                let clones = self.replicas.list_clones(replica)?;
                replicas.extend(clones.into_iter().map(|(clone, _)| clone));
            }
            index += 1;
        }
        Some(replicas.split_off(1))
    }

    /// Returns `None` if no pass is due, or if it must be repeated.
    async fn run_pass(&self, source: &Rc<DiskReplica>, last_pass: Option<&Pass>) -> Option<Pass> {
        let orphaned_snapshots = self.list_orphaned_snapshots(source);
        if orphaned_snapshots.is_empty() || !source.has_reliable_map() {
            return None;
        }
        let descendants = self.list_descendants(source)?;
        let states = descendants.iter().map(DescendantState::capture).collect();
        let pass = Pass {
            start_time: self.runtime.get_time(),
            structure: Structure { orphaned_snapshots, is_retired: source.is_gone(), descendants: states },
            applied_lsns: descendants.iter().map(|replica| replica.get_applied_lsn()).collect(),
        };
        let watermarks = match last_pass.filter(|last| last.structure == pass.structure) {
            Some(last) if last.applied_lsns == pass.applied_lsns => return None,
            Some(last) if pass.start_time - last.start_time < self.options.checkpoint_interval => return None,
            Some(last) => last.applied_lsns.clone(),
            None => vec![Lsn(0); descendants.len()],
        };
        self.prune_source(source, &pass.structure.orphaned_snapshots, &descendants, &watermarks).await?;
        if source.is_gone() && self.is_table_empty(source).await {
            self.bypass_source(source).await?;
        }
        Some(pass)
    }

    /// Scans the regions that any of `descendants` has written after its watermark.
    async fn prune_source(
        &self,
        source: &Rc<DiskReplica>,
        snapshots: &[Arc<StampSet>],
        descendants: &[Rc<DiskReplica>],
        watermarks: &[Lsn],
    ) -> Option<()> {
        let mut batch = PruningBatch::default();
        let mut next_region = 0;
        loop {
            let find_change = |(replica, watermark): (&Rc<DiskReplica>, &Lsn)| {
                replica.read_state(|state| state.map.find_changed_region(next_region..END_REGION as Region, *watermark))
            };
            let first_region = descendants.iter().zip(watermarks).filter_map(find_change).min();
            let regions = first_region.map(|region| list_step_regions(source, region)).unwrap_or_default();
            let Some(last_region) = regions.last() else { return self.prune_batch(source, batch).await };
            next_region = last_region + 1;
            self.extend_batch(source, snapshots, &regions, &mut batch).await?;
            if batch.count_regions() >= MAX_BATCH_REGION_COUNT {
                self.prune_batch(source, std::mem::take(&mut batch)).await?;
            }
            // With cached pages, nothing else would let the guests' requests run.
            self.runtime.sleep(TICK_INTERVAL).await;
        }
    }

    /// A tombstone or a lost page hides older versions too, so it is not enough that no data is left.
    async fn is_table_empty(&self, replica: &Rc<DiskReplica>) -> bool {
        let is_empty = |content: &StoredRegion| matches!(content.page, TablePage::Absent) && content.deltas.is_none();
        let mut regions = list_step_regions(replica, 0);
        while let Some(last_region) = regions.last() {
            if !self.reader.load_own_regions(replica, &regions, IoClass::Bulk).await.iter().all(is_empty) {
                return false;
            }
            regions = list_step_regions(replica, last_region + 1);
        }
        true
    }

    /// Links the clones of the empty, retired `source` to its own source. It is then deleted, which shortens their reads.
    async fn bypass_source(&self, source: &Rc<DiskReplica>) -> Option<()> {
        let next_source = source.get_source();
        for (clone, _) in self.replicas.list_clones(source)? {
            let is_linked = source.read_state(|state| state.clones.contains_clone(&clone));
            let has_reliable_map = clone.has_reliable_map();
            if is_linked && has_reliable_map {
                self.replace_source(&clone, next_source.clone()).await;
            }
        }
        Some(())
    }

    /// Makes `replica` and its clones read from `new_source`, which must give them the same content.
    async fn replace_source(&self, replica: &Rc<DiskReplica>, new_source: Option<CloneSource>) {
        let Some((old_source, _)) = self.replicas.find_source(replica).filter(|_| !replica.is_deleted()) else {
            return;
        };
        let end_sequence = self.replicas.change_replica(replica, |state| {
            state.metadata.source = new_source;
            state.operations.get_end_sequence()
        });
        self.replicas.link_clone(replica);
        self.persist_replicas([replica]).await;
        replica.wait_for_readers(end_sequence, |_| true).await;
        self.replicas.remove_link(&old_source, replica);
    }

    /// Resolves when the present state of each replica is durable, or its deletion.
    pub(super) async fn persist_replicas<'a>(&self, replicas: impl IntoIterator<Item = &'a Rc<DiskReplica>>) {
        let changed_replicas = replicas.into_iter().filter(|replica| replica.get_wal_pin().is_some());
        join_all(changed_replicas.map(|replica| self.checkpointer.request_checkpoint(replica))).await;
        self.manifest.commit_manifest().await;
    }
}
