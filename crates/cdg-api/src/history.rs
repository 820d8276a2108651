//! The messages of a thread, and the edits that each caused.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use cdg_client::Document;
use cdg_delta::Certainty;
use cdg_graph::{DeltaId, Frontier};
use cdg_worktree::{Worktree, read_with_transcripts};
use serde::Serialize;

use crate::messages::MessageView;
use crate::patch::{FilePatch, PatchBuilder};
use crate::revisions::PathFilter;

const MAX_PAGE_LENGTH: usize = 4096;

#[derive(Default)]
pub struct LogOptions<'a> {
    /// Selects the messages that changed these paths.
    pub filter: PathFilter,
    pub max_count: Option<usize>,
    /// Selects the messages that contain this text.
    pub grep: Option<&'a str>,
}

#[derive(Serialize)]
pub struct LogEntry {
    #[serde(flatten)]
    pub message: MessageView,
    pub paths: Vec<Arc<str>>,
    /// The lowest certainty of the message's changes to each file.
    pub certainties: BTreeMap<Arc<str>, Certainty>,
}

/// Consecutive deltas with one cause.
#[derive(Serialize)]
pub struct Edit {
    pub message: DeltaId,
    pub certainty: Certainty,
    pub from: Frontier,
    pub to: Frontier,
    pub files: Vec<FilePatch>,
}

/// Lists the messages of `version`, newest first.
pub fn list_log_entries(
    worktree: &mut Worktree,
    version: &Frontier,
    options: &LogOptions<'_>,
) -> Result<Vec<LogEntry>> {
    let list_paths = |worktree: &mut Worktree, messages: Option<&[DeltaId]>| -> Result<_> {
        let mut paths_by_cause = worktree
            .get_document()
            .list_changed_paths(version, messages)?;
        paths_by_cause.retain(|_, paths| {
            paths.retain(|path, _| options.filter.matches_path(path));
            !paths.is_empty()
        });
        Ok(paths_by_cause)
    };
    let filtered_paths = (!options.filter.prefixes.is_empty())
        .then(|| list_paths(worktree, None))
        .transpose()?;
    let (mut messages, mut before) = (Vec::new(), None);
    let max_count = options.max_count.unwrap_or(usize::MAX);
    let mut page_length = max_count.min(MAX_PAGE_LENGTH);
    while messages.len() < max_count {
        let mut ids =
            worktree
                .get_document()
                .list_recent_message_ids(version, before, page_length)?;
        if ids.is_empty() {
            break;
        }
        (before, page_length) = (ids.last().copied(), MAX_PAGE_LENGTH.min(2 * page_length));
        ids.retain(|id| {
            filtered_paths
                .as_ref()
                .is_none_or(|paths| paths.contains_key(id))
        });
        let mut page = read_with_transcripts(worktree.get_document(), |document| {
            document.select_messages(version, &ids)
        })?;
        page.retain(|message| {
            options
                .grep
                .is_none_or(|pattern| message.text.contains(pattern))
        });
        messages.extend(
            page.iter()
                .map(|message| message.message)
                .take(max_count - messages.len()),
        );
    }
    let mut paths_by_cause = match filtered_paths {
        Some(paths) => paths,
        None => list_paths(worktree, Some(&messages))?,
    };
    let (mut entries, inputs) = (Vec::new(), worktree.list_pending_inputs()?);
    for id in messages {
        let certainties = paths_by_cause.remove(&id).unwrap_or_default();
        entries.push(LogEntry {
            message: MessageView::load(worktree.get_document(), &inputs, id)?,
            paths: certainties.keys().cloned().collect(),
            certainties,
        });
    }
    Ok(entries)
}

/// Lists the edits, on any branch, of `message` and of the messages that it led to.
pub fn list_edits(document: &mut Document, message: DeltaId) -> Result<Vec<Edit>> {
    let (all_deltas, filter) = (document.get_graph().get_frontier(), PathFilter::default());
    let (mut edits, mut builder) = (Vec::new(), PatchBuilder::default());
    for edit in document.list_message_edit_versions(&all_deltas, message)? {
        let files = builder.build_patches(document, &edit.from, &edit.to, &filter)?;
        edits.push(Edit {
            message: edit.message,
            certainty: edit.certainty,
            from: edit.from,
            to: edit.to,
            files,
        });
    }
    edits.retain(|edit| !edit.files.is_empty());
    Ok(edits)
}
