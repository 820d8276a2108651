//! The second stage of recording: turns the spool into deltas, and writes other deltas to disk.
//!
//! A change takes as parents the version that the file showed, never the branch's head, so a
//! remote edit that has not reached the disk is concurrent with it and cannot be reverted by it.
//!
//! The disk is recorded as it is. A hunk that the gate holds goes to a held branch, and the disk shows
//! the base with the tips of those branches. No published delta descends from a held one.
//!
//! Each step saves [`RecorderState`] with its deltas, and repeating a step writes nothing, so the
//! process may be killed at any point. Another process takes over from one that is paused.

mod attribution;
mod bases;
mod branches;
mod changes;
mod checkout;
mod checkout_rules;
mod commits;
mod duplicates;
mod files;
mod held_bases;
mod holds;
mod identity;
mod inheritance;
mod journal;
mod lease;
mod location;
mod markers;
mod migration;
mod origins;
mod outer_checkout;
mod overlaid_causes;
mod overlay_state;
mod overlays;
mod provenance;
mod redactions;
mod replaced_versions;
mod replacements;
mod saved_commits;
mod sessions;
pub mod state;
mod stored_links;
mod tracked_paths;
mod unimported_files;
mod unscanned_edits;
mod untracked_files;

use std::collections::BTreeSet;

use cdg_client::{Replica, Transaction};

pub use crate::cause::Cause;
pub use crate::file_update::FileUpdate;
pub use crate::git_records::{find_first_import, list_git_changes};
pub use branches::{BranchStatus, Departure, append_first_import_message, append_import_message};
pub use checkout::{BlockedFile, CheckoutReport};
pub use checkout_rules::format_root_id;
pub use files::{find_claimed_path, list_suffixed_paths, read_content, write_updates};
pub use holds::ACCEPTED_BRANCH_PREFIX;
pub use identity::find_start_version;
pub use journal::BatchFilter;
pub use lease::RecordLease;
pub use overlay_state::Overlays;
pub use provenance::DeltaLists;
pub use replacements::{REPLACEMENT_ACTOR_TAG, ReplacedContent};
pub use saved_commits::is_saved_commit_branch;
pub use tracked_paths::index_tracked_path_messages;
pub use untracked_files::read_untracked_content;

use crate::capture::Capture;
use crate::capture::spool::{Observation, SpoolEntry};
use crate::clock::get_time_ms;
use crate::error::Result;
use crate::git::CommittedFiles;
use crate::origins::OriginSources;
use changes::{BaseKind, DiskChanges, Origin};
use holds::ScanFacts;
use redactions::RestorableTexts;
use state::RecorderState;

/// How long a spool entry may wait for information that would improve its link.
#[derive(Clone, Copy)]
pub struct Timeouts {
    /// For the closing hook of an edit call that names a changed file.
    open_call_ms: u64,
    /// Whether a possible discard waits for the download that the caller is about to make. That may show
    /// a follower, which a hold keeps on the branch, whereas a published discard would make it leave.
    waits_for_download: bool,
}

impl Timeouts {
    pub const NONE: Self = Self {
        open_call_ms: 0,
        waits_for_download: false,
    };
    pub const SETTLED: Self = Self {
        open_call_ms: 5_000,
        ..Self::NONE
    };
    pub const BEFORE_DOWNLOAD: Self = Self {
        waits_for_download: true,
        ..Self::NONE
    };
}

pub struct Recorder<'a> {
    capture: &'a Capture,
    replica: &'a mut Replica,
    author: &'a str,
    state: RecorderState,
    origin_sources: Option<OriginSources>,
    committed_files: CommittedFiles,
    restorable_texts: RestorableTexts,
    /// Whether the current spool entry has led to a new branch.
    has_created_branch: bool,
    _lease: RecordLease,
}

impl<'a> Recorder<'a> {
    pub fn open(capture: &'a Capture, replica: &'a mut Replica, author: &'a str) -> Result<Self> {
        let layout = capture.get_layout();
        let lease = RecordLease::acquire(layout, replica)?;
        let state = RecorderState::load(replica.get_store(), layout)?;
        replica.refresh()?;
        let mut recorder = Self {
            capture,
            replica,
            author,
            state,
            origin_sources: None,
            committed_files: CommittedFiles::default(),
            restorable_texts: RestorableTexts::default(),
            has_created_branch: false,
            _lease: lease,
        };
        recorder.select_branch()?;
        recorder.adopt_checkout_result()?;
        recorder.recover_checkout()?;
        recorder.mask_spooled_events()?;
        Ok(recorder)
    }

