//! Assigns a distinct path to each visible file.
//!
//! Each file *claims* the path in its path register. A claim is *contested* if another file claims
//! the same path or a path below it. Then the directory, or else the lowest file ID, keeps the
//! path, and the other files append `~FILEID` until the name is free. A name that would then be too long
//! for a file system loses its last characters first.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use cdg_delta::FileId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The longest file name of common file systems.
pub const MAX_NAME_BYTES: usize = 255;

#[derive(Default)]
pub(crate) struct PathTable {
    /// The files that claim each path, sorted.
    claims: FxHashMap<Arc<str>, SmallVec<[FileId; 1]>>,
    /// For each directory, the number of claims and subdirectories directly inside it.
    child_counts: FxHashMap<Box<str>, u32>,
    contested_paths: BTreeSet<Arc<str>>,
}

/// Lists the directories that contain `path`, innermost first.
pub(crate) fn list_parent_directories(path: &str) -> impl Iterator<Item = &str> {
    path.rmatch_indices('/').map(|(index, _)| &path[..index])
}

fn append_suffix(path: &str, suffix: &str) -> String {
    let (directory, name) = path.split_at(path.rfind('/').map_or(0, |index| index + 1));
    [
        directory,
        &name[..name.floor_char_boundary(MAX_NAME_BYTES.saturating_sub(suffix.len()))],
        suffix,
    ]
    .concat()
}

impl PathTable {
    pub fn reserve(&mut self, path_count: usize) {
        self.claims.reserve(path_count);
    }

    pub fn add_claim(&mut self, path: &Arc<str>, file: FileId) {
        let files = self.claims.entry(path.clone()).or_default();
        files.insert(files.partition_point(|other| *other < file), file);
        if files.len() > 1 || self.is_directory(path) {
            self.contested_paths.insert(path.clone());
        }
        for directory in list_parent_directories(path) {
            if let Some(count) = self.child_counts.get_mut(directory) {
                *count += 1;
                break;
            }
            self.child_counts.insert(directory.into(), 1);
            self.update_contest(directory);
        }
    }

    pub fn remove_claim(&mut self, path: &str, file: FileId) {
        let files = self.claims.get_mut(path).expect("the claim was added");
        files.retain(|other| *other != file);
        if files.is_empty() {
            self.claims.remove(path);
        }
        self.update_contest(path);
        for directory in list_parent_directories(path) {
            let count = self
                .child_counts
                .get_mut(directory)
                .expect("the claim was counted");
            *count -= 1;
            if *count > 0 {
                break;
            }
            self.child_counts.remove(directory);
            self.update_contest(directory);
        }
    }

    fn update_contest(&mut self, path: &str) {
        if self.list_claimants(path).len() + usize::from(self.is_directory(path)) > 1 {
            self.contested_paths.insert(path.into());
        } else {
            self.contested_paths.remove(path);
        }
    }

    pub fn is_directory(&self, path: &str) -> bool {
        self.child_counts.contains_key(path)
    }

    pub fn list_claimants(&self, path: &str) -> &[FileId] {
        self.claims.get(path).map_or(&[], |files| files)
    }

    pub fn list_contested_paths(&self) -> impl Iterator<Item = &Arc<str>> {
        self.contested_paths.iter()
    }

    /// Returns the path of `file`, which claims `claimed_path`.
    pub fn assign_path(&self, claimed_path: &Arc<str>, file: FileId) -> Arc<str> {
        if !self.contested_paths.contains(claimed_path)
            || (!self.is_directory(claimed_path) && self.list_claimants(claimed_path)[0] == file)
        {
            return claimed_path.clone();
        }
        let mut paths =
            (1..).map(|count| append_suffix(claimed_path, &format!("~{file}").repeat(count)));
        let path =
            paths.find(|path| !self.claims.contains_key(path.as_str()) && !self.is_directory(path));
        path.expect("each suffix is longer").into()
    }

    /// Returns the file to which `path` is assigned.
    pub fn find_file(&self, path: &str) -> Option<FileId> {
        // The path without its suffixes is the claimed one, or the start of a contested one.
        let prefixes = path.rmatch_indices('~').map(|(index, _)| &path[..index]);
        let contested_paths = prefixes.flat_map(|prefix| {
            let later_paths = self
                .contested_paths
                .range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
            later_paths
                .map(|other| &**other)
                .take_while(move |other| other.starts_with(prefix))
        });
        std::iter::once(path)
            .chain(contested_paths)
            .find_map(|claimed_path| {
                let (claimed_path, files) = self.claims.get_key_value(claimed_path)?;
                files
                    .iter()
                    .copied()
                    .find(|&file| *self.assign_path(claimed_path, file) == *path)
            })
    }
}
