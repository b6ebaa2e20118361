//! Converts the controller directories of the released fixtures.

use std::process::Command as Process;
use std::sync::Arc;

use tempfile::TempDir;
use tervol_protocol::encoding::encode_tagged;
use tervol_protocol::{ClusterVersion, TimelineId};

use super::replay::ReplayedState;
use super::*;
use crate::Command;
use crate::runtime::format::{Batch, encode_state};
use crate::runtime::read_surviving_state;

const FIXTURE_NAMES: [&str; 3] = ["stored-data-0.1.0", "used-cluster-0.1.0", "stored-data-ca7fcc2"];

fn extract_directory(fixture_name: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    let archive_path = format!("../../verification/tervol-harness/tests/fixtures/{fixture_name}.tar.gz");
    let mut tar = Process::new("tar");
    tar.args(["--extract", "--strip-components=2", "--file", &archive_path, "--directory"]).arg(directory.path());
    assert!(tar.arg("data/controller-1").status().unwrap().success());
    directory
}

async fn load_history(fixture_name: &str) -> StoredHistory {
    let directory = extract_directory(fixture_name);
    let database = Database::open(directory.path()).unwrap();
    upgrade_containers(directory.path(), &database).await.unwrap();
    StoredHistory::load(directory.path(), &database).unwrap()
}

fn decode_snapshot(history: &StoredHistory) -> ReplayedState {
    let snapshot = history.snapshot.as_ref();
    snapshot.map(|snapshot| ReplayedState::decode_snapshot(&snapshot.snapshot).unwrap()).unwrap_or_default()
}

fn apply_batches(state: ReplayedState, batches: &[Arc<Batch>]) -> ReplayedState {
    batches.iter().fold(state, |state, batch| state.apply_batch(batch).unwrap())
}

fn encode_legacy_state(state: &ReplayedState) -> Vec<u8> {
    let ReplayedState::Legacy(state) = state else { panic!("the state is converted") };
    state.encode_snapshot()
}

/// The first entry of an upgraded leader of release 0.3.x.
fn build_first_batch() -> Arc<Batch> {
    Batch::Commands(vec![Command::StartTimeline { timeline_id: TimelineId(7) }]).into()
}

#[tokio::test]
async fn reach_equal_states_from_different_snapshot_indexes() {
    for fixture_name in FIXTURE_NAMES.into_iter().chain(["upgraded-cluster-ca7fcc2"]) {
        let history = load_history(fixture_name).await;
        let (expected, batches) = (replay_history(&history).unwrap(), history.list_batches().unwrap());
        assert!(expected.get_volumes().len() > 1, "fixture_name={fixture_name}");
        let mut state = decode_snapshot(&history);
        for index in 0..batches.len() {
            state = apply_batches(state, &batches[index..=index]);
            let decoded = ReplayedState::decode_snapshot(&encode_legacy_state(&state)).unwrap();
            let actual = apply_batches(decoded, &batches[index + 1..]).into_current();
            assert!(actual == expected, "fixture_name={fixture_name} index={index}");
        }
    }
}

#[tokio::test]
async fn refuse_legacy_entry_after_conversion() {
    let batches = load_history(FIXTURE_NAMES[0]).await.list_batches().unwrap();
    let state = apply_batches(ReplayedState::default(), &[build_first_batch()]);
    assert!(state.apply_batch(&batches[0]).unwrap_err().to_string().contains("a legacy log entry follows"));
}

/// The hashes are of `read_surviving_state` in a build of commit ca7fcc2.
#[tokio::test]
async fn replay_legacy_entries_like_their_release() {
    let expected_hashes = [
        "19f4d06a95218a83a12dc2d6d035f7c7ebd5822117385b4f2abdab2d0f443959",
        "95e2661ec20e479ebfe81cc9179552519fd8887bcdfa0cca669a427c77062ae7",
        "b1b98f854ff8b898958d5f36bfdfd65a1bcfbc4c89bfe926f146ba44e689df17",
    ];
    for (fixture_name, expected_hash) in FIXTURE_NAMES.into_iter().zip(expected_hashes) {
        let history = load_history(fixture_name).await;
        let state = apply_batches(decode_snapshot(&history), &history.list_batches().unwrap());
        assert_eq!(blake3::hash(&encode_legacy_state(&state)).to_string(), expected_hash);
    }
}

