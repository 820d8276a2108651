//! Merges by path and content the files whose IDs are misleading.
//!
//! What git writes is recorded as new deletions and insertions, and a merge replaces one of two equal
//! files by the other. The union of the deltas then deletes what nobody deleted, or keeps what someone
//! did. Such files get a three-way merge, and the writes that turn the union into its result.

mod bases;
mod doubts;
mod file_version;
mod git_changes;
mod groups;
mod restorations;
mod squashed_bases;
mod start_records;
mod target_writes;
mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_graph::{Clock, DeltaId};
use rustc_hash::FxHashSet;

use self::bases::{BaseFinder, GitWrite};
use self::doubts::Doubts;
use self::file_version::FileVersion;
pub use self::git_changes::{GitBases, GitChange};
use self::groups::FileGroup;
use self::restorations::{list_restorations, redirect_edits};
pub(crate) use self::writes::FileWrites;
use super::merge_sides::{MergeSides, intersect_clocks};
use crate::index::{FileRecord, Index, Register};
use crate::{Document, Result, Source};

type SideWrites = (Vec<GitWrite>, Vec<GitWrite>);

pub(super) struct PathMerge {
    group: FileGroup,
    base: Option<FileVersion>,
    /// The target and the source.
    sides: [Option<FileVersion>; 2],
    /// The side in which git has restored the file, if the other side's file stays at another path.
    restoring_side: Option<usize>,
    has_git_writes: bool,
    doubts: Doubts,
}

/// Returns whether a write of `register` that only one of `sides` has repeats its value in their common
/// ancestors. It is no change, but the union would let it compete with a write or a removal of the other.
fn repeats_shared_value<T: PartialEq>(
    index: &Index,
    register: &Register<T>,
    sides: MergeSides,
    shared_clock: Clock,
) -> bool {
    let graph = &index.graph;
    let shared_writes = register.list_writes(graph, shared_clock);
    let writes = [sides.target, sides.source].map(|clock| register.list_writes(graph, clock));
    (writes.iter().flatten()).any(|(id, value)| {
        !graph.includes(shared_clock, *id)
            && shared_writes.iter().any(|(_, shared)| shared == value)
    })
}

/// Returns whether `sides` have written different modes, between which the union would choose by ID.
fn has_competing_modes(index: &Index, file: &FileRecord, sides: MergeSides) -> bool {
    let [target, source] =
        [sides.target, sides.source].map(|clock| file.mode.list_writes(&index.graph, clock));
    target.iter().any(|(id, mode)| {
        (source.iter())
            .any(|other| *mode != other.1 && sides.joins_deltas(&index.graph, &[*id, other.0]))
    })
}

/// Sets `is_copy` for each new file of the source at a path from which a rename in the source, other than
/// git's, moves the target's file. Each of `groups` has the git writes of the target and the source.
fn mark_restored_files(index: &Index, sides: MergeSides, groups: &mut [(FileGroup, SideWrites)]) {
    let renamed_groups = groups.iter().filter(|(group, (_, source_writes))| {
        let path = group.get_path(1);
        group.has_both_sides()
            && group.get_path(0) != path
            && source_writes.iter().find_map(GitWrite::get_new_path) != path
    });
    let mut old_paths = FxHashSet::default();
    for (group, _) in renamed_groups {
        old_paths.extend(group.get_path(0).cloned());
        let record = group
            .get_file(1)
            .and_then(|file| index.files.find_record(file));
        let renames = record
            .into_iter()
            .flat_map(|record| record.path.list_past_writes(&index.graph, sides.source));
        let intermediate_renames = renames.filter(|(id, path)| {
            !index.graph.includes(sides.target, *id) && group.get_path(1) != Some(path)
        });
        old_paths.extend(intermediate_renames.map(|(_, path)| path.clone()));
    }
    // A file that the source itself has created is grouped at its old path.
    let new_groups = groups.iter().filter(|(group, (_, source_writes))| {
        matches!(group.states, [None, Some(_), None])
            && group.get_path(1) != Some(&group.path)
            && source_writes
                .iter()
                .find_map(GitWrite::get_new_path)
                .is_none()
    });
    old_paths.extend(new_groups.map(|(group, _)| group.path.clone()));
    for (group, _) in groups {
        group.is_copy |=
            matches!(group.states, [None, Some(_), None]) && old_paths.contains(&group.path);
    }
}

