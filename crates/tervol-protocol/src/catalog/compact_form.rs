//! The catalog in messages and digests. Their encoding has no tags, so a catalog that uses no field of cluster version 7 keeps the
//! bytes of version 6, and one that does has another variant in its head.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{HEAD_LAYER, Interval, Layer, LayerId, Snapshot, SnapshotCatalog};
use crate::Lsn;

/// The first two variants are encoded like an `Option`.
#[derive(Serialize, Deserialize)]
enum LayerContent {
    Unnamed,
    Snapshot(Snapshot),
    ExtendedHead { gap_closure_lsn: Lsn, frees_shadowed_versions: bool },
}

/// Omits the closed gaps, which differ between replicas.
#[derive(Serialize, Deserialize)]
pub(super) struct CompactCatalog {
    layers: BTreeMap<LayerId, (Option<LayerId>, LayerContent)>,
    intervals: Vec<Interval>,
}

impl From<SnapshotCatalog> for CompactCatalog {
    fn from(catalog: SnapshotCatalog) -> Self {
        let SnapshotCatalog { layers, intervals, gap_closure_lsn, frees_shadowed_versions, closed_gaps: _ } = catalog;
        let convert_layer = |(id, Layer { parent, snapshot })| {
            let content = match snapshot {
                Some(snapshot) => LayerContent::Snapshot(snapshot),
                None if id == HEAD_LAYER && (gap_closure_lsn > Lsn(0) || frees_shadowed_versions) => {
                    LayerContent::ExtendedHead { gap_closure_lsn, frees_shadowed_versions }
                }
                None => LayerContent::Unnamed,
            };
            (id, (parent, content))
        };
        Self { layers: layers.into_iter().map(convert_layer).collect(), intervals }
    }
}

impl From<CompactCatalog> for SnapshotCatalog {
    fn from(CompactCatalog { layers, intervals }: CompactCatalog) -> Self {
        let mut catalog = Self { layers: BTreeMap::new(), intervals, ..Self::default() };
        for (id, (parent, content)) in layers {
            let snapshot = match content {
                LayerContent::Unnamed => None,
                LayerContent::Snapshot(snapshot) => Some(snapshot),
                LayerContent::ExtendedHead { gap_closure_lsn, frees_shadowed_versions } => {
                    catalog.gap_closure_lsn = gap_closure_lsn;
                    catalog.frees_shadowed_versions = frees_shadowed_versions;
                    None
                }
            };
            catalog.layers.insert(id, Layer { parent, snapshot });
        }
        catalog
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SnapshotId;

    #[test]
    fn keep_bytes_of_version_6_until_a_later_field_is_used() {
        let mut catalog = SnapshotCatalog::default();
        catalog.create_snapshot(Snapshot { id: SnapshotId(3).into(), lsn: Lsn(5), size_bytes: 7 });
        let layers = catalog.layers.iter().map(|(id, layer)| (*id, (layer.parent, layer.snapshot)));
        let old_bytes = postcard::to_stdvec(&(BTreeMap::from_iter(layers), &catalog.intervals)).unwrap();
        assert_eq!(postcard::to_stdvec(&catalog).unwrap(), old_bytes);
        assert_eq!(postcard::from_bytes(&old_bytes), Ok(catalog.clone()));

        for (gap_closure_lsn, frees_shadowed_versions) in [(Lsn(4), false), (Lsn(0), true)] {
            let catalog = SnapshotCatalog { gap_closure_lsn, frees_shadowed_versions, ..catalog.clone() };
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&catalog).unwrap()), Ok(catalog));
        }
    }
}
