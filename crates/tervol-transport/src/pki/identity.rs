//! The name and role that a certificate carries, as the DNS name `<name>.<role>.tervol`.

use std::str::FromStr;

use rustls::pki_types::CertificateDer;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use tervol_protocol::{GatewayId, NodeId, ServerId};

use super::CredentialsError;

pub(crate) const DOMAIN_SUFFIX: &str = ".tervol";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "kebab-case")]
#[display(rename_all = "kebab-case")]
pub enum Role {
    Controller,
    Server,
    Gateway,
    Admin,
    ReadOnly,
    /// Connects to a gateway's NBD port.
    NbdClient,
    /// Manages the volumes of one tenant through the API.
    Tenant,
}

impl Role {
    /// Returns the DNS name that every certificate of this role has.
    pub fn get_dns_name(self) -> String {
        format!("{self}{DOMAIN_SUFFIX}")
    }
}

impl FromStr for Role {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, derive_more::Display)]
#[display("{role} {name:?}")]
pub struct Identity {
    pub name: String,
    pub role: Role,
}

impl Identity {
    pub fn new(name: impl Into<String>, role: Role) -> Self {
        Self { name: name.into(), role }
    }

    /// Returns the identity that the other end of an established TLS connection has proved.
    pub fn from_peer(connection: &rustls::CommonState) -> Option<Self> {
        Self::from_certificate(connection.peer_certificates()?.first()?)
    }

    /// Parses the first DNS name of `certificate`, without verifying the signature.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let (name, role) = certificate.valid_dns_names().next()?.strip_suffix(DOMAIN_SUFFIX)?.rsplit_once('.')?;
        Some(Self::new(name, role.parse().ok()?))
    }

    /// Returns `None` for the roles that do not use the node protocol.
    pub fn get_node_id(&self) -> Option<NodeId> {
        match self.role {
            Role::Controller => Some(NodeId::Controller),
            Role::Server => Some(NodeId::Server(ServerId::from_name(&self.name))),
            Role::Gateway => Some(NodeId::Gateway(GatewayId::from_name(&self.name))),
            Role::Admin | Role::ReadOnly | Role::NbdClient | Role::Tenant => None,
        }
    }

    pub fn validate_name(&self) -> Result<(), CredentialsError> {
        let result = rustls::pki_types::DnsName::try_from(self.get_dns_name());
        result.map(drop).map_err(|_| CredentialsError::InvalidName { name: self.name.clone() })
    }

    /// Returns `<name>.<role>`, the key of a revocation.
    pub fn get_holder(&self) -> String {
        format!("{}.{}", self.name, self.role)
    }

    pub(crate) fn get_dns_name(&self) -> String {
        self.get_holder() + DOMAIN_SUFFIX
    }
}
