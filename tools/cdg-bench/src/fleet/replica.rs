//! One replica of the fleet: a checking store and an editor.

use std::collections::VecDeque;

use anyhow::Result;
use cdg_core::MAIN_BRANCH;
use cdg_delta::{FileId, Role, Run, join_runs};
use cdg_graph::{ActorId, Frontier};
use cdg_wire::ThreadName;
use rand::Rng;

use super::repository::Repository;
use super::store::{CheckingStore, UNSCHEDULED};
use crate::workload::{ActorLog, Editor, Profile, Totals};

pub const UPLOAD_DELTA_COUNT: u32 = 12;
/// `mixed` generates this many deltas ahead, so that a message can span several uploads.
const MIXED_BATCH_DELTA_COUNT: u32 = 8 * UPLOAD_DELTA_COUNT;
/// More than a batch below the editor's own limit, so that every upload has one actor.
const MIXED_ACTOR_DELTA_COUNT: u32 = 1_500;

pub struct FleetReplica<'a> {
    pub thread: ThreadName,
    pub store: CheckingStore<'a>,
    pub totals: Totals,
    pub editor: Editor<'a>,
    log: ActorLog,
    /// Generated and not saved yet.
    pending_runs: VecDeque<Run>,
    /// Each replica edits its own file, so its offsets are valid without merging.
    file: FileId,
    file_length: u32,
    /// Scheduled times differ, because they are all that separates the uploads in a joined run.
    last_scheduled_us: u64,
}

impl<'a> FleetReplica<'a> {
    /// Returns an empty replica, whose machine holds the base tree of `repository`.
    pub fn new(
        thread: ThreadName,
        mut editor: Editor<'a>,
        repository: Option<&'a Repository<'a>>,
    ) -> Self {
        let actor = ActorId(editor.random.random());
        let mut log = ActorLog::new(actor, Frontier::default(), MAIN_BRANCH);
        log.add_message(Role::User, "Start a new module");
        let file = log.create_file(&format!("src/{actor}.rs"), "");
        Self {
            thread,
            store: CheckingStore::new(repository.map(|repository| &repository.base_blobs)),
            totals: Totals::default(),
            editor,
            log,
            pending_runs: VecDeque::new(),
            file,
            file_length: 0,
            last_scheduled_us: UNSCHEDULED,
        }
    }

    /// Saves a prompt and an empty file. It or [`Self::save_import`] precedes the first upload.
    pub fn save_first_file(&mut self) -> Result<()> {
        let runs = self.take_saves();
        Ok(self.store.save_upload(runs, UNSCHEDULED)?)
    }

    pub fn save_import(&mut self, repository: &Repository<'_>, commit: &str) -> Result<()> {
        let (operation, blobs) = repository.create_import(commit);
        for (id, content) in blobs {
            self.store.add_blob(id, content);
        }
        self.log.add_operation(operation, "");
        self.save_first_file()
    }

    /// Saves the next deltas. Without `scheduled_us`, no replica records their latency.
    pub fn save_upload(&mut self, scheduled_us: Option<u64>) -> Result<()> {
        if self.pending_runs.is_empty() {
            self.generate_deltas();
            self.pending_runs = join_runs(self.take_saves()).into();
        }
        let (mut runs, mut remaining_count) = (Vec::new(), UPLOAD_DELTA_COUNT);
        while remaining_count > 0 {
            let mut run = self
                .pending_runs
                .pop_front()
                .expect("a batch holds whole uploads");
            let (start, end) = (run.header.id.sequence, run.header.get_end_sequence());
            if end - start > remaining_count {
                self.pending_runs
                    .push_front(run.slice(start + remaining_count..end));
                run = run.slice(start..start + remaining_count);
            }
            remaining_count -= run.header.get_delta_count();
            runs.push(run);
        }
        runs[0].header.parents = self.store.frontier.iter().copied().collect();
        let scheduled_us = scheduled_us.map_or(UNSCHEDULED, |scheduled_us| {
            self.last_scheduled_us = scheduled_us.max(self.last_scheduled_us + 1);
            self.last_scheduled_us
        });
        Ok(self.store.save_upload(runs, scheduled_us)?)
    }

    fn generate_deltas(&mut self) {
        let (editor, log, length) = (&mut self.editor, &mut self.log, &mut self.file_length);
        match editor.profile {
            Profile::Mixed => {
                log.rotate_actor(MIXED_ACTOR_DELTA_COUNT, &mut editor.random);
                let end_count = log.get_delta_count() + MIXED_BATCH_DELTA_COUNT;
                while log.get_delta_count() < end_count {
                    editor.add_burst(log, self.file, length, end_count - log.get_delta_count());
                }
            }
            Profile::Agent => editor.add_agent_turn(log, self.file, length, UPLOAD_DELTA_COUNT),
            _ => editor.add_edits(log, self.file, length, UPLOAD_DELTA_COUNT),
        }
    }

    fn take_saves(&mut self) -> Vec<Run> {
        let mut saves = self.log.take_runs();
        self.totals.add_runs(&saves);
        saves
            .iter_mut()
            .for_each(|run| run.header.time_ms = UNSCHEDULED);
        saves
    }
}
