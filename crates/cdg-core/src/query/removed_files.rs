//! The files that a version has removed.

use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::{DeltaId, Frontier};

use crate::{Document, Result, Source};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RemovedFile {
    pub file: FileId,
    pub path: Arc<str>,
    /// The version before the file's last removal.
    pub last_version: Frontier,
}

impl<S: Source> Document<S> {
    /// Lists, sorted by path, the removed files of `version` that `is_selected` accepts.
    pub fn list_removed_files(
        &mut self,
        version: &[DeltaId],
        is_selected: impl Fn(FileId, &str) -> bool,
    ) -> Result<Vec<RemovedFile>> {
        let clock = self.check_out(version)?;
        let (index, tree) = (&self.index, &self.tree);
        let removals = index.files.list_records().iter().filter_map(|record| {
            let (removal, ()) = record.removals.get_winner(&index.graph, clock)?;
            let path = tree.compute_state(record.id, index)?.entry.path;
            (tree.find_state(record.id).is_none() && is_selected(record.id, &path))
                .then_some((path, record.id, *removal))
        });
        let mut removals = Vec::from_iter(removals);
        removals.sort();
        let describe_removal = |(path, file, removal)| {
            let last_version = self.get_run_structure(removal)?.parents;
            Ok(RemovedFile {
                file,
                path,
                last_version,
            })
        };
        removals.into_iter().map(describe_removal).collect()
    }
}
