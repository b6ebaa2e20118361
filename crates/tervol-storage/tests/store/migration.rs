//! Opens the server directories of the released fixtures, with a crash at every disk operation of their conversion.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::LocalPool;
use futures::future::LocalBoxFuture;
use futures::task::LocalSpawnExt;
use rand::prelude::*;
use tervol_protocol::*;
use tervol_storage::*;

use crate::conversion::count_crc_only_versions;
use crate::corruption::{read_page, write_page};
use crate::driver::{Driver, Output};
use crate::fuzz_target::{METADATA_MAGICS, WAL_MAGICS, check_edited_image, find_frames};
use crate::model::create_record;

const FIXTURE_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../verification/tervol-harness/tests/fixtures");
const ARCHIVE_NAMES: [&str; 4] =
    ["stored-data-0.1.0", "used-cluster-0.1.0", "stored-data-ca7fcc2", "upgraded-cluster-ca7fcc2"];
const CURRENT_VERSION: u8 = 6;
/// Covers the first checkpoints, and those that follow their table merges.
const CONVERSION_DURATION: Duration = Duration::from_secs(70);

struct Fixture {
    /// One per shard of each server.
    disks: Vec<MemoryDisk>,
    expectation: serde_json::Value,
}

fn load_fixture(archive_name: &str) -> Fixture {
    let directory = tempfile::tempdir().unwrap();
    let archive_path = format!("{FIXTURE_DIRECTORY}/{archive_name}.tar.gz");
    assert!(Command::new("tar").args(["-xf", &archive_path, "-C"]).arg(directory.path()).status().unwrap().success());
    let paths = (1..).map(|number| directory.path().join(format!("data/server-{number}")));
    Fixture {
        disks: paths.take_while(|path| path.exists()).flat_map(|path| load_shards(&path)).collect(),
        expectation: serde_json::from_slice(&fs::read(directory.path().join("expected.json")).unwrap()).unwrap(),
    }
}

fn load_shards(server_directory: &Path) -> Vec<MemoryDisk> {
    let mut disks = BTreeMap::<String, MemoryDisk>::new();
    for entry in fs::read_dir(server_directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        let (shard, name) = name.strip_prefix("shard-").and_then(|name| name.split_once('.')).unwrap_or(("0", &name));
        let Some(file) = FileName::parse(name) else { continue };
        let disk = disks.entry(shard.to_owned()).or_default();
        disk.execute(DiskRequest { id: 0, operation: DiskOperation::Open { file, should_create: true } });
        disk.execute(DiskRequest { id: 0, operation: DiskOperation::SyncDirectory });
        for (index, page) in fs::read(entry.path()).unwrap().chunks(PAGE_SIZE).enumerate() {
            if file.get_replica_id().is_none() || page != [0; PAGE_SIZE] {
                write_page(disk, file, (index * PAGE_SIZE) as u64, page);
            }
        }
    }
    disks.into_values().collect()
}

fn open_driver(disk: MemoryDisk) -> Driver {
    Driver::open_with_decoders(disk, 1, StoreOptions::default(), FrameDecoders::ALL_RELEASES).unwrap()
}

#[derive(Clone, Copy)]
enum Converter {
    Server,
    Offline,
    OfflineWithDamage,
}

/// Returns the running store, and the task that converts it.
async fn start_converter(
    converter: Converter,
    queue: DiskQueue,
) -> Result<(Store, LocalBoxFuture<'static, ()>), StoreError> {
    if !matches!(converter, Converter::Server) {
        let records_damage = matches!(converter, Converter::OfflineWithDamage);
        let conversion = PendingConversion::load(queue, StoreOptions::default(), records_damage).await.unwrap();
        let store = conversion.expect("the shard has an earlier format").start_boot(BootId(0)).await?;
        return Ok((store.clone(), store.convert_shard().map(drop).boxed_local()));
    }
    let (store, recovery) =
        Store::open_with_decoders(queue, StoreOptions::default(), DiskId(0), BootId(0), FrameDecoders::ALL_RELEASES)
            .await?;
    let converter = store.clone();
    let convert_checksums = async move {
        for replica in recovery.replicas {
            while converter.clone().convert_next_region(replica.replica_id).await.unwrap().is_some() {}
        }
        // The indexes and the WAL are converted by periodic tasks.
        std::future::pending().await
    };
    Ok((store, convert_checksums.boxed_local()))
}

