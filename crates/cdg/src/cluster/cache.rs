//! `cdg cache`: process-wide settings around a cache.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use anyhow::{Context, Result, ensure};
use cdg_buffer::allocator::enable_region;
use cdg_cache::{CacheConfig, IpNet, run_cache};
use tokio::net::TcpListener;

use super::allocator::delay_memory_release;
use super::signals::StopSignal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The address for replicas and for other caches
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7410")]
    listen: SocketAddr,
    /// The networks of the caches that share blocks, the same on each; no other address is dialed
    #[arg(long, value_name = "CIDR,...", value_delimiter = ',')]
    peers: Vec<IpNet>,
    /// The address at which those caches reach this one [default: --listen]
    #[arg(long, value_name = "IP:PORT")]
    advertise: Option<SocketAddr>,
    /// The memory for blocks
    #[arg(long, value_name = "MIB", default_value = "1024")]
    memory_mib: NonZeroU32,
    /// Serve /metrics and /healthz over HTTP on this address
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    (TcpListener::bind(address).await).with_context(|| format!("failed to listen on {address}"))
}

pub fn run_cache_command(arguments: Arguments) -> Result<()> {
    delay_memory_release();
    enable_region();
    let mut stop_signal = StopSignal::install()?;
    let runtime = tokio::runtime::Runtime::new().context("failed to start the cache's threads")?;
    let listener = runtime.block_on(bind_listener(arguments.listen))?;
    let metrics_listener = (arguments
        .metrics
        .map(|address| runtime.block_on(bind_listener(address))))
    .transpose()?;
    let local_address = listener.local_addr()?;
    let address = arguments.advertise.unwrap_or(local_address);
    ensure!(
        arguments.peers.is_empty()
            || (!address.ip().is_unspecified()
                && arguments
                    .peers
                    .iter()
                    .any(|network| network.contains(&address.ip()))),
        "other caches cannot reach this one at {address}: set --advertise to its address within --peers"
    );
    let max_bytes = (arguments.memory_mib.get() as usize) << 20;
    let config = CacheConfig::new(address, &arguments.peers, max_bytes, rand::random());
    println!("listening on {local_address}");
    let metrics = runtime.block_on(run_cache(
        config,
        listener,
        metrics_listener,
        stop_signal.receive_signal(),
    ));
    let text = metrics.format_text();
    for line in text.lines().filter(|line| !line.starts_with('#')) {
        eprintln!("{line}");
    }
    Ok(())
}
