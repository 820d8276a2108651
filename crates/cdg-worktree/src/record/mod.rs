//! The second stage of recording: turns the spool into deltas, and writes other deltas to disk.
//!
//! A change takes as parents the version that the file showed, never the branch's head, so a
//! remote edit that has not reached the disk is concurrent with it and cannot be reverted by it.
//!
//! Each step saves [`RecorderState`] with its deltas, and repeating a step writes nothing, so the
//! process may be killed at any point.

mod attribution;
mod bases;
mod branches;
mod checkout;
mod files;
mod journal;
mod messages;
mod redactions;
mod renames;
pub mod state;

use std::collections::BTreeMap;
use std::fs::File;

use cdg_client::{Replica, Transaction};
use cdg_delta::GitRecord;
use cdg_graph::Frontier;

pub use branches::{
    BranchStatus, Departure, append_import_message, find_first_import, list_git_changes,
};
pub use checkout::{BlockedFile, CheckoutReport};
pub use files::{Cause, FileUpdate, list_suffixed_paths, read_content, write_updates};
pub use journal::BatchFilter;

use crate::capture::Capture;
use crate::capture::database::{Observation, SpoolEntry};
use crate::capture::index_editor::IndexEditor;
use crate::clock::get_time_ms;
use crate::disk::content::FileChange;
use crate::error::Result;
use crate::layout::LockKind;
use attribution::Attribution;
use state::RecorderState;

pub const IMPORT_AUTHOR: &str = "git";
const REDACTED_TEXT_REASON: &str = "it was edited while it held redacted text; \
    move it out of the directory, sync, and repeat the edit";
/// Changes with no known cause share one `system` message for each interval of this length.
const SYSTEM_MESSAGE_INTERVAL_MS: u64 = 15 * 60 * 1000;

/// How long a spool entry may wait for information that would improve its link.
#[derive(Clone, Copy)]
pub struct Timeouts {
    /// For the closing hook of a tool call that was open when a file changed.
    pub open_call_ms: u64,
    /// For a tool call to appear in the transcript, which the agent writes asynchronously.
    pub transcript_ms: u64,
}

impl Timeouts {
    pub const NONE: Self = Self {
        open_call_ms: 0,
        transcript_ms: 0,
    };
    /// Waits only for running tool calls.
    pub const SETTLED: Self = Self {
        transcript_ms: 0,
        ..Self::BACKGROUND
    };
    pub const BACKGROUND: Self = Self {
        open_call_ms: 120_000,
        transcript_ms: 1_000,
    };
}

/// What explains the files of one spool entry.
enum Origin<'a> {
    Git(&'a GitRecord),
    Disk(&'a Attribution),
}

/// Which base version in [`RecorderState`] a group of changes advances.
#[derive(Clone, Copy)]
enum BaseKind {
    Directory,
    Paths,
    /// That of the displaced file with this swap ID.
    Displaced(u64),
}

pub struct Recorder<'a> {
    capture: &'a Capture,
    replica: &'a mut Replica,
    author: &'a str,
    state: RecorderState,
    _lock: File,
}

impl<'a> Recorder<'a> {
    pub fn open(capture: &'a Capture, replica: &'a mut Replica, author: &'a str) -> Result<Self> {
        let layout = capture.get_layout();
        let lock = layout.acquire_lock(LockKind::Record)?;
        let state = RecorderState::load(replica.get_store(), layout)?;
        replica.refresh()?;
        let mut recorder = Self {
            capture,
            replica,
            author,
            state,
            _lock: lock,
        };
        recorder.select_branch()?;
        recorder.adopt_checkout_result()?;
        recorder.recover_checkout()?;
        Ok(recorder)
    }

    pub fn get_state(&self) -> &RecorderState {
        &self.state
    }

