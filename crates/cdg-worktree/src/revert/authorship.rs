//! Checks who wrote the text or binary file that a revert removes. The merge compares only contents, so it takes text
//! that was removed and then written again for that of the reverted message.

use cdg_client::Document;
use cdg_core::{BlameSpan, FileEntry, Unit};
use cdg_delta::{Operation, Role};
use cdg_graph::DeltaId;

use super::{FileEdit, REVERT_TEXT_PREFIX};
use crate::diff::diff_text;
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::git_records::IMPORT_AUTHOR;

/// Returns whether another call, or a write that no call explains, made `delta` after or beside `edits`.
/// Content that git or a cdg command has brought back has lost its cause, so it is not foreign.
fn is_foreign_write(document: &mut Document, delta: DeltaId, edits: &[FileEdit]) -> Result<bool> {
    let header = document.get_run_structure(delta)?;
    let graph = document.get_graph();
    let is_known = (edits.iter())
        .any(|edit| header.cause == edit.message || graph.is_ancestor(delta, edit.last_delta));
    Ok(!is_known
        && *header.author != *IMPORT_AUTHOR
        && !matches!(
            document.get_run(header.cause)?.header.operation,
            Operation::Message {
                role: Role::System,
                external_id: None
            }
        ))
}

fn is_foreign_span(document: &mut Document, span: &BlameSpan, edits: &[FileEdit]) -> Result<bool> {
    let has_known_origin =
        (span.origin).is_some_and(|origin| edits.iter().any(|edit| origin.message == edit.message));
    Ok(!has_known_origin && is_foreign_write(document, span.delta, edits)?)
}

/// Returns the message that `message` has undone, if it is a revert.
fn find_reverted_message(document: &mut Document, message: DeltaId) -> Result<Option<DeltaId>> {
    let message = document.get_message(message)?;
    let text =
        (message.text.strip_prefix(REVERT_TEXT_PREFIX)).filter(|_| message.role == Role::System);
    Ok(text.and_then(|text| text.split(' ').next()?.parse().ok()))
}

/// Returns the delta that wrote the content of the binary file `entry` of `version`. Content that a
/// revert has restored belongs to the write that preceded the reverted message.
fn find_blob_write(
    document: &mut Document,
    version: &[DeltaId],
    entry: &FileEntry,
) -> Result<Option<DeltaId>> {
    let (mut version, mut entry) = (version.to_vec(), entry.clone());
    'reverts: loop {
        let writes = document.list_file_writes(&version, entry.file)?;
        let Some(delta) = writes.blob.or(writes.creation) else {
            return Ok(None);
        };
        let cause = document.get_run_structure(delta)?.cause;
        let Some(reverted) = find_reverted_message(document, cause)?
            .filter(|&reverted| document.get_graph().contains(reverted))
        else {
            return Ok(Some(delta));
        };
        for edit in document.list_message_edit_versions(&[delta], reverted)? {
            let diffs = document
                .list_changed_files(&edit.from, &edit.to)?
                .into_iter();
            let mut old_entries = diffs.filter_map(|diff| diff.old);
            if let Some(old) =
                old_entries.find(|old| old.file == entry.file || old.path == entry.path)
            {
                (version, entry) = (edit.from.to_vec(), old);
                continue 'reverts;
            }
        }
        return Ok(Some(delta));
    }
}

/// Returns whether `update` replaces or removes foreign content of the binary file `entry` of `head`.
pub fn replaces_foreign_blob(
    document: &mut Document,
    head: &[DeltaId],
    entry: &FileEntry,
    update: &FileUpdate,
    edits: &[FileEdit],
) -> Result<bool> {
    let [old, new] = [&update.old, &update.new].map(|state| Some(&state.as_ref()?.1.bytes));
    if !update.was_blob || old == new {
        return Ok(false);
    }
    match find_blob_write(document, head, entry)? {
        Some(delta) => is_foreign_write(document, delta, edits),
        None => Ok(false),
    }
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
            reverted.extend(find_reverted_message(document, id)?);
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
