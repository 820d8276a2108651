//! Invariant: a file whose text has stayed out of the thread does so until `git add` or `cdg add`
//! admits it. A move does not, nor does a change of the ignore rules or attributes, which anyone can send.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::Capture;
use super::disk_state::DiskState;
use super::file_rules::{ADMITTED_PATHS_KEY, FileIdentity};
use super::index_editor::IndexEditor;
use crate::disk::ignore_rules::is_ignored_by_default;
use crate::disk::index::IndexEntry;
use crate::disk::scan::Scan;
use crate::disk::{list_ancestors, split_path};
use crate::error::Result;
use crate::git::{Conversion, ConversionReport, Settings};

/// The files and directories that scans have left out, and that existed at the last complete one.
const EXCLUDED_ENTRIES_KEY: &str = "excluded_entries";
/// The paths of those that have lost their ignore rule.
const PRIVATE_PATHS_KEY: &str = "private_paths";
/// The files whose text a filter has kept out of the thread.
const FILTERED_PATHS_KEY: &str = "filtered_paths";

#[derive(Serialize, Deserialize)]
struct ExcludedEntry {
    is_directory: bool,
    identity: Option<FileIdentity>,
}

/// Editors and downloads write under such a name, and then move the file into place.
pub(super) fn is_staging_path(path: &str) -> bool {
    is_ignored_by_default(path) && !split_path(path).1.starts_with(".env")
}

impl Capture {
    pub(super) fn load_paths(&self, key: &str) -> Result<BTreeSet<String>> {
        Ok(self.database.get_value(key)?.unwrap_or_default())
    }

    pub(super) fn add_paths(
        &self,
        key: &str,
        new_paths: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let mut paths = self.load_paths(key)?;
        let old_count = paths.len();
        paths.extend(new_paths);
        if paths.len() > old_count {
            self.database.set_value(key, &paths)?;
        }
        Ok(())
    }

    pub(super) fn list_private_paths(&self) -> Result<BTreeSet<String>> {
        self.load_paths(PRIVATE_PATHS_KEY)
    }

    pub(super) fn list_filtered_paths(&self) -> Result<BTreeSet<String>> {
        self.load_paths(FILTERED_PATHS_KEY)
    }

    /// Notes each indexed file that has a filter, and whose stored form differs from the disk.
    pub(super) fn note_filtered_files(
        &self,
        index: &mut IndexEditor<'_>,
        settings: &Settings,
    ) -> Result<()> {
        if !settings.has_filters {
            return Ok(());
        }
        let (known_paths, mut new_paths) = (self.list_filtered_paths()?, Vec::new());
        for path in self.list_indexed_filtered_paths(settings)? {
            if !known_paths.contains(&path)
                && let Some(entry) = index.get_entry(&path)?
                && (self.read_disk_file(&path))
                    .is_none_or(|content| IndexEntry::new(&content).blob != entry.blob)
            {
                new_paths.push(path);
            }
        }
        self.add_paths(FILTERED_PATHS_KEY, new_paths)
    }

    pub(super) fn inherit_private_paths(&self, other: &Capture) -> Result<()> {
        // A rule may have changed since the last scan of `other`.
        if other.layout.get_root() == self.layout.get_root() {
            (self.database).set_value(EXCLUDED_ENTRIES_KEY, &other.load_excluded_entries()?)?;
        }
        self.add_paths(PRIVATE_PATHS_KEY, other.list_private_paths()?)?;
        self.add_paths(FILTERED_PATHS_KEY, other.list_filtered_paths()?)
    }

    pub(super) fn clear_private_paths(&self) -> Result<()> {
        self.database.remove_value(EXCLUDED_ENTRIES_KEY)?;
        self.database.remove_value(PRIVATE_PATHS_KEY)
    }

    pub(super) fn forget_filter(&self, path: &str) -> Result<()> {
        let mut paths = self.list_filtered_paths()?;
        paths.remove(path);
        self.database.set_value(FILTERED_PATHS_KEY, &paths)
    }

