//! How to reach one server address: its routes, and the layers of a connection to it.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use cdg_wire::cache_frame::CACHE_SCHEME;
use cdg_wire::split_token;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};
use tungstenite::http::Uri;

use super::layers::{Layer, LayerStack, Preamble, TlsLayer, WebSocketLayer};
use super::tls::{TlsConfigs, Verification};
use super::{Cause, ServerConfig, SyncError};

const UNPROXIED_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Direct,
    Proxy,
}

struct Proxy {
    name: String,
    authorization: Option<String>,
    /// The TLS configuration and the name of an `https://` proxy.
    tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
}

pub(super) struct Endpoint {
    /// The configured or advertised address.
    pub address: String,
    /// The `host:port` to connect to.
    name: String,
    server_name: ServerName<'static>,
    proxy: Option<Proxy>,
    /// The TLS configuration and the WebSocket URI of an HTTP ingress.
    ingress: Option<Box<(Arc<ClientConfig>, Uri)>>,
    /// The configuration of the TLS session that ends at the node.
    node_tls: Option<Arc<ClientConfig>>,
}

impl Endpoint {
    pub fn parse(
        config: &ServerConfig,
        tls: &mut TlsConfigs,
        address: &str,
    ) -> Result<Self, SyncError> {
        if let Some(name) = address.strip_prefix(CACHE_SCHEME) {
            return Ok(Self {
                address: address.to_owned(),
                name: name.to_owned(),
                server_name: parse_host(name)?,
                proxy: None,
                ingress: None,
                node_tls: None,
            });
        }
        let (name, websocket_uri) = match address.strip_prefix("https://") {
            Some(location) => parse_ingress(location)
                .map(|(name, uri)| (name, Some(uri)))
                .ok_or_else(|| create_address_error(address))?,
            None => (address.to_owned(), None),
        };
        let reachable_name = config.get_reachable_address(&name);
        let (server_name, reachable_host) = (parse_host(&name)?, parse_host(reachable_name)?);
        let is_local = is_loopback(&server_name) && is_loopback(&reachable_host);
        let has_pin = split_token(&config.token).1.is_some();
        let verification = match () {
            _ if config.is_plaintext => None,
            _ if websocket_uri.is_some() => has_pin.then_some(Verification::PinnedNode),
            _ if config.ca_file.is_some() => Some(Verification::NamedNode),
            _ if has_pin => Some(Verification::PinnedNode),
            _ => (!is_local).then_some(Verification::NamedNode),
        };
        let node_tls = verification.map(|verification| tls.get_config(config, verification));
        let ingress = match websocket_uri {
            Some(uri) => Some((tls.get_config(config, Verification::Ingress)?, uri).into()),
            None => None,
        };
        let is_encrypted = node_tls.is_some() || ingress.is_some();
        let proxy = match is_encrypted {
            true => find_proxy(config, tls, reachable_name)?,
            false => None,
        };
        Ok(Self {
            address: address.to_owned(),
            name: reachable_name.to_owned(),
            server_name,
            proxy,
            ingress,
            node_tls: node_tls.transpose()?,
        })
    }

    pub fn is_cache(&self) -> bool {
        self.address.starts_with(CACHE_SCHEME)
    }

    pub fn list_routes(&self) -> &'static [Route] {
        match self.proxy {
            Some(_) => &[Route::Direct, Route::Proxy],
            None => &[Route::Direct],
        }
    }

    /// Returns the `host:port` of the first hop of `route`.
    pub fn get_name(&self, route: Route) -> &str {
        self.get_proxy(route)
            .map_or(&self.name, |proxy| &proxy.name)
    }

    fn get_proxy(&self, route: Route) -> Option<&Proxy> {
        self.proxy.as_ref().filter(|_| route == Route::Proxy)
    }

    pub fn create_layers(&self, route: Route) -> io::Result<LayerStack> {
        let create_tls =
            |config: &Arc<ClientConfig>, name: &ServerName<'static>, requires_protocol| {
                let connection = ClientConnection::new(config.clone(), name.clone());
                io::Result::Ok(Box::new(TlsLayer {
                    connection: connection.map_err(io::Error::other)?,
                    requires_protocol,
                }))
            };
        let mut layers: Vec<Box<dyn Layer>> = Vec::new();
        if let Some(proxy) = self.get_proxy(route) {
            if let Some((config, name)) = &proxy.tls {
                layers.push(create_tls(config, name, false)?);
            }
            let authorization = proxy.authorization.as_deref();
            layers.push(Box::new(Preamble::new_tunnel(&self.name, authorization)));
        }
        if let Some((config, uri)) = self.ingress.as_deref() {
            layers.push(create_tls(config, &self.server_name, false)?);
            layers.push(Box::new(WebSocketLayer::start_upgrade(uri.clone())?));
        }
        match &self.node_tls {
            Some(config) => layers.push(create_tls(config, &self.server_name, true)?),
            None if self.is_cache() => layers.push(Box::new(Preamble::new_cache_greeting())),
            None if layers.is_empty() => layers.push(Box::new(Preamble::new_greeting())),
            None => {}
        }
        Ok(LayerStack(layers))
    }
}

