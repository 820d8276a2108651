//! A directory of the operating system's file system.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{Disk, DiskFile, DiskSpace};

pub struct RealDisk {
    path: PathBuf,
    /// Holds the exclusive lock.
    directory: File,
}

impl RealDisk {
    /// Creates the directory at `path` if necessary, and locks it against other processes.
    pub fn open(path: &Path) -> io::Result<Self> {
        if !path.exists() {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            File::open(path.join(".."))?.sync_all()?;
        }
        let directory = File::open(path)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("{} is locked by another process", path.display()),
            ),
            TryLockError::Error(error) => error,
        })?;
        let path = path.to_owned();
        Ok(Self { path, directory })
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> io::Result<Box<dyn DiskFile>> {
        let options = options.read(true).write(true).mode(0o600);
        Ok(Box::new(options.open(self.path.join(name))?))
    }
}

pub(super) fn list_file_names(path: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(path)? {
        names.extend(entry?.file_name().into_string());
    }
    names.sort_unstable();
    Ok(names)
}

impl Disk for RealDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        list_file_names(&self.path)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_with(name, OpenOptions::new().create(true).truncate(true))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_with(name, &mut OpenOptions::new())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn pause_job(&self, duration: Duration) {
        std::thread::sleep(duration);
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let status = rustix::fs::fstatvfs(&self.directory)?;
        Ok(match status.f_blocks.saturating_mul(status.f_frsize) {
            // Some virtual file systems report no size.
            0 => DiskSpace::UNLIMITED,
            total_bytes => DiskSpace {
                total_bytes,
                available_bytes: status.f_bavail.saturating_mul(status.f_frsize),
            },
        })
    }
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }

    #[cfg(target_os = "linux")]
    fn release_cache(&self, end_offset: u64) {
        if let Some(length) = std::num::NonZeroU64::new(end_offset) {
            // A failure only keeps the pages cached.
            let _ = rustix::fs::fadvise(self, 0, Some(length), rustix::fs::Advice::DontNeed);
        }
    }
}
