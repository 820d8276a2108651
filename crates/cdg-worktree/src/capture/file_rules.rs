//! Which files are recorded, and in what form. Git decides; this module caches its answers.
//!
//! Invariant: what git would not commit in clear text is not spooled in clear text.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{Error, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::SystemTime;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::Capture;
use super::fork_rules::{DROPPED_RULES_KEY, FOLLOWED_TEXT_PREFIX, compute_rule_digest};
use super::index_editor::IndexEditor;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::handle::Metadata;
use crate::disk::ignore_rules::{
    IGNORE_FILE_NAME, IgnoreRules, is_ignored_by_default, update_ignore_texts,
};
use crate::disk::scan::Scope;
use crate::disk::{is_recordable_path, list_ancestors, split_path};
use crate::error::{IoContext, Result};
use crate::git::{ATTRIBUTES_FILE_NAME, Conversion, ConversionReport, Settings};
use crate::layout::LockKind;
use crate::renames::match_renames;

const RULES_KEY: &str = "file_rules";
const PREEXISTING_PATHS_KEY: &str = "preexisting_paths";
const PREEXISTING_FILES_KEY: &str = "preexisting_files";
/// The identities of the nested checkouts that predate the thread.
const PREEXISTING_CHECKOUTS_KEY: &str = "preexisting_checkout_identities";
/// For absent files that predate the thread, the key of the last call that began to write their paths.
const CREATING_CALLS_KEY: &str = "creating_calls";
/// The new files that no scan had spooled when recording was disabled.
const UNSCANNED_FILES_KEY: &str = "files_before_disable";
pub(super) const ADMITTED_PATHS_KEY: &str = "admitted_paths";

/// The inode number and the creation time, which a rename keeps.
pub(super) type FileIdentity = (u64, SystemTime);

#[derive(Default, Serialize, Deserialize)]
pub struct FileRules {
    fingerprint: u64,
    pub settings: Settings,
    /// The files on disk whose changes git hides, by `skip-worktree` or `assume-unchanged`.
    pub hidden_paths: BTreeSet<String>,
}

/// The other results of reading git's index.
#[derive(Default)]
struct IndexListing {
    visible_paths: BTreeSet<String>,
    /// The hidden files that are not on disk, such as those outside a sparse checkout.
    absent_paths: BTreeSet<String>,
}

impl Capture {
    /// Returns the current rules, and a listing if they are not the cached ones.
    fn load_rules(&self) -> Result<(FileRules, Option<IndexListing>)> {
        let repository = self.repository.as_ref();
        let cached: FileRules = self.database.get_value(RULES_KEY)?.unwrap_or_default();
        let fingerprint = cached.settings.get_fingerprint(repository);
        if cached.fingerprint == fingerprint {
            return Ok((cached, None));
        }
        let mut settings = Settings::read(repository)?;
        let (mut hidden_paths, mut listing) = (BTreeSet::new(), IndexListing::default());
        if let Some(repository) = repository {
            let mut tracked = repository.list_tracked_paths()?;
            let paths = tracked
                .visible
                .iter()
                .chain(&tracked.skip_worktree)
                .chain(&tracked.assume_unchanged);
            settings.tracked_attribute_paths = paths
                .filter(|path| split_path(path).1 == ATTRIBUTES_FILE_NAME)
                .cloned()
                .collect();
            if repository.is_borrowed() && settings.is_sparse {
                // A fork has all files of the thread.
                tracked.skip_worktree.clear();
            }
            let hidden = tracked
                .skip_worktree
                .into_iter()
                .chain(tracked.assume_unchanged);
            (hidden_paths, listing.absent_paths) =
                hidden.partition(|path| repository.is_borrowed() || self.has_file(path));
            listing.visible_paths = tracked.visible;
        }
        Ok((
            FileRules {
                fingerprint,
                settings,
                hidden_paths,
            },
            Some(listing),
        ))
    }

    pub fn get_settings(&self) -> Result<Settings> {
        Ok(self.load_rules()?.0.settings)
    }

