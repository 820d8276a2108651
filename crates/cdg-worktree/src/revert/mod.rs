//! Undoes the edits of one message, and keeps everything that has happened since.
//!
//! Each edit is inverted, latest first, and merged with the current files. Doubt is a conflict, and a
//! revert with a conflict writes nothing.

mod authorship;
mod text;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use cdg_client::Document;
use cdg_core::{FileDiff, FileEntry};
use cdg_delta::{Certainty, FileId};
use cdg_graph::{DeltaId, Frontier};
use serde::Serialize;

use self::authorship::{list_foreign_lines, replaces_foreign_blob};
use self::text::revert_text;
use crate::disk::content::FileContent;
use crate::disk::{is_within_path, list_ancestors};
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::git_records::IMPORT_AUTHOR;
use crate::record::{Cause, list_suffixed_paths, read_content, write_updates};
use crate::worktree::Worktree;

/// The text of a revert's message starts with this, and then the ID of the reverted message.
const REVERT_TEXT_PREFIX: &str = "Reverted message ";

/// A path and the content there.
pub type FileState = (String, FileContent);

/// The change of one file, before and after an edit.
pub struct FileEdit {
    message: DeltaId,
    last_delta: DeltaId,
    file: FileId,
    before: Option<FileState>,
    after: Option<FileState>,
    certainty: Certainty,
}

#[derive(Serialize, PartialEq)]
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
    pub conflicts: Vec<RevertNote>,
    /// What the user should check, although it does not prevent the revert.
    pub warnings: Vec<RevertNote>,
}

/// Lists the edits in `version` of `message` and of the messages that it led to, oldest first. The
/// files that git wrote meanwhile are not its work.
pub fn read_message_edits(
    document: &mut Document,
    version: &[DeltaId],
    message: DeltaId,
) -> Result<Vec<FileEdit>> {
    let mut edits = Vec::new();
    for edit in document.list_message_edit_versions(version, message)? {
        if *document.get_run_structure(edit.to[0])?.author == *IMPORT_AUTHOR {
            continue;
        }
        for FileDiff { old, new, .. } in document.list_changed_files(&edit.from, &edit.to)? {
            let file = old
                .as_ref()
                .or(new.as_ref())
                .expect("a diff has a side")
                .file;
            let (before, after) = (
                read_state(document, &edit.from, old.as_ref())?,
                read_state(document, &edit.to, new.as_ref())?,
            );
            edits.extend((before != after).then_some(FileEdit {
                message: edit.message,
                last_delta: edit.to[0],
                file,
                before,
                after,
                certainty: edit.certainty,
            }));
        }
    }
    Ok(edits)
}

fn read_state(
    document: &mut Document,
    version: &[DeltaId],
    entry: Option<&FileEntry>,
) -> Result<Option<FileState>> {
    let Some(entry) = entry else { return Ok(None) };
    Ok(read_content(document, version, &entry.path)?
        .map(|content| (entry.path.to_string(), content)))
}

impl FileEdit {
    fn list_paths(&self) -> impl Iterator<Item = &String> {
        self.after.iter().chain(&self.before).map(|(path, _)| path)
    }
}

impl RevertPlan {
    /// Lists each changed file as it is, and as it will be.
    pub fn list_changes(&self) -> impl Iterator<Item = [Option<&FileState>; 2]> {
        (self.updates.iter()).map(|update| [update.old.as_ref(), update.new.as_ref()])
    }

    fn add_note(
        notes: &mut Vec<RevertNote>,
        path: &str,
        line: Option<usize>,
        reason: &'static str,
    ) {
        let note = RevertNote {
            path: path.to_owned(),
            line,
            reason,
        };
        if !notes.contains(&note) {
            notes.push(note);
        }
    }

