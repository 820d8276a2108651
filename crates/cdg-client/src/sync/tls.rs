//! The certificates to trust.

use std::path::Path;
use std::sync::Arc;

use cdg_protocol::wire::negotiation::{CLUSTER_HASH_REQUEST, PROTOCOL_NAME};
use cdg_protocol::{compute_certificate_pin, split_token};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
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
    /// An HTTP server with such a certificate.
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
        .with_safe_default_protocol_versions()
        .map_err(convert_setup_error)?;
    let pin = split_token(&config.token)
        .1
        .filter(|_| verification == Verification::PinnedNode);
    let certificates = match (&config.ca_file, pin) {
        (Some(path), None) => read_certificates(path)?,
        (None, None) => rustls_native_certs::load_native_certs().certs,
        (_, Some(pin)) => {
            let verifier = Arc::new(PinVerifier {
                pin: pin.to_owned(),
                algorithms,
            });
            return Ok(builder
                .dangerous()
                .with_custom_certificate_verifier(verifier)
                .with_no_client_auth());
        }
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, SyncError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| {
            SyncError::Invalid(Cause::UnreadableCertificates {
                path: path.to_owned(),
                reason: error.to_string(),
            })
        })
}

/// Accepts a server whose chain leads to the certificate authority that the token pins. That
/// authority signs only the cluster's nodes, so the host name adds nothing and is not checked.
#[derive(Debug)]
struct PinVerifier {
    pin: String,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for PinVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let authority = intermediates
            .iter()
            .find(|certificate| compute_certificate_pin(certificate) == self.pin);
        let mut roots = RootCertStore::empty();
        roots.add(authority.ok_or(CertificateError::UnknownIssuer)?.clone())?;
        let certificate = ParsedCertificate::try_from(end_entity)?;
        verify_server_cert_signed_by_trust_anchor(
            &certificate,
            &roots,
            intermediates,
            now,
            self.algorithms.all,
        )?;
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
