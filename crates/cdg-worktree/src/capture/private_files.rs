//! Applies the admission rule to the new files of a scan, and maintains the list of unrecorded files.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::Capture;
use super::disk_state::{AdmissionUpdate, DiskState};
use super::file_rules::FileRules;
use super::index_editor::IndexEditor;
use super::provenance::{FileStatuses, ProvenanceIndex};
use super::temporary_copies::list_temporary_copies;
use crate::admission::scan_time::ScanTime;
use crate::admission::state::{
    ADMISSION_KEY, AdmissionState, PrivateEntry, SEEN_FILES_KEY, SeenFiles,
};
use crate::admission::{
    Admission, Naming, PathFacts, Provenance, Reason, UnrecordedFile, decide_admission,
};
use crate::disk::ignore_rules::is_ignored_by_default;
use crate::disk::index::IndexEntry;
use crate::disk::scan::{DiskChange, Scan, has_other_mount};
use crate::disk::{list_ancestors, split_path};
use crate::error::Result;
use crate::layout::Directory;

/// The spooled files that had text before they were admitted, until that is recorded.
const ADMITTED_PATHS_KEY: &str = "admitted_paths";
/// The time after which a possible temporary copy is taken to stay.
const MAX_TEMPORARY_COPY_AGE_MS: u64 = 5_000;

impl Capture {
    pub(super) fn load_admission_state(&self) -> Result<AdmissionState> {
        Ok(self.database.get_value(ADMISSION_KEY)?.unwrap_or_default())
    }

    pub(super) fn load_seen_files(&self) -> Result<SeenFiles> {
        Ok(self.database.get_value(SEEN_FILES_KEY)?.unwrap_or_default())
    }

    pub(super) fn load_paths(&self, key: &str) -> Result<BTreeSet<String>> {
        Ok(self.database.get_value(key)?.unwrap_or_default())
    }

    pub(super) fn add_paths(
        &self,
        key: &str,
        new_paths: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let mut new_paths = BTreeSet::from_iter(new_paths);
        if new_paths.is_empty() {
            return Ok(());
        }
        new_paths.append(&mut self.load_paths(key)?);
        self.database.set_value(key, &new_paths)
    }

    pub(super) fn remove_paths(&self, key: &str, old_paths: &[String]) -> Result<()> {
        if old_paths.is_empty() {
            return Ok(());
        }
        self.database.run_transaction(|| {
            let mut paths = self.load_paths(key)?;
            for path in old_paths {
                paths.remove(path);
            }
            self.database.set_value(key, &paths)
        })
    }

