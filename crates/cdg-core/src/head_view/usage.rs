//! A document's use of the head view that its source offers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cdg_delta::FileId;
use cdg_text::{FileView, Weave};

use super::format::{ENGINE_VERSION, compute_redaction_digest};
use super::state::{AcceptedView, HeadViewStatus};
use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    pub fn get_head_view_status(&self) -> HeadViewStatus {
        let usage = &self.head_view;
        HeadViewStatus {
            is_available: self.loader.source.get_head_view().is_some(),
            used_file_count: usage.count_used_files(),
            unconfirmed_file_count: usage.list_unconfirmed().count(),
            has_mismatch: usage.has_mismatch.load(Ordering::Relaxed),
        }
    }

    fn may_use_head_views(&self) -> bool {
        self.options.reads_snapshots
            && self.options.reads_head_views
            && !self.head_view.has_mismatch.load(Ordering::Relaxed)
    }

    /// Returns whether a view that no read has used yet is here or on its way.
    pub(crate) fn is_head_view_expected(&self) -> bool {
        self.may_use_head_views()
            && self.loader.source.is_head_view_expected()
            && self.head_view.list_unconfirmed().next().is_none()
    }

    /// Returns whether the next read of the large files will probably need no merge.
    pub(crate) fn has_unused_head_view(&self) -> bool {
        self.is_head_view_expected() && self.loader.source.get_head_view().is_some()
    }

    /// Accepts the source's view, once the document has its deltas and exactly its redactions.
    pub(crate) fn update_head_view(&mut self) {
        let Some(view) = self.loader.source.get_head_view() else {
            return self.head_view.release_view();
        };
        let (usage, delta_count) = (&self.head_view, self.index.graph.get_delta_count());
        if (usage.accepted.as_ref()).is_some_and(|accepted| Arc::ptr_eq(&accepted.view, &view))
            || (usage.last_attempt.as_ref())
                .is_some_and(|(last, count)| Arc::ptr_eq(last, &view) && *count == delta_count)
            || usage.list_unconfirmed().next().is_some()
            || !self.may_use_head_views()
        {
            return;
        }
        let is_applicable = view.key.engine_version == ENGINE_VERSION
            && view
                .key
                .version
                .iter()
                .all(|&id| self.index.graph.contains(id))
            && view.key.redaction_digest == compute_redaction_digest(&self.index);
        let Some(Ok(clock)) = is_applicable.then(|| self.get_clock(&view.key.version)) else {
            return self.head_view.last_attempt = Some((view, delta_count));
        };
        self.head_view.release_view();
        let files = view.files.iter().map(|(file, bytes)| {
            let has_mismatch = self.head_view.has_mismatch.clone();
            (
                *file,
                FileView::new(bytes.clone(), clock, has_mismatch).into(),
            )
        });
        self.head_view.accepted = Some(AcceptedView {
            files: files.collect(),
            redaction_count: self.get_redaction_count(),
            view,
        });
    }

    /// Lets the next reads of `weave` use the accepted view of `file`, or stops their use of an older one.
    pub(crate) fn attach_head_view(&self, file: FileId, weave: &mut Weave) {
        let accepted = (self.head_view.accepted.as_ref())
            .filter(|accepted| accepted.redaction_count == self.get_redaction_count());
        weave.attach_view(accepted.and_then(|accepted| accepted.files.get(&file)));
    }

    /// Merges every file that was read through a view, and compares the results with it.
    pub fn confirm_head_view(&mut self) -> Result<()> {
        let files = Vec::from_iter(self.head_view.list_unconfirmed().map(|(&file, _)| file));
        self.confirm_file_views(&files)
    }

    /// As [`Self::confirm_head_view`], for the smallest file. Returns whether there was one.
    pub fn confirm_next_file_view(&mut self) -> Result<bool> {
        let files = self.head_view.list_unconfirmed();
        let Some((&file, _)) = files.min_by_key(|(_, view)| view.get_byte_count()) else {
            return Ok(false);
        };
        // Evicted files share their chunks, so they are replayed together.
        let is_cached = self.weaves.list_weaves().any(|cached| cached.file == file);
        match is_cached {
            true => self.confirm_file_views(&[file])?,
            false => self.confirm_head_view()?,
        }
        Ok(true)
    }

    fn confirm_file_views(&mut self, files: &[FileId]) -> Result<()> {
        let Some(accepted) = self
            .head_view
            .accepted
            .as_ref()
            .filter(|_| !files.is_empty())
        else {
            return Ok(());
        };
        let (view, views) = (accepted.view.clone(), accepted.files.clone());
        let clock = self.check_out(&view.key.version)?;
        let mut states = Vec::new();
        for file in files {
            match self.tree.compute_state(*file, &self.index) {
                Some(state) => states.push(state),
                None => views[file].record_comparison(false),
            }
        }
        self.map_weaves(&states, &[clock], |index, state, weave, _| {
            Ok(weave.compare_view(&index.graph, &views[&state.entry.file])?)
        })?;
        Ok(())
    }
}
