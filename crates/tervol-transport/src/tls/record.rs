//! TLS 1.3 records after the handshake (RFC 8446, section 5). No byte of a record is delivered before its tag is verified.
//!
//! Even the unbuffered interface of rustls copies each byte three times, so this module seals and opens the records itself.
//! See `journal/data-path-threads.md`. A connection ends with a reset instead of an alert, and its receiver treats every end
//! as an error.

use std::io;
use std::ops::Range;

use rustls::{AlertDescription, ContentType, Error, InvalidMessage, PeerMisbehaved};

use super::keys::{HEADER_BYTES, SessionKeys, TRAILER_BYTES, convert_tls_error};

pub(super) const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_CONTENT_BYTES + 256;
/// A `KeyUpdate` message, without and with `update_requested`. No node sends another handshake message after the handshake.
pub(super) const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
pub(super) const REQUESTING_KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 1];

/// Returns the size of the record that starts `input`, or of a header while that is incomplete.
pub(crate) fn get_record_bytes(input: &[u8]) -> io::Result<usize> {
    let ciphertext_bytes = match input {
        [_, _, _, high, low, ..] => usize::from(u16::from_be_bytes([*high, *low])),
        _ => 0,
    };
    if ciphertext_bytes > MAX_CIPHERTEXT_BYTES {
        return Err(convert_tls_error(Error::PeerSentOversizedRecord));
    }
    Ok(HEADER_BYTES + ciphertext_bytes)
}

/// The records that the socket has yet to take. The buffer keeps its length, because the cipher needs initialized memory.
#[derive(Default)]
pub(crate) struct SealedRecords {
    buffer: Vec<u8>,
    unsent_range: Range<usize>,
}

impl SealedRecords {
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.unsent_range.clone()]
    }

    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.unsent_range.start += byte_count;
        if self.unsent_range.is_empty() {
            self.unsent_range = 0..0;
        }
    }

    /// The caller must overwrite the result.
    fn append_space(&mut self, byte_count: usize) -> &mut [u8] {
        let start = self.unsent_range.end;
        self.unsent_range.end += byte_count;
        if self.buffer.len() < self.unsent_range.end {
            self.buffer.resize(self.unsent_range.end, 0);
        }
        &mut self.buffer[start..self.unsent_range.end]
    }
}

/// Written bytes become records at the latest in [`Self::seal_staged_bytes`]. Must be dropped after an error.
pub(crate) struct RecordLayer {
    pub(super) keys: SessionKeys,
    /// The peer has requested a key update, which must precede the next data.
    is_update_requested: bool,
    incomplete_record: Vec<u8>,
    /// Plaintext for the next record, so that small messages share one.
    staged_bytes: Vec<u8>,
    pub output: SealedRecords,
}

impl RecordLayer {
    pub(super) fn new(keys: SessionKeys) -> Self {
        Self {
            keys,
            is_update_requested: false,
            incomplete_record: Vec::new(),
            staged_bytes: Vec::new(),
            output: SealedRecords::default(),
        }
    }

    #[inline]
    pub fn write_plaintext(&mut self, data: &[u8]) {
        if self.staged_bytes.len() + data.len() < MAX_CONTENT_BYTES {
            self.staged_bytes.extend_from_slice(data);
        } else {
            self.write_full_records(data);
        }
    }

    fn write_full_records(&mut self, data: &[u8]) {
        let (head, remainder) = data.split_at(MAX_CONTENT_BYTES - self.staged_bytes.len());
        self.staged_bytes.extend_from_slice(head);
        self.seal_staged_bytes();
        let (records, tail) = remainder.as_chunks::<MAX_CONTENT_BYTES>();
        for content in records {
            tervol_protocol::prefetch_bytes(content);
            self.seal_data(content);
        }
        self.staged_bytes.extend_from_slice(tail);
    }

    pub fn seal_staged_bytes(&mut self) {
        if !self.staged_bytes.is_empty() {
            let mut staged_bytes = std::mem::take(&mut self.staged_bytes);
            self.seal_data(&staged_bytes);
            staged_bytes.clear();
            self.staged_bytes = staged_bytes;
        }
    }

    fn seal_data(&mut self, content: &[u8]) {
        if std::mem::take(&mut self.is_update_requested) || self.keys.is_sealing_key_exhausted() {
            self.seal_record(ContentType::Handshake, KEY_UPDATE);
            self.keys.update_sealing_key();
        }
        self.seal_record(ContentType::ApplicationData, content);
    }

    pub(super) fn seal_record(&mut self, content_type: ContentType, content: &[u8]) {
        let record = self.output.append_space(HEADER_BYTES + content.len() + TRAILER_BYTES);
        self.keys.seal_record(content_type, content, record);
    }

    fn open_record(&mut self, record: &mut [u8], consume: &mut impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        let plaintext = self.keys.open_record(record)?;
        if plaintext.len() > MAX_CONTENT_BYTES + 1 {
            return Err(convert_tls_error(Error::PeerSentOversizedRecord));
        }
        // Zeros may follow the content type as padding.
        let type_index = plaintext.iter().rposition(|byte| *byte != 0);
        let type_index = type_index.ok_or_else(|| convert_tls_error(PeerMisbehaved::IllegalTlsInnerPlaintext))?;
        match (ContentType::from(plaintext[type_index]), &plaintext[..type_index]) {
            (ContentType::ApplicationData, content) => consume(content),
            (ContentType::Handshake, message @ (KEY_UPDATE | REQUESTING_KEY_UPDATE)) => {
                self.is_update_requested |= message == REQUESTING_KEY_UPDATE;
                self.keys.update_opening_key();
                Ok(())
            }
            (ContentType::Alert, &[_, description]) => Err(match AlertDescription::from(description) {
                AlertDescription::CloseNotify => io::ErrorKind::UnexpectedEof.into(),
                description => convert_tls_error(Error::AlertReceived(description)),
            }),
            _ => Err(convert_tls_error(InvalidMessage::UnexpectedMessage(
                "a record other than data, KeyUpdate or an alert",
            ))),
        }
    }

    /// Decrypts the records that `input` completes and passes their data to `consume`.
    pub fn open_records(
        &mut self,
        mut input: &mut [u8],
        mut consume: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !input.is_empty() {
            if self.incomplete_record.is_empty() && get_record_bytes(input)? <= input.len() {
                let record;
                (record, input) = input.split_at_mut(get_record_bytes(input)?);
                self.open_record(record, &mut consume)?;
                continue;
            }
            let missing_bytes = get_record_bytes(&self.incomplete_record)? - self.incomplete_record.len();
            let part;
            (part, input) = input.split_at_mut(missing_bytes.min(input.len()));
            self.incomplete_record.extend_from_slice(part);
            if self.incomplete_record.len() == get_record_bytes(&self.incomplete_record)? {
                let mut record = std::mem::take(&mut self.incomplete_record);
                self.open_record(&mut record, &mut consume)?;
                record.clear();
                self.incomplete_record = record;
            }
        }
        Ok(())
    }
}

impl io::Write for RecordLayer {
    #[inline]
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.write_all(data).map(|()| data.len())
    }

    #[inline]
    fn write_all(&mut self, data: &[u8]) -> io::Result<()> {
        self.write_plaintext(data);
        Ok(())
    }

    /// Does not seal, because the serializer flushes after each message.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
