//! Limits the freed memory that the allocator keeps resident.

use std::path::Path;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};
use tervol_storage::DataDirectory;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// By default, each busy shard keeps the buffers that it has freed in the last second, and `memory_limit` has room for
/// those of `affordable_count` shards. Shards that exist in `data_directory` run even beyond `shard_count`.
pub fn limit_freed_memory(data_directory: &Path, shard_count: usize, affordable_count: usize) {
    // The server's start reports a directory that cannot be opened.
    let stored_count = DataDirectory::lock(data_directory, false).and_then(|directory| directory.count_shards());
    if shard_count.max(stored_count.unwrap_or_default()) > affordable_count {
        // SAFETY: the call only stores an aligned integer, which mimalloc reads anew at each purge. No shard runs yet.
        unsafe { mi_option_set_default(PURGE_DELAY_OPTION, 0) };
    }
}