/// Returns the `host:port` and the WebSocket URI of `location`, which is `HOST[:PORT][/PATH]`.
fn parse_ingress(location: &str) -> Option<(String, Uri)> {
    let location = location.trim_end_matches('/');
    let uri: Uri = format!("wss://{location}/sync").parse().ok()?;
    let authority = uri.authority()?;
    let name = match authority.as_str() {
        host if host == authority.host() => format!("{host}:443"),
        name => name.to_owned(),
    };
    (!location.contains(['?', '#'])).then_some((name, uri))
}

/// Returns the proxy for `name`, a `host:port`. One that cannot be used is an error, never a direct route.
pub(super) fn match_proxy(
    config: &ServerConfig,
    name: &str,
) -> Result<Option<Intercept>, SyncError> {
    let Some(url) = config.proxy.as_deref() else {
        return Ok(None);
    };
    let host = parse_host(name)?.to_str().to_ascii_lowercase();
    if UNPROXIED_HOSTS.contains(&&*host) || has_wildcard_match(&config.no_proxy, &host) {
        return Ok(None);
    }
    let target: Uri =
        (format!("https://{name}").parse()).map_err(|_| create_address_error(name))?;
    let match_proxy = |url: &str| {
        let matcher = Matcher::builder().https(url).no(&config.no_proxy);
        matcher.build_lossy().intercept(&target)
    };
    // The matcher gives no proxy for an invalid `url` either, so a valid one tests `no_proxy`.
    if match_proxy("http://proxy.invalid").is_none() {
        return Ok(None);
    }
    let proxy =
        match_proxy(url).filter(|proxy| matches!(proxy.uri().scheme_str(), Some("http" | "https")));
    proxy.map(Some).ok_or_else(|| create_proxy_error(name))
}

/// Matches the entries `*SUFFIX` and `PREFIX*` of `no_proxy`, which [`Matcher`] ignores. `host` is lowercase.
fn has_wildcard_match(no_proxy: &str, host: &str) -> bool {
    let no_proxy = no_proxy.to_ascii_lowercase();
    no_proxy.split(',').map(str::trim).any(|entry| {
        (entry.strip_prefix('*')).is_some_and(|suffix| host.ends_with(suffix))
            || (entry.strip_suffix('*')).is_some_and(|prefix| host.starts_with(prefix))
    })
}

fn create_proxy_error(name: &str) -> SyncError {
    let host = name
        .rsplit_once(':')
        .map_or(name, |(host, _)| host)
        .to_owned();
    SyncError::Invalid(Cause::UnsupportedProxy { host })
}

fn find_proxy(
    config: &ServerConfig,
    tls: &mut TlsConfigs,
    name: &str,
) -> Result<Option<Proxy>, SyncError> {
    let Some(proxy) = match_proxy(config, name)? else {
        return Ok(None);
    };
    let (uri, create_error) = (proxy.uri(), || create_proxy_error(name));
    let host = uri.host().ok_or_else(create_error)?;
    let is_encrypted = uri.scheme_str() == Some("https");
    let name = match uri.authority().map(|authority| authority.as_str()) {
        Some(authority) if authority != host => authority.to_owned(),
        _ => format!("{host}:{}", if is_encrypted { 443 } else { 80 }),
    };
    let server_name = parse_host(&name).map_err(|_| create_error())?;
    let tls_config = is_encrypted.then(|| tls.get_config(config, Verification::Ingress));
    let authorization = proxy.basic_auth().and_then(|value| value.to_str().ok());
    Ok(Some(Proxy {
        name,
        authorization: authorization.map(str::to_owned),
        tls: tls_config.transpose()?.map(|config| (config, server_name)),
    }))
}

