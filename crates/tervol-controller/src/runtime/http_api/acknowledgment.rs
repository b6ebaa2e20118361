//! Delays the response to a change until the witnesses have stored it, so that restored controllers cannot undo it.
//! Also withholds the answers of locked or recovering controllers, whose state may be outdated or incomplete.

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;

use super::{ApiResult, Context, SharedContext};
use tervol_api::ApiError;

/// The operator needs these while most servers are down. None of them takes access away, and the promotion that follows a
/// forced recovery waits for the witnesses itself.
const UNWITNESSED_PATHS: [&str; 11] = [
    "/v1/controller-recovery",
    "/v1/controller-recovery/resumption",
    "/v1/volume-resumption",
    "/v1/servers/{name}/mode",
    "/v1/rebalance",
    "/v1/rebuild-limits",
    "/v1/space-limits",
    "/v1/volumes/{name}/rebuild-priority",
    "/v1/volumes/{name}/verifications",
    "/v1/volumes/{name}/recovery-plans",
    "/v1/volumes/{name}/recovery",
];

/// The other routes stay readable while the controllers are locked, for the diagnosis.
const LOCKED_PATH_PREFIXES: [&str; 5] =
    ["/v1/volumes", "/v1/mirrors", "/v1/snapshot-groups", "/v1/grants", "/v1/retained-items"];

pub(super) async fn delay_response(State(context): SharedContext, request: Request, next: Next) -> ApiResult {
    let path = request.extensions().get::<MatchedPath>();
    let is_witnessed =
        request.method() != Method::GET && path.is_some_and(|path| !UNWITNESSED_PATHS.contains(&path.as_str()));
    // The retry of a deletion takes this status for success.
    let is_deletion = request.method() == Method::DELETE;
    let requires_proof = LOCKED_PATH_PREFIXES.iter().any(|prefix| request.uri().path().starts_with(prefix));
    let volume_path = request.uri().path().strip_prefix("/v1/volumes/");
    let volume_name = volume_path.and_then(|path| path.split('/').next()).map(str::to_owned);
    let response = next.run(request).await;
    if requires_proof {
        let (locked, now) = context.shared.lock();
        if locked.core.is_leading() {
            locked.core.validate_authority(now)?;
        }
        let state = locked.core.get_state();
        if let Some(name) = volume_name.filter(|_| response.status() == StatusCode::NOT_FOUND)
            && state.find_volume(&name).is_none()
        {
            state.validate_absence(&name)?;
        }
    }
    if is_witnessed && (response.status().is_success() || is_deletion && response.status() == StatusCode::NOT_FOUND) {
        wait_for_witnesses(&context).await?;
    }
    Ok(response)
}

async fn wait_for_witnesses(context: &Context) -> Result<(), ApiError> {
    let mut driver_turns = context.authority_report.subscribe();
    let mut request = None;
    loop {
        {
            let (mut locked, now) = context.shared.lock();
            locked.core.validate_authority(now)?;
            let (revision, deadline) = *request.get_or_insert_with(|| {
                context.shared.input_signal.notify_one();
                (locked.core.get_state().get_revision(), now + context.timeouts.admin_operation / 2)
            });
            if locked.core.poll_witnesses(revision)? {
                return Ok(());
            }
            if now >= deadline {
                let problem = locked.core.read_status(now)?.describe_witness_problem();
                let suffix = problem.map(|problem| format!("; {problem}")).unwrap_or_default();
                let condition =
                    format!("the servers to store revision={revision}, which the controllers have committed{suffix}");
                return Err(ApiError::Timeout { condition });
            }
        }
        driver_turns.changed().await.map_err(|_| ApiError::NotLeader)?;
    }
}
