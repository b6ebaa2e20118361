//! The backlog file returns exactly what was written or nothing, and stays within its share of the disk.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use rand::Rng;
use tervol_protocol::Record;
use tervol_storage::*;

use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;

fn create_records(lsns: Range<u64>) -> Vec<Arc<Record>> {
    lsns.map(|lsn| create_write(lsn, lsn..lsn + 1 + lsn % 3)).collect()
}

fn write_frame(driver: &mut Driver, records: Vec<Arc<Record>>) -> Option<Rc<BacklogFrame>> {
    driver.resolve_future(driver.store.write_backlog_frame(records))
}

fn read_frame(driver: &mut Driver, frame: &Rc<BacklogFrame>) -> Option<Vec<Arc<Record>>> {
    driver.resolve_future(driver.store.read_backlog_frame(frame.clone()))
}

#[test]
fn return_every_frame_while_others_are_freed_and_reused() {
    crate::check_seeds(20, |seed| {
        let mut driver = Driver::new(seed);
        let mut frames = Vec::new();
        for lsn in 1..100 {
            let records = create_records(lsn..lsn + driver.rng.random_range(1..5));
            frames.push((write_frame(&mut driver, records.clone()).unwrap(), records));
            let index = driver.rng.random_range(0..2 * frames.len());
            if index < frames.len() {
                let (frame, expected) = frames.swap_remove(index);
                assert_eq!(read_frame(&mut driver, &frame), Some(expected));
            }
        }
        for (frame, expected) in frames {
            assert_eq!(read_frame(&mut driver, &frame), Some(expected));
        }
        driver.run_for(SECOND);
        assert_eq!(
            (driver.store.get_status().backlog_file_bytes, driver.disk.list_pages(FileName::Backlog)),
            (0, vec![])
        );
    });
}

#[test]
fn return_nothing_after_a_flipped_bit() {
    let mut driver = Driver::new(0);
    let expected = create_records(3..4);
    let frame = write_frame(&mut driver, expected.clone()).unwrap();
    for offset in (0..64).chain((64..PAGE_SIZE as u64).step_by(97)) {
        assert!(driver.disk.flip_bit(FileName::Backlog, offset, offset as u8));
        assert_eq!(read_frame(&mut driver, &frame), None, "offset={offset}");
        driver.disk.flip_bit(FileName::Backlog, offset, offset as u8);
    }
    assert_eq!(read_frame(&mut driver, &frame), Some(expected));
}

#[test]
fn reject_the_earlier_frame_after_a_lost_write() {
    let mut driver = Driver::new(0);
    let old_frame = write_frame(&mut driver, create_records(3..4)).unwrap();
    let old_disk = driver.disk.clone();
    drop(old_frame);
    let frame = write_frame(&mut driver, create_records(6..7)).unwrap();
    assert_eq!(driver.disk.list_pages(FileName::Backlog), old_disk.list_pages(FileName::Backlog));
    driver.disk = old_disk;
    assert_eq!(read_frame(&mut driver, &frame), None);
}

#[test]
fn take_a_fiftieth_of_the_disk_and_report_it_as_available() {
    const FREE_BYTES: u64 = 50 << 20;
    let mut driver = Driver::new(0);
    driver.disk.set_capacity(driver.disk.get_used_bytes() + FREE_BYTES);
    driver.run_for(SECOND);
    let frames: Vec<_> = std::iter::from_fn(|| write_frame(&mut driver, create_records(3..4))).collect();
    driver.run_for(SECOND);
    let status = driver.store.get_status();
    assert_eq!((frames.len(), status.backlog_file_bytes), (128, FREE_BYTES / 50));
    assert_eq!((status.available_bytes, status.has_backlog_file_space), (FREE_BYTES, true));

    driver.disk.set_capacity(driver.disk.get_used_bytes() + status.reserved_bytes - PAGE_SIZE as u64);
    driver.run_for(SECOND);
    let status = driver.store.get_status();
    assert_eq!((status.has_backlog_file_space, status.is_disk_full), (false, false));
}

#[test]
fn fail_a_frame_instead_of_waiting_for_space() {
    let mut driver = Driver::new(0);
    driver.disk.set_capacity(driver.disk.get_used_bytes());
    assert!(write_frame(&mut driver, create_records(1..2)).is_none());
    assert!(driver.fatal_error.take().is_none() && !driver.store.get_status().is_disk_full);
}
