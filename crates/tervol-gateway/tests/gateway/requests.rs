use tervol_gateway::*;
use tervol_protocol::*;

use crate::mock_cluster::SIZE_BYTES;
use crate::scenario::*;

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

/// The byte ranges sent and the tags completed in one round trip.
type Round = (Vec<(u64, u64)>, Vec<u64>);

fn get_ranges(requests: &[Envelope]) -> Vec<(u64, u64)> {
    get_operations(requests).into_iter().map(get_range).map(|range| (range.start, range.end)).collect()
}

/// Lets the cluster answer one operation, and changes the result in transit.
fn alter_result(scenario: &mut Scenario, alter: impl Fn(&mut Result<OperationOutput, OperationError>)) {
    let mut replies = scenario.take_replies();
    let [(_, Message::GuestReply(GuestReply { body: GuestReplyBody::Completed { result, .. }, .. }))] =
        &mut replies[..]
    else {
        panic!("unexpected replies={replies:?}");
    };
    alter(result);
    scenario.deliver_replies(replies);
}

#[test]
fn delay_requests_for_a_batch_only_while_others_are_in_flight() {
    let batch_interval = std::time::Duration::from_millis(1);
    let mut scenario = Scenario::with_batch_interval(batch_interval);
    let client_id = scenario.attach_volume("db", false).unwrap();
    scenario.execute_request(client_id, build_write(0, 512, 1)).unwrap();
    let Scenario { gateway, now, .. } = &mut scenario;
    let mut count_sent_requests = |time, blocks: std::ops::Range<u64>| {
        blocks.for_each(|block| gateway.submit_request(client_id, block, build_write(block * 4096, 4096, 1)));
        let deadline = gateway.advance(time);
        let is_request = |output: &_| matches!(output, NetworkOutput::Send { message: Message::GuestRequest(_), .. });
        (std::iter::from_fn(|| gateway.poll_network_output()).filter(is_request).count(), deadline)
    };
    assert_eq!(count_sent_requests(*now, 0..1).0, 1);
    assert_eq!(count_sent_requests(*now, 1..4), (0, *now + batch_interval));
    assert_eq!(count_sent_requests(*now + batch_interval, 0..0).0, 3);
    assert_eq!(count_sent_requests(*now + batch_interval, 4..20).0, 16);
}

#[test]
fn requests_split_at_block_boundaries() {
    let cases = [
        (build_write(512, 2 * MIB, 1), vec![(512, MIB), (MIB, 2 * MIB), (2 * MIB, 2 * MIB + 512)]),
        (IoRequest::Read { offset: 8192, length: MIB }, vec![(8192, MIB + 8192)]),
        (IoRequest::WriteZeros { offset: 1, length: MIB }, vec![(1, MIB), (MIB, MIB + 1)]),
        (IoRequest::Trim { offset: 10, length: 20 }, vec![(10, 30)]),
        (IoRequest::Trim { offset: 4000, length: 200 }, vec![(4000, 4096), (4096, 4200)]),
        (
            IoRequest::Trim { offset: 512, length: 2 * GIB },
            vec![(512, 4096), (4096, GIB + 4096), (GIB + 4096, 2 * GIB), (2 * GIB, 2 * GIB + 512)],
        ),
        (IoRequest::GetAllocation { offset: 512, length: 3 * GIB }, vec![(512, GIB)]),
        (IoRequest::Flush, vec![]),
    ];
    for (request, expected) in cases {
        let (mut scenario, client_id) = Scenario::create_attached();
        scenario.gateway.submit_request(client_id, 0, request);
        assert!(scenario.wait_for_completion().is_ok());
        let sent: Vec<_> = scenario.sent_messages.drain(..).map(|(_, message)| (NodeId::Controller, message)).collect();
        assert_eq!(get_ranges(&sent), expected);
    }
}

#[test]
fn allocation_is_clipped_to_the_requested_bytes() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.execute_request(client_id, IoRequest::WriteZeros { offset: 8192, length: 8192 }).unwrap();
    let output = scenario.execute_request(client_id, IoRequest::GetAllocation { offset: 192, length: 16200 });
    let expected = [(8000, false), (8192, true), (8, false)].map(|(length, has_data)| Extent { length, has_data });
    assert_eq!(output, Ok(IoOutput::Allocation(expected.into())));
}

#[test]
fn range_check_follows_a_resize() {
    let (mut scenario, client_id) = Scenario::create_attached();
    for offset in [SIZE_BYTES - 1, u64::MAX] {
        let result = scenario.execute_request(client_id, build_write(offset, 2, 1));
        assert_eq!(result, Err(IoError::InvalidRange { offset, length: 2 }));
    }
    scenario.cluster.config.size_bytes *= 2;
    scenario.cluster.config.revision.0 += 1;
    scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
    assert_eq!(scenario.execute_request(client_id, build_write(SIZE_BYTES - 1, 2, 1)), Ok(IoOutput::Done));
}

