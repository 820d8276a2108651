//! Decides what a checkout does with conflict markers. It never replaces an edit between them.

use std::collections::BTreeMap;

use cdg_core::{ConflictDetail, Unit};
use cdg_graph::Frontier;

use super::Recorder;
use crate::capture::markers::{MarkedFile, MarkerState};
use crate::error::Result;
use crate::layout::LeaseKind;

pub(super) enum MarkerAction {
    Write(String),
    /// The conflict remains, so remote changes to the file wait.
    Keep,
    /// The markers are outdated, but the file has an unrecorded edit between them.
    Block,
    Remove,
}

/// Returns whether the merged lines of `conflict` are exactly those of its sides, which `marked_text` shows.
fn keeps_all_sides(conflict: &ConflictDetail, marked_text: &str) -> bool {
    let Some(merged) = &conflict.merged else {
        return false;
    };
    let mut texts = conflict
        .sides
        .iter()
        .filter_map(|side| side.text.as_deref());
    let mut lines = [
        Vec::from_iter(merged.lines()),
        texts.clone().flat_map(str::lines).collect(),
    ];
    lines.iter_mut().for_each(|lines| lines.sort_unstable());
    lines[0] == lines[1] && texts.all(|text| marked_text.contains(text))
}

/// Returns whether the merged lines of `conflict` are part of one side, which both of `texts` have whole.
fn keeps_one_side(conflict: &ConflictDetail, texts: [&str; 2]) -> bool {
    let mut sides = conflict
        .sides
        .iter()
        .filter_map(|side| side.text.as_deref());
    (conflict.merged.as_deref()).is_some_and(|merged| {
        sides.any(|side| side.contains(merged) && texts.iter().all(|text| text.contains(side)))
    })
}

impl Recorder<'_> {
    /// Resolves each file whose markers a user has deleted while keeping one side or all, which may be no
    /// edit in the region of the conflict.
    pub fn resolve_unmarked_files(&mut self) -> Result<()> {
        if self.state.branches.is_deferred() || self.capture.load_marked_files()?.0.is_empty() {
            return Ok(());
        }
        let _lease = self.capture.get_layout().acquire_lease(LeaseKind::Scan)?;
        let mut files = self.capture.load_marked_files()?;
        let (spooled_paths, mut is_changed) =
            (self.capture.get_database().list_spooled_paths()?, false);
        for (path, file) in &mut files.0 {
            let is_displayed =
                self.capture.inspect_markers(path, &file.text)? != MarkerState::Absent;
            if is_displayed == file.is_displayed
                || file.is_inherited
                || spooled_paths.contains(path)
                || self
                    .state
                    .holds
                    .iter()
                    .any(|hold| hold.paths.contains(path))
            {
                continue;
            }
            (file.is_displayed, is_changed) = (is_displayed, true);
            let base = self.restrict_to_branch(self.state.get_base(path).clone())?;
            let document = self.replica.get_document();
            if is_displayed || document.find_file(&base, path)?.is_none() {
                continue;
            }
            let conflicts = document.list_conflicts(&base, Some(path), None, Unit::Scalar)?;
            let details = document.describe_conflicts(&base, &conflicts, Unit::Scalar)?;
            let bytes = document.read_file_bytes(&base, path)?;
            let texts = [&*file.text.text, &String::from_utf8_lossy(&bytes)];
            if !details.is_empty()
                && details.iter().all(|detail| {
                    keeps_all_sides(detail, texts[0]) || keeps_one_side(detail, texts)
                })
            {
                (self.replica).write_at(Some(&base), |transaction| {
                    transaction.resolve_conflicts(path)
                })?;
            }
        }
        match is_changed {
            true => self.capture.save_marked_files(&files),
            false => Ok(()),
        }
    }

    /// Makes the next checkout write conflict markers into the files at `paths`.
    pub fn request_markers(&mut self, paths: &[String]) -> Result<()> {
        let _lease = self.capture.get_layout().acquire_lease(LeaseKind::Scan)?;
        let mut files = self.capture.load_marked_files()?;
        for path in paths {
            let state = (files.0.get(path)).map_or(Ok(MarkerState::Absent), |file| {
                self.capture.inspect_markers(path, &file.text)
            })?;
            // Markers in the stored form of a filtered file would not survive its filter.
            if state == MarkerState::Absent && !self.capture.is_ignored(path)? {
                let text = self
                    .replica
                    .get_document()
                    .format_conflict_markers(&self.state.get_shown_version(path), path)?;
                files.0.insert(
                    path.clone(),
                    MarkedFile {
                        text,
                        is_requested: true,
                        is_inherited: false,
                        is_displayed: false,
                    },
                );
            }
        }
        self.capture.save_marked_files(&files)
    }

    pub(super) fn plan_markers(
        &mut self,
        target: &Frontier,
    ) -> Result<BTreeMap<String, MarkerAction>> {
        let mut actions = BTreeMap::new();
        if self.capture.load_marked_files()?.0.is_empty() {
            return Ok(actions);
        }
        // A scan adds the item of a moved file.
        let _lease = self.capture.get_layout().acquire_lease(LeaseKind::Scan)?;
        let mut files = self.capture.load_marked_files()?;
        let conflicted_paths =
            self.list_conflicted_paths(target, &Vec::from_iter(files.0.keys().cloned()))?;
        let has_new_redactions =
            self.replica.get_document().get_redaction_count() != self.state.redaction_count;
        for (path, file) in &mut files.0 {
            let (is_requested, is_needed) = (
                std::mem::take(&mut file.is_requested),
                (file.is_inherited || conflicted_paths.contains(path)) && !has_new_redactions,
            );
            let action = match self.capture.inspect_markers(path, &file.text)? {
                MarkerState::Absent if is_requested && is_needed => {
                    MarkerAction::Write(file.text.text.clone())
                }
                MarkerState::Absent => continue,
                _ if is_needed => MarkerAction::Keep,
                MarkerState::Edited => MarkerAction::Block,
                MarkerState::Unchanged => MarkerAction::Remove,
            };
            file.is_displayed &= matches!(action, MarkerAction::Keep);
            actions.insert(path.clone(), action);
        }
        // The saved texts may hold redacted text.
        files
            .0
            .retain(|path, _| !has_new_redactions || actions.contains_key(path));
        self.capture.save_marked_files(&files)?;
        Ok(actions)
    }
}
