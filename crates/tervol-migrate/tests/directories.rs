//! Runs the program on the directories of the released fixtures. The harness starts clusters on the results.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use tempfile::TempDir;
use tervol_storage::{ExportError, ExportRequest, export_replica};

const UNCHANGED_MESSAGE: &str = "The directory is unchanged";
const OLD_FIXTURES: [&str; 4] =
    ["stored-data-0.1.0", "used-cluster-0.1.0", "stored-data-ca7fcc2", "upgraded-cluster-ca7fcc2"];

struct NodeDirectory {
    root: TempDir,
    path: PathBuf,
}

impl NodeDirectory {
    fn extract(fixture_name: &str, node_name: &str) -> Self {
        let root = TempDir::new().unwrap();
        let archive_path = format!("../../verification/tervol-harness/tests/fixtures/{fixture_name}.tar.gz");
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--strip-components=1", "--file", &archive_path, "--directory"]).arg(root.path());
        assert!(tar.arg(format!("data/{node_name}")).status().unwrap().success());
        Self { path: root.path().join(node_name), root }
    }

    /// Returns the size and the modification time of each file.
    fn list_files(&self) -> BTreeMap<PathBuf, (u64, std::time::SystemTime)> {
        let entries = fs::read_dir(&self.path).unwrap().map(Result::unwrap);
        let describe_file = |metadata: fs::Metadata| (metadata.len(), metadata.modified().unwrap());
        entries.map(|entry| (entry.path(), describe_file(entry.metadata().unwrap()))).collect()
    }

    fn convert(&self) -> Result<String, String> {
        let output = build_command(&self.path).output().unwrap();
        match output.status.code() {
            Some(0) => Ok(String::from_utf8(output.stdout).unwrap()),
            Some(1) => Err(String::from_utf8(output.stderr).unwrap()),
            _ => panic!("output={output:?}"),
        }
    }

    #[track_caller]
    fn assert_unchanged(&self, expected: Result<&str, &str>) {
        let files = self.list_files();
        match (self.convert(), expected) {
            (Ok(actual), Ok(expected)) | (Err(actual), Err(expected)) if actual.contains(expected) => {}
            (actual, _) => panic!("path={:?}: expected {expected:?}, got {actual:?}", self.path),
        }
        assert_eq!(self.list_files(), files);
    }

    /// Returns a hash of the controller's state, or of the first 32 MiB and the position of each of the server's volumes.
    fn hash_content(&self) -> blake3::Hash {
        if self.path.join("controller.redb").exists() {
            let state = tervol_controller::runtime::read_surviving_state(&self.path);
            return blake3::hash(&tokio::runtime::Runtime::new().unwrap().block_on(state).unwrap());
        }
        let image_path = self.root.path().join("image");
        let export_volume = |volume_name: &str| {
            let request = ExportRequest { volume_name, replica_id: None, snapshot: None, should_salvage: false };
            let result = export_replica(&self.path, request, &image_path, |_, _| ());
            // A process that another test's thread is spawning keeps the export's lock until its `exec`.
            let directory = File::open(&self.path).unwrap();
            directory.lock().and_then(|()| directory.unlock()).unwrap();
            result
        };
        let Err(ExportError::UnknownVolume { available_names, .. }) = export_volume("") else { panic!() };
        assert!(!available_names.is_empty());
        let mut hasher = blake3::Hasher::new();
        for name in available_names {
            hasher.update(format!("{name} {:?}", export_volume(&name).unwrap()).as_bytes());
            hasher.update_reader(std::io::Read::take(File::open(&image_path).unwrap(), 32 << 20)).unwrap();
            fs::remove_file(&image_path).unwrap();
        }
        hasher.finalize()
    }

    fn hash_converted_content(fixture_name: &str, node_name: &str) -> blake3::Hash {
        let directory = Self::extract(fixture_name, node_name);
        directory.convert().unwrap();
        directory.hash_content()
    }

