//! Exports the thread's changes as a git commit.
//!
//! Each file that the thread has changed is merged into the target commit. The base of that merge
//! is the last state that both have: a `git commit` of one of the thread's versions of the file, an
//! earlier export, or else their common git commit. So an export never reverts a commit that the
//! thread has not seen. A side that cannot be read is a conflict.

mod commits;
mod file_history;
mod files;
mod held_commits;
mod ignored_files;
mod overlays;
mod redacted_lines;
mod renames;
mod target_hunks;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use cdg_client::Document;
use cdg_delta::FileMode;
use cdg_graph::DeltaId;

use crate::disk::content::FileContent;
use crate::disk::list_ancestors;
use crate::error::{Error, Result};
use crate::git::{CommitBuilder, Conversion, Repository, Settings, is_in_submodule};
use crate::worktree::Worktree;
use commits::{SharedHistory, check_no_later_export};
use files::{FileSides, read_file_sides};
use held_commits::OmittedHolds;
use ignored_files::{IGNORED_FILES_TRAILER, list_creations, list_ignored_paths};
use overlays::ExportOverlays;
use renames::list_divergent_renames;

const VERSION_TRAILER: &str = "Cdg-Version";
/// The version that earlier exports had brought to the commit's parent.
const PREVIOUS_VERSION_TRAILER: &str = "Cdg-Previous-Version";
/// The git branch that had those exports.
const BRANCH_TRAILER: &str = "Cdg-Branch";

pub struct Export {
    pub commit: String,
    /// The new files that it omits, because git ignores them and does not track them.
    pub ignored_paths: BTreeSet<String>,
    /// The changed files that it omits, because they are in a submodule.
    pub submodule_paths: BTreeSet<String>,
}

/// Commits the changes of `version` to the git branch `branch` of the checkout at `root`, and
/// returns the commit. Its parent is the branch's tip or, for a new branch, `HEAD`.
pub fn export_commit(
    worktree: &mut Worktree,
    version: &[DeltaId],
    root: &Path,
    branch: &str,
    description: &str,
) -> Result<Export> {
    let root = crate::layout::resolve_path(root)?;
    let repository = Repository::open(&root).ok_or(Error::NotGitCheckout(root))?;
    if worktree.capture.may_have_unfiltered_files()?
        && let Some(path) = worktree.open_recorder()?.list_unfiltered_paths()?.pop()
    {
        let reason = "release 0.1 recorded it without its filter; run `cdg sync` first".to_owned();
        return Err(Error::Conversion { path, reason });
    }
    let conflicted_paths = (worktree.get_document()).list_conflicted_paths(version, |_| true)?;
    if !conflicted_paths.is_empty() {
        let paths = conflicted_paths.iter().map(ToString::to_string).collect();
        return Err(Error::UnresolvedConflicts(paths));
    }
    let tip = repository.resolve_commit(&format!("refs/heads/{branch}"))?;
    let parent = tip.clone().or(repository.resolve_commit("HEAD")?);
    let (document, target) = (worktree.get_document(), parent.as_deref());
    let history = SharedHistory::find(document, version, &repository, target)?;
    if let Some(target) = target {
        check_no_later_export(document, version, &repository, target)?;
    }
    let MergedChanges {
        files,
        ignored_paths,
        submodule_paths,
    } = merge_changes(document, version, &history, &repository, target)?;
    let ignored_files = list_creations(document, version, &ignored_paths)?;

    let thread = worktree.get_layout().get_thread();
    let mut message = format!("{description}\n\nCdg-Thread: {thread}\n");
    if history.is_exported {
        message += &format!("{BRANCH_TRAILER}: {branch}\n");
        message += &format_trailer(PREVIOUS_VERSION_TRAILER, &history.start);
    }
    if !ignored_paths.is_empty() {
        message += &format_trailer(IGNORED_FILES_TRAILER, &ignored_files);
    }
    message += &format_trailer(VERSION_TRAILER, version);
    let mut builder = CommitBuilder::start(&repository, branch, tip.as_deref(), parent.as_deref())?;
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
    Ok(Export {
        commit: builder.finish(&message)?,
        ignored_paths,
        submodule_paths,
    })
}

