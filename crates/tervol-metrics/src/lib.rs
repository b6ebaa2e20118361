//! The Prometheus `/metrics` endpoint. It is plain HTTP, so it names a volume only where the operator has enabled that.

mod metric_set;

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use axum::http::{StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tervol_transport::{Credentials, NetworkError, serve_tcp_connections};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

pub use self::metric_set::{MetricSet, Sample};

const SCRAPE_QUEUE_CAPACITY: usize = 16;
/// The port has no authentication, so its clients must not be able to take the node's memory or file descriptors.
const MAX_CONNECTION_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// Forwards HTTP requests to the task that owns the counters, which therefore need no synchronization.
pub struct MetricsEndpoint {
    scrapes: mpsc::Receiver<Scrape>,
    credentials: Option<Credentials>,
    is_notification_pending: bool,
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
        Ok(Self { scrapes, credentials: None, is_notification_pending: false, _server_task: server_task })
    }

    /// Also exports when `credentials` expire.
    pub fn with_credentials(self, credentials: Credentials) -> Self {
        Self { credentials: Some(credentials), ..self }
    }

    /// For a node that polls for scrapes only once it is ready. Its first poll then tells the service manager too.
    pub fn with_readiness_notification(self) -> Self {
        Self { is_notification_pending: true, ..self }
    }

    /// Cancel-safe.
    pub async fn receive_scrape(&mut self) -> Scrape {
        poll_fn(|context| self.poll_scrape(context)).await
    }

    pub fn poll_scrape(&mut self, context: &mut Context) -> Poll<Scrape> {
        if self.is_notification_pending {
            self.is_notification_pending = false;
            let result = sd_notify::notify(&[sd_notify::NotifyState::Ready]);
            result.unwrap_or_else(|error| tracing::warn!(%error, "cannot send READY=1 to NOTIFY_SOCKET"));
        }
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
    /// Answers with the metrics of every process, and those that `add_metrics` adds.
    pub fn send_metrics(self, add_metrics: impl FnOnce(&mut MetricSet)) {
        self.send_metrics_with_volumes(|node_metrics, _| add_metrics(node_metrics));
    }

    /// Like [`Self::send_metrics`]. The names in the second set start with `tervol_volume`.
    pub fn send_metrics_with_volumes(self, add_metrics: impl FnOnce(&mut MetricSet, &mut MetricSet)) {
        let mut process_metrics = MetricSet::new("tervol");
        let version = [(env!("CARGO_PKG_VERSION"), true)];
        process_metrics.add_labeled_gauge("build_info", version, "version", "1, with the version of this node");
        if let Some(time) = self.credentials_expiry.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()) {
            let help = "Unix time at which the credentials of this node expire";
            process_metrics.add_gauge("credentials_expiry_timestamp_seconds", time.as_secs(), help);
        }
        let mut node_metrics = MetricSet::new(self.prefix);
        let mut volume_metrics = MetricSet::new("tervol_volume");
        add_metrics(&mut node_metrics, &mut volume_metrics);
        // The client may have disconnected.
        let _ = self
            .response
            .send([process_metrics, node_metrics, volume_metrics].iter().map(MetricSet::encode_text).collect());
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
    use tervol_protocol::DelayCause;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn serve_metrics_with_types_and_help_texts() {
        let free_port = std::net::TcpListener::bind("127.0.0.10:0").unwrap().local_addr().unwrap().port();
        let address = SocketAddr::from(([127, 0, 0, 10], free_port));
        let mut endpoint = MetricsEndpoint::start(Some(address), "node").await.unwrap();
        let mut client = tokio::net::TcpStream::connect(address).await.unwrap();
        client.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
        endpoint.receive_scrape().await.send_metrics(|metrics| {
            metrics.add_counter("disk_flushes", 3_u64, "Completed flushes");
            metrics.add_labeled_gauge("slow_servers", [(DelayCause::DiskWrite, true)], "cause", "Slow servers");
            metrics.add_labeled_counter("events", Vec::<(String, u64)>::new(), "kind", "Has no sample");
        });
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        let expected = "\n# HELP node_disk_flushes_total Completed flushes\n\
            # TYPE node_disk_flushes_total counter\n\
            node_disk_flushes_total 3\n\
            # HELP node_slow_servers Slow servers\n\
            # TYPE node_slow_servers gauge\n\
            node_slow_servers{cause=\"disk_write\"} 1\n";
        assert!(response.ends_with(expected), "{response}");
    }

    #[tokio::test]
    async fn close_connection_without_request() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        serve_request(listener.accept().await.unwrap().0, axum::Router::new()).await;
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    }
}
