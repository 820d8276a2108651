//! Detects saved commits that the database has lost to a damaged write-ahead log.
//!
//! ```text
//! saved = commit number | run count | the complements of both        (little-endian u64 each)
//! ```
//!
//! The file is written after the fsync of that commit and those runs, and is never synced itself.
//! So after a crash it can be stale or unreadable, but never too high.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use super::commit_number::CommitNumber;
use super::error::{IoContext, Result, StoreError};

/// Lower bounds on what is durable.
pub(super) struct SavedBounds {
    pub commit: CommitNumber,
    pub position: u64,
}

pub(super) struct Watermark {
    file: File,
    path: PathBuf,
    /// The end position of the latest save or download of this process, or 0.
    stored_position: AtomicU64,
}

impl Watermark {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join("saved");
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&path);
        Ok(Self {
            file: file.add_context("open", &path)?,
            path,
            stored_position: AtomicU64::new(0),
        })
    }

    pub fn report_loss(&self) -> StoreError {
        let path = self.path.display();
        let reason = format!(
            "it lacks saved commits; \
             delete {path} to accept the loss, then sync to recover acknowledged deltas"
        );
        StoreError::new_corrupt("database", reason)
    }

    pub fn record_save(&self, end_position: u64) {
        self.stored_position
            .fetch_max(end_position, Ordering::SeqCst);
    }

    /// Runs `flush`, and then raises the watermark to the saves that it covered.
    pub fn advance_after(
        &self,
        flush: impl FnOnce() -> Result<Option<CommitNumber>>,
    ) -> Result<()> {
        let position = self.stored_position.load(Ordering::SeqCst);
        let Some(commit) = flush()? else {
            return Ok(());
        };
        let position = position.max(self.read_bounds().map_or(0, |saved| saved.position));
        let commit = u64::from(commit.0.cast_unsigned());
        let bytes = [commit, position, !commit, !position].map(u64::to_le_bytes);
        if let Err(error) = self.file.write_all_at(bytes.as_flattened(), 0) {
            tracing::debug!(%error, "failed to update the watermark of saved commits");
        }
        Ok(())
    }

    pub fn read_bounds(&self) -> Option<SavedBounds> {
        let mut bytes = [[0; 8]; 4];
        self.file.read_exact_at(bytes.as_flattened_mut(), 0).ok()?;
        let [commit, position, complements @ ..] = bytes.map(u64::from_le_bytes);
        ([!commit, !position] == complements).then_some(SavedBounds {
            commit: CommitNumber(commit as i32),
            position,
        })
    }
}
