//! Finds the git commits that decide the base of an export.

use std::collections::HashMap;

use cdg_client::Document;
use cdg_graph::{DeltaId, Frontier};

use super::versions::{has_later_changes, lacks_earlier_exports};
use super::{BRANCH_TRAILER, PREVIOUS_VERSION_TRAILER, VERSION_TRAILER};
use crate::error::{Error, Result};
use crate::git::Repository;
use crate::record::{find_first_import, list_git_changes};

/// The latest state that both the exported version and the target commit have.
pub enum Base {
    /// [`SharedHistory::start`].
    Start,
    Commit(String),
    /// [`SharedHistory::start`] with the changes from `old_commit` to `new_commit`.
    Rebased {
        old_commit: String,
        new_commit: String,
    },
    /// The thread has moved to this commit, which has no known ancestor in common with the start or
    /// the target, as in a shallow clone. It and the start must give the same result.
    Ambiguous(String),
}

pub struct SharedHistory {
    /// The union of the versions that were exported to the target, or else the import.
    pub start: Frontier,
    /// Those exported versions that no other one contains.
    pub exported_versions: Vec<Frontier>,
    /// The commit of the latest export, or of the import, if the repository has it.
    pub start_commit: Option<String>,
    pub is_exported: bool,
    pub base: Base,
    /// The version at which the thread reached `base`. It contains `start`.
    pub base_version: Frontier,
    /// The version since which the thread's commits contain `base`. It precedes `base_version` if they
    /// have since dropped a later commit of the target, as a reset or an amend does.
    pub earliest_base_version: Frontier,
    /// Whether the commit on which `start` was is such a later commit.
    pub is_start_dropped: bool,
    /// The commit on which `start` was, and the thread's last one, if only the target has the former.
    pub diverged_commits: Option<[String; 2]>,
}

impl SharedHistory {
    pub fn find(
        document: &mut Document,
        version: &[DeltaId],
        repository: &Repository,
        target: Option<&str>,
    ) -> Result<Self> {
        let import = find_first_import(document, version)?;
        let import_version: Frontier = import.iter().map(|(delta, _)| *delta).collect();
        let commits = list_thread_commits(document, version, repository, import)?;
        let exported = match target {
            Some(target) => {
                find_exported_version(document, version, &import_version, repository, target)?
            }
            None => None,
        };
        let (export_commit, exported_versions) = exported.unzip();
        let exported_versions = exported_versions.unwrap_or_default();
        let start = unite_versions(document, &import_version, &exported_versions);
        let (mut old_commit, mut later_commits) = (None, Vec::new());
        for (delta, commit) in commits {
            match document.contains_version(&start, &[delta])? {
                true => old_commit = Some(commit),
                false => later_commits.push((delta, commit)),
            }
        }
        let mut history = Self {
            base_version: start.clone(),
            earliest_base_version: start.clone(),
            is_start_dropped: false,
            start,
            exported_versions,
            is_exported: export_commit.is_some(),
            start_commit: export_commit.clone().or(old_commit.clone()),
            base: Base::Start,
            diverged_commits: None,
        };
        let (Some(target), Some((_, last_commit))) = (target, later_commits.last()) else {
            return Ok(history);
        };
        let find_shared = |commit| find_shared_commit(repository, commit, target, &old_commit);
        let shared_commit = find_shared(last_commit)?;
        let mut first_index = later_commits.len() - 1;
        while first_index > 0 && find_shared(&later_commits[first_index - 1].1)? == shared_commit {
            first_index -= 1;
        }
        if first_index > 0 || shared_commit != old_commit {
            let tips = [&history.start[..], &[later_commits[first_index].0]].concat();
            history.base_version = document.get_graph().reduce_frontier(&tips);
        }
        if let Some(old_commit) = &old_commit
            && !repository.is_ancestor(old_commit, last_commit)?
            && (history.is_exported || repository.is_ancestor(old_commit, target)?)
        {
            history.diverged_commits = Some([old_commit.clone(), last_commit.clone()]);
        }
        let contains_base = |commit: &Option<String>| match (&shared_commit, commit) {
            (Some(shared), Some(commit)) if shared != commit => {
                repository.is_ancestor(shared, commit)
            }
            (shared, commit) => Ok(shared == commit),
        };
        while first_index > 0 && contains_base(&find_shared(&later_commits[first_index - 1].1)?)? {
            first_index -= 1;
        }
        if first_index > 0 || !contains_base(&old_commit)? {
            let tips = [&history.start[..], &[later_commits[first_index].0]].concat();
            history.earliest_base_version = document.get_graph().reduce_frontier(&tips);
        } else {
            history.is_start_dropped =
                shared_commit != old_commit && history.diverged_commits.is_some();
        }
        history.base = match (shared_commit, export_commit, old_commit) {
            (None, ..) => Base::Ambiguous(last_commit.clone()),
            (shared, _, old) if shared == old => Base::Start,
            (Some(shared), None, _) => Base::Commit(shared),
            (Some(shared), Some(export), _) if repository.is_ancestor(&export, &shared)? => {
                Base::Commit(shared)
            }
            (Some(shared), Some(_), None) => Base::Ambiguous(shared),
            (Some(new_commit), Some(_), Some(old)) => Base::Rebased {
                old_commit: match history.diverged_commits {
                    Some(_) => old,
                    None => (repository.query_merge_base(&old, &new_commit)?).unwrap_or(old),
                },
                new_commit,
            },
        };
        Ok(history)
    }

