//! The settings of a cache.

use std::net::SocketAddr;

use cdg_wire::blocks::CacheIdentity;
use ipnet::IpNet;

#[derive(Clone)]
pub struct CacheConfig {
    pub identity: CacheIdentity,
    /// Routes come from replicas, so the cache dials no address outside these networks.
    pub peer_networks: Vec<IpNet>,
    pub max_bytes: usize,
}

impl CacheConfig {
    /// Caches with equal `peer_networks` form a group. A cache with none is a group by itself, which
    /// `seed` distinguishes from the others.
    pub fn new(address: SocketAddr, peer_networks: &[IpNet], max_bytes: usize, seed: u64) -> Self {
        let peer_networks = IpNet::aggregate(&peer_networks.to_vec());
        let hash = blake3::hash(format!("{peer_networks:?}").as_bytes());
        let group = match hash.as_bytes().first_chunk() {
            Some(prefix) if !peer_networks.is_empty() => u64::from_le_bytes(*prefix),
            _ => seed,
        };
        Self {
            identity: CacheIdentity { group, address },
            peer_networks,
            max_bytes,
        }
    }

    pub fn is_peer(&self, address: SocketAddr) -> bool {
        address != self.identity.address
            && (self.peer_networks.iter()).any(|network| network.contains(&address.ip()))
    }
}
