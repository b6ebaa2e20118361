//! The Prometheus `/metrics` endpoint. It is plain HTTP, so it exposes only numbers.

use std::fmt::Write;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::{Context, Poll};

use axum::http::{StatusCode, header};
use serde::Serialize;
use serde_json::Value;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::NetworkError;

const SCRAPE_QUEUE_CAPACITY: usize = 16;

/// Forwards HTTP requests to the task that owns the counters, which therefore need no synchronization.
pub struct MetricsEndpoint {
    scrapes: mpsc::Receiver<Scrape>,
    /// Aborts the HTTP server on drop.
    _server_task: JoinSet<std::io::Result<()>>,
}

/// One pending request.
pub struct Scrape {
    prefix: &'static str,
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
                sender.try_send(Scrape { prefix, response }).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
                let text = text.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
                Ok::<_, StatusCode>(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text))
            };
            let router = axum::Router::new().route("/metrics", axum::routing::get(handler));
            server_task.spawn(axum::serve(listener, router).into_future());
        }
        Ok(Self { scrapes, _server_task: server_task })
    }

    /// Cancel-safe.
    pub async fn receive_scrape(&mut self) -> Scrape {
        poll_fn(|context| self.poll_scrape(context)).await
    }

    pub fn poll_scrape(&mut self, context: &mut Context) -> Poll<Scrape> {
        match self.scrapes.poll_recv(context) {
            Poll::Ready(Some(scrape)) => Poll::Ready(scrape),
            _ => Poll::Pending,
        }
    }
}

impl Scrape {
    /// Reports each numeric or Boolean field of `counters`, with the names of nested fields joined by `_`.
    pub fn send_counters(self, counters: &impl Serialize) {
        let mut text = String::new();
        format_value(&mut text, self.prefix, &serde_json::to_value(counters).unwrap_or_default());
        // The client may have disconnected.
        let _ = self.response.send(text);
    }
}

fn format_value(text: &mut String, name: &str, value: &Value) {
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(field, value)| format_value(text, &format!("{name}_{field}"), value));
        }
        Value::Bool(flag) => format_value(text, name, &u8::from(*flag).into()),
        Value::Number(number) => {
            let kind = if name.ends_with("_total") { "counter" } else { "untyped" };
            writeln!(text, "# TYPE {name} {kind}\n{name} {number}").expect("a String accepts all writes");
        }
        _ => {}
    }
}
