//! The store and the export on a real directory.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tervol_protocol::*;
use tervol_storage::*;

use crate::model::*;

const SIZE_BYTES: u64 = 64 << 20;
const LEARNER: ReplicaId = ReplicaId(8);

fn create_records() -> Vec<Arc<Record>> {
    let create_writes = (1..199).map(|lsn| create_write(lsn, lsn * 13 % 2000..lsn * 13 % 2000 + lsn % 20 + 1));
    let snapshot = create_record(199, RecordBody::CreateSnapshot { id: SnapshotId(4) });
    create_writes.chain([snapshot, create_trim(200, 100..700), create_write(201, 300..302)]).collect()
}

/// Opens the store and drives it until `body` resolves.
async fn run_store(mut disk: FileDisk, body: impl AsyncFnOnce(Store, Recovery)) {
    let (queue, start_time) = (DiskQueue::new(), Instant::now());
    let open = Store::open(queue.clone(), StoreOptions::new_tiny(), DiskId(1), BootId(1));
    let (store, recovery) = disk.run_until(&queue, open).await.unwrap();
    let advance_clock = async {
        while start_time.elapsed() < Duration::from_secs(120) {
            store.start_due_work(Timestamp(start_time.elapsed()));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let run_all = async {
        tokio::select! {
            () = body(store.clone(), recovery) => {}
            () = advance_clock => panic!("timeout"),
            error = store.run() => panic!("{error}"),
        }
    };
    disk.run_until(&queue, run_all).await;
}

#[tokio::test]
async fn keep_backlog_frames_in_a_file_without_a_name() {
    let directory = tempfile::tempdir().unwrap();
    run_store(FileDisk::open(directory.path()).unwrap(), async |store, _| {
        let frame = store.write_backlog_frame(create_records()).await.unwrap();
        assert_eq!(store.read_backlog_frame(frame).await, Some(create_records()));
        assert!(!directory.path().join(FileName::Backlog.to_string()).exists());
    })
    .await;
}

/// Applies all records but the last.
async fn write_records(disk: FileDisk) {
    run_store(disk, async |store, _| {
        let state = VolumeState { size_bytes: SIZE_BYTES, ..create_state() };
        store.create_replica(REPLICA, create_header(1), state.clone(), Coverage::new_complete());
        let header = ReplicaHeader { volume_name: "learner".into(), ..create_header(1) };
        store.create_replica(LEARNER, header, state, Coverage::default());
        for record in create_records() {
            store.apply_through(REPLICA, Lsn(record.position.lsn.0 - 1));
            let ticket = store.append(REPLICA, record);
            while store.get_durable_ticket() < ticket {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
    })
    .await;
}

fn create_request(volume_name: &str, snapshot: Option<SnapshotId>) -> ExportRequest<'_> {
    ExportRequest { volume_name, replica_id: None, snapshot, should_salvage: false }
}

/// Pool threads of a dropped `FileDisk` hold the directory lock until their requests end.
fn wait_for_unlock(directory: &Path) {
    std::fs::File::open(directory).unwrap().lock().unwrap();
}

#[tokio::test]
async fn recover_with_io_uring_and_with_the_thread_pool() {
    for open_disk in [FileDisk::open, FileDisk::open_without_io_uring] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("nested/data");
        write_records(open_disk(&path).unwrap()).await;
        wait_for_unlock(&path);
        run_store(open_disk(&path).unwrap(), async |store, recovery| {
            assert!(matches!(open_disk(&path), Err(StoreError::DirectoryLocked { .. })));
            assert_eq!((recovery.boot_generation, recovery.replicas[0].header.is_suspect), (2, false));
            store.apply_through(REPLICA, Lsn(201));
            store.checkpoint(REPLICA).await;
            let content = Content::from_records(&create_records());
            for blocks in (0..2400).step_by(200).map(|block| block..block + 200) {
                assert!(store.read_blocks(REPLICA, blocks.clone()).await.unwrap() == content.head.read_blocks(blocks));
            }
            store.delete_replica(REPLICA);
            while std::fs::read_dir(&path).unwrap().count() > 3 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        })
        .await;
    }
}

#[tokio::test]
async fn export_a_sparse_image_with_the_logged_tail() {
    let directory = tempfile::tempdir().unwrap();
    let (path, output) = (directory.path().join("data"), directory.path().join("image"));
    write_records(FileDisk::open(&path).unwrap()).await;
    wait_for_unlock(&path);
    let read_files = || {
        let paths = std::fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect::<std::collections::BTreeMap<_, _>>()
    };
    let (original_files, mut progress) = (read_files(), (0, 0));

    let summary =
        export_replica(&path, create_request("volume", None), &output, |count, total| progress = (count, total))
            .unwrap();
    let expected = Content::from_records(&create_records()).head.read_blocks(0..SIZE_BYTES / BLOCK_BYTES);
    assert!(std::fs::read(&output).unwrap() == expected.data && read_files() == original_files);
    assert_eq!((summary.position.lsn, progress), (Lsn(201), (8, 8)));
    assert!(output.metadata().unwrap().blocks() * 512 < SIZE_BYTES / 4);

    let export_volume = |volume_name| export_replica(&path, create_request(volume_name, None), &output, |_, _| ());
    assert!(matches!(export_volume("volume"), Err(ExportError::Output { .. })));
    std::fs::remove_file(&output).unwrap();
    export_replica(&path, create_request("volume", Some(SnapshotId(4))), &output, |_, _| ()).unwrap();
    let expected = Content::from_records(&create_records()[..199]).head.read_blocks(0..SIZE_BYTES / BLOCK_BYTES);
    assert!(std::fs::read(&output).unwrap() == expected.data);
    std::fs::remove_file(&output).unwrap();
    let result = export_replica(&path, create_request("volume", Some(SnapshotId(5))), &output, |_, _| ());
    assert_eq!(result.unwrap_err().to_string(), "no snapshot has snapshot_id=5; available_ids=[4]");
    assert!(matches!(export_volume("learner"), Err(ExportError::Incomplete { .. })));
    assert!(matches!(export_volume("other"), Err(ExportError::UnknownVolume { .. })));
    run_store(FileDisk::open(&path).unwrap(), async |store, _| {
        store.checkpoint(REPLICA).await;
        let (file, offset) = store.locate_block(REPLICA, 78).await.unwrap();
        let data_file = std::fs::File::options().write(true).open(path.join(file.to_string())).unwrap();
        data_file.write_all_at(b"damage", offset).unwrap();
    })
    .await;
    wait_for_unlock(&path);
    assert!(matches!(export_volume("volume"), Err(ExportError::Read(ReadError::Damaged { .. }))));
    assert!(!output.exists());

    let request = ExportRequest { should_salvage: true, ..create_request("volume", None) };
    let summary = export_replica(&path, request, &output, |_, _| ()).unwrap();
    assert_eq!(summary.damaged_byte_ranges, vec![78 * BLOCK_BYTES..79 * BLOCK_BYTES]);
    let mut expected =
        Content::from_records(&create_records()).head.read_blocks(0..SIZE_BYTES / BLOCK_BYTES).data.to_vec();
    expected[78 * BLOCK_SIZE..79 * BLOCK_SIZE].fill(0);
    assert!(std::fs::read(&output).unwrap() == expected);
}

/// Each of the first three records has a checkpoint, and the fourth is only in the WAL. The second frame is damaged.
#[tokio::test]
async fn salvage_a_quarantined_replica_after_further_boots() {
    let directory = tempfile::tempdir().unwrap();
    let (path, output) = (directory.path().join("data"), directory.path().join("image"));
    let mut records: Vec<_> = (1..=4).map(|lsn| create_write(lsn, lsn * 300..lsn * 300 + 3)).collect();
    run_store(FileDisk::open(&path).unwrap(), async |store, _| {
        let state = VolumeState { size_bytes: 2000 * BLOCK_BYTES, ..create_state() };
        store.create_replica(REPLICA, create_header(1), state, Coverage::new_complete());
        for record in &records {
            let ticket = store.append(REPLICA, record.clone());
            while store.get_durable_ticket() < ticket {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            store.apply_through(REPLICA, record.position.lsn);
            if record.position.lsn < Lsn(4) {
                store.checkpoint(REPLICA).await;
            }
        }
    })
    .await;
    let index_path = path.join(FileName::Index { replica_id: REPLICA, generation: 0 }.to_string());
    std::fs::File::options().write(true).open(index_path).unwrap().write_all_at(b"damage", 4096).unwrap();
    for _ in 0..2 {
        wait_for_unlock(&path);
        run_store(FileDisk::open(&path).unwrap(), async |store, _| store.checkpoint(REPLICA).await).await;
    }
    wait_for_unlock(&path);
    let request = create_request("volume", None);
    assert!(matches!(export_replica(&path, request, &output, |_, _| ()), Err(ExportError::Incomplete { .. })));
    let summary = export_replica(&path, ExportRequest { should_salvage: true, ..request }, &output, |_, _| ()).unwrap();
    records.remove(1);
    assert!(!summary.is_complete && summary.is_suspect);
    assert!(std::fs::read(&output).unwrap() == Content::from_records(&records).head.read_blocks(0..2000).data);
}

/// Like a file with a damaged inode, a directory can be neither opened for writing nor unlinked.
#[tokio::test]
async fn keep_two_manifest_copies_if_one_cannot_be_opened() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    write_records(FileDisk::open(path).unwrap()).await;
    for name in ["manifest.1", "manifest.0"] {
        wait_for_unlock(path);
        std::fs::remove_file(path.join(name)).unwrap();
        std::fs::create_dir(path.join(name)).unwrap();
        run_store(FileDisk::open(path).unwrap(), async |store, recovery| {
            assert!(!recovery.replicas[0].header.is_suspect);
            store.apply_through(REPLICA, Lsn(201));
            store.checkpoint(REPLICA).await;
            let expected = Content::from_records(&create_records()).head.read_blocks(0..400);
            assert!(store.read_blocks(REPLICA, 0..400).await.unwrap() == expected);
        })
        .await;
    }
}

/// Once the file is back, the replica is intact, because nothing has confirmed its quarantine.
#[tokio::test]
async fn start_although_one_replica_file_cannot_be_opened() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    write_records(FileDisk::open(path).unwrap()).await;
    wait_for_unlock(path);
    run_store(FileDisk::open(path).unwrap(), async |store, _| store.checkpoint(REPLICA).await).await;
    wait_for_unlock(path);
    // The store does not run, so no checkpoint changes the set of files.
    let open_store = async || {
        let (mut disk, queue) = (FileDisk::open(path).unwrap(), DiskQueue::new());
        let open = Store::open(queue.clone(), StoreOptions::new_tiny(), DiskId(1), BootId(1));
        disk.run_until(&queue, open).await.unwrap().1
    };
    // A start removes an earlier generation of the index, which the replica does not need.
    open_store().await;
    wait_for_unlock(path);
    let mut files: Vec<_> = std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| file.file_name().unwrap().to_string_lossy().starts_with("replica."));
    assert!(files.len() >= 2, "files={files:?}");
    let original = path.join("original");
    for file in files {
        std::fs::rename(&file, &original).unwrap();
        std::fs::create_dir(&file).unwrap();
        let recovery = open_store().await;
        assert_eq!(
            recovery.provisional_quarantine.map(|quarantine| quarantine.replica_ids),
            Some(vec![REPLICA]),
            "file={file:?}"
        );
        assert!(recovery.replicas[0].is_quarantined);
        wait_for_unlock(path);
        std::fs::remove_dir(&file).unwrap();
        std::fs::rename(&original, &file).unwrap();
    }
    run_store(FileDisk::open(path).unwrap(), async |store, recovery| {
        assert!(recovery.provisional_quarantine.is_none() && !recovery.replicas[0].header.is_suspect);
        store.apply_through(REPLICA, Lsn(201));
        let expected = Content::from_records(&create_records()).head.read_blocks(0..400);
        assert!(store.read_blocks(REPLICA, 0..400).await.unwrap() == expected);
    })
    .await;
}

