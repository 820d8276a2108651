//! A fork or clone inside a git checkout consists of that checkout's untracked files, so
//! `git stash -u` and `git clean` there remove all that are not ignored. That is not an edit.

use std::collections::BTreeSet;

use super::Recorder;
use crate::disk::content::FileChange;
use crate::error::Result;
use crate::git::Repository;

impl Recorder<'_> {
    /// Drops such removals from `changes`. As in a sparse checkout, the files are then not on this disk.
    pub(super) fn drop_outer_git_removals(&mut self, changes: &mut Vec<FileChange>) -> Result<()> {
        let removals = changes.iter().filter(|change| change.content.is_none());
        let removed_paths = BTreeSet::from_iter(removals.map(|change| change.path.as_str()));
        let mut ancestors = self.capture.get_layout().get_root().ancestors();
        if removed_paths.is_empty()
            || self.capture.get_checkout().is_some()
            || !self.capture.get_layout().get_root().exists()
            || ancestors.all(|directory| Repository::open(directory).is_none())
        {
            return Ok(());
        }
        let files = self.replica.get_document().list_files(&self.state.base)?;
        let paths = (files.iter().map(|file| &*file.path))
            .chain(changes.iter().map(|change| &*change.path));
        let remaining = BTreeSet::from_iter(
            paths
                .filter(|path| !removed_paths.contains(path))
                .map(|path| (path.to_owned(), false)),
        );
        if remaining.len() == self.capture.select_ignored_paths(remaining)?.len() {
            changes.retain(|change| change.content.is_some());
            let message = "git may have removed all files of this directory from the checkout around it; the removal is not recorded";
            self.capture.get_database().add_warning(message, 1)?;
        }
        Ok(())
    }
}
