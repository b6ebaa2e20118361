//! Migrates the controller directories of the released fixtures.

use std::process::Command as Process;
use std::sync::Arc;

use openraft::storage::RaftStateMachine;
use openraft::type_config::alias::EntryOf;
use openraft::{Entry, EntryPayload, LogId, RaftSnapshotBuilder};
use tempfile::TempDir;
use tervol_protocol::TimelineId;

use super::*;
use crate::runtime::SharedCore;
use crate::runtime::database::Database;
use crate::runtime::format::{Batch, TypeConfig, is_current_state};
use crate::runtime::log_store::LogStore;
use crate::runtime::snapshot_file::{Snapshot, SnapshotFile, get_next_index};
use crate::runtime::state_machine::StateMachine;
use crate::{ClusterState, Command, ControllerOptions};

const FIXTURE_NAMES: [&str; 3] = ["stored-data-0.1.0", "used-cluster-0.1.0", "stored-data-ca7fcc2"];

/// Returns the snapshot of a migrated directory, its later entries, and the first entry of an upgraded leader.
async fn load_history(fixture_name: &str) -> (Snapshot, Vec<EntryOf<TypeConfig>>) {
    let directory = TempDir::new().unwrap();
    let archive_path = format!("../../verification/tervol-harness/tests/fixtures/{fixture_name}.tar.gz");
    let mut tar = Process::new("tar");
    tar.args(["--extract", "--strip-components=2", "--file", &archive_path, "--directory"]).arg(directory.path());
    assert!(tar.arg("data/controller-1").status().unwrap().success());
    let database = Database::open(directory.path()).unwrap();
    migrate_directory(directory.path(), &database).await.unwrap();
    let snapshot = SnapshotFile::open(directory.path()).unwrap().1;
    let snapshot =
        snapshot.unwrap_or(Snapshot { meta: Default::default(), snapshot: ReplayedState::default().encode_snapshot() });
    let mut entries = LogStore::load(database).unwrap().list_entries(get_next_index(&snapshot)..);
    let LogId { leader_id, index } = entries.last().unwrap().log_id;
    let batch = Batch::Commands(vec![Command::StartTimeline { timeline_id: TimelineId(7) }]);
    entries.push(Entry { log_id: LogId::new(leader_id, index + 1), payload: EntryPayload::Normal(batch.into()) });
    (snapshot, entries)
}

struct TestMachine {
    directory: TempDir,
    shared: Arc<SharedCore>,
    machine: StateMachine,
}

impl TestMachine {
    fn open_directory(directory: TempDir) -> Self {
        let shared = Arc::new(SharedCore::new(ControllerOptions::default()));
        let machine = StateMachine::load(directory.path(), Some(1), shared.clone()).unwrap();
        Self { directory, shared, machine }
    }

    async fn from_snapshot(snapshot: &Snapshot) -> Self {
        let mut follower = Self::open_directory(TempDir::new().unwrap());
        follower.machine.install_snapshot(&snapshot.meta, snapshot.snapshot.clone()).await.unwrap();
        follower
    }

    async fn apply_entries(&mut self, entries: &[EntryOf<TypeConfig>]) -> std::io::Result<ClusterState> {
        self.machine.apply(futures::stream::iter(entries.iter().map(|entry| Ok((entry.clone(), None))))).await?;
        Ok(self.shared.lock().0.core.get_state().clone())
    }

    async fn build_snapshot(&mut self) -> Snapshot {
        self.machine.get_snapshot_builder().await.build_snapshot().await.unwrap()
    }
}