fn run_conversion(
    disk: &mut MemoryDisk,
    visit_change: impl FnMut(&MemoryDisk, &DiskOperation),
) -> Result<(), StoreError> {
    run_converter(Converter::Server, disk, visit_change)
}

/// Opens a store on `disk` and runs it, one disk operation at a time. Calls `visit_change` before each operation that
/// changes what a crash can leave.
fn run_converter(
    converter: Converter,
    disk: &mut MemoryDisk,
    mut visit_change: impl FnMut(&MemoryDisk, &DiskOperation),
) -> Result<(), StoreError> {
    let (queue, mut pool, output) = (DiskQueue::new(), LocalPool::new(), Output::default());
    let open = start_converter(converter, queue.clone());
    let (spawner, sender) = (pool.spawner(), output.clone());
    spawner.spawn_local(async move { drop(sender.replace(Some(open.await))) }).unwrap();
    let mut execute_requests = || loop {
        pool.run_until_stalled();
        let Some(request) = queue.poll_request() else { break };
        match request.operation {
            DiskOperation::Open { should_create: false, .. }
            | DiskOperation::Read { .. }
            | DiskOperation::FindData { .. }
            | DiskOperation::FindEnd { .. }
            | DiskOperation::List
            | DiskOperation::GetSpace { .. }
            | DiskOperation::Compute(_) => {}
            _ => visit_change(disk, &request.operation),
        }
        queue.complete(disk.execute(request));
    };
    execute_requests();
    let (store, conversion) = output.take().unwrap()?;
    let run = store.run();
    spawner.spawn_local(async { panic!("fatal_error={}", run.await) }).unwrap();
    let mut completion = spawner.spawn_local_with_handle(conversion).unwrap();
    for milliseconds in (0..CONVERSION_DURATION.as_millis() as u64).step_by(10) {
        store.start_due_work(Timestamp(Duration::from_millis(milliseconds)));
        execute_requests();
        if (&mut completion).now_or_never().is_some() {
            return Ok(());
        }
    }
    assert!(matches!(converter, Converter::Server), "the offline conversion does not end");
    Ok(())
}

/// Returns the error of a start on `disk`, which must change nothing.
pub fn get_refusal_message(mut disk: MemoryDisk) -> String {
    let result = run_conversion(&mut disk, |_, operation| panic!("the start changes file={:?}", operation.get_file()));
    result.unwrap_err().to_string()
}

/// Returns the metadata and the log of each replica, and all its block versions after that log.
fn read_replicas(disk: MemoryDisk) -> Vec<(String, Vec<BlockVersions>)> {
    let mut driver = open_driver(disk);
    let replicas = driver.recovery.replicas.clone();
    let read_replica = |replica: StoredReplica| {
        let id = replica.replica_id;
        assert!(!replica.header.is_suspect, "replica_id={id} is suspect");
        driver.store.apply_through(id, Lsn(u64::MAX));
        assert!(driver.store.count_unconverted_regions(id) > 0 || count_crc_only_versions(&mut driver, id) == 0);
        let (mut versions, mut next_region) = (Vec::new(), 0);
        while let Some(region) = driver.store.find_allocated_region(id, next_region) {
            next_region = region + 1;
            let read = driver.store.read_versions(id, get_region_blocks(region..next_region), Lsn(1)..=Lsn(u64::MAX));
            versions.push(driver.resolve_future(read).unwrap());
        }
        let log: Vec<_> = replica.unapplied.iter().map(|record| record.position).collect();
        (format!("{:?} {log:?}", StoredReplica { unapplied: Vec::new(), ..replica }), versions)
    };
    replicas.into_iter().map(read_replica).collect()
}

