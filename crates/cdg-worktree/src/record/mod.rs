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
mod cause;
mod checkout;
mod checkout_rules;
mod commits;
mod copies;
mod discards;
mod duplicates;
mod edited_bases;
mod files;
mod journal;
mod location;
mod markers;
mod migration;
mod origins;
mod outer_checkout;
mod overlaid_causes;
mod overlays;
mod redactions;
mod sessions;
mod shelved_bases;
mod shown_holds;
mod stale_blobs;
mod stale_saves;
pub mod state;
mod unscanned_edits;
mod untracked_files;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;

use cdg_client::{Replica, Transaction};
use cdg_delta::{BlobId, GitRecord};
use cdg_graph::Frontier;

pub use crate::git_records::{find_first_import, list_git_changes};
pub use bases::find_start_version;
pub use branches::{BranchStatus, Departure, append_import_message};
pub use cause::Cause;
pub use checkout::{BlockedFile, CheckoutReport};
pub use duplicates::resolve_repetitions;
pub use files::{
    FileUpdate, Hunk, find_claimed_path, list_suffixed_paths, read_content, write_updates,
};
pub use journal::BatchFilter;
pub use overlays::Overlays;
pub use sessions::PendingInputs;
pub use untracked_files::read_untracked_content;

use crate::capture::Capture;
use crate::capture::index_editor::IndexEditor;
use crate::capture::spool::{Observation, SpoolEntry};
use crate::clock::get_time_ms;
use crate::disk::content::FileChange;
use crate::editor::apply_evidence;
use crate::error::Result;
use crate::layout::LockKind;
use crate::origins::OriginSources;
use crate::renames::ProvenMoves;
use attribution::Attribution;
use origins::ChangeGroup;
use state::RecorderState;

/// How long a spool entry may wait for information that would improve its link.
#[derive(Clone, Copy)]
pub struct Timeouts {
    /// For the closing hook of an edit call that names a changed file.
    open_call_ms: u64,
}

impl Timeouts {
    pub const NONE: Self = Self { open_call_ms: 0 };
    pub const SETTLED: Self = Self {
        open_call_ms: 5_000,
    };
}

/// What explains the files of one spool entry.
enum Origin<'a> {
    Git(&'a GitRecord),
    /// With the hash that each file had on disk when it showed its base, where that is known.
    Disk(
        &'a Attribution,
        &'a BTreeMap<String, BlobId>,
        &'a ProvenMoves,
    ),
}

impl Origin<'_> {
    fn get_moves(&self) -> &ProvenMoves {
        match self {
            // Git replaces files, and moves none.
            Self::Git(_) => const { &ProvenMoves::new() },
            Self::Disk(.., moves) => moves,
        }
    }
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
    origin_sources: Option<OriginSources>,
    /// The paths whose older bases are obsolete once the recorded changes are durable.
    saved_paths: BTreeSet<String>,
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
            origin_sources: None,
            saved_paths: BTreeSet::new(),
            _lock: lock,
        };
        recorder.select_branch()?;
        recorder.migrate_older_bases()?;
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
        let last = entries[..recorded_count].last();
        if last.is_some() {
            self.replica.get_store().flush()?;
        }
        self.remove_older_bases(&self.saved_paths)?;
        self.saved_paths.clear();
        let retained_nonces = self.state.sessions.list_retained_nonces();
        database.remove_entries(last.map_or(0, |entry| entry.sequence), &retained_nonces)?;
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
            Observation::Hook(event) => self.record_event(entry, event, later)?,
            Observation::Commits(commits) => self.record_commits(entry, commits)?,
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
                for path in self.select_bases(&changes, &attribution)? {
                    old_blobs.remove(path);
                }
                self.record_untracked_files(&changes, &attribution, entry.time_ms)?;
                let merge_candidates = self.list_merge_candidates(&changes);
                self.record_changes(
                    changes,
                    &Origin::Disk(&attribution, &old_blobs, moves),
                    entry.time_ms,
                )?;
                self.merge_stale_blobs(&merge_candidates)?;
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
            let message = format!(
                "{path} was empty after a restart, as after a power loss, which is not recorded; the next hook or `cdg sync` writes it again"
            );
            self.capture.get_database().add_warning(&message, 1)?;
        }
        Ok(())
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
        // Text may have moved from a later group to an earlier one.
        for (path_base, changes) in groups.iter().skip(1) {
            let base = self.restrict_to_branch(path_base.clone().unwrap_or_default())?;
            let updates = files::plan_updates(
                self.replica.get_document(),
                &base,
                changes,
                origin.get_moves(),
            )?;
            let group = ChangeGroup {
                base: &base,
                time_ms,
                is_checkout: matches!(origin, Origin::Git(_)),
            };
            self.index_removals(&group, &updates)?;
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
        origin: &Origin<'_>,
    ) -> Result<Vec<FileUpdate>> {
        let document = self.replica.get_document();
        let redaction_count = document.get_redaction_count();
        if redaction_count == 0 {
            return files::plan_updates(document, base, changes, origin.get_moves());
        }
        // A file that a checkout has not updated can be older than any redaction.
        let is_base_current =
            matches!(kind, BaseKind::Directory) && redaction_count == self.state.redaction_count;
        let (old_blobs, is_git) = match origin {
            Origin::Disk(_, old_blobs, _) => (*old_blobs, false),
            Origin::Git(_) => (&BTreeMap::new(), true),
        };
        let masked = self.mask_redacted_text(base, is_base_current, changes, old_blobs, is_git)?;
        files::plan_updates(
            self.replica.get_document(),
            base,
            &masked,
            origin.get_moves(),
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
        let mut updates = self.plan_group(kind, &base, changes, origin)?;
        if updates.is_empty() {
            return Ok(());
        }
        let mut write_time_ms = time_ms;
        if let Origin::Disk(attribution, ..) = origin {
            write_time_ms = attribution.write_time_ms.unwrap_or(time_ms);
            let (layout, author) = (self.capture.get_layout(), self.author);
            let assign_causes = |updates: &mut [FileUpdate]| {
                attribution.assign_causes(updates);
                apply_evidence(layout, author, time_ms, updates);
            };
            assign_causes(&mut updates);
            self.assign_overlaid_causes(&mut updates, assign_causes)?;
        } else {
            self.assign_unscanned_causes(&mut updates)?;
        }
        let group = ChangeGroup {
            base: &base,
            time_ms,
            is_checkout: matches!(origin, Origin::Git(_)),
        };
        self.assign_origins(&group, &mut updates)?;
        let suffixed_paths = list_suffixed_paths(self.replica.get_document(), &base, &updates)?;
        let layout = self.capture.get_layout();
        let mut state = self.state.clone();
        let (refusals, version) =
            self.replica
                .write_batch_at(Some(&base), write_time_ms, |transaction, batch| {
                    if let Origin::Git(record) = origin {
                        let cause = branches::begin_git_change(transaction, record)?;
                        updates
                            .iter_mut()
                            .for_each(|update| update.cause = Some(cause.clone()));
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
        self.index_updates(&group, &version, &updates)?;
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
                index.forget_entry(path)?;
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
