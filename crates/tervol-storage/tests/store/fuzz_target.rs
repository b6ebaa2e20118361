//! Edits the frames of a stopped store and repairs their checksums, so that the edits reach the parsers behind them.
//! Recovery, and the work that follows it, must not panic, hang or exhaust memory.

use std::time::Duration;

use tervol_protocol::*;
use tervol_storage::*;

use crate::corruption::{read_page, write_page};
use crate::crash_property::Workload;
use crate::driver::Driver;

const HEADER_SIZE: usize = 20;
const FIRST_TAGGED_VERSION: u8 = 6;
pub const WAL_MAGICS: &[&[u8; 4]] = &[b"TVWL"];
/// The manifest, the index logs and the block tables.
pub const METADATA_MAGICS: &[&[u8; 4]] = &[b"TVMF", b"TVIX", b"TVGR", b"TVTB", b"TVTS"];

pub struct Image {
    disk: MemoryDisk,
    /// The magic, file and offset of each page that starts with a frame.
    frames: Vec<([u8; 4], FileName, u64)>,
}

thread_local! {
    static IMAGES: [Image; 4] = std::array::from_fn(|seed| create_image(seed as u64));
}

fn create_image(seed: u64) -> Image {
    let mut workload = Workload::new(seed);
    workload.run_operations(100 << seed);
    find_frames(workload.driver.kill_process())
}

pub fn find_frames(mut disk: MemoryDisk) -> Image {
    let mut frames = Vec::new();
    for file in disk.list_files() {
        for offset in disk.list_pages(file) {
            let magic = *read_page(&mut disk, file, offset).first_chunk().unwrap();
            frames.extend(magic.starts_with(b"TV").then_some((magic, file, offset)));
        }
    }
    Image { disk, frames }
}

/// A CRC is linear, so the header checksum can be updated without the salt that it covers.
fn seal_frame(frame: &mut [u8], body_length: usize) {
    let compute_unsalted = |frame: &[u8]| compute_checksum(&[&frame[..16], &[0; 32]].concat());
    let salt_term = u32::from_le_bytes(*frame[16..].first_chunk().unwrap()) ^ compute_unsalted(frame);
    let body_checksum = compute_body_checksum(frame[4].into(), &frame[HEADER_SIZE..][..body_length]);
    frame[12..16].copy_from_slice(&body_checksum.to_le_bytes());
    frame[8..12].copy_from_slice(&(body_length as u32).to_le_bytes());
    let header_checksum = salt_term ^ compute_unsalted(frame);
    frame[16..20].copy_from_slice(&header_checksum.to_le_bytes());
}

/// Returns the head of a CBOR item with the argument `value`, and the length of the head that it replaces.
fn encode_tagged_head(old_first_byte: u8, value: u64) -> (Vec<u8>, usize) {
    const MAJOR_TYPE_MASK: u8 = 0xe0;
    let mut head = encoding::encode_tagged(&value);
    head[0] |= old_first_byte & MAJOR_TYPE_MASK;
    match old_first_byte & !MAJOR_TYPE_MASK {
        width @ 24..=27 => (head, 1 + (1 << (width - 24))),
        _ => (head, 1),
    }
}

fn find_wal_bytes(manifest: &[u8], is_tagged: bool) -> Option<u64> {
    if !is_tagged {
        return Some(postcard::from_bytes::<(u64, DiskId, Vec<BootId>, u64)>(manifest).ok()?.3);
    }
    let mut decoder = minicbor::Decoder::new(manifest);
    decoder.array().ok()?;
    (0..3).try_for_each(|_| decoder.skip()).ok()?;
    decoder.u64().ok()
}

/// Replaces the integer at `position` of a frame's body with `value`.
fn edit_frame(disk: &mut MemoryDisk, (file, offset): (FileName, u64), position: i16, value: u64) {
    let body_length = u32::from_le_bytes(*read_page(disk, file, offset)[8..].first_chunk().unwrap()) as usize;
    let offsets = (offset..offset + (HEADER_SIZE + body_length) as u64).step_by(PAGE_SIZE);
    let mut frame: Vec<u8> = offsets.clone().flat_map(|offset| read_page(disk, file, offset)).collect();
    let size = frame.len();
    let start = HEADER_SIZE + isize::from(position).rem_euclid(body_length as isize) as usize;
    let is_manifest = matches!(file, FileName::Manifest { .. });
    let is_tagged = is_manifest && frame[4] >= FIRST_TAGGED_VERSION;
    let (encoded, old_length) = match is_tagged {
        true => encode_tagged_head(frame[start], value),
        false => {
            (postcard::to_stdvec(&value).unwrap(), 1 + frame[start..].iter().take_while(|byte| **byte > 127).count())
        }
    };
    if start + old_length > size || HEADER_SIZE + body_length + encoded.len() > size || old_length >= body_length {
        return;
    }
    let body_length = body_length + encoded.len() - old_length;
    frame.splice(start..start + old_length, encoded);
    frame.resize(size, 0);
    // Recovery scans the whole WAL, and the fourth field of a manifest may legally make that 8 GiB.
    if is_manifest
        && let Some(wal_bytes) = find_wal_bytes(&frame[HEADER_SIZE..], is_tagged)
        && (16 << 20..=8 << 30).contains(&wal_bytes)
    {
        return;
    }
    seal_frame(&mut frame, body_length);
    offsets.zip(frame.chunks(PAGE_SIZE)).for_each(|(offset, page)| write_page(disk, file, offset, page));
}

