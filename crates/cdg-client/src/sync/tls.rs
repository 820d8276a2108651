//! The choice between TLS and plaintext, and of the certificates to trust.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use cdg_protocol::{compute_certificate_pin, split_token};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::ring::kx_group;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, RootCertStore,
    SignatureScheme,
};

use super::config::parse_host;
use super::{ServerConfig, SyncError};

/// Builds its TLS configuration on first use, because loading the system's roots is slow.
#[derive(Default)]
pub(super) struct TlsConnector(Option<Arc<ClientConfig>>);

impl TlsConnector {
    /// Returns the TLS state for a connection to the advertised `address`, or `None` for plaintext.
    pub fn start_handshake(
        &mut self,
        config: &ServerConfig,
        address: &str,
    ) -> Result<Option<ClientConnection>, SyncError> {
        let host = parse_host(address)?;
        let has_trust_anchor = config.ca_file.is_some() || split_token(&config.token).1.is_some();
        let is_local =
            is_loopback(host) && is_loopback(parse_host(config.get_reachable_address(address))?);
        if config.is_plaintext || (is_local && !has_trust_anchor) {
            return Ok(None);
        }
        let tls_config = match &self.0 {
            Some(tls_config) => tls_config,
            None => self.0.insert(build_tls_config(config)?.into()),
        };
        let name = ServerName::try_from(host.to_owned())
            .map_err(|error| SyncError::Invalid(format!("invalid host {host:?}: {error}")))?;
        ClientConnection::new(tls_config.clone(), name)
            .map(Some)
            .map_err(convert_setup_error)
    }
}

fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host
            .parse()
            .is_ok_and(|address: IpAddr| address.is_loopback())
}

fn convert_setup_error(error: rustls::Error) -> SyncError {
    SyncError::Invalid(format!("cannot configure TLS: {error}"))
}

fn build_tls_config(config: &ServerConfig) -> Result<ClientConfig, SyncError> {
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
    let certificates = match (&config.ca_file, split_token(&config.token).1) {
        (Some(path), _) => read_certificates(path)?,
        (None, None) => rustls_native_certs::load_native_certs().certs,
        (None, Some(pin)) => {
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
            SyncError::Invalid(format!(
                "cannot read certificates from {}: {error}",
                path.display()
            ))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn uses_tls(config: &ServerConfig, address: &str) -> bool {
        TlsConnector::default()
            .start_handshake(config, address)
            .unwrap()
            .is_some()
    }

    #[test]
    fn only_loopback_without_a_trust_anchor_is_plaintext() {
        let mut config = ServerConfig::new("", "secret");
        assert!(!uses_tls(&config, "127.0.0.1:1"));
        assert!(!uses_tls(&config, "[::1]:1"));
        assert!(uses_tls(&config, "node.invalid:1"));
        assert!(uses_tls(
            &ServerConfig::new("", "secret.pin"),
            "localhost:1"
        ));
        config
            .address_map
            .push(("127.0.0.1:1".into(), "node.invalid:1".into()));
        assert!(uses_tls(&config, "127.0.0.1:1"));
        config.is_plaintext = true;
        assert!(!uses_tls(&config, "node.invalid:1"));
    }
}