    /// Undoes `edit` in `current`, or notes why that is impossible.
    fn undo_edit(&mut self, edit: &FileEdit, current: &mut Option<FileState>) {
        let path = (current
            .iter()
            .map(|(path, _)| path)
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
        match (&edit.before, &edit.after, &mut *current) {
            (before, _, current) if before == current => Self::add_note(
                &mut self.warnings,
                &path,
                None,
                "an edit is undone already, or its text has moved to another file",
            ),
            (before, None, None) => current.clone_from(before),
            (_, None, Some(_)) => add_conflict(None, "the file has been created again"),
            (_, Some(_), None) => {
                add_conflict(None, "the file has been removed, or is not on this branch")
            }
            (None, Some((_, after)), Some((_, content))) if after.bytes == content.bytes => {
                *current = None
            }
            (None, Some(_), Some(_)) => add_conflict(None, "the new file has changed since"),
            (Some((old_path, before)), Some((new_path, after)), Some((current_path, content))) => {
                if old_path != new_path && current_path != old_path {
                    match current_path == new_path {
                        true => current_path.clone_from(old_path),
                        false => add_conflict(None, "the file has been renamed again"),
                    }
                }
                if content.mode == after.mode {
                    content.mode = before.mode;
                }
                if before.bytes == after.bytes {
                    return;
                }
                if content.bytes == after.bytes {
                    return content.bytes = before.bytes.clone();
                }
                let [Some(before), Some(after), Some(text)] =
                    [before, after, &*content].map(FileContent::as_mergeable_text)
                else {
                    return add_conflict(None, "the binary file has changed since");
                };
                match revert_text(before, after, text) {
                    Ok(reverted) => {
                        for line in reverted.undone_lines {
                            Self::add_note(
                                &mut self.warnings,
                                &path,
                                Some(line),
                                "an edit is undone already, or its text has moved to another file",
                            );
                        }
                        content.bytes = reverted.text.into();
                    }
                    Err(lines) => lines.into_iter().for_each(|line| {
                        add_conflict(Some(line), "a later edit has changed or moved this text")
                    }),
                }
            }
        }
    }

    /// Adds a conflict for each restored path that another file, or the files of a directory, have taken.
    fn check_paths(&mut self, entries: &[FileEntry]) {
        let mut paths = Vec::from_iter(entries.iter().map(|entry| &*entry.path));
        paths.retain(|path| {
            !(self.updates.iter())
                .any(|update| update.old.as_ref().is_some_and(|(old, _)| old == path))
        });
        for update in &self.updates {
            let Some((path, _)) = &update.new else {
                continue;
            };
            let is_kept = update.old.as_ref().is_some_and(|(old, _)| old == path);
            if !is_kept
                && paths.iter().any(|other| {
                    is_within_path(other, path)
                        || list_ancestors(path).any(|parent| parent == *other)
                })
            {
                Self::add_note(
                    &mut self.conflicts,
                    path,
                    None,
                    "another file has taken the path",
                );
            }
            paths.push(path);
        }
    }
}

impl Worktree {
    /// Computes the files of the head without those of `edits` that are within `prefixes`, or without
    /// all if that is empty. The edits may be from another thread, whose files are then found by path.
    pub fn plan_revert(&mut self, edits: &[FileEdit], prefixes: &[String]) -> Result<RevertPlan> {
        let mut plan = RevertPlan {
            head: self.get_head()?,
            ..RevertPlan::default()
        };
        let document = self.get_document();
        let entries = document.list_files(&plan.head)?;
        let by_id = BTreeMap::from_iter(entries.iter().map(|entry| (entry.file, entry)));
        let by_path =
            BTreeMap::<&str, _>::from_iter(entries.iter().map(|entry| (&*entry.path, entry)));
        let is_edited = |entry: &FileEntry| edits.iter().any(|edit| edit.file == entry.file);
        let mut updates = BTreeMap::<FileId, Option<FileUpdate>>::new();
        let mut used_paths = Vec::<Arc<str>>::new();
        for edit in edits.iter().rev() {
            if let Entry::Vacant(slot) = updates.entry(edit.file) {
                // Git replaces a file by another at the same path, as when a stash is applied.
                let at_path = edit.list_paths().find_map(|path| by_path.get(&**path));
                let entry = by_id
                    .get(&edit.file)
                    .or(at_path
                        .filter(|entry| !is_edited(entry) && !used_paths.contains(&entry.path)))
                    .copied();
                used_paths.extend(entry.map(|entry| entry.path.clone()));
                let mut paths =
                    (edit.list_paths().map(String::as_str)).chain(entry.map(|entry| &*entry.path));
                let is_selected = prefixes.is_empty()
                    || paths.any(|path| prefixes.iter().any(|prefix| is_within_path(path, prefix)));
                let old = read_state(document, &plan.head, entry.filter(|_| is_selected))?;
                let update = FileUpdate {
                    new: old.clone(),
                    old,
                    was_blob: entry.is_some_and(|entry| entry.blob.is_some()),
                    ..FileUpdate::default()
                };
                slot.insert(is_selected.then_some(update));
            }
            if let Some(Some(update)) = updates.get_mut(&edit.file) {
                plan.undo_edit(edit, &mut update.new);
            }
        }
        plan.updates = Vec::from_iter(
            updates
                .into_values()
                .flatten()
                .filter(|update| update.old != update.new),
        );
        plan.updates.sort_by_cached_key(|update| {
            update
                .old
                .as_ref()
                .or(update.new.as_ref())
                .map(|(path, _)| path.clone())
        });
        for update in &plan.updates {
            let Some((path, _)) = &update.old else {
                continue;
            };
            if replaces_foreign_blob(document, &plan.head, by_path[&**path], update, edits)? {
                let reason = "another call or a person has written this binary file";
                RevertPlan::add_note(&mut plan.conflicts, path, None, reason);
            }
            for line in list_foreign_lines(document, &plan.head, update, edits)? {
                let reason = "another call or a person has written this text";
                RevertPlan::add_note(&mut plan.conflicts, path, Some(line), reason);
            }
        }
        plan.check_paths(&entries);
        Ok(plan)
    }

    /// Saves the changes of `plan`, which must have no conflict, under a system message that names
    /// the `reverted` message and its `thread`.
    pub fn apply_revert(
        &mut self,
        plan: &RevertPlan,
        reverted: DeltaId,
        thread: &str,
    ) -> Result<DeltaId> {
        assert!(plan.conflicts.is_empty(), "the plan has no conflict");
        let suffixed_paths = list_suffixed_paths(self.get_document(), &plan.head, &plan.updates)?;
        let author = self.author.clone();
        let text = format!("{REVERT_TEXT_PREFIX}{reverted} of thread {thread}.");
        self.write_at(Some(&plan.head), |transaction| {
            let message = Cause::begin_system_change(transaction, &author, &text)?;
            match write_updates(transaction, &plan.updates, &suffixed_paths)?.pop() {
                Some((_, error)) => Err(error.into()),
                None => Ok(message),
            }
        })
    }
}
