//! Sends authentic records with arbitrary types and contents to a record layer, damages their stream, and compares the delivered
//! bytes with a model.

use rustls::crypto::cipher::{AeadKey, Iv};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets};

use super::keys::{KeySchedule, SessionKeys, TrafficSecret};
use super::record::{KEY_UPDATE, MAX_CONTENT_BYTES, REQUESTING_KEY_UPDATE, RecordLayer};

/// Both directions have the same series of keys, which differ in their IVs.
#[derive(Default)]
struct CountingSchedule {
    sealing_index: u64,
    opening_index: u64,
}

fn build_secret(index: u64) -> TrafficSecret {
    let mut iv = [0; 12];
    iv[..4].copy_from_slice(&(index as u32).to_le_bytes());
    (0, ConnectionTrafficSecrets::Aes256Gcm { key: AeadKey::from([7; 32]), iv: Iv::new(iv) })
}

impl KeySchedule for CountingSchedule {
    fn derive_sealing_secret(&mut self) -> Result<TrafficSecret, Error> {
        self.sealing_index += 1;
        Ok(build_secret(self.sealing_index))
    }

    fn derive_opening_secret(&mut self) -> Result<TrafficSecret, Error> {
        self.opening_index += 1;
        Ok(build_secret(self.opening_index))
    }
}

fn create_layer() -> RecordLayer {
    let secrets = ExtractedSecrets { tx: build_secret(0), rx: build_secret(0) };
    RecordLayer::new(SessionKeys::new(Box::<CountingSchedule>::default(), secrets, 3))
}

/// Returns the delivered bytes, and whether `stream` was free of errors.
fn receive_stream(receiver: &mut RecordLayer, mut stream: Vec<u8>, chunk_bytes: usize) -> (Vec<u8>, bool) {
    let mut received = Vec::new();
    let is_valid = stream
        .chunks_mut(chunk_bytes)
        .all(|chunk| receiver.open_records(chunk, |data| std::io::Write::write_all(&mut received, data)).is_ok());
    (received, is_valid)
}

/// `input` starts with the size of the received chunks and a position to damage. Each record then has a selector, a length and that
/// many bytes.
pub fn check_input(input: &[u8]) {
    let [chunk_bytes, damage_high, damage_low, records @ ..] = input else { return };
    let (mut records, chunk_bytes) = (records, usize::from(*chunk_bytes) + 1);
    let mut sender = create_layer();
    let mut expected = Vec::new();
    let mut is_valid = true;
    // The length of the stream and of `expected` after each record.
    let mut boundaries = vec![(0, 0)];
    while let [selector, length, remainder @ ..] = records {
        let content;
        (content, records) = remainder.split_at(remainder.len().min((*length).into()));
        let plaintext = match selector % 8 {
            0 => content.to_vec(),
            1 => [KEY_UPDATE, &[22]].concat(),
            2 => [REQUESTING_KEY_UPDATE, &[22, 0, 0]].concat(),
            3 if boundaries.len() < 8 => [&vec![1; MAX_CONTENT_BYTES - 250][..], content, &[23]].concat(),
            _ => [content, &[23], &vec![0; usize::from(selector / 8)]].concat(),
        };
        let Some((last_byte, body)) = plaintext.split_last() else { continue };
        sender.seal_record(ContentType::from(*last_byte), body);
        let padding_bytes = plaintext.iter().rev().take_while(|byte| **byte == 0).count();
        match &plaintext[..plaintext.len() - padding_bytes] {
            _ if !is_valid || plaintext.len() > MAX_CONTENT_BYTES + 1 => is_valid = false,
            [data @ .., 23] => expected.extend_from_slice(data),
            [24, 0, 0, 1, 0 | 1, 22] => sender.keys.update_sealing_key(),
            _ => is_valid = false,
        }
        boundaries.push((sender.output.get_bytes().len(), expected.len()));
    }
    let stream = sender.output.get_bytes().to_vec();
    let mut receiver = create_layer();
    assert_eq!(receive_stream(&mut receiver, stream.clone(), chunk_bytes), (expected.clone(), is_valid));

    // The reply crosses requested key updates, and those at the limit of records.
    for part in input.chunks(chunk_bytes).take(8) {
        receiver.write_plaintext(part);
        receiver.seal_staged_bytes();
        let reply = std::mem::take(&mut receiver.output).get_bytes().to_vec();
        assert_eq!(receive_stream(&mut sender, reply, chunk_bytes), (part.to_vec(), true));
    }

    if !stream.is_empty() {
        let mut stream = stream;
        let index = usize::from(u16::from_be_bytes([*damage_high, *damage_low])) % stream.len();
        stream[index] ^= 1 << (chunk_bytes % 8);
        let (_, intact_bytes) = boundaries.iter().rfind(|(end, _)| *end <= index).expect("the first boundary is 0");
        assert_eq!(receive_stream(&mut create_layer(), stream, chunk_bytes).0, expected[..*intact_bytes]);
    }
    assert!(receive_stream(&mut create_layer(), input.to_vec(), chunk_bytes).0.is_empty());
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    #[test]
    fn deliver_exactly_the_data_before_the_first_invalid_record() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let mut input = vec![0; random.random_range(0..2000)];
            random.fill_bytes(&mut input);
            super::check_input(&input);
        }
    }
}
