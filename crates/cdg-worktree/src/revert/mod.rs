//! Undoes the edits of one message, and keeps everything that has happened since.
//!
//! Each edit is inverted, latest first, and merged with the current files. A revert undoes only the writes
//! of its message, which it identifies by delta and never by an equal value: text by the IDs of its
//! characters, and everything else by the absence of a later write. Doubt is a conflict, and a revert with
//! a conflict writes nothing.

mod carried_edits;
mod edits;
mod git_restorations;
mod holds;
mod later_writes;
mod other_thread;
mod text;
mod tracked_text;
mod unrecorded_writes;
mod writes_after_git;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use cdg_client::Document;
use cdg_client::holds::Hold;
use cdg_core::FileEntry;
use cdg_delta::{Certainty, FileId};
use cdg_graph::{DeltaId, Frontier};
use serde::Serialize;

use self::later_writes::{LaterWrites, WriteReader};
use self::text::revert_text;
use self::tracked_text::TrackedText;
use crate::disk::content::FileContent;
use crate::disk::{is_within_path, list_ancestors};
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::record::{Cause, list_suffixed_paths, read_content, write_updates};
use crate::worktree::Worktree;

/// The text of a revert's message starts with this, and then the ID of the reverted message.
const REVERT_TEXT_PREFIX: &str = "Reverted message ";

/// A path and the content there.
pub type FileState = (String, FileContent);

const UNDONE_REASON: &str = "an edit is undone already, or its text has moved to another file";
const UNMERGED_REASON: &str = "an edit on another branch has not reached these files, and is kept";

#[derive(Clone)]
struct TrackedFile {
    path: String,
    content: FileContent,
    /// `None` for a blob.
    text: Option<TrackedText>,
}

/// The change of one file, before and after an edit.
struct FileEdit {
    /// The version before it.
    from: Frontier,
    last_delta: DeltaId,
    file: FileId,
    before: Option<TrackedFile>,
    after: Option<TrackedFile>,
    certainty: Certainty,
    /// Set for an edit on another branch that inserts nothing, so that only the files show whether git has
    /// brought it.
    is_unconfirmed: bool,
}

/// The edits of a message and of the messages that it led to.
pub struct MessageEdits {
    pub message: DeltaId,
    pub thread: String,
    /// Oldest first, each with the later writes of its own thread.
    edits: Vec<(FileEdit, LaterWrites)>,
    /// For another thread, the text that each edited file last had there.
    last_texts: Option<BTreeMap<FileId, TrackedText>>,
    /// The writes of the message that are not among `edits`.
    warnings: Vec<RevertNote>,
}

/// Whether a file is a blob, and its old and new state.
type FileStates = (bool, [Option<TrackedFile>; 2]);

#[derive(Clone, Serialize, PartialEq, Eq, Hash)]
pub struct RevertNote {
    pub path: String,
    /// From 1. It counts the lines with the later edits of the message undone.
    pub line: Option<usize>,
    pub reason: &'static str,
}

#[derive(Default)]
pub struct RevertPlan {
    head: Frontier,
    updates: Vec<FileUpdate>,
    /// The edited files that it changes.
    files: BTreeSet<FileId>,
    /// This directory's holds that it undoes completely.
    dropped_holds: Vec<Hold>,
    /// The changes on disk, if holds make them differ from `updates`.
    disk_updates: Option<Vec<FileUpdate>>,
    pub conflicts: Vec<RevertNote>,
    /// What the user should check, although it does not prevent the revert.
    pub warnings: Vec<RevertNote>,
}

fn read_file(
    document: &mut Document,
    version: &[DeltaId],
    entry: Option<&FileEntry>,
) -> Result<Option<TrackedFile>> {
    let Some(entry) = entry else { return Ok(None) };
    let Some(content) = read_content(document, version, &entry.path)? else {
        return Ok(None);
    };
    let text = content.as_mergeable_text().filter(|_| entry.blob.is_none());
    let text = text.map(|text| TrackedText::read(document, version, entry, text));
    Ok(Some(TrackedFile {
        path: entry.path.to_string(),
        text: text.transpose()?,
        content,
    }))
}

