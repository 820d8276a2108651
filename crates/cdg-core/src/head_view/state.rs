//! The head views that a document has accepted.
//!
//! Invariant: each file view that a read has used stays in [`HeadViewUsage`] until the document's own
//! merge has been compared with it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use cdg_delta::FileId;
use cdg_text::FileView;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::format::{HeadView, HeadViewKey};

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

#[derive(Clone)]
pub(super) struct AcceptedView {
    pub(super) view: Arc<HeadView>,
    pub(super) files: FxHashMap<FileId, Arc<FileView>>,
    pub(super) redaction_count: usize,
}

impl AcceptedView {
    pub(super) fn list_unconfirmed(&self) -> impl Iterator<Item = (&FileId, &Arc<FileView>)> {
        self.files
            .iter()
            .filter(|(_, view)| view.needs_comparison())
    }

    fn count_used_files(&self) -> usize {
        self.files.values().filter(|view| view.is_used()).count()
    }
}

#[derive(Default)]
pub(crate) struct HeadViewUsage {
    /// The view that reads may use.
    pub(super) current: Option<AcceptedView>,
    /// Earlier views that wait for a comparison.
    retired: Vec<AcceptedView>,
    /// The used files of the views that have been freed.
    released_file_count: usize,
    pub(super) has_mismatch: Arc<AtomicBool>,
    /// The view that the source is fetching for the read that starts next.
    pub requested_key: Option<HeadViewKey>,
    /// The last offered view, and the delta count at which it was found inapplicable, if it was.
    pub(super) last_offer: Option<(Arc<HeadView>, Option<u64>)>,
}

impl HeadViewUsage {
    pub(super) fn list_views(&self) -> impl Iterator<Item = &AcceptedView> {
        self.retired.iter().chain(&self.current)
    }

    pub(super) fn count_used_files(&self) -> usize {
        let counts = self.list_views().map(AcceptedView::count_used_files);
        self.released_file_count + counts.sum::<usize>()
    }

    pub(super) fn count_unconfirmed_files(&self) -> usize {
        (self.list_views().flat_map(AcceptedView::list_unconfirmed)).count()
    }

    /// Ends the use of the current view, and frees the views that wait for no comparison.
    pub(super) fn retire_view(&mut self) {
        self.retired.extend(self.current.take());
        let is_confirmed = |view: &mut AcceptedView| view.list_unconfirmed().next().is_none();
        for view in self.retired.extract_if(.., is_confirmed) {
            self.released_file_count += view.count_used_files();
        }
    }
}
