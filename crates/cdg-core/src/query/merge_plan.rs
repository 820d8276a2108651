//! What a merge writes after its marker, and the conflicts that it adds.

use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::merge_sides::MergeSides;
use super::path_merge::{FileWrites, GitBases};
use super::text_conflicts::{FileCheck, LineEvidence, OverlapQuery};
use crate::tree::FileState;
use crate::{Conflict, ConflictKind, Document, Error, Result, Source, Unit};

/// The conflicts and the duplicate changes between the two versions of a merge.
pub(crate) struct MergeCheck {
    /// The target and the source.
    pub versions: [Frontier; 2],
    /// The union of `versions`.
    pub clock: Clock,
    tree_conflicts: Vec<Conflict>,
    /// For the files that are merged by path, and for equal files at one path.
    pub writes: Vec<FileWrites>,
    /// Each with its path in the result.
    pub files: Vec<(FileCheck, Arc<str>)>,
}

impl<S: Source> Document<S> {
    /// Lists up to `limit` conflicts that merging `source` into `target` would add. Offsets refer to
    /// the union of the two versions, which still has both copies of equal changes.
    pub fn list_merge_conflicts(
        &mut self,
        target: &[DeltaId],
        source: &[DeltaId],
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        self.list_merge_conflicts_with_git(target, source, &GitBases::new(), limit, unit)
    }

    /// As [`Self::list_merge_conflicts`], for [`crate::Transaction::merge_branch_with_git`].
    pub fn list_merge_conflicts_with_git(
        &mut self,
        target: &[DeltaId],
        source: &[DeltaId],
        git_bases: &GitBases,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        // A base that git has moved can differ from a source that the target contains.
        if git_bases.is_empty() && self.contains_version(target, source)? {
            return Ok(Vec::new());
        }
        let check = self.check_merge(target, source, Some(git_bases))?;
        self.list_checked_conflicts(&check, false, limit, unit)
    }

    /// Apart from path collisions, only the files that both sides changed are examined. Without
    /// `git_bases`, no file is merged by path. It leaves the tree at the result of the merge.
    pub(crate) fn check_merge(
        &mut self,
        target: &[DeltaId],
        source: &[DeltaId],
        git_bases: Option<&GitBases>,
    ) -> Result<MergeCheck> {
        let sides = MergeSides {
            target: self.get_clock(target)?,
            source: self.get_clock(source)?,
        };
        let [target_files, source_files] = self.index.diff_files(sides.target, sides.source);
        let versions = [target, source].map(|version| version.iter().copied().collect());
        let merges = git_bases.map(|bases| self.list_path_merges([target, source], bases));
        let merges = merges.transpose()?.unwrap_or_default();
        let (mut writes, mut files) = self.plan_path_merges(&merges, &versions, sides)?;
        let mut written_files = FxHashSet::from_iter(writes.iter().map(|writes| writes.file));
        let common_files =
            (target_files.intersection(&source_files)).map(|&file| self.index.files[file].id);
        let common_files =
            Vec::from_iter(common_files.filter(|file| !written_files.contains(file)));
        for overriding in self.override_repeated_modes(&common_files, &versions, sides)? {
            written_files.insert(overriding.file);
            writes.push(overriding);
        }
        self.keep_crossed_removals(&versions, sides, &mut writes)?;
        let doubts =
            self.find_line_doubts(common_files.iter().copied(), [target, source], sides)?;
        let version = [target, source].concat();
        let clock = self.check_out(&version)?;
        let mut contested_paths = None;
        if !writes.is_empty() || self.tree.paths.list_contested_paths().next().is_some() {
            let paths = contested_paths.insert(self.list_previously_contested_paths(&versions)?);
            writes.extend(self.remove_duplicate_files(
                &versions,
                sides,
                git_bases.is_some(),
                paths,
                &written_files,
            )?);
        }
        self.protect_kept_files(&mut writes);
        self.carry_conflicts(&mut writes, sides, clock);
        self.check_tree_postconditions(&mut writes, &common_files, (&versions, sides), clock)?;
        for FileCheck { state, .. } in &mut files {
            state.entry.path = self.find_assigned_path(state);
        }
        for FileWrites { file, state, .. } in &writes {
            self.tree.override_state(*file, state.clone());
        }
        let states = self.tree.select_states(common_files.into_iter());
        let finder = self.create_finder(clock, Some(sides));
        let mut tree_conflicts = finder.list_tree_conflicts(&self.tree, &states, None);
        // A side may contain all path writes of a new collision, if it has removed one of the files.
        if let Some(mut known_paths) = contested_paths {
            let collisions = (tree_conflicts.iter())
                .filter(|conflict| conflict.kind == ConflictKind::PathCollision);
            known_paths.extend(collisions.map(|conflict| conflict.path.clone()));
            let collisions =
                (self.create_finder(clock, None)).list_tree_conflicts(&self.tree, &[], None);
            tree_conflicts.extend(
                (collisions.into_iter()).filter(|conflict| !known_paths.contains(&conflict.path)),
            );
        }
        for writes in &writes {
            tree_conflicts.extend(finder.list_remaining_conflicts(&self.tree, writes));
        }
        tree_conflicts.sort_by_key(|conflict| (conflict.path.clone(), conflict.kind));
        for mut check in self.check_text_files(states, &doubts, &versions, sides, clock)? {
            self.plan_text_edits([None; 2], &mut check, sides, clock)?;
            files.push(check);
        }
        self.check_concurrent_moves(&mut files, sides, clock)?;
        let mut files = Vec::from_iter(files.into_iter().map(|file| {
            let path = self.find_assigned_path(&file.state);
            (file, path)
        }));
        files.sort_by_key(|(_, path)| path.clone());
        Ok(MergeCheck {
            versions,
            clock,
            tree_conflicts,
            writes,
            files,
        })
    }

