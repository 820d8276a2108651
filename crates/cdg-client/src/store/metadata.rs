//! Small values that commit atomically with runs: named ones, such as the sync cursor, and the results
//! of requests.

use std::ops::Bound;

use bytes::Bytes;

use super::Store;
use super::error::Result;
use super::items::ItemKey;

/// Identifies a write request within a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestKey(pub(super) ItemKey);

impl RequestKey {
    pub fn new(branch: &str, request_id: &str) -> Self {
        let branch_key = blake3::derive_key("cdg request ID", branch.as_bytes());
        Self(blake3::keyed_hash(&branch_key, request_id.as_bytes()).into())
    }
}

impl Store {
    pub fn get_metadata(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let state = self.lock_state()?;
        Ok(state.metadata.get(key).map(|value| value.to_vec()))
    }

    /// Returns the entries whose key starts with `prefix`, sorted by key.
    pub fn list_metadata(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>> {
        let state = self.lock_state()?;
        let entries = (state.metadata)
            .range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix));
        Ok(Vec::from_iter(
            entries.map(|(key, value)| (key.clone(), value.to_vec())),
        ))
    }

    /// Returns the value that [`super::Batch::request`] stored under `key`.
    pub fn read_request(&self, key: RequestKey) -> Result<Option<Bytes>> {
        self.read_item(&key.0)
    }
}