#[test]
fn stream_limits_bound_unanswered_requests() {
    for (length, expected_count) in [(512, MAX_STREAM_REQUESTS), (MIB, (MAX_STREAM_BYTES / MIB) as usize)] {
        let (mut scenario, client_id) = Scenario::create_attached();
        scenario.cluster.config.limits.is_sharing_disabled = true;
        scenario.cluster.config.revision.0 += 1;
        scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
        for _ in 0..expected_count + 5 {
            scenario.gateway.submit_request(client_id, 0, IoRequest::Read { offset: 0, length });
        }
        let replies = scenario.take_replies();
        assert_eq!(replies.len(), expected_count);
        scenario.deliver_replies(replies);
        assert_eq!(scenario.take_requests().len(), 5);
    }
}

#[test]
fn only_overlapping_writes_wait() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let requests = [
        build_write(0, 512, 1),
        build_write(512, 512, 2),
        IoRequest::Trim { offset: 511, length: 2 },
        build_write(512, 1, 3),
        build_write(0, 511, 4),
        IoRequest::Read { offset: 0, length: 4096 },
    ];
    for request in requests {
        scenario.gateway.submit_request(client_id, 0, request);
    }
    for expected in [vec![(0, 512), (512, 1024), (0, 4096)], vec![(0, 511), (511, 513)], vec![(512, 513)]] {
        let requests = scenario.take_requests();
        assert_eq!(get_ranges(&requests), expected);
        let replies = scenario.deliver_requests(requests);
        scenario.deliver_replies(replies);
    }
    assert_eq!(scenario.cluster.get_block(0)[510..514], [4, 0, 3, 2]);
}

/// Submits `requests`, tagged by index. Returns the ranges sent and the tags completed in each round trip.
fn run_rounds(scenario: &mut Scenario, client_id: ClientId, requests: Vec<IoRequest>) -> Vec<Round> {
    (0..).zip(requests).for_each(|(tag, request)| scenario.gateway.submit_request(client_id, tag, request));
    let run_round = || {
        let requests = Some(scenario.take_requests()).filter(|requests| !requests.is_empty())?;
        let ranges = get_ranges(&requests);
        let replies = scenario.deliver_requests(requests);
        scenario.deliver_replies(replies);
        let tags = std::iter::from_fn(|| scenario.gateway.poll_event()).map(|event| match event {
            GuestEvent::Completed { tag, result: Ok(IoOutput::Done), .. } => tag,
            event => panic!("unexpected event={event:?}"),
        });
        Some((ranges, tags.collect()))
    };
    std::iter::from_fn(run_round).collect()
}

#[test]
fn waiting_writes_of_one_block_complete_in_one_round_trip() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let rounds = run_rounds(&mut scenario, client_id, (0..100).map(|byte| build_write(0, 4096, byte)).collect());
    assert_eq!(rounds, [(vec![(0, 4096)], vec![0]), (vec![(0, 4096)], (1..100).collect())]);
    assert_eq!(scenario.cluster.get_block(0), [99; 4096]);
    assert_eq!(scenario.gateway.get_counters().coalesced_writes, 98);
}

#[test]
fn waiting_write_is_replaced_only_by_a_write_that_covers_it_and_waits_for_nothing_else() {
    let trim = |offset, length| IoRequest::Trim { offset, length };
    let cases = [
        (vec![build_write(10, 10, 2), build_write(10, 30, 3), build_write(39, 1, 4)], vec![vec![1, 2], vec![3]]),
        (vec![build_write(10, 10, 2), trim(10, 10)], vec![vec![1, 2]]),
        (vec![trim(10, 10), build_write(10, 10, 3)], vec![vec![1], vec![2]]),
        (vec![build_write(10, 10, 2), build_write(11, 9, 3)], vec![vec![1], vec![2]]),
        (vec![build_write(10, 10, 2), build_write(10, 9, 3)], vec![vec![1], vec![2]]),
        (vec![build_write(10, 10, 2), build_write(9, 11, 3)], vec![vec![1], vec![2]]),
        (vec![build_write(10, 10, 2), build_write(19, 2, 3), build_write(10, 10, 4)], vec![vec![1], vec![2], vec![3]]),
    ];
    for (mut requests, expected_tags) in cases {
        let (mut scenario, client_id) = Scenario::create_attached();
        requests.insert(0, build_write(0, 20, 1));
        let rounds = run_rounds(&mut scenario, client_id, requests.clone());
        let tags: Vec<_> = rounds.into_iter().skip(1).map(|(_, tags)| tags).collect();
        assert_eq!(tags, expected_tags, "requests={requests:?}");
    }
}

