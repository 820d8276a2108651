//! Counts all that may still keep erased data in a node's data directory.

use std::time::Duration;

use cdg_host::{Sweep, count_unfinished_redactions};

use crate::displaced::count_displaced_copies;
use crate::http::HttpContext;
use crate::redaction::count_scanned_copies;

/// A check that takes longer counts as one pending erasure.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn count_pending_erasures(context: &HttpContext) -> u64 {
    let (stored_count, viewer_count) = tokio::join!(
        tokio::time::timeout(CHECK_TIMEOUT, count_stored_erasures(context)),
        context.threads.count_pending_erasures(CHECK_TIMEOUT),
    );
    (stored_count.ok().flatten().unwrap_or(1) + viewer_count) as u64
}

/// An erasure passes from a sweep to the log, to a rewrite, and then to the storage and the index. One call of
/// the node reads all of those stages, so that none is missed between two.
async fn count_stored_erasures(context: &HttpContext) -> Option<usize> {
    let config = context.threads.get_config();
    let (shard_count, data_directory) = (config.shard_count, config.data_directory.clone());
    let index_version = *context.counters.index_erasure_version.lock();
    let state = context.inbox.call_node(move |node| {
        let count = node.get_replication().count_unapplied_erasures()
            + node.get_metrics().storage.pending_erasure_count as usize
            + usize::from(index_version != Some(node.get_erasure_version()));
        let shards = Vec::from_iter((0..shard_count).filter(|&shard| node.is_readable(shard)));
        let readers = shards
            .into_iter()
            .map(|shard| (shard, node.create_reader(shard)));
        (count, Vec::from_iter(readers))
    });
    let (node_count, readers) = state.await.ok()?;
    let count_all = move || {
        let counts = readers.into_iter().map(|(shard, mut reader)| {
            count_unfinished_redactions(&mut reader, shard).unwrap_or(1)
                + Sweep::list_unfinished(&mut reader, shard).map_or(1, |sweeps| sweeps.len())
        });
        node_count
            + counts.sum::<usize>()
            + count_scanned_copies(&data_directory)
            + count_displaced_copies(&data_directory)
    };
    tokio::task::spawn_blocking(count_all).await.ok()
}
