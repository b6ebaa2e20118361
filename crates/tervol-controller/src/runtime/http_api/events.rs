//! The event log.

use axum::extract::{Query, State};
use utoipa_axum::routes;

use super::{ApiResult, Routes, SharedContext, read_status};
use tervol_api::{Event, EventQuery};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_events))
}

/// Returns the last matching events, or the first ones with `is_forward`, oldest first.
#[utoipa::path(get, path = "/v1/events", params(EventQuery), responses((status = OK, body = Vec<Event>)))]
async fn list_events(State(context): SharedContext, Query(query): Query<EventQuery>) -> ApiResult {
    read_status(&context, |reader| reader.list_events(&query)).await
}
