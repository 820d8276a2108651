//! Which branch a working directory is on.
//!
//! Invariant: nobody's git command changes another person's checkout. Only the directory that
//! created a branch, its owner, records git's changes in it. A guest moves to a branch of its own
//! before it records such a change, and before the owner's would reach its disk.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use cdg_client::Transaction;
use cdg_core::{HistoryFilter, MAIN_BRANCH};
use cdg_delta::{Certainty, GitRecord, Operation};
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use super::duplicates::reconcile_changes;
use super::{Cause, Origin, Recorder, read_content};
use crate::capture::git_changes::GitChange;
use crate::capture::spool::SpoolEntry;
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::git_records::{IMPORT_AUTHOR, find_first_import, list_git_changes};
use crate::holds::parse_held_branch;
use crate::similarity::undoes_change;
use crate::state_files::generate_id;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BranchState {
    /// `None` until the directory has joined the thread.
    pub current: Option<String>,
    pub(super) owned: BTreeSet<String>,
    /// The git changes and fork markers in this version are the directory's own, or it chose them.
    accepted: Frontier,
    pub(super) has_edits: bool,
    /// By git branch.
    left: BTreeMap<String, LeftBranch>,
    /// Set while the directory is on a git branch that has no branch in the thread yet.
    deferred: Option<DeferredBranch>,
    /// The version at which a guest has stopped following its branch. Its own starts at its next change.
    pinned_version: Option<Frontier>,
    /// The nonce of the spool entry of the last change of git branch.
    switch_nonce: Option<i64>,
    departure: Option<Departure>,
}

/// Where the directory was when it left a git branch.
#[derive(Clone, Serialize, Deserialize)]
struct LeftBranch {
    branch: String,
    base: Frontier,
    path_bases: BTreeMap<String, Frontier>,
}

#[derive(Clone, Serialize, Deserialize)]
struct DeferredBranch {
    record: GitRecord,
    /// The files that differ from the directory's base, by the commit whose content they have.
    paths: BTreeMap<String, BTreeSet<String>>,
}

/// Why a guest moved to a branch of its own.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Departure {
    pub left_branch: String,
    /// Whether git ran in this directory, rather than in the owner's.
    pub is_local: bool,
}

impl fmt::Display for Departure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (branch, location) = (
            &self.left_branch,
            if self.is_local {
                "here"
            } else {
                "in its owner's checkout"
            },
        );
        write!(
            formatter,
            "Left branch {branch}, because git changed files {location} (use `cdg switch {branch}` to return)"
        )
    }
}

#[derive(Clone, PartialEq, Serialize)]
pub struct BranchStatus {
    pub branch: String,
    /// Whether this directory records git's changes in the branch.
    pub owner: bool,
    pub departure: Option<Departure>,
}

type Files = BTreeMap<String, Option<FileContent>>;

impl BranchState {
    /// Returns whether the directory is on a branch that does not exist yet.
    pub fn is_deferred(&self) -> bool {
        self.deferred.is_some() || self.pinned_version.is_some()
    }

    /// Returns whether checkouts write nothing, because the git branch has no branch in the thread yet.
    pub fn is_checkout_suspended(&self) -> bool {
        self.deferred.is_some()
    }

    /// Returns the record of the git branch that has no branch in the thread yet.
    pub(super) fn get_deferred_record(&self) -> Option<&GitRecord> {
        self.deferred.as_ref().map(|deferred| &deferred.record)
    }

    /// Lists the files that git has changed, and whose change no branch has yet.
    pub fn list_deferred_paths(&self) -> impl Iterator<Item = &String> {
        self.deferred
            .iter()
            .flat_map(|deferred| deferred.paths.values().flatten())
    }

    /// Notes that the directory has recorded changes up to `version`.
    pub(super) fn note_change(&mut self, origin: &Origin<'_>, version: &Frontier) {
        match origin {
            Origin::Git(_) => {
                self.accepted = self
                    .accepted
                    .iter()
                    .chain(version.iter())
                    .copied()
                    .collect()
            }
            Origin::Disk(..) => self.has_edits = true,
        }
    }
}

/// The message becomes the cause of the later writes.
pub fn append_import_message(transaction: &mut Transaction<'_>, commit: &str) -> Result<DeltaId> {
    Cause::begin_system_change(transaction, IMPORT_AUTHOR, &format_import_text(commit))
}

