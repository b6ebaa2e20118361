//! The key, the certificate and the trusted authorities of one credentials file.

use std::sync::{Arc, LazyLock};
use std::time::SystemTime;

use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;

use super::{CertificateInfo, CredentialsError, TrustError, find_authority_name};

pub(super) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() })
});

pub(crate) struct TlsMaterial {
    pub key_pem: String,
    pub certificate: CertificateInfo,
    pub key: Arc<CertifiedKey>,
    pub authorities: Vec<CertificateDer<'static>>,
    authority_names: Vec<String>,
    pub client_verifier: Arc<dyn ClientCertVerifier>,
    pub server_verifier: Arc<WebPkiServerVerifier>,
}

impl TlsMaterial {
    pub fn new(
        (key, key_pem): (PrivateKeyDer<'static>, String),
        certificate: CertificateDer<'static>,
        authorities: Vec<CertificateDer<'static>>,
    ) -> Result<Self, CredentialsError> {
        let info = CertificateInfo::parse(&certificate).ok_or(CredentialsError::MissingIdentity)?;
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let roots = Arc::new(roots);
        let material = Self {
            key_pem,
            certificate: info,
            key: Arc::new(CertifiedKey::from_der(vec![certificate], key, &PROVIDER)?),
            authority_names: authorities.iter().filter_map(find_authority_name).collect(),
            authorities,
            client_verifier: WebPkiClientVerifier::builder_with_provider(roots.clone(), PROVIDER.clone()).build()?,
            server_verifier: WebPkiServerVerifier::builder_with_provider(roots, PROVIDER.clone()).build()?,
        };
        material.check_authority(&material.certificate)?;
        Ok(material)
    }

    fn check_authority(&self, CertificateInfo { identity, authority, .. }: &CertificateInfo) -> Result<(), TrustError> {
        if !self.authority_names.contains(authority) {
            return Err(TrustError::UnknownAuthority { identity: identity.clone(), authority: authority.clone() });
        }
        Ok(())
    }

    pub fn check_validity(&self, certificate: &CertificateInfo) -> Result<(), TrustError> {
        let CertificateInfo { identity, expires_at, .. } = certificate;
        if SystemTime::now() > *expires_at {
            return Err(TrustError::Expired { identity: identity.clone(), expires_at: *expires_at });
        }
        self.check_authority(certificate)
    }
}
