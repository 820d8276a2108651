//! The files that a checkout has replaced or removed. They are kept, under their temporary names,
//! until no write can still be on its way to them.

use std::io;
use std::path::Path;

use rustix::fs::AtFlags;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::content::FileContent;
use super::handle::DirectoryHandle;
use super::index::IndexEntry;
use super::{TEMPORARY_PREFIX, remove_empty_ancestors, split_path};

/// One creation, replacement or removal, which swaps `path` with a temporary name beside it.
#[derive(Clone, Serialize, Deserialize)]
pub struct FileSwap {
    pub id: u64,
    pub path: String,
    /// [`compute_content_digest`] of the file before the swap; `None` for a creation.
    pub old_digest: Option<u64>,
    /// The same after the swap; `None` for a removal.
    pub new_digest: Option<u64>,
}

impl FileSwap {
    pub fn format_temporary_name(&self) -> String {
        format!("{TEMPORARY_PREFIX}{:016x}", self.id)
    }
}

/// Hashes the mode and the bytes as they are on disk.
pub fn compute_content_digest(content: &FileContent) -> u64 {
    IndexEntry::new(content).disk_digest
}

pub enum DisplacedState {
    /// The file is absent, or has content that the store holds.
    Unmodified,
    Modified(FileContent),
    /// The file is open for writing or unreadable.
    Unavailable,
}

pub struct DisplacedFiles {
    root: DirectoryHandle,
    retention_directory: DirectoryHandle,
}

impl DisplacedFiles {
    pub fn open(root: DirectoryHandle, retention_path: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(retention_path)?;
        Ok(Self {
            root,
            retention_directory: DirectoryHandle::open_root(retention_path)?,
        })
    }

    fn open_parent(&self, swap: &FileSwap) -> Option<DirectoryHandle> {
        self.root
            .open_descendant(split_path(&swap.path).0, false)
            .ok()?
    }

    /// Returns the directory that holds the temporary file of `swap`.
    fn find_directory(&self, swap: &FileSwap) -> io::Result<Option<DirectoryHandle>> {
        let name = swap.format_temporary_name();
        for (start, path) in [
            (&self.retention_directory, ""),
            (&self.root, split_path(&swap.path).0),
        ] {
            if let Some(directory) = start.open_descendant(path, false)?
                && directory.get_child_metadata(&name)?.is_some()
            {
                return Ok(Some(directory));
            }
        }
        Ok(None)
    }

    /// Moves the temporary file of `swap` out of the working tree. Returns `false` if it remains,
    /// because the retention directory is on another file system.
    pub fn retain_file(&self, swap: &FileSwap) -> bool {
        let name = swap.format_temporary_name();
        let result = self
            .open_parent(swap)
            .map(|parent| rustix::fs::renameat(parent, &name, &self.retention_directory, &name));
        if swap.new_digest.is_none() {
            remove_empty_ancestors(&self.root, &swap.path);
        }
        matches!(result, None | Some(Ok(()) | Err(Errno::NOENT)))
    }

    /// Completes or rolls back `swap` if a checkout was interrupted between its steps.
    pub fn recover_swap(&self, swap: &FileSwap) -> io::Result<()> {
        if let Some(parent) = self.open_parent(swap) {
            parent.recover_rename(&swap.format_temporary_name(), split_path(&swap.path).1)?;
        }
        Ok(())
    }

    /// Returns whether an interrupted checkout applied `swap`. The temporary file decides, because
    /// the file at the path may have been edited since.
    pub fn was_applied(&self, swap: &FileSwap) -> bool {
        let read_digest = |directory: &DirectoryHandle, name: &str| {
            Some(compute_content_digest(&read_child(directory, name).ok()?))
        };
        if let Ok(Some(directory)) = self.find_directory(swap) {
            return read_digest(&directory, &swap.format_temporary_name()) != swap.new_digest;
        }
        let name = split_path(&swap.path).1;
        let digest = self
            .open_parent(swap)
            .and_then(|parent| read_digest(&parent, name));
        match swap.new_digest {
            // A creation consumes its temporary file. `git clean` may have deleted any other.
            Some(_) => digest != swap.old_digest,
            None => digest.is_none(),
        }
    }

    /// Returns whether another user owns the displaced file. Only its owner can detect a writer.
    pub fn is_owned_by_other_user(&self, swap: &FileSwap) -> bool {
        let directory = self.find_directory(swap).ok().flatten();
        let metadata = directory.and_then(|directory| {
            directory
                .get_child_metadata(&swap.format_temporary_name())
                .ok()?
        });
        let user = rustix::process::geteuid();
        !user.is_root()
            && metadata.is_some_and(|metadata| metadata.get_permissions().user_id != user.as_raw())
    }

    pub fn inspect_file(&self, swap: &FileSwap) -> DisplacedState {
        let name = swap.format_temporary_name();
        let content = match self.find_directory(swap) {
            Ok(None) => return DisplacedState::Unmodified,
            // In this order, a writer is either still open or has already changed the content.
            Ok(Some(directory)) if !directory.is_open_for_writing(&name) => {
                read_child(&directory, &name).ok().zip(Some(directory))
            }
            _ => None,
        };
        let Some((content, directory)) = content else {
            return DisplacedState::Unavailable;
        };
        if [swap.old_digest, swap.new_digest].contains(&Some(compute_content_digest(&content))) {
            DisplacedState::Unmodified
        } else if directory.sync_file(&name).is_ok() {
            DisplacedState::Modified(content)
        } else {
            DisplacedState::Unavailable
        }
    }

    pub fn remove_file(&self, swap: &FileSwap) -> io::Result<()> {
        let is_outside_tree = self
            .retention_directory
            .get_child_metadata(&swap.format_temporary_name())?
            .is_some();
        if let Some(directory) = self.find_directory(swap)? {
            rustix::fs::unlinkat(directory, swap.format_temporary_name(), AtFlags::empty())?;
            if !is_outside_tree {
                remove_empty_ancestors(&self.root, &swap.path);
            }
        }
        Ok(())
    }
}

fn read_child(directory: &DirectoryHandle, name: &str) -> io::Result<FileContent> {
    let metadata = directory.get_child_metadata(name)?;
    directory.read_file(name, &metadata.ok_or(io::ErrorKind::NotFound)?)
}