    /// Records spool entries in order, up to the first that must wait. Returns the changed paths.
    pub fn drain_spool(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        let database = self.capture.get_database();
        let entries = database.list_entries()?;
        let mut paths = Vec::new();
        let is_last_recorded = |entry: &SpoolEntry| Some(entry.nonce) == self.state.recorded_nonce;
        let mut recorded_count = entries
            .iter()
            .position(is_last_recorded)
            .map_or(0, |index| index + 1);
        while let [entry, later @ ..] = &entries[recorded_count..]
            && self.record_entry(entry, later, timeouts)?
        {
            paths.extend(database.list_changed_paths(entry.sequence)?);
            recorded_count += 1;
        }
        if let Some(last) = entries[..recorded_count].last() {
            self.replica.get_store().flush()?;
            database.remove_entries(last.sequence)?;
        }
        paths.sort_unstable();
        paths.dedup();
        Ok(paths)
    }

    /// Returns `false` if the entry must wait.
    fn record_entry(
        &mut self,
        entry: &SpoolEntry,
        later: &[SpoolEntry],
        timeouts: Timeouts,
    ) -> Result<bool> {
        let age_ms = get_time_ms().abs_diff(entry.time_ms);
        match &entry.observation {
            Observation::Hook(event) => {
                if age_ms < timeouts.transcript_ms && self.is_missing_from_transcript(event)? {
                    return Ok(false);
                }
                self.record_event(entry, event, later)?;
            }
            Observation::Git(change) => self.record_git_change(entry, change)?,
            Observation::Changes { precedes_hook } => {
                let attribution = self.prepare_attribution(entry, *precedes_hook, later)?;
                if age_ms < timeouts.open_call_ms {
                    let paths = self
                        .capture
                        .get_database()
                        .list_changed_paths(entry.sequence)?;
                    if paths.iter().any(|path| attribution.awaits_open_call(path)) {
                        return Ok(false);
                    }
                }
                let changes = self.capture.get_database().read_changes(entry.sequence)?;
                self.select_bases(&changes)?;
                self.record_changes(changes, &Origin::Disk(&attribution), entry.time_ms)?;
                self.update_state(|state| state.recorded_nonce = Some(entry.nonce))?;
            }
        }
        Ok(true)
    }

    fn record_changes(
        &mut self,
        changes: Vec<FileChange>,
        origin: &Origin<'_>,
        time_ms: u64,
    ) -> Result<()> {
        let mut groups: BTreeMap<Option<Frontier>, Vec<FileChange>> = BTreeMap::new();
        for change in changes {
            let path_base = self.state.path_bases.get(&change.path).cloned();
            groups.entry(path_base).or_default().push(change);
        }
        for (path_base, changes) in groups {
            let (kind, base) = match path_base {
                Some(base) => (BaseKind::Paths, self.restrict_to_branch(base)?),
                None => (BaseKind::Directory, self.state.base.clone()),
            };
            self.record_group(kind, base, &changes, origin, time_ms)?;
        }
        Ok(())
    }

    /// Lists how `changes` differ from `base`, apart from those that may hold redacted text.
    fn plan_group(
        &mut self,
        kind: BaseKind,
        base: &Frontier,
        changes: &[FileChange],
    ) -> Result<Vec<FileUpdate>> {
        let document = self.replica.get_document();
        // A file that a checkout has not updated can be older than any redaction.
        let applied_count = match kind {
            BaseKind::Directory => self.state.redaction_count,
            BaseKind::Paths | BaseKind::Displaced(_) => 0,
        };
        let has_new_redactions = document.get_redaction_count() != applied_count;
        let (mut accepted, mut refusals) = (Vec::new(), Vec::new());
        for change in changes {
            if has_new_redactions && redactions::hides_redacted_text(document, base, change)? {
                refusals.push((change.path.clone(), REDACTED_TEXT_REASON));
            } else {
                accepted.push(change.clone());
            }
        }
        self.report_refusals(&refusals)?;
        files::plan_updates(
            self.replica.get_document(),
            base,
            &accepted,
            has_new_redactions,
        )
    }

