//! Tells the driver which threads have changed in local storage, on leaders and followers alike.

use std::collections::BTreeSet;

use bytes::Bytes;
use cdg_protocol::host::{FingerprintSet, ThreadRevision};
use cdg_protocol::store::{ReadError, ShardReader};
use cdg_replication::ShardId;
use cdg_storage::ShardSnapshot;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct ThreadChanges {
    /// A lower bound of the revision of each changed thread.
    pub threads: FxHashMap<String, ThreadRevision>,
    /// The shards that may have changed in any way.
    pub replaced_shards: BTreeSet<ShardId>,
    pub written_bytes: usize,
    pub has_fingerprint_changes: bool,
}

impl ThreadChanges {
    pub(crate) fn record_put(&mut self, key: &[u8], value: &[u8]) {
        self.written_bytes += value.len();
        self.has_fingerprint_changes |= FingerprintSet::is_storage_key(key);
        if let Some((thread, revision)) = ThreadRevision::parse_put(key, value) {
            match self.threads.get_mut(thread) {
                Some(known) => known.merge(revision),
                None => drop(self.threads.insert(thread.to_owned(), revision)),
            }
        }
    }
}

/// Lists the threads that a shard had at one instant. Any thread may run it.
pub struct ThreadListing(pub(crate) ShardId, pub(crate) ShardSnapshot);

impl ThreadListing {
    pub fn run(mut self) -> Result<Vec<(String, ThreadRevision)>, ReadError> {
        let shard = self.0;
        ThreadRevision::list_threads(&mut self, shard)
    }
}

impl ShardReader for ThreadListing {
    fn get(&mut self, _: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.1
            .get(key)
            .map_err(|error| ReadError(error.to_string()))
    }

    fn scan(
        &mut self,
        _: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError> {
        self.1
            .scan(start, Some(end), visit)
            .map_err(|error| ReadError(error.to_string()))
    }
}
