//! Divides and joins sets of block versions.

use std::collections::BTreeSet;

use tervol_protocol::{BLOCK_SIZE, BLOCKS_PER_REGION, BlockVersions, Lsn, Payload, VersionRun};

fn count_data_blocks(run: &VersionRun) -> usize {
    if run.has_data { run.block_count as usize } else { 0 }
}

/// Approximate size on the wire.
pub(crate) fn get_size_bytes(versions: &BlockVersions) -> u64 {
    (versions.payload.data.len() + 12 * versions.runs.len()) as u64
}

/// Removes and returns the leading runs, with at most `max_data_blocks` blocks of data.
pub(crate) fn split_front(versions: &mut BlockVersions, max_data_blocks: usize) -> BlockVersions {
    let mut run_count = 0;
    let mut data_block_count = 0;
    while let Some(run) = versions.runs.get(run_count)
        && data_block_count + count_data_blocks(run) <= max_data_blocks
    {
        run_count += 1;
        data_block_count += count_data_blocks(run);
    }
    let mut runs: Vec<_> = versions.runs.drain(..run_count).collect();
    if let Some(run) = versions.runs.first_mut()
        && data_block_count < max_data_blocks
    {
        let block_count = (max_data_blocks - data_block_count) as u32;
        runs.push(VersionRun { block_count, ..*run });
        run.first_block += u64::from(block_count);
        run.block_count -= block_count;
        data_block_count = max_data_blocks;
    }
    let data = versions.payload.data.split_to(data_block_count * BLOCK_SIZE);
    let checksums = versions.payload.checksums.drain(..data_block_count).collect();
    BlockVersions { runs, payload: Payload { data, checksums } }
}

/// Returns the versions for whose block and stamp `predicate` holds, as runs of one block.
pub(crate) fn filter_blocks(versions: &BlockVersions, predicate: impl Fn(u64, Lsn) -> bool) -> BlockVersions {
    let mut runs = Vec::new();
    let mut data = Vec::new();
    let mut checksums = Vec::new();
    let mut index = 0;
    for run in &versions.runs {
        for block in (run.first_block..u64::MAX).take(run.block_count as usize) {
            if predicate(block, run.stamp) {
                runs.push(VersionRun { first_block: block, block_count: 1, ..*run });
                if run.has_data {
                    data.extend_from_slice(&versions.payload.get_block(index));
                    checksums.push(versions.payload.checksums[index]);
                }
            }
            index += usize::from(run.has_data);
        }
    }
    BlockVersions { runs, payload: Payload { data: data.into(), checksums } }
}

/// Returns the versions of the blocks that were only trimmed.
pub(crate) fn filter_trimmed_blocks(versions: &BlockVersions) -> BlockVersions {
    let data_runs = versions.runs.iter().filter(|run| run.has_data);
    let written_blocks: BTreeSet<_> =
        data_runs.flat_map(|run| (run.first_block..u64::MAX).take(run.block_count as usize)).collect();
    filter_blocks(versions, |block, stamp| stamp > Lsn(0) && !written_blocks.contains(&block))
}

pub(crate) fn count_regions(versions: &BlockVersions) -> u64 {
    versions.runs.chunk_by(|left, right| get_region(left) == get_region(right)).count() as u64
}

pub(crate) fn get_region(run: &VersionRun) -> u64 {
    run.first_block / BLOCKS_PER_REGION
}
