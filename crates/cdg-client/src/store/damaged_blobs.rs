//! Turns a blob that fails its checksum into a missing one, which a sync or an import stores again.

use std::collections::BTreeSet;

use cdg_delta::BlobId;

use super::Store;
use super::error::{Result, is_corrupt};
use super::items::{ItemKey, ItemTable, visit_items};

/// The damaged items that a seal omits.
#[derive(Default)]
pub(super) struct Damage {
    keys: BTreeSet<ItemKey>,
    /// Whether unreadable pages of tables are omitted too, with all their items.
    pub has_pages: bool,
}

impl Damage {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && !self.has_pages
    }

    pub fn contains_key(&self, key: &ItemKey) -> bool {
        self.keys.contains(key)
    }
}

impl Store {
    /// Returns `result`, that of reading the blob `id` in this store. If it reports damage, the blob is
    /// missing from then on.
    pub(super) fn remove_blob_if_damaged<T>(&self, id: BlobId, result: Result<T>) -> Result<T> {
        if is_corrupt(&result)
            && !self.is_read_only()
            && let Err(error) = self.remove_own_damaged_blobs(&[id].into())
        {
            tracing::debug!(%error, "failed to remove the damaged blobs");
        }
        result
    }

    /// Removes the damaged blobs of this store and of its blob store, and returns whether there were any.
    pub fn remove_damaged_blobs(&self) -> Result<bool> {
        if self.is_read_only() {
            return Ok(false);
        }
        let mut has_damage = false;
        if let Some(blob_store) = &self.shared.blob_store {
            has_damage = blob_store.remove_own_damaged_blobs(&BTreeSet::new())?;
        }
        if !self.find_damage(|_| true)?.is_empty() {
            // A damaged manifest part fails one listing, which removes it.
            let ids = (self.list_used_blobs()).or_else(|_| self.list_used_blobs())?;
            self.remove_own_damaged_blobs(&ids)?;
            has_damage |= self.find_damage(|_| true)?.is_empty();
        }
        Ok(has_damage)
    }

    /// A shared blob store has only blobs. In any other store only `ids` are known to be, and its other
    /// items are results of requests, whose loss would repeat a write.
    fn remove_own_damaged_blobs(&self, ids: &BTreeSet<BlobId>) -> Result<bool> {
        let is_shared = self.get_thread().is_empty();
        let mut has_damage = false;
        loop {
            let mut damage = self.find_damage(|key| is_shared || ids.contains(&BlobId(*key)))?;
            damage.has_pages &= is_shared;
            if damage.is_empty() {
                return Ok(has_damage);
            }
            has_damage = true;
            // First, so that no crash leaves a missing blob that no sync requests.
            self.announce_lost_blobs()?;
            if self.try_seal_log(&damage)? {
                tracing::warn!("removed damaged blobs; the next sync downloads them");
                self.announce_lost_blobs()?;
                return self.remove_unused_files().map(|_| true);
            }
        }
    }

    fn find_damage(&self, is_selected: impl Fn(&ItemKey) -> bool) -> Result<Damage> {
        let files = &self.shared.files;
        let state = self.lock_state()?;
        let (mut tables, items) = (state.items.tables.clone(), state.items.recent.clone());
        drop(state);
        let mut damage = Damage {
            has_pages: ItemTable::omit_damaged_pages(files, &mut tables),
            ..Damage::default()
        };
        let result = visit_items(files, &tables, items, |(key, payload)| {
            if is_selected(&key) && is_corrupt(&files.read_payload(&payload)) {
                damage.keys.insert(key);
            }
            Ok(())
        });
        // A concurrent seal has removed a page, which the caller's seal then finds intact.
        damage.has_pages |= is_corrupt(&result);
        Ok(damage)
    }
}
