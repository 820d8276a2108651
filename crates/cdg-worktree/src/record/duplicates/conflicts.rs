//! Resolves the conflicts that are only between a change, its duplicates and their repairs.

use std::collections::{BTreeSet, HashSet};

use cdg_client::Document;
use cdg_core::{Conflict, ConflictKind, FileEntry, HistoryFilter, Unit};
use cdg_delta::FileId;
use cdg_graph::{DeltaId, Frontier};

use super::imports::{Import, ImportKind, REPAIR_MESSAGE, list_diff_imports};
use super::pairs::are_concurrent;
use crate::digest::compute_digest;
use crate::error::Result;
use crate::record::{IMPORT_AUTHOR, Recorder};

const REBASE_MESSAGE: &str =
    "Checked that an edit applies to the commit of a concurrent git import.";

impl Recorder<'_> {
    /// Marks the edits that conflict in `version`, and had no real conflict in the directory's base, as
    /// compatible with `commits`. Their overlaps with any correction to those are then resolved.
    pub(super) fn mark_rebased_edits(
        &mut self,
        imports: &[Import],
        entry: &FileEntry,
        version: &Frontier,
        commits: &[String],
    ) -> Result<()> {
        let document = self.replica.get_document();
        let mut list_messages = |version: &Frontier| {
            let conflicts =
                document.list_conflicts(version, Some(&entry.path), None, Unit::Scalar)?;
            list_edit_messages(document, &conflicts)
        };
        let old_messages = list_messages(&self.state.base)?;
        for message in list_messages(version)? {
            let (base, document) = (&self.state.base, self.replica.get_document());
            if !old_messages.contains(&message)
                || are_edits_rebased(document, imports, base, &entry.path, &[message])?
            {
                let id = format_rebase_id(entry.file, message, commits);
                self.write_repair(version, REBASE_MESSAGE, Some(&id), |_, _| Ok(()))?;
            }
        }
        Ok(())
    }

    /// Two imports that delete the same text overlap. Resolves the files that have no other conflict.
    pub(super) fn resolve_repeated_changes(
        &mut self,
        paths: BTreeSet<String>,
        kept_deltas: &HashSet<DeltaId>,
    ) -> Result<()> {
        let head = self.replica.get_head()?;
        let document = self.replica.get_document();
        let imports = list_diff_imports(document, &head)?;
        let mut resolved_paths = Vec::new();
        for path in paths {
            if document.find_file(&head, &path)?.is_none() {
                continue;
            }
            let conflicts = document.list_conflicts(&head, Some(&path), None, Unit::Scalar)?;
            let mut should_resolve = !conflicts.is_empty();
            for conflict in &conflicts {
                should_resolve = should_resolve
                    && is_repeated_change(document, &imports, &head, conflict, kept_deltas)?;
            }
            resolved_paths.extend(should_resolve.then_some(path));
        }
        if !resolved_paths.is_empty() {
            self.write_repair(&head, REPAIR_MESSAGE, None, |transaction, _| {
                resolved_paths
                    .iter()
                    .try_for_each(|path| transaction.resolve_conflicts(path))
            })?;
        }
        Ok(())
    }
}

fn is_repeated_change(
    document: &mut Document,
    imports: &[Import],
    head: &Frontier,
    conflict: &Conflict,
    kept_deltas: &HashSet<DeltaId>,
) -> Result<bool> {
    let edit_messages = list_edit_messages(document, std::slice::from_ref(conflict))?;
    let count_sides = |kind| {
        let is_side =
            |import: &&Import| import.kind == kind && conflict.messages.contains(&import.message);
        imports.iter().filter(is_side).count()
    };
    let change_count = edit_messages.len() + count_sides(ImportKind::Checkout);
    let offset = match (conflict.kind, conflict.offset) {
        _ if edit_messages.len() == conflict.messages.len() => return Ok(false),
        (ConflictKind::EditRemove, _) => return Ok(count_sides(ImportKind::Repair) > 0),
        (ConflictKind::Overlap, Some(offset)) => offset,
        _ => return Ok(false),
    };
    let mut spans =
        document.blame_file(head, &conflict.path, offset, conflict.length, Unit::Scalar)?;
    let is_explained = if count_sides(ImportKind::Correction) > 0 {
        // The correction has checked the imported text.
        spans.retain(|span| imports.iter().all(|import| import.message != span.message));
        are_edits_rebased(document, imports, head, &conflict.path, &edit_messages)?
    } else {
        change_count <= 1 || spans.iter().all(|span| kept_deltas.contains(&span.delta))
    };
    let has_concurrent_text = spans.windows(2).any(|pair| {
        pair[0].offset + pair[0].length == pair[1].offset
            && are_concurrent(document.get_graph(), pair[0].delta, pair[1].delta)
    });
    Ok(is_explained && !has_concurrent_text)
}

/// Returns whether the edits of all `messages` are marked as compatible with the file's last correction.
fn are_edits_rebased(
    document: &mut Document,
    imports: &[Import],
    head: &Frontier,
    path: &str,
    messages: &[DeltaId],
) -> Result<bool> {
    let Some(entry) = document.find_file(head, path)? else {
        return Ok(false);
    };
    for delta in document
        .list_history(head, HistoryFilter::File(entry.file))?
        .into_iter()
        .rev()
    {
        let cause = document.get_run_header(delta)?.cause;
        let is_cause =
            |import: &&Import| import.kind == ImportKind::Correction && import.message == cause;
        if let Some(correction) = imports.iter().find(is_cause) {
            return Ok(messages.iter().all(|message| {
                let id = format_rebase_id(entry.file, *message, &correction.commits);
                document.find_external_message(&id).is_some()
            }));
        }
    }
    Ok(false)
}

fn format_rebase_id(file: FileId, message: DeltaId, commits: &[String]) -> String {
    let commits = String::from_iter(BTreeSet::from_iter(commits.iter().map(String::as_str)));
    format!("rebase:{file}:{message}:{}", compute_digest(&commits))
}

/// Lists the messages of `conflicts` other than imports and repairs.
fn list_edit_messages(document: &mut Document, conflicts: &[Conflict]) -> Result<Vec<DeltaId>> {
    let mut messages = Vec::new();
    for message in conflicts.iter().flat_map(|conflict| &conflict.messages) {
        if &*document.get_run_header(*message)?.author != IMPORT_AUTHOR {
            messages.push(*message);
        }
    }
    Ok(messages)
}
