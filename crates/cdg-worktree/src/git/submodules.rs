//! The submodules of a repository. To a thread, their files are ordinary files at their paths.
//!
//! Each question about a path goes to the repository that has it, so a submodule's own index, ignore
//! rules and filters apply. A submodule that is not checked out is like a directory outside a sparse
//! checkout: its files are neither recorded as removed nor written.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::{Repository, compute_fingerprint, split_fields};
use crate::disk::{is_recordable_path, is_within_path, join_path};
use crate::error::Result;

pub(super) const MODULES_FILE_NAME: &str = ".gitmodules";
pub(super) const GITLINK_MODE: &str = "160000";
const SETTING_PATTERN: &str = r"^submodule\..*\.(path|ignore)$";
/// Relative to a git directory. It exists if cdg records that checkout by itself.
const STATE_POINTER_PATH: &str = "cdg/directory.json";

/// A path that `.gitmodules` names, and at which git's index has a commit.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Submodule {
    /// Relative to the root of the outermost repository.
    pub path: String,
    /// Whether `submodule.NAME.ignore` is `dirty` or `all`.
    is_ignored: bool,
    /// In a fork, which has no `.git`, the git directory whose rules apply.
    borrowed_directory: Option<PathBuf>,
}

impl Submodule {
    /// Returns `None` unless the submodule is checked out and recorded. Starts no process.
    pub fn open(&self, outermost: &Repository) -> Option<Repository> {
        let root = outermost.root.join(&self.path);
        if self.is_ignored || !root.symlink_metadata().is_ok_and(|found| found.is_dir()) {
            return None;
        }
        let repository = match outermost.is_borrowed {
            true => Repository::borrow(self.borrowed_directory.as_ref()?, &root),
            false => Repository::open(&root)?,
        };
        let has_file = |name| repository.git_directory.join(name).exists();
        (has_file("HEAD") && !has_file(STATE_POINTER_PATH)).then(|| Repository {
            submodule_path: self.path.clone(),
            ..repository
        })
    }
}

impl Repository {
    /// Converts a path of this repository to one of the outermost repository.
    pub(crate) fn add_prefix(&self, path: &str) -> String {
        join_path(&self.submodule_path, path)
    }

