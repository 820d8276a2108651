//! Exports the thread's changes as a git commit.
//!
//! Each file that the thread has changed is merged into the target commit. The base of that merge
//! is the last state that both have: a `git commit` of one of the thread's versions of the file, an
//! earlier export, or else their common git commit. So an export never reverts a commit that the
//! thread has not seen.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use cdg_client::Document;
use cdg_graph::{DeltaId, Frontier};

use crate::disk::content::FileContent;
use crate::error::{Error, Result};
use crate::git::{CommitBuilder, Conversion, Repository, Settings};
use crate::record::{find_first_import, list_git_changes, read_content};
use crate::worktree::Worktree;

const VERSION_TRAILER: &str = "Cdg-Version";

/// Commits the changes of `version` to the git branch `branch` of the checkout at `root`, and
/// returns the commit. Its parent is the branch's tip or, for a new branch, `HEAD`.
pub fn export_commit(
    worktree: &mut Worktree,
    version: &[DeltaId],
    root: &Path,
    branch: &str,
    description: &str,
) -> Result<String> {
    let root = crate::layout::resolve_path(root)?;
    let repository = Repository::open(&root).ok_or(Error::NotGitCheckout(root))?;
    let tip = repository.resolve_commit(&format!("refs/heads/{branch}"))?;
    let parent = tip.or(repository.resolve_commit("HEAD")?);
    let files = merge_changes(
        worktree.get_document(),
        version,
        &repository,
        parent.as_deref(),
    )?;

    let (thread, ids) = (
        worktree.get_layout().get_thread(),
        Vec::from_iter(version.iter().map(ToString::to_string)),
    );
    let message = format!(
        "{description}\n\nCdg-Thread: {thread}\n{VERSION_TRAILER}: {}\n",
        ids.join(",")
    );
    let mut builder = CommitBuilder::start(&repository, branch, parent.as_deref(), &message)?;
    // Removals come first, because a file can replace a directory, and the reverse.
    files
        .iter()
        .filter(|(_, content)| content.is_none())
        .for_each(|(path, _)| builder.remove_file(path));
    for (path, content) in &files {
        content
            .iter()
            .for_each(|content| builder.add_file(path, content));
    }
    builder.finish()
}

type Files = BTreeMap<String, Option<FileContent>>;

/// Returns the files in which the merge of `version` differs from the commit `parent`.
fn merge_changes(
    document: &mut Document,
    version: &[DeltaId],
    repository: &Repository,
    parent: Option<&str>,
) -> Result<Files> {
    let first_import = find_first_import(document, version)?;
    let import: Frontier = first_import.iter().map(|(delta, _)| *delta).collect();
    let exported = parent
        .map(|parent| find_exported_version(document, version, repository, parent))
        .transpose()?
        .flatten();
    let start = exported.as_ref().map_or(&import, |(_, version)| version);
    let common_commit = parent
        .map(|parent| find_common_commit(document, version, repository, parent))
        .transpose()?
        .flatten();
    let known_commits = [
        first_import.as_ref().map(|(_, commit)| commit),
        exported.as_ref().map(|(commit, _)| commit),
        common_commit.as_ref(),
    ];
    let mut committed_files = Files::new();
    if let Some(parent) = parent {
        let range = repository.format_range(parent, known_commits.into_iter().flatten());
        committed_files = find_committed_files(document, start, version, repository, &range)?;
    }
    let changed = document
        .list_changed_files(start, version)?
        .into_iter()
        .flat_map(|diff| [diff.old, diff.new]);
    let mut paths = BTreeSet::from_iter(changed.flatten().map(|entry| entry.path.to_string()));
    paths.extend(committed_files.keys().cloned());
    let read_commit = |commit: Option<&str>| {
        commit.map_or(Ok(Files::new()), |commit| {
            repository.read_paths(commit, &paths)
        })
    };
    let (mut target_files, mut common_files) =
        (read_commit(parent)?, read_commit(common_commit.as_deref())?);

    let (mut files, mut conflicted_paths) = (Files::new(), Vec::new());
    // Alternating between the two versions would move the file tree for each path.
    let [own_files, start_files] =
        [version, start].map(|version| read_contents(document, version, &paths));
    for ((path, own), start_file) in paths.iter().zip(own_files?).zip(start_files?) {
        let (target, mut bases) = (target_files.remove(path).flatten(), vec![start_file]);
        if let Some(committed) = committed_files.remove(path) {
            bases = vec![committed];
        } else if let Some(common) = common_files.remove(path) {
            bases.insert(usize::from(exported.is_some()), common);
        }
        let merges = bases
            .iter()
            .map(|base| merge_file(repository, [base, &own, &target]));
        match merges.filter_map(Result::transpose).next().transpose()? {
            Some(merged) if merged == target => {}
            Some(merged) => drop(files.insert(path.clone(), merged)),
            None => conflicted_paths.push(path.clone()),
        }
    }
    if !conflicted_paths.is_empty() {
        return Err(Error::ExportConflict {
            commit: parent.unwrap_or_default().to_owned(),
            paths: conflicted_paths,
        });
    }
    normalize_files(repository, &mut files)?;
    Ok(files)
}

