//! The Prometheus `/metrics` endpoint. It is plain HTTP, so it exposes only numbers.

mod families;

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use axum::http::{StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus::TextEncoder;
use serde::Serialize;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use self::families::{build_families, build_process_families};
use crate::{Credentials, NetworkError, serve_tcp_connections};

const SCRAPE_QUEUE_CAPACITY: usize = 16;
/// The port has no authentication, so its clients must not be able to take the node's memory or file descriptors.
const MAX_CONNECTION_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// Forwards HTTP requests to the task that owns the counters, which therefore need no synchronization.
pub struct MetricsEndpoint {
    scrapes: mpsc::Receiver<Scrape>,
    credentials: Option<Credentials>,
    /// Aborts the HTTP server on drop.
    _server_task: JoinSet<Infallible>,
}

/// One pending request.
pub struct Scrape {
    prefix: &'static str,
    credentials_expiry: Option<SystemTime>,
    response: oneshot::Sender<String>,
}

impl MetricsEndpoint {
    /// Metric names start with `prefix`, such as `tervol_server`. Without an `address`, no scrape ever arrives.
    pub async fn start(address: Option<SocketAddr>, prefix: &'static str) -> Result<Self, NetworkError> {
        let (sender, scrapes) = mpsc::channel(SCRAPE_QUEUE_CAPACITY);
        let mut server_task = JoinSet::new();
        if let Some(address) = address {
            let listener = TcpListener::bind(address).await.map_err(|error| NetworkError::Listen { address, error })?;
            let handler = async move || {
                let (response, text) = oneshot::channel();
                sender
                    .try_send(Scrape { prefix, credentials_expiry: None, response })
                    .map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
                let text = text.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
                Ok::<_, StatusCode>(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
            };
            let router = axum::Router::new().route("/metrics", axum::routing::get(handler));
            server_task.spawn(serve_tcp_connections(listener, MAX_CONNECTION_COUNT, move |socket, _| {
                serve_request(socket, router.clone())
            }));
        }
        Ok(Self { scrapes, credentials: None, _server_task: server_task })
    }

    /// Also exports when `credentials` expire.
    pub fn with_credentials(self, credentials: Credentials) -> Self {
        Self { credentials: Some(credentials), ..self }
    }

    /// Cancel-safe.
    pub async fn receive_scrape(&mut self) -> Scrape {
        poll_fn(|context| self.poll_scrape(context)).await
    }

    pub fn poll_scrape(&mut self, context: &mut Context) -> Poll<Scrape> {
        match self.scrapes.poll_recv(context) {
            Poll::Ready(Some(scrape)) => {
                let credentials_expiry =
                    self.credentials.as_ref().map(|credentials| credentials.get_certificate().expires_at);
                Poll::Ready(Scrape { credentials_expiry, ..scrape })
            }
            _ => Poll::Pending,
        }
    }
}

impl Scrape {
    /// Exports each field of the two structs as one metric.
    pub fn send_metrics(self, counters: &impl Serialize, gauges: &impl Serialize) {
        let mut families = build_process_families(self.credentials_expiry);
        families.extend(build_families(self.prefix, gauges, false));
        families.extend(build_families(self.prefix, counters, true));
        let text = TextEncoder::new().encode_to_string(&families).expect("every family has a name and a sample");
        // The client may have disconnected.
        let _ = self.response.send(text);
    }
}

async fn serve_request(socket: TcpStream, router: axum::Router) {
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder
        .keep_alive(false)
        .max_buf_size(MAX_REQUEST_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT);
    if let Err(error) = builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(router)).await {
        tracing::debug!(%error, "metrics connection failed");
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn close_connection_without_request() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        serve_request(listener.accept().await.unwrap().0, axum::Router::new()).await;
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    }
}
