//! The client on whose behalf a task runs. It is task-local, so that no route of the API can omit it.

tokio::task_local! {
    static ACTOR: String;
}

pub(super) async fn run_as_actor<T>(actor: String, future: impl Future<Output = T>) -> T {
    ACTOR.scope(actor, future).await
}

/// Returns `None` outside a request of the API.
pub(super) fn find_actor() -> Option<String> {
    ACTOR.try_with(String::clone).ok()
}