    /// Returns the commit that `base` has in addition to the start, or instead of it.
    pub fn get_base_commit(&self) -> Option<&String> {
        match &self.base {
            Base::Start => None,
            Base::Commit(commit) | Base::Ambiguous(commit) => Some(commit),
            Base::Rebased { new_commit, .. } => Some(new_commit),
        }
    }
}

/// Lists the commits of `repository` on which `version` has been, oldest first, each with the
/// delta that moved the thread there.
fn list_thread_commits(
    document: &mut Document,
    version: &[DeltaId],
    repository: &Repository,
    import: Option<(DeltaId, String)>,
) -> Result<Vec<(DeltaId, String)>> {
    let ancestry = document.list_branch_ancestry(version, &[])?;
    let changes = list_git_changes(document, version)?.into_iter();
    let changes = changes.map(|(delta, commit)| (delta, commit.to_string()));
    let (mut commits, mut resolved_names) = (Vec::<(DeltaId, String)>::new(), HashMap::new());
    for (delta, name) in import.into_iter().chain(changes) {
        if !resolved_names.contains_key(&name) {
            resolved_names.insert(name.clone(), repository.resolve_recorded_commit(&name)?);
        }
        let Some(Some(commit)) = resolved_names.get(&name) else {
            continue;
        };
        if let Some((_, previous)) = commits.last() {
            let branch = document.get_run_structure(delta)?.branch;
            // The merge of another branch can add commits, but removes none.
            let is_merged = ancestry.iter().all(|(name, _)| *name != branch);
            // The thread has no record of when it reached the commit at which a worktree starts.
            if previous == commit
                || document.is_start_record(version, delta)?
                || (is_merged && !repository.is_ancestor(previous, commit)?)
            {
                continue;
            }
        }
        commits.push((delta, commit.clone()));
    }
    Ok(commits)
}

/// Returns the latest ancestor of `commit` that `target` has. Those of `old_commit` count too, so
/// that an export to an older branch does not add the commits that preceded the thread.
fn find_shared_commit(
    repository: &Repository,
    commit: &str,
    target: &str,
    old_commit: &Option<String>,
) -> Result<Option<String>> {
    let old_base = match old_commit {
        Some(old_commit) => repository.query_merge_base(commit, old_commit)?,
        None => None,
    };
    Ok(
        match (repository.query_merge_base(commit, target)?, old_base) {
            (Some(base), Some(old_base)) if repository.is_ancestor(&base, &old_base)? => {
                Some(old_base)
            }
            (base, old_base) => base.or(old_base),
        },
    )
}

