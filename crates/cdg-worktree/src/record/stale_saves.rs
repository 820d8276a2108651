//! Recognizes a save of text that an editor or a tool read before a checkout replaced the file.
//!
//! For each path, the capture database lists the versions that checkouts have replaced since a
//! person last saved it. A stale save is recorded at one of those, and so deletes no later change.

use cdg_client::Document;
use cdg_core::Unit;
use cdg_graph::Frontier;

use super::attribution::Attribution;
use super::{Cause, Recorder, read_content};
use crate::capture::Capture;
use crate::disk::content::FileContent;
use crate::editor::{compute_buffer_digest, find_source_digest, has_other_buffer};
use crate::error::Result;
use crate::layout::Layout;
use crate::lineage::{
    decode_text, has_lines, is_replaced, is_stale_save, lacks_changes_outside, lacks_whole_change,
    may_continue_change, measure_distance, revises_insertion,
};
use crate::renames::match_renames;
use crate::worktree::Worktree;

/// Starts the external ID of the cause of the deltas that repeat a change for a stale save.
pub(super) const REPETITION_ID_PREFIX: &str = "stale-save:";
/// Bounds the tips of all older bases of one path.
const MAX_TIP_COUNT: usize = 512;
/// The search ends after this many consecutive versions that are farther from the saved text than a later one.
const MAX_FARTHER_COUNT: usize = 8;
/// A save that moves a line can be closer to a version before that line than to its own base.
const MAX_CANDIDATE_COUNT: usize = 4;

struct ShellEdit {
    before: FileContent,
    after: FileContent,
    /// Whether no checkout has replaced the file since.
    is_latest: bool,
}

pub(super) fn format_key(path: &str) -> String {
    format!("older_bases/{path}")
}

/// The version before the file's latest edits by shell calls.
fn format_shell_key(path: &str) -> String {
    format!("shell_base/{path}")
}

/// The version in which a merge by the user has left the file with conflicts.
pub(super) fn format_conflict_key(path: &str) -> String {
    format!("conflicted_base/{path}")
}

/// Reads the file at `path` in the first and the latest of `bases`, oldest first.
fn read_base_contents(
    document: &mut Document,
    bases: &[Frontier],
    path: &str,
) -> Result<Vec<FileContent>> {
    let mut contents = Vec::new();
    for (index, base) in bases.iter().enumerate() {
        // A store that was rolled back lacks some of the older bases.
        if (index == 0 || bases.len() - index <= MAX_FARTHER_COUNT)
            && (base.iter()).all(|delta| document.get_graph().contains(*delta))
        {
            contents.extend(read_content(document, base, path)?);
        }
    }
    Ok(contents)
}

impl Layout {
    /// Lists the digests of the texts that checkouts have written to `path` and replaced again, since
    /// one replaced the text with `source_digest`.
    pub(crate) fn list_intermediate_digests(
        &self,
        path: &str,
        source_digest: &str,
    ) -> Result<Vec<String>> {
        let bases: Option<Vec<Frontier>> =
            (Capture::open(self.clone())?.get_database()).get_value(&format_key(path))?;
        let Some(bases) = bases.filter(|bases| bases.len() > 1) else {
            return Ok(Vec::new());
        };
        let mut worktree = Worktree::open(self.clone())?;
        let contents = read_base_contents(worktree.get_document(), &bases, path)?;
        let texts = contents.iter().filter_map(FileContent::as_text);
        let mut digests = Vec::from_iter(texts.map(compute_buffer_digest));
        let source_index = digests.iter().rposition(|digest| digest == source_digest);
        Ok(source_index.map_or(Vec::new(), |index| digests.split_off(index + 1)))
    }
}

