//! Recognizes a directory whose state or store was copied or restored, and rebuilds its file index.
//!
//! A copy takes a new ID and becomes a guest, and all that it shows counts as received. Copying is not
//! atomic, so its first recording holds each deletion. It also holds the changes that predate the
//! copy, which the original may record too.

mod clones;
mod pruning;

use std::collections::{BTreeMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use cdg_client::Document;
use cdg_core::{HistoryFilter, MAIN_BRANCH};
use cdg_delta::Operation;
use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::branches::DepartureCause;
use super::checkout_rules::is_initially_forced;
use super::holds::Reason;
use super::location::Location;
use super::{Recorder, Timeouts, find_first_import};
use crate::capture::index_editor::IndexEditor;
use crate::clock::convert_to_ms;
use crate::disk::content::FileContent;
use crate::disk::index::IndexEntry;
use crate::disk::{STATE_DIRECTORY_NAME, is_recordable_path, join_path};
use crate::error::{Error, IoContext, Result};
use crate::migration::has_created_branch;
use crate::state_files::generate_id;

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
        self.state.is_base_lost = true;
        let holds = self.state.holds.clone();
        self.end_holds(&holds, "Ended, because its directory was restored.")?;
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
        if !self.state.has_joined() {
            self.restore_pruned_state()?;
        }
        self.migrate_filtered_files()?;
        self.correct_migrated_ownership()?;
        let (checkpoint, is_copy) = (self.load_checkpoint()?, self.is_copy()?);
        let has_clone = !is_copy && self.has_clone()?;
        if self.state.branches.current.is_none() {
            self.restore_branch(checkpoint.as_ref())?;
        } else if !is_copy
            && !has_clone
            && !self.reset_restored_fork(checkpoint.as_ref())?
            && checkpoint
                .as_ref()
                .is_some_and(|checkpoint| checkpoint.has_index)
        {
            self.adopt_unlisted_deltas()?;
            return self.tag_actors();
        }
        if is_copy || has_clone {
            self.state.actor_tag = None;
            self.replica.set_actor_tag(None);
            self.state.branches.owned.clear();
            self.state.is_source_name_shared = true;
            self.state.directory_id = Some(generate_id());
            self.state.start_version = Frontier::default();
            // No file shows these. The others are written again below.
            (self.state.holds).retain(|hold| !hold.is_hidden && !hold.paths.is_empty());
        }
        if has_clone && !self.state.branches.is_deferred() {
            self.leave_branch(&Frontier::default(), DepartureCause::Clone)?;
        }
        if let Some(checkpoint) = checkpoint.filter(|_| is_copy) {
            // A store that was only replaced has no original directory.
            let identity = identify_directory(self.capture.get_layout().get_thread_directory())?;
            let creation_time = identity
                .1
                .filter(|_| !checkpoint.identity.contains(&identity));
            self.state.copy_time_ms = creation_time.map(convert_to_ms);
            if self.has_copied_files(&checkpoint)? {
                self.state.copied_version = Some(self.state.base.clone());
            }
        }
        let head = self.replica.get_head()?;
        let paths = self.list_outdated_paths(&head)?;
        self.update_state(|state| state.unverified_paths = paths)?;
        self.rebuild_index()?;
        self.tag_actors()?;
        self.rewrite_foreign_holds()?;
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
            let stored_base = checkpoint.map(|checkpoint| &checkpoint.version);
            let stored_base =
                stored_base.filter(|base| document.contains_version(&head, base).unwrap_or(false));
            base = stored_base.cloned().unwrap_or(base);
            self.state.is_base_lost = stored_base.is_none();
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
            .acquire_lease(crate::layout::LeaseKind::Scan)?;
        let database = self.capture.get_database();
        let mut index = IndexEditor::new(database);
        let mut paths: HashSet<String> = self.state.path_bases.keys().cloned().collect();
        paths.extend(
            self.state
                .holds
                .iter()
                .flat_map(|hold| hold.paths.iter().cloned()),
        );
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
            let (document, base) = (
                self.replica.get_document(),
                &self.state.get_shown_version(path),
            );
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

    /// Call this after a complete scan. Once that is recorded, a copy's changes are ordinary edits.
    pub fn finish_copy(&mut self) -> Result<()> {
        if (self.state.copied_version.is_some() || self.state.copy_time_ms.is_some())
            && self.capture.get_database().list_spooled_paths()?.is_empty()
        {
            self.update_state(|state| {
                (state.copied_version, state.copy_time_ms) = (None, None);
                state.is_base_lost = false;
            })?;
        }
        Ok(())
    }

    /// Returns whether a scan at `time_ms` may have found files that a copy has missed or truncated.
    pub(super) fn is_after_copy(&self, time_ms: u64) -> bool {
        self.state.copied_version.is_some() && self.state.copy_time_ms <= Some(time_ms)
    }

    /// Selects the changes that were made before this directory was copied, but only found afterwards, at
    /// `time_ms`. The original may find them together with others, and diff them differently.
    pub(super) fn select_copied_changes(
        &self,
        modification_times_ms: &BTreeMap<String, u64>,
        time_ms: u64,
    ) -> BTreeMap<String, Reason> {
        let copy_time_ms = self
            .state
            .copy_time_ms
            .filter(|copy_ms| *copy_ms <= time_ms);
        let older_files = (modification_times_ms.iter())
            .filter(|(_, modification_ms)| Some(**modification_ms) < copy_time_ms);
        BTreeMap::from_iter(older_files.map(|(path, _)| (path.clone(), Reason::Copy)))
    }
}
