//! The address of a node, from which its three ports follow.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

const PEER_PORT_OFFSET: u16 = 1;
const HTTP_PORT_OFFSET: u16 = 2;
const MAX_CLIENT_PORT: u16 = u16::MAX - HTTP_PORT_OFFSET;

/// The `host:port` on which clients reach a node. Peers use `port + 1` and HTTP uses `port + 2`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeAddress {
    host: String,
    port: u16,
}

#[derive(Clone, Copy, Debug)]
pub enum Service {
    Client,
    Peer,
    Http,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid node address {0:?}: expected HOST:PORT with PORT in 1..={MAX_CLIENT_PORT}")]
pub struct AddressError(String);

impl NodeAddress {
    /// Returns the host name or IP address, without the brackets of an IPv6 address.
    pub fn get_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    pub fn get_port(&self, service: Service) -> u16 {
        match service {
            Service::Client => self.port,
            Service::Peer => self.port + PEER_PORT_OFFSET,
            Service::Http => self.port + HTTP_PORT_OFFSET,
        }
    }

    /// Returns the `host:port` of `service`.
    pub fn format_service(&self, service: Service) -> String {
        format!("{}:{}", self.host, self.get_port(service))
    }

    pub fn is_loopback(&self) -> bool {
        self.host == "localhost"
            || self
                .get_host()
                .parse()
                .is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// Returns true when the two nodes would listen on a common port of one host.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.host == other.host && self.port.abs_diff(other.port) <= HTTP_PORT_OFFSET
    }

    pub(crate) fn get_server_name(&self) -> ServerName<'static> {
        self.get_host()
            .to_owned()
            .try_into()
            .expect("the host was validated when parsed")
    }
}

impl FromStr for NodeAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        text.rsplit_once(':')
            .and_then(|(host, port)| {
                Some(Self {
                    host: host.to_owned(),
                    port: port.parse().ok()?,
                })
            })
            .filter(|address| (1..=MAX_CLIENT_PORT).contains(&address.port))
            .filter(|address| ServerName::try_from(address.get_host()).is_ok())
            .ok_or_else(|| AddressError(text.to_owned()))
    }
}

impl TryFrom<String> for NodeAddress {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl From<NodeAddress> for String {
    fn from(address: NodeAddress) -> Self {
        address.to_string()
    }
}

impl fmt::Display for NodeAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.format_service(Service::Client))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn service_ports_follow_the_client_port() {
        let address: NodeAddress = "[::1]:7000".parse().unwrap();
        assert!(address.is_loopback());
        assert_eq!(address.get_host(), "::1");
        assert_eq!(address.format_service(Service::Peer), "[::1]:7001");
        assert_eq!(address.format_service(Service::Http), "[::1]:7002");
    }

    #[test]
    fn invalid_addresses_are_rejected() {
        for text in [
            "node",
            ":7000",
            "node:0",
            "node:65534",
            "two words:7000",
            "node:port",
        ] {
            assert!(text.parse::<NodeAddress>().is_err(), "{text}");
        }
    }
}
