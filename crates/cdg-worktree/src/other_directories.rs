//! The repository's other working directories and threads, which one command covers as well.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use cdg_client::Store;

use crate::blob_collection::discarded::{
    discard_directory, discard_thread, remove_discarded_directories,
};
use crate::blob_collection::read_store_fingerprints;
use crate::capture::Capture;
use crate::capture::spool::Observation;
use crate::disk::index::DirectoryRecord;
use crate::disk::scan::Scope;
use crate::error::{IoContext, Result};
use crate::json::read_json_file;
use crate::layout::{
    Directory, Layout, LeaseKind, ListedLayout, MEMBERSHIP_FILE_NAME, Membership,
    acquire_setup_lease,
};
use crate::record::{BatchFilter, Timeouts};
use crate::state_files::{create_private_directory, list_names};
use crate::threads::LocalThread;
use crate::worktree::Worktree;

/// A hook that started before its directory changed threads has finished after this time.
const MAX_HOOK_DURATION: Duration = Duration::from_secs(60);
/// Until then, a thread can fill the gap between a backup and a failure of the cluster.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(14 * 24 * 60 * 60);
/// As long as the origin index keeps the lines of an edit.
const MAX_STASH_AGE: Duration = Duration::from_secs(30 * 24 * 60 * 60);

impl Layout {
    /// This file exists while the directory is not on this thread, and has nothing left to record in it.
    pub(crate) fn get_retirement_path(&self) -> PathBuf {
        self.get_thread_directory().join("retired")
    }

    /// Records the spools that removed directories, and directories' earlier threads, have left. Registers
    /// the pruned thread of each directory that has returned.
    pub(crate) fn retire_inactive(repository_directory: &Path) -> Result<()> {
        for id in list_names(&repository_directory.join("directories"))? {
            if let Some(directory) = Directory::locate(repository_directory, &id)?
                && directory
                    .load_layout(&directory.get_state_directory())?
                    .is_none()
            {
                directory.restore_pruned_thread()?;
            }
        }
        let layouts = Self::list_all(repository_directory)?.into_iter();
        let inactive = layouts
            .filter(|listed| !listed.is_active && !listed.layout.get_retirement_path().exists());
        // A damaged thread must not keep the others from being recorded.
        let results = Vec::from_iter(inactive.map(|listed| listed.layout.retire()));
        results.into_iter().collect()
    }

    fn retire(&self) -> Result<()> {
        let is_settled = [self.get_state_directory(), &self.get_thread_directory()]
            .iter()
            .all(|directory| {
                is_older_than(&directory.join(MEMBERSHIP_FILE_NAME), MAX_HOOK_DURATION)
            });
        if !is_settled && !self.has_spool_entries()? {
            return Ok(());
        }
        let mut worktree = Worktree::open(self.clone())?;
        if self.has_spool_entries()? {
            worktree.drain_spool(Timeouts::NONE)?;
        }
        if is_settled && worktree.load_state()?.has_joined() {
            // An absent directory may only have moved, and its next hook needs the index.
            if self.get_root().exists() || self.is_nested() {
                worktree.drop_index()?;
            }
            let path = self.get_retirement_path();
            File::create(&path).add_context("create", &path)?;
        }
        Ok(())
    }

    fn has_spool_entries(&self) -> Result<bool> {
        Ok(Capture::open(self.clone())?
            .get_database()
            .get_entry_count()?
            > 0)
    }

    /// Returns whether no directory has been on `thread` for 14 days.
    pub fn is_thread_idle(&self, thread: &LocalThread) -> Result<bool> {
        if !is_older_than(&thread.get_directory(), MAX_IDLE_DURATION) {
            return Ok(false);
        }
        let is_idle = |listed: &ListedLayout| {
            !listed.is_active
                && is_older_than(&listed.layout.get_retirement_path(), MAX_IDLE_DURATION)
        };
        Ok(self.list_members(thread)?.iter().all(is_idle))
    }

