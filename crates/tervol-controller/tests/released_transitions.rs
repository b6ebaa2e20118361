//! A command that a release can write keeps its effect, or controllers of two releases would diverge.
//!
//! The state machine of commit 7eea42ae has written `transitions-0.3.0.zst`, from the core tests, the simulator's scenarios and random
//! volume updates. That of 5d5b333d has written `transitions-0.3.1.zst`, from the core tests at cluster version 7. Never regenerate them.

use tervol_controller::{ClusterState, Command};
use tervol_protocol::encoding::{decode_tagged_exact, encode_tagged};

/// Splits off a field that follows its length, which is a little-endian `u32`.
fn split_field<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
    bytes.split_off(..length as usize)
}

/// Each history has a state, and then pairs of a command and the first bytes of the next state's hash.
fn count_checked_commands(compressed_archive: &[u8]) -> usize {
    let archive = zstd::decode_all(compressed_archive).unwrap();
    let (mut histories, mut command_count) = (archive.as_slice(), 0);
    while let Some(mut history) = split_field(&mut histories) {
        let mut state: ClusterState = decode_tagged_exact(split_field(&mut history).unwrap()).unwrap();
        while let Some(command) = split_field(&mut history) {
            let command: Command = decode_tagged_exact(command).unwrap();
            state.apply(&command);
            let expected = split_field(&mut history).unwrap();
            let is_equal = blake3::hash(&encode_tagged(&state)).as_bytes().starts_with(expected);
            assert!(is_equal, "command={command:?} at command_count={command_count} has another effect");
            command_count += 1;
        }
    }
    command_count
}

#[test]
fn apply_commands_like_release_0_3_0() {
    assert_eq!(count_checked_commands(include_bytes!("transitions-0.3.0.zst")), 5121);
}

#[test]
fn apply_commands_like_release_0_3_1() {
    assert_eq!(count_checked_commands(include_bytes!("transitions-0.3.1.zst")), 14_749);
}
