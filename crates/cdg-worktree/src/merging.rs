//! What a merge needs from git, and from the repository's other directories and threads.

mod git_bases;
mod recorded_commits;
mod squashed_commits;

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_core::{Conflict, GitBases, HistoryFilter, MAIN_BRANCH, Unit};
use cdg_delta::{Operation, Role};
use cdg_graph::{DeltaId, Frontier};

use crate::error::Result;
use crate::layout::Layout;
use crate::locks::retry_after_revocation;
use crate::record::DeltaLists;
use crate::record::RecordLease;
use crate::record::state::RecorderState;
use crate::worktree::Worktree;

impl Layout {
    /// Returns whether cdg chose the name `branch` for this directory, because of a git command.
    pub(crate) fn is_automatic_branch(&self, branch: &str) -> bool {
        branch.contains(&format!("-{:.6}", self.get_id()))
    }

    /// Returns whether the directory may have been forked as `branch`, whose name can have a number added.
    fn is_fork_named(&self, branch: &str) -> bool {
        branch != MAIN_BRANCH
            && branch.starts_with(self.get_first_branch())
            && !self.is_automatic_branch(branch)
    }
}

impl Worktree {
    /// Opens the other directories whose pending changes a merge of `branch` needs.
    pub fn open_source_directories(&self, branch: &str) -> Result<Vec<Self>> {
        let mut sources = Vec::new();
        for layout in self.list_linked_worktrees()? {
            let source = Self::open_other(layout)?;
            if source.get_branch() == branch || source.get_layout().is_fork_named(branch) {
                sources.push(source);
            }
        }
        Ok(sources)
    }

    /// Lists the last known roots of the forks named `branch` that have been moved or removed.
    pub fn list_missing_forks(&self, branch: &str) -> Result<Vec<std::path::PathBuf>> {
        let mut layouts = Layout::list_all(self.get_layout().get_repository_directory())?;
        layouts.retain(|listed| {
            self.get_layout().is_linked_to(&listed.layout)
                && listed.layout.is_fork_named(branch)
                && !listed.layout.get_root().exists()
        });
        Ok(Vec::from_iter(
            layouts
                .iter()
                .map(|listed| listed.layout.get_root().to_owned()),
        ))
    }

    /// Returns the branch that continues `branch`, and the others to which git has moved its fork.
    pub fn find_source_branches(&mut self, branch: &str) -> Result<(String, Vec<Arc<str>>)> {
        self.replica.refresh()?;
        let (mut current, mut others) = (branch.to_owned(), Vec::new());
        for listed in Layout::list_all(self.get_layout().get_repository_directory())? {
            if !self.get_layout().is_linked_to(&listed.layout)
                || !listed.layout.is_fork_named(branch)
            {
                continue;
            }
            let is_ambiguous = self.count_forks(branch)? > 1;
            if is_ambiguous {
                let mut fork = Self::open(listed.layout.clone())?;
                if fork.get_branch() == branch {
                    fork.open_recorder()?.leave_foreign_branch()?;
                    fork.get_store().flush()?;
                    self.replica.refresh()?;
                }
            }
            let state = RecorderState::load(self.get_store(), &listed.layout)?;
            let document = self.get_document();
            let names = document.list_branches().into_iter();
            for name in names.filter(|name| listed.layout.is_automatic_branch(name)) {
                let head = document.get_head(&name)?;
                let ancestry = document.list_branch_ancestry(&head, &[])?;
                if ancestry.iter().all(|(ancestor, _)| **ancestor != *branch) {
                    continue;
                }
                let branch_head = document.get_head(branch)?;
                if state.branches.current.as_deref() == Some(&name)
                    && (is_ambiguous || document.contains_version(&head, &branch_head)?)
                {
                    current = name.to_string();
                }
                others.push(name);
            }
        }
        others.extend(self.list_automatic_descendants(branch)?);
        others.sort_unstable();
        others.dedup();
        others.retain(|name| **name != *current);
        Ok((current, others))
    }

    /// Lists the branches to which git has moved a fork of `branch` in any repository.
    fn list_automatic_descendants(&mut self, branch: &str) -> Result<Vec<Arc<str>>> {
        let (document, mut descendants) = (self.get_document(), Vec::new());
        let (version, mut git_branches) = (document.get_graph().get_frontier(), BTreeSet::new());
        // Such a branch has a record of the git branch after which it is named.
        for (delta, record) in document.list_git_records(&version)? {
            let name = document.get_run_structure(delta)?.branch;
            let prefix = format!(
                "{:.50}-",
                record.git_branch.as_deref().unwrap_or("detached")
            );
            let id = name
                .strip_prefix(&prefix)
                .and_then(|suffix| suffix.get(..6));
            if id.is_some_and(|id| id.bytes().all(|byte| byte.is_ascii_hexdigit())) {
                git_branches.insert(name);
            }
        }
        let is_git_branch = |name: &str| git_branches.contains(name);
        for name in document.list_branches() {
            if branch != MAIN_BRANCH && is_git_branch(&name) {
                let head = document.get_head(&name)?;
                let mut ancestry = document.list_branch_ancestry(&head, &[])?.into_iter();
                let origin = ancestry
                    .find(|(ancestor, _)| **ancestor == *branch || !is_git_branch(ancestor));
                descendants.extend(
                    origin
                        .is_some_and(|(origin, _)| *origin == *branch)
                        .then_some(name),
                );
            }
        }
        Ok(descendants)
    }

