//! A typed client of the HTTP API that finds the leader and retries across leader changes.

mod access;
mod cluster;
mod controller_recovery;
mod controllers;
mod generation;
mod imports;
mod mirrors;
mod pool;
mod retention;
mod revoked_controllers;
mod servers;
mod snapshot_groups;
mod snapshots;
mod tenants;
mod updates;
mod volumes;

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tervol_transport::{ClusterInfoFile, Credentials, RevocationStore};

use self::generation::RequestGeneration;
use self::pool::ConnectionPool;
pub use self::pool::build_http_client;
use crate::{ApiError, GROWN_CLUSTER_HEADER, IdempotencyQuery, RECENT_TOKEN_HEADER, REVOCATION_VERSION_HEADER};
use crate::{GENERATION_HEADER, validate_name, validate_node_name};

const DEFAULT_LEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// Includes the TLS handshake, so a paused controller costs no more than this.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("no controller leader answered within {timeout:?}: {}. A majority of the controllers must run: start \
         them, or see docs/controller-recovery.md if their data is lost", causes.join("; "))]
    NoLeader { timeout: Duration, causes: Vec<String> },
    #[error("the list of controller addresses is empty")]
    NoAddress,
    #[error("TLS failed with every controller; check the credentials: {}", causes.join("; "))]
    Tls { causes: Vec<String> },
    #[error(
        "the controller at {address} sent a response of another version: {cause}. Use a \
         client of the controllers' version, or finish their upgrade"
    )]
    IncompatibleResponse { address: String, cause: String },
    #[error("cannot create the HTTP client: {0}")]
    Setup(#[from] reqwest::Error),
}

#[derive(Clone, Debug)]
pub struct ApiClient {
    pool: Arc<ConnectionPool>,
    /// The end of the last [`Self::refresh_revoked_controllers`].
    refreshed_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// Only grows, so that `leader_index` stays valid.
    addresses: Arc<Mutex<Vec<String>>>,
    /// By address, from the last response of any controller.
    names: Arc<Mutex<BTreeMap<String, String>>>,
    leader_index: Arc<AtomicUsize>,
    /// Whether a response, to this process or an earlier one, has listed added controllers.
    has_cluster_grown: Arc<AtomicBool>,
    /// The `GENERATION_HEADER` of the last response that had one.
    generation: Arc<AtomicU64>,
    leader_timeout: Duration,
    revocation_store: Option<RevocationStore>,
    cluster_info_file: Option<ClusterInfoFile>,
}

impl ApiClient {
    /// `addresses` holds the `host:port` of each controller's API listener.
    pub fn new(credentials: &Credentials, addresses: Vec<String>) -> Result<Self, ClientError> {
        if addresses.is_empty() {
            return Err(ClientError::NoAddress);
        }
        Ok(Self {
            pool: ConnectionPool::new(credentials.clone())?.into(),
            refreshed_at: Arc::default(),
            addresses: Arc::new(addresses.into()),
            names: Arc::default(),
            leader_index: Arc::default(),
            has_cluster_grown: Arc::default(),
            generation: Arc::default(),
            leader_timeout: DEFAULT_LEADER_TIMEOUT,
            revocation_store: None,
            cluster_info_file: None,
        })
    }

    /// Sets how long each call looks for a leader. The default is 10 s. Every controller is tried at least once.
    pub fn with_leader_timeout(self, leader_timeout: Duration) -> Self {
        Self { leader_timeout, ..self }
    }

    /// Keeps `store` current, and asks all controllers which of them are revoked before it trusts one. `store` must have this client's credentials.
    pub fn with_revocation_store(self, store: RevocationStore) -> Self {
        Self { revocation_store: Some(store), ..self }
    }

