//! Credentials, mutual TLS, and the message network between nodes. Each module depends only on those before it:
//! `accept`, `pki`, `resolver`, `tls`, `network`.

mod accept;
mod network;
mod pki;
mod resolver;
mod tls;

pub use accept::serve_tcp_connections;
pub use network::{
    FrameDecoder, FrameError, MAX_FRAME_BYTES, Network, NetworkError, NetworkEvent, NetworkOptions, SegmentCounts,
    ShardAcceptor, StandbyNodes,
};
pub use pki::{
    CertificateAuthority, CertificateInfo, Credentials, CredentialsError, Identity, IssueRequest, MAX_VALIDITY,
    PemParts, RevocationStore, Role, SerialFields, TrustError, compute_generation_end, find_authority_name,
    get_current_serial,
};
pub use resolver::resolve_address;
pub use rustls;
