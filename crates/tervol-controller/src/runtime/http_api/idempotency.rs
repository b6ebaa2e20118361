//! Binds an `idempotency_token` to the request that carries it.

use std::cell::Cell;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;

use super::Context;
use crate::runtime::commit::commit_commands;
use crate::state::{TokenAge, TokenScope};
use crate::{ClusterState, Command};
use tervol_api::{ApiError, GENERATION_HEADER, RECENT_TOKEN_HEADER};

struct TokenHeaders {
    age: TokenAge,
    request_generation: u64,
    /// Set once the request has reached a leader, which may execute it.
    response_generation: Cell<Option<u64>>,
}

tokio::task_local! {
    static TOKEN_HEADERS: TokenHeaders;
}

pub(super) async fn read_token_header(request: Request, next: Next) -> Response {
    let age = if request.headers().contains_key(RECENT_TOKEN_HEADER) { TokenAge::Recent } else { TokenAge::Unknown };
    let generation = request.headers().get(GENERATION_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
    let headers = TokenHeaders { age, request_generation: generation.unwrap_or(0), response_generation: None.into() };
    let handle_request = async {
        let mut response = next.run(request).await;
        if let Some(generation) = TOKEN_HEADERS.with(|headers| headers.response_generation.get()) {
            response.headers_mut().insert(GENERATION_HEADER, generation.into());
        }
        response
    };
    TOKEN_HEADERS.scope(headers, handle_request).await
}

/// Returns that of the current request.
pub(super) fn get_token_age() -> TokenAge {
    TOKEN_HEADERS.try_with(|headers| headers.age).unwrap_or(TokenAge::Unknown)
}

/// Must precede every effect of the current request. Its client takes a response without the header for one without an effect.
pub(super) fn set_response_generation(state: &ClusterState) {
    _ = TOKEN_HEADERS.try_with(|headers| headers.response_generation.set(Some(state.get_token_generation())));
}

/// Refuses the current request, which has a token, if its first attempt may precede a controller recovery that has lost tokens.
pub(super) fn validate_generation(state: &ClusterState) -> Result<(), ApiError> {
    let generation = state.get_token_generation();
    if TOKEN_HEADERS.try_with(|headers| headers.request_generation).unwrap_or(0) >= generation {
        return Ok(());
    }
    let reason = format!(
        "a controller recovery has lost the idempotency tokens, so this request may have been executed before it. If it \
         is a retry, check its effect. Send every new request with the header \"{GENERATION_HEADER}: {generation}\""
    );
    Err(ApiError::MalformedRequest { reason })
}

/// Returns a token that only a repetition of `request` has, so a reused `token` never suppresses another request.
pub(super) fn bind_token(token: Option<u64>, request: impl Serialize) -> Option<u64> {
    let hash = blake3::hash(&postcard::to_stdvec(&(token?, request)).expect("requests are serializable"));
    hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}

pub(super) fn refuse_expired_token(context: &Context, token: Option<u64>) -> Result<(), ApiError> {
    let Some(token) = token else { return Ok(()) };
    let (locked, _) = context.shared.lock();
    validate_generation(locked.core.get_state())?;
    locked.core.get_state().validate_token(TokenScope::Cluster, token, get_token_age())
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