fn get_state(file: &Option<TrackedFile>) -> Option<FileState> {
    (file.as_ref()).map(|file| (file.path.clone(), file.content.clone()))
}

fn get_text(file: &Option<TrackedFile>) -> Option<&TrackedText> {
    file.as_ref()?.text.as_ref()
}

/// Returns whether `path` is within one of `prefixes`, or there is none.
fn is_selected(path: &str, prefixes: &[String]) -> bool {
    prefixes.is_empty() || prefixes.iter().any(|prefix| is_within_path(path, prefix))
}

/// Returns whether both are absent, or have equal values and the same characters.
fn is_identical(left: &Option<TrackedFile>, right: &Option<TrackedFile>) -> bool {
    get_state(left) == get_state(right)
        && (left.as_ref().zip(right.as_ref()))
            .is_none_or(|(left, right)| left.has_same_content(right))
}

impl TrackedFile {
    /// Two texts must have the same characters. A blob is compared by its bytes.
    fn has_same_content(&self, other: &Self) -> bool {
        self.content.bytes == other.content.bytes
            && (self.text.as_ref().zip(other.text.as_ref()))
                .is_none_or(|(text, other)| text.diff_ids(other).is_empty())
    }

    /// Returns whether the IDs of characters show who wrote the content.
    fn has_characters(&self) -> bool {
        self.text.is_some() && !self.content.bytes.is_empty()
    }
}

impl FileEdit {
    fn list_paths(&self) -> impl Iterator<Item = &String> {
        self.after.iter().chain(&self.before).map(|file| &file.path)
    }

    fn get_path(&self) -> &str {
        self.list_paths().next().expect("an edit has a side")
    }

    /// Returns whether it deletes text somewhere without inserting any there.
    fn has_pure_deletion(&self) -> bool {
        let [before, after] = [&self.before, &self.after].map(get_text);
        (before.zip(after)).is_some_and(|(before, after)| {
            before
                .diff_ids(after)
                .iter()
                .any(|change| change.new.is_empty())
        })
    }
}

/// Undoes the change of a path or mode from `before` to `after`. Returns false for a conflict.
fn undo_attribute<T: Clone + PartialEq>(
    [before, after]: [&T; 2],
    current: &mut T,
    has_later_write: bool,
) -> bool {
    let is_needed = before != after && current != before;
    let is_possible = current == after && !has_later_write;
    if is_needed && is_possible {
        current.clone_from(before);
    }
    !is_needed || is_possible
}

impl RevertPlan {
    /// Lists each changed file as it is, and as it will be.
    pub fn list_changes(&self) -> impl Iterator<Item = [Option<&FileState>; 2]> {
        let updates = self.disk_updates.as_ref().unwrap_or(&self.updates);
        (updates.iter()).map(|update| [update.old.as_ref(), update.new.as_ref()])
    }

    /// Returns whether there is nothing to write. Equal text may still have to get its earlier IDs back.
    pub fn is_empty(&self) -> bool {
        self.updates.is_empty() && self.dropped_holds.is_empty()
    }

    fn add_note(
        notes: &mut Vec<RevertNote>,
        path: &str,
        line: Option<usize>,
        reason: &'static str,
    ) {
        let path = path.to_owned();
        notes.push(RevertNote { path, line, reason });
    }

    /// As [`Self::undo_edit`], but an edit that may not have reached `current` is never a conflict.
    fn undo_unconfirmed_edit(
        &mut self,
        edit: &FileEdit,
        later: &LaterWrites,
        current: &mut Option<TrackedFile>,
    ) {
        let (mut attempt, mut reverted) = (Self::default(), current.clone());
        attempt.undo_edit(edit, later, &mut reverted);
        if attempt.conflicts.is_empty() && !is_identical(&reverted, current) {
            *current = reverted;
            self.warnings.append(&mut attempt.warnings);
        } else {
            Self::add_note(&mut self.warnings, edit.get_path(), None, UNMERGED_REASON);
        }
    }