/// As [`append_import_message`], for the import that starts a thread in the directory of `root_id`.
pub fn append_first_import_message(
    transaction: &mut Transaction<'_>,
    commit: &str,
    root_id: Option<&str>,
) -> Result<()> {
    match root_id {
        Some(id) => Ok(
            Cause::create_exact(IMPORT_AUTHOR, &format_import_text(commit), id)
                .apply_to(transaction)?,
        ),
        None => append_import_message(transaction, commit).map(drop),
    }
}

fn format_import_text(commit: &str) -> String {
    format!("Imported from git commit {commit}.")
}

/// Returns the cause of a change by git that is held entirely. The branch gets no record of it.
pub(super) fn create_git_cause(record: &GitRecord) -> Cause {
    let external_id = format!("held:{}", record.commit);
    Cause::create_exact(
        IMPORT_AUTHOR,
        &format_import_text(&record.commit),
        &external_id,
    )
}

/// Writes `record`, which precedes the changes that it describes. Returns their cause.
pub(super) fn begin_git_change(
    transaction: &mut Transaction<'_>,
    record: &GitRecord,
) -> Result<Cause> {
    let message = append_import_message(transaction, &record.commit)?;
    transaction.add_git_record(record.clone(), Some(message))?;
    Ok(Cause::new(message, Certainty::Exact, IMPORT_AUTHOR))
}