    /// Forgets the filter of each file that git's index has without one, and in clear text: the file
    /// equals its entry.
    pub(super) fn admit_unfiltered_files(&self, tracked_paths: &BTreeSet<String>) -> Result<()> {
        let Some(repository) = self.get_checkout() else {
            return Ok(());
        };
        let paths = self.list_filtered_paths()?;
        let paths = repository
            .select_unfiltered_paths(paths.intersection(tracked_paths).cloned().collect())?;
        let entries = repository.list_index_entries(&paths.iter().map(String::as_str).collect())?;
        let root = self.open_root()?;
        for entry in entries {
            let path = &entry.path;
            let saved = root.find_file(path).and_then(|(directory, metadata)| {
                directory.read_file(split_path(path).1, &metadata).ok()
            });
            let indexed = repository
                .read_files(std::slice::from_ref(&entry))?
                .pop()
                .flatten();
            if let Some((saved, indexed)) = saved.zip(indexed)
                && saved.bytes == indexed.bytes
            {
                self.forget_filter(path)?;
            }
        }
        Ok(())
    }

    /// Notes that those of `paths` which a scan has left out have a text that no recorded call wrote.
    pub(super) fn admit_excluded_paths(&self, mut paths: Vec<String>) -> Result<()> {
        if !paths.is_empty() {
            let entries = self.load_excluded_entries()?;
            let files =
                HashSet::<_>::from_iter(entries.values().filter_map(|entry| entry.identity));
            paths.retain(|path| {
                entries.contains_key(path)
                    || self
                        .identify_file(path)
                        .is_some_and(|file| files.contains(&file))
            });
        }
        self.add_paths(ADMITTED_PATHS_KEY, paths)
    }

    /// Lists those of `paths` at which an unrecorded file predates the thread, with its creation time.
    pub fn list_preexisting_times(
        &self,
        paths: &BTreeSet<String>,
    ) -> Result<Vec<(String, SystemTime)>> {
        let paths = paths & &self.list_preexisting_paths()?;
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let mut files = self.list_preexisting_files()?;
        let entries = self.load_excluded_entries()?.into_values();
        files.extend(entries.filter_map(|entry| entry.identity));
        let times = paths.into_iter().filter_map(|path| {
            let (_, time) = self
                .identify_file(&path)
                .filter(|file| files.contains(file))?;
            Some((path, time))
        });
        Ok(times.collect())
    }

    pub(super) fn forget_excluded_entry(&self, path: &str) -> Result<()> {
        let mut entries = self.load_excluded_entries()?;
        if entries.remove(path).is_some() {
            self.database.set_value(EXCLUDED_ENTRIES_KEY, &entries)?;
        }
        Ok(())
    }

    fn load_excluded_entries(&self) -> Result<BTreeMap<String, ExcludedEntry>> {
        Ok(self
            .database
            .get_value(EXCLUDED_ENTRIES_KEY)?
            .unwrap_or_default())
    }

    /// Makes the next scan list every directory, if none has noted the excluded entries yet.
    pub(super) fn request_excluded_entries(&self, index: &mut IndexEditor<'_>) -> Result<()> {
        if self
            .database
            .get_value::<serde::de::IgnoredAny>(EXCLUDED_ENTRIES_KEY)?
            .is_none()
        {
            for path in self.database.list_directories()? {
                index.get_directory(&path)?.fingerprint = Default::default();
            }
        }
        Ok(())
    }

    pub(super) fn is_absent(&self, scan: &Scan, path: &str) -> bool {
        scan.records.contains_key(split_path(path).0)
            && self
                .layout
                .get_root()
                .join(path)
                .symlink_metadata()
                .is_err()
    }

    /// A partial scan confirms nothing, because it may have missed the other half of a move.
    pub(super) fn is_confirmed_absent(&self, state: &DiskState, path: &str) -> bool {
        state.is_complete
            && state.records.contains_key(split_path(path).0)
            && self
                .layout
                .get_root()
                .join(path)
                .symlink_metadata()
                .is_err()
    }

    /// Call this inside the database transaction that spools the changes of `state`.
    pub(super) fn save_excluded_entries(&self, state: &DiskState) -> Result<()> {
        if state.records.is_empty() {
            return Ok(());
        }
        let (mut entries, root) = (self.load_excluded_entries()?, self.layout.get_root());
        self.save_text_samples(state)?;
        entries.retain(|path, _| !self.is_confirmed_absent(state, path));
        for change in &state.changes {
            entries.remove(&change.path);
        }
        for path in state
            .excluded_paths
            .iter()
            .filter(|path| !is_staging_path(path))
        {
            let is_directory = root
                .join(path)
                .symlink_metadata()
                .is_ok_and(|metadata| metadata.is_dir());
            entries.insert(
                path.clone(),
                ExcludedEntry {
                    is_directory,
                    identity: self.identify_file(path),
                },
            );
        }
        self.database.set_value(EXCLUDED_ENTRIES_KEY, &entries)
    }

