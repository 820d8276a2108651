//! Selects the holds that a checkout shows, and ends those that the branch has made unnecessary.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_client::Document;
use cdg_core::{ConflictKind, HistoryFilter, Unit};
use cdg_delta::Operation;
use cdg_graph::{DeltaId, Frontier};
use rustc_hash::FxHashSet;

use super::announcements::is_announcement_branch;
use super::paths::ChangedPaths;
use crate::diff::diff_lines;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::record::duplicates::{has_duplicates, remove_duplicates};
use crate::record::state::{ShownHold, add_tips};
use crate::record::{Recorder, read_content};
use cdg_client::holds::{
    close_hold, is_closed, is_held_branch, list_changed_paths, parse_held_branch,
};

/// Starts the name of a branch that joins several holds, so that one merge accepts them.
pub const ACCEPTED_BRANCH_PREFIX: &str = "held/accepted-";

fn format_dropped_key(path: &str) -> String {
    format!("dropped/{path}")
}

/// Returns whether `target` has changed `base`, and has each line that `held` inserts into `base`.
/// Of the lines that `held` deletes, it may have only those that `held` has elsewhere.
fn has_gained_lines(contents: [&Option<FileContent>; 3]) -> bool {
    let [base, held, target] = contents;
    let texts = contents.map(|content| content.as_ref().map_or(Some(""), FileContent::as_text));
    let [Some(base_text), Some(held_text), Some(target_text)] = texts else {
        return held == target;
    };
    let [base_lines, held_lines, target_lines] =
        [base_text, held_text, target_text].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let [held_set, target_set] = [&held_lines, &target_lines].map(FxHashSet::from_iter);
    let [base_mode, held_mode, target_mode] = contents.map(|file| Some(file.as_ref()?.mode));
    base != target
        && (held_mode == base_mode || held_mode == target_mode)
        && diff_lines(&base_lines, &held_lines)
            .into_iter()
            .all(|block| {
                let is_kept = |line| target_set.contains(line) && !held_set.contains(line);
                held_lines[block.new]
                    .iter()
                    .all(|line| target_set.contains(line))
                    && !base_lines[block.old].iter().any(is_kept)
            })
}

