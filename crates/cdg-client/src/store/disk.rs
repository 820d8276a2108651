//! The file operations of a store, behind a trait so that tests can simulate crashes and failures.
//!
//! The store assumes that an append is not interleaved with another one, that an fsync reports
//! every write error since its descriptor was opened, and that a write does not damage durable bytes
//! of the same sector.

use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OpenMode {
    Read,
    Append,
    Write,
    WriteOrCreate,
    CreateNew,
}

/// How a path relates to an open file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LinkState {
    /// The path is the file's only name.
    Exclusive,
    /// The file has a further name, as after `cp -al`.
    Shared,
    /// The path names another file, or none.
    Unlinked,
}

pub(super) trait Disk: Send + Sync {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>>;
    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>>;
    /// Gives `source` a second name. Fails if `target` exists.
    fn link(&self, source: &Path, target: &Path) -> io::Result<()>;
    fn rename(&self, source: &Path, target: &Path) -> io::Result<()>;
    /// Succeeds if `path` does not exist.
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;
    fn sleep(&self, duration: Duration);
    fn generate_id(&self) -> u64;
    /// Returns whether optional files, which bypass this trait, may be written.
    fn has_cache_space(&self) -> bool {
        true
    }
}

pub(super) trait DiskFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    fn get_link_state(&self, path: &Path) -> io::Result<LinkState>;
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// As [`Self::write_at`], for bytes that are not read soon.
    fn write_uncached(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_at(bytes, offset)
    }
    /// Appends `bytes` with one system call, and returns the offset of their end.
    fn append(&self, bytes: &[u8]) -> io::Result<u64>;
    fn sync(&self) -> io::Result<()>;
    /// Takes an advisory lock until the file is closed. Returns false if it is taken.
    fn try_lock(&self) -> io::Result<bool>;
    fn try_lock_shared(&self) -> io::Result<bool>;
}

pub(super) struct SystemDisk;

impl SystemDisk {
    pub fn open_file(path: &Path, mode: OpenMode) -> io::Result<File> {
        let mut options = File::options();
        options
            .read(true)
            .write(mode != OpenMode::Read)
            .append(mode == OpenMode::Append)
            .create(mode == OpenMode::WriteOrCreate)
            .create_new(mode == OpenMode::CreateNew);
        if let (OpenMode::CreateNew, Some(directory)) = (mode, path.parent()) {
            // Some archive formats omit empty directories.
            create_directory_durably(directory)?;
        }
        options.open(path)
    }
}

impl Disk for SystemDisk {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Self::open_file(path, mode)?))
    }

    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        let entries = ignore_not_found(fs::read_dir(directory))?;
        (entries.into_iter().flatten())
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn link(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::hard_link(source, target)
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        ignore_not_found(fs::remove_file(path)).map(drop)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        File::open(directory)?.sync_all()
    }

    fn sleep(&self, duration: Duration) {
        std::thread::sleep(duration);
    }

    fn generate_id(&self) -> u64 {
        rand::random()
    }
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn get_link_state(&self, path: &Path) -> io::Result<LinkState> {
        let open = self.metadata()?;
        let named = ignore_not_found(path.metadata())?
            .filter(|named| (named.dev(), named.ino()) == (open.dev(), open.ino()));
        Ok(match named {
            Some(named) if named.nlink() > 1 => LinkState::Shared,
            Some(_) => LinkState::Exclusive,
            None => LinkState::Unlinked,
        })
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn write_uncached(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        super::direct_io::write_uncached(self, bytes, offset)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let mut file = self;
        if file.write(bytes)? < bytes.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.stream_position()
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn try_lock(&self) -> io::Result<bool> {
        convert_lock_result(File::try_lock(self))
    }

    fn try_lock_shared(&self) -> io::Result<bool> {
        convert_lock_result(File::try_lock_shared(self))
    }
}

fn convert_lock_result(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

pub(super) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn is_read_only_error(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::PermissionDenied
    )
}

/// Returns whether `path` still names the open `file`.
pub(super) fn is_linked_at(file: &File, path: &Path) -> bool {
    (file.get_link_state(path)).is_ok_and(|state| state != LinkState::Unlinked)
}

/// Removes the cache file at `path` if a write to it would also change a hard-linked copy.
pub(super) fn remove_if_shared(path: &Path) -> io::Result<()> {
    match ignore_not_found(path.metadata())? {
        Some(metadata) if metadata.nlink() > 1 => SystemDisk.remove(path),
        _ => Ok(()),
    }
}

/// Creates the absolute `directory` and its missing ancestors, and syncs each new directory entry.
pub(super) fn create_directory_durably(directory: &Path) -> io::Result<()> {
    let missing_count = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .count();
    if missing_count > 0 {
        fs::create_dir_all(directory)?;
    }
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| SystemDisk.sync_directory(parent))
}
