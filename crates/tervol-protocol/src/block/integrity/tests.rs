use super::*;
use crate::{BlockVersions, Epoch, Position, Record, RecordBody, VersionRun};

const LINEAGE_ID: LineageId = LineageId(7);

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The expected checksums were computed with the reference implementation of XXH3.
#[test]
fn keep_the_checksum_function_and_the_record_encoding() {
    let checksum = BlockChecksum::compute(&[0xab; BLOCK_SIZE], LINEAGE_ID, 8192);
    assert_eq!(format_hex(&checksum.0), "934137949e3479db00442fb44ce396be");
    assert_eq!(format_hex(&checksum.bind_stamp(Lsn(300)).0), "934137949ec4fe66c2e9a64c4e368736");

    let payload = Payload::new(Bytes::from_static(b"123456789"), LINEAGE_ID, 8192);
    let position = Position { epoch: Epoch(3), lsn: Lsn(300) };
    let record = Record { position, body: RecordBody::Write { first_block: 2, payload } };
    let bytes = postcard::to_stdvec(&record).unwrap();
    assert_eq!(format_hex(&bytes), "03ac0201020931323334353637383910839206e36f10dfaa399f8bb374bf2dac");
    assert_eq!(postcard::from_bytes(&bytes), Ok(record));
}

#[test]
fn refuse_a_partial_checksum() {
    for length in 0..50 {
        let bytes = [vec![0, length], vec![1; length.into()]].concat();
        assert_eq!(postcard::from_bytes::<Payload>(&bytes).is_ok(), length % 16 == 0, "length={length}");
    }
}

#[test]
fn distinguish_blocks_that_end_in_their_own_crc() {
    let [first, second] = [1, 2].map(|byte| {
        let body = [byte; BLOCK_SIZE - 4];
        BlockChecksum::compute(&[&body[..], &compute_checksum(&body).to_le_bytes()].concat(), LINEAGE_ID, 0)
    });
    assert!(first.get_crc() == second.get_crc() && first != second);
}

#[test]
fn accept_a_payload_only_at_its_location() {
    let payload = Payload::new(vec![0; BLOCK_SIZE + 1].into(), LINEAGE_ID, 512);
    assert!(payload.is_valid(LINEAGE_ID, 512));
    for (lineage_id, offset) in [(LineageId(8), 512), (LINEAGE_ID, 0), (LINEAGE_ID, 512 + BLOCK_BYTES)] {
        assert!(!payload.is_valid(lineage_id, offset), "lineage_id={lineage_id} offset={offset}");
    }
    assert!(!Payload { checksums: payload.checksums[..1].to_vec(), ..payload }.is_valid(LINEAGE_ID, 512));
}

#[test]
fn accept_versions_only_with_their_runs() {
    let run = VersionRun { first_block: 4, block_count: 2, stamp: Lsn(1), has_data: true };
    let versions = BlockVersions::new(vec![run], vec![1; 2 * BLOCK_SIZE].into(), LINEAGE_ID);
    assert!(versions.is_valid(LINEAGE_ID) && !versions.is_valid(LineageId(8)));
    assert!(versions.payload.is_valid(LINEAGE_ID, 4 * BLOCK_BYTES));
    for (first_block, block_count) in [(5, 2), (4, 1), (4, 3), (u64::MAX, 2)] {
        let runs = vec![VersionRun { first_block, block_count, ..run }];
        assert!(!BlockVersions { runs, ..versions.clone() }.is_valid(LINEAGE_ID));
    }
}
