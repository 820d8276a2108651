//! The checkout journal. It has two uses:
//!
//! - After an interrupted checkout, it tells which files were replaced, even if they have been
//!   edited since. Their edits are then diffed against the checkout's target.
//! - It tracks each displaced file for a retention period. A write that reaches one, for example
//!   through an `open` call that was in progress during the exchange, is recorded as a concurrent edit.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::{BaseKind, DiskChanges, Origin, Recorder, read_content};
use crate::capture::index_editor::IndexEditor;
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::displaced::{DisplacedFiles, DisplacedState, FileSwap, compute_content_digest};
use crate::disk::split_path;
use crate::disk::write::{create_entry, remove_temporary_files};
use crate::error::{IoContext, Result};
use crate::layout::LeaseKind;
use crate::renames::ProvenMoves;

const JOURNAL_KEY: &str = "checkout_journal";
/// How long a displaced file is kept. On Linux, it is also kept while it is open for writing.
const RETENTION_MS: u64 = 10_000;
/// The same for a file that may be open for writing, because another user owns it.
const OTHER_USER_RETENTION_MS: u64 = 24 * 3600 * 1000;

/// Swaps that were saved together, before the first of them was applied.
#[derive(Serialize, Deserialize)]
pub struct JournalBatch {
    pub checkout_nonce: u64,
    /// When the retention period started. Zero ends it.
    pub time_ms: u64,
    /// The version that the displaced files show, apart from `path_bases`.
    pub base: Frontier,
    pub path_bases: BTreeMap<String, Frontier>,
    pub swaps: Vec<FileSwap>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum BatchFilter {
    All,
    Expired,
}

impl Recorder<'_> {
    pub(super) fn load_journal(&self) -> Result<Vec<JournalBatch>> {
        let journal = self.capture.get_database().get_value(JOURNAL_KEY)?;
        Ok(journal.unwrap_or_default())
    }

    pub(super) fn save_journal(&self, journal: &[JournalBatch]) -> Result<()> {
        let batches = Vec::from_iter(journal.iter().filter(|batch| !batch.swaps.is_empty()));
        self.capture.get_database().set_value(JOURNAL_KEY, &batches)
    }

    pub(super) fn open_displaced_files(&self) -> Result<DisplacedFiles> {
        let path = self.capture.get_layout().get_displaced_directory();
        DisplacedFiles::open(self.capture.open_root()?, &path).add_context("open", &path)
    }

    /// Gives each file that an interrupted checkout replaced that checkout's target as its base.
    pub(super) fn recover_checkout(&mut self) -> Result<()> {
        let has_root = |_: &_| self.capture.get_layout().get_root().exists();
        let Some(checkout) = self.state.pending_checkout.clone().filter(has_root) else {
            return Ok(());
        };
        let _lease = self.capture.get_layout().acquire_lease(LeaseKind::Scan)?;
        let (journal, displaced_files) = (self.load_journal()?, self.open_displaced_files()?);
        let database = self.capture.get_database();
        let mut index = IndexEditor::new(database);
        let mut path_bases = BTreeMap::new();
        let batches = journal
            .iter()
            .filter(|batch| batch.checkout_nonce == checkout.nonce);
        for swap in batches.flat_map(|batch| &batch.swaps) {
            displaced_files
                .recover_swap(swap)
                .add_context("recover", &swap.path)?;
            displaced_files.retain_file(swap);
            if displaced_files.was_applied(swap) {
                path_bases.insert(swap.path.clone(), checkout.target.clone());
            }
        }
        // A path that is in the spool has been scanned since, so its entry is current.
        let spooled_paths: HashSet<_> = database.list_spooled_paths()?.into_iter().collect();
        for path in path_bases
            .keys()
            .filter(|path| !spooled_paths.contains(*path))
        {
            let old_entry = index.get_entry(path)?;
            match read_content(
                self.replica.get_document(),
                &checkout.get_shown_version(path),
                path,
            )? {
                Some(content) => index.insert_entry(path, create_entry(&content, old_entry))?,
                None => index.remove_entry(path)?,
            }
        }
        database.run_transaction(|| index.save())?;

        let swaps = journal.iter().flat_map(|batch| &batch.swaps);
        let journaled_names = swaps.map(FileSwap::format_temporary_name).collect();
        let (root, paths) = (
            self.capture.open_root()?,
            self.list_outdated_paths(&checkout.target)?,
        );
        for directory in BTreeSet::from_iter(paths.iter().map(|path| split_path(path).0)) {
            // A leftover file is harmless: scans skip reserved names.
            remove_temporary_files(&root, directory, &journaled_names).ok();
        }
        self.update_state(|state| {
            (path_bases.keys()).for_each(|path| state.overlays.remove_path(path));
            state.show_holds(&checkout.holds, |path| path_bases.contains_key(path));
            state.path_bases.extend(path_bases);
            state.pending_checkout = None;
        })?;
        Ok(self.replica.get_store().flush()?)
    }