    /// Undoes `edit` in `current`, or notes why that is impossible.
    fn undo_edit(
        &mut self,
        edit: &FileEdit,
        later: &LaterWrites,
        current: &mut Option<TrackedFile>,
    ) {
        let path = (current
            .iter()
            .map(|file| &file.path)
            .chain(edit.list_paths())
            .next())
        .expect("an edit has a side")
        .clone();
        let mut add_conflict =
            |line, reason| Self::add_note(&mut self.conflicts, &path, line, reason);
        match edit.certainty {
            Certainty::Exact => {}
            Certainty::Inferred => Self::add_note(
                &mut self.warnings,
                &path,
                None,
                "the cause of an edit is only inferred",
            ),
            Certainty::Unknown => {
                return Self::add_note(
                    &mut self.warnings,
                    &path,
                    None,
                    "an edit of a call that did not complete is kept",
                );
            }
        }
        if get_state(&edit.before) == get_state(current) && !is_identical(&edit.after, current) {
            return Self::add_note(&mut self.warnings, &path, None, UNDONE_REASON);
        }
        match (&edit.before, &edit.after, &mut *current) {
            (_, None, None) if later.has_existence || later.has_path => {
                add_conflict(None, "a later edit has removed another file at this path")
            }
            (before, None, None) => current.clone_from(before),
            (_, None, Some(_)) => add_conflict(None, "the file has been created again"),
            (_, Some(_), None) => {
                add_conflict(None, "the file has been removed, or is not on this branch")
            }
            (None, Some(after), Some(file)) => {
                let is_recreated =
                    later.has_existence && !(after.has_characters() && file.has_characters());
                if after.content != file.content {
                    add_conflict(None, "the new file has changed since")
                } else if is_recreated || later.has_attribute || !after.has_same_content(file) {
                    add_conflict(None, "another call or a person has written the new file")
                } else {
                    *current = None
                }
            }
            (Some(before), Some(after), Some(file)) => {
                if !undo_attribute([&before.path, &after.path], &mut file.path, later.has_path) {
                    add_conflict(None, "the file has been renamed again");
                }
                let modes = [&before.content.mode, &after.content.mode];
                if !undo_attribute(modes, &mut file.content.mode, later.has_mode) {
                    add_conflict(None, "a later edit has set the mode");
                }
                if before.has_same_content(after) {
                    return;
                }
                let (Some(before_text), Some(after_text), Some(text)) =
                    (&before.text, &after.text, &file.text)
                else {
                    if after.content.bytes != file.content.bytes {
                        return add_conflict(None, "the binary file has changed since");
                    } else if later.has_blob || !after.has_same_content(file) {
                        return add_conflict(
                            None,
                            "another call or a person has written this binary file",
                        );
                    }
                    (file.content.bytes, file.text) =
                        (before.content.bytes.clone(), before.text.clone());
                    return;
                };
                match revert_text([before_text, after_text, text], later) {
                    Ok(reverted) => {
                        for line in reverted.undone_lines {
                            Self::add_note(&mut self.warnings, &path, Some(line), UNDONE_REASON);
                        }
                        file.content.bytes = reverted.text.text.clone().into();
                        file.text = Some(reverted.text);
                    }
                    Err(lines) => lines.into_iter().for_each(|line| {
                        add_conflict(
                            Some(line),
                            "a later edit has changed, moved or rewritten this text",
                        )
                    }),
                }
            }
        }
    }

