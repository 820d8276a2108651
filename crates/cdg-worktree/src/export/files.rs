//! Reads the sides of each file that an export may change.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_graph::DeltaId;

use super::commits::{Base, SharedHistory};
use super::file_history::{FileHistory, map_git_causes};
use super::ignored_files::list_omitted_paths;
use super::redacted_lines::RedactedLines;
use super::target_hunks::TargetHunks;
use super::versions::{list_differing_paths, read_contents};
use super::{Files, merge_file};
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::{Repository, Settings, compute_object_id};
use crate::record::read_content;

pub struct FileSides {
    pub path: String,
    pub own: Option<FileContent>,
    /// `None` if the file cannot be read.
    pub target: Option<Option<FileContent>>,
    /// It has several items if none is known to be the latest, and none if the base is unknown.
    pub bases: Vec<Option<FileContent>>,
    /// These are less likely than `bases`. Each must give the same result, or a conflict.
    pub other_bases: Vec<Option<FileContent>>,
    pub redacted_lines: RedactedLines,
}

/// Reads the files that `version` has changed, and those at their paths in the commit `target`.
pub fn read_file_sides(
    document: &mut Document,
    version: &[DeltaId],
    history: &SharedHistory,
    repository: &Repository,
    settings: &Settings,
    target: Option<&str>,
) -> Result<Vec<FileSides>> {
    let (start, base_commit) = (&history.start, history.get_base_commit());
    let commits = map_git_causes(document, version)?;
    let (mut range, mut local_heads, mut local_base) = (Vec::new(), Vec::new(), None);
    let mut deltas_by_path = BTreeMap::new();
    if let Some(target) = target {
        range = repository.format_range(target, history.start_commit.iter().chain(base_commit))?;
        if !repository.list_path_commits(&range, ".")?.is_empty() {
            deltas_by_path =
                list_deltas_by_path(document, &history.earliest_base_version, version)?;
            local_heads = repository.list_recent_heads()?;
        }
        if let Some(head) = local_heads.first() {
            local_base = repository.query_merge_base(head, target)?;
        }
    }
    let omitted_paths = list_omitted_paths(document, history, repository)?;
    let changed_paths =
        &list_changed_paths(document, version, repository, history)? | &omitted_paths;
    let paths = BTreeSet::from_iter(changed_paths.iter().chain(deltas_by_path.keys()).cloned());

    // Alternating between the two versions would move the file tree for each path.
    let own_files = read_contents(document, version, &paths)?;
    let start_files = read_start_files(document, repository, history, &paths)?;
    let read_commit = |commit: Option<&str>| match commit {
        Some(commit) => read_commit_files(repository, commit, &paths, [&own_files, &start_files]),
        None => Ok(paths.iter().map(|path| (path.clone(), None)).collect()),
    };
    let mut target_files = read_commit(target)?;
    let start_commit_files = read_commit(history.start_commit.as_deref())?;
    let base_files = read_commit(base_commit.map(String::as_str))?;
    let local_files = read_commit(local_base.as_deref())?;
    let old_files = match &history.base {
        Base::Rebased { old_commit, .. } => read_commit(Some(old_commit))?,
        _ => Files::new(),
    };
    let diverged_paths = match &history.diverged_commits {
        Some([old, last]) => Some(repository.list_changed_paths(old, last)?),
        None => None,
    };
    let amended_paths = match history.is_start_dropped {
        true => list_amended_paths(document, [start, version], repository, &base_files)?,
        false => BTreeSet::new(),
    };
    let redacted_paths = BTreeSet::from_iter(document.list_redacted_paths(start)?);

    let mut sides = Vec::new();
    for path in &paths {
        let (mut own, mut start_file) = (own_files[path].clone(), start_files[path].clone());
        let committed_start = start_commit_files.get(path).cloned().flatten();
        let mut redacted_lines = RedactedLines::default();
        match (&start_file, &committed_start) {
            // The import of a partial clone lacks the files that it has not fetched.
            (None, _) if own.is_some() && !history.is_exported => start_file = committed_start,
            (Some(masked), Some(original)) if redacted_paths.contains(path.as_str()) => {
                let ranges = document.list_redacted_ranges(start, path)?;
                redacted_lines = RedactedLines::find(&masked.bytes, &ranges, &original.bytes);
            }
            _ => {}
        }
        let is_unchanged_by_git = (diverged_paths.as_ref())
            .is_some_and(|paths| !paths.contains(path))
            || amended_paths.contains(path);
        let mut bases = match (&history.base, base_files.get(path)) {
            _ if omitted_paths.contains(path) => vec![base_files.get(path).cloned().flatten()],
            _ if is_unchanged_by_git => vec![start_file.clone()],
            (Base::Start, _) => vec![start_file.clone()],
            (_, None) => Vec::new(),
            (Base::Commit(_), Some(base)) => vec![base.clone()],
            (_, Some(base)) => {
                let rebased = match old_files.get(path) {
                    Some(old) => merge_file(repository, [old, &start_file, base])?,
                    None => None,
                };
                rebased.map_or_else(|| vec![start_file.clone(), base.clone()], |base| vec![base])
            }
        };
        let target = target_files.remove(path);
        let (mut is_changed, mut other_bases) = (changed_paths.contains(path), Vec::new());
        if let Some(deltas) = deltas_by_path.get(path) {
            let mut file = FileHistory::new(document, repository, path, deltas, &commits)?;
            let mut base_version = history.earliest_base_version.clone();
            if let Some(committed) =
                file.find_committed_contents(&range, &history.base_version, &local_heads)?
            {
                other_bases = std::mem::replace(&mut bases, committed.contents);
                other_bases.retain(|_| committed.may_be_coincidence);
                (is_changed, base_version) = (true, committed.delta.into());
            }
            let local = local_files.get(path).and_then(Option::as_ref);
            if let ([base], Some(Some(target))) = (&bases[..], &target)
                && let Some(mut hunks) = TargetHunks::new(base.as_ref(), own.as_ref(), target)
            {
                file.visit_contents(&base_version, |content, is_by_git| {
                    hunks.add_content(content.as_ref(), is_by_git)
                })?;
                let new_bases = Vec::from_iter(hunks.compute_base(local));
                is_changed |= new_bases != bases;
                bases = new_bases;
            }
        }
        if !is_changed {
            continue;
        }
        // Such a checkout does not record a change of mode that git has made.
        if settings.ignores_executable_bit
            && let (Some(own), Some(start_file), [Some(base)]) = (&mut own, &start_file, &bases[..])
            && own.mode == start_file.mode
        {
            own.mode = settings.get_stored_mode(own.mode, Some(base.mode));
        }
        sides.push(FileSides {
            path: path.clone(),
            own,
            target,
            bases,
            other_bases,
            redacted_lines,
        });
    }
    Ok(sides)
}

