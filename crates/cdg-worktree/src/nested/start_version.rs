//! Selects the version at which the branch of a nested git worktree starts.
//!
//! A branch that starts at the import records the parent's committed edits again, with new IDs, so that
//! a deletion names only one of the two copies. One that starts at the committed version shares them.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_delta::{BlobId, FileMode, GitRecord};
use cdg_graph::{DeltaId, Frontier};

use crate::capture::Capture;
use crate::capture::index_editor::IndexEditor;
use crate::capture::spool::Observation;
use crate::disk::index::IndexEntry;
use crate::error::Result;
use crate::git::DETACHED_HEAD;
use crate::layout::{Layout, LockKind};

/// A version of the parent whose changes since the import are all in a commit of the worktree.
pub struct CommittedStart {
    pub version: Frontier,
    /// Names that commit.
    pub record: GitRecord,
    /// The files in which `version` differs from the import.
    files: BTreeMap<String, Option<(FileMode, BlobId)>>,
}

impl CommittedStart {
    /// Returns `None` if the branch starts at `import`.
    pub fn find(
        document: &mut Document,
        capture: &Capture,
        (parent, parent_version): (&Layout, &[DeltaId]),
        (import, import_commit): &(DeltaId, String),
    ) -> Result<Option<Self>> {
        let (Some((head, git_branch)), Some(repository)) =
            (read_first_head(capture)?, parent.open_repository())
        else {
            return Ok(None);
        };
        let commit = repository.query_merge_base(&head, "HEAD")?;
        let Some(commit) = commit.filter(|commit| commit != import_commit) else {
            return Ok(None);
        };
        let entries = repository.diff_commits(Some(import_commit), &commit)?;
        let mut files = BTreeMap::new();
        for (content, entry) in repository.read_files(&entries)?.into_iter().zip(entries) {
            if content.is_some() || entry.mode.is_none() {
                let digest = content.map(|file| (file.mode, BlobId::compute(&file.bytes)));
                files.insert(entry.path, digest);
            }
        }
        let Some(version) = document.find_committed_version(*import, parent_version, &files)?
        else {
            return Ok(None);
        };
        let diffs = document.list_changed_files(&[*import], &version)?;
        let entries = (diffs.iter()).flat_map(|diff| diff.old.iter().chain(&diff.new));
        let paths = BTreeSet::from_iter(entries.map(|entry| &*entry.path));
        files.retain(|path, _| paths.contains(path.as_str()));
        Ok((!files.is_empty()).then(|| Self {
            version,
            record: GitRecord {
                commit: commit.into(),
                previous_commit: Some(import_commit.as_str().into()),
                git_branch: (git_branch.filter(|name| name != DETACHED_HEAD)).map(Into::into),
            },
            files,
        }))
    }

    /// Gives the file index, which was seeded from the import, those files of the version that no scan
    /// has spooled.
    pub fn update_index(&self, capture: &Capture) -> Result<()> {
        let _lock = capture.get_layout().acquire_lock(LockKind::Scan)?;
        let (database, mut spooled_paths) = (capture.get_database(), BTreeSet::new());
        for entry in database.list_entries()? {
            spooled_paths.extend(database.list_changed_paths(entry.sequence)?);
        }
        database.run_transaction(|| {
            let mut index = IndexEditor::new(database);
            for (path, digest) in &self.files {
                match *digest {
                    _ if spooled_paths.contains(path) => {}
                    Some((mode, blob)) => index.insert_entry(
                        path,
                        IndexEntry {
                            is_forced: true,
                            ..IndexEntry::from_blob(blob, mode)
                        },
                    )?,
                    None => index.remove_entry(path)?,
                }
            }
            // The next scan then removes the entries outside a sparse checkout again.
            capture.invalidate_rules()?;
            index.save()
        })
    }
}

/// Returns the commit and the git branch of the worktree's first git change, which may be unscanned.
/// Returns `None` if it has none, or if an edit precedes it.
fn read_first_head(capture: &Capture) -> Result<Option<(String, Option<String>)>> {
    for entry in capture.get_database().list_entries()? {
        match entry.observation {
            Observation::Hook(_) | Observation::Commits(_) => {}
            Observation::Git(change) if change.left_git_branch.is_none() => {
                return Ok(Some((change.commit, change.git_branch)));
            }
            _ => return Ok(None),
        }
    }
    match capture.get_checkout() {
        Some(repository) if capture.has_unscanned_git_activity()? => {
            let git_branch = Some(repository.get_branch()?);
            Ok((repository.resolve_commit("HEAD")?).map(|commit| (commit, git_branch)))
        }
        _ => Ok(None),
    }
}
