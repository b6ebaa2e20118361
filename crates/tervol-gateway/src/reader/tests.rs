use std::time::Duration;

use tervol_protocol::{
    BLOCK_BYTES, BLOCK_SIZE, ClusterId, DEFAULT_FAILURE_TIMEOUT, LineageId, Member, OperationOutput, Payload,
    ReplicaId, ReplicaLocation, ServerId, VolumeConfig, VolumeId,
};

use super::*;
use crate::GuestEvent;
use crate::common_state::CommonState;

const BASE_ID: SnapshotId = SnapshotId(1);
const READ: IoRequest = IoRequest::Read { offset: 0, length: BLOCK_BYTES };

fn create_reader() -> SnapshotReader {
    let location = ReplicaLocation { replica_id: ReplicaId(1), server_id: ServerId(1), address: String::new() };
    let members = vec![Member { location, has_vote: true }];
    let config = VolumeConfig::new(ClusterId(1), VolumeId(1), "db".into(), BLOCK_BYTES, members);
    let snapshots = [BASE_ID, SnapshotId(2)].map(|id| SnapshotSummary {
        id,
        name: id.0.to_string(),
        size_bytes: BLOCK_BYTES,
        unix_milliseconds: None,
        requires_ids: false,
    });
    let listing = SnapshotListing { config, snapshots: snapshots.to_vec() };
    let mut reader =
        SnapshotReader::new(ClientId(1), Timeouts::new(DEFAULT_FAILURE_TIMEOUT), listing, snapshots[1].clone());
    reader.queue.byte_limit = BLOCK_BYTES;
    reader
}

/// Sends what is due at `seconds`, answers the newest operation, and confirms the snapshot.
fn answer_read(reader: &mut SnapshotReader, seconds: u64, is_damaged: bool, outputs: &mut Outputs) {
    let now = Timestamp(Duration::from_secs(seconds));
    reader.send_due_reads(now, outputs);
    let tag = ReaderTag { reader_id: 1, sequence: reader.last_sequence, attempt: reader.attempt };
    let result = match is_damaged {
        true => Err(OperationError::Unreadable),
        false => Ok(OperationOutput::Blocks(Payload::new(vec![1; BLOCK_SIZE].into(), LineageId(1), 0))),
    };
    reader.handle_reply(now, ReaderReply { volume_id: VolumeId(1), tag, result: Some(result) }, outputs);
    reader.send_due_confirmation(now, &CommonState::new(Default::default()), outputs);
    reader.finish_confirmation(now, reader.find_confirmation_id().unwrap_or_default(), outputs);
}

fn list_errors(outputs: &Outputs) -> Vec<Option<IoError>> {
    let find_error = |event: &GuestEvent| match event {
        GuestEvent::Completed { result, .. } => result.clone().err(),
        _ => unreachable!("a reader only completes requests"),
    };
    outputs.events.iter().map(find_error).collect()
}

#[test]
fn time_out_each_damaged_read_separately() {
    let (mut reader, mut outputs) = (create_reader(), Outputs::default());
    for tag in 0..20 {
        reader.submit_request(tag, READ, 0, BLOCK_BYTES, &mut outputs);
        answer_read(&mut reader, 3 * tag, true, &mut outputs);
        answer_read(&mut reader, 3 * tag + 2, false, &mut outputs);
    }
    reader.submit_request(20, READ, 0, BLOCK_BYTES, &mut outputs);
    (60..90).step_by(2).for_each(|seconds| answer_read(&mut reader, seconds, true, &mut outputs));
    assert_eq!(list_errors(&outputs), [None; 20]);
    answer_read(&mut reader, 90, true, &mut outputs);
    assert_eq!(list_errors(&outputs)[20..], [Some(IoError::Unreadable)]);
}

