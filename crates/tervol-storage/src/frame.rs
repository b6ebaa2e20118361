//! The envelope of every on-disk structure: magic, version, length and checksums.

use bytes::{BufMut, Bytes};
use minicbor::{Decode, Encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tervol_protocol::compute_checksum;
use twox_hash::XxHash3_64;

use crate::disk::{PAGE_SIZE, PooledBuffer, allocate_buffer};
use crate::error::FormatError;

pub(crate) const HEADER_SIZE: usize = 20;

/// The version of the server directory that the writer of a frame used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct FormatVersion(pub u32);

impl FormatVersion {
    /// Its references to frames lack the [`FrameChecksum`]s.
    pub const V1: Self = Self(1);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    /// A start writes both manifest copies before any other frame, so an older build refuses the whole directory.
    pub const CURRENT: Self = Self::V6;

    /// A header stores the low 32 bits. A CRC would miss a torn WAL batch whose stale sectors hold data that ends in its own CRC.
    pub fn hash_body(self, body: &[u8]) -> u64 {
        if self < Self::V6 { compute_checksum(body).into() } else { XxHash3_64::oneshot(body) }
    }
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::CURRENT
    }
}

pub(crate) struct FrameHeader {
    pub version: FormatVersion,
    pub body_size: usize,
    body_checksum: u32,
}

/// Decodes the body of a frame of any supported version. The module `migration` provides these functions.
pub(crate) type BodyDecoder<T> = fn(FormatVersion, &[u8]) -> Result<T, FormatError>;

/// Where a frame belongs. The salt is checksummed but not stored, so a misdirected frame is invalid.
#[derive(Clone, Copy)]
pub(crate) struct FrameKey {
    pub magic: [u8; 4],
    pub salt: [u64; 4],
}

impl FrameKey {
    fn compute_header_checksum(&self, header: &[u8]) -> u32 {
        let mut input = [0; 48];
        input[..16].copy_from_slice(&header[..16]);
        input[16..].copy_from_slice(self.salt.map(u64::to_le_bytes).as_flattened());
        compute_checksum(&input)
    }

    /// Fills in the header of `frame`, whose body follows the header.
    pub fn write_header(&self, frame: &mut [u8]) {
        let (header, body) = frame.split_at_mut(HEADER_SIZE);
        let body_length = u32::try_from(body.len()).expect("a frame is smaller than 4 GiB");
        let body_checksum = FormatVersion::CURRENT.hash_body(body) as u32;
        let fields = [u32::from_le_bytes(self.magic), FormatVersion::CURRENT.0, body_length, body_checksum];
        header[..16].copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        let header_checksum = self.compute_header_checksum(header);
        header[16..].copy_from_slice(&header_checksum.to_le_bytes());
    }

    /// Returns the header of the frame at the start of `bytes`.
    pub fn parse_header(&self, bytes: &[u8]) -> Result<FrameHeader, FormatError> {
        let (fields, _) = bytes.get(..HEADER_SIZE).ok_or(FormatError::Truncated)?.as_chunks();
        let [magic, format_version, body_length, body_checksum, header_checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(fields[index]));
        let expected_magic = u32::from_le_bytes(self.magic);
        if magic != expected_magic {
            return Err(FormatError::Magic { magic, expected_magic });
        }
        // The checksum comes first, so that a bit flip is not mistaken for another version.
        compare_checksums(header_checksum, self.compute_header_checksum(bytes))?;
        let version = FormatVersion(format_version);
        if !(FormatVersion::V1..=FormatVersion::CURRENT).contains(&version) {
            return Err(FormatError::Version { format_version });
        }
        Ok(FrameHeader { version, body_size: body_length as usize, body_checksum })
    }