#[tokio::test]
async fn export_one_of_two_replicas_only_by_its_id() {
    let directory = tempfile::tempdir().unwrap();
    let (path, output) = (directory.path().join("data"), directory.path().join("image"));
    let other_id = ReplicaId(REPLICA.0 + 100);
    write_records(FileDisk::open(&path).unwrap()).await;
    wait_for_unlock(&path);
    run_store(FileDisk::open(&path).unwrap(), async |store, _| {
        let state = VolumeState { size_bytes: SIZE_BYTES, ..create_state() };
        store.create_replica(other_id, create_header(1), state, Coverage::new_complete());
        store.checkpoint(other_id).await;
    })
    .await;
    wait_for_unlock(&path);
    let export_by_id = |replica_id| {
        export_replica(&path, ExportRequest { replica_id, ..create_request("volume", None) }, &output, |_, _| ())
    };
    assert!(matches!(export_by_id(None), Err(ExportError::AmbiguousReplica { .. })));
    assert!(matches!(export_by_id(Some(LEARNER)), Err(ExportError::UnknownReplica { .. })));
    assert_eq!(export_by_id(Some(other_id)).unwrap().position.lsn, Lsn(0));
}

#[tokio::test]
async fn export_head_of_unfinished_import_only_with_salvage() {
    let directory = tempfile::tempdir().unwrap();
    let (path, output) = (directory.path().join("data"), directory.path().join("image"));
    write_records(FileDisk::open(&path).unwrap()).await;
    wait_for_unlock(&path);
    run_store(FileDisk::open(&path).unwrap(), async |store, _| {
        let ticket = store.write_header(REPLICA, ReplicaHeader { has_unfinished_import: true, ..create_header(1) });
        while store.get_durable_ticket() < ticket {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    })
    .await;
    wait_for_unlock(&path);
    let request = create_request("volume", None);
    let export_image = |request| export_replica(&path, request, &output, |_, _| ());
    assert!(matches!(export_image(request), Err(ExportError::UnfinishedImport { .. })));
    assert!(export_image(ExportRequest { should_salvage: true, ..request }).unwrap().has_unfinished_import);
    std::fs::remove_file(&output).unwrap();
    assert!(!export_image(create_request("volume", Some(SnapshotId(4)))).unwrap().has_unfinished_import);
}

#[tokio::test]
async fn export_head_of_suspect_replica_only_with_salvage() {
    let directory = tempfile::tempdir().unwrap();
    let (path, output) = (directory.path().join("data"), directory.path().join("image"));
    write_records(FileDisk::open(&path).unwrap()).await;
    wait_for_unlock(&path);
    run_store(FileDisk::open(&path).unwrap(), async |store, _| {
        store.write_header(REPLICA, ReplicaHeader { is_suspect: true, ..create_header(1) });
        store.checkpoint(REPLICA).await;
    })
    .await;
    wait_for_unlock(&path);
    let request = create_request("volume", None);
    let export_image = |request| export_replica(&path, request, &output, |_, _| ());
    assert!(matches!(export_image(request), Err(ExportError::Suspect { .. })));
    assert!(export_image(ExportRequest { should_salvage: true, ..request }).unwrap().is_suspect);
    std::fs::remove_file(&output).unwrap();
    export_image(create_request("volume", Some(SnapshotId(4)))).unwrap();
}
