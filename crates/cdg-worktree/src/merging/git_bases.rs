//! Asks git which commits the two sides of a merge share.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cdg_core::{FileDiff, GitBases, GitChange};
use cdg_delta::{BlobId, FileMode};
use cdg_graph::{DeltaId, Frontier};

use crate::capture::Capture;
use crate::error::Result;
use crate::git::Repository;
use crate::layout::Layout;
use crate::record::state::RecorderState;
use crate::worktree::Worktree;

type CommitFiles = BTreeMap<String, Option<(FileMode, Bytes)>>;

/// Another checkout of the repository, whose edits the target has without their commits.
struct MergedCheckout {
    /// The commit of its `HEAD`.
    commit: String,
    import: DeltaId,
    version: Frontier,
    /// The paths of those edits, unless git has since changed them in the target.
    paths: BTreeSet<String>,
}

/// Lists the old and new paths of `diffs`.
fn list_paths(diffs: &[FileDiff]) -> BTreeSet<String> {
    let entries = (diffs.iter()).flat_map(|diff| diff.old.iter().chain(&diff.new));
    entries.map(|entry| entry.path.to_string()).collect()
}

fn read_commit_files(
    repository: &Repository,
    commit: &str,
    paths: &BTreeSet<String>,
) -> Result<CommitFiles> {
    let files = repository.read_paths(commit, paths)?.into_iter();
    Ok((files.map(|(path, file)| (path, file.map(|file| (file.mode, file.bytes))))).collect())
}

impl Worktree {
    /// Reads from git what merging `source` into `target`, the directory's head, needs to know.
    pub fn read_git_bases(&mut self, target: &[DeltaId], source: &[DeltaId]) -> Result<GitBases> {
        let (mut bases, document) = (GitBases::new(), self.get_document());
        let changes = document.list_unmerged_git_changes(source, target)?;
        let target_changes = document.list_unmerged_git_changes(target, source)?;
        let starts = Vec::from_iter(
            (changes.iter().chain(&target_changes)).filter(|change| change.is_start),
        );
        let Some(repository) = (self.get_layout().open_repository())
            .filter(|_| !(changes.is_empty() && starts.is_empty()))
        else {
            return Ok(bases);
        };
        if target_changes.iter().any(|change| !change.is_start) {
            self.add_dropped_commits(&mut bases, &repository, &starts, (target, &target_changes))?;
        }
        let target_commit = match repository.is_borrowed() {
            true => self.find_last_commit(target)?,
            false => Some("HEAD".into()),
        };
        let mut checkouts = None;
        for change in changes {
            let find_base = |other: &Option<Arc<str>>| {
                repository.find_merge_base(&change.record.commit, other.as_ref()?)
            };
            let commit = match (
                find_base(&target_commit),
                find_base(&change.record.previous_commit),
            ) {
                (Some(first), Some(second))
                    if repository.find_merge_base(&first, &second).as_ref() == Some(&first) =>
                {
                    second
                }
                (Some(commit), _) | (None, Some(commit)) => commit,
                (None, None) => continue,
            };
            if change.is_start {
                if find_base(&target_commit).as_deref() == Some(&change.record.commit) {
                    bases.insert(change.delta, CommitFiles::new());
                }
                continue;
            }
            if checkouts.is_none() && commit != *change.record.commit {
                checkouts = Some(self.list_merged_checkouts(target)?);
            }
            let checkouts = checkouts.as_deref().unwrap_or_default();
            let files =
                self.read_shared_files(&repository, (&change, &commit), (target, checkouts))?;
            bases.insert(change.delta, files);
        }
        Ok(bases)
    }

    /// Adds to `bases` those of the `changes` of `target` that have left the commit of one of `starts`.
    fn add_dropped_commits(
        &mut self,
        bases: &mut GitBases,
        repository: &Repository,
        starts: &[&GitChange],
        (target, changes): (&[DeltaId], &[GitChange]),
    ) -> Result<()> {
        let (document, mut heads) = (self.get_document(), Vec::new());
        let ancestry = document.list_branch_ancestry(target, &[])?;
        let branches = changes
            .iter()
            .map(|change| Ok(document.get_run_structure(change.delta)?.branch));
        let branches = branches.collect::<Result<Vec<_>>>()?;
        let last_commits = BTreeMap::from_iter(
            branches
                .iter()
                .zip(changes.iter().map(|change| &*change.record.commit)),
        );
        let mut merged_starts = Vec::new();
        for (change, branch) in changes.iter().zip(&branches) {
            match ancestry.iter().any(|(name, _)| name == branch) {
                true if change.is_start || repository.is_borrowed() => {}
                true => heads.push((change, "HEAD")),
                false if change.is_start => merged_starts.push(change.delta),
                false => heads.push((change, last_commits[branch])),
            }
        }
        let mut merge_bases = BTreeMap::new();
        let mut find_base = |first: &str, second: &str| {
            let entry = merge_bases.entry([first, second].map(str::to_owned));
            entry
                .or_insert_with(|| repository.find_merge_base(first, second))
                .clone()
        };
        for start in starts {
            let (commit, import_commit) = (&start.record.commit, &start.record.previous_commit);
            // A worktree that the target has merged says nothing about the target's own changes.
            let is_merged = merged_starts.contains(&start.delta);
            for &(change, head) in heads
                .iter()
                .filter(|(_, head)| !is_merged || *head != "HEAD")
            {
                let is_dropped = |shared: &String| **shared != **commit;
                if let Entry::Vacant(entry) = bases.entry(change.delta)
                    && let Some(mut shared) = find_base(commit, head).filter(is_dropped)
                    && find_base(commit, &change.record.commit)
                        .is_some_and(|base| is_dropped(&base))
                {
                    // The commits before the thread are not merged.
                    if let Some(import_commit) = import_commit
                        && find_base(&shared, import_commit).as_ref() == Some(&shared)
                        && let Some(later) = find_base(commit, import_commit)
                    {
                        shared = later;
                    }
                    entry.insert(read_commit_files(
                        repository,
                        &shared,
                        &list_paths(&change.files),
                    )?);
                }
            }
        }
        Ok(())
    }