    /// Returns the version and the body of the frame at the start of `bytes`.
    pub fn parse_frame<'a>(&self, bytes: &'a [u8]) -> Result<(FormatVersion, &'a [u8]), FormatError> {
        self.parse_current_body(bytes, FrameChecksum::UNKNOWN)
    }

    /// Like [`Self::parse_frame`] for a frame whose reference has `expected_checksum`.
    pub fn parse_current_body<'a>(
        &self,
        bytes: &'a [u8],
        expected_checksum: FrameChecksum,
    ) -> Result<(FormatVersion, &'a [u8]), FormatError> {
        let FrameHeader { version, body_size, body_checksum } = self.parse_header(bytes)?;
        let body = bytes[HEADER_SIZE..].get(..body_size).ok_or(FormatError::Truncated)?;
        let hash = version.hash_body(body);
        compare_checksums(body_checksum, hash as u32)?;
        expected_checksum.verify_checksum(FrameChecksum::from_hash(hash))?;
        Ok((version, body))
    }

    /// Returns an aligned frame with `body`, padded to whole pages.
    pub fn build_frame(&self, body: &[u8]) -> Bytes {
        let padded_size = get_padded_size(body.len());
        let mut buffer = allocate_buffer(padded_size);
        buffer.put_bytes(0, HEADER_SIZE);
        buffer.put_slice(body);
        self.write_header(&mut buffer);
        buffer.resize(padded_size, 0);
        buffer.freeze()
    }

    /// Like [`Self::build_frame`] for the compact encoding of `value`.
    pub fn encode(&self, value: &impl Serialize) -> Bytes {
        self.build_frame(&postcard::to_stdvec(value).expect("encoding to memory succeeds"))
    }

    /// Like [`Self::encode`] for a frame of at most `max_size` that is dropped after one transfer.
    pub fn encode_pooled(&self, value: &impl Serialize, max_size: usize) -> Bytes {
        let mut buffer = PooledBuffer::allocate(max_size);
        let body_size = postcard::to_slice(value, &mut buffer[HEADER_SIZE..]).expect("the frame fits `max_size`").len();
        self.write_header(&mut buffer[..HEADER_SIZE + body_size]);
        let padded_size = get_padded_size(body_size);
        buffer[HEADER_SIZE + body_size..padded_size].fill(0);
        buffer.freeze().slice(..padded_size)
    }

    /// Returns the value at the start of `bytes` and the padded size of its frame.
    pub fn decode<T>(&self, bytes: &[u8], decode_body: BodyDecoder<T>) -> Result<(T, usize), FormatError> {
        let (version, body) = self.parse_frame(bytes)?;
        Ok((decode_body(version, body)?, get_padded_size(body.len())))
    }
}

/// Decodes all of `body` from the compact encoding.
pub(crate) fn decode_compact<T: DeserializeOwned>(body: &[u8]) -> Result<T, FormatError> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(FormatError::Malformed),
    }
}

fn compare_checksums(checksum: u32, computed_checksum: u32) -> Result<(), FormatError> {
    if checksum == computed_checksum { Ok(()) } else { Err(FormatError::Checksum { checksum, computed_checksum }) }
}

pub(crate) fn compute_encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("counting bytes succeeds")
}

pub(crate) fn get_padded_size(body_size: usize) -> usize {
    (HEADER_SIZE + body_size).next_multiple_of(PAGE_SIZE)
}

#[cfg(feature = "test-util")]
thread_local! {
    /// Lets the edits of a fuzzer reach the decoders. It cannot update the references to a frame.
    pub static ARE_STALE_FRAMES_ACCEPTED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Returns the checksum that the header of a frame with `body` has.
#[cfg(feature = "test-util")]
pub fn compute_body_checksum(format_version: u32, body: &[u8]) -> u32 {
    FormatVersion(format_version).hash_body(body) as u32
}

/// What a reference to a frame stores about its body. An earlier frame at the same location has the same salt, so only
/// this detects a dropped or late write. The default is unknown, and matches every body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, serde::Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct FrameChecksum(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 8]);

impl FrameChecksum {
    pub const UNKNOWN: Self = Self([0; 8]);

    pub fn from_body(body: &[u8]) -> Self {
        Self::from_hash(FormatVersion::CURRENT.hash_body(body))
    }

    /// Converts the checksum that a reference of version 5 stores.
    pub fn from_crc(crc: [u8; 4]) -> Self {
        Self(u64::from(u32::from_le_bytes(crc)).to_le_bytes())
    }

    fn from_hash(hash: u64) -> Self {
        Self(hash.max(1).to_le_bytes())
    }

    /// Returns the checksum of a sequence of frames: those of `self`, then the valid one at the start of `bytes`.
    pub fn append_frame(self, bytes: &[u8]) -> Self {
        let [_, version, body_size] = std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]));
        if FormatVersion(version) < FormatVersion::V6 {
            return Self::from_hash(compute_checksum(&[&self.0[..4], &bytes[12..16]].concat()).into());
        }
        Self::from_body([self.0, Self::from_body(&bytes[HEADER_SIZE..][..body_size as usize]).0].as_flattened())
    }

    pub fn verify_checksum(self, actual: Self) -> Result<(), FormatError> {
        #[cfg(feature = "test-util")]
        if ARE_STALE_FRAMES_ACCEPTED.get() {
            return Ok(());
        }
        if self == Self::UNKNOWN || self == actual { Ok(()) } else { Err(FormatError::Stale) }
    }
}

/// The bytes of a packed frame in an index file.
#[derive(Clone, Copy, Debug, Default, Serialize, serde::Deserialize)]
pub(crate) struct FrameLocation {
    pub offset: u64,
    pub length: u32,
    /// Stored in separate items of the index log.
    #[serde(skip)]
    pub checksum: FrameChecksum,
}

impl FrameLocation {
    pub fn get_end(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}
