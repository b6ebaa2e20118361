//! The event log.

use axum::extract::{Query, State};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{ApiResult, Routes, SharedContext, read_status};
use crate::api::Event;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_events))
}

/// Returns the last matching events, oldest first.
#[utoipa::path(get, path = "/v1/events", params(EventQuery), responses((status = OK, body = Vec<Event>)))]
async fn list_events(State(context): SharedContext, Query(query): Query<EventQuery>) -> ApiResult {
    let limit = query.limit;
    read_status(&context, |reader| Ok(reader.list_events(query.volume.as_deref(), query.after, limit))).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
struct EventQuery {
    volume: Option<String>,
    #[serde(default)]
    after: u64,
    #[serde(default = "super::get_default_page_size")]
    limit: usize,
}