#[test]
fn time_out_concurrent_damaged_reads_together() {
    let (mut reader, mut outputs) = (create_reader(), Outputs::default());
    reader.queue.byte_limit = 3 * BLOCK_BYTES;
    (0..3).for_each(|tag| reader.submit_request(tag, READ, 0, BLOCK_BYTES, &mut outputs));
    for now in (0..=30).step_by(2).map(|seconds| Timestamp(Duration::from_secs(seconds))) {
        assert_eq!(list_errors(&outputs), []);
        reader.send_due_reads(now, &mut outputs);
        reader.send_due_confirmation(now, &CommonState::new(Default::default()), &mut outputs);
        reader.finish_confirmation(now, reader.find_confirmation_id().unwrap_or_default(), &mut outputs);
        for tag in [1, 2, 3].map(|sequence| ReaderTag { reader_id: 1, sequence, attempt: reader.attempt }) {
            let result = Some(Err(OperationError::Unreadable));
            reader.handle_reply(now, ReaderReply { volume_id: VolumeId(1), tag, result }, &mut outputs);
        }
    }
    assert_eq!(list_errors(&outputs), [Some(IoError::Unreadable); 3]);
}

#[test]
fn fail_only_comparisons_with_deleted_base() {
    let (mut reader, mut outputs) = (create_reader(), Outputs::default());
    let comparison = IoRequest::GetChanges { offset: 0, length: BLOCK_BYTES, base_id: BASE_ID };
    reader.submit_request(0, comparison.clone(), 0, BLOCK_BYTES, &mut outputs);
    reader.send_due_reads(Timestamp::default(), &mut outputs);
    reader.submit_request(1, comparison, 0, BLOCK_BYTES, &mut outputs);
    reader.submit_request(2, READ, 0, BLOCK_BYTES, &mut outputs);
    let mut listing = reader.listing.clone();
    listing.snapshots.remove(0);
    assert_eq!(reader.update_listing(listing.config.revision, Some(listing)), Ok(()));
    answer_read(&mut reader, 0, false, &mut outputs);
    assert_eq!(list_errors(&outputs), [Some(IoError::SnapshotDeleted), Some(IoError::SnapshotDeleted), None]);
}

#[test]
fn confirm_each_read_with_a_listing_while_deletion_is_pending() {
    let (mut reader, mut outputs) = (create_reader(), Outputs::default());
    let old_listing = reader.listing.clone();
    let mut listing = old_listing.clone();
    let revision = Revision(listing.config.revision.0 + 1);
    listing.config.revision = revision;
    let action = SnapshotAction::Delete(reader.snapshot.id);
    listing.config.snapshot_operation = Some(tervol_protocol::SnapshotOperation { id: revision, action });
    reader.handle_volume_change(revision, Some(&listing.config));
    for tag in 0..2 {
        reader.submit_request(tag, READ, 0, BLOCK_BYTES, &mut outputs);
        assert_eq!(reader.update_listing(old_listing.config.revision, Some(old_listing.clone())), Ok(()));
        reader.send_due_reads(Timestamp::default(), &mut outputs);
        assert_eq!((reader.last_sequence, reader.needs_listing()), (tag, true));
        assert_eq!(reader.update_listing(revision, Some(listing.clone())), Ok(()));
        answer_read(&mut reader, 0, false, &mut outputs);
    }
    assert_eq!(list_errors(&outputs), [None; 2]);
}

#[test]
fn hold_result_until_a_confirmation_that_follows_its_start() {
    let (mut reader, mut outputs) = (create_reader(), Outputs::default());
    let (now, common) = (Timestamp::default(), CommonState::new(Default::default()));
    reader.queue.byte_limit = 2 * BLOCK_BYTES;
    for sequence in 1..=2 {
        reader.submit_request(sequence, READ, 0, BLOCK_BYTES, &mut outputs);
        reader.send_due_reads(now, &mut outputs);
        reader.send_due_confirmation(now, &common, &mut outputs);
        let tag = ReaderTag { reader_id: 1, sequence, attempt: 0 };
        let result = Some(Ok(OperationOutput::Blocks(Payload::new(vec![1; BLOCK_SIZE].into(), LineageId(1), 0))));
        reader.handle_reply(now, ReaderReply { volume_id: VolumeId(1), tag, result }, &mut outputs);
    }
    for (request_id, expected_count) in [(2, 0), (1, 1), (1, 1), (2, 2)] {
        reader.finish_confirmation(now, request_id, &mut outputs);
        reader.send_due_confirmation(now, &common, &mut outputs);
        assert_eq!(list_errors(&outputs), vec![None; expected_count]);
    }
}