fn check_crashes(converter: Converter, disks: impl IntoIterator<Item = MemoryDisk>) {
    let mut operation_count = 0;
    for mut disk in disks {
        let expected = read_replicas(disk.clone());
        let check_crash = |disk: &MemoryDisk, operation: &DiskOperation| {
            operation_count += 1;
            let mut killed_disk = disk.clone();
            if let DiskOperation::Write { file, offset, ref data, is_durable } = *operation {
                let operation = DiskOperation::Write { file, offset, data: data.clone(), is_durable };
                killed_disk.interrupt(DiskRequest { id: 0, operation });
            }
            let (mut flushed_disk, mut torn_disk) = (killed_disk.clone(), killed_disk.clone());
            flushed_disk.discard_unflushed_changes();
            torn_disk.crash(operation_count);
            for (crash_kind, disk) in [("killed", killed_disk), ("flushed", flushed_disk), ("torn", torn_disk)] {
                assert!(read_replicas(disk) == expected, "operation_count={operation_count} crash_kind={crash_kind}");
            }
        };
        run_converter(converter, &mut disk, check_crash).unwrap();
    }
    assert!(operation_count > 50, "operation_count={operation_count}");
}

#[test]
fn crash_at_every_operation_on_version_1() {
    check_crashes(Converter::Server, load_fixture("stored-data-0.1.0").disks);
}

#[test]
fn crash_at_every_operation_on_version_1_with_clones_and_rollbacks() {
    // Each check reads 100 MiB, so the servers get one thread each.
    let check_server =
        |index| check_crashes(Converter::Server, [load_fixture("used-cluster-0.1.0").disks.swap_remove(index)]);
    let server_count = load_fixture("used-cluster-0.1.0").disks.len();
    std::thread::scope(|scope| (0..server_count).for_each(|index| drop(scope.spawn(move || check_server(index)))));
}

#[test]
fn crash_at_every_operation_on_version_5() {
    check_crashes(Converter::Server, load_fixture("stored-data-ca7fcc2").disks);
}

/// The three servers have the same replicas, so the four shards of one suffice.
#[test]
fn crash_at_every_operation_on_version_5_with_frames_of_version_1() {
    check_crashes(Converter::Server, load_fixture("upgraded-cluster-ca7fcc2").disks.into_iter().take(4));
}

#[test]
fn crash_at_every_operation_of_offline_conversion_of_version_1() {
    check_crashes(Converter::Offline, load_fixture("stored-data-0.1.0").disks);
}

#[test]
fn crash_at_every_operation_of_offline_conversion_of_version_5() {
    check_crashes(Converter::Offline, load_fixture("upgraded-cluster-ca7fcc2").disks.into_iter().take(4));
}

/// A WAL write would also advance the position by which the controllers recognize an old disk.
#[test]
fn leave_no_old_checksum_or_frame_and_write_no_wal_batch_offline() {
    for mut disk in ARCHIVE_NAMES.into_iter().flat_map(|name| load_fixture(name).disks) {
        let expected = read_replicas(disk.clone());
        let check_change = |_: &MemoryDisk, operation: &DiskOperation| {
            assert!(!matches!(operation, DiskOperation::Write { file: FileName::Wal, .. }));
        };
        run_converter(Converter::Offline, &mut disk, check_change).unwrap();
        disk.discard_unflushed_changes();
        let options = StoreOptions { requires_converted_checksums: true, ..StoreOptions::default() };
        assert!(Driver::open_with_options(disk.clone(), 1, options).is_ok());
        for (file, offset) in list_old_frames(&mut disk) {
            assert_eq!(file, FileName::Wal);
            write_page(&mut disk, file, offset, &[0; PAGE_SIZE]);
        }
        let mut driver = open_driver(disk.clone());
        for StoredReplica { replica_id, state, .. } in driver.recovery.replicas.clone() {
            assert_eq!(
                (count_crc_only_versions(&mut driver, replica_id), state.checksum_phase),
                (0, ChecksumPhase::Migrated)
            );
        }
        assert!(read_replicas(disk) == expected);
    }
}

#[test]
fn refuse_shards_that_need_the_converter() {
    for archive_name in ARCHIVE_NAMES.into_iter().chain(["converting-cluster-0.3.1"]) {
        let options = StoreOptions { requires_converted_checksums: true, ..StoreOptions::default() };
        let find_error =
            |disk| Driver::open_with_options(disk, 1, options.clone()).err().map(|error| error.to_string());
        let errors: Vec<_> = load_fixture(archive_name).disks.into_iter().filter_map(find_error).collect();
        assert!(
            !errors.is_empty() && errors.iter().all(|error| error.contains("`tervol-migrate --directory")),
            "{errors:?}"
        );
    }
}

