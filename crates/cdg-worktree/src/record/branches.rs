//! Which branch a working directory is on.
//!
//! Invariant: nobody's git command changes another person's checkout. Only the directory that
//! created a branch, its owner, records git's changes in it. A guest moves to a branch of its own
//! before it records such a change, and before the owner's would reach its disk.

mod discards;
mod git_changes;
mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use cdg_client::Transaction;
use cdg_core::MAIN_BRANCH;
use cdg_delta::{Certainty, GitRecord};
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use super::duplicates::reconcile_changes;
use super::{Cause, Recorder};
use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;
use cdg_client::holds::parse_held_branch;

/// A file that this many switches have not replaced is recorded as a new one.
const MAX_SWITCHED_COUNT: usize = 4;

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
    /// The branches that `cdg switch` has left, and whose files may still be on disk. The latest is last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    switched_branches: Vec<String>,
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
    /// Whether the cause is a change by a clone of this directory, rather than by git.
    #[serde(default)]
    pub is_cloned: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum DepartureCause {
    LocalGit,
    OwnerGit,
    Clone,
}

impl Departure {
    fn new(left_branch: String, cause: DepartureCause) -> Self {
        Self {
            left_branch,
            is_local: cause == DepartureCause::LocalGit,
            is_cloned: cause == DepartureCause::Clone,
        }
    }
}

impl fmt::Display for Departure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let branch = &self.left_branch;
        let cause = match (self.is_cloned, self.is_local) {
            (true, _) => "a clone of this machine or its disk also writes as this directory",
            (_, true) => "git changed files here",
            (_, false) => "git changed or may have changed files in its owner's checkout",
        };
        write!(
            formatter,
            "Left branch {branch}, because {cause} (use `cdg switch {branch}` to return)"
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

    /// Notes that the directory has recorded git's changes up to `version`.
    pub(super) fn note_git_change(&mut self, version: &Frontier) {
        self.accepted = (self.accepted.iter().chain(version.iter()).copied()).collect();
    }

    pub(super) fn note_edit(&mut self) {
        self.has_edits = true;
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
    create_commit_cause(&record.commit, "held")
}

/// Returns the cause of text from `commit` that has no git record. `kind` is part of its external ID.
pub(super) fn create_commit_cause(commit: &str, kind: &str) -> Cause {
    let external_id = format!("{kind}:{commit}");
    Cause::create_exact(IMPORT_AUTHOR, &format_import_text(commit), &external_id)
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
        let (branch, tips) = (
            self.find_free_name(name),
            self.join_versions(bases.iter().chain([version])),
        );
        let version = self.join_versions([&state.base, &tips]);
        let is_on_old_branch = self.restrict_to_branch(version.clone())? == version;
        let marker = self.replica.create_branch(&branch, Some(&version), None)?;
        self.has_created_branch = true;
        self.enter_branch(&branch, true)?;
        if version == state.base {
            self.state.base = marker;
        } else if is_on_old_branch {
            // Only now, because no directory on the old branch shows this version, or its conflicts.
            reconcile_changes(self.replica, &state.base, &tips)?;
        }
        Ok(())
    }

    /// Joins the thread on a new branch. The disk shows `base`, and the caller saves the state.
    pub fn start_branch(&mut self, name: &str, base: Frontier) -> Result<()> {
        (self.state.start_version, self.state.base) = (base.clone(), base);
        self.fork_branch(name, &Frontier::default())
    }

    pub(super) fn leave_branch(&mut self, version: &Frontier, cause: DepartureCause) -> Result<()> {
        let left_branch = self.replica.get_branch().to_owned();
        self.fork_branch(&self.format_own_name(&left_branch), version)?;
        self.state.branches.departure = Some(Departure::new(left_branch, cause));
        Ok(())
    }

    /// Follows `branch` from now on. The next checkout writes its files.
    pub fn switch_branch(&mut self, branch: &str) -> Result<()> {
        let head = self.replica.get_document().get_head(branch)?;
        if self.state.branches.list_deferred_paths().next().is_some() {
            self.create_deferred_branch()?;
        }
        let (current, branches) = (self.replica.get_branch(), &mut self.state.branches);
        branches.switched_branches.retain(|name| name != current);
        if !branches.is_deferred() {
            branches.switched_branches.push(current.to_owned());
        }
        let excess_count = (branches.switched_branches.len()).saturating_sub(MAX_SWITCHED_COUNT);
        branches.switched_branches.drain(..excess_count);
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

    /// Calls `record` on the branch that has `base`, which is the version of the files at `paths`.
    ///
    /// Invariant: a save is recorded on the branch whose file it has changed. That is not the current one
    /// if `cdg switch` has yet to replace the file, as for a save just before the switch.
    pub(super) fn record_on_branch<T>(
        &mut self,
        base: Frontier,
        paths: &[&str],
        record: impl FnOnce(&mut Self, Frontier) -> Result<T>,
    ) -> Result<T> {
        if self.restrict_to_branch(base.clone())? == base {
            return record(self, base);
        }
        let document = self.replica.get_document();
        let has_base = |name: &&String| {
            let head = document.get_head(name);
            head.is_ok_and(|head| document.contains_version(&head, &base).unwrap_or(false))
        };
        let names = self.state.branches.switched_branches.iter();
        let Some(branch) = names.rev().find(has_base).cloned() else {
            return record(self, Frontier::default());
        };
        for path in paths {
            let message = format!(
                "{path} was saved before `cdg switch` had replaced it, so that change is on branch {branch}"
            );
            self.capture.get_database().add_warning(&message, 1)?;
        }
        self.replica.switch_branch(&branch)?;
        let result = record(self, base);
        self.select_branch().and(result)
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
