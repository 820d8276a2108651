//! The shard host: the sessions, uploads and rewrites of loaded threads.
//!
//! The leader of a shard is the single writer of its threads. It validates an upload against
//! committed and proposed entries, assigns it log offsets and proposes it. Only when the proposal
//! is applied does it acknowledge the upload and report its entry.

mod archiving;
mod backfills;
mod commit;
mod converted_threads;
mod coverage;
mod duplicates;
mod events;
mod joins;
mod lifecycle;
mod migration_queue;
mod negotiation;
mod offers;
mod pieces;
mod reader_version;
mod rewrites;
mod secret_checks;
mod sessions;
mod steps;
mod thread;
mod thread_table;
mod upload_state;
mod uploads;
mod validations;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use cdg_wire::{ShardId, ThreadName};
use rustc_hash::FxHashMap;

use self::events::ThreadJobOutput;
pub(crate) use self::events::{
    CommittedEntry, DownloadRequest, LogChange, OpenedSession, ShardEvent, ShardJobOutput,
};
use self::joins::JoinQueue;
use self::migration_queue::MigrationQueue;
use self::secret_checks::FingerprintSets;
use self::sessions::Session;
pub(crate) use self::sessions::SessionKind;
pub(crate) use self::thread::{ObjectCommit, Thread};
pub(crate) use self::thread_table::ThreadTable;
use self::upload_state::StepEvent;
pub(crate) use self::upload_state::UploadStep;
use self::validations::RemoteValidations;
use crate::archive::{LostObjects, RecallBudget, RefillParts};
use crate::context::Context;
use crate::jobs::JobClass;
use crate::log_reader::LogReader;
use crate::{ConnectionId, ThreadId};

#[derive(Default)]
pub(crate) struct ShardHost {
    pub threads: ThreadTable,
    /// The size of the entries that each user has added since the node started.
    pub uploaded_bytes: FxHashMap<Arc<str>, u64>,
    pub recall_budget: Arc<RecallBudget>,
    sessions: FxHashMap<ConnectionId, Session>,
    /// The proposed deletions of each shard, in order. The applied state does not show them.
    deleted_threads: BTreeMap<ShardId, VecDeque<ThreadName>>,
    /// The flags of [`Self::watch_deletion`], each with its thread.
    deletion_flags: Vec<(ThreadName, Weak<AtomicBool>)>,
    /// For the shards that this node leads.
    lost_objects: BTreeMap<ShardId, LostObjects>,
    refill_parts: Arc<RefillParts>,
    /// The threads with unanswered offers.
    negotiating_threads: BTreeSet<ThreadId>,
    /// The threads that may have unfinished uploads in pieces.
    staging_threads: BTreeSet<ThreadId>,
    /// The threads whose redaction step has failed, each with the time of its next attempt, in that order.
    redaction_retries: VecDeque<(u64, ShardId, ThreadName)>,
    fingerprint_sets: FingerprintSets,
    validations: RemoteValidations,
    join_queue: JoinQueue,
    migrations: MigrationQueue,
    events: VecDeque<ShardEvent>,
    /// The steps that continue once `events` are delivered.
    deferred_steps: VecDeque<(ConnectionId, StepEvent)>,
}

impl ShardHost {
    pub fn poll_event(&mut self, context: &mut Context) -> Option<ShardEvent> {
        while self.events.is_empty() {
            let (connection, event) = self.deferred_steps.pop_front()?;
            self.resume_step(context, connection, event);
        }
        self.events.pop_front()
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.expire_pieces(context);
        self.expire_remote_validations(context);
        self.retry_redactions(context);
        self.start_join(context);
        self.continue_migrations(context);
        for thread in self.negotiating_threads.clone() {
            self.answer_offers(context, thread);
        }
    }

    pub fn handle_job_output(&mut self, context: &mut Context, output: ShardJobOutput) {
        let (id, output) = match output {
            ShardJobOutput::WorkKeys { shard, keys } => {
                return self.load_threads_with_work(context, shard, &keys);
            }
            // The thread was unloaded meanwhile, and its sessions have ended.
            ShardJobOutput::Thread(id, _) if self.threads.get(id).is_none() => return,
            ShardJobOutput::Thread(id, output) => (id, *output),
        };
        match output {
            ThreadJobOutput::Loaded { is_leader, result } => {
                self.finish_load(context, id, is_leader, result)
            }
            ThreadJobOutput::Converted(result) => self.finish_conversion(context, id, result),
            ThreadJobOutput::CursorsChecked {
                connection,
                request,
                is_confirmed,
                has_cursors,
            } => {
                let result = has_cursors.and_then(|has_cursors| {
                    self.answer_open(context, connection, request, has_cursors, is_confirmed)
                });
                self.close_on_refusal(context, connection, result);
            }
            ThreadJobOutput::Step(connection, event) => {
                if let StepEvent::Validated { is_local: true, .. } = event {
                    self.threads[id].validation_count -= 1;
                }
                self.resume_step(context, connection, event)
            }
            ThreadJobOutput::LostEntries(entries) => self.install_lost_entries(id, entries),
            ThreadJobOutput::Rewritten(rewrite) => self.continue_rewrite(context, id, rewrite),
        }
    }

    /// Runs `task` on the log of a loaded thread.
    fn spawn_job(
        &mut self,
        id: ThreadId,
        class: JobClass,
        task: impl FnOnce(&mut LogReader<'_>) -> ThreadJobOutput + Send + 'static,
    ) {
        let task = move |log: &mut LogReader<'_>| ShardJobOutput::Thread(id, task(log).into());
        let job = self.threads[id].create_job(id, class, task);
        self.events.push_back(ShardEvent::RunJob(job));
    }

    fn report_change(&mut self, id: ThreadId, change: LogChange) {
        self.events.push_back(ShardEvent::LogChanged(id, change));
    }
}
