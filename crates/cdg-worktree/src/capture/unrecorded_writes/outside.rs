//! Finds the files that a call names and has written beyond this directory's scans: outside its
//! root, or in a nested checkout. Such a file is private unless another directory of the thread records it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::capture::Capture;
use crate::capture::removed_files::get_creation_time_ms;
use crate::disk::handle::Metadata;
use crate::error::Result;
use crate::hooks::event::ToolCall;
use crate::hooks::shell_paths::{is_special_path, list_directories, list_path_candidates};
use crate::layout::{Layout, resolve_path};

fn has_changed(path: &Path, start_time_ms: u64) -> bool {
    Metadata::read(path).is_ok_and(|metadata| metadata.get_change_time_ms() >= start_time_ms)
}

/// Lists the checkouts below `root` that contain `path`, innermost first.
fn list_nested_roots<'a>(root: &Path, path: &'a Path) -> impl Iterator<Item = &'a Path> {
    path.ancestors()
        .take_while(move |directory| directory.starts_with(root) && *directory != root)
        .filter(|directory| directory.join(".git").exists())
}

/// Lists the files of the checkout at `root` that have changed since `start_time_ms`.
fn list_changed_files(root: &Path, start_time_ms: u64) -> Vec<PathBuf> {
    let (mut directories, mut paths) = (vec![root.to_owned()], Vec::new());
    while let Some(directory) = directories.pop() {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        for entry in entries.filter(|entry| entry.file_name() != ".git") {
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                directories.push(entry.path());
            } else if has_changed(&entry.path(), start_time_ms) {
                paths.push(entry.path());
            }
        }
    }
    paths
}

impl Capture {
    /// Returns the innermost checkout that contains `path`, and that this directory does not record.
    fn find_nested_root<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let root = self.layout.get_root();
        // After an error, the submodule counts as private.
        list_nested_roots(root, path).find(|directory| {
            let relative = directory.strip_prefix(root).ok().and_then(Path::to_str);
            !relative.is_some_and(|relative| self.is_recorded_submodule(relative).unwrap_or(false))
        })
    }

    fn is_scanned(&self, path: &Path) -> bool {
        path.starts_with(self.layout.get_root()) && self.find_nested_root(path).is_none()
    }

    /// Returns whether another directory of the thread records the file at the resolved `path`.
    pub fn is_recorded_elsewhere(&self, path: &Path) -> Result<bool> {
        match self.open_linked_capture(path)? {
            Some(other) => Ok(!other.is_private(&other.layout.get_thread_path(path)?)?),
            None => Ok(false),
        }
    }

    /// Opens the other directory of the thread whose scans cover `path`.
    fn open_linked_capture(&self, path: &Path) -> Result<Option<Capture>> {
        if self.is_scanned(path) {
            return Ok(None);
        }
        for other in Layout::list_active(self.layout.get_repository_directory())? {
            if other.is_linked_to(&self.layout) && path.starts_with(other.get_root()) {
                let capture = Capture::open(other)?;
                if capture.is_scanned(path) {
                    return Ok(Some(capture));
                }
            }
        }
        Ok(None)
    }

    /// Returns such a file that has changed since `start_time_ms`.
    pub(super) fn find_outside_write(
        &self,
        call: &ToolCall,
        start_time_ms: u64,
        input: &str,
    ) -> Result<Option<String>> {
        let (root, candidates) = (self.layout.get_root(), list_path_candidates(input));
        // A background command may not have created an absent file yet. It is inspected again at its end.
        let may_remove_files = call.background_task.is_none();
        let mut paths = BTreeSet::new();
        for base in list_directories(root.join(&call.directory), input) {
            let is_base_scanned = self.is_scanned(&base);
            for candidate in &candidates {
                let (has_directory, path) =
                    (candidate.iter().nth(1).is_some(), base.join(candidate));
                // A file that was written and removed again has changed only its directory.
                let may_be_removed = || {
                    let directory = path
                        .parent()
                        .filter(|directory| directory.parent().is_some());
                    has_directory
                        && directory.is_some_and(|directory| has_changed(directory, start_time_ms))
                };
                if (has_directory || !is_base_scanned)
                    && !is_special_path(&path)
                    && (path.exists() || (may_remove_files && may_be_removed()))
                {
                    paths.insert(resolve_path(&path)?);
                }
            }
            paths.insert(base);
        }
        let mut searched_roots = BTreeSet::new();
        for path in paths.iter().filter(|path| !self.is_scanned(path)) {
            // An empty file, such as that of `touch`, holds no part of the input.
            let is_written = path.metadata().ok().is_none_or(|metadata| {
                metadata.is_file() && metadata.len() > 0 && has_changed(path, start_time_ms)
            });
            let mut found = None;
            if is_written && !self.is_recorded_elsewhere(path)? {
                found = Some(path.clone());
            } else if let Some(other) = self.open_linked_capture(path)? {
                let other_root = other.layout.get_root();
                if searched_roots.insert(other_root.to_owned()) {
                    found = other.find_private_change(start_time_ms, input)?;
                }
            } else if let Some(nested_root) = self.find_nested_root(path)
                && get_creation_time_ms(nested_root) < start_time_ms
                && searched_roots.insert(nested_root.to_owned())
            {
                found = list_changed_files(nested_root, start_time_ms).pop();
            }
            if let Some(path) = found {
                let path = path.strip_prefix(root).unwrap_or(&path);
                return Ok(Some(path.to_string_lossy().into_owned()));
            }
        }
        Ok(None)
    }

    /// Returns an ignored file that a call of another directory may have written. No scan has
    /// noted the files that it created, so this reads the whole directory.
    fn find_private_change(&self, start_time_ms: u64, input: &str) -> Result<Option<PathBuf>> {
        for path in list_changed_files(self.layout.get_root(), start_time_ms) {
            if self.is_scanned(&path)
                && !path.starts_with(
                    self.layout
                        .get_root()
                        .join(crate::disk::STATE_DIRECTORY_NAME),
                )
                && self.is_private(&self.layout.get_thread_path(&path)?)?
                && !super::is_unrelated_log(&path, start_time_ms, input)
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }
}
