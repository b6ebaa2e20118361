//! A tokio runtime of its own, for work that must neither delay the core's thread nor wait for it.

use std::io;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Dropping it cancels its tasks.
pub(super) struct ThreadPool(Option<Runtime>);

impl ThreadPool {
    pub fn start(name: &str, thread_count: usize) -> io::Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().thread_name(name).worker_threads(thread_count).enable_all().build()?)))
    }

    /// The sockets and tasks that `future` creates belong to the pool too.
    pub fn spawn_task<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.0.as_ref().expect("the runtime exists until the drop").spawn(future)
    }

    pub async fn run_task<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> T {
        self.spawn_task(future).await.expect("the task does not panic")
    }

    /// Returns when the tasks have released their sockets and files, or else after `timeout`.
    pub async fn stop(mut self, timeout: std::time::Duration) {
        let runtime = self.0.take().expect("the runtime exists until the drop");
        let _ = tokio::task::spawn_blocking(move || runtime.shutdown_timeout(timeout)).await;
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        // A runtime's own drop blocks, which an async task may not do.
        self.0.take().map(Runtime::shutdown_background).unwrap_or_default();
    }
}
