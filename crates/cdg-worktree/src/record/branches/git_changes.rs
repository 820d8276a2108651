//! Records the files that are labelled as git's, on the branch of the checkout's git branch.
//!
//! A git branch gets its branch only at its first edit or prompt, so switching away and back records nothing.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::GitRecord;
use cdg_graph::Frontier;

use super::{DeferredBranch, DepartureCause, LeftBranch};
use crate::capture::git_changes::GitChange;
use crate::capture::spool::SpoolEntry;
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::record::{Origin, Recorder, read_content};
use crate::similarity::undoes_change;

type Files = BTreeMap<String, Option<FileContent>>;

impl Recorder<'_> {
    pub(in crate::record) fn record_git_change(
        &mut self,
        entry: &SpoolEntry,
        change: &GitChange,
    ) -> Result<()> {
        let changes = self.capture.get_database().read_changes(entry.sequence)?;
        let mut files = Files::from_iter(
            changes
                .into_iter()
                .map(|change| (change.path, change.content)),
        );
        files.retain(|path, _| change.is_labelled(path));
        if change.left_git_branch.is_none()
            && self.state.branches.deferred.is_none()
            && change.ends_with_reset
            && change.matches_commit
            && !files.is_empty()
            && !self.is_owner()
        {
            self.discard_delayed_updates(&change.commit, &mut files)?;
        }
        let record = change.create_record();
        // An entry is recorded again after a crash, but it must switch only once.
        if let Some(left_git_branch) = &change.left_git_branch
            && self.state.branches.switch_nonce != Some(entry.nonce)
        {
            self.state.branches.switch_nonce = Some(entry.nonce);
            self.leave_git_branch(left_git_branch, &record);
        }
        let git_branch = change.git_branch.clone().unwrap_or_default();
        let branches = &mut self.state.branches;
        for name in &change.former_git_branches {
            if let Some(left) = branches.left.remove(name) {
                branches.left.entry(git_branch.clone()).or_insert(left);
            }
        }
        match (
            &mut branches.deferred,
            branches.left.get(&git_branch).cloned(),
        ) {
            (Some(_), Some(left)) => {
                self.add_deferred_files(&mut files)?;
                self.return_to_branch(left, &mut files)?;
            }
            (Some(deferred), None) if change.matches_commit => {
                deferred.record = record.clone();
                deferred.paths.retain(|_, paths| {
                    paths.retain(|path| !files.contains_key(path));
                    !paths.is_empty()
                });
                deferred
                    .paths
                    .entry(change.commit.clone())
                    .or_default()
                    .extend(std::mem::take(&mut files).into_keys());
            }
            _ if files.is_empty() => {}
            _ => self.create_deferred_branch()?,
        }
        self.record_git_files(files, &record, &change.list_source_commits(), entry.time_ms)?;
        self.update_state(|state| state.recorded_nonce = Some(entry.nonce))
    }

    /// Adds to `files` each file that has its content of `commit` and awaits a remote change. The hard
    /// reset that wrote `files` has discarded the rest of that change, such as the other half of a move.
    fn discard_delayed_updates(&mut self, commit: &str, files: &mut Files) -> Result<()> {
        let (document, mut paths) = (self.replica.get_document(), BTreeSet::new());
        for (path, base) in &self.state.path_bases {
            if document
                .contains_version(&self.state.base, base)
                .unwrap_or(false)
            {
                paths.insert(path.clone());
            }
        }
        if let Some(repository) = self.capture.get_checkout().filter(|_| !paths.is_empty())
            && repository.resolve_commit(commit)?.is_some()
        {
            for (path, committed) in repository.read_paths(commit, &paths)? {
                let recorded = read_content(document, self.state.get_base(&path), &path)?;
                if committed.is_some() && *files.get(&path).unwrap_or(&recorded) == committed {
                    self.state.path_bases.remove(&path);
                    files.insert(path, committed);
                }
            }
        }
        Ok(())
    }

    fn leave_git_branch(&mut self, git_branch: &str, record: &GitRecord) {
        let branches = &mut self.state.branches;
        if branches.deferred.is_none() {
            let left = LeftBranch {
                branch: self.replica.get_branch().to_owned(),
                base: self.state.base.clone(),
                path_bases: self.state.path_bases.clone(),
            };
            branches.left.insert(git_branch.to_owned(), left);
            branches.deferred = Some(DeferredBranch {
                record: record.clone(),
                paths: BTreeMap::new(),
            });
            (branches.departure, branches.pinned_version) = (None, None);
        }
    }

    /// Continues `left`, and adds to `files` where the disk may differ from it, such
    /// as in the uncommitted changes that git has carried along.
    fn return_to_branch(&mut self, mut left: LeftBranch, files: &mut Files) -> Result<()> {
        let (mut carried_paths, mut holds) = (Vec::new(), self.state.holds.clone());
        holds.retain(|hold| !hold.paths.is_empty());
        for path in self
            .list_outdated_paths(&left.base)?
            .into_iter()
            .chain(left.path_bases.keys().cloned())
            .chain(holds.iter().flat_map(|hold| hold.paths.iter().cloned()))
        {
            if let Entry::Vacant(file) = files.entry(path) {
                let base = &self.state.get_shown_version(file.key());
                let content = read_content(self.replica.get_document(), base, file.key())?;
                let content = self.convert_to_disk(file.key(), content)?;
                carried_paths.push(file.key().clone());
                file.insert(content);
            }
        }
        self.index_files(&carried_paths)?;
        // The gate holds the carried changes again, if they undo a change of that branch.
        self.end_holds(
            &holds,
            "Ended, because git has changed the directory's branch.",
        )?;
        let head = self.replica.switch_branch(&left.branch)?;
        // A file that has merged later deltas of that branch must not insert their text again.
        let mut shared_versions = BTreeMap::new();
        for (path, content) in files.iter() {
            let (base, left_base) = (
                self.state.get_base(path).clone(),
                left.path_bases.get(path).unwrap_or(&left.base),
            );
            let version = match shared_versions.entry([base.clone(), left_base.clone()]) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let shared = self
                        .replica
                        .get_document()
                        .intersect_versions(&base, &head)?;
                    entry.insert(self.join_versions([left_base, &shared]))
                }
            };
            let document = self.replica.get_document();
            let (old, later) = (
                read_content(document, left_base, path)?,
                read_content(document, version, path)?,
            );
            if old != later && !undoes_change([old.as_ref(), later.as_ref(), content.as_ref()]) {
                left.path_bases.insert(path.clone(), version.clone());
            }
        }
        self.state.branches.current = Some(left.branch);
        (self.state.base, self.state.path_bases) = (left.base, left.path_bases);
        Ok(())
    }

    /// Ends the deferral, and adds its files to `files`, which are newer.
    fn add_deferred_files(&mut self, files: &mut Files) -> Result<()> {
        let deferred = self.state.branches.deferred.take();
        let Some((deferred, repository)) =
            deferred.zip(self.capture.get_layout().open_repository())
        else {
            return Ok(());
        };
        for (commit, mut paths) in deferred.paths {
            paths.retain(|path| !files.contains_key(path));
            if !paths.is_empty() && repository.resolve_commit(&commit)?.is_some() {
                files.append(&mut repository.read_paths(&commit, &paths)?);
            }
        }
        Ok(())
    }

    /// Creates the directory's branch, if it does not exist yet.
    pub fn create_deferred_branch(&mut self) -> Result<()> {
        if let Some(version) = self.state.branches.pinned_version.take() {
            self.leave_branch(&version, DepartureCause::OwnerGit)?;
            return self.update_state(|_| {});
        }
        let Some(record) = self
            .state
            .branches
            .deferred
            .as_ref()
            .map(|deferred| deferred.record.clone())
        else {
            return Ok(());
        };
        let mut files = Files::new();
        self.add_deferred_files(&mut files)?;
        self.fork_branch(&self.format_git_branch_name(&record), &Frontier::default())?;
        self.record_git_files(files, &record, &[], get_time_ms())?;
        self.write_at_base(get_time_ms(), |transaction, _| {
            Ok(transaction.add_git_record(record, None).map(drop)?)
        })
    }

    /// Saves the state together with the first change, so that no crash leaves the base without them.
    fn record_git_files(
        &mut self,
        files: Files,
        record: &GitRecord,
        source_commits: &[String],
        time_ms: u64,
    ) -> Result<()> {
        let files = files.into_iter();
        let mut files = Vec::from_iter(files.map(|(path, content)| FileChange { path, content }));
        self.apply_overlays(&mut files, Some(&record.commit), time_ms)?;
        let (mut changes, mut has_new_change) = (Vec::new(), false);
        for file in files {
            let (document, shown) = (
                self.replica.get_document(),
                self.state.get_shown_version(&file.path),
            );
            if read_content(document, &shown, &file.path)? != file.content {
                // A change that only ends a hold leaves the branch as it is.
                let base = self.state.get_base(&file.path);
                has_new_change |=
                    *base == shown || read_content(document, base, &file.path)? != file.content;
                changes.push(file);
            }
        }
        self.index_replaced_versions(&changes)?;
        if has_new_change && !self.is_owner() {
            self.leave_branch(&Frontier::default(), DepartureCause::LocalGit)?;
        }
        self.record_changes(changes, &Origin::Git(record, source_commits), time_ms)?;
        self.state.branches.accepted = self.join_versions([&self.state.branches.accepted.clone()]);
        Ok(())
    }
}
