//! Temporary directories for stores, and operations on whole directories.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Result;

/// A directory under `TMPDIR`. It can hold tens of gigabytes, so a separate process removes it
/// when this one drops it or is killed.
pub struct ScratchDirectory {
    path: PathBuf,
    remover: Child,
}

impl ScratchDirectory {
    pub fn new() -> Result<Self> {
        let path = tempfile::TempDir::with_prefix("cdg-bench-")?.keep();
        // The second attempt covers files that exiting workers create during the first.
        let script = r#"read -r line; rm -rf -- "$0" 2>/dev/null || { sleep 2; rm -rf -- "$0"; }"#;
        let mut command = Command::new("sh");
        command.args(["-c", script]).arg(&path).process_group(0);
        let remover = command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .spawn()?;
        Ok(Self { path, remover })
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path.join(name)
    }
}

impl Drop for ScratchDirectory {
    fn drop(&mut self) {
        // `wait` closes the remover's stdin first. The remover prints its own errors.
        let _ = self.remover.wait();
    }
}

pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            paths.extend(list_files(&entry.path())?);
        } else {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

/// Copies and fsyncs every file, so that no writeback overlaps a later measurement.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for path in list_files(source)? {
        let copy = target.join(path.strip_prefix(source)?);
        fs::create_dir_all(copy.parent().expect("the copy is inside `target`"))?;
        fs::copy(path, &copy)?;
        File::open(copy)?.sync_data()?;
    }
    Ok(())
}

/// Sums file lengths. A file that a running process has just deleted counts as empty.
pub fn get_directory_bytes(directory: &Path) -> Result<u64> {
    Ok(list_files(directory)?
        .iter()
        .flat_map(fs::metadata)
        .map(|metadata| metadata.len())
        .sum())
}

/// Evicts the directory's files from the page cache. Returns false where that is unsupported.
pub fn evict_page_cache(directory: &Path) -> Result<bool> {
    for path in list_files(directory)? {
        let file = File::open(path)?;
        file.sync_data()?;
        #[cfg(target_os = "linux")]
        {
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
            // SAFETY: `descriptor` stays open during the call, which takes no pointer.
            let code = unsafe { libc::posix_fadvise(descriptor, 0, 0, libc::POSIX_FADV_DONTNEED) };
            anyhow::ensure!(code == 0, std::io::Error::from_raw_os_error(code));
        }
    }
    Ok(cfg!(target_os = "linux"))
}
