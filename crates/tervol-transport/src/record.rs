//! TLS 1.3 records (RFC 8446, section 5) after the handshake, with the keys that rustls negotiated.
//!
//! rustls copies each byte twice per direction and allocates per record. This layer encrypts from the caller's buffer
//! and decrypts in place, and uses the interface that rustls offers to kernel TLS. See `journal/data-path.md`.
//!
//! It departs from the RFC in two ways, since both ends are nodes. It sends no alerts: a connection ends with a reset,
//! and its receiver treats every end as an error and drops a partial frame. And it refuses a fragmented key update.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

pub(crate) const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_CONTENT_BYTES + 256;
/// Within the limit for AES-GCM of RFC 8446, section 5.5.
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

const TYPE_ALERT: u8 = 21;
const TYPE_HANDSHAKE: u8 = 22;
const TYPE_APPLICATION_DATA: u8 = 23;
const ALERT_CLOSE_NOTIFY: u8 = 0;
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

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

/// Derives the next key of each direction.
pub(crate) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    fn derive_send_key(&mut self) -> TrafficKey {
        let secrets = match self {
            Self::Client(connection) => connection.update_tx_secret(),
            Self::Server(connection) => connection.update_tx_secret(),
        };
        TrafficKey::new(secrets.expect("TLS 1.3 has key updates"))
    }

    fn derive_receive_key(&mut self) -> TrafficKey {
        let secrets = match self {
            Self::Client(connection) => connection.update_rx_secret(),
            Self::Server(connection) => connection.update_rx_secret(),
        };
        TrafficKey::new(secrets.expect("TLS 1.3 has key updates"))
    }
}

