//! The queries of the page. `assets/api.js` declares the same results as types.

use cdg_client::{Replica, Store};
use cdg_core::{HistoryFilter, Message, Unit};
use cdg_delta::{Operation, split_at_scalar};
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{JsonResponse, WebError};

const MESSAGE_PAGE_SIZE: usize = 24;
/// Longer messages are cut in lists, and loaded in full on request.
const MAX_PREVIEW_LENGTH: usize = 2000;
const MAX_CONFLICT_COUNT: usize = 500;
const MARKER_PAGE_SIZE: usize = 100;

/// Offsets count Unicode scalar values.
#[derive(Serialize, Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
pub enum Query {
    GetStatus {
        branch: String,
    },
    ListFiles {
        version: Frontier,
    },
    ReadFile {
        version: Frontier,
        path: String,
    },
    BlameCharacter {
        version: Frontier,
        path: String,
        offset: u64,
    },
    /// The page that starts at the index `start`, else the one around `around`, else the last one.
    ListMessages {
        version: Frontier,
        start: Option<usize>,
        around: Option<DeltaId>,
    },
    GetMessage {
        message: DeltaId,
    },
    ListChanges {
        version: Frontier,
        message: DeltaId,
    },
    ListComments {
        version: Frontier,
        path: Option<String>,
    },
    ListConflicts {
        version: Frontier,
        path: Option<String>,
    },
    /// One run in the history of `head`: the one at `index`, else the last one in `version`.
    GetHistoryStep {
        head: Frontier,
        version: Frontier,
        index: Option<usize>,
    },
    /// The forks and merges of all branches, newest first.
    ListMarkers {
        start: usize,
    },
}

/// One open thread.
pub struct ThreadView {
    replica: Replica,
    /// The last head whose history was listed, and that history. The slider asks for it repeatedly.
    history: (Frontier, Vec<DeltaId>),
}

fn format_preview(mut message: Message) -> Value {
    let full_length = message.text.len();
    let preview_length = split_at_scalar(&message.text, MAX_PREVIEW_LENGTH)
        .map_or(full_length, |(preview, _)| preview.len());
    message.text.truncate(preview_length);
    let mut preview = json!(message);
    preview["is_truncated"] = (preview_length < full_length).into();
    preview
}

impl ThreadView {
    pub fn open(store: Store) -> Result<Self, WebError> {
        Ok(Self {
            replica: Replica::from_store(store, "viewer")?,
            history: Default::default(),
        })
    }

    pub fn run_query(&mut self, query: Query) -> Result<JsonResponse, WebError> {
        let document = self.replica.read()?;
        let result = match query {
            Query::GetStatus { branch } => json!({
                "head": document.get_head(&branch)?,
                "branches": document.list_branches(),
                "delta_count": document.get_graph().get_delta_count(),
                "redaction_count": document.get_redaction_count(),
            }),
            Query::ListFiles { version } => {
                let files = document.list_files(&version)?.into_iter();
                json!({ "paths": Vec::from_iter(files.map(|entry| entry.path)) })
            }
            Query::ReadFile { version, path } => match document.find_file(&version, &path)? {
                None => json!({ "kind": "missing", "text": "" }),
                Some(entry) if entry.blob.is_some() => json!({ "kind": "binary", "text": "" }),
                Some(_) => json!({ "kind": "text", "text": document.read_file(&version, &path)? }),
            },
            Query::BlameCharacter {
                version,
                path,
                offset,
            } => self.blame_character(&version, &path, offset)?,
            Query::ListMessages {
                version,
                start,
                around,
            } => self.list_messages(version, start, around)?,
            Query::GetMessage { message } => json!(document.get_message(message)?),
            Query::ListChanges { version, message } => {
                json!({ "spans": document.list_changes(&version, message, Unit::Scalar)? })
            }
            Query::ListComments { version, path } => {
                json!({ "comments": document.list_comments(&version, path.as_deref(), Unit::Scalar)? })
            }
            Query::ListConflicts { version, path } => {
                let conflicts = document.list_conflicts(
                    &version,
                    path.as_deref(),
                    Some(MAX_CONFLICT_COUNT),
                    Unit::Scalar,
                )?;
                json!({ "is_truncated": conflicts.len() == MAX_CONFLICT_COUNT, "conflicts": conflicts })
            }
            Query::GetHistoryStep {
                head,
                version,
                index,
            } => self.get_history_step(head, &version, index)?,
            Query::ListMarkers { start } => self.list_markers(start)?,
        };
        Ok(JsonResponse::new(&result))
    }

