//! Finds the edits that git has stashed before a scan saw them.

use std::collections::{BTreeMap, BTreeSet};

use super::Capture;
use super::disk_state::DiskState;
use super::index_editor::IndexEditor;
use crate::disk::content::FileChange;
use crate::disk::index::IndexEntry;
use crate::error::Result;

impl Capture {
    /// Lists each new stash, oldest first, with those of its files that no scan has seen. `git_files`
    /// are what git has written, and the file index must still be that of the previous scan.
    pub(super) fn list_unscanned_stashes(
        &self,
        state: &DiskState,
        git_files: &[FileChange],
    ) -> Result<Vec<(String, Vec<FileChange>)>> {
        let (mut stashes, mut index) = (Vec::new(), IndexEditor::new(&self.database));
        let Some((repository, old)) = self.get_checkout().zip(state.old_git.as_ref()) else {
            return Ok(stashes);
        };
        for stash in state.new_git.list_new_stashes(old).iter().rev() {
            // The parents are `HEAD`, the index and the untracked files.
            let parents = repository.list_parents(stash)?;
            // After a movement of `HEAD`, the stash also differs from the recorded files by that movement.
            if parents.first() != old.head.as_ref() {
                continue;
            }
            let mut entries = repository.diff_commits(old.head.as_deref(), stash)?;
            if let Some(untracked) = parents.get(2) {
                // Nothing proves that another untracked file is new, and so not private.
                for entry in repository.list_tree(untracked, &[])? {
                    entries.extend(index.get_entry(&entry.path)?.map(|_| entry));
                }
            }
            let written_files =
                BTreeMap::from_iter(git_files.iter().map(|file| (&file.path, &file.content)));
            let changed_paths =
                BTreeSet::from_iter(state.changes.iter().map(|change| &change.path));
            let mut files = Vec::new();
            for (content, entry) in repository.read_files(&entries)?.into_iter().zip(entries) {
                let is_scanned = match (index.get_entry(&entry.path)?, &content) {
                    (Some(known), Some(content)) => {
                        known.has_same_content(&IndexEntry::new(content))
                    }
                    (known, content) => known.is_none() && content.is_none(),
                };
                let is_on_disk = match written_files.get(&entry.path) {
                    Some(written) => **written == content,
                    // Git has stashed only some hunks, which the disk had.
                    None => changed_paths.contains(&entry.path),
                };
                let is_readable = content.is_some() || entry.mode.is_none();
                if is_readable && !is_scanned && !is_on_disk && !self.is_ignored(&entry.path)? {
                    let path = entry.path;
                    files.push(FileChange { path, content });
                }
            }
            stashes.extend((!files.is_empty()).then(|| (stash.clone(), files)));
        }
        Ok(stashes)
    }
}
