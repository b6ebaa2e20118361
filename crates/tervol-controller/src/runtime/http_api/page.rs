//! The web page.

use axum::extract::{Query, State};
use axum::response::IntoResponse;
use utoipa_axum::routes;

use super::cluster::add_runtime_status;
use super::{ApiResult, Routes, SharedContext, confirm_leadership};
use crate::web::{Page, get_response_headers};
use tervol_api::PageQuery;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_page))
}

/// Returns the read-only web page. `tervol web` makes it available to a browser.
#[utoipa::path(get, path = "/v1/page", params(PageQuery), responses((status = OK, body = String, content_type = "text/html")))]
async fn get_page(State(context): SharedContext, Query(query): Query<PageQuery>) -> ApiResult {
    confirm_leadership(&context).await?;
    let mut page = {
        let (locked, now) = context.shared.lock();
        let mut page = Page::collect(&locked.core.read_status(now)?, query)?;
        page.status.mirrors = locked.core.get_state().summarize_mirrors(crate::runtime::commit::read_wall_clock());
        page
    };
    add_runtime_status(&context, &mut page.status);
    let history = context.history.lock().clone();
    // A large cluster takes milliseconds to render, which must not delay a failover.
    let html = tokio::task::spawn_blocking(move || page.render_html(&history)).await.expect("rendering does not panic");
    Ok((get_response_headers(), html).into_response())
}
