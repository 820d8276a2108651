//! Turns a scan of the disk into the changes that may be spooled: complete files, in the form that
//! git would commit, together with the state of the repository at the same moment.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use cdg_delta::FileMode;

use super::Capture;
use super::disk_state::DiskState;
use super::file_rules::FileRules;
use super::git_changes::GIT_SNAPSHOT_KEY;
use super::hidden_edits::hash_lines;
use super::index_editor::IndexEditor;
use crate::admission::scan_time::ScanTime;
use crate::clock::get_time_ms;
use crate::disk::content::FileChange;
use crate::disk::handle::DirectoryHandle;
use crate::disk::index::IndexEntry;
use crate::disk::scan::{DiskChange, Exclusions, Scan, Scope, scan_tree};
use crate::disk::split_path;
use crate::error::Result;
use crate::git::{Conversion, GitSnapshot, Settings};
use crate::watch::change_log::query_changed_paths;

const SKIPPED_PATHS_KEY: &str = "skipped_paths";
/// The paths that the next complete scan inspects, although no notification may name them.
const REQUESTED_PATHS_KEY: &str = "requested_paths";
/// For each unsettled path, the number of consecutive scans that have left it out.
const DELAY_COUNTS_KEY: &str = "delay_counts";
/// A file that stays open, such as a log, delays other changes by at most this many scans.
const MAX_DELAY_COUNT: u8 = 4;
const MAX_SCAN_ATTEMPT_COUNT: usize = 3;
const MAX_CONVERSION_BATCH_BYTES: usize = 128 << 20;
/// A creation or removal is recorded only if it lasts this long. `sed -i` and editors pass through
/// both while they save, and their temporary file may hold the text of an ignored one.
const MIN_TREE_CHANGE_AGE_MS: u64 = 30;
/// A file that stays open for writing, such as a log, is recorded after this long without a write,
/// unless it is empty: a shell truncates the target of `>` before the command starts.
const OPEN_FILE_IDLE_MS: u64 = 5_000;

impl DiskChange {
    fn is_tree_change(&self) -> bool {
        self.old_entry.is_none() || self.file.is_none()
    }

    /// Reads the content again if the scan has dropped it. Returns its size.
    fn load_content(&mut self, root: &DirectoryHandle) -> usize {
        let Some((content, metadata)) = &mut self.file else {
            return 0;
        };
        if !self.is_loaded
            && let Some((directory, _)) = root.find_file(&self.path)
            && let Ok(loaded) = directory.read_file(split_path(&self.path).1, metadata)
        {
            (*content, self.is_loaded) = (loaded, true);
        }
        content.bytes.len()
    }

    /// Returns whether the disk still has the state that the scan found, and no write is in progress.
    fn is_settled(&self, root: &DirectoryHandle) -> bool {
        let name = split_path(&self.path).1;
        match (&self.file, root.find_file(&self.path)) {
            (Some((content, before)), Some((directory, _))) => {
                let is_truncated =
                    self.old_entry.is_some() && self.is_loaded && content.bytes.is_empty();
                let is_idle = !is_truncated
                    && get_time_ms().abs_diff(before.get_change_time_ms()) >= OPEN_FILE_IDLE_MS;
                // In this order, a writer is either still open or has already changed the metadata.
                (is_idle || !directory.is_open_for_writing(name))
                    && directory
                        .get_child_metadata(name)
                        .ok()
                        .flatten()
                        .is_some_and(|after| after.get_fingerprint() == before.get_fingerprint())
            }
            // After a rename that changes only the case, the old name may still open the file.
            (None, Some((directory, _))) => directory
                .list_names()
                .is_ok_and(|names| names.iter().all(|listed| listed != name.as_bytes())),
            (file, None) => file.is_none(),
        }
    }
}

impl Capture {
    /// Fills the index with the files that git checked out from `commit`. Those that are equal in the
    /// directory's `previous` thread keep their fingerprints, so that no scan reads them again.
    pub fn seed_index(
        &self,
        commit: Option<&str>,
        entries: &[(&str, IndexEntry)],
        previous: Option<&Capture>,
    ) -> Result<()> {
        let mut index = IndexEditor::new(&self.database);
        let mut previous_index = previous.map(|previous| IndexEditor::new(&previous.database));
        for &(path, mut entry) in entries {
            if let Some(previous_index) = &mut previous_index
                && let Some(known) = previous_index
                    .get_entry(path)?
                    .filter(|known| known.has_same_content(&entry))
            {
                (entry.fingerprint, entry.disk_digest) = (known.fingerprint, known.disk_digest);
            }
            index.insert_entry(path, entry)?;
        }
        self.database.run_transaction(|| {
            self.database
                .set_value(GIT_SNAPSHOT_KEY, &GitSnapshot::from_commit(commit))?;
            index.save()
        })
    }