/// The converter skips the suspect replicas, but the server must find no frame that it refuses.
#[test]
fn open_shard_whose_wal_damage_the_converter_has_recorded() {
    for archive_name in ["stored-data-0.1.0", "stored-data-ca7fcc2"] {
        let mut disk = load_fixture(archive_name).disks.remove(0);
        let wal_frames = list_old_frames(&mut disk).into_iter().filter(|(file, _)| *file == FileName::Wal);
        wal_frames.step_by(2).for_each(|(file, offset)| write_page(&mut disk, file, offset, &[0; PAGE_SIZE]));
        run_converter(Converter::OfflineWithDamage, &mut disk, |_, _| ()).unwrap();
        let options = StoreOptions { requires_converted_checksums: true, ..StoreOptions::default() };
        let driver = Driver::open_with_options(disk, 1, options).unwrap();
        assert!(
            driver.recovery.replicas.iter().any(|replica| replica.header.is_suspect),
            "archive_name={archive_name}"
        );
    }
}

/// The digests are those of the guest that wrote the fixture. A retained rollback or deletion hides a volume's content in a
/// snapshot or under a longer name.
#[test]
fn read_each_saved_export_from_two_full_disks() {
    for Fixture { disks, expectation } in ARCHIVE_NAMES.into_iter().map(load_fixture) {
        let fill_disk = |mut disk: MemoryDisk| {
            disk.set_capacity(disk.get_used_bytes());
            disk
        };
        let mut drivers: Vec<_> = disks.into_iter().map(fill_disk).map(open_driver).collect();
        for (export_name, window) in expectation["exports"].as_object().unwrap() {
            let copy_count: usize = drivers.iter_mut().map(|driver| count_copies(driver, export_name, window)).sum();
            assert!(copy_count >= 2, "export_name={export_name} has copy_count={copy_count}");
        }
    }
}

fn count_copies(driver: &mut Driver, export_name: &str, window: &serde_json::Value) -> usize {
    let [first_block, block_count] = ["offset", "length"].map(|field| window[field].as_u64().unwrap() / BLOCK_BYTES);
    let mut replicas = driver.recovery.replicas.clone();
    replicas.retain(|replica| Some(replica.header.volume_name.get_base_name()) == export_name.split('@').next());
    replicas.retain(|replica| {
        let mut state = replica.state.clone();
        replica.unapplied.iter().for_each(|record| state.apply_record(record));
        driver.store.apply_through(replica.replica_id, Lsn(u64::MAX));
        state.catalog.iter_snapshots().map(|snapshot| Some(snapshot.id)).chain([None]).any(|snapshot| {
            let read =
                driver.store.read_blocks_at(replica.replica_id, snapshot, first_block..first_block + block_count);
            window["digest"] == blake3::hash(&driver.resolve_future(read).unwrap().data).to_string()
        })
    });
    replicas.len()
}

/// Returns the file and the offset of each WAL batch and each frame of an index log that an earlier release has written.
fn list_old_frames(disk: &mut MemoryDisk) -> Vec<(FileName, u64)> {
    let files = disk.list_files().into_iter().filter(|file| matches!(file, FileName::Wal | FileName::Index { .. }));
    let mut pages: Vec<_> =
        files.flat_map(|file| disk.list_pages(file).into_iter().map(move |offset| (file, offset))).collect();
    pages.retain(|&(file, offset)| {
        let page = read_page(disk, file, offset);
        (page.starts_with(b"TVWL") || page.starts_with(b"TVIX")) && page[4] < CURRENT_VERSION
    });
    pages
}

#[test]
fn need_no_old_wal_batch_or_index_log_after_the_conversion() {
    for mut disk in ARCHIVE_NAMES.into_iter().flat_map(|name| load_fixture(name).disks) {
        let expected = read_replicas(disk.clone());
        run_conversion(&mut disk, |_, _| ()).unwrap();
        for (file, offset) in list_old_frames(&mut disk) {
            assert_eq!(file, FileName::Wal);
            write_page(&mut disk, file, offset, &[0; PAGE_SIZE]);
        }
        assert!(read_replicas(disk) == expected);
    }
}

