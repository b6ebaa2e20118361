//! The traffic keys of a TLS 1.3 connection. Each nonce is used once, and a key seals at most its cipher's limit of records.
//!
//! rustls derives all keys, through its interface for kernel TLS.

use std::io;

use aws_lc_rs::aead::{self, AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::cipher::{Iv, Nonce, make_tls13_aad};
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets};

pub(super) const HEADER_BYTES: usize = 5;
/// The encrypted content type and the tag.
pub(super) const TRAILER_BYTES: usize = 1 + 16;

/// The sequence number of a key's next record, and the key.
pub(super) type TrafficSecret = (u64, ConnectionTrafficSecrets);

pub(super) fn convert_tls_error(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

/// Derives the keys that follow a `KeyUpdate` message.
pub(super) trait KeySchedule: Send + Sync {
    fn derive_sealing_secret(&mut self) -> Result<TrafficSecret, Error>;
    fn derive_opening_secret(&mut self) -> Result<TrafficSecret, Error>;
}

impl<Data: Send + Sync> KeySchedule for KernelConnection<Data> {
    fn derive_sealing_secret(&mut self) -> Result<TrafficSecret, Error> {
        self.update_tx_secret()
    }

    fn derive_opening_secret(&mut self) -> Result<TrafficSecret, Error> {
        self.update_rx_secret()
    }
}

struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secret): TrafficSecret) -> Self {
        let (algorithm, key, iv) = match secret {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            _ => unreachable!("nodes offer only AES-GCM"),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("the key has the cipher's length");
        Self { key: LessSafeKey::new(key), iv, sequence }
    }

    fn take_nonce(&mut self) -> aead::Nonce {
        let nonce = Nonce::new(&self.iv, self.sequence);
        self.sequence = self.sequence.checked_add(1).expect("no connection carries 2^64 records");
        aead::Nonce::assume_unique_for_key(nonce.0)
    }
}

pub(super) struct SessionKeys {
    schedule: Box<dyn KeySchedule>,
    sealing_key: TrafficKey,
    opening_key: TrafficKey,
    /// Per sealing key, including its final `KeyUpdate`.
    pub max_record_count: u64,
}

impl SessionKeys {
    /// `connection` is the result of `dangerous_into_kernel_connection`.
    pub fn from_connection<Data: Send + Sync + 'static>(
        connection: Result<(ExtractedSecrets, KernelConnection<Data>), Error>,
    ) -> io::Result<Self> {
        let (secrets, connection) = connection.map_err(convert_tls_error)?;
        let suite = connection.negotiated_cipher_suite().tls13().expect("nodes offer only TLS 1.3");
        Ok(Self::new(Box::new(connection), secrets, suite.common.confidentiality_limit))
    }

    pub fn new(schedule: Box<dyn KeySchedule>, secrets: ExtractedSecrets, max_record_count: u64) -> Self {
        let (sealing_key, opening_key) = (TrafficKey::new(secrets.tx), TrafficKey::new(secrets.rx));
        Self { schedule, sealing_key, opening_key, max_record_count }
    }

    /// Returns whether the next record must be a `KeyUpdate`.
    pub fn is_sealing_key_exhausted(&self) -> bool {
        self.sealing_key.sequence + 1 >= self.max_record_count
    }

    pub fn update_sealing_key(&mut self) {
        self.sealing_key = TrafficKey::new(self.schedule.derive_sealing_secret().expect("TLS 1.3 has key updates"));
    }

    pub fn update_opening_key(&mut self) {
        self.opening_key = TrafficKey::new(self.schedule.derive_opening_secret().expect("TLS 1.3 has key updates"));
    }

    /// Overwrites `record`, which has the length of a header, `content` and a trailer.
    pub fn seal_record(&mut self, content_type: ContentType, content: &[u8], record: &mut [u8]) {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&make_tls13_aad(body.len()));
        let (ciphertext, trailer) = body.split_at_mut(content.len());
        let nonce = self.sealing_key.take_nonce();
        self.sealing_key
            .key
            .seal_out_of_place_scatter(nonce, Aad::from(header), content, ciphertext, &[content_type.into()], trailer)
            .expect("`record` has the length of its parts");
    }

    /// Decrypts the complete `record` in place. Returns its content, its content type and its padding.
    pub fn open_record<'a>(&mut self, record: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.opening_key.take_nonce();
        match self.opening_key.key.open_in_place(nonce, Aad::from(header), body) {
            Ok(plaintext) => Ok(plaintext),
            Err(_) => Err(convert_tls_error(Error::DecryptError)),
        }
    }
}
