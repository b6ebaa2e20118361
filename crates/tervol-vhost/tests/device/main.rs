//! The device between a scripted driver and an export that the test answers.

mod backend;
mod guest;

use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rand::prelude::*;
use tervol_nbd::{Command, CommandError, CommandOutput, ErrorCode};
use tervol_vhost::ConnectionError;
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_ring::VRING_DESC_F_NEXT;
use virtio_queue::desc::split::Descriptor;

use crate::backend::Backend;
use crate::guest::*;

const WRITE_DATA: Segment = Segment { address: DATA_ADDRESS, length: 4096, is_writable: false };
const READ_DATA: Segment = Segment { is_writable: true, ..WRITE_DATA };

fn connect_guest(is_read_only: bool) -> (Guest, Frontend, Backend) {
    let guest = Guest::new();
    let (backend, socket) = Backend::start(is_read_only);
    let frontend = guest.connect_frontend(socket);
    (guest, frontend, backend)
}

/// The device serves its queues before it answers a message.
fn assert_no_command(frontend: &Frontend, backend: &Backend) {
    frontend.get_features().unwrap();
    assert_eq!(backend.commands.try_recv().ok(), None);
}

fn split_segment(random: &mut SmallRng, segment: Segment) -> Vec<Segment> {
    let mut offsets: Vec<_> =
        (0..4).map(|_| random.random_range(0..=segment.length) >> random.random_range(0..9)).collect();
    offsets.extend([0, segment.length]);
    offsets.sort();
    let build_piece = |range: &[u32]| Segment {
        address: segment.address + u64::from(range[0]),
        length: range[1] - range[0],
        ..segment
    };
    offsets.windows(2).map(build_piece).collect()
}

#[test]
fn transfer_data_in_any_layout_and_ignore_later_changes_of_the_buffer() {
    let (mut guest, _frontend, backend) = connect_guest(false);
    let mut random = SmallRng::seed_from_u64(1);
    for sector in 0..100 {
        let length = random.random_range(1..16) * 512;
        let data: Vec<u8> = (0..length).map(|_| random.random()).collect();
        guest.write_bytes(DATA_ADDRESS, &[encode_header(VIRTIO_BLK_T_OUT, sector), data.clone()].concat());
        let mut segments = split_segment(&mut random, Segment { length: 16 + length, ..WRITE_DATA });
        segments.push(Segment { length: 1, ..READ_DATA });
        guest.submit_chain(0, &segments);
        let (tag, command) = backend.receive_command();
        guest.write_bytes(SCRATCH_ADDRESS, &[0xFF; 32 * PAGE_BYTES as usize]);
        assert_eq!(command, Command::Write { offset: sector * 512, data: data.clone().into() });
        backend.complete_command(tag);
        assert_eq!((guest.wait_for_entry(), guest.read_bytes(DATA_ADDRESS, 2)), ((0, 1), vec![0, 0xFF]));

        guest.write_bytes(DATA_ADDRESS, &encode_header(VIRTIO_BLK_T_IN, sector));
        let mut segments = split_segment(&mut random, Segment { length: 16, ..WRITE_DATA });
        segments.extend(split_segment(&mut random, Segment { length: length + 1, ..READ_DATA }));
        guest.submit_chain(1, &segments);
        let (tag, command) = backend.receive_command();
        assert_eq!(command, Command::Read { offset: sector * 512, length });
        let output = CommandOutput::Data(data.chunks(1000).map(bytes::Bytes::copy_from_slice).collect());
        backend.results.send((tag, Ok(output))).unwrap();
        assert_eq!(guest.wait_for_entry(), (1, length + 1));
        assert_eq!(guest.read_bytes(DATA_ADDRESS, data.len() + 2), [data, vec![0, 0xFF]].concat());
    }
}

