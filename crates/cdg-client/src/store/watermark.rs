//! Detects saved runs that the database has lost.
//!
//! SQLite takes a damaged frame in its write-ahead log for a torn write, and silently drops every
//! later commit. So a separate file holds a lower bound on the number of saved runs: a little-endian
//! u64 and its complement. It is written after the fsync of those runs and never synced itself, so
//! after a crash it can be stale or unreadable, but never too high.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use super::error::{IoContext, Result, StoreError};

pub(super) struct Watermark {
    file: File,
    path: PathBuf,
    /// The end position of the latest save or download that awaits its fsync, or 0.
    pending_position: AtomicU64,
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
            file: file.describe("open", &path)?,
            path,
            pending_position: AtomicU64::new(0),
        })
    }

    /// Fails if the database ends before the watermark. The file is read first, so that a
    /// concurrent save cannot cause a false alarm.
    pub fn check_database(&self, get_end_position: impl FnOnce() -> Result<u64>) -> Result<()> {
        let saved_count = self.read_position().unwrap_or(0);
        let stored_count = get_end_position()?;
        if stored_count < saved_count {
            let path = self.path.display();
            let reason = format!(
                "it holds {stored_count} runs, but {saved_count} were saved; \
                 delete {path} to accept the loss, then sync to recover acknowledged deltas"
            );
            return Err(StoreError::new_corrupt("database", reason));
        }
        Ok(())
    }

    pub fn record_save(&self, end_position: u64) {
        self.pending_position
            .fetch_max(end_position, Ordering::SeqCst);
    }

    /// Runs `flush`, and then raises the watermark to the saves that it covered.
    pub fn advance_after(&self, flush: impl FnOnce() -> Result<()>) -> Result<()> {
        let position = self.pending_position.swap(0, Ordering::SeqCst);
        flush()?;
        let bytes = [position, !position].map(u64::to_le_bytes);
        if position > 0
            && let Err(error) = self.file.write_all_at(bytes.as_flattened(), 0)
        {
            tracing::debug!(%error, "failed to update the watermark of saved runs");
        }
        Ok(())
    }

    pub fn read_position(&self) -> Option<u64> {
        let mut bytes = [[0; 8]; 2];
        self.file.read_exact_at(bytes.as_flattened_mut(), 0).ok()?;
        let [position, complement] = bytes.map(u64::from_le_bytes);
        (position == !complement).then_some(position)
    }
}
