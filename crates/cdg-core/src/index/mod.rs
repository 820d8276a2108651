//! Everything that run headers say, for all versions at once. It is append-only.

mod branches;
mod files;
mod ingestion;
mod messages;
mod paged_vec;
mod register;
mod runs;

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::{BlobId, FileId, Operation, Role, RunHeader, TextRange};
use cdg_graph::{Clock, DeltaId, Graph, GraphError};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::{SmallVec, smallvec};

use self::branches::Branches;
use self::files::FileTable;
pub(crate) use self::files::{FileNumber, FileRecord};
pub(crate) use self::messages::MessageNumber;
use self::messages::{MessageRecord, MessageTable};
pub(crate) use self::register::Register;
use self::runs::RunTable;
pub(crate) use self::runs::{RunNumber, RunRecord};
use crate::{Error, Result};

/// Causal depth and ID: a total order that extends ancestry and is equal on every replica.
pub(crate) type OrderKey = (u64, DeltaId);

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
    pub ranges: FxHashMap<DeltaId, Vec<TextRange>>,
    pub blobs: FxHashSet<BlobId>,
    /// The redactions that name an earlier splice run of each file.
    pub files: FxHashMap<FileId, BTreeSet<DeltaId>>,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Index {
    pub graph: Graph,
    pub runs: RunTable,
    pub branches: Branches,
    pub files: FileTable,
    pub messages: MessageTable,
    pub imports: Vec<ImportRecord>,
    pub comments: FxHashMap<FileId, Vec<CommentRecord>>,
    /// The fork and merge markers.
    pub markers: Vec<RunNumber>,
    pub redactions: Redactions,
}

impl Index {
    fn add_run(&mut self, position: u64, header: &RunHeader) {
        let (run, deltas) = (
            self.runs.get_next_number(),
            (header.id, header.get_delta_count()),
        );
        self.graph
            .add_run(header.id, header.get_delta_count(), &header.parents)
            .expect("the run was validated");
        self.branches
            .add_deltas(&self.graph, &header.branch, deltas, Some(&header.parents));
        let file = self.files.add_run(&self.graph, header, run);
        let message = self.link_message(header, run);
        self.runs.add_series(deltas, 1, position, message, file);
        match &header.operation {
            Operation::Splices { .. } => {
                let edited_files = &mut self.messages[message].edited_files;
                edited_files.extend(file.filter(|file| edited_files.last() != Some(file)));
            }
            Operation::ExtendMessage { message, .. } => {
                // A chunk for a delta that is not a message is a no-op.
                if let Ok(message) = self.get_message_number(*message) {
                    self.messages[message].text_runs.push(run);
                }
            }
            Operation::Import { commit, manifest } => self.imports.push(ImportRecord {
                id: header.id,
                commit: commit.clone(),
                manifest: manifest.clone(),
            }),
            &Operation::Comment {
                file,
                offset,
                length,
            } => {
                self.comments.entry(file).or_default().push(CommentRecord {
                    run,
                    offset,
                    length,
                });
            }
            Operation::Fork | Operation::Merge { .. } => self.markers.push(run),
            Operation::Redact { ranges, blobs, .. } => self.add_redaction(header.id, ranges, blobs),
            _ => {}
        }
    }

    /// A cause that is not a message stands for its own cause, so every delta traces to a message.
    fn get_cause(&self, header: &RunHeader) -> MessageNumber {
        self.messages
            .find_number(header.cause)
            .unwrap_or_else(|| self.runs[header.cause].message)
    }

    /// Adds the message that `header` creates, or finds its cause.
    fn link_message(&mut self, header: &RunHeader, run: RunNumber) -> MessageNumber {
        let (role, external_id) = match &header.operation {
            Operation::Message { role, external_id } => (*role, external_id.clone()),
            // A redaction is its own cause: an empty message outside the transcript.
            Operation::Redact { .. } => (Role::System, None),
            _ => return self.get_cause(header),
        };
        let record = MessageRecord {
            id: header.id,
            role,
            author: header.author.clone(),
            time_ms: header.time_ms,
            parent: (header.cause != header.id).then(|| self.get_cause(header)),
            external_id,
            is_in_transcript: !header.is_redaction(),
            text_runs: smallvec![run],
            edited_files: SmallVec::new(),
        };
        self.messages.add_message(&self.graph, record)
    }

    fn add_redaction(&mut self, id: DeltaId, ranges: &[TextRange], blobs: &[BlobId]) {
        self.redactions.ids.insert(id);
        self.redactions.blobs.extend(blobs);
        for range in ranges {
            self.redactions
                .ranges
                .entry(range.delta)
                .or_default()
                .push(*range);
            if let Some(file) = self.runs.find_run(range.delta).and_then(|run| run.file) {
                self.redactions
                    .files
                    .entry(self.files[file].id)
                    .or_default()
                    .insert(id);
            }
        }
    }

    pub fn get_order_key(&self, id: DeltaId) -> OrderKey {
        (
            self.graph.get_depth(id).expect("the delta was ingested"),
            id,
        )
    }

    /// Returns the single run that holds `id`.
    pub fn get_run(&self, id: DeltaId) -> Result<RunRecord> {
        Ok(self.runs.find_run(id).ok_or(GraphError::UnknownDelta(id))?)
    }

    pub fn get_message_number(&self, id: DeltaId) -> Result<MessageNumber> {
        self.messages
            .find_number(id)
            .or_else(|| {
                Some(self.runs.find_run(id)?.message)
                    .filter(|&message| self.messages[message].id == id)
            })
            .ok_or(Error::MessageNotFound(id))
    }

    /// Returns the ID that `message` has in the version `clock`.
    pub fn resolve_message(&self, message: MessageNumber, clock: Clock) -> DeltaId {
        self.messages
            .resolve_alias(message, |id| self.graph.includes(clock, id))
    }

    /// Returns the last delta of `run` that the version `clock` contains.
    pub fn get_last_included_id(&self, run: &RunRecord, clock: Clock) -> Option<DeltaId> {
        run.get_last_included_id(self.graph.get_included_count(clock, run.get_id().actor))
    }

    /// Lists the last included delta of each run that edits, creates, renames or rewrites `file`.
    pub fn list_file_changes<'a>(
        &'a self,
        file: &'a FileRecord,
        clock: Clock,
    ) -> impl Iterator<Item = DeltaId> + 'a {
        let runs = file.register_runs.iter().chain(&file.splice_runs).rev();
        runs.filter_map(move |&run| self.get_last_included_id(&self.runs[run], clock))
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
