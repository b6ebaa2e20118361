//! The key file, and the envelope of every object: `MAGIC`, version, key ID, salt, AES-256-GCM of one zstd frame, tag.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use base64::prelude::{BASE64_STANDARD, Engine};

const MAGIC: &[u8; 4] = b"TVBK";
/// The version of every object that releases before 0.4.0 may read.
pub(crate) const BASE_VERSION: u8 = 1;
/// The version of the catalogs of a repository in format 2. Earlier releases name it in their refusal.
pub(crate) const PARTITIONED_VERSION: u8 = 2;
const PREFIX_SIZE: usize = 13;
const HEADER_SIZE: usize = PREFIX_SIZE + 32;
const COMPRESSION_LEVEL: i32 = 1;
const MAX_KEY_FILE_BYTES: u64 = 64 << 10;
/// Of an object's content.
pub(crate) const MAX_CONTENT_SIZE: usize = 32 << 20;

pub struct Key {
    encryption_key: [u8; 32],
    hash_key: [u8; 32],
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum EnvelopeError {
    #[error("it was encrypted with another key")]
    WrongKey,
    #[error("it has format_version={0}, but this program reads only up to {PARTITIONED_VERSION}")]
    UnsupportedVersion(u8),
    #[error("it fails authentication")]
    Damaged,
}

/// An earlier release reports an unsupported version only if the authentication fails, and otherwise damage.
fn build_aad(version: u8, name: &str) -> Aad<String> {
    Aad::from(if version == BASE_VERSION { name.to_owned() } else { format!("{version} {name}") })
}

impl Key {
    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self {
            encryption_key: blake3::derive_key("tervol backup 1 encryption", &secret),
            hash_key: blake3::derive_key("tervol backup 1 hash", &secret),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read_key = || {
            let mut bytes = Vec::new();
            File::open(path)?.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes)?;
            Self::parse_file(&bytes)
        };
        read_key().with_context(|| format!("cannot read key_file={}", path.display()))
    }

    /// Durably writes a random key to the new file `path`, which only its owner can read.
    pub fn create_file(path: &Path) -> Result<()> {
        let write_key = || {
            let directory = std::path::absolute(path)?.with_file_name(".");
            let mut file = tempfile::NamedTempFile::new_in(&directory)?;
            writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
            anyhow::Ok(File::open(directory)?.sync_all()?)
        };
        write_key().with_context(|| format!("cannot create key_file={}", path.display()))
    }

    /// A password is refused, because whoever reads the bucket could guess it offline.
    pub(crate) fn parse_file(bytes: &[u8]) -> Result<Self> {
        let (text, _, is_binary) = encoding_rs::UTF_8.decode(bytes);
        let lines = text.split(['\r', '\n']).filter(|line| !line.trim_start().starts_with('#'));
        let digits: String = lines.flat_map(str::split_whitespace).collect();
        let secret = match is_binary {
            true => Some(bytes.to_vec()),
            false => hex::decode(&digits).ok().or_else(|| BASE64_STANDARD.decode(&digits).ok()),
        };
        secret.and_then(|secret| secret.try_into().ok()).map(Self::from_secret).context(
            "expected 32 random bytes, as 64 hexadecimal digits, in Base64 or raw; a password is not accepted. \
             `tervol backup init` creates the key of a new repository if the file does not exist",
        )
    }

    pub(crate) fn compute_hash(&self, input: &[u8]) -> u128 {
        u128::from_le_bytes(*blake3::keyed_hash(&self.hash_key, input).as_bytes().first_chunk().expect("32 bytes"))
    }

    fn build_prefix(&self, version: u8) -> Vec<u8> {
        [&MAGIC[..], &[version], &self.compute_hash(b"key ID").to_le_bytes()[..8]].concat()
    }

