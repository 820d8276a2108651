//! Finds the origins of text that git restores after a received change has replaced it on disk. Only
//! this directory's own changes are indexed otherwise.

use std::collections::BTreeMap;

use cdg_graph::DeltaId;

use super::{Recorder, read_content};
use crate::disk::content::FileChange;
use crate::error::Result;

/// How many of a file's latest runs of splices are compared with git's content.
const MAX_RUN_COUNT: usize = 8;

impl Recorder<'_> {
    /// Indexes the earlier version of each file that git's `changes` restore.
    pub(super) fn index_replaced_versions(&mut self, changes: &[FileChange]) -> Result<()> {
        let document = self.replica.get_document();
        let vacating_deltas = BTreeMap::from_iter(document.list_vacated_paths(&self.state.base)?);
        let mut versions = Vec::new();
        for FileChange { path, content } in changes.iter().filter(|file| file.content.is_some()) {
            let base = self.state.get_base(path);
            let Some(entry) = document.find_file(base, path)? else {
                if let Some(&delta) = vacating_deltas.get(path.as_str()) {
                    versions.push((path, document.get_run_structure(delta)?.parents));
                }
                continue;
            };
            let runs = document.list_file_writes(base, entry.file)?.splices;
            for (actor, sequences) in runs.into_iter().rev().take(MAX_RUN_COUNT) {
                let first = DeltaId::new(actor, sequences.start);
                let parents = document.get_run_structure(first)?.parents;
                if read_content(document, &parents, path)? == *content {
                    versions.push((path, parents));
                    break;
                }
            }
        }
        self.index_file_versions(&versions)
    }
}
