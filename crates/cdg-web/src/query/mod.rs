//! The queries of the page. `page/api.ts` declares the same parameters and results as types.

mod annotations;
mod changes;
mod files;
mod history;
mod holds;
mod indexed_causes;
mod keys;
mod messages;
mod origins;
mod pasted_comments;

use std::collections::HashMap;
use std::time::Instant;

use cdg_client::{Authorship, Document};
use cdg_delta::{CharacterId, FileId};
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::keys::{CharacterKey, FileKey};
use crate::{OriginSources, WebError};

type Result<T = Value> = std::result::Result<T, WebError>;

/// Offsets count Unicode scalar values. A list returns `limit` items, and whether it `has_more`.
#[derive(Serialize, Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
pub enum Query {
    GetStatus {
        branch: String,
    },
    /// The branch for a link that names none.
    FindBranch {
        version: Frontier,
        message: Option<DeltaId>,
    },
    /// With a `filter`, it also lists the matching files that are `removed`.
    ListFiles {
        version: Frontier,
        filter: String,
        limit: usize,
    },
    /// Reads `file`, or `path` if `version` never had that file. If `base` is a version of the same
    /// text file, the result has the splices from there in place of the text.
    ReadFile {
        version: Frontier,
        path: String,
        file: Option<FileKey>,
        base: Option<(FileKey, Frontier)>,
    },
    /// The identity and the origin of the newest character in a range. With `is_line`, the range is
    /// the line that has `offset`.
    TraceRange {
        version: Frontier,
        path: String,
        offset: u32,
        length: u32,
        #[serde(default)]
        is_line: bool,
    },
    /// With `is_line`, it also has the last change of the character's line, if that only deleted text.
    TraceCharacter {
        version: Frontier,
        file: FileKey,
        character: CharacterKey,
        #[serde(default)]
        is_line: bool,
    },
    GetCause {
        delta: DeltaId,
    },
    /// The messages around `anchor`, or else the last `before_count`. If that is 0 too, the first `after_count`.
    ListMessages {
        version: Frontier,
        anchor: Option<DeltaId>,
        before_count: u16,
        after_count: u16,
        selected: Option<DeltaId>,
    },
    GetMessage {
        version: Frontier,
        message: DeltaId,
    },
    GetChain {
        version: Frontier,
        message: DeltaId,
    },
    /// The diffs of `message` and of its descendants.
    ListChanges {
        version: Frontier,
        message: DeltaId,
        limit: usize,
    },
    /// The visible text of a file that `message` wrote or moved. If there is none, `has_descendants`
    /// gives an empty range at its first change.
    ListChangedRanges {
        version: Frontier,
        path: String,
        message: DeltaId,
        has_descendants: bool,
    },
    /// The ranges of a file's comments and conflicts.
    ListAnnotatedRanges {
        version: Frontier,
        path: String,
    },
    ListComments {
        version: Frontier,
        limit: usize,
    },
    ListConflicts {
        version: Frontier,
        limit: usize,
    },
    /// The open holds of `branch`, and their `count`.
    ListHolds {
        branch: String,
        limit: usize,
    },
    /// One run in the history of `head`: the one at `index`, else the last one in `version`.
    GetHistoryStep {
        head: Frontier,
        version: Frontier,
        index: Option<usize>,
    },
    /// The forks and merges of all branches, newest first.
    ListMarkers {
        limit: usize,
    },
}

/// The results that consecutive queries would compute again. No redaction changes them.
#[derive(Default)]
pub(crate) struct QueryCache {
    /// A head, and its history.
    history: (Frontier, cdg_core::Timeline),
    edits: Option<changes::CachedEdits>,
    /// The first and the last character of each comment that is not blank.
    comment_ends: HashMap<DeltaId, (FileId, [CharacterId; 2])>,
    /// The time and the warning of the last failure of the project index.
    index_failure: Option<(Instant, String)>,
}

/// One attempt to answer a query.
pub(crate) struct QueryReader<'a> {
    pub document: &'a mut Document,
    pub cache: &'a mut QueryCache,
    pub sources: &'a OriginSources,
    pub sync_error: Option<&'a str>,
    /// The deltas whose message text or time the result lacks.
    pub missing_transcripts: Vec<DeltaId>,
}

impl QueryReader<'_> {
    pub fn run_query(&mut self, query: &Query) -> Result {
        match query {
            Query::GetStatus { branch } => self.get_status(branch),
            Query::FindBranch { version, message } => self.find_branch(version, *message),
            Query::ListFiles {
                version,
                filter,
                limit,
            } => self.list_files(version, filter, *limit),
            Query::ReadFile {
                version,
                path,
                file,
                base,
            } => self.read_file(version, path, file.map(|key| key.0), base.as_ref()),
            Query::TraceRange {
                version,
                path,
                offset,
                length,
                is_line,
            } => {
                let (offset, length) = match is_line {
                    true => self.find_line_range(version, path, (*offset).into())?,
                    false => ((*offset).into(), (*length).into()),
                };
                self.trace_range(version, path, offset, length)
            }
            Query::TraceCharacter {
                version,
                file,
                character,
                is_line,
            } => self.trace_character(version, file.0, character.0, *is_line),
            Query::GetCause { delta } => self.describe_cause(&[], *delta),
            Query::ListMessages {
                version,
                anchor,
                before_count,
                after_count,
                selected,
            } => self.list_messages(
                version,
                *anchor,
                (*before_count).into(),
                (*after_count).into(),
                *selected,
            ),
            Query::GetMessage { version, message } => {
                self.describe_message(version, *message, usize::MAX)
            }
            Query::GetChain { version, message } => self.describe_chain(version, *message),
            Query::ListChanges {
                version,
                message,
                limit,
            } => self.list_changes(version, *message, *limit),
            Query::ListChangedRanges {
                version,
                path,
                message,
                has_descendants,
            } => self.list_changed_ranges(version, path, *message, *has_descendants),
            Query::ListAnnotatedRanges { version, path } => {
                self.list_annotated_ranges(version, path)
            }
            Query::ListComments { version, limit } => self.list_comments(version, *limit),
            Query::ListConflicts { version, limit } => self.list_conflicts(version, *limit),
            Query::ListHolds { branch, limit } => self.list_holds(branch, *limit),
            Query::GetHistoryStep {
                head,
                version,
                index,
            } => self.get_history_step(head, version, *index),
            Query::ListMarkers { limit } => self.list_markers(*limit),
        }
    }

    /// Records a missing transcript in `missing_transcripts`, and returns `None` for it.
    fn allow_missing_transcript<T>(&mut self, result: cdg_core::Result<T>) -> Result<Option<T>> {
        match result {
            Err(cdg_core::Error::MissingTranscript(delta)) => {
                self.missing_transcripts.push(delta);
                Ok(None)
            }
            result => Ok(Some(result?)),
        }
    }

    fn read_authorship(&self, delta: DeltaId, author: std::sync::Arc<str>) -> Result<Authorship> {
        Ok(Authorship::read(self.document.get_source(), delta, author)?)
    }
}

/// Returns at most `max_length` scalars of `text`, and an ellipsis if it has more.
fn truncate_text(text: &str, max_length: usize) -> String {
    match text.char_indices().nth(max_length) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}

/// Returns the number, from 1, of the line of `text` that has the scalar `offset`.
fn find_line(text: &str, offset: u64) -> Option<usize> {
    let (prefix, _) = cdg_delta::split_at_scalar(text, offset as usize)?;
    Some(prefix.matches('\n').count() + 1)
}
