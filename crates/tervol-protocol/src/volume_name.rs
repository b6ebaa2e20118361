//! The name of a volume, and whether the volume still holds that name.

mod migration;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum VolumeLifecycle {
    #[default]
    #[n(0)]
    Active,
    /// The volume stays replicated until it is restored or purged. Another volume may have its name.
    #[n(1)]
    Deleted {
        #[n(0)]
        retention_id: u64,
    },
}

/// Displays as, and dereferences to, the name that users see: `db`, or `db~RETENTION_ID` for a deleted volume. No valid name
/// has the second form, so a lookup by name never finds a deleted volume.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, derive_more::Display)]
#[display("{display_name}")]
pub struct VolumeName {
    /// This and `base_length` are derived from the encoded fields.
    display_name: String,
    base_length: usize,
    lifecycle: VolumeLifecycle,
}

#[derive(Encode, Decode)]
struct EncodedVolumeName<'a> {
    #[n(0)]
    base_name: &'a str,
    #[n(1)]
    lifecycle: VolumeLifecycle,
}

impl VolumeName {
    pub fn new(base_name: &str, lifecycle: VolumeLifecycle) -> Self {
        let display_name = match lifecycle {
            VolumeLifecycle::Active => base_name.to_owned(),
            VolumeLifecycle::Deleted { retention_id } => format!("{base_name}~{retention_id}"),
        };
        Self { display_name, base_length: base_name.len(), lifecycle }
    }

    /// Returns the name that the volume has, or had before its deletion.
    pub fn get_base_name(&self) -> &str {
        &self.display_name[..self.base_length]
    }

    pub fn find_retention_id(&self) -> Option<u64> {
        match self.lifecycle {
            VolumeLifecycle::Active => None,
            VolumeLifecycle::Deleted { retention_id } => Some(retention_id),
        }
    }

    /// Returns the base name if the volume is deleted.
    pub fn find_former_name(&self) -> Option<&str> {
        self.find_retention_id().map(|_| self.get_base_name())
    }

    pub fn as_str(&self) -> &str {
        &self.display_name
    }
}

impl std::ops::Deref for VolumeName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.display_name
    }
}

impl std::fmt::Debug for VolumeName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.display_name.fmt(formatter)
    }
}

impl<Name: AsRef<str>> From<Name> for VolumeName {
    fn from(base_name: Name) -> Self {
        Self::new(base_name.as_ref(), VolumeLifecycle::Active)
    }
}

impl<Name: AsRef<str> + ?Sized> PartialEq<Name> for VolumeName {
    fn eq(&self, other: &Name) -> bool {
        self.display_name == other.as_ref()
    }
}

impl<C> Encode<C> for VolumeName {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        EncodedVolumeName { base_name: self.get_base_name(), lifecycle: self.lifecycle }.encode(encoder, context)
    }
}

impl<'b, C> Decode<'b, C> for VolumeName {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, decode::Error> {
        EncodedVolumeName::decode(decoder, context).map(|encoded| Self::new(encoded.base_name, encoded.lifecycle))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode_tagged_exact, encode_tagged};

    #[test]
    fn encode_lifecycle_of_legacy_name_separately() {
        let cases: [(_, _, &[u8]); 2] =
            [("db", None, b"\x82\x62db\x82\x00\x80"), ("db~9", Some(9), b"\x82\x62db\x82\x01\x81\x09")];
        for (legacy_name, retention_id, expected) in cases {
            let name = VolumeName::from_legacy_name(legacy_name);
            assert_eq!(
                (name.as_str(), name.get_base_name(), name.find_retention_id()),
                (legacy_name, "db", retention_id)
            );
            assert_eq!(encode_tagged(&name), expected);
            assert_eq!(decode_tagged_exact::<VolumeName>(expected).unwrap(), name);
        }
    }
}
