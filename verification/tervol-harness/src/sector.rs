//! Self-describing, incompressible sector contents.
//!
//! A sector holds its volume's nonce, its index and the version that wrote it, then pseudorandom bytes derived
//! from all three. A misdirected, stale, torn or corrupt sector is therefore recognized from its bytes alone.

pub const SECTOR_SIZE: usize = 512;

/// Sequence number of a write within one volume. Version 0 is the initial all-zero state.
pub type Version = u32;

#[derive(Debug, PartialEq, Eq)]
pub enum SectorContent {
    Zero,
    Written(Version),
    /// No write to this sector had these bytes. The fields are what its header claims.
    Invalid {
        is_same_volume: bool,
        sector_index: u64,
        version: u64,
    },
}

pub fn encode_sector(nonce: u64, sector_index: u64, version: Version, sector: &mut [u8; SECTOR_SIZE]) {
    let (header, body) = sector.as_chunks_mut::<8>().0.split_at_mut(3);
    header.copy_from_slice(&[nonce, sector_index, version.into()].map(u64::to_le_bytes));
    let mut state = mix_bits(mix_bits(nonce ^ sector_index) ^ u64::from(version));
    for word in body {
        state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        *word = mix_bits(state).to_le_bytes();
    }
}

pub fn decode_sector(nonce: u64, sector_index: u64, sector: &[u8; SECTOR_SIZE]) -> SectorContent {
    let mut expected = [0; SECTOR_SIZE];
    if *sector == expected {
        return SectorContent::Zero;
    }
    let header: [u64; 3] = std::array::from_fn(|index| u64::from_le_bytes(sector.as_chunks().0[index]));
    encode_sector(nonce, sector_index, header[2] as Version, &mut expected);
    if *sector == expected {
        SectorContent::Written(header[2] as Version)
    } else {
        SectorContent::Invalid { is_same_volume: header[0] == nonce, sector_index: header[1], version: header[2] }
    }
}

/// The SplitMix64 output function.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
