//! Reads which git commits a thread has recorded.

use std::sync::Arc;

use cdg_client::Document;
use cdg_delta::GitRecord;
use cdg_graph::{DeltaId, Frontier};

use crate::error::Result;

pub const IMPORT_AUTHOR: &str = "git";

/// Returns the import that starts the thread with all files of a commit, and that commit.
pub fn find_first_import(
    document: &mut Document,
    version: &[DeltaId],
) -> Result<Option<(DeltaId, String)>> {
    let first = document.list_imports(version)?.into_iter().next();
    Ok(first.map(|(delta, commit)| (delta, commit.to_string())))
}

/// Lists the changes that git made in `version`, each with its commit, ancestors first. In format 1
/// they are imports without files.
pub fn list_git_changes(
    document: &mut Document,
    version: &[DeltaId],
) -> Result<Vec<(DeltaId, Arc<str>)>> {
    let mut changes = document.list_imports(version)?;
    let first_commit = changes.first().map(|(_, commit)| commit.clone());
    changes.retain(|(_, commit)| Some(commit) != first_commit.as_ref());
    for (delta, record) in document.list_git_records(version)? {
        // A record that is its own cause only names a commit or a git branch.
        if document.get_run_structure(delta)?.cause != delta {
            changes.push((delta, record.commit.clone()));
        }
    }
    Ok(changes)
}

/// Returns the commit of the last import or git change in `version`.
pub fn find_last_commit(document: &mut Document, version: &[DeltaId]) -> Result<Option<Arc<str>>> {
    let last_change = list_git_changes(document, version)?.pop();
    Ok(last_change
        .map(|(_, commit)| commit)
        .or(document.get_import_commit(version)?))
}

/// Lists the commits that may have the text from git in `version`: that of [`find_last_commit`], and
/// the first and the last one that the thread has made since. A merge that stops before its commit
/// writes text that only those have.
pub fn list_last_commits(document: &mut Document, version: &[DeltaId]) -> Result<Vec<Arc<str>>> {
    let Some((change, commit)) = list_git_changes(document, version)?.pop() else {
        return Ok(Vec::from_iter(document.get_import_commit(version)?));
    };
    let (mut commits, mut records) = (vec![commit], list_commit_records(document, version)?);
    records.retain(|(record, _)| document.get_graph().is_ancestor(change, *record));
    let later_records = records.first().into_iter().chain(records.last());
    commits.extend(later_records.map(|(_, commit)| commit.clone()));
    commits.dedup();
    Ok(commits)
}

pub fn create_commit_record(commit: &str) -> GitRecord {
    GitRecord {
        commit: commit.into(),
        previous_commit: None,
        git_branch: None,
    }
}

/// Lists the commit records of `version`, each with its commit, ancestors first.
///
/// A commit record states that one of the thread's checkouts created the commit. Its ancestors contain the
/// recorded edits that were committed, and may contain others. It changes no file, and moves no guest.
pub fn list_commit_records(
    document: &mut Document,
    version: &[DeltaId],
) -> Result<Vec<(DeltaId, Arc<str>)>> {
    let mut commits = Vec::new();
    for (delta, record) in document.list_git_records(version)? {
        if document.get_run_structure(delta)?.is_commit_record() {
            commits.push((delta, record.commit.clone()));
        }
    }
    Ok(commits)
}

/// Returns the first ancestor of `version` at which a checkout had `commit` as its `HEAD`: the parents of
/// a commit record, or the result of a change by git. It prefers the branches that `version` continues.
pub fn find_commit_version(
    document: &mut Document,
    version: &[DeltaId],
    commit: &str,
) -> Result<Option<Frontier>> {
    let (ancestry, mut candidates) = (document.list_branch_ancestry(version, &[])?, Vec::new());
    for (delta, record) in document.list_git_records(version)? {
        if *record.commit != *commit || record.previous_commit.as_deref() == Some(commit) {
            continue;
        }
        let header = document.get_run_structure(delta)?;
        let committed_version = match header.cause == delta {
            true if header.is_commit_record() => header.parents,
            false => document.find_last_git_write(version, delta)?.into(),
            true => continue,
        };
        let is_merged = ancestry.iter().all(|(name, _)| *name != header.branch);
        candidates.push((is_merged, committed_version));
    }
    let first = (candidates.into_iter()).min_by_key(|(is_merged, _)| *is_merged);
    Ok(first.map(|(_, version)| version))
}

/// The git record at which the branch of a git worktree starts.
pub struct StartRecord {
    pub delta: DeltaId,
    pub record: Arc<GitRecord>,
}

/// Returns the start of the git worktree whose branch `version` continues.
pub fn find_start_record(
    document: &mut Document,
    version: &[DeltaId],
) -> Result<Option<StartRecord>> {
    let ancestry = document.list_branch_ancestry(version, &[])?;
    for (delta, record) in document.list_git_records(version)?.into_iter().rev() {
        let header = document.get_run_structure(delta)?;
        if header.cause != delta
            && ancestry.iter().any(|(branch, _)| *branch == header.branch)
            && document.is_start_record(version, delta)?
        {
            return Ok(Some(StartRecord { delta, record }));
        }
    }
    Ok(None)
}
