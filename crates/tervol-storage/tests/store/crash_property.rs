//! Random log operations, clones, reads, crashes and full disks, compared with a model.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rand::Rng;
use rand::rngs::SmallRng;
use tervol_protocol::*;
use tervol_storage::{ReadError, WriteTicket};

use crate::driver::{Driver, Output};
use crate::model::*;

const REPLICA_IDS: [ReplicaId; 3] = [ReplicaId(1), ReplicaId(2), ReplicaId(3)];

#[derive(Clone)]
pub struct ReplicaLog {
    pub header: ReplicaHeader,
    /// The content at the creation.
    pub base: Arc<Content>,
    pub records: Vec<Arc<Record>>,
}

impl ReplicaLog {
    pub fn compute_content(&self, record_count: usize) -> Content {
        Content::clone(&self.base).apply_records(&self.records[..record_count])
    }

    fn get_lsn(&self, record_count: usize) -> Lsn {
        Lsn(self.base.applied.lsn.0 + record_count as u64)
    }
}

/// Every state of one replica ID since the last start. `None` means that the replica does not exist.
#[derive(Default)]
pub struct History {
    pub states: Vec<(WriteTicket, Option<ReplicaLog>)>,
    applied_count: usize,
}

impl History {
    pub fn get_log(&self) -> Option<&ReplicaLog> {
        self.states.last()?.1.as_ref()
    }

    /// Returns the states that a crash may leave.
    fn get_allowed_states(&self, durable_ticket: WriteTicket) -> &[(WriteTicket, Option<ReplicaLog>)] {
        &self.states[self.states.partition_point(|(ticket, _)| *ticket <= durable_ticket) - 1..]
    }
}

