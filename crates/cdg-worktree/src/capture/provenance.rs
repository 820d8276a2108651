//! Relates the unrecorded files of a scan to what earlier scans saw, by path, inode and equal content.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs;

use super::Capture;
use super::file_rules::FileRules;
use super::index_editor::IndexEditor;
use crate::admission::scan_time::ScanTime;
use crate::admission::state::{AdmissionState, PrivateEntry, SeenFiles};
use crate::admission::{Provenance, Reason};
use crate::disk::handle::FileIdentity;
use crate::disk::ignore_rules::is_staging_path;
use crate::disk::index::IndexEntry;
use crate::disk::scan::Scan;
use crate::disk::{is_recordable_path, join_path, list_ancestors, split_path};
use crate::error::Result;

/// The disk digests of the recorded files that were removed last. Such a file may return.
const REMOVED_DIGESTS_KEY: &str = "removed_digests";
const MAX_REMOVED_DIGEST_COUNT: usize = 20_000;

/// A file or directory that a scan has found, and whose content is not recorded.
pub(super) struct FileStatus {
    pub metadata: fs::Metadata,
    pub identity: Option<FileIdentity>,
    /// `None` unless the scan has read it.
    pub digest: Option<u64>,
    /// Whether git's index or `cdg add` has exempted it from the ignore rules.
    pub is_forced: bool,
    /// Whether it is ignored, hidden or listed.
    pub is_left_out: bool,
    /// Whether it is left out, and has an editor's temporary name.
    pub is_staged: bool,
}

pub(super) type FileStatuses = HashMap<String, FileStatus>;

impl FileStatus {
    pub fn create_private_entry(&self, listed_reason: Option<Reason>) -> PrivateEntry {
        PrivateEntry {
            reason: listed_reason.unwrap_or(Reason::WasIgnored),
            is_directory: self.metadata.is_dir(),
            identity: self.identity,
        }
    }
}

#[derive(Default)]
pub(super) struct ProvenanceIndex {
    listed_paths: BTreeMap<String, Reason>,
    /// By the paths at which this scan has found them.
    private_directories: HashSet<String>,
    private_files: HashMap<String, Reason>,
    private_identities: HashMap<FileIdentity, Reason>,
    recorded_identities: HashSet<FileIdentity>,
    public_paths: HashSet<String>,
    public_identities: HashSet<FileIdentity>,
    public_digests: HashSet<u64>,
    /// The index entries of the filtered files that the scan has found absent or replaced.
    pub filtered_entries: Vec<IndexEntry>,
    /// The private entries that no longer exist.
    pub absent_paths: Vec<String>,
    /// The ignored paths to which a file that was recorded despite a rule has moved unchanged.
    pub ignored_moves: BTreeSet<String>,
    pub removed_digests: Vec<u64>,
    /// Whether a private file is absent, and the scan has found its inode nowhere else.
    pub has_private_removal: bool,
    /// Whether that is a filtered file.
    pub has_filtered_removal: bool,
    /// Whether this is the first scan of a copy that has private paths, whose inodes it does not know.
    pub has_copied_private_paths: bool,
}

impl ProvenanceIndex {
    pub fn find_provenance(&self, path: &str, status: &FileStatus) -> Provenance {
        let is_in =
            |identities: &HashSet<_>| status.identity.is_some_and(|id| identities.contains(&id));
        if let Some(reason) = (status.identity).and_then(|id| self.private_identities.get(&id)) {
            Provenance::Private(*reason)
        } else if is_in(&self.recorded_identities) {
            Provenance::Recorded
        } else if let Some(reason) = (self.listed_paths.get(path)).or(self.private_files.get(path))
        {
            Provenance::Private(*reason)
        } else if list_ancestors(path).any(|path| self.private_directories.contains(path)) {
            Provenance::Private(Reason::WasIgnored)
        } else if is_in(&self.public_identities)
            || self.public_paths.contains(path)
            || (status.digest).is_some_and(|digest| self.public_digests.contains(&digest))
        {
            Provenance::Public
        } else {
            Provenance::Unknown
        }
    }

    /// Returns whether an earlier scan saw a private file at `path`, or with its inode.
    pub fn has_seen(&self, path: &str, statuses: &FileStatuses) -> bool {
        let identity = statuses.get(path).and_then(|status| status.identity);
        self.private_files.contains_key(path)
            || identity.is_some_and(|identity| self.private_identities.contains_key(&identity))
    }

