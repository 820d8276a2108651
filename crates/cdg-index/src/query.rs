//! Queries, and the answers that nodes merge.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_graph::DeltaId;
use cdg_wire::{Identity, ShardId};
use serde::{Deserialize, Serialize};

use crate::{FileRecord, MessageRecord, Result, ThreadRecord, VersionCommits};

pub const MAX_RESULT_COUNT: usize = 20_000;

/// A result matches every field that is set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Filter {
    /// Whole words of prompts, in any order and letter case.
    pub words: String,
    /// A prefix of the thread's name.
    pub prefix: String,
    pub author: Option<String>,
    /// A changed file, or a directory above it.
    pub path: Option<String>,
    pub git_branch: Option<String>,
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
}

impl Filter {
    /// Converts a path such as `./src/` to the form of [`Self::path`].
    pub fn normalize_path(path: &str) -> String {
        Vec::from_iter(path.split('/').filter(|name| !matches!(*name, "" | "."))).join("/")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    /// Latest first.
    SearchThreads {
        filter: Filter,
        limit: usize,
    },
    /// Latest first. The text of each is an excerpt.
    SearchPrompts {
        filter: Filter,
        limit: usize,
    },
    GetThreads(Vec<String>),
    /// Returns these messages of these threads, and their ancestors.
    GetMessages(Vec<(Arc<str>, DeltaId)>),
    /// Returns the file versions that best match a commit's version.
    FindFiles {
        project: String,
        path: String,
        content_hash: u64,
        fingerprints: Vec<u64>,
        until_ms: u64,
    },
}

/// The threads that a query may read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    pub identity: Identity,
    pub shards: BTreeSet<ShardId>,
}

/// What an answer may lack.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    pub missing_shards: BTreeSet<ShardId>,
    /// The readable threads whose latest changes are not indexed.
    pub pending_thread_count: usize,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub threads: Vec<ThreadRecord>,
    pub messages: Vec<MessageRecord>,
    pub files: Vec<FileRecord>,
    /// For [`Query::FindFiles`]: no indexed thread of the project started before this time.
    pub project_start_ms: Option<u64>,
    pub coverage: Coverage,
    /// For the versions of `files`. Release 0.3.1 ends its answers before this field.
    pub commits: Vec<VersionCommits>,
}

impl Coverage {
    pub fn format_warning(&self) -> Option<String> {
        let counts = [
            ("shards that did not answer", self.missing_shards.len()),
            (
                "threads with changes that are not indexed yet",
                self.pending_thread_count,
            ),
        ];
        let gaps = counts.iter().filter(|(_, count)| *count > 0);
        let gaps = Vec::from_iter(gaps.map(|(name, count)| format!("{name}: {count}")));
        (!gaps.is_empty()).then(|| format!("the result may be incomplete ({})", gaps.join("; ")))
    }
}

impl Answer {
    pub fn from_missing_shards(shards: BTreeSet<ShardId>) -> Self {
        let mut answer = Self::default();
        answer.coverage.missing_shards = shards;
        answer
    }

    /// Adds the answer of other shards to the same `query`.
    pub fn merge(&mut self, other: Self, query: &Query) {
        self.threads.extend(other.threads);
        self.messages.extend(other.messages);
        self.files.extend(other.files);
        self.commits.extend(other.commits);
        self.project_start_ms = self
            .project_start_ms
            .into_iter()
            .chain(other.project_start_ms)
            .min();
        self.coverage
            .missing_shards
            .extend(other.coverage.missing_shards);
        self.coverage.pending_thread_count += other.coverage.pending_thread_count;
        if let Query::SearchThreads { limit, .. } | Query::SearchPrompts { limit, .. } = *query {
            self.threads.sort_by_key(|thread| Reverse(thread.end_ms));
            self.threads.truncate(limit);
            self.messages
                .sort_by_key(|message| Reverse((message.time, message.message)));
            self.messages.truncate(limit);
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let shortenings = Vec::from_iter(self.files.iter().map(|file| &file.shortenings));
        let imported_spans = Vec::from_iter(self.files.iter().map(|file| &file.imported_spans));
        postcard::to_allocvec(&(self, shortenings, imported_spans))
            .expect("answers are serializable")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        // The zeros encode the last three lists as empty if the answer lacks them, and are otherwise ignored.
        let (mut answer, shortenings, imported_spans): (Self, Vec<_>, Vec<_>) =
            postcard::from_bytes(&[bytes, &[0, 0, 0]].concat())?;
        for (file, shortenings) in answer.files.iter_mut().zip(shortenings) {
            file.shortenings = shortenings;
        }
        for (file, spans) in answer.files.iter_mut().zip(imported_spans) {
            file.imported_spans = spans;
        }
        Ok(answer)
    }
}
