//! Checks who wrote the text that a revert removes. The merge compares only contents, so it takes text
//! that was removed and then written again for that of the reverted message.

use cdg_client::Document;
use cdg_core::{BlameSpan, Unit};
use cdg_delta::Role;
use cdg_graph::DeltaId;

use super::{FileEdit, REVERT_TEXT_PREFIX};
use crate::diff::diff_text;
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::git_records::IMPORT_AUTHOR;

/// Returns whether another call wrote `span` after or beside `edits`. Text that git or a revert has
/// brought back has lost its cause, so it is not foreign.
fn is_foreign_span(document: &mut Document, span: &BlameSpan, edits: &[FileEdit]) -> Result<bool> {
    let graph = document.get_graph();
    let is_known = edits.iter().any(|edit| {
        span.message == edit.message
            || (span.origin).is_some_and(|origin| origin.message == edit.message)
            || graph.is_ancestor(span.delta, edit.last_delta)
    });
    Ok(!is_known
        && *document.get_run_structure(span.delta)?.author != *IMPORT_AUTHOR
        && document.get_message(span.message)?.role != Role::System)
}

/// Lists the messages that a revert in `head` has undone in `path`.
fn list_reverted_messages(
    document: &mut Document,
    head: &[DeltaId],
    path: &str,
) -> Result<Vec<DeltaId>> {
    let mut reverted = Vec::new();
    for (id, paths) in document.list_changed_paths(head, None)? {
        if paths.contains_key(path) {
            let message = document.get_message(id)?;
            let text = (message.text.strip_prefix(REVERT_TEXT_PREFIX))
                .filter(|_| message.role == Role::System);
            reverted.extend(text.and_then(|text| text.split(' ').next()?.parse::<DeltaId>().ok()));
        }
    }
    Ok(reverted)
}

/// Lists the lines at `head`, from 1, at which `update` removes words that are all foreign. One word
/// is no evidence, because two diffs can align repeated text differently.
pub fn list_foreign_lines(
    document: &mut Document,
    head: &[DeltaId],
    update: &FileUpdate,
    edits: &[FileEdit],
) -> Result<Vec<usize>> {
    let Some((path, old)) = update.old.as_ref().filter(|_| !update.was_blob) else {
        return Ok(Vec::new());
    };
    let new = (update.new.as_ref()).map_or(Some(""), |(_, new)| new.as_mergeable_text());
    let (Some(old), Some(new)) = (old.as_mergeable_text(), new) else {
        return Ok(Vec::new());
    };
    let spans = document.blame_file(head, path, 0, None, Unit::Utf8)?;
    let mut candidates = Vec::new();
    for replacement in diff_text(old, new) {
        let (removed, mut cause) = (replacement.old, None);
        let get_range =
            |span: &BlameSpan| span.offset as usize..(span.offset + span.length) as usize;
        let first = spans.partition_point(|span| get_range(span).end <= removed.start);
        for span in (spans[first..].iter()).take_while(|span| get_range(span).start < removed.end) {
            let range = get_range(span);
            let text = old.get(range.start.max(removed.start)..range.end.min(removed.end));
            if text.is_some_and(|text| text.contains(char::is_alphanumeric)) {
                cause = is_foreign_span(document, span, edits)?.then_some(span.message);
                if cause.is_none() {
                    break;
                }
            }
        }
        candidates.extend(cause.map(|cause| (removed.start, cause)));
    }
    if candidates.is_empty() {
        return Ok(Vec::new());
    }
    // Of two equal lines, a revert may keep the one that its own message wrote.
    let (reverted, mut lines) = (list_reverted_messages(document, head, path)?, Vec::new());
    for (offset, cause) in candidates {
        let chain = document.list_message_chain(cause)?;
        if !(chain.iter()).any(|ancestor| reverted.contains(&ancestor.message)) {
            lines.push(old[..offset].matches('\n').count() + 1);
        }
    }
    Ok(lines)
}
