//! What the primary read for its base lane, kept until its digest has hashed it. This saves one of the three reads
//! of each byte. Only the reference side of the proof uses it: the learner always reads its copy back from disk.

use std::collections::BTreeMap;
use std::ops::Range;

use tervol_protocol::BlockVersions;

/// Beyond this, the digest reads the data again.
const MAX_BYTES: usize = 48 << 20;

#[derive(Default)]
pub(crate) struct KnownVersions {
    regions: BTreeMap<u64, Vec<BlockVersions>>,
    byte_count: usize,
}

impl KnownVersions {
    pub fn insert_versions(&mut self, region: u64, versions: &BlockVersions) {
        let byte_count = versions.payload.data.len();
        if byte_count > 0 && self.byte_count + byte_count <= MAX_BYTES {
            self.byte_count += byte_count;
            self.regions.entry(region).or_default().push(versions.clone());
        }
    }

    pub fn take_versions(&mut self, regions: Range<u64>) -> Vec<BlockVersions> {
        let taken: Vec<_> = self.regions.extract_if(regions, |_, _| true).flat_map(|(_, versions)| versions).collect();
        self.byte_count -= taken.iter().map(|versions| versions.payload.data.len()).sum::<usize>();
        taken
    }
}
