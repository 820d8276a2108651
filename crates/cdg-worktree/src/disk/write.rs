//! Writes the thread's files to disk without ever destroying an unrecorded change.
//!
//! File systems have no compare-and-swap, so a replacement is an atomic exchange followed by a
//! check of the displaced file. If an editor saved in between, the exchange is undone. Nothing here
//! deletes a file that has been at a real path; the `displaced` module does, after another check.

use std::collections::HashSet;
use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{PermissionsExt, fchown};

use cdg_delta::FileMode;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;

use super::content::FileContent;
use super::displaced::{FileSwap, compute_content_digest};
use super::handle::{DirectoryHandle, FilePermissions};
use super::index::IndexEntry;
use super::{TEMPORARY_PREFIX, open_parent, split_path};
use crate::locks::HeldLeases;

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
    #[error(
        "another thread redacted its content; move it out of this directory, sync, \
         and put it back without the redacted text"
    )]
    ForeignErasure,
    #[error("it is quarantined; run `cdg add` or `cdg restore`")]
    Quarantined,
    #[error("a change of the file is not recorded yet")]
    InUse,
    #[error("a file system was mounted or unmounted at a parent directory")]
    ChangedMount,
    #[error(
        "its submodule is not checked out, or not recorded here; `git submodule update --init` checks it out"
    )]
    AbsentSubmodule,
    #[error(
        "the store lacks its content; if `cdg sync` does not download it, the cluster has lost it, and a checkout that has the file must sync"
    )]
    MissingContent,
    #[error("it has conflict markers; remove them, or run `cdg resolve`")]
    Marked,
    #[error("{0}")]
    Conversion(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Errno> for WriteError {
    fn from(error: Errno) -> Self {
        Self::Io(error.into())
    }
}

/// A change to one file that is not yet visible. New content is under a temporary name.
///
/// Make it durable before [`Self::install`]: after a power loss, a truncated file at the real path
/// would be recorded as an edit.
pub struct StagedFile<'a> {
    root: &'a DirectoryHandle,
    pub swap: FileSwap,
    expected: Option<IndexEntry>,
    /// The index entry after the change; `None` for a removal.
    pub entry: Option<IndexEntry>,
}

/// New content for one path.
pub struct FileWrite<'a> {
    pub path: &'a str,
    /// The entry of the file to replace; `None` for a new file.
    pub expected: Option<IndexEntry>,
    /// The entry of the stored form.
    pub entry: IndexEntry,
    /// The stored form, until the caller converts it to the form on disk.
    pub content: FileContent,
    /// The form that `entry` has hashed.
    stored_content: FileContent,
    /// The permissions that a moved file had at its previous path.
    pub permissions: Option<FilePermissions>,
}

impl<'a> FileWrite<'a> {
    pub fn new(path: &'a str, expected: Option<IndexEntry>, content: FileContent) -> Self {
        Self {
            path,
            expected,
            entry: create_entry(&content, expected),
            stored_content: content.clone(),
            content,
            permissions: None,
        }
    }

    /// Returns the entry of the file at `path`, if it already has `content`.
    pub fn find_equal_file(&self, root: &DirectoryHandle) -> Option<IndexEntry> {
        let (directory, metadata) = root.find_file(self.path)?;
        let content = directory
            .read_file(split_path(self.path).1, &metadata)
            .ok()?;
        (content == self.content).then(|| self.get_written_entry())
    }

    fn get_written_entry(&self) -> IndexEntry {
        let [stored, written] = [&self.stored_content, &self.content];
        if stored.mode == written.mode && std::ptr::eq(&stored.bytes[..], &written.bytes[..]) {
            return self.entry;
        }
        IndexEntry {
            disk_digest: compute_content_digest(&self.content),
            ..self.entry
        }
    }
}

/// Returns the index entry of a file whose entry was `old_entry` before `content` replaced it.
pub fn create_entry(content: &FileContent, old_entry: Option<IndexEntry>) -> IndexEntry {
    IndexEntry {
        is_forced: old_entry.is_some_and(|old| old.is_forced),
        ..IndexEntry::new(content)
    }
}

