//! Compares the disk with the file index.
//!
//! An unchanged tree costs one `fstatat` for each file, in parallel over directories. A directory
//! is listed, and a file read, only when its fingerprint has changed. A file that cannot be read
//! is skipped, never removed, and so are the files of a file system that has been unmounted.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;

use super::aliases::{Alias, classify_aliases};
use super::content::FileContent;
use super::handle::{DirectoryHandle, DirectoryIdentity, Fingerprint, Metadata};
use super::ignore_rules::{IGNORE_FILE_NAME, IgnoreRules, update_ignore_texts};
use super::index::{DirectoryRecord, IndexEntry};
use super::{STATE_DIRECTORY_NAME, is_reserved_name, join_path, list_ancestors, split_path};
use crate::clock::get_time_ms;
use crate::error::{IoContext, Result};

/// About 1,500 files. Starting a thread for fewer costs a hook more than it saves.
const INDEX_BYTES_PER_THREAD: usize = 100_000;
const MAX_RETAINED_FILE_BYTES: usize = 256 << 10;
const NESTED_CHECKOUT_REASON: &str = "it is another checkout, or a submodule that git has ignored or no longer tracks; run `cdg init` there";
const CHANGED_MOUNT_REASON: &str =
    "a file system was mounted or unmounted there; `cdg add` records the removal of its files";

#[derive(Clone)]
pub enum Scope {
    All,
    /// The paths that a watcher has seen change or, without one, all.
    Changed,
    /// Some files and all their ancestor directories.
    Paths(HashSet<String>),
}

impl Scope {
    pub fn from_paths<'a>(paths: impl IntoIterator<Item = &'a String>) -> Self {
        let expand = |path: &'a String| list_ancestors(path).chain([path.as_str()]);
        Self::Paths(
            paths
                .into_iter()
                .flat_map(expand)
                // Every scan needs the root's record, even if `paths` is empty.
                .chain([""])
                .map(str::to_owned)
                .collect(),
        )
    }

    pub fn contains(&self, directory: &str, name: &str) -> bool {
        match self {
            Self::All | Self::Changed => true,
            Self::Paths(paths) => paths.contains(&join_path(directory, name)),
        }
    }
}

/// A file whose form on disk differs from its index entry.
pub struct DiskChange {
    pub path: String,
    pub old_entry: Option<IndexEntry>,
    /// The content, and the metadata from before it was read. `None` for a removal.
    pub file: Option<(FileContent, Metadata)>,
    /// `false` if the bytes of a large file have been dropped.
    pub is_loaded: bool,
}

impl DiskChange {
    pub fn new(
        path: String,
        old_entry: Option<IndexEntry>,
        mut file: Option<(FileContent, Metadata)>,
    ) -> Self {
        let large_file = file
            .as_mut()
            .filter(|(content, _)| content.bytes.len() > MAX_RETAINED_FILE_BYTES);
        let is_loaded = large_file
            .map(|(content, _)| std::mem::take(&mut content.bytes))
            .is_none();
        Self {
            path,
            old_entry,
            file,
            is_loaded,
        }
    }
}

#[derive(Default)]
pub struct Scan {
    /// Sorted by path.
    pub changes: Vec<DiskChange>,
    /// The files that were read or found absent, whether or not their content has changed.
    pub inspected_paths: Vec<String>,
    /// The records that differ from the stored ones.
    pub records: HashMap<String, DirectoryRecord>,
    /// `(path, reason)` for each file or directory that could not be recorded.
    pub skipped: Vec<(String, String)>,
    /// Whether a path was skipped for an error that another process or a later scan may not get.
    pub has_transient_error: bool,
    /// The excluded files and directories in the directories that were listed, and the changed files
    /// that a rule has come to ignore.
    pub ignored_paths: Vec<String>,
    /// When a name last changed in a directory that was listed.
    pub rename_time_ms: u64,
    /// Whether a `.gitignore` has changed.
    pub has_new_rules: bool,
    /// Whether a name changed in a directory while it was read, so that half of a move may be missing.
    pub has_concurrent_rename: bool,
}

impl Scan {
    pub fn add_change(&mut self, change: DiskChange) {
        self.inspected_paths.push(change.path.clone());
        self.changes.push(change);
    }