    fn add_public_files(&mut self, seen: &SeenFiles) {
        for (path, identity) in &seen.public_files {
            self.public_paths.insert(path.clone());
            self.public_identities.extend(*identity);
        }
    }
}

impl Capture {
    /// Inspects the new, skipped and ignored paths of `scan` that still exist.
    pub(super) fn inspect_unrecorded_paths(&self, scan: &Scan) -> Result<FileStatuses> {
        let skipped_paths = (scan.skipped.iter().map(|(path, _)| path)).filter(|path| {
            scan.records.contains_key(split_path(path).0) && scan.find_entry(path).is_none()
        });
        let paths = (scan.list_new_paths().chain(skipped_paths))
            .map(|path| (path, false))
            .chain(scan.ignored_paths.iter().map(|path| (path, true)));
        let (root, mut statuses) = (self.open_root()?, HashMap::new());
        for (path, is_left_out) in paths {
            let Ok(metadata) = self.layout.get_root().join(path).symlink_metadata() else {
                continue;
            };
            let entry = scan.find_entry(path).filter(|_| !is_left_out);
            let status = FileStatus {
                metadata,
                identity: root.read_identity(path),
                digest: entry.map(|entry| entry.disk_digest),
                is_forced: entry.is_some_and(|entry| entry.is_forced),
                is_left_out,
                is_staged: is_left_out && is_staging_path(path),
            };
            statuses.insert(path.clone(), status);
        }
        Ok(statuses)
    }

    pub(super) fn index_provenance(
        &self,
        scan: &Scan,
        rules: &FileRules,
        state: &AdmissionState,
        seen: &SeenFiles,
        statuses: &FileStatuses,
    ) -> Result<ProvenanceIndex> {
        let mut index = ProvenanceIndex {
            listed_paths: state.listed_paths.clone(),
            ..ProvenanceIndex::default()
        };
        index.add_public_files(seen);
        self.add_private_entries(&mut index, scan, seen, statuses)?;
        let has_new_file = scan.list_new_paths().next().is_some();
        if has_new_file || scan.list_removals().next().is_some() {
            self.add_recorded_files(&mut index, scan, rules, statuses)?;
        }
        if has_new_file {
            index.public_digests.extend(self.load_removed_digests()?);
        }
        Ok(index)
    }

    fn add_private_entries(
        &self,
        index: &mut ProvenanceIndex,
        scan: &Scan,
        seen: &SeenFiles,
        statuses: &FileStatuses,
    ) -> Result<()> {
        let found = HashSet::<_>::from_iter(statuses.values().filter_map(|status| status.identity));
        let mut absent_directories = HashSet::new();
        for (path, entry) in &seen.private_entries {
            let is_absent = scan.records.contains_key(split_path(path).0)
                && !statuses.contains_key(path)
                && (self.layout.get_root().join(path).symlink_metadata()).is_err();
            index.absent_paths.extend(is_absent.then(|| path.clone()));
            if entry.is_directory {
                index.private_directories.insert(path.clone());
                absent_directories.extend(entry.identity.filter(|_| is_absent));
                continue;
            }
            let reason = entry.reason;
            index.private_files.insert(path.clone(), reason);
            (index.private_identities).extend(entry.identity.map(|identity| (identity, reason)));
            index.has_private_removal |= is_absent
                && entry
                    .identity
                    .is_none_or(|identity| !found.contains(&identity));
        }
        index.has_copied_private_paths =
            !seen.private_entries.is_empty() && ScanTime::predates_copy(&self.layout);
        if !absent_directories.is_empty() {
            // No inode shows where such a directory has moved before the copy.
            index.has_private_removal |= index.has_copied_private_paths;
            let root = self.open_root()?;
            let is_moved = |path: &&String| {
                (root.read_identity(path)).is_some_and(|id| absent_directories.contains(&id))
            };
            (index.private_directories).extend(scan.records.keys().filter(is_moved).cloned());
        }
        Ok(())
    }

