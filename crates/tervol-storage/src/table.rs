//! Block entries and the table page that holds those of one region.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, Lsn, ReplicaId};

use crate::disk::{PAGE_SIZE, SECTOR_SIZE};
use crate::frame::{FrameKey, HEADER_SIZE};
use crate::geometry::{REGION_BLOCK_COUNT, Region};

const ENTRIES_PER_SECTOR: usize = REGION_BLOCK_COUNT * SECTOR_SIZE / PAGE_SIZE;
const ENTRY_SIZE: usize = 13;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BlockKind {
    /// A tombstone, or with stamp 0 a block that was never written.
    #[default]
    Zero = 0,
    Data = 1,
    /// The entry was in a damaged table sector. Its stamp is 0, so every version replaces it.
    Lost = 2,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BlockEntry {
    pub stamp: Lsn,
    /// Zero unless `kind` is `Data`.
    pub checksum: u32,
    pub kind: BlockKind,
}

impl BlockEntry {
    pub const UNWRITTEN: Self = Self::new_tombstone(Lsn(0));
    pub const LOST: Self = Self { kind: BlockKind::Lost, ..Self::UNWRITTEN };

    pub const fn new_tombstone(stamp: Lsn) -> Self {
        Self { stamp, checksum: 0, kind: BlockKind::Zero }
    }

    pub fn has_data(&self) -> bool {
        self.kind == BlockKind::Data
    }

    pub fn encode(&self, output: &mut impl BufMut) {
        output.put_u64_le(self.stamp.0);
        output.put_u32_le(self.checksum);
        output.put_u8(self.kind as u8);
    }

    fn decode(mut input: &[u8]) -> Self {
        let (stamp, checksum) = (Lsn(input.get_u64_le()), input.get_u32_le());
        match input.get_u8() {
            0 => Self::new_tombstone(stamp),
            1 => Self { stamp, checksum, kind: BlockKind::Data },
            _ => Self::LOST,
        }
    }
}

pub(crate) type TablePage = [BlockEntry; REGION_BLOCK_COUNT];

/// Identifies the table of one replica. Each sector is a frame, so a torn page is a mix of valid versions.
#[derive(Clone, Copy)]
pub(crate) struct TableCodec {
    pub disk_id: DiskId,
    pub replica_id: ReplicaId,
}

impl TableCodec {
    fn get_key(&self, region: Region, sector_index: usize) -> FrameKey {
        FrameKey { magic: *b"TVTB", salt: [self.disk_id.0, self.replica_id.0, region.into(), sector_index as u64] }
    }

    pub fn encode_page(&self, region: Region, page: &TablePage, output: &mut [u8]) {
        for (index, (sector, entries)) in
            output.chunks_mut(SECTOR_SIZE).zip(page.chunks(ENTRIES_PER_SECTOR)).enumerate()
        {
            let mut body = &mut sector[HEADER_SIZE..];
            entries.iter().for_each(|entry| entry.encode(&mut body));
            self.get_key(region, index).write_header(sector);
        }
    }

    pub fn decode_page(&self, region: Region, input: &[u8]) -> TablePage {
        let mut page = [BlockEntry::LOST; REGION_BLOCK_COUNT];
        for (index, (sector, entries)) in input.chunks(SECTOR_SIZE).zip(page.chunks_mut(ENTRIES_PER_SECTOR)).enumerate()
        {
            let body = self.get_key(region, index).parse_body(sector).unwrap_or_default();
            for (entry, encoded_entry) in entries.iter_mut().zip(body.as_chunks::<ENTRY_SIZE>().0) {
                *entry = BlockEntry::decode(encoded_entry);
            }
        }
        page
    }
}
