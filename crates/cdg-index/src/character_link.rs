//! The edit that wrote a character.

use std::sync::Arc;

use cdg_graph::DeltaId;

use crate::{Cause, FileRecord};

#[derive(Clone, Debug)]
pub struct CharacterLink {
    /// The version in which the character was found, and its offset there.
    pub file: Arc<FileRecord>,
    pub offset: u64,
    pub delta: DeltaId,
    pub depth: u64,
    pub time_ms: u64,
    /// The number of imports between `file` and the version that matches the commit. Each import
    /// precedes the edits of its line, whatever `time_ms` and `depth` are in the two threads.
    pub import_count: usize,
    /// It is exact only if the thread has recorded the commit, and has exactly its version of the file.
    pub cause: Cause,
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
