//! [`Transaction`]: its life cycle, causes, messages and branch markers. File writes are in `files`.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::limits::{
    MAX_CANDIDATE_COUNT, MAX_PARENT_COUNT, MAX_REDACTED_RANGE_COUNT, MAX_REFERENCE_COUNT,
    check_limit,
};
use cdg_delta::{
    Attribution, BlobId, Certainty, FileId, GitRecord, Operation, Origin, Role, Run, RunBody,
    RunHeader,
};
use cdg_graph::{ActorId, Clock, DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::query::MergeCheck;
use crate::{Document, Error, Redaction, Result, Source, Writer};

/// The result of a transaction. The caller saves the blobs and runs, and then ingests the runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub runs: Vec<Run>,
    pub blobs: Vec<(BlobId, Bytes)>,
    /// The last delta written other than a redaction, or the parents if there is none.
    pub version: Frontier,
}

/// The message behind a write, and the evidence for it.
#[derive(Clone, Default)]
pub(super) struct Cause {
    /// `None` stands for a `system` message that names the author.
    message: Option<DeltaId>,
    certainty: Certainty,
    attribution: Attribution,
}

impl Cause {
    fn new(message: DeltaId, certainty: Certainty) -> Self {
        Self {
            message: Some(message),
            certainty,
            attribution: Attribution::default(),
        }
    }
}

/// A chain of writes, each of which sees the earlier ones.
///
/// A refused write adds nothing. The document's deltas change only when the caller ingests the runs
/// of the [`Commit`], so a transaction that is dropped or cannot be saved has no effect.
pub struct Transaction<'a, S> {
    pub(super) document: &'a mut Document<S>,
    writer: &'a mut Writer,
    /// The ingested deltas that the writes descend from.
    pub(super) clock: Clock,
    pub(super) commit: Commit,
    /// They are not part of the chain of writes.
    redactions: Vec<Run>,
    time_ms: u64,
    author: Arc<str>,
    /// The cause of the next writes.
    pub(super) cause: Cause,
    default_cause: Option<(DeltaId, Arc<str>)>,
    new_messages: FxHashSet<DeltaId>,
    new_external_ids: FxHashMap<Arc<str>, DeltaId>,
    pub(super) tree_status: TreeStatus,
    pub(super) pending_texts: FxHashMap<FileId, PendingText>,
    pub(super) merge_check: Option<MergeCheck>,
    /// The actor of the next writes, instead of the writer's.
    merge_actor: Option<ActorId>,
    /// Whether the caller chose the parents, so that its offsets may predate a redaction.
    pub(super) has_explicit_version: bool,
    /// The files for which the caller's offsets are known to count the current placeholders.
    pub(super) trusted_files: FxHashSet<FileId>,
}

impl<S: Source> Document<S> {
    /// Starts writes whose parents are `version`, or the head of the writer's branch. `version` must
    /// be at or before that head.
    pub fn begin_transaction<'a>(
        &'a mut self,
        writer: &'a mut Writer,
        version: Option<&[DeltaId]>,
        time_ms: u64,
    ) -> Result<Transaction<'a, S>> {
        let parents = match version {
            None => self.get_head(writer.get_branch())?,
            Some(version) if self.is_on_branch(writer.get_branch(), version)? => {
                self.index.graph.reduce_frontier(version)
            }
            Some(_) => return Err(Error::VersionOutsideBranch(writer.get_branch().to_string())),
        };
        let mut transaction = Transaction::new(self, writer, parents, time_ms)?;
        transaction.has_explicit_version = version.is_some();
        Ok(transaction)
    }

    /// Starts the writer's branch, which must not exist, with a fork marker at `version`.
    pub fn begin_fork<'a>(
        &'a mut self,
        writer: &'a mut Writer,
        version: &[DeltaId],
        cause: Option<DeltaId>,
        time_ms: u64,
    ) -> Result<Transaction<'a, S>> {
        if writer.get_branch().is_empty() {
            return Err(Error::EmptyBranchName);
        }
        if self.index.branches.contains(writer.get_branch()) {
            return Err(Error::BranchExists(writer.get_branch().to_string()));
        }
        let parents = self.index.graph.reduce_frontier(version);
        let mut transaction = Transaction::new(self, writer, parents.clone(), time_ms)?;
        transaction.set_cause(cause, false)?;
        transaction.add_marker(Operation::Fork, &parents)?;
        Ok(transaction)
    }
}