    /// After [`Self::seed_index`], notes that git has changed nothing, if `HEAD` is that commit.
    pub fn confirm_seeded_head(&self) -> Result<()> {
        let seeded: GitSnapshot = self
            .database
            .get_value(GIT_SNAPSHOT_KEY)?
            .unwrap_or_default();
        let current = self.refresh_git_snapshot(&seeded)?;
        if current.head == seeded.head {
            self.save_git_snapshot(&current)?;
        }
        Ok(())
    }

    /// Returns whether git has changed its index or `HEAD` since the last complete scan.
    pub fn has_unscanned_git_activity(&self) -> Result<bool> {
        let known: GitSnapshot = self
            .database
            .get_value(GIT_SNAPSHOT_KEY)?
            .unwrap_or_default();
        Ok(self
            .get_checkout()
            .is_some_and(|repository| !repository.matches_snapshot(&known)))
    }

    fn refresh_git_snapshot(&self, known: &GitSnapshot) -> Result<GitSnapshot> {
        self.get_checkout().map_or_else(
            || Ok(known.clone()),
            |repository| repository.refresh_snapshot(known),
        )
    }

    /// `written_paths` are the files that a closing tool call names.
    ///
    /// A creation or removal of any other file, also a private one, may be half of a move, and git may have written
    /// any file, so both widen a partial scope.
    pub(super) fn scan_disk(
        &self,
        scope: &Scope,
        written_paths: Option<&[String]>,
    ) -> Result<DiskState> {
        // A later scan would lose the cause of a call's edits, and a command needs them at once.
        let is_urgent = written_paths.is_some() || matches!(scope, Scope::All);
        let written_paths = written_paths.unwrap_or_default();
        self.admit_unscanned_writes()?;
        self.name_written_paths(written_paths)?;
        let old_git: Option<GitSnapshot> = self.database.get_value(GIT_SNAPSHOT_KEY)?;
        let known_git = old_git.clone().unwrap_or_default();
        let mut new_git = self.refresh_git_snapshot(&known_git)?;
        let mut is_complete = !matches!(scope, Scope::Paths(_)) || new_git != known_git;
        for attempt_count in 1.. {
            let rules = self.refresh_rules()?;
            let (start_time, mut admission) =
                (ScanTime::read_clock(), self.load_admission_state()?);
            if old_git.is_some() && new_git != known_git {
                self.list_stashed_files(&mut admission, [&known_git, &new_git])?;
            }
            let scope = if is_complete {
                self.widen_scope(scope)?
            } else {
                scope.clone()
            };
            let exclusions = Exclusions {
                ignore_rules: self.create_ignore_rules(&rules.settings)?,
                paths: admission.listed_paths.keys().cloned().collect(),
                submodules: self.list_submodule_states(&rules.settings),
            };
            // A file that leaves an ignored directory during the scan must stay in the inventory.
            let old_inventory = is_complete
                .then(|| self.load_ignored_inventory())
                .transpose()?;
            let inventory = (old_inventory.as_ref()).map(|old| old.refresh(self.layout.get_root()));
            let mut scan = scan_tree(
                self.layout.get_root(),
                &scope,
                &self.database.read_directories(&scope)?,
                &exclusions,
            )?;
            if scan.has_concurrent_rename && attempt_count <= MAX_SCAN_ATTEMPT_COUNT {
                continue;
            }
            let creations = scan
                .changes
                .iter()
                .filter(|change| change.old_entry.is_none() && change.file.is_some());
            let created_paths = Vec::from_iter(creations.map(|change| &change.path));
            if self.follow_checkout_rules(&created_paths)? {
                continue;
            }
            if scan
                .changes
                .iter()
                .any(|change| change.is_tree_change() && !written_paths.contains(&change.path))
            {
                if !std::mem::replace(&mut is_complete, true) {
                    continue;
                }
                let age_ms = get_time_ms().abs_diff(scan.rename_time_ms);
                std::thread::sleep(Duration::from_millis(
                    MIN_TREE_CHANGE_AGE_MS.saturating_sub(age_ms),
                ));
            }
            let mut admission = self.admit_files(&mut scan, &rules, admission, written_paths)?;
            if admission.has_private_removal && !std::mem::replace(&mut is_complete, true) {
                continue;
            }
            let mut delayed_paths = self.list_unsettled_moves(&scan, is_urgent)?;
            delayed_paths.append(&mut self.list_unsettled_inode_moves(&scan)?);
            delayed_paths.append(&mut admission.delayed_paths);
            let has_concurrent_rename = scan.has_concurrent_rename;
            let inventory = inventory.map(|mut inventory| {
                inventory.update_roots(self.layout.get_root(), &scan);
                inventory
            });
            let state = self.select_changes(scan, &rules, &new_git, delayed_paths)?;
            // The files and `HEAD` must be from one moment: the scan is repeated if git ran during it.
            let latest_git = self.refresh_git_snapshot(&new_git)?;
            if latest_git == new_git || attempt_count > MAX_SCAN_ATTEMPT_COUNT {
                let is_exhaustive = matches!(scope, Scope::All);
                return Ok(DiskState {
                    admission,
                    ignored_inventory: inventory.filter(|new| Some(new) != old_inventory.as_ref()),
                    start_time: is_complete.then_some(start_time),
                    may_have_writer: has_concurrent_rename || !state.unsettled_paths.is_empty(),
                    is_complete,
                    is_exhaustive,
                    old_git,
                    new_git,
                    ..state
                });
            }
            (new_git, is_complete) = (latest_git, true);
        }
        unreachable!("the last attempt returns")
    }

