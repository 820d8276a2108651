//! Loads a node's certificates into rustls, and loads them again when their files change.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cdg_client::sync::AuthorityVerifier;
use cdg_wire::compute_certificate_pin;
use cdg_wire::negotiation::{PROTOCOL_NAME, RELAY_PROTOCOL_NAME};
use parking_lot::RwLock;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::config::TlsConfig;
use crate::files::read_text_file;
use crate::{NodeAddress, ServerError};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Tls {
    /// For peers and HTTP.
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
    /// For the client port.
    pub client_config: Arc<ServerConfig>,
    pub certificate_pin: Option<String>,
    identity: Arc<NodeIdentity>,
}

#[derive(Debug)]
struct NodeIdentity {
    key: RwLock<Arc<CertifiedKey>>,
    provider: Arc<CryptoProvider>,
    /// Those of peers and, with `pin_ca`, of tokens. Each must accept the served chain.
    verifiers: Vec<Arc<AuthorityVerifier>>,
    /// Tokens find it only in the served chain.
    pinned_authority: Option<CertificateDer<'static>>,
}

impl ResolvesServerCert for NodeIdentity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.key.read().clone())
    }
}

impl NodeIdentity {
    fn verify_chain(&self, key: &CertifiedKey, address: &NodeAddress) -> Result<(), ServerError> {
        let (name, now) = (address.get_server_name(), UnixTime::now());
        for verifier in &self.verifiers {
            verifier.verify_server_cert(key.end_entity_cert()?, &key.cert[1..], &name, &[], now)?;
        }
        Ok(())
    }
}

impl Tls {
    #[allow(
        deprecated,
        reason = "ring is the provider that builds with only a C compiler"
    )]
    pub fn load(config: &TlsConfig) -> Result<Self, ServerError> {
        let provider = Arc::new(CryptoProvider {
            // The default prefers P-384, which adds about 1 ms of processor time to each handshake.
            kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
            ..ring::default_provider()
        });
        let authorities = read_certificates(&config.ca_file)?;
        for authority in &authorities {
            RootCertStore::empty().add(authority.clone())?;
        }
        let pinned_authority = (config.pin_ca)
            .then(|| select_signing_authority(config, &authorities, &provider))
            .transpose()?;
        let certificate_pin = pinned_authority.as_deref().map(compute_certificate_pin);
        let key = RwLock::new(read_certified_key(
            config,
            pinned_authority.as_ref(),
            &provider,
        )?);
        let algorithms = provider.signature_verification_algorithms;
        let verifier = Arc::new(AuthorityVerifier::from_file(&config.ca_file, algorithms)?);
        let pin_verifier = (certificate_pin.as_ref())
            .map(|pin| Arc::new(AuthorityVerifier::from_pin(pin, algorithms)));
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_no_client_auth();
        let identity = Arc::new(NodeIdentity {
            key,
            provider: provider.clone(),
            verifiers: pin_verifier.into_iter().chain([verifier]).collect(),
            pinned_authority,
        });
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_cert_resolver(identity.clone());
        server.send_tls13_tickets = 0;
        let mut client_server = server.clone();
        client_server.alpn_protocols = vec![PROTOCOL_NAME.into(), RELAY_PROTOCOL_NAME.into()];
        client_server.ticketer = ring::Ticketer::new()?;
        client_server.send_tls13_tickets = 1;
        client_server.send_half_rtt_data = true;
        Ok(Self {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            client_config: client_server.into(),
            certificate_pin,
            identity,
        })
    }

    /// Serves the certificate in the files of `config` from now on. It keeps the current one if the
    /// new one is not valid for `address`, as while only one of the two files has been replaced.
    fn reload_certificate(
        &self,
        config: &TlsConfig,
        address: &NodeAddress,
    ) -> Result<(), ServerError> {
        let key = read_certified_key(
            config,
            self.identity.pinned_authority.as_ref(),
            &self.identity.provider,
        )?;
        if key.cert != self.identity.key.read().cert {
            self.identity.verify_chain(&key, address)?;
            *self.identity.key.write() = key;
            tracing::info!(expiry_time = ?self.get_expiry_time(), "loaded a new certificate");
        }
        Ok(())
    }

    /// Reloads the certificate periodically. Each time, it tells `report_validity` whether clients and
    /// peers would accept the one that is served.
    pub async fn monitor_certificate(
        self,
        config: TlsConfig,
        address: NodeAddress,
        report_validity: impl Fn(bool),
    ) {
        let mut logged_error = None;
        loop {
            let reload = self.reload_certificate(&config, &address);
            let validity = self
                .identity
                .verify_chain(&self.identity.key.read(), &address);
            report_validity(validity.is_ok());
            let error = (validity
                .map_err(|error| format!("the served certificate is invalid: {error}")))
            .and(reload.map_err(|error| format!("cannot reload the certificate: {error}")))
            .err();
            if let Some(error) = error.as_ref().filter(|_| error != logged_error) {
                tracing::error!("{error}");
            }
            logged_error = error;
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }

    /// Returns the earliest expiry time in the served chain.
    pub fn get_expiry_time(&self) -> Option<SystemTime> {
        let key = self.identity.key.read();
        let chain = key
            .cert
            .iter()
            .filter_map(|der| Certificate::from_der(der).ok());
        chain
            .map(|certificate| {
                certificate
                    .tbs_certificate()
                    .validity()
                    .not_after
                    .to_system_time()
            })
            .min()
    }
}

/// Returns the first of `authorities` that the node's certificate leads to, or else the first of all.
fn select_signing_authority(
    config: &TlsConfig,
    authorities: &[CertificateDer<'static>],
    provider: &CryptoProvider,
) -> Result<CertificateDer<'static>, ServerError> {
    let chain = read_certificates(&config.certificate_file)?;
    let certificate = ParsedCertificate::try_from(&chain[0])?;
    let is_signer = |authority: &&CertificateDer<'static>| {
        let (mut roots, algorithms) = (
            RootCertStore::empty(),
            provider.signature_verification_algorithms.all,
        );
        roots.add((*authority).clone()).is_ok()
            && verify_server_cert_signed_by_trust_anchor(
                &certificate,
                &roots,
                &chain[1..],
                UnixTime::now(),
                algorithms,
            )
            .is_ok()
    };
    Ok(authorities
        .iter()
        .find(is_signer)
        .unwrap_or(&authorities[0])
        .clone())
}

fn read_certified_key(
    config: &TlsConfig,
    pinned_authority: Option<&CertificateDer<'static>>,
    provider: &CryptoProvider,
) -> Result<Arc<CertifiedKey>, ServerError> {
    let key = PrivateKeyDer::from_pem_slice(read_text_file(&config.key_file)?.as_bytes())
        .map_err(ServerError::wrap_content(&config.key_file))?;
    let mut chain = read_certificates(&config.certificate_file)?;
    if let Some(authority) = pinned_authority.filter(|authority| !chain[1..].contains(authority)) {
        chain.push(authority.clone());
    }
    Ok(CertifiedKey::from_der(chain, key, provider)?.into())
}

/// Returns the pin of the first certificate in `ca_file`.
pub(crate) fn read_certificate_pin(ca_file: &Path) -> Result<String, ServerError> {
    Ok(compute_certificate_pin(&read_certificates(ca_file)?[0]))
}

/// Returns at least one certificate.
fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, ServerError> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(read_text_file(path)?.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(ServerError::wrap_content(path))?;
    if certificates.is_empty() {
        return Err(ServerError::wrap_content(path)(
            "the file has no PEM certificate",
        ));
    }
    Ok(certificates)
}
