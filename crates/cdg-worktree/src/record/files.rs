//! Compares file contents with a version of the thread, and writes the difference as deltas.

use std::collections::HashSet;
use std::sync::Arc;

use cdg_client::{Document, ErrorKind, Transaction};
use cdg_core::Unit;
use cdg_graph::DeltaId;

use crate::diff::convert_to_splices;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::is_within_path;
use crate::editor::keystrokes::list_keystrokes;
use crate::error::Result;
pub(super) use crate::file_update::{FileUpdate, Hunk};
use crate::renames::{ProvenMoves, match_changes};

impl FileUpdate {
    /// Describes replacing the file at `old_path` in `version`, if there is one, by `new`.
    pub fn read(
        document: &mut Document,
        version: &[DeltaId],
        old_path: &str,
        new: Option<(String, FileContent)>,
    ) -> Result<Self> {
        let entry = document.find_file(version, old_path)?;
        let content = read_content(document, version, old_path)?;
        Ok(Self {
            old: content.map(|content| (old_path.to_owned(), content)),
            new,
            was_blob: entry.is_some_and(|entry| entry.blob.is_some()),
            ..Self::default()
        })
    }

    fn frees_path(&self) -> bool {
        self.new.is_none() || self.get_rename().is_some()
    }

    fn get_rename(&self) -> Option<(&str, &str)> {
        let (from, to) = (&self.old.as_ref()?.0, &self.new.as_ref()?.0);
        (from != to).then_some((from, to))
    }
}

pub fn read_content(
    document: &mut Document,
    version: &[DeltaId],
    path: &str,
) -> Result<Option<FileContent>> {
    let Some(entry) = document.find_file(version, path)? else {
        return Ok(None);
    };
    let bytes = document.read_file_bytes(version, path)?;
    Ok(Some(FileContent {
        mode: entry.mode,
        bytes,
    }))
}

/// Lists how `changes` differ from `base`, with each move as one update.
pub fn plan_updates(
    document: &mut Document,
    base: &[DeltaId],
    changes: &[FileChange],
    moves: &ProvenMoves,
) -> Result<Vec<FileUpdate>> {
    let mut updates = Vec::new();
    for FileChange { path, content } in changes {
        let new = content.clone().map(|content| (path.clone(), content));
        let update = FileUpdate::read(document, base, path, new)?;
        updates.extend(
            (update.new != update.old || moves.old_paths.contains_key(path)).then_some(update),
        );
    }
    let sides = (updates.iter()).map(|update| [update.old.as_ref(), update.new.as_ref()]);
    let pairs = match_changes(&Vec::from_iter(sides), moves);
    let take_old_file = |update: &mut FileUpdate| FileUpdate {
        old: update.old.take(),
        was_blob: std::mem::take(&mut update.was_blob),
        ..FileUpdate::default()
    };
    let moved_files = Vec::from_iter(
        pairs
            .iter()
            .map(|(source, _)| take_old_file(&mut updates[*source])),
    );
    for ((_, target), moved) in pairs.into_iter().zip(moved_files) {
        let update = &mut updates[target];
        let overwritten = take_old_file(update);
        (update.old, update.was_blob) = (moved.old, moved.was_blob);
        updates.push(overwritten);
    }
    updates.retain(|update| update.old != update.new);
    for update in &mut updates {
        if let (None, Some((path, _))) = (&update.old, &update.new) {
            update.former_path = moves.old_paths.get(path).cloned();
        }
    }
    updates.sort_by_key(|update| update.new.is_none());
    Ok(updates)
}

/// Lists the files that are at `PATH~ID` because of a path collision that `updates` may end.
pub fn list_suffixed_paths(
    document: &mut Document,
    version: &[DeltaId],
    updates: &[FileUpdate],
) -> Result<Vec<Arc<str>>> {
    let freeing = updates.iter().filter(|update| update.frees_path());
    let freed_paths = Vec::from_iter(freeing.filter_map(|update| Some(&update.old.as_ref()?.0)));
    if freed_paths.is_empty() {
        return Ok(Vec::new());
    }
    let mut entries = document.list_files(version)?;
    entries.retain(|entry| {
        find_claimed_path(entry)
            .is_some_and(|claimed| freed_paths.iter().any(|path| is_within_path(path, claimed)))
    });
    Ok(entries.into_iter().map(|entry| entry.path).collect())
}

/// Returns the path that `entry` claims, if a collision has given it a suffix.
pub fn find_claimed_path(entry: &cdg_core::FileEntry) -> Option<&str> {
    entry.claimed_path.as_deref()
}