#[test]
fn replaced_write_shares_the_error_of_its_replacement() {
    let (mut scenario, client_id) = Scenario::create_attached();
    (0..3).for_each(|tag| scenario.gateway.submit_request(client_id, tag, build_write(0, 4096, tag as u8)));
    alter_result(&mut scenario, |_| {});
    alter_result(&mut scenario, |result| *result = Err(OperationError::NoSpace));
    for expected in [Ok(IoOutput::Done), Err(IoError::NoSpace), Err(IoError::NoSpace)] {
        assert_eq!(scenario.wait_for_completion(), expected);
    }
}

#[test]
fn corrupt_read_is_retried_and_never_returned() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let expected_results =
        [(15, Ok(IoOutput::Data(vec![vec![0; 10].into()]))), (16, Err(IoError::CorruptTransfer { attempt_count: 16 }))];
    for (corruption_count, expected) in expected_results {
        scenario.gateway.submit_request(client_id, 0, IoRequest::Read { offset: 5, length: 10 });
        for index in 0..corruption_count {
            alter_result(&mut scenario, |result| {
                let Ok(OperationOutput::Blocks(payload)) = result else { panic!("unexpected result={result:?}") };
                match index {
                    0 => *payload = Payload::new(vec![0; 8].into(), LineageId(1), 0),
                    // An intact block from another offset, and one of another volume.
                    1 => *payload = Payload::new(vec![1; 4096].into(), LineageId(1), 4096),
                    2 => *payload = Payload::new(vec![1; 4096].into(), LineageId(2), 0),
                    _ => payload.data = vec![1; 4096].into(),
                }
            });
        }
        assert_eq!(scenario.wait_for_completion(), expected);
    }
}

#[test]
fn operation_error_fails_only_its_request() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let cases = [
        (OperationError::NoSpace, Err(IoError::NoSpace)),
        (OperationError::Unreadable, Err(IoError::Unreadable)),
        (OperationError::ChecksumMismatch, Ok(IoOutput::Done)),
    ];
    for (error, expected) in cases {
        scenario.gateway.submit_request(client_id, 0, build_write(0, 4096, 1));
        scenario.gateway.submit_request(client_id, 1, build_write(0, 4096, 2));
        alter_result(&mut scenario, |result| *result = Err(error));
        assert_eq!(scenario.wait_for_completion(), expected);
        assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done));
        assert_eq!(scenario.cluster.get_block(0), [2; 4096]);
    }
}

#[test]
fn send_write_while_reads_of_held_region_fill_the_window() {
    let (mut scenario, client_id) = Scenario::create_attached();
    (0..2).for_each(|tag| scenario.gateway.submit_request(client_id, tag, IoRequest::Read { offset: 0, length: MIB }));
    (2..6).for_each(|tag| scenario.gateway.submit_request(client_id, tag, build_write(tag * MIB, MIB, 1)));
    let operation_counts = std::array::from_fn(|_| {
        scenario.now = scenario.now + std::time::Duration::from_millis(400);
        get_operations(&scenario.take_requests()).len()
    });
    // The unanswered writes stay in the window.
    assert_eq!(operation_counts, [2, 0, 0, 2, 0, 0, 0, 0]);
}

#[test]
fn window_follows_the_volumes_own_throughput() {
    let (mut scenario, client_id) = Scenario::create_attached();
    (2..=32).for_each(|index| scenario.attach_neighbor(index));
    for _ in 0..200 {
        scenario.gateway.submit_request(client_id, 0, IoRequest::Read { offset: 0, length: MIB });
    }
    let operation_counts = std::array::from_fn(|_| {
        let requests = scenario.take_requests();
        let operation_count = get_operations(&requests).len();
        let replies = scenario.deliver_requests(requests);
        scenario.deliver_replies(replies);
        operation_count
    });
    assert_eq!(operation_counts, [2, 4, 8, 16, 32, 32, 32]);

    // At ten answers per second, the window shrinks to three operations.
    for reply in scenario.take_replies() {
        scenario.now = scenario.now + std::time::Duration::from_millis(100);
        scenario.deliver_replies(vec![reply]);
    }
    assert_eq!(get_operations(&scenario.take_requests()).len(), 3);
}