    /// Returns a scope that has `scope` and every changed file.
    fn widen_scope(&self, scope: &Scope) -> Result<Scope> {
        if !matches!(scope, Scope::All)
            && let Some(mut changed) = query_changed_paths(&self.layout)
            && changed.watched_directory_count == self.database.get_directory_count()? as usize
        {
            if let Scope::Paths(paths) = scope {
                changed.paths.extend(paths.iter().cloned());
            }
            changed.paths.extend(self.list_requested_paths()?);
            return Ok(Scope::from_paths(&changed.paths));
        }
        Ok(Scope::All)
    }

    /// Both halves of a move must be in one scan. If a file is being written, lists the paths that
    /// may belong to one move with it, which then wait for a later scan. If `is_urgent`, only removals wait.
    fn list_unsettled_moves(&self, scan: &Scan, is_urgent: bool) -> Result<BTreeSet<String>> {
        let is_creation = |change: &DiskChange| change.old_entry.is_none();
        if !scan.changes.iter().any(is_creation) {
            return Ok(BTreeSet::new());
        }
        let (delay_counts, root) = (self.load_delay_counts()?, self.open_root()?);
        let changes = scan
            .changes
            .iter()
            .filter(|change| delay_counts.get(&change.path) != Some(&MAX_DELAY_COUNT));
        if !changes.clone().any(is_creation)
            || changes.clone().all(|change| change.is_settled(&root))
        {
            return Ok(BTreeSet::new());
        }
        if is_urgent
            && changes
                .clone()
                .any(|change| is_creation(change) && change.is_settled(&root))
        {
            return Ok(BTreeSet::new());
        }
        let read_creation_time = |change: &DiskChange| {
            self.layout
                .get_root()
                .join(&change.path)
                .symlink_metadata()
                .ok()?
                .created()
                .ok()
        };
        let min_time = changes
            .clone()
            .filter(|change| is_creation(change))
            .filter_map(read_creation_time)
            .min();
        // A file that has taken the old path is newer than the moved one, unless that was saved since.
        let is_new = |change| {
            read_creation_time(change).is_none_or(|time| {
                Some(time + Duration::from_millis(OPEN_FILE_IDLE_MS)) >= min_time
            })
        };
        let changes =
            changes.filter(|change| change.file.is_none() || (!is_urgent && is_new(change)));
        Ok(changes.map(|change| change.path.clone()).collect())
    }

