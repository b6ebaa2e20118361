//! Derives Tervol's names from the orchestrator's. A volume's ID is its name, and a snapshot's is `VOLUME@SNAPSHOT`.

use std::str::FromStr;

use tervol_api::validate_name;
use tervol_protocol::SNAPSHOT_SEPARATOR;

/// The entry of the publish context that has the NBD export name with the token.
pub const EXPORT_NAME_KEY: &str = "exportName";
pub const LUKS_HEADER_BYTES: u64 = 16 << 20;
/// Encryption is part of the name, so that no caller can treat encrypted data as plain or the reverse.
const LUKS_SUFFIX: &str = ".luks";
/// Leaves room for Kubernetes' `pvc-UUID` and for `LUKS_SUFFIX`.
const MAX_PREFIX_LENGTH: usize = 19;
/// No encoded name has a dot, so these prefixes cannot collide with one.
const HASH_PREFIX: &str = "hash.";
const CLONE_SNAPSHOT_PREFIX: &str = "csi-clone.";

#[derive(Clone, Debug)]
pub struct VolumePrefix(String);

impl FromStr for VolumePrefix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.len() > MAX_PREFIX_LENGTH || validate_name(text).is_err() {
            return Err(format!(
                "expected 1 to {MAX_PREFIX_LENGTH} of [A-Za-z0-9._-], starting with a letter or digit"
            ));
        }
        Ok(Self(text.into()))
    }
}

impl VolumePrefix {
    pub fn format_volume_id(&self, name: &str, is_encrypted: bool) -> String {
        let prefix = &self.0;
        let mut volume_id = format!("{prefix}{name}");
        if name.contains('.')
            || self::is_encrypted(&volume_id)
            || validate_name(&format!("{volume_id}{LUKS_SUFFIX}")).is_err()
        {
            volume_id = format!("{prefix}{HASH_PREFIX}{}", hash_name(name));
        }
        volume_id + if is_encrypted { LUKS_SUFFIX } else { "" }
    }

    pub fn contains_volume(&self, volume_id: &str) -> bool {
        volume_id.starts_with(&self.0) && validate_name(volume_id).is_ok()
    }

    /// Returns the volume's ID and the snapshot's name.
    pub fn split_snapshot_id<'a>(&self, snapshot_id: &'a str) -> Option<(&'a str, &'a str)> {
        let (volume_id, name) = snapshot_id.split_once(SNAPSHOT_SEPARATOR)?;
        (self.contains_volume(volume_id) && validate_name(name).is_ok()).then_some((volume_id, name))
    }
}

fn hash_name(name: &str) -> String {
    blake3::hash(name.as_bytes()).to_hex()[..32].into()
}

pub fn is_encrypted(volume_id: &str) -> bool {
    volume_id.ends_with(LUKS_SUFFIX)
}

pub fn encode_snapshot_name(name: &str) -> String {
    if name.contains('.') || validate_name(name).is_err() {
        format!("{HASH_PREFIX}{}", hash_name(name))
    } else {
        name.into()
    }
}

/// Names the snapshot that a source volume has while the clone `volume_id` is being created.
pub fn format_clone_snapshot_name(volume_id: &str) -> String {
    format!("{CLONE_SNAPSHOT_PREFIX}{}", hash_name(volume_id))
}

pub fn is_clone_snapshot(name: &str) -> bool {
    name.starts_with(CLONE_SNAPSHOT_PREFIX)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn derive_valid_and_distinct_names() {
        let claim = "pvc-0b1f8a52-6d0c-4a8e-9a43-3f4f5b6c7d8e";
        let (long, hashed, reserved) = ("x".repeat(128), encode_snapshot_name("ä"), format_clone_snapshot_name("a"));
        let names = [claim, "a", "a.luks", "luks", "a@b", "../a", "-a", "ä", &long, &hashed, &reserved];
        for text in ["csi-", "team.", &"p".repeat(MAX_PREFIX_LENGTH)] {
            let prefix: VolumePrefix = text.parse().unwrap();
            assert_eq!(prefix.format_volume_id(claim, true), format!("{text}{claim}.luks"));
            let mut volume_ids = BTreeSet::new();
            for (name, expected) in names.iter().flat_map(|name| [(name, false), (name, true)]) {
                let volume_id = prefix.format_volume_id(name, expected);
                assert!(prefix.contains_volume(&volume_id) && is_encrypted(&volume_id) == expected, "{volume_id}");
                assert!(volume_ids.insert(volume_id));
            }
        }
        let snapshot_names = BTreeSet::from(names.map(encode_snapshot_name));
        assert_eq!(snapshot_names.len(), names.len());
        assert!(snapshot_names.iter().all(|name| validate_name(name).is_ok() && !is_clone_snapshot(name)));
    }
}
