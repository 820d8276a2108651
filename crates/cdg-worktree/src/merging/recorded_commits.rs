//! Finds the commits whose edits a merge's target has received through the thread, and not through git.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_core::FileDiff;
use cdg_graph::DeltaId;

use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::Repository;
use crate::git_records::{find_first_import, list_commit_records};
use crate::worktree::Worktree;

/// Lists the old and new paths of `diffs`.
pub fn list_paths(diffs: &[FileDiff]) -> BTreeSet<String> {
    let entries = (diffs.iter()).flat_map(|diff| diff.old.iter().chain(&diff.new));
    entries.map(|entry| entry.path.to_string()).collect()
}

impl Worktree {
    /// Maps each commit that another checkout has created to its record.
    pub(super) fn map_other_commits(&mut self) -> Result<BTreeMap<Arc<str>, DeltaId>> {
        for layout in self.list_linked_worktrees()? {
            // A damaged directory that is neither side must not stop the merge.
            if let Err(error) =
                Self::open_other(layout).and_then(|mut other| other.record_git_activity())
            {
                let message = format!("cannot record another directory: {}", error.format_chain());
                self.capture.get_database().add_warning(&message, 1)?;
            }
        }
        self.replica.refresh()?;
        let (layout, branch) = (
            self.capture.get_layout(),
            self.replica.get_branch().to_owned(),
        );
        let (document, mut commits) = (self.replica.get_document(), BTreeMap::new());
        for (record, commit) in list_commit_records(document, &document.get_graph().get_frontier())?
        {
            let name = document.get_run_structure(record)?.branch;
            if *name != *branch && !layout.is_automatic_branch(&name) {
                commits.insert(commit, record);
            }
        }
        Ok(commits)
    }

    /// Lists the paths that the version `record` has changed, only by deltas that `target` has, and that
    /// git has not changed in `target` since.
    fn list_received_paths(
        &mut self,
        record: DeltaId,
        target: &[DeltaId],
    ) -> Result<BTreeSet<String>> {
        let document = self.get_document();
        let import = find_first_import(document, target)?.map(|(delta, _)| delta);
        let shared = document.intersect_versions(&[record], target)?;
        let mut paths = &list_paths(&document.list_changed_files(import.as_slice(), &shared)?)
            - &list_paths(&document.list_changed_files(&shared, &[record])?);
        let ancestry = document.list_branch_ancestry(target, &[])?;
        for change in document.list_unmerged_git_changes(target, &[record])? {
            let branch = document.get_run_structure(change.delta)?.branch;
            if ancestry.iter().any(|(name, _)| *name == branch) {
                paths = &paths - &list_paths(&change.files);
            }
        }
        Ok(paths)
    }

    /// Reads `paths` from `shared_commit`, or from a later ancestor of `commit` that is in `records`, if
    /// `target` has the edits which gave the file there.
    pub(super) fn read_shared_files(
        &mut self,
        repository: &Repository,
        [commit, shared_commit]: [&str; 2],
        paths: &BTreeSet<String>,
        (target, records): (&[DeltaId], &BTreeMap<Arc<str>, DeltaId>),
    ) -> Result<BTreeMap<String, Option<FileContent>>> {
        let mut files = repository.read_paths(shared_commit, paths)?;
        if records.is_empty() || commit == shared_commit {
            return Ok(files);
        }
        let mut source_commits = BTreeMap::<String, String>::new();
        for later_commit in repository.list_commits(Some(shared_commit), commit)? {
            let Some(&record) = records.get(&*later_commit) else {
                continue;
            };
            let paths = paths & &self.list_received_paths(record, target)?;
            let ancestor = (!paths.is_empty())
                .then(|| repository.find_merge_base(&later_commit, shared_commit));
            let Some(ancestor) = ancestor.flatten() else {
                continue;
            };
            let old_files = repository.read_paths(&ancestor, &paths)?;
            for (path, file) in repository.read_paths(&later_commit, &paths)? {
                let is_later = match source_commits.get(&path) {
                    _ if files.get(&path) == Some(&file) => false,
                    Some(earlier) => repository.is_ancestor(earlier, &later_commit)?,
                    None => files.get(&path) == old_files.get(&path),
                };
                if is_later {
                    source_commits.insert(path.clone(), later_commit.clone());
                    files.insert(path, file);
                }
            }
        }
        Ok(files)
    }
}
