//! Binds an `idempotency_token` to the request that carries it.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;

use super::Context;
use crate::Command;
use crate::runtime::commit::commit_commands;
use crate::state::{TokenAge, TokenScope};
use tervol_api::{ApiError, RECENT_TOKEN_HEADER};

tokio::task_local! {
    static TOKEN_AGE: TokenAge;
}

pub(super) async fn read_token_header(request: Request, next: Next) -> Response {
    let age = if request.headers().contains_key(RECENT_TOKEN_HEADER) { TokenAge::Recent } else { TokenAge::Unknown };
    TOKEN_AGE.scope(age, next.run(request)).await
}

/// Returns that of the current request.
pub(super) fn get_token_age() -> TokenAge {
    TOKEN_AGE.try_with(|age| *age).unwrap_or(TokenAge::Unknown)
}

/// Returns a token that only a repetition of `request` has, so a reused `token` never suppresses another request.
pub(super) fn bind_token(token: Option<u64>, request: impl Serialize) -> Option<u64> {
    let hash = blake3::hash(&postcard::to_stdvec(&(token?, request)).expect("requests are serializable"));
    hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}

pub(super) fn refuse_expired_token(context: &Context, token: Option<u64>) -> Result<(), ApiError> {
    let Some(token) = token else { return Ok(()) };
    context.shared.lock().0.core.get_state().validate_token(TokenScope::Cluster, token, get_token_age())
}

/// Commits `command` unless the request with `token` is completed. Completes it even if `command` has no effect.
pub(super) async fn commit_once(
    context: &Context,
    token: Option<u64>,
    command: Option<Command>,
) -> Result<(), ApiError> {
    refuse_expired_token(context, token)?;
    let mut commands = Vec::from_iter(command.map(|command| command.with_token(token)));
    commands.extend(token.map(|token| Command::RecordToken { token }));
    if commands.is_empty() { Ok(()) } else { commit_commands(context, commands).await }
}