    pub fn note_error(&mut self, error: &io::Error) {
        use libc::{EAGAIN, EINTR, EIO, EMFILE, ENFILE, ENOMEM, ESTALE, ETIMEDOUT};
        self.has_transient_error |= matches!(
            error.raw_os_error(),
            Some(EAGAIN | EINTR | EIO | EMFILE | ENFILE | ENOMEM | ESTALE | ETIMEDOUT)
        );
    }

    pub fn sort_changes(&mut self) {
        (self.changes).sort_unstable_by(|left, right| left.path.cmp(&right.path));
    }

    /// Returns the new index entry of a file in a changed directory.
    pub fn find_entry(&self, path: &str) -> Option<&IndexEntry> {
        let (directory, name) = split_path(path);
        self.records.get(directory)?.files.get(name)
    }

    /// Lists the files that no earlier scan has read.
    pub fn list_new_paths(&self) -> impl Iterator<Item = &String> {
        let creations = self.changes.iter().filter(|change| {
            change.file.is_some() && !change.old_entry.is_some_and(|entry| entry.is_read())
        });
        creations.map(|change| &change.path)
    }

    /// Lists the path and the last disk digest of each removed file.
    pub fn list_removals(&self) -> impl Iterator<Item = (&String, u64)> {
        let removals = self.changes.iter().filter(|change| change.file.is_none());
        removals.filter_map(|change| Some((&change.path, change.old_entry?.disk_digest)))
    }
}

/// What a scan leaves out when it finds a new name.
pub struct Exclusions {
    pub ignore_rules: Arc<IgnoreRules>,
    pub paths: BTreeSet<String>,
    /// The path of each submodule, and whether its files are recorded.
    pub submodules: BTreeMap<String, bool>,
}

/// Scans `scope`. `records` holds the encoded record of each directory in it.
pub fn scan_tree(
    root: &Path,
    scope: &Scope,
    records: &HashMap<String, Vec<u8>>,
    exclusions: &Exclusions,
) -> Result<Scan> {
    let index_bytes: usize = records.values().map(Vec::len).sum();
    let mut thread_count = index_bytes / INDEX_BYTES_PER_THREAD;
    if thread_count > 1 {
        thread_count =
            thread_count.min(std::thread::available_parallelism().map_or(1, usize::from));
    }
    let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
    let needs_pool = thread_count > 1 && matches!(scope, Scope::All);
    let handle = DirectoryHandle::open_root(root).add_context("open", root)?;
    let pool = needs_pool.then(|| builder.build().ok()).flatten();
    let scanner = Scanner {
        root,
        is_parallel: pool.is_some(),
        scope,
        records,
        exclusions,
        time_ms: get_time_ms(),
        scan: Mutex::default(),
    };
    let scan_root = || scanner.scan_directory("", &handle, &exclusions.ignore_rules, false);
    pool.map_or_else(scan_root, |pool| pool.install(scan_root))?;
    exclusions.ignore_rules.check_reads()?;
    let mut scan = scanner.scan.into_inner();
    scan.sort_changes();
    scan.skipped.sort_unstable();
    Ok(scan)
}

/// Returns whether files of `record` are missing because the directory is now that of another mount.
pub fn has_other_mount(
    handle: &DirectoryHandle,
    record: &DirectoryRecord,
    identity: DirectoryIdentity,
) -> bool {
    let mut names = record.files.keys().chain(&record.subdirectories);
    (record.identity).is_some_and(|old| {
        old.hash != identity.hash && (old.is_mount_point || identity.is_mount_point)
    }) && names.any(|name| !matches!(handle.get_child_metadata(name), Ok(Some(_))))
}

struct Scanner<'a> {
    root: &'a Path,
    scope: &'a Scope,
    records: &'a HashMap<String, Vec<u8>>,
    exclusions: &'a Exclusions,
    time_ms: u64,
    is_parallel: bool,
    scan: Mutex<Scan>,
}

