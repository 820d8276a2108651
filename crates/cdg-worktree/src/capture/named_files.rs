//! The ways to name a file: git's index, `cdg add`, and an edit call that has succeeded.
//!
//! The first two also exempt it from the ignore rules. Git's index does so for as long as it has the
//! file, and for one that a built-in rule matches, such as `.env`, only if that was recorded before.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Error, ErrorKind};

use super::Capture;
use super::file_rules::FileRules;
use super::index_editor::IndexEditor;
use crate::admission::state::ADMISSION_KEY;
use crate::admission::{Admission, Naming, PathFacts, Provenance, decide_admission};
use crate::disk::ignore_rules::{is_ignored_by_default, update_ignore_texts};
use crate::disk::index::{DirectoryRecord, IndexEntry};
use crate::disk::scan::Scope;
use crate::disk::{is_recordable_path, is_within_path, join_path, split_path};
use crate::error::{IoContext, Result};
use crate::git::is_in_submodule;
use crate::layout::LeaseKind;

/// The paths that `cdg add` has exempted from the ignore rules.
const NAMED_PATHS_KEY: &str = "named_paths";
/// The paths that a built-in rule matches, and that are or were recorded.
const TRACKED_DEFAULT_PATHS_KEY: &str = "tracked_default_paths";
/// A nonce, set when git's index or a rule has changed since [`Capture::check_tracked_ignored_paths`].
const TRACKED_PATHS_REQUEST_KEY: &str = "tracked_paths_request";

