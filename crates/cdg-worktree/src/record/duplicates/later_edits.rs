//! Moves the edits that were made inside a duplicate to the copy that remains.

use cdg_core::{BlameSpan, FileDiff, Unit};
use cdg_graph::{DeltaId, Frontier};

use super::REPAIR_MESSAGE;
use super::comparison::Duplicate;
use crate::clock::get_time_ms;
use crate::error::Result;
use crate::hooks::compute_digest;
use crate::record::{Cause, IMPORT_AUTHOR, Recorder};

/// A splice, and its cause unless that is the repair.
struct Edit {
    splice: (u64, u64, String),
    cause: Option<Cause>,
}

impl Recorder<'_> {
    /// Only a directory whose base has `import` but not the remaining copy does this, so it happens
    /// where the edits were made. `diff` leads from `import` to that base.
    pub(super) fn move_later_edits(
        &mut self,
        (import, commit): (DeltaId, &str),
        other: &Frontier,
        duplicate: &Duplicate,
        diff: &FileDiff,
    ) -> Result<()> {
        let (Some(old), Some(new)) = (&diff.old, &diff.new) else {
            return Ok(());
        };
        let (base, document) = (&self.state.base, self.replica.get_document());
        let deltas = Vec::from_iter(duplicate.spans.iter().map(|span| span.delta));
        let spans = document.blame_file(&[import], &old.path, 0, None, Unit::Scalar)?;
        let text = document.read_file(&[import], &old.path)?;
        let version = document
            .get_graph()
            .reduce_frontier(&[&base[..], &other[..]].concat());
        let entry = document.find_file(&version, &new.path)?;
        let is_text_file =
            entry.is_some_and(|entry| entry.file == new.file && entry.blob.is_none());
        let (Some(start), true) = (
            find_copy(&text, &spans, &deltas, &duplicate.text),
            is_text_file,
        ) else {
            return Ok(());
        };
        let merged_spans = document.blame_file(&version, &new.path, 0, None, Unit::Scalar)?;
        let merged_text = document.read_file(&version, &new.path)?;
        let Some(target) = find_copy(
            &merged_text,
            &merged_spans,
            &duplicate.kept_deltas,
            &duplicate.text,
        ) else {
            return Ok(());
        };
        let end = start + duplicate.text.chars().count() as u64;
        let (mut inserted_count, mut deleted_count, mut repairs) = (0, 0, Vec::new());
        for (offset, delete_count, text) in &diff.splices {
            let (old_start, insert_count) = (
                offset + deleted_count - inserted_count,
                text.chars().count() as u64,
            );
            let old_end = old_start + delete_count;
            inserted_count += insert_count;
            deleted_count += delete_count;
            let external_id = format!(
                "moved:{}:{old_start}:{old_end}:{}",
                deltas[0],
                compute_digest(text)
            );
            if old_end <= start
                || end <= old_start
                || document.find_external_message(&external_id).is_some()
            {
                continue;
            }
            let (first, last) = (
                target + old_start.max(start) - start,
                target + old_end.min(end) - start,
            );
            let create_deletion = |offset, length| Edit {
                splice: (offset, length, String::new()),
                cause: None,
            };
            let mut edits =
                Vec::from_iter((first < last).then(|| create_deletion(first, last - first)));
            // Text that also replaces characters outside the duplicate stays where it is.
            if start <= old_start && old_end <= end && insert_count > 0 {
                let inserted_spans = document.blame_file(
                    base,
                    &new.path,
                    *offset,
                    Some(insert_count),
                    Unit::Scalar,
                )?;
                let is_moved = |span: &&BlameSpan| {
                    inserted_spans
                        .iter()
                        .any(|inserted| inserted.delta == span.delta)
                };
                edits.extend(
                    merged_spans
                        .iter()
                        .filter(is_moved)
                        .map(|span| create_deletion(span.offset, span.length)),
                );
                let mut characters = text.chars();
                for span in &inserted_spans {
                    let header = document.get_run_header(span.delta)?;
                    let cause = Cause {
                        message: span.message,
                        is_inferred: header.is_cause_inferred,
                        author: header.author,
                    };
                    edits.push(Edit {
                        splice: (
                            last,
                            0,
                            characters.by_ref().take(span.length as usize).collect(),
                        ),
                        cause: Some(cause).filter(|cause| &*cause.author != IMPORT_AUTHOR),
                    });
                }
            }
            edits.sort_by_key(|edit| (edit.splice.0, edit.splice.1));
            repairs.push((external_id, edits));
        }
        for (external_id, edits) in repairs {
            self.replica
                .write_batch_at(Some(&version), get_time_ms(), |transaction, _| {
                    let repair = Cause::append_system_message(
                        transaction,
                        IMPORT_AUTHOR,
                        REPAIR_MESSAGE,
                        Some(&external_id),
                    )?;
                    // From the last offset to the first, so that no splice shifts another.
                    for Edit { splice, cause } in edits.into_iter().rev() {
                        cause.as_ref().unwrap_or(&repair).apply_to(transaction)?;
                        transaction.edit_file(&new.path, &[splice], Unit::Scalar)?;
                    }
                    repair.apply_to(transaction)?;
                    Ok::<_, crate::Error>(transaction.import_tree(commit, Vec::new())?)
                })?;
        }
        Ok(())
    }
}

/// Returns the offset of `copy` within the part of `text` that `deltas` inserted.
fn find_copy(text: &str, spans: &[BlameSpan], deltas: &[DeltaId], copy: &str) -> Option<u64> {
    let is_selected = |span: &&BlameSpan| deltas.contains(&span.delta);
    let (first, last) = (
        spans.iter().find(is_selected)?,
        spans.iter().rfind(is_selected)?,
    );
    let characters = text.chars().take((last.offset + last.length) as usize);
    let part: String = characters.skip(first.offset as usize).collect();
    Some(first.offset + part[..part.find(copy)?].chars().count() as u64)
}
