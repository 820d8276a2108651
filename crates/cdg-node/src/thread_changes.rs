//! Tells the driver which threads have changed in local storage, on leaders and followers alike.

use std::collections::BTreeSet;

use cdg_host::{FingerprintSet, ThreadRevision};
use cdg_replication::ShardId;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct ThreadChanges {
    /// A lower bound of the revision of each changed thread.
    pub threads: FxHashMap<String, ThreadRevision>,
    /// The shards that may have changed in any way.
    pub replaced_shards: BTreeSet<ShardId>,
    pub written_bytes: usize,
    /// The projects whose fingerprints have changed.
    pub fingerprint_projects: BTreeSet<String>,
}

impl ThreadChanges {
    pub fn append(&mut self, mut later: Self) {
        for (thread, revision) in later.threads {
            (self.threads.entry(thread))
                .and_modify(|known| known.merge(revision))
                .or_insert(revision);
        }
        self.replaced_shards.append(&mut later.replaced_shards);
        self.written_bytes += later.written_bytes;
        self.fingerprint_projects
            .append(&mut later.fingerprint_projects);
    }

    pub(crate) fn record_put(&mut self, key: &[u8], value: &[u8]) {
        self.written_bytes += value.len();
        if let Some(project) = FingerprintSet::parse_project(key) {
            self.fingerprint_projects.insert(project.to_owned());
        }
        if let Some((thread, revision)) = ThreadRevision::parse_put(key, value) {
            match self.threads.get_mut(thread) {
                Some(known) => known.merge(revision),
                None => drop(self.threads.insert(thread.to_owned(), revision)),
            }
        }
    }
}
