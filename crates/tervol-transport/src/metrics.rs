//! The Prometheus `/metrics` endpoint. It is plain HTTP, so it exposes only numbers.

use std::convert::Infallible;
use std::fmt::{self, Write};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use axum::http::{StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tervol_protocol::{LATENCY_BOUNDS_MICROSECONDS, LatencyHistogram};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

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
                Ok::<_, StatusCode>(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text))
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
    /// Exports each field of two structs: a number or Boolean as one sample, a [`LatencyHistogram`] as a histogram, and
    /// a map of numbers with its keys in the label `kind`. A counter whose name starts with `peak_` is a gauge.
    pub fn send_metrics(self, counters: &impl Serialize, gauges: &impl Serialize) {
        let mut text = String::new();
        let groups = [(serde_json::to_value(gauges), false), (serde_json::to_value(counters), true)];
        write_process_metrics(&mut text, self.credentials_expiry).expect("a String accepts all writes");
        for (fields, is_counter) in groups {
            for (field, value) in fields.iter().filter_map(Value::as_object).flatten() {
                let is_counter = is_counter && !field.starts_with("peak_");
                write_metric(&mut text, self.prefix, field, value, is_counter).expect("a String accepts all writes");
            }
        }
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

fn write_header(text: &mut String, name: &str, description: &str, metric_type: &str) -> fmt::Result {
    writeln!(text, "# HELP {name} {}\n# TYPE {name} {metric_type}", description.replace('_', " "))
}

fn write_process_metrics(text: &mut String, credentials_expiry: Option<SystemTime>) -> fmt::Result {
    if let Some(expiry) = credentials_expiry.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()) {
        write_metric(text, "tervol", "credentials_expiry_timestamp_seconds", &expiry.as_secs().into(), false)?;
    }
    write_header(text, "tervol_build_info", "the version of this node", "gauge")?;
    writeln!(text, "tervol_build_info{{version=\"{}\"}} 1", env!("CARGO_PKG_VERSION"))
}

fn write_metric(text: &mut String, prefix: &str, field: &str, value: &Value, is_counter: bool) -> fmt::Result {
    if let Ok(histogram) = LatencyHistogram::deserialize(value) {
        let name = format!("{prefix}_{field}_seconds");
        write_header(text, &name, field, "histogram")?;
        return write_histogram(text, &name, &histogram);
    }
    let samples = match value {
        Value::Number(_) => vec![(String::new(), value.clone())],
        Value::Bool(flag) => vec![(String::new(), u8::from(*flag).into())],
        Value::Object(counts) => {
            counts.iter().map(|(kind, count)| (format!("{{kind={kind:?}}}"), count.clone())).collect()
        }
        _ => return Ok(()),
    };
    let (suffix, metric_type) = if is_counter { ("_total", "counter") } else { ("", "gauge") };
    let name = format!("{prefix}_{field}{suffix}");
    write_header(text, &name, field, metric_type)?;
    samples.iter().try_for_each(|(labels, number)| writeln!(text, "{name}{labels} {number}"))
}

fn write_histogram(text: &mut String, name: &str, histogram: &LatencyHistogram) -> fmt::Result {
    let mut cumulative_count = 0_u64;
    for (count, bound) in histogram.bucket_counts.iter().zip(LATENCY_BOUNDS_MICROSECONDS) {
        cumulative_count = cumulative_count.saturating_add(*count);
        writeln!(text, "{name}_bucket{{le=\"{}\"}} {cumulative_count}", bound as f64 / 1e6)?;
    }
    let (count, sum_seconds) = (histogram.count_samples(), histogram.sum_microseconds as f64 / 1e6);
    writeln!(text, "{name}_bucket{{le=\"+Inf\"}} {count}\n{name}_sum {sum_seconds}\n{name}_count {count}")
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