fn format_trailer(key: &str, version: &[DeltaId]) -> String {
    let ids = Vec::from_iter(version.iter().map(ToString::to_string));
    format!("{key}: {}\n", ids.join(","))
}

type Files = BTreeMap<String, Option<FileContent>>;

/// The omitted paths are those of [`Export`].
struct MergedChanges {
    /// The files in which the merge differs from the parent commit.
    files: Files,
    ignored_paths: BTreeSet<String>,
    submodule_paths: BTreeSet<String>,
}

fn merge_changes(
    document: &mut Document,
    version: &[DeltaId],
    history: &SharedHistory,
    repository: &Repository,
    parent: Option<&str>,
) -> Result<MergedChanges> {
    let settings = Settings::read(Some(repository))?;
    let (mut files, mut conflicted_paths) = (Files::new(), Vec::new());
    let (mut created_paths, mut omitted_holds) = (BTreeSet::new(), None);
    let (submodules, mut submodule_paths) = (settings.list_submodule_states(), BTreeSet::new());
    let overlays = ExportOverlays::find(document, version, repository, parent)?;
    for mut sides in read_file_sides(document, version, history, repository, &settings, parent)? {
        overlays.adjust_bases(&mut sides, history.is_exported);
        if !sides.bases.is_empty() && sides.bases.iter().all(|base| *base == sides.own) {
            continue;
        }
        if is_in_submodule(&sides.path, submodules.keys()) {
            submodule_paths
                .extend((sides.target.as_ref() != Some(&sides.own)).then_some(sides.path));
            continue;
        }
        let mut merged = merge_sides(repository, &sides)?;
        if merged.is_none() && repository.has_filter(&settings, &sides.path)? {
            // Format 1, or a directory without the filter, has stored the form on disk.
            for content in sides.bases.iter_mut().chain([&mut sides.own]).flatten() {
                normalize_files(repository, &settings, vec![(&sides.path, content)])?;
            }
            merged = merge_sides(repository, &sides)?;
        }
        if let Some(parent) = parent.filter(|_| merged.is_none()) {
            let holds = match &omitted_holds {
                Some(holds) => holds,
                None => omitted_holds.insert(OmittedHolds::list(document, version)?),
            };
            let known_commits = history.start_commit.iter().chain(history.get_base_commit());
            let range = repository.format_range(parent, known_commits)?;
            if let Some(base) =
                holds.find_base(document, version, (repository, &range), &sides.path)?
            {
                (sides.bases, sides.other_bases) = (vec![base], Vec::new());
                merged = merge_sides(repository, &sides)?;
            }
        }
        match merged {
            None => conflicted_paths.push(sides.path),
            Some(_) if merged == sides.target => {}
            Some(content) => {
                created_paths.extend((sides.target == Some(None)).then(|| sides.path.clone()));
                files.insert(sides.path, content);
            }
        }
    }
    if let Some(parent) = parent.filter(|_| !created_paths.is_empty()) {
        let mut kept_paths = repository.list_tree_paths(parent)?;
        kept_paths.retain(|path| files.get(path) != Some(&None));
        let mut paths = list_obstructed_paths(created_paths.clone(), &kept_paths);
        paths.extend(list_divergent_renames(
            document,
            version,
            history,
            repository,
            parent,
            &files,
            &created_paths,
        )?);
        conflicted_paths.extend(paths);
    }
    if !conflicted_paths.is_empty() {
        return Err(Error::ExportConflict {
            commit: parent.unwrap_or_default().to_owned(),
            paths: conflicted_paths,
        });
    }
    let ignored_paths = list_ignored_paths(document, version, repository, &created_paths)?;
    files.retain(|path, _| !ignored_paths.contains(path));
    let contents = files
        .iter_mut()
        .filter_map(|(path, content)| Some((path.as_str(), content.as_mut()?)));
    match normalize_files(repository, &settings, contents.collect())?.pop_first() {
        Some((path, reason)) => Err(Error::Conversion { path, reason }),
        None => Ok(MergedChanges {
            files,
            ignored_paths,
            submodule_paths,
        }),
    }
}

