use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_protocol::{BlockChecksum, DiskId, Lsn, ReplicaId, StampSet};

use super::*;
use crate::disk::PAGE_SIZE;
use crate::frame::{FormatVersion, get_padded_size};

const VERSION_5_BODY: &[u8] = &[2, 3, 1, 1, 1, 1, 18, 216, 4, 4, 2, 2, 2, 2, 1, 2, 1, 7, 5, 6, 0, 9, 1, 0];

fn create_page(first_checksum: StoredChecksum) -> VersionSet {
    let data_versions = vec![
        DataVersion { stamp: Lsn(9), address: 300, checksum: first_checksum, index: 3, is_logged: true },
        DataVersion {
            stamp: Lsn(8),
            address: 301,
            checksum: StoredChecksum::CrcOnly([2; 4]),
            index: 4,
            is_logged: false,
        },
    ];
    VersionSet { data_versions, tombstones: vec![Tombstone::new(5..7, Lsn(7), false)], lost_lsn: Lsn(9) }
}

#[test]
fn keep_the_encoding_of_version_6() {
    let page = create_page(StoredChecksum::Full(BlockChecksum([1; 16])));
    let expected = [&[2, 3, 1, 18, 216, 4, 4, 2, 1, 2, 1, 7, 5, 6, 0, 9][..], &[1; 16], &[2; 4]].concat();
    assert_eq!(page.encode(), expected);
    assert_eq!(VersionSet::decode(FormatVersion::V6, &expected), Some(page));
    assert!((0..expected.len()).all(|length| VersionSet::decode(FormatVersion::V6, &expected[..length]).is_none()));
}

#[test]
fn keep_the_encoding_and_the_hash_of_version_5() {
    let page = create_page(StoredChecksum::CrcOnly([1; 4]));
    // Region, then stamp, CRC32C, index and kind of each version.
    let versions = [(9, 1, 3, 1), (8, 2, 4, 1), (7, 0, 5, 0), (7, 0, 6, 0)]
        .map(|(stamp, crc, index, kind)| [stamp, 0, 0, 0, 0, 0, 0, 0, crc, crc, crc, crc, index, kind]);
    let expected = blake3::hash(&[&[11, 0, 0, 0], versions.as_flattened()].concat());
    assert_eq!(hash_page(11, &page).to_le_bytes(), expected.as_bytes()[..16]);
    assert_eq!(VersionSet::decode(FormatVersion::V5, VERSION_5_BODY), Some(page));
}

#[test]
fn decode_mutated_pages_into_pages_that_encode() {
    let mut rng = SmallRng::seed_from_u64(1);
    let current_body = create_page(StoredChecksum::default()).encode();
    for (version, original) in [(FormatVersion::V5, VERSION_5_BODY), (FormatVersion::V6, &current_body)] {
        for _ in 0..20_000 {
            let mut body = original.to_vec();
            (0..3).for_each(|_| body[rng.random_range(0..original.len())] = rng.random());
            if let Some(page) = VersionSet::decode(version, &body) {
                for indexes in
                    page.data_versions.iter().map(|version| version.index.into()..usize::from(version.index) + 1)
                {
                    let expected =
                        VersionSet { data_versions: page.get_data_versions(&indexes).to_vec(), ..page.clone() };
                    let part = VersionSet::decode_blocks(FormatVersion::CURRENT, &page.encode(), &indexes);
                    assert_eq!(part, Some((expected, page.get_max_stamp())));
                }
                assert_eq!(VersionSet::decode(FormatVersion::CURRENT, &page.encode()), Some(page));
            }
        }
    }
}

#[test]
fn fit_a_full_region_of_random_writes_in_two_pages() {
    let mut rng = SmallRng::seed_from_u64(1);
    let create_version = |index| DataVersion {
        stamp: Lsn(rng.random_range(0..1 << 40)),
        address: rng.random_range(0..crate::geometry::END_ADDRESS),
        checksum: StoredChecksum::default(),
        index,
        is_logged: false,
    };
    let page = VersionSet { data_versions: (0..=255).map(create_version).collect(), ..VersionSet::default() };
    assert_eq!((get_padded_size(page.encode().len()), size_of::<DataVersion>()), (2 * PAGE_SIZE, 40));
}

#[test]
fn match_data_only_with_its_stamp() {
    let checksum = BlockChecksum([1; 16]);
    let stored = StoredChecksum::new(checksum, Lsn(4));
    assert!(stored.matches_data(checksum, Lsn(4)) && !stored.matches_data(checksum, Lsn(5)));
}

const LOCATION: PageLocation = PageLocation { disk_id: DiskId(1), replica_id: ReplicaId(2), region: 3, first_page: 4 };

/// Returns the reference to `page` and its bytes.
fn write_split_page(page: &VersionSet, head_stamps: &StampSet) -> (PageReference, Vec<u8>) {
    let policy = SplitPolicy { head_stamps: Arc::new(head_stamps.clone()), max_plain_page_count: 0 };
    let encoded_page = EncodedPage::new(page, Some(&policy));
    let mut bytes = vec![0; encoded_page.count_disk_pages() as usize * PAGE_SIZE];
    encoded_page.write_page(LOCATION, &mut bytes);
    (PageReference { location: LOCATION, checksum: encoded_page.checksum, max_stamp: page.get_max_stamp() }, bytes)
}