/// As [`read_content`] for each of `paths`. Edited files share chunks, so they are read together.
fn read_contents(
    document: &mut Document,
    version: &[DeltaId],
    paths: &BTreeSet<String>,
) -> Result<Vec<Option<FileContent>>> {
    let mut edited_paths = Vec::new();
    for path in paths {
        let entry = document.find_file(version, path)?;
        if entry.is_some_and(|entry| entry.blob.or(entry.imported_blob).is_none()) {
            edited_paths.push(path.as_str());
        }
    }
    let contents = document.map_paths(version, &edited_paths, |reader| {
        Ok(FileContent {
            mode: reader.get_entry().mode,
            bytes: reader.read_text()?.into(),
        })
    })?;
    let mut edited_files = BTreeMap::from_iter(edited_paths.into_iter().zip(contents));
    let contents = paths
        .iter()
        .map(|path| match edited_files.remove(path.as_str()) {
            None => read_content(document, version, path),
            content => Ok(content),
        });
    contents.collect()
}

/// Returns each file's latest content in the commits of `range` that it also had in the thread,
/// after `start` and up to `version`. `git commit` changes no file, so the thread has no record of it.
fn find_committed_files(
    document: &mut Document,
    start: &[DeltaId],
    version: &[DeltaId],
    repository: &Repository,
    range: &[String],
) -> Result<Files> {
    let mut files = Files::new();
    if repository.list_path_commits(range, ".")?.is_empty() {
        return Ok(files);
    }
    for (path, deltas) in list_deltas_by_path(document, start, version)? {
        let mut contents = Vec::new();
        for commit in repository.list_path_commits(range, &path)? {
            contents.extend(
                repository
                    .read_paths(&commit, &[path.clone()].into())?
                    .into_values(),
            );
        }
        for delta in deltas {
            if contents.is_empty() {
                break;
            }
            let content = read_content(document, &[delta], &path)?;
            if let Some(index) = contents.iter().position(|committed| *committed == content) {
                contents.truncate(index);
                files.insert(path.clone(), content);
            }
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
        let diffs = document.list_changed_files(&header.parents, &[header.id])?;
        let entries = diffs.into_iter().flat_map(|diff| [diff.old, diff.new]);
        for path in BTreeSet::from_iter(entries.flatten().map(|entry| entry.path.to_string())) {
            deltas_by_path
                .entry(path)
                .or_default()
                .extend(deltas.clone());
        }
        pending.extend(header.parents.iter());
    }
    Ok(deltas_by_path)
}

/// Passes `files` through the target's filters as a checkout and a `git add` would. That leaves
/// stored content as it is, unless a directory without these filters wrote it.
fn normalize_files(repository: &Repository, files: &mut Files) -> Result<()> {
    let settings = Settings::read(Some(repository))?;
    for conversion in [Conversion::Smudge, Conversion::CleanDetached] {
        let contents = files
            .iter_mut()
            .filter_map(|(path, content)| Some((path.as_str(), content.as_mut()?)));
        let report = repository.convert_files(&settings, conversion, contents.collect())?;
        if let Some((path, reason)) = report.failures.into_iter().next() {
            return Err(Error::Conversion { path, reason });
        }
    }
    Ok(())
}

/// Returns the latest export of an ancestor of `version` in the history of `commit`, and that ancestor.
fn find_exported_version(
    document: &mut Document,
    version: &[DeltaId],
    repository: &Repository,
    commit: &str,
) -> Result<Option<(String, Frontier)>> {
    let parse_version = |value: String| {
        value
            .split(',')
            .map(|id| id.parse().ok())
            .collect::<Option<Frontier>>()
    };
    let mut exported = repository
        .list_trailers(commit, VERSION_TRAILER)?
        .into_iter()
        .filter_map(|(commit, value)| Some((commit, parse_version(value)?)));
    Ok(exported.find(|(_, exported)| {
        document
            .contains_version(version, exported)
            .unwrap_or(false)
    }))
}

/// Returns the latest commit after the thread's first that both `version` and `commit` have.
fn find_common_commit(
    document: &mut Document,
    version: &[DeltaId],
    repository: &Repository,
    commit: &str,
) -> Result<Option<String>> {
    let mut commits =
        Vec::from_iter(find_first_import(document, version)?.map(|(_, commit)| commit));
    commits.extend(
        list_git_changes(document, version)?
            .into_iter()
            .map(|(_, commit)| commit.to_string()),
    );
    // Another replica supplies the names, so they must not be taken for revision expressions.
    commits.retain(|name| name.bytes().all(|byte| byte.is_ascii_hexdigit()));
    let common = commits
        .iter()
        .rev()
        .find_map(|known| repository.find_merge_base(known, commit));
    Ok(common
        .filter(|common| repository.find_merge_base(&commits[0], common).as_ref() != Some(common)))
}

/// Returns `None` for a conflict, and `Some(None)` for a removal.
fn merge_file(
    repository: &Repository,
    sides: [&Option<FileContent>; 3],
) -> Result<Option<Option<FileContent>>> {
    match sides {
        [base, own, target] if own == base || own == target => Ok(Some(target.clone())),
        [base, own, target] if target == base => Ok(Some(own.clone())),
        [Some(base), Some(own), Some(target)] => {
            let mode = if own.mode == base.mode {
                target.mode
            } else {
                own.mode
            };
            let bytes = repository.merge_contents(&base.bytes, &own.bytes, &target.bytes)?;
            Ok(bytes.map(|bytes| Some(FileContent { mode, bytes })))
        }
        _ => Ok(None),
    }
}
