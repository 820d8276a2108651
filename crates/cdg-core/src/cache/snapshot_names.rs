//! One listing of the snapshots replaces a failed open for each file that has none.

use cdg_delta::FileId;
use rustc_hash::FxHashSet;

use crate::{Document, Source};

/// A listing costs as much as failing to open a few files, even if it is empty.
const MIN_LISTING_FILE_COUNT: usize = 32;
/// Listing this many names takes as long as one failed open.
const NAMES_PER_FAILED_OPEN: usize = 4;

/// The names of the stored snapshots. The default does not know them.
#[derive(Default)]
pub(super) struct SnapshotNames(Option<FxHashSet<String>>);

impl SnapshotNames {
    pub fn may_contain(&self, file: FileId) -> bool {
        (self.0.as_ref()).is_none_or(|names| names.contains(&file.to_string()))
    }
}

impl<S: Source> Document<S> {
    /// Lists the snapshots if that is cheaper than trying to open those of `file_count` files.
    pub(super) fn list_snapshot_names(&mut self, file_count: usize) -> SnapshotNames {
        let is_cheaper = self.options.reads_snapshots && file_count >= MIN_LISTING_FILE_COUNT;
        let max_count = file_count * NAMES_PER_FAILED_OPEN;
        let names = is_cheaper.then(|| self.loader.source.list_snapshot_names(max_count));
        SnapshotNames(names.flatten().map(FxHashSet::from_iter))
    }
}
