//! Finds the version that a saved file was based on, where that may not be the version on record:
//! after a stale save, or after a directory, its state or its store was copied or restored.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use cdg_client::Document;
use cdg_core::{HistoryFilter, MAIN_BRANCH};
use cdg_delta::Operation;
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use super::attribution::Attribution;
use super::checkout_rules::is_initially_forced;
use super::location::Location;
use super::{Recorder, Timeouts, find_first_import, read_content};
use crate::capture::index_editor::IndexEditor;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::index::IndexEntry;
use crate::disk::{STATE_DIRECTORY_NAME, is_recordable_path, join_path};
use crate::error::{Error, IoContext, Result};
use crate::lineage::is_replaced;
use crate::migration::has_created_branch;
use crate::renames::match_renames;

const CHECKPOINT_KEY: &str = "checkpoint";

/// What the capture database knows of the store, so that either can be found to be a copy.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    identity: Identity,
    /// A fork's state is in its repository, so only this shows that its files were restored.
    pointer_identity: Option<DirectoryIdentity>,
    /// `None` if release 0.3 or earlier saved it.
    location: Option<Location>,
    branch: String,
    version: Frontier,
    has_index: bool,
}

/// The inode number and the creation time.
type DirectoryIdentity = (u64, Option<SystemTime>);
/// Identifies the directories of the database and of the store.
type Identity = Vec<DirectoryIdentity>;

fn identify_directory(path: PathBuf) -> Result<DirectoryIdentity> {
    let metadata = path.metadata().add_context("inspect", &path)?;
    Ok((metadata.ino(), metadata.created().ok()))
}

/// Returns the fork marker of `branch` in `head`, or else the thread's first import.
pub fn find_start_version(
    document: &mut Document,
    branch: &str,
    head: &Frontier,
) -> Result<Frontier> {
    for delta in document.list_history(head, HistoryFilter::ForksAndMerges)? {
        let header = document.get_run_structure(delta)?;
        if header.operation == Operation::Fork && *header.branch == *branch {
            return Ok(delta.into());
        }
    }
    Ok(find_first_import(document, head)?
        .into_iter()
        .map(|(delta, _)| delta)
        .collect())
}