    /// Returns the current rules, and applies changes of git's index to the file index. The caller
    /// holds the scan lock, unless the directory is not active yet.
    pub(crate) fn refresh_rules(&self) -> Result<FileRules> {
        // This changes the fingerprint of the rules, and so comes first.
        if let Some(repository) = self.get_checkout() {
            repository.track_command_time();
        }
        let (rules, listing) = self.load_rules()?;
        let Some(listing) = listing else {
            return Ok(rules);
        };
        let mut index = IndexEditor::new(&self.database);
        for path in &listing.absent_paths {
            if index.get_entry(path)?.is_some() {
                index.remove_entry(path)?;
            }
        }
        self.request_excluded_entries(&mut index)?;
        self.migrate_private_files(&mut index, &rules.settings)?;
        self.add_sparse_ignore_rules(&mut index, &listing.absent_paths)?;
        self.admit_unfiltered_files(&listing.visible_paths)?;
        let added_paths =
            self.list_paths_added_by_git(&mut index, &rules, &listing.visible_paths)?;
        self.database.run_transaction(|| {
            self.force_paths(&mut index, &added_paths)?;
            self.update_forced_flags(&mut index, |path| {
                listing.visible_paths.contains(path) || rules.hidden_paths.contains(path)
            })?;
            self.database.set_value(RULES_KEY, &rules)?;
            index.save()
        })?;
        Ok(rules)
    }

    /// Git reads a `.gitignore` that is outside a sparse checkout from its objects.
    fn add_sparse_ignore_rules(
        &self,
        index: &mut IndexEditor<'_>,
        absent_paths: &BTreeSet<String>,
    ) -> Result<()> {
        let paths = absent_paths
            .iter()
            .filter(|path| split_path(path).1 == IGNORE_FILE_NAME);
        let paths = BTreeSet::from_iter(paths.cloned());
        let Some(repository) = self.get_checkout().filter(|_| !paths.is_empty()) else {
            return Ok(());
        };
        for (path, content) in repository.read_paths("HEAD", &paths)? {
            let texts = &mut index.get_directory(split_path(&path).0)?.ignore_texts;
            let text = content.map(|content| String::from_utf8_lossy(&content.bytes).into_owned());
            texts.extend(text.filter(|text| !texts.contains(text)));
        }
        Ok(())
    }

    pub(super) fn has_file(&self, path: &str) -> bool {
        self.layout
            .get_root()
            .join(path)
            .symlink_metadata()
            .is_ok_and(|metadata| !metadata.is_dir())
    }

    /// Lists the untracked files that predate the thread. They are not recorded until an agent
    /// edits them, git adds them, or `cdg add` names them.
    pub fn list_preexisting_paths(&self) -> Result<BTreeSet<String>> {
        Ok(self
            .database
            .get_value(PREEXISTING_PATHS_KEY)?
            .unwrap_or_default())
    }

    fn note_nested_checkouts(&self, untracked_paths: &BTreeSet<String>) -> Result<()> {
        let paths = untracked_paths.iter().filter(|path| path.ends_with('/'));
        let checkouts = Vec::from_iter(paths.filter_map(|path| self.identify_file(path)));
        self.database
            .set_value(PREEXISTING_CHECKOUTS_KEY, &checkouts)
    }

    /// Notes the filtered files and nested checkouts once in a database that has cached rules but lacks
    /// them, as those of release 0.3 do.
    fn migrate_private_files(
        &self,
        index: &mut IndexEditor<'_>,
        settings: &Settings,
    ) -> Result<()> {
        let has_value =
            |key| -> Result<bool> { Ok(self.database.get_value::<IgnoredAny>(key)?.is_some()) };
        if has_value(PREEXISTING_CHECKOUTS_KEY)? || !has_value(RULES_KEY)? {
            return Ok(());
        }
        self.note_filtered_files(index, settings)?;
        let paths = self
            .get_checkout()
            .map(|repository| repository.list_untracked_paths());
        self.note_nested_checkouts(&paths.transpose()?.unwrap_or_default())
    }

