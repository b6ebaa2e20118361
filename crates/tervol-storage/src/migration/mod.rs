//! Decodes the frames of earlier releases. Only `tervol-migrate` reads their manifests and WALs. A server still reads their index
//! logs, because that of a quarantined replica never changes.
//!
//! The submodules hold frozen copies of the released types. Never change their fields or variants; change only their
//! conversions to the current types. A directory of version 5 can still hold frames of version 1, so each frame is decoded
//! by its own version.
//!
//! No step overwrites an old frame that a start needs, so a crash at any point leaves a directory that the converter opens:
//!
//! 1. The start converts in memory, and writes both manifest copies like any other start.
//! 2. The ordinary checkpoints move the tail of the WAL past the old batches.
//! 3. [`convert_indexes`] writes the next generation of each index.

#[cfg(feature = "conversion")]
mod all_releases;
#[cfg(test)]
mod golden_tests;
mod index_log;
#[cfg(feature = "conversion")]
mod manifest;
#[cfg(feature = "conversion")]
mod metadata;
mod records;
#[cfg(feature = "conversion")]
mod wal;

use std::rc::Rc;

use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::error::FormatError;
use crate::frame::{BodyDecoder, FormatVersion, decode_compact};
use crate::index::IndexItem;
use crate::manifest::Manifest;
use crate::wal::WalBatch;

/// Selects the releases whose manifests and WALs a store opens.
#[derive(Clone, Copy, Debug)]
pub struct FrameDecoders {
    pub(crate) decode_manifest: BodyDecoder<Manifest>,
    pub(crate) decode_wal_batch: BodyDecoder<WalBatch>,
}

impl FrameDecoders {
    pub const CURRENT: Self = Self { decode_manifest: Manifest::decode_body, decode_wal_batch: decode_current_batch };
}

fn decode_current_batch(version: FormatVersion, body: &[u8]) -> Result<WalBatch, FormatError> {
    match version {
        FormatVersion::CURRENT => decode_compact(body),
        FormatVersion(format_version) => Err(FormatError::Version { format_version }),
    }
}

pub(crate) fn decode_index_items(version: FormatVersion, body: &[u8]) -> Result<Vec<IndexItem>, FormatError> {
    match version {
        FormatVersion::V1 | FormatVersion::V5 => {
            decode_compact::<Vec<index_log::IndexItem>>(body).map(convert_elements)
        }
        FormatVersion::CURRENT => decode_compact(body),
        FormatVersion(format_version) => Err(FormatError::Version { format_version }),
    }
}

/// Rewrites the indexes that an earlier release has started, one at a time. It skips that of a quarantined replica, whose
/// files must not change. The next start repeats a rewrite that has failed.
pub(crate) async fn convert_indexes(context: StoreContext, checkpointer: Rc<Checkpointer>) {
    let StoreContext { runtime, space, replicas, .. } = context;
    let find_old_index = |replica_id| {
        let replica = replicas.find_by_id(replica_id).filter(|replica| !replica.is_quarantined())?;
        (replica.get_index_extent().format_version < FormatVersion::CURRENT).then_some(replica)
    };
    let replica_ids: Vec<_> = replicas.list_all().iter().map(|replica| replica.id).collect();
    for replica_id in replica_ids {
        // A rewrite that waits for space would delay all checkpoints of its replica, including those that free space.
        let lacks_space = || {
            let budget = space.get_budget();
            let available_bytes = budget.get_disk_space().free_bytes.saturating_sub(budget.get_reserve_bytes());
            find_old_index(replica_id).is_some_and(|replica| available_bytes < 2 * replica.get_index_extent().length)
        };
        runtime.wait_until(|| !lacks_space()).await;
        if let Some(replica) = find_old_index(replica_id) {
            checkpointer.request_index_rewrite(&replica).await;
        }
    }
}

fn convert_elements<Old: Into<New>, New>(elements: Vec<Old>) -> Vec<New> {
    elements.into_iter().map(Into::into).collect()
}

fn convert_values<Key, Old: Into<New>, New, Collection: FromIterator<(Key, New)>>(
    pairs: impl IntoIterator<Item = (Key, Old)>,
) -> Collection {
    pairs.into_iter().map(|(key, value)| (key, value.into())).collect()
}
