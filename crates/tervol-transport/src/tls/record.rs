//! TLS records after the handshake, through the unbuffered interface of rustls.
//!
//! Its streams read the socket in steps of 4 KiB, while this takes one system call per batch. A connection ends with a
//! reset instead of an alert, and its receiver treats every end as an error.

use std::io;
use std::ops::Range;

use rustls::Error;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};

pub(crate) const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_CONTENT_BYTES + 256;

pub(crate) fn convert_tls_error(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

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

/// The records that the socket has yet to take. The buffer keeps its length, because rustls needs initialized memory.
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

    fn get_free_space(&mut self) -> &mut [u8] {
        &mut self.buffer[self.unsent_range.end..]
    }

    fn grow_free_space(&mut self, byte_count: usize) {
        self.buffer.resize(self.unsent_range.end + byte_count, 0);
    }
}

pub(crate) enum Session {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

impl Session {
    /// Passes the data of the whole records in `input` to `consume`, and then appends `content` to `output`.
    fn exchange_records(
        &mut self,
        mut input: &mut [u8],
        consume: &mut impl FnMut(&[u8]) -> io::Result<()>,
        content: &[u8],
        output: &mut SealedRecords,
    ) -> io::Result<()> {
        loop {
            let consumed_bytes = match self {
                Self::Client(tls) => handle_status(tls.process_tls_records(input), consume, content, output)?,
                Self::Server(tls) => handle_status(tls.process_tls_records(input), consume, content, output)?,
            };
            let Some(consumed_bytes) = consumed_bytes else { return Ok(()) };
            input = &mut input[consumed_bytes..];
        }
    }
}

/// Returns the count of consumed input bytes, or `None` once `content` is sealed.
fn handle_status<Data>(
    status: UnbufferedStatus<Data>,
    consume: &mut impl FnMut(&[u8]) -> io::Result<()>,
    content: &[u8],
    output: &mut SealedRecords,
) -> io::Result<Option<usize>> {
    match status.state.map_err(convert_tls_error)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                consume(record.map_err(convert_tls_error)?.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(mut data) => loop {
            match data.encode(output.get_free_space()) {
                Err(EncodeError::InsufficientSize(size)) => output.grow_free_space(size.required_size),
                result => break output.unsent_range.end += result.map_err(io::Error::other)?,
            }
        },
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::WriteTraffic(mut traffic) => loop {
            match traffic.encrypt(content, output.get_free_space()) {
                Err(EncryptError::InsufficientSize(size)) => output.grow_free_space(size.required_size),
                result => {
                    output.unsent_range.end += result.map_err(io::Error::other)?;
                    return Ok(None);
                }
            }
        },
        _ => return Err(io::ErrorKind::UnexpectedEof.into()),
    }
    Ok(Some(status.discard))
}

/// Written bytes become records at the latest in [`Self::seal_staged_bytes`]. Must be dropped after an error.
pub(crate) struct RecordLayer {
    session: Session,
    incomplete_record: Vec<u8>,
    /// Plaintext for the next record, so that small messages share one.
    staged_bytes: Vec<u8>,
    pub output: SealedRecords,
}

impl RecordLayer {
    pub fn new(session: Session) -> Self {
        Self { session, incomplete_record: Vec::new(), staged_bytes: Vec::new(), output: SealedRecords::default() }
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
        let result = self.session.exchange_records(&mut [], &mut |_| Ok(()), content, &mut self.output);
        result.expect("the connection has had no error");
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
                self.session.exchange_records(record, &mut consume, &[], &mut self.output)?;
                continue;
            }
            let missing_bytes = get_record_bytes(&self.incomplete_record)? - self.incomplete_record.len();
            let part;
            (part, input) = input.split_at_mut(missing_bytes.min(input.len()));
            self.incomplete_record.extend_from_slice(part);
            if self.incomplete_record.len() == get_record_bytes(&self.incomplete_record)? {
                let mut record = std::mem::take(&mut self.incomplete_record);
                self.session.exchange_records(&mut record, &mut consume, &[], &mut self.output)?;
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
