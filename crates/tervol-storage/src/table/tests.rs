use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_protocol::{BlockChecksum, Lsn};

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