#[test]
fn send_unaligned_write_of_maximum_transfer_size_as_one_operation() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.gateway.submit_request(client_id, 0, build_write(512, MAX_TRANSFER_BYTES, 1));
    let ranges: Vec<_> = get_operations(&scenario.take_requests()).into_iter().map(Operation::get_range).collect();
    assert_eq!(ranges, [(512, MAX_TRANSFER_BYTES)]);
}

#[test]
fn delay_overlapping_read_until_writes_of_released_client_complete() {
    let (mut scenario, dead_client_id) = Scenario::create_attached();
    let client_id = scenario.attach_volume("db", false).unwrap();
    for byte in [1, 2] {
        scenario.gateway.submit_request(dead_client_id, 0, build_write(0, 4096, byte));
    }
    scenario.gateway.release_client(dead_client_id);
    for offset in [0, 4096] {
        scenario.gateway.submit_request(client_id, 0, IoRequest::Read { offset, length: 4096 });
    }
    let results: Vec<_> = (0..4).map(|_| scenario.wait_for_completion().unwrap()).collect();
    let build_data = |byte| IoOutput::Data(vec![vec![byte; 4096].into()]);
    assert!(results == [IoOutput::Done, build_data(0), IoOutput::Done, build_data(2)]);

    scenario.gateway.submit_request(client_id, 0, build_write(0, 4096, 3));
    scenario.gateway.submit_request(client_id, 0, IoRequest::Read { offset: 0, length: 4096 });
    assert_eq!(get_operations(&scenario.take_requests()).len(), 2);
}

#[test]
fn charge_coalesced_writes_to_the_limits() {
    for (max_iops, max_bytes_per_second) in [(Some(100), None), (None, Some(100 * 4096))] {
        let mut scenario = Scenario::new();
        scenario.cluster.config.limits = IoLimits { max_iops, max_bytes_per_second, ..IoLimits::default() };
        let client_id = scenario.attach_volume("db", false).unwrap();
        for _ in 0..11 {
            (0..30).for_each(|tag| scenario.gateway.submit_request(client_id, tag, build_write(0, 4096, 1)));
            (0..30).for_each(|_| _ = scenario.wait_for_completion().unwrap());
        }
        // The last 29 writes are charged after they start.
        assert!((2900..3100).contains(&scenario.now.0.as_millis()), "now={:?}", scenario.now);
    }
}

#[test]
fn delay_overlapping_read_behind_writes_of_client_whose_close_is_unnoticed() {
    let (mut scenario, dead_client_id) = Scenario::create_attached();
    let client_id = scenario.attach_volume("db", false).unwrap();
    for byte in [1, 2] {
        scenario.gateway.submit_request(dead_client_id, 0, build_write(0, 4096, byte));
    }
    scenario.gateway.submit_request(client_id, 0, IoRequest::Read { offset: 0, length: 4096 });
    let results: Vec<_> = (0..3).map(|_| scenario.wait_for_completion().unwrap()).collect();
    assert!(results == [IoOutput::Done, IoOutput::Done, IoOutput::Data(vec![vec![2; 4096].into()])]);
}

#[test]
fn drop_queued_reads_of_released_client() {
    let mut scenario = Scenario::new();
    scenario.cluster.config.limits.max_bytes_per_second = Some(1 << 20);
    let [reader_id, writer_id] = [(); 2].map(|()| scenario.attach_volume("db", false).unwrap());
    scenario.gateway.submit_request(reader_id, 0, IoRequest::Read { offset: 0, length: 32 << 20 });
    scenario.gateway.release_client(reader_id);
    assert_eq!(scenario.execute_request(writer_id, build_write(0, 4096, 1)), Err(IoError::NotAttached));
    assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done));
    assert!(scenario.now.0 < FAILURE_TIMEOUT, "now={:?}", scenario.now);
}

/// The primary answers a read of an unreadable block only after 30 s.
#[test]
fn send_write_beside_many_reads_of_unreadable_block() {
    let (mut scenario, client_id) = Scenario::create_attached();
    (0..32).for_each(|tag| {
        scenario.gateway.submit_request(client_id, tag, IoRequest::Read { offset: 0, length: 1 << 20 })
    });
    let mut read_count = 0;
    // The later writes find the stream as full as the reads can make it.
    for index in 0..3 {
        scenario.gateway.submit_request(client_id, 32 + index, build_write((1 << 30) + index * 4096, 4096, 1));
        let (deadline, mut is_write_sent) = (scenario.now + FAILURE_TIMEOUT * 3, false);
        while scenario.now < deadline {
            for operation in get_operations(&scenario.take_requests()) {
                is_write_sent |= matches!(operation, Operation::Write { .. });
                read_count += u32::from(matches!(operation, Operation::Read { .. }));
            }
            scenario.now = scenario.now + FAILURE_TIMEOUT / 10;
        }
        assert!(is_write_sent, "the write with index={index} waits behind the reads");
    }
    assert_eq!(read_count, 29, "the reads and the unanswered writes fill all but 2 MiB of the stream");
}

