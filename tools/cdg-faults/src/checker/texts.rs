//! Tracks which message text each store and the cluster must hold, and who restored it.
//!
//! A store lacks text only after it has requested files first, or while the cluster may lack that text
//! after a restore. A store completes a chunk as a whole, and the history does not show chunks. So all
//! that it lacked at a restore may stay pending until the cluster has all of that again.

use std::collections::{HashMap, HashSet};

use serde_json::Value;

use super::graph::WriteSet;
use super::{CheckResult, require};
use crate::history::{Call, ProcessId, StoreId};

#[derive(Clone, Default)]
struct StoreTexts {
    /// Written to the store, or delivered by a complete sync.
    held: WriteSet,
    /// Whether it has requested files first since its last complete sync.
    is_files_first: bool,
    /// What it may lack because of a restore.
    lost: WriteSet,
    /// The writes whose restorers a sync on the current timeline has delivered.
    attributed: WriteSet,
    /// Its user, if the cluster may refuse that user's fill of another user's text.
    shared_writer: Option<usize>,
}

#[derive(Clone, Default)]
struct ClusterTexts {
    held: WriteSet,
    /// What a replica may have uploaded without text.
    lost: WriteSet,
}

#[derive(Default)]
pub(super) struct TextChecker<'a> {
    stores: HashMap<StoreId, StoreTexts>,
    /// The processes whose live sync delivers files first.
    live_processes: HashSet<ProcessId>,
    cluster: ClusterTexts,
    backup: ClusterTexts,
    /// The cluster at the start time of each sync or backup that began on the current timeline.
    started: HashMap<u64, ClusterTexts>,
    /// The `restored_by` of each write on the current timeline.
    restorers: HashMap<usize, &'a Value>,
    writes_by_shared_writer: HashMap<usize, WriteSet>,
}

impl<'a> TextChecker<'a> {
    pub fn open_store(&mut self, store: StoreId, shared_writer: Option<usize>) {
        self.stores.entry(store).or_insert_with(|| StoreTexts {
            lost: self.cluster.lost.clone(),
            shared_writer,
            ..StoreTexts::default()
        });
    }

    pub fn copy_store(&mut self, source: StoreId, destination: StoreId) {
        self.stores
            .insert(destination, self.stores[&source].clone());
    }

    pub fn destroy_store(&mut self, store: StoreId) {
        self.stores.remove(&store);
    }

    pub fn add_write(&mut self, store: StoreId, index: usize) {
        self.get_store(store).held.grow_and_insert(index);
        if let Some(user) = self.stores[&store].shared_writer {
            let writes = self.writes_by_shared_writer.entry(user).or_default();
            writes.grow_and_insert(index);
        }
    }

    /// Records the start or the end of `call`.
    pub fn record_delivery(&mut self, store: StoreId, call: &Call) {
        let is_files_first = call.params["until"] == "files";
        match call.method.as_str() {
            "connect" if is_files_first => drop(self.live_processes.insert(call.process)),
            "connect" | "disconnect" => drop(self.live_processes.remove(&call.process)),
            _ => {}
        }
        self.get_store(store).is_files_first |= is_files_first;
    }

    pub fn start_interval(&mut self, start_us: u64) {
        self.started.insert(start_us, self.cluster.clone());
    }

    pub fn complete_backup(&mut self, start_us: u64) {
        self.backup = self.started.remove(&start_us).unwrap_or_default();
    }

    /// `write_count` is the number of writes so far.
    pub fn restore_backup(&mut self, write_count: usize) {
        self.cluster = self.backup.clone();
        for store in self.stores.values_mut() {
            if store.is_files_first {
                store.lost.extend(0..write_count);
            }
            store.lost.difference_with(&store.held);
            self.cluster.lost.union_with(&store.lost);
        }
        self.cluster.lost.difference_with(&self.backup.held);
        for store in self.stores.values_mut() {
            store.lost.union_with(&self.cluster.lost);
            store.lost.difference_with(&store.held);
            store.attributed.clear();
        }
        self.started.clear();
        self.restorers.clear();
    }

    /// `has_uploaded` is whether the sync must have given the cluster all text that it may fill.
    pub fn complete_sync(
        &mut self,
        store: StoreId,
        call: &Call,
        start_us: u64,
        has_uploaded: bool,
    ) {
        let Some(cluster) = self.started.remove(&start_us) else {
            return;
        };
        let store = self.stores.entry(store).or_default();
        if has_uploaded {
            let mut filled = store.held.clone();
            if let Some(user) = store.shared_writer {
                let mut refusable = self.cluster.lost.clone();
                refusable.difference_with(self.writes_by_shared_writer.entry(user).or_default());
                filled.difference_with(&refusable);
            }
            self.cluster.held.union_with(&filled);
            self.cluster.lost.difference_with(&filled);
        }
        if call.params["until"] != "files" {
            store.is_files_first = self.live_processes.contains(&call.process);
            if store.lost.is_disjoint(&cluster.lost) {
                store.lost.clear();
            }
            store.held.extend(cluster.held.difference(&store.lost));
        }
        store.attributed = cluster.held;
    }

    /// Returns whether `store` may lack the text of one of `writes`.
    pub fn may_lack_text(&self, store: StoreId, mut writes: impl Iterator<Item = usize>) -> bool {
        let store = &self.stores[&store];
        writes.any(|index| {
            !store.held.contains(index) && (store.is_files_first || store.lost.contains(index))
        })
    }

    /// Requires the stores that have synced since the last restore to name the same restorer.
    pub fn compare_restorer(
        &mut self,
        store: StoreId,
        index: usize,
        id: &str,
        restorer: &'a Value,
    ) -> CheckResult {
        if self.stores[&store].attributed.contains(index) {
            let expected = *self.restorers.entry(index).or_insert(restorer);
            require!(
                Convergence,
                restorer == expected,
                "delta {id} was restored by {restorer} and by {expected}"
            );
        }
        Ok(())
    }

    fn get_store(&mut self, store: StoreId) -> &mut StoreTexts {
        self.stores.entry(store).or_default()
    }
}