    /// Adds the files that were recorded in the directories that `scan` found changed.
    fn add_recorded_files(
        &self,
        index: &mut ProvenanceIndex,
        scan: &Scan,
        rules: &FileRules,
        statuses: &FileStatuses,
    ) -> Result<()> {
        let found = HashSet::<_>::from_iter(statuses.values().filter_map(|status| status.identity));
        let found_digests =
            HashSet::<_>::from_iter(statuses.values().filter_map(|status| status.digest));
        let (mut old_index, filtered_paths) = (
            IndexEditor::new(&self.database),
            self.list_filtered_paths()?,
        );
        let mut removals = BTreeMap::new();
        for (directory, record) in &scan.records {
            let old_files = old_index.get_directory(directory)?.files.iter();
            for (name, &old) in old_files.filter(|(_, old)| old.is_read()) {
                let (path, new) = (join_path(directory, name), record.files.get(name));
                if rules.hidden_paths.contains(&path) {
                    (index.private_identities)
                        .extend(old.identity.map(|id| (id, Reason::WasIgnored)));
                    continue;
                }
                index.recorded_identities.extend(old.identity);
                if !filtered_paths.contains(&path) {
                    index.public_digests.insert(old.disk_digest);
                    removals.extend(new.is_none().then_some((path, old)));
                } else if new.is_none_or(|new| new.identity != old.identity) {
                    index.filtered_entries.push(old);
                    index.has_filtered_removal |= new.is_none()
                        && !found_digests.contains(&old.disk_digest)
                        && old
                            .identity
                            .is_none_or(|identity| !found.contains(&identity));
                }
            }
        }
        index.has_private_removal |= index.has_filtered_removal;
        index.removed_digests = removals.values().map(|entry| entry.disk_digest).collect();
        if !statuses.is_empty() {
            let candidates = removals.keys().map(|path| (path.clone(), false)).collect();
            let paths = BTreeSet::from_iter(self.apply_ignore_rules(rules, candidates)?);
            removals.retain(|path, _| paths.contains(path));
            self.add_ignored_removals(index, &removals, statuses)?;
        }
        Ok(())
    }

    /// Follows the `removals` of recorded files that an ignore rule matches.
    fn add_ignored_removals(
        &self,
        index: &mut ProvenanceIndex,
        removals: &BTreeMap<String, IndexEntry>,
        statuses: &FileStatuses,
    ) -> Result<()> {
        let (mut by_identity, mut by_name) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for (path, status) in statuses.iter().filter(|(_, status)| !status.is_staged) {
            if status.metadata.is_dir() {
                by_name.entry(split_path(path).1).or_default().push(path);
            } else {
                by_identity.extend(status.identity.map(|identity| (identity, path.clone())));
            }
        }
        let root = self.open_root()?;
        for (path, old) in removals {
            let Some(identity) = old.identity else {
                continue;
            };
            // No scan enters an ignored directory, so only one with the old name is searched.
            let nested_paths = list_ancestors(path).flat_map(|ancestor| {
                let directories = by_name.get(split_path(ancestor).1).into_iter().flatten();
                directories.map(|directory| format!("{directory}{}", &path[ancestor.len()..]))
            });
            let mut candidates =
                (by_identity.get(&identity).cloned().into_iter()).chain(nested_paths);
            let Some(target) = candidates.find(|path| root.read_identity(path) == Some(identity))
            else {
                continue;
            };
            let is_unchanged = (self.read_disk_file(&target))
                .is_some_and(|content| old.matches_disk_content(&content));
            let is_left_out = statuses
                .get(&target)
                .is_none_or(|status| status.is_left_out);
            if is_unchanged && is_left_out && is_recordable_path(&target) {
                index.ignored_moves.insert(target);
            } else if !is_unchanged && !old.is_forced {
                // Git no longer tracked it, so its changes were private.
                index
                    .private_identities
                    .insert(identity, Reason::WasIgnored);
            }
        }
        Ok(())
    }

    fn load_removed_digests(&self) -> Result<Vec<u64>> {
        Ok((self.database.get_value(REMOVED_DIGESTS_KEY)?).unwrap_or_default())
    }

    pub(super) fn save_removed_digests(&self, mut digests: Vec<u64>) -> Result<()> {
        if digests.is_empty() {
            return Ok(());
        }
        digests.append(&mut self.load_removed_digests()?);
        digests.truncate(MAX_REMOVED_DIGEST_COUNT);
        self.database.set_value(REMOVED_DIGESTS_KEY, &digests)
    }
}
