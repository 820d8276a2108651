//! Physical erasure of redacted text and blobs.
//!
//! A seal rewrites the targets. The old bytes then remain only where nothing refers to them: in old log
//! files, snapshots, unused data files and the gaps of used ones. Every step can be repeated, so after a
//! crash the next process to open the store starts again.

use super::damaged_blobs::Damage;
use super::disk::ignore_not_found;
use super::error::{IoContext, Result};
use super::state::Edit;
use super::sync_progress::PARTIAL_DOWNLOAD_FILE;
use super::{Batch, Store};

impl Store {
    /// Returns the number of erasures that no redaction delta of this thread accounts for.
    pub(crate) fn get_foreign_erasure_count(&self) -> Result<usize> {
        let count = self.lock_state()?.redactions.foreign_count;
        Ok(count + self.get_shared_erasure_count()?)
    }

    /// Returns a number that increases whenever content is erased, by this thread or another.
    pub fn get_redaction_count(&self) -> Result<usize> {
        let count = self.lock_state()?.redactions.get_count();
        Ok(count + self.get_shared_erasure_count()?)
    }

    fn get_shared_erasure_count(&self) -> Result<usize> {
        (self.shared.blob_store.as_ref()).map_or(Ok(0), Store::get_redaction_count)
    }

    /// Removes the remaining copies of redacted bytes from the store's files, if there are any.
    /// Commits and opens do this by themselves, but only log a failure. A sync fails with it.
    pub fn finish_erasure(&self) -> Result<()> {
        loop {
            let redactions = self.lock_state()?.redactions.clone();
            let count = redactions.get_count() + self.get_shared_erasure_count()?;
            if redactions.erased_count >= count {
                return Ok(());
            }
            if let Err(error) = self.save_erased_digests(&redactions) {
                tracing::debug!(%error, "failed to save the digests of redacted text");
            }
            if let Some(blob_store) = &self.shared.blob_store {
                let targets = redactions.list_blob_targets();
                blob_store.commit(Batch {
                    erased_blobs: targets.blobs,
                    erased_blob_ranges: targets.blob_ranges,
                    ..Batch::default()
                })?;
                blob_store.finish_erasure()?;
            }
            let count = redactions.get_count() + self.get_shared_erasure_count()?;
            self.remove_snapshots()?;
            let path = self.get_directory().join(PARTIAL_DOWNLOAD_FILE);
            ignore_not_found(std::fs::remove_file(&path)).add_context("remove", &path)?;
            if self.try_seal_log(&Damage::default())? {
                self.erase_unused_bytes()?;
                (self.shared.log).commit(|_, _| Ok(Some(vec![Edit::MarkErased(count)])))?;
            }
        }
    }

    fn erase_unused_bytes(&self) -> Result<()> {
        let (log, files) = (&self.shared.log, &self.shared.files);
        let kept_ids = self.remove_unused_files()?;
        let used_ids = log.retry_read(|| {
            let state = self.lock_state()?;
            let used_ids = state.list_data_files();
            let mut extents: Vec<_> = state.list_direct_extents().collect();
            let tables = state.items.tables.clone();
            let redaction_count = state.redactions.get_count();
            drop(state);
            for table in tables {
                extents.extend(table.list_extents(files)?);
            }
            log.flush_all_commits()?;
            let count_redactions = || Ok(log.lock_state()?.redactions.get_count());
            files.erase_gaps(extents, || {
                files.create_writer(redaction_count, count_redactions)
            })?;
            Ok(used_ids)
        })?;
        // Each file is either zeroed or removed, also one that another commit has left unused in between.
        if !kept_ids.is_subset(&used_ids) {
            self.remove_unused_files()?;
            files.sync_directory()?;
        }
        let directory = self.get_directory();
        (self.shared.disk.sync_directory(directory)).add_context("sync", directory)
    }

    pub(super) fn try_finish_erasure(&self) {
        if let Err(error) = self.finish_erasure() {
            tracing::error!(%error, "redacted bytes remain on disk until the store is synced or opened again");
        }
    }
}