    /// Removes from `scan` the new files that are not admitted, and adds the recorded files that have
    /// moved to a path which it left out. `written_paths` are those of a call that has just succeeded.
    pub(super) fn admit_files(
        &self,
        scan: &mut Scan,
        rules: &FileRules,
        mut state: AdmissionState,
        written_paths: &[String],
    ) -> Result<AdmissionUpdate> {
        let edits = scan.changes.iter().filter(|change| change.file.is_some());
        let hidden_paths = edits.filter(|change| rules.hidden_paths.contains(&change.path));
        (scan.ignored_paths).extend(hidden_paths.map(|change| change.path.clone()));
        let mut update = AdmissionUpdate::default();
        if scan.records.is_empty() && scan.ignored_paths.is_empty() {
            return Ok(AdmissionUpdate { state, ..update });
        }
        let mut seen = self.load_seen_files()?;
        let statuses = self.inspect_unrecorded_paths(scan)?;
        let index = self.index_provenance(scan, rules, &state, &seen, &statuses)?;
        update.has_private_removal = index.has_private_removal;
        let mut facts = self.collect_facts(scan, &state, &index, &statuses, written_paths)?;
        update.delayed_paths =
            self.mark_temporary_copies(scan, rules, &mut facts, written_paths)?;
        self.mark_tracked_files(
            &mut facts,
            &mut update.delayed_paths,
            index.has_filtered_removal,
        )?;
        self.follow_filters(scan, rules, &index, &facts)?;
        let vanished_paths = scan
            .list_new_paths()
            .filter(|path| !statuses.contains_key(*path));
        update.delayed_paths.extend(vanished_paths.cloned());

        let (mut admitted_paths, mut listed_paths) = (BTreeSet::new(), BTreeSet::new());
        for (path, facts) in facts {
            let was_private = matches!(facts.provenance, Provenance::Private(_));
            match decide_admission(&facts) {
                Admission::Record => {
                    let is_older = state.has_full_scan
                        && (was_private || facts.provenance == Provenance::Unknown)
                        && (!facts.is_born_after_scan || index.has_seen(&path, &statuses));
                    update.older_paths.extend(is_older.then(|| path.clone()));
                    admitted_paths.insert(path);
                }
                Admission::List(reason) if !statuses[&path].is_staged => {
                    state.listed_paths.insert(path.clone(), reason);
                    listed_paths.insert(path);
                }
                _ => {}
            }
        }
        let ProvenanceIndex {
            absent_paths,
            ignored_moves,
            removed_digests,
            ..
        } = index;
        let moved_paths = (admitted_paths.iter())
            .filter(|path| state.listed_paths.contains_key(*path) || ignored_moves.contains(*path));
        update.moved_paths = self.add_moved_files(scan, moved_paths.cloned().collect())?;
        remove_new_files(scan, &listed_paths);

        for path in absent_paths.iter().chain(&scan.inspected_paths) {
            seen.private_entries.remove(path);
        }
        for path in &scan.ignored_paths {
            let status = statuses.get(path).filter(|status| !status.is_staged);
            let entry = status
                .map(|status| status.create_private_entry(state.listed_paths.get(path).copied()));
            seen.private_entries
                .extend(entry.map(|entry| (path.clone(), entry)));
        }
        for path in admitted_paths {
            seen.private_entries.remove(&path);
            state.listed_paths.remove(&path);
            let identity = statuses.get(&path).and_then(|status| status.identity);
            seen.public_files.insert(path, identity);
        }
        Ok(AdmissionUpdate {
            state,
            seen_files: Some(seen),
            removed_digests,
            listed_paths,
            has_new_rules: scan.has_new_rules,
            ..update
        })
    }

    /// Returns the facts of each file that the rule must decide. A file under an editor's temporary
    /// name gets those that it would have under its final name, while its birth is still recent.
    fn collect_facts(
        &self,
        scan: &Scan,
        state: &AdmissionState,
        index: &ProvenanceIndex,
        statuses: &FileStatuses,
        written_paths: &[String],
    ) -> Result<BTreeMap<String, PathFacts>> {
        let scan_time = ScanTime::load(&self.layout)?;
        let written_paths = HashSet::<_>::from_iter(written_paths);
        let mut all_facts = BTreeMap::new();
        for (path, status) in statuses {
            let provenance = index.find_provenance(path, status);
            let is_moved_to_list =
                provenance == Provenance::Recorded && state.listed_paths.contains_key(path);
            if status.metadata.is_dir()
                || (status.is_left_out && !status.is_staged && !is_moved_to_list)
            {
                continue;
            }
            let naming = (status.is_forced.then_some(Naming::Add))
                .or(state.named_paths.get(path).copied())
                .or(written_paths.contains(path).then_some(Naming::Call));
            let facts = PathFacts {
                naming,
                provenance,
                // Every file of a copy is born after the scan, but may have kept the time of its last write.
                is_born_after_scan: scan_time.is_some_and(|time| {
                    time.precedes_birth(&status.metadata)
                        && !(index.has_copied_private_paths && time.follows_write(&status.metadata))
                }),
                has_private_removal: index.has_private_removal,
                ..PathFacts::default()
            };
            all_facts.insert(path.clone(), facts);
        }
        let unknown_paths = Vec::from_iter(all_facts.iter().filter_map(|(path, facts)| {
            (facts.naming.is_none() && facts.provenance == Provenance::Unknown)
                .then_some(path.clone())
        }));
        for path in self.select_private_copies(scan, &unknown_paths)? {
            (all_facts.entry(path.to_owned()).or_default()).has_private_removal = true;
        }
        all_facts.extend(index.ignored_moves.iter().map(|path| {
            let facts = PathFacts {
                is_ignored: true,
                provenance: Provenance::RecordedDespiteRule,
                ..PathFacts::default()
            };
            (path.clone(), facts)
        }));
        Ok(all_facts)
    }

