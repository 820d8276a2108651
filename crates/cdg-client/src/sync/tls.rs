//! The certificates to trust.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cdg_wire::negotiation::{CLUSTER_HASH_REQUEST, PROTOCOL_NAME};
use cdg_wire::{compute_certificate_pin, split_token};
use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::ring::kx_group;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};

use super::{Cause, ServerConfig, SyncError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verification {
    /// A node whose chain leads to the authority that the token pins.
    PinnedNode,
    /// A node with a certificate for its name, from `ca_file` or the system's roots.
    NamedNode,
    /// An HTTP server or proxy with such a certificate.
    Ingress,
}

/// Builds each configuration on first use, because loading the system's roots is slow. A
/// configuration also holds the tickets that resume its sessions.
#[derive(Default)]
pub(super) struct TlsConfigs([Option<Arc<ClientConfig>>; 3]);

impl TlsConfigs {
    pub fn get_config(
        &mut self,
        config: &ServerConfig,
        verification: Verification,
    ) -> Result<Arc<ClientConfig>, SyncError> {
        let cached = &mut self.0[verification as usize];
        if let Some(tls_config) = cached {
            return Ok(tls_config.clone());
        }
        let mut tls_config = build_tls_config(config, verification)?;
        tls_config.alpn_protocols = match verification {
            Verification::Ingress => vec!["http/1.1".into()],
            _ => vec![PROTOCOL_NAME.into(), CLUSTER_HASH_REQUEST.into()],
        };
        Ok(cached.insert(tls_config.into()).clone())
    }
}

fn convert_setup_error(error: rustls::Error) -> SyncError {
    SyncError::Invalid(Cause::from_setup_error("configure TLS", error))
}

fn build_tls_config(
    config: &ServerConfig,
    verification: Verification,
) -> Result<ClientConfig, SyncError> {
    #[allow(
        deprecated,
        reason = "ring is the provider that builds with only a C compiler"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default prefers P-384, which takes about 1 ms of processor time on each side.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let algorithms = provider.signature_verification_algorithms;
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(convert_setup_error)?;
    let pin = split_token(&config.token)
        .1
        .filter(|_| verification == Verification::PinnedNode);
    let verifier = match (&config.ca_file, pin) {
        (_, Some(pin)) => AuthorityVerifier::from_pin(pin, algorithms),
        (Some(path), None) => AuthorityVerifier::from_file(path, algorithms)?,
        (None, None) => {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            return Ok(builder.with_root_certificates(roots).with_no_client_auth());
        }
    };
    Ok(builder
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth())
}

fn read_roots(path: &Path) -> Result<RootCertStore, SyncError> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| {
            SyncError::Invalid(Cause::UnreadableCertificates {
                path: path.to_owned(),
                reason: error.to_string(),
            })
        })?;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    Ok(roots)
}

/// Accepts a server whose chain leads to a pinned authority, or to one in a file.
#[derive(Debug)]
pub struct AuthorityVerifier {
    authorities: Authorities,
    algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Debug)]
enum Authorities {
    Pin(String),
    File {
        path: PathBuf,
        roots: RwLock<RootCertStore>,
    },
}

impl AuthorityVerifier {
    /// The pinned authority signs only the cluster's nodes, so the host name adds nothing and is not checked.
    pub fn from_pin(pin: &str, algorithms: WebPkiSupportedAlgorithms) -> Self {
        Self {
            authorities: Authorities::Pin(pin.to_owned()),
            algorithms,
        }
    }

    /// Reads `path` again before it refuses a chain, so that a running process trusts a new authority.
    pub fn from_file(
        path: &Path,
        algorithms: WebPkiSupportedAlgorithms,
    ) -> Result<Self, SyncError> {
        Ok(Self {
            authorities: Authorities::File {
                path: path.to_owned(),
                roots: read_roots(path)?.into(),
            },
            algorithms,
        })
    }
}

impl ServerCertVerifier for AuthorityVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let certificate = ParsedCertificate::try_from(end_entity)?;
        let verify_chain = |roots: &RootCertStore| {
            let algorithms = self.algorithms.all;
            verify_server_cert_signed_by_trust_anchor(
                &certificate,
                roots,
                intermediates,
                now,
                algorithms,
            )
        };
        match &self.authorities {
            Authorities::Pin(pin) => {
                let authority = intermediates
                    .iter()
                    .find(|certificate| compute_certificate_pin(certificate) == *pin);
                let mut roots = RootCertStore::empty();
                roots.add(authority.ok_or(CertificateError::UnknownIssuer)?.clone())?;
                verify_chain(&roots)?;
            }
            Authorities::File { path, roots } => {
                let result = verify_chain(&roots.read());
                if let Err(error) = result {
                    let current_roots = read_roots(path).map_err(|_| error)?;
                    verify_chain(&current_roots)?;
                    *roots.write() = current_roots;
                }
                verify_server_name(&certificate, server_name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