    /// Lists both paths of each inode that has moved, if one of them is being written or is part of
    /// another such move. They wait also in an urgent scan, because no later one can pair a recorded half.
    fn list_unsettled_inode_moves(&self, scan: &Scan) -> Result<BTreeSet<String>> {
        let changes = scan.changes.iter();
        let sources: HashMap<_, _> = (changes.clone())
            .filter_map(|change| Some((change.old_entry?.identity?, change)))
            .collect();
        let mut linked_changes = BTreeMap::<_, Vec<_>>::new();
        for target in changes.clone().filter(|change| change.file.is_some()) {
            if let Some(entry) = scan.find_entry(&target.path)
                && let Some(&source) = entry.identity.and_then(|identity| sources.get(&identity))
                && target.old_entry.and_then(|old| old.identity) != entry.identity
            {
                linked_changes.entry(&source.path).or_default().push(target);
                linked_changes.entry(&target.path).or_default().push(source);
            }
        }
        let mut paths = BTreeSet::new();
        if linked_changes.is_empty() {
            return Ok(paths);
        }
        let (delay_counts, root) = (self.load_delay_counts()?, self.open_root()?);
        let mut pending_changes = Vec::from_iter(changes.filter(|change| {
            linked_changes.contains_key(&change.path)
                && delay_counts.get(&change.path) != Some(&MAX_DELAY_COUNT)
                && !change.is_settled(&root)
        }));
        while let Some(change) = pending_changes.pop() {
            paths.insert(change.path.clone());
            pending_changes.extend(linked_changes.remove(&change.path).unwrap_or_default());
        }
        Ok(paths)
    }

    /// Converts the changes of `scan` to their stored form. One that may not be recorded, or not
    /// yet, keeps its old index entry, so no checkout overwrites the file.
    fn select_changes(
        &self,
        mut scan: Scan,
        rules: &FileRules,
        git: &GitSnapshot,
        mut unsettled_paths: BTreeSet<String>,
    ) -> Result<DiskState> {
        let unfinished = self.list_unfinished_changes(&scan, rules, git);
        unsettled_paths.extend(unfinished.paths.iter().cloned());
        // Every scan finds the files outside a sparse checkout absent.
        (scan.inspected_paths).retain(|path| !rules.hidden_paths.contains(path));
        let mut index = IndexEditor::with_records(&self.database, scan.records);
        let mut state = DiskState {
            unsettled_paths,
            deferred_paths: unfinished.paths,
            deferred_removals: unfinished.deferred_removals,
            inspected_paths: scan.inspected_paths,
            skipped: scan.skipped,
            has_transient_error: scan.has_transient_error,
            rename_time_ms: scan.rename_time_ms,
            ignored_paths: scan.ignored_paths,
            ..DiskState::default()
        };
        // Large files are in memory one batch at a time, because a filter such as LFS may shrink them.
        let (root, mut changes) = (self.open_root()?, scan.changes.into_iter().peekable());
        while changes.peek().is_some() {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while let Some(mut change) =
                changes.next_if(|_| byte_count < MAX_CONVERSION_BATCH_BYTES)
            {
                byte_count += change.load_content(&root);
                batch.push(change);
            }
            self.select_batch(batch, rules, &mut index, &mut state)?;
        }
        Ok(DiskState {
            records: index.into_records(),
            ..state
        })
    }

    fn select_batch(
        &self,
        mut changes: Vec<DiskChange>,
        rules: &FileRules,
        index: &mut IndexEditor<'_>,
        state: &mut DiskState,
    ) -> Result<()> {
        let disk_contents = Vec::from_iter(
            changes
                .iter()
                .map(|change| Some(change.file.as_ref()?.0.clone())),
        );
        let visible = changes
            .iter_mut()
            .filter(|change| !rules.hidden_paths.contains(&change.path));
        let files =
            visible.filter_map(|change| Some((change.path.as_str(), &mut change.file.as_mut()?.0)));
        let mut report = self.convert_files(&rules.settings, Conversion::Clean, files.collect())?;
        state.ignored_paths.append(&mut report.filtered_paths);
        let (root, mut marked_files) = (self.open_root()?, self.load_marked_files()?);
        let indexed_modes = self.read_indexed_modes(&changes, &rules.settings)?;
        for (change, disk_content) in changes.into_iter().zip(disk_contents) {
            let path = change.path.clone();
            if rules.hidden_paths.contains(&path) {
                let lines = disk_content
                    .as_ref()
                    .filter(|_| change.is_loaded)
                    .and_then(hash_lines);
                state.hidden_files.insert(path.clone(), lines);
                state.ignored_paths.push(path);
            } else if !change.is_loaded
                || state.unsettled_paths.contains(&path)
                || !change.is_settled(&root)
            {
                state.unsettled_paths.insert(path);
            } else if let Some(reason) = report.failures.remove(&path) {
                state.skipped.push((path, reason));
            } else {
                let mut content = change.file.map(|(content, _)| content);
                if let (Some(content), Some(mut entry)) = (&mut content, index.get_entry(&path)?) {
                    if marked_files.remove_markers(&path, content) {
                        self.save_marked_files(&marked_files)?;
                    }
                    if disk_content.as_ref() != Some(content) {
                        if change.old_entry.is_some_and(|old| old.blob == entry.blob) {
                            state.reconverted_paths.insert(path.clone());
                        }
                        entry.blob = IndexEntry::new(content).blob;
                    }
                    let old_mode = change.old_entry.map(|old| old.mode);
                    let old_mode = old_mode.or(indexed_modes.get(&path).copied());
                    content.mode = rules.settings.get_stored_mode(content.mode, old_mode);
                    entry.mode = content.mode;
                    index.insert_entry(&path, entry)?;
                    if change
                        .old_entry
                        .is_some_and(|old| old.has_same_content(&entry))
                    {
                        continue;
                    }
                }
                if let Some(old) = change.old_entry {
                    state.old_blobs.insert(path.clone(), old.blob);
                } else {
                    state.created_paths.insert(path.clone());
                }
                state.changes.push(FileChange { path, content });
                continue;
            }
            match change.old_entry {
                Some(old) => index.insert_entry(
                    &change.path,
                    IndexEntry {
                        fingerprint: Default::default(),
                        ..old
                    },
                )?,
                None => index.remove_entry(&change.path)?,
            }
        }
        Ok(())
    }

