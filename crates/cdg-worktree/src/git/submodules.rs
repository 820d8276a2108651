//! The submodules of a repository. To a thread, their files are ordinary files at their paths.
//!
//! Each question about a path goes to the repository that has it, so a submodule's own index, ignore
//! rules and filters apply. A submodule that is not checked out is like a directory outside a sparse
//! checkout: its files are neither recorded as removed nor written.
//!
//! Invariant: a file is recorded only under the rules of the repository that holds it. Git's index
//! changes with every commit that is checked out, so each submodule and its `ignore` setting are
//! retained in a file that all worktrees and forks of the repository share.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::{Repository, compute_fingerprint, split_fields};
use crate::disk::{is_recordable_path, is_within_path, join_path};
use crate::error::Result;
use crate::json::{read_json_file, write_json_file};

pub(super) const MODULES_FILE_NAME: &str = ".gitmodules";
pub(super) const GITLINK_MODE: &str = "160000";
const SETTING_PATTERN: &str = r"^submodule\..*\.(path|ignore)$";
/// Relative to a git directory. It exists if cdg records that checkout by itself.
const STATE_POINTER_PATH: &str = "cdg/directory.json";
/// Relative to the common git directory of the outermost repository.
const RETAINED_FILE_NAME: &str = "cdg-submodules.json";

/// A submodule that a scan has seen.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct RetainedSubmodule {
    /// The `submodule_path` of the repository whose index has it.
    parent_path: String,
    name: String,
    /// Whether `submodule.NAME.ignore` is or was `dirty` or `all`. Only git's configuration resets it.
    is_ignored: bool,
}

/// The keys are relative to the root of the outermost repository.
type RetainedSubmodules = BTreeMap<String, RetainedSubmodule>;

/// A path that `.gitmodules` names, and at which git's index has a commit. After it has left the
/// index, it remains a submodule for as long as its repository exists.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Submodule {
    /// Relative to the root of the outermost repository.
    pub path: String,
    #[serde(default)]
    retained: RetainedSubmodule,
    /// Whether it has left the index of this checkout. A fork does not move with that index.
    #[serde(default)]
    is_former: bool,
    /// In a fork, which has no `.git`, the git directory whose rules apply.
    borrowed_directory: Option<PathBuf>,
}

impl Submodule {
    /// Returns whether its files stay out of the thread, even where they are on disk. Starts no process.
    pub fn is_excluded(&self) -> bool {
        self.retained.is_ignored
            || self.is_former
            || (self.borrowed_directory.as_ref())
                .is_some_and(|directory| directory.join(STATE_POINTER_PATH).exists())
    }