impl<'a, S: Source> Transaction<'a, S> {
    fn new(
        document: &'a mut Document<S>,
        writer: &'a mut Writer,
        parents: Frontier,
        time_ms: u64,
    ) -> Result<Self> {
        let clock = document.get_clock(&parents)?;
        // Reusing a message from another branch would leave it out of this branch's transcript.
        let default_cause = writer.default_cause.clone().filter(|&(id, _)| {
            document.index.graph.includes(clock, id)
                || matches!(document.is_on_branch(writer.get_branch(), &[id]), Ok(true))
        });
        Ok(Self {
            author: writer.get_author().clone(),
            document,
            writer,
            clock,
            commit: Commit {
                version: parents,
                ..Commit::default()
            },
            redactions: Vec::new(),
            time_ms,
            cause: Cause::default(),
            default_cause,
            new_messages: FxHashSet::default(),
            new_external_ids: FxHashMap::default(),
            tree_status: TreeStatus::Unloaded,
            pending_texts: FxHashMap::default(),
            merge_check: None,
            merge_actor: None,
            has_explicit_version: false,
            trusted_files: FxHashSet::default(),
        })
    }

    /// Sets the cause of the later writes. With `None`, it is a `system` message that names the author.
    pub fn set_cause(&mut self, cause: Option<DeltaId>, is_inferred: bool) -> Result<()> {
        let certainty = if is_inferred && cause.is_some() {
            Certainty::Inferred
        } else {
            Certainty::Exact
        };
        self.set_attributed_cause(cause, certainty, &[])
    }

    /// As [`Self::set_cause`], with the `certainty` of the link and the `candidates` for it.
    pub fn set_attributed_cause(
        &mut self,
        cause: Option<DeltaId>,
        certainty: Certainty,
        candidates: &[DeltaId],
    ) -> Result<()> {
        check_limit("candidate count", candidates.len(), MAX_CANDIDATE_COUNT)
            .map_err(Error::InvalidWrite)?;
        for &message in cause.iter().chain(candidates) {
            self.check_message(message)?;
        }
        let attribution = Attribution {
            candidates: candidates.into(),
            origin: None,
        };
        self.cause = Cause {
            message: cause,
            certainty,
            attribution,
        };
        Ok(())
    }

    /// Sets the author of the later writes.
    pub fn set_author(&mut self, author: &str) {
        self.author = author.into();
    }

    /// Gives the later writes a Unix time of at least `time_ms`.
    pub fn advance_time(&mut self, time_ms: u64) {
        self.time_ms = self.time_ms.max(time_ms);
    }

    /// Returns the message that has `external_id`, in this transaction or on any branch.
    pub fn find_external_message(&mut self, external_id: &str) -> Result<Option<DeltaId>> {
        self.find_scoped_message(external_id, None)
    }

    /// As [`Self::find_external_message`], among the ancestors of the next write. If none is found while
    /// one is in a pending chunk of release 0.2 or 0.3, the error is [`Error::MissingTranscript`].
    pub fn find_external_ancestor(&mut self, external_id: &str) -> Result<Option<DeltaId>> {
        let message = self.find_scoped_message(external_id, Some(self.clock))?;
        if message.is_none()
            && let Some(ids) = &self.document.external_ids
            && let Some(pending) = ids.find_unlisted_message(&self.document.index, Some(self.clock))
        {
            return Err(Error::MissingTranscript(pending));
        }
        Ok(message)
    }

    fn find_scoped_message(
        &mut self,
        external_id: &str,
        scope: Option<Clock>,
    ) -> Result<Option<DeltaId>> {
        match self.new_external_ids.get(external_id) {
            Some(&message) => Ok(Some(message)),
            None => self
                .document
                .find_stored_or_pending_message(external_id, scope),
        }
    }