    /// Adds a conflict for each restored path that another file, or the files of a directory, have taken.
    fn check_paths(&mut self, entries: &[FileEntry]) {
        let mut paths = BTreeSet::from_iter(entries.iter().map(|entry| &*entry.path));
        for (path, _) in self.updates.iter().filter_map(|update| update.old.as_ref()) {
            paths.remove(&**path);
        }
        for update in &self.updates {
            let Some((path, _)) = &update.new else {
                continue;
            };
            let is_kept = update.old.as_ref().is_some_and(|(old, _)| old == path);
            let is_taken = || {
                let prefix = format!("{path}/");
                let mut later_paths = paths.range::<str, _>((Included(&*prefix), Unbounded));
                (later_paths.next()).is_some_and(|other| other.starts_with(&prefix))
                    || paths.contains(&**path)
                    || list_ancestors(path).any(|parent| paths.contains(parent))
            };
            if !is_kept && is_taken() {
                Self::add_note(
                    &mut self.conflicts,
                    path,
                    None,
                    "another file has taken the path",
                );
            }
            paths.insert(path);
        }
    }

    /// Undoes the edits within `prefixes` in the files of the plan's version, except the `omitted` ones,
    /// which are given by their last delta. Returns the states of those files.
    fn undo_edits(
        &mut self,
        document: &mut Document,
        message_edits: &MessageEdits,
        prefixes: &[String],
        omitted: &BTreeSet<DeltaId>,
    ) -> Result<BTreeMap<FileId, FileStates>> {
        let MessageEdits {
            message,
            edits,
            last_texts,
            ..
        } = message_edits;
        let head = self.head.clone();
        let entries = document.list_files(&head)?;
        let by_id = BTreeMap::from_iter(entries.iter().map(|entry| (entry.file, entry)));
        let by_path =
            BTreeMap::<&str, _>::from_iter(entries.iter().map(|entry| (&*entry.path, entry)));
        let edited_files = BTreeSet::from_iter(edits.iter().map(|(edit, _)| edit.file));
        // The later writes of an edit of this thread are known already.
        let foreign_edits = (edits.iter().map(|(edit, _)| edit)).filter(|_| last_texts.is_some());
        let mut reader = WriteReader::load(document, &head, *message, foreign_edits)?;
        let (mut files, mut seen_files) = (BTreeMap::<FileId, FileStates>::new(), BTreeSet::new());
        let mut used_paths = BTreeSet::<Arc<str>>::new();
        for (edit, later) in edits.iter().rev() {
            if seen_files.insert(edit.file) {
                // Git replaces a file by another at the same path, as when a stash is applied.
                let at_path = edit.list_paths().find_map(|path| by_path.get(&**path));
                let entry = by_id
                    .get(&edit.file)
                    .or(at_path.filter(|entry| {
                        !edited_files.contains(&entry.file) && !used_paths.contains(&entry.path)
                    }))
                    .copied();
                used_paths.extend(entry.map(|entry| entry.path.clone()));
                let mut paths =
                    (edit.list_paths().map(String::as_str)).chain(entry.map(|entry| &*entry.path));
                if !paths.any(|path| is_selected(path, prefixes)) {
                    continue;
                }
                let mut old = read_file(reader.document, &head, entry)?;
                if let Some(last_texts) = last_texts
                    && let Some(text) = old.as_mut().and_then(|old| old.text.as_mut())
                {
                    *text = text.adopt_ids(&last_texts[&edit.file]);
                }
                let was_blob = entry.is_some_and(|entry| entry.blob.is_some());
                files.insert(edit.file, (was_blob, [old.clone(), old]));
            }
            if let Some((_, [_, new])) = files.get_mut(&edit.file)
                && !omitted.contains(&edit.last_delta)
            {
                let mut later = later.clone();
                if last_texts.is_some() {
                    reader.add_later_writes(edit, &mut later)?;
                }
                match edit.is_unconfirmed {
                    true => self.undo_unconfirmed_edit(edit, &later, new),
                    false => self.undo_edit(edit, &later, new),
                }
            }
        }
        self.add_updates(&files, document.get_source().get_thread());
        self.check_paths(&entries);
        Ok(files)
    }

