//! Updates the files on disk to the head of the branch.
//!
//! A file is replaced only while it matches its index entry. Any other file keeps its own base
//! version, so its unrecorded change is later diffed against what the user really edited.
//!
//! Three commits make a checkout safe to interrupt:
//!
//! 1. The store notes the target. From here, a scanned file that equals the target is not an edit.
//! 2. After the files are durable, the capture database saves the index and the result.
//! 3. The store adopts the result.

use std::collections::{BTreeMap, BTreeSet};

use cdg_graph::Frontier;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::state::PendingCheckout;
use super::{Recorder, read_content};
use crate::capture::index_editor::IndexEditor;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::handle::DirectoryHandle;
use crate::disk::index::IndexEntry;
use crate::disk::write::{
    StagedFile, WriteError, remove_file, remove_temporary_files, sync_directory, sync_file_system,
};
use crate::disk::{list_ancestors, split_path};
use crate::error::{IoContext, Result};
use crate::layout::LockKind;

const RESULT_KEY: &str = "checkout";
/// Bounds the file contents in memory.
const MAX_BATCH_BYTES: usize = 256 << 20;
/// For more files than this, one sync of the file system is faster than one for each file.
const MAX_FSYNC_COUNT: usize = 1000;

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
    /// Whether recording the disk and checking out again would update more files.
    #[serde(skip)]
    pub(crate) has_unrecorded_changes: bool,
}

impl CheckoutReport {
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
    redaction_count: usize,
    blocked_files: Vec<BlockedFile>,
}

struct FileWrite<'a> {
    path: &'a str,
    expected: Option<IndexEntry>,
    content: FileContent,
}

