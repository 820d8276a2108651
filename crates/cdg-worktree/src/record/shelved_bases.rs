//! Keeps stale saves recognizable across git's changes of a file.
//!
//! A file's older bases stay valid while it has the remote changes that followed them. If git removes
//! those, as a stash does, the bases are shelved. When git brings the changes back, their characters
//! are new, so the older texts are recorded again first, and those versions become the older bases.

use std::collections::BTreeMap;

use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::{Origin, Recorder, read_content};
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::lineage::undoes_change;

#[derive(Serialize, Deserialize)]
struct ShelvedBases {
    bases: Vec<Frontier>,
    /// The version that git replaced.
    version: Frontier,
}

pub(super) fn format_key(path: &str) -> String {
    format!("shelved_bases/{path}")
}

impl Recorder<'_> {
    pub(super) fn has_shelved_bases(&self, path: &str) -> Result<bool> {
        Ok(self.load_shelved_bases(path)?.is_some())
    }

    fn load_shelved_bases(&self, path: &str) -> Result<Option<ShelvedBases>> {
        let shelved = self.capture.get_database().get_value(&format_key(path))?;
        Ok(shelved.filter(|_| !self.saved_paths.contains(path)))
    }

    /// Returns the first and the last text of `shelved.bases`, if `change` has all changes since them.
    fn read_continued_texts(
        &mut self,
        shelved: &ShelvedBases,
        change: &FileChange,
    ) -> Result<Vec<FileContent>> {
        let document = self.replica.get_document();
        let mut contents = Vec::new();
        let bases = shelved
            .bases
            .first()
            .into_iter()
            .chain(shelved.bases.last());
        for version in bases.chain([&shelved.version]) {
            // A store that was rolled back lacks some of the older bases.
            if !version
                .iter()
                .all(|delta| document.get_graph().contains(*delta))
            {
                return Ok(Vec::new());
            }
            contents.push(read_content(document, version, &change.path)?);
        }
        let replaced = contents.pop().flatten();
        contents.dedup();
        contents.retain(|older| {
            let contents = [older, &replaced, &change.content].map(Option::as_ref);
            contents
                .iter()
                .all(|content| content.and_then(FileContent::as_text).is_some())
                && *older != replaced
                && !undoes_change(contents)
        });
        Ok(contents.into_iter().flatten().collect())
    }

    /// Records git's `changes`. Unless `may_repeat`, a crash must not leave a part of them recorded.
    pub(super) fn record_git_changes(
        &mut self,
        changes: Vec<FileChange>,
        origin: &Origin<'_>,
        time_ms: u64,
        may_repeat: bool,
    ) -> Result<()> {
        let (mut obsolete_paths, mut new_shelves) = (Vec::new(), Vec::new());
        let mut steps = [Vec::new(), Vec::new()];
        for change in &changes {
            let path = &change.path;
            let current = ShelvedBases {
                bases: self.load_older_bases(path)?,
                version: self.state.get_base(path).clone(),
            };
            if !current.bases.is_empty() {
                if self.read_continued_texts(&current, change)?.is_empty() {
                    obsolete_paths.push(path);
                    new_shelves.push((path, current));
                }
            } else if may_repeat && let Some(shelved) = self.load_shelved_bases(path)? {
                for (step, content) in steps
                    .iter_mut()
                    .zip(self.read_continued_texts(&shelved, change)?)
                {
                    step.push(FileChange {
                        path: path.clone(),
                        content: Some(content),
                    });
                }
            }
        }
        let database = self.capture.get_database();
        self.remove_older_bases(obsolete_paths)?;
        let mut bases_by_path = BTreeMap::<String, Vec<Frontier>>::new();
        for step in steps.into_iter().filter(|step| !step.is_empty()) {
            self.record_changes(step.clone(), origin, time_ms)?;
            for FileChange { path, .. } in step {
                let base = self.state.get_base(&path).clone();
                bases_by_path.entry(path).or_default().push(base);
            }
        }
        if !bases_by_path.is_empty() || !new_shelves.is_empty() {
            self.replica.get_store().flush()?;
            database.run_transaction(|| {
                for (path, bases) in bases_by_path {
                    database.set_value(&super::stale_saves::format_key(&path), &bases)?;
                    database.remove_value(&format_key(&path))?;
                }
                (new_shelves.iter())
                    .try_for_each(|(path, shelved)| database.set_value(&format_key(path), shelved))
            })?;
        }
        self.record_changes(changes, origin, time_ms)
    }
}
