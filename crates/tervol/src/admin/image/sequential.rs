//! The inputs of an import that are read in order: a pipe, and an export of an NBD server.

use std::fs::File;
use std::io::{IsTerminal, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tervol_nbd::client::AllocationClient;
use tervol_protocol::BLOCK_SIZE;

use super::format::check_signatures;
use super::transfer::{CHUNK_BYTES, DataMap, split_range, write_chunks};

/// A block-aligned offset, and the data there.
type Chunk = (u64, Vec<u8>);

pub enum SequentialInput {
    Pipe(File),
    /// One connection, because `qemu-nbd` by default accepts no second one.
    Export(Box<AllocationClient>),
}

impl SequentialInput {
    /// Also returns the image's size. Returns `None` if `path` names neither a pipe nor an export.
    pub fn open_input(path: &Path, size_bytes: Option<u64>) -> Result<Option<(Self, u64)>> {
        let is_uri = |text: &&str| text.split_once("://").is_some_and(|(scheme, _)| scheme.starts_with("nbd"));
        if let Some(uri) = path.to_str().filter(is_uri) {
            let client = AllocationClient::connect(uri)?;
            let image_bytes = client.get_size_bytes();
            ensure!(image_bytes > 0, "it is empty: size_bytes=0");
            return Ok(Some((Self::Export(client.into()), image_bytes)));
        }
        let is_stdin = path == Path::new("-");
        if !is_stdin && !path.metadata()?.file_type().is_fifo() {
            return Ok(None);
        }
        let image_bytes = size_bytes.context("a pipe needs the image's --size, which reveals a truncated input")?;
        let file = if is_stdin { std::io::stdin().as_fd().try_clone_to_owned()?.into() } else { File::open(path)? };
        ensure!(!file.is_terminal(), "the standard input is a terminal");
        Ok(Some((Self::Pipe(file), image_bytes)))
    }

    /// Copies the image to the export at `uri`, which reads as zeros. Returns the bytes of data.
    pub fn copy_to_export(self, uri: &str, image_bytes: u64, is_raw: bool, bar: &ProgressBar) -> Result<u64> {
        let check_format = |chunk: Result<Chunk>| {
            let (start, data) = chunk?;
            let read_bytes =
                |offset: u64, length| Some(data.get(offset.checked_sub(start)? as usize..)?.get(..length)?.into());
            if !is_raw {
                check_signatures(image_bytes, read_bytes)?;
            }
            Ok((start, data))
        };
        match self {
            Self::Pipe(file) => {
                bar.set_length(image_bytes);
                let chunks = split_range(0..image_bytes, CHUNK_BYTES).map(|range| {
                    let mut data = Vec::new();
                    (&file).take(range.end - range.start).read_to_end(&mut data).context("cannot read the input")?;
                    let (start, data) = check_format(Ok((range.start, data)))?;
                    let input_bytes = start + data.len() as u64;
                    ensure!(
                        input_bytes == range.end,
                        "the input has ended after input_bytes={input_bytes}, but --size is {image_bytes}"
                    );
                    Ok((start, data))
                });
                let data_bytes = write_chunks(uri, chunks, bar)?;
                ensure!((&file).read(&mut [0])? == 0, "the input is longer than --size, which is {image_bytes}");
                Ok(data_bytes)
            }
            Self::Export(mut client) => {
                let mut hashers = [blake3::Hasher::new(), blake3::Hasher::new()];
                let map = DataMap::from_client(&mut client)?;
                bar.set_length(map.count_bytes());
                let chunks = read_export(&mut client, &map, &mut hashers[0]).map(check_format);
                let data_bytes = write_chunks(uri, chunks, bar)?;
                let map = DataMap::from_client(&mut client)?;
                read_export(&mut client, &map, &mut hashers[1]).try_for_each(|chunk| chunk.map(drop))?;
                ensure!(hashers[0].finalize() == hashers[1].finalize(), "the input was modified during the import");
                Ok(data_bytes)
            }
        }
    }
}

/// Adds the blocks that are not zero, with their offsets, to `hasher`.
fn read_export(
    client: &mut AllocationClient,
    map: &DataMap,
    hasher: &mut blake3::Hasher,
) -> impl Iterator<Item = Result<Chunk>> + Send {
    map.iter_chunks().map(|range| {
        let length = (range.end.min(client.get_size_bytes()) - range.start) as u32;
        let data = client.read_at(range.start, length).with_context(|| format!("cannot read byte_range={range:?}"))?;
        for (offset, block) in range.clone().step_by(BLOCK_SIZE).zip(data.chunks(BLOCK_SIZE)) {
            if block != &[0; BLOCK_SIZE][..block.len()] {
                hasher.update(block).update(&offset.to_le_bytes());
            }
        }
        Ok((range.start, data))
    })
}
