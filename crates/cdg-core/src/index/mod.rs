//! What the files parts of chunks say about structure, for all versions at once. It is append-only.

mod branches;
mod files;
mod ingestion;
mod merges;
mod register;
mod runs;
mod sequence_list;
mod validation;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;

use cdg_delta::{Attribution, BlobId, BlobRange, Certainty, FileId, GitRecord, TextRange};
use cdg_graph::{Clock, DeltaId, Graph, GraphError, PagedBytes, PagedList};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use self::branches::Branches;
pub(crate) use self::files::FileRecord;
use self::files::FileTable;
pub(crate) use self::merges::is_check_record;
pub(crate) use self::register::Register;
use self::runs::RunTable;
pub(crate) use self::runs::{RunEntry, RunKind, RunNumber, RunRecord};
use crate::{Error, Result};

/// Causal depth and ID: a total order that extends ancestry and is equal on every replica.
pub(crate) type OrderKey = (u64, DeltaId);

/// The deltas that a read covers: one version, or all branches if `None`.
pub(crate) type Scope = Option<Clock>;

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct ImportRecord {
    pub id: DeltaId,
    pub commit: Arc<str>,
    pub manifest: Box<[BlobId]>,
}

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct CommentRecord {
    pub run: RunNumber,
    pub offset: u32,
    pub length: u32,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Redactions {
    pub ids: BTreeSet<DeltaId>,
    /// By the delta that they name.
    pub ranges: BTreeMap<DeltaId, Vec<TextRange>>,
    pub blobs: FxHashSet<BlobId>,
    pub blob_ranges: FxHashMap<BlobId, Vec<BlobRange>>,
    /// The redactions that name an earlier splice of each file.
    pub files: FxHashMap<FileId, BTreeSet<DeltaId>>,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Index {
    pub graph: Graph,
    pub runs: RunTable,
    pub branches: Branches,
    pub files: FileTable,
    pub imports: Vec<ImportRecord>,
    pub git_records: Vec<(DeltaId, Arc<GitRecord>)>,
    pub comments: FxHashMap<FileId, Vec<CommentRecord>>,
    /// By the first delta of their records.
    pub attributions: FxHashMap<DeltaId, Arc<Attribution>>,
    /// Each has a record of its own, of the kind [`RunKind::Splices`].
    pub revivals: FxHashMap<DeltaId, cdg_delta::Revival>,
    /// For each message, the chunks that do not directly follow it.
    pub later_chunks: FxHashMap<DeltaId, SmallVec<[RunNumber; 2]>>,
    /// For each message, the runs that make their cause its parent.
    pub parent_writes: FxHashMap<DeltaId, SmallVec<[RunNumber; 2]>>,
    /// The fork and merge markers.
    pub markers: Vec<RunNumber>,
    pub redactions: Redactions,
}

impl Index {
    /// Compresses the old parts of the index if they exceed `max_bytes`. Returns their size after that.
    pub fn limit_memory(&mut self, max_bytes: usize) -> usize {
        let mut total = PagedBytes::default();
        self.visit_paged_lists(|list| {
            let bytes = list.get_memory_bytes();
            total.compressed += bytes.compressed;
            total.compressible += bytes.compressible;
        });
        if total.compressible <= max_bytes {
            return total.compressed + total.compressible;
        }
        self.visit_paged_lists(|list| list.compress());
        self.limit_memory(max_bytes)
    }

    pub fn visit_paged_lists(&mut self, mut visit: impl FnMut(&mut dyn PagedList)) {
        self.graph.visit_paged_lists(&mut visit);
        self.runs.visit_paged_lists(&mut visit);
        self.files.visit_paged_lists(&mut visit);
    }

    pub fn get_order_key(&self, id: DeltaId) -> OrderKey {
        (self.graph.get_depth(id).unwrap_or(u64::MAX), id)
    }

    /// Sorts `items` so that loading the delta of each decodes each chunk about once.
    pub fn sort_by_chunk<T>(&self, items: &mut [T], get_id: impl Fn(&T) -> DeltaId) {
        items.sort_by_cached_key(|item| {
            let id = get_id(item);
            (self.graph.get_actor_number(id.actor), id.sequence)
        });
    }

    pub fn check_delta(&self, id: DeltaId) -> Result<()> {
        match self.graph.contains(id) {
            true => Ok(()),
            false => Err(GraphError::UnknownDelta(id).into()),
        }
    }

    /// Checks that `id` can be a cause: a message, or a redaction or git record without a cause.
    pub fn check_message(&self, id: DeltaId) -> Result<()> {
        match self.graph.contains(id) && self.get_cause(id) == id {
            true => Ok(()),
            false => Err(Error::MessageNotFound(id)),
        }
    }

    /// Returns the message that caused the ingested delta `id`, or `id` if that is a message.
    pub fn get_cause(&self, id: DeltaId) -> DeltaId {
        match self.runs.get_entry(id) {
            RunEntry::Message(message) => message,
            RunEntry::Record(record) => record.message,
        }
    }

    /// Returns how [`Self::get_cause`] was established.
    pub fn get_certainty(&self, id: DeltaId) -> Certainty {
        let record = self.runs.find_record(id);
        record.map_or(Certainty::Exact, |record| record.certainty)
    }

    /// Returns whether the tool call that caused `id` has completed, if it had not when `id` was recorded.
    ///
    /// Such an edit also lists the call as its only candidate. The call's message is extended, by its input,
    /// when it completes.
    fn find_call_completion(&self, id: DeltaId) -> Option<bool> {
        let (attribution, cause) = (self.get_attribution(id)?, self.get_cause(id));
        (*attribution.candidates == [cause])
            .then(|| (self.list_message_ranges(cause, None)).any(|range| range != (cause, 1)))
    }

    /// Returns whether the cause of `id` is a tool call that has not completed, and so may never have run.
    pub fn has_incomplete_cause(&self, id: DeltaId) -> bool {
        self.find_call_completion(id) == Some(false)
    }

    /// As [`Self::get_certainty`], as readers show it. It changes when a call completes.
    pub fn get_link_certainty(&self, id: DeltaId) -> Certainty {
        match self.find_call_completion(id) {
            Some(true) => Certainty::Inferred,
            Some(false) => Certainty::Unknown,
            None => self.get_certainty(id),
        }
    }

    /// Returns the record of `id` if that has no attribution, so that it alone gives the cause and its certainty.
    pub fn find_unattributed_record(&self, id: DeltaId) -> Option<&RunRecord> {
        (self.runs.find_record(id))
            .filter(|record| !self.attributions.contains_key(&record.get_id()))
    }

    pub fn get_attribution(&self, id: DeltaId) -> Option<&Arc<Attribution>> {
        self.attributions.get(&self.runs.find_record(id)?.get_id())
    }

    /// Returns the number of deltas of `actor` in `scope`.
    pub fn get_scoped_count(&self, actor: cdg_graph::ActorId, scope: Scope) -> u32 {
        match scope {
            Some(clock) => self.graph.get_included_count(clock, actor),
            None => self.graph.get_actor_length(actor),
        }
    }

    /// Lists the first ID and the count of the deltas in `scope` that hold text of `message`. The
    /// range that starts with `message` is the first.
    pub fn list_message_ranges(
        &self,
        message: DeltaId,
        scope: Scope,
    ) -> impl Iterator<Item = (DeltaId, u32)> {
        let first = (
            message,
            self.runs.find_next_start(message).unwrap_or(u32::MAX),
        );
        let later = self.later_chunks.get(&message).into_iter().flatten();
        let later = later.map(|&run| (self.runs[run].get_id(), self.runs[run].get_end_sequence()));
        std::iter::once(first)
            .chain(later)
            .filter_map(move |(id, end)| {
                let end = end.min(self.get_scoped_count(id.actor, scope));
                (id.sequence < end).then(|| (id, end - id.sequence))
            })
    }

    /// Lists the files in which `message` caused splices. A file may repeat.
    pub fn list_edited_files(&self, message: DeltaId) -> impl Iterator<Item = FileId> {
        (self.runs.list_dependent_records(&[message], false))
            .filter(move |run| run.message == message && run.kind == RunKind::Splices)
            .filter_map(|run| Some(self.files[run.file?].id))
    }

    /// Returns the last delta of `run` that the version `clock` contains.
    pub fn get_last_included_id(&self, run: &RunRecord, clock: Clock) -> Option<DeltaId> {
        run.get_last_included_id(self.graph.get_included_count(clock, run.actor))
    }

    /// Lists the last included delta of each run that edits, creates, renames or rewrites `file`.
    pub fn list_file_changes<'a>(
        &'a self,
        file: &'a FileRecord,
        clock: Clock,
    ) -> impl Iterator<Item = DeltaId> + 'a {
        let runs = file
            .register_runs
            .iter()
            .chain(file.splice_runs.iter())
            .rev();
        runs.filter_map(move |&run| self.get_last_included_id(&self.runs[run], clock))
    }

    /// Returns whether each change of `file` in `clock` is an ancestor of some removal.
    pub fn is_removed(&self, file: &FileRecord, clock: Clock) -> bool {
        let removals = file.removals.list_writes(&self.graph, clock);
        let is_covered = |change| {
            (removals.iter()).any(|(removal, ())| self.graph.is_ancestor(change, *removal))
        };
        !removals.is_empty() && self.list_file_changes(file, clock).all(is_covered)
    }

    /// Returns the files changed by deltas that only `first` contains, and those for `second`.
    pub fn diff_files(&self, first: Clock, second: Clock) -> [FxHashSet<FileNumber>; 2] {
        let mut files = [FxHashSet::default(), FxHashSet::default()];
        self.graph
            .diff_clocks(first, second, |actor, first_count, second_count| {
                let sequences = first_count.min(second_count)..first_count.max(second_count);
                let runs = self.runs.list_actor_runs(actor, sequences);
                files[usize::from(first_count < second_count)]
                    .extend(runs.filter_map(|run| run.file));
            });
        files
    }
}

/// The replica-local number of a file.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub(crate) struct FileNumber(NonZeroU32);
