//! Credentials, mutual TLS, the message network between nodes, and the metrics endpoint.

mod authorization;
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
mod record;
mod sender;
mod standby;
mod tls;
mod tls_stream;
mod wakeups;

pub use credentials::{CertificateAuthority, Credentials, CredentialsError};
pub use frame::MAX_FRAME_BYTES;
pub use identity::{Identity, Role};
pub use metrics::{MetricsEndpoint, Scrape};
pub use network::{Network, NetworkError, NetworkEvent, NetworkOptions};
pub use rustls;
