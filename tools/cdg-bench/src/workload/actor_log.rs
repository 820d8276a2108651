//! Builds one actor's runs directly, without the validation and merging that a replica does.

use std::sync::Arc;

use cdg_core::MAIN_BRANCH;
use cdg_delta::{FileId, FileMode, Operation, Role, Run, RunBody, RunHeader, SpliceWriter};
use cdg_graph::{ActorId, DeltaId, Frontier};
use rand::prelude::*;
use rand_distr::{Distribution, LogNormal};

const START_TIME_MS: u64 = 1_750_000_000_000;
const DELTA_INTERVAL_MS: u64 = 137;
const AUTHOR_COUNT: u64 = 16;

pub struct ActorLog {
    next_id: DeltaId,
    version: Frontier,
    branch: Arc<str>,
    author: Arc<str>,
    /// The latest message, which causes the following deltas.
    cause: Option<DeltaId>,
    runs: Vec<Run>,
    /// The deltas of the actors that [`Self::rotate_actor`] replaced.
    earlier_delta_count: u32,
    /// The current time and the source of irregular gaps. Without it, deltas are evenly spaced.
    clock: Option<(u64, SmallRng)>,
}

impl ActorLog {
    /// Starts an actor at `version`. Its first delta must be a message.
    pub fn new(actor: ActorId, version: Frontier, branch: &str) -> Self {
        Self {
            next_id: DeltaId::new(actor, 0),
            version,
            branch: branch.into(),
            author: format!("engineer-{}", actor.0 % AUTHOR_COUNT).into(),
            cause: None,
            runs: Vec::new(),
            earlier_delta_count: 0,
            clock: None,
        }
    }

    /// Starts an actor on a new branch, with a prompt and a fork marker.
    pub fn start_fork(actor: ActorId, version: Frontier) -> Self {
        let mut log = Self::new(actor, version, &format!("fork-{actor}"));
        log.add_message(Role::User, "Work on a subtask");
        log.add_operation(Operation::Fork, "");
        log
    }

    /// Returns a log with this one's branch, author and cause, whose next delta is `next_id`.
    pub fn resume_at(&self, next_id: DeltaId, version: Frontier) -> Self {
        Self {
            next_id,
            version,
            branch: self.branch.clone(),
            author: self.author.clone(),
            cause: self.cause,
            runs: Vec::new(),
            earlier_delta_count: 0,
            clock: None,
        }
    }

    /// Merges this branch into `main`, whose other tips are `main_tips`. An actor stays on one
    /// branch, so the log continues as `actor`.
    pub fn merge_into_main(&mut self, actor: ActorId, main_tips: &[DeltaId]) {
        let source_branch = std::mem::replace(&mut self.branch, MAIN_BRANCH.into());
        self.next_id = DeltaId::new(actor, 0);
        self.merge_branch(&source_branch, main_tips);
    }

    /// Merges `tips` of the branch `source_branch`.
    pub fn merge_branch(&mut self, source_branch: &str, tips: &[DeltaId]) {
        self.version = self.version.iter().chain(tips).copied().collect();
        let source_branch = source_branch.into();
        self.add_operation(Operation::Merge { source_branch }, "");
    }

    /// Continues as a new actor if the current one has at least `max_delta_count` deltas.
    pub fn rotate_actor(&mut self, max_delta_count: u32, random: &mut SmallRng) {
        if self.next_id.sequence >= max_delta_count {
            self.earlier_delta_count += self.next_id.sequence;
            self.next_id = DeltaId::new(ActorId(random.random()), 0);
        }
    }

    /// Gives each later save a log-normal gap: a median of 160 ms before a splice, 30 ms before a
    /// streamed line, and 3 s before anything else.
    pub fn use_irregular_times(&mut self) {
        let seed = self.next_id.actor.0;
        self.clock
            .get_or_insert_with(|| (START_TIME_MS, SmallRng::seed_from_u64(seed)));
    }

    pub fn get_branch(&self) -> &str {
        &self.branch
    }

    /// Sets the parents of the next delta.
    pub fn set_version(&mut self, version: Frontier) {
        self.version = version;
    }

