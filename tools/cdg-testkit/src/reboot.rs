//! The effect of a reboot on a stopped node.

use std::path::Path;
use std::{fs, io};

use crate::{Error, Result};

/// Removes the restart marker of the stopped node whose directory is `data_directory`.
pub fn remove_restart_marker(data_directory: &Path) -> Result<()> {
    // SAFETY: `geteuid` has no preconditions.
    let directory = format!("/dev/shm/cdg-{}", unsafe { libc::geteuid() });
    let remove_marker = || {
        let data_directory = data_directory.canonicalize()?;
        for entry in fs::read_dir(directory)? {
            let link = entry?.path();
            if fs::read_link(&link).is_ok_and(|target| target == data_directory) {
                fs::remove_file(&link)?;
                fs::remove_file(link.with_extension(""))?;
            }
        }
        Ok(())
    };
    match remove_marker() {
        Err::<(), io::Error>(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(Error::wrap_io("remove a restart marker")),
    }
}