pub struct Workload {
    pub driver: Driver,
    pub histories: BTreeMap<ReplicaId, History>,
    /// Receives the LSN and the earlier records.
    pub generate_record: fn(&mut SmallRng, u64, &[Arc<Record>]) -> Arc<Record>,
    checks: Vec<Output<()>>,
    /// Checks that have captured their view but are not polled yet.
    delayed_checks: Vec<LocalBoxFuture<'static, ()>>,
    next_epoch: u64,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let create_history = |id| (id, History { states: vec![(WriteTicket::default(), None)], applied_count: 0 });
        let histories = REPLICA_IDS.map(create_history).into();
        Self {
            driver: Driver::with_random_options(seed),
            histories,
            generate_record: |rng, lsn, _| generate_record(rng, lsn),
            checks: Vec::new(),
            delayed_checks: Vec::new(),
            next_epoch: 1,
        }
    }

    pub fn run_operations(&mut self, operation_count: usize) {
        let probability = [0.15, 0.5, 1.0][self.driver.rng.random_range(0..3)];
        for _ in 0..operation_count {
            let replica_id = REPLICA_IDS[self.driver.rng.random_range(0..REPLICA_IDS.len())];
            match self.driver.rng.random_range(0..100) {
                0..25 if self.driver.store.get_status().backlog_bytes < 400_000 => self.change_log(replica_id),
                25..37 => self.apply_records(replica_id),
                37..47 => self.start_read(replica_id),
                47 => drop(self.driver.store.checkpoint(replica_id)),
                48 => drop(self.delayed_checks.pop()),
                49..53 => self.spawn_delayed_checks(),
                53 if self.next_epoch.is_multiple_of(3) => {
                    self.driver.spawn_future(self.driver.store.clone().flatten_replica(replica_id));
                }
                _ => self.driver.run_step(probability),
            }
        }
    }

    fn spawn_delayed_checks(&mut self) {
        self.checks.extend(self.delayed_checks.drain(..).map(|check| self.driver.spawn_future(check)));
    }

    /// Waits until every read has been checked and every entry is durable.
    pub fn drain_operations(&mut self) {
        self.spawn_delayed_checks();
        let are_checks_done = || self.checks.iter().all(|check| check.borrow().is_some());
        self.driver.wait_until(|driver| are_checks_done() && driver.store.get_status().backlog_bytes == 0);
    }

    /// Creates an empty replica, or a clone of a snapshot of another one.
    fn create_replica(&mut self, id: ReplicaId, header: ReplicaHeader) {
        let Driver { store, rng, .. } = &mut self.driver;
        let source_id = REPLICA_IDS[rng.random_range(0..REPLICA_IDS.len())];
        let (source, snapshot_id) = (&self.histories[&source_id], SnapshotId(rng.random_range(0..SNAPSHOT_ID_COUNT)));
        let is_deletion =
            |record: &Arc<Record>| matches!(record.body, RecordBody::DeleteSnapshot { id } if id == snapshot_id.into());
        let log = source.get_log().filter(|log| !log.records[source.applied_count..].iter().any(is_deletion));
        let base = log.and_then(|log| log.compute_content(source.applied_count).clone_snapshot(snapshot_id.into()));
        let (ticket, base) = match (
            store.clone_replica(id, header.clone(), source_id, snapshot_id.into(), Coverage::new_complete()),
            base,
        ) {
            (Ok((ticket, applied, state)), Some(base)) => {
                assert_eq!((applied, &state), (base.applied, &base.state));
                (ticket, base)
            }
            (Err(_), None) if rng.random_bool(0.6) => return,
            (Err(_), None) => (
                store.create_replica(id, header.clone(), create_state(), Coverage::new_complete()),
                Content::from_records(&[]),
            ),
            (result, _) => panic!("unexpected result={result:?}"),
        };
        let log = ReplicaLog { header, base: Arc::new(base), records: Vec::new() };
        self.histories.get_mut(&id).unwrap().states.push((ticket, Some(log)));
    }

    fn change_log(&mut self, id: ReplicaId) {
        let (history, Driver { store, rng, .. }) = (self.histories.get_mut(&id).unwrap(), &mut self.driver);
        self.next_epoch += 1;
        let header = create_header(self.next_epoch);
        let Some(mut log) = history.get_log().cloned() else { return self.create_replica(id, header) };
        let ticket = match rng.random_range(0..200) {
            0..3 => {
                history.applied_count = 0;
                return history.states.push((store.delete_replica(id), None));
            }
            3..8 => {
                log.header = header.clone();
                store.write_header(id, header)
            }
            8..18 => {
                log.records.truncate(rng.random_range(history.applied_count..=log.records.len()));
                store.truncate(id, log.get_lsn(log.records.len()))
            }
            _ => {
                let mut record = (self.generate_record)(rng, log.get_lsn(log.records.len() + 1).0, &log.records);
                // A unique epoch tells a record from the truncated one that had its LSN.
                Arc::make_mut(&mut record).position.epoch = Epoch(self.next_epoch);
                log.records.push(record.clone());
                store.append(id, record)
            }
        };
        history.states.push((ticket, Some(log)));
    }

    fn apply_records(&mut self, id: ReplicaId) {
        let history = self.histories.get_mut(&id).unwrap();
        let Some(log) = history.get_log() else { return };
        let count_common_records = |(_, other): &(_, Option<ReplicaLog>)| {
            let records = other.iter().flat_map(|other| &other.records);
            records.zip(&log.records).take_while(|(left, right)| Arc::ptr_eq(left, right)).count()
        };
        let allowed_states = history.get_allowed_states(self.driver.store.get_durable_ticket());
        let durable_count = allowed_states.iter().map(count_common_records).min().unwrap();
        let applied_count = self.driver.rng.random_range(history.applied_count..=durable_count);
        self.driver.store.apply_through(id, log.get_lsn(applied_count));
        history.applied_count = applied_count;
    }

    fn start_read(&mut self, id: ReplicaId) {
        let (history, Driver { store, rng, .. }) = (&self.histories[&id], &mut self.driver);
        let Some(log) = history.get_log() else { return };
        let (content, blocks) = (log.compute_content(history.applied_count), generate_range(rng, 16));
        let [base_id, snapshot_id] = [(); 2].map(|()| SnapshotId(rng.random_range(0..SNAPSHOT_ID_COUNT)));
        let snapshot = rng.random_bool(0.4).then_some(snapshot_id);
        let image = content.find_image(snapshot.map(Into::into));
        let expand_runs = |runs: Result<Vec<AllocationRun>, _>| {
            Ok(runs?.into_iter().flat_map(|run| vec![run.has_data; run.block_count as usize]).collect::<Vec<_>>())
        };
        let check = match rng.random_range(0..6) {
            5 => {
                let [digest, expected] =
                    [DigestScope::Barrier, DigestScope::TableScan].map(|scope| store.compute_digest(id, scope));
                check_read(
                    futures::future::try_join(digest, expected)
                        .map(|digests| digests.map(|(digest, expected)| digest == expected)),
                    Ok(true),
                )
            }
            0 => {
                let blocks = blocks.start..blocks.end.min((blocks.start + 1).next_multiple_of(BLOCKS_PER_REGION));
                let first_stamp = rng.random_range(0..=content.applied.lsn.0) * rng.random_range(0..2);
                let stamps = Lsn(first_stamp)..=Lsn(first_stamp + rng.random_range(0..100));
                check_read(
                    store.read_versions(id, blocks.clone(), stamps.clone()),
                    Ok(content.read_versions(blocks, stamps)),
                )
            }
            1 => {
                let read = store.read_allocation_at(id, snapshot.map(Into::into), blocks.clone()).map(expand_runs);
                check_read(read, image.map(|image| blocks.map(|block| image.get_version(block).1.is_some()).collect()))
            }
            2 => {
                let read =
                    store.read_changes(id, base_id.into(), snapshot.map(Into::into), blocks.clone()).map(expand_runs);
                let expected = content.find_image(Some(base_id.into())).and_then(|base| {
                    image.map(|image| {
                        blocks.map(|block| base.get_version(block).0 != image.get_version(block).0).collect()
                    })
                });
                check_read(read, expected)
            }
            _ => check_read(
                store.read_blocks_at(id, snapshot.map(Into::into), blocks.clone()),
                image.map(|image| image.read_blocks(blocks)),
            ),
        };
        if rng.random_bool(0.3) {
            self.delayed_checks.push(check);
        } else {
            self.checks.push(self.driver.spawn_future(check));
        }
    }

    fn restart_and_verify(mut self) -> Self {
        let (durable_ticket, old_status) = (self.driver.store.get_durable_ticket(), self.driver.store.get_status());
        let old_recovery = self.driver.recovery.clone();
        self.checks.clear();
        self.delayed_checks.clear();
        self.driver = self.driver.restart_randomly();
        let recovery = self.driver.recovery.clone();
        assert_eq!(recovery.disk_id, old_recovery.disk_id);
        assert!(recovery.boot_generation > old_recovery.boot_generation);
        assert!(recovery.wal_position >= old_status.wal_position);
        for (id, history) in &mut self.histories {
            let replica = recovery.replicas.iter().find(|replica| replica.replica_id == *id);
            let is_match = |log: &&Option<ReplicaLog>| match (log, replica) {
                (Some(log), Some(replica)) => {
                    let applied_count = replica.applied.lsn.0.wrapping_sub(log.base.applied.lsn.0) as usize;
                    log.header == replica.header && log.records.get(applied_count..) == Some(&replica.unapplied) && {
                        let content = log.compute_content(applied_count);
                        content.applied == replica.applied && content.state == replica.state
                    }
                }
                (log, replica) => log.is_none() && replica.is_none(),
            };
            let mut allowed_logs = history.get_allowed_states(durable_ticket).iter().map(|(_, log)| log);
            let log = allowed_logs
                .find(is_match)
                .unwrap_or_else(|| {
                    panic!(
                        "the recovered state of replica_id={id} is not a durable one: {:?}",
                        replica.map(|replica| (&replica.header, replica.applied, replica.unapplied.len()))
                    )
                })
                .clone();
            // Blocks may be ahead of the recovered applied LSN, but not of what was applied before the crash.
            let is_same_replica = history.states.iter().skip(1).all(|(_, log)| log.is_some());
            let record_count = log.as_ref().map_or(0, |log| log.records.len());
            let applied_count = if is_same_replica { history.applied_count } else { record_count };
            if let Some((log, replica)) = log.as_ref().zip(replica) {
                verify_snapshots_before_replay(&mut self.driver, replica, log);
                self.driver.store.apply_through(*id, log.get_lsn(applied_count));
                verify_content(&mut self.driver, *id, &log.compute_content(applied_count));
            }
            *history = History { states: vec![(WriteTicket::default(), log)], applied_count };
        }
        self
    }

    pub fn run_with_crashes(mut self) -> Self {
        for _ in 0..8 {
            let operation_count = self.driver.rng.random_range(0..900);
            self.run_operations(operation_count);
            if self.driver.rng.random_bool(0.3) {
                let capacity_bytes = self.driver.disk.get_used_bytes() + self.driver.rng.random_range(0..40_000);
                self.driver.disk.set_capacity(capacity_bytes);
                self.run_operations(operation_count);
            }
            if self.driver.rng.random_bool(0.3) {
                self.driver.disk.set_capacity(u64::MAX);
                self.drain_operations();
            }
            assert!(self.driver.fatal_error.borrow().is_none(), "{:?}", self.driver.fatal_error);
            self = self.restart_and_verify();
            self.driver.disk.set_capacity(u64::MAX);
        }
        self
    }

    /// Deletes every snapshot and trims `blocks`, after which no data may occupy space.
    pub fn verify_reclamation(mut self, blocks: Vec<Range<u64>>) {
        for (id, history) in &self.histories {
            let Some(log) = history.get_log() else { continue };
            let deletions = (0..SNAPSHOT_ID_COUNT).map(|id| RecordBody::DeleteSnapshot { id: SnapshotId(id).into() });
            for (count, body) in
                (log.records.len() + 1..).zip(deletions.chain([RecordBody::Trim { blocks: blocks.clone() }]))
            {
                let ticket = self.driver.store.append(*id, create_record(log.get_lsn(count).0, body));
                self.driver.wait_for_ticket(ticket);
                self.driver.store.apply_through(*id, log.get_lsn(count));
            }
            if log.base.applied.lsn > Lsn(0) {
                self.driver.store.delete_replica(*id);
            }
        }
        self.driver.run_for(Duration::from_secs(8));
        assert_eq!(self.driver.count_data_pages(), 0);
        assert_eq!(REPLICA_IDS.map(|id| self.driver.store.get_used_bytes(id)), [0; 3]);
    }
}