impl Capture {
    /// Takes those of `paths` that `naming` admits off the list, so that the next scan finds them. Call
    /// this inside a database transaction.
    pub(super) fn name_paths<'a>(
        &self,
        index: &mut IndexEditor<'_>,
        paths: impl IntoIterator<Item = &'a String>,
        naming: Naming,
    ) -> Result<()> {
        let (mut state, mut named_paths) = (self.load_admission_state()?, Vec::new());
        for path in paths {
            let reason = state.listed_paths.get(path);
            let facts = PathFacts {
                naming: Some(naming),
                provenance: reason
                    .map_or(Provenance::Unknown, |reason| Provenance::Private(*reason)),
                ..PathFacts::default()
            };
            if decide_admission(&facts) == Admission::Record {
                if state.listed_paths.remove(path).is_some() {
                    index.get_directory(split_path(path).0)?.fingerprint = Default::default();
                }
                let known = state.named_paths.entry(path.clone()).or_insert(naming);
                *known = naming.max(*known);
                named_paths.push(path.clone());
            }
        }
        if named_paths.is_empty() {
            return Ok(());
        }
        self.request_scan(named_paths)?;
        self.database.set_value(ADMISSION_KEY, &state)
    }

    /// Names those `written_paths` of a call that are on the list.
    pub(super) fn name_written_paths(&self, written_paths: &[String]) -> Result<()> {
        if written_paths.is_empty() {
            return Ok(());
        }
        let listed_paths = self.load_admission_state()?.listed_paths;
        if !written_paths
            .iter()
            .any(|path| listed_paths.contains_key(path))
        {
            return Ok(());
        }
        let mut index = IndexEditor::new(&self.database);
        self.database.run_transaction(|| {
            self.name_paths(&mut index, written_paths, Naming::Call)?;
            index.save()
        })
    }

    /// Names `paths`, and exempts them from the ignore rules.
    fn force_paths(&self, index: &mut IndexEditor<'_>, paths: &BTreeSet<String>) -> Result<()> {
        let mut new_paths = Vec::new();
        for path in (paths.iter()).filter(|path| is_recordable_path(path) && self.has_file(path)) {
            let entry = index.get_entry(path)?.unwrap_or(IndexEntry::UNREAD);
            if !entry.is_forced {
                let is_forced = true;
                index.insert_entry(path, IndexEntry { is_forced, ..entry })?;
                new_paths.push(path);
            }
        }
        self.name_paths(index, new_paths, Naming::Add)
    }

    /// Applies a new state of git's index. Call this inside a database transaction.
    pub(super) fn name_tracked_paths(
        &self,
        index: &mut IndexEditor<'_>,
        rules: &FileRules,
        tracked_paths: &BTreeSet<String>,
    ) -> Result<()> {
        if self.repository.is_none() {
            // The import has set the flags.
            return Ok(());
        }
        self.request_tracked_paths_check()?;
        let mut listed_paths = self.load_admission_state()?.listed_paths;
        listed_paths.retain(|path, _| tracked_paths.contains(path) && self.has_file(path));
        self.name_paths(index, listed_paths.keys(), Naming::Add)?;
        let mut candidates = BTreeSet::new();
        for path in tracked_paths
            .iter()
            .filter(|_| self.get_checkout().is_some())
        {
            if index.get_entry(path)?.is_none()
                && !is_ignored_by_default(path)
                && self.has_file(path)
            {
                candidates.insert((path.clone(), false));
            }
        }
        let mut ignored_paths = tracked_paths & &self.load_paths(TRACKED_DEFAULT_PATHS_KEY)?;
        ignored_paths.extend(self.apply_ignore_rules(rules, candidates)?);
        self.force_paths(index, &ignored_paths)?;
        self.update_forced_flags(index, |path| {
            tracked_paths.contains(path) || rules.hidden_paths.contains(path)
        })
    }

    fn update_forced_flags(
        &self,
        index: &mut IndexEditor<'_>,
        is_tracked: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let (named_paths, mut default_paths) = (self.load_paths(NAMED_PATHS_KEY)?, Vec::new());
        for (directory, bytes) in self.database.read_directories(&Scope::All)? {
            for (name, stored) in DirectoryRecord::decode(&bytes)?.files {
                let path = join_path(&directory, &name);
                let is_forced = match is_tracked(&path) {
                    true if is_ignored_by_default(&path) => {
                        default_paths.extend(stored.is_forced.then(|| path.clone()));
                        stored.is_forced
                    }
                    true => true,
                    false => stored.is_forced && named_paths.contains(&path),
                };
                if is_forced != stored.is_forced
                    && let Some(entry) = index.get_entry(&path)?
                {
                    index.insert_entry(&path, IndexEntry { is_forced, ..entry })?;
                }
            }
        }
        self.add_paths(TRACKED_DEFAULT_PATHS_KEY, default_paths)
    }

    pub(super) fn request_tracked_paths_check(&self) -> Result<()> {
        self.database
            .set_value(TRACKED_PATHS_REQUEST_KEY, &rand::random::<u64>())
    }

    /// In a git checkout, calls `publish` with the ignored files that git tracks, if they may have changed.
    pub fn check_tracked_ignored_paths(
        &self,
        publish: impl FnOnce(BTreeSet<String>) -> Result<()>,
    ) -> Result<()> {
        let load_request = || self.database.get_value::<u64>(TRACKED_PATHS_REQUEST_KEY);
        let Some((repository, request)) = self.get_checkout().zip(load_request()?) else {
            return Ok(());
        };
        let mut paths = repository.list_tracked_ignored_paths()?;
        paths.retain(|path| !is_ignored_by_default(path));
        let default_paths = self.load_paths(TRACKED_DEFAULT_PATHS_KEY)?;
        let entries =
            repository.list_index_entries(&default_paths.iter().map(String::as_str).collect())?;
        paths.extend(entries.into_iter().map(|entry| entry.path));
        publish(paths)?;
        // A scan may have made another request meanwhile.
        self.database
            .run_transaction(|| match load_request()? == Some(request) {
                true => self.database.remove_value(TRACKED_PATHS_REQUEST_KEY),
                false => Ok(()),
            })
    }

    /// Without git, exempts from the ignore rules the recorded files that `statements` say are tracked,
    /// and no longer the others. A teammate's statement admits no change that exists already.
    pub fn apply_tracked_paths(&self, statements: &BTreeMap<String, bool>) -> Result<()> {
        if statements.is_empty() {
            return Ok(());
        }
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        let (mut index, named_paths) = (
            IndexEditor::new(&self.database),
            self.load_paths(NAMED_PATHS_KEY)?,
        );
        for (path, &is_forced) in statements {
            if let Some(entry) = index.get_entry(path)?
                && entry.is_forced != is_forced
                && !named_paths.contains(path)
                && (!is_forced
                    || (self.read_disk_file(path))
                        .is_some_and(|content| entry.matches_disk_content(&content)))
            {
                index.insert_entry(path, IndexEntry { is_forced, ..entry })?;
            }
        }
        self.database.run_transaction(|| index.save())
    }

    /// Returns whether a recorded file is exempt from the ignore rules or matches one. Only then can
    /// [`Self::apply_tracked_paths`] change which edits are recorded.
    pub fn has_forced_or_ignored_entry(&self) -> Result<bool> {
        let (root, mut index) = (self.open_root()?, IndexEditor::new(&self.database));
        let base_rules = self.create_ignore_rules(&self.get_settings()?)?;
        let mut directories = vec![(String::new(), base_rules)];
        while let Some((path, parent_rules)) = directories.pop() {
            let record = index.get_directory(&path)?;
            // No scan may have read the rules that a checkout has just written.
            let Ok(Some(handle)) = root.open_descendant(&path, false) else {
                return Ok(true);
            };
            if update_ignore_texts(&handle, &mut record.ignore_texts).is_err() {
                return Ok(true);
            }
            let rules = parent_rules.enter_directory(&path, &record.ignore_texts);
            if (record.files.iter()).any(|(name, entry)| {
                entry.is_forced || rules.is_ignored(&join_path(&path, name), false)
            }) {
                return Ok(true);
            }
            let names = record.subdirectories.iter();
            directories.extend(names.map(|name| (join_path(&path, name), rules.clone())));
        }
        Ok(false)
    }

    /// Lets git's index exempt the recorded files that have moved to the ignored `paths`.
    pub(super) fn note_moved_files(&self, mut paths: Vec<String>) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        paths.retain(|path| is_ignored_by_default(path));
        self.add_paths(TRACKED_DEFAULT_PATHS_KEY, paths)?;
        self.invalidate_rules()
    }

    /// Makes scans record the file at `path`, even if it is ignored. For a directory, it names the listed
    /// files inside it, and accepts what it has now if a file system was mounted or unmounted there.
    pub fn add_path(&mut self, path: &str) -> Result<()> {
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        let (root, rules) = (self.open_root()?, self.refresh_rules()?);
        if self.confirm_submodule_removal(path)? {
            return Ok(());
        }
        let mut index = IndexEditor::new(&self.database);
        if root
            .open_descendant(path, false)
            .add_context("add", path)?
            .is_some()
        {
            let record = index.get_directory(path)?;
            if record.is_nested_checkout {
                return Err(Error::other("it is another checkout; run `cdg init` there"))
                    .add_context("add", path);
            }
            record.identity = None;
            let mut paths = self.list_listed_files()?;
            paths.retain(|listed, _| is_within_path(listed, path));
            return self.database.run_transaction(|| {
                self.name_paths(&mut index, paths.keys(), Naming::Add)?;
                index.save()
            });
        }
        let check_file = || {
            if !is_recordable_path(path) {
                return Err(Error::other("the path is reserved"));
            }
            if rules.hidden_paths.contains(path) {
                return Err(Error::other(
                    "git hides its changes, by skip-worktree or assume-unchanged",
                ));
            }
            if is_in_submodule(path, rules.settings.list_excluded_submodules()) {
                return Err(Error::other("it is in a submodule that is not recorded"));
            }
            let (directory, name) = split_path(path);
            let handle = (root.open_descendant(directory, false)?).ok_or(ErrorKind::NotFound)?;
            let metadata = (handle.get_child_metadata(name)?).ok_or(ErrorKind::NotFound)?;
            handle.read_file(name, &metadata)
        };
        check_file().add_context("add", path)?;
        self.database.run_transaction(|| {
            self.add_paths(NAMED_PATHS_KEY, [path.to_owned()])?;
            self.force_paths(&mut index, &[path.to_owned()].into())?;
            self.forget_filters(&[path.to_owned()])?;
            index.save()
        })
    }
}
