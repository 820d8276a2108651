//! Which files are recorded although an ignore rule matches them: those that git tracks now, and
//! those that `cdg add` has named. One that a built-in rule matches must also come from the import.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use super::Capture;
use super::file_rules::{ADMITTED_PATHS_KEY, FileRules};
use super::index_editor::IndexEditor;
use crate::disk::content::FileContent;
use crate::disk::ignore_rules::is_ignored_by_default;
use crate::disk::index::{DirectoryRecord, IndexEntry};
use crate::disk::scan::{Scan, Scope};
use crate::disk::{is_recordable_path, join_path, list_ancestors, split_path};
use crate::error::{IoContext, Result};

const NAMED_PATHS_KEY: &str = "named_paths";
/// The tracked paths that a built-in rule matches, and that are or were recorded.
const TRACKED_DEFAULT_PATHS_KEY: &str = "tracked_default_paths";
/// In a directory without a repository, the moved files that are forced until the rules are refreshed.
const MOVED_PATHS_KEY: &str = "forced_moved_paths";

/// Lists the old and the new directory of each removed file whose name exactly one new file has.
fn list_directory_moves(scan: &Scan) -> BTreeSet<(&str, &str)> {
    let mut targets = HashMap::new();
    for change in scan
        .changes
        .iter()
        .filter(|change| change.old_entry.is_none())
    {
        let (directory, name) = split_path(&change.path);
        targets
            .entry(name)
            .and_modify(|target| *target = None)
            .or_insert(Some(directory));
    }
    let sources = scan.list_removals().map(|(path, _)| split_path(path));
    sources
        .filter_map(|(directory, name)| Some((directory, (*targets.get(name)?)?)))
        .collect()
}

impl Capture {
    /// Exempts `paths` from the ignore rules, and makes the next scan read those that are new.
    pub(super) fn force_paths(
        &self,
        index: &mut IndexEditor<'_>,
        paths: &BTreeSet<String>,
    ) -> Result<()> {
        let (mut new_paths, mut unrecorded_paths) = (Vec::new(), Vec::new());
        for path in paths
            .iter()
            .filter(|path| is_recordable_path(path) && self.has_file(path))
        {
            let entry = index.get_entry(path)?;
            unrecorded_paths.extend(entry.is_none().then(|| path.clone()));
            let entry = entry.unwrap_or(IndexEntry::UNREAD);
            if !entry.is_forced {
                index.insert_entry(
                    path,
                    IndexEntry {
                        is_forced: true,
                        ..entry
                    },
                )?;
                new_paths.push(path.clone());
            }
        }
        self.request_scan(new_paths)?;
        self.admit_excluded_paths(unrecorded_paths)?;
        self.admit_preexisting_paths(index, paths)
    }

    /// Notes the newly forced files of `scan` that predate the thread, although no scan has seen them,
    /// as in an ignored directory. A recorded file that may have moved there keeps its history.
    pub(super) fn admit_older_forced_files(&self, scan: &Scan) -> Result<()> {
        let is_unread = |entry: IndexEntry| entry.blob == IndexEntry::UNREAD.blob;
        let changes =
            (scan.changes.iter()).filter(|change| change.old_entry.is_some_and(is_unread));
        let mut paths = Vec::from_iter(changes.map(|change| change.path.clone()));
        if paths.is_empty() {
            return Ok(());
        }
        let directory = self.layout.get_thread_directory();
        let Ok(start_time) = (directory.metadata().add_context("inspect", &directory)?).created()
        else {
            return Ok(());
        };
        // A rename sets the change time, but not the modification time.
        let may_have_moved = |path: &str| {
            let metadata = self.layout.get_root().join(path).symlink_metadata();
            metadata.is_ok_and(|metadata| {
                let time = UNIX_EPOCH
                    + Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
                time >= start_time && metadata.modified().ok() != Some(time)
            })
        };
        let is_unchanged = |path: &str| {
            (self.layout.get_root().join(path).symlink_metadata())
                .and_then(|metadata| metadata.modified())
                .is_ok_and(|time| time < start_time)
        };
        let removed_names =
            BTreeSet::from_iter(scan.list_removals().map(|(path, _)| split_path(path).1));
        paths.retain(|path| {
            (!removed_names.contains(split_path(path).1) || is_unchanged(path))
                && self
                    .identify_file(path)
                    .is_some_and(|(_, time)| time < start_time)
                && !list_ancestors(path)
                    .skip(1)
                    .chain([path.as_str()])
                    .any(may_have_moved)
        });
        self.add_paths(ADMITTED_PATHS_KEY, paths)
    }

