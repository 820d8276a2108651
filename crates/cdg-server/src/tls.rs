//! Loads a node's certificates into rustls.

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::ServerError;
use crate::config::TlsConfig;
use crate::files::read_text_file;

#[derive(Clone)]
pub(crate) struct Tls {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
    pub certificate_pin: Option<String>,
}

impl Tls {
    pub fn load(config: &TlsConfig) -> Result<Self, ServerError> {
        let key = PrivateKeyDer::from_pem_slice(read_text_file(&config.key_file)?.as_bytes())
            .map_err(ServerError::wrap_content(&config.key_file))?;
        #[allow(
            deprecated,
            reason = "ring is the provider that builds with only a C compiler"
        )]
        let provider = Arc::new(CryptoProvider {
            // The default prefers P-384, which adds about 1 ms of processor time to each handshake.
            kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
            ..ring::default_provider()
        });
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(read_certificates(&config.certificate_file)?, key)?;
        // Clients reconnect as new processes or to other nodes, where a ticket is useless.
        server.send_tls13_tickets = 0;

        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(&config.ca_file)? {
            roots.add(certificate)?;
        }
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            certificate_pin: config
                .pin_ca
                .then(|| read_certificate_pin(&config.ca_file))
                .transpose()?,
        })
    }
}

/// Returns the pin of the first certificate in `ca_file`.
pub(crate) fn read_certificate_pin(ca_file: &Path) -> Result<String, ServerError> {
    Ok(cdg_protocol::compute_certificate_pin(
        &read_certificates(ca_file)?[0],
    ))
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
