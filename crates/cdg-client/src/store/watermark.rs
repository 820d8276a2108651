//! A lower bound on the durable commits, which all processes share.
//!
//! ```text
//! watermark = commit number:u64 complement:u64          (little-endian)
//! ```
//!
//! The file is written after the fsync of that commit, and is never synced itself. So it can be stale
//! or unreadable, but never too high. It tells damage to the log from a torn append.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::disk::{Disk, DiskFile, OpenMode};
use super::error::StoreError;

pub(super) const WATERMARK_FILE: &str = "watermark";

pub(super) struct Watermark {
    /// It is absent if a read-only or full disk has no such file.
    file: Option<Arc<dyn DiskFile>>,
    path: PathBuf,
}

impl Watermark {
    pub fn open(disk: &dyn Disk, directory: &Path) -> Self {
        let path = directory.join(WATERMARK_FILE);
        let mut modes = [OpenMode::WriteOrCreate, OpenMode::Read].into_iter();
        Self {
            file: modes.find_map(|mode| disk.open(&path, mode).ok()),
            path,
        }
    }

    pub fn read_number(&self) -> u64 {
        let mut bytes = [[0; 8]; 2];
        let is_read = (self.file.as_ref())
            .is_some_and(|file| file.read_at(bytes.as_flattened_mut(), 0).is_ok());
        match bytes.map(u64::from_le_bytes) {
            [number, complement] if is_read && number == !complement => number,
            _ => 0,
        }
    }

    pub fn raise_number(&self, number: u64) {
        let bytes = [number, !number].map(u64::to_le_bytes);
        if number > self.read_number()
            && let Some(file) = &self.file
            && let Err(error) = file.write_at(bytes.as_flattened(), 0)
        {
            tracing::debug!(%error, "failed to update the watermark of saved commits");
        }
    }

    pub fn report_loss(&self) -> StoreError {
        let path = self.path.display();
        let reason = format!(
            "it lacks saved commits; \
             delete {path} to accept the loss, then sync to recover acknowledged deltas"
        );
        StoreError::new_corrupt("log", reason)
    }
}