    pub fn get_version(&self) -> Frontier {
        self.version.clone()
    }

    pub fn get_delta_count(&self) -> u32 {
        self.earlier_delta_count + self.next_id.sequence
    }

    pub fn take_runs(&mut self) -> Vec<Run> {
        std::mem::take(&mut self.runs)
    }

    /// Adds a message. A user's prompt has no parent; any other follows the previous message.
    pub fn add_message(&mut self, role: Role, text: &str) -> DeltaId {
        let id = self.next_id;
        if role == Role::User || self.cause.is_none() {
            self.cause = Some(id);
        }
        self.add_operation(
            Operation::Message {
                role,
                external_id: None,
            },
            text,
        );
        self.cause = Some(id);
        id
    }

    /// Adds a message with one save for each line of `text`, but stops at `end_count` deltas.
    pub fn stream_message(
        &mut self,
        role: Role,
        parent: Option<DeltaId>,
        external_id: Option<&str>,
        text: &str,
        end_count: u32,
    ) -> DeltaId {
        let message = self.next_id;
        let mut lines = text.split_inclusive('\n');
        self.cause = parent.or(Some(message));
        let external_id = external_id.map(Arc::from);
        self.add_operation(
            Operation::Message { role, external_id },
            lines.next().unwrap_or(""),
        );
        self.cause = Some(message);
        for line in lines.take((end_count - self.get_delta_count()) as usize) {
            self.add_operation(Operation::ExtendMessage { message, count: 1 }, line);
        }
        message
    }

    pub fn create_file(&mut self, path: &str, text: &str) -> FileId {
        let file = FileId::Created(self.next_id);
        self.add_operation(
            Operation::CreateFile {
                path: path.into(),
                mode: FileMode::Regular,
                blob: None,
            },
            "",
        );
        if !text.is_empty() {
            self.add_splice(file, 0, 0, text);
        }
        file
    }

    pub fn add_splice(&mut self, file: FileId, offset: u32, delete_count: u32, text: &str) {
        let mut splices = SpliceWriter::default();
        splices.push(offset, delete_count, text);
        self.add_splices(file, splices);
    }

    /// Adds one run, or nothing when `splices` is empty.
    pub fn add_splices(&mut self, file: FileId, splices: SpliceWriter) {
        let count = splices.get_count();
        if count > 0 {
            self.add_run(Operation::Splices { file, count }, splices.finish());
        }
    }

    pub fn add_operation(&mut self, operation: Operation, text: &str) {
        self.add_run(operation, RunBody::from_text(text));
    }

    fn draw_time(&mut self, operation: &Operation) -> u64 {
        let Some((time_ms, random)) = &mut self.clock else {
            return START_TIME_MS + u64::from(self.next_id.sequence) * DELTA_INTERVAL_MS;
        };
        let median_gap_ms = match operation {
            Operation::Splices { .. } => 160.0,
            Operation::ExtendMessage { .. } => 30.0,
            _ => 3_000.0,
        };
        *time_ms += u64::from(draw_size(median_gap_ms, 1.65 * median_gap_ms, random));
        *time_ms
    }

    fn add_run(&mut self, operation: Operation, body: RunBody) {
        let header = RunHeader {
            id: self.next_id,
            parents: std::mem::take(&mut self.version),
            branch: self.branch.clone(),
            author: self.author.clone(),
            time_ms: operation.round_time(self.draw_time(&operation)),
            cause: self.cause.expect("an actor's first delta is a message"),
            certainty: Default::default(),
            attribution: None,
            operation,
        };
        self.next_id.sequence = header.get_end_sequence();
        self.version = header.get_last_id().into();
        self.runs.push(Run { header, body });
    }
}

/// Draws a positive, log-normal integer.
pub fn draw_size(median: f64, mean: f64, random: &mut SmallRng) -> u32 {
    let distribution = LogNormal::new(median.ln(), (2.0 * (mean / median).ln()).sqrt());
    (distribution
        .expect("`mean` is at least `median`")
        .sample(random)
        .round() as u32)
        .max(1)
}
