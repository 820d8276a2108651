//! Writes the thread's files to disk without ever destroying an unrecorded change.
//!
//! File systems have no compare-and-swap, so a replacement is an atomic exchange followed by a
//! check of the displaced file. If an editor saved in between, the exchange is undone.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;

use cdg_delta::FileMode;
use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags};
use rustix::io::Errno;

use super::content::FileContent;
use super::handle::DirectoryHandle;
use super::index::IndexEntry;
use super::{TEMPORARY_PREFIX, is_reserved_name, list_ancestors, split_path};

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error("the path is reserved or invalid")]
    ReservedPath,
    #[error("a parent directory is a symlink or a file")]
    ParentNotDirectory,
    #[error("the file on disk has unrecorded changes, or a process has it open for writing")]
    Modified,
    #[error(
        "the name is in use by an ignored file, or by one that differs only in case or Unicode form"
    )]
    Occupied,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Errno> for WriteError {
    fn from(error: Errno) -> Self {
        Self::Io(error.into())
    }
}

/// A new version of a file, written under a temporary name and not yet visible.
///
/// Make it durable before [`Self::install`]: after a power loss, a truncated file at the real path
/// would be recorded as an edit.
pub struct StagedFile<'a> {
    root: &'a DirectoryHandle,
    path: &'a str,
    temporary_name: Option<String>,
    expected: Option<IndexEntry>,
    entry: IndexEntry,
}

impl<'a> StagedFile<'a> {
    /// Stages `content` as the replacement of `expected`, or as a new file.
    pub fn create(
        root: &'a DirectoryHandle,
        path: &'a str,
        expected: Option<IndexEntry>,
        content: &FileContent,
        should_sync: bool,
    ) -> Result<Self, WriteError> {
        let (directory, name) = open_parent(root, path, true)?;
        if expected.is_none() {
            remove_empty_directory(&directory, name)?;
        }
        let current = read_expected(&directory, name, expected.as_ref())?;
        let mut entry = IndexEntry::new(content);
        if let Some(expected) = expected {
            entry.is_forced = expected.is_forced;
            entry.converts_crlf = expected.converts_crlf && content.is_convertible();
        }
        let mut content = content.clone();
        if entry.converts_crlf && current.as_ref().is_some_and(|(old, _)| old.has_crlf()) {
            content.convert_to_crlf();
        }
        let temporary_name = generate_temporary_name();
        let staged = Self {
            root,
            path,
            temporary_name: Some(temporary_name.clone()),
            expected,
            entry,
        };
        if content.mode == FileMode::Symlink {
            rustix::fs::symlinkat(&content.bytes[..], &directory, &temporary_name)?;
            return Ok(staged);
        }
        let is_executable = content.mode == FileMode::Executable;
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(if is_executable { 0o777 } else { 0o666 });
        let mut file = File::from(rustix::fs::openat(
            &directory,
            &temporary_name,
            flags,
            mode,
        )?);
        if let Some((_, permissions)) = current.filter(|(old, _)| old.mode != FileMode::Symlink) {
            let execute_bits = if is_executable {
                (permissions & 0o444) >> 2
            } else {
                0
            };
            file.set_permissions(Permissions::from_mode(permissions & 0o666 | execute_bits))?;
        }
        file.write_all(&content.bytes)?;
        if should_sync {
            rustix::fs::fsync(&file)?;
        }
        Ok(staged)
    }

    /// Moves the file to its path and returns its index entry.
    pub fn install(mut self) -> Result<IndexEntry, WriteError> {
        let (directory, name) = open_parent(self.root, self.path, false)?;
        let temporary_name = self.temporary_name.clone().expect("set until installed");
        let rename =
            |flags| rustix::fs::renameat_with(&directory, &temporary_name, &directory, name, flags);
        read_expected(&directory, name, self.expected.as_ref())?;
        let flags = match self.expected {
            Some(_) => RenameFlags::EXCHANGE,
            None => RenameFlags::NOREPLACE,
        };
        match rename(flags) {
            Ok(()) if self.expected.is_some() => {
                let result = read_expected(&directory, &temporary_name, self.expected.as_ref());
                if result.is_err() && rename(RenameFlags::EXCHANGE).is_err() {
                    // The temporary name holds the only copy of the unrecorded change.
                    self.temporary_name = None;
                }
                return result.map(|_| self.entry);
            }
            Ok(()) => {}
            Err(Errno::EXIST) => return Err(WriteError::Occupied),
            // NFS and some FUSE file systems have no rename flags; the check above must suffice.
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
                rustix::fs::renameat(&directory, &temporary_name, &directory, name)?;
            }
            Err(error) => return Err(error.into()),
        }
        self.temporary_name = None;
        Ok(self.entry)
    }
}

impl Drop for StagedFile<'_> {
    fn drop(&mut self) {
        if let Some(name) = &self.temporary_name
            && let Ok((directory, _)) = open_parent(self.root, self.path, false)
        {
            // A leftover file is harmless: scans skip reserved names.
            rustix::fs::unlinkat(directory, name, AtFlags::empty()).ok();
        }
    }
}

