//! Finds the commit of a merge's source that the target's git history already has under another ID.
//!
//! After `git merge --squash` or a cherry-pick, the target may have recorded those changes as its own
//! edits, or only their later corrections. Merging them again would conflict with each correction.

use std::collections::{BTreeMap, BTreeSet};

use cdg_graph::DeltaId;

use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::Repository;
use crate::git_records::list_commit_records;
use crate::overlays::{Overlay, read_overlays};
use crate::worktree::Worktree;

type Files = BTreeMap<String, Option<FileContent>>;

/// Returns the files that `commit` has changed since `base`, if one commit between `base` and `head` has
/// all of those changes.
fn read_squashed_files(
    repository: &Repository,
    [base, commit, head]: [&str; 3],
) -> Result<Option<Files>> {
    let paths = repository.list_changed_paths(base, commit)?;
    let Some(path) = paths.first() else {
        return Ok(None);
    };
    let candidates = repository.list_path_commits(&[head.to_owned(), format!("^{base}")], path)?;
    if candidates.is_empty() {
        return Ok(None);
    }
    let (old_files, files) = (
        repository.read_paths(base, &paths)?,
        repository.read_paths(commit, &paths)?,
    );
    for candidate in candidates {
        let candidate_files = repository.read_paths(&candidate, &paths)?;
        let has_change = |path: &String| {
            let [old, new, other] =
                [&old_files, &files, &candidate_files].map(|files| files.get(path));
            let change = Overlay {
                committed: old?.clone(),
                start: new?.clone(),
            };
            Some(change.is_contained_in(other?))
        };
        if paths.iter().all(|path| has_change(path) == Some(true)) {
            return Ok(Some(files));
        }
    }
    Ok(None)
}

impl Worktree {
    /// Returns the last commit record of `source` whose changes `HEAD` has by another commit, and the
    /// changed files of the two versions' common ancestors with those changes.
    pub(super) fn find_squashed_commit(
        &mut self,
        target: &[DeltaId],
        source: &[DeltaId],
    ) -> Result<Option<(DeltaId, Files)>> {
        let Some(repository) = self.capture.get_checkout() else {
            return Ok(None);
        };
        let (document, mut records) = (self.replica.get_document(), Vec::new());
        for (record, commit) in list_commit_records(document, source)? {
            records.extend(
                (!document.contains_version(target, &[record])?).then_some((record, commit)),
            );
        }
        let head = (!records.is_empty()).then(|| repository.resolve_commit("HEAD"));
        let Some(head) = head.transpose()?.flatten() else {
            return Ok(None);
        };
        for (record, commit) in records.into_iter().rev() {
            let Some(commit) = repository.resolve_recorded_commit(&commit)? else {
                continue;
            };
            let base = repository.query_merge_base(&commit, &head)?;
            let Some(base) = base.filter(|base| *base != commit && *base != head) else {
                break;
            };
            if let Some(mut files) = read_squashed_files(repository, [&base, &commit, &head])? {
                let common = document.intersect_versions(target, source)?;
                let paths = BTreeSet::from_iter(files.keys().cloned());
                let overlays = read_overlays(document, &common, (repository, &base), &paths)?;
                files.retain(|path, file| {
                    let completed =
                        (overlays.get(path)).and_then(|overlay| overlay.complete_file(file));
                    completed.map(|completed| *file = completed).is_some()
                });
                return Ok(Some((record, files)));
            }
        }
        Ok(None)
    }
}
