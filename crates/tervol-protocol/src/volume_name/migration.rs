//! Controller and server format 5 store the name of a deleted volume as `NAME~RETENTION_ID`.

use super::{VolumeLifecycle, VolumeName};

impl VolumeName {
    pub fn from_legacy_name(legacy_name: &str) -> Self {
        match legacy_name.split_once('~').map(|(base_name, suffix)| (base_name, suffix.parse())) {
            Some((base_name, Ok(retention_id))) => Self::new(base_name, VolumeLifecycle::Deleted { retention_id }),
            _ => legacy_name.into(),
        }
    }
}
