//! Decides which edits on other branches git has brought to a version, as by a merge or a squash.

use std::collections::BTreeSet;

use cdg_client::Document;
use cdg_client::holds::{is_closed, is_held_branch};
use cdg_core::WriteKind;
use cdg_graph::{DeltaId, Frontier};

use super::later_writes::read_write_logs;
use super::{FileEdit, RevertNote, RevertPlan, UNMERGED_REASON, get_text, read_file};
use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;

/// Selects those of `edits` that have reached `version`, or may have. Adds a warning for each other one.
pub(super) fn select_carried_edits(
    document: &mut Document,
    version: &[DeltaId],
    edits: Vec<FileEdit>,
    warnings: &mut Vec<RevertNote>,
) -> Result<Vec<FileEdit>> {
    let (carried, mut selected) = (find_carried_version(document, version, &edits)?, Vec::new());
    for mut edit in edits {
        if document.contains_version(&carried, &[edit.last_delta])? {
            selected.push(edit);
            continue;
        }
        // A hold that has ended was dropped, or another edit repeats it.
        let branch = document.get_run_structure(edit.last_delta)?.branch;
        if is_held_branch(&branch) && is_closed(document, &branch)? {
            continue;
        }
        if only_removes_from(document, &carried, &edit)? {
            edit.is_unconfirmed = true;
            selected.push(edit);
        } else {
            RevertPlan::add_note(warnings, edit.get_path(), None, UNMERGED_REASON);
        }
    }
    Ok(selected)
}

/// Returns `version` with the origins of the text that git has written there to the files of `edits`.
fn find_carried_version(
    document: &mut Document,
    version: &[DeltaId],
    edits: &[FileEdit],
) -> Result<Frontier> {
    let (mut tips, mut seen_files, mut other_edits) =
        (version.to_vec(), BTreeSet::new(), Vec::new());
    for edit in edits {
        if !document.contains_version(version, &[edit.last_delta])? && seen_files.insert(edit.file)
        {
            other_edits.push(edit);
        }
    }
    let logs = read_write_logs(document, version, other_edits.into_iter())?;
    for write in logs.into_values().flatten() {
        if write.kind != WriteKind::Splices
            || *document.get_run_structure(write.first)?.author != *IMPORT_AUTHOR
        {
            continue;
        }
        let (.., attribution) = document.get_cause(write.first)?;
        let origin = attribution.and_then(|found| found.origin.clone());
        let delta =
            origin.and_then(|origin| origin.thread.is_none().then_some(origin.character.delta));
        tips.extend(delta.filter(|delta| document.get_graph().contains(*delta)));
    }
    // An edit counts as a whole, although an origin names one of its deltas.
    let (origins, mut seen_deltas) = (tips.split_off(version.len()), BTreeSet::new());
    let origins = document.get_graph().reduce_frontier(&origins);
    for edit in edits
        .iter()
        .filter(|edit| seen_deltas.insert(edit.last_delta))
    {
        if !document.contains_version(version, &[edit.last_delta])? {
            let shared = document.intersect_versions(&[edit.last_delta], &origins)?;
            tips.extend(
                (!document.contains_version(&edit.from, &shared)?).then_some(edit.last_delta),
            );
        }
    }
    tips.extend(origins.iter());
    Ok(document.get_graph().reduce_frontier(&tips))
}

/// Returns whether `edit` inserts no text, and `version` has had all that it deletes or replaces. Undoing it
/// then adds nothing that only its own branch had.
fn only_removes_from(
    document: &mut Document,
    version: &[DeltaId],
    edit: &FileEdit,
) -> Result<bool> {
    let empty_text = Default::default();
    let [old_text, new_text] =
        [&edit.before, &edit.after].map(|file| get_text(file).unwrap_or(&empty_text));
    let changes = old_text.diff_ids(new_text);
    if changes.iter().any(|change| !change.new.is_empty()) {
        return Ok(false);
    }
    let Some(before) = &edit.before else {
        return Ok(true);
    };
    let shared = document.intersect_versions(&edit.from, version)?;
    let entry = document.find_entry(&shared, edit.file)?;
    let Some(base) = read_file(document, &shared, entry.as_ref())? else {
        return Ok(false);
    };
    let missing = old_text.diff_ids(base.text.as_ref().unwrap_or(&empty_text));
    let is_deleted = |range: &std::ops::Range<usize>| {
        let index = changes.partition_point(|change| change.old.end <= range.start);
        !range.is_empty() && (changes.get(index)).is_some_and(|change| change.old.start < range.end)
    };
    // Each attribute that the edit changes must have had its old value in `base`.
    let files = Vec::from_iter([&base].into_iter().chain(&edit.after));
    Ok(!missing.iter().any(|change| is_deleted(&change.old))
        && files.iter().any(|file| file.path == before.path)
        && files
            .iter()
            .any(|file| file.content.mode == before.content.mode)
        && (before.text.is_some()
            || files
                .iter()
                .any(|file| file.content.bytes == before.content.bytes)))
}