/// Lists those of `created_paths` that would replace one of `kept_paths`, which include submodules.
fn list_obstructed_paths(
    mut created_paths: BTreeSet<String>,
    kept_paths: &BTreeSet<String>,
) -> BTreeSet<String> {
    created_paths.retain(|path| {
        let prefix = format!("{path}/");
        let next_path = kept_paths.range(prefix.clone()..).next();
        kept_paths.contains(path)
            || next_path.is_some_and(|next_path| next_path.starts_with(&prefix))
            || list_ancestors(path).any(|ancestor| kept_paths.contains(ancestor))
    });
    created_paths
}

/// Passes `files` through the target's filters as a checkout and a `git add` would. That leaves
/// stored content as it is, unless a directory without these filters wrote it. Returns the reason
/// for each file that it could not convert, and has left unchanged.
fn normalize_files(
    repository: &Repository,
    settings: &Settings,
    files: Vec<(&str, &mut FileContent)>,
) -> Result<BTreeMap<String, String>> {
    let mut files =
        Vec::from_iter((files.into_iter()).map(|(path, stored)| (path, stored.clone(), stored)));
    let mut failures = BTreeMap::new();
    for conversion in [Conversion::Smudge, Conversion::CleanDetached] {
        let contents = files
            .iter_mut()
            .map(|(path, converted, _)| (*path, converted));
        let report = repository.convert_files(settings, conversion, contents.collect())?;
        failures.extend(report.failures);
        let filtered_paths = BTreeSet::from_iter(report.filtered_paths);
        files.retain(|(path, converted, stored)| {
            // Content that the smudge filter changes is the output of the clean filter.
            let is_clean = matches!(conversion, Conversion::Smudge)
                && filtered_paths.contains(*path)
                && *converted != **stored;
            !is_clean && !failures.contains_key(*path)
        });
    }
    for (_, converted, stored) in files {
        *stored = converted;
    }
    Ok(failures)
}

/// As [`merge_file`]. All bases of `sides` must give the same result.
fn merge_sides(repository: &Repository, sides: &FileSides) -> Result<Option<Option<FileContent>>> {
    let Some(target) = &sides.target else {
        return Ok(None);
    };
    if *target == sides.own {
        return Ok(Some(target.clone()));
    }
    let lines = &sides.redacted_lines;
    let (masked_target, mut results) = (lines.mask_content(target), Vec::new());
    let merge_with_base = |base| {
        merge_file(
            repository,
            [&lines.mask_content(base), &sides.own, &masked_target],
        )
    };
    for base in &sides.bases {
        results.push(merge_with_base(base)?);
    }
    for base in sides.other_bases.iter().filter(|_| !sides.bases.is_empty()) {
        results.extend(merge_with_base(base)?.map(Some));
    }
    results.dedup();
    let merged = results.pop().filter(|_| results.is_empty()).flatten();
    Ok(merged.map(|merged| lines.restore_content(&merged, target)))
}

/// Returns `None` for a conflict, and `Some(None)` for a removal.
fn merge_file(
    repository: &Repository,
    sides: [&Option<FileContent>; 3],
) -> Result<Option<Option<FileContent>>> {
    match sides {
        [base, own, target] if own == base || own == target => Ok(Some(target.clone())),
        [base, own, target] if target == base => Ok(Some(own.clone())),
        [Some(base), Some(own), Some(target)]
            if [base, own, target]
                .iter()
                .all(|side| side.mode != FileMode::Symlink) =>
        {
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
