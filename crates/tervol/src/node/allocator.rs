//! Decides when the allocator returns freed memory to the kernel.
//!
//! By default, mimalloc does that once per second, on whichever thread frees next. That stops a shard for several
//! milliseconds, and so do the page faults when it uses the memory again. See `journal/background-work.md`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};
use procfs::process::Process;
use tervol_storage::DataDirectory;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// 24 days. With a negative delay, not even `mi_collect` would purge.
const MAX_PURGE_DELAY_MS: i32 = i32::MAX;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Memory is also returned after this many polls without a purge.
const MAX_POLL_COUNT: u32 = 600;

fn set_purge_delay(delay_ms: i32) {
    // SAFETY: the call only stores an aligned integer, which mimalloc reads anew at each purge. No shard runs yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, delay_ms.into()) };
}

/// `memory_limit_bytes` has room for the freed buffers of `affordable_count` shards. Shards that exist in `data_directory`
/// run even beyond `shard_count`.
pub fn limit_freed_memory(
    data_directory: &Path,
    shard_count: usize,
    affordable_count: usize,
    memory_limit_bytes: u64,
) -> Result<()> {
    // The server's start reports a directory that cannot be opened.
    let stored_count = DataDirectory::lock(data_directory, false).and_then(|directory| directory.count_shards());
    if shard_count.max(stored_count.unwrap_or_default()) > affordable_count {
        set_purge_delay(0);
        return Ok(());
    }
    start_purge_thread(memory_limit_bytes)
}

/// Without `/proc`, the allocator keeps its default.
pub fn start_purge_thread(memory_limit_bytes: u64) -> Result<()> {
    let Ok(process) = Process::myself() else { return Ok(()) };
    // A failed read, such as one without a free descriptor, counts as memory pressure.
    let read_resident_bytes = move || process.statm().map_or(u64::MAX, |sizes| sizes.resident * procfs::page_size());
    let purge_periodically = move || {
        loop {
            let threshold_bytes = compute_purge_threshold(read_resident_bytes(), memory_limit_bytes);
            for _ in 0..MAX_POLL_COUNT {
                std::thread::sleep(POLL_INTERVAL);
                if read_resident_bytes() >= threshold_bytes {
                    break;
                }
            }
            // SAFETY: any thread may call it at any time.
            unsafe { mi_collect(true) };
        }
    };
    std::thread::Builder::new()
        .name("tervol-purge".into())
        .spawn(purge_periodically)
        .context("cannot start a thread")?;
    set_purge_delay(MAX_PURGE_DELAY_MS);
    Ok(())
}

/// Returns the resident size that starts the next purge. `used_bytes` is the size after the last one.
fn compute_purge_threshold(used_bytes: u64, limit_bytes: u64) -> u64 {
    used_bytes + limit_bytes.saturating_sub(used_bytes) / 2
}
