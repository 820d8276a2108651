//! Gives the cluster what it lacks of a displaced shard, through the requests of an ordinary client.
//!
//! So the cluster's redactions, fingerprints and deletions apply to it. Tokens are never uploaded.

use std::path::Path;
use std::time::Duration;

use cdg_client::sync::{RequestClient, SyncDriver};
use cdg_client::{Batch, Store, Upload};
use cdg_graph::DeltaId;
use cdg_host::FingerprintSet;
use cdg_host::displaced::{DisplacedEntry, ShardHistories, ThreadDifference};
use cdg_host::store::ShardReader;
use cdg_index::SYNC_TIMEOUT;
use cdg_node::ShardId;
use cdg_sync::ReplicaStore;
use cdg_wire::{DeltaRange, ThreadName};

use super::Result;
use super::blobs::upload_blobs;
use crate::TokenHash;
use crate::admin::{AdminClient, RemoteShard};
use crate::config::Config;
use crate::tokens::REVOCATION_KEYS;

const FINGERPRINT_KEY_PREFIX: &[u8] = b"f";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the number of threads that differed. A thread that fails does not delay the others.
pub(super) fn upload_shard(
    config: &Config,
    shard: ShardId,
    displaced: &mut dyn ShardReader,
    temporary_directory: &Path,
) -> Result<usize> {
    let client_config = config.create_client_config()?;
    let mut admin = AdminClient::new(client_config.clone(), REQUEST_TIMEOUT)?;
    let mut client = RequestClient::new(client_config.clone(), REQUEST_TIMEOUT)?;
    if admin.read_membership()?.cluster_id != config.get_cluster_id().0 {
        return Err("the node has reached another cluster".into());
    }
    let mut histories = ShardHistories {
        shard,
        displaced,
        surviving: &mut RemoteShard(AdminClient::new(client_config, REQUEST_TIMEOUT)?),
    };
    let revocations = histories.list_missing_entries(REVOCATION_KEYS.start)?;
    let hashes = revocations
        .iter()
        .filter_map(|(_, value)| value.first_chunk());
    admin.revoke_tokens(&Vec::from_iter(hashes.copied().map(TokenHash)))?;
    for (key, value) in histories.list_missing_entries(FINGERPRINT_KEY_PREFIX)? {
        if FingerprintSet::is_storage_key(&key) {
            admin.put_fingerprint(shard, key, value.into())?;
        }
    }
    let (mut last_error, mut thread_count) = (upload_blobs(&mut client, &mut histories).err(), 0);
    for thread in histories.list_threads()? {
        let result = match histories.compare_thread(&thread)? {
            ThreadDifference::None => continue,
            ThreadDifference::Deletion => client.force_delete_thread(&thread).map_err(Into::into),
            ThreadDifference::Deltas { is_absent } => {
                let directory = tempfile::tempdir_in(temporary_directory)?;
                let store = Store::open(directory.path(), thread.as_str())?;
                upload_thread(
                    config,
                    &mut client,
                    &mut histories,
                    &thread,
                    store,
                    is_absent,
                )
            }
        };
        thread_count += 1;
        if let Err(error) = result {
            last_error = Some(format!("thread {thread}: {error}").into());
        }
    }
    last_error.map_or(Ok(thread_count), Err)
}

/// Fills the empty `store` with both histories of `thread`, and syncs it like a store after a restore.
fn upload_thread(
    config: &Config,
    client: &mut RequestClient,
    histories: &mut ShardHistories,
    thread: &ThreadName,
    mut store: Store,
    is_absent: bool,
) -> Result<()> {
    store.disable_head_views();
    let sync_store = |store: &Store| -> Result<()> {
        let driver = SyncDriver::start(
            config.create_client_config()?,
            thread.clone(),
            store.clone(),
        )?;
        Ok(driver.sync(SYNC_TIMEOUT).map(drop)?)
    };
    if !is_absent {
        sync_store(&store)?;
    }
    let is_needed = |ranges: &[DeltaRange]| -> Result<bool> {
        let last_ids = (ranges.iter()).map(|range| DeltaId::new(range.actor, range.end - 1));
        Ok(!store.contains_deltas(&Vec::from_iter(last_ids))?)
    };
    histories.visit_entries(thread, is_needed, |entry| {
        Ok(store.commit_unsynced(create_batch(entry)).map(drop)?)
    })?;
    // The blobs of other displaced shards may come from other nodes. A manifest names further blobs.
    while let ids = store.list_missing_blobs()?
        && !ids.is_empty()
    {
        for id in ids {
            let content = client.download_blob(thread.get_project(), id)?;
            store.save_blobs(vec![(id, content)])?;
        }
    }
    // The recorded uploaders have marked the added deltas as acknowledged.
    store.reset_progress(config.get_cluster_id().0)?;
    sync_store(&store)
}

fn create_batch(entry: DisplacedEntry) -> Batch {
    let uploads = entry.uploaders.into_iter().map(|(range, record)| Upload {
        actor: range.actor,
        sequences: range.start..range.end,
        uploader: record.user,
        restorer: record.restored_by,
    });
    Batch {
        chunks: vec![entry.chunk],
        uploads: uploads.collect(),
        ..Batch::default()
    }
}