#[tokio::test]
async fn reach_equal_states_from_different_snapshot_indexes() {
    for fixture_name in FIXTURE_NAMES.into_iter().chain(["upgraded-cluster-ca7fcc2"]) {
        let (snapshot, entries) = load_history(fixture_name).await;
        let expected = TestMachine::from_snapshot(&snapshot).await.apply_entries(&entries).await.unwrap();
        assert!(expected.get_volumes().len() > 1, "fixture_name={fixture_name}");
        let mut leader = TestMachine::from_snapshot(&snapshot).await;
        for index in 0..entries.len() {
            let (applied, remaining) = (&entries[index..=index], &entries[index + 1..]);
            let state = leader.apply_entries(applied).await.unwrap();
            let snapshot = leader.build_snapshot().await;
            assert_eq!(is_current_state(&snapshot.snapshot), remaining.is_empty());
            let mut follower = TestMachine::from_snapshot(&snapshot).await;
            assert!(follower.apply_entries(&[]).await.unwrap() == state, "fixture_name={fixture_name} index={index}");
            assert!(
                follower.apply_entries(remaining).await.unwrap() == expected,
                "fixture_name={fixture_name} index={index}"
            );
            leader = TestMachine::open_directory(leader.directory);
        }
    }
}

#[tokio::test]
async fn refuse_legacy_entry_after_conversion() {
    let (snapshot, entries) = load_history(FIXTURE_NAMES[0]).await;
    let mut machine = TestMachine::from_snapshot(&snapshot).await;
    machine.apply_entries(&entries).await.unwrap();
    assert!(machine.apply_entries(&entries).await.unwrap_err().to_string().contains("a legacy log entry follows"));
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
        let (snapshot, entries) = load_history(fixture_name).await;
        let mut machine = TestMachine::from_snapshot(&snapshot).await;
        machine.apply_entries(&entries[..entries.len() - 1]).await.unwrap();
        assert_eq!(blake3::hash(&machine.build_snapshot().await.snapshot).to_string(), expected_hash);
    }
}

/// A hash covers the state after each entry, and is that of the state machine of commit 7eea42ae or 5d5b333d.
#[tokio::test]
async fn replay_tagged_entries_like_their_release() {
    for (fixture_name, expected_hash) in [
        ("stored-data-0.3.0", "c271cea0609b6604bb8c406fda0873f082cc7c691c38e09550f2edad473bb5a0"),
        ("stored-data-0.3.1", "fe7600022c8a07cc4879620fdefe4679c07b75d47c9dd682fb33de401ec1a03b"),
    ] {
        let (snapshot, entries) = load_history(fixture_name).await;
        let (mut machine, mut hasher) = (TestMachine::from_snapshot(&snapshot).await, blake3::Hasher::new());
        for entry in entries.chunks(1) {
            hasher.update(&tervol_protocol::encoding::encode_tagged(&machine.apply_entries(entry).await.unwrap()));
        }
        assert_eq!(hasher.finalize().to_string(), expected_hash, "fixture_name={fixture_name}");
    }
}

#[test]
fn convert_snapshot_of_running_controller_recovery() {
    let json = r#"[{"Recover":{"StartWithTimelineChecks":{"cluster_id":1,"generation":2,"server_count":3}}}]"#;
    let state = ReplayedState::default().apply_batch(&Batch::Legacy(json.into())).unwrap();
    let bytes = state.encode_snapshot();
    assert_eq!((bytes[0], &ReplayedState::decode_snapshot(&bytes).unwrap()), (6, &state));
    assert_eq!(state.into_current().find_required_server_count(), Some(3));
}

/// Controllers of two builds may convert the same log. Until the release, `TERVOL_UPDATE_GOLDEN=1` rewrites the hashes.
#[tokio::test]
async fn match_golden_hashes_of_converted_states() {
    const GOLDEN_PATH: &str = "tests/converted_states.txt";
    let mut text = String::new();
    for fixture_name in FIXTURE_NAMES {
        let (snapshot, entries) = load_history(fixture_name).await;
        let mut machine = TestMachine::from_snapshot(&snapshot).await;
        machine.apply_entries(&entries).await.unwrap();
        text += &format!("{fixture_name} {}\n", blake3::hash(&machine.build_snapshot().await.snapshot));
    }
    if std::env::var_os("TERVOL_UPDATE_GOLDEN").is_some() {
        std::fs::write(GOLDEN_PATH, &text).unwrap();
    }
    assert_eq!(text, std::fs::read_to_string(GOLDEN_PATH).unwrap(), "the conversion or the encoding has changed");
}