    /// Notes the untracked files, apart from those that the directory's `previous` thread recorded.
    pub fn note_preexisting_paths(&self, previous: Option<&Capture>) -> Result<()> {
        let Some(repository) = self.get_checkout() else {
            return Ok(());
        };
        let mut index = IndexEditor::new(&previous.unwrap_or(self).database);
        let mut paths = BTreeSet::new();
        let untracked_paths = repository.list_untracked_paths()?;
        self.note_nested_checkouts(&untracked_paths)?;
        for path in untracked_paths
            .into_iter()
            .filter(|path| !path.ends_with('/'))
        {
            if index.get_entry(&path)?.is_none() && !is_ignored_by_default(&path) {
                paths.insert(path);
            }
        }
        if let Some(previous) = previous {
            let mut absent_paths = previous.list_preexisting_paths()?;
            absent_paths.retain(|path| !self.has_file(path));
            if !absent_paths.is_empty() && self.has_stash()? {
                paths.append(&mut absent_paths);
            }
        }
        let files = Vec::from_iter(paths.iter().filter_map(|path| self.identify_file(path)));
        self.database.set_value(PREEXISTING_FILES_KEY, &files)?;
        self.database.set_value(PREEXISTING_PATHS_KEY, &paths)
    }

    /// Call this when recording is disabled. It notes the new files, but not their content.
    pub(crate) fn note_unscanned_files(&self) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let paths = self.scan_disk(&Scope::All, None)?.created_paths.into_iter();
        let files = paths.filter_map(|path| Some((self.identify_file(&path)?, path)));
        self.database
            .set_value(UNSCANNED_FILES_KEY, &Vec::from_iter(files))
    }

    /// Lists the files of [`Self::note_unscanned_files`] that are still at their paths.
    fn list_unscanned_files(&self) -> Result<BTreeSet<String>> {
        let mut files: Vec<(FileIdentity, String)> =
            (self.database.get_value(UNSCANNED_FILES_KEY)?).unwrap_or_default();
        files.retain(|(identity, path)| self.identify_file(path) == Some(*identity));
        Ok(files.into_iter().map(|(_, path)| path).collect())
    }

    /// Adds the untracked files that appeared after `time_ms` to those that predate the thread, unless they
    /// are recorded files that have moved. `read_recorded` returns the recorded content at a path.
    pub(crate) fn exclude_new_files(
        &self,
        time_ms: u64,
        mut read_recorded: impl FnMut(&str) -> Result<Option<FileContent>>,
    ) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let state = self.scan_disk(&Scope::All, None)?;
        let (mut index, mut paths) = (IndexEditor::new(&self.database), BTreeSet::new());
        let earlier_paths = self.list_unscanned_files()?;
        for path in state.created_paths.iter().chain(&state.unsettled_paths) {
            let has_changed = |path: &str| {
                !Metadata::read(&self.layout.get_root().join(path))
                    .is_ok_and(|metadata| metadata.get_change_time_ms() < time_ms)
            };
            // The files of a moved directory keep their times.
            let mut is_new = has_changed(path);
            for directory in list_ancestors(path)
                .skip(1)
                .filter(|directory| !earlier_paths.contains(path) && has_changed(directory))
            {
                let (parent, name) = split_path(directory);
                is_new |= !index.get_directory(parent)?.subdirectories.contains(name);
            }
            if is_new && index.get_entry(path)?.is_none() {
                paths.insert(path.clone());
            }
        }
        let (mut removed, mut replaced, mut created) = (Vec::new(), Vec::new(), Vec::new());
        let has_earlier_file = !earlier_paths.is_disjoint(&paths);
        for FileChange { path, content } in state.changes {
            match content {
                None => removed.extend(read_recorded(&path)?.map(|content| (path, content))),
                Some(content) if paths.contains(&path) => created.push((path, content)),
                Some(_) if has_earlier_file => {
                    replaced.extend(read_recorded(&path)?.map(|content| (path, content)))
                }
                Some(_) => {}
            }
        }
        // A new file may have taken the old path. A later file with that text may be a private copy.
        let earlier = Vec::from_iter(
            created
                .iter()
                .filter(|(path, _)| earlier_paths.contains(path)),
        );
        for (_, index) in match_renames(&Vec::from_iter(&replaced), &earlier) {
            paths.remove(&earlier[index].0);
        }
        for (_, index) in match_renames(&Vec::from_iter(&removed), &Vec::from_iter(&created)) {
            paths.remove(&created[index].0);
        }
        if let Some(repository) = self.get_checkout() {
            paths = &paths & &repository.list_untracked_paths()?;
        }
        self.add_preexisting_paths(paths)
    }

    pub(super) fn identify_file(&self, path: &str) -> Option<FileIdentity> {
        let metadata = self.layout.get_root().join(path).symlink_metadata().ok()?;
        Some((metadata.ino(), metadata.created().ok()?))
    }

    pub(super) fn list_preexisting_files(&self) -> Result<BTreeSet<FileIdentity>> {
        Ok(self
            .database
            .get_value(PREEXISTING_FILES_KEY)?
            .unwrap_or_default())
    }

    /// Notes those of `created_paths` that a file which predates the thread has moved to. Returns
    /// whether there are any.
    pub(super) fn follow_preexisting_files(&self, mut created_paths: Vec<&String>) -> Result<bool> {
        if created_paths.is_empty() {
            return Ok(false);
        }
        let files = self.list_preexisting_files()?;
        created_paths.retain(|path| {
            !files.is_empty()
                && self
                    .identify_file(path)
                    .is_some_and(|file| files.contains(&file))
        });
        if created_paths.is_empty() {
            return Ok(false);
        }
        self.add_preexisting_paths(created_paths.into_iter().cloned())?;
        Ok(true)
    }

    /// If one of `created_paths` is in a former nested checkout that predates the thread, notes that
    /// checkout's files, apart from `written_paths`, and returns `true`.
    pub(super) fn follow_preexisting_checkouts(
        &self,
        created_paths: &[&str],
        written_paths: &[String],
    ) -> Result<bool> {
        let mut checkouts: BTreeSet<FileIdentity> = self
            .database
            .get_value(PREEXISTING_CHECKOUTS_KEY)?
            .unwrap_or_default();
        let Some(repository) = self.get_checkout().filter(|_| !checkouts.is_empty()) else {
            return Ok(false);
        };
        let mut directories =
            BTreeSet::from_iter(created_paths.iter().flat_map(|path| list_ancestors(path)));
        directories.retain(|path| {
            self.identify_file(path)
                .is_some_and(|identity| checkouts.remove(&identity))
        });
        if directories.is_empty() {
            return Ok(false);
        }
        let mut paths = repository.list_untracked_paths()?;
        paths.extend(created_paths.iter().map(|path| (*path).to_owned()));
        paths.retain(|path| {
            !written_paths.contains(path)
                && list_ancestors(path).any(|path| directories.contains(path))
        });
        self.database.run_transaction(|| {
            self.add_preexisting_paths(paths)?;
            self.database
                .set_value(PREEXISTING_CHECKOUTS_KEY, &checkouts)
        })?;
        Ok(true)
    }

    pub(super) fn add_preexisting_paths(
        &self,
        new_paths: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let mut paths = self.list_preexisting_paths()?;
        paths.extend(new_paths);
        // Git may have added a new path already.
        self.invalidate_rules()?;
        self.database.set_value(PREEXISTING_PATHS_KEY, &paths)
    }

    /// Keeps a fork from recording copies of the files that predate the thread in its `parent`.
    pub fn inherit_preexisting_paths(&self, parent: &Capture) -> Result<()> {
        self.inherit_preexisting_files(parent)?;
        self.database
            .set_value(PREEXISTING_PATHS_KEY, &parent.list_preexisting_paths()?)
    }

    /// Keeps the files that predate the thread in `parent` unrecorded if they move to this directory.
    pub fn inherit_preexisting_files(&self, parent: &Capture) -> Result<()> {
        let files = &self.list_preexisting_files()? | &parent.list_preexisting_files()?;
        self.database.set_value(PREEXISTING_FILES_KEY, &files)
    }

    /// `git stash pop` may bring back an absent file.
    fn has_stash(&self) -> Result<bool> {
        Ok(match &self.repository {
            Some(repository) => repository.resolve_commit("refs/stash")?.is_some(),
            None => false,
        })
    }

    /// Before a call writes `paths`, notes the absent files there that predate the thread. They stay
    /// private, because the call may be denied and they may return.
    pub(super) fn note_absent_files(&self, call_key: &str, paths: &[String]) -> Result<()> {
        let known_paths = self.list_preexisting_paths()?;
        let is_absent = |path: &&String| known_paths.contains(*path) && !self.has_file(path);
        let paths = Vec::from_iter(paths.iter().filter(is_absent));
        if paths.is_empty() {
            return Ok(());
        }
        let mut call_keys = self.load_creating_calls()?;
        call_keys.extend(
            paths
                .into_iter()
                .map(|path| (path.clone(), call_key.to_owned())),
        );
        self.database.set_value(CREATING_CALLS_KEY, &call_keys)
    }

    /// After a call has written `paths`, notes that the files which it created have no older text.
    pub(super) fn confirm_created_files(&self, call_key: &str, paths: &[String]) -> Result<()> {
        let mut call_keys = self.load_creating_calls()?;
        let created = call_keys.extract_if(.., |path, key| key == call_key && paths.contains(path));
        let created_paths = Vec::from_iter(created.map(|(path, _)| path));
        if created_paths.is_empty() {
            return Ok(());
        }
        self.remove_admitted_paths(&created_paths)?;
        self.database.set_value(CREATING_CALLS_KEY, &call_keys)
    }

    fn load_creating_calls(&self) -> Result<BTreeMap<String, String>> {
        Ok(self
            .database
            .get_value(CREATING_CALLS_KEY)?
            .unwrap_or_default())
    }

    /// Makes the next scan read git's configuration and index again.
    pub fn invalidate_rules(&self) -> Result<()> {
        self.database.set_value(RULES_KEY, &FileRules::default())
    }

    /// Lets the next scan find those of `paths` that predate the thread.
    pub(super) fn admit_preexisting_paths<'a>(
        &self,
        index: &mut IndexEditor<'_>,
        paths: impl IntoIterator<Item = &'a String>,
    ) -> Result<()> {
        let mut preexisting_paths = self.list_preexisting_paths()?;
        let (mut files, mut admitted_paths) =
            (self.list_preexisting_files()?, self.list_admitted_paths()?);
        for path in paths {
            if let Some(file) = self.identify_file(path) {
                files.remove(&file);
            }
            if preexisting_paths.remove(path) {
                index.get_directory(split_path(path).0)?.fingerprint = Default::default();
                self.forget_excluded_entry(path)?;
                admitted_paths.extend(self.has_file(path).then(|| path.clone()));
            }
        }
        self.database
            .set_value(ADMITTED_PATHS_KEY, &admitted_paths)?;
        self.database.set_value(PREEXISTING_FILES_KEY, &files)?;
        self.database
            .set_value(PREEXISTING_PATHS_KEY, &preexisting_paths)
    }

    /// Lists the files that predate the thread and have been admitted, but not yet recorded.
    pub fn list_admitted_paths(&self) -> Result<BTreeSet<String>> {
        Ok(self
            .database
            .get_value(ADMITTED_PATHS_KEY)?
            .unwrap_or_default())
    }

    pub fn remove_admitted_paths(&self, recorded_paths: &[String]) -> Result<()> {
        self.database.run_transaction(|| {
            let mut paths = self.list_admitted_paths()?;
            for path in recorded_paths {
                paths.remove(path);
            }
            self.database.set_value(ADMITTED_PATHS_KEY, &paths)
        })
    }

    pub(crate) fn create_ignore_rules(&self, settings: &Settings) -> Result<Arc<IgnoreRules>> {
        let user_file = settings
            .excludes_file
            .iter()
            .map(|path| self.layout.get_root().join(path));
        let repository_file = self
            .repository
            .iter()
            .map(|repository| repository.get_exclude_path());
        Ok(IgnoreRules::create_base(
            user_file.chain(repository_file).collect(),
            settings.ignores_case,
            self.list_private_paths()?,
        ))
    }

    /// Returns whether the text of the file at `path`, which need not exist, stays out of the thread:
    /// a scan skips the file, or records only the output of its filter.
    pub fn is_ignored(&self, path: &str) -> Result<bool> {
        let (rules, _) = self.load_rules()?;
        if self.is_skipped(&rules, path)? || self.list_filtered_paths()?.contains(path) {
            return Ok(true);
        }
        match &self.repository {
            Some(repository) if rules.settings.has_filters => {
                repository.has_filter(&rules.settings, path)
            }
            _ => Ok(false),
        }
    }

    fn is_skipped(&self, rules: &FileRules, path: &str) -> Result<bool> {
        if !is_recordable_path(path) || rules.hidden_paths.contains(path) {
            return Ok(true);
        }
        let mut index = IndexEditor::new(&self.database);
        if index.get_entry(path)?.is_some_and(|entry| entry.is_forced) {
            return Ok(false);
        }
        Ok(self
            .load_ignore_rules(rules, &mut index, path)?
            .is_ignored(path, false))
    }

    /// Returns those of `candidates` that an ignore rule matches. Each says whether it is a directory.
    pub fn select_ignored_paths(
        &self,
        candidates: BTreeSet<(String, bool)>,
    ) -> Result<Vec<String>> {
        self.apply_ignore_rules(&self.load_rules()?.0, candidates)
    }

    /// As [`Self::select_ignored_paths`], with the current `rules`.
    pub(super) fn apply_ignore_rules(
        &self,
        rules: &FileRules,
        candidates: BTreeSet<(String, bool)>,
    ) -> Result<Vec<String>> {
        let mut index = IndexEditor::new(&self.database);
        let (mut rules_by_directory, mut paths) = (HashMap::new(), Vec::new());
        for (path, is_directory) in candidates {
            let ignore_rules = match rules_by_directory.entry(split_path(&path).0.to_owned()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(self.load_ignore_rules(rules, &mut index, &path)?)
                }
            };
            paths.extend(ignore_rules.is_ignored(&path, is_directory).then_some(path));
        }
        Ok(paths)
    }

    /// Returns the ignore rules of the directory that has `path`.
    fn load_ignore_rules(
        &self,
        rules: &FileRules,
        index: &mut IndexEditor<'_>,
        path: &str,
    ) -> Result<Arc<IgnoreRules>> {
        let root = self.open_root()?;
        let mut ignore_rules = self.create_ignore_rules(&rules.settings)?;
        for directory in list_ancestors(path) {
            let texts = &mut index.get_directory(directory)?.ignore_texts;
            if let Ok(Some(handle)) = root.open_descendant(directory, false) {
                update_ignore_texts(&handle, texts)
                    .add_context("read the ignore rules of", directory)?;
            }
            ignore_rules = ignore_rules.enter_directory(directory, texts);
        }
        Ok(ignore_rules)
    }

    /// Converts `files` in place.
    pub fn convert_files(
        &self,
        settings: &Settings,
        conversion: Conversion,
        mut files: Vec<(&str, &mut FileContent)>,
    ) -> Result<ConversionReport> {
        let Some(repository) = self.repository.as_ref().filter(|_| !files.is_empty()) else {
            return Ok(ConversionReport::default());
        };
        let inputs = Vec::from_iter(files.iter().map(|(_, content)| content.bytes.clone()));
        let borrowed = files
            .iter_mut()
            .map(|(path, content)| (*path, &mut **content));
        // A checkout's own read of the attributes must not count as that of the user's git.
        let should_reset_time =
            matches!(conversion, Conversion::Smudge) && self.has_unread_attributes()?;
        let mut report = repository.convert_files(settings, conversion, borrowed.collect())?;
        let results = files
            .iter()
            .zip(inputs)
            .map(|((path, content), input)| (*path, content.bytes != input));
        self.check_filters(conversion, results, &mut report)?;
        if should_reset_time {
            self.reset_attributes_time()?;
        }
        Ok(report)
    }

    /// Returns the stored form of `content`, which was at `path`, unless it may not be recorded.
    pub fn clean_content(
        &self,
        path: &str,
        mut content: FileContent,
    ) -> Result<Option<FileContent>> {
        let (rules, _) = self.load_rules()?;
        if self.is_skipped(&rules, path)? {
            return Ok(None);
        }
        let entry = IndexEditor::new(&self.database).get_entry(path)?;
        content.mode = rules
            .settings
            .get_stored_mode(content.mode, entry.map(|entry| entry.mode));
        let report = self.convert_files(
            &rules.settings,
            Conversion::CleanDetached,
            vec![(path, &mut content)],
        )?;
        self.load_marked_files()?.remove_markers(path, &mut content);
        Ok(report.failures.is_empty().then_some(content))
    }

    /// Makes scans record the file at `path`, even if an ignore rule matches it or it predates the thread.
    pub fn force_file(&mut self, path: &str) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let (root, rules) = (self.open_root()?, self.refresh_rules()?);
        let check_file = || {
            if !is_recordable_path(path) {
                return Err(Error::other("the path is reserved"));
            }
            if rules.hidden_paths.contains(path) {
                return Err(Error::other(
                    "git hides its changes, by skip-worktree or assume-unchanged",
                ));
            }
            let (directory, name) = split_path(path);
            let handle = root
                .open_descendant(directory, false)?
                .ok_or(ErrorKind::NotFound)?;
            handle.read_file(
                name,
                &handle
                    .get_child_metadata(name)?
                    .ok_or(ErrorKind::NotFound)?,
            )
        };
        check_file().add_context("add", path)?;
        let mut index = IndexEditor::new(&self.database);
        self.database.run_transaction(|| {
            self.add_named_path(&mut index, path)?;
            self.forget_filter(path)?;
            index.save()
        })
    }

    /// Drops the ignore rules that are no longer in any `.gitignore`.
    pub fn reset_ignore_rules(&mut self) -> Result<()> {
        let _lock = self.layout.acquire_lock(LockKind::Scan)?;
        let mut index = IndexEditor::new(&self.database);
        let mut digests = Vec::new();
        for path in self.database.list_directories()? {
            let record = index.get_directory(&path)?;
            for text in record
                .ignore_texts
                .drain(..)
                .filter(|text| !text.starts_with(FOLLOWED_TEXT_PREFIX))
            {
                digests.extend(text.lines().map(|line| compute_rule_digest(&path, line)));
            }
            record.fingerprint = Default::default();
        }
        self.database.run_transaction(|| {
            self.add_paths(DROPPED_RULES_KEY, digests)?;
            self.clear_private_paths()?;
            self.invalidate_rules()?;
            index.save()
        })
    }

    /// Adds the ignore rules that `other` has retained.
    pub fn inherit_ignore_rules(&self, other: &Capture) -> Result<()> {
        let (mut index, mut other_index) = (
            IndexEditor::new(&self.database),
            IndexEditor::new(&other.database),
        );
        for path in other.database.list_directories_with_ignore_rules()? {
            for text in &other_index.get_directory(&path)?.ignore_texts {
                let texts = &mut index.get_directory(&path)?.ignore_texts;
                if !texts.contains(text) {
                    texts.push(text.clone());
                }
            }
        }
        self.database.run_transaction(|| {
            self.inherit_private_paths(other)?;
            index.save()
        })
    }
}
