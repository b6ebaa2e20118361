//! The client on whose behalf a task runs. It is task-local, so that no route of the API can omit it.

use tervol_transport::{CertificateInfo, Credentials, Role};

tokio::task_local! {
    static ACTOR: Option<CertificateInfo>;
}

pub(super) async fn run_as_actor<T>(actor: CertificateInfo, future: impl Future<Output = T>) -> T {
    ACTOR.scope(Some(actor), future).await
}

pub(super) async fn run_without_actor<T>(future: impl Future<Output = T>) -> T {
    ACTOR.scope(None, future).await
}

/// Returns `None` outside a request of the API.
pub(super) fn find_actor() -> Option<String> {
    ACTOR.try_with(|actor| Some(actor.as_ref()?.identity.name.clone())).ok()?
}

pub(super) fn find_actor_certificate() -> Option<CertificateInfo> {
    ACTOR.try_with(Clone::clone).ok()?
}

/// Returns `NAME` if the actor has the role `tenant` and is called `NAME` or `NAME.*`.
pub(super) fn find_actor_tenant() -> Option<String> {
    let identity = find_actor_certificate()?.identity;
    identity.name.split('.').next().filter(|_| identity.role == Role::Tenant).map(str::to_owned)
}

pub(super) fn is_actor_refused(credentials: &Credentials) -> bool {
    ACTOR
        .try_with(|actor| actor.as_ref().is_some_and(|actor| credentials.check_certificate(actor).is_err()))
        .unwrap_or(false)
}