    /// Excludes each new file of `scan` that is, or is inside, an entry that the last scan excluded:
    /// it has that entry's path, or the entry is gone and had its name, inode or text. Returns whether there are any.
    pub(super) fn follow_excluded_entries(
        &self,
        scan: &Scan,
        written_paths: &[String],
    ) -> Result<bool> {
        let mut new_entries = BTreeSet::new();
        for change in scan
            .changes
            .iter()
            .filter(|change| change.old_entry.is_none() && change.file.is_some())
        {
            new_entries.extend(
                list_ancestors(&change.path)
                    .skip(1)
                    .map(|path| (path, true)),
            );
            new_entries.insert((change.path.as_str(), false));
        }
        if new_entries.is_empty() {
            return Ok(false);
        }
        let new_files = new_entries.iter().filter(|(_, is_directory)| !is_directory);
        if self.follow_preexisting_checkouts(
            &Vec::from_iter(new_files.map(|(path, _)| *path)),
            written_paths,
        )? {
            return Ok(true);
        }
        let entries = self.load_excluded_entries()?;
        let (mut by_name, mut by_identity) = (HashMap::new(), HashMap::new());
        for (path, entry) in &entries {
            by_identity.extend(entry.identity.map(|identity| (identity, path)));
            if self.is_absent(scan, path) {
                by_name.insert((split_path(path).1, entry.is_directory), path);
            }
        }
        let (preexisting_paths, mut moved_paths, mut private_paths) =
            (self.list_preexisting_paths()?, Vec::new(), Vec::new());
        let mut old_index = IndexEditor::new(&self.database);
        let mut arrived_entries = Vec::new();
        for (path, is_directory) in new_entries {
            let (parent, name) = split_path(path);
            if !is_directory
                || !old_index
                    .get_directory(parent)?
                    .subdirectories
                    .contains(name)
            {
                arrived_entries.push((path, is_directory));
            }
        }
        let mut sources = self.find_sources_by_text(scan, written_paths)?;
        sources.retain(|_, source| entries.contains_key(source));
        let arrived_paths = arrived_entries.iter().map(|(path, _)| *path);
        sources.append(&mut self.find_source_directories(scan, arrived_paths)?);
        for (path, is_directory) in arrived_entries {
            let name = split_path(path).1;
            let own = entries
                .get_key_value(path)
                .filter(|(_, entry)| entry.is_directory == is_directory);
            let is_written = written_paths.iter().any(|written| written == path);
            let source = own.map(|(path, _)| path).or_else(|| {
                let named = by_name.get(&(name, is_directory)).filter(|_| !is_written);
                named
                    .or_else(|| by_identity.get(&self.identify_file(path)?))
                    .copied()
            });
            match source.or(sources.get(path)) {
                Some(source) if preexisting_paths.contains(source) => {
                    moved_paths.push(path.to_owned())
                }
                Some(_) => private_paths.push(path.to_owned()),
                None => {}
            }
        }
        if moved_paths.is_empty() && private_paths.is_empty() {
            return Ok(false);
        }
        self.database.run_transaction(|| {
            for path in &private_paths {
                let message = format!("{path} has lost its ignore rule, but is recorded only after `git add` or `cdg add`");
                self.database.add_warning(&message, 1)?;
            }
            self.add_paths(PRIVATE_PATHS_KEY, private_paths)?;
            self.add_preexisting_paths(moved_paths)
        })?;
        Ok(true)
    }