/// A barrier uses the hashes that the groups store, which an earlier release has started, and a table scan does not.
#[test]
fn convert_all_checksums_and_keep_the_stored_hashes_current() {
    for archive_name in ARCHIVE_NAMES {
        let mut old_version_count = 0;
        for mut disk in load_fixture(archive_name).disks {
            let mut old_driver = open_driver(disk.clone());
            run_conversion(&mut disk, |_, _| ()).unwrap();
            let options = StoreOptions { max_scanned_region_count: 0, ..StoreOptions::default() };
            let mut driver = Driver::open_with_options(disk, 1, options).unwrap();
            for StoredReplica { replica_id: id, applied, unapplied, .. } in driver.recovery.replicas.clone() {
                old_version_count += count_crc_only_versions(&mut old_driver, id);
                let lsn = applied.lsn.0 + unapplied.len() as u64 + 1;
                let ticket =
                    driver.store.append(id, create_record(lsn, RecordBody::SetChecksumPhase(ChecksumPhase::Converted)));
                driver.wait_for_ticket(ticket);
                driver.store.apply_through(id, Lsn(lsn));
                assert_eq!(
                    (driver.store.count_unconverted_regions(id), count_crc_only_versions(&mut driver, id)),
                    (0, 0)
                );
                let [barrier, table_scan] = [DigestScope::Barrier, DigestScope::TableScan]
                    .map(|scope| driver.resolve_future(driver.store.compute_digest(id, scope)).unwrap());
                assert_eq!(barrier, table_scan);
            }
        }
        assert!(old_version_count > 0, "archive_name={archive_name}");
    }
}

/// A directory of version 5 has such frames if an unreleased build has written it. They must not count as damage.
#[test]
fn refuse_frames_of_an_unreleased_version_without_a_write() {
    let mut original_disk = load_fixture("stored-data-0.1.0").disks.remove(0);
    for frames in list_old_frames(&mut original_disk).chunk_by(|left, right| left.0 == right.0) {
        let mut disk = original_disk.clone();
        for &(file, offset) in frames {
            // A CRC is linear, so the header checksum can be updated without the salt that it covers.
            let compute_unsalted = |page: &[u8]| compute_checksum(&[&page[..16], &[0; 32]].concat());
            let mut page = read_page(&mut disk, file, offset);
            let salt_term = u32::from_le_bytes(*page[16..].first_chunk().unwrap()) ^ compute_unsalted(&page);
            page[4] = 4;
            let header_checksum = salt_term ^ compute_unsalted(&page);
            page[16..20].copy_from_slice(&header_checksum.to_le_bytes());
            write_page(&mut disk, file, offset, &page);
        }
        let expected = format!("file={} has format_version=4, but this build supports only 1, 5 and 6", frames[0].0);
        assert_eq!(get_refusal_message(disk), expected);
    }
}

#[test]
fn survive_old_frames_with_valid_checksums_and_arbitrary_content() {
    crate::check_seeds(2, check_edited_old_frames);
}

/// One edit of this seed makes an index log claim that all slots are used.
#[test]
fn replay_the_wal_of_a_replica_without_free_slots() {
    check_edited_old_frames(126);
}

fn check_edited_old_frames(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let disks = load_fixture(["stored-data-0.1.0", "stored-data-ca7fcc2"][seed as usize % 2]).disks;
    let images: Vec<_> = disks.into_iter().map(find_frames).collect();
    let magics = [WAL_MAGICS, METADATA_MAGICS].concat();
    let check_input = |_| check_edited_image(images.choose(&mut rng)?, &magics, &rng.random::<[u8; 18]>());
    let recoveries: Vec<_> = (0..200).filter_map(check_input).collect();
    let has_suspect = |recovery: &&Recovery| recovery.replicas.iter().any(|replica| replica.header.is_suspect);
    let suspect_count = recoveries.iter().filter(has_suspect).count();
    assert!((1..recoveries.len()).contains(&suspect_count), "suspect_count={suspect_count}");
}
