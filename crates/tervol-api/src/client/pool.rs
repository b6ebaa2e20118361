//! The HTTP connections to the controllers. A certificate is verified only at its handshake, so no connection outlasts the
//! revocation of a controller.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tervol_transport::{Credentials, Role};

use super::CONNECT_TIMEOUT;

#[derive(Debug)]
pub(super) struct ConnectionPool {
    pub credentials: Credentials,
    current: Mutex<VerifiedClient>,
}

#[derive(Debug)]
struct VerifiedClient {
    http: reqwest::Client,
    /// The result of [`list_min_serials`] before the first connection of `http`.
    min_serials: BTreeMap<String, u64>,
}

impl ConnectionPool {
    pub fn new(credentials: Credentials) -> reqwest::Result<Self> {
        Ok(Self { current: VerifiedClient::new(&credentials)?.into(), credentials })
    }

    fn lock_client(&self) -> MutexGuard<'_, VerifiedClient> {
        self.current.lock().expect("no task panics while it holds the client")
    }

    pub fn get_client(&self) -> reqwest::Client {
        self.lock_client().http.clone()
    }

    /// Must follow each change of the revocations of `credentials`.
    pub fn drop_revoked_connections(&self) -> reqwest::Result<()> {
        let mut current = self.lock_client();
        if current.min_serials != list_min_serials(&self.credentials) {
            *current = VerifiedClient::new(&self.credentials)?;
        }
        Ok(())
    }
}

impl VerifiedClient {
    fn new(credentials: &Credentials) -> reqwest::Result<Self> {
        Ok(Self {
            min_serials: list_min_serials(credentials),
            http: build_http_client(credentials, None, CONNECT_TIMEOUT)?,
        })
    }
}

/// Returns the enforced `min_serial` of each controller, by holder.
fn list_min_serials(credentials: &Credentials) -> BTreeMap<String, u64> {
    let suffix = format!(".{}", Role::Controller);
    let mut revocations = credentials.list_enforced_revocations();
    revocations.retain(|entry| entry.holder.ends_with(&suffix));
    revocations.sort_by_key(|entry| entry.min_serial);
    revocations.into_iter().map(|entry| (entry.holder, entry.min_serial)).collect()
}

struct Resolver;

impl reqwest::dns::Resolve for Resolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        // The port of the URL replaces this one.
        let address = format!("{}:0", name.as_str());
        Box::pin(async move { Ok(Box::new(tervol_transport::resolve_address(&address).await?.into_iter()) as _) })
    }
}

pub fn build_http_client(
    credentials: &Credentials,
    source_ip: Option<IpAddr>,
    connect_timeout: Duration,
) -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder()
        .tls_backend_preconfigured(credentials.build_client_config(Role::Controller))
        .tls_info(true)
        .dns_resolver(Resolver)
        .no_proxy()
        .local_address(source_ip)
        .connect_timeout(connect_timeout)
        .build()
}