    /// `base` is the version that the file showed when `swap` displaced it.
    fn record_displaced_file(
        &mut self,
        swap: &FileSwap,
        base: &Frontier,
        content: FileContent,
    ) -> Result<()> {
        let base = self
            .state
            .displaced_bases
            .get(&swap.id)
            .unwrap_or(base)
            .clone();
        if read_content(self.replica.get_document(), &base, &swap.path)?.as_ref() == Some(&content)
        {
            return Ok(());
        }
        let change = FileChange {
            path: swap.path.clone(),
            content: Some(content),
        };
        let changes = self.mask_quarantined_text(vec![change], &ProvenMoves::new(), false)?;
        let attribution = self.create_attribution(get_time_ms());
        let origin = Origin::Disk(&DiskChanges::new(&attribution));
        self.record_on_branch(base, &[&swap.path], |recorder, base| {
            let kind = BaseKind::Displaced(swap.id);
            recorder.record_group(kind, base, &changes, &origin, get_time_ms())
        })
        .map(drop)
    }

    /// Ends the retention of each displaced file that differs from its version, and so may hold redacted text.
    pub(super) fn expire_redacted_swaps(&mut self, journal: &mut Vec<JournalBatch>) {
        for batch in std::mem::take(journal) {
            let mut parts = [0, batch.time_ms].map(|time_ms| JournalBatch {
                time_ms,
                base: batch.base.clone(),
                path_bases: batch.path_bases.clone(),
                swaps: Vec::new(),
                ..batch
            });
            for swap in batch.swaps {
                let base = batch.path_bases.get(&swap.path).unwrap_or(&batch.base);
                let content = read_content(self.replica.get_document(), base, &swap.path);
                let is_unaffected = !self.state.displaced_bases.contains_key(&swap.id)
                    && content.is_ok_and(|content| {
                        content.as_ref().map(compute_content_digest) == swap.old_digest
                    });
                parts[usize::from(is_unaffected)].swaps.push(swap);
            }
            journal.extend(parts);
        }
    }

    /// Records the writes that have reached displaced files, and deletes the expired files.
    pub fn collect_displaced_files(&mut self, filter: BatchFilter) -> Result<()> {
        let mut journal = self.load_journal()?;
        let time_ms = get_time_ms();
        let is_expired = |batch: &JournalBatch| time_ms.abs_diff(batch.time_ms) >= RETENTION_MS;
        let is_selected = |batch: &JournalBatch| filter == BatchFilter::All || is_expired(batch);
        if !journal.iter().any(is_selected) {
            return Ok(());
        }
        let displaced_files = self.open_displaced_files()?;
        let mut expired_swaps = Vec::new();
        for batch in journal.iter_mut().filter(|batch| is_selected(batch)) {
            for swap in std::mem::take(&mut batch.swaps) {
                let base = batch.path_bases.get(&swap.path).unwrap_or(&batch.base);
                let is_recorded = match displaced_files.inspect_file(&swap) {
                    DisplacedState::Unmodified => true,
                    DisplacedState::Modified(content)
                        if let Some(content) =
                            self.capture.clean_content(&swap.path, content.clone())? =>
                    {
                        self.record_displaced_file(&swap, base, content)?;
                        true
                    }
                    DisplacedState::Modified(_) | DisplacedState::Unavailable => false,
                };
                if is_recorded
                    && is_expired(batch)
                    && (time_ms.abs_diff(batch.time_ms) >= OTHER_USER_RETENTION_MS
                        || !displaced_files.is_owned_by_other_user(&swap))
                {
                    expired_swaps.push(swap);
                } else {
                    batch.swaps.push(swap);
                }
            }
        }
        self.replica.get_store().flush()?;
        for swap in &expired_swaps {
            displaced_files
                .remove_file(swap)
                .add_context("remove the displaced copy of", &swap.path)?;
        }
        self.save_journal(&journal)?;
        for swap in &expired_swaps {
            if self.state.displaced_bases.contains_key(&swap.id) {
                self.update_state(|state| drop(state.displaced_bases.remove(&swap.id)))?;
            }
        }
        Ok(())
    }
}
