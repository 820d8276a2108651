//! Makes the pages of a backup one consistent shard.
//!
//! A backup copies the logs before the catalog and the sweeps, so those may describe later logs.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::keys::parse_thread_name;
use crate::revision::ThreadRevision;
use crate::store::{WriteBatch, WriteOperation};
use crate::sweep_state::reopen_sweep;

/// Takes the pages of one shard in ascending order of their keys.
#[derive(Default)]
pub struct RestoredShard {
    deleted_threads: BTreeSet<String>,
}

impl RestoredShard {
    /// Drops the content of deleted threads, and makes each sweep check the logs again from `unix_ms` on.
    pub fn correct_page(&mut self, page: &mut WriteBatch, unix_ms: u64) {
        page.operations.retain_mut(|operation| match operation {
            WriteOperation::Put { key, value } => {
                reopen_sweep(key, value, unix_ms) && !self.is_deleted_content(key, value)
            }
            _ => true,
        });
    }

    fn is_deleted_content(&mut self, key: &[u8], value: &Bytes) -> bool {
        if let Some((name, revision)) = ThreadRevision::parse_put(key, value)
            && revision.is_deleted
        {
            self.deleted_threads.insert(name.to_owned());
        }
        !self.deleted_threads.is_empty()
            && parse_thread_name(key)
                .is_some_and(|name| self.deleted_threads.contains(name.as_str()))
    }
}
