//! Makes a corrupt data directory open as an empty one, without deleting its data.

use std::sync::Arc;

use crate::disk::Disk;
use crate::error::Result;
use crate::file::{Directory, FileName};

/// Renames every file to `NAME.NONCE.quarantined`.
///
/// The files may be the last copy of most of their data, so they stay until
/// [`Storage::remove_quarantined_files`](crate::Storage::remove_quarantined_files). The manifest is
/// renamed first, so an interrupted call leaves a directory that still opens as corrupt.
pub fn quarantine_files(disk: Arc<dyn Disk>, nonce: u64) -> Result<()> {
    let directory = Directory::new(disk);
    for name in directory.list_files()? {
        if !matches!(name, FileName::Quarantined(_)) {
            let new_name = FileName::Quarantined(format!("{name}.{nonce:016x}"));
            directory.rename_file(&name, &new_name)?;
        }
        if name == FileName::Manifest {
            directory.sync_names()?;
        }
    }
    directory.sync_names()
}
