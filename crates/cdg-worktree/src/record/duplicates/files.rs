//! Unites the files that a directory and its copy have both created.
//!
//! The edits of a redundant file are repeated in the file that stays, concurrently with that one's
//! own. The text that both started with is then a duplicate insertion.

use cdg_client::{Document, Replica};
use cdg_core::{FileEntry, HistoryFilter, Unit};
use cdg_delta::FileId;
use cdg_graph::{DeltaId, Frontier};

use super::merged_file::are_concurrent;
use super::source_keys::SourceKeys;
use crate::error::Result;

/// A redundant file with more runs than this stays, as a path conflict.
const MAX_RUN_COUNT: usize = 1000;
/// Bounds the creations at one path that are compared pairwise.
const MAX_CREATION_COUNT: usize = 32;

/// Removes redundant files from `merged`. Returns the tips of the repeated edits, which the caller merges.
pub fn remove_duplicates(
    replica: &mut Replica,
    sides: [&[DeltaId]; 2],
    merged: &mut Frontier,
    keys: &mut SourceKeys,
) -> Result<Vec<DeltaId>> {
    let mut tips = Vec::new();
    for creations in replica.get_document().list_repeated_creations(sides)? {
        for copies in group_copies(replica.get_document(), &creations, keys)? {
            for &creation in copies.iter().rev() {
                tips.extend(remove_copy(replica, sides, merged, &copies, creation)?.iter());
            }
        }
    }
    Ok(tips)
}

/// Lists the sorted groups of `creations` that are concurrent and have one source.
pub fn group_copies(
    document: &mut Document,
    creations: &[DeltaId],
    keys: &mut SourceKeys,
) -> Result<Vec<Vec<DeltaId>>> {
    let mut groups = Vec::<Vec<DeltaId>>::new();
    'creations: for &creation in creations.iter().rev().take(MAX_CREATION_COUNT) {
        for group in &mut groups {
            if group
                .iter()
                .all(|other| are_concurrent(document.get_graph(), *other, creation))
            {
                let group_keys = keys.list_keys(document, group[0])?;
                if keys
                    .list_keys(document, creation)?
                    .iter()
                    .any(|key| group_keys.contains(key))
                {
                    group.push(creation);
                    group.sort_unstable();
                    continue 'creations;
                }
            }
        }
        groups.push(vec![creation]);
    }
    groups.retain(|group| group.len() > 1);
    Ok(groups)
}

/// Removes the file of `creation`, if another of `copies` supersedes it. Returns the tip of its repeated edits.
fn remove_copy(
    replica: &mut Replica,
    sides: [&[DeltaId]; 2],
    merged: &mut Frontier,
    copies: &[DeltaId],
    creation: DeltaId,
) -> Result<Frontier> {
    let (document, mut tip) = (replica.get_document(), Frontier::default());
    let Some(entry) = find_text_file(document, merged, creation)? else {
        return Ok(tip);
    };
    let mut is_removed = false;
    for side in sides {
        let (mut created_count, mut visible_count) = (0, 0);
        for &copy in copies {
            created_count += usize::from(document.contains_version(side, &[copy])?);
            visible_count +=
                usize::from(document.find_entry(side, FileId::Created(copy))?.is_some());
        }
        if visible_count > 1 {
            // A user has seen both files.
            return Ok(tip);
        }
        is_removed |= created_count > 0 && visible_count == 0;
    }
    let mut moved_path = None;
    if is_removed {
        let text = document.read_file(merged, &entry.path)?;
        let mut others = copies.iter().filter(|copy| **copy != creation);
        if !others.try_fold(false, |found, copy| {
            had_text(document, merged, *copy, &text).map(|had| found || had)
        })? {
            return Ok(tip);
        }
    } else {
        // As in the engine, the file with the lowest ID stays.
        let lower_copies = copies.iter().filter(|copy| **copy < creation);
        let mut entries =
            lower_copies.map(|&copy| Ok(Some(copy).zip(find_text_file(document, merged, copy)?)));
        if let Some((kept, kept_entry)) = entries.find_map(Result::<_>::transpose).transpose()?
            && let Some(created_entry) = find_text_file(document, &[kept], kept)?
            && let Some(deltas) = list_runs(document, merged, creation)?
        {
            tip = repeat_edits(replica, creation, &deltas, kept, &created_entry.path)?;
            if entry.claimed_path.is_none() && entry.path != created_entry.path {
                moved_path = Some(kept_entry.path).filter(|path| *path == created_entry.path);
            }
        } else {
            return Ok(tip);
        }
    }
    let (cause, ..) = replica.get_document().get_cause(creation)?;
    (_, *merged) = replica.write_at(Some(merged), |transaction| {
        transaction.set_cause(Some(cause), true)?;
        transaction.remove_file(&entry.path)?;
        (moved_path.iter()).try_for_each(|path| transaction.rename_file(path, &entry.path))
    })?;
    Ok(tip)
}

fn find_text_file(
    document: &mut Document,
    version: &[DeltaId],
    creation: DeltaId,
) -> Result<Option<FileEntry>> {
    let entry = document.find_entry(version, FileId::Created(creation))?;
    Ok(entry.filter(|entry| entry.blob.is_none()))
}

/// Lists the last delta of each run of the file, ancestors first, unless there are too many.
fn list_runs(
    document: &mut Document,
    version: &[DeltaId],
    creation: DeltaId,
) -> Result<Option<Vec<DeltaId>>> {
    let deltas = document.list_history(version, HistoryFilter::File(FileId::Created(creation)))?;
    Ok(Some(deltas).filter(|deltas| deltas.len() <= MAX_RUN_COUNT))
}

/// Returns whether the file of `creation` has had `text` in an ancestor of `version`.
fn had_text(
    document: &mut Document,
    version: &[DeltaId],
    creation: DeltaId,
    text: &str,
) -> Result<bool> {
    for delta in list_runs(document, version, creation)?.unwrap_or_default() {
        if let Some(entry) = find_text_file(document, &[delta], creation)?
            && document.read_file(&[delta], &entry.path)? == text
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Repeats `deltas`, the runs of the file of `source`, in the file that `target` created at `path`.
fn repeat_edits(
    replica: &mut Replica,
    source: DeltaId,
    deltas: &[DeltaId],
    target: DeltaId,
    path: &str,
) -> Result<Frontier> {
    let (document, mut edits) = (replica.get_document(), Vec::new());
    let (mut version, mut repeated_version) = (Frontier::from(source), Frontier::default());
    for &delta in deltas {
        version = document
            .get_graph()
            .reduce_frontier(&[&version[..], &[delta]].concat());
        if let Some(entry) = find_text_file(document, &version, source)? {
            let splices = document.diff_file(&repeated_version, &version, &entry.path)?;
            edits.push((document.get_run_structure(delta)?, splices));
            repeated_version = version.clone();
        }
    }
    let (_, tip) = replica.write_at(Some(&[target]), |transaction| {
        for (header, splices) in edits.iter().filter(|(_, splices)| !splices.is_empty()) {
            let attribution = header.attribution.as_deref().cloned().unwrap_or_default();
            transaction.set_author(&header.author);
            transaction.set_attributed_cause(
                Some(header.cause),
                header.certainty,
                &attribution.candidates,
            )?;
            match (attribution.origin, &splices[..]) {
                (Some(origin), [(offset, count, text)]) => transaction.edit_file_with_origin(
                    path,
                    (*offset, *count, text),
                    origin,
                    Unit::Scalar,
                )?,
                _ => transaction.edit_file(path, splices, Unit::Scalar)?,
            };
        }
        Ok(())
    })?;
    Ok(tip)
}
