//! Runs one call at a time for each volume or snapshot.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use tonic::{Response, Result, Status};

#[derive(Clone, Default)]
pub struct OperationLocks(Arc<Mutex<BTreeSet<String>>>);

impl OperationLocks {
    fn lock_names(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.0.lock().expect("no task panics while it holds the names")
    }

    /// `operation` finishes even if its caller times out, so a retry never runs beside it.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        method: &'static str,
        name: String,
        operation: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<Response<T>> {
        if !self.lock_names().insert(name.clone()) {
            return Err(Status::aborted(format!("an operation for name={name:?} is pending")));
        }
        let locks = self.clone();
        let task = tokio::spawn(async move {
            let result = operation.await;
            locks.lock_names().remove(&name);
            match &result {
                Ok(_) => tracing::info!(method, name, "call succeeded"),
                Err(status) => {
                    tracing::warn!(method, name, code = ?status.code(), error = status.message(), "call failed")
                }
            }
            result.map(Response::new)
        });
        task.await.map_err(|error| Status::internal(error.to_string()))?
    }
}