fn submit_range_request(guest: &mut Guest, request_type: u32, sector_count: u32, flags: u32) {
    guest.write_bytes(DATA_ADDRESS, [3, 0, sector_count, flags].map(u32::to_le_bytes).as_flattened());
    guest.submit_request(0, request_type, 0, &[Segment { length: 16, ..WRITE_DATA }]);
}

#[test]
fn translate_discard_and_write_zeroes_and_report_errors() {
    let (mut guest, _frontend, backend) = connect_guest(false);
    for (request_type, flags, expected) in [
        (VIRTIO_BLK_T_DISCARD, 0, Command::Trim { offset: 1536, length: 2560 }),
        (VIRTIO_BLK_T_WRITE_ZEROES, 1, Command::Trim { offset: 1536, length: 2560 }),
        (VIRTIO_BLK_T_WRITE_ZEROES, 0, Command::WriteZeros { offset: 1536, length: 2560 }),
    ] {
        submit_range_request(&mut guest, request_type, 5, flags);
        let (tag, command) = backend.receive_command();
        assert_eq!(command, expected);
        backend.results.send((tag, Err(CommandError { code: ErrorCode::Io, message: String::new() }))).unwrap();
        assert_eq!(guest.wait_for_status(), (0, VIRTIO_BLK_S_IOERR));
    }
}

#[test]
fn refuse_invalid_requests() {
    let (mut guest, frontend, backend) = connect_guest(false);
    for (request_type, sector, data, expected) in [
        (VIRTIO_BLK_T_OUT, 0, Segment { length: 513, ..WRITE_DATA }, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_OUT, 0, Segment { address: MEMORY_BYTES - 512, ..WRITE_DATA }, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_OUT, 0, Segment { address: u64::MAX, ..WRITE_DATA }, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_OUT, 1 << 55, WRITE_DATA, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, 0, Segment { length: 1 << 31, ..READ_DATA }, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_DISCARD, 0, Segment { length: 32, ..WRITE_DATA }, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_SECURE_ERASE, 0, WRITE_DATA, VIRTIO_BLK_S_UNSUPP),
    ] {
        guest.submit_request(0, request_type, sector, &[data]);
        assert_eq!(guest.wait_for_status(), (0, expected), "request_type={request_type} length={}", data.length);
    }
    for (request_type, sector_count, flags, expected) in [
        (VIRTIO_BLK_T_DISCARD, 8, 1, VIRTIO_BLK_S_UNSUPP),
        (VIRTIO_BLK_T_WRITE_ZEROES, 8, 2, VIRTIO_BLK_S_UNSUPP),
        (VIRTIO_BLK_T_DISCARD, u32::MAX, 0, VIRTIO_BLK_S_IOERR),
    ] {
        submit_range_request(&mut guest, request_type, sector_count, flags);
        assert_eq!(guest.wait_for_status(), (0, expected), "request_type={request_type} flags={flags}");
    }
    assert_no_command(&frontend, &backend);
}

#[test]
fn refuse_changes_of_a_read_only_export() {
    let (mut guest, frontend, backend) = connect_guest(true);
    assert_ne!(frontend.get_features().unwrap() & 1 << VIRTIO_BLK_F_RO, 0);
    guest.submit_request(0, VIRTIO_BLK_T_OUT, 0, &[WRITE_DATA]);
    assert_eq!(guest.wait_for_status(), (0, VIRTIO_BLK_S_IOERR));
    for request_type in [VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES] {
        submit_range_request(&mut guest, request_type, 8, 0);
        assert_eq!(guest.wait_for_status(), (0, VIRTIO_BLK_S_IOERR));
    }
    assert_no_command(&frontend, &backend);
}

