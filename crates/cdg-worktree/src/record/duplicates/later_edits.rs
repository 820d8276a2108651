//! Moves the edits that were made inside a duplicate to the copy that remains.

use std::ops::Range;

use cdg_core::{BlameSpan, FileEntry, Unit};
use cdg_graph::{DeltaId, Frontier};

use super::has_text_file;
use super::imports::{Import, ImportKind, MOVE_MESSAGE};
use crate::diff::compute_splices;
use crate::digest::compute_digest;
use crate::error::Result;
use crate::record::{Cause, Recorder};

/// One splice, with its scalar ranges in the texts before and after all splices.
pub struct Hunk<'a> {
    pub old: Range<u64>,
    pub new: Range<u64>,
    text: &'a str,
}

/// `splices` must have ascending offsets.
pub fn list_hunks(splices: &[(u64, u64, impl AsRef<str>)]) -> impl Iterator<Item = Hunk<'_>> {
    let (mut old_end, mut new_end) = (0, 0);
    splices.iter().map(move |(offset, delete_count, text)| {
        let (old_start, text) = (old_end + (offset - new_end), text.as_ref());
        (old_end, new_end) = (
            old_start + delete_count,
            offset + text.chars().count() as u64,
        );
        Hunk {
            old: old_start..old_end,
            new: *offset..new_end,
            text,
        }
    })
}