    pub fn get_state(&self) -> &RecorderState {
        &self.state
    }

    fn get_source_name(&self) -> &str {
        (self.state.source_name.as_deref()).unwrap_or(self.capture.get_layout().get_id())
    }

    /// Records spool entries in order, up to the first that must wait. Returns the changed paths.
    pub fn drain_spool(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        self.drain_entries(timeouts, |_| true)
    }

    /// As [`Self::drain_spool`], but stops before git's first change, whose text may originate in
    /// the spool of another directory.
    pub fn drain_edits(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        self.drain_entries(timeouts, |entry| {
            !matches!(entry.observation, Observation::Git(_))
        })
    }

    /// Records spool entries in order, up to the first that `should_record` rejects.
    pub fn drain_entries(
        &mut self,
        timeouts: Timeouts,
        should_record: impl Fn(&SpoolEntry) -> bool,
    ) -> Result<Vec<String>> {
        let database = self.capture.get_database();
        let entries = database.list_entries()?;
        let mut paths = Vec::new();
        let is_last_recorded = |entry: &SpoolEntry| Some(entry.nonce) == self.state.recorded_nonce;
        let mut recorded_count = entries
            .iter()
            .position(is_last_recorded)
            .map_or(0, |index| index + 1);
        while let [entry, later @ ..] = &entries[recorded_count..]
            && should_record(entry)
            && self.record_entry(entry, later, timeouts)?
        {
            paths.extend(database.list_changed_paths(entry.sequence)?);
            recorded_count += 1;
        }
        if recorded_count == entries.len() {
            self.settle_sessions()?;
        }
        self.rewrite_foreign_holds()?;
        let last = entries[..recorded_count].last();
        if last.is_some() {
            self.replica.get_store().flush()?;
        }
        let retained_nonces = self.state.sessions.list_retained_nonces();
        database.remove_entries(last.map_or(0, |entry| entry.sequence), &retained_nonces)?;
        self.update_hold_notice()?;
        paths.sort_unstable();
        paths.dedup();
        Ok(paths)
    }

    fn update_hold_notice(&self) -> Result<()> {
        let holds = self.state.holds.iter().filter(|hold| !hold.is_hidden);
        let branches = Vec::from_iter(holds.map(|hold| hold.branch.as_str()));
        self.capture.get_layout().update_hold_notice(&branches)
    }

