//! Names the files that a message's calls may have written without an edit, so that no revert restores them.

use std::collections::BTreeSet;

use cdg_client::Document;
use cdg_delta::{Operation, Role};
use cdg_graph::DeltaId;

use super::{FileEdit, RevertNote, RevertPlan};
use crate::diff::mentions_name;
use crate::disk::split_path;
use crate::error::Result;
use crate::hooks::event::ToolEffect;
use crate::hooks::shell_commands::is_read_only;
use crate::hooks::tools::classify_tool;
use crate::record::read_untracked_content;
use crate::sessions::parse_unrecorded_path;

const UNRECORDED_REASON: &str =
    "a call may have written this file, whose earlier content is not recorded, so it is kept";

/// Adds a warning for each file without one of `edits` that a call of `message` has written, according to its
/// text: an ignored file, or an untracked one that the thread has admitted only with its new content.
pub(super) fn add_unrecorded_writes(
    document: &mut Document,
    message: DeltaId,
    edits: &[FileEdit],
    warnings: &mut Vec<RevertNote>,
) -> Result<()> {
    let frontier = document.get_graph().get_frontier();
    let edited_paths = BTreeSet::from_iter(edits.iter().flat_map(FileEdit::list_paths));
    let admitted_files = read_untracked_content(document, &message.into(), &frontier)?;
    let mut admitted_paths = Vec::from_iter(admitted_files.iter().map(|(_, path, ..)| path));
    admitted_paths.retain(|path| !edited_paths.contains(path));
    for id in document.list_message_ids(&frontier)? {
        if !is_call_of(document, id, message)? {
            continue;
        }
        let text = match document.get_message(id) {
            Err(cdg_core::Error::MissingTranscript(_)) => continue,
            result => result?.text,
        };
        let named_paths = (admitted_paths.iter().map(|path| path.as_str()))
            .filter(|path| may_write_file(&text, split_path(path).1));
        for path in named_paths.chain(parse_unrecorded_path(&text)) {
            RevertPlan::add_note(warnings, path, None, UNRECORDED_REASON);
        }
    }
    Ok(())
}

/// Returns whether the message `id` is a tool call, and is `message` or descends from it.
fn is_call_of(document: &mut Document, id: DeltaId, message: DeltaId) -> Result<bool> {
    if id != message && !document.get_graph().is_ancestor(message, id) {
        return Ok(false);
    }
    let operation = document.get_run_structure(id)?.operation;
    if !matches!(
        operation,
        Operation::Message {
            role: Role::Tool,
            ..
        }
    ) {
        return Ok(false);
    }
    let (mut ancestor, mut seen_ids) = (Some(id), BTreeSet::new());
    while let Some(id) = ancestor.filter(|id| *id != message && seen_ids.insert(*id)) {
        ancestor = document.get_message_parent(id)?;
    }
    Ok(ancestor == Some(message))
}

/// Returns whether the call with `text` can write, and mentions the file `name`.
fn may_write_file(text: &str, name: &str) -> bool {
    let (tool, input) = text.split_once('\n').unwrap_or((text, ""));
    let command = (input.lines().next()).and_then(|line| line.strip_prefix("command: "));
    matches!(
        classify_tool(tool),
        ToolEffect::WritesNamedPaths | ToolEffect::WritesAnyPath
    ) && !command.is_some_and(is_read_only)
        && mentions_name(input, name)
}
