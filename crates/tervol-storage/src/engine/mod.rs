//! Builds the components of a store. Each gets its dependencies at its creation, so they cannot form a cycle.

mod periodic_tasks;

use std::rc::Rc;

use crate::backlog::BacklogFile;
use crate::checkpoint::Checkpointer;
use crate::clone::{Cloner, Pruner};
use crate::context::StoreContext;
use crate::disk::DiskQueue;
use crate::index::{GroupCache, IndexReader, IndexWriter};
use crate::io::{HolePuncher, Io, OpenFiles, Throttle};
use crate::lifecycle::Lifecycle;
use crate::maintenance::{ChecksumConverter, FrameRecoverer, MapLimiter, MetadataScrubber};
use crate::manifest::{Manifest, ManifestWriter};
use crate::map::MapBudget;
use crate::merge::{TableMerger, VersionMerger};
use crate::migration;
use crate::options::StoreOptions;
use crate::read::BlockReader;
use crate::reclamation::{Compactor, Reclaimer, SpaceMeter, Sweeper};
use crate::replica::ReplicaRegistry;
use crate::runtime::Runtime;
use crate::space::SpaceAccount;
use crate::table::PageCache;
use crate::wal::Wal;
use crate::write::{Appender, LogWriter};

pub(crate) use self::periodic_tasks::spawn_periodic_tasks;

pub(crate) struct Engine {
    pub context: StoreContext,
    pub index_reader: Rc<IndexReader>,
    pub groups: Rc<GroupCache>,
    pub reader: Rc<BlockReader>,
    pub log: Rc<LogWriter>,
    pub appender: Rc<Appender>,
    pub manifest: Rc<ManifestWriter>,
    pub checkpointer: Rc<Checkpointer>,
    pub table_merger: Rc<TableMerger>,
    pub version_merger: Rc<VersionMerger>,
    pub compactor: Rc<Compactor>,
    pub reclaimer: Rc<Reclaimer>,
    pub space_meter: Rc<SpaceMeter>,
    pub sweeper: Rc<Sweeper>,
    pub lifecycle: Rc<Lifecycle>,
    pub cloner: Rc<Cloner>,
    pub pruner: Rc<Pruner>,
    pub converter: Rc<ChecksumConverter>,
    pub map_limiter: Rc<MapLimiter>,
    pub scrubber: Rc<MetadataScrubber>,
    pub frame_recoverer: Rc<FrameRecoverer>,
    pub backlog_file: Rc<BacklogFile>,
}

impl Engine {
    /// `content` is the stored manifest.
    pub fn new(runtime: Rc<Runtime>, disk: DiskQueue, options: StoreOptions, content: Manifest) -> Self {
        let context = create_context(runtime, disk, options, &content);
        let index_reader = IndexReader::new(&context, migration::decode_index_items);
        let groups = GroupCache::new(&context, index_reader.clone());
        let index_writer = IndexWriter::new(&context, index_reader.clone(), groups.clone());
        let reader = BlockReader::new(&context, groups.clone());
        let log = LogWriter::new(&context);
        let appender = Appender::new(&context, groups.clone(), log.clone());
        let manifest = ManifestWriter::new(&context, log.clone(), content);
        let checkpointer = Checkpointer::new(&context, index_writer, log.clone(), manifest.clone());
        let table_merger = TableMerger::new(&context, groups.clone(), reader.clone());
        let version_merger = VersionMerger::new(&context, groups.clone(), reader.clone());
        let compactor =
            Compactor::new(&context, groups.clone(), reader.clone(), checkpointer.clone(), table_merger.clone());
        let reclaimer =
            Reclaimer::new(&context, index_reader.clone(), reader.clone(), manifest.clone(), compactor.clone());
        let space_meter = SpaceMeter::new(&context, reader.clone());
        let sweeper = Sweeper::new(&context, index_reader.clone(), reader.clone(), checkpointer.clone());
        let lifecycle = Lifecycle::new(&context, log.clone(), manifest.clone(), checkpointer.clone());
        let cloner = Cloner::new(&context, reader.clone(), log.clone(), checkpointer.clone(), version_merger.clone());
        let pruner =
            Pruner::new(&context, reader.clone(), manifest.clone(), checkpointer.clone(), table_merger.clone());
        let converter = ChecksumConverter::new(
            &context,
            reader.clone(),
            checkpointer.clone(),
            table_merger.clone(),
            cloner.clone(),
        );
        let map_limiter = MapLimiter::new(&context, groups.clone(), log.clone(), checkpointer.clone());
        let scrubber = MetadataScrubber::new(
            &context,
            index_reader.clone(),
            groups.clone(),
            manifest.clone(),
            checkpointer.clone(),
        );
        let frame_recoverer = FrameRecoverer::new(&context, index_reader.clone(), groups.clone(), checkpointer.clone());
        Self {
            backlog_file: BacklogFile::new(&context),
            context,
            index_reader,
            groups,
            reader,
            log,
            appender,
            manifest,
            checkpointer,
            table_merger,
            version_merger,
            compactor,
            reclaimer,
            space_meter,
            sweeper,
            lifecycle,
            cloner,
            pruner,
            converter,
            map_limiter,
            scrubber,
            frame_recoverer,
        }
    }
}

fn create_context(runtime: Rc<Runtime>, disk: DiskQueue, options: StoreOptions, manifest: &Manifest) -> StoreContext {
    let Manifest { disk_id, wal_bytes, wal_tail, .. } = *manifest;
    let wal = Rc::new(Wal::new(disk_id, wal_bytes, manifest.get_last_segment().boot_generation + 1, wal_tail));
    let space = Rc::new(SpaceAccount::new(wal_bytes, options.reserve_margin_bytes));
    let memory = Rc::new(options.create_memory_budget(wal_bytes));
    let map_budget = Rc::new(MapBudget::new(options.map_bytes, memory.clone()));
    let page_cache = Rc::new(PageCache::new(options.cache_bytes));
    let replicas = Rc::new(ReplicaRegistry::new(runtime.clone(), wal.clone(), space.clone(), map_budget.clone()));
    let is_writeback_urgent = {
        let wal = wal.clone();
        let map_budget = map_budget.clone();
        let space = space.clone();
        let runtime = runtime.clone();
        move || {
            wal.is_round_late()
                || wal.is_ahead_of_round(runtime.get_time())
                || map_budget.is_rewrite_late()
                || space.get_budget().is_reuse_late()
        }
    };
    let throttle = Rc::new(Throttle::new(runtime.clone(), disk.clone(), map_budget.clone(), is_writeback_urgent));
    let open_files = Rc::new(OpenFiles::default());
    let io = Rc::new(Io::new(runtime.clone(), disk, throttle.clone(), space.clone(), open_files.clone()));
    let puncher = Rc::new(HolePuncher::new(&io));
    StoreContext {
        options: Rc::new(options),
        disk_id,
        runtime,
        wal,
        space,
        memory,
        map_budget,
        page_cache,
        replicas,
        throttle,
        open_files,
        io,
        puncher,
    }
}