    fn add_updates(&mut self, files: &BTreeMap<FileId, FileStates>, thread: &str) {
        let empty_text = TrackedText::default();
        for (file, (was_blob, [old, new])) in files {
            if is_identical(old, new) {
                continue;
            }
            self.files.insert(*file);
            let mut update = FileUpdate {
                old: get_state(old),
                new: get_state(new),
                was_blob: *was_blob,
                ..FileUpdate::default()
            };
            let [old_text, new_text] = [old, new].map(|file| get_text(file).unwrap_or(&empty_text));
            // Text that the revert makes too large for splices is written as a blob.
            if update.get_texts() == (&*old_text.text, &*new_text.text) {
                update.hunks = Some(old_text.list_hunks(new_text, thread));
            }
            self.updates.push(update);
        }
        self.updates.sort_by_cached_key(|update| {
            update
                .old
                .as_ref()
                .or(update.new.as_ref())
                .map(|(path, _)| path.clone())
        });
    }
}

impl Worktree {
    /// Computes the files on disk without those of `edits` that are within `prefixes`, or without
    /// all if that is empty. The edits may be from another thread, whose files are then found by path.
    pub fn plan_revert(&mut self, edits: &MessageEdits, prefixes: &[String]) -> Result<RevertPlan> {
        let mut plan = RevertPlan {
            head: self.get_head()?,
            ..RevertPlan::default()
        };
        let shown = self.add_own_holds(&plan.head)?;
        if shown == plan.head {
            plan.undo_edits(self.get_document(), edits, prefixes, &BTreeSet::new())?;
        } else {
            self.plan_revert_with_holds(&mut plan, shown, edits, prefixes)?;
        }
        let warnings = edits.warnings.iter();
        (plan.warnings)
            .extend((warnings.filter(|note| is_selected(&note.path, prefixes))).cloned());
        for notes in [&mut plan.conflicts, &mut plan.warnings] {
            let mut seen_notes = HashSet::new();
            notes.retain(|note| seen_notes.insert(note.clone()));
        }
        Ok(plan)
    }

    /// Removes the notices of the save `last_delta` that are within `prefixes`, or all if that is empty.
    pub fn dismiss_replacements(&self, last_delta: DeltaId, prefixes: &[String]) -> Result<()> {
        self.capture.retain_replacements(|content| {
            content.last_delta != last_delta || !is_selected(&content.path, prefixes)
        })
    }

    /// Saves the changes of `plan`, which must have no conflict, under a system message that names
    /// the message and the thread of `edits`. They are the directory's own edits only if it has made every
    /// write to those files. Otherwise they may restore another's work, so a stale save of them is held.
    /// Returns that message, or `None` if `plan` only drops holds.
    pub fn apply_revert(
        &mut self,
        plan: &RevertPlan,
        edits: &MessageEdits,
    ) -> Result<Option<DeltaId>> {
        assert!(plan.conflicts.is_empty(), "the plan has no conflict");
        // First, so that no checkout merges such a hold with the reverted text.
        self.drop_holds(&plan.dropped_holds)?;
        if plan.updates.is_empty() {
            return Ok(None);
        }
        let suffixed_paths = list_suffixed_paths(self.get_document(), &plan.head, &plan.updates)?;
        let author = self.author.clone();
        let text = format!(
            "{REVERT_TEXT_PREFIX}{} of thread {}.",
            edits.message, edits.thread
        );
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for (edit, _) in (edits.edits.iter()).filter(|(edit, _)| plan.files.contains(&edit.file)) {
            (files.entry(edit.file).or_default()).extend(edit.list_paths().map(String::as_str));
        }
        let is_local = edits.last_texts.is_none()
            && !(self.open_recorder()?).has_received_write(&plan.head, &files)?;
        self.write_classified(Some(&plan.head), is_local, |transaction| {
            let message = Cause::begin_system_change(transaction, &author, &text)?;
            match write_updates(transaction, &plan.updates, &suffixed_paths)?.pop() {
                Some((_, error)) => Err(error.into()),
                None => Ok(Some(message)),
            }
        })
    }
}
