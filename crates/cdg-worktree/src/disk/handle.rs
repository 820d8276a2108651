//! Directory descriptors, and reads relative to them that never follow a symlink.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cdg_delta::{FileMode, limits};
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::content::{FileContent, decode_mode};
use super::split_path;
use crate::platform;

/// A hash of the metadata that changes when a file is written. The default matches no file.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Fingerprint(pub u64);

/// A hash of a file's inode number and birth time. A rename keeps it, and a new file that reuses the
/// inode number has another. Without birth times, the modification time stands in.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub struct FileIdentity(pub u64);

/// Changes when a directory is replaced, or a file system is mounted or unmounted there.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DirectoryIdentity {
    /// Of the inode number and, if there is one, the birth time.
    pub hash: u64,
    pub is_mount_point: bool,
}

#[derive(Clone, Copy)]
pub struct FilePermissions {
    pub bits: u32,
    pub user_id: u32,
    pub group_id: u32,
}

pub struct Metadata(Stat);

// The widths of the `Stat` fields differ between platforms.
#[allow(clippy::unnecessary_cast)]
impl Metadata {
    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(Self(rustix::fs::stat(path)?))
    }

    /// Returns when the content, the names in a directory, or the metadata last changed.
    pub fn get_change_time_ms(&self) -> u64 {
        (self.0.st_ctime as i64 * 1000 + self.0.st_ctime_nsec as i64 / 1_000_000).max(0) as u64
    }

    pub fn is_directory(&self) -> bool {
        FileType::from_raw_mode(self.0.st_mode) == FileType::Directory
    }

    /// Returns `None` for directories, sockets, pipes and devices.
    pub fn get_mode(&self) -> Option<FileMode> {
        decode_mode(self.0.st_mode as u32)
    }

    pub fn get_permissions(&self) -> FilePermissions {
        FilePermissions {
            bits: self.0.st_mode as u32 & 0o777,
            user_id: self.0.st_uid,
            group_id: self.0.st_gid,
        }
    }

    pub fn get_fingerprint(&self) -> Fingerprint {
        let stat = &self.0;
        let mut hasher = DefaultHasher::new();
        let times = (
            stat.st_mtime,
            stat.st_mtime_nsec,
            stat.st_ctime,
            stat.st_ctime_nsec,
        );
        (times, stat.st_size, stat.st_ino, stat.st_mode).hash(&mut hasher);
        Fingerprint(hasher.finish() | 1)
    }

    /// Returns the fingerprint to store for content that is read after `scan_time_ms`.
    ///
    /// A second write within the timestamp resolution would leave the metadata unchanged, so a
    /// recently written file gets the default fingerprint and is read again by the next scan.
    pub fn get_stable_fingerprint(&self, scan_time_ms: u64) -> Fingerprint {
        let resolution_ms = get_time_resolution_ms(self.0.st_ctime_nsec == 0);
        if self.get_change_time_ms() + resolution_ms < scan_time_ms {
            self.get_fingerprint()
        } else {
            Fingerprint::default()
        }
    }
}

/// Returns the time within which a second write may leave a file's change time unchanged.
pub fn get_time_resolution_ms(lacks_nanoseconds: bool) -> u64 {
    if lacks_nanoseconds { 2000 } else { 20 }
}

pub struct DirectoryHandle(File);

impl AsFd for DirectoryHandle {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl DirectoryHandle {
    pub fn open_root(path: &Path) -> io::Result<Self> {
        Ok(Self(File::open(path)?))
    }

