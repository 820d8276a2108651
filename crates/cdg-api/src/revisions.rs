//! Resolves the revisions and paths that users name.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cdg_graph::{DeltaId, Frontier};
use cdg_worktree::{Worktree, is_within_path};

/// Resolves `HEAD`, `WORKTREE`, a branch name or comma-separated delta IDs. A `^` after one delta
/// selects its parents.
pub fn resolve_revision(worktree: &mut Worktree, revision: &str) -> Result<Frontier> {
    if revision == "WORKTREE" {
        return Ok(worktree.get_worktree_version()?);
    }
    if revision != worktree.get_branch() && worktree.get_document().get_head(revision).is_ok() {
        for mut source in worktree.open_source_directories(revision)? {
            source.record_changes()?;
        }
        // Git may have moved the fork of that name to another branch.
        let (branch, _) = worktree.find_source_branches(revision)?;
        if branch != worktree.get_branch() {
            return Ok(worktree.get_document().get_head(&branch)?);
        }
    }
    let head = worktree.get_head()?;
    let document = worktree.get_document();
    if revision == "HEAD" {
        return Ok(head);
    }
    if let Ok(branch_head) = document.get_head(revision) {
        return Ok(branch_head);
    }
    if let Some(child) = revision.strip_suffix('^') {
        let version = resolve_revision(worktree, child)?;
        ensure!(
            version.len() == 1,
            "revision {child:?} is {} deltas, but ^ needs one",
            version.len()
        );
        let (delta, header) = (
            version[0],
            worktree.get_document().get_run_structure(version[0])?,
        );
        if delta == header.id {
            return Ok(header.parents);
        }
        return Ok(DeltaId::new(delta.actor, delta.sequence - 1).into());
    }
    let parse_id = |id: &str| {
        id.trim()
            .parse()
            .ok()
            .filter(|id| document.get_graph().contains(*id))
    };
    let version: Option<Frontier> = revision.split(',').map(parse_id).collect();
    version.with_context(|| {
        format!(
            "unknown revision {revision:?}: expected HEAD, WORKTREE, a branch, or delta IDs from `cdg log`"
        )
    })
}

/// Files and directories given on the command line. With none, it matches every path.
#[derive(Default)]
pub struct PathFilter {
    pub prefixes: Vec<String>,
}

impl PathFilter {
    pub fn new(worktree: &Worktree, paths: &[PathBuf]) -> Result<Self> {
        let prefixes = paths
            .iter()
            .map(|path| worktree.get_layout().get_thread_path(path));
        Ok(Self {
            prefixes: prefixes.collect::<Result<_, _>>()?,
        })
    }

    pub fn matches_path(&self, path: &str) -> bool {
        self.prefixes.is_empty()
            || self
                .prefixes
                .iter()
                .any(|prefix| is_within_path(path, prefix))
    }
}

/// Splits `[REVISION]... [PATH]... [-- PATH...]` as git does: before `--`, a path must exist.
pub fn split_revisions(
    worktree: &mut Worktree,
    ambiguous: &[String],
    mut paths: Vec<PathBuf>,
) -> Result<(Vec<Frontier>, PathFilter)> {
    let mut versions = Vec::new();
    for argument in ambiguous {
        match resolve_revision(worktree, argument) {
            Err(_) if Path::new(argument).symlink_metadata().is_ok() => paths.push(argument.into()),
            result => versions.push(result?),
        }
    }
    Ok((versions, PathFilter::new(worktree, &paths)?))
}
