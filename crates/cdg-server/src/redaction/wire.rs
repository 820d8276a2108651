//! The JSON messages between a client, a shard's leader and its worker.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_core::Occurrences;
use cdg_delta::BlobRange;
use cdg_graph::DeltaId;
use cdg_host::FingerprintSet;
use cdg_wire::ShardId;
use serde::{Deserialize, Serialize};

/// The most blob ranges that a search passes on. Any others are erased too, but a thread that only
/// shares their blob gets no delta for them.
pub(super) const MAX_SHARED_RANGE_COUNT: usize = 256;

/// The start of the failure of a thread that a node could not scan.
pub(super) const UNSEARCHED_PREFIX: &str = "it was not searched: ";

/// One run of `cdg redact --text`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Search {
    id: u64,
    pub(super) project: String,
    pub(super) text: String,
    pub(super) is_dry_run: bool,
}

impl Search {
    pub fn new(project: &str, text: &str, is_dry_run: bool) -> Self {
        Self {
            id: rand::random(),
            project: project.to_owned(),
            text: text.to_owned(),
            is_dry_run,
        }
    }
}

/// Starts `search` in `shard` unless it is running there, and asks for its new reports.
#[derive(Serialize, Deserialize)]
pub(crate) struct SearchPoll {
    pub search: Search,
    pub shard: ShardId,
    pub cursor: ReportCursor,
    /// Asks only for [`ReportCursor::start_time_ms`], so that the client has it before any redaction.
    pub is_time_request: bool,
    /// The time since the client started the search.
    pub elapsed_ms: u64,
    /// The threads that need no search, because the client has done it.
    pub skipped_threads: BTreeSet<String>,
    /// The matches so far in blobs, which other threads may share.
    pub blob_ranges: BTreeSet<BlobRange>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ReportCursor {
    /// Identifies a list of reports. A new leader starts another.
    pub list_id: u64,
    pub report_count: usize,
    /// See [`SearchTask::start_time_ms`]. `None` until a node has answered.
    pub start_time_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchProgress {
    pub reports: Vec<ThreadReport>,
    pub cursor: ReportCursor,
    /// A lower bound of the threads of the shard whose reports follow `cursor`, or do not exist yet. It is
    /// 0 only at the end.
    pub remaining_count: usize,
}

/// What a redaction erases in one thread.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ThreadReport {
    pub thread: String,
    /// The erased characters, and bytes of binary files.
    pub character_count: u64,
    /// The blobs that are erased, wholly or in part.
    pub blob_count: usize,
    pub paths: BTreeSet<Arc<str>>,
    pub messages: BTreeSet<DeltaId>,
    /// What could not be searched or erased.
    pub failures: Vec<String>,
    pub blob_ranges: Vec<BlobRange>,
    /// See [`Occurrences::reused_blob_ranges`].
    pub reused_blob_ranges: Vec<BlobRange>,
}

impl ThreadReport {
    pub(super) fn is_empty(&self) -> bool {
        self.character_count == 0
            && self.blob_count == 0
            && self.failures.is_empty()
            && self.reused_blob_ranges.is_empty()
    }

    pub fn is_searched(&self) -> bool {
        !(self.failures.iter()).any(|failure| failure.starts_with(UNSEARCHED_PREFIX))
    }

    pub fn new(thread: &str, found: &Occurrences) -> Self {
        let (ranges, blob_ranges) = (&found.redaction.ranges, &found.redaction.blob_ranges);
        let lengths = (ranges.iter().map(|range| range.length))
            .chain(blob_ranges.iter().map(|range| range.length));
        let blobs = blob_ranges.chunk_by(|left, right| left.blob == right.blob);
        Self {
            thread: thread.to_owned(),
            character_count: lengths.map(u64::from).sum(),
            blob_count: found.redaction.blobs.len() + blobs.count(),
            paths: found.paths.clone(),
            messages: found.messages.clone(),
            failures: found.gaps.iter().map(ToString::to_string).collect(),
            blob_ranges: blob_ranges[..blob_ranges.len().min(MAX_SHARED_RANGE_COUNT)].to_vec(),
            reused_blob_ranges: (found
                .reused_blob_ranges
                .iter()
                .copied()
                .take(MAX_SHARED_RANGE_COUNT))
            .collect(),
        }
    }
}

/// Asks a worker to redact the texts of `fingerprints` in `thread`, and that of `search`.
#[derive(Serialize, Deserialize)]
pub(super) struct ScanTask {
    pub thread: String,
    pub fingerprints: FingerprintSet,
    pub search: Option<SearchTask>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SearchTask {
    pub search: Search,
    pub user: Arc<str>,
    /// The Unix time at which the client started the search, by the earliest clock among this node
    /// and the previous leaders.
    pub start_time_ms: u64,
    /// The start time that the client would give a later leader.
    pub min_write_time_ms: u64,
    /// The revision of the text's fingerprints when the search started in the shard. A later removal ends the search.
    /// It is `None` for a dry run.
    pub start_revision: Option<u64>,
    pub blob_ranges: BTreeSet<BlobRange>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ScanResult {
    /// The result for the text of [`ScanTask::search`].
    pub report: ThreadReport,
    /// The deltas that are now free of all texts. It is `None` if the cluster lacks some content.
    pub scanned_delta_count: Option<u64>,
    /// Whether a search may have something to report, even though no text is left.
    pub has_gaps: bool,
}