#[test]
fn stop_only_the_queue_with_a_broken_chain() {
    let next_flag = VRING_DESC_F_NEXT as u16;
    for (flags, next_index) in [(next_flag, 0), (next_flag, QUEUE_SIZE), (0, 0)] {
        let (mut guest, frontend, _backend) = connect_guest(false);
        guest.submit_descriptor(1, 0, Descriptor::new(DATA_ADDRESS, 16, flags, next_index));
        guest.submit_request(0, VIRTIO_BLK_T_GET_ID, 0, &[Segment { length: 20, ..READ_DATA }]);
        assert_eq!(guest.wait_for_status(), (0, VIRTIO_BLK_S_OK));
        assert_eq!(guest.read_bytes(DATA_ADDRESS, 3), b"db\0");
        assert_eq!(frontend.get_vring_base(1).unwrap(), 0);
    }
}

#[test]
fn survive_a_driver_that_corrupts_its_rings_at_random() {
    let mut command_count = 0;
    for seed in 0..200 {
        let (mut guest, frontend, backend) = connect_guest(false);
        let mut random = SmallRng::seed_from_u64(seed);
        for _ in 0..40 {
            let data = *[WRITE_DATA, READ_DATA].choose(&mut random).unwrap();
            guest.submit_request(random.random_range(0..2), random.random_range(0..2), 0, &[data]);
            let address = [0, 1024, 2048, SCRATCH_ADDRESS].choose(&mut random).unwrap() + random.random_range(0..80);
            guest.write_bytes(address, &[random.random::<u8>() >> random.random_range(0..8)]);
            guest.kicks[0].write(1).unwrap();
            assert!(frontend.get_features().is_ok(), "seed={seed}");
            for (tag, _) in backend.commands.try_iter().take(random.random_range(0..3)) {
                backend.results.send((tag, Ok(CommandOutput::Data(vec![vec![1; 4096].into()])))).unwrap();
                command_count += 1;
            }
        }
    }
    assert!(command_count > 1000, "command_count={command_count}");
}

/// Submits writes to the sectors 0 to 3, and lets only those to 3 and 1 complete.
fn leave_writes_unanswered(guest: &mut Guest, backend: &Backend) {
    (0..4).for_each(|head_index| guest.submit_request(head_index, VIRTIO_BLK_T_OUT, head_index.into(), &[WRITE_DATA]));
    let tags = [(); 4].map(|()| backend.receive_command().0);
    for head_index in [3, 1] {
        backend.complete_command(tags[usize::from(head_index)]);
        assert_eq!(guest.wait_for_status(), (head_index, VIRTIO_BLK_S_OK));
    }
}

fn check_repeated_writes(guest: &mut Guest, frontend: &Frontend, backend: &Backend) {
    let mut answers = [(); 2].map(|()| {
        let (tag, Command::Write { offset, .. }) = backend.receive_command() else { panic!("expected a write") };
        backend.complete_command(tag);
        (offset / 512, guest.wait_for_status())
    });
    answers.sort();
    assert_eq!(answers, [(0, (0, VIRTIO_BLK_S_OK)), (2, (2, VIRTIO_BLK_S_OK))]);
    assert_no_command(frontend, backend);
    assert_eq!(frontend.get_vring_base(0).unwrap(), 4);
}

#[test]
fn repeat_exactly_the_unanswered_requests_after_a_crash() {
    let (mut guest, _frontend, backend) = connect_guest(false);
    leave_writes_unanswered(&mut guest, &backend);
    drop(backend);
    let (backend, socket) = Backend::start(false);
    let frontend = guest.connect_frontend(socket);
    check_repeated_writes(&mut guest, &frontend, &backend);
}

#[test]
fn continue_the_connection_from_its_saved_state() {
    let (mut guest, frontend, backend) = connect_guest(false);
    leave_writes_unanswered(&mut guest, &backend);
    check_repeated_writes(&mut guest, &frontend, &backend.reload_state());
}