impl<'a> StagedFile<'a> {
    pub fn create(
        root: &'a DirectoryHandle,
        write: &FileWrite<'_>,
        should_sync: bool,
    ) -> Result<Self, WriteError> {
        let FileWrite {
            path,
            expected,
            ref content,
            ..
        } = *write;
        let (directory, name) = open_parent(root, path, true)?;
        let current = match read_expected(&directory, name, expected.as_ref()) {
            Err(WriteError::Occupied) if remove_empty_directory(&directory, name)? => {
                read_expected(&directory, name, None)?
            }
            result => result?,
        };
        let entry = write.get_written_entry();
        let swap = FileSwap {
            id: rand::random(),
            path: path.to_owned(),
            old_digest: expected.map(|expected| expected.disk_digest),
            new_digest: Some(entry.disk_digest),
        };
        let temporary_name = swap.format_temporary_name();
        let current = current.filter(|(old, _)| old.mode != FileMode::Symlink);
        let permissions = current
            .map(|(_, permissions)| permissions)
            .or(write.permissions);
        write_new_file(
            &directory,
            &temporary_name,
            content,
            permissions,
            should_sync,
        )
        .inspect_err(|_| {
            // A leftover file is harmless: scans skip reserved names.
            rustix::fs::unlinkat(&directory, &temporary_name, AtFlags::empty()).ok();
        })?;
        Ok(Self {
            root,
            swap,
            expected,
            entry: Some(IndexEntry {
                identity: directory.read_identity(&temporary_name),
                ..entry
            }),
        })
    }

    /// Stages the removal of `expected`.
    pub fn create_removal(
        root: &'a DirectoryHandle,
        path: &str,
        expected: IndexEntry,
    ) -> Result<Self, WriteError> {
        let (directory, name) = open_parent(root, path, false)?;
        let current = read_expected(&directory, name, Some(&expected))?;
        let swap = FileSwap {
            id: rand::random(),
            path: path.to_owned(),
            old_digest: current.map(|(old, _)| compute_content_digest(&old)),
            new_digest: None,
        };
        Ok(Self {
            root,
            swap,
            expected: Some(expected),
            entry: None,
        })
    }

    /// Applies the change. With either result, the temporary name may hold an unrecorded save.
    pub fn install(&self, leases: &HeldLeases) -> Result<(), WriteError> {
        let (directory, name) = open_parent(self.root, &self.swap.path, false)?;
        // The rename of a creation fails by itself if the name is in use.
        if self.expected.is_some() {
            read_expected(&directory, name, self.expected.as_ref())?;
        }
        leases.check().map_err(|_| WriteError::InUse)?;
        self.apply_swap(&directory, name)?;
        // A removal has no staged file whose absence would fail its rename.
        if self.entry.is_none()
            && leases.check().is_err()
            && (directory.rename_to_free_name(&self.swap.format_temporary_name(), name)).is_ok()
        {
            return Err(WriteError::InUse);
        }
        self.undo_swap_if_modified(&directory, name)
    }

    fn apply_swap(&self, directory: &DirectoryHandle, name: &str) -> Result<(), WriteError> {
        let temporary_name = self.swap.format_temporary_name();
        let result = match (self.expected, self.entry) {
            (_, None) => directory.rename_child(name, &temporary_name),
            (Some(_), _) => directory.exchange_children(&temporary_name, name),
            (None, _) => directory.rename_to_free_name(&temporary_name, name),
        };
        match result {
            Err(Errno::EXIST) if self.expected.is_none() => Err(WriteError::Occupied),
            Err(Errno::EXIST) => Err(WriteError::Modified),
            result => Ok(result?),
        }
    }

    fn undo_swap_if_modified(
        &self,
        directory: &DirectoryHandle,
        name: &str,
    ) -> Result<(), WriteError> {
        if self.expected.is_none() {
            return Ok(());
        }
        let temporary_name = self.swap.format_temporary_name();
        let undo_swap = || match self.entry {
            Some(_) => directory.exchange_children(&temporary_name, name),
            None => directory.rename_to_free_name(&temporary_name, name),
        };
        match read_expected(directory, &temporary_name, self.expected.as_ref()) {
            Err(error) if undo_swap().is_ok() => Err(error),
            // If the undo failed, the change stands, and the save is recorded from the displaced file.
            _ => Ok(()),
        }
    }
}

