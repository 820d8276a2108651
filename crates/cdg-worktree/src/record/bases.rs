//! Selects the base of a changed file, where that may not be the directory's base.
//!
//! A later version is evidence only if the file has all of its changes. Any other file keeps its
//! stored base, if there is one.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_core::{HistoryFilter, Unit};
use cdg_gate::{Protection, partition_hunks};
use cdg_graph::{DeltaId, Frontier};

use super::duplicates::reconcile_changes;
use super::files::plan_updates;
use super::{Recorder, read_content};
use crate::diff::read_segments;
use crate::disk::content::{FileChange, FileContent};
use crate::error::{Error, Result};
use crate::renames::ProvenMoves;
use cdg_client::holds::list_changed_paths;

/// How many of a file's latest versions are compared with the disk.
const MAX_CANDIDATE_COUNT: usize = 200;

/// `changes` are sorted by path.
fn find_change<'a>(changes: &'a [FileChange], path: &str) -> Option<&'a FileChange> {
    let index = changes.binary_search_by_key(&path, |change| &change.path);
    index.ok().map(|index| &changes[index])
}

/// Returns whether `saved` undoes none of the changes to the text file at `path` from `base` to `version`.
fn keeps_changes(
    document: &mut Document,
    [base, version]: [&Frontier; 2],
    path: &str,
    saved: &FileContent,
) -> Result<bool> {
    let (old, new) = (
        document.find_file(base, path)?,
        document.find_file(version, path)?,
    );
    let (Some(new), Some(text)) = (new, saved.as_mergeable_text()) else {
        return Ok(false);
    };
    // Every file keeps the changes of one that has just been created empty.
    let is_other_file = old.as_ref().is_some_and(|old| old.file != new.file)
        || (new.blob.is_none() && document.get_file_length(version, path, Unit::Scalar)? == 0);
    if is_other_file
        || new.blob.is_some()
        || (new.mode != saved.mode && old.is_none_or(|old| old.mode != new.mode))
    {
        return Ok(false);
    }
    // An edit would count as the resolution of a conflict, so the disk must have shown that.
    for conflict in document.list_conflicts(version, Some(path), None, Unit::Scalar)? {
        if !document.contains_version(base, &conflict.deltas)? {
            return Ok(false);
        }
    }
    let counts = document.count_actor_deltas(base)?;
    let is_later = |delta: DeltaId| counts.get(&delta.actor) <= Some(&delta.sequence);
    let protection = Protection {
        segments: &read_segments(document, version, path, is_later)?,
        ..Protection::default()
    };
    Ok(!partition_hunks(text, &protection, &[]).has_held_hunks())
}

