//! Hashes of the versions of a region, which are equal on all replicas.

use bytes::BufMut;
use tervol_protocol::LayerId;

use super::region::{ALL_INDEXES, BlockEntry, visit_versions};
use super::version_set::VersionSet;
use crate::geometry::Region;

pub(crate) fn hash_live_versions(region: Region, versions: &[(LayerId, BlockEntry)]) -> u128 {
    hash_versions(region, versions.iter().map(|(_, version)| *version).collect())
}

/// Equals [`hash_live_versions`] if all versions of `page` are live, and no other is.
pub(crate) fn hash_page(region: Region, page: &VersionSet) -> u128 {
    let mut versions = Vec::with_capacity(page.data_versions.len());
    visit_versions(page, &ALL_INDEXES, |version| versions.push(version));
    hash_versions(region, versions)
}

/// The stored hashes of groups include results for pages of earlier formats, so the input of those must not change.
pub(crate) fn hash_versions(region: Region, mut versions: Vec<BlockEntry>) -> u128 {
    if versions.is_empty() {
        return 0;
    }
    // An order by layers would change when two of them are joined.
    versions.sort_by_key(|version| (version.index, version.stamp));
    let mut input = region.to_le_bytes().to_vec();
    for version in versions {
        input.put_u64_le(version.stamp.0);
        let (crc, hash) = if version.has_data() { version.checksum.as_bytes() } else { &[0; 4] }.split_at(4);
        input.put_slice(crc);
        input.put_slice(&[version.index, version.kind as u8 | u8::from(!hash.is_empty()) << 7]);
        input.put_slice(hash);
    }
    u128::from_le_bytes(*blake3::hash(&input).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