    /// Returns `None` unless the submodule is checked out and recorded. Starts no process.
    pub fn open(&self, outermost: &Repository) -> Option<Repository> {
        let root = outermost.root.join(&self.path);
        if self.is_excluded() || !root.symlink_metadata().is_ok_and(|found| found.is_dir()) {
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
            || self.get_retained_path().exists()
            || (self.is_borrowed
                && (self.git_directory.join("modules").exists()
                    || self
                        .git_directory
                        .with_file_name(MODULES_FILE_NAME)
                        .exists()))
    }

    pub(super) fn get_retained_path(&self) -> PathBuf {
        self.get_common_directory().join(RETAINED_FILE_NAME)
    }

    fn read_retained_submodules(&self) -> Result<RetainedSubmodules> {
        Ok(read_json_file(&self.get_retained_path())?.unwrap_or_default())
    }

    /// Adds the current submodules to the retained ones. A concurrent write changes the fingerprint of
    /// the settings, so the next scan calls this again.
    pub(crate) fn retain_submodules(&self) -> Result<()> {
        let submodules = self.list_submodules()?;
        if submodules.is_empty() {
            return Ok(());
        }
        let old = self.read_retained_submodules()?;
        let mut new = old.clone();
        for Submodule { path, retained, .. } in submodules {
            // The setting belongs to the name, which may have had other paths.
            for other in new.values_mut() {
                if (&other.parent_path, &other.name) == (&retained.parent_path, &retained.name) {
                    other.is_ignored = retained.is_ignored;
                }
            }
            new.insert(path, retained);
        }
        if new == old {
            return Ok(());
        }
        write_json_file(&self.get_retained_path(), &new)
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
                    repository.get_retained_path(),
                ])
            })
        };
        let mut cache = self.submodule_cache.lock();
        let key = compute_key(&cache.1);
        if cache.0 != key {
            let retained = self.read_retained_submodules()?;
            let (mut submodules, mut index) = (self.read_own_submodules(&retained)?, 0);
            while let Some(submodule) = submodules.get(index) {
                if let Some(repository) = submodule.open(self) {
                    submodules.append(&mut repository.read_own_submodules(&retained)?);
                }
                index += 1;
            }
            // If the list has changed, so has the key, and the next call reads it again.
            *cache = (key, submodules);
        }
        Ok(cache.1.clone())
    }

    fn read_own_submodules(&self, retained: &RetainedSubmodules) -> Result<Vec<Submodule>> {
        let retained = BTreeMap::from_iter(retained.iter().filter_map(|(path, submodule)| {
            let is_own = submodule.parent_path == self.submodule_path;
            Some((self.strip_prefix(path).filter(|_| is_own)?, submodule))
        }));
        if retained.is_empty() && !self.may_have_submodules() {
            return Ok(Vec::new());
        }
        let (mut paths, mut reset_names) = (BTreeMap::new(), BTreeSet::new());
        let ignored = retained.values().filter(|submodule| submodule.is_ignored);
        let mut ignored_names = BTreeSet::from_iter(ignored.map(|found| found.name.clone()));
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
                        reset_names.remove(name);
                    }
                    // A value in `.gitmodules` may be that of an older commit.
                    Some((name, "ignore")) if source.is_empty() => {
                        reset_names.insert(name.to_owned());
                    }
                    _ => {}
                }
            }
        }
        let mut arguments = vec!["ls-files", "--stage", "-z", "--", MODULES_FILE_NAME];
        arguments.extend(paths.keys().map(String::as_str));
        arguments.extend(retained.keys());
        let output = self.run(&arguments, b"")?;
        // Each field is "MODE OBJECT STAGE\tPATH".
        let entries =
            (split_fields(&output).into_iter()).filter_map(|field| field?.split_once('\t'));
        let (gitlinks, files): (Vec<_>, Vec<_>) =
            entries.partition(|(header, _)| header.starts_with(GITLINK_MODE));
        paths.retain(|path, _| gitlinks.iter().any(|(_, gitlink)| gitlink == path));
        let create_submodule = |path: &str, name: &str, is_former| Submodule {
            path: self.add_prefix(path),
            retained: RetainedSubmodule {
                parent_path: self.submodule_path.clone(),
                name: name.to_owned(),
                is_ignored: !reset_names.contains(name)
                    && (ignored_names.contains(name)
                        || retained.get(path).is_some_and(|old| old.is_ignored)),
            },
            is_former,
            borrowed_directory: self.find_borrowed_directory(path, name),
        };
        let current = (paths.iter()).map(|(path, name)| create_submodule(path, name, false));
        let mut submodules = Vec::from_iter(current);
        for (path, old) in (retained.iter()).filter(|(path, _)| !paths.contains_key(**path)) {
            let submodule = create_submodule(path, &old.name, !self.is_borrowed);
            let has_repository = match self.is_borrowed {
                // Git keeps the git directory of a submodule that ordinary files have replaced.
                true => {
                    (submodule.borrowed_directory.is_some() || submodule.is_excluded())
                        && !files.iter().any(|(_, file)| is_within_path(file, path))
                }
                false => self.has_file(&join_path(path, ".git")),
            };
            submodules.extend(has_repository.then_some(submodule));
        }
        submodules.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(submodules)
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
                let fingerprint = match submodule.open(self) {
                    Some(repository) => compute(&repository),
                    None => {
                        let has_repository = self.has_file(&join_path(&submodule.path, ".git"));
                        u64::from(has_repository) << 1 | u64::from(submodule.is_excluded())
                    }
                };
                sum.rotate_left(2) ^ fingerprint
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
