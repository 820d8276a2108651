//! Restates the changes of a disk as changes of the base, which lacks the directory's holds.

use std::collections::BTreeMap;

use cdg_client::Document;
use cdg_core::{FileDiff, FileEntry, HistoryFilter};
use cdg_gate::{FileChange, Proof};
use cdg_graph::Frontier;

use super::causes::{SavedCauses, read_cause};
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::record::read_content;

/// The difference between one file of the base and the disk, before the gate has split it.
pub struct Candidate {
    pub update: FileUpdate,
    /// `None` if the file had no hold. The hunks of `update` are then valid.
    pub earlier_hold: Option<EarlierHold>,
    pub proofs: Vec<Proof>,
    /// Whether the proofs cover all of the save.
    pub is_proven: bool,
    pub causes: SavedCauses,
}

pub struct EarlierHold {
    /// The text that the disk showed. It is empty for a removed or binary file.
    pub text: String,
    pub changes: Vec<FileChange>,
}

/// Returns whether the old or the new file of `update` is stored as a blob.
pub fn is_binary(update: &FileUpdate) -> bool {
    update.was_blob
        || (update.new.as_ref()).is_some_and(|(_, new)| new.as_mergeable_text().is_none())
}

/// Lists the changes of `update` that have no hunks.
pub fn list_file_changes(update: &FileUpdate) -> Vec<FileChange> {
    let ((old_path, old), (new_path, new)) = match (&update.old, &update.new) {
        (Some(old), Some(new)) => (old, new),
        (None, _) => return vec![FileChange::Creation],
        (_, None) => return vec![FileChange::Removal],
    };
    let changes = [
        (old_path != new_path).then_some(FileChange::Rename),
        (old.mode != new.mode).then_some(FileChange::Mode),
        (is_binary(update) && old.bytes != new.bytes).then_some(FileChange::Content),
    ];
    changes.into_iter().flatten().collect()
}

impl Candidate {
    pub fn from_update(update: FileUpdate) -> Self {
        let (hunks, proofs) = (update.get_hunks().into_owned(), update.list_proofs());
        Self {
            is_proven: !hunks.is_empty() && hunks.iter().all(|hunk| hunk.is_proven),
            causes: SavedCauses::new(hunks),
            earlier_hold: None,
            proofs,
            update,
        }
    }
}

/// Reads the change of one file between the base and the shown version, with the cause of its first delta.
fn read_held_update(
    document: &mut Document,
    [base, shown]: [&Frontier; 2],
    diff: &FileDiff,
) -> Result<FileUpdate> {
    let mut read_side = |version: &Frontier, entry: &Option<FileEntry>| -> Result<_> {
        let Some(entry) = entry else { return Ok(None) };
        let content = read_content(document, version, &entry.path)?;
        Ok(content.map(|content| (entry.path.to_string(), content)))
    };
    let (old, new) = (read_side(base, &diff.old)?, read_side(shown, &diff.new)?);
    let mut cause = None;
    if let Some(entry) = diff.old.as_ref().or(diff.new.as_ref()) {
        for delta in document.list_history(shown, HistoryFilter::File(entry.file))? {
            if cause.is_none() && !document.contains_version(base, &[delta])? {
                cause = Some(read_cause(document, delta)?);
            }
        }
    }
    Ok(FileUpdate {
        old,
        new,
        was_blob: diff.old.as_ref().is_some_and(|entry| entry.blob.is_some()),
        cause,
        ..FileUpdate::default()
    })
}

/// Combines the held changes from `base` to `shown` with `updates`, which lead from `shown` to the disk.
pub fn list_candidates(
    document: &mut Document,
    versions @ [base, shown]: [&Frontier; 2],
    updates: Vec<FileUpdate>,
) -> Result<Vec<Candidate>> {
    let mut candidates = Vec::from_iter(updates.into_iter().map(Candidate::from_update));
    if base == shown {
        return Ok(candidates);
    }
    let (mut edit_indexes, mut creation_indexes) = (BTreeMap::new(), BTreeMap::new());
    for (index, Candidate { update, .. }) in candidates.iter().enumerate() {
        match (&update.old, &update.new) {
            (Some((path, _)), _) => edit_indexes.insert(path.clone(), index),
            (None, Some((path, _))) => creation_indexes.insert(path.clone(), index),
            (None, None) => None,
        };
    }
    for diff in document.list_changed_files(base, shown)? {
        let held = read_held_update(document, versions, &diff)?;
        let edit_index = (held.new.as_ref()).and_then(|(path, _)| edit_indexes.remove(path));
        let is_removed = edit_index.map_or(held.new.is_none(), |index| {
            candidates[index].update.new.is_none()
        });
        // A file that returns to its path in the base continues that file.
        let creation_index = (held.old.as_ref().filter(|_| is_removed))
            .and_then(|(path, _)| creation_indexes.remove(path));
        if let Some(index) = edit_index.filter(|_| creation_index.is_some()) {
            candidates[index].update.old = None;
        }
        let index = creation_index.or(edit_index).unwrap_or_else(|| {
            candidates.push(Candidate::from_update(FileUpdate {
                old: held.new.clone(),
                new: held.new.clone(),
                cause: held.cause.clone(),
                ..FileUpdate::default()
            }));
            candidates.len() - 1
        });
        let candidate = &mut candidates[index];
        let text = (held.new.as_ref().filter(|_| creation_index.is_none()))
            .filter(|_| diff.new.as_ref().is_some_and(|entry| entry.blob.is_none()))
            .and_then(|(path, content)| Some((path, content.as_mergeable_text()?)));
        if let Some((path, text)) = text {
            (candidate.causes).add_held_changes(document, [base, shown], path, text)?;
        }
        candidate.earlier_hold = Some(EarlierHold {
            text: text.map_or("", |(_, text)| text).to_owned(),
            changes: list_file_changes(&held),
        });
        let update = &mut candidate.update;
        (update.hunks, update.typed_changes) = (None, None);
        (update.old, update.was_blob) = (held.old, held.was_blob);
    }
    candidates.retain(|candidate| candidate.update.old != candidate.update.new);
    Ok(candidates)
}
