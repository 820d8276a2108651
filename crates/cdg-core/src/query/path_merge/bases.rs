//! Chooses the three-way base of a file that git has written.
//!
//! The base starts as the file in the common ancestors, and then follows the history of the source:
//!
//! - Where git only returned the source to a commit that a side already had, the base changes likewise.
//!   A stash or an older commit is thus not merged as a deletion, nor a shared commit as new work.
//! - Where git took a commit that the source started at out of the target, the base changes likewise.
//! - Once git has brought the changes of the source into the target, they are part of the base.

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

use super::file_version::{
    Content, FileVersion, contains_changes, move_base, retain_merged_changes, revert_changes,
};
use super::git_changes::{GitBases, GitChange};
use super::groups::FileGroup;
use crate::query::merge_sides::{MergeSides, intersect_clocks};
use crate::{Document, Result, Source};

/// How many of the latest versions of a file in the source are compared with what git wrote.
pub(super) const MAX_COMPARED_VERSION_COUNT: usize = 256;

/// What one [`GitChange`] did to one [`FileGroup`].
#[derive(Clone)]
pub(super) struct GitWrite {
    pub change_index: usize,
    /// The record of that change.
    pub delta: DeltaId,
    /// The result of [`Document::defines_start`]. Such a change merges nothing.
    pub defines_start: bool,
    pub old: Option<FileVersion>,
    pub new: Option<FileVersion>,
}

impl GitWrite {
    /// Returns the path at which git created the file, or to which it renamed it.
    pub fn get_new_path(&self) -> Option<&std::sync::Arc<str>> {
        let [old, new] = [&self.old, &self.new].map(|version| Some(&version.as_ref()?.path));
        new.filter(|_| old != new)
    }
}

pub(super) struct BaseFinder<'a, S> {
    pub document: &'a mut Document<S>,
    pub sides: MergeSides,
    /// The version that the base is read from. The source contains it.
    pub base_clock: Clock,
    pub target: &'a [DeltaId],
    pub source: &'a [DeltaId],
    pub target_changes: &'a [GitChange],
    pub source_changes: &'a [GitChange],
    pub git_bases: &'a GitBases,
    /// The result of [`Document::list_branch_ancestry`] for the source.
    pub ancestry: Vec<(std::sync::Arc<str>, Option<DeltaId>)>,
}

/// Returns whether one of `writes` made the change from `base` to `changed`, and no later one undid it. A write
/// undoes only its ancestors.
fn is_merged_by_git(
    graph: &Graph,
    writes: &[GitWrite],
    base: &Option<FileVersion>,
    changed: &Option<FileVersion>,
) -> bool {
    let has_change = |version| contains_changes([base, changed, version]);
    // The results before and after each write, and the indexes of the causally maximal writes.
    let (mut results, mut tips) = (Vec::<[bool; 2]>::new(), Vec::new());
    for (index, write) in writes.iter().enumerate() {
        let is_ancestor = |other: &usize| graph.is_ancestor(writes[*other].delta, write.delta);
        let latest_ancestor = (0..index).rfind(is_ancestor);
        let parents = tips.extract_if(.., |tip| is_ancestor(tip));
        let was_merged = (parents.chain(latest_ancestor))
            .fold(false, |result, parent| result | results[parent][1]);
        // Returning to the version before a write, as a reset or `git stash pop` does, restores its result.
        let undone =
            (0..index).rfind(|other| writes[*other].old == write.new && is_ancestor(other));
        let is_merged = match undone {
            Some(undone) => results[undone][0] && (was_merged || !write.defines_start),
            None if has_change(&write.old) == has_change(&write.new) => was_merged,
            None => has_change(&write.new) && !write.defines_start,
        };
        results.push([was_merged, is_merged]);
        tips.push(index);
    }
    tips.iter().any(|&tip| results[tip][1])
}