    /// Adds a message and returns its ID. If a message has `external_id` already, returns that one.
    pub fn append_message(
        &mut self,
        role: Role,
        text: &str,
        parent: Option<DeltaId>,
        external_id: Option<&str>,
    ) -> Result<DeltaId> {
        if let Some(external_id) = external_id
            && let Some(message) = self.find_external_message(external_id)?
        {
            return Ok(message);
        }
        self.create_message(role, text, parent, external_id)
    }

    /// As [`Self::append_message`], but adds the message even if another one has `external_id`.
    pub fn create_message(
        &mut self,
        role: Role,
        text: &str,
        parent: Option<DeltaId>,
        external_id: Option<&str>,
    ) -> Result<DeltaId> {
        parent.map_or(Ok(()), |parent| self.check_message(parent))?;
        let external_id = external_id.map(Arc::<str>::from);
        let run = self.build_run(
            Operation::Message {
                role,
                external_id: external_id.clone(),
            },
            RunBody::from_text(text),
        )?;
        let message = self.push_run(run, parent);
        self.new_messages.insert(message);
        self.new_external_ids
            .extend(external_id.map(|external_id| (external_id, message)));
        Ok(message)
    }

    pub fn extend_message(&mut self, message: DeltaId, text: &str) -> Result<()> {
        self.check_message(message)?;
        self.add_caused_run(
            Operation::ExtendMessage { message, count: 1 },
            RunBody::from_text(text),
            Cause::new(message, Certainty::Exact),
        )?;
        Ok(())
    }

    /// Gives `message` the `parent` that was unknown when it was written.
    pub fn set_message_parent(
        &mut self,
        message: DeltaId,
        parent: DeltaId,
        certainty: Certainty,
    ) -> Result<()> {
        self.check_message(message)?;
        self.check_message(parent)?;
        let operation = Operation::SetMessageParent { message };
        self.add_caused_run(operation, RunBody::default(), Cause::new(parent, certainty))?;
        Ok(())
    }

    /// Records that `model` wrote `message`, whose current parent is `parent`. A long name is cut.
    pub fn set_message_model(
        &mut self,
        message: DeltaId,
        parent: DeltaId,
        model: &str,
    ) -> Result<()> {
        let name = format!("{}{model}", cdg_delta::MODEL_AUTHOR_PREFIX);
        let name = &name[..name.floor_char_boundary(cdg_delta::limits::MAX_NAME_BYTES)];
        let author = std::mem::replace(&mut self.author, name.into());
        let result = self.set_message_parent(message, parent, Certainty::Exact);
        self.author = author;
        result
    }

    /// Records a change that git made, which the message `parent` may have led to. Without a
    /// parent, the returned ID is a cause of its own; with one, it stands for that parent.
    pub fn add_git_record(
        &mut self,
        record: GitRecord,
        parent: Option<DeltaId>,
    ) -> Result<DeltaId> {
        parent.map_or(Ok(()), |parent| self.check_message(parent))?;
        let run = self.build_run(Operation::Git(record.into()), RunBody::default())?;
        let id = self.push_run(run, parent);
        self.new_messages.insert(id);
        Ok(id)
    }

    /// Erases text and blobs from every version on every branch, and returns the redaction deltas.
    /// They have no parents, so they become further tips of `main`.
    pub fn redact(&mut self, redaction: Redaction) -> Result<Frontier> {
        self.redact_with_actors(redaction, |actor| actor)
    }

