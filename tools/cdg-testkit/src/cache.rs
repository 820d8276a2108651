//! A `cdg cache` process on the loopback interface.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::{
    DEFAULT_TIMEOUT, PortRange, Result, Signal, fetch_http, reserve_ports, send_signal,
    spawn_server, wait_until,
};

/// Shares blocks with the other caches of this machine. Dropping it sends SIGKILL.
pub struct CacheProcess {
    process: Child,
    /// The cache's port, and then that of its metrics.
    ports: PortRange,
}

fn format_address(ports: &PortRange, index: u16) -> String {
    format!("127.0.0.1:{}", ports.get_base() + index)
}

impl CacheProcess {
    pub fn start(binary: impl AsRef<Path>, extra_arguments: &[&str]) -> Result<Self> {
        let (ports, mut command) = (reserve_ports(2)?, Command::new(binary.as_ref()));
        command
            .args(["cache", "--peers", "127.0.0.1/32"])
            .args(["--listen", &format_address(&ports, 0)])
            .args(["--metrics", &format_address(&ports, 1)])
            .args(extra_arguments)
            .stderr(Stdio::null());
        let process = spawn_server(command)?;
        let cache = Self { process, ports };
        wait_until("the cache listens", DEFAULT_TIMEOUT, || {
            cache.get_metric("connections")
        })?;
        Ok(cache)
    }

    /// Returns the value for `CDG_CACHE`.
    pub fn get_address(&self) -> String {
        format_address(&self.ports, 0)
    }

    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.process.id(), signal);
    }

    /// Returns the metric `cdg_cache_NAME`, or `None` if the cache does not answer.
    pub fn get_metric(&self, name: &str) -> Option<u64> {
        let text = fetch_http(&format_address(&self.ports, 1), "/metrics")
            .ok()?
            .body;
        let prefix = format!("cdg_cache_{name} ");
        text.lines()
            .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }
}

impl Drop for CacheProcess {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
