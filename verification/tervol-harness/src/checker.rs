//! Decides, per sector, which versions a read may return.
//!
//! Writes are numbered in send order. A sector's *floor* is the highest version that was acknowledged or read there.
//! A version is stale for a read if it completed before the floor, as of the read's start, was sent. Overlapping
//! writes that were in flight together may apply in either order, as NBD allows.

use std::ops::Range;

use crate::sector::{SECTOR_SIZE, SectorContent, Version, decode_sector};

const IN_FLIGHT: Version = Version::MAX;

pub struct Checker {
    floors: Vec<Version>,
    /// By version: the first version that was sent after it completed.
    successors: Vec<Version>,
    /// Trims and write-zeroes, starting with the initial state. Zeros do not name the version that wrote them.
    zeroings: Vec<(Version, Range<usize>)>,
    /// By sector: the highest version in `zeroings` that covers it.
    latest_zeroings: Vec<Version>,
}

/// The floors of a read's sectors at its start.
pub struct PendingRead {
    first_sector: usize,
    floors: Vec<Version>,
}

impl Checker {
    pub fn new(sector_count: usize) -> Self {
        Self {
            floors: vec![0; sector_count],
            successors: vec![1],
            zeroings: vec![(0, 0..sector_count)],
            latest_zeroings: vec![0; sector_count],
        }
    }

    /// Call before sending a write. Returns the version to encode in its sectors.
    pub fn begin_write(&mut self) -> Version {
        self.successors.push(IN_FLIGHT);
        Version::try_from(self.successors.len() - 1).expect("write count exceeds 32 bits")
    }

    pub fn get_last_version(&self) -> Version {
        self.successors.len() as Version - 1
    }

    pub fn count_sectors_written_after(&self, version: Version) -> usize {
        self.floors.iter().filter(|floor| **floor > version).count()
    }

    /// Call before sending a trim or write-zeroes.
    pub fn begin_zeroing(&mut self, sectors: Range<usize>) -> Version {
        let version = self.begin_write();
        self.latest_zeroings[sectors.clone()].fill(version);
        self.zeroings.push((version, sectors));
        version
    }

    pub fn acknowledge_write(&mut self, version: Version, sectors: Range<usize>) {
        self.abandon_write(version);
        self.floors[sectors].iter_mut().for_each(|floor| *floor = version.max(*floor));
    }

    /// Records that a write failed or lost its connection. It may take effect, but not after a later write.
    pub fn abandon_write(&mut self, version: Version) {
        self.successors[version as usize] = self.successors.len() as Version;
    }

    /// Call before sending a read.
    pub fn begin_read(&self, sectors: Range<usize>) -> PendingRead {
        PendingRead { first_sector: sectors.start, floors: self.floors[sectors].to_vec() }
    }

    /// Returns a description of each sector of `contents` that the read must not have returned.
    pub fn finish_read(&mut self, read: &PendingRead, contents: &[SectorContent]) -> Vec<Violation> {
        assert_eq!(contents.len(), read.floors.len(), "the reply's sector count differs from the request's");
        let mut violations = Vec::new();
        for ((sector_index, content), &floor) in (read.first_sector..).zip(contents).zip(&read.floors) {
            let is_current = |version: Version| self.successors.get(version as usize).is_some_and(|next| *next > floor);
            let is_allowed = match *content {
                SectorContent::Written(version) => is_current(version),
                SectorContent::Zero => {
                    is_current(self.latest_zeroings[sector_index])
                        || (self.zeroings.iter().rev())
                            .any(|(version, sectors)| sectors.contains(&sector_index) && is_current(*version))
                }
                SectorContent::Invalid { .. } => false,
            };
            if !is_allowed {
                let offset = (sector_index * SECTOR_SIZE) as u64;
                let description = format!("offset={offset} holds {content:?}, expected version={floor} or newer");
                violations.push(Violation { offset, description });
            } else if let SectorContent::Written(version) = *content {
                self.floors[sector_index] = self.floors[sector_index].max(version);
            }
        }
        violations
    }
}