/// `permissions` are those of the file that this one will replace.
fn write_new_file(
    directory: &DirectoryHandle,
    name: &str,
    content: &FileContent,
    permissions: Option<FilePermissions>,
    should_sync: bool,
) -> io::Result<()> {
    if content.mode == FileMode::Symlink {
        return Ok(rustix::fs::symlinkat(&content.bytes[..], directory, name)?);
    }
    let is_executable = content.mode == FileMode::Executable;
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mode = Mode::from_raw_mode(if is_executable { 0o777 } else { 0o666 });
    let mut file = File::from(rustix::fs::openat(directory, name, flags, mode)?);
    if let Some(permissions) = permissions {
        // Only root can keep another user as the owner, and only a member can keep the group.
        fchown(&file, Some(permissions.user_id), Some(permissions.group_id))
            .or_else(|_| fchown(&file, None, Some(permissions.group_id)))
            .ok();
        let bits = match (is_executable, permissions.bits) {
            (false, bits) => bits & 0o666,
            (true, bits) if bits & 0o100 != 0 => bits,
            (true, bits) => bits | (bits & 0o444) >> 2,
        };
        file.set_permissions(Permissions::from_mode(bits))?;
    }
    file.write_all(&content.bytes)?;
    if should_sync {
        file.sync_all()?;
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

/// Removes the staged files that an interrupted checkout left in `directory`, except `kept_names`.
pub fn remove_temporary_files(
    root: &DirectoryHandle,
    directory: &str,
    kept_names: &HashSet<String>,
) -> io::Result<()> {
    let Some(handle) = root.open_descendant(directory, false)? else {
        return Ok(());
    };
    for name in handle.list_names()? {
        if name.starts_with(TEMPORARY_PREFIX.as_bytes())
            && !kept_names.contains(&*String::from_utf8_lossy(&name))
        {
            rustix::fs::unlinkat(&handle, name, AtFlags::empty())?;
        }
    }
    Ok(())
}

/// Makes the names in `directory` durable, if it still exists.
pub fn sync_directory(root: &DirectoryHandle, directory: &str) -> io::Result<()> {
    if let Some(handle) = root.open_descendant(directory, false)? {
        handle.sync_names()?;
    }
    Ok(())
}

/// Returns the content and permissions of `name`, or an error if it differs from `expected`.
fn read_expected(
    directory: &DirectoryHandle,
    name: &str,
    expected: Option<&IndexEntry>,
) -> Result<Option<(FileContent, FilePermissions)>, WriteError> {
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
    use crate::disk::displaced::{DisplacedFiles, DisplacedState};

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
            let staged = StagedFile::create(
                &root,
                &FileWrite::new("a.txt", expected, content.clone()),
                true,
            )
            .unwrap();
            std::fs::write(&path, "unrecorded").unwrap();

            assert!(staged.install(&HeldLeases::default()).is_err());
            assert!(StagedFile::create_removal(&root, "a.txt", IndexEntry::new(&content)).is_err());
            assert_eq!(std::fs::read_to_string(&path).unwrap(), "unrecorded");
            open_displaced_files(directory.path())
                .remove_file(&staged.swap)
                .unwrap();
            assert_eq!(root.list_names().unwrap().len(), 1);
        }
    }

    fn open_displaced_files(path: &std::path::Path) -> DisplacedFiles {
        DisplacedFiles::open(DirectoryHandle::open_root(path).unwrap(), path).unwrap()
    }

    #[test]
    fn keeps_a_save_before_the_swap_and_another_before_its_undo() {
        for is_removal in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("a.txt");
            std::fs::write(&path, "recorded").unwrap();
            let root = DirectoryHandle::open_root(directory.path()).unwrap();
            let expected = IndexEntry::new(&create_content("recorded"));
            let staged = match is_removal {
                true => StagedFile::create_removal(&root, "a.txt", expected),
                false => StagedFile::create(
                    &root,
                    &FileWrite::new("a.txt", Some(expected), create_content("remote")),
                    false,
                ),
            };
            let (staged, displaced_files) =
                (staged.unwrap(), open_displaced_files(directory.path()));
            std::fs::write(&path, "first").unwrap();
            assert!(!displaced_files.was_applied(&staged.swap));
            staged.apply_swap(&root, "a.txt").unwrap();
            std::fs::write(&path, "second").unwrap();
            assert!(displaced_files.was_applied(&staged.swap));
            assert_eq!(
                staged.undo_swap_if_modified(&root, "a.txt").is_ok(),
                is_removal
            );

            let DisplacedState::Modified(displaced) = displaced_files.inspect_file(&staged.swap)
            else {
                panic!("the displaced save is missing");
            };
            let mut saves = [std::fs::read(&path).unwrap(), displaced.bytes.to_vec()];
            saves.sort();
            assert_eq!(saves, [&b"first"[..], b"second"]);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn keeps_a_file_that_is_open_for_writing() {
        let directory = tempfile::tempdir().unwrap();
        let root = DirectoryHandle::open_root(directory.path()).unwrap();
        let _writer = File::create(directory.path().join("a.txt")).unwrap();
        let result =
            StagedFile::create_removal(&root, "a.txt", IndexEntry::new(&create_content("")));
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
            let result = StagedFile::create(
                &root,
                &FileWrite::new(path, None, create_content("")),
                false,
            );
            assert!(matches!(result, Err(WriteError::ReservedPath)), "{path}");
        }
    }
}
