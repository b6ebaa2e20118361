//! What the device tells its driver: the feature bits and the configuration space.

use std::mem::offset_of;

use tervol_nbd::MAX_PAYLOAD_BYTES;
use vhost::vhost_user::VhostUserVirtioFeatures;
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};

pub(crate) const SECTOR_BYTES: u64 = 512;
/// The protocol has eight bits for the index of a queue.
pub(crate) const MAX_QUEUE_COUNT: u16 = 256;
/// Of one discard or write-zeroes request: 1 GiB.
pub(crate) const MAX_RANGE_SECTORS: u32 = 1 << 21;
const SECTORS_PER_BLOCK: u16 = 8;
/// With its header and status, a request then fits QEMU's default queue without an indirect table.
const MAX_SEGMENT_COUNT: u32 = 126;
const MAX_SEGMENT_BYTES: u32 = MAX_PAYLOAD_BYTES / MAX_SEGMENT_COUNT.next_power_of_two();

const FEATURE_BITS: [u32; 12] = [
    VIRTIO_BLK_F_SIZE_MAX,
    VIRTIO_BLK_F_SEG_MAX,
    VIRTIO_BLK_F_BLK_SIZE,
    VIRTIO_BLK_F_FLUSH,
    VIRTIO_BLK_F_TOPOLOGY,
    VIRTIO_BLK_F_CONFIG_WCE,
    VIRTIO_BLK_F_MQ,
    VIRTIO_BLK_F_DISCARD,
    VIRTIO_BLK_F_WRITE_ZEROES,
    VIRTIO_RING_F_INDIRECT_DESC,
    VIRTIO_RING_F_EVENT_IDX,
    VIRTIO_F_VERSION_1,
];

pub(crate) fn get_features(is_read_only: bool) -> u64 {
    let transport_features = VhostUserVirtioFeatures::LOG_ALL | VhostUserVirtioFeatures::PROTOCOL_FEATURES;
    let bits = FEATURE_BITS.into_iter().chain(is_read_only.then_some(VIRTIO_BLK_F_RO));
    bits.fold(transport_features.bits(), |features, bit| features | 1 << bit)
}

/// `wce` stays zero: every answered write is durable, so the driver need not send flushes.
pub(crate) fn encode_config(size_bytes: u64) -> [u8; size_of::<virtio_blk_config>()] {
    let fields: [(usize, &[u8]); _] = [
        (offset_of!(virtio_blk_config, capacity), &(size_bytes / SECTOR_BYTES).to_le_bytes()),
        (offset_of!(virtio_blk_config, size_max), &MAX_SEGMENT_BYTES.to_le_bytes()),
        (offset_of!(virtio_blk_config, seg_max), &MAX_SEGMENT_COUNT.to_le_bytes()),
        (offset_of!(virtio_blk_config, blk_size), &(SECTOR_BYTES as u32).to_le_bytes()),
        (offset_of!(virtio_blk_config, physical_block_exp), &[SECTORS_PER_BLOCK.ilog2() as u8]),
        (offset_of!(virtio_blk_config, min_io_size), &SECTORS_PER_BLOCK.to_le_bytes()),
        (offset_of!(virtio_blk_config, num_queues), &MAX_QUEUE_COUNT.to_le_bytes()),
        (offset_of!(virtio_blk_config, max_discard_sectors), &MAX_RANGE_SECTORS.to_le_bytes()),
        (offset_of!(virtio_blk_config, max_discard_seg), &1_u32.to_le_bytes()),
        (offset_of!(virtio_blk_config, discard_sector_alignment), &u32::from(SECTORS_PER_BLOCK).to_le_bytes()),
        (offset_of!(virtio_blk_config, max_write_zeroes_sectors), &MAX_RANGE_SECTORS.to_le_bytes()),
        (offset_of!(virtio_blk_config, max_write_zeroes_seg), &1_u32.to_le_bytes()),
        (offset_of!(virtio_blk_config, write_zeroes_may_unmap), &[1]),
    ];
    let mut config = [0; _];
    for (offset, value) in fields {
        config[offset..][..value.len()].copy_from_slice(value);
    }
    config
}
