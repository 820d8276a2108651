//! Records the edits that only a stash, a commit or git's index has on a branch of their own, which no disk follows.

use cdg_delta::GitRecord;
use cdg_graph::Frontier;
use rustc_hash::FxHashSet;

use super::branches::create_git_cause;
use super::files::plan_updates;
use super::{FileUpdate, Recorder, list_suffixed_paths, write_updates};
use crate::capture::spool::{SavedCommit, SpoolEntry};
use crate::disk::content::FileChange;
use crate::error::Result;
use crate::renames::ProvenMoves;

/// For a commit, a stash and an index. The start of its ID follows.
const BRANCH_PREFIXES: [&str; 3] = ["commit/", "stash/", "index/"];

pub fn is_saved_commit_branch(name: &str) -> bool {
    // The branch of a git branch with such a prefix has a `-` before its suffix.
    (BRANCH_PREFIXES
        .iter()
        .filter_map(|prefix| name.strip_prefix(prefix)))
    .any(|id| id.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

impl Recorder<'_> {
    pub(super) fn record_saved_commit(
        &mut self,
        entry: &SpoolEntry,
        commit: &SavedCommit,
        later: &[SpoolEntry],
    ) -> Result<()> {
        let name = format!(
            "{}{:.10}",
            BRANCH_PREFIXES[usize::from(commit.is_stash) + 2 * usize::from(commit.is_index)],
            commit.id
        );
        if self.replica.get_document().get_head(&name).is_err() {
            self.complete_base()?;
            let (base, database) = (self.state.base.clone(), self.capture.get_database());
            let changes = database.read_changes(entry.sequence)?;
            let (masked_changes, omitted_paths) =
                self.mask_saved_files(&base, &changes, &commit.paths)?;
            for path in omitted_paths {
                let message = format!(
                    "{path} in {name} is not recorded until git writes it, because it may hold redacted text"
                );
                database.add_warning(&message, 1)?;
            }
            let (parent_updates, mut updates) =
                self.plan_saved_updates(&base, commit, masked_changes)?;
            if !updates.is_empty() {
                self.prepare_attribution(entry, false, later)?
                    .assign_causes(&mut updates);
                // The old text of the other files is in no version yet.
                let parent_paths =
                    FxHashSet::from_iter(parent_updates.iter().flat_map(FileUpdate::list_paths));
                let mut base_updates =
                    Vec::from_iter(updates.iter_mut().filter(|update| {
                        update.list_paths().all(|path| !parent_paths.contains(path))
                    }));
                self.assign_saved_origins(&base, entry.time_ms, &mut base_updates)?;
                let document = self.replica.get_document();
                let suffixed_paths = list_suffixed_paths(document, &base, &updates)?;
                let (refusals, _) = (self.replica).write_fork_batch(
                    &name,
                    &base,
                    entry.time_ms,
                    |transaction, _| {
                        let refusals = write_updates(transaction, &parent_updates, &[])?;
                        match refusals.is_empty() {
                            true => write_updates(transaction, &updates, &suffixed_paths),
                            false => Ok(refusals),
                        }
                    },
                )?;
                for (path, error) in refusals {
                    database
                        .add_warning(&format!("{path} in {name} is not recorded: {error}"), 1)?;
                }
            }
        }
        self.update_state(|state| state.recorded_nonce = Some(entry.nonce))
    }

    /// Returns git's changes from `base` to the parent of `commit`, and the edits from there to `changes`.
    fn plan_saved_updates(
        &mut self,
        base: &Frontier,
        commit: &SavedCommit,
        changes: Vec<FileChange>,
    ) -> Result<(Vec<FileUpdate>, Vec<FileUpdate>)> {
        let (Some(parent), Some(repository)) = (
            &commit.unscanned_parent,
            self.capture.get_layout().open_repository(),
        ) else {
            let updates = plan_updates(
                self.replica.get_document(),
                base,
                &changes,
                &ProvenMoves::new(),
            )?;
            return Ok((Vec::new(), updates));
        };
        let cause = create_git_cause(&GitRecord {
            commit: parent.as_str().into(),
            previous_commit: None,
            git_branch: None,
        });
        let mut parent_files = Vec::new();
        for FileChange { path, .. } in &changes {
            let blob = commit.parent_blobs.get(path).and_then(Option::as_ref);
            let entries = Vec::from_iter(blob.map(|blob| blob.create_entry(path)));
            let content = repository.read_files(&entries)?.pop().flatten();
            parent_files.push(FileChange {
                path: path.clone(),
                content,
            });
        }
        let (parent_files, _) = self.mask_saved_files(base, &parent_files, &commit.paths)?;
        let (document, mut parent_updates, mut updates) =
            (self.replica.get_document(), Vec::new(), Vec::new());
        for FileChange { path, content } in changes {
            let mut update = FileUpdate::read(
                document,
                base,
                &path,
                content.map(|content| (path.clone(), content)),
            )?;
            if let Some(file) = parent_files.iter().find(|file| file.path == path)
                && let old = file.content.clone().map(|content| (path.clone(), content))
                && old != update.old
            {
                let parent_update = FileUpdate::read(document, base, &path, old.clone())?;
                parent_updates.push(FileUpdate {
                    cause: Some(cause.clone()),
                    ..parent_update
                });
                if update.old.as_ref().map(|file| &file.1.bytes)
                    != old.as_ref().map(|file| &file.1.bytes)
                {
                    update.was_blob = old
                        .as_ref()
                        .is_some_and(|file| file.1.as_mergeable_text().is_none());
                }
                update.old = old;
            }
            updates.extend((update.old != update.new).then_some(update));
        }
        Ok((parent_updates, updates))
    }
}