impl Recorder<'_> {
    /// Returns the version that the file at `path` showed before its last hold was dropped. A
    /// buffer may still have that text.
    pub(super) fn find_dropped_version(&mut self, path: &str) -> Result<Option<Frontier>> {
        let version: Option<Frontier> =
            (self.capture.get_database()).get_value(&format_dropped_key(path))?;
        let graph = self.replica.get_document().get_graph();
        // A store that was rolled back may lack it.
        Ok(version.filter(|version| version.iter().all(|delta| graph.contains(*delta))))
    }

    /// Returns the holds that the disk must show on top of `target`. Adds each path at which they differ
    /// from the shown ones to `outdated_paths`.
    pub(in crate::record) fn plan_holds(
        &mut self,
        target: &Frontier,
        outdated_paths: &mut BTreeSet<String>,
    ) -> Result<Vec<ShownHold>> {
        self.report_overridden_drops(target)?;
        if self.state.holds.is_empty() {
            return Ok(Vec::new());
        }
        self.rewrite_foreign_holds()?;
        let changed_paths = ChangedPaths::new(outdated_paths.iter());
        let (mut planned, mut paths) = (Vec::<ShownHold>::new(), BTreeSet::new());
        let mut seen_branches = BTreeSet::new();
        for hold in self.state.holds.clone() {
            let is_outdated = changed_paths.affects_paths(&hold.paths) || hold.paths.is_empty();
            let mut next = None;
            if seen_branches.insert(hold.branch.clone()) && self.is_pending(&hold, target)? {
                next = match is_outdated {
                    true => self.update_hold(&hold, target)?,
                    false => Some(hold.clone()),
                };
            }
            if is_outdated || next.is_none() {
                paths.extend(hold.paths);
                paths.extend(next.iter().flat_map(|next| next.paths.iter().cloned()));
            }
            planned.extend(next);
        }
        outdated_paths.append(&mut paths);
        // A hold that no file shows is kept only while it may be shown again.
        let planned_branches = BTreeSet::from_iter(planned.iter().map(|hold| &hold.branch));
        (self.state.holds).retain(|hold| {
            !hold.paths.is_empty() || hold.is_hidden || planned_branches.contains(&hold.branch)
        });
        Ok(planned)
    }

    /// Returns whether `hold` is open for the current branch, as of `target`.
    fn is_pending(&mut self, hold: &ShownHold, target: &Frontier) -> Result<bool> {
        let is_current = parse_held_branch(&hold.branch, self.replica.get_branch()).is_some();
        let document = self.replica.get_document();
        if !is_current || document.contains_version(target, &hold.tip)? {
            return Ok(false);
        }
        if !is_closed(document, &hold.branch)? {
            return Ok(true);
        }
        for path in &hold.paths {
            let version = self.state.get_shown_version(path);
            (self.capture.get_database()).set_value(&format_dropped_key(path), &version)?;
        }
        Ok(false)
    }

    /// Returns `hold` as it applies to `target`, or ends it if its difference has vanished.
    ///
    /// A hold that `target` overrides is merged. That changes no file, and lists the conflict.
    fn update_hold(&mut self, hold: &ShownHold, target: &Frontier) -> Result<Option<ShownHold>> {
        let mut next = hold.clone();
        if !(hold.is_copied && self.has_gained_changes(hold, target)?) {
            // In this order, because merging `target` into the hold would revive a file that it removes.
            next = self.repeat_removals(hold, target)?;
            self.remove_held_duplicates(&next.branch, target)?;
            let document = self.replica.get_document();
            next.tip = document.get_head(&next.branch)?;
            let version = add_tips(target, [&next]);
            next.paths = list_changed_paths(document, target, &version)?;
            if has_difference(document, [target, &version], &next.paths)? {
                return Ok(Some(next));
            }
            if is_overridden(document, target, &version)? {
                // A directory that has left the branch may not write to it.
                if self.state.branches.is_deferred() {
                    return Ok(Some(next));
                }
                (self.replica).write(|transaction| transaction.merge_branch(&next.branch))?;
                return Ok(None);
            }
        }
        close_hold(
            self.replica,
            &next.branch,
            "Ended, because the branch has this change.",
        )?;
        Ok(None)
    }

    /// Returns whether `target` has the changes of `hold`, although a diff may have placed them elsewhere.
    fn has_gained_changes(&mut self, hold: &ShownHold, target: &Frontier) -> Result<bool> {
        let document = self.replica.get_document();
        let base = document.intersect_versions(&hold.tip, target)?;
        for diff in document.list_changed_files(&base, &hold.tip)? {
            // Each pair is a path in `base` and the hold, and the path of that file in `target`.
            let paths = match (diff.old, diff.new) {
                (Some(old), Some(new)) if old.path == new.path => {
                    let entry = document.find_entry(target, old.file)?;
                    vec![(old.path, entry.map(|entry| entry.path))]
                }
                (old, new) => Vec::from_iter(
                    (old.into_iter().chain(new)).map(|file| (file.path.clone(), Some(file.path))),
                ),
            };
            for (path, target_path) in paths {
                let [old, held] =
                    [&base, &hold.tip].map(|version| read_content(document, version, &path));
                let gained = target_path.map(|path| read_content(document, target, &path));
                if !has_gained_lines([&old?, &held?, &gained.transpose()?.flatten()]) {
                    return Ok(false);
                }
            }
        }
        Ok(!hold.paths.is_empty())
    }

    /// Merges `target` into `held_branch` if both have made one change, which the disk would show twice.
    fn remove_held_duplicates(&mut self, held_branch: &str, target: &Frontier) -> Result<()> {
        let branch = self.replica.get_branch().to_owned();
        let document = self.replica.get_document();
        let tip = document.get_head(held_branch)?;
        // A merge leaves out some of git's changes on its source, by writes that would join the hold.
        if !document.list_unmerged_git_changes(target, &tip)?.is_empty() {
            return Ok(());
        }
        // The hold may delete a line of which `target` has moved, or recorded, another copy.
        let has_duplicates = has_duplicates(document, [&tip, target])?;
        let result = self.replica.use_branch(held_branch, |replica| {
            replica.write_batch(|transaction, _| {
                (transaction.merge_branch(&branch)).map_err(|error| Some(error.into()))?;
                let runs = transaction.get_runs();
                let has_deletion = runs.iter().any(|run| {
                    matches!(
                        run.header.operation,
                        Operation::Splices { .. } | Operation::RemoveFile { .. }
                    )
                });
                // The head of the branch may be ahead of `target`.
                let is_known = |parent| tip.contains(parent) || target.contains(parent);
                match (has_deletion || has_duplicates)
                    && (runs.first()).is_some_and(|run| run.header.parents.iter().all(is_known))
                {
                    true => Ok(()),
                    // An error discards the transaction.
                    false => Err(None::<cdg_client::Error>),
                }
            })
        });
        match result {
            Ok(_) if has_duplicates => self.replica.use_branch(held_branch, |replica| {
                let mut merged = replica.get_head()?;
                remove_duplicates(replica, [&tip, target], &mut merged)
            }),
            Ok(_) | Err(None) => Ok(()),
            Err(Some(error)) => Err(error.into()),
        }
    }

    /// Warns about each hold that `target` newly accepts, although it was closed concurrently.
    fn report_overridden_drops(&mut self, target: &Frontier) -> Result<()> {
        let (document, base) = (self.replica.get_document(), &self.state.base);
        if base.is_empty() || base == target {
            return Ok(());
        }
        let mut markers = Vec::new();
        for marker in document.list_history(target, HistoryFilter::ForksAndMerges)? {
            markers.extend((!document.contains_version(base, &[marker])?).then_some(marker));
        }
        if markers.is_empty() || !has_closed_hold(document)? {
            return Ok(());
        }
        document.sort_for_reading(&mut markers);
        for marker in markers {
            for branch in list_accepted_branches(document, marker)? {
                if is_closed(document, &branch)? {
                    let message = format!(
                        "the hold {branch} was accepted while it was dropped or changed elsewhere; the branch has its changes"
                    );
                    self.capture.get_database().add_warning(&message, 1)?;
                }
            }
        }
        Ok(())
    }
}