impl Recorder<'_> {
    pub fn check_out_head(&mut self) -> Result<CheckoutReport> {
        let mut report = CheckoutReport::default();
        let target = self.replica.get_head()?;
        let mut redaction_count = self.replica.get_document().get_redaction_count();
        let paths = self.list_outdated_paths(&target)?;
        if paths.is_empty() {
            if self.state.base != target {
                self.update_state(|state| state.base = target)?;
            }
            return Ok(report);
        }
        let _lock = self.capture.get_layout().acquire_lock(LockKind::Scan)?;
        let database = self.capture.get_database();
        if !database.list_spooled_paths()?.is_empty() {
            report.has_unrecorded_changes = true;
            return Ok(report);
        }
        if self.state.pending_checkout.is_some() {
            let root = self.capture.open_root()?;
            for directory in BTreeSet::from_iter(paths.iter().map(|path| split_path(path).0)) {
                // A leftover file is harmless: scans skip reserved names.
                remove_temporary_files(&root, directory).ok();
            }
        }
        let checkout = PendingCheckout {
            nonce: rand::random(),
            target,
        };
        self.update_state(|state| state.pending_checkout = Some(checkout.clone()))?;
        self.replica.get_store().flush()?;

        let mut index = IndexEditor::new(database);
        self.write_files(&checkout.target, &paths, &mut index, &mut report)?;

        let blocked_paths = report.blocked_files.iter().map(|file| &file.path);
        if report.has_unrecorded_changes {
            // A modified file may still hold redacted text.
            redaction_count = self.state.redaction_count;
        }
        let result = CheckoutResult {
            checkout,
            path_bases: blocked_paths
                .map(|path| (path.clone(), self.state.get_base(path).clone()))
                .collect(),
            redaction_count,
            blocked_files: report.blocked_files.clone(),
        };
        database.run_transaction(|| {
            database.set_value(RESULT_KEY, &result)?;
            index.save()
        })?;
        self.adopt_checkout_result()?;
        Ok(report)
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
            entries.extend(document.list_files(target)?);
        }
        let paths = entries.iter().map(|entry| entry.path.to_string());
        Ok(paths.chain(self.state.path_bases.keys().cloned()).collect())
    }

    /// Lists the files that the last checkout could not update.
    pub fn list_blocked_files(&self) -> Result<Vec<BlockedFile>> {
        let result: Option<CheckoutResult> = self.capture.get_database().get_value(RESULT_KEY)?;
        Ok(result
            .map(|result| result.blocked_files)
            .unwrap_or_default())
    }

    fn write_files(
        &mut self,
        target: &Frontier,
        paths: &BTreeSet<String>,
        index: &mut IndexEditor<'_>,
        report: &mut CheckoutReport,
    ) -> Result<()> {
        let root_path = self.capture.get_layout().get_root();
        let root = self.capture.open_root()?;
        let document = self.replica.get_document();
        // Removals come first, because a file can replace a directory, and the reverse.
        for path in paths {
            if let (None, Some(expected)) =
                (document.find_file(target, path)?, index.get_entry(path)?)
            {
                match remove_file(&root, path, &expected) {
                    Ok(()) => {
                        index.remove_entry(path)?;
                        report.updated_paths.push(path.clone());
                    }
                    Err(error) => report.block_file(path, &error),
                }
            }
        }
        let is_bulk = paths.len() > MAX_FSYNC_COUNT;
        let mut remaining_paths = paths.iter().peekable();
        while remaining_paths.peek().is_some() {
            let (mut writes, mut byte_count) = (Vec::new(), 0);
            while let Some(path) = remaining_paths.next_if(|_| byte_count < MAX_BATCH_BYTES) {
                let expected = index.get_entry(path)?;
                if let Some(content) = read_content(document, target, path)?
                    && !expected
                        .is_some_and(|entry| entry.has_same_content(&IndexEntry::new(&content)))
                {
                    byte_count += content.bytes.len();
                    writes.push(FileWrite {
                        path,
                        expected,
                        content,
                    });
                }
            }
            let results = write_batch(&root, &writes, is_bulk).add_context("sync", root_path)?;
            for (write, result) in writes.iter().zip(results) {
                match result {
                    Ok(entry) => {
                        index.insert_entry(write.path, entry)?;
                        report.updated_paths.push(write.path.to_owned());
                    }
                    Err(error) => report.block_file(write.path, &error),
                }
            }
        }
        sync_names(&root, &report.updated_paths, is_bulk).add_context("sync", root_path)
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
                state.base = result.checkout.target;
                state.path_bases = result.path_bases;
                state.redaction_count = result.redaction_count;
                state.pending_checkout = None;
            })?;
        }
        Ok(())
    }

    /// Removes from `changes` the files that an interrupted checkout wrote.
    pub(super) fn discard_checked_out_files(
        &mut self,
        changes: &mut Vec<FileChange>,
    ) -> Result<()> {
        let Some(PendingCheckout { target, .. }) = &self.state.pending_checkout else {
            return Ok(());
        };
        let document = self.replica.get_document();
        for change in std::mem::take(changes) {
            let base = self.state.get_base(&change.path);
            if !document.contains_version(base, target)?
                && read_content(document, target, &change.path)? == change.content
            {
                self.state.path_bases.insert(change.path, target.clone());
            } else {
                changes.push(change);
            }
        }
        Ok(())
    }
}

fn write_batch(
    root: &DirectoryHandle,
    writes: &[FileWrite<'_>],
    is_bulk: bool,
) -> std::io::Result<Vec<Result<IndexEntry, WriteError>>> {
    let staged_files: Vec<_> = writes
        .par_iter()
        .map(|write| StagedFile::create(root, write.path, write.expected, &write.content, !is_bulk))
        .collect();
    if is_bulk && !writes.is_empty() {
        sync_file_system(root)?;
    }
    Ok(staged_files
        .into_par_iter()
        .map(|staged| staged?.install())
        .collect())
}

fn sync_names(root: &DirectoryHandle, paths: &[String], is_bulk: bool) -> std::io::Result<()> {
    if is_bulk && !paths.is_empty() {
        return sync_file_system(root);
    }
    let directories: BTreeSet<&str> = paths.iter().flat_map(|path| list_ancestors(path)).collect();
    directories
        .into_iter()
        .try_for_each(|directory| sync_directory(root, directory))
}
