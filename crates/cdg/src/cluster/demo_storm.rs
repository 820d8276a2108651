//! The last step of `cdg demo`: a small storm through two caches.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cdg_testkit::{CacheProcess, Cluster, RpcProcess};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

const THREAD: &str = "demo/storm";
const SANDBOX_COUNT: usize = 8;
const OUTPUT_BYTES: usize = 1 << 20;

pub fn run_storm(binary: &Path, cluster: &Cluster) -> Result<()> {
    let caches = [
        CacheProcess::start(binary, &[])?,
        CacheProcess::start(binary, &[])?,
    ];
    let mut sandboxes = Vec::new();
    for (index, cache) in caches.iter().cycle().take(SANDBOX_COUNT).enumerate() {
        let endpoint = (cluster.get_endpoint()).with_variable("CDG_CACHE", &cache.get_address());
        let store = cluster.get_scratch_path(&format!("sandbox-{index}"));
        let mut sandbox = RpcProcess::start(binary, &store, THREAD, Some(&endpoint))?;
        let text = Alphanumeric.sample_string(&mut rand::rng(), OUTPUT_BYTES);
        sandbox.call("append_message", json!({"role": "user", "text": text}))?;
        sandboxes.push(sandbox);
    }
    // The first round uploads every message; the second delivers the last uploads to everyone.
    for _ in 0..2 {
        let requests = sandboxes
            .iter_mut()
            .map(|sandbox| sandbox.send_request("sync", json!({})));
        let requests: Vec<_> = requests.collect::<Result<_, _>>()?;
        for (sandbox, request) in sandboxes.iter_mut().zip(requests) {
            sandbox.wait_for_response(request)?;
        }
    }
    let states = sandboxes
        .iter_mut()
        .map(|sandbox| sandbox.call("get_state_hash", json!({})));
    let states: Vec<_> = states.collect::<Result<_, _>>()?;
    ensure!(
        states.iter().all(|state| *state == states[0]),
        "the sandboxes have different states: {states:?}"
    );
    let sum_megabytes = |name| {
        let byte_count: Option<u64> = caches.iter().map(|cache| cache.get_metric(name)).sum();
        (byte_count.map(|byte_count| byte_count as f64 / 1e6)).context("a cache has stopped")
    };
    println!(
        "   The caches got {:.1} MB from the host and {:.1} MB from each other, and served {:.1} MB",
        sum_megabytes("from_replicas_bytes_total")?,
        sum_megabytes("from_peers_bytes_total")?,
        sum_megabytes("to_replicas_bytes_total")?,
    );
    Ok(())
}
