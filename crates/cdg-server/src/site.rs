//! A site node: it has no replicas and no secret, and only forwards and caches.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use serde::{Deserialize, Serialize};

use crate::client::{Backend, ClientContext, serve_clients};
use crate::config::{Limits, LogConfig, MIB, TlsConfig, read_toml_file};
use crate::descriptors::fit_descriptor_limit;
use crate::forwarding::{Links, Routes, Upstream};
use crate::http::serve_http;
use crate::tls::Tls;
use crate::transport::bind_listener;
use crate::{NodeAddress, ServerError, Service};

const DEFAULT_CACHE_MIB: u32 = 1024;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// The members through which the node finds the cluster.
    pub upstream: Vec<NodeAddress>,
    pub address: NodeAddress,
    pub listen_ip: IpAddr,
    pub shard_count: NonZeroU32,
    #[serde(default)]
    pub allow_plaintext: bool,
    /// Memory for the payloads that have crossed the links to the cluster.
    pub cache_mib: Option<NonZeroU32>,
    pub tls: Option<TlsConfig>,
    #[serde(default, skip_serializing)]
    pub limits: Limits,
    #[serde(default, skip_serializing)]
    pub log: LogConfig,
    #[serde(default, skip_serializing)]
    pub address_map: BTreeMap<String, String>,
}

impl SiteConfig {
    /// Reads the file at `path` and resolves relative paths against its directory. Returns `None` if
    /// it configures a member.
    pub fn load(path: &Path) -> Result<Option<Self>, ServerError> {
        if !read_toml_file::<toml::Table>(path)?.contains_key("upstream") {
            return Ok(None);
        }
        let (mut config, directory): (Self, _) = (
            read_toml_file(path)?,
            path.parent().unwrap_or(Path::new("")),
        );
        if let Some(tls) = &mut config.tls {
            for path in [
                &mut tls.certificate_file,
                &mut tls.key_file,
                &mut tls.ca_file,
            ] {
                *path = directory.join(&path);
            }
        }
        if config.upstream.is_empty() {
            return Err(ServerError::InvalidConfig(
                "upstream lists no member".into(),
            ));
        }
        Ok(Some(config))
    }
}

/// Runs a site node until `stop_signal` completes.
pub fn run_site_node(
    config: &SiteConfig,
    stop_signal: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let tls = config.tls.as_ref().map(Tls::load).transpose()?;
    if tls.is_none() && !config.listen_ip.is_loopback() && !config.allow_plaintext {
        return Err(ServerError::PlaintextListener(config.listen_ip));
    }
    let runtime = tokio::runtime::Runtime::new().map_err(ServerError::Thread)?;
    let bind_service = |service| {
        let _runtime = runtime.enter();
        bind_listener(SocketAddr::new(
            config.listen_ip,
            config.address.get_port(service),
        ))
    };
    let cache_bytes = config.cache_mib.map_or(DEFAULT_CACHE_MIB, u32::from) as usize * MIB;
    let links = Arc::new(Links::new_site(
        tls.clone(),
        config.address_map.clone(),
        cache_bytes,
    ));
    let members = config
        .upstream
        .iter()
        .map(|address| address.to_string().into());
    let upstream = Upstream::new(links.clone(), config.shard_count.get(), members.collect());
    runtime.spawn(upstream.track_membership());
    let context = ClientContext::new(
        Backend::Site(upstream),
        fit_descriptor_limit(config.limits),
        links,
        Routes::new(1),
        Arc::default(),
        runtime.handle().clone(),
    );
    let (validity_sender, validity) = tokio::sync::watch::channel(true);
    let report_readiness = move || {
        std::future::ready(match *validity.borrow() {
            true => (StatusCode::OK, "ready\n"),
            false => (
                StatusCode::SERVICE_UNAVAILABLE,
                "the certificate is invalid\n",
            ),
        })
    };
    let router = Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(report_readiness));
    runtime.spawn(serve_clients(
        bind_service(Service::Client)?,
        context.clone(),
    ));
    runtime.spawn(serve_http(bind_service(Service::Http)?, router, context));
    if let Some((tls, files)) = tls.zip(config.tls.clone()) {
        runtime.spawn(
            tls.monitor_certificate(files, config.address.clone(), move |is_valid| {
                validity_sender.send_replace(is_valid);
            }),
        );
    }
    tracing::info!(address = %config.address, version = env!("CARGO_PKG_VERSION"), "site node started");
    runtime.block_on(stop_signal);
    runtime.shutdown_background();
    Ok(())
}