#[test]
fn send_writes_behind_reads_of_different_unreadable_blocks() {
    let (mut scenario, client_id) = Scenario::create_attached();
    for index in 0..64 {
        scenario.gateway.submit_request(client_id, index, IoRequest::Read { offset: index * MIB, length: MIB });
    }
    let mut count_sent_writes = |write_index: u64, duration| {
        scenario.gateway.submit_request(client_id, 64 + write_index, build_write((64 + write_index) * MIB, 1 << 20, 1));
        let (deadline, mut write_count) = (scenario.now + duration, 0);
        while scenario.now < deadline {
            let requests = scenario.take_requests();
            let operations = get_operations(&requests);
            write_count += operations.iter().filter(|operation| matches!(operation, Operation::Write { .. })).count();
            scenario.now = scenario.now + FAILURE_TIMEOUT / 10;
        }
        write_count
    };
    assert_eq!(count_sent_writes(0, std::time::Duration::from_secs(2)), 1);
    assert_eq!(count_sent_writes(1, FAILURE_TIMEOUT / 10), 1);
    assert_eq!(count_sent_writes(2, FAILURE_TIMEOUT), 0, "the unanswered writes have used their 2 MiB");
}

#[test]
#[should_panic(expected = "the read waits behind the blocked ones")]
fn send_read_behind_reads_of_different_unreadable_blocks() {
    let (mut scenario, client_id) = Scenario::create_attached();
    for index in 0..=32 {
        scenario.gateway.submit_request(client_id, index, IoRequest::Read { offset: index * MIB, length: MIB });
    }
    let (deadline, mut read_count) = (scenario.now + std::time::Duration::from_secs(25), 0);
    while scenario.now < deadline {
        read_count += get_operations(&scenario.take_requests()).len();
        scenario.now = scenario.now + FAILURE_TIMEOUT / 10;
    }
    assert!(read_count >= 32, "read_count={read_count}");
    assert!(read_count > 32, "the read waits behind the blocked ones");
}

#[test]
fn drop_only_unsent_writes_of_revoked_client() {
    let (mut scenario, revoked_id) = Scenario::create_attached();
    let other_id = scenario.attach_volume("db", false).unwrap();
    scenario.gateway.submit_request(revoked_id, 0, build_write(0, 1, 1));
    let sent_requests = scenario.take_requests();
    scenario.gateway.submit_request(revoked_id, 1, build_write(4096, 1, 3));
    scenario.gateway.submit_request(other_id, 0, build_write(4097, 1, 4));
    scenario.gateway.release_client(revoked_id);
    scenario.gateway.drop_unsent_mutations(scenario.now, revoked_id);
    assert!(scenario.gateway.may_client_write(revoked_id));
    let replies = scenario.deliver_requests(sent_requests);
    scenario.deliver_replies(replies);
    scenario.exchange_messages();
    assert!(!scenario.gateway.may_client_write(revoked_id));
    while scenario.gateway.poll_event().is_some() {}
    for (offset, expected) in [(0, 1), (4096, 0), (4097, 4)] {
        let result = scenario.execute_request(other_id, IoRequest::Read { offset, length: 1 });
        assert_eq!(result, Ok(IoOutput::Data(vec![vec![expected].into()])), "offset={offset}");
    }
}

#[test]
fn drop_coalesced_writes_of_revoked_client_unless_they_cover_another_client() {
    let (mut scenario, revoked_id) = Scenario::create_attached();
    let other_id = scenario.attach_volume("db", false).unwrap();
    for (offset, second_id) in [(0, revoked_id), (4096, other_id)] {
        for (client_id, byte) in [(revoked_id, 1), (second_id, 2), (revoked_id, 3)] {
            scenario.gateway.submit_request(client_id, offset + u64::from(byte), build_write(offset, 1, byte));
        }
    }
    scenario.gateway.release_client(revoked_id);
    scenario.gateway.drop_unsent_mutations(scenario.now, revoked_id);
    scenario.exchange_messages();
    while scenario.gateway.poll_event().is_some() {}
    for (offset, expected) in [(0, 0), (4096, 3)] {
        let result = scenario.execute_request(other_id, IoRequest::Read { offset, length: 1 });
        assert_eq!(result, Ok(IoOutput::Data(vec![vec![expected].into()])), "offset={offset}");
    }
}