impl Recorder<'_> {
    fn read_identity(&self) -> Result<Identity> {
        let layout = self.capture.get_layout();
        [layout.get_thread_directory(), layout.get_store_directory()]
            .into_iter()
            .map(identify_directory)
            .collect()
    }

    fn read_location(&self) -> Result<Location> {
        Location::read(self.capture.get_layout().get_repository_directory())
    }

    fn read_pointer_identity(&self) -> Option<DirectoryIdentity> {
        identify_directory(
            self.capture
                .get_layout()
                .get_root()
                .join(STATE_DIRECTORY_NAME),
        )
        .ok()
    }

    /// Resets the base of a fork that has been restored without its state. Returns whether it has.
    fn reset_restored_fork(&mut self, checkpoint: Option<&Checkpoint>) -> Result<bool> {
        let identities = checkpoint
            .and_then(|checkpoint| checkpoint.pointer_identity)
            .zip(self.read_pointer_identity());
        if identities.is_none_or(|(old, new)| old == new) {
            return Ok(false);
        }
        self.drain_spool(Timeouts::NONE)?;
        let (head, branch) = (
            self.replica.get_head()?,
            self.replica.get_branch().to_owned(),
        );
        self.state.base = find_start_version(self.replica.get_document(), &branch, &head)?;
        self.state.path_bases.clear();
        self.state.copied_version = Some(self.state.base.clone());
        Ok(true)
    }

    /// Notes that the file index describes the store's present state, or that it has been dropped.
    pub fn save_checkpoint(&self, has_index: bool) -> Result<()> {
        self.replica.get_store().flush()?;
        let mut location = self.read_location()?;
        if let Some(old) = self.load_checkpoint()?.and_then(|old| old.location) {
            location.inherit_machine_ids(old);
        }
        let checkpoint = Checkpoint {
            location: Some(location),
            identity: self.read_identity()?,
            pointer_identity: self.read_pointer_identity(),
            branch: self.replica.get_branch().to_owned(),
            version: self.state.base.clone(),
            has_index,
        };
        self.capture
            .get_database()
            .set_value(CHECKPOINT_KEY, &checkpoint)
    }

    fn load_checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.capture.get_database().get_value(CHECKPOINT_KEY)
    }

    /// Returns whether the directory's state or its store has been copied, rolled back or replaced.
    /// The host may then have deltas that the disk already shows.
    pub fn is_copy(&mut self) -> Result<bool> {
        let Some(checkpoint) = self.load_checkpoint()? else {
            return Ok(false);
        };
        let location = self.read_location()?;
        Ok(self.has_copied_files(&checkpoint)?
            || (checkpoint.location).is_some_and(|old| location.is_snapshot_of(&old)))
    }

    /// Unlike a snapshot, a copy of single files may be incomplete.
    fn has_copied_files(&mut self, checkpoint: &Checkpoint) -> Result<bool> {
        let graph = self.replica.get_document().get_graph();
        Ok(!checkpoint
            .version
            .iter()
            .all(|delta| graph.contains(*delta))
            || checkpoint.identity != self.read_identity()?)
    }

    /// Rebuilds the file index from the store, unless it is known to describe it.
    pub fn verify_index(&mut self) -> Result<()> {
        self.migrate_filtered_files()?;
        self.correct_migrated_ownership()?;
        let (checkpoint, is_copy) = (self.load_checkpoint()?, self.is_copy()?);
        if self.state.branches.current.is_none() {
            self.restore_branch(checkpoint.as_ref())?;
        } else if !is_copy
            && !self.reset_restored_fork(checkpoint.as_ref())?
            && checkpoint
                .as_ref()
                .is_some_and(|checkpoint| checkpoint.has_index)
        {
            return Ok(());
        }
        if let Some(checkpoint) = checkpoint.filter(|_| is_copy) {
            self.state.branches.owned.clear();
            self.state.is_source_name_shared = true;
            if self.has_copied_files(&checkpoint)? {
                self.state.copied_version = Some(self.state.base.clone());
            }
        }
        let head = self.replica.get_head()?;
        let paths = self.list_outdated_paths(&head)?;
        self.update_state(|state| state.unverified_paths = paths)?;
        self.rebuild_index()?;
        self.save_checkpoint(true)
    }

    /// Chooses the branch of a directory whose state is from format 1, or is not in the store.
    fn restore_branch(&mut self, checkpoint: Option<&Checkpoint>) -> Result<()> {
        let layout = self.capture.get_layout();
        let document = self.replica.get_document();
        let branch = checkpoint.map_or(layout.get_first_branch(), |checkpoint| &checkpoint.branch);
        let missing_branch = Some(branch).filter(|branch| document.get_head(branch).is_err());
        let branch = missing_branch.map_or(branch, |_| MAIN_BRANCH);
        let head = document.get_head(branch)?;
        if head.is_empty() && checkpoint.is_some_and(|checkpoint| !checkpoint.version.is_empty()) {
            return Err(Error::EmptyStore(layout.get_thread().to_owned()));
        }
        if self.state.base.is_empty() {
            self.state.source_name = layout.get_original_id().map(str::to_owned);
            self.state.is_source_name_shared = self.state.source_name.is_some();
            let import = find_first_import(document, &head)?;
            let mut base = Frontier::from_iter(import.into_iter().map(|(delta, _)| delta));
            // Nothing has been recorded since the index was dropped, as before pruning.
            if let Some(checkpoint) = checkpoint.filter(|checkpoint| !checkpoint.has_index)
                && document
                    .contains_version(&head, &checkpoint.version)
                    .unwrap_or(false)
            {
                base = checkpoint.version.clone();
            }
            self.state.copied_version = Some(base.clone());
            return match missing_branch {
                // The files of another branch are not edits of `main`.
                Some(name) => self.start_branch(name, base),
                None => self.join_branch(branch, base, false),
            };
        }
        // Format 1 does not say whether a guest has made edits, which must stay on its disk.
        self.state.branches.has_edits = true;
        let is_owner = has_created_branch(layout, document, &head)? == Some(true);
        self.join_branch(branch, self.state.base.clone(), is_owner)
    }

    /// Gives each file the entry of its base, so that the next scan compares the disk with the store.
    fn rebuild_index(&mut self) -> Result<()> {
        let _lock = self
            .capture
            .get_layout()
            .acquire_lock(crate::layout::LockKind::Scan)?;
        let database = self.capture.get_database();
        let mut index = IndexEditor::new(database);
        let mut paths: HashSet<String> = self.state.path_bases.keys().cloned().collect();
        paths.extend(
            (self.replica.get_document())
                .list_files(&self.state.base)?
                .iter()
                .map(|file| file.path.to_string()),
        );
        for directory in database.list_directories()? {
            paths.extend(
                index
                    .get_directory(&directory)?
                    .files
                    .keys()
                    .map(|name| join_path(&directory, name)),
            );
        }
        let mut import_rules = self.load_import_rules(&self.state.base.clone())?;
        let unimported_files = self.capture.load_unimported_files()?;
        paths.extend(unimported_files.keys().cloned());
        for path in self.state.overlays.get_paths() {
            paths.remove(path);
            // The base lacks the disk's content, so the next scan reads it.
            let (is_forced, entry) = (true, IndexEntry::UNREAD);
            index.insert_entry(path, IndexEntry { is_forced, ..entry })?;
        }
        // The entry of such a file is ahead of its base.
        for path in database
            .list_spooled_paths()?
            .iter()
            .chain(self.state.branches.list_deferred_paths())
        {
            paths.remove(path);
        }
        for path in paths.iter().filter(|path| is_recordable_path(path)) {
            let may_hold_redacted_text = self.may_hold_redacted_text(path)?;
            let (document, base) = (self.replica.get_document(), self.state.get_base(path));
            let Some(file) = document.find_file(base, path)? else {
                match unimported_files.get(path) {
                    Some(entry) => index.insert_entry(path, *entry)?,
                    None => index.forget_entry(path)?,
                }
                continue;
            };
            let entry = match file.blob.or(file.imported_blob) {
                Some(blob) => IndexEntry::from_blob(blob, file.mode),
                // The hash of the placeholders would say that they have reached the disk.
                None if may_hold_redacted_text => {
                    IndexEntry::from_blob(IndexEntry::UNREAD.blob, file.mode)
                }
                None => IndexEntry::new(&FileContent {
                    mode: file.mode,
                    bytes: document.read_file_bytes(base, path)?,
                }),
            };
            match index.get_entry(path)? {
                Some(old) if old.has_same_content(&entry) => {}
                old => index.insert_entry(
                    path,
                    IndexEntry {
                        is_forced: match old {
                            Some(old) => old.is_forced,
                            None => is_initially_forced(
                                import_rules.as_mut(),
                                document,
                                Some(file.file),
                                path,
                            )?,
                        },
                        ..entry
                    },
                )?,
            }
        }
        database.run_transaction(|| {
            self.capture.invalidate_rules()?;
            index.save()
        })
    }

    /// Returns a version of the branch that has no file at `path`, and none of `absent_changes`. It prefers
    /// one before another directory's git change, since a base that contains that change brings it to this disk.
    fn find_version_without(
        &mut self,
        path: &str,
        absent_changes: &[DeltaId],
    ) -> Result<Option<Frontier>> {
        let (head, base) = (self.replica.get_head()?, self.state.base.clone());
        let mut versions = Vec::new();
        if let Some(version) = self.find_foreign_git_change(&head)? {
            versions.push(self.join_versions([&base, &version]));
            let document = self.replica.get_document();
            if let Some(entry) = document.find_file(self.state.get_base(path), path)? {
                let mut deltas = document.list_history(&head, HistoryFilter::File(entry.file))?;
                let graph = document.get_graph();
                deltas.retain(|delta| {
                    !(absent_changes.iter()).any(|change| graph.is_ancestor(*change, *delta))
                });
                deltas.extend(base.iter());
                versions.push(graph.reduce_frontier(&deltas));
            }
        }
        versions.extend(absent_changes.is_empty().then_some(head));
        for version in versions {
            if self
                .replica
                .get_document()
                .find_file(&version, path)?
                .is_none()
            {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    /// Prepares to record the edits in `changes`: gives a file its own base, if it shows another
    /// version than the one on record. Returns the paths of those files.
    pub(super) fn select_bases<'c>(
        &mut self,
        changes: &'c [FileChange],
        attribution: &Attribution,
    ) -> Result<Vec<&'c String>> {
        let mut paths = Vec::new();
        self.create_deferred_branch()?;
        let absent_changes = self.list_absent_git_changes(changes)?;
        let moves = self.find_moves(changes, &absent_changes)?;
        let moved_paths: HashSet<&String> = moves.iter().flatten().copied().collect();
        for change in changes {
            let (path, content) = (&change.path, &self.mask_for_comparison(change)?);
            let is_moved = moved_paths.contains(path);
            if !is_moved && content.is_none() {
                self.saved_paths.insert(path.clone());
            }
            let base = match content {
                _ if is_moved => None,
                None if self.is_deliberate_removal(path, attribution) => self
                    .find_version_without(path, &absent_changes)?
                    .filter(|_| self.state.unverified_paths.contains(path)),
                _ if self.state.unverified_paths.contains(path) => {
                    let later = match content {
                        Some(content) => {
                            self.create_closest_base(path, content, &absent_changes)?
                        }
                        // The thread may already have this removal or move.
                        None => self.find_version_without(path, &absent_changes)?,
                    };
                    match later {
                        None => self.find_copied_base(path, path, content.as_ref())?,
                        later => later,
                    }
                }
                _ if let Some(base) = self.find_copied_base(path, path, content.as_ref())? => {
                    Some(base)
                }
                Some(content) => self.find_stale_base(path, content, attribution)?,
                None => None,
            };
            if let Some(base) = base {
                self.state.path_bases.insert(path.clone(), base);
                paths.push(path);
            }
        }
        // Both halves of a move must have one base.
        let mut shelved_moves = Vec::new();
        for [from, to] in moves {
            let index = changes.binary_search_by_key(&to, |change| &change.path);
            let content = index.ok().and_then(|index| changes[index].content.as_ref());
            let mut base = match content {
                Some(content) if self.state.unverified_paths.contains(from) => {
                    self.create_closest_base(from, content, &absent_changes)?
                }
                Some(content) => self.find_copied_base(from, to, Some(content))?,
                None => None,
            };
            // An editor keeps its buffer across a move.
            if base.is_none()
                && (self.replica.get_document())
                    .find_file(self.state.get_base(to), to)?
                    .is_none()
                && let Ok(index) = index
                && let Some(saved) = self.mask_for_comparison(&changes[index])?
            {
                let recorded =
                    read_content(self.replica.get_document(), self.state.get_base(from), from)?;
                if recorded.as_ref() != Some(&saved) {
                    base = self.find_stale_base(from, &saved, attribution)?;
                }
                shelved_moves.push([from.clone(), to.clone()]);
            }
            if let Some(base) = base {
                self.state.path_bases.insert(from.clone(), base);
                paths.push(from);
            }
            if let Some(base) = self.state.path_bases.get(from).cloned()
                && (self.replica.get_document())
                    .find_file(self.state.get_base(to), to)?
                    .is_none()
            {
                self.state.path_bases.entry(to.clone()).or_insert(base);
            }
        }
        // The shelves replace what the new paths had. All other bases of moved paths are obsolete.
        let new_paths = HashSet::<_>::from_iter(shelved_moves.iter().map(|[_, to]| to));
        self.saved_paths.extend(new_paths.iter().copied().cloned());
        self.shelve_moved_bases(&shelved_moves, None)?;
        self.saved_paths
            .extend(moved_paths.difference(&new_paths).copied().cloned());
        Ok(paths)
    }

    /// Returns whether the file at `path` of a copied directory was removed by `git rm` or by a call
    /// that names it, and so is not one that the copying missed.
    fn is_deliberate_removal(&self, path: &str, attribution: &Attribution) -> bool {
        self.state.copied_version.is_some()
            && (attribution.has_removing_call(path)
                || (self.capture.get_checkout())
                    .is_some_and(|repository| repository.has_staged_removal(path)))
    }

    /// Lists the old and the new path of each moved file, if any file may not show the directory's base.
    fn find_moves<'c>(
        &mut self,
        changes: &'c [FileChange],
        absent_changes: &[DeltaId],
    ) -> Result<Vec<[&'c String; 2]>> {
        let mut has_own_base = false;
        for FileChange { path, .. } in changes.iter().filter(|_| changes.len() > 1) {
            has_own_base = has_own_base
                || self.state.copied_version.is_some()
                || self.state.unverified_paths.contains(path)
                || self.state.path_bases.contains_key(path)
                || !self.load_older_bases(path)?.is_empty()
                || self.has_shelved_bases(path)?;
        }
        let (mut removed, mut created) = ((Vec::new(), Vec::new()), (Vec::new(), Vec::new()));
        for FileChange { path, content } in changes.iter().filter(|_| has_own_base) {
            let old = read_content(self.replica.get_document(), self.state.get_base(path), path)?;
            let pair = old.as_ref().zip(content.as_ref());
            if pair.is_none_or(|(old, new)| old.bytes != new.bytes && is_replaced(old, new)) {
                removed.extend(old.map(|old| (path, (path.clone(), old))));
                created.extend(content.clone().map(|new| (path, (path.clone(), new))));
            }
        }
        let mut moves = Vec::new();
        for (from, to) in match_renames(&Vec::from_iter(&removed.1), &Vec::from_iter(&created.1)) {
            let (paths, saved) = ([removed.0[from], created.0[to]], &created.1[to].1);
            // The thread may already have a move to an unverified path.
            if !self.state.unverified_paths.contains(paths[1])
                || self.is_unrecorded_move(paths.map(String::as_str), saved, absent_changes)?
            {
                moves.push(paths);
            }
        }
        Ok(moves)
    }
}
