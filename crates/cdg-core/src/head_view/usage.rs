//! A document's use of the head view that its source offers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cdg_delta::FileId;
use cdg_graph::DeltaId;
use cdg_text::{FileView, ViewVersion, Weave};

use super::format::{ENGINE_VERSION, HeadViewKey, compute_redaction_digest};
use super::state::{AcceptedView, HeadViewStatus};
use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    pub fn get_head_view_status(&self) -> HeadViewStatus {
        let usage = &self.head_view;
        HeadViewStatus {
            is_available: self.loader.source.get_head_view().is_some(),
            used_file_count: usage.count_used_files(),
            unconfirmed_file_count: usage.count_unconfirmed_files(),
            has_mismatch: usage.has_mismatch.load(Ordering::Relaxed),
        }
    }

    fn may_use_head_views(&self) -> bool {
        self.options.reads_snapshots
            && self.options.reads_head_views
            && !self.head_view.has_mismatch.load(Ordering::Relaxed)
    }

    /// Returns whether a view for the present download is here or on its way.
    pub(crate) fn is_head_view_expected(&self) -> bool {
        self.may_use_head_views() && self.loader.source.is_head_view_expected()
    }

    /// Announces a read of many files. Their view can arrive while the small ones are read.
    pub(crate) fn request_head_view(&mut self, version: &[DeltaId]) {
        if self.is_head_view_expected() {
            let version = self.index.graph.reduce_frontier(version);
            let key = HeadViewKey::new(&self.index, (0, 0), version);
            let is_requested = self.loader.source.request_head_view(key.clone());
            self.head_view.requested_key = is_requested.then_some(key);
        }
    }

    /// Returns whether the view of `key` may still arrive.
    pub(crate) fn is_head_view_pending(&self, key: &HeadViewKey) -> bool {
        let view = self.loader.source.get_head_view();
        self.is_head_view_expected() && view.is_none_or(|view| !view.key.has_same_files(key))
    }

    /// Accepts the source's view, once the document has its deltas and exactly its redactions.
    pub(crate) fn update_head_view(&mut self) {
        let Some(view) = self.loader.source.get_head_view() else {
            self.head_view.last_offer = None;
            return self.head_view.retire_view();
        };
        let delta_count = self.index.graph.get_delta_count();
        let is_known = (self.head_view.last_offer.as_ref()).is_some_and(|(last, count)| {
            Arc::ptr_eq(last, &view) && count.is_none_or(|count| count == delta_count)
        });
        if is_known || !self.may_use_head_views() {
            return;
        }
        let is_applicable = view.key.engine_version == ENGINE_VERSION
            && (view.key.version.iter()).all(|&id| self.index.graph.contains(id))
            && view.key.redaction_digest == compute_redaction_digest(&self.index);
        let Some(Ok(clock)) = is_applicable.then(|| self.get_clock(&view.key.version)) else {
            return self.head_view.last_offer = Some((view, Some(delta_count)));
        };
        self.head_view.last_offer = Some((view.clone(), None));
        self.head_view.retire_view();
        let version = ViewVersion::new(clock);
        let files = view.files.iter().map(|(file, bytes)| {
            let has_mismatch = self.head_view.has_mismatch.clone();
            (
                *file,
                FileView::new(bytes.clone(), version.clone(), has_mismatch).into(),
            )
        });
        self.head_view.current = Some(AcceptedView {
            files: files.collect(),
            redaction_count: self.get_redaction_count(),
            view,
        });
    }

    /// Lets the next reads of `weave` use the current view of `file`, or stops their use of an older one.
    pub(crate) fn attach_head_view(&self, file: FileId, weave: &mut Weave) {
        let current = (self.head_view.current.as_ref()).filter(|current| {
            current.redaction_count == self.get_redaction_count() && self.options.reads_head_views
        });
        weave.attach_view(current.and_then(|current| current.files.get(&file)));
    }

    /// Runs `operation`, whose result is stored or published, on this document's own merges.
    pub(crate) fn run_without_head_view<T>(&mut self, operation: impl FnOnce(&mut Self) -> T) -> T {
        let reads_head_views = std::mem::replace(&mut self.options.reads_head_views, false);
        let result = operation(self);
        self.options.reads_head_views = reads_head_views;
        result
    }

    /// Returns whether data that reads have derived may stem from a wrong view.
    pub(crate) fn has_doubtful_reads(&self) -> bool {
        self.head_view.has_mismatch.load(Ordering::Relaxed)
            || self.head_view.count_unconfirmed_files() > 0
    }

    /// Merges every file that was read through a view, and compares the results with it.
    pub fn confirm_head_view(&mut self) -> Result<()> {
        for view in Vec::from_iter(self.head_view.list_views().cloned()) {
            let files = Vec::from_iter(view.list_unconfirmed().map(|(&file, _)| file));
            self.confirm_file_views(&view, &files)?;
        }
        Ok(())
    }

    /// As [`Self::confirm_head_view`], for the largest file, whose memory the others then reuse. Returns
    /// whether there was one.
    pub fn confirm_next_file_view(&mut self) -> Result<bool> {
        let files = (self.head_view.list_views())
            .flat_map(|view| view.list_unconfirmed().map(move |file| (view, file)));
        let Some((view, (&file, _))) = files.max_by_key(|(_, (_, view))| view.get_byte_count())
        else {
            return Ok(false);
        };
        // Evicted files share their chunks, so they are replayed together.
        let is_cached = self.weaves.list_weaves().any(|cached| cached.file == file);
        match is_cached {
            true => self.confirm_file_views(&view.clone(), &[file])?,
            false => self.confirm_head_view()?,
        }
        Ok(true)
    }

    fn confirm_file_views(&mut self, view: &AcceptedView, files: &[FileId]) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let clock = self.check_out(&view.view.key.version)?;
        let mut states = Vec::new();
        for file in files {
            match self.tree.compute_state(*file, &self.index) {
                Some(state) => states.push(state),
                None => view.files[file].record_comparison(false),
            }
        }
        self.map_weaves(&states, &[clock], |index, state, weave, _| {
            Ok(weave.compare_view(&index.graph, &view.files[&state.entry.file])?)
        })?;
        Ok(())
    }
}
