//! A lower bound on the durable commits, which all processes share.
//!
//! ```text
//! watermark = commit number:u64 complement:u64          (little-endian)
//! ```
//!
//! The file is written after the fsync of that commit, and is never synced itself. So it can be stale
//! or unreadable, but never too high. It tells damage to the log from a torn append.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::disk::{Disk, DiskFile, LinkState, OpenMode};
use super::error::StoreError;

pub(super) const WATERMARK_FILE: &str = "watermark";

/// It keeps no descriptor, because the file is replaced when a hard-linked copy shares it.
pub(super) struct Watermark {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl Watermark {
    pub fn open(disk: Arc<dyn Disk>, directory: &Path) -> Self {
        let path = directory.join(WATERMARK_FILE);
        // The first flush makes the name durable. A read-only or full disk may lack the file.
        disk.open(&path, OpenMode::WriteOrCreate).ok();
        Self { disk, path }
    }

    pub fn read_number(&self) -> u64 {
        let read_file = || -> io::Result<u64> {
            let file = self.disk.open(&self.path, OpenMode::Read)?;
            let number = decode_number(&*file);
            // An unlinked file may belong to a copy of the store by now.
            let is_unlinked = file.get_link_state(&self.path)? == LinkState::Unlinked;
            Ok(if is_unlinked { 0 } else { number })
        };
        read_file().unwrap_or(0)
    }

    pub fn raise_number(&self, number: u64) {
        if let Err(error) = self.write_number(number) {
            tracing::debug!(%error, "failed to update the watermark of saved commits");
        }
    }

    fn write_number(&self, number: u64) -> io::Result<()> {
        for _ in 0..2 {
            let file = self.disk.open(&self.path, OpenMode::WriteOrCreate)?;
            match file.get_link_state(&self.path)? {
                LinkState::Exclusive if number <= decode_number(&*file) => break,
                LinkState::Exclusive => {
                    let bytes = [number, !number].map(u64::to_le_bytes);
                    return file.write_at(bytes.as_flattened(), 0);
                }
                LinkState::Shared => self.disk.remove(&self.path)?,
                LinkState::Unlinked => {}
            }
        }
        Ok(())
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

/// Returns 0 if `file` is unreadable or invalid.
fn decode_number(file: &dyn DiskFile) -> u64 {
    let mut bytes = [[0; 8]; 2];
    let is_read = file.read_at(bytes.as_flattened_mut(), 0).is_ok();
    match bytes.map(u64::from_le_bytes) {
        [number, complement] if is_read && number == !complement => number,
        _ => 0,
    }
}