    fn flip_bit(&self, file_name: &str, offset: u64) {
        let (file, mut byte) = (File::options().read(true).write(true).open(self.path.join(file_name)).unwrap(), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }

    /// Does nothing unless this process is root, which alone can convert the files of another user.
    fn transfer_to_unprivileged_user(&self) {
        const OWNER_ID: u32 = 65_534;
        if rustix::process::geteuid().is_root() {
            fs::set_permissions(self.root.path(), fs::Permissions::from_mode(0o755)).unwrap();
            for path in self.list_files().into_keys().chain([self.path.clone()]) {
                std::os::unix::fs::chown(path, Some(OWNER_ID), Some(OWNER_ID)).unwrap();
            }
        }
    }

    fn find_file(&self, predicate: impl Fn(&str) -> bool) -> String {
        let names = self.list_files().into_keys().map(|path| path.file_name().unwrap().to_str().unwrap().to_owned());
        names.into_iter().find(|name| predicate(name)).unwrap()
    }
}

fn build_command(directory: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tervol-migrate"));
    command.arg("--directory").arg(directory);
    command
}

#[test]
fn convert_each_old_directory_once() {
    let old_nodes = OLD_FIXTURES.into_iter().flat_map(|name| [(name, "controller-1"), (name, "server-1")]);
    let converting_nodes = ["server-1", "server-2"].map(|name| ("converting-cluster-0.3.1", name));
    let unfinalized_nodes = ["stored-data-0.3.0", "converting-cluster-0.3.1"].map(|name| (name, "controller-1"));
    for (fixture_name, node_name) in old_nodes.chain(converting_nodes).chain(unfinalized_nodes) {
        let directory = NodeDirectory::extract(fixture_name, node_name);
        let expected = NodeDirectory::hash_converted_content(fixture_name, node_name);
        let report = directory.convert().unwrap();
        assert!(report.starts_with("Converted") && report.lines().count() == 1, "{fixture_name}: {report}");
        assert_eq!(directory.hash_content(), expected, "{fixture_name}/{node_name}");
        directory.assert_unchanged(Ok(UNCHANGED_MESSAGE));
    }
}

#[test]
fn change_no_directory_of_the_current_format() {
    NodeDirectory::extract("stored-data-0.3.1", "controller-1").assert_unchanged(Ok(UNCHANGED_MESSAGE));
    for fixture_name in ["stored-data-0.3.0", "stored-data-0.3.1"] {
        for node_name in ["server-1", "gateway-1"] {
            NodeDirectory::extract(fixture_name, node_name).assert_unchanged(Ok(UNCHANGED_MESSAGE));
        }
    }
}

/// The storage crate crashes a shard at every disk operation. This covers the whole program, with one kill after another.
#[test]
fn continue_after_kills() {
    for (fixture_name, node_name) in [
        ("used-cluster-0.1.0", "controller-1"),
        ("stored-data-0.1.0", "server-1"),
        ("stored-data-ca7fcc2", "server-1"),
        ("converting-cluster-0.3.1", "server-2"),
    ] {
        let directory = NodeDirectory::extract(fixture_name, node_name);
        let expected = NodeDirectory::hash_converted_content(fixture_name, node_name);
        for delay in std::iter::successors(Some(Duration::from_millis(2)), |delay| Some(delay.mul_f64(1.5))) {
            let mut command = build_command(&directory.path);
            let mut process = command.env("TMPDIR", directory.root.path()).stdout(Stdio::null()).spawn().unwrap();
            std::thread::sleep(delay);
            process.kill().unwrap();
            let exit_code = process.wait().unwrap().code();
            if let Some(exit_code) = exit_code {
                assert_eq!(exit_code, 0);
                break;
            }
        }
        assert_eq!(directory.hash_content(), expected, "{fixture_name}/{node_name}");
        directory.assert_unchanged(Ok(UNCHANGED_MESSAGE));
    }
}

#[test]
fn refuse_directory_of_running_node() {
    let server = NodeDirectory::extract("stored-data-0.1.0", "server-1");
    let _directory_lock = tervol_storage::DataDirectory::lock(&server.path, false).unwrap();
    server.assert_unchanged(Err("is locked by another process"));

    let controller = NodeDirectory::extract("stored-data-0.1.0", "controller-1");
    let database = File::open(controller.path.join("controller.redb")).unwrap();
    database.lock().unwrap();
    controller.assert_unchanged(Err("already open"));
}

/// The earlier shards are intact.
#[test]
fn change_no_shard_if_a_later_one_is_damaged() {
    let directory = NodeDirectory::extract("stored-data-ca7fcc2", "server-1");
    let index_name = directory.find_file(|name| name.starts_with("shard-2.") && name.contains(".index."));
    directory.flip_bit(&index_name, 30);
    directory.assert_unchanged(Err("damaged index log"));
    directory.flip_bit(&index_name, 30);
    ["shard-3.manifest.0", "shard-3.manifest.1"].into_iter().for_each(|name| directory.flip_bit(name, 30));
    directory.assert_unchanged(Err("no manifest copy is intact"));
}

#[test]
fn convert_server_with_damaged_index_on_request() {
    let directory = NodeDirectory::extract("stored-data-ca7fcc2", "server-1");
    directory.flip_bit(&directory.find_file(|name| name.starts_with("shard-2.") && name.contains(".index.")), 30);
    directory.assert_unchanged(Err("--record-damage"));
    assert!(build_command(&directory.path).arg("--record-damage").output().unwrap().status.success());
    let request = ExportRequest { volume_name: "", replica_id: None, snapshot: None, should_salvage: false };
    let result = export_replica(&directory.path, request, &directory.root.path().join("image"), |_, _| ());
    assert!(matches!(result, Err(ExportError::UnknownVolume { .. })), "result={result:?}");
}

#[test]
fn refuse_controller_with_damaged_snapshot() {
    let directory = NodeDirectory::extract("stored-data-ca7fcc2", "controller-1");
    directory.flip_bit("controller.snapshot", 1000);
    let snapshot_path = directory.path.join("controller.snapshot");
    directory.assert_unchanged(Err(&format!("path={snapshot_path:?} fails its checksum")));
}

#[test]
fn leave_only_the_region_of_a_damaged_block_to_the_server() {
    let directory = NodeDirectory::extract("stored-data-0.1.0", "server-1");
    let files = directory.list_files().into_iter().filter(|(path, _)| path.to_string_lossy().ends_with(".data.0"));
    let (path, _) = files.max_by_key(|(path, _)| path.metadata().unwrap().blocks()).unwrap();
    let data_name = path.file_name().unwrap().to_str().unwrap();
    directory.flip_bit(data_name, 0);
    assert!(directory.convert().unwrap().contains("has region_count=1 left"));
    directory.flip_bit(data_name, 0);
    assert_eq!(directory.convert().unwrap().lines().count(), 1);
    assert_eq!(directory.hash_content(), NodeDirectory::hash_converted_content("stored-data-0.1.0", "server-1"));
}

#[test]
fn refuse_paths_that_are_no_data_directory() {
    let NodeDirectory { root, path } = NodeDirectory::extract("stored-data-0.1.0", "server-1");
    let missing_path = path.join("missing");
    assert_eq!(build_command(&missing_path).output().unwrap().status.code(), Some(1));
    assert!(!missing_path.exists());
    NodeDirectory { path: root.path().into(), root }.assert_unchanged(Err("Pass the data_directory of one node"));
}

#[test]
fn create_files_as_the_owner_of_the_existing_ones() {
    let directory = NodeDirectory::extract("stored-data-0.1.0", "server-1");
    directory.transfer_to_unprivileged_user();
    let old_files = directory.list_files();
    directory.convert().unwrap();
    let new_paths = Vec::from_iter(directory.list_files().into_keys().filter(|path| !old_files.contains_key(path)));
    let expected_id = directory.path.metadata().unwrap().uid();
    assert!(!new_paths.is_empty() && new_paths.iter().all(|path| path.metadata().unwrap().uid() == expected_id));
}

#[test]
fn refuse_directory_in_which_the_owner_cannot_create_files() {
    let directory = NodeDirectory::extract("stored-data-ca7fcc2", "server-1");
    directory.transfer_to_unprivileged_user();
    fs::set_permissions(&directory.path, fs::Permissions::from_mode(0o555)).unwrap();
    directory.assert_unchanged(Err("cannot create files"));
    fs::set_permissions(&directory.path, fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn deny_other_users_access_to_the_copy_of_a_controller() {
    let directory = NodeDirectory::extract("stored-data-ca7fcc2", "controller-1");
    let temporary_root = TempDir::new().unwrap();
    // The program blocks while it copies this FIFO.
    let snapshot_path = directory.path.join("controller.snapshot");
    fs::remove_file(&snapshot_path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &snapshot_path, rustix::fs::Mode::RWXU).unwrap();
    let mut process = build_command(&directory.path).env("TMPDIR", temporary_root.path()).spawn().unwrap();
    let _writer = File::options().write(true).open(&snapshot_path).unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    let copies = fs::read_dir(temporary_root.path()).unwrap();
    let modes = Vec::from_iter(copies.map(|entry| entry.unwrap().metadata().unwrap().mode() & 0o777));
    assert_eq!(modes, [0o700]);
}
