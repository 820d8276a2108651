//! Erases the copies of files that the state of a directory holds, also after it has left the thread.

use std::fs;

use crate::capture::Capture;
use crate::capture::markers::MarkerState;
use crate::error::{IoContext, Result};
use crate::layout::{Layout, ListedLayout};
use crate::record::state::RecorderState;
use crate::record::{BatchFilter, Recorder};
use crate::state_files::list_names;
use crate::worktree::Worktree;

impl Layout {
    /// Deletes the displaced files and the saved conflict markers that a redaction may affect, in
    /// every thread of the repository.
    pub fn erase_redacted_copies(&self) -> Result<()> {
        let layouts = Self::list_all(self.get_repository_directory())?;
        // A damaged thread must not keep the others from being erased.
        let results = Vec::from_iter(layouts.iter().map(erase_copies));
        results.into_iter().collect()
    }
}

fn erase_copies(listed: &ListedLayout) -> Result<()> {
    let layout = &listed.layout;
    let store = layout.get_local_thread().open_store()?;
    if RecorderState::load(&store, layout)?.redaction_count == store.get_redaction_count()? {
        return Ok(());
    }
    let has_displaced_files = !list_names(&layout.get_displaced_directory())?.is_empty();
    // The next checkout of an active directory updates its markers.
    let has_markers = !listed.is_active
        && !Capture::open(layout.clone())?
            .load_marked_files()?
            .0
            .is_empty();
    if has_displaced_files || has_markers {
        let mut worktree = Worktree::from_store(layout.clone(), store)?;
        let mut recorder = worktree.open_recorder()?;
        recorder.erase_displaced_files()?;
        if has_markers {
            recorder.erase_unused_markers()?;
        }
    }
    Ok(())
}

impl Recorder<'_> {
    fn erase_displaced_files(&mut self) -> Result<()> {
        let layout = self.capture.get_layout();
        if !layout.get_root().exists() {
            let directory = layout.get_displaced_directory();
            for path in list_names(&directory)?
                .iter()
                .map(|name| directory.join(name))
            {
                fs::remove_file(&path).add_context("remove", &path)?;
            }
            return Ok(());
        }
        let mut journal = self.load_journal()?;
        self.expire_redacted_swaps(&mut journal);
        self.save_journal(&journal)?;
        self.collect_displaced_files(BatchFilter::Expired)
    }

    fn erase_unused_markers(&self) -> Result<()> {
        let mut files = self.capture.load_marked_files()?;
        let has_root = self.capture.get_layout().get_root().exists();
        for (path, file) in std::mem::take(&mut files.0) {
            if has_root && self.capture.inspect_markers(&path, &file.text)? != MarkerState::Absent {
                files.0.insert(path, file);
            }
        }
        self.capture.save_marked_files(&files)?;
        self.capture.get_database().compact()
    }
}
