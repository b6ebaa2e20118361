//! Credentials, mutual TLS, the message network between nodes, and the metrics endpoint.

mod access;
mod authority;
mod authorization;
mod certificate;
mod connection;
mod credentials;
mod dial;
mod frame;
mod handshake;
mod identity;
mod link;
mod listener;
mod metrics;
mod network;
mod offload;
mod polling;
mod receiver;
mod record;
mod send_pipeline;
mod send_queue;
mod sender;
mod standby;
mod tls;
mod tls_stream;
mod trust;
mod wakeups;

pub use authority::{CertificateAuthority, IssueRequest, MAX_VALIDITY, get_current_serial};
pub use certificate::{CertificateInfo, find_authority_name};
pub use credentials::{Credentials, CredentialsError, PemParts};
pub use frame::MAX_FRAME_BYTES;
pub use identity::{Identity, Role};
pub use metrics::{MetricsEndpoint, Scrape};
pub use network::{Network, NetworkError, NetworkEvent, NetworkOptions};
pub use rustls;
pub use trust::TrustError;
