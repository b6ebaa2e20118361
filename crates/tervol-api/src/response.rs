//! The HTTP response for an error.

use axum::Json;
use axum::response::{IntoResponse, Response};

use crate::ApiError;

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.get_status_code(), Json(self)).into_response()
    }
}