    fn list_members(&self, thread: &LocalThread) -> Result<Vec<ListedLayout>> {
        let mut layouts = Self::list_all(self.get_repository_directory())?;
        layouts.retain(|listed| listed.layout.get_local_thread().get_key() == thread.get_key());
        Ok(layouts)
    }

    /// Drops this absent directory's index and its copies of file text, which no redaction would reach.
    fn prepare_pruning(&self) -> Result<()> {
        let mut worktree = Worktree::open(self.clone())?;
        worktree.capture.remove_marked_files()?;
        if self.get_displaced_directory().exists() {
            discard_directory(
                self.get_repository_directory(),
                &self.get_displaced_directory(),
            )?;
        }
        // Otherwise it has not recorded since an earlier pruning, whose checkpoint it still needs.
        if worktree.load_state()?.has_joined() {
            worktree.open_recorder()?.save_pruned_state()?;
            worktree.drop_index()?;
        }
        Ok(())
    }

    /// Returns whether git has a stash that was made while one of `members` was on `thread`, and whose
    /// text can still get its origin from that thread.
    fn has_recent_stash(&self, thread: &LocalThread, members: &[ListedLayout]) -> Result<bool> {
        let Some(repository) = self.open_repository() else {
            return Ok(false);
        };
        let start = (thread.get_directory().metadata()).and_then(|metadata| metadata.created());
        let mut stashes = repository.list_stash_times()?;
        stashes.retain(|(_, time_s)| {
            let end =
                UNIX_EPOCH + Duration::from_secs(time_s.saturating_add(1).min(u32::MAX.into()));
            start.as_ref().ok().is_none_or(|start| *start < end)
                && end.elapsed().unwrap_or_default() < MAX_STASH_AGE
        });
        for listed in members.iter().filter(|_| !stashes.is_empty()) {
            let scanned = Capture::open(listed.layout.clone())?.list_scanned_stashes()?;
            if stashes.iter().any(|(commit, _)| scanned.contains(commit)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether one of `members` is on a later thread, and needs `thread` to hold a stale save of
    /// a change that git lacks.
    fn protects_uncommitted_change(thread: &LocalThread, members: &[ListedLayout]) -> Result<bool> {
        for ListedLayout { layout, .. } in members {
            if layout.get_root().exists()
                && let Some(current) = layout.directory.load_layout(layout.get_state_directory())?
                && Worktree::open(current)?
                    .open_recorder()?
                    .has_uncommitted_inheritance(thread.get_key())?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// As [`Self::prune_thread`], for a thread that the host has deleted and that is not idle yet. It also
    /// keeps it for an absent directory, which could not download it again.
    pub fn prune_deleted_thread(&self, thread: &LocalThread) -> Result<bool> {
        for ListedLayout { layout, .. } in self.list_members(thread)? {
            if layout.is_current()? {
                return Ok(false);
            }
        }
        self.prune_thread(thread, false)
    }

    /// Returns whether this is the last thread that its directory was on, even if that is absent.
    fn is_current(&self) -> Result<bool> {
        let current = self.directory.load_layout(self.get_state_directory())?;
        Ok(current.as_ref() == Some(self))
    }

    /// Deletes the local copy of `thread`. Returns `false`, and keeps it, if the cluster may lack
    /// some of it, its store is open, a directory is on it, it protects an uncommitted change, or a running turn or a
    /// recent stash began in it. An absent directory may only have moved, so it keeps what [`Directory::restore_pruned_thread`] needs.
    /// With `is_forced`, a thread that the host has deleted need not be acknowledged, and protects nothing.
    pub fn prune_thread(&self, thread: &LocalThread, is_forced: bool) -> Result<bool> {
        let is_discarded = is_forced && thread.is_deleted();
        let is_needed = |store: &Store| match is_discarded {
            true => Ok(false),
            false => thread.has_unconfirmed_data(store),
        };
        let repository_directory = self.get_repository_directory();
        let lease = acquire_setup_lease(repository_directory)?;
        let members = self.list_members(thread)?;
        for listed in &members {
            if listed.is_active || listed.layout.has_spool_entries()? {
                return Ok(false);
            }
        }
        if is_needed(&thread.open_store()?)?
            || self.has_running_turn(thread)?
            || self.has_recent_stash(thread, &members)?
            || (!is_discarded && Self::protects_uncommitted_change(thread, &members)?)
        {
            return Ok(false);
        }
        let mut directories = Vec::new();
        for ListedLayout { layout, .. } in &members {
            if layout.is_current()? {
                layout.prepare_pruning()?;
                thread.save_description_in(&layout.get_thread_directory())?;
            } else {
                directories.push(layout.get_thread_directory());
            }
        }
        let fingerprints = read_store_fingerprints(&thread.get_store_directory())?;
        if is_needed(&thread.open_store()?)? || Store::is_in_use(&thread.get_store_directory()) {
            return Ok(false);
        }
        lease.check()?;
        let reservation = thread.reserve_name();
        let request_path = self.get_collection_request_path();
        File::create(&request_path).add_context("create", &request_path)?;
        // After this step, an interrupted deletion cannot leave a partial store in use.
        if !discard_thread(thread, &fingerprints)? {
            return Ok(false);
        }
        for directory in directories {
            discard_directory(repository_directory, &directory)?;
        }
        remove_discarded_directories(repository_directory)?;
        // A full disk has space only now.
        reservation.or_else(|_| thread.reserve_name())?;
        Ok(true)
    }
}

impl Directory {
    /// Registers the directory's thread again, if it was pruned while the directory was absent. The
    /// next sync downloads it.
    pub(crate) fn restore_pruned_thread(&self) -> Result<Option<Layout>> {
        let state_directory = self.get_state_directory();
        let membership = read_json_file(&state_directory.join(MEMBERSHIP_FILE_NAME))?;
        let Some(Membership { thread_key, .. }) = membership else {
            return Ok(None);
        };
        let directory = state_directory.join("threads").join(&thread_key);
        if let Some(thread) =
            LocalThread::load_from(&directory, &self.repository_directory, &thread_key)?
        {
            create_private_directory(&thread.get_directory())?;
            thread.save_description()?;
        }
        self.load_layout(&state_directory)
    }
}

impl Worktree {
    /// Lists the other working directories that use this store, such as forks.
    pub fn list_linked_worktrees(&self) -> Result<Vec<Layout>> {
        let mut layouts = self.list_other_worktrees()?;
        layouts.retain(|other| self.get_layout().is_linked_to(other));
        Ok(layouts)
    }

    /// Lists the repository's other working directories, on any thread.
    pub fn list_other_worktrees(&self) -> Result<Vec<Layout>> {
        let mut layouts = Layout::list_active(self.get_layout().get_repository_directory())?;
        layouts.retain(|other| other.get_root() != self.get_layout().get_root());
        Ok(layouts)
    }

    /// Lists the repository's other directories that have unrecorded changes or cannot be read. This
    /// records nothing there, because one may be half removed.
    pub fn list_unrecorded_directories(&self) -> Result<Vec<PathBuf>> {
        let has_changes = |layout: &Layout| {
            let mut capture = Capture::open(layout.clone())?;
            let mut has_changes = !capture.get_database().list_spooled_paths()?.is_empty();
            capture.observe_disk(&Scope::Changed, |scan| {
                has_changes |= scan.has_any_change();
                false
            })?;
            Ok::<_, crate::Error>(has_changes)
        };
        let mut layouts = self.list_other_worktrees()?;
        layouts.retain(|layout| {
            !self.get_store().is_read_only() && has_changes(layout).unwrap_or(true)
        });
        Ok(Vec::from_iter(
            layouts.iter().map(|layout| layout.get_root().to_owned()),
        ))
    }

    /// Records what hooks have spooled in the rest of the repository. A failure there is a warning here.
    /// Returns the paths that it has recorded in this directory.
    ///
    /// Git copies text between directories. So each of its changes is recorded after the earlier entries
    /// of all spools, in which that text may originate.
    pub(crate) fn drain_other_spools(&mut self, timeouts: Timeouts) -> Result<Vec<String>> {
        let mut results = vec![Layout::retire_inactive(
            self.get_layout().get_repository_directory(),
        )];
        let (mut others, mut git_changes) = (Vec::new(), Vec::new());
        for layout in self.list_other_worktrees()? {
            results.push(layout.has_spool_entries().and_then(|has_entries| {
                if has_entries {
                    let mut other = Worktree::open(layout)?;
                    other.prepare_recording()?;
                    other.open_recorder()?.drain_edits(Timeouts::SETTLED)?;
                    let times = other.list_git_change_times()?.into_iter();
                    git_changes.extend(times.map(|time_ms| (time_ms, Some(others.len()))));
                    others.push(other);
                }
                Ok(())
            }));
        }
        let mut paths = Vec::new();
        if !git_changes.is_empty() {
            let times = self.list_git_change_times()?.into_iter();
            git_changes.extend(times.map(|time_ms| (time_ms, None)));
            git_changes.sort_unstable();
        }
        for (time_ms, index) in git_changes {
            match index.map(|index| &mut others[index]) {
                Some(other) => {
                    results.push(other.drain_until(time_ms, Timeouts::SETTLED).map(drop))
                }
                None => paths.append(&mut self.drain_until(time_ms, timeouts)?),
            }
        }
        for error in results.into_iter().filter_map(Result::err) {
            let message = format!(
                "cannot record another directory or thread: {}",
                error.format_chain()
            );
            self.capture.get_database().add_warning(&message, 1)?;
        }
        self.replica.refresh()?;
        Ok(paths)
    }

    fn list_git_change_times(&self) -> Result<Vec<u64>> {
        let entries = self.capture.get_database().list_entries()?.into_iter();
        let changes = entries.filter(|entry| matches!(entry.observation, Observation::Git(_)));
        Ok(changes.map(|entry| entry.time_ms).collect())
    }

    /// Records the spool up to its first change by git after `time_ms`. Returns the changed paths.
    fn drain_until(&mut self, time_ms: u64, timeouts: Timeouts) -> Result<Vec<String>> {
        self.open_recorder()?.drain_entries(timeouts, |entry| {
            entry.time_ms <= time_ms || !matches!(entry.observation, Observation::Git(_))
        })
    }

    /// Frees the space of the file index of a thread that the directory has left. Returning to
    /// the thread rebuilds it.
    pub(crate) fn drop_index(&mut self) -> Result<()> {
        let layout = self.get_layout().clone();
        let capture = Capture::open(layout.clone())?;
        let mut recorder = self.open_recorder()?;
        if layout.get_root().exists() {
            recorder.collect_displaced_files(BatchFilter::All)?;
        }
        let (_lock, database) = (
            layout.acquire_lease(LeaseKind::Scan)?,
            capture.get_database(),
        );
        // The directory may have returned since it was listed.
        if Layout::list_active(layout.get_repository_directory())?.contains(&layout) {
            return Ok(());
        }
        recorder.save_checkpoint(false)?;
        // The seed is a cache, and may be absent.
        fs::remove_file(layout.get_seed_database_path()).ok();
        database.run_transaction(|| {
            capture.remove_scan_times()?;
            for (path, bytes) in database.read_directories(&Scope::All)? {
                let ignore_texts = DirectoryRecord::decode(&bytes)?.ignore_texts;
                database.write_directory(
                    &path,
                    &DirectoryRecord {
                        ignore_texts,
                        ..DirectoryRecord::default()
                    },
                )?;
            }
            Ok(())
        })?;
        database.compact()
    }
}

fn is_older_than(path: &Path, age: Duration) -> bool {
    let modification_time = path.metadata().and_then(|metadata| metadata.modified());
    modification_time.is_ok_and(|time| time.elapsed().is_ok_and(|elapsed| elapsed > age))
}
