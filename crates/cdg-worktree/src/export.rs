//! Exports a version of the thread as a git commit.

use std::collections::HashSet;
use std::path::Path;

use cdg_graph::DeltaId;

use crate::disk::content::FileContent;
use crate::error::{Error, Result};
use crate::git::{CommitBuilder, Repository};
use crate::worktree::Worktree;

/// Commits the files of `version` to the git branch `branch` of the checkout at `root`, and returns
/// the commit. Its parent is the branch's tip or, for a new branch, `HEAD`.
///
/// Submodules and the parent's files that the thread could not record, for being ignored or too
/// large, are kept.
pub fn export_commit(
    worktree: &mut Worktree,
    version: &[DeltaId],
    root: &Path,
    branch: &str,
    message: &str,
) -> Result<String> {
    let repository =
        Repository::open(root).ok_or_else(|| Error::NotGitCheckout(root.to_owned()))?;
    let tip = repository.resolve_commit(&format!("refs/heads/{branch}"))?;
    let parent = tip.or(repository.resolve_commit("HEAD")?);
    let parent_entries = parent
        .as_ref()
        .map(|parent| repository.list_tree(parent, &[]))
        .transpose()?;
    let entries = worktree.get_document().list_files(version)?;
    let skipped = worktree.capture.list_skipped_paths()?;
    let kept_paths: HashSet<&str> = entries
        .iter()
        .map(|entry| &*entry.path)
        .chain(skipped.iter().map(|(path, _)| path.as_str()))
        .collect();

    let mut builder = CommitBuilder::start(&repository, branch, parent.as_deref(), message)?;
    for entry in parent_entries.unwrap_or_default() {
        let is_kept = kept_paths.contains(&*entry.path)
            || (root.join(&entry.path).exists() && worktree.capture.is_ignored(&entry.path)?);
        if !is_kept {
            builder.remove_file(&entry.path);
        }
    }
    for entry in &entries {
        let bytes = worktree
            .get_document()
            .read_file_bytes(version, &entry.path)?;
        builder.add_file(
            &entry.path,
            &FileContent {
                mode: entry.mode,
                bytes,
            },
        );
    }
    builder.finish()
}
