//! Compares file contents with a version of the thread, and writes the difference as deltas.

use std::collections::HashSet;
use std::sync::Arc;

use cdg_client::{Document, ErrorKind, Transaction};
use cdg_core::Unit;
use cdg_delta::Role;
use cdg_graph::DeltaId;

use super::redactions::reapply_redactions;
use super::renames::match_renames;
use crate::diff::compute_splices;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::is_within_path;
use crate::error::Result;

#[derive(Clone)]
pub struct Cause {
    pub message: DeltaId,
    pub is_inferred: bool,
    pub author: Arc<str>,
}

impl Cause {
    pub fn append_system_message(
        transaction: &mut Transaction<'_>,
        author: &str,
        text: &str,
        external_id: Option<&str>,
    ) -> Result<Self> {
        transaction.set_author(author);
        let message = transaction.append_message(Role::System, text, None, external_id)?;
        Ok(Self {
            message,
            is_inferred: false,
            author: author.into(),
        })
    }

    /// Makes this the cause of the transaction's later writes.
    pub fn apply_to(&self, transaction: &mut Transaction<'_>) -> cdg_core::Result<()> {
        transaction.set_author(&self.author);
        transaction.set_cause(Some(self.message), self.is_inferred)
    }
}

/// One file before and after a change, as `(path, content)`. At least one side is present.
pub struct FileUpdate {
    pub old: Option<(String, FileContent)>,
    pub new: Option<(String, FileContent)>,
    /// Whether the thread stores `old` as a blob, which another client may do for UTF-8 too.
    pub was_blob: bool,
    /// `None` keeps the transaction's current cause.
    pub cause: Option<Cause>,
}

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
            cause: None,
        })
    }

    pub fn list_paths(&self) -> impl Iterator<Item = &str> {
        self.new
            .iter()
            .chain(&self.old)
            .map(|(path, _)| path.as_str())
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
    has_new_redactions: bool,
) -> Result<Vec<FileUpdate>> {
    let (mut removals, mut updates) = (Vec::new(), Vec::new());
    for FileChange { path, content } in changes {
        let new = content.clone().map(|content| (path.clone(), content));
        let mut update = FileUpdate::read(document, base, path, new)?;
        if let (true, Some((_, old)), Some((_, new))) =
            (has_new_redactions, &update.old, &mut update.new)
        {
            reapply_redactions(old, new);
        }
        match &update.new {
            new if *new == update.old => {}
            Some(_) => updates.push(update),
            None => removals.push(update),
        }
    }
    let mut creations: Vec<_> = updates
        .iter_mut()
        .filter(|update| update.old.is_none())
        .collect();
    let pairs = match_renames(
        &Vec::from_iter(removals.iter().filter_map(|update| update.old.as_ref())),
        &Vec::from_iter(creations.iter().filter_map(|update| update.new.as_ref())),
    );
    for (removal_index, creation_index) in pairs {
        creations[creation_index].old = removals[removal_index].old.take();
        creations[creation_index].was_blob = removals[removal_index].was_blob;
    }
    removals.retain(|update| update.old.is_some());
    updates.append(&mut removals);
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
        let claimed = entry
            .path
            .rsplit_once('~')
            .filter(|(_, id)| *id == entry.file.to_string());
        claimed.is_some_and(|(claimed, _)| {
            freed_paths.iter().any(|path| is_within_path(path, claimed))
        })
    });
    Ok(entries.into_iter().map(|entry| entry.path).collect())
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
    let Some((_, old)) = &update.old else {
        return match new.as_text() {
            Some(text) => transaction.create_file(path, text, new.mode),
            None => transaction.create_binary_file(path, new.bytes.clone(), new.mode),
        };
    };
    if old.mode != new.mode {
        transaction.set_mode(path, new.mode)?;
    }
    if old.bytes == new.bytes {
        return Ok(());
    }
    let Some(new_text) = new.as_text() else {
        return transaction.set_blob(path, Some(new.bytes.clone()));
    };
    let mut old_text = "";
    if update.was_blob {
        transaction.set_blob(path, None)?;
    } else {
        old_text = std::str::from_utf8(&old.bytes).expect("the thread's text is UTF-8");
    }
    transaction
        .edit_file(path, &compute_splices(old_text, new_text), Unit::Scalar)
        .map(drop)
}