/// Returns whether a message ends any hold of the thread. It reads no chunk.
fn has_closed_hold(document: &mut Document) -> Result<bool> {
    for name in document.list_branches() {
        if is_held_branch(&name) && !is_announcement_branch(&name) && is_closed(document, &name)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Lists the held branches that the fork or merge `marker` takes into another branch. Several are
/// accepted together by a fork of all their tips.
fn list_accepted_branches(document: &mut Document, marker: DeltaId) -> Result<Vec<Arc<str>>> {
    let (header, mut branches) = (document.get_run_structure(marker)?, Vec::new());
    match header.operation {
        Operation::Merge { source_branch } => branches.push(source_branch),
        Operation::Fork if header.branch.starts_with(ACCEPTED_BRANCH_PREFIX) => {
            for &parent in header.parents.iter() {
                branches.push(document.get_run_structure(parent)?.branch);
            }
        }
        _ => {}
    }
    branches.retain(|branch| is_held_branch(branch));
    Ok(branches)
}

/// Returns whether a rename or binary content that `version` adds to `target` conflicts with it.
fn is_overridden(document: &mut Document, target: &Frontier, version: &Frontier) -> Result<bool> {
    for conflict in document.list_conflicts(version, None, None, Unit::Scalar)? {
        let has_winner = matches!(conflict.kind, ConflictKind::Binary | ConflictKind::Rename);
        if has_winner && !document.contains_version(target, &conflict.deltas)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_difference(
    document: &mut Document,
    versions: [&Frontier; 2],
    paths: &BTreeSet<String>,
) -> Result<bool> {
    for path in paths {
        if read_content(document, versions[0], path)? != read_content(document, versions[1], path)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