impl Recorder<'_> {
    /// Gives each file of `changes` its own base, if it shows a later version than the one on record.
    /// Returns the paths of those files.
    pub(super) fn select_bases<'c>(
        &mut self,
        changes: &'c [FileChange],
        moves: &ProvenMoves,
    ) -> Result<Vec<&'c String>> {
        self.create_deferred_branch()?;
        let mut paths = Vec::new();
        if (changes.iter()).any(|change| self.state.unverified_paths.contains(&change.path)) {
            let absent_changes = self.list_absent_git_changes(changes)?;
            let new_paths = self.list_own_renames(changes, moves)?;
            let targets = BTreeSet::from_iter(new_paths.values());
            for change in changes {
                if !self.state.unverified_paths.contains(&change.path)
                    || targets.contains(&change.path)
                {
                    continue;
                }
                let new_path = new_paths.get(&change.path);
                // The renames of a chain or a cycle must all keep one base.
                if new_path.is_some_and(|path| new_paths.contains_key(path)) {
                    continue;
                }
                let saved = new_path.and_then(|path| find_change(changes, path));
                let saved = saved.unwrap_or(change);
                let content = self.mask_for_comparison(saved)?;
                if let Some(base) =
                    self.find_later_base(&change.path, content.as_ref(), &absent_changes)?
                    && !self.has_missing_move(&change.path, &base, changes)?
                {
                    for path in BTreeSet::from([&change.path, &saved.path]) {
                        self.state.path_bases.insert(path.clone(), base.clone());
                        paths.push(path);
                    }
                }
            }
        }
        let mut changes = changes.to_vec();
        changes.retain(|change| !paths.contains(&&change.path));
        self.share_moved_bases(&changes, moves)?;
        Ok(paths)
    }

    /// Maps the old to the new path of each file that `changes` rename, unless the branch has that rename.
    /// The content at the old path of such a file is no evidence for its base.
    fn list_own_renames(
        &mut self,
        changes: &[FileChange],
        moves: &ProvenMoves,
    ) -> Result<BTreeMap<String, String>> {
        let (head, base) = (self.replica.get_head()?, &self.state.base);
        let (document, mut changes) = (self.replica.get_document(), changes.to_vec());
        changes.retain(|change| !self.state.path_bases.contains_key(&change.path));
        let mut new_paths = BTreeMap::new();
        for update in plan_updates(document, base, &changes, moves)? {
            let (Some((from, _)), Some((to, content))) = (update.old, update.new) else {
                continue;
            };
            if from == to || read_content(document, &head, &to)? == Some(content) {
                continue;
            }
            let mut known_paths = Vec::new();
            if let Some(old) = document.find_file(base, &from)?
                && let Some(entry) = document.find_entry(&head, old.file)?
            {
                known_paths = document.list_file_paths(&head, &entry.path)?;
            }
            if known_paths.iter().all(|path| **path != to) {
                new_paths.insert(from, to);
            }
        }
        Ok(new_paths)
    }

    /// Returns whether `version` has moved the file at `path` to a path at which `changes` have no file.
    /// The disk has then removed it, and does not show that move.
    fn has_missing_move(
        &mut self,
        path: &str,
        version: &Frontier,
        changes: &[FileChange],
    ) -> Result<bool> {
        let document = self.replica.get_document();
        let Some(old) = document.find_file(self.state.get_base(path), path)? else {
            return Ok(false);
        };
        Ok(document.find_entry(version, old.file)?.is_some_and(|new| {
            let change = find_change(changes, &new.path);
            new.path != old.path && change.is_none_or(|change| change.content.is_none())
        }))
    }

    /// Gives the new path of each moved file the base of its old path, so that both are in one group.
    fn share_moved_bases(&mut self, changes: &[FileChange], moves: &ProvenMoves) -> Result<()> {
        let path_bases = &mut self.state.path_bases;
        let bases = changes
            .iter()
            .filter_map(|change| path_bases.get(&change.path));
        let document = self.replica.get_document();
        for base in BTreeSet::from_iter(bases.filter(|_| changes.len() > 1).cloned()) {
            let mut candidates = Vec::new();
            for change in changes {
                let is_candidate = match path_bases.get(&change.path) {
                    Some(path_base) => *path_base == base,
                    None => {
                        document
                            .find_file(&self.state.base, &change.path)?
                            .is_none()
                            && document.find_file(&base, &change.path)?.is_none()
                    }
                };
                candidates.extend(is_candidate.then(|| change.clone()));
            }
            for update in plan_updates(document, &base, &candidates, moves)? {
                if let (Some(_), Some((path, _))) = (update.old, update.new) {
                    path_bases.insert(path, base.clone());
                }
            }
        }
        Ok(())
    }

    /// Lists the changes by another directory's git that the disk, which has `changes`, is not known to
    /// show. A base that contained one of them would bring it to this disk.
    fn list_absent_git_changes(&mut self, changes: &[FileChange]) -> Result<Vec<DeltaId>> {
        let (head, mut deltas) = (self.replica.get_head()?, Vec::new());
        if self.find_foreign_git_change(&head)?.is_none() {
            return Ok(deltas);
        }
        let discards = self.list_foreign_discards(&head)?;
        let discards = (discards.into_iter())
            .map(|discard| (discard.first_delta, discard.parents, discard.last_delta));
        let document = self.replica.get_document();
        let git_changes =
            (document.list_unmerged_git_changes(&head, &self.state.base)?).into_iter();
        let git_changes =
            git_changes.map(|change| (change.delta, change.delta.into(), change.last_delta));
        for (first_delta, old_version, last_delta) in git_changes.chain(discards) {
            let (mut has_old_file, mut has_new_file) = (false, false);
            for path in list_changed_paths(document, &old_version, &[last_delta])? {
                let saved = match find_change(changes, &path) {
                    Some(change) => change.content.clone(),
                    None => read_content(document, &self.state.get_shown_version(&path), &path)?,
                };
                let mut is_saved = |version: &[DeltaId]| {
                    Ok::<_, Error>(read_content(document, version, &path)? == saved)
                };
                // A later change may undo this one, as `git stash pop` does.
                let is_new = is_saved(&[last_delta])? || is_saved(&head)?;
                has_new_file |= is_new;
                // An unchanged file is at the base, which precedes the change.
                has_old_file |=
                    !is_new && (find_change(changes, &path).is_none() || is_saved(&old_version)?);
            }
            deltas.extend((has_old_file || !has_new_file).then_some(first_delta));
        }
        Ok(deltas)
    }

    /// Returns the newest version after the base of `path` that has none of `absent_changes`, and in
    /// which its file is `saved`, or else has only changes that `saved` has too. If the directory's base is
    /// lost, the last resort is the newest version: the gate then holds whatever `saved` lacks.
    fn find_later_base(
        &mut self,
        path: &str,
        saved: Option<&FileContent>,
        absent_changes: &[DeltaId],
    ) -> Result<Option<Frontier>> {
        let (head, base) = (self.replica.get_head()?, self.state.get_base(path).clone());
        let document = self.replica.get_document();
        if read_content(document, &base, path)?.as_ref() == saved {
            return Ok(None);
        }
        // Another file may have taken the path since the base.
        let entries = [
            document.find_file(&head, path)?,
            document.find_file(&base, path)?,
        ];
        let mut files = Vec::from_iter(entries.into_iter().flatten().map(|entry| entry.file));
        files.dedup();
        let mut deltas = Vec::new();
        for filter in files.into_iter().map(HistoryFilter::File) {
            deltas.extend(document.list_recent_history(
                &head,
                filter,
                None,
                MAX_CANDIDATE_COUNT,
            )?);
        }
        let graph = document.get_graph();
        deltas.retain(|delta| {
            !(absent_changes.iter()).any(|change| graph.is_ancestor(*change, *delta))
        });
        let newest = graph.reduce_frontier(&[&base[..], &deltas].concat());
        let versions = deltas
            .iter()
            .map(|delta| graph.reduce_frontier(&[&base[..], &[*delta]].concat()));
        let mut versions = Vec::from_iter([newest.clone()].into_iter().chain(versions));
        versions.retain(|version| *version != base);
        versions.dedup();
        for version in &versions {
            if read_content(document, version, path)?.as_ref() == saved {
                return self.remove_base_duplicates(path, version.clone()).map(Some);
            }
        }
        for version in &versions {
            if let Some(saved) = saved
                && keeps_changes(document, [&base, version], path, saved)?
            {
                return self.remove_base_duplicates(path, version.clone()).map(Some);
            }
        }
        Ok(Some(newest).filter(|newest| self.state.is_base_lost && *newest != base))
    }

    /// Returns `version` without the duplicates of what this directory has already recorded again. A delta
    /// whose version had both copies would count as a decision to keep them.
    fn remove_base_duplicates(&mut self, path: &str, version: Frontier) -> Result<Frontier> {
        let base = self.restrict_to_branch(self.state.get_base(path).clone())?;
        if base.is_empty() {
            return Ok(version);
        }
        let tips = Vec::from_iter(version.iter().copied().filter(|tip| !base.contains(tip)));
        let merged = reconcile_changes(self.replica, &base, &tips)?;
        let document = self.replica.get_document();
        let is_equal =
            read_content(document, &merged, path)? == read_content(document, &version, path)?;
        Ok(if is_equal { merged } else { version })
    }
}