    /// Returns the doubtful lines of each of `files` that git or a merge has edited in only one of `sides`.
    fn find_line_doubts(
        &mut self,
        files: impl Iterator<Item = FileId>,
        versions: [&[DeltaId]; 2],
        sides: MergeSides,
    ) -> Result<FxHashMap<FileId, LineEvidence>> {
        let (mut rewritten_files, mut doubts) = (
            self.index.list_unshared_git_files(sides),
            FxHashMap::default(),
        );
        rewritten_files.extend(self.list_merge_edited_files(versions, sides)?);
        let files = Vec::from_iter(files.filter(|file| rewritten_files.contains(file)));
        if !files.is_empty() {
            let base = self.intersect_versions(versions[0], versions[1])?;
            for file in files {
                doubts.insert(
                    file,
                    self.find_doubts(&[file], [Some(file); 2], &base, versions)?
                        .lines,
                );
            }
        }
        Ok(doubts)
    }

    pub(crate) fn find_assigned_path(&self, state: &FileState) -> Arc<str> {
        let assigned = self.tree.find_state(state.entry.file);
        assigned.as_ref().unwrap_or(state).entry.path.clone()
    }

    /// Lists up to `limit` conflicts of `check`. With `is_applied`, offsets omit its duplicates.
    pub(crate) fn list_checked_conflicts(
        &mut self,
        check: &MergeCheck,
        is_applied: bool,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        let (mut conflicts, limit) = (check.tree_conflicts.clone(), limit.unwrap_or(usize::MAX));
        for (file, path) in check
            .files
            .iter()
            .filter(|(file, _)| !file.regions.is_empty())
        {
            if conflicts.len() >= limit {
                break;
            }
            let (mut overlaps, mut state) = (file.overlaps.clone(), file.state.clone());
            let mut offsets = self.build_result_offset_map(&file.state, check.clock, unit)?;
            if is_applied {
                for (overlap, region) in overlaps.iter_mut().zip(&file.regions) {
                    overlap.range = region.clone();
                }
                for (range, text) in file.list_splices() {
                    offsets.apply_splice(range, text);
                }
                state.entry.path = path.clone();
            }
            let finder = self.create_finder(check.clock, None);
            conflicts.extend(
                overlaps
                    .iter()
                    .map(|overlap| finder.convert_overlap(&state, overlap, &offsets)),
            );
        }
        conflicts.truncate(limit);
        Ok(conflicts)
    }

    /// Drops the files of `check` whose text and conflicts would be the same without a record.
    pub(crate) fn retain_effective_checks(&mut self, check: &mut MergeCheck) -> Result<()> {
        let is_clean = |file: &FileCheck| file.duplicates.is_empty() && file.regions.is_empty();
        let states = Vec::from_iter(
            check
                .files
                .iter()
                .filter(|(file, _)| is_clean(file))
                .map(|(file, _)| file.state.clone()),
        );
        let mut overlaps = match self.find_overlaps(&states, check.clock, OverlapQuery::Existence) {
            // A record that changes nothing is harmless, and better than waiting for a transcript.
            Err(Error::MissingTranscript(_)) => return Ok(()),
            overlaps => overlaps?.into_iter(),
        };
        check.files.retain(|(file, _)| {
            !is_clean(file) || overlaps.next().is_some_and(|entry| entry.has_overlap())
        });
        Ok(())
    }
}
