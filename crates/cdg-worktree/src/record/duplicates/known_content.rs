//! Corrects the files whose merged content is known, however the sides reached it.
//!
//! If all sides last imported the same commit, and nobody has edited a file since or concurrently,
//! the file must be as that import left it. This covers pulls through different intermediate commits.

use std::collections::{BTreeSet, HashSet};

use cdg_core::{HistoryFilter, Unit};
use cdg_graph::DeltaId;

use super::REPAIR_MESSAGE;
use crate::clock::get_time_ms;
use crate::diff::compute_splices;
use crate::error::Result;
use crate::record::{Cause, IMPORT_AUTHOR, Recorder};

impl Recorder<'_> {
    /// Returns those of `paths` whose content is known.
    pub(super) fn restore_known_content(
        &mut self,
        paths: &BTreeSet<String>,
    ) -> Result<HashSet<String>> {
        let mut known_paths = HashSet::new();
        let head = self.replica.get_head()?;
        let document = self.replica.get_document();
        let mut imports = Vec::new();
        for (import, commit) in document.list_imports(&head)? {
            let cause = document.get_run_header(import)?.cause;
            if document.get_message(cause)?.text != REPAIR_MESSAGE {
                imports.push((import, commit));
            }
        }
        let ids: Vec<DeltaId> = imports.iter().map(|(import, _)| *import).collect();
        let latest_imports = document.get_graph().reduce_frontier(&ids);
        let mut latest = Vec::new();
        for (import, commit) in imports {
            if latest_imports.contains(&import) && super::is_diff_import(document, import)? {
                latest.push((import, commit));
            }
        }
        let Some((_, commit)) = latest
            .first()
            .filter(|(_, commit)| latest.iter().all(|(_, other)| other == commit))
        else {
            return Ok(known_paths);
        };
        let mut corrections = Vec::new();
        for path in paths {
            let Some(entry) = document
                .find_file(&head, path)?
                .filter(|entry| entry.blob.is_none())
            else {
                continue;
            };
            let mut has_edits = false;
            for delta in document.list_history(&head, HistoryFilter::File(entry.file))? {
                let is_common = latest
                    .iter()
                    .all(|(import, _)| document.get_graph().is_ancestor(delta, *import));
                has_edits = has_edits
                    || (!is_common && &*document.get_run_header(delta)?.author != IMPORT_AUTHOR);
            }
            let mut texts = HashSet::new();
            for (import, _) in &latest {
                let found = document
                    .find_file(&[*import], path)?
                    .filter(|found| found.blob.is_none());
                texts.insert(
                    found
                        .map(|_| document.read_file(&[*import], path))
                        .transpose()?,
                );
            }
            if let (false, [Some(expected)]) = (has_edits, &Vec::from_iter(texts)[..]) {
                let actual = document.read_file(&head, path)?;
                corrections.extend((actual != *expected).then(|| (path, actual, expected.clone())));
                known_paths.insert(path.clone());
            }
        }
        if !corrections.is_empty() {
            self.replica
                .write_batch_at(Some(&head), get_time_ms(), |transaction, _| {
                    Cause::append_system_message(transaction, IMPORT_AUTHOR, REPAIR_MESSAGE, None)?
                        .apply_to(transaction)?;
                    for (path, actual, expected) in &corrections {
                        transaction.edit_file(
                            path,
                            &compute_splices(actual, expected),
                            Unit::Scalar,
                        )?;
                    }
                    Ok::<_, crate::Error>(transaction.import_tree(commit, Vec::new())?)
                })?;
        }
        Ok(known_paths)
    }
}
