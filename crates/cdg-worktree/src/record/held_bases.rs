//! Carries the published versions of held files into the next thread.

use std::collections::BTreeSet;

use super::changes::{DiskChanges, Origin};
use super::inheritance::EarlierFiles;
use super::{Recorder, read_content};
use crate::capture::index_editor::IndexEditor;
use crate::clock::get_time_ms;
use crate::disk::content::FileChange;
use crate::disk::index::IndexEntry;
use crate::error::Result;
use crate::layout::LeaseKind;

impl Recorder<'_> {
    /// Returns the published version of each held file whose hold has a path in `files`, sorted by path.
    pub fn read_held_bases(&mut self, files: &EarlierFiles) -> Result<Vec<FileChange>> {
        let holds = (self.state.holds.iter()).filter(|hold| {
            !hold.is_hidden && hold.paths.iter().any(|path| files.contains_key(path))
        });
        let mut bases = Vec::new();
        for path in BTreeSet::from_iter(holds.flat_map(|hold| hold.paths.iter().cloned())) {
            let base = self.state.get_base(&path);
            let content = read_content(self.replica.get_document(), base, &path)?;
            bases.push(FileChange { path, content });
        }
        Ok(bases)
    }

    /// Records `bases`, the result of [`Self::read_held_bases`] in the previous thread. The imported commit
    /// may lack their received changes. The next scan then reports each held change to the gate again.
    pub fn record_held_bases(&mut self, bases: Vec<FileChange>) -> Result<()> {
        if bases.is_empty() {
            return Ok(());
        }
        // The index comes first, so that a repeated `init` cannot find recorded bases that it lacks.
        let (layout, database) = (self.capture.get_layout(), self.capture.get_database());
        let lease = layout.acquire_lease(LeaseKind::Scan)?;
        database.run_transaction(|| {
            let mut index = IndexEditor::new(database);
            for FileChange { path, content } in &bases {
                let Some(content) = content else {
                    index.forget_entry(path)?;
                    continue;
                };
                let entry = IndexEntry {
                    is_forced: index.get_entry(path)?.is_some_and(|entry| entry.is_forced),
                    ..IndexEntry::new(content)
                };
                index.insert_entry(path, entry)?;
            }
            index.save()
        })?;
        drop(lease);
        let time_ms = get_time_ms();
        let attribution = self.create_attribution(time_ms);
        let origin = Origin::Disk(&DiskChanges::new(&attribution));
        self.record_changes(bases, &origin, time_ms).map(drop)
    }
}