/// Returns the base after git has brought `version` into the `target`. It keeps its mode if neither the target
/// nor one of its `writes` shows that the new one has arrived.
fn adopt_version(
    base: Option<FileVersion>,
    version: &Option<FileVersion>,
    target: &Option<FileVersion>,
    writes: &[GitWrite],
) -> Option<FileVersion> {
    let mut result = version.clone()?;
    let has_mode =
        |file: &Option<FileVersion>| file.as_ref().is_some_and(|file| file.mode == result.mode);
    if let Some(base) = base.filter(|_| target.is_some())
        && !has_mode(target)
        && !writes
            .iter()
            .any(|write| has_mode(&write.new) && !has_mode(&write.old))
    {
        result.mode = base.mode;
    }
    Some(result)
}

impl<S: Source> BaseFinder<'_, S> {
    /// `base` is the file in the common ancestors. The writes are those of the target and the source.
    pub fn find_base(
        &mut self,
        group: &FileGroup,
        mut base: Option<FileVersion>,
        target: &Option<FileVersion>,
        [target_writes, source_writes]: [&[GitWrite]; 2],
    ) -> Result<Option<FileVersion>> {
        let (shared_version, mut steps) = (base.clone(), Vec::new());
        for write in target_writes {
            let delta = write.delta;
            if let Some(commit) = self.read_git_base(delta, write)
                && self.follows_base(delta)?
            {
                let mut reverted = revert_changes([&commit, &write.old, &write.new]);
                if !self.is_own_change(self.target, delta)? {
                    let Some((_, merged)) = self.read_first_merge_result(0, group, write)? else {
                        continue;
                    };
                    reverted = retain_merged_changes([&write.old, &reverted, &merged]);
                }
                base = move_base([&base, &write.old, &reverted]);
            }
        }
        for write in source_writes {
            let delta = write.delta;
            if self.document.index.graph.includes(self.base_clock, delta) {
                continue;
            }
            let branch = self.document.get_run_structure(delta)?.branch;
            if self.ancestry.iter().any(|(name, _)| *name == branch) {
                steps.push((delta, Step::Git(write)));
            } else if let Some(merge) = self.find_accepting_merge(group, write)? {
                steps.push((merge, Step::MergedGit(write, write.new.clone())));
            } else if let Some((merge, merged)) = self.read_first_merge_result(1, group, write)? {
                steps.push((merge, Step::MergedGit(write, merged)));
            }
        }
        if steps.is_empty() && target_writes.is_empty() {
            return Ok(base);
        }
        let mut edits = self.list_edits(group);
        for write in source_writes {
            self.remove_overlay_restorations(&mut edits, write)?;
        }
        steps.extend(edits.into_iter().map(|(id, file)| (id, Step::Edit(file))));
        steps.sort_by_cached_key(|(id, _)| self.document.index.get_order_key(*id));
        if target_writes.is_empty() {
            while steps
                .pop_if(|(_, step)| matches!(step, Step::Edit(_)))
                .is_some()
            {}
        }
        let sides = [self.sides.target, self.sides.source];
        let shared_clock = intersect_clocks(&mut self.document.index.graph, &sides)?;
        let shared_changes = self.document.list_group_changes(group, shared_clock);
        // Each earlier version of the source, with its base and its step.
        let mut history = vec![(shared_version, base.clone(), None)];
        // The steps that have moved the base. A version that lacks one of them cannot replace it.
        let (mut imported_count, mut base_steps) = (0, Vec::new());
        for (id, step) in steps {
            let old_base = base.clone();
            let version = match step {
                Step::Edit(file) => {
                    // The source did not start at the base if it has merged the target since.
                    if history.len() == 1 {
                        let parents = self.document.get_run_structure(id)?.parents;
                        let mut versions =
                            self.document.read_file_versions(&parents, [Some(file)])?;
                        history.push((versions.remove(0), base.clone(), Some(id)));
                    }
                    (self.document.read_file_versions(&[id], [Some(file)])?).remove(0)
                }
                Step::MergedGit(write, merged) => {
                    if !group.is_copy
                        && let Some(commit) = self.read_shared_commit(write)?
                    {
                        let reverted = revert_changes([&commit, &write.old, &write.new]);
                        let reverted = retain_merged_changes([&write.old, &reverted, &merged]);
                        base = move_base([&base, &write.old, &reverted]);
                    }
                    base_steps.extend((base != old_base).then_some(id));
                    continue;
                }
                Step::Git(write) => {
                    let is_overlay = self.document.repeats_start_record(id)?;
                    history.push((write.old.clone(), base.clone(), Some(id)));
                    if history.len() == 2 && self.has_imported_files(id)? {
                        imported_count = history.len();
                    }
                    // A return to the import may be a revert, which only the shared commit can show.
                    let is_commit_known = !group.is_copy && self.git_bases.contains_key(&id);
                    let skipped_count = if is_commit_known { imported_count } else { 0 };
                    let graph = &self.document.index.graph;
                    // Returning to a version before a merge of the target also reverts the target's changes.
                    let precedes_merge = |step: DeltaId| {
                        shared_changes.iter().any(|&(change, _)| {
                            !graph.is_ancestor(change, step) && graph.is_ancestor(change, id)
                        })
                    };
                    // Git returns only to a version that is an ancestor of its write.
                    let is_reachable = |step| graph.is_ancestor(step, id) && !precedes_merge(step);
                    let current_history = Vec::from_iter(
                        history[skipped_count..]
                            .iter()
                            .filter(|(_, _, step)| step.is_none_or(is_reachable)),
                    );
                    if let Some((_, earlier_base, _)) = current_history
                        .iter()
                        .rfind(|(version, ..)| *version == write.new)
                    {
                        base = earlier_base.clone();
                    } else if !group.is_copy
                        && let Some(commit) = self.read_shared_commit(write)?
                    {
                        let mut reverted = revert_changes([&commit, &write.old, &write.new]);
                        if is_overlay {
                            // What a later merge has restored is no work of the source either.
                            for merged in self.read_later_merge_results(group, id)? {
                                reverted = retain_merged_changes([&write.old, &reverted, &merged]);
                            }
                        }
                        let restores_edit = current_history.iter().any(|(version, base, _)| {
                            contains_changes([base, version, &reverted])
                                && !contains_changes([base, version, &write.old])
                        });
                        if !restores_edit {
                            base = move_base([&base, &write.old, &reverted]);
                        }
                    }
                    if is_overlay {
                        // The disk never had the earlier versions, so git cannot return to them.
                        (history, imported_count) = (Vec::new(), 0);
                    }
                    write.new.clone()
                }
            };
            if is_merged_by_git(&self.document.index.graph, target_writes, &base, &version)
                && (shared_changes
                    .iter()
                    .map(|(change, _)| change)
                    .chain(&base_steps))
                .all(|&change| self.document.index.graph.is_ancestor(change, id))
                && (contains_changes([&base, &version, target]) || {
                    let writes = self.select_possible_merges(group, target_writes)?;
                    is_merged_by_git(&self.document.index.graph, &writes, &base, &version)
                })
            {
                base = adopt_version(base, &version, target, target_writes);
            }
            base_steps.extend((base != old_base).then_some(id));
            history.push((version, base.clone(), Some(id)));
        }
        Ok(base)
    }

    /// Returns whether `delta` descends from the base, so that no merge of the source has followed it.
    fn follows_base(&mut self, delta: DeltaId) -> Result<bool> {
        let (clock, mut is_descendant) = (self.document.get_clock(&[delta])?, true);
        (self.document.index.graph).diff_clocks(clock, self.base_clock, |_, count, base_count| {
            is_descendant &= count >= base_count
        });
        Ok(is_descendant)
    }

    /// Returns whether the version `delta` has the files of its first import.
    fn has_imported_files(&mut self, delta: DeltaId) -> Result<bool> {
        let Some((import, _)) = self.document.list_imports(&[delta])?.into_iter().next() else {
            return Ok(false);
        };
        let clocks = (
            self.document.get_clock(&[import])?,
            self.document.get_clock(&[delta])?,
        );
        Ok(self
            .document
            .index
            .diff_files(clocks.0, clocks.1)
            .iter()
            .all(|files| files.is_empty()))
    }

    /// Returns the record of the merge that brought `write` from another branch into the source, unless
    /// that merge left it out.
    fn find_accepting_merge(
        &mut self,
        group: &FileGroup,
        write: &GitWrite,
    ) -> Result<Option<DeltaId>> {
        if !(self.git_bases).contains_key(&write.delta) {
            return Ok(None);
        }
        let (index, delta) = (&self.document.index, write.delta);
        let has_write =
            |side: &[DeltaId]| side.iter().any(|&tip| index.graph.is_ancestor(delta, tip));
        let mut merges = Vec::new();
        for file in (group.files.iter()).filter_map(|&file| index.files.find_record(file)) {
            for (id, record) in &file.conflict_records {
                let [target, source] = &record.sides;
                if index.graph.includes(self.sides.source, *id)
                    && !target.is_empty()
                    && !has_write(target)
                    && has_write(source)
                {
                    merges.push((*id, file.id, record.clone()));
                }
            }
        }
        merges.sort_by_cached_key(|(id, ..)| index.get_order_key(*id));
        for (id, file, record) in merges {
            let branch = self.document.get_run_structure(id)?.branch;
            if self.ancestry.iter().any(|(name, _)| *name == branch) {
                let [had_change, has_change] =
                    [&record.sides[0][..], &[id]].map(|version| -> Result<_> {
                        let files = self.document.read_file_versions(version, [Some(file)])?;
                        Ok(contains_changes([&write.old, &write.new, &files[0]]))
                    });
                return Ok((has_change?
                    && !had_change?
                    && self.is_never_undone(group, write, &record.sides[1])?)
                .then_some(id));
            }
        }
        Ok(None)
    }

    /// Returns whether each version of `group` from `write` to `version` has the change of `write`.
    pub(super) fn is_never_undone(
        &mut self,
        group: &FileGroup,
        write: &GitWrite,
        version: &[DeltaId],
    ) -> Result<bool> {
        let (document, last_delta) = (
            &mut *self.document,
            self.source_changes[write.change_index].last_delta,
        );
        let clock = document.get_clock(version)?;
        let mut changes = document.list_group_changes(group, clock);
        changes.retain(|&(id, _)| document.index.graph.is_ancestor(last_delta, id));
        if changes.len() > MAX_COMPARED_VERSION_COUNT {
            return Ok(false);
        }
        for (id, file) in changes {
            let files = document.read_file_versions(&[id], [Some(file)])?;
            if !contains_changes([&write.old, &write.new, &files[0]]) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Lists the last deltas of the latest runs, other than git's, by which only the source changed `group`.
    fn list_edits(&self, group: &FileGroup) -> Vec<(DeltaId, FileId)> {
        let index = &self.document.index;
        let is_by_git = |id: DeltaId| {
            (self.source_changes.iter())
                .any(|change| (change.delta..=change.last_delta).contains(&id))
        };
        let mut edits = self.document.list_group_changes(group, self.sides.source);
        edits.retain(|&(id, _)| !index.graph.includes(self.base_clock, id) && !is_by_git(id));
        edits.sort_by_cached_key(|&(id, _)| index.get_order_key(id));
        edits.split_off(edits.len().saturating_sub(MAX_COMPARED_VERSION_COUNT))
    }

    /// Returns the file of `write` in the commit that [`GitBases`] describes, if that is known.
    fn read_shared_commit(&mut self, write: &GitWrite) -> Result<Option<Option<FileVersion>>> {
        match self.read_git_base(write.delta, write) {
            None => self.infer_shared_commit(write),
            file => Ok(file),
        }
    }

    /// Returns the file of `write` that [`GitBases`] has for the git change `delta`, if it has one.
    fn read_git_base(&self, delta: DeltaId, write: &GitWrite) -> Option<Option<FileVersion>> {
        let files = self.git_bases.get(&delta)?;
        let versions = write.new.iter().chain(&write.old);
        for FileVersion { path, .. } in versions.clone() {
            let Some((mode, bytes)) = files.get(&**path)? else {
                continue;
            };
            let content = Content::from_git(bytes, versions.clone());
            return Some(Some(FileVersion {
                path: path.clone(),
                mode: *mode,
                content,
            }));
        }
        Some(None)
    }

    /// As [`Self::read_shared_commit`], from the thread alone. The change that a branch began with
    /// defines its start. The first import stands for a commit that `HEAD` did not move to.
    fn infer_shared_commit(&mut self, write: &GitWrite) -> Result<Option<Option<FileVersion>>> {
        let GitChange { delta, record, .. } = &self.source_changes[write.change_index];
        if write.defines_start {
            return Ok(Some(write.new.clone()));
        }
        let clock = self.document.get_clock(&[*delta])?;
        // The first scan of a worktree has the previous commit of its start.
        let follows_start = self.source_changes[..write.change_index]
            .iter()
            .any(|start| {
                start.is_start
                    && start.record.previous_commit != record.previous_commit
                    && self.document.index.graph.includes(clock, start.delta)
            });
        let markers = self.ancestry.iter().filter_map(|(_, marker)| *marker);
        for marker in markers.filter(|_| !follows_start) {
            let marker_clock = self.document.get_clock(&[marker])?;
            let files = self.document.index.diff_files(marker_clock, clock);
            if files.iter().all(|files| files.is_empty()) {
                return Ok(Some(write.new.clone()));
            }
        }
        let is_shared = |(_, commit): &(DeltaId, _)| {
            [Some(commit), record.previous_commit.as_ref()].contains(&Some(&record.commit))
        };
        let first_import = self.document.list_imports(&[*delta])?.into_iter().next();
        let Some((import, _)) = first_import.filter(is_shared) else {
            return Ok(None);
        };
        self.document.check_out(&[import])?;
        let mut versions = write.new.iter().chain(&write.old);
        let file = versions.find_map(|version| self.document.tree.paths.find_file(&version.path));
        Ok(self.document.read_file_versions(&[import], [file])?.pop())
    }
}

enum Step<'a> {
    Edit(FileId),
    Git(&'a GitWrite),
    /// A write to another branch, which the source has merged, and the file after that merge.
    MergedGit(&'a GitWrite, Option<FileVersion>),
}

impl<S: Source> Document<S> {
    /// Lists the last delta of each run in `clock` that changes or removes a file of `group`.
    pub(super) fn list_group_changes(
        &self,
        group: &FileGroup,
        clock: Clock,
    ) -> Vec<(DeltaId, FileId)> {
        let index = &self.index;
        let records = (group.files.iter()).filter_map(|&file| index.files.find_record(file));
        let changes = records.flat_map(|record| {
            let removals = record.removals.list_writes(&index.graph, clock).into_iter();
            let ids = (index.list_file_changes(record, clock)).chain(removals.map(|(id, ())| *id));
            ids.map(|id| (id, record.id))
        });
        changes.collect()
    }

    /// Lists, for each of `groups`, what `changes` did to it.
    pub(super) fn list_git_writes(
        &mut self,
        groups: &[FileGroup],
        changes: &[GitChange],
    ) -> Result<Vec<Vec<GitWrite>>> {
        let (mut indexes_by_file, mut indexes_by_path) =
            (FxHashMap::default(), FxHashMap::default());
        for (index, group) in groups.iter().enumerate() {
            indexes_by_file.extend(group.files.iter().map(|&file| (file, index)));
            indexes_by_path.insert(&group.path, index);
        }
        let mut writes = vec![Vec::new(); groups.len()];
        for (change_index, change) in changes.iter().enumerate() {
            let mut files = FxHashMap::<usize, [Option<FileId>; 2]>::default();
            for diff in &change.files {
                for (position, entry) in [&diff.old, &diff.new].into_iter().enumerate() {
                    if let Some(entry) = entry
                        && let Some(&index) =
                            (indexes_by_file.get(&entry.file)).or(indexes_by_path.get(&entry.path))
                    {
                        files.entry(index).or_default()[position] = Some(entry.file);
                    }
                }
            }
            let defines_start = !files.is_empty() && self.defines_start(change.delta)?;
            let old = self.read_file_versions(&[change.delta], files.values().map(|ids| ids[0]))?;
            let new =
                self.read_file_versions(&[change.last_delta], files.values().map(|ids| ids[1]))?;
            for (&index, (old, new)) in files.keys().zip(old.into_iter().zip(new)) {
                writes[index].extend((old != new).then_some(GitWrite {
                    change_index,
                    delta: change.delta,
                    defines_start,
                    old,
                    new,
                }));
            }
        }
        Ok(writes)
    }
}