/// The disk may be ahead of the recovered applied LSN, but only a deletion lets that affect a snapshot.
fn verify_snapshots_before_replay(driver: &mut Driver, replica: &StoredReplica, log: &ReplicaLog) {
    for (id, image) in log.compute_content(log.records.len() - replica.unapplied.len()).snapshots {
        if replica.unapplied.iter().all(|record| record.body != RecordBody::DeleteSnapshot { id }) {
            for blocks in TESTED_RANGES {
                let read = driver.store.read_blocks_at(replica.replica_id, Some(id), blocks.clone());
                assert!(driver.resolve_future(read) == Ok(image.read_blocks(blocks)), "snapshot_id={id:?} differs");
            }
        }
    }
}

fn check_read<T: PartialEq + 'static>(
    read: impl Future<Output = Result<T, ReadError>> + 'static,
    expected: Result<T, ReadError>,
) -> LocalBoxFuture<'static, ()> {
    let check = move |result: Result<T, ReadError>| {
        assert!(
            result == expected || result == Err(ReadError::Deleted),
            "a read differs from the state at its call: error={:?}",
            result.err()
        );
    };
    read.map(check).boxed_local()
}

pub fn verify_content(driver: &mut Driver, id: ReplicaId, content: &Content) {
    let find_region = |first_region| driver.store.find_allocated_region(id, first_region);
    let regions: Vec<_> = std::iter::successors(find_region(0), |region| find_region(region + 1)).collect();
    assert_eq!(driver.store.count_allocated_regions(id), regions.len() as u64);
    assert!(content.list_regions().iter().all(|region| regions.contains(region)));
    assert!(regions.iter().all(|region| content.allows_region(*region)), "regions={regions:?}");
    for region in regions {
        let blocks = get_region_blocks(region..region + 1);
        let versions = driver.resolve_future(driver.store.read_versions(id, blocks.clone(), ALL_STAMPS)).unwrap();
        let expected = content.read_versions(blocks, ALL_STAMPS);
        if let Some(stamp) = expected.runs.iter().map(|run| run.stamp.0).max().filter(|stamp| *stamp > 0) {
            assert_eq!(driver.store.find_changed_region(id, region..END_REGION, Lsn(stamp - 1)), (Some(region), 0));
        }
        assert_eq!(versions.runs, expected.runs);
        assert!(versions.payload == expected.payload, "the data of region={region} differs");
    }
    let [digest, expected_digest] = [DigestScope::Barrier, DigestScope::TableScan]
        .map(|scope| driver.resolve_future(driver.store.compute_digest(id, scope)).unwrap());
    assert_eq!(digest, expected_digest, "the stored hashes differ from the table");
    for snapshot in content.snapshots.keys().copied().map(Some).chain([None]) {
        for blocks in TESTED_RANGES {
            let payload = driver.resolve_future(driver.store.read_blocks_at(id, snapshot, blocks.clone())).unwrap();
            assert!(
                payload == content.find_image(snapshot).unwrap().read_blocks(blocks),
                "snapshot={snapshot:?} differs"
            );
        }
    }
}

#[test]
fn keep_durable_entries_and_snapshots_across_crashes_and_full_disks() {
    crate::check_seeds(60, |seed| {
        Workload::new(seed).run_with_crashes().verify_reclamation(TESTED_RANGES.into());
    });
}