/// Lists the paths at which the thread has made `version` differ from the start or the base of `history`.
fn list_changed_paths(
    document: &mut Document,
    version: &[DeltaId],
    repository: &Repository,
    history: &SharedHistory,
) -> Result<BTreeSet<String>> {
    let mut paths = list_differing_paths(document, &history.start, version)?;
    let Some(base_commit) = history.get_base_commit() else {
        return Ok(paths);
    };
    let git_paths = match (&history.base, &history.start_commit) {
        (Base::Rebased { old_commit, .. }, _) | (_, Some(old_commit)) => {
            repository.list_changed_paths(old_commit, base_commit)?
        }
        (_, None) => BTreeSet::new(),
    };
    // The commit of an export may have changes that its version lacks.
    let is_start_committed = history.start_commit.is_some() && !history.is_exported;
    if !is_start_committed || !git_paths.is_subset(&paths) {
        // The thread has either undone git's change, or never had it, as outside a sparse checkout.
        let written_paths = list_deltas_by_path(document, &history.start, version)?.into_keys();
        paths.extend(written_paths.filter(|path| !is_start_committed || git_paths.contains(path)));
    }
    Ok(paths)
}

/// As [`Repository::read_paths`], but takes a blob that a partial clone lacks from `known_files`.
fn read_commit_files(
    repository: &Repository,
    commit: &str,
    paths: &BTreeSet<String>,
    known_files: [&Files; 2],
) -> Result<Files> {
    let mut files = repository.read_paths(commit, paths)?;
    let missing_paths = paths.iter().filter(|path| !files.contains_key(*path));
    let missing_paths = Vec::from_iter(missing_paths.map(String::as_str));
    if missing_paths.is_empty() {
        return Ok(files);
    }
    for entry in repository.list_tree(commit, &missing_paths)? {
        let mut candidates = known_files
            .iter()
            .filter_map(|files| files.get(&entry.path)?.as_ref());
        if let (false, Some(mode)) = (files.contains_key(&entry.path), entry.mode)
            && let Some(known) = candidates
                .find(|known| compute_object_id(&known.bytes, entry.object.len()) == entry.object)
        {
            let bytes = known.bytes.clone();
            files.insert(entry.path, Some(FileContent { mode, bytes }));
        }
    }
    Ok(files)
}

