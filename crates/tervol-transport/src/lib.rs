//! Credentials, mutual TLS, and the message network between nodes. Each module depends only on those before it:
//! `accept`, `pki`, `cluster_info_file`, `resolver`, `tls`, `network`.

mod accept;
mod cluster_info_file;
mod network;
mod pki;
mod resolver;
mod tls;

pub use accept::serve_tcp_connections;
pub use cluster_info_file::ClusterInfoFile;
pub use network::{
    FrameDecoder, FrameError, MAX_FRAME_BYTES, Network, NetworkError, NetworkEvent, NetworkOptions, NodeVersions,
    PollingOptions, SegmentCounts, ShardAcceptor, StandbyNodes,
};
pub use pki::{
    ActivePeer, CertificateAuthority, CertificateInfo, Credentials, CredentialsError, Identity, IssueRequest,
    MAX_VALIDITY, PemParts, RevocationStore, Role, SerialFields, TrustError, compute_generation_end,
    find_authority_name, get_current_serial,
};
pub use resolver::{is_address_valid, resolve_address};
pub use rustls;
#[cfg(fuzzing)]
pub use tls::fuzz_target;