    /// Each salt is random and gives a key for one object, so the nonce can be constant.
    fn derive_cipher(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, blake3::keyed_hash(&self.encryption_key, salt).as_bytes());
        (LessSafeKey::new(key.expect("a hash has 256 bits")), Nonce::assume_unique_for_key([0; 12]))
    }

    /// The result can be opened only under the same `name`.
    pub(crate) fn seal_object(&self, name: &str, content: &[u8]) -> Result<Vec<u8>> {
        self.seal_object_as(BASE_VERSION, name, content)
    }

    pub(crate) fn seal_object_as(&self, version: u8, name: &str, content: &[u8]) -> Result<Vec<u8>> {
        anyhow::ensure!(
            content.len() <= MAX_CONTENT_SIZE,
            "content_bytes={} exceeds {MAX_CONTENT_SIZE}",
            content.len()
        );
        let salt: [u8; HEADER_SIZE - PREFIX_SIZE] = rand::random();
        let capacity = HEADER_SIZE + zstd::zstd_safe::compress_bound(content.len()) + MAX_TAG_LEN;
        let mut cursor = std::io::Cursor::new(Vec::with_capacity(capacity));
        cursor.write_all(&[&self.build_prefix(version)[..], &salt].concat())?;
        zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?.compress_to_buffer(content, &mut cursor)?;
        let mut object = cursor.into_inner();
        let (cipher, nonce) = self.derive_cipher(&salt);
        let tag = cipher.seal_in_place_separate_tag(nonce, build_aad(version, name), &mut object[HEADER_SIZE..])?;
        object.extend(tag.as_ref());
        Ok(object)
    }

    pub(crate) fn open_object(&self, name: &str, mut object: Vec<u8>) -> Result<Vec<u8>, EnvelopeError> {
        let (header, ciphertext) = object.split_at_mut_checked(HEADER_SIZE).ok_or(EnvelopeError::Damaged)?;
        let (prefix, salt) = header.split_at(PREFIX_SIZE);
        let version = if prefix[MAGIC.len()] == PARTITIONED_VERSION { PARTITIONED_VERSION } else { BASE_VERSION };
        let has_own_prefix = prefix == self.build_prefix(version);
        let (cipher, nonce) = self.derive_cipher(salt);
        match (cipher.open_in_place(nonce, build_aad(version, name), ciphertext), prefix.strip_prefix(MAGIC)) {
            (Ok(frame), _) if has_own_prefix => {
                let size = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().unwrap_or(0);
                zstd::bulk::decompress(frame, MAX_CONTENT_SIZE.min(size as usize)).map_err(|_| EnvelopeError::Damaged)
            }
            (Err(_), Some(&[BASE_VERSION | PARTITIONED_VERSION, ..])) if !has_own_prefix => {
                Err(EnvelopeError::WrongKey)
            }
            (Err(_), Some(&[version, ..])) if !has_own_prefix => Err(EnvelopeError::UnsupportedVersion(version)),
            _ => Err(EnvelopeError::Damaged),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_key_files_as_editors_and_tools_save_them() {
        let secret = [0xab; 32];
        let digits = hex::encode(secret);
        let texts = [
            format!("{digits}\n"),
            format!("\u{feff} {} \r\n\r\n", digits.to_uppercase()),
            format!("# production\r{}\r{}", &digits[..32], &digits[32..]),
            BASE64_STANDARD.encode(secret) + "\n",
        ];
        let utf16 = format!("\u{feff}{digits}\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in texts.map(String::into_bytes).into_iter().chain([utf16, secret.to_vec()]) {
            assert_eq!(Key::parse_file(&bytes).unwrap().hash_key, Key::from_secret(secret).hash_key);
        }
        for text in ["", "a password of exactly 32 bytes.\n", &digits[2..], &digits.repeat(2)] {
            assert!(Key::parse_file(text.as_bytes()).is_err(), "text={text:?}");
        }
    }

    #[test]
    fn distinguish_damage_from_a_wrong_key() {
        let key = Key::from_secret([1; 32]);
        let object = key.seal_object("name", b"content").unwrap();
        assert_eq!(key.open_object("name", object.clone()).unwrap(), b"content");
        assert_eq!(key.open_object("other", object.clone()), Err(EnvelopeError::Damaged));
        assert_eq!(Key::from_secret([2; 32]).open_object("name", object.clone()), Err(EnvelopeError::WrongKey));
        for index in 0..object.len() {
            let mut damaged = object.clone();
            damaged[index] ^= 1;
            assert_eq!(key.open_object("name", damaged), Err(EnvelopeError::Damaged));
            assert_eq!(key.open_object("name", object[..index].to_vec()), Err(EnvelopeError::Damaged));
        }
    }
}
