//! Makes files equal to an earlier version, by new deltas.

use std::collections::BTreeSet;

use cdg_core::{ConflictKind, FileEntry, Unit};
use cdg_graph::Frontier;

use crate::diff::diff_lines;
use crate::disk::content::FileContent;
use crate::disk::is_within_path;
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::record::{
    Cause, find_claimed_path, list_suffixed_paths, read_content, read_untracked_content,
    write_updates,
};
use crate::worktree::Worktree;

/// Returns `revealed` without the lines that it has added to `previous` and that `current` lacks.
fn drop_deleted_lines(
    previous: Option<&FileContent>,
    revealed: &FileContent,
    current: Option<&FileContent>,
) -> FileContent {
    let contents = [previous, Some(revealed), current];
    let lines =
        contents.map(|content| Some(Vec::from_iter(content?.as_text()?.split_inclusive('\n'))));
    let [Some(previous_lines), Some(lines), Some(current_lines)] = lines else {
        return revealed.clone();
    };
    let deletions = diff_lines(&lines, &current_lines).into_iter();
    let deleted_indexes = BTreeSet::from_iter(deletions.flat_map(|change| change.old));
    let (mut text, mut end_index) = (String::new(), 0);
    for change in diff_lines(&previous_lines, &lines) {
        text.extend(lines[end_index..change.new.start].iter().copied());
        end_index = change.new.end;
        let is_undone = !change.new.is_empty()
            && (change.new.clone()).all(|index| deleted_indexes.contains(&index));
        if is_undone {
            text.extend(previous_lines[change.old].iter().copied());
        } else {
            let kept_indexes = change.new.filter(|index| !deleted_indexes.contains(index));
            text.extend(kept_indexes.map(|index| lines[index]));
        }
    }
    text.extend(lines[end_index..].iter().copied());
    FileContent {
        mode: revealed.mode,
        bytes: text.into(),
    }
}

impl Worktree {
    /// Makes the files within `prefixes` equal to those of `source`, by new deltas at the head.
    /// Returns the number of changed files.
    pub fn restore_files(&mut self, source: &Frontier, prefixes: &[String]) -> Result<usize> {
        let changed_count = self.restore_paths(source, prefixes, &BTreeSet::new())?;
        self.capture.retain_replacements(|content| {
            content.source != *source
                || !(prefixes.iter()).any(|prefix| is_within_path(&content.path, prefix))
        })?;
        Ok(changed_count)
    }

    /// Replaces the conflicting files at `paths` from `source`, with all files that claim those paths.
    /// A file keeps its path if only its content conflicts.
    pub fn restore_conflicted_files(
        &mut self,
        source: &Frontier,
        paths: &[String],
    ) -> Result<usize> {
        let head = self.get_head()?;
        let (document, selected) = (
            self.get_document(),
            BTreeSet::from_iter(paths.iter().map(String::as_str)),
        );
        let mut fixed_paths = selected.clone();
        for conflict in document.select_conflicts(
            &head,
            |path| selected.contains(path),
            0,
            None,
            Unit::Scalar,
        )? {
            if matches!(
                conflict.kind,
                ConflictKind::Rename | ConflictKind::PathCollision
            ) {
                fixed_paths.remove(&*conflict.path);
            }
        }
        let mut paths = paths.to_vec();
        for entry in document.list_files(&head)? {
            if find_claimed_path(&entry).is_some_and(|path| selected.contains(path)) {
                paths.push(entry.path.to_string());
            }
        }
        self.restore_paths(source, &paths, &fixed_paths)
    }

    /// The files at `fixed_paths` do not return to their paths in `source`.
    fn restore_paths(
        &mut self,
        source: &Frontier,
        prefixes: &[String],
        fixed_paths: &BTreeSet<&str>,
    ) -> Result<usize> {
        let head = self.get_head()?;
        let repository = self.get_layout().open_repository();
        let document = self.get_document();
        let untracked_files = read_untracked_content(document, source, &head)?;
        let mut updates = Vec::new();
        for mut diff in document.list_changed_files(&head, source)? {
            let is_named = |entry: &FileEntry| {
                (prefixes.iter()).any(|prefix| is_within_path(&entry.path, prefix))
            };
            if !diff.old.iter().chain(&diff.new).any(is_named) {
                continue;
            }
            // A file that has moved to a path outside `prefixes` stays there.
            diff.old.take_if(|entry| !is_named(entry));
            let untracked_content = match (&diff.old, &diff.new) {
                // Git creates a new file at the path of one that it restores, as from a stash.
                (Some(entry), None) => (untracked_files.iter())
                    .find(|(file, path, ..)| *file == entry.file || **path == *entry.path)
                    .map(|(.., content)| (entry.path.to_string(), content.clone())),
                _ => None,
            };
            let was_blob = diff.old.as_ref().is_some_and(|entry| entry.blob.is_some());
            let mut read_side = |version: &Frontier, entry: Option<FileEntry>| -> Result<_> {
                let Some(entry) = entry else { return Ok(None) };
                Ok(read_content(document, version, &entry.path)?
                    .map(|content| (entry.path.to_string(), content)))
            };
            let hidden_change = diff.new.as_ref().and_then(|entry| {
                untracked_files
                    .iter()
                    .find(|(file, ..)| *file == entry.file)
            });
            let (old, mut new) = (
                read_side(&head, diff.old)?,
                read_side(source, diff.new)?.or(untracked_content),
            );
            if let (Some((_, restored)), Some((.., previous, revealed))) = (&mut new, hidden_change)
            {
                let current = old.as_ref().map(|(_, content)| content);
                let revealed = drop_deleted_lines(previous.as_ref(), revealed, current);
                let merged =
                    (previous.as_ref().zip(repository.as_ref())).map(|(previous, repository)| {
                        repository.merge_contents(&previous.bytes, &restored.bytes, &revealed.bytes)
                    });
                restored.bytes = merged.transpose()?.flatten().unwrap_or(revealed.bytes);
            }
            if let (Some((path, _)), Some((new_path, _))) = (&old, &mut new)
                && fixed_paths.contains(path.as_str())
            {
                new_path.clone_from(path);
            }
            if old != new {
                updates.push(FileUpdate {
                    old,
                    new,
                    was_blob,
                    cause: None,
                    hunks: None,
                    typed_changes: None,
                    is_path_proven: false,
                    former_path: None,
                });
            }
        }
        if updates.is_empty() {
            return Ok(0);
        }
        let suffixed_paths = list_suffixed_paths(document, &head, &updates)?;
        let changed_count = updates.len();
        self.open_recorder()?
            .assign_restored_origins(&head, source, &mut updates)?;
        let ids: Vec<String> = source.iter().map(ToString::to_string).collect();
        let (author, text) = (
            self.author.clone(),
            format!("Restored from version {}.", ids.join(",")),
        );
        self.write_at(Some(&head), |transaction| {
            Cause::begin_system_change(transaction, &author, &text)?;
            match write_updates(transaction, &updates, &suffixed_paths)?.pop() {
                Some((_, error)) => Err(error.into()),
                None => Ok(changed_count),
            }
        })
    }
}
