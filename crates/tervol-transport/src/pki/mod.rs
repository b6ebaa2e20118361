//! Who a process is and whom it accepts. [`Credentials`] owns that state, and [`CertificateAuthority`] issues it.

mod authority;
mod certificate;
mod credentials;
mod error;
mod identity;
mod material;
mod migration;
mod revocation_store;
mod serial;
mod serial_log;
mod trust;
mod verifier;

pub use self::authority::{CertificateAuthority, IssueRequest, MAX_VALIDITY};
pub use self::certificate::{CertificateInfo, find_authority_name};
pub use self::credentials::{Credentials, PemParts};
pub use self::error::{CredentialsError, TrustError};
pub use self::identity::{Identity, Role};
pub use self::revocation_store::RevocationStore;
pub use self::trust::ActivePeer;
pub(crate) use self::verifier::get_server_name;
pub use serial::{SerialFields, compute_generation_end, get_current_serial};