    /// Returns the possible copies that are so young that they may still vanish.
    fn mark_temporary_copies(
        &self,
        scan: &Scan,
        rules: &FileRules,
        facts: &mut BTreeMap<String, PathFacts>,
        written_paths: &[String],
    ) -> Result<BTreeSet<String>> {
        let mut young_paths = BTreeSet::new();
        if facts.is_empty() {
            return Ok(young_paths);
        }
        let private_paths = &self.list_filtered_paths()? | &rules.hidden_paths;
        let root = self.layout.get_root();
        for copy in list_temporary_copies(root, scan, &private_paths, written_paths) {
            if copy.age_ms < MAX_TEMPORARY_COPY_AGE_MS {
                young_paths.insert(copy.path);
            } else if let Some(facts) = facts.get_mut(&copy.path) {
                facts.is_temporary_copy = copy.is_certain;
            }
        }
        Ok(young_paths)
    }

    /// Asks git's index only about the files for which the answer matters, or about all if `is_needed`.
    fn mark_tracked_files(
        &self,
        facts: &mut BTreeMap<String, PathFacts>,
        delayed_paths: &mut BTreeSet<String>,
        is_needed: bool,
    ) -> Result<()> {
        let Some(repository) = self.get_checkout() else {
            return Ok(());
        };
        let undecided = facts.iter().filter(|(path, facts)| {
            let is_recorded = decide_admission(facts) == Admission::Record;
            !is_ignored_by_default(path)
                && (is_needed || !is_recorded || delayed_paths.contains(*path))
        });
        let paths = undecided.map(|(path, _)| path.as_str()).collect();
        for entry in repository.list_index_entries(&paths)? {
            delayed_paths.remove(&entry.path);
            facts.entry(entry.path).or_default().naming = Some(Naming::Add);
        }
        Ok(())
    }

    /// Adds to `scan` those of `paths` that it has left out. Returns them.
    fn add_moved_files(&self, scan: &mut Scan, mut paths: BTreeSet<String>) -> Result<Vec<String>> {
        for change in &scan.changes {
            paths.remove(&change.path);
        }
        let (root, mut added_paths) = (self.open_root()?, Vec::new());
        let mut index =
            IndexEditor::with_records(&self.database, std::mem::take(&mut scan.records));
        for path in paths {
            let name = split_path(&path).1;
            let Some((directory, metadata)) = root.find_file(&path) else {
                continue;
            };
            match directory.read_file(name, &metadata) {
                Ok(content) => {
                    let entry = IndexEntry {
                        identity: directory.read_identity(name),
                        ..IndexEntry::new(&content)
                    };
                    index.insert_entry(&path, entry)?;
                    scan.add_change(DiskChange::new(
                        path.clone(),
                        None,
                        Some((content, metadata)),
                    ));
                    added_paths.push(path);
                }
                Err(error) => {
                    scan.note_error(&error);
                    scan.skipped.push((path, error.to_string()));
                }
            }
        }
        scan.records = index.into_records();
        (scan.ignored_paths).retain(|path| added_paths.binary_search(path).is_err());
        scan.sort_changes();
        Ok(added_paths)
    }

    /// Call this inside the database transaction that spools the changes of `state`.
    pub(super) fn save_admission(&self, state: &mut DiskState) -> Result<()> {
        let mut update = std::mem::take(&mut state.admission);
        let find_entry = |path: &str| {
            let (directory, name) = split_path(path);
            Some(state.records.get(directory)?.files.get(name))
        };
        let has_entry = |path: &str| find_entry(path).flatten().is_some_and(IndexEntry::is_read);
        // A checkout has written the thread's file there.
        (update.state.listed_paths).retain(|path, _| !has_entry(path));
        if let Some(seen) = &mut update.seen_files {
            seen.public_files.retain(|path, _| {
                let is_absent = || state.is_complete && !self.has_file(path);
                !(has_entry(path) || update.listed_paths.contains(path) || is_absent())
            });
            // The files of a directory that scans now enter have entries of their own.
            let is_entered = |path: &String, entry: &PrivateEntry| {
                entry.is_directory && state.is_complete && state.records.contains_key(path)
            };
            (seen.private_entries).retain(|path, entry| !is_entered(path, entry));
            self.database.set_value(SEEN_FILES_KEY, seen)?;
        }
        if state.is_complete {
            update.state.named_paths.clear();
            update.state.has_full_scan = true;
        }
        // What git has written is git's, however old it is.
        let edited_paths = HashSet::<_>::from_iter(state.changes.iter().map(|file| &file.path));
        (update.older_paths)
            .retain(|path| edited_paths.contains(path) || state.unsettled_paths.contains(path));
        self.add_paths(ADMITTED_PATHS_KEY, update.older_paths)?;
        self.save_removed_digests(update.removed_digests)?;
        if update.has_new_rules {
            self.request_tracked_paths_check()?;
        }
        self.note_moved_files(update.moved_paths)?;
        self.database.set_value(ADMISSION_KEY, &update.state)
    }

