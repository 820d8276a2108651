//! The HTTP client for services outside the cluster.

use std::sync::Arc;

use cdg_client::sync::ServerConfig;
use rustls::pki_types::CertificateDer;
use ureq::config::ConfigBuilder;
use ureq::http::Request;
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
        .proxy(None)
}

/// Gives `request` the proxy that a client would use. A request in clear text has none.
pub(crate) fn select_proxy<B: ureq::AsSendBody>(
    agent: &ureq::Agent,
    request: Request<B>,
) -> Result<Request<B>, ureq::Error> {
    let uri = request.uri();
    let Some(host) = uri.host().filter(|_| uri.scheme_str() == Some("https")) else {
        return Ok(request);
    };
    let mut config = ServerConfig::default();
    config.read_proxy_variables();
    let url = config.find_proxy_url(&format!("{host}:{}", uri.port_u16().unwrap_or(443)));
    Ok(match url.map_err(std::io::Error::other)? {
        Some(url) => (agent
            .configure_request(request)
            .proxy(Some(ureq::Proxy::new(url)?)))
        .build(),
        None => request,
    })
}
