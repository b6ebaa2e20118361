//! The store's I/O executor on a disk that hangs.

use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::faults::{DiskFault, FaultyDisk};
use tervol_storage::{DiskOperation, DiskQueue, FileDisk, FileName, PAGE_SIZE};

/// FUSE completes a write that extends its file inside the submitting system call. If the event loop made that call,
/// the server could neither report the stalled disk nor answer a scrape.
#[test]
fn return_from_submission_while_an_extending_write_hangs() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let faulty_disk = FaultyDisk::mount(directory.path().to_owned())?;
    let (sender, receiver) = mpsc::channel();
    let submit_write = async || -> Result<()> {
        let (queue, mut disk, file) = (DiskQueue::new(), FileDisk::open(faulty_disk.get_mount_point())?, FileName::Wal);
        disk.run_until(&queue, queue.submit(DiskOperation::Open { file, should_create: true })).await?;
        faulty_disk.inject_fault(DiskFault::Hang);
        let data = vec![1; PAGE_SIZE].into();
        let completion = queue.submit(DiskOperation::Write { file, offset: 0, data, is_durable: true });
        disk.submit_requests(&queue);
        sender.send(())?;
        disk.run_until(&queue, completion).await?;
        Ok(())
    };
    thread::scope(|scope| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let event_loop = scope.spawn(move || runtime.block_on(submit_write()));
        let result = receiver.recv_timeout(STEP_TIMEOUT).context("submit_requests did not return");
        faulty_disk.clear_faults();
        event_loop.join().expect("the event loop panicked").and(result)
    })
}