    /// Lists the files that had text before they were admitted, which is not recorded yet.
    pub fn list_admitted_paths(&self) -> Result<BTreeSet<String>> {
        self.load_paths(ADMITTED_PATHS_KEY)
    }

    pub fn remove_admitted_paths(&self, recorded_paths: &[String]) -> Result<()> {
        self.remove_paths(ADMITTED_PATHS_KEY, recorded_paths)
    }

    /// Returns why the file at `path`, which need not exist, is on the list.
    pub fn find_listed_reason(&self, path: &str) -> Result<Option<Reason>> {
        Ok(self.load_admission_state()?.listed_paths.remove(path))
    }

    /// Lists the files of the list that are on disk, and that no rule ignores.
    pub fn list_listed_files(&self) -> Result<BTreeMap<String, Reason>> {
        let (mut index, mut reasons) = (IndexEditor::new(&self.database), BTreeMap::new());
        for (path, reason) in self.load_admission_state()?.listed_paths {
            if self.has_file(&path) && index.get_entry(&path)?.is_none() {
                reasons.insert(path, reason);
            }
        }
        if !reasons.is_empty() {
            let candidates = reasons.keys().map(|path| (path.clone(), false));
            for path in self.select_ignored_paths(candidates.collect())? {
                reasons.remove(&path);
            }
        }
        Ok(reasons)
    }

    /// Returns those of `paths` that scans skip because a mount has changed. A file that was written
    /// there would vanish when the recorded files return.
    pub fn select_unmounted_paths(&self, paths: &BTreeSet<String>) -> Result<Vec<String>> {
        let (root, mut index) = (self.open_root()?, IndexEditor::new(&self.database));
        let mut directories =
            BTreeSet::from_iter(paths.iter().flat_map(|path| list_ancestors(path)));
        for path in directories.clone() {
            let record = index.get_directory(path)?;
            // The write reports a directory that cannot be opened.
            let is_unmounted = record.identity.is_some()
                && (root.open_descendant(path, false).ok().flatten()).is_some_and(|handle| {
                    (handle.read_own_identity())
                        .is_ok_and(|identity| has_other_mount(&handle, record, identity))
                });
            if !is_unmounted {
                directories.remove(path);
            }
        }
        let is_inside =
            |path: &&String| list_ancestors(path).any(|path| directories.contains(path));
        Ok(paths.iter().filter(is_inside).cloned().collect())
    }

    /// Also lists what the last scan of all files could not record.
    pub fn list_unrecorded_files(&self) -> Result<Vec<UnrecordedFile>> {
        let files = self.list_listed_files()?.into_iter();
        let mut reasons =
            BTreeMap::from_iter(files.map(|(path, reason)| (path, reason.to_string())));
        for (path, reason) in self.list_skipped_paths()? {
            let absolute = self.layout.get_root().join(&path);
            // A fork or a worktree inside this directory records its own files.
            if !(absolute.is_dir() && matches!(Directory::find(&absolute), Ok(Some(_)))) {
                reasons.insert(path, reason);
            }
        }
        let files = (reasons.into_iter()).map(|(path, reason)| UnrecordedFile { path, reason });
        Ok(files.collect())
    }
}

/// Makes `scan` equal to one that has left out the new files at `paths`.
fn remove_new_files(scan: &mut Scan, paths: &BTreeSet<String>) {
    scan.changes.retain(|change| !paths.contains(&change.path));
    scan.inspected_paths.retain(|path| !paths.contains(path));
    for path in paths {
        let (directory, name) = split_path(path);
        if let Some(record) = scan.records.get_mut(directory) {
            record.files.remove(name);
        }
        scan.ignored_paths.push(path.clone());
    }
}
