//! The transfer threads of the process. They start on demand and never end.

use std::io;
use std::sync::{LazyLock, Mutex};

use tervol_protocol::Lane;
use tokio::runtime::{Builder, Handle};

const MAX_FOREGROUND_THREAD_COUNT: usize = 8;
const MAX_BASE_THREAD_COUNT: usize = 4;

static CORE_COUNT: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static FOREGROUND_THREADS: Mutex<Vec<Handle>> = Mutex::new(Vec::new());
/// Separate, so that no guest request waits for a chunk.
static BASE_THREADS: Mutex<Vec<Handle>> = Mutex::new(Vec::new());

/// Returns `None` if the connection should stay on the node's thread. Only base lanes share a thread.
pub(super) fn select_thread(lane: Lane) -> Option<Handle> {
    let (threads, name, max_count) = match lane {
        Lane::Base => (&BASE_THREADS, "tervol-base", (*CORE_COUNT / 2).clamp(1, MAX_BASE_THREAD_COUNT)),
        _ => (&FOREGROUND_THREADS, "tervol-transfer", MAX_FOREGROUND_THREAD_COUNT.min(*CORE_COUNT - 1)),
    };
    let mut threads = threads.lock().expect("no holder of the lock panics");
    let count_connections = |thread: &&Handle| thread.metrics().num_alive_tasks();
    if threads.len() < max_count && threads.iter().all(|thread| count_connections(&thread) > 0) {
        threads.extend(
            start_thread(name, lane).inspect_err(|error| tracing::warn!(%error, name, "cannot start a thread")),
        );
    }
    let thread = threads.iter().min_by_key(count_connections);
    thread.filter(|thread| lane == Lane::Base || count_connections(thread) == 0).cloned()
}

fn start_thread(name: &str, lane: Lane) -> io::Result<Handle> {
    // The thread builds the runtime, because dropping one after a failed spawn would panic inside the caller's.
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    let run_thread = move || match Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => {
            let _ = sender.send(Ok(runtime.handle().clone()));
            if lane == Lane::Base {
                tervol_flow::lower_thread_priority();
            }
            runtime.block_on(std::future::pending())
        }
        Err(error) => _ = sender.send(Err(error)),
    };
    std::thread::Builder::new().name(name.to_owned()).spawn(run_thread)?;
    receiver.recv().map_err(io::Error::other)?
}
