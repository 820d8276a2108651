//! Updates the files on disk to the head of the branch.
//!
//! A file is replaced only while it matches its index entry. Any other file keeps its own base
//! version, so its unrecorded change is later diffed against what the user really edited.
//!
//! These commits make a checkout safe to interrupt:
//!
//! 1. The store notes the target.
//! 2. After a batch of files is staged, and before any is installed, the journal lists them.
//! 3. After the files are durable, the capture database saves the index and the result.
//! 4. The store adopts the result.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_delta::FileMode;
use cdg_graph::Frontier;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::checkout_rules::{ImportRules, is_initially_forced};
use super::journal::{BatchFilter, JournalBatch};
use super::markers::MarkerAction;
use super::state::{PendingCheckout, ShownHold, add_tips};
use super::{Recorder, ReplacedContent, read_content};
use crate::capture::index_editor::IndexEditor;
use crate::clock::get_time_ms;
use crate::disk::content::FileContent;

use crate::disk::durability::MAX_FSYNC_COUNT;
use crate::disk::handle::DirectoryHandle;

use crate::capture::spool::{Observation, SpoolEntry};
use crate::disk::write::{FileWrite, StagedFile, WriteError, sync_directory};
use crate::disk::{list_ancestors, split_path};
use crate::error::{IoContext, Result};
use crate::git::{ATTRIBUTES_FILE_NAME, Conversion, Settings};
use crate::layout::LeaseKind;
use crate::locks::HeldLeases;

const RESULT_KEY: &str = "checkout";
/// Bounds the file contents in memory.
const MAX_BATCH_BYTES: usize = 256 << 20;
/// The files that are read together. Edited ones share chunks, so each group may decode all of those.
const MAX_GROUP_FILE_COUNT: usize = 16_384;
/// Bounds those of them whose content is a blob.
const MAX_GROUP_BLOB_BYTES: usize = 64 << 20;

/// A file that a checkout left as it was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockedFile {
    pub path: String,
    pub reason: String,
}

#[derive(Debug, Default, Serialize)]
pub struct CheckoutReport {
    pub updated_paths: Vec<String>,
    pub blocked_files: Vec<BlockedFile>,
    /// The updated files that have conflicts.
    pub conflicted_paths: Vec<String>,
    #[serde(skip)]
    pub replacements: Vec<ReplacedContent>,
    /// Whether recording the disk and checking out again would update more files.
    #[serde(skip)]
    pub(crate) has_unrecorded_changes: bool,
    /// The version in which `updated_paths` have yet to be checked for conflicts.
    #[serde(skip)]
    pub(crate) unchecked_target: Option<Frontier>,
}

impl CheckoutReport {
    /// Adds the result of a later checkout.
    pub fn append_report(&mut self, mut later: Self) {
        self.conflicted_paths
            .retain(|path| !later.updated_paths.contains(path));
        later.conflicted_paths.append(&mut self.conflicted_paths);
        later.replacements.append(&mut self.replacements);
        later.updated_paths.append(&mut self.updated_paths);
        later.updated_paths.sort_unstable();
        later.updated_paths.dedup();
        *self = later;
    }

    fn block_file(&mut self, path: &str, error: &WriteError) {
        self.has_unrecorded_changes |= matches!(error, WriteError::Modified);
        self.blocked_files.push(BlockedFile {
            path: path.to_owned(),
            reason: error.to_string(),
        });
    }
}

#[derive(Serialize, Deserialize)]
struct CheckoutResult {
    checkout: PendingCheckout,
    path_bases: BTreeMap<String, Frontier>,
    /// `None` if the checkout has changed no hold.
    #[serde(default)]
    holds: Option<Vec<ShownHold>>,
    redaction_count: usize,
    blocked_files: Vec<BlockedFile>,
    /// The overlaid paths at which the disk now has the file of the target.
    #[serde(default)]
    overlaid_paths: BTreeSet<String>,
}

type StagingResult<'path, 'root> = (&'path str, Result<StagedFile<'root>, WriteError>);

