//! `tervol web`: a loopback proxy that lets a browser, which has no client certificate, see the controllers' page.
//!
//! It forwards only that page. The random token in the URL keeps out other users of the machine and other web sites.
//! It is not a cookie, which a browser would also send to every other port of the host.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use tervol_api::ApiError;
use tervol_api::PageQuery;
use tervol_api::client::ClientError;
use tervol_controller::web::{get_response_headers, render_error, render_not_found};
use tokio::net::TcpListener;

use super::Client;
use crate::output::{print_line, print_note};

#[derive(clap::Args)]
pub struct WebCommand {
    /// The port on 127.0.0.1 [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

impl WebCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let api = client.api.clone();
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.port));
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on address={address}"))?;
        let token = format!("{:032x}", rand::random::<u128>());
        // Hashes are compared in constant time.
        let token_hash = blake3::hash(token.as_bytes());
        let forward_page = async move |Path(token): Path<String>, Query(query): Query<PageQuery>| {
            if blake3::hash(token.as_bytes()) != token_hash {
                return refuse_request().await.into_response();
            }
            let (status, html) = match api.get_page(&query).await {
                Ok(html) => (StatusCode::OK, html),
                Err(ClientError::Api(error @ (ApiError::UnknownVolume { .. } | ApiError::UnknownServer { .. }))) => {
                    (error.get_status_code(), render_not_found(&error.to_string()))
                }
                Err(ClientError::Api(error)) => (error.get_status_code(), render_error(&error.to_string())),
                Err(error) => (StatusCode::BAD_GATEWAY, render_error(&error.to_string())),
            };
            (status, get_response_headers(), html).into_response()
        };
        let router = axum::Router::new().route("/{token}", axum::routing::get(forward_page)).fallback(refuse_request);
        print_note("Open this URL in a browser. It is valid until this command ends.");
        print_line(format_args!("http://{}/{token}", listener.local_addr()?))?;
        Ok(axum::serve(listener, router).await?)
    }
}

async fn refuse_request() -> impl IntoResponse {
    (StatusCode::FORBIDDEN, "The token is missing or wrong: open the URL that `tervol web` printed.\n")
}