impl Recorder<'_> {
    /// The resolution of a conflict may take one side, as a stale save does. A save of one of `paths`
    /// is therefore stale only if it also lacks the changes outside the conflicts of `version`.
    pub(super) fn note_merge_conflicts(&self, paths: &[String], version: &Frontier) -> Result<()> {
        let database = self.capture.get_database();
        (paths.iter()).try_for_each(|path| database.set_value(&format_conflict_key(path), version))
    }

    /// Returns whether `saved` may be the resolution of a merge's conflicts rather than an edit of `older`.
    fn may_resolve_conflicts(
        &mut self,
        path: &str,
        older_base: &Frontier,
        [older, saved]: [&FileContent; 2],
    ) -> Result<bool> {
        let Some(version) =
            (self.capture.get_database()).get_value::<Frontier>(&format_conflict_key(path))?
        else {
            return Ok(false);
        };
        let document = self.replica.get_document();
        // A store that was rolled back may lack that version.
        if (document.contains_version(older_base, &version)).unwrap_or(true)
            || !document.contains_version(self.state.get_base(path), &version)?
        {
            return Ok(false);
        }
        if self.capture.load_marked_files()?.0.contains_key(path) {
            return Ok(true);
        }
        let Some(merged) = read_content(document, &version, path)? else {
            return Ok(true);
        };
        let conflicts = document.list_conflicts(&version, Some(path), None, Unit::Utf8)?;
        let ranges = conflicts.iter().map(|conflict| {
            let (offset, length) = conflict.offset.zip(conflict.length)?;
            Some(offset as usize..(offset + length) as usize)
        });
        Ok(Option::<Vec<_>>::from_iter(ranges)
            .is_none_or(|ranges| !lacks_changes_outside([older, &merged, saved], &ranges)))
    }

    /// Returns whether `saved` has a side of a conflict in `current` that `older` lacks, and no change of
    /// `current` is wholly absent. The merged text may have only a fragment of that side.
    fn has_remote_side(
        &mut self,
        path: &str,
        older_base: &Frontier,
        contents @ [older, _, saved]: [&FileContent; 3],
    ) -> Result<bool> {
        let (document, base) = (self.replica.get_document(), self.state.get_base(path));
        if lacks_whole_change(contents)
            || (document
                .check_paths(base, |other| other == path)?
                .conflicted)
                .is_empty()
        {
            return Ok(false);
        }
        let conflicts = document.list_conflicts(base, Some(path), None, Unit::Utf8)?;
        let [older_text, saved_text] = [older, saved].map(decode_text);
        let create_content = |text: &str| FileContent {
            mode: saved.mode,
            bytes: text.to_owned().into(),
        };
        for detail in document.describe_conflicts(base, &conflicts, Unit::Utf8)? {
            let ancestor = create_content(detail.base.as_deref().unwrap_or_default());
            for side in detail.sides {
                if let Some(text) = side.text.filter(|text| !text.trim().is_empty())
                    && !document.contains_version(older_base, &[side.delta])?
                    && (saved_text.matches(&text).count() > older_text.matches(&text).count()
                        || revises_insertion([&ancestor, &create_content(&text)], older, saved)
                        || read_content(document, &[side.delta], path)?.as_ref() == Some(saved))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Oldest first.
    pub(super) fn load_older_bases(&self, path: &str) -> Result<Vec<Frontier>> {
        let bases = self.capture.get_database().get_value(&format_key(path))?;
        Ok(bases
            .filter(|_| !self.saved_paths.contains(path))
            .unwrap_or_default())
    }

    /// Call this before a checkout replaces or removes the file at `path`.
    pub(super) fn add_older_base(&self, path: &str) -> Result<()> {
        let mut bases = self.load_older_bases(path)?;
        bases.push(self.state.get_base(path).clone());
        bases.dedup();
        while bases.len() > 2 && bases.iter().map(|base| base.len()).sum::<usize>() > MAX_TIP_COUNT
        {
            // The first is the text of the last save here, which an editor may still have.
            bases.remove(1);
        }
        self.capture
            .get_database()
            .set_value(&format_key(path), &bases)
    }

    pub(super) fn remove_older_bases<'p>(
        &self,
        paths: impl IntoIterator<Item = &'p String>,
    ) -> Result<()> {
        let (database, mut paths) = (self.capture.get_database(), paths.into_iter().peekable());
        if paths.peek().is_none() {
            return Ok(());
        }
        let key_formats = [
            format_key,
            format_shell_key,
            format_conflict_key,
            super::shelved_bases::format_key,
        ];
        let mut keys = paths.flat_map(|path| key_formats.map(|format| format(path)));
        database.run_transaction(|| keys.try_for_each(|key| database.remove_value(&key)))
    }

    /// Drops the version that a restore has just replaced. A save that resembles it is a second
    /// attempt, from which the restore must not delete anything.
    pub fn remove_restored_bases<'p>(
        &self,
        mut paths: impl Iterator<Item = &'p String>,
    ) -> Result<()> {
        let database = self.capture.get_database();
        database.run_transaction(|| {
            paths.try_for_each(|path| {
                let mut bases = self.load_older_bases(path)?;
                bases.pop();
                database.set_value(&format_key(path), &bases)
            })
        })
    }

    /// Returns whether `saved` continues a file that a power loss has emptied, and no checkout has written since.
    fn is_edit_of_emptied_file(&mut self, path: &str, saved: &FileContent) -> Result<bool> {
        let Some(base) = self.state.path_bases.get(path) else {
            return Ok(false);
        };
        Ok(self.capture.take_emptied_flag(path)?
            && read_content(self.replica.get_document(), base, path)?
                .is_some_and(|recorded| is_replaced(&recorded, saved)))
    }

    /// Returns the older base of which `saved` is an edit, unless it is one of the file's current base.
    pub(super) fn find_stale_base(
        &mut self,
        path: &str,
        saved: &FileContent,
        attribution: &Attribution,
    ) -> Result<Option<Frontier>> {
        if self.is_edit_of_emptied_file(path, saved)? {
            // This creates a second file at the path, which loses nothing.
            return Ok(Some(Frontier::default()));
        }
        let mut base = self.restore_shelved_base(path, saved, attribution)?;
        if base.is_none() {
            base = self.find_older_base(path, saved, attribution)?;
            base = (self.find_edited_base(path, saved, base.as_ref(), attribution)?).or(base);
        }
        if base.is_some() {
            self.saved_paths.insert(path.to_owned());
            self.report_stale_save(path)?;
        }
        Ok(base)
    }

    /// As [`Self::find_stale_base`], for the bases since a person last saved the file.
    fn find_older_base(
        &mut self,
        path: &str,
        saved: &FileContent,
        attribution: &Attribution,
    ) -> Result<Option<Frontier>> {
        let bases = self.load_older_bases(path)?;
        if bases.is_empty() || !has_lines(saved) {
            return Ok(None);
        }
        let current = read_content(self.replica.get_document(), self.state.get_base(path), path)?;
        let saved_text = &*decode_text(saved);
        let current_text = &*current.as_ref().map(decode_text).unwrap_or_default();
        let source_digest = find_source_digest(self.capture.get_layout(), path, saved_text);
        let is_source = |content: &FileContent| {
            source_digest.is_some() && content.as_text().map(compute_buffer_digest) == source_digest
        };
        let shell_edit = self.read_shell_edit(path, &bases)?;
        let closest = match &current {
            Some(current) if is_source(current) || !has_lines(current) => Vec::new(),
            _ => self.list_closest_bases(path, bases, current.as_ref(), saved, is_source)?,
        };
        let older_text = &*(closest.first())
            .map(|(_, older)| decode_text(older))
            .unwrap_or_default();
        if attribution.has_informed_call(path, [older_text, current_text, saved_text]) {
            // An editor may still have an older text.
            return Ok(None);
        }
        let is_stale = |older: &FileContent| match &current {
            _ if is_source(older) => true,
            Some(current) => {
                is_stale_save([current, older, saved])
                    && !(shell_edit.as_ref()).is_some_and(|edit| {
                        revises_insertion([&edit.before, &edit.after], older, saved)
                    })
            }
            // The file has been moved or removed. Without an edit, this is a deliberate copy.
            None => {
                let [older_file, saved_file] = [("older", older), ("saved", saved)]
                    .map(|(name, content)| (name.to_owned(), content.clone()));
                older != saved && !match_renames(&[&older_file], &[&saved_file]).is_empty()
            }
        };
        let mut stale_base = closest.into_iter().find(|(_, older)| is_stale(older));
        if let Some((base, older)) = &stale_base
            && self.may_resolve_conflicts(path, base, [older, saved])?
        {
            stale_base = None;
        }
        if let Some(((base, older), current)) = stale_base.as_ref().zip(current.as_ref())
            && self.has_remote_side(path, base, [older, current, saved])?
        {
            stale_base = None;
        }
        // Only a save by the editor shows that it no longer has an older text.
        let is_editor_save = source_digest.is_some()
            || (saved_text != current_text
                && !attribution.has_shell_call()
                && !has_other_buffer(self.capture.get_layout(), path, saved_text));
        if is_editor_save && source_digest.is_none() && stale_base.is_none() {
            self.retain_edited_bases(path)?;
        }
        if is_editor_save || stale_base.is_some() {
            self.saved_paths.insert(path.to_owned());
        } else if saved_text != current_text && shell_edit.is_none_or(|edit| !edit.is_latest) {
            (self.capture.get_database())
                .set_value(&format_shell_key(path), self.state.get_base(path))?;
        }
        Ok(stale_base.map(|(base, _)| base))
    }

    pub(super) fn create_repetition_cause(&self) -> Cause {
        let text = "Recorded again, to keep a change that a stale save lacks.";
        let external_id = format!("{REPETITION_ID_PREFIX}{}", self.get_source_name());
        Cause::create_unknown("unknown", text, &external_id)
    }

    pub(super) fn report_stale_save(&self, path: &str) -> Result<()> {
        let message = format!(
            "{path} was saved without a remote change, which is kept; delete it again if that was intended"
        );
        self.capture.get_database().add_warning(&message, 1)
    }

    /// Reads the file at `path` in its first and its latest older bases, oldest first.
    pub(super) fn read_older_contents(&mut self, path: &str) -> Result<Vec<FileContent>> {
        let bases = self.load_older_bases(path)?;
        read_base_contents(self.replica.get_document(), &bases, path)
    }

    /// Reads the contents of `path` that an editor may still have, oldest first.
    pub(super) fn read_outdated_contents(&mut self, path: &str) -> Result<Vec<FileContent>> {
        let mut contents = self.read_shelved_contents(path)?;
        contents.append(&mut self.read_older_contents(path)?);
        Ok(contents)
    }

    /// Returns the last edits that shell calls have made between two checkouts of the file at `path`.
    fn read_shell_edit(&mut self, path: &str, bases: &[Frontier]) -> Result<Option<ShellEdit>> {
        let Some(start) =
            (self.capture.get_database()).get_value::<Frontier>(&format_shell_key(path))?
        else {
            return Ok(None);
        };
        let (document, current_base) = (self.replica.get_document(), self.state.get_base(path));
        // A store that was rolled back may lack any of these versions.
        let mut is_later =
            |base: &&Frontier| document.contains_version(base, &start).unwrap_or(false);
        let later_base = bases.iter().find(&mut is_later);
        let Some(end) = later_base.or(Some(current_base).filter(is_later)) else {
            return Ok(None);
        };
        let contents =
            read_content(document, &start, path)?.zip(read_content(document, end, path)?);
        Ok(contents.map(|(before, after)| ShellEdit {
            before,
            after,
            is_latest: later_base.is_none(),
        }))
    }

    /// Lists the one of `bases` whose content `is_source`, or else those closest to `saved`, closest first.
    fn list_closest_bases(
        &mut self,
        path: &str,
        bases: Vec<Frontier>,
        current: Option<&FileContent>,
        saved: &FileContent,
        is_source: impl Fn(&FileContent) -> bool,
    ) -> Result<Vec<(Frontier, FileContent)>> {
        let (document, current_base) = (self.replica.get_document(), self.state.get_base(path));
        let (mut closest, mut min_distance, mut farther_count) = (Vec::new(), usize::MAX, 0);
        // After a switch away and back, the editor may have the text of either branch.
        let mut has_returned = false;
        for base in bases.iter().rev().take(MAX_FARTHER_COUNT) {
            has_returned |= document
                .contains_version(current_base, base)
                .unwrap_or(false)
                && read_content(document, base, path)?.as_ref() == current;
        }
        for (index, base) in bases.into_iter().enumerate().rev() {
            // The store may have been rolled back.
            if (farther_count < MAX_FARTHER_COUNT || index == 0)
                && let Ok(is_on_branch) = document.contains_version(current_base, &base)
                && let Some(older) =
                    read_content(document, &base, path)?.filter(|older| Some(older) != current)
            {
                // After a switch, the save is concurrent with the changes that only this branch has.
                let base = match is_on_branch {
                    true => base,
                    false => document.intersect_versions(current_base, &base)?,
                };
                let shared = match is_on_branch {
                    true => None,
                    false => read_content(document, &base, path)?,
                };
                if !is_on_branch
                    && (shared.as_ref().zip(current)).is_none_or(|(shared, current)| {
                        shared == current
                            || (has_returned
                                && !is_source(&older)
                                && !may_continue_change([shared, &older, saved], current))
                    })
                {
                    continue;
                }
                if is_source(&older) {
                    return Ok(vec![(base, older)]);
                }
                // A revision of the other branch's change is closer to the text before it.
                let older = shared
                    .filter(|shared| {
                        measure_distance(Some(shared), saved)
                            < measure_distance(Some(&older), saved)
                            && revises_insertion([shared, &older], shared, saved)
                    })
                    .unwrap_or(older);
                let distance = measure_distance(Some(&older), saved);
                farther_count = if distance > min_distance {
                    farther_count + 1
                } else {
                    0
                };
                min_distance = min_distance.min(distance);
                closest.push((distance, (base, older)));
                closest.sort_by_key(|(distance, _)| *distance);
                closest.truncate(MAX_CANDIDATE_COUNT);
            }
        }
        Ok(closest
            .into_iter()
            .map(|(_, candidate)| candidate)
            .collect())
    }
}