/// The effects of a running checkout.
struct CheckoutProgress<'a> {
    checkout: &'a PendingCheckout,
    /// The target with its holds.
    version: &'a Frontier,
    root: &'a DirectoryHandle,
    is_bulk: bool,
    has_creations: bool,
    index: IndexEditor<'a>,
    journal: Vec<JournalBatch>,
    markers: BTreeMap<String, MarkerAction>,
    /// The contents that replace those of the target, because they keep quarantined text.
    quarantined_contents: BTreeMap<String, FileContent>,
    /// The unrecorded files that stay so, even if they equal the thread's files.
    private_paths: BTreeSet<String>,
    import_rules: Option<ImportRules>,
    report: CheckoutReport,
}

impl Recorder<'_> {
    /// `is_requested` says that the user asked for the changes, as by a merge.
    pub fn check_out_head(&mut self, is_requested: bool) -> Result<CheckoutReport> {
        let mut report = self.write_head(is_requested)?;
        if let Some(target) = report.unchecked_target.take() {
            report.conflicted_paths = self.list_conflicted_paths(&target, &report.updated_paths)?;
        }
        self.exchange_tracked_paths()?;
        self.update_hold_notice()?;
        Ok(report)
    }

    /// As [`Self::check_out_head`], without the work that a large download makes slow and that no file
    /// depends on. It lists no conflicts, and indexes no messages unless one can affect a file.
    pub fn check_out_files(&mut self) -> Result<CheckoutReport> {
        let report = self.write_head(false)?;
        if self.capture.get_layout().open_repository().is_some()
            || self.capture.has_forced_or_ignored_entry()?
        {
            self.exchange_tracked_paths()?;
        }
        self.update_hold_notice()?;
        Ok(report)
    }

    fn write_head(&mut self, is_requested: bool) -> Result<CheckoutReport> {
        self.collect_displaced_files(BatchFilter::Expired)?;
        let Some(target) = self.prepare_target()? else {
            return Ok(CheckoutReport::default());
        };
        let mut paths = self.list_outdated_paths(&target)?;
        let document = self.replica.get_document();
        let has_file = |path: &str| Ok(document.find_file(&target, path)?.is_some());
        paths.extend(self.capture.list_missing_submodule_files(has_file)?);
        let markers = self.plan_markers(&target)?;
        paths.extend(markers.keys().cloned());
        let hold_count = self.state.holds.len();
        let holds = self.plan_holds(&target, &mut paths)?;
        if paths.is_empty() {
            if self.state.base != target || self.state.holds.len() != hold_count {
                self.update_state(|state| {
                    state.base = target;
                    state.unverified_paths.clear();
                })?;
            }
            return Ok(CheckoutReport::default());
        }
        let redaction_count = self.replica.get_document().get_redaction_count();
        self.check_out_paths(target, holds, paths, markers, redaction_count, is_requested)
    }

    /// Writes the recorded content of the files that a power loss has emptied, and no remote change.
    pub fn rewrite_emptied_files(&mut self) -> Result<()> {
        let (base, mut paths) = (self.state.base.clone(), BTreeSet::new());
        let document = self.replica.get_document();
        for (path, path_base) in &self.state.path_bases {
            if self.state.emptied_paths.contains(path)
                && read_content(document, path_base, path)? == read_content(document, &base, path)?
            {
                paths.insert(path.clone());
            }
        }
        for path in self.state.branches.list_deferred_paths() {
            paths.remove(path);
        }
        if !paths.is_empty() {
            let redaction_count = self.state.redaction_count;
            let mut holds = self.state.holds.clone();
            holds.retain(|hold| !hold.paths.is_disjoint(&paths));
            self.check_out_paths(base, holds, paths, BTreeMap::new(), redaction_count, false)?;
        }
        self.capture.remove_rewrite_request()
    }

    /// Writes `paths` as they are in `target` with `holds`. Every other file must be equal in the directory's base
    /// and `target`, or have its own base. If no file is blocked, the disk then reflects `redaction_count` redactions.
    fn check_out_paths(
        &mut self,
        target: Frontier,
        holds: Vec<ShownHold>,
        mut paths: BTreeSet<String>,
        markers: BTreeMap<String, MarkerAction>,
        mut redaction_count: usize,
        is_requested: bool,
    ) -> Result<CheckoutReport> {
        let version = add_tips(&target, &holds);
        let quarantined = self.plan_quarantined_writes(&version, &paths)?;
        let (mut report, mut other_bases) =
            (CheckoutReport::default(), self.state.path_bases.clone());
        other_bases.retain(|path, _| !paths.contains(path));
        let mut overlaid_paths = self.skip_overlaid_files(&mut paths, &target)?;
        let _lease = self.capture.get_layout().acquire_lease(LeaseKind::Scan)?;
        let database = self.capture.get_database();
        let Some(paths_in_use) = self.list_paths_in_use(&paths)? else {
            report.has_unrecorded_changes = true;
            return Ok(report);
        };
        for path in &paths_in_use {
            paths.remove(path);
            report.block_file(path, &WriteError::InUse);
        }
        for path in &quarantined.blocked_paths {
            if paths.remove(path) {
                report.block_file(path, &WriteError::Quarantined);
            }
        }
        for path in self.capture.select_unmounted_paths(&paths)? {
            paths.remove(&path);
            report.block_file(&path, &WriteError::ChangedMount);
            redaction_count = self.state.redaction_count;
        }
        for path in self.capture.select_absent_submodule_paths(&paths)? {
            paths.remove(&path);
            report.block_file(&path, &WriteError::AbsentSubmodule);
        }
        report.replacements = self.save_replacements(&target)?;
        let checkout = PendingCheckout {
            nonce: rand::random(),
            target,
            holds,
        };
        self.update_state(|state| state.pending_checkout = Some(checkout.clone()))?;
        self.replica.get_store().flush()?;

        let mut progress = CheckoutProgress {
            private_paths: self.list_private_paths(&version, &paths, is_requested)?,
            import_rules: self.load_import_rules(&checkout.target)?,
            checkout: &checkout,
            version: &version,
            root: &self.capture.open_root()?,
            is_bulk: paths.len() > MAX_FSYNC_COUNT,
            has_creations: false,
            index: IndexEditor::new(database),
            journal: self.load_journal()?,
            markers,
            quarantined_contents: quarantined.contents,
            report,
        };
        self.write_files(&paths, &mut progress)?;
        self.capture
            .retain_written_rules(&mut progress.index, &progress.report.updated_paths)?;
        let CheckoutProgress {
            has_creations,
            index,
            mut journal,
            markers,
            mut report,
            ..
        } = progress;
        let updated_paths = BTreeSet::from_iter(&report.updated_paths);
        for batch in &mut journal {
            if batch.checkout_nonce == checkout.nonce {
                // A creation displaces nothing.
                batch.swaps.retain(|swap| {
                    swap.old_digest.is_some() || !updated_paths.contains(&swap.path)
                });
            }
        }
        if redaction_count != self.state.redaction_count || !self.state.quarantine.is_empty() {
            self.expire_redacted_swaps(&mut journal);
        }

        for file in &report.blocked_files {
            overlaid_paths.remove(&file.path);
        }
        let blocked_paths = report.blocked_files.iter().map(|file| &file.path);
        if report.has_unrecorded_changes || !paths_in_use.is_empty() || !markers.is_empty() {
            // A modified file may still hold redacted text.
            redaction_count = self.state.redaction_count;
        }
        let mut state = self.state.clone();
        for file in &report.blocked_files {
            paths.remove(&file.path);
        }
        state.show_holds(&checkout.holds, |path| paths.contains(path));
        let result = CheckoutResult {
            holds: Some(state.holds),
            checkout: checkout.clone(),
            path_bases: blocked_paths
                .map(|path| (path.clone(), self.state.get_base(path).clone()))
                .chain(other_bases)
                .collect(),
            redaction_count,
            blocked_files: report.blocked_files.clone(),
            overlaid_paths,
        };
        database.run_transaction(|| {
            database.set_value(RESULT_KEY, &result)?;
            self.save_journal(&journal)?;
            if has_creations {
                self.capture.invalidate_rules()?;
            }
            index.save()
        })?;
        let is_first_checkout = self.state.base.is_empty();
        self.adopt_checkout_result()?;
        report.unchecked_target = (!is_first_checkout).then_some(checkout.target);
        self.collect_displaced_files(BatchFilter::Expired)?;
        self.remove_unneeded_digests()?;
        Ok(report)
    }

    /// Lists those of `paths` that have a conflict in `target`, or between it and a hold.
    pub(super) fn list_conflicted_paths(
        &mut self,
        target: &Frontier,
        paths: &[String],
    ) -> Result<Vec<String>> {
        let selected = BTreeSet::from_iter(paths.iter().map(String::as_str));
        let branch = self.replica.get_branch().to_owned();
        let document = self.replica.get_document();
        let version = self.state.add_open_holds(document, &branch, target)?;
        let paths = document.list_conflicted_paths(&version, |path| selected.contains(path))?;
        Ok(paths.iter().map(ToString::to_string).collect())
    }

    /// Lists the files that must keep their base, because of a spooled change. Returns `None` if git may
    /// have changed the directory's branch.
    fn list_paths_in_use(
        &self,
        outdated_paths: &BTreeSet<String>,
    ) -> Result<Option<BTreeSet<String>>> {
        let database = self.capture.get_database();
        let is_git = |entry: &SpoolEntry| matches!(entry.observation, Observation::Git(_));
        if database.list_entries()?.iter().any(is_git) {
            return Ok(None);
        }
        let mut paths = BTreeSet::from_iter(database.list_spooled_paths()?);
        // Both halves of a spooled move must have one base.
        if paths.is_disjoint(outdated_paths) {
            paths.clear();
        }
        for hold in &self.state.holds {
            if !hold.paths.is_disjoint(&paths) {
                paths.extend(hold.paths.iter().cloned());
            }
        }
        Ok((!self.capture.has_unscanned_git_activity()?).then_some(paths))
    }

    /// Lists the paths at which the disk may differ from `target`.
    pub fn list_outdated_paths(&mut self, target: &Frontier) -> Result<BTreeSet<String>> {
        let document = self.replica.get_document();
        let diffs = document.list_changed_files(&self.state.base, target)?;
        let mut entries: Vec<_> = diffs
            .into_iter()
            .flat_map(|diff| [diff.old, diff.new])
            .flatten()
            .collect();
        if document.get_redaction_count() != self.state.redaction_count {
            // A file that is not on this disk, as outside a sparse checkout, holds no redacted text.
            let mut index = IndexEditor::new(self.capture.get_database());
            for entry in document.list_files(&add_tips(target, &self.state.holds))? {
                let path = self.capture.get_layout().get_root().join(&*entry.path);
                if index.get_entry(&entry.path)?.is_some() || path.try_exists().unwrap_or(true) {
                    entries.push(entry);
                }
            }
        }
        let paths = entries.iter().map(|entry| entry.path.to_string());
        let other_paths =
            (self.state.path_bases.keys()).chain(self.state.overlays.list_released_paths());
        Ok(paths.chain(other_paths.cloned()).collect())
    }

    /// Returns whether a checkout has started to write any file of this thread.
    pub(super) fn has_written_files(&self) -> Result<bool> {
        let result: Option<CheckoutResult> = self.capture.get_database().get_value(RESULT_KEY)?;
        Ok(result.is_some() || self.state.pending_checkout.is_some())
    }

    /// Lists the files that the last checkout could not update, and that still await an update.
    pub fn list_blocked_files(&self) -> Result<Vec<BlockedFile>> {
        let result: Option<CheckoutResult> = self.capture.get_database().get_value(RESULT_KEY)?;
        let mut files = result.map_or(Vec::new(), |result| result.blocked_files);
        // A blocked file keeps its own base until it is written, or git discards its update.
        files.retain(|file| self.state.path_bases.contains_key(&file.path));
        Ok(files)
    }

    fn write_files<'path, 'root>(
        &mut self,
        paths: &'path BTreeSet<String>,
        progress: &mut CheckoutProgress<'root>,
    ) -> Result<()> {
        let (root, target) = (progress.root, progress.version);
        let mut moved_permissions = BTreeMap::new();
        for diff in self
            .replica
            .get_document()
            .list_changed_files(&self.state.base, target)?
        {
            if let (Some(old), Some(new)) = (diff.old, diff.new)
                && old.path != new.path
                && old.mode != FileMode::Symlink
                && let Some((_, metadata)) = root.find_file(&old.path)
            {
                moved_permissions.insert(new.path.clone(), metadata.get_permissions());
            }
        }
        // Removals come first, because a file can replace a directory, and the reverse.
        let mut removals = Vec::new();
        for path in paths {
            if let Some(expected) = progress.index.get_entry(path)?
                && self
                    .replica
                    .get_document()
                    .find_file(target, path)?
                    .is_none()
            {
                let staged = match progress.markers.get(path) {
                    Some(MarkerAction::Keep | MarkerAction::Block) => Err(WriteError::Marked),
                    _ => StagedFile::create_removal(root, path, expected),
                };
                removals.push((path.as_str(), staged));
            }
        }
        self.install_batch(removals, progress)?;
        let has_file = |path: &str| {
            Ok(self
                .replica
                .get_document()
                .find_file(target, path)?
                .is_some())
        };
        let settings = self.capture.prepare_submodules(paths, has_file)?;
        // Attributes come before the files whose conversion they select.
        let (attribute_paths, other_paths): (Vec<_>, Vec<_>) = paths
            .iter()
            .partition(|path| split_path(path).1 == ATTRIBUTES_FILE_NAME);
        let mut stage_batch =
            |this: &mut Self,
             paths: &mut &[&'path String],
             progress: &mut CheckoutProgress<'root>| {
                let mut writes = this.read_batch(paths, progress)?;
                for write in &mut writes {
                    write.permissions = moved_permissions.remove(write.path);
                }
                this.stage_writes(writes, &settings, progress)
            };
        for paths in [attribute_paths, other_paths] {
            let (mut new_paths, mut known_paths) = (Vec::new(), Vec::new());
            for &path in &paths {
                match progress.index.get_entry(path)? {
                    None => new_paths.push(path),
                    Some(_) => known_paths.push(path),
                }
            }
            // New files have many writes and short merges, so the disk takes them while the others are merged.
            let groups = match new_paths.len() > MAX_FSYNC_COUNT {
                true => [new_paths, known_paths],
                false => [Vec::new(), paths],
            };
            let [mut early_paths, mut later_paths] = groups.each_ref().map(Vec::as_slice);
            while !early_paths.is_empty() {
                let mut files = stage_batch(self, &mut early_paths, progress)?;
                if early_paths.is_empty() && !later_paths.is_empty() {
                    let (staged, synced) = std::thread::scope(|scope| {
                        let sync = scope.spawn(|| root.sync_file_system());
                        let staged = stage_batch(self, &mut later_paths, progress);
                        (staged, sync.join().expect("the sync does not panic"))
                    });
                    synced.add_context("sync", self.capture.get_layout().get_root())?;
                    files.append(&mut staged?);
                }
                self.install_batch(files, progress)?;
            }
            while !later_paths.is_empty() {
                let files = stage_batch(self, &mut later_paths, progress)?;
                self.install_batch(files, progress)?;
            }
        }
        Ok(())
    }

    /// Consumes the first of `paths`, and returns the content of those that differ from the disk.
    fn read_batch<'a>(
        &mut self,
        paths: &mut &[&'a String],
        progress: &mut CheckoutProgress<'_>,
    ) -> Result<Vec<FileWrite<'a>>> {
        let (document, target) = (self.replica.get_document(), progress.version);
        let (mut writes, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_BATCH_BYTES && !paths.is_empty() {
            for (path, content) in
                read_next_contents(document, target, paths, &mut progress.report)?
            {
                let content = (progress.quarantined_contents.remove(path)).unwrap_or(content);
                let mut write = FileWrite::new(path, progress.index.get_entry(path)?, content);
                if write.expected.is_none() {
                    let entry = document.find_file(target, path)?;
                    let file = entry.as_ref().map(|entry| entry.file);
                    write.entry.is_forced =
                        is_initially_forced(progress.import_rules.as_mut(), document, file, path)?;
                    progress.has_creations = true;
                    if let Some(claimed_path) = entry.and_then(|entry| entry.claimed_path)
                        && let Some(repository) = self.capture.get_layout().open_repository()
                    {
                        repository.copy_filter_attribute(&claimed_path, path)?;
                    }
                }
                let is_current = write
                    .expected
                    .is_some_and(|expected| expected.has_same_content(&write.entry));
                let refusal = match progress.markers.get(path) {
                    Some(MarkerAction::Write(text)) if is_current => {
                        write.content.bytes = text.clone().into();
                        None
                    }
                    Some(MarkerAction::Keep) | None if is_current => continue,
                    Some(MarkerAction::Keep | MarkerAction::Block) => Some(WriteError::Marked),
                    _ => (write.expected.is_some()
                        && document.has_foreign_erasure(target, path)?)
                    .then_some(WriteError::ForeignErasure),
                };
                byte_count += write.content.bytes.len();
                match refusal {
                    Some(error) => progress.report.block_file(path, &error),
                    None => writes.push(write),
                }
            }
        }
        Ok(writes)
    }

    fn stage_writes<'path, 'root>(
        &self,
        mut writes: Vec<FileWrite<'path>>,
        settings: &Settings,
        progress: &mut CheckoutProgress<'root>,
    ) -> Result<Vec<StagingResult<'path, 'root>>> {
        let files = writes
            .iter_mut()
            .map(|write| (write.path, &mut write.content));
        let mut failures = self
            .capture
            .convert_files(settings, Conversion::Smudge, files.collect())?
            .failures;
        let (root, should_sync) = (progress.root, !progress.is_bulk);
        let mut needed_writes = Vec::new();
        for mut write in writes {
            if settings.lacks_symlinks && write.content.mode == FileMode::Symlink {
                write.content.mode = FileMode::Regular;
            }
            if let Some(reason) = failures.remove(write.path) {
                progress
                    .report
                    .block_file(write.path, &WriteError::Conversion(reason));
            } else if write.expected.is_none()
                && !progress.private_paths.contains(write.path)
                && let Some(entry) = write.find_equal_file(root)
            {
                progress.index.insert_entry(write.path, entry)?;
            } else {
                needed_writes.push(write);
            }
        }
        let staged_files = needed_writes
            .par_iter()
            .map(|write| (write.path, StagedFile::create(root, write, should_sync)));
        Ok(staged_files.collect())
    }

    fn install_batch(
        &self,
        staging_results: Vec<StagingResult<'_, '_>>,
        progress: &mut CheckoutProgress<'_>,
    ) -> Result<()> {
        let mut files = Vec::new();
        for (path, result) in staging_results {
            match result {
                Ok(file) => files.push(file),
                Err(error) => progress.report.block_file(path, &error),
            }
        }
        if files.is_empty() {
            return Ok(());
        }
        let root_path = self.capture.get_layout().get_root();
        let sync_batch =
            || sync_names(progress.root, &files, progress.is_bulk).add_context("sync", root_path);
        sync_batch()?;
        let (leases, displaced_files) = (HeldLeases::list(), self.open_displaced_files()?);
        if let Err(error) = leases.check() {
            for file in &files {
                // A leftover file is harmless: scans skip reserved names.
                displaced_files.remove_file(&file.swap).ok();
            }
            return Err(error);
        }
        let path_bases = files.iter().filter_map(|file| {
            let version = self.state.get_shown_version(&file.swap.path);
            (version != self.state.base).then(|| (file.swap.path.clone(), version))
        });
        progress.journal.push(JournalBatch {
            checkout_nonce: progress.checkout.nonce,
            time_ms: get_time_ms(),
            base: self.state.base.clone(),
            path_bases: path_bases.collect(),
            swaps: files.iter().map(|file| file.swap.clone()).collect(),
        });
        self.capture
            .get_database()
            .run_transaction(|| self.save_journal(&progress.journal))?;

        let results: Vec<_> = files.par_iter().map(|file| file.install(&leases)).collect();
        let batch = progress.journal.last_mut().expect("pushed above");
        batch.time_ms = get_time_ms();
        for (file, result) in files.iter().zip(results) {
            let path = &file.swap.path;
            let has_temporary_file = file.swap.old_digest.is_some() || result.is_err();
            if has_temporary_file && !displaced_files.retain_file(&file.swap) {
                // A file that stayed in the working tree would appear in `git status`.
                batch.time_ms = 0;
            }
            if let Err(error) = result {
                progress.report.block_file(path, &error);
                if file.entry.is_some() {
                    // An undone exchange displaces the staged file.
                    batch
                        .path_bases
                        .insert(path.clone(), progress.checkout.get_shown_version(path));
                }
                continue;
            }
            match file.entry {
                Some(entry) => progress.index.insert_entry(path, entry)?,
                None => progress.index.remove_entry(path)?,
            }
            progress.report.updated_paths.push(path.clone());
        }
        sync_batch()
    }

    /// Completes a checkout whose files and index are saved.
    pub(super) fn adopt_checkout_result(&mut self) -> Result<()> {
        if let Some(pending) = &self.state.pending_checkout
            && let Some(result) = self
                .capture
                .get_database()
                .get_value::<CheckoutResult>(RESULT_KEY)?
            && result.checkout == *pending
        {
            self.update_state(|state| {
                if state.base.is_empty() && state.start_version.is_empty() {
                    state.start_version = result.checkout.target.clone();
                }
                state.base = result.checkout.target;
                if let Some(holds) = result.holds {
                    state.holds = holds;
                }
                state.path_bases = result.path_bases;
                state.redaction_count = result.redaction_count;
                state.pending_checkout = None;
                (result.overlaid_paths.iter()).for_each(|path| state.overlays.remove_path(path));
                (state.emptied_paths).retain(|path| state.path_bases.contains_key(path));
                state
                    .unverified_paths
                    .retain(|path| state.path_bases.contains_key(path));
            })?;
        }
        Ok(())
    }
}