struct TrafficKey {
    key: Arc<LessSafeKey>,
    iv: [u8; NONCE_LEN],
    sequence: u64,
    /// Nonces from here on belong to another sealer.
    end_sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("AES-128-GCM is the only configured cipher suite");
        };
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key has 16 bytes"));
        let iv = iv.as_ref().try_into().expect("the IV has 12 bytes");
        Self { key: key.into(), iv, sequence, end_sequence: u64::MAX }
    }

    fn take_nonce(&mut self) -> Nonce {
        assert!(self.sequence < self.end_sequence, "sequence={} was not reserved", self.sequence);
        let mut nonce = self.iv;
        nonce[NONCE_LEN - 8..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal_record(&mut self, content_type: u8, content: &[u8], output: &mut Vec<u8>) {
        let [high, low] = ((content.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
        let (header, nonce) = ([TYPE_APPLICATION_DATA, 3, 3, high, low], self.take_nonce());
        output.extend_from_slice(&header);
        let result = self.key.seal_out_of_place_append(nonce, Aad::from(header), content, &[content_type], output);
        result.expect("a record is shorter than the limit of AES-GCM");
    }

    /// Returns the content type and the content.
    fn open_record<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), Error> {
        // The header is authenticated, so a record of any other outer type fails here.
        let ((header, ciphertext), nonce) = (record.split_at_mut(HEADER_BYTES), self.take_nonce());
        let plaintext = self.key.open_in_place(nonce, Aad::from(header), ciphertext).or(Err(Error::DecryptError))?;
        if plaintext.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let type_index = plaintext.iter().rposition(|byte| *byte != 0).ok_or(InvalidMessage::InvalidContentType)?;
        Ok((plaintext[type_index], &plaintext[..type_index]))
    }
}

struct SharedKeys {
    schedule: Mutex<KeySchedule>,
    /// The peer has asked for a key update, which precedes the next data.
    is_update_requested: AtomicBool,
}

impl SharedKeys {
    fn lock_schedule(&self) -> std::sync::MutexGuard<'_, KeySchedule> {
        self.schedule.lock().expect("no holder of the lock panics")
    }
}

/// Returns the two directions of a connection, which may be used on different threads.
pub(crate) fn create_record_layer(secrets: ExtractedSecrets, schedule: KeySchedule) -> (RecordSealer, RecordOpener) {
    let shared = Arc::new(SharedKeys { schedule: schedule.into(), is_update_requested: false.into() });
    let sealer = RecordSealer {
        shared: Some(shared.clone()),
        key: TrafficKey::new(secrets.tx),
        max_records_per_key: MAX_RECORDS_PER_KEY,
        staged_bytes: Vec::new(),
        output: Vec::new(),
    };
    (sealer, RecordOpener { shared, key: TrafficKey::new(secrets.rx), incomplete_record: Vec::new() })
}

/// Written bytes become records at the latest in [`Self::seal_staged_bytes`].
pub(crate) struct RecordSealer {
    /// `None` in a sealer of reserved records, which must not update the key.
    shared: Option<Arc<SharedKeys>>,
    key: TrafficKey,
    max_records_per_key: u64,
    /// Plaintext for the next record, so that small messages share one.
    staged_bytes: Vec<u8>,
    /// Sealed records. The owner sends and removes them.
    pub output: Vec<u8>,
}

impl RecordSealer {
    #[cfg(test)]
    pub fn limit_records_per_key(&mut self, record_count: u64) {
        self.max_records_per_key = record_count;
    }

    /// Returns the count of written bytes that are not yet sent, and their records' overhead so far.
    pub fn get_unsent_bytes(&self) -> usize {
        self.staged_bytes.len() + self.output.len()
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

    /// Returns a sealer for the next `plaintext_bytes`, which another thread may use. Exactly that many must be written
    /// to it and then sealed, and its output precedes all later output of `self`. `self` must have no unsent bytes.
    pub fn reserve_records(&mut self, plaintext_bytes: usize, mut output: Vec<u8>) -> Self {
        debug_assert_eq!(self.get_unsent_bytes(), 0);
        self.update_key_if_due();
        output.clear();
        output.append(&mut self.output);
        let end_sequence = self.key.sequence + plaintext_bytes.div_ceil(MAX_CONTENT_BYTES) as u64;
        let sequence = std::mem::replace(&mut self.key.sequence, end_sequence);
        let key = TrafficKey { key: self.key.key.clone(), iv: self.key.iv, sequence, end_sequence };
        Self { shared: None, key, max_records_per_key: self.max_records_per_key, staged_bytes: Vec::new(), output }
    }

    fn update_key_if_due(&mut self) {
        if let Some(shared) = &self.shared
            && (shared.is_update_requested.swap(false, Ordering::Relaxed)
                || self.key.sequence >= self.max_records_per_key)
        {
            self.key.seal_record(TYPE_HANDSHAKE, &KEY_UPDATE, &mut self.output);
            self.key = shared.lock_schedule().derive_send_key();
        }
    }

    fn seal_data(&mut self, content: &[u8]) {
        self.update_key_if_due();
        self.key.seal_record(TYPE_APPLICATION_DATA, content, &mut self.output);
    }
}

impl io::Write for RecordSealer {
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

/// Must be dropped after an error.
pub(crate) struct RecordOpener {
    shared: Arc<SharedKeys>,
    key: TrafficKey,
    incomplete_record: Vec<u8>,
}

impl RecordOpener {
    /// Decrypts the records that `input` completes and passes their data to `consume`. Only a record that spans
    /// inputs is copied.
    pub fn open_records(
        &mut self,
        mut input: &mut [u8],
        mut consume: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !input.is_empty() {
            if self.incomplete_record.is_empty() && get_record_bytes(input)? <= input.len() {
                let record;
                (record, input) = input.split_at_mut(get_record_bytes(input)?);
                consume(self.open_record(record)?)?;
                continue;
            }
            let missing_bytes = get_record_bytes(&self.incomplete_record)? - self.incomplete_record.len();
            let part;
            (part, input) = input.split_at_mut(missing_bytes.min(input.len()));
            self.incomplete_record.extend_from_slice(part);
            if self.incomplete_record.len() == get_record_bytes(&self.incomplete_record)? {
                let mut record = std::mem::take(&mut self.incomplete_record);
                consume(self.open_record(&mut record)?)?;
                record.clear();
                self.incomplete_record = record;
            }
        }
        Ok(())
    }

    /// Returns the record's application data. Nodes issue no session tickets, so the only valid handshake message is a
    /// key update.
    fn open_record<'a>(&mut self, record: &'a mut [u8]) -> io::Result<&'a [u8]> {
        match self.key.open_record(record).map_err(convert_tls_error)? {
            (TYPE_APPLICATION_DATA, data) => Ok(data),
            (TYPE_HANDSHAKE, message) if message == KEY_UPDATE || message == KEY_UPDATE_WITH_REQUEST => {
                self.shared.is_update_requested.fetch_or(message == KEY_UPDATE_WITH_REQUEST, Ordering::Relaxed);
                self.key = self.shared.lock_schedule().derive_receive_key();
                Ok(&[])
            }
            (TYPE_ALERT, [_, ALERT_CLOSE_NOTIFY]) => Err(io::ErrorKind::UnexpectedEof.into()),
            (TYPE_ALERT, [_, description]) => Err(convert_tls_error(Error::AlertReceived((*description).into()))),
            _ => Err(convert_tls_error(InvalidMessage::UnexpectedMessage("a record after the handshake"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls_stream::tests::connect_streams;

    #[tokio::test]
    async fn open_reserved_records_across_key_updates() {
        let (mut client, mut server) = connect_streams().await;
        client.sealer.limit_records_per_key(3);
        let lengths = [1, MAX_CONTENT_BYTES, MAX_CONTENT_BYTES + 1, 5 * MAX_CONTENT_BYTES, 100, 100_000, 7];
        let mut sealers =
            lengths.map(|length| (client.sealer.reserve_records(length, vec![9]), vec![length as u8; length]));
        for (sealer, plaintext) in sealers.iter_mut().rev() {
            plaintext.chunks(20_000).for_each(|chunk| sealer.write_plaintext(chunk));
            sealer.seal_staged_bytes();
        }
        client.sealer.write_plaintext(b"end");
        client.sealer.seal_staged_bytes();
        for (mut sealer, expected) in sealers.into_iter().chain([(client.sealer, b"end".into())]) {
            let mut received = Vec::new();
            server.opener.open_records(&mut sealer.output, |data| io::Write::write_all(&mut received, data)).unwrap();
            assert!(received == expected, "length={}", expected.len());
        }
    }

    #[tokio::test]
    #[should_panic(expected = "was not reserved")]
    async fn never_use_a_nonce_beyond_the_reservation() {
        let (mut client, _server) = connect_streams().await;
        client.sealer.reserve_records(1, Vec::new()).write_plaintext(&[0; 2 * MAX_CONTENT_BYTES]);
    }

    #[tokio::test]
    async fn refuse_oversized_content() {
        let (mut client, mut server) = connect_streams().await;
        for (content_bytes, is_valid) in [(MAX_CONTENT_BYTES, true), (MAX_CONTENT_BYTES + 1, false)] {
            let mut record = Vec::new();
            client.sealer.key.seal_record(TYPE_APPLICATION_DATA, &vec![1; content_bytes], &mut record);
            assert_eq!(server.opener.open_records(&mut record, |_| Ok(())).is_ok(), is_valid);
        }
    }
}
