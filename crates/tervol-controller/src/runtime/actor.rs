//! The client on whose behalf a task runs. It is task-local, so that no route of the API can omit it.

use tervol_transport::{CertificateInfo, Credentials};

tokio::task_local! {
    static ACTOR: CertificateInfo;
}

pub(super) async fn run_as_actor<T>(actor: CertificateInfo, future: impl Future<Output = T>) -> T {
    ACTOR.scope(actor, future).await
}

/// Returns `None` outside a request of the API.
pub(super) fn find_actor() -> Option<String> {
    ACTOR.try_with(|actor| actor.identity.name.clone()).ok()
}

pub(super) fn is_actor_refused(credentials: &Credentials) -> bool {
    ACTOR.try_with(|actor| credentials.check_certificate(actor).is_err()).unwrap_or(false)
}
