//! The version that each node has last shown to this controller, also if it was refused.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use tervol_protocol::NodeVersion;

use crate::pki::Identity;

type Entry = (Identity, NodeVersion, Instant);

/// By holder, so the issued credentials bound its size.
#[derive(Clone, Default)]
pub struct NodeVersions(Arc<Mutex<BTreeMap<String, Entry>>>);

impl NodeVersions {
    pub fn record_version(&self, identity: &Identity, version: NodeVersion) {
        let entry = (identity.clone(), version, Instant::now());
        self.0.lock().expect("no task panics while it holds the versions").insert(identity.get_holder(), entry);
    }

    pub fn list_versions(&self) -> Vec<Entry> {
        self.0.lock().expect("no task panics while it holds the versions").values().cloned().collect()
    }
}