/// Returns the latest export of an ancestor of `version` in the history of `commit`, and those
/// of all such ancestors that no other one contains.
fn find_exported_version(
    document: &mut Document,
    version: &[DeltaId],
    import: &Frontier,
    repository: &Repository,
    commit: &str,
) -> Result<Option<(String, Vec<Frontier>)>> {
    let mut list_versions = |key| -> Result<Vec<(String, Frontier)>> {
        let mut versions = list_trailer_versions(repository, commit, key)?;
        // The version of another thread is unknown.
        versions.retain(|(_, other)| document.contains_version(version, other).unwrap_or(false));
        Ok(versions)
    };
    let exports = list_versions(VERSION_TRAILER)?;
    if exports.is_empty() {
        return Ok(None);
    }
    let previous_versions = HashMap::<_, _>::from_iter(list_versions(PREVIOUS_VERSION_TRAILER)?);
    let branches = HashMap::<_, _>::from_iter(repository.list_trailers(commit, BRANCH_TRAILER)?);
    // If an export's own branch lacks the earlier exports, a rebase has dropped them deliberately.
    let is_on_own_branch = |commit: &String| {
        let tip = (branches.get(commit))
            .map(|branch| repository.resolve_commit(&format!("refs/heads/{branch}")));
        (tip.transpose()?.flatten()).map_or(Ok(false), |tip| repository.is_ancestor(commit, &tip))
    };
    let (mut latest_commit, mut versions) = (None, Vec::<Frontier>::new());
    for (commit, exported) in exports.into_iter().rev() {
        let start = &unite_versions(document, import, &versions);
        if let Some(previous) = previous_versions.get(&commit)
            && !document.contains_version(start, previous)?
            && !is_on_own_branch(&commit)?
            && lacks_earlier_exports(document, [start, previous, &exported], repository, &commit)?
        {
            continue;
        }
        latest_commit = Some(commit);
        if !document.contains_version(start, &exported)? {
            versions.retain(|earlier| {
                !document
                    .contains_version(&exported, earlier)
                    .unwrap_or(false)
            });
            versions.push(exported);
        }
    }
    Ok(latest_commit.map(|commit| (commit, versions)))
}

/// Fails if `target` has the changes of an export of a descendant of `version`. An export undoes no
/// commit, so its files would not be those of `version`.
pub fn check_no_later_export(
    document: &mut Document,
    version: &[DeltaId],
    repository: &Repository,
    target: &str,
) -> Result<()> {
    let exports = list_trailer_versions(repository, target, VERSION_TRAILER)?;
    let latest = (exports.into_iter())
        .find(|(_, exported)| (document.contains_version(exported, version)).unwrap_or(false));
    match latest {
        Some((commit, later))
            if has_later_changes(document, [version, &later], repository, target)? =>
        {
            Err(Error::LaterExport(commit))
        }
        _ => Ok(()),
    }
}

fn list_trailer_versions(
    repository: &Repository,
    commit: &str,
    key: &str,
) -> Result<Vec<(String, Frontier)>> {
    let trailers = repository.list_trailers(commit, key)?.into_iter();
    Ok(Vec::from_iter(trailers.filter_map(|(commit, value)| {
        let ids = value.split(',').map(|id| id.parse().ok());
        Some((commit, ids.collect::<Option<Frontier>>()?))
    })))
}

fn unite_versions(document: &Document, first: &Frontier, others: &[Frontier]) -> Frontier {
    let tips = first
        .iter()
        .chain(others.iter().flat_map(|version| version.iter()));
    document
        .get_graph()
        .reduce_frontier(&Vec::from_iter(tips.copied()))
}