/// Returns the recovered store, unless recovery refused the disk. `input` selects an image, then holds one edit per
/// six bytes.
pub fn check_input(magics: &[&[u8; 4]], input: &[u8]) -> Option<Recovery> {
    let (image_index, edits) = input.split_first()?;
    IMAGES.with(|images| check_edited_image(&images[usize::from(*image_index) % images.len()], magics, edits))
}

pub fn check_edited_image(image: &Image, magics: &[&[u8; 4]], edits: &[u8]) -> Option<Recovery> {
    let mut disk = image.disk.clone();
    for &[magic_index, frame_index, position, position_page, value, shift] in edits.as_chunks().0.iter().take(8) {
        let magic = magics[usize::from(magic_index) % magics.len()];
        let frames: Vec<_> = image.frames.iter().filter(|frame| frame.0 == *magic).collect();
        let Some(&&(_, file, offset)) = frames.get(usize::from(frame_index) % frames.len().max(1)) else {
            continue;
        };
        // Most structure is at the start or the end of a body; the rest is block data.
        let position =
            i16::from(position as i8) + if position_page > 224 { i16::from(position_page % 32) * 256 } else { 0 };
        let value = if shift > 127 { u64::MAX >> (value % 64) } else { u64::from(value) << shift.saturating_sub(72) };
        edit_frame(&mut disk, (file, offset), position, value);
    }
    ARE_STALE_FRAMES_ACCEPTED.set(true);
    let recovery = use_recovered_store(disk);
    ARE_STALE_FRAMES_ACCEPTED.set(false);
    recovery
}

fn use_recovered_store(disk: MemoryDisk) -> Option<Recovery> {
    let mut driver = Driver::open_with_decoders(disk, 0, StoreOptions::new_tiny(), FrameDecoders::ALL_RELEASES).ok()?;
    for StoredReplica { replica_id, applied, unapplied, state, .. } in driver.recovery.replicas.clone() {
        assert!((applied.lsn.0 + 1..).zip(unapplied).all(|(lsn, record)| record.position.lsn == Lsn(lsn)));
        driver.store.apply_through(replica_id, Lsn(u64::MAX));
        let region = driver.store.find_allocated_region(replica_id, 0).unwrap_or(0);
        let blocks = get_region_blocks(region..region + 1);
        let _ = driver.resolve_future(driver.store.read_versions(replica_id, blocks, Lsn(0)..=Lsn(u64::MAX)));
        let _ = driver.resolve_future(driver.store.compute_digest(replica_id, DigestScope::Barrier));
        for snapshot in state.catalog.iter_snapshots() {
            let _ = driver.resolve_future(driver.store.read_blocks_at(replica_id, Some(snapshot.id), 0..24));
            let _ = driver.resolve_future(driver.store.read_changes(
                replica_id,
                snapshot.id,
                None,
                get_region_blocks(0..END_REGION),
            ));
        }
        driver.resolve_future(driver.store.checkpoint(replica_id));
    }
    driver.run_for(Duration::from_millis(250));
    Some(driver.recovery)
}

#[cfg(test)]
fn check_seeded_inputs(magics: &[&[u8; 4]], seed: u64) {
    use rand::prelude::*;
    let mut random = StdRng::seed_from_u64(seed);
    let mut generate_input = || -> Vec<u8> { (0..random.random_range(7..20)).map(|_| random.random()).collect() };
    let recoveries: Vec<_> = (0..200).filter_map(|_| check_input(magics, &generate_input())).collect();
    let suspect_count =
        recoveries.iter().filter(|recovery| recovery.replicas.iter().any(|replica| replica.header.is_suspect)).count();
    assert!((1..recoveries.len()).contains(&suspect_count), "suspect_count={suspect_count}");
}

#[test]
fn survive_wal_batches_with_valid_checksums_and_arbitrary_content() {
    crate::check_seeds(5, |seed| check_seeded_inputs(WAL_MAGICS, seed));
}

#[test]
fn ignore_manifest_copies_whose_sequence_would_overflow() {
    let edit_sequence = |copy| [0, copy, 1, 0, 0, 255];
    let check_edits = |edits: &[[u8; 6]]| check_input(METADATA_MAGICS, &[&[0], edits.as_flattened()].concat());
    assert!(check_edits(&[edit_sequence(0)]).is_some());
    assert!(check_edits(&[edit_sequence(0), edit_sequence(1)]).is_none());
}

#[test]
fn survive_metadata_with_valid_checksums_and_arbitrary_content() {
    crate::check_seeds(5, |seed| check_seeded_inputs(METADATA_MAGICS, seed));
}