fn generate_stamps(rng: &mut SmallRng, max_stamp: u64) -> StampSet {
    let probability = rng.random_range(0.5..1.0);
    let stamps: Vec<_> = (1..=max_stamp).filter(|_| rng.random_bool(probability)).collect();
    let runs = stamps.chunk_by(|left, right| left + 1 == *right);
    StampSet::from_ranges(runs.map(|run| (Lsn(run[0]), Lsn(run[run.len() - 1]))).collect())
}

/// Has versions of the first eight blocks, and restoration marks.
fn generate_page(rng: &mut SmallRng, max_stamp: u64) -> VersionSet {
    let mut page = VersionSet { lost_lsn: Lsn(rng.random_range(0..2)), ..VersionSet::default() };
    let probability = rng.random_range(0.0..0.3);
    for (index, stamp) in (0..8).flat_map(|index| (1..=max_stamp).map(move |stamp| (index, Lsn(stamp)))) {
        let (address, checksum) = (rng.random_range(0..1000), StoredChecksum::Full(BlockChecksum(rng.random())));
        let version = DataVersion { stamp, address, checksum, index, is_logged: rng.random() };
        page.data_versions.extend(rng.random_bool(probability).then_some(version));
    }
    for _ in 0..rng.random_range(1..6) {
        let (first_index, stamp) = (rng.random_range(0..8), Lsn(rng.random_range(0..=max_stamp)));
        page.tombstones.push(Tombstone::new(first_index..rng.random_range(first_index..8) + 1, stamp, rng.random()));
    }
    page
}

#[test]
fn read_the_same_versions_from_the_head_of_a_split_page_as_from_the_whole() {
    let (mut rng, mut covered_counts) = (SmallRng::seed_from_u64(1), [0; 2]);
    for _ in 0..3000 {
        let max_stamp = [4, 20, 150][rng.random_range(0..3)];
        let (page, head_stamps) = (generate_page(&mut rng, max_stamp), generate_stamps(&mut rng, max_stamp));
        let (reference, bytes) = write_split_page(&page, &head_stamps);
        assert_eq!(reference.decode_page(&bytes, &ALL_INDEXES).as_ref(), Some(&page));
        for stamps in [head_stamps.clone(), generate_stamps(&mut rng, max_stamp)] {
            let first_index = rng.random_range(0..8);
            let indexes = first_index..rng.random_range(first_index..9) + 1;
            let find_versions = |page: Arc<VersionSet>| {
                let own = StoredRegion { page: TablePage::Loaded(page), ..StoredRegion::default() };
                let versions = RegionContent { own, sources: Vec::new() }.find_visible_versions(&stamps, &indexes);
                Vec::from_iter(
                    versions.iter().map(|version| (version.stamp, version.kind, version.address, version.checksum)),
                )
            };
            let expected = find_versions(Arc::new(page.clone()));
            assert_eq!(find_versions(Arc::new(reference.decode_page(&bytes, &indexes).unwrap())), expected);
            let head = reference.decode_head(&bytes, &indexes).unwrap();
            let is_covered = head.covers_blocks(&stamps, &indexes);
            assert!(is_covered || stamps != head_stamps || stamps.iter_ranges().count() > 15);
            assert!(!is_covered || find_versions(head.versions) == expected, "page={page:?} stamps={stamps:?}");
            covered_counts[usize::from(is_covered)] += usize::from(stamps != head_stamps);
        }
    }
    assert!(covered_counts.iter().all(|count| *count > 200), "covered_counts={covered_counts:?}");
}

#[test]
fn detect_damage_to_any_byte_of_a_split_page() {
    let mut rng = SmallRng::seed_from_u64(1);
    let page = generate_page(&mut rng, 20);
    let (reference, bytes) = write_split_page(&page, &generate_stamps(&mut rng, 20));
    let length = bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    for offset in 0..length {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[offset] ^= 1 << (offset % 8);
        assert_eq!(reference.decode_page(&damaged_bytes, &ALL_INDEXES), None, "offset={offset}");
        assert_eq!(reference.decode_page(&bytes[..offset], &ALL_INDEXES), None, "offset={offset}");
    }
}

#[test]
fn fit_the_head_of_a_full_region_in_two_pages() {
    let mut rng = SmallRng::seed_from_u64(1);
    // Each block has a version of the head, and a newer one in one of 32 gaps.
    let ranges: Vec<_> = (0..32).map(|range| (Lsn((range << 35) + 1), Lsn((range << 35) + (1 << 34)))).collect();
    let mut page = VersionSet::default();
    for index in 0..=255 {
        let (first, last) = ranges[rng.random_range(0..32)];
        for stamp in [Lsn(rng.random_range(first.0..=last.0)), last.next()] {
            let address = rng.random_range(0..crate::geometry::END_ADDRESS);
            let checksum = StoredChecksum::default();
            page.data_versions.push(DataVersion { stamp, address, checksum, index, is_logged: false });
        }
    }
    let (reference, bytes) = write_split_page(&page, &StampSet::from_ranges(ranges));
    let head = reference.decode_head(&bytes[..HEAD_PAGE_COUNT * PAGE_SIZE], &ALL_INDEXES).unwrap();
    assert_eq!(head.versions.data_versions.len(), 256);
}
