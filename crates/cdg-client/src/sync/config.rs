//! How to reach a cluster.

use std::env;
use std::path::PathBuf;

use cdg_delta::BlobId;

use super::{Cause, SyncError};
use crate::Login;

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
    /// The `http://` or `https://` URL of a CONNECT proxy, which is raced with the direct route.
    pub proxy: Option<String>,
    /// The comma-separated hosts, domains and networks for which `proxy` is not used.
    pub no_proxy: String,
    /// The `host:port` of a `cdg cache`, for large downloads.
    pub cache: Option<String>,
}

impl ServerConfig {
    /// `servers` is comma-separated.
    pub fn new(servers: &str, token: &str) -> Self {
        Self {
            servers: split_list(servers).map(str::to_owned).collect(),
            token: token.trim_start_matches('\u{feff}').trim().to_owned(),
            ..Self::default()
        }
    }

    /// Reads `CDG_SERVER` (unless `servers` is given) and `CDG_TOKEN`, with the saved [`Login`] as
    /// their default, and then calls [`Self::apply_environment`].
    pub fn from_environment(servers: Option<&str>) -> Result<Self, SyncError> {
        Self::find(servers)?.ok_or(SyncError::Unavailable(Cause::NoServer))
    }

    /// As [`Self::from_environment`], but returns `None` if no server is configured.
    pub fn find(servers: Option<&str>) -> Result<Option<Self>, SyncError> {
        match Self::find_servers(servers)? {
            Some(config) if config.token.is_empty() => Err(SyncError::Unauthorized(Cause::NoToken)),
            config => Ok(config),
        }
    }

    /// As [`Self::find`], for a caller with its own credential: `token` may be empty.
    pub fn find_servers(servers: Option<&str>) -> Result<Option<Self>, SyncError> {
        let servers = servers
            .map(str::to_owned)
            .or_else(|| env::var("CDG_SERVER").ok());
        let mut config = Self::new(
            servers.as_deref().unwrap_or_default(),
            &read_variable("CDG_TOKEN"),
        );
        if servers.is_none() || config.token.is_empty() {
            let login = Login::load().map_err(|error| {
                SyncError::Invalid(Cause::from_setup_error("read the saved login", error))
            })?;
            login
                .into_iter()
                .for_each(|login| config.apply_login(login, servers.is_none()));
        }
        if config.servers.is_empty() {
            return Ok(None);
        }
        config.apply_environment().map(Some)
    }

    /// A saved token is never sent to other servers than its own.
    fn apply_login(&mut self, login: Login, needs_servers: bool) {
        let saved = Self::new(&login.servers, &login.token);
        if needs_servers {
            self.servers.clone_from(&saved.servers);
        }
        if self
            .servers
            .iter()
            .all(|server| saved.servers.contains(server))
        {
            (self.ca_file, self.is_plaintext) = (login.ca_file, login.is_plaintext);
            if self.token.is_empty() {
                self.token = saved.token;
            }
        }
    }

    /// Reads `CDG_CA_FILE`, `CDG_ADDRESS_MAP`, `CDG_PLAINTEXT`, `CDG_CACHE`, `HTTPS_PROXY`,
    /// `ALL_PROXY` and `NO_PROXY`.
    pub fn apply_environment(self) -> Result<Self, SyncError> {
        let mut config = self;
        config.ca_file = env::var_os("CDG_CA_FILE")
            .filter(|path| !path.is_empty())
            .map(PathBuf::from)
            .or(config.ca_file);
        config.is_plaintext |= read_variable("CDG_PLAINTEXT") == "1";
        config.cache = Some(read_variable("CDG_CACHE"))
            .filter(|address| !address.is_empty())
            .or(config.cache);
        config.read_proxy_variables();
        for pair in split_list(&read_variable("CDG_ADDRESS_MAP")) {
            let (advertised, reachable) = pair.split_once('=').ok_or_else(|| {
                SyncError::Invalid(Cause::InvalidAddressMapping { entry: pair.into() })
            })?;
            config
                .address_map
                .push((advertised.to_owned(), reachable.to_owned()));
        }
        Ok(config)
    }

    /// Reads `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`.
    pub fn read_proxy_variables(&mut self) {
        let read_first = |names: [&'static str; 2]| {
            names
                .map(read_variable)
                .into_iter()
                .find(|value| !value.is_empty())
        };
        self.proxy = read_first(["HTTPS_PROXY", "https_proxy"])
            .or_else(|| read_first(["ALL_PROXY", "all_proxy"]));
        self.no_proxy = read_first(["NO_PROXY", "no_proxy"]).unwrap_or_default();
    }

    /// Returns the URL of the proxy for an encrypted connection to `name`, a `host:port`.
    pub fn find_proxy_url(&self, name: &str) -> Result<Option<&str>, SyncError> {
        Ok(super::endpoint::match_proxy(self, name)?.and(self.proxy.as_deref()))
    }

    /// Identifies these settings and the present state of `ca_file`, without revealing the token.
    pub fn compute_digest(&self) -> BlobId {
        let Self {
            servers,
            token,
            ca_file,
            address_map,
            is_plaintext,
            proxy,
            no_proxy,
            cache,
        } = self;
        let ca_time = (ca_file.as_ref()).and_then(|path| path.metadata().ok()?.modified().ok());
        let route = (servers, address_map, proxy, no_proxy, cache);
        BlobId::compute(format!("{:?}", (route, token, ca_file, ca_time, is_plaintext)).as_bytes())
    }

    pub(super) fn get_reachable_address<'a>(&'a self, advertised: &'a str) -> &'a str {
        let pair = self
            .address_map
            .iter()
            .find(|(address, _)| address == advertised);
        pair.map_or(advertised, |(_, reachable)| reachable)
    }
}

fn read_variable(name: &str) -> String {
    env::var(name).unwrap_or_default()
}

fn split_list(list: &str) -> impl Iterator<Item = &str> {
    list.split(',')
        .map(str::trim)
        .filter(|item| !item.is_empty())
}