    /// Lists the git changes that `other` lacks on the branch of `version` and those it was forked from.
    fn list_own_git_changes(
        &mut self,
        version: &[DeltaId],
        other: &[DeltaId],
    ) -> Result<Vec<GitChange>> {
        let (document, mut changes) = (self.get_document(), Vec::new());
        let ancestry = document.list_branch_ancestry(version, &[])?;
        for change in document.list_unmerged_git_changes(version, other)? {
            let branch = document.get_run_structure(change.delta)?.branch;
            changes.extend((ancestry.iter().any(|(name, _)| *name == branch)).then_some(change));
        }
        Ok(changes)
    }

    /// Lists the other checkouts on this thread, including removed ones, of which `target` has edits.
    fn list_merged_checkouts(&mut self, target: &[DeltaId]) -> Result<Vec<MergedCheckout>> {
        let (own_layout, mut checkouts) = (self.get_layout().clone(), Vec::new());
        let Some((import, _)) = self.find_first_import()? else {
            return Ok(checkouts);
        };
        for listed in Layout::list_all(own_layout.get_repository_directory())? {
            let layout = listed.layout;
            if layout.get_id() == own_layout.get_id() || !own_layout.is_linked_to(&layout) {
                continue;
            }
            let version = RecorderState::load(self.get_store(), &layout)?.base;
            // A damaged directory that is neither side must not stop the merge.
            let Ok(Some(commit)) = read_last_head(layout) else {
                continue;
            };
            self.replica.refresh()?;
            let shared = self.get_document().intersect_versions(&version, target)?;
            let mut paths =
                list_paths(&self.get_document().list_changed_files(&[import], &shared)?);
            for change in self.list_own_git_changes(target, &version)? {
                paths = &paths - &list_paths(&change.files);
            }
            checkouts.push(MergedCheckout {
                commit,
                import,
                version,
                paths,
            });
        }
        Ok(checkouts)
    }

    /// Reads the paths of `change` from `shared_commit`, or from a later ancestor of the change's commit
    /// if one of `checkouts` has that ancestor, and `target` has the edit which gave the file there.
    fn read_shared_files(
        &mut self,
        repository: &Repository,
        (change, shared_commit): (&GitChange, &str),
        (target, checkouts): (&[DeltaId], &[MergedCheckout]),
    ) -> Result<CommitFiles> {
        let (changed_paths, mut commits) =
            (list_paths(&change.files), BTreeMap::<_, String>::new());
        let mut files = read_commit_files(repository, shared_commit, &changed_paths)?;
        for checkout in checkouts
            .iter()
            .filter(|_| *change.record.commit != *shared_commit)
        {
            let paths = &changed_paths & &checkout.paths;
            if !paths.is_empty()
                && let Some(commit) =
                    repository.find_merge_base(&change.record.commit, &checkout.commit)
                && let Some(ancestor) = repository.find_merge_base(&commit, shared_commit)
                && ancestor != commit
            {
                let old_files = read_commit_files(repository, &ancestor, &paths)?;
                for (path, file) in read_commit_files(repository, &commit, &paths)? {
                    let is_later = match commits.get(&path) {
                        _ if files.get(&path) == Some(&file) => false,
                        Some(earlier) => repository.is_ancestor(earlier, &commit)?,
                        None => files.get(&path) == old_files.get(&path),
                    };
                    let digest =
                        (file.as_ref()).map(|(mode, bytes)| (*mode, BlobId::compute(bytes)));
                    let versions = [&checkout.version[..], target];
                    if is_later
                        && self.get_document().has_committed_file(
                            checkout.import,
                            versions,
                            &path,
                            digest,
                        )?
                    {
                        commits.insert(path.clone(), commit.clone());
                        files.insert(path, file);
                    }
                }
            }
        }
        Ok(files)
    }
}

/// Returns the commit of `HEAD` in the checkout of `layout`, or at its last scan if it has been removed.
fn read_last_head(layout: Layout) -> Result<Option<String>> {
    match Repository::open(layout.get_root()) {
        Some(repository) => repository.resolve_commit("HEAD"),
        None if layout.get_database_path().exists() => Capture::open(layout)?.get_scanned_head(),
        None => Ok(None),
    }
}