impl Scanner<'_> {
    fn decode_record(&self, path: &str) -> Result<DirectoryRecord> {
        let record = self
            .records
            .get(path)
            .map(|bytes| DirectoryRecord::decode(bytes));
        Ok(record.transpose()?.unwrap_or_default())
    }

    fn scan_directory(
        &self,
        path: &str,
        handle: &DirectoryHandle,
        parent_rules: &Arc<IgnoreRules>,
        is_parent_nested: bool,
    ) -> Result<()> {
        let mut record = self.decode_record(path)?;
        let metadata = handle.get_metadata().add_context("inspect", path)?;
        // The `.git` entry may have been that of an ancestor.
        let should_list = metadata.get_fingerprint() != record.fingerprint
            || (record.is_nested_checkout
                && !is_parent_nested
                && !self.is_in_nested_checkout(path)?);
        if should_list && !path.is_empty() {
            let identity = handle.read_own_identity().add_context("inspect", path)?;
            if has_other_mount(handle, &record, identity) {
                self.skip_path(path.to_owned(), CHANGED_MOUNT_REASON);
                return Ok(());
            }
            record.identity = Some(identity);
        }
        let may_have_rules = should_list
            || !record.ignore_texts.is_empty()
            || record.files.contains_key(IGNORE_FILE_NAME);
        let has_new_rules = may_have_rules
            && match update_ignore_texts(handle, &mut record.ignore_texts) {
                Ok(has_changed) => has_changed,
                Err(error) if path.is_empty() => {
                    return Err(error).add_context("read", IGNORE_FILE_NAME);
                }
                Err(error) => {
                    self.scan.lock().note_error(&error);
                    self.skip_path(
                        path.to_owned(),
                        format!("cannot read its {IGNORE_FILE_NAME}: {error}"),
                    );
                    return Ok(());
                }
            };
        let rules = parent_rules.enter_directory(path, &record.ignore_texts);
        let mut directory = DirectoryScanner {
            scanner: self,
            path,
            handle,
            rules: &rules,
            is_modified: should_list || has_new_rules,
            has_unfinished_exchange: None,
        };
        record.files.retain(|name, entry| {
            let is_in_scope = should_list || self.scope.contains(path, name);
            !is_in_scope || directory.check_known_file(name, entry)
        });
        if directory.has_unfinished_exchange == Some(true) {
            record.fingerprint = Fingerprint::default();
        } else if should_list || has_new_rules {
            record.fingerprint = metadata.get_stable_fingerprint(self.time_ms);
            directory.check_names(&mut record)?;
            let mut scan = self.scan.lock();
            scan.has_new_rules |= has_new_rules;
            scan.rename_time_ms = scan.rename_time_ms.max(metadata.get_change_time_ms());
        }
        // The directory of a submodule that is not checked out is empty.
        if record.is_nested_checkout
            && !is_parent_nested
            && !handle.list_names().is_ok_and(|names| names.is_empty())
        {
            self.skip_path(path.to_owned(), NESTED_CHECKOUT_REASON);
        }

        if directory.is_modified
            && handle
                .get_metadata()
                .is_ok_and(|later| later.get_fingerprint() != metadata.get_fingerprint())
        {
            self.scan.lock().has_concurrent_rename = true;
        }

        let scan_child = |name: &String| {
            if !self.scope.contains(path, name) {
                return Ok(());
            }
            let child_path = join_path(path, name);
            match handle.open_child(name) {
                Ok(Some(child)) => {
                    return self.scan_directory(
                        &child_path,
                        &child,
                        &rules,
                        record.is_nested_checkout,
                    );
                }
                Ok(None) => return self.remove_directory(&child_path),
                Err(error) => self.skip_failed_path(child_path, error),
            }
            Ok(())
        };
        if self.is_parallel {
            record.subdirectories.par_iter().try_for_each(scan_child)?;
        } else {
            record.subdirectories.iter().try_for_each(scan_child)?;
        }
        if directory.is_modified {
            self.scan.lock().records.insert(path.to_owned(), record);
        }
        Ok(())
    }

    /// Returns whether the directory `path` is in another checkout. To git, a directory with tracked
    /// files is an ordinary one, even if it has a `.git` entry.
    fn is_in_nested_checkout(&self, path: &str) -> Result<bool> {
        for directory in list_ancestors(path)
            .chain([path])
            .filter(|path| !path.is_empty())
        {
            let has_entry = |name: &str| {
                self.root
                    .join(directory)
                    .join(name)
                    .symlink_metadata()
                    .is_ok()
            };
            let is_other_repository = match self.exclusions.submodules.get(directory) {
                Some(is_recorded) => !is_recorded,
                None => {
                    has_entry(".git")
                        && (has_entry(".git/cdg") || !self.has_forced_file(directory)?)
                }
            };
            if is_other_repository || has_entry(STATE_DIRECTORY_NAME) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_forced_file(&self, directory: &str) -> Result<bool> {
        let record = self.decode_record(directory)?;
        let has_own = record.files.values().any(|entry| entry.is_forced);
        record
            .subdirectories
            .iter()
            .try_fold(has_own, |is_found, name| {
                Ok(is_found || self.has_forced_file(&join_path(directory, name))?)
            })
    }

    fn remove_directory(&self, path: &str) -> Result<()> {
        let record = self.decode_record(path)?;
        for (name, entry) in &record.files {
            self.add_change(join_path(path, name), Some(*entry), None);
        }
        for name in &record.subdirectories {
            self.remove_directory(&join_path(path, name))?;
        }
        let emptied = DirectoryRecord {
            ignore_texts: record.ignore_texts,
            ..DirectoryRecord::default()
        };
        self.scan.lock().records.insert(path.to_owned(), emptied);
        Ok(())
    }

    fn add_change(
        &self,
        path: String,
        old_entry: Option<IndexEntry>,
        file: Option<(FileContent, Metadata)>,
    ) {
        let change = DiskChange::new(path, old_entry, file);
        self.scan.lock().add_change(change);
    }

    fn skip_failed_path(&self, path: String, error: io::Error) {
        self.scan.lock().note_error(&error);
        self.skip_path(path, error);
    }

    fn skip_path(&self, path: String, reason: impl ToString) {
        self.scan.lock().skipped.push((path, reason.to_string()));
    }
}

struct DirectoryScanner<'a> {
    scanner: &'a Scanner<'a>,
    path: &'a str,
    handle: &'a DirectoryHandle,
    rules: &'a IgnoreRules,
    is_modified: bool,
    /// Computed when the first file is missing.
    has_unfinished_exchange: Option<bool>,
}

