//! The HTTP client for services outside the cluster.

use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use ureq::config::ConfigBuilder;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::typestate::AgentScope;

/// Trusts `roots`, or else the system's. It follows no redirect, which could send credentials elsewhere.
pub(crate) fn configure_agent(roots: Option<Vec<CertificateDer<'_>>>) -> ConfigBuilder<AgentScope> {
    let roots = roots.unwrap_or_else(|| rustls_native_certs::load_native_certs().certs);
    let roots = (roots.iter()).map(|root| Certificate::from_der(root).to_owned());
    #[allow(
        deprecated,
        reason = "ring is the provider that builds with only a C compiler"
    )]
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into())
        .root_certs(RootCerts::Specific(Arc::new(roots.collect())));
    ureq::Agent::config_builder()
        .tls_config(tls.build())
        .http_status_as_error(false)
        .max_redirects(0)
}