    /// As [`Self::redact`], but `map_actor` changes the random actor of each delta. It must stay unique.
    pub fn redact_with_actors(
        &mut self,
        redaction: Redaction,
        map_actor: impl Fn(ActorId) -> ActorId,
    ) -> Result<Frontier> {
        let index = &self.document.index;
        for range in &redaction.ranges {
            index.check_delta(range.delta)?;
        }
        let manifest_parts: FxHashSet<_> = index
            .imports
            .iter()
            .flat_map(|import| &import.manifest)
            .collect();
        let mut blobs = redaction
            .blobs
            .iter()
            .chain(redaction.blob_ranges.iter().map(|range| &range.blob));
        if let Some(&blob) = blobs.find(|blob| manifest_parts.contains(blob)) {
            return Err(Error::ManifestRedaction(blob));
        }
        let range_batches = redaction.ranges.chunks(MAX_REDACTED_RANGE_COUNT);
        let blob_batches = redaction.blobs.chunks(MAX_REFERENCE_COUNT);
        let mut runs = Vec::new();
        let blob_range_batches = redaction.blob_ranges.chunks(MAX_REDACTED_RANGE_COUNT);
        for (ranges, blobs, blob_ranges) in range_batches
            .map(|ranges| (ranges, &[][..], &[][..]))
            .chain(blob_batches.map(|blobs| (&[][..], blobs, &[][..])))
            .chain(blob_range_batches.map(|ranges| (&[][..], &[][..], ranges)))
        {
            let actor = map_actor(self.writer.create_redaction_actor());
            let mut run = Run::new_redaction(
                actor,
                self.author.clone(),
                self.time_ms,
                ranges,
                blobs,
                blob_ranges,
            );
            run.header.certainty = self.document.compute_width_code(ranges, blobs, blob_ranges);
            run.validate().map_err(Error::InvalidWrite)?;
            runs.push(run);
        }
        let ids = runs.iter().map(|run| run.header.id).collect();
        self.redactions.extend(runs);
        Ok(ids)
    }

    /// Returns the last delta written so far, or the parents if there is none.
    pub fn get_version(&self) -> &Frontier {
        &self.commit.version
    }

    /// Returns the runs written so far, without redactions.
    pub fn get_runs(&self) -> &[Run] {
        &self.commit.runs
    }

    /// Returns the writes. Their IDs are never issued again, even if the caller fails to save them.
    pub fn finish(mut self) -> Commit {
        if let Some(run) = self.find_last_run(self.writer.get_actor()) {
            self.writer.issued_count = run.header.get_end_sequence();
        }
        if self.default_cause.is_some() {
            self.writer.default_cause = self.default_cause;
        }
        self.commit.runs.append(&mut self.redactions);
        self.commit
    }

    pub fn check_message(&self, message: DeltaId) -> Result<()> {
        if !self.new_messages.contains(&message) {
            self.document.index.check_message(message)?;
        }
        Ok(())
    }

    pub(super) fn add_marker(
        &mut self,
        operation: Operation,
        version: &[DeltaId],
    ) -> Result<DeltaId> {
        self.add_caused_run(
            operation,
            RunBody::default(),
            self.get_marker_cause(version),
        )
    }

    /// A fork or a merge must not add a `system` message, so without a cause it takes the message
    /// behind the last delta of `version`.
    pub(super) fn get_marker_cause(&self, version: &[DeltaId]) -> Cause {
        let index = &self.document.index;
        match version.iter().max_by_key(|&&id| index.get_order_key(id)) {
            Some(&id) if self.cause.message.is_none() => {
                Cause::new(self.get_stored_cause(id), Certainty::Inferred)
            }
            _ => self.cause.clone(),
        }
    }

    fn get_stored_cause(&self, id: DeltaId) -> DeltaId {
        self.document.index.get_cause(id)
    }

    /// Validates and adds a run with the current cause. Returns the ID of its first delta.
    pub(super) fn add_run(&mut self, operation: Operation, body: RunBody) -> Result<DeltaId> {
        self.add_run_with_origin(operation, body, None)
    }

    pub(super) fn add_run_with_origin(
        &mut self,
        operation: Operation,
        body: RunBody,
        origin: Option<Origin>,
    ) -> Result<DeltaId> {
        if let Some(origin) = origin.as_ref().filter(|origin| origin.thread.is_none()) {
            self.check_message(origin.message)?;
            let delta = origin.character.delta;
            if let Err(error) = self.document.index.check_delta(delta)
                && !self
                    .commit
                    .runs
                    .iter()
                    .any(|run| run.header.contains(delta))
            {
                return Err(error);
            }
        }
        let mut cause = self.cause.clone();
        cause.attribution.origin = origin;
        self.add_caused_run(operation, body, cause)
    }