impl DirectoryScanner<'_> {
    /// Returns whether the file still exists.
    fn check_known_file(&mut self, name: &str, entry: &mut IndexEntry) -> bool {
        let result = match self.handle.get_child_metadata(name) {
            Ok(Some(metadata)) if metadata.get_fingerprint() == entry.fingerprint => {
                if entry.identity.is_none() {
                    entry.identity = self.handle.read_identity(name);
                    self.is_modified |= entry.identity.is_some();
                }
                Ok(())
            }
            Ok(Some(metadata)) if !metadata.is_directory() => {
                self.read_known_file(name, metadata, entry)
            }
            // Until an interrupted checkout is recovered, its file may be under a temporary name.
            Ok(None)
                if *self
                    .has_unfinished_exchange
                    .get_or_insert_with(|| self.handle.has_unfinished_exchange()) =>
            {
                Ok(())
            }
            Ok(_) => {
                self.is_modified = true;
                self.scanner
                    .add_change(join_path(self.path, name), Some(*entry), None);
                return false;
            }
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.scanner
                .skip_failed_path(join_path(self.path, name), error);
        }
        true
    }

    fn read_known_file(
        &mut self,
        name: &str,
        metadata: Metadata,
        entry: &mut IndexEntry,
    ) -> io::Result<()> {
        let content = self.handle.read_file(name, &metadata)?;
        let fingerprint = metadata.get_stable_fingerprint(self.scanner.time_ms);
        let current = IndexEntry {
            is_forced: entry.is_forced,
            ..IndexEntry::new(&content)
        };
        let path = join_path(self.path, name);
        if entry.disk_digest == current.disk_digest {
            self.scanner.scan.lock().inspected_paths.push(path);
        } else {
            if !entry.is_forced && self.rules.is_ignored(&path, false) {
                self.scanner.scan.lock().ignored_paths.push(path);
                return Err(io::Error::other(
                    "it is modified, but matches an ignore rule; `cdg add` records it",
                ));
            }
            self.scanner
                .add_change(path, Some(*entry), Some((content, metadata)));
            *entry = current;
        }
        entry.fingerprint = fingerprint;
        entry.identity = self.handle.read_identity(name);
        self.is_modified = true;
        Ok(())
    }

    /// Lists the directory and updates the names in `record`.
    fn check_names(&self, record: &mut DirectoryRecord) -> Result<()> {
        let mut names = BTreeSet::new();
        for name in self.handle.list_names().add_context("list", self.path)? {
            match String::from_utf8(name) {
                Ok(name) => drop(names.insert(name)),
                Err(error) => {
                    let path = join_path(self.path, &String::from_utf8_lossy(error.as_bytes()));
                    if !self.rules.is_ignored(&path, false) {
                        self.scanner.skip_path(path, "its name is not valid UTF-8");
                        record.fingerprint = Fingerprint::default();
                    }
                }
            }
        }
        self.reconcile_names(record, &mut names)?;
        record.is_nested_checkout = self.scanner.is_in_nested_checkout(self.path)?;
        if record.is_nested_checkout {
            return Ok(());
        }
        for name in names {
            let is_known =
                record.files.contains_key(&name) || record.subdirectories.contains(&name);
            if !is_known
                && !is_reserved_name(&name)
                && let Err(error) = self.add_name(record, &name)
            {
                self.scanner
                    .skip_failed_path(join_path(self.path, &name), error);
                // The next scan lists the directory again, and so retries the file.
                record.fingerprint = Fingerprint::default();
            }
        }
        Ok(())
    }

    /// Handles the known names that are not in the listing `names`, or have changed type.
    fn reconcile_names(
        &self,
        record: &mut DirectoryRecord,
        names: &mut BTreeSet<String>,
    ) -> Result<()> {
        for name in record.subdirectories.clone() {
            let metadata = self.handle.get_child_metadata(&name);
            if metadata.is_ok_and(|found| !found.is_some_and(|found| found.is_directory())) {
                record.subdirectories.remove(&name);
                self.scanner
                    .remove_directory(&join_path(self.path, &name))?;
            }
        }
        let known_names = record
            .files
            .keys()
            .chain(&record.subdirectories)
            .cloned()
            .collect();
        for (name, alias) in classify_aliases(&known_names, names) {
            match alias {
                Alias::Respelled(listed_name) => drop(names.remove(&listed_name)),
                Alias::Shadowed => {
                    // Reading it gave the content of the other file.
                    let path = join_path(self.path, &name);
                    self.scanner
                        .scan
                        .lock()
                        .changes
                        .retain(|change| change.path != path);
                    record.files.remove(&name);
                    record.subdirectories.remove(&name);
                }
                Alias::Renamed if record.subdirectories.remove(&name) => {
                    self.scanner
                        .remove_directory(&join_path(self.path, &name))?;
                }
                Alias::Renamed => {
                    let entry = record.files.remove(&name);
                    self.scanner
                        .add_change(join_path(self.path, &name), entry, None);
                }
            }
        }
        Ok(())
    }

    fn add_name(&self, record: &mut DirectoryRecord, name: &str) -> io::Result<()> {
        let path = join_path(self.path, name);
        let Some(metadata) = self.handle.get_child_metadata(name)? else {
            return Ok(());
        };
        let is_excluded = !metadata.is_directory() && self.scanner.exclusions.paths.contains(&path);
        if is_excluded || self.rules.is_ignored(&path, metadata.is_directory()) {
            self.scanner.scan.lock().ignored_paths.push(path.clone());
            if !is_excluded && self.rules.is_negated(&path, metadata.is_directory()) {
                return Err(io::Error::other(
                    "it was ignored before its `!` rule; `git add` or `cdg add` records it",
                ));
            }
            return Ok(());
        }
        cdg_delta::validate_path(&path).map_err(io::Error::other)?;
        if metadata.is_directory() {
            record.subdirectories.insert(name.to_owned());
        } else if metadata.get_mode().is_some() {
            let content = self.handle.read_file(name, &metadata)?;
            let mut entry = IndexEntry::new(&content);
            entry.fingerprint = metadata.get_stable_fingerprint(self.scanner.time_ms);
            entry.identity = self.handle.read_identity(name);
            record.files.insert(name.to_owned(), entry);
            self.scanner
                .add_change(path, None, Some((content, metadata)));
        }
        Ok(())
    }
}