/// Fails unless `address` is a `host:port`.
pub(super) fn check_cache_address(address: &str) -> Result<(), SyncError> {
    parse_host(address).map(drop).map_err(|_| {
        let address = address.to_owned();
        SyncError::Invalid(Cause::InvalidCacheAddress { address })
    })
}

/// Returns the host of `name`, which is a `host:port`.
fn parse_host(name: &str) -> Result<ServerName<'static>, SyncError> {
    name.rsplit_once(':')
        .filter(|(_, port)| port.parse::<u16>().is_ok())
        .and_then(|(host, _)| host.trim_matches(['[', ']']).to_owned().try_into().ok())
        .ok_or_else(|| create_address_error(name))
}

fn create_address_error(address: &str) -> SyncError {
    let address = address.to_owned();
    SyncError::Invalid(Cause::InvalidAddress { address })
}

fn is_loopback(host: &ServerName<'_>) -> bool {
    match host {
        ServerName::IpAddress(address) => IpAddr::from(*address).is_loopback(),
        host => host.to_str() == "localhost",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_endpoint(config: &ServerConfig, address: &str) -> Result<Endpoint, SyncError> {
        Endpoint::parse(config, &mut TlsConfigs::default(), address)
    }

    fn uses_tls(config: &ServerConfig, address: &str) -> bool {
        parse_endpoint(config, address).unwrap().node_tls.is_some()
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

    #[test]
    fn proxy_is_not_used_for_plaintext_loopback_or_excluded_hosts() {
        let mut config = ServerConfig::new("", "secret.pin");
        config.proxy = Some("http://user:password@proxy.invalid:8080".into());
        config.no_proxy = ".internal.invalid".into();
        let find_proxy = |config: &_, address| parse_endpoint(config, address).unwrap().proxy;
        let proxy = find_proxy(&config, "node.invalid:1").unwrap();
        assert_eq!(proxy.name, "proxy.invalid:8080");
        assert_eq!(proxy.authorization.unwrap(), "Basic dXNlcjpwYXNzd29yZA==");
        assert!(find_proxy(&config, "node.internal.invalid:1").is_none());
        assert!(find_proxy(&config, "localhost:1").is_none());
        config.is_plaintext = true;
        assert!(find_proxy(&config, "node.invalid:1").is_none());
    }

    #[test]
    fn a_proxy_that_cannot_be_used_is_an_error_unless_the_host_is_excluded() {
        let mut config = ServerConfig::new("", "secret.pin");
        config.no_proxy = "excluded.invalid".into();
        for (url, expected_name) in [
            ("proxy.invalid:3128", Some("proxy.invalid:3128")),
            ("http://proxy.invalid/", Some("proxy.invalid:80")),
            ("https://a:password@[::1]", Some("[::1]:443")),
            ("socks5://a:password@proxy.invalid:1080", None),
            ("socks5h://proxy.invalid", None),
            ("ftp://proxy.invalid", None),
            ("http://proxy.invalid:99999", None),
            ("http://proxy invalid", None),
        ] {
            config.proxy = Some(url.into());
            match parse_endpoint(&config, "node.invalid:1") {
                Ok(endpoint) => assert_eq!(Some(&*endpoint.proxy.unwrap().name), expected_name),
                Err(error) => {
                    let message = error.to_string();
                    assert!(
                        expected_name.is_none() && message.contains("NO_PROXY"),
                        "{url}"
                    );
                    assert!(!message.contains("password"));
                }
            }
            assert!((parse_endpoint(&config, "excluded.invalid:1").unwrap().proxy).is_none());
        }
    }

    #[test]
    fn ingress_url_names_the_websocket() {
        for (location, expected_name, expected_path) in [
            ("a.invalid", "a.invalid:443", "/sync"),
            (
                "a.invalid:8443/tools/cdg/",
                "a.invalid:8443",
                "/tools/cdg/sync",
            ),
            ("[::1]/x", "[::1]:443", "/x/sync"),
        ] {
            let (name, uri) = parse_ingress(location).unwrap();
            assert_eq!((&*name, uri.path()), (expected_name, expected_path));
        }
        for address in ["https://", "https://a:b", "https://a/?x", "http://a:1", "a"] {
            let result = parse_endpoint(&ServerConfig::default(), address);
            assert!(matches!(result, Err(SyncError::Invalid(_))), "{address}");
        }
    }
}