/// Lists the changed paths at which git has undone no difference between `base_files` and `start`.
/// The thread's own edits have then made them differ from the dropped commit, as before an amend.
fn list_amended_paths(
    document: &mut Document,
    [start, version]: [&[DeltaId]; 2],
    repository: &Repository,
    base_files: &Files,
) -> Result<BTreeSet<String>> {
    let (commits, mut paths) = (map_git_causes(document, version)?, BTreeSet::new());
    for (path, deltas) in list_deltas_by_path(document, start, version)? {
        let mut file = FileHistory::new(document, repository, &path, &deltas, &commits)?;
        if let Some(base) = base_files.get(&path)
            && !file.may_be_undone_by_git(start, std::slice::from_ref(base))?
        {
            paths.insert(path);
        }
    }
    Ok(paths)
}

/// Returns the files of [`SharedHistory::start`]. Concurrent exports are merged as git has merged them,
/// which keeps one copy of an equal change.
fn read_start_files(
    document: &mut Document,
    repository: &Repository,
    history: &SharedHistory,
    paths: &BTreeSet<String>,
) -> Result<Files> {
    let mut versions = history.exported_versions.iter();
    let mut version = versions.next().unwrap_or(&history.start).clone();
    let mut files = read_contents(document, &version, paths)?;
    for next in versions {
        let shared = document.intersect_versions(&version, next)?;
        let shared_files = read_contents(document, &shared, paths)?;
        let next_files = read_contents(document, next, paths)?;
        version = (document.get_graph()).reduce_frontier(&[&version[..], &next[..]].concat());
        for (path, file) in &mut files {
            *file = match merge_file(repository, [&shared_files[path], file, &next_files[path]])? {
                Some(merged) => merged,
                None => read_content(document, &version, path)?,
            };
        }
    }
    Ok(files)
}

/// Lists the deltas of `version` that `start` lacks under the paths that they change.
fn list_deltas_by_path(
    document: &mut Document,
    start: &[DeltaId],
    version: &[DeltaId],
) -> Result<BTreeMap<String, Vec<DeltaId>>> {
    let mut deltas_by_path = BTreeMap::<_, Vec<_>>::new();
    let (mut pending, mut visited) = (version.to_vec(), BTreeSet::new());
    while let Some(last) = pending.pop() {
        if !visited.insert(last) || document.contains_version(start, &[last])? {
            continue;
        }
        let header = document.get_run_structure(last)?;
        let offsets = (0..=last.sequence - header.id.sequence).rev();
        let deltas = offsets.map(|offset| header.id.advance_by(offset));
        for path in list_differing_paths(document, &header.parents, &[header.id])? {
            deltas_by_path
                .entry(path)
                .or_default()
                .extend(deltas.clone());
        }
        pending.extend(header.parents.iter());
    }
    Ok(deltas_by_path)
}