    /// Returns `false` if the entry must wait.
    fn record_entry(
        &mut self,
        entry: &SpoolEntry,
        later: &[SpoolEntry],
        timeouts: Timeouts,
    ) -> Result<bool> {
        let age_ms = get_time_ms().abs_diff(entry.time_ms);
        self.has_created_branch = false;
        match &entry.observation {
            Observation::Hook(event) => self.record_event(entry, event, later)?,
            Observation::Commits(commits) => self.record_commits(entry, commits)?,
            Observation::SavedCommit(commit) => self.record_saved_commit(entry, commit, later)?,
            Observation::Git(change) => {
                self.note_unscanned_edits(entry, &change.unscanned_edits, later)?;
                self.localize_unscanned_edits(entry)?;
                self.record_git_change(entry, change)?
            }
            Observation::Changes { emptied_paths, .. } if !emptied_paths.is_empty() => {
                self.request_rewrite(emptied_paths)?;
                self.update_state(|state| state.recorded_nonce = Some(entry.nonce))?;
            }
            Observation::Changes {
                precedes_hook,
                old_blobs,
                write_time_ms,
                moves,
                git_baseline,
                is_after_restart,
                reconverted_paths,
                modification_times_ms,
                ..
            } => {
                if age_ms < timeouts.open_call_ms {
                    let paths = self
                        .capture
                        .get_database()
                        .list_changed_paths(entry.sequence)?;
                    if self.has_open_edit(&paths, entry, later) {
                        return Ok(false);
                    }
                }
                let mut attribution = self.prepare_attribution(entry, *precedes_hook, later)?;
                attribution.write_time_ms = *write_time_ms;
                let mut changes = self.capture.get_database().read_changes(entry.sequence)?;
                self.drop_outer_git_removals(&mut changes)?;
                self.apply_overlays(&mut changes, None, entry.time_ms)?;
                let mut old_blobs = old_blobs.clone();
                for path in self.select_bases(&changes, moves)? {
                    old_blobs.remove(path);
                }
                self.record_unimported_files(&changes, &old_blobs, moves, entry.time_ms)?;
                self.record_untracked_files(&changes, &attribution, entry.time_ms)?;
                let paths = changes.iter().map(|change| &change.path);
                let is_proven = |path: &&String| {
                    reconverted_paths.contains(*path) || self.state.quarantine.is_released(path)
                };
                let refilled_paths = paths
                    .clone()
                    .filter(|path| self.state.emptied_paths.contains(*path));
                let refilled_paths = BTreeSet::from_iter(refilled_paths.cloned());
                let facts = ScanFacts {
                    proven_paths: paths.filter(is_proven).cloned().collect(),
                    git_baseline: git_baseline.as_ref(),
                    source_commits: &[],
                    is_after_restart: *is_after_restart
                        || self.is_after_copy(entry.time_ms)
                        || !refilled_paths.is_empty(),
                    held_paths: self.select_copied_changes(modification_times_ms, entry.time_ms),
                };
                let disk = DiskChanges {
                    attribution: &attribution,
                    old_blobs,
                    moves: moves.clone(),
                    facts,
                    defers_discards: timeouts.waits_for_download,
                };
                if !self.record_changes(changes, &Origin::Disk(&disk), entry.time_ms)? {
                    return Ok(false);
                }
                self.state
                    .emptied_paths
                    .retain(|path| !refilled_paths.contains(path));
                let open_calls = &self.state.sessions.open_calls;
                if open_calls
                    .iter()
                    .any(|open| open.deferred_changes.is_some())
                {
                    let paths = (self.capture.get_database()).list_changed_paths(entry.sequence)?;
                    self.state.sessions.remove_deferred_changes(&paths);
                }
                self.update_state(|state| state.recorded_nonce = Some(entry.nonce))?;
            }
        }
        Ok(true)
    }

    /// Makes the next checkout write the files at `emptied_paths`. The caller saves the state.
    fn request_rewrite(&mut self, emptied_paths: &[String]) -> Result<()> {
        for path in emptied_paths {
            let base = self.state.get_base(path).clone();
            self.state.path_bases.insert(path.clone(), base);
            self.state.emptied_paths.insert(path.clone());
            let message = format!(
                "{path} was empty after a restart, as after a power loss, which is not recorded; the next hook or `cdg sync` writes it again"
            );
            self.capture.get_database().add_warning(&message, 1)?;
        }
        Ok(())
    }

    /// Saves writes that change no file, at the directory's base, together with the new state.
    pub fn write_at_base<T>(
        &mut self,
        time_ms: u64,
        build: impl FnOnce(&mut Transaction<'_>, &mut RecorderState) -> Result<T>,
    ) -> Result<T> {
        let layout = self.capture.get_layout();
        let mut state = self.state.clone();
        let recorded = DeltaLists::new(self.replica.get_store(), layout, &state);
        // A save may be recorded on another branch than that of the base.
        let branch = (self.state.branches.current.clone())
            .unwrap_or_else(|| self.replica.get_branch().to_owned());
        let (value, _) = self.replica.use_branch(&branch, |replica| {
            replica.write_batch_at(Some(&self.state.base), time_ms, |transaction, batch| {
                let value = build(transaction, &mut state)?;
                // Without its messages, the list of an actor's deltas would have a range for each edit.
                recorded.add_recorded_writes(transaction, &Default::default(), batch)?;
                state.base = transaction.get_version().clone();
                state.add_to_batch(layout, batch);
                Ok::<_, crate::Error>(value)
            })
        })?;
        self.state = state;
        Ok(value)
    }

    pub fn update_state(&mut self, update: impl FnOnce(&mut RecorderState)) -> Result<()> {
        update(&mut self.state);
        self.write_at_base(0, |_, _| Ok(()))
    }
}
