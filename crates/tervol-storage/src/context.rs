//! The components that most others depend on.

use std::rc::Rc;

use tervol_protocol::DiskId;

use crate::io::{HolePuncher, Io, OpenFiles, Throttle};
use crate::map::MapBudget;
use crate::memory::MemoryBudget;
use crate::options::StoreOptions;
use crate::replica::ReplicaRegistry;
use crate::runtime::Runtime;
use crate::space::SpaceAccount;
use crate::table::PageCache;
use crate::wal::Wal;

/// A constructor copies the handles that it needs, so the fields of each component list its dependencies.
#[derive(Clone)]
pub(crate) struct StoreContext {
    pub options: Rc<StoreOptions>,
    pub disk_id: DiskId,
    pub runtime: Rc<Runtime>,
    pub wal: Rc<Wal>,
    pub space: Rc<SpaceAccount>,
    pub memory: Rc<MemoryBudget>,
    pub map_budget: Rc<MapBudget>,
    pub page_cache: Rc<PageCache>,
    pub replicas: Rc<ReplicaRegistry>,
    pub throttle: Rc<Throttle>,
    pub open_files: Rc<OpenFiles>,
    pub io: Rc<Io>,
    pub puncher: Rc<HolePuncher>,
}