/// Consumes a group of `paths`, and reads those of them that are files in `version`. A file whose blob
/// the store lacks is blocked in `report`, so that it delays no other file.
fn read_next_contents<'a>(
    document: &mut Document,
    version: &Frontier,
    paths: &mut &[&'a String],
    report: &mut CheckoutReport,
) -> Result<Vec<(&'a str, FileContent)>> {
    let mut read_stored_content =
        |document: &mut Document, path: &'a str| match read_content(document, version, path) {
            Err(error) if error.is_missing_blob() => {
                report.block_file(path, &WriteError::MissingContent);
                Ok(None)
            }
            result => result.map(|content| Some((path, content?))),
        };
    let (mut contents, mut edited_paths, mut modes) = (Vec::new(), Vec::new(), Vec::new());
    let mut blob_bytes = 0;
    while edited_paths.len() < MAX_GROUP_FILE_COUNT
        && blob_bytes < MAX_GROUP_BLOB_BYTES
        && let Some(&path) = paths.split_off_first()
    {
        match document.find_file(version, path)? {
            Some(entry) if entry.blob.or(entry.imported_blob).is_none() => {
                edited_paths.push(path.as_str());
                modes.push(entry.mode);
            }
            _ => {
                if let Some((path, content)) = read_stored_content(document, path)? {
                    blob_bytes += content.bytes.len();
                    contents.push((path, content));
                }
            }
        }
    }
    let texts = match document.read_files(version, &edited_paths) {
        Err(cdg_core::Error::MissingBlob(_)) => {
            for path in edited_paths {
                contents.extend(read_stored_content(document, path)?);
            }
            return Ok(contents);
        }
        texts => texts?.into_iter().zip(modes),
    };
    contents.extend(
        edited_paths
            .into_iter()
            .zip(texts.map(|(text, mode)| FileContent {
                mode,
                bytes: text.into(),
            })),
    );
    Ok(contents)
}

fn sync_names(
    root: &DirectoryHandle,
    files: &[StagedFile<'_>],
    is_bulk: bool,
) -> std::io::Result<()> {
    if is_bulk {
        return root.sync_file_system();
    }
    let directories: BTreeSet<&str> = files
        .iter()
        .flat_map(|file| list_ancestors(&file.swap.path))
        .collect();
    directories
        .into_iter()
        .try_for_each(|directory| sync_directory(root, directory))
}