/// A hash covers the state after each entry, and is that of the state machine of commit 7eea42ae or 5d5b333d.
#[tokio::test]
async fn replay_tagged_entries_like_their_release() {
    for (fixture_name, expected_hash) in [
        ("stored-data-0.3.0", "c271cea0609b6604bb8c406fda0873f082cc7c691c38e09550f2edad473bb5a0"),
        ("stored-data-0.3.1", "fe7600022c8a07cc4879620fdefe4679c07b75d47c9dd682fb33de401ec1a03b"),
    ] {
        let history = load_history(fixture_name).await;
        let (mut state, mut hasher) = (decode_snapshot(&history).into_current(), blake3::Hasher::new());
        let entries =
            history.log_store.list_entries(snapshot_file::get_next_index(history.snapshot.as_ref().unwrap())..);
        let payloads = entries.into_iter().map(|entry| entry.payload);
        for payload in payloads.chain([openraft::EntryPayload::Normal(build_first_batch())]) {
            if let openraft::EntryPayload::Normal(batch) = payload {
                batch.apply_to(&mut state).unwrap();
            }
            hasher.update(&encode_tagged(&state));
        }
        assert_eq!(hasher.finalize().to_string(), expected_hash, "fixture_name={fixture_name}");
    }
}

#[test]
fn convert_snapshot_of_running_controller_recovery() {
    let json = r#"[{"Recover":{"StartWithTimelineChecks":{"cluster_id":1,"generation":2,"server_count":3}}}]"#;
    let state = ReplayedState::default().apply_batch(&Batch::Legacy(json.into())).unwrap();
    let bytes = encode_legacy_state(&state);
    assert_eq!((bytes[0], &ReplayedState::decode_snapshot(&bytes).unwrap()), (6, &state));
    assert_eq!(state.into_current().find_required_server_count(), Some(3));
}

/// The hashes are those of release 0.3.1, whose entries may follow the converted state.
#[tokio::test]
async fn match_golden_hashes_of_converted_states() {
    let mut text = String::new();
    for fixture_name in FIXTURE_NAMES {
        let mut state = replay_history(&load_history(fixture_name).await).unwrap();
        build_first_batch().apply_to(&mut state).unwrap();
        text += &format!("{fixture_name} {}\n", blake3::hash(&encode_state(&state)));
    }
    assert_eq!(text, include_str!("../../../tests/converted_states.txt"), "the conversion or the encoding has changed");
}

#[tokio::test]
async fn refuse_each_unfinalized_directory_until_its_conversion() {
    for fixture_name in FIXTURE_NAMES.into_iter().chain(["stored-data-0.3.0", "converting-cluster-0.3.1"]) {
        let directory = extract_directory(fixture_name);
        let error = read_surviving_state(directory.path()).await.unwrap_err().to_string();
        assert!(error.contains("`tervol-migrate --directory"), "fixture_name={fixture_name}: {error}");
        assert!(convert_directory(directory.path()).await.unwrap());
        let (copy, database) = open_copy(directory.path()).unwrap();
        let state = StoredHistory::load(copy.path(), &database).unwrap().replay_state().unwrap();
        let previous = replay_history(&load_history(fixture_name).await).unwrap();
        assert_eq!(state.get_cluster_version(), ClusterVersion::CORRECTED_TRANSITIONS);
        assert!(state.contains_position(previous.get_position()));
        assert!(state.get_volumes().keys().eq(previous.get_volumes().keys()));
    }
}
