//! The format of a backup stream: a header, disjoint changes in any order, and an end that covers them all.

use std::io::{self, Read, Write};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const MAGIC: [u8; 8] = *b"TVSTREAM";
const FORMAT_VERSION: u32 = 1;
const MAX_FRAME_BYTES: u32 = 4 << 20;
/// Fewer than the requests that an NBD connection accepts at once.
pub const MAX_CHANGE_COUNT: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotIdentity {
    pub name: String,
    pub content_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Without a base, the changes apply to an empty volume.
    pub base: Option<SnapshotIdentity>,
    pub target: SnapshotIdentity,
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change<'a> {
    Write {
        offset: u64,
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
    Trim {
        offset: u64,
        length: u32,
    },
}

impl Change<'_> {
    fn get_range(&self) -> Range<u64> {
        match *self {
            Self::Write { offset, data } => offset..offset.saturating_add(data.len() as u64),
            Self::Trim { offset, length } => offset..offset.saturating_add(length.into()),
        }
    }
}

/// One encoded value and its hash. Workers encode and decode frames in parallel.
pub struct Frame {
    body: Vec<u8>,
    hash: blake3::Hash,
}

impl Frame {
    pub fn encode(value: &impl Serialize) -> Result<Self> {
        let body = postcard::to_stdvec(value)?;
        Ok(Self { hash: blake3::hash(&body), body })
    }

    pub fn get_length(&self) -> u64 {
        self.body.len() as u64
    }

    fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        ensure!(blake3::hash(&self.body) == self.hash, "the stream is damaged: a frame does not match its checksum");
        postcard::from_bytes(&self.body).context("the stream has a malformed frame")
    }

    pub fn decode_changes(&self, size_bytes: u64) -> Result<Vec<Change<'_>>> {
        let changes: Vec<Change> = self.decode()?;
        ensure!(changes.len() <= MAX_CHANGE_COUNT, "a frame has change_count={}", changes.len());
        for range in changes.iter().map(Change::get_range) {
            ensure!(
                !range.is_empty() && range.end <= size_bytes,
                "byte_range={range:?} is not in size_bytes={size_bytes}"
            );
        }
        Ok(changes)
    }
}

pub struct StreamWriter<W> {
    output: W,
    /// Hashes the hashes of the frames, in order.
    hasher: blake3::Hasher,
}

impl<W: Write> StreamWriter<W> {
    pub fn start(mut output: W, header: &Header) -> Result<Self> {
        output.write_all(&[&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat())?;
        let mut writer = Self { output, hasher: blake3::Hasher::new() };
        writer.write_frame(&Frame::encode(header)?)?;
        Ok(writer)
    }

    pub fn write_frame(&mut self, frame: &Frame) -> io::Result<()> {
        self.hasher.update(frame.hash.as_bytes());
        self.output.write_all(&[&(frame.body.len() as u32).to_le_bytes(), &frame.hash.as_bytes()[..]].concat())?;
        self.output.write_all(&frame.body)
    }

    /// The end is an empty frame with the hash of all others, so a missing or repeated frame is detected.
    pub fn finish(mut self) -> io::Result<W> {
        self.write_frame(&Frame { body: Vec::new(), hash: self.hasher.finalize() })?;
        self.output.flush().map(|()| self.output)
    }
}

pub struct StreamReader<R> {
    input: R,
    hasher: blake3::Hasher,
    has_ended: bool,
}

impl<R: Read> StreamReader<R> {
    pub fn start(input: R) -> Result<(Self, Header)> {
        let mut reader = Self { input, hasher: blake3::Hasher::new(), has_ended: false };
        ensure!(reader.read_array()? == MAGIC, "it is not a stream from `tervol snapshot export`");
        let version = u32::from_le_bytes(reader.read_array()?);
        ensure!(version == FORMAT_VERSION, "the stream has format_version={version}, expected {FORMAT_VERSION}");
        let header = reader.read_frame()?.context("the stream has no header")?.decode()?;
        Ok((reader, header))
    }