impl PendingRead {
    /// Separate from `Checker::finish_read`, so that the costly part runs without the checker's lock.
    pub fn decode_reply(&self, nonce: u64, data: &[u8]) -> Vec<SectorContent> {
        let sectors = (self.first_sector as u64..).zip(data.as_chunks().0);
        sectors.map(|(sector_index, sector)| decode_sector(nonce, sector_index, sector)).collect()
    }
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub offset: u64,
    pub description: String,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sector::SectorContent::{Written, Zero};
    use crate::sector::encode_sector;

    fn write_sector(checker: &mut Checker) -> Version {
        let version = checker.begin_write();
        checker.acknowledge_write(version, 0..1);
        version
    }

    fn is_read_allowed(checker: &mut Checker, content: SectorContent) -> bool {
        let read = checker.begin_read(0..1);
        checker.finish_read(&read, &[content]).is_empty()
    }

    #[test]
    fn reject_lost_stale_and_unsent_writes() {
        let mut checker = Checker::new(1);
        assert!(is_read_allowed(&mut checker, Zero));
        let older = write_sector(&mut checker);
        let newer = write_sector(&mut checker);
        assert!(!is_read_allowed(&mut checker, Zero));
        assert!(!is_read_allowed(&mut checker, Written(older)));
        assert!(!is_read_allowed(&mut checker, Written(newer + 1)));
        assert!(is_read_allowed(&mut checker, Written(newer)));
    }

    #[test]
    fn allow_either_of_two_concurrent_writes() {
        let mut checker = Checker::new(1);
        let first = checker.begin_write();
        let second = checker.begin_write();
        checker.acknowledge_write(second, 0..1);
        checker.acknowledge_write(first, 0..1);
        assert!(is_read_allowed(&mut checker, Written(first)));
        assert!(is_read_allowed(&mut checker, Written(second)));
    }

    #[test]
    fn allow_old_version_for_read_that_started_before_acknowledgment() {
        let mut checker = Checker::new(1);
        let older = write_sector(&mut checker);
        let read = checker.begin_read(0..1);
        write_sector(&mut checker);
        assert!(checker.finish_read(&read, &[Written(older)]).is_empty());
    }

    #[test]
    fn reject_old_version_after_unacknowledged_write_was_read() {
        let mut checker = Checker::new(1);
        let older = write_sector(&mut checker);
        let pending = checker.begin_write();
        assert!(is_read_allowed(&mut checker, Written(older)));
        assert!(is_read_allowed(&mut checker, Written(pending)));
        assert!(!is_read_allowed(&mut checker, Written(older)));
    }

    #[test]
    fn reject_abandoned_write_that_lands_after_newer_write() {
        let mut checker = Checker::new(1);
        let abandoned = checker.begin_write();
        checker.abandon_write(abandoned);
        assert!(is_read_allowed(&mut checker, Zero));
        write_sector(&mut checker);
        assert!(!is_read_allowed(&mut checker, Written(abandoned)));
    }

    #[test]
    fn allow_zeros_only_while_a_zeroing_is_current() {
        let mut checker = Checker::new(1);
        let written = write_sector(&mut checker);
        let slow = checker.begin_zeroing(0..1);
        let fast = checker.begin_zeroing(0..1);
        checker.acknowledge_write(fast, 0..1);
        assert!(!is_read_allowed(&mut checker, Written(written)));
        write_sector(&mut checker);
        assert!(is_read_allowed(&mut checker, Zero));
        checker.acknowledge_write(slow, 0..1);
        write_sector(&mut checker);
        assert!(!is_read_allowed(&mut checker, Zero));
    }

    #[test]
    fn detect_corrupt_and_misdirected_sectors() {
        let mut sector = [0; SECTOR_SIZE];
        encode_sector(7, 3, 5, &mut sector);
        assert_eq!(decode_sector(7, 3, &sector), Written(5));
        assert!(matches!(decode_sector(7, 4, &sector), SectorContent::Invalid { sector_index: 3, .. }));
        assert!(matches!(decode_sector(8, 3, &sector), SectorContent::Invalid { is_same_volume: false, .. }));
        for index in 0..SECTOR_SIZE {
            let mut corrupt = sector;
            corrupt[index] ^= 1;
            assert!(matches!(decode_sector(7, 3, &corrupt), SectorContent::Invalid { .. }), "index={index}");
        }
    }
}
