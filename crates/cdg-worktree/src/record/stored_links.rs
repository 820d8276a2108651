//! Stores the recorder's pending links beside its state, which is written again with every spool entry.
//!
//! Each link has a key of its own, so that a commit has only the links that have changed.

use std::hash::BuildHasher;
use std::sync::Arc;

use cdg_client::{Batch, Store};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::error::Result;
use crate::json::{decode_json, encode_json};
use crate::layout::Layout;
use crate::sessions::PendingLink;

/// The time of a link, and a hash of the fields that can change.
type LinkId = (u64, u64);

/// The IDs of the links that the store has.
#[derive(Clone, Default)]
pub struct StoredLinks(Arc<[LinkId]>);

fn compute_id(link: &PendingLink) -> LinkId {
    let fields = (link.message, &link.ancestors, &link.tasks);
    (link.time_ms, FxBuildHasher.hash_one(fields))
}

fn format_prefix(layout: &Layout) -> String {
    format!("links/{}/", layout.get_id())
}

impl StoredLinks {
    /// Appends the stored links to `links`, oldest first.
    pub fn load(
        store: &Store,
        layout: &Layout,
        links: &mut impl Extend<PendingLink>,
    ) -> Result<Self> {
        let mut ids = Vec::new();
        for (key, bytes) in store.list_metadata(&format_prefix(layout))? {
            // Another build may hash differently, so the value has the ID.
            let (id, link) = decode_json(&bytes, key)?;
            ids.push(id);
            links.extend([link]);
        }
        Ok(Self(ids.into()))
    }

    /// Makes `links` the stored ones when `batch` commits.
    pub fn add_to_batch<'a>(
        &mut self,
        links: impl Iterator<Item = &'a PendingLink> + Clone,
        layout: &Layout,
        batch: &mut Batch,
    ) {
        let ids = Vec::from_iter(links.clone().map(compute_id));
        if *ids == *self.0 {
            return;
        }
        let format_key = |(time_ms, hash): &LinkId| {
            format!("{}{time_ms:016x}-{hash:016x}", format_prefix(layout))
        };
        let [old_ids, new_ids] = [&*self.0, &*ids].map(FxHashSet::from_iter);
        (batch.metadata).extend(
            old_ids
                .difference(&new_ids)
                .map(|id| (format_key(id), None)),
        );
        for (id, link) in ids
            .iter()
            .zip(links)
            .filter(|(id, _)| !old_ids.contains(id))
        {
            (batch.metadata).push((format_key(id), Some(encode_json(&(id, link)))));
        }
        self.0 = ids.into();
    }
}
