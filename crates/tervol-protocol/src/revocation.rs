//! The entries of the controllers' list of revoked credentials. Their serials only grow.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The credentials of `holder` with a serial below `min_serial` are refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Revocation {
    /// `<name>.<role>`
    #[n(0)]
    pub holder: String,
    #[n(1)]
    pub min_serial: u64,
    /// The version of the list in which this entry last changed.
    #[n(2)]
    pub version: u64,
    /// The first serial of the last generation that was reserved for a replacement, or 0. It refuses nothing. Servers keep it for a
    /// controller recovery, after which a revocation must still cover that generation. Needs cluster version 8.
    #[cbor(n(3), default, skip_if = "crate::encoding::is_default")]
    pub reserved_serial: u64,
}

impl Revocation {
    pub fn new(holder: String, min_serial: u64, version: u64) -> Self {
        Self { holder, min_serial, version, reserved_serial: 0 }
    }

    /// Raises both serials to those of `other`. Returns whether one has changed.
    pub fn merge_entry(&mut self, other: Self) -> bool {
        let has_changed = self.min_serial < other.min_serial || self.reserved_serial < other.reserved_serial;
        if has_changed {
            let min_serial = self.min_serial.max(other.min_serial);
            *self = Self { min_serial, reserved_serial: self.reserved_serial.max(other.reserved_serial), ..other };
        }
        has_changed
    }

    /// Returns a serial of the newest generation that has been started or reserved.
    pub fn get_highest_serial(&self) -> u64 {
        self.min_serial.max(self.reserved_serial)
    }
}
