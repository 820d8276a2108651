//! What the index stores. It holds the text of messages, but only hashes of the text of files.

use std::sync::Arc;

use cdg_client::Authorship;
use cdg_delta::{Certainty, Role};
use cdg_graph::DeltaId;
use cdg_host::ThreadRevision;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const MAX_QUERY_LINE_COUNT: usize = 64;
/// Consecutive equal lines with less weight than this can be a coincidence.
pub(crate) const MIN_RUN_WEIGHT: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ThreadRecord {
    pub name: String,
    /// The start of the first prompt.
    pub title: String,
    /// The Unix times of the first and the last delta, by their authors' clocks.
    pub start_ms: u64,
    pub end_ms: u64,
    pub revision: ThreadRevision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MessageRecord {
    pub thread: Arc<str>,
    pub message: DeltaId,
    pub role: Role,
    pub text: String,
    /// Whether `text` is only the start of the message.
    pub truncated: bool,
    pub parent: Option<DeltaId>,
    pub author: Arc<str>,
    pub relayed_by: Option<String>,
    pub time: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cause {
    pub thread: Arc<str>,
    pub message: DeltaId,
    pub author: Arc<str>,
    pub relayed_by: Option<String>,
    pub certainty: Certainty,
}

/// One version of a file in a thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileRecord {
    pub thread: Arc<str>,
    pub path: Arc<str>,
    pub version: Vec<DeltaId>,
    pub(crate) content_hash: u64,
    /// The lines with text that the thread wrote or moved, and their neighbors, in ascending order.
    pub(crate) lines: Vec<LineRecord>,
    pub(crate) causes: Vec<Cause>,
    /// In ascending order. They are encoded after the record, where release 0.3.1 ignores them.
    #[serde(skip)]
    pub(crate) shortenings: Vec<Shortening>,
    /// In ascending order. They are encoded after the shortenings, where release 0.4 ignores them.
    #[serde(skip)]
    pub(crate) imported_spans: Vec<ImportedSpan>,
}

/// A line as git wrote it into a thread. An earlier thread may have written it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ImportedLine {
    /// Of the file as git wrote it.
    pub content_hash: u64,
    pub index: usize,
    pub fingerprint: u64,
    /// The causal depth of the last delta of that write, in the importing thread.
    pub depth: u64,
}

/// Consecutive characters of a line that git wrote into `source`. Positions count only characters
/// other than whitespace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ImportedSpan {
    pub line_index: usize,
    pub start: usize,
    pub weight: usize,
    pub source: ImportedLine,
    pub source_start: usize,
}

/// A deletion of a part of a line, which need not be the line's last change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Shortening {
    pub line_index: usize,
    pub deletion: Insertion,
    /// The fingerprints that the line has had since, up to this version.
    pub result_fingerprints: Vec<u64>,
}

/// The git commits around the version of a [`FileRecord`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionCommits {
    pub thread: Arc<str>,
    pub version: Vec<DeltaId>,
    /// The thread's first commit, and the latest ones from which git wrote files before the version.
    pub checked_out: Vec<Arc<str>>,
    /// The first commits that the thread's own directories made after the version.
    pub(crate) recorded: Vec<Arc<str>>,
}

impl VersionCommits {
    pub fn describes(&self, file: &FileRecord) -> bool {
        self.thread == file.thread && self.version == file.version
    }

    pub fn is_recorded(&self, commit: &str) -> bool {
        self.recorded.iter().any(|recorded| **recorded == *commit)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LineRecord {
    pub index: usize,
    /// In Unicode scalar values.
    pub offset: u64,
    pub fingerprint: u64,
    /// A hash of the line with its whitespace.
    pub spacing_hash: u32,
    /// They cover the line. If its last change only deleted text, one of length 0 is at that position.
    pub segments: Vec<Segment>,
}

/// Consecutive characters of a line.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub length: usize,
    /// The number of characters other than whitespace.
    pub weight: usize,
    /// `None` for text that git wrote.
    pub insertion: Option<Insertion>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Insertion {
    pub cause_index: usize,
    pub delta: DeltaId,
    /// The causal depth in the thread.
    pub depth: u64,
    /// Unix time in seconds, as in git.
    pub time_s: u64,
}

impl MessageRecord {
    pub fn get_authorship(&self) -> Authorship {
        Authorship {
            relayed_by: self.relayed_by.clone(),
            ..self.author.clone().into()
        }
    }
}

impl Cause {
    pub fn get_authorship(&self) -> Authorship {
        Authorship {
            relayed_by: self.relayed_by.clone(),
            ..self.author.clone().into()
        }
    }
}

impl FileRecord {
    pub fn has_content(&self, text: &str) -> bool {
        self.content_hash == hash_content(text)
    }

    pub(crate) fn list_imported_spans(&self, line_index: usize) -> &[ImportedSpan] {
        let [start, end] = [line_index, line_index + 1]
            .map(|index| (self.imported_spans).partition_point(|span| span.line_index < index));
        &self.imported_spans[start..end]
    }

    pub fn has_edit_after(&self, time_s: u64) -> bool {
        let mut insertions = self.lines.iter().flat_map(LineRecord::list_insertions);
        insertions.any(|insertion| insertion.time_s > time_s)
    }
}

impl LineRecord {
    pub fn get_end_offset(&self) -> u64 {
        self.offset
            + self
                .segments
                .iter()
                .map(|segment| segment.length as u64)
                .sum::<u64>()
    }

    pub fn get_weight(&self) -> usize {
        self.segments.iter().map(|segment| segment.weight).sum()
    }

    pub fn list_insertions(&self) -> impl Iterator<Item = Insertion> {
        self.segments.iter().filter_map(|segment| segment.insertion)
    }
}

pub fn hash_content(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// Hashes `line` without its whitespace.
pub fn compute_fingerprint(line: &str) -> u64 {
    hash_content(&line.replace(char::is_whitespace, ""))
}

pub(crate) fn compute_weight(characters: impl Iterator<Item = char>) -> usize {
    characters
        .filter(|character| !character.is_whitespace())
        .count()
}
