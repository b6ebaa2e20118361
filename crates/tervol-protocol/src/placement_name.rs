//! The name of a pool or a zone. `default` has one representation, which is `Default`, so a tagged field with it is omitted.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

const DEFAULT_NAME: &str = "default";
const MAX_NAME_LENGTH: usize = 64;

/// A class of servers. All replicas of a volume are placed in one.
pub type PoolName = PlacementName;
/// The failure domain above the rack.
pub type ZoneName = PlacementName;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(try_from = "String", into = "String")]
#[cbor(transparent)]
pub struct PlacementName(#[n(0)] String);

#[derive(Debug, thiserror::Error)]
#[error("the pool or zone name {0:?} is invalid: expected 1 to 64 of [a-z0-9._-], starting with a letter or digit")]
pub struct InvalidPlacementName(String);

impl PlacementName {
    pub fn is_default(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_str(&self) -> &str {
        if self.is_default() { DEFAULT_NAME } else { &self.0 }
    }
}

/// Refuses capitals, because `A` and `a` would count as two failure domains.
impl TryFrom<String> for PlacementName {
    type Error = InvalidPlacementName;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let is_alphanumeric = |character: char| character.is_ascii_lowercase() || character.is_ascii_digit();
        let is_valid = name.len() <= MAX_NAME_LENGTH
            && name.starts_with(is_alphanumeric)
            && name.chars().all(|character| is_alphanumeric(character) || "._-".contains(character));
        match name.as_str() {
            DEFAULT_NAME => Ok(Self::default()),
            _ if is_valid => Ok(Self(name)),
            _ => Err(InvalidPlacementName(name)),
        }
    }
}

impl FromStr for PlacementName {
    type Err = InvalidPlacementName;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        name.to_owned().try_into()
    }
}

impl From<PlacementName> for String {
    fn from(name: PlacementName) -> Self {
        name.as_str().into()
    }
}

impl fmt::Display for PlacementName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl fmt::Debug for PlacementName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_only_valid_names_and_display_them_unchanged() {
        for name in ["default", "nvme", "0", "eu-west.1_a", &"a".repeat(64)] {
            let parsed = name.parse::<PlacementName>().unwrap();
            assert_eq!((parsed.as_str(), parsed.is_default()), (name, name == "default"));
        }
        for name in ["", "-a", "NVMe", "a b", "a/b", "a=b", "ä", &"a".repeat(65)] {
            assert!(name.parse::<PlacementName>().is_err(), "name={name:?}");
        }
    }
}