    /// Returns `None` if `name` is absent or is not a real directory.
    pub fn open_child(&self, name: &str) -> io::Result<Option<Self>> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match rustix::fs::openat(self, name, flags, Mode::empty()) {
            Ok(descriptor) => Ok(Some(Self(descriptor.into()))),
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Opens the directory at the relative `path`, which may be empty.
    pub fn open_descendant(&self, path: &str, should_create: bool) -> io::Result<Option<Self>> {
        let mut descendant = None;
        for name in path.split('/').filter(|name| !name.is_empty()) {
            let directory = descendant.as_ref().unwrap_or(self);
            let mut child = directory.open_child(name)?;
            if child.is_none() && should_create {
                match rustix::fs::mkdirat(directory, name, Mode::from_raw_mode(0o777)) {
                    Ok(()) | Err(Errno::EXIST) => child = directory.open_child(name)?,
                    Err(error) => return Err(error.into()),
                }
            }
            if child.is_none() {
                return Ok(None);
            }
            descendant = child;
        }
        match descendant {
            None => Ok(Some(Self(self.0.try_clone()?))),
            descendant => Ok(descendant),
        }
    }

    pub fn get_metadata(&self) -> io::Result<Metadata> {
        Ok(Metadata(rustix::fs::fstat(self)?))
    }

    pub fn get_child_metadata(&self, name: &str) -> io::Result<Option<Metadata>> {
        match rustix::fs::statat(self, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(stat) => Ok(Some(Metadata(stat))),
            Err(Errno::NOENT) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns `None` if the file `name` cannot be inspected, and so proves no move.
    pub fn read_identity(&self, name: &str) -> Option<FileIdentity> {
        let mut hasher = DefaultHasher::new();
        platform::read_inode_birth(self, name)
            .ok()?
            .hash(&mut hasher);
        Some(FileIdentity(hasher.finish()))
    }

    pub fn read_own_identity(&self) -> io::Result<DirectoryIdentity> {
        let (metadata, mut hasher) = (self.0.metadata()?, DefaultHasher::new());
        (metadata.ino(), metadata.created().ok()).hash(&mut hasher);
        Ok(DirectoryIdentity {
            hash: hasher.finish(),
            is_mount_point: platform::is_mount_point(&self.0)?,
        })
    }

    pub fn list_names(&self) -> io::Result<Vec<Vec<u8>>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(self)? {
            let name = entry?.file_name().to_bytes().to_vec();
            if name != b"." && name != b".." {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// Returns whether a process has the file `name` open for writing. Its later writes would be
    /// lost if the file were replaced.
    pub fn is_open_for_writing(&self, name: &str) -> bool {
        self.open_file(name)
            .is_ok_and(platform::is_open_for_writing)
    }

    /// Makes the content of the file `name` durable. A symlink or an absent file has none.
    pub fn sync_file(&self, name: &str) -> io::Result<()> {
        match self.open_file(name) {
            Err(error)
                if matches!(
                    Errno::from_io_error(&error),
                    Some(Errno::NOENT | Errno::LOOP)
                ) =>
            {
                Ok(())
            }
            result => result?.sync_all(),
        }
    }

    pub fn sync_names(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    /// Makes every write to this directory's file system durable.
    pub fn sync_file_system(&self) -> io::Result<()> {
        platform::sync_file_system(&self.0)
    }

    /// Returns the parent directory and the metadata of the file or symlink at the relative `path`.
    pub fn find_file(&self, path: &str) -> Option<(Self, Metadata)> {
        let (directory, name) = split_path(path);
        let parent = self.open_descendant(directory, false).ok()??;
        let metadata = parent.get_child_metadata(name).ok()??;
        metadata.get_mode().map(|_| (parent, metadata))
    }

    fn open_file(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(self, name, flags, Mode::empty())?.into())
    }

    /// Reads the file or symlink `name`, whose metadata the caller has just obtained.
    pub fn read_file(&self, name: &str, metadata: &Metadata) -> io::Result<FileContent> {
        let mode = metadata
            .get_mode()
            .ok_or_else(|| io::Error::other("it is not a regular file or a symlink"))?;
        let check_size = |size: usize| {
            limits::check_limit("file size in bytes", size, limits::MAX_BLOB_BYTES)
                .map_err(io::Error::other)
        };
        let bytes = if mode == FileMode::Symlink {
            rustix::fs::readlinkat(self, name, Vec::new())?
                .into_bytes()
                .into()
        } else {
            let size = metadata.0.st_size as usize;
            check_size(size)?;
            let file = self
                .open_file(name)?
                .take(limits::MAX_BLOB_BYTES as u64 + 1);
            let bytes = cdg_buffer::read_bytes(file, size + 1)?;
            check_size(bytes.len())?;
            bytes
        };
        Ok(FileContent { mode, bytes })
    }
}