    fn describe_delta(&mut self, delta: DeltaId) -> Result<Value, WebError> {
        let header = self.replica.get_document().get_run_header(delta)?;
        let uploader = self.replica.get_store().get_uploader(delta)?;
        Ok(json!({
            "delta": delta,
            "author": header.author,
            "relayed_by": uploader.filter(|uploader| **uploader != *header.author),
            "time": header.time_ms,
            "branch": header.branch,
            "is_cause_inferred": header.certainty != cdg_delta::Certainty::Exact,
        }))
    }

    fn blame_character(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
    ) -> Result<Value, WebError> {
        let document = self.replica.get_document();
        let span = document.blame_file(version, path, offset, Some(1), Unit::Scalar)?[0];
        let messages: Vec<_> = document
            .list_message_chain(span.message)?
            .into_iter()
            .map(format_preview)
            .collect();
        Ok(json!({ "origin": self.describe_delta(span.delta)?, "messages": messages }))
    }

    fn list_messages(
        &mut self,
        mut version: Frontier,
        start: Option<usize>,
        around: Option<DeltaId>,
    ) -> Result<Value, WebError> {
        let document = self.replica.get_document();
        // A cause need not be an ancestor of its edit, so the selected message may be elsewhere.
        if !document.contains_version(&version, around.as_slice())? {
            version = version.iter().copied().chain(around).collect();
        }
        let ids = document.list_message_ids(&version)?;
        let last_start = ids.len().saturating_sub(MESSAGE_PAGE_SIZE);
        let selected_index = ids.iter().position(|&id| Some(id) == around);
        let centered_start =
            selected_index.map(|index| index.saturating_sub(MESSAGE_PAGE_SIZE / 2));
        let start = start
            .or(centered_start)
            .unwrap_or(last_start)
            .min(last_start);
        let messages = document.list_messages(
            &version,
            ids[..start].last().copied(),
            Some(MESSAGE_PAGE_SIZE),
        )?;
        let messages: Vec<_> = messages.into_iter().map(format_preview).collect();
        Ok(json!({ "start": start, "total_count": ids.len(), "messages": messages }))
    }

    fn get_history_step(
        &mut self,
        head: Frontier,
        version: &[DeltaId],
        index: Option<usize>,
    ) -> Result<Value, WebError> {
        let document = self.replica.get_document();
        if self.history.0 != head {
            self.history = (
                head.clone(),
                document.list_history(&head, HistoryFilter::All)?,
            );
        }
        let (graph, ids) = (document.get_graph(), &self.history.1);
        let get_order_key = |&id: &DeltaId| (graph.get_depth(id), id);
        let last_key = version.iter().map(get_order_key).max();
        let index = index.unwrap_or_else(|| {
            ids.partition_point(|id| Some(get_order_key(id)) <= last_key)
                .saturating_sub(1)
        });
        let step_count = ids.len();
        let origin = ids
            .get(index)
            .copied()
            .map(|delta| self.describe_delta(delta))
            .transpose()?;
        Ok(json!({ "index": index, "step_count": step_count, "origin": origin }))
    }

    fn list_markers(&mut self, start: usize) -> Result<Value, WebError> {
        let document = self.replica.get_document();
        let ids = document.list_history(
            &document.get_graph().get_frontier(),
            HistoryFilter::ForksAndMerges,
        )?;
        let mut markers = Vec::new();
        for &id in ids.iter().rev().skip(start).take(MARKER_PAGE_SIZE) {
            let header = document.get_run_header(id)?;
            let (kind, source_branch) = match (header.operation, header.parents.last()) {
                (Operation::Merge { source_branch }, _) => ("merge", Some(source_branch)),
                (_, Some(&parent)) => ("fork", Some(document.get_run_header(parent)?.branch)),
                (_, None) => ("fork", None),
            };
            markers.push(json!({
                "kind": kind,
                "delta": id,
                "branch": header.branch,
                "source_branch": source_branch,
                "author": header.author,
                "time": header.time_ms,
            }));
        }
        Ok(json!({ "page_size": MARKER_PAGE_SIZE, "total_count": ids.len(), "markers": markers }))
    }
}