    /// Lets one scan record each file that was recorded despite a rule, and has moved unchanged with its directory
    /// to or into one of `ignored_paths`. Returns whether there are any.
    pub(super) fn follow_forced_files<'a>(
        &self,
        scan: &Scan,
        ignored_paths: impl Iterator<Item = &'a String>,
    ) -> Result<bool> {
        let mut by_name = HashMap::<_, Vec<_>>::new();
        for path in ignored_paths {
            let (directory, name) = split_path(path);
            by_name.entry(name).or_default().push(directory);
        }
        let (mut index, mut moves) = (IndexEditor::new(&self.database), Vec::new());
        let directory_moves = list_directory_moves(scan);
        let mut digests = HashMap::new();
        for change in scan.changes.iter().filter(|change| change.file.is_none()) {
            let Some(old) = change.old_entry else {
                continue;
            };
            let source_directory = split_path(&change.path).0;
            let is_source_absent = !self.layout.get_root().join(source_directory).exists();
            for ancestor in list_ancestors(&change.path) {
                let suffix = change.path[ancestor.len()..].trim_start_matches('/');
                let name = suffix.split('/').next().unwrap_or_default();
                for directory in by_name.get(name).into_iter().flatten() {
                    let path = join_path(directory, suffix);
                    let target_directory = split_path(&path).0;
                    let has_directory_moved = directory_moves
                        .contains(&(source_directory, target_directory))
                        || (is_source_absent
                            && !target_directory.is_empty()
                            && index
                                .get_directory(target_directory)?
                                .files
                                .values()
                                .all(|entry| entry.blob == IndexEntry::UNREAD.blob));
                    if !has_directory_moved {
                        continue;
                    }
                    let digest = digests.entry(path.clone()).or_insert_with(|| {
                        self.read_disk_file(&path)
                            .map(|content| IndexEntry::new(&content).disk_digest)
                    });
                    if *digest == Some(old.disk_digest)
                        && index.get_entry(&path)?.is_none_or(|entry| {
                            entry.blob == IndexEntry::UNREAD.blob && !entry.is_forced
                        })
                        && is_recordable_path(&path)
                    {
                        moves.push((change.path.clone(), path));
                    }
                }
            }
        }
        if moves.is_empty() {
            return Ok(false);
        }
        let sources = moves.iter().map(|(source, _)| (source.clone(), false));
        let sources = BTreeSet::from_iter(self.select_ignored_paths(sources.collect())?);
        moves.retain(|(source, _)| sources.contains(source));
        self.database.run_transaction(|| {
            let paths = BTreeSet::from_iter(moves.iter().map(|(_, path)| path.clone()));
            let default_paths = paths.iter().filter(|path| is_ignored_by_default(path));
            self.add_paths(TRACKED_DEFAULT_PATHS_KEY, default_paths.cloned())?;
            if self.repository.is_none() {
                let named_paths = self.load_paths(NAMED_PATHS_KEY)?;
                for (key, is_named) in [(NAMED_PATHS_KEY, true), (MOVED_PATHS_KEY, false)] {
                    let selected = (moves.iter())
                        .filter(|(source, _)| named_paths.contains(source) == is_named);
                    self.add_paths(key, selected.map(|(_, path)| path.clone()))?;
                }
            }
            self.force_paths(&mut index, &paths)?;
            index.save()
        })?;
        Ok(!moves.is_empty())
    }

    pub(super) fn add_named_path(&self, index: &mut IndexEditor<'_>, path: &str) -> Result<()> {
        self.add_paths(NAMED_PATHS_KEY, [path.to_owned()])?;
        self.force_paths(index, &[path.to_owned()].into())
    }

    /// Lists those of `tracked_paths` that a scan would leave out, and that git's index admits.
    pub(super) fn list_paths_added_by_git(
        &self,
        index: &mut IndexEditor<'_>,
        rules: &FileRules,
        tracked_paths: &BTreeSet<String>,
    ) -> Result<BTreeSet<String>> {
        let (mut paths, private_paths) =
            (self.list_preexisting_paths()?, self.list_private_paths()?);
        if let Some(repository) = self.get_checkout() {
            paths.append(&mut repository.list_forced_paths()?);
            let is_private = |path: &&String| {
                list_ancestors(path)
                    .chain([path.as_str()])
                    .any(|path| private_paths.contains(path))
            };
            paths.extend(tracked_paths.iter().filter(is_private).cloned());
            // Git does not know the rules that have left `.gitignore`.
            let mut new_paths = BTreeSet::new();
            for path in tracked_paths {
                if index.get_entry(path)?.is_none() && self.has_file(path) {
                    new_paths.insert((path.clone(), false));
                }
            }
            paths.extend(self.apply_ignore_rules(rules, new_paths)?);
        }
        paths.retain(|path| tracked_paths.contains(path) && !is_ignored_by_default(path));
        let known_paths = self.load_paths(TRACKED_DEFAULT_PATHS_KEY)?;
        paths.extend(known_paths.intersection(tracked_paths).cloned());
        let mut moved_digests = Vec::new();
        for path in known_paths
            .difference(tracked_paths)
            .filter(|path| !self.has_file(path))
        {
            moved_digests.extend(index.get_entry(path)?.map(|entry| entry.disk_digest));
        }
        let is_moved = |path: &&String| {
            !moved_digests.is_empty()
                && is_ignored_by_default(path)
                && self
                    .read_disk_digest(path)
                    .is_some_and(|digest| moved_digests.contains(&digest))
        };
        paths.extend(tracked_paths.iter().filter(is_moved).cloned());
        Ok(paths)
    }

    pub fn matches_index(&self, path: &str) -> Result<bool> {
        let entry = IndexEditor::new(&self.database).get_entry(path)?;
        Ok(entry.is_some_and(|entry| Some(entry.disk_digest) == self.read_disk_digest(path)))
    }

    /// Returns `None` for a file that is unreadable or empty, and so cannot be identified.
    pub(super) fn read_disk_digest(&self, path: &str) -> Option<u64> {
        let content = self.read_disk_file(path)?;
        (!content.bytes.is_empty()).then(|| IndexEntry::new(&content).disk_digest)
    }

    pub(super) fn read_disk_file(&self, path: &str) -> Option<FileContent> {
        let (directory, metadata) = self.open_root().ok()?.find_file(path)?;
        directory.read_file(split_path(path).1, &metadata).ok()
    }

    /// Call this inside a database transaction. Without a repository, the import's flags stay.
    pub(super) fn update_forced_flags(
        &self,
        index: &mut IndexEditor<'_>,
        is_tracked: impl Fn(&str) -> bool,
    ) -> Result<()> {
        if self.repository.is_none() {
            for path in self.load_paths(MOVED_PATHS_KEY)? {
                if let Some(entry) = index.get_entry(&path)? {
                    index.insert_entry(
                        &path,
                        IndexEntry {
                            is_forced: false,
                            ..entry
                        },
                    )?;
                }
            }
            return self.database.remove_value(MOVED_PATHS_KEY);
        }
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
}