    /// Admits each recorded file that has moved to the path of one that predates the thread.
    /// Returns whether there are any.
    pub(super) fn admit_moved_files(
        &self,
        scan: &Scan,
        preexisting_paths: &BTreeSet<String>,
    ) -> Result<bool> {
        let removed_digests =
            HashSet::<u64>::from_iter(scan.list_removals().map(|(_, digest)| digest));
        if removed_digests.is_empty() {
            return Ok(false);
        }
        let entries = self.load_excluded_entries()?;
        let is_new = |path: &&String| {
            entries
                .get(*path)
                .is_none_or(|entry| entry.identity != self.identify_file(path))
        };
        if self.follow_forced_files(scan, scan.ignored_paths.iter().filter(is_new))? {
            return Ok(true);
        }
        let is_moved = |path: &&String| {
            preexisting_paths.contains(*path)
                && is_new(path)
                && self
                    .read_disk_digest(path)
                    .is_some_and(|digest| removed_digests.contains(&digest))
        };
        let paths = Vec::from_iter(scan.ignored_paths.iter().filter(is_moved).cloned());
        if paths.is_empty() {
            return Ok(false);
        }
        let mut index = IndexEditor::new(&self.database);
        self.database.run_transaction(|| {
            self.admit_preexisting_paths(&mut index, &paths)?;
            index.save()
        })?;
        self.remove_admitted_paths(&paths)?;
        Ok(true)
    }

    /// Notes the new path of each filtered file that `scan` found moved. Returns all filtered paths.
    pub(super) fn follow_filtered_files(
        &self,
        scan: &Scan,
        written_paths: &[String],
    ) -> Result<BTreeSet<String>> {
        if scan.changes.iter().all(|change| change.old_entry.is_some()) {
            return Ok(BTreeSet::new());
        }
        let paths = self.list_filtered_paths()?;
        let removals = scan
            .list_removals()
            .filter(|(path, _)| paths.contains(*path));
        let (old_paths, digests): (Vec<_>, HashSet<_>) = removals
            .map(|(path, digest)| (path.as_str(), digest))
            .unzip();
        if old_paths.is_empty() {
            return Ok(paths);
        }
        // A file that was also edited keeps its name or most of its text, or after `git mv` its object in git's index.
        let names = HashSet::<_>::from_iter(old_paths.iter().map(|path| split_path(path).1));
        let mut staged_paths = HashSet::new();
        if let Some(repository) = self.get_checkout() {
            // `HEAD` may have no commit.
            let old_entries = repository.list_tree("HEAD", &old_paths).unwrap_or_default();
            let objects =
                HashSet::<_>::from_iter(old_entries.into_iter().map(|entry| entry.object));
            let entries = repository.list_index_entries(
                &scan
                    .changes
                    .iter()
                    .map(|change| change.path.as_str())
                    .collect(),
            )?;
            staged_paths.extend(
                entries
                    .into_iter()
                    .filter(|entry| objects.contains(&entry.object))
                    .map(|entry| entry.path),
            );
        }
        let sources = self.find_sources_by_text(scan, written_paths)?;
        let moves = scan.changes.iter().filter(|change| {
            (change.old_entry.is_none()
                && (names.contains(split_path(&change.path).1)
                    || sources.contains_key(change.path.as_str())
                    || staged_paths.contains(&change.path)))
                || (self.read_disk_digest(&change.path))
                    .is_some_and(|digest| digests.contains(&digest))
        });
        self.add_paths(FILTERED_PATHS_KEY, moves.map(|change| change.path.clone()))?;
        Ok(paths)
    }

    /// Adds a failure to `report` for each file that has lost its filter. `results` say for each
    /// path whether the conversion changed its bytes.
    pub(super) fn check_filters<'a>(
        &self,
        conversion: Conversion,
        results: impl Iterator<Item = (&'a str, bool)>,
        report: &mut ConversionReport,
    ) -> Result<()> {
        let (known_paths, mut new_paths) = (self.list_filtered_paths()?, Vec::new());
        let current_paths = BTreeSet::from_iter(report.filtered_paths.clone());
        for (path, is_changed) in results {
            if current_paths.contains(path) {
                new_paths.extend(is_changed.then(|| path.to_owned()));
            } else if known_paths.contains(path) && !matches!(conversion, Conversion::Smudge) {
                let reason = "it has lost its git filter; `cdg add` records it in clear text";
                report.failures.insert(path.to_owned(), reason.to_owned());
                report.filtered_paths.push(path.to_owned());
            }
        }
        self.add_paths(FILTERED_PATHS_KEY, new_paths)
    }
}