    /// The inverse of [`Self::add_prefix`]. Returns `None` for a path outside this repository.
    pub(crate) fn strip_prefix<'a>(&self, path: &'a str) -> Option<&'a str> {
        match self.submodule_path.as_str() {
            "" => Some(path),
            prefix => path.strip_prefix(prefix)?.strip_prefix('/'),
        }
    }

    pub(crate) fn get_submodule_path(&self) -> &str {
        &self.submodule_path
    }

    pub(crate) fn is_submodule(&self) -> bool {
        !self.submodule_path.is_empty()
    }

    /// Starts no process. A fork follows the repository, even before it has `.gitmodules` itself.
    pub(super) fn may_have_submodules(&self) -> bool {
        self.has_file(MODULES_FILE_NAME)
            || (self.is_borrowed
                && (self.git_directory.join("modules").exists()
                    || self
                        .git_directory
                        .with_file_name(MODULES_FILE_NAME)
                        .exists()))
    }

    /// Lists the submodules at all depths, each after the one that contains it. Only the outermost
    /// repository has any. Without `.gitmodules`, this starts no process.
    pub(crate) fn list_submodules(&self) -> Result<Vec<Submodule>> {
        if self.is_submodule() || self.index_path.is_some() || !self.may_have_submodules() {
            return Ok(Vec::new());
        }
        let compute_key = |submodules: &[Submodule]| {
            self.combine_fingerprints(submodules, |repository| {
                compute_fingerprint([
                    repository.root.join(MODULES_FILE_NAME),
                    repository.git_directory.join("index"),
                    repository.get_common_directory().join("config"),
                ])
            })
        };
        let mut cache = self.submodule_cache.lock();
        let key = compute_key(&cache.1);
        if cache.0 != key {
            let (mut submodules, mut index) = (self.read_own_submodules()?, 0);
            while let Some(submodule) = submodules.get(index) {
                if let Some(repository) = submodule.open(self) {
                    submodules.append(&mut repository.read_own_submodules()?);
                }
                index += 1;
            }
            // If the list has changed, so has the key, and the next call reads it again.
            *cache = (key, submodules);
        }
        Ok(cache.1.clone())
    }

    fn read_own_submodules(&self) -> Result<Vec<Submodule>> {
        if !self.may_have_submodules() {
            return Ok(Vec::new());
        }
        let (mut paths, mut ignored_names) = (BTreeMap::new(), BTreeSet::new());
        // A received edit of the file on disk must not change what this directory records.
        for source in [&["--blob", ":.gitmodules"][..], &[]] {
            let arguments = [
                &["config"],
                source,
                &["-z", "--get-regexp", SETTING_PATTERN],
            ]
            .concat();
            // Git fails if the index lacks the file or it has conflict markers, and then finds no submodule either.
            let output = self.capture_output(&arguments, b"")?.stdout;
            for (key, value) in split_fields(&output)
                .into_iter()
                .filter_map(|item| item?.split_once('\n'))
            {
                match key.trim_start_matches("submodule.").rsplit_once('.') {
                    Some((name, "path"))
                        if is_recordable_path(name) && is_recordable_path(value) =>
                    {
                        paths.insert(value.to_owned(), name.to_owned());
                    }
                    Some((name, "ignore")) if matches!(value, "dirty" | "all") => {
                        ignored_names.insert(name.to_owned());
                    }
                    Some((name, "ignore")) => drop(ignored_names.remove(name)),
                    _ => {}
                }
            }
        }
        let mut arguments = vec!["ls-files", "--stage", "-z", "--", MODULES_FILE_NAME];
        arguments.extend(paths.keys().map(String::as_str));
        let output = self.run(&arguments, b"")?;
        // Each field is "MODE OBJECT STAGE\tPATH".
        let gitlinks = (split_fields(&output).into_iter())
            .filter_map(|field| Some(field?.strip_prefix(GITLINK_MODE)?.split_once('\t')?.1));
        let gitlinks = BTreeSet::from_iter(gitlinks);
        paths.retain(|path, _| gitlinks.contains(path.as_str()));
        Ok(Vec::from_iter(paths.into_iter().map(|(path, name)| {
            Submodule {
                is_ignored: ignored_names.contains(&name),
                borrowed_directory: self.find_borrowed_directory(&path, &name),
                path: self.add_prefix(&path),
            }
        })))
    }

    fn find_borrowed_directory(&self, path: &str, name: &str) -> Option<PathBuf> {
        let absorbed = self.git_directory.join("modules").join(name);
        let embedded = self.git_directory.with_file_name(path).join(".git");
        [absorbed, embedded]
            .into_iter()
            .find(|directory| self.is_borrowed && directory.is_dir())
    }

    /// Lists the repositories of the submodules that are checked out and recorded.
    pub(crate) fn open_submodules(&self) -> Result<Vec<Repository>> {
        let submodules = self.list_submodules()?.into_iter();
        Ok(Vec::from_iter(
            submodules.filter_map(|submodule| submodule.open(self)),
        ))
    }

    /// Returns whether `path` is the root of a submodule that this checkout records.
    pub(crate) fn records_submodule(&self, path: &std::path::Path) -> Result<bool> {
        Ok((self.open_submodules()?.iter()).any(|repository| repository.root == path))
    }

    /// Combines `compute` for this repository and for each of `submodules` that is open.
    pub(super) fn combine_fingerprints<'a>(
        &self,
        submodules: impl IntoIterator<Item = &'a Submodule>,
        compute: impl Fn(&Repository) -> u64,
    ) -> u64 {
        submodules
            .into_iter()
            .fold(compute(self), |sum, submodule| {
                sum.rotate_left(1) ^ submodule.open(self).as_ref().map_or(0, &compute)
            })
    }

    /// Groups `items` by the innermost of this repository and `submodules` that has their path.
    pub(crate) fn group_by_repository<T>(
        &self,
        submodules: Vec<Repository>,
        items: impl IntoIterator<Item = T>,
        get_path: impl Fn(&T) -> &str,
    ) -> Vec<(Repository, Vec<T>)> {
        let repositories = [self.clone()].into_iter().chain(submodules);
        let mut groups = Vec::from_iter(repositories.map(|repository| (repository, Vec::new())));
        for item in items {
            let index = (groups.iter())
                .rposition(|(repository, _)| repository.strip_prefix(get_path(&item)).is_some());
            groups[index.unwrap_or(0)].1.push(item);
        }
        groups.retain(|(_, items)| !items.is_empty());
        groups
    }
}

/// Returns whether `path` is inside one of the directories `submodule_paths`.
pub fn is_in_submodule<'a>(
    path: &str,
    submodule_paths: impl IntoIterator<Item = &'a String>,
) -> bool {
    (submodule_paths.into_iter())
        .any(|directory| path != directory && is_within_path(path, directory))
}