#[test]
fn refresh_listing_after_member_change_without_delaying_reads() {
    let (mut reader, mut outputs) = (create_reader(), Outputs::default());
    let mut config = reader.listing.config.clone();
    config.revision.0 += 1;
    reader.handle_volume_change(config.revision, Some(&config));
    assert!(!reader.needs_listing());
    config.members[0].location.server_id = ServerId(2);
    reader.handle_volume_change(config.revision, Some(&config));
    assert!(reader.needs_listing());
    reader.submit_request(0, READ, 0, BLOCK_BYTES, &mut outputs);
    answer_read(&mut reader, 0, false, &mut outputs);
    assert_eq!(list_errors(&outputs), [None]);
}

#[test]
fn ignore_missing_snapshot_until_synchronization_ends() {
    let (SnapshotReader { client_id, timeouts, mut listing, snapshot, .. }, now) =
        (create_reader(), Timestamp::default());
    let mut readers = crate::readers::ReaderSet::new(timeouts, CommonState::new(Default::default()).into());
    readers.restore_client(now, client_id, listing.clone(), snapshot);
    listing.snapshots.clear();
    let revision = listing.config.revision;
    let synchronization = tervol_protocol::SnapshotOperation { id: revision, action: SnapshotAction::Synchronize };
    for operation in [Some(synchronization), None] {
        listing.config.snapshot_operation = operation;
        readers.handle_listing(
            now,
            client_id.0,
            ClusterId(1),
            revision,
            Some(listing.clone()),
            &mut Outputs::default(),
        );
        assert_eq!(readers.find_reader(client_id).map(SnapshotReader::needs_listing), operation.map(|_| true));
    }
}

#[test]
fn request_listing_with_first_confirmation_until_primary_answers_again() {
    let (mut reader, common) = (create_reader(), CommonState::new(Default::default()));
    let is_listing_requested = |reader: &mut SnapshotReader, seconds| {
        let mut outputs = Outputs::default();
        reader.send_due_confirmation(Timestamp(Duration::from_secs(seconds)), &common, &mut outputs);
        outputs
            .network
            .iter()
            .any(|output| matches!(output, NetworkOutput::Send { destination: NodeId::Controller, .. }))
    };
    reader.last_sequence = 1;
    assert_eq!([0, 1].map(|seconds| is_listing_requested(&mut reader, seconds)), [false, true]);
    let now = Timestamp(Duration::from_secs(1));
    reader.finish_confirmation(now, reader.find_confirmation_id().unwrap(), &mut Outputs::default());
    reader.last_sequence = 2;
    assert!(is_listing_requested(&mut reader, 1));
    let attempt = reader.find_confirmation_id().unwrap();
    let tag = ReaderTag { reader_id: 1, sequence: ReaderTag::CONFIRMATION_SEQUENCE, attempt };
    reader.handle_reply(now, ReaderReply { volume_id: VolumeId(1), tag, result: None }, &mut Outputs::default());
    reader.last_sequence = 3;
    assert!(!is_listing_requested(&mut reader, 1));
}

#[test]
fn confirm_read_with_member_that_has_joined_since_the_last_listing() {
    let (mut reader, mut outputs) = (create_reader(), Outputs::default());
    let mut config = reader.listing.config.clone();
    config.revision.0 += 1;
    config.members[0].location.server_id = ServerId(2);
    // The controllers fail before they answer the request for a listing.
    reader.handle_volume_change(config.revision, Some(&config));
    reader.last_sequence = 1;
    reader.send_due_confirmation(Timestamp::default(), &CommonState::new(Default::default()), &mut outputs);
    let is_for_new_member =
        |output: &NetworkOutput| matches!(output, NetworkOutput::Send { destination: NodeId::Server(ServerId(2)), .. });
    assert!(outputs.network.iter().any(is_for_new_member), "no confirmation is requested from the new primary");
}