/// Removes the file at `path` if it matches `expected`, and then its empty parent directories.
pub fn remove_file(
    root: &DirectoryHandle,
    path: &str,
    expected: &IndexEntry,
) -> Result<(), WriteError> {
    let (directory, name) = open_parent(root, path, false)?;
    read_expected(&directory, name, Some(expected))?;
    let temporary_name = generate_temporary_name();
    rustix::fs::renameat(&directory, name, &directory, &temporary_name)?;
    if let Err(error) = read_expected(&directory, &temporary_name, Some(expected)) {
        rustix::fs::renameat(&directory, &temporary_name, &directory, name)?;
        return Err(error);
    }
    rustix::fs::unlinkat(&directory, &temporary_name, AtFlags::empty())?;
    for ancestor in list_ancestors(path).rev() {
        let Ok((parent, name)) = open_parent(root, ancestor, false) else {
            break;
        };
        if rustix::fs::unlinkat(parent, name, AtFlags::REMOVEDIR).is_err() {
            break;
        }
    }
    Ok(())
}

/// Removes `name` if it is a directory that holds only empty directories. Returns whether it did.
fn remove_empty_directory(parent: &DirectoryHandle, name: &str) -> io::Result<bool> {
    let Some(directory) = parent.open_child(name)? else {
        return Ok(false);
    };
    for child in directory.list_names()? {
        if !remove_empty_directory(&directory, &String::from_utf8_lossy(&child))? {
            return Ok(false);
        }
    }
    Ok(rustix::fs::unlinkat(parent, name, AtFlags::REMOVEDIR).is_ok())
}

/// Removes the staged files that an interrupted checkout left in `directory`.
pub fn remove_temporary_files(root: &DirectoryHandle, directory: &str) -> io::Result<()> {
    let Some(handle) = root.open_descendant(directory, false)? else {
        return Ok(());
    };
    for name in handle.list_names()? {
        if name.starts_with(TEMPORARY_PREFIX.as_bytes()) {
            rustix::fs::unlinkat(&handle, name, AtFlags::empty())?;
        }
    }
    Ok(())
}

/// Makes the names in `directory` durable, if it still exists.
pub fn sync_directory(root: &DirectoryHandle, directory: &str) -> io::Result<()> {
    if let Some(handle) = root.open_descendant(directory, false)? {
        rustix::fs::fsync(handle)?;
    }
    Ok(())
}

/// Makes every write to the file system of `root` durable.
pub fn sync_file_system(root: &DirectoryHandle) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::syncfs(root)?;
    #[cfg(not(target_os = "linux"))]
    rustix::fs::sync();
    Ok(rustix::fs::fsync(root)?)
}

fn generate_temporary_name() -> String {
    format!("{TEMPORARY_PREFIX}{:016x}", rand::random::<u64>())
}

fn open_parent<'a>(
    root: &DirectoryHandle,
    path: &'a str,
    should_create: bool,
) -> Result<(DirectoryHandle, &'a str), WriteError> {
    if cdg_delta::validate_path(path).is_err() || path.split('/').any(is_reserved_name) {
        return Err(WriteError::ReservedPath);
    }
    let (directory, name) = split_path(path);
    let handle = root.open_descendant(directory, should_create)?;
    Ok((handle.ok_or(WriteError::ParentNotDirectory)?, name))
}

/// Returns the content and permissions of `name`, or an error if it differs from `expected`.
fn read_expected(
    directory: &DirectoryHandle,
    name: &str,
    expected: Option<&IndexEntry>,
) -> Result<Option<(FileContent, u32)>, WriteError> {
    match (directory.get_child_metadata(name)?, expected) {
        (None, None) => Ok(None),
        (None, Some(_)) => Err(WriteError::Modified),
        (Some(_), None) => Err(WriteError::Occupied),
        (Some(metadata), Some(expected)) => {
            // In this order, a writer is either still open or has already changed the content.
            let has_writer = directory.is_open_for_writing(name);
            let content = directory.read_file(name, &metadata)?;
            if has_writer || !expected.matches_disk_content(&content) {
                return Err(WriteError::Modified);
            }
            Ok(Some((content, metadata.get_permissions())))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_content(text: &'static str) -> FileContent {
        FileContent {
            mode: FileMode::Regular,
            bytes: text.into(),
        }
    }

    #[test]
    fn keeps_a_save_that_arrives_after_staging() {
        for expected in [None, Some(IndexEntry::new(&create_content("recorded")))] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("a.txt");
            if expected.is_some() {
                std::fs::write(&path, "recorded").unwrap();
            }
            let root = DirectoryHandle::open_root(directory.path()).unwrap();
            let content = create_content("remote");
            let staged = StagedFile::create(&root, "a.txt", expected, &content, true).unwrap();
            std::fs::write(&path, "unrecorded").unwrap();

            assert!(staged.install().is_err());
            assert!(remove_file(&root, "a.txt", &IndexEntry::new(&content)).is_err());
            assert_eq!(std::fs::read_to_string(&path).unwrap(), "unrecorded");
            assert_eq!(root.list_names().unwrap().len(), 1);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn keeps_a_file_that_is_open_for_writing() {
        let directory = tempfile::tempdir().unwrap();
        let root = DirectoryHandle::open_root(directory.path()).unwrap();
        let _writer = File::create(directory.path().join("a.txt")).unwrap();
        let result = remove_file(&root, "a.txt", &IndexEntry::new(&create_content("")));
        assert!(matches!(result, Err(WriteError::Modified)));
    }

    #[test]
    fn refuses_reserved_and_escaping_paths() {
        let directory = tempfile::tempdir().unwrap();
        let outer = DirectoryHandle::open_root(directory.path()).unwrap();
        let root = outer.open_descendant("root", true).unwrap().unwrap();
        for path in [
            "../a",
            "a/../../b",
            ".GIT/config",
            ".g\u{200c}it/config",
            "a/.Cdg/b",
        ] {
            let result = StagedFile::create(&root, path, None, &create_content(""), false);
            assert!(matches!(result, Err(WriteError::ReservedPath)), "{path}");
        }
    }
}
