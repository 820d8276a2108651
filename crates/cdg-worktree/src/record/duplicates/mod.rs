//! Removes the duplicates that a merge of received changes would leave.
//!
//! The engine compares text, so it finds a duplicate only while both copies are visible at one
//! position. The recorder also knows that two insertions are the same text after one of them has
//! been deleted, edited or moved:
//!
//! | Module | Duplicate | Evidence |
//! | --- | --- | --- |
//! | `insertions` | A directory and its copy have both recorded a pending edit | Equal [`SourceKeys`] |
//! | `files` | The same for a pending creation | Equal [`SourceKeys`] |
//! | `moves` | Concurrent saves have moved, or moved and deleted, a line | Equal origins |
//!
//! Each deletion is written at a version that has the copy which stays, and a fixed order selects
//! that copy, so any number of directories may do this concurrently.

mod files;
mod insertions;
mod merged_file;
mod moves;
mod source_keys;

use std::sync::Arc;

use cdg_client::{Document, Replica};
use cdg_core::{ConflictKind, Unit};
use cdg_delta::{Certainty, FileId};
use cdg_graph::{DeltaId, Frontier};

use crate::error::{Error, Result};
use crate::ranges::merge_ranges;
use merged_file::MergedFile;
use source_keys::SourceKeys;

const MAX_SEPARATE_TIP_COUNT: usize = 8;

/// Returns the union of `local_version` and `received`, followed by the deletion of duplicates.
///
/// The directory that uploaded a duplicate may have left the branch without deleting it, so a few
/// received tips are merged one at a time.
pub fn reconcile_changes(
    replica: &mut Replica,
    local_version: &Frontier,
    received: &[DeltaId],
) -> Result<Frontier> {
    let group_length = match received.len() {
        ..=MAX_SEPARATE_TIP_COUNT => 1,
        tip_count => tip_count,
    };
    let mut groups = received.chunks(group_length);
    groups.try_fold(local_version.clone(), |merged, tips| {
        merge_sides(replica, [&merged, tips])
    })
}

fn merge_sides(replica: &mut Replica, sides: [&[DeltaId]; 2]) -> Result<Frontier> {
    let graph = replica.get_document().get_graph();
    let union = graph.reduce_frontier(&sides.concat());
    if sides.contains(&&union[..]) {
        return Ok(union);
    }
    let (_, mut merged) = replica.write_at(Some(&union), |transaction| {
        transaction.reconcile_changes(sides[0])
    })?;
    remove_duplicates(replica, sides, &mut merged)?;
    Ok(merged)
}

/// Returns whether [`remove_duplicates`] would delete text or a file from the union of `sides`.
pub fn has_duplicates(document: &mut Document, sides: [&[DeltaId]; 2]) -> Result<bool> {
    let union = document.get_graph().reduce_frontier(&sides.concat());
    let mut keys = SourceKeys::default();
    let mut find_duplicate = || {
        for path in document.list_merged_paths(&union, sides)? {
            let file = MergedFile::read(document, &union, &path, sides)?;
            let ranges = insertions::find_duplicates(document, &file, &mut keys)?;
            if !ranges.deletions.is_empty()
                || !moves::find_duplicates(document, &file, &ranges)?.is_empty()
            {
                return Ok(true);
            }
        }
        for creations in document.list_repeated_creations(sides)? {
            if !files::group_copies(document, &creations, &mut keys)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    };
    skip_without_transcript(find_duplicate())
}

/// The evidence is in transcripts, which can lag only behind a bulk download.
fn skip_without_transcript<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(Error::Document(cdg_core::Error::MissingTranscript(_))) => Ok(T::default()),
        result => result,
    }
}

/// Advances `merged`, which contains both `sides`, past each write.
pub fn remove_duplicates(
    replica: &mut Replica,
    sides: [&[DeltaId]; 2],
    merged: &mut Frontier,
) -> Result<()> {
    skip_without_transcript(write_deletions(replica, sides, merged))
}

/// If an edit has revived `file`, which is at `path` in `merged`, returns a version with the same text
/// that lacks the removal, and the path there. An edit after the removal would resolve that conflict.
fn find_version_before_removal(
    document: &mut Document,
    merged: &Frontier,
    path: &str,
    file: FileId,
) -> Result<Option<(Frontier, Arc<str>)>> {
    let conflicts = document.list_conflicts(merged, Some(path), None, Unit::Scalar)?;
    if (conflicts.iter()).all(|conflict| conflict.kind != ConflictKind::EditRemove) {
        return Ok(None);
    }
    let splices = document.list_file_writes(merged, file)?.splices.into_iter();
    let tips =
        Vec::from_iter(splices.map(|(actor, sequences)| DeltaId::new(actor, sequences.end - 1)));
    let version = document.get_graph().reduce_frontier(&tips);
    let entry = document.find_entry(&version, file)?;
    Ok(entry
        .filter(|entry| entry.blob.is_none())
        .map(|entry| (version, entry.path)))
}

fn write_deletions(
    replica: &mut Replica,
    sides: [&[DeltaId]; 2],
    merged: &mut Frontier,
) -> Result<()> {
    let mut keys = SourceKeys::default();
    for path in replica.get_document().list_merged_paths(merged, sides)? {
        let document = replica.get_document();
        let file = MergedFile::read(document, merged, &path, sides)?;
        let mut ranges = insertions::find_duplicates(document, &file, &mut keys)?;
        let moved_ranges = moves::find_duplicates(document, &file, &ranges)?;
        ranges.deletions.extend(moved_ranges);
        let deletions = merge_ranges(ranges.deletions);
        let Some(first) = deletions.first() else {
            continue;
        };
        let (cause, ..) = document.get_cause(file.get_delta_at(first.start))?;
        let splices = deletions.iter().rev();
        let splices =
            Vec::from_iter(splices.map(|range| (range.start, range.end - range.start, "")));
        let (version, path) = find_version_before_removal(document, merged, &path, file.id)?
            .unwrap_or((merged.clone(), path));
        let (_, tip) = replica.write_at(Some(&version), |transaction| {
            transaction.set_attributed_cause(Some(cause), Certainty::Inferred, &[])?;
            transaction.edit_file(&path, &splices, Unit::Scalar)
        })?;
        *merged =
            (replica.get_document().get_graph()).reduce_frontier(&[&merged[..], &tip].concat());
    }
    let tips = files::remove_duplicates(replica, sides, merged, &mut keys)?;
    *merged = reconcile_changes(replica, merged, &tips)?;
    Ok(())
}
