//! Opens, supersedes and ends the held branches of one directory.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Transaction;
use cdg_core::Unit;
use cdg_delta::Role;
use cdg_gate::HoldReason;
use cdg_graph::Frontier;

use super::announcements::ANNOUNCEMENT_NUMBER;
use super::candidates::list_candidates;
use super::causes::read_cause;
use super::continuation::continue_insertions;
use super::gate::{PlannedHold, Reason, ScanFacts};
use super::paths::{ChangedPaths, remove_collision_suffix};
use super::remainders::remove_line_remainders;
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::error::{Error, Result};
use crate::record::origins::ChangeGroup;
use crate::record::provenance::{DeltaLists, Provenance};
use crate::record::state::{ShownHold, add_tips};
use crate::record::{
    FileUpdate, Recorder, find_claimed_path, list_suffixed_paths, read_content, write_updates,
};
use cdg_client::holds::{
    close_hold, format_held_branch, format_open_id, is_closed, list_changed_paths,
    parse_held_branch, parse_hold_directory,
};

impl Recorder<'_> {
    pub(super) fn get_directory_id(&self) -> &str {
        self.state.get_directory_id(self.capture.get_layout())
    }

    /// Lists the holds that the disk shows at the paths of `changes`, or at paths that exclude those.
    pub(in crate::record) fn select_holds(&self, changes: &[FileChange]) -> Vec<ShownHold> {
        if self.state.holds.is_empty() {
            return Vec::new();
        }
        let paths = ChangedPaths::new(changes.iter().map(|change| &change.path));
        let holds = self.state.holds.iter();
        Vec::from_iter(
            holds
                .filter(|hold| paths.affects_paths(&hold.paths))
                .cloned(),
        )
    }

    /// Moves each accepted hold into the bases of its files, so that their next change continues it.
    pub(in crate::record) fn adopt_accepted_holds(&mut self) -> Result<()> {
        if self.state.holds.is_empty() {
            return Ok(());
        }
        let head = self.replica.get_head()?;
        for hold in std::mem::take(&mut self.state.holds) {
            if !(self.replica.get_document()).contains_version(&head, &hold.tip)? {
                self.state.holds.push(hold);
                continue;
            }
            self.add_hold_to_bases(&hold);
        }
        Ok(())
    }

    fn add_hold_to_bases(&mut self, hold: &ShownHold) {
        for path in &hold.paths {
            let base = self.join_versions([&self.state.get_base(path).clone(), &hold.tip]);
            self.state.path_bases.insert(path.clone(), base);
        }
    }

    /// Replaces the holds in `earlier` by `planned`, which apply to the base of `group`. An earlier hold
    /// that has the planned result stays. Returns the tips of the new holds.
    ///
    /// With `is_shown`, the disk has the changes. Otherwise the next checkout writes them.
    pub(in crate::record) fn replace_holds(
        &mut self,
        group: &ChangeGroup<'_>,
        mut earlier: Vec<ShownHold>,
        planned: Vec<PlannedHold>,
        is_shown: bool,
    ) -> Result<Vec<Frontier>> {
        let mut new_holds = Vec::new();
        for hold in planned {
            match self.find_equal_hold(group.base, &earlier, &hold.updates)? {
                Some(index) => drop(earlier.swap_remove(index)),
                None => new_holds.push(hold),
            }
        }
        if earlier.is_empty() && new_holds.is_empty() {
            return Ok(Vec::new());
        }
        // After a crash from here on, the same changes are found again.
        self.end_holds(&earlier, "Ended by a later change on disk.")?;
        // Listing all files for each of many holds would take quadratic time.
        let has_collisions = new_holds.len() == 1
            || (self.replica.get_document().list_files(group.base)?.iter())
                .any(|entry| find_claimed_path(entry).is_some());
        let earlier = BTreeMap::from_iter(earlier.iter().map(|hold| (&hold.paths, hold)));
        let holds = new_holds.into_iter();
        let tips = Result::from_iter(holds.map(|hold| {
            let earlier = earlier.get(&list_paths(&hold.updates)).copied();
            self.open_hold(group, hold, earlier, is_shown, has_collisions)
        }))?;
        self.update_state(|_| {})?;
        Ok(tips)
    }

    /// Returns the index of the hold that turns `base` into the result of `updates`.
    fn find_equal_hold(
        &mut self,
        base: &Frontier,
        holds: &[ShownHold],
        updates: &[FileUpdate],
    ) -> Result<Option<usize>> {
        let (paths, branch) = (list_paths(updates), self.replica.get_branch());
        let is_candidate = |hold: &ShownHold| {
            hold.paths == paths && parse_held_branch(&hold.branch, branch).is_some()
        };
        // A suffix stays only while its collision does, which another hold may end.
        let has_suffix = paths
            .iter()
            .any(|path| remove_collision_suffix(path) != path);
        let Some(index) = holds.iter().position(is_candidate).filter(|_| !has_suffix) else {
            return Ok(None);
        };
        let version = add_tips(base, &holds[index..=index]);
        if list_changed_paths(self.replica.get_document(), base, &version)? != paths {
            return Ok(None);
        }
        for path in &paths {
            let mut files = updates.iter().filter_map(|update| update.new.as_ref());
            let expected = files.find(|file| file.0 == *path).map(|file| &file.1);
            if read_content(self.replica.get_document(), &version, path)?.as_ref() != expected {
                return Ok(None);
            }
        }
        Ok((!self.has_own_conflict(base, &holds[index].tip)?).then_some(index))
    }

    /// Returns whether the hold at `tip` conflicts with edits of `base` that this directory has made
    /// beside it. They are concurrent only in the graph, so the hold must be written after them.
    fn has_own_conflict(&mut self, base: &Frontier, tip: &Frontier) -> Result<bool> {
        let (layout, document) = (self.capture.get_layout(), self.replica.get_document());
        let conflicts = document.list_merge_conflicts(base, tip, None, Unit::Scalar)?;
        let mut provenance = Provenance::load(document, layout, &self.state, base)?;
        for conflict in conflicts {
            let mut is_own = true;
            for &delta in conflict.deltas.iter() {
                is_own &= document.contains_version(tip, &[delta])?
                    || !provenance.is_received(Some(delta))?;
            }
            if is_own {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Forgets `holds`, and closes this directory's own with a message that has `text`. The caller saves the state.
    pub(in crate::record) fn end_holds(&mut self, holds: &[ShownHold], text: &str) -> Result<()> {
        let branches = BTreeSet::from_iter(holds.iter().map(|hold| &hold.branch));
        for hold in holds {
            if self.is_own_hold(hold) {
                close_hold(self.replica, &hold.branch, text)?;
            }
        }
        (self.state.holds).retain(|hold| !branches.contains(&hold.branch));
        Ok(())
    }

    /// `earlier` is the superseded hold of the same paths. Without `has_collisions`, no file of the base has the suffix of a path collision.
    fn open_hold(
        &mut self,
        group: &ChangeGroup<'_>,
        PlannedHold {
            reason,
            mut updates,
        }: PlannedHold,
        earlier: Option<&ShownHold>,
        is_shown: bool,
        has_collisions: bool,
    ) -> Result<Frontier> {
        let (paths, mut base) = (list_paths(&updates), group.base.clone());
        if let Some(earlier) = earlier
            && let Some(continuation) =
                continue_insertions(self.replica.get_document(), &base, earlier, &updates)?
        {
            (base, updates) = continuation;
        }
        let group = &ChangeGroup {
            base: &base,
            ..*group
        };
        self.assign_origins(group, &mut updates, &[], |_| false)?;
        let suffixed_paths = match has_collisions {
            true => list_suffixed_paths(self.replica.get_document(), group.base, &updates)?,
            false => Vec::new(),
        };
        let layout = self.capture.get_layout();
        let recorded = DeltaLists::new(self.replica.get_store(), layout, &self.state);
        let origins = self.list_protected_origins(group.base, &updates)?;
        let mut hold = ShownHold {
            branch: self.generate_held_branch(),
            paths: if is_shown { paths } else { BTreeSet::new() },
            is_copied: reason == Reason::Copy,
            is_hidden: (self.state.branches.current.as_deref())
                .is_some_and(|current| current != self.replica.get_branch()),
            ..ShownHold::default()
        };
        let (name, state) = (hold.branch.clone(), &self.state);
        let (refusals, tip) = (self.replica).write_fork_batch(
            &name,
            group.base,
            group.time_ms,
            |transaction, batch| {
                append_reason(transaction, &name, reason)?;
                let refusals = write_updates(transaction, &updates, &suffixed_paths)?;
                recorded.add_recorded_writes(transaction, &origins, batch)?;
                hold.tip = transaction.get_version().clone();
                state.log_hold(layout, &hold, batch);
                Ok::<_, Error>(refusals)
            },
        )?;
        self.state.add_logged_hold(hold);
        self.index_updates(group, &tip, &updates)?;
        self.report_refusals(&refusals)?;
        Ok(tip)
    }

    fn generate_held_branch(&self) -> String {
        // The number is random, because a copy that has not been detected has the same directory ID.
        let number = rand::random_range(ANNOUNCEMENT_NUMBER + 1..=u32::MAX);
        format_held_branch(self.get_directory_id(), number, self.replica.get_branch())
    }

    /// Returns `hold`, or its successor if `target` has edited a file or a line that it removes. An edit
    /// wins over a concurrent removal, so the checkout would otherwise undo a part of that removal on disk.
    pub(super) fn repeat_removals(
        &mut self,
        hold: &ShownHold,
        target: &Frontier,
    ) -> Result<ShownHold> {
        let document = self.replica.get_document();
        let tip = document.get_head(&hold.branch)?;
        let base = document.intersect_versions(&tip, target)?;
        let version = Frontier::from_iter(target.iter().chain(tip.iter()).copied());
        let mut updates = Vec::new();
        for diff in document.list_changed_files(&base, &tip)? {
            let entry = diff.old.map(|old| document.find_entry(&version, old.file));
            let Some(entry) = entry.transpose()?.flatten() else {
                continue;
            };
            let (path, versions) = (&*entry.path, [&version, target, &tip]);
            let new = match diff.new {
                None => None,
                Some(_) if entry.blob.or(entry.imported_blob).is_some() => continue,
                Some(_) => match remove_line_remainders(document, versions, path)? {
                    Some(text) => Some((
                        path.to_owned(),
                        FileContent {
                            mode: entry.mode,
                            bytes: text.into(),
                        },
                    )),
                    None => continue,
                },
            };
            updates.push(FileUpdate {
                cause: Some(read_cause(document, hold.tip[0])?),
                ..FileUpdate::read(document, &version, path, new)?
            });
        }
        if updates.is_empty() {
            return Ok(hold.clone());
        }
        // The disk still shows the tip of `hold`, which is an ancestor of the new branch.
        let next = ShownHold {
            branch: self.generate_held_branch(),
            ..hold.clone()
        };
        let (layout, state) = (self.capture.get_layout(), &self.state);
        (self.replica).write_fork_batch(
            &next.branch,
            &version,
            get_time_ms(),
            |transaction, batch| {
                append_reason(
                    transaction,
                    &next.branch,
                    Reason::Gate(HoldReason::DeletesReceivedText),
                )?;
                state.log_hold(layout, &next, batch);
                write_updates(transaction, &updates, &[]).map(drop)
            },
        )?;
        self.state.add_logged_hold(next.clone());
        self.end_holds(
            std::slice::from_ref(hold),
            "Repeated after a change of what it removes.",
        )?;
        self.update_state(|_| {})?;
        Ok(next)
    }

    /// Returns whether this directory has opened `hold`. A copy also shows those of its original.
    fn is_own_hold(&self, hold: &ShownHold) -> bool {
        parse_hold_directory(&hold.branch) == Some(self.get_directory_id())
    }

    /// Writes each hold that the disk shows again, with its causes, unless it is this directory's for
    /// the current branch. Git may have led the directory to that branch, or the directory may be a copy.
    pub(in crate::record) fn rewrite_foreign_holds(&mut self) -> Result<()> {
        let branch = self.replica.get_branch().to_owned();
        let mut holds = self.state.holds.clone();
        holds.retain(|hold| {
            !hold.is_hidden
                && parse_held_branch(&hold.branch, &branch) != Some(self.get_directory_id())
        });
        for hold in holds {
            let Some(path) = hold.paths.first() else {
                continue;
            };
            // A copy ignores what has become of its original's hold since. Both must record the pending
            // edits against one base, or they would insert a line at two positions.
            let is_own = self.is_own_hold(&hold);
            if is_own && is_closed(self.replica.get_document(), &hold.branch)? {
                continue;
            }
            let base = self.restrict_to_branch(self.state.get_base(path).clone())?;
            let shown = add_tips(&base, std::slice::from_ref(&hold));
            let candidates =
                list_candidates(self.replica.get_document(), [&base, &shown], Vec::new())?;
            // A second creation of a file that the branch has accepted would collide with it.
            let head = self.replica.get_head()?;
            if candidates
                .iter()
                .any(|candidate| candidate.update.old.is_none())
                && !is_own
                && self
                    .replica
                    .get_document()
                    .contains_version(&head, &hold.tip)?
            {
                self.add_hold_to_bases(&hold);
                self.update_state(|state| state.holds.retain(|other| *other != hold))?;
                continue;
            }
            let reason = match is_own {
                true => Reason::Gate(HoldReason::ContinuesHold),
                false => Reason::Copy,
            };
            let held_paths = hold.paths.iter().map(|path| (path.clone(), reason));
            let facts = ScanFacts {
                held_paths: held_paths.collect(),
                ..ScanFacts::default()
            };
            let group = ChangeGroup {
                base: &base,
                time_ms: get_time_ms(),
                is_checkout: false,
            };
            // No spool entry would repeat this step, so the old hold is closed last.
            for planned in self
                .split_candidates(&base, candidates, Some(&facts))?
                .holds
            {
                self.open_hold(&group, planned, None, true, true)?;
            }
            self.end_holds(&[hold], &format!("Moved to branch {branch}."))?;
            self.update_state(|_| {})?;
        }
        Ok(())
    }
}

/// Writes the message that opens `held_branch`.
fn append_reason(
    transaction: &mut Transaction<'_>,
    held_branch: &str,
    reason: Reason,
) -> Result<()> {
    let (text, external_id) = (
        format!("This change {reason}."),
        format_open_id(held_branch),
    );
    transaction.create_message(Role::System, &text, None, Some(&external_id))?;
    Ok(())
}

fn list_paths(updates: &[FileUpdate]) -> BTreeSet<String> {
    let paths = updates.iter().flat_map(FileUpdate::list_paths);
    paths.map(str::to_owned).collect()
}