#[test]
fn log_written_pages_and_stop_only_after_the_last_answer() {
    let (mut guest, frontend, backend) = connect_guest(false);
    guest.submit_request(0, VIRTIO_BLK_T_IN, 0, &[Segment { address: DATA_ADDRESS + 512, ..READ_DATA }]);
    let (tag, _) = backend.receive_command();
    let log = tempfile::tempfile().unwrap();
    log.set_len(32).unwrap();
    let region = VhostUserDirtyLogRegion { mmap_size: 32, mmap_offset: 0, mmap_handle: log.as_raw_fd() };
    frontend.set_log_base(0, Some(region)).unwrap();
    let stop = std::thread::spawn(move || frontend.get_vring_base(0).unwrap());
    std::thread::sleep(std::time::Duration::from_millis(50));
    assert!(!stop.is_finished());
    backend.results.send((tag, Ok(CommandOutput::Data(vec![vec![7; 4096].into()])))).unwrap();
    assert_eq!(stop.join().unwrap(), 1);
    let mut bits = [0; 32];
    log.read_exact_at(&mut bits, 0).unwrap();
    let dirty_pages = (0..256).filter(|page_index| bits[*page_index as usize / 8] & 1 << (page_index % 8) != 0);
    let dirty_addresses: Vec<_> = dirty_pages.map(|page_index| page_index * PAGE_BYTES).collect();
    assert_eq!(dirty_addresses, [0, SCRATCH_ADDRESS, DATA_ADDRESS, DATA_ADDRESS + PAGE_BYTES]);
}

#[test]
fn keep_an_answer_while_the_frontend_replaces_the_region() {
    let (mut guest, mut frontend, backend) = connect_guest(false);
    guest.submit_request(0, VIRTIO_BLK_T_OUT, 0, &[WRITE_DATA]);
    let (tag, _) = backend.receive_command();
    frontend.remove_mem_region(&guest.get_region()).unwrap();
    backend.complete_command(tag);
    frontend.add_mem_region(&guest.get_region()).unwrap();
    assert_eq!(guest.wait_for_status(), (0, VIRTIO_BLK_S_OK));
}

#[test]
fn leave_requests_in_the_guest_until_memory_is_free() {
    let (mut guest, frontend, backend) = connect_guest(false);
    let reservations: Vec<_> = std::iter::from_fn(|| backend.memory.try_reserve_bytes(64 << 10)).collect();
    guest.submit_request(0, VIRTIO_BLK_T_IN, 0, &[Segment { length: 64 << 10, ..READ_DATA }]);
    guest.submit_request(1, VIRTIO_BLK_T_FLUSH, 0, &[]);
    assert_no_command(&frontend, &backend);
    drop(reservations);
    let commands = [(); 2].map(|()| backend.receive_command().1);
    assert_eq!(commands, [Command::Read { offset: 0, length: 64 << 10 }, Command::Flush]);
}

#[test]
fn close_the_connection_and_write_nothing_if_the_memory_is_truncated() {
    let (mut guest, _frontend, mut backend) = connect_guest(false);
    guest.file.set_len(DATA_ADDRESS).unwrap();
    guest.submit_request(0, VIRTIO_BLK_T_OUT, 0, &[WRITE_DATA]);
    assert!(matches!(backend.wait_for_error(), ConnectionError::MemoryFault));
    assert_eq!(backend.commands.try_recv().ok(), None);
}

#[test]
fn name_the_cause_of_a_refused_message() {
    for (words, expected) in [
        (&[999_u32, 1, 0][..], "code=999"),
        (&[1, 1, 1 << 20], "size=1048576"),
        (&[2, 1, 4, 0], "request=SET_FEATURES with size=4"),
        (&[8, 1, 8, 0, 100], "queue_size=100"),
        (&[8, 1, 8, 256, 128], "queue_index=256"),
        (&[9, 1, 40, 0, 0, 16, 0, 0, 0, 0, 0, 0, 0], "share=on"),
        (&[12, 1, 8, 0x100, 0], "descriptor_count=0"),
    ] {
        let (mut backend, mut socket) = Backend::start(false);
        socket.write_all(&words.iter().flat_map(|word| word.to_ne_bytes()).collect::<Vec<_>>()).unwrap();
        let message = backend.wait_for_error().to_string();
        assert!(message.contains(expected), "message={message}");
    }
}