    fn read_exact(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.input.read_exact(buffer).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => anyhow::anyhow!("the stream is truncated"),
            _ => error.into(),
        })
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        let mut array = [0; LENGTH];
        self.read_exact(&mut array).map(|()| array)
    }

    fn read_frame(&mut self) -> Result<Option<Frame>> {
        let length = u32::from_le_bytes(self.read_array()?);
        let hash = blake3::Hash::from_bytes(self.read_array()?);
        if length == 0 {
            ensure!(hash == self.hasher.finalize(), "the stream is damaged: its end does not match its frames");
            ensure!(self.input.read(&mut [0])? == 0, "data follows the end of the stream");
            return Ok(None);
        }
        ensure!(length <= MAX_FRAME_BYTES, "the stream is damaged: frame_bytes={length} exceeds {MAX_FRAME_BYTES}");
        self.hasher.update(hash.as_bytes());
        let mut body = vec![0; length as usize];
        self.read_exact(&mut body).map(|()| Some(Frame { body, hash }))
    }
}

/// The stream is intact if every frame also decodes.
impl<R: Read> Iterator for StreamReader<R> {
    type Item = Result<Frame>;

    fn next(&mut self) -> Option<Self::Item> {
        let item = if self.has_ended { None } else { self.read_frame().transpose() };
        self.has_ended = !matches!(item, Some(Ok(_)));
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_stream(batches: &[Vec<Change>]) -> Result<Vec<u8>> {
        let target = SnapshotIdentity { name: "new".into(), content_id: 7 };
        let mut writer = StreamWriter::start(Vec::new(), &Header { base: None, target, size_bytes: 100 })?;
        for changes in batches {
            writer.write_frame(&Frame::encode(changes)?)?;
        }
        Ok(writer.finish()?)
    }

    fn count_changes(stream: &[u8]) -> Result<usize> {
        let (reader, header) = StreamReader::start(stream)?;
        reader.map(|frame| Ok(frame?.decode_changes(header.size_bytes)?.len())).sum()
    }

    #[test]
    fn refuse_every_truncation_bit_flip_and_removed_range() -> Result<()> {
        let batches = [vec![Change::Write { offset: 1, data: b"data" }], vec![Change::Trim { offset: 90, length: 10 }]];
        let stream = encode_stream(&batches)?;
        assert_eq!(count_changes(&stream)?, 2);
        assert!(count_changes(&[&stream[..], &[0]].concat()).is_err());
        for start in 0..stream.len() {
            for bit_index in 0..8 {
                let mut damaged = stream.clone();
                damaged[start] ^= 1 << bit_index;
                assert!(count_changes(&damaged).is_err(), "start={start} bit_index={bit_index}");
            }
            for end in start + 1..=stream.len() {
                assert!(count_changes(&[&stream[..start], &stream[end..]].concat()).is_err(), "removed={start}..{end}");
            }
        }
        Ok(())
    }

    /// Users keep streams for years, so a change of a type above must not change this version's bytes.
    #[test]
    fn read_format_version_1() -> Result<()> {
        let bodies: [&[u8]; 2] = [b"\x01\x03old\x05\x03new\x07\x64", b"\x02\x00\x01\x04data\x01\x5a\x0a"];
        let mut stream = b"TVSTREAM\x01\0\0\0".to_vec();
        let mut hashes = Vec::new();
        for body in bodies {
            hashes.extend(blake3::hash(body).as_bytes());
            stream.extend([&[body.len() as u8, 0, 0, 0], &blake3::hash(body).as_bytes()[..], body].concat());
        }
        stream.extend([&[0; 4], &blake3::hash(&hashes).as_bytes()[..]].concat());

        let (reader, header) = StreamReader::start(&stream[..])?;
        let identify = |name: &str, content_id| SnapshotIdentity { name: name.into(), content_id };
        assert_eq!(header, Header { base: Some(identify("old", 5)), target: identify("new", 7), size_bytes: 100 });
        let frames = reader.collect::<Result<Vec<_>>>()?;
        let expected = [Change::Write { offset: 1, data: b"data" }, Change::Trim { offset: 90, length: 10 }];
        assert_eq!(frames[0].decode_changes(100)?, expected);
        Ok(())
    }

    #[test]
    fn refuse_changes_outside_the_volume() -> Result<()> {
        for (offset, length) in [(91, 10), (u64::MAX, 10), (0, 0)] {
            assert!(count_changes(&encode_stream(&[vec![Change::Trim { offset, length }]])?).is_err());
        }
        Ok(())
    }
}
