//! Name resolution with a process-wide cache.
//!
//! A lookup blocks for many seconds when a name server is silent. So it runs on its own thread,
//! concurrent callers share it, and the last answer stays in use until a newer one arrives.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The delay between connection attempts to the addresses of one name (RFC 8305).
pub const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// An older answer is refreshed in the background when it is used.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// The addresses of a name, or the error message of its lookup.
pub type Resolution = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
struct CacheEntry {
    addresses: Vec<SocketAddr>,
    resolved_time: Option<Instant>,
    is_resolving: bool,
    callbacks: Vec<Box<dyn FnOnce(Resolution) + Send>>,
}

static CACHE: LazyLock<Mutex<HashMap<String, CacheEntry>>> = LazyLock::new(Mutex::default);

/// Calls `on_resolved` with the addresses of `name`, a `host:port`, in the order to try them. The
/// call is immediate if the name is numeric or was resolved before.
pub fn resolve_name(name: &str, on_resolved: impl FnOnce(Resolution) + Send + 'static) {
    if let Ok(address) = name.parse() {
        return on_resolved(Ok(vec![address]));
    }
    let mut cache = CACHE.lock();
    let entry = cache.entry(name.to_owned()).or_default();
    let is_stale = (entry.resolved_time).is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL);
    if is_stale && !std::mem::replace(&mut entry.is_resolving, true) {
        let name = name.to_owned();
        std::thread::spawn(move || refresh_entry(name));
    }
    if entry.addresses.is_empty() {
        return entry.callbacks.push(Box::new(on_resolved));
    }
    let addresses = entry.addresses.clone();
    drop(cache);
    on_resolved(Ok(addresses));
}

/// Records that `address` accepted a connection, so that it is tried first for `name`.
pub fn prefer_address(name: &str, address: SocketAddr) {
    if let Some(entry) = CACHE.lock().get_mut(name) {
        entry.addresses.sort_by_key(|&other| other != address);
    }
}

fn refresh_entry(name: String) {
    let resolution = name
        .to_socket_addrs()
        .map(interleave_families)
        .map_err(|error| error.to_string());
    let mut cache = CACHE.lock();
    let entry = cache.entry(name).or_default();
    if let Ok(addresses) = &resolution {
        let preferred = entry.addresses.first().copied();
        entry.addresses.clone_from(addresses);
        (entry.addresses).sort_by_key(|&address| Some(address) != preferred);
        entry.resolved_time = Some(Instant::now());
    }
    entry.is_resolving = false;
    let callbacks = std::mem::take(&mut entry.callbacks);
    drop(cache);
    for on_resolved in callbacks {
        on_resolved(resolution.clone());
    }
}

/// Alternates between IPv6 and IPv4, and otherwise keeps the system's order.
fn interleave_families(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut family_counts = [0; 2];
    let mut ranked = Vec::from_iter(addresses.map(|address| {
        let count = &mut family_counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn families_alternate_from_the_first_address() {
        let parse_all = |texts: [&str; 4]| texts.map(|text| text.parse::<SocketAddr>().unwrap());
        let addresses = parse_all(["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"]);
        let expected = parse_all(["[::1]:1", "127.0.0.1:4", "[::1]:2", "[::1]:3"]);
        assert_eq!(interleave_families(addresses.into_iter()), expected);
    }
}
