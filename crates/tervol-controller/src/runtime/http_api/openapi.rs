//! The OpenAPI description, generated from the handlers.

use axum::Json;
use utoipa::openapi::security::{SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Info, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa_axum::routes;

use super::Routes;
use tervol_api::ApiError;

const SECURITY_SCHEME: &str = "client_certificate";

#[derive(utoipa::OpenApi)]
#[openapi(components(schemas(ApiError)))]
struct SharedSchemas;

pub(super) fn build_routes() -> Routes {
    Routes::with_openapi(<SharedSchemas as utoipa::OpenApi>::openapi()).routes(routes!(get_openapi))
}

/// Returns this description. Unlike the other routes, every controller answers it.
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = OK, body = Object)))]
async fn get_openapi() -> Json<OpenApi> {
    Json(build_openapi())
}

/// Describes every route of the API, with the error response and the authentication that they share.
pub fn build_openapi() -> OpenApi {
    let mut openapi = super::collect_routes().into_openapi();
    openapi.info = Info::new("Tervol controller API", env!("CARGO_PKG_VERSION"));
    openapi.security = Some(vec![SecurityRequirement::new::<_, _, &str>(SECURITY_SCHEME, [])]);
    let components = openapi.components.get_or_insert_default();
    let description = Some("A certificate issued by the cluster's authority.".into());
    components.add_security_scheme(
        SECURITY_SCHEME,
        SecurityScheme::MutualTls { description, deprecated: None, extensions: None },
    );
    let error_response = ResponseBuilder::new()
        .description("An error. After status 503, retry at the next controller.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))));
    components.responses.insert("Error".into(), error_response.build().into());
    for item in openapi.paths.paths.values_mut() {
        for operation in
            [&mut item.get, &mut item.put, &mut item.post, &mut item.delete, &mut item.patch].into_iter().flatten()
        {
            // OpenAPI 3.1 requires a description, which would only repeat the summary.
            if let Some(RefOr::T(response)) = operation.responses.responses.get_mut("200") {
                response.description = "Success".into();
            }
            operation.responses.responses.insert("default".into(), Ref::from_response_name("Error").into());
        }
    }
    openapi
}