impl Recorder<'_> {
    pub(super) fn select_branch(&mut self) -> Result<()> {
        if let Some(branch) = &self.state.branches.current {
            self.replica.switch_branch(branch)?;
        }
        Ok(())
    }

    /// Starts following `branch`, whose history so far the directory accepts. The disk shows `base`.
    pub fn join_branch(&mut self, branch: &str, base: Frontier, is_owner: bool) -> Result<()> {
        self.state.base = base;
        self.enter_branch(branch, is_owner)?;
        self.update_state(|_| {})
    }

    fn enter_branch(&mut self, branch: &str, is_created: bool) -> Result<()> {
        let head = self.replica.switch_branch(branch)?;
        self.state.branches.accepted =
            self.join_versions([&self.state.branches.accepted.clone(), &head]);
        self.state.branches.current = Some(branch.to_owned());
        self.state
            .branches
            .owned
            .extend(is_created.then(|| branch.to_owned()));
        Ok(())
    }

    pub(super) fn join_versions<'a>(
        &mut self,
        versions: impl IntoIterator<Item = &'a Frontier>,
    ) -> Frontier {
        let tips = Vec::from_iter(
            versions
                .into_iter()
                .flat_map(|version| version.iter().copied()),
        );
        self.replica
            .get_document()
            .get_graph()
            .reduce_frontier(&tips)
    }

    /// Returns the union of the directory's base and `versions`, without duplicates.
    fn merge_bases<'a>(
        &mut self,
        versions: impl IntoIterator<Item = &'a Frontier>,
    ) -> Result<Frontier> {
        let (base, tips) = (self.state.base.clone(), self.join_versions(versions));
        let union = self.join_versions([&base, &tips]);
        if union == base || self.restrict_to_branch(union.clone())? != union {
            return Ok(union);
        }
        reconcile_changes(self.replica, &base, &tips)
    }

    /// Makes the directory's base contain all that the disk shows, as the version of a prompt must.
    pub(super) fn complete_base(&mut self) -> Result<()> {
        if self.state.branches.list_deferred_paths().next().is_some() {
            self.create_deferred_branch()?;
        }
        if self.state.path_bases.is_empty() || self.state.branches.is_deferred() {
            return Ok(());
        }
        let (base, version) = (self.state.base.clone(), self.merge_path_bases()?);
        if version == base {
            return Ok(());
        }
        let paths = self.list_outdated_paths(&version)?;
        self.update_state(|state| {
            for path in paths {
                state.path_bases.entry(path).or_insert(base.clone());
            }
            state.base = version;
        })
    }

    /// Returns the union of the directory's base and those bases of its files that are on its branch.
    fn merge_path_bases(&mut self) -> Result<Frontier> {
        let path_bases = self
            .state
            .path_bases
            .values()
            .cloned()
            .collect::<BTreeSet<_>>()
            .into_iter();
        let bases = path_bases
            .map(|base| self.restrict_to_branch(base))
            .collect::<Result<Vec<_>>>()?;
        self.merge_bases(&bases)
    }

    pub(super) fn is_owner(&self) -> bool {
        let branch = self.replica.get_branch();
        let is_second_start = branch == MAIN_BRANCH
            && self
                .capture
                .get_layout()
                .get_local_thread()
                .is_second_start();
        self.state.branches.owned.contains(branch) && !is_second_start
    }

    pub fn get_branch_status(&mut self) -> BranchStatus {
        let (current, branches) = (self.replica.get_branch().to_owned(), &self.state.branches);
        let git_branch_name = branches
            .deferred
            .as_ref()
            .map(|deferred| self.format_git_branch_name(&deferred.record));
        let future_name = git_branch_name.or(branches
            .is_deferred()
            .then(|| self.format_own_name(&current)));
        BranchStatus {
            owner: future_name.is_some() || self.is_owner(),
            departure: branches.departure.clone(),
            branch: future_name.map_or(current, |name| self.find_free_name(&name)),
        }
    }

    /// Equal names are one branch, so a name that cdg chooses has a part of the directory's ID.
    fn format_own_name(&self, prefix: &str) -> String {
        format!("{prefix:.50}-{:.6}", self.capture.get_layout().get_id())
    }

    fn format_git_branch_name(&self, record: &GitRecord) -> String {
        self.format_own_name(record.git_branch.as_deref().unwrap_or("detached"))
    }

    fn find_free_name(&mut self, name: &str) -> String {
        let branches = self.replica.get_document().list_branches();
        let mut names =
            std::iter::once(name.to_owned()).chain((2..).map(|number| format!("{name}-{number}")));
        names
            .find(|name| !branches.contains(&name.as_str().into()))
            .expect("the sequence of names is unbounded")
    }

    /// Creates a branch that has `version` and all that the disk shows, and enters it as its owner.
    /// The caller saves the state.
    fn fork_branch(&mut self, name: &str, version: &Frontier) -> Result<()> {
        let state = self.state.clone();
        let mut bases = Vec::from_iter(state.path_bases.values().cloned());
        let head = self.replica.get_head()?;
        for base in state.displaced_bases.values() {
            // It may end with a hold.
            bases.push(
                self.replica
                    .get_document()
                    .intersect_versions(base, &head)?,
            );
        }
        let (branch, version) = (
            self.find_free_name(name),
            self.merge_bases(bases.iter().chain([version]))?,
        );
        let marker = self.replica.create_branch(&branch, Some(&version), None)?;
        if version == state.base {
            self.state.base = marker;
        }
        self.has_created_branch = true;
        self.enter_branch(&branch, true)
    }

    /// Joins the thread on a new branch. The disk shows `base`, and the caller saves the state.
    pub fn start_branch(&mut self, name: &str, base: Frontier) -> Result<()> {
        (self.state.start_version, self.state.base) = (base.clone(), base);
        self.fork_branch(name, &Frontier::default())
    }

    fn leave_branch(&mut self, version: &Frontier, is_local: bool) -> Result<()> {
        let left_branch = self.replica.get_branch().to_owned();
        self.fork_branch(&self.format_own_name(&left_branch), version)?;
        self.state.branches.departure = Some(Departure {
            left_branch,
            is_local,
        });
        Ok(())
    }

    pub(super) fn record_git_change(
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
        self.record_git_files(files, &record, entry.time_ms)?;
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
            self.leave_branch(&version, false)?;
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
        self.record_git_files(files, &record, get_time_ms())?;
        self.write_at_base(get_time_ms(), |transaction, _| {
            Ok(transaction.add_git_record(record, None).map(drop)?)
        })
    }

    /// Saves the state together with the first change, so that no crash leaves the base without them.
    fn record_git_files(&mut self, files: Files, record: &GitRecord, time_ms: u64) -> Result<()> {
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
            self.leave_branch(&Frontier::default(), true)?;
        }
        self.record_changes(changes, &Origin::Git(record), time_ms)?;
        self.state.branches.accepted = self.join_versions([&self.state.branches.accepted.clone()]);
        Ok(())
    }

    /// Returns the version that the disk should show, or `None` if it follows no branch.
    pub(super) fn prepare_target(&mut self) -> Result<Option<Frontier>> {
        self.finish_copy()?;
        if std::mem::take(&mut self.state.is_source_name_shared) {
            self.update_state(|state| state.source_name = Some(generate_id()))?;
        }
        if self.state.branches.deferred.is_some() {
            if self.replica.get_document().get_redaction_count() == self.state.redaction_count {
                return Ok(None);
            }
            self.create_deferred_branch()?;
        }
        let (head, base) = (self.replica.get_head()?, self.state.base.clone());
        let has_own_work = self.capture.get_checkout().is_some() || self.state.branches.has_edits;
        if head != base
            && has_own_work
            && !self.state.branches.is_deferred()
            && let Some(version) = self.find_foreign_git_change(&head)?
        {
            let left_branch = self.replica.get_branch().to_owned();
            self.update_state(|state| {
                state.branches.pinned_version = Some(version);
                state.branches.departure = Some(Departure {
                    left_branch,
                    is_local: false,
                });
            })?;
        }
        let local_version = self.merge_path_bases()?;
        let Some(pinned_version) = self.state.branches.pinned_version.clone() else {
            return reconcile_changes(self.replica, &local_version, &head).map(Some);
        };
        let version = self.join_versions([&pinned_version, &local_version]);
        if version == pinned_version || version == local_version {
            return Ok(Some(version));
        }
        self.create_deferred_branch()?;
        Ok(Some(self.replica.get_head()?))
    }

    /// Moves to a branch of its own at once, if the next checkout would stop following this one.
    pub fn leave_foreign_branch(&mut self) -> Result<()> {
        let head = self.replica.get_head()?;
        if !self.state.branches.is_deferred() {
            self.state.branches.pinned_version = self.find_foreign_git_change(&head)?;
        }
        self.create_deferred_branch()
    }

    /// If another directory's git has changed this branch, returns the version before that.
    pub(super) fn find_foreign_git_change(&mut self, head: &Frontier) -> Result<Option<Frontier>> {
        let known = self.join_versions([
            &self.state.base.clone(),
            &self.state.branches.accepted.clone(),
        ]);
        let (branch, is_checkout) = (
            self.replica.get_branch().to_owned(),
            self.capture.get_checkout().is_some(),
        );
        let document = self.replica.get_document();
        let own_commit = find_first_import(document, &known)?.map(|(_, commit)| commit);
        // Two directories that were offline have started this thread, or this branch, at once.
        let imports = document.list_imports(head)?.into_iter();
        let mut deltas = Vec::from_iter(
            imports
                .filter(|(_, commit)| Some(&**commit) != own_commit.as_deref())
                .map(|(delta, _)| delta),
        );
        if (is_checkout || self.state.branches.owned.contains(&branch)) && branch != MAIN_BRANCH {
            deltas.extend(document.list_history(head, HistoryFilter::ForksAndMerges)?);
        }
        let changes = list_git_changes(document, head)?;
        deltas.extend(changes.into_iter().map(|(delta, _)| delta));
        for delta in deltas {
            if document.contains_version(&known, &[delta])? {
                continue;
            }
            let header = document.get_run_structure(delta)?;
            match header.operation {
                _ if *header.branch != *branch => {}
                Operation::Git { .. } => {
                    return Ok(Some(document.get_run_structure(header.cause)?.parents));
                }
                Operation::Import { .. } | Operation::Fork => return Ok(Some(Frontier::default())),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Follows `branch` from now on. The next checkout writes its files.
    pub fn switch_branch(&mut self, branch: &str) -> Result<()> {
        let head = self.replica.get_document().get_head(branch)?;
        if self.state.branches.list_deferred_paths().next().is_some() {
            self.create_deferred_branch()?;
        }
        self.state.overlays.release();
        for path in self.list_outdated_paths(&head)? {
            let base = self.state.get_base(&path).clone();
            self.state.path_bases.insert(path, base);
        }
        self.receive_missing_deltas(&head)?;
        for hold in &mut self.state.holds {
            hold.is_hidden = parse_held_branch(&hold.branch, branch).is_none();
        }
        let branches = &mut self.state.branches;
        (
            branches.deferred,
            branches.pinned_version,
            branches.departure,
        ) = (None, None, None);
        self.join_branch(branch, head, false)
    }

    /// Returns `base`, or the empty version if the directory has left the branch of `base`. An edit
    /// then creates a second file at its path, which loses nothing.
    pub(super) fn restrict_to_branch(&mut self, base: Frontier) -> Result<Frontier> {
        let head = self.replica.get_head()?;
        let is_on_branch = self.replica.get_document().contains_version(&head, &base);
        Ok(if is_on_branch.unwrap_or(false) {
            base
        } else {
            Frontier::default()
        })
    }
}
