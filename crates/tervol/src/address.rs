//! Checks the addresses in a configuration.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, ensure};

pub fn resolve_address(address: &str) -> Result<SocketAddr> {
    let mut addresses = address.to_socket_addrs().with_context(|| format!("cannot resolve address={address:?}"))?;
    addresses.next().with_context(|| format!("address={address:?} resolves to no IP"))
}

/// For an address that is dialed. Checks only the syntax, because a host name is resolved at every dial.
pub fn validate_address(address: String) -> Result<String> {
    ensure!(
        tervol_transport::is_address_valid(&address),
        "address={address:?} is not a single host:port, such as \"node-1:7100\" or \"[fd00::1]:7100\""
    );
    Ok(address)
}

pub fn validate_controllers(addresses: Vec<String>) -> Result<Vec<String>> {
    ensure!(!addresses.is_empty(), "controllers must list at least one address");
    addresses.into_iter().map(validate_address).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_one_host_with_a_port() {
        for address in ["a:1", "node_1.example.com.:7100", "10.0.0.1:7100", "[::1]:7100"] {
            assert!(validate_address(address.into()).is_ok(), "address={address}");
        }
        for address in
            ["", "a", ":1", "a:0", "a:7100,b:7100", "a:1 b:1", " a:1", "https://a:1", "::1:7100", "10.0.0.256:1"]
        {
            assert!(validate_address(address.into()).is_err(), "address={address}");
        }
    }
}