    /// Records changes to files that all showed `base`.
    fn record_group(
        &mut self,
        kind: BaseKind,
        base: Frontier,
        changes: &[FileChange],
        origin: &Origin<'_>,
        time_ms: u64,
    ) -> Result<()> {
        let mut updates = self.plan_group(kind, &base, changes)?;
        if updates.is_empty() {
            return Ok(());
        }
        let document = self.replica.get_document();
        if let Origin::Disk(attribution) = origin {
            attribution.assign_causes(document, &mut updates)?;
        }
        let suffixed_paths = list_suffixed_paths(document, &base, &updates)?;
        let (layout, author) = (self.capture.get_layout(), self.author);
        let mut state = self.state.clone();
        let (refusals, _) =
            self.replica
                .write_batch_at(Some(&base), time_ms, |transaction, batch| {
                    if updates.iter().any(|update| update.cause.is_none()) {
                        let interval = time_ms / SYSTEM_MESSAGE_INTERVAL_MS;
                        let cause = match origin {
                            Origin::Git(record) => branches::begin_git_change(transaction, record)?,
                            Origin::Disk(_) => append_disk_message(
                                transaction,
                                author,
                                &format!("{}:{interval}", layout.get_id()),
                            )?,
                        };
                        for update in &mut updates {
                            update.cause.get_or_insert_with(|| cause.clone());
                        }
                    }
                    let refusals = write_updates(transaction, &updates, &suffixed_paths)?;
                    let version = transaction.get_version();
                    state.branches.note_change(origin, version);
                    match kind {
                        BaseKind::Displaced(id) => {
                            drop(state.displaced_bases.insert(id, version.clone()))
                        }
                        BaseKind::Paths => state.path_bases.extend(
                            changes
                                .iter()
                                .map(|change| (change.path.clone(), version.clone())),
                        ),
                        BaseKind::Directory => state.base = version.clone(),
                    }
                    state.add_to_batch(layout, batch);
                    Ok::<_, crate::Error>(refusals)
                })?;
        self.state = state;
        self.report_refusals(&refusals)
    }

    /// Removes refused files from the index, so that no checkout takes them for recorded.
    fn report_refusals(&self, refusals: &[(String, impl std::fmt::Display)]) -> Result<()> {
        if refusals.is_empty() {
            return Ok(());
        }
        let _lock = self.capture.get_layout().acquire_lock(LockKind::Scan)?;
        let database = self.capture.get_database();
        database.run_transaction(|| {
            let mut index = IndexEditor::new(database);
            for (path, error) in refusals {
                index.remove_entry(path)?;
                database.add_warning(&format!("{path} is not recorded: {error}"), 1)?;
            }
            index.save()
        })
    }

    /// Saves writes that change no file, at the directory's base, together with the new state.
    pub fn write_at_base<T>(
        &mut self,
        time_ms: u64,
        build: impl FnOnce(&mut Transaction<'_>, &mut RecorderState) -> Result<T>,
    ) -> Result<T> {
        let layout = self.capture.get_layout();
        let mut state = self.state.clone();
        let (value, _) = self.replica.write_batch_at(
            Some(&self.state.base),
            time_ms,
            |transaction, batch| {
                let value = build(transaction, &mut state)?;
                state.base = transaction.get_version().clone();
                state.add_to_batch(layout, batch);
                Ok::<_, crate::Error>(value)
            },
        )?;
        self.state = state;
        Ok(value)
    }

    pub fn update_state(&mut self, update: impl FnOnce(&mut RecorderState)) -> Result<()> {
        update(&mut self.state);
        self.write_at_base(0, |_, _| Ok(()))
    }
}

fn append_disk_message(
    transaction: &mut Transaction<'_>,
    author: &str,
    key: &str,
) -> Result<Cause> {
    let text =
        format!("Changed on disk in the working directory of {author}, by no recorded tool call.");
    let external_id = format!("disk:{key}:{}", crate::digest::compute_digest(author));
    Cause::append_system_message(transaction, author, &text, Some(&external_id))
}