    fn lock_addresses(&self) -> MutexGuard<'_, Vec<String>> {
        self.addresses.lock().expect("no task panics while it holds the addresses")
    }

    /// Returns the query that confines the retries of a request to the current volume called `name`.
    async fn resolve_volume(&self, name: &str) -> Result<[(&'static str, u64); 1], ClientError> {
        Ok([("volume_id", self.get_volume(name).await?.volume_id.0)])
    }

    /// Like `send_request`, but all attempts share one `idempotency_token`, so a retry cannot undo a later change.
    async fn send_with_token<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        add_parameters: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        let query = IdempotencyQuery { idempotency_token: Some(rand::random()) };
        self.send_request(method, path, |request| add_parameters(request).query(&query)).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        add_parameters: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        self.send_to_leader(method, path, add_parameters, Response::json).await
    }

    async fn send_to_leader<T, Body: Future<Output = reqwest::Result<T>>>(
        &self,
        method: Method,
        path: &str,
        add_parameters: impl Fn(RequestBuilder) -> RequestBuilder,
        read_body: fn(Response) -> Body,
    ) -> Result<T, ClientError> {
        let timeout = if method == Method::GET { READ_TIMEOUT } else { WRITE_TIMEOUT };
        let started_at = Instant::now();
        let mut generation = RequestGeneration::new(self.generation.load(Ordering::Relaxed));
        'rounds: loop {
            // A request to a leader that lost power can outlast the timeout, and its successor must still be tried.
            let is_last_round = started_at.elapsed() >= self.leader_timeout;
            self.refresh_revoked_controllers().await?;
            let mut causes = Vec::new();
            let mut tls_error_count = 0;
            let first_index = self.leader_index.load(Ordering::Relaxed);
            let addresses = self.lock_addresses().clone();
            for index in (first_index..addresses.len()).chain(0..first_index) {
                let address = &addresses[index];
                let request = self
                    .pool
                    .get_client()
                    .request(method.clone(), format!("https://{address}/v1/{path}"))
                    .timeout(timeout);
                // No token outlasts this call, whose last round starts after `leader_timeout`.
                let mut request =
                    request.header(RECENT_TOKEN_HEADER, "true").header(GENERATION_HEADER, generation.generation);
                if self.has_cluster_grown.load(Ordering::Relaxed) {
                    request = request.header(GROWN_CLUSTER_HEADER, "true");
                }
                let outcome = execute_request(self, add_parameters(request), read_body).await;
                if let Ok((result, headers)) = &outcome
                    && generation.record_response(headers.generation, result.as_ref().err())
                {
                    self.leader_index.store(index, Ordering::Relaxed);
                    continue 'rounds;
                }
                match outcome {
                    Ok((Err(error @ (ApiError::NotLeader | ApiError::Overloaded)), _)) => {
                        causes.push(format!("{}: {error}", self.describe_controller(address)))
                    }
                    Ok((result, ResponseHeaders { revocation_version, .. })) => {
                        self.leader_index.store(index, Ordering::Relaxed);
                        if let Err(error) = self.update_revocations(address, revocation_version).await {
                            // The request itself has its result, and the next one repeats the update.
                            tracing::warn!(error, "cannot update the stored revocations");
                        }
                        return Ok(result?);
                    }
                    Err(RequestError::IncompatibleResponse(error)) => {
                        let cause = describe_root_cause(&error);
                        return Err(ClientError::IncompatibleResponse { address: address.clone(), cause });
                    }
                    Err(RequestError::Transport(error)) => {
                        if !error.is_connect() {
                            generation.record_lost_response();
                        }
                        tls_error_count += usize::from(is_tls_error(&error));
                        causes.push(format!("{}: {}", self.describe_controller(address), describe_root_cause(&error)));
                    }
                }
            }
            if tls_error_count == addresses.len() {
                return Err(ClientError::Tls { causes });
            }
            if self.lock_addresses().len() > addresses.len() {
                continue;
            }
            if is_last_round {
                return Err(ClientError::NoLeader { timeout: self.leader_timeout, causes });
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

enum RequestError {
    /// The status is a success, so a retry would only repeat the effect.
    IncompatibleResponse(reqwest::Error),
    Transport(reqwest::Error),
}

struct ResponseHeaders {
    revocation_version: u64,
    generation: Option<u64>,
}

async fn execute_request<T, Body: Future<Output = reqwest::Result<T>>>(
    client: &ApiClient,
    request: RequestBuilder,
    read_body: fn(Response) -> Body,
) -> Result<(Result<T, ApiError>, ResponseHeaders), RequestError> {
    let response = request.send().await.map_err(RequestError::Transport)?;
    client.record_added_controllers(&response);
    client.record_controller_names(&response);
    let parse_header = |name| response.headers().get(name)?.to_str().ok()?.parse().ok();
    let headers = ResponseHeaders {
        revocation_version: parse_header(REVOCATION_VERSION_HEADER).unwrap_or(0),
        generation: parse_header(GENERATION_HEADER),
    };
    headers.generation.inspect(|generation| client.generation.store(*generation, Ordering::Relaxed));
    // `is_decode` is also true for a truncated body.
    let classify_error = |error: reqwest::Error| match error.source() {
        Some(source) if source.is::<serde_json::Error>() => RequestError::IncompatibleResponse(error),
        _ => RequestError::Transport(error),
    };
    let result = if response.status().is_success() {
        Ok(read_body(response).await.map_err(classify_error)?)
    } else {
        Err(response.json().await.map_err(RequestError::Transport)?)
    };
    Ok((result, headers))
}

/// A valid name needs no escaping.
fn format_volume_path(name: &str, suffix: &str) -> Result<String, ApiError> {
    validate_name(name).map(|()| format!("volumes/{name}{suffix}"))
}

fn format_server_path(name: &str, suffix: &str) -> Result<String, ApiError> {
    validate_node_name(name)
        .map(|()| format!("servers/{name}{suffix}"))
        .map_err(|_| ApiError::UnknownServer { name: name.into() })
}

fn is_tls_error(error: &(dyn Error + 'static)) -> bool {
    // The `source` of an I/O error skips the error that it wraps.
    let inner = error.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref());
    error.is::<tervol_transport::rustls::Error>()
        || inner.map(|inner| inner as _).or(error.source()).is_some_and(is_tls_error)
}

pub fn describe_root_cause(mut error: &dyn Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
