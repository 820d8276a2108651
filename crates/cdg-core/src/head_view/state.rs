//! The head view that a document has accepted.
//!
//! Invariant: each file view that a read has used stays in [`HeadViewUsage`] until the document's own
//! merge has been compared with it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use cdg_delta::FileId;
use cdg_text::FileView;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::format::HeadView;

/// What a document has done with head views.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadViewStatus {
    /// Whether the source offers a view now.
    pub is_available: bool,
    /// The files that a read has taken from a view.
    pub used_file_count: usize,
    /// Those of them that the document has not merged yet.
    pub unconfirmed_file_count: usize,
    /// Whether a merge has differed from a view. The document then uses no further view.
    pub has_mismatch: bool,
}

pub(super) struct AcceptedView {
    pub(super) view: Arc<HeadView>,
    pub(super) files: FxHashMap<FileId, Arc<FileView>>,
    pub(super) redaction_count: usize,
}

#[derive(Default)]
pub(crate) struct HeadViewUsage {
    pub(super) accepted: Option<AcceptedView>,
    /// The used files of earlier views.
    released_file_count: usize,
    pub(super) has_mismatch: Arc<AtomicBool>,
    /// The last offered view that was not accepted, and the document's delta count at that time.
    pub(super) last_attempt: Option<(Arc<HeadView>, u64)>,
}

impl HeadViewUsage {
    pub(super) fn count_used_files(&self) -> usize {
        let files = (self.accepted.iter()).flat_map(|accepted| accepted.files.values());
        self.released_file_count + files.filter(|view| view.is_used()).count()
    }

    /// Frees the accepted view, unless it waits for a comparison.
    pub(super) fn release_view(&mut self) {
        if self.accepted.is_some() && self.list_unconfirmed().next().is_none() {
            (self.released_file_count, self.accepted) = (self.count_used_files(), None);
        }
        self.last_attempt = None;
    }

    pub(super) fn list_unconfirmed(&self) -> impl Iterator<Item = (&FileId, &Arc<FileView>)> {
        let files = self.accepted.iter().flat_map(|accepted| &accepted.files);
        files.filter(|(_, view)| view.needs_comparison())
    }
}
