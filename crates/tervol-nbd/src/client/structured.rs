//! Parses the structured reply to the only request in flight. A parse ends at the reply's last chunk, also after an error chunk.

use std::io::Read;
use std::ops::Range;

use super::{ClientError, check_field, read_array, read_u32, read_u64};
use crate::constants::*;

const MAX_CHUNK_LENGTH: u32 = 32 << 20;

/// Calls `handle_chunk` with the type and the payload of each chunk that is no error.
pub(super) fn read_reply(
    reader: &mut impl Read,
    cookie: u64,
    mut handle_chunk: impl FnMut(u16, Vec<u8>) -> Result<(), ClientError>,
) -> Result<(), ClientError> {
    let mut result = Ok(());
    loop {
        check_field("structured_reply_magic", read_u32(reader)?.into(), STRUCTURED_REPLY_MAGIC.into())?;
        let flags = u16::from_be_bytes(read_array(reader)?);
        let chunk_type = u16::from_be_bytes(read_array(reader)?);
        check_field("cookie", read_u64(reader)?, cookie)?;
        let chunk_length = read_u32(reader)?;
        if chunk_length > MAX_CHUNK_LENGTH {
            return Err(ClientError::InvalidField { field: "chunk_length", value: chunk_length.into() });
        }
        let mut payload = vec![0; chunk_length as usize];
        reader.read_exact(&mut payload)?;
        if chunk_type & TYPE_FLAG_ERROR != 0 {
            result = Err(ClientError::RequestFailed { error_code: read_u32(&mut &payload[..])? });
        } else {
            handle_chunk(chunk_type, payload)?;
        }
        if flags & FLAG_DONE != 0 {
            return result;
        }
    }
}

/// Returns the data of `range`. Fails unless the chunks, in any order, cover each of its bytes once.
pub(super) fn read_data_reply(reader: &mut impl Read, cookie: u64, range: Range<u64>) -> Result<Vec<u8>, ClientError> {
    let mut data = vec![0; (range.end - range.start) as usize];
    let (mut pieces, mut remaining_bytes) = (Vec::new(), range.end - range.start);
    read_reply(reader, cookie, |chunk_type, payload| {
        let mut content = &payload[..];
        let (offset, length) = match chunk_type {
            TYPE_NONE => return Ok(()),
            TYPE_OFFSET_DATA => (read_u64(&mut content)?, content.len() as u64),
            TYPE_OFFSET_HOLE if content.len() == 12 => (read_u64(&mut content)?, read_u32(&mut content)?.into()),
            _ => return Err(ClientError::InvalidField { field: "chunk_type", value: chunk_type.into() }),
        };
        if !range.contains(&offset) || !(1..=remaining_bytes.min(range.end - offset)).contains(&length) {
            return Err(ClientError::InvalidField { field: "chunk_offset", value: offset });
        }
        data[(offset - range.start) as usize..][..content.len()].copy_from_slice(content);
        remaining_bytes -= length;
        pieces.push(offset..offset + length);
        Ok(())
    })?;
    pieces.sort_unstable_by_key(|piece| piece.start);
    let end = pieces
        .iter()
        .try_fold(range.start, |end, piece| check_field("chunk_offset", piece.start, end).map(|()| piece.end))?;
    check_field("data_end_offset", end, range.end).map(|()| data)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn encode_reply(chunks: &[(u16, u64, &[u8])]) -> Vec<u8> {
        let encode_chunk = |flags: u16, chunk_type: u16, payload: &[u8]| {
            let (magic, length) = (STRUCTURED_REPLY_MAGIC.to_be_bytes(), (payload.len() as u32).to_be_bytes());
            [&magic[..], &flags.to_be_bytes(), &chunk_type.to_be_bytes(), &[0; 8], &length, payload].concat()
        };
        let encode_content = |&(chunk_type, offset, content): &(u16, u64, &[u8])| {
            encode_chunk(0, chunk_type, &[&offset.to_be_bytes()[..], content].concat())
        };
        chunks.iter().flat_map(encode_content).chain(encode_chunk(FLAG_DONE, TYPE_NONE, &[])).collect()
    }

    #[test]
    fn accept_only_chunks_that_cover_the_read_once() {
        let parse_reply = |reply: Vec<u8>| read_data_reply(&mut &reply[..], 0, 10..14).ok();
        let (data, hole) = ((TYPE_OFFSET_DATA, 12, &b"ab"[..]), (TYPE_OFFSET_HOLE, 10, &[0, 0, 0, 2][..]));
        assert_eq!(parse_reply(encode_reply(&[data, hole])).unwrap(), b"\0\0ab");
        for chunks in
            [&[data][..], &[hole], &[data, data], &[data, hole, hole], &[hole, (TYPE_OFFSET_DATA, 12, b"abc")]]
        {
            assert_eq!(parse_reply(encode_reply(chunks)), None);
        }
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..5000 {
            let mut reply = encode_reply(&[data, hole]);
            for _ in 0..random.random_range(1..4) {
                *reply.choose_mut(&mut random).unwrap() ^= 1 << random.random_range(0..8);
            }
            assert!(parse_reply(reply).is_none_or(|data| data.len() == 4));
        }
    }
}
