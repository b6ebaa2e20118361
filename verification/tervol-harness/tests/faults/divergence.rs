//! A replica passes its own checksums and differs from the others.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tervol_harness::faults::{EventKind, FaultOptions};
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE, BlockVersions, BootId, DiskId, Lsn, Timestamp};
use tervol_storage::{DataDirectory, DiskQueue, FileDisk, Store, StoreOptions};

use crate::scenario::*;

/// Gives `block` other data and a matching checksum, in each replica of a stopped server.
async fn alter_block(data_directory: &Path, block: u64) -> Result<()> {
    let directory = DataDirectory::lock(data_directory, true)?;
    for shard in 0..directory.count_shards()? {
        let (mut disk, queue) = (FileDisk::open_shard(directory.clone(), shard), DiskQueue::new());
        let open = Store::open(queue.clone(), StoreOptions::default(), DiskId(1), BootId(1));
        let (store, recovery) = disk.run_until(&queue, open).await?;
        let alter_replicas = async {
            for replica in recovery.replicas {
                let versions =
                    store.read_versions(replica.replica_id, block..block + 1, Lsn(0)..=Lsn(u64::MAX)).await?;
                let versions =
                    BlockVersions::new(versions.runs, vec![0xA5; BLOCK_SIZE].into(), replica.state.lineage_id);
                store.merge_versions(replica.replica_id, versions).await?;
                store.checkpoint(replica.replica_id).await;
            }
            Ok(())
        };
        let start_time = Instant::now();
        let advance_clock = async {
            while start_time.elapsed() < TIMEOUT {
                store.start_due_work(Timestamp(start_time.elapsed()));
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        let run_store = async {
            tokio::select! {
                result = alter_replicas => result,
                () = advance_clock => bail!("shard={shard} was not altered within timeout={TIMEOUT:?}"),
                error = store.run() => bail!(error),
            }
        };
        disk.run_until(&queue, run_store).await?;
    }
    Ok(())
}

#[test]
fn show_and_resolve_divergence() -> Result<()> {
    check_divergence(FaultOptions::without_backlog())
}

#[test]
fn show_and_resolve_divergence_of_kept_member() -> Result<()> {
    check_divergence(FaultOptions::default())
}

/// The load continues throughout, in other regions.
fn check_divergence(options: FaultOptions) -> Result<()> {
    let absence_event = options.get_absence_event();
    let cluster = FaultOptions { server_count: 3, ..options };
    let scenario =
        Scenario::start(Setup { cluster, checked_bytes: 40 * MIB, loaded_bytes: Some(8 * MIB), ..Setup::default() })?;
    let wrong_server = &scenario.backups[0];
    // All members have applied the fill once they have answered.
    scenario.run_tervol(&["volume", "verify", VOLUME])?;
    scenario.kill_node(wrong_server)?;
    scenario.wait_for_event(0, absence_event, wrong_server)?;
    let wal_path = scenario.list_files(wrong_server, "wal")?.remove(0);
    tokio::runtime::Runtime::new()?.block_on(alter_block(wal_path.parent().unwrap(), 12 * MIB / BLOCK_BYTES))?;
    scenario.start_node(wrong_server)?;
    // A replay compares no blocks.
    if absence_event == EventKind::MemberAbsent {
        scenario.wait_for_health()?;
        assert!(scenario.run_tervol(&["volume", "verify", VOLUME]).is_err());
    }
    scenario.wait_for(|status| !status.held_ranges.is_empty())?;
    for arguments in [&["status"][..], &["volume", "show", VOLUME]] {
        let output = scenario.run_tervol(arguments)?;
        assert!(output.contains(&format!("byte_range={:?}", 12 * MIB..13 * MIB)), "{output}");
        assert!(output.contains(&format!("tervol volume resolve {VOLUME} --keep SERVER")), "{output}");
    }
    assert!(scenario.run_tervol(&["volume", "verify", VOLUME]).is_err());
    if absence_event == EventKind::Eviction {
        assert!(scenario.run_tervol(&["volume", "resolve", VOLUME, "--keep", wrong_server]).is_err());
    }
    scenario.run_tervol(&["volume", "resolve", VOLUME, "--keep", &scenario.get_primary()?])?;
    scenario.wait_for(|status| status.held_ranges.is_empty())?;
    scenario.finish()
}
