//! The edit that wrote a character.

use std::cmp::Ordering;
use std::sync::Arc;

use cdg_graph::DeltaId;

use crate::{Cause, FileRecord};

/// A thread, and the causal depth at which an import or an edit wrote a character into it.
pub type ThreadDepth = (Arc<str>, u64);

#[derive(Clone, Debug)]
pub struct CharacterLink {
    /// The version in which the character was found, and its offset there.
    pub file: Arc<FileRecord>,
    pub offset: u64,
    pub delta: DeltaId,
    pub depth: u64,
    pub time_ms: u64,
    /// The imports that lead from the version that matches the commit to `file`, in that order.
    pub imports: Vec<ThreadDepth>,
    /// It is exact only if the thread has recorded the commit, and has exactly its version of the file.
    pub cause: Cause,
}

impl CharacterLink {
    /// Returns `Less` if this edit precedes `other`. If both characters have passed through one thread,
    /// and one of them by an import, their depths in that thread decide. Otherwise `time_ms` decides.
    pub fn compare_order(&self, other: &Self) -> Ordering {
        let pairs = self.imports.iter().zip(&other.imports);
        let shared_count = pairs.take_while(|(left, right)| left == right).count();
        let mut orders = self.list_writes(shared_count).flat_map(|left| {
            (other.list_writes(shared_count))
                .filter(move |right| left.0 == right.0 && (left.2 || right.2))
                .map(move |right| left.1.cmp(&right.1))
        });
        (orders.find(|order| order.is_ne()))
            .unwrap_or_else(|| (self.time_ms, self.depth).cmp(&(other.time_ms, other.depth)))
    }

    /// Lists `(thread, depth, is_import)` for the imports from `start_index` on, and for the edit.
    fn list_writes(&self, start_index: usize) -> impl Iterator<Item = (&str, u64, bool)> {
        (self.imports[start_index..].iter())
            .map(|(thread, depth)| (&**thread, *depth, true))
            .chain([(&*self.file.thread, self.depth, false)])
    }
}

/// Keeps one of `links` for each message.
pub fn deduplicate_links(links: &mut Vec<CharacterLink>) {
    links.sort_by_key(|link| {
        (
            link.cause.thread.clone(),
            link.cause.message,
            link.cause.certainty,
            link.time_ms,
        )
    });
    links.dedup_by_key(|link| (link.cause.thread.clone(), link.cause.message));
}