    /// Reads from git's index the modes of the new files in `changes`, if the disk cannot hold modes.
    fn read_indexed_modes(
        &self,
        changes: &[DiskChange],
        settings: &Settings,
    ) -> Result<BTreeMap<String, FileMode>> {
        let lacks_modes = settings.ignores_executable_bit || settings.lacks_symlinks;
        let Some(repository) = self.get_checkout().filter(|_| lacks_modes) else {
            return Ok(BTreeMap::new());
        };
        let creations = changes.iter().filter(|change| change.old_entry.is_none());
        let paths = creations.map(|change| change.path.as_str()).collect();
        let entries = repository.list_index_entries(&paths)?.into_iter();
        Ok(BTreeMap::from_iter(
            entries.filter_map(|entry| Some((entry.path, entry.mode?))),
        ))
    }

    /// Call this inside the database transaction that spools the changes of `state`.
    pub(super) fn save_index(&self, mut state: DiskState) -> Result<()> {
        self.save_admission(&mut state)?;
        (state.ignored_inventory.iter()).try_for_each(|new| self.save_ignored_inventory(new))?;
        self.save_hidden_edits(&mut state)?;
        self.save_submodule_removals(&state)?;
        if state.is_complete {
            self.save_git_snapshot(&state.new_git)?;
            let old_counts = self.load_delay_counts()?;
            let counts = state.unsettled_paths.iter().map(|path| {
                (
                    path,
                    old_counts
                        .get(path)
                        .map_or(1, |count| MAX_DELAY_COUNT.min(count + 1)),
                )
            });
            self.database
                .set_value(DELAY_COUNTS_KEY, &BTreeMap::from_iter(counts))?;
        } else {
            state
                .unsettled_paths
                .append(&mut self.list_requested_paths()?);
        }
        self.database
            .set_value(REQUESTED_PATHS_KEY, &state.unsettled_paths)?;
        if state.is_exhaustive {
            self.database.set_value(SKIPPED_PATHS_KEY, &state.skipped)?;
        }
        IndexEditor::with_records(&self.database, state.records).save()
    }

    fn load_delay_counts(&self) -> Result<BTreeMap<String, u8>> {
        Ok(self
            .database
            .get_value(DELAY_COUNTS_KEY)?
            .unwrap_or_default())
    }

    fn list_requested_paths(&self) -> Result<BTreeSet<String>> {
        Ok(self
            .database
            .get_value(REQUESTED_PATHS_KEY)?
            .unwrap_or_default())
    }

    pub(super) fn request_scan(&self, paths: Vec<String>) -> Result<()> {
        let mut requested_paths = self.list_requested_paths()?;
        requested_paths.extend(paths);
        self.database
            .set_value(REQUESTED_PATHS_KEY, &requested_paths)
    }

    /// Lists `(path, reason)` for the files that the last complete scan could not record.
    pub fn list_skipped_paths(&self) -> Result<Vec<(String, String)>> {
        Ok(self
            .database
            .get_value(SKIPPED_PATHS_KEY)?
            .unwrap_or_default())
    }
}
