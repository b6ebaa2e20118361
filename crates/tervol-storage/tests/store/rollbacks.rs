//! What rollbacks leave behind: the versions of deleted branch points, and the gaps of the catalog.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use tervol_protocol::*;

use crate::crash_property::{Workload, verify_content};
use crate::driver::Driver;
use crate::model::*;
use crate::rebuild_property::{verify_clones_of_rebuilt_source, verify_interrupted_rebuilds};
use crate::scenarios::*;

const TARGET_ID: SnapshotId = SnapshotId(1);
const SIDE_ID: SnapshotId = SnapshotId(2);
const CLONE: ReplicaId = ReplicaId(8);

/// Few blocks and snapshots, so that branches overwrite the same blocks.
pub fn generate_branching_record(rng: &mut SmallRng, lsn: u64) -> Arc<Record> {
    let id = SnapshotId(rng.random_range(0..4));
    let first_block = [0, 252][rng.random_range(0..2)] + rng.random_range(0..6);
    let blocks = match rng.random_range(0..40) {
        0..7 => return create_record(lsn, RecordBody::CreateSnapshot { id }),
        7..12 => return create_record(lsn, RecordBody::DeleteSnapshot { id: id.into() }),
        12..18 => return create_record(lsn, RecordBody::Rollback { id }),
        18..21 if lsn > 1 => return create_record(lsn, RecordBody::CloseGaps { known_lsn: Lsn(lsn - 1) }),
        21..23 => return create_record(lsn, RecordBody::FreeShadowedVersions),
        23..26 => return create_trim(lsn, first_block..first_block + 3),
        26..29 => 2..20,
        _ => first_block..first_block + rng.random_range(1..5),
    };
    let payload = create_payload(rng.random(), blocks.clone());
    create_record(lsn, RecordBody::Write { first_block: blocks.start, payload })
}

#[test]
fn keep_branches_across_crashes_clones_and_full_disks() {
    crate::check_seeds(40, |seed| {
        let mut workload = Workload::new(seed);
        workload.generate_record = |rng, lsn, _| generate_branching_record(rng, lsn);
        workload.run_with_crashes().verify_reclamation(TESTED_RANGES.into());
    });
}

#[test]
fn converge_to_branches_after_interrupted_rebuilds() {
    crate::check_seeds(60, |seed| verify_interrupted_rebuilds(seed, generate_branching_record));
}

#[test]
fn keep_clones_of_branches_while_their_source_is_rebuilt() {
    crate::check_seeds(20, |seed| verify_clones_of_rebuilt_source(seed, generate_branching_record));
}

#[test]
fn free_a_deleted_rollback_target_that_both_branches_have_overwritten() {
    let steps = [
        RecordBody::FreeShadowedVersions,
        RecordBody::DeleteSnapshot { id: TARGET_ID.into() },
        create_write(0, 0..20).body.clone(),
    ];
    // Each of the steps is the last one once, and follows the merges of the others.
    for rotation in 0..steps.len() {
        let mut records = vec![
            create_write(1, 0..20),
            create_record(2, RecordBody::CreateSnapshot { id: TARGET_ID }),
            create_write(3, 0..20),
            create_record(4, RecordBody::CreateSnapshot { id: SIDE_ID }),
            create_record(5, RecordBody::Rollback { id: TARGET_ID }),
        ];
        let mut driver = start_with_records(&records);
        for (lsn, body) in (6..9).zip(steps.iter().cycle().skip(rotation)) {
            records.push(create_record(lsn, body.clone()));
            commit_record(&mut driver, &records[records.len() - 1]);
            driver.run_for(8 * SECOND);
        }
        verify_content(&mut driver, REPLICA, &Content::from_records(&records));
        assert_eq!(driver.count_data_pages(), 40, "rotation={rotation}");
    }
}

/// The writes at LSN 3 are on a branch with the snapshot `SIDE_ID`, which LSN 7 drops. LSN 9 closes its gap.
fn create_dropped_branch() -> [Arc<Record>; 9] {
    [
        create_write(1, 0..4),
        create_record(2, RecordBody::CreateSnapshot { id: TARGET_ID }),
        create_write(3, 0..8),
        create_record(4, RecordBody::CreateSnapshot { id: SIDE_ID }),
        create_record(5, RecordBody::Rollback { id: TARGET_ID }),
        create_write(6, 1..2),
        create_record(7, RecordBody::DeleteSnapshot { id: SIDE_ID.into() }),
        create_record(8, RecordBody::DeleteSnapshot { id: TARGET_ID.into() }),
        create_record(9, RecordBody::CloseGaps { known_lsn: Lsn(8) }),
    ]
}

fn wait_for_forgotten_gaps(driver: &mut Driver) {
    driver.wait_until(|driver| driver.store.count_closed_gaps(REPLICA) == 0);
}

#[test]
fn remember_closed_gap_until_the_clone_of_its_branch_is_deleted() {
    let records = create_dropped_branch();
    let mut driver = start_with_records(&records[..6]);
    let coverage = Coverage::new_complete();
    let clone = driver.store.clone_replica(CLONE, create_header(0), REPLICA, SIDE_ID.into(), coverage);
    driver.wait_for_ticket(clone.unwrap().0);
    records[6..].iter().for_each(|record| commit_record(&mut driver, record));
    let content = Content::from_records(&records);
    assert_eq!(content.state.catalog.count_closable_gaps(), 0);
    for _ in 0..2 {
        driver.run_for(8 * SECOND);
        assert_eq!(driver.store.count_closed_gaps(REPLICA), 1);
        verify_content(&mut driver, REPLICA, &content);
        verify_content(
            &mut driver,
            CLONE,
            &Content::from_records(&records[..6]).clone_snapshot(SIDE_ID.into()).unwrap(),
        );
        driver = restart_driver(driver);
    }
    driver.store.delete_replica(CLONE);
    driver.run_for(8 * SECOND);
    driver.resolve_future(driver.store.scrub_metadata(REPLICA));
    wait_for_forgotten_gaps(&mut driver);
    verify_content(&mut restart_driver(driver), REPLICA, &content);
}

#[test]
fn restore_no_rolled_back_version_of_an_outdated_peer() {
    let records = create_dropped_branch();
    let mut driver = start_with_records(&records[..8]);
    driver.run_for(8 * SECOND);
    commit_record(&mut driver, &records[8]);
    wait_for_forgotten_gaps(&mut driver);
    let (file, offset) = locate_block(&mut driver, 0);
    assert!(driver.disk.flip_bit(file, offset, 0));
    let versions = Content::from_records(&records[..4]).read_versions(0..8, ALL_STAMPS);
    driver.resolve_future(driver.store.restore_versions(REPLICA, versions, None)).unwrap();
    verify_content(&mut driver, REPLICA, &Content::from_records(&records));
}

#[test]
fn keep_version_dead_after_reset_to_a_state_that_has_closed_its_gap() {
    let records = create_dropped_branch();
    let mut driver = start_with_records(&records[..8]);
    let content = Content::from_records(&records);
    driver.store.reset_replica(REPLICA, content.applied, content.state.clone(), Coverage::default());
    verify_content(&mut driver, REPLICA, &content);
}
