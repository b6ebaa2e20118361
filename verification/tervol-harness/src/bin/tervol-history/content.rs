//! Sector contents that identify their write, so that a history stores write IDs instead of data.

use serde::{Deserialize, Serialize};

pub const SECTOR_SIZE: usize = 512;
pub const MIB_SECTOR_COUNT: u64 = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Value {
    Zero,
    /// All 512 bytes are those that the request with this ID wrote to this sector of this volume.
    Write(u64),
    Corrupt,
}

/// A value and the number of consecutive sectors that hold it.
pub type Run = (Value, u32);

pub struct Codec {
    volume_key: [u8; 32],
}

impl Codec {
    pub fn new(volume: &str) -> Self {
        Self { volume_key: blake3::hash(volume.as_bytes()).into() }
    }

    pub fn encode_write(&self, id: u64, first_sector: u64, sector_count: u32) -> Vec<u8> {
        let sectors = first_sector..first_sector + u64::from(sector_count);
        sectors.map(|sector| self.encode_sector(id, sector)).collect::<Vec<_>>().into_flattened()
    }

    pub fn decode_read(&self, first_sector: u64, data: &[u8]) -> Vec<Run> {
        let values =
            data.chunks(SECTOR_SIZE).zip(first_sector..).map(|(data, sector)| self.decode_sector(sector, data));
        values.collect::<Vec<_>>().chunk_by(Value::eq).map(|run| (run[0], run.len() as u32)).collect()
    }

    fn encode_sector(&self, id: u64, sector: u64) -> [u8; SECTOR_SIZE] {
        let mut data = [0; SECTOR_SIZE];
        data[..8].copy_from_slice(&id.to_le_bytes());
        let mut hasher = blake3::Hasher::new_keyed(&self.volume_key);
        hasher.update(&id.to_le_bytes()).update(&sector.to_le_bytes()).finalize_xof().fill(&mut data[8..]);
        data
    }

    fn decode_sector(&self, sector: u64, data: &[u8]) -> Value {
        match data.first_chunk().copied().map(u64::from_le_bytes) {
            _ if data == [0; SECTOR_SIZE] => Value::Zero,
            Some(id) if data == self.encode_sector(id, sector) => Value::Write(id),
            _ => Value::Corrupt,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_flipped_bit_and_misdirected_sector() {
        let codec = Codec::new("db");
        let mut data = [codec.encode_write(7, 10, 3), vec![0; SECTOR_SIZE]].concat();
        assert_eq!(codec.decode_read(10, &data), [(Value::Write(7), 3), (Value::Zero, 1)]);
        assert_eq!(codec.decode_read(11, &data), [(Value::Corrupt, 3), (Value::Zero, 1)]);
        assert_eq!(Codec::new("other").decode_read(10, &data), [(Value::Corrupt, 3), (Value::Zero, 1)]);
        data[3 * SECTOR_SIZE - 1] ^= 1;
        assert_eq!(codec.decode_read(10, &data), [(Value::Write(7), 2), (Value::Corrupt, 1), (Value::Zero, 1)]);
    }
}