    /// Returns how many directories have created `branch`, each without knowing of the others.
    fn count_forks(&mut self, branch: &str) -> Result<usize> {
        let (document, mut count) = (self.get_document(), 0);
        let version = document.get_graph().get_frontier();
        for marker in document.list_history(&version, HistoryFilter::ForksAndMerges)? {
            let header = document.get_run_structure(marker)?;
            count += usize::from(header.operation == Operation::Fork && *header.branch == *branch);
        }
        Ok(count)
    }

    /// Lists the files of a git worktree whose overlays merging `branch` ends, although the branch has not
    /// changed them: the local overlays, and the recorded ones if the directory's head contains `branch`.
    pub fn list_released_overlays(&mut self, branch: &str) -> Result<BTreeSet<String>> {
        let mut paths = self.list_reverted_overlays(branch)?;
        let state = self.load_state()?;
        if !state.overlays.is_empty() && self.is_parent_branch(&state, branch)? {
            paths.extend(state.overlays.get_paths().iter().cloned());
        }
        Ok(paths)
    }

    /// Lists the recorded overlays that no merge has ended, if the directory's head contains its parent `branch`.
    fn list_reverted_overlays(&mut self, branch: &str) -> Result<BTreeSet<String>> {
        let (state, target) = (self.load_state()?, self.get_recorded_head()?);
        let (source, mut bases) = (self.get_document().get_head(branch)?, GitBases::new());
        if self.get_document().contains_version(&target, &source)?
            && self.is_parent_branch(&state, branch)?
        {
            let changes = (self.get_document()).list_unmerged_git_changes(&target, &source)?;
            self.add_recorded_overlays(&mut bases, &target, &changes)?;
        }
        Ok(bases
            .into_values()
            .flat_map(|files| files.into_keys())
            .collect())
    }

    /// Returns whether the worktree has started from `branch`, its parent is on it, or its start version contains it.
    fn is_parent_branch(&mut self, state: &RecorderState, branch: &str) -> Result<bool> {
        self.replica.refresh()?;
        let ancestry = self.get_document().list_branch_ancestry(&state.base, &[])?;
        let parent = self.get_layout().find_parent()?;
        let parent_branch = parent.map(|parent| parent.read_branch(self.get_store()));
        let is_parent = ancestry.iter().skip(1).any(|(name, _)| **name == *branch)
            || parent_branch.transpose()?.as_deref() == Some(branch);
        let source = self.get_document().get_head(branch)?;
        let is_in_start = (self.get_document()).contains_version(&state.start_version, &source)?;
        Ok(is_parent || is_in_start)
    }

    /// Merges `branch` after any other merge in this directory. Returns its conflicts and its version.
    pub fn merge_branch(
        &mut self,
        branch: &str,
        git_bases: &GitBases,
    ) -> Result<(Vec<Conflict>, Frontier)> {
        self.open_recorder()?.create_deferred_branch()?;
        if !self.list_reverted_overlays(branch)?.is_empty() {
            // Only a delta that the head lacks gives a marker, by which later merges know of this one.
            let (head, text) = (
                self.get_document().get_head(branch)?,
                format!("Merged into {}.", self.get_branch()),
            );
            self.replica.use_branch(branch, |replica| {
                replica.write_at(Some(&head), |transaction| {
                    transaction.append_message(Role::System, &text, None, None)
                })
            })?;
        }
        let state = self.load_state()?;
        if !state.overlays.is_empty() && self.is_parent_branch(&state, branch)? {
            (self.open_recorder()?).update_state(|state| state.overlays.release())?;
        }
        let _lease = RecordLease::acquire(self.capture.get_layout(), &mut self.replica)?;
        self.is_checkout_requested = true;
        self.replica.refresh()?;
        let mut head = Frontier::default();
        let (conflicts, merged) = self.replica.write_at(None, |transaction| {
            head.clone_from(transaction.get_version());
            transaction.merge_branch_with_git(branch, git_bases)?;
            transaction.list_merge_conflicts(None, Unit::Scalar)
        })?;
        let lists = DeltaLists::new(self.get_store(), self.get_layout(), &self.load_state()?);
        lists.add_merged_deltas(self.replica.read()?, [&head, &merged])?;
        self.get_store().flush()?;
        Ok((conflicts, merged))
    }

    /// Adds `comment` to the directory's base if that changes no file, so that a branch which git
    /// leads to before the next checkout has it.
    pub fn merge_comment(&mut self, comment: DeltaId) -> Result<()> {
        retry_after_revocation(|| {
            loop {
                let base = self.load_state()?.base;
                self.replica.refresh()?;
                let document = self.get_document();
                let union =
                    (document.get_graph()).reduce_frontier(&[&base[..], &[comment]].concat());
                if !document.list_changed_files(&base, &union)?.is_empty() {
                    return Ok(());
                }
                let mut recorder = self.open_recorder()?;
                // Another process may have recorded changes before this one had the lock.
                if recorder.get_state().base == base {
                    recorder.update_state(|state| state.base = union)?;
                    drop(recorder);
                    return Ok(self.get_store().flush()?);
                }
            }
        })
    }

    /// Lists the repository's other threads in which a directory started on `branch`.
    pub fn list_threads_with_branch(&self, branch: &str) -> Result<BTreeSet<String>> {
        let layouts = Layout::list_all(self.get_layout().get_repository_directory())?.into_iter();
        let layouts = layouts.map(|listed| listed.layout).filter(|layout| {
            layout.get_first_branch() == branch
                && layout.get_thread() != self.get_layout().get_thread()
        });
        Ok(layouts
            .map(|layout| layout.get_thread().to_owned())
            .collect())
    }
}