/// Returns the position of `range` after `hunks`, or `None` if they change it.
fn map_range(hunks: &[Hunk<'_>], range: &Range<u64>) -> Option<Range<u64>> {
    let count = hunks.partition_point(|hunk| hunk.old.start < range.end);
    let start = match hunks[..count].last() {
        Some(last) if last.old.end > range.start => return None,
        Some(last) => range.start - last.old.end + last.new.end,
        None => range.start,
    };
    Some(start..start + (range.end - range.start))
}

impl Recorder<'_> {
    /// Repeats in the version `target` each edit since the version `source` that touches
    /// `duplicate_ranges`, which are offsets at `source`. Only a directory whose base has the
    /// duplicates and lacks their repair calls this, so it happens where the edits were made.
    ///
    /// Returns the union of the base, `target` and the moves, or `None` if an edit stays where it is
    /// because `target` lacks the text around it.
    pub(super) fn move_later_edits(
        &mut self,
        entry: &FileEntry,
        source: &[DeltaId],
        duplicate_ranges: &[Range<u64>],
        target: &Frontier,
        commit: &str,
    ) -> Result<Option<Frontier>> {
        let (base, document) = (self.state.base.clone(), self.replica.get_document());
        for version in [source, &base, target] {
            if !has_text_file(document, version, entry)? {
                return Ok(None);
            }
        }
        let path = &*entry.path;
        let edits = document.diff_file(source, &base, path)?;
        let source_spans = document.blame_file(source, path, 0, None, Unit::Scalar)?;
        let conflicts = document.list_conflicts(&base, Some(path), None, Unit::Scalar)?;
        let target_text = document.read_file(target, path)?;
        let differences = compute_splices(&document.read_file(source, path)?, &target_text);
        let differences = Vec::from_iter(list_hunks(&differences));

        let (mut tips, mut is_complete) = ([&base[..], target].concat(), true);
        for edit in list_hunks(&edits) {
            // An insertion at either end of a duplicate could end up on the wrong side of the other copy.
            let margin = u64::from(edit.old.is_empty());
            let touches_edit = |range: &&Range<u64>| {
                range.start < edit.old.end + margin && edit.old.start < range.end + margin
            };
            let Some(duplicate) = duplicate_ranges.iter().find(touches_edit) else {
                continue;
            };
            let document = self.replica.get_document();
            let length = Some(edit.new.end - edit.new.start);
            let spans = document.blame_file(&base, path, edit.new.start, length, Unit::Scalar)?;
            // Another directory's edit whose surrounding text `source` has deleted. That directory moves it.
            let is_detached = |span: &BlameSpan| {
                conflicts
                    .iter()
                    .any(|conflict| conflict.messages.contains(&span.message))
                    && !source
                        .iter()
                        .all(|import| document.get_graph().is_ancestor(*import, span.delta))
            };
            let detached_count = spans.iter().filter(|span| is_detached(span)).count();
            if detached_count > 0 && detached_count == spans.len() && edit.old.is_empty() {
                continue;
            }
            let Some(range) = map_range(&differences, &edit.old).filter(|_| detached_count == 0)
            else {
                is_complete = false;
                continue;
            };
            let span_count = source_spans.partition_point(|span| span.offset <= duplicate.start);
            let key = match spans.first() {
                Some(span) => format!("{}:{}", span.delta, compute_digest(edit.text)),
                None => format!("{}:{:?}", source_spans[span_count - 1].delta, edit.old),
            };
            tips.extend(&*self.repeat_edit(
                path,
                (edit.text, &spans),
                (target, range),
                &key,
                commit,
            )?);
            tips.extend(&*self.delete_moved_text(path, &base, edit.new, &key)?);
        }
        Ok(is_complete.then(|| {
            self.replica
                .get_document()
                .get_graph()
                .reduce_frontier(&tips)
        }))
    }

    /// Replaces `range` in `target` by `text`, with the causes of `spans`, once for each `key`.
    fn repeat_edit(
        &mut self,
        path: &str,
        (text, spans): (&str, &[BlameSpan]),
        (target, range): (&Frontier, Range<u64>),
        key: &str,
        commit: &str,
    ) -> Result<Frontier> {
        let document = self.replica.get_document();
        let (mut insertions, mut characters) = (Vec::new(), text.chars());
        for span in spans {
            let header = document.get_run_header(span.delta)?;
            let cause = Cause {
                message: span.message,
                is_inferred: header.certainty != cdg_delta::Certainty::Exact,
                author: header.author,
            };
            let text = String::from_iter(characters.by_ref().take(span.length as usize));
            insertions.push((
                cause,
                (range.start + (span.offset - spans[0].offset), 0, text),
            ));
        }
        self.write_repair(
            target,
            MOVE_MESSAGE,
            Some(&format!("move:{key}")),
            |transaction, repair| {
                if !range.is_empty() {
                    transaction.edit_file(
                        path,
                        &[(range.start, range.end - range.start, "")],
                        Unit::Scalar,
                    )?;
                }
                for (cause, splice) in insertions {
                    cause.apply_to(transaction)?;
                    transaction.edit_file(path, &[splice], Unit::Scalar)?;
                }
                repair.apply_to(transaction)?;
                transaction.import_tree(commit, Vec::new())
            },
        )
    }

    /// Deletes `range` in `version`, once for each `key`.
    fn delete_moved_text(
        &mut self,
        path: &str,
        version: &Frontier,
        range: Range<u64>,
        key: &str,
    ) -> Result<Frontier> {
        if range.is_empty() {
            return Ok(version.clone());
        }
        self.write_repair(
            version,
            MOVE_MESSAGE,
            Some(&format!("delete:{key}")),
            |transaction, _| {
                let splice = (range.start, range.end - range.start, "");
                transaction
                    .edit_file(path, &[splice], Unit::Scalar)
                    .map(drop)
            },
        )
    }

    /// Directories that share an edit can move it concurrently. Keeps the move with the lowest ID.
    pub(super) fn remove_repeated_moves(&mut self, imports: &[Import]) -> Result<()> {
        for import in imports
            .iter()
            .filter(|import| import.kind == ImportKind::Move)
        {
            let document = self.replica.get_document();
            if document.get_message(import.message)?.message == import.message {
                continue;
            }
            for diff in document.diff_versions(&[import.message], &[import.id], Unit::Scalar)? {
                let insertion = list_hunks(&diff.splices).find(|hunk| !hunk.new.is_empty());
                if let Some((entry, hunk)) = diff.new.as_ref().zip(insertion) {
                    self.delete_moved_text(
                        &entry.path,
                        &import.id.into(),
                        hunk.new,
                        &import.id.to_string(),
                    )?;
                }
            }
        }
        Ok(())
    }
}
