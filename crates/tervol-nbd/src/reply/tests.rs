use super::*;
use crate::MemoryPool;

const MIB: u32 = 1 << 20;
/// It can retain 12 segments of 1 MiB.
const CAPACITY_BYTES: usize = 96 << 20;

fn get_kept_bytes(queue: &ReplyQueue) -> usize {
    queue.segments.iter().filter_map(Segment::find_bytes).map(Bytes::len).sum()
}

fn send_bytes(queue: &mut ReplyQueue, max_byte_count: usize) -> Vec<u8> {
    let mut slices = [IoSlice::new(&[]); 8];
    let slice_count = queue.fill_slices(&mut slices);
    let output =
        Vec::from_iter(slices[..slice_count].iter().flat_map(|slice| slice.iter()).take(max_byte_count).copied());
    queue.consume_bytes(output.len());
    output
}

#[test]
fn send_same_bytes_after_repeated_evictions() {
    let content = Bytes::from_iter((0..3u32 << 20).map(|index| (index % 251) as u8));
    let read_segments = |offset: u64, length: u32| {
        Vec::from_iter(content[offset as usize..][..length as usize].chunks(700_000).map(Bytes::copy_from_slice))
    };
    let memory = MemoryPool::new(CAPACITY_BYTES).get_export_memory(0);
    let _retention = memory.try_retain_bytes(CAPACITY_BYTES / 8).unwrap();
    for max_send_bytes in [7_001, 16 + UNRESERVED_BYTES as usize, 300_000, 700_016] {
        for is_immutable in [false, true] {
            let (mut queue, mut header) = (ReplyQueue::new(false).with_immutable_data(is_immutable), Header::default());
            (header.offset, header.length) = (7, 2 * MIB);
            queue.push_reply(header, Ok(CommandOutput::Data(read_segments(header.offset, header.length))), 0, None);
            let mut output = Vec::new();
            while queue.get_reply_count() > 0 {
                if let Some((offset, length)) = queue.find_evicted_front() {
                    queue.refill_front(read_segments(offset, length), None).unwrap();
                }
                output.extend(send_bytes(&mut queue, max_send_bytes));
                queue.evict_data(&memory);
                assert!(get_kept_bytes(&queue) <= UNRESERVED_BYTES as usize, "kept_bytes={}", get_kept_bytes(&queue));
            }
            assert!(output[16..] == content[7..][..2 << 20], "max_send_bytes={max_send_bytes}");
        }
    }
}

/// Returns the queue of a client that has stopped after `sent_bytes` of a reply with one segment of zeros.
fn stop_client(memory: &Arc<ExportMemory>, has_late_errors: bool, sent_bytes: usize) -> ReplyQueue {
    let (mut queue, mut header) = (ReplyQueue::new(false).with_late_errors(has_late_errors), Header::default());
    header.length = MIB;
    queue.push_reply(header, Ok(CommandOutput::Data(vec![vec![0; MIB as usize].into()])), 0, None);
    send_bytes(&mut queue, sent_bytes);
    queue.evict_data(memory);
    queue
}

#[test]
fn keep_no_large_segment_without_reservation() {
    let memory = MemoryPool::new(CAPACITY_BYTES).get_export_memory(0);
    let mut queues = Vec::from_iter((0..20).map(|_| stop_client(&memory, false, 16 + 1)));
    for (index, queue) in queues.iter_mut().enumerate() {
        queue.evict_data(&memory);
        let expected = if index < 12 { (true, MIB - 1) } else { (false, UNRESERVED_BYTES) };
        assert_eq!((queue.front_reservation.is_some(), get_kept_bytes(queue) as u32), expected, "index={index}");
    }
    assert!(memory.try_retain_bytes(MIB as usize).is_none());
    send_bytes(&mut queues[0], usize::MAX);
    assert!(memory.try_retain_bytes(MIB as usize).is_some());
}

#[test]
fn refuse_changed_remainder_of_segment_also_after_a_reload() {
    let memory = MemoryPool::new(CAPACITY_BYTES).get_export_memory(0);
    let _retention = memory.try_retain_bytes(CAPACITY_BYTES / 8).unwrap();
    for (has_late_errors, sent_bytes) in [(false, 17), (true, 17), (true, 3), (true, 0)] {
        let queue = stop_client(&memory, has_late_errors, sent_bytes);
        let ((output, ranges), mut restored_queue) = (queue.copy_output(), ReplyQueue::new(false));
        restored_queue.restore_output(output.concat().into(), ranges, &memory);
        for mut queue in [queue, restored_queue] {
            send_bytes(&mut queue, usize::MAX);
            let length = queue.find_evicted_front().unwrap().1 as usize;
            let error = queue.refill_front(vec![vec![1; length].into()], None).unwrap_err();
            assert!(queue.fail_front(error).is_err());
            queue.refill_front(vec![vec![0; length].into()], None).unwrap();
            assert_eq!(send_bytes(&mut queue, usize::MAX).len(), length);
            assert_eq!(queue.get_reply_count(), 0);
        }
    }
}

/// Release 0.3.1 ignores `checksum`, and sends whatever it reads at `offset`.
#[test]
fn save_no_readable_offset_for_remainder_that_can_change() {
    let memory = MemoryPool::new(CAPACITY_BYTES).get_export_memory(0);
    let _retention = memory.try_retain_bytes(CAPACITY_BYTES / 8).unwrap();
    let expected = 1 + u64::from(UNRESERVED_BYTES);
    for is_immutable in [false, true] {
        let queue = stop_client(&memory, false, 16 + 1).with_immutable_data(is_immutable);
        let ((output, ranges), mut restored_queue) = (queue.copy_output(), ReplyQueue::new(false));
        let offset = ranges[0].offset;
        assert!(if is_immutable { offset == expected } else { offset > 1 << 60 }, "offset={offset}");
        restored_queue.restore_output(output.concat().into(), ranges, &memory);
        send_bytes(&mut restored_queue, usize::MAX);
        assert_eq!(restored_queue.find_evicted_front().unwrap().0, expected);
    }
}
