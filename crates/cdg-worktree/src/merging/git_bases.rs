//! Asks git which commits the two sides of a merge share.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use cdg_core::{GitBases, GitChange};
use cdg_delta::FileMode;
use cdg_graph::DeltaId;

use super::recorded_commits::list_paths;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::Repository;
use crate::overlays::{Overlay, find_overlays};
use crate::record::read_content;
use crate::worktree::Worktree;

type CommitFiles = BTreeMap<String, Option<(FileMode, Bytes)>>;

fn convert_files(files: BTreeMap<String, Option<FileContent>>) -> CommitFiles {
    let files = files.into_iter();
    (files.map(|(path, file)| (path, file.map(|file| (file.mode, file.bytes))))).collect()
}

impl Worktree {
    /// Reads from git what merging `source` into `target`, the directory's head, needs to know.
    pub fn read_git_bases(&mut self, target: &[DeltaId], source: &[DeltaId]) -> Result<GitBases> {
        let squashed = self.find_squashed_commit(target, source)?;
        let mut bases =
            GitBases::from_iter(squashed.map(|(record, files)| (record, convert_files(files))));
        let document = self.get_document();
        let changes = document.list_unmerged_git_changes(source, target)?;
        let target_changes = document.list_unmerged_git_changes(target, source)?;
        self.add_recorded_overlays(&mut bases, target, &target_changes)?;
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
        let mut records = None;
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
                // Git has not brought the overlays of the start version to the target.
                if find_base(&target_commit).as_deref() == Some(&change.record.commit)
                    && self.find_start_overlays(&repository, &change)?.is_empty()
                {
                    bases.insert(change.delta, CommitFiles::new());
                }
                continue;
            }
            if records.is_none() && commit != *change.record.commit {
                records = Some(self.map_other_commits()?);
            }
            let files = self.read_shared_files(
                &repository,
                [&change.record.commit, &commit],
                &list_paths(&change.files),
                (target, records.as_ref().unwrap_or(&BTreeMap::new())),
            )?;
            bases.insert(change.delta, convert_files(files));
        }
        Ok(bases)
    }

    /// Adds to `bases` those of the `changes` of `target` that have recorded its own overlays. They are no
    /// work of `target`, so the first merge of a version without them brings the start version's edits.
    pub(super) fn add_recorded_overlays(
        &mut self,
        bases: &mut GitBases,
        target: &[DeltaId],
        changes: &[GitChange],
    ) -> Result<()> {
        let document = self.get_document();
        if changes.is_empty() {
            return Ok(());
        }
        let ancestry = document.list_branch_ancestry(target, &[])?;
        for change in changes.iter().filter(|change| !change.is_start) {
            let branch = document.get_run_structure(change.delta)?.branch;
            let is_on_fork = |(name, marker): &(_, Option<_>)| *name == branch && marker.is_some();
            if ancestry.iter().any(is_on_fork)
                && document.repeats_start_record(change.delta)?
                && document.list_later_merges(target, change.delta)?.is_empty()
            {
                let mut files = BTreeMap::new();
                for path in list_paths(&change.files) {
                    let file = read_content(document, &[change.last_delta], &path)?;
                    files.insert(path, file);
                }
                bases.insert(change.delta, convert_files(files));
            }
        }
        Ok(())
    }

    fn find_start_overlays(
        &mut self,
        repository: &Repository,
        start: &GitChange,
    ) -> Result<BTreeMap<String, Overlay>> {
        let commit = (repository, &*start.record.commit);
        find_overlays(self.get_document(), &[start.delta], commit)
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
                    let mut files = repository.read_paths(&shared, &list_paths(&change.files))?;
                    // What only the start version has is no part of the dropped commit.
                    for (path, overlay) in self.find_start_overlays(repository, start)? {
                        if let Some(file) = files.get_mut(&path)
                            && let Some(completed) = overlay.complete_file(file)
                        {
                            *file = completed;
                        }
                    }
                    entry.insert(convert_files(files));
                }
            }
        }
        Ok(())
    }
}
