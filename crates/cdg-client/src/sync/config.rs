//! How to reach a cluster.

use std::env;
use std::path::PathBuf;

use super::SyncError;

#[derive(Clone, Default)]
pub struct ServerConfig {
    /// The `host:port` of any nodes or TCP load balancers, or the `https://` URL of an HTTP ingress.
    pub servers: Vec<String>,
    /// `SECRET`, or `SECRET.PIN` to require TLS with the certificate authority that `PIN` names.
    pub token: String,
    /// PEM certificates to trust, instead of a pin or the system's roots. It requires TLS.
    pub ca_file: Option<PathBuf>,
    /// Pairs of an address that the cluster advertises and the address to dial for it.
    pub address_map: Vec<(String, String)>,
    /// Turns TLS off. Otherwise only loopback addresses are ever dialed without it.
    pub is_plaintext: bool,
    /// The `http://` URL of a CONNECT proxy, which is raced with the direct route.
    pub proxy: Option<String>,
    /// The comma-separated hosts, domains and networks for which `proxy` is not used.
    pub no_proxy: String,
}

impl ServerConfig {
    /// `servers` is comma-separated.
    pub fn new(servers: &str, token: &str) -> Self {
        Self {
            servers: split_list(servers).map(str::to_owned).collect(),
            token: token.trim().to_owned(),
            ..Self::default()
        }
    }

    /// Reads `CDG_SERVER` (unless `servers` is given), `CDG_TOKEN`, `CDG_CA_FILE`,
    /// `CDG_ADDRESS_MAP`, `CDG_PLAINTEXT`, `HTTPS_PROXY` and `NO_PROXY`.
    pub fn from_environment(servers: Option<&str>) -> Result<Self, SyncError> {
        let read_variable = |name| env::var(name).unwrap_or_default();
        let mut config = Self::new(
            servers.unwrap_or(&read_variable("CDG_SERVER")),
            &read_variable("CDG_TOKEN"),
        );
        if config.servers.is_empty() {
            return Err(SyncError::Unavailable(
                "no server is configured: set CDG_SERVER or pass --server".into(),
            ));
        }
        if config.token.is_empty() {
            return Err(SyncError::Unauthorized(
                "no token is configured: set CDG_TOKEN".into(),
            ));
        }
        config.ca_file = env::var_os("CDG_CA_FILE")
            .filter(|path| !path.is_empty())
            .map(PathBuf::from);
        config.is_plaintext = read_variable("CDG_PLAINTEXT") == "1";
        let read_first = |names: [&'static str; 2]| {
            names
                .map(read_variable)
                .into_iter()
                .find(|value| !value.is_empty())
        };
        config.proxy = read_first(["HTTPS_PROXY", "https_proxy"]);
        config.no_proxy = read_first(["NO_PROXY", "no_proxy"]).unwrap_or_default();
        for pair in split_list(&read_variable("CDG_ADDRESS_MAP")) {
            let (advertised, reachable) = pair.split_once('=').ok_or_else(|| {
                SyncError::Invalid(format!(
                    "invalid CDG_ADDRESS_MAP entry {pair:?}: expected ADVERTISED=REACHABLE"
                ))
            })?;
            config
                .address_map
                .push((advertised.to_owned(), reachable.to_owned()));
        }
        Ok(config)
    }

    pub(super) fn get_reachable_address<'a>(&'a self, advertised: &'a str) -> &'a str {
        let pair = self
            .address_map
            .iter()
            .find(|(address, _)| address == advertised);
        pair.map_or(advertised, |(_, reachable)| reachable)
    }
}

fn split_list(list: &str) -> impl Iterator<Item = &str> {
    list.split(',')
        .map(str::trim)
        .filter(|item| !item.is_empty())
}
