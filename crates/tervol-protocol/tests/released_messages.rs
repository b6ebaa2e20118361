//! A connection of version 7 carries exactly the messages of release 0.3.1.
//!
//! The code of commit 5d5b333d has written `messages-v7.txt`. Each line is a message in JSON, and its frame in hexadecimal.
//! Never change a frame. After renaming a field or a variant, rename it in the JSON too.

use serde_json::Value;
use tervol_protocol::wire::{decode_message, encode_message, run_with_version};
use tervol_protocol::{ClusterVersion, FollowerMessage, Message, QuotaDelay};

const VERSION: ClusterVersion = ClusterVersion(7);
const ADVICE: &str = "docs/development/messages.md describes how to change a message";

fn load_samples() -> Vec<(&'static str, Vec<u8>)> {
    let parse_line = |line: &'static str| {
        let (json, digits) = line.rsplit_once(' ').unwrap();
        let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
        (json, (0..digits.len()).step_by(2).map(parse_byte).collect())
    };
    include_str!("messages-v7.txt").lines().map(parse_line).collect()
}

/// A field of a later version is `null` in the JSON of `VERSION`.
fn remove_null_fields(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|_, field| !field.is_null());
            fields.values_mut().for_each(remove_null_fields);
        }
        Value::Array(items) => items.iter_mut().for_each(remove_null_fields),
        _ => {}
    }
}

#[test]
fn keep_bytes_and_meaning_of_each_sample() {
    for (json, frame) in load_samples() {
        let Ok((message, [])) = decode_message::<Message>(&frame, VERSION) else {
            panic!("cannot decode the frame of message={json}: {ADVICE}");
        };
        let mut actual = run_with_version(VERSION, || serde_json::to_value(&message)).unwrap();
        let mut expected = serde_json::from_str(json).unwrap();
        [&mut actual, &mut expected].into_iter().for_each(remove_null_fields);
        assert_eq!(actual, expected, "{ADVICE}");
        assert_eq!(encode_message(&message, VERSION, Vec::new()).unwrap(), frame, "message={json}: {ADVICE}");
    }
}

/// Finds each enum at any depth by the decoder's errors, so that no list of types can be incomplete.
#[test]
fn accept_only_variants_that_have_a_sample() {
    use postcard::Error::{DeserializeUnexpectedEnd, SerdeDeCustom};
    const MAX_INDEX: u8 = 127;
    let samples = load_samples();
    let mut enum_count = 0;
    for (json, frame) in &samples {
        for offset in 0..frame.len() {
            let append_byte = |byte| [&frame[..offset], &[byte]].concat();
            let find_error = |byte| decode_message::<Message>(&append_byte(byte), VERSION).err();
            // A variant index is the only varint whose value the decoder refuses at once.
            if find_error(0x80) != Some(DeserializeUnexpectedEnd) || find_error(MAX_INDEX) != Some(SerdeDeCustom) {
                continue;
            }
            enum_count += 1;
            for index in (0..MAX_INDEX).filter(|index| find_error(*index) != Some(SerdeDeCustom)) {
                let prefix = append_byte(index);
                assert!(
                    samples.iter().any(|(_, other_frame)| other_frame.starts_with(&prefix)),
                    "release 0.3.1 cannot decode variant_index={index} at offset={offset} of message={json}: {ADVICE}"
                );
            }
        }
    }
    assert!(enum_count > 2 * samples.len(), "enum_count={enum_count}");
}

#[test]
fn report_a_quota_delay_as_an_empty_range_until_version_8() {
    for (oldest_sequence, sequence) in [(Some(5), 5), (None, u64::MAX)] {
        let delay = QuotaDelay { oldest_sequence };
        let messages = [VERSION, ClusterVersion::V8].map(|version| delay.create_message(version));
        let empty_range = FollowerMessage::BaseChunkWritten { sequences: sequence..sequence, is_cpu_saturated: false };
        assert_eq!(messages, [empty_range, FollowerMessage::QuotaDelay(delay)]);
        assert_eq!(messages.map(|message| message.find_quota_delay()), [Some(delay); 2]);
    }
    assert_eq!(FollowerMessage::BaseChunkWritten { sequences: 5..6, is_cpu_saturated: false }.find_quota_delay(), None);
}