impl<S: Source> Document<S> {
    pub(super) fn list_path_merges(
        &mut self,
        [target, source]: [&[DeltaId]; 2],
        git_bases: &GitBases,
    ) -> Result<Vec<PathMerge>> {
        let sides = MergeSides {
            target: self.get_clock(target)?,
            source: self.get_clock(source)?,
        };
        let shared_clock = intersect_clocks(&mut self.index.graph, &[sides.target, sides.source])?;
        let squashed_record = self.find_squashed_record(git_bases);
        let squashed_files =
            squashed_record.map(|record| self.list_squashed_files(record, git_bases));
        let squashed_files = squashed_files.transpose()?;
        let merge_edited_files = self.list_merge_edited_files([target, source], sides)?;
        let index = &self.index;
        let git_records = index.git_records.iter().map(|(id, _)| *id);
        let has_new_git_change = git_records
            .filter(|&id| index.get_cause(id) != id)
            .any(|id| {
                index.graph.includes(sides.target, id) != index.graph.includes(sides.source, id)
            });
        let [target_files, source_files] = index.diff_files(sides.target, sides.source);
        let common_records = target_files
            .intersection(&source_files)
            .map(|&file| &index.files[file]);
        let rewritten_records = common_records.filter(|record| {
            has_competing_modes(index, record, sides)
                || repeats_shared_value(index, &record.path, sides, shared_clock)
                || repeats_shared_value(index, &record.mode, sides, shared_clock)
                || repeats_shared_value(index, &record.blob, sides, shared_clock)
        });
        let mut rewritten_files = FxHashSet::from_iter(rewritten_records.map(|record| record.id));
        rewritten_files.extend(merge_edited_files);
        // The base of these files is not their state in the common ancestors.
        let mut rebased_files = FxHashSet::from_iter(squashed_files.into_iter().flatten());
        let changed_files = [&target_files, &source_files]
            .map(|numbers| FxHashSet::from_iter(numbers.iter().map(|&file| index.files[file].id)));
        let has_dropped_commit =
            (git_bases.keys()).any(|&id| index.graph.includes(sides.target, id));
        let numbers =
            (source_files.iter()).chain(target_files.iter().filter(|_| has_dropped_commit));
        let records = numbers.map(|&file| &index.files[file]);
        let records = records.filter(|record| {
            has_new_git_change
                || !record.removals.is_empty()
                || rewritten_files.contains(&record.id)
                || rebased_files.contains(&record.id)
        });
        let files = FxHashSet::from_iter(records.map(|record| record.id));
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let common_version = self.intersect_versions(target, source)?;
        let mut base = common_version.clone();
        let target_changes = self.list_unmerged_git_changes(target, source)?;
        let source_changes = self.list_unmerged_git_changes(source, target)?;
        for start in (source_changes.iter())
            .filter(|change| change.is_start && git_bases.contains_key(&change.delta))
        {
            if self.contains_version(&[start.delta], &base)? {
                // Git has brought these changes to the target, with other IDs.
                let diffs = self.list_changed_files(&base, &[start.delta])?.into_iter();
                rebased_files.extend(diffs.filter_map(|diff| Some(diff.new.or(diff.old)?.file)));
                base = start.delta.into();
            }
        }
        let versions = [target, source, &base];
        let git_paths = self.list_git_paths(target_changes.iter().chain(&source_changes));
        let groups = self.group_files(files, versions, &git_paths)?;
        let writes = (self.list_git_writes(&groups, &target_changes)?.into_iter())
            .zip(self.list_git_writes(&groups, &source_changes)?);
        let mut groups = Vec::from_iter(groups.into_iter().zip(writes));
        mark_restored_files(&self.index, sides, &mut groups);
        let restorations = list_restorations(&groups);
        let restored_files = FxHashSet::from_iter(
            (restorations.iter()).flat_map(|(&renamed, &(restored, _))| [renamed, restored]),
        );
        let mut unneeded_files = FxHashSet::default();
        let (clock, index) = (self.get_clock(&[target, source].concat())?, &self.index);
        // A user of one side has removed a file that stood for the one which only the other side shows.
        let has_replaced_removal = |group: &FileGroup| {
            let (file, side_clock) = match [0, 1].map(|side| group.get_file(side)) {
                [Some(file), None] => (file, sides.target),
                [None, Some(file)] => (file, sides.source),
                _ => return false,
            };
            index.list_related_files(file, clock).len() > 1
                && index.has_related_removal(file, [clock, side_clock])
        };
        // Otherwise the union is the one side that has changed the group. Only git's writes can then need a merge.
        let has_concurrent_changes = |index: &Index, group: &FileGroup| {
            let files =
                (group.files.iter()).flat_map(|&file| index.list_related_files(file, clock));
            let files = Vec::from_iter(files);
            (changed_files.iter()).all(|changed| files.iter().any(|file| changed.contains(file)))
        };
        groups.retain(|(group, (target_writes, source_writes))| {
            let has_file =
                |files: &FxHashSet<_>| group.files.iter().any(|file| files.contains(file));
            !(target_writes.is_empty() && source_writes.is_empty())
                || has_file(&rebased_files)
                || ((group.is_copy
                    || group.is_replaced
                    || has_replaced_removal(group)
                    || has_file(&rewritten_files))
                    && has_concurrent_changes(index, group))
                || (restorations.contains_key(&group.files[0])
                    && unneeded_files.insert(group.files[0]))
        });
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let [targets, sources, bases] = [0, 1, 2].map(|index| {
            let files = groups.iter().map(|(group, _)| group.get_file(index));
            self.read_file_versions(versions[index], files)
        });
        let contents = targets?.into_iter().zip(sources?).zip(bases?);
        let mut finder = BaseFinder {
            ancestry: self.list_branch_ancestry(source, target)?,
            base_clock: self.get_clock(&base)?,
            document: self,
            source,
            sides,
            target,
            target_changes: &target_changes,
            source_changes: &source_changes,
            git_bases,
        };
        let merges = groups
            .into_iter()
            .zip(contents)
            .map(|((group, writes), (sides, base))| {
                let side_writes = [&writes.0[..], &writes.1];
                let squashed_base = squashed_record.and_then(|record| {
                    finder.read_squashed_base(
                        record,
                        &group,
                        &base,
                        [&sides.0, &sides.1],
                        side_writes,
                    )
                });
                let common_file = base.clone();
                let base = match squashed_base {
                    None => finder.find_base(&group, base, &sides.0, side_writes)?,
                    base => base,
                };
                let (document, files) = (
                    &mut *finder.document,
                    [0, 1].map(|side| group.get_file(side)),
                );
                if base == common_file
                    && !has_concurrent_changes(&document.index, &group)
                    && !(writes.0.iter().chain(&writes.1)).any(|write| write.defines_start)
                    && !(group.files.iter())
                        .any(|file| rebased_files.contains(file) || restored_files.contains(file))
                {
                    return Ok(None);
                }
                let mut doubts =
                    document.find_doubts(&group.files, files, &common_version, [target, source])?;
                if let [Some(common_text), Some(base_text)] =
                    [&common_file, &base].map(|file| file.as_ref()?.content.as_text())
                    && writes.1.iter().any(|write| write.defines_start)
                {
                    doubts.add_base_doubts([common_text, base_text]);
                }
                if files[0] == files[1]
                    && let [Some(common), Some(target), Some(source)] =
                        [&common_file, &sides.0, &sides.1]
                            .map(|file| file.as_ref()?.content.as_text())
                {
                    doubts.remove_discarded_lines([common, target, source], &writes.0);
                }
                // Without a base, nothing can leave out what git has changed to start the source's branch.
                doubts.is_file_doubtful |= base.is_none()
                    && writes.1.iter().any(
                        |GitWrite {
                             old,
                             new,
                             defines_start,
                             ..
                         }| {
                            *defines_start
                                && old.is_some()
                                && new.is_some()
                                && file_version::contains_changes([old, new, &sides.1])
                        },
                    );
                Ok(Some(PathMerge {
                    has_git_writes: !(writes.0.is_empty() && writes.1.is_empty()),
                    doubts,
                    group,
                    base,
                    sides: sides.into(),
                    restoring_side: None,
                }))
            });
        let mut merges = merges
            .filter_map(Result::transpose)
            .collect::<Result<Vec<_>>>()?;
        for file in redirect_edits(&mut merges, &restorations) {
            unneeded_files.remove(&file);
        }
        merges.retain(|merge| !unneeded_files.contains(&merge.group.files[0]));
        Ok(merges)
    }

    /// Lists the paths of the files that merging `source` into `target` may change.
    pub fn list_merge_paths(
        &mut self,
        target: &[DeltaId],
        source: &[DeltaId],
        git_bases: &GitBases,
    ) -> Result<BTreeSet<Arc<str>>> {
        let (mut paths, mut files) = (BTreeSet::new(), FxHashSet::default());
        for merge in self.list_path_merges([target, source], git_bases)? {
            let [target, source] = &merge.sides;
            if !file_version::contains_changes([&merge.base, source, target]) {
                let side = if merge.select_side(|version| &version.path) == Some(0) {
                    target
                } else {
                    source
                };
                paths.extend(
                    (side.as_ref().or(target.as_ref())).map(|version| version.path.clone()),
                );
            }
            files.extend(merge.group.files);
        }
        let diffs = self.list_changed_files(target, &[target, source].concat())?;
        let entries = diffs.into_iter().filter_map(|diff| diff.new.or(diff.old));
        paths.extend(
            entries
                .filter(|entry| !files.contains(&entry.file))
                .map(|entry| entry.path),
        );
        Ok(paths)
    }
}