    fn add_caused_run(
        &mut self,
        operation: Operation,
        body: RunBody,
        cause: Cause,
    ) -> Result<DeltaId> {
        // Validation comes first, so that a refused write does not leave a `system` message.
        let mut run = self.build_run(operation, body)?;
        run.header.certainty = cause.certainty;
        if cause.attribution != Attribution::default() {
            run.header.attribution = Some(cause.attribution.into());
            run.validate().map_err(Error::InvalidWrite)?;
        }
        let message = match cause.message {
            Some(message) => message,
            None => self.ensure_default_cause()?,
        };
        Ok(self.push_run(run, Some(message)))
    }

    fn ensure_default_cause(&mut self) -> Result<DeltaId> {
        if let Some((message, author)) = &self.default_cause
            && *author == self.author
        {
            return Ok(*message);
        }
        let text = format!("Changes by {} with no originating message.", self.author);
        let message = self.append_message(Role::System, &text, None, None)?;
        self.default_cause = Some((message, self.author.clone()));
        Ok(message)
    }

    /// Runs `write` with a new actor whose register writes lose against every concurrent one by a user.
    pub(super) fn write_with_merge_actor<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        self.merge_actor = Some(self.writer.create_merge_actor());
        let result = write(self);
        self.merge_actor = None;
        result
    }

    fn find_last_run(&self, actor: ActorId) -> Option<&Run> {
        self.commit
            .runs
            .iter()
            .rfind(|run| run.header.id.actor == actor)
    }

    fn get_next_id(&mut self) -> DeltaId {
        let actor = self.merge_actor.unwrap_or(self.writer.get_actor());
        match self.find_last_run(actor) {
            Some(run) => run.header.get_last_id().advance_by(1),
            None if self.merge_actor.is_some() => DeltaId::new(actor, 0),
            None => (self.writer).prepare_next_id(&self.document.index.graph, self.clock),
        }
    }

    /// Returns a validated run, which [`Self::push_run`] completes.
    fn build_run(&mut self, operation: Operation, body: RunBody) -> Result<Run> {
        let id = self.get_next_id();
        let header = RunHeader {
            id,
            parents: Frontier::default(),
            branch: self.writer.get_branch().clone(),
            author: self.author.clone(),
            time_ms: operation.round_time(self.time_ms),
            cause: id,
            certainty: Default::default(),
            attribution: None,
            operation,
        };
        let run = Run { header, body };
        run.validate().map_err(Error::InvalidWrite)?;
        Ok(run)
    }

    /// Appends `run` to the chain of writes. Without `cause`, it is its own cause.
    fn push_run(&mut self, mut run: Run, cause: Option<DeltaId>) -> DeltaId {
        if self.commit.version.len() > MAX_PARENT_COUNT {
            self.merge_tips(&run.header);
        }
        let id = self.get_next_id();
        run.header.id = id;
        run.header.cause = cause.unwrap_or(id);
        run.header.parents =
            std::mem::replace(&mut self.commit.version, run.header.get_last_id().into());
        self.commit.runs.push(run);
        id
    }

    /// Joins parents that are too many for the first write, `header`, with a chain of merge markers.
    fn merge_tips(&mut self, header: &RunHeader) {
        // The first marker may not descend from the last delta of the current actor.
        self.writer.rotate_actor();
        let tips = std::mem::take(&mut self.commit.version);
        for stage in tips.chunks(MAX_PARENT_COUNT - 1) {
            self.commit.version = self.commit.version.iter().chain(stage).copied().collect();
            let marker = RunHeader {
                certainty: Certainty::Inferred,
                attribution: None,
                operation: Operation::Merge {
                    source_branch: header.branch.clone(),
                },
                ..header.clone()
            };
            self.push_run(marker.into(), Some(self.get_stored_cause(stage[0])));
        }
    }
}

pub(super) enum TreeStatus {
    /// No write has needed the tree yet. Transactions with only messages never load it.
    Unloaded,
    Loaded,
    /// The tree lacks the files of an import in this transaction.
    Outdated,
}

/// The splices of this transaction on one file.
#[derive(Default)]
pub(super) struct PendingText {
    pub(super) bodies: Vec<RunBody>,
    pub(super) scalar_count: u32,
    /// The characters in the merged history and in `bodies`, deleted ones included.
    pub(super) character_count: u32,
}