/// Writes `updates`. Returns the paths that the thread refused, for example for a size limit.
pub fn write_updates(
    transaction: &mut Transaction<'_>,
    updates: &[FileUpdate],
    suffixed_paths: &[Arc<str>],
) -> Result<Vec<(String, cdg_core::Error)>> {
    let select_cause = |transaction: &mut Transaction<'_>, update: &FileUpdate| {
        update
            .cause
            .as_ref()
            .map_or(Ok(()), |cause| cause.apply_to(transaction))
    };
    let nonce: u64 = rand::random();
    let format_temporary_path = |index: usize| format!("renaming-{nonce:016x}-{index}");
    // A file at `PATH~ID` would move to the freed path in the thread, but not on disk. A rename
    // makes its current path permanent.
    updates
        .iter()
        .take(1)
        .try_for_each(|update| select_cause(transaction, update))?;
    for path in suffixed_paths {
        transaction.rename_file(path, &format_temporary_path(0))?;
        transaction.rename_file(&format_temporary_path(0), path)?;
    }
    // Paths are freed first, because a file can replace a directory, and the reverse.
    let mut postponed_renames = HashSet::new();
    for (index, update) in updates.iter().enumerate() {
        select_cause(transaction, update)?;
        if let (Some((path, _)), None) = (&update.old, &update.new) {
            transaction.remove_file(path)?;
        } else if let Some((from, to)) = update.get_rename()
            && transaction.rename_file(from, to).is_err()
        {
            transaction.rename_file(from, &format_temporary_path(index))?;
            postponed_renames.insert(index);
        }
    }
    let mut refusals = Vec::new();
    for (index, update) in updates.iter().enumerate() {
        let Some((path, content)) = &update.new else {
            continue;
        };
        let mut write = || {
            select_cause(transaction, update)?;
            if postponed_renames.contains(&index) {
                transaction.rename_file(&format_temporary_path(index), path)?;
            }
            write_content(transaction, path, update, content)
        };
        match write() {
            Err(error) if is_refusal(&error) => refusals.push((path.clone(), error)),
            result => result?,
        }
    }
    Ok(refusals)
}

fn is_refusal(error: &cdg_core::Error) -> bool {
    matches!(
        error.get_kind(),
        ErrorKind::AlreadyExists | ErrorKind::InvalidArgument | ErrorKind::LimitExceeded
    )
}

fn write_content(
    transaction: &mut Transaction<'_>,
    path: &str,
    update: &FileUpdate,
    new: &FileContent,
) -> cdg_core::Result<()> {
    let is_text = new.as_mergeable_text().is_some();
    match &update.old {
        None if is_text => transaction.create_file(path, "", new.mode)?,
        None => transaction.create_binary_file(path, new.bytes.clone(), new.mode)?,
        Some((_, old)) => {
            if old.mode != new.mode {
                transaction.set_mode(path, new.mode)?;
            }
            if update.was_blob || !is_text {
                if old.bytes == new.bytes {
                    return Ok(());
                }
                transaction.set_blob(path, (!is_text).then(|| new.bytes.clone()))?;
            }
        }
    }
    write_hunks(transaction, path, update)
}

fn write_hunks(
    transaction: &mut Transaction<'_>,
    path: &str,
    update: &FileUpdate,
) -> cdg_core::Result<()> {
    let ((old, new), hunks) = (update.get_texts(), update.get_hunks());
    if let Some(changes) = &update.typed_changes
        && hunks.iter().all(|hunk| hunk.origin.is_none())
    {
        let splices = list_keystrokes(old, new, changes);
        return transaction
            .edit_file(path, &splices, Unit::Scalar)
            .map(drop);
    }
    let splices = convert_to_splices(old, new, hunks.iter().map(|hunk| hunk.change.clone()));
    let mut remaining_splices = &splices[..];
    let shares_run = |left: &Hunk, right: &Hunk| {
        left.cause == right.cause && left.origin.is_none() && right.origin.is_none()
    };
    for run in hunks.chunk_by(shares_run) {
        let splices = remaining_splices
            .split_off(..run.len())
            .expect("each hunk has a splice");
        if let Some(cause) = run[0].cause.as_ref().or(update.cause.as_ref()) {
            cause.apply_to(transaction)?;
        }
        match run[0].origin.clone() {
            Some(origin) => {
                transaction.edit_file_with_origin(path, splices[0], origin, Unit::Scalar)?
            }
            None => transaction.edit_file(path, splices, Unit::Scalar)?,
        };
    }
    Ok(())
}
