//! The postconditions of a merge for the file tree. They depend on no base, and on none of the rules that have
//! planned the result. A result that they cannot prove is an `edit_remove` conflict.
//!
//! - A path or a mode is that of a user's latest write to the file, or to one that merges have replaced by it.
//! - A value that only a conflict supplies is still in conflict. So is one on which the sides disagree after a
//!   conflict of their common ancestors, unless a user has written it since.
//! - A merge ends no `rename` conflict that a side has shown.
//! - A file that a user has removed stays only instead of one that its side has got since, or from git.
//! - Of two files that concurrent merges have kept instead of one, both stay only with a conflict.
//! - A file is removed only if no user has created it again after all its removals.

use cdg_delta::{FileId, Operation};
use cdg_graph::{Clock, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::MIN_USER_ACTOR;
use super::merge_sides::{MergeSides, intersect_clocks};
use super::path_merge::FileWrites;
use crate::index::{FileRecord, Register};
use crate::tree::FileState;
use crate::{ConflictKind, Document, Result, Source};

/// A file of a merge's result, and those that merges have replaced by it or it by.
struct RelatedFiles<'a, S> {
    document: &'a Document<S>,
    records: Vec<&'a FileRecord>,
    sides: MergeSides,
    /// The intersection of `sides`.
    base: Clock,
    /// The union of `sides`, at which the document's tree is.
    clock: Clock,
}

fn is_file_conflict(kind: ConflictKind) -> bool {
    matches!(kind, ConflictKind::Rename | ConflictKind::EditRemove)
}

impl<S: Source> RelatedFiles<'_, S> {
    /// Returns the first of the files that `side` shows, and whether it lists a conflict of its path or its mode.
    fn find_side_file(&self, side: Clock) -> Option<(&FileRecord, bool)> {
        let Document { index, tree, .. } = self.document;
        let record = (self.records.iter()).find(|record| index.is_file_shown(record.id, side))?;
        let state = tree.compute_state(record.id, index)?;
        let mut conflicts = (self.document.create_finder(side, None)).list_file_conflicts(&state);
        Some((
            record,
            conflicts.any(|conflict| is_file_conflict(conflict.kind)),
        ))
    }

    fn is_value_proved<T: PartialEq>(
        &self,
        value: &T,
        get_register: impl Fn(&FileRecord) -> &Register<T>,
    ) -> bool {
        let (index, graph) = (&self.document.index, &self.document.index.graph);
        let writes = self.records.iter().flat_map(|record| {
            let writes = get_register(record).list_past_writes(graph, self.clock);
            writes.map(move |(id, written)| (*id, written, record))
        });
        let mut writes = Vec::from_iter(writes);
        if writes.iter().all(|(_, written, _)| *written == value) {
            return true;
        }
        // For each side that has `value`, whether it lists a conflict.
        let [target, source] = self.sides.get_clocks(0).map(|side| {
            let (record, has_conflict) = self.find_side_file(side)?;
            let winner = get_register(record).get_winner(graph, side);
            (winner.is_none_or(|(_, shown)| shown == value)).then_some(has_conflict)
        });
        match [target, source] {
            [Some(false), Some(false)] => return true,
            [Some(true), None | Some(true)] | [None, Some(true)] => return false,
            _ => {}
        }
        // Only the repository knows which of git's writes are work of their branch.
        if writes.iter().any(|(id, ..)| index.is_git_write(*id)) {
            return true;
        }
        if self.find_side_file(self.base).is_some_and(|found| found.1) {
            writes.retain(|(id, ..)| id.actor >= MIN_USER_ACTOR && !graph.includes(self.base, *id));
            if writes.is_empty() {
                return false;
            }
        }
        // A resolution directly follows its repetition of the mode.
        writes.retain(|(id, _, record)| {
            id.actor >= MIN_USER_ACTOR
                || (record.resolutions.list_past_writes(graph, self.clock)).any(|&(other, ())| {
                    graph.is_ancestor(*id, other)
                        && graph.get_depth(other) == graph.get_depth(*id).map(|depth| depth + 1)
                })
        });
        let latest_ids = graph.reduce_frontier(&Vec::from_iter(writes.iter().map(|write| write.0)));
        writes.retain(|(id, ..)| latest_ids.contains(id));
        // A resolution has not seen a concurrent write by a user, and so does not overrule it.
        let has_user_write = writes.iter().any(|(id, ..)| id.actor >= MIN_USER_ACTOR);
        writes.is_empty()
            || (writes.iter()).any(|(id, written, _)| {
                *written == value && (id.actor >= MIN_USER_ACTOR || !has_user_write)
            })
    }

    /// Returns whether a user of one side has removed `file`, and that side shows none of the files that it has got since,
    /// or that git has restored.
    fn overrules_removal(&self, file: FileId) -> bool {
        let index = &self.document.index;
        let Some(record) = index.files.find_record(file) else {
            return false;
        };
        [0, 1].into_iter().any(|side| {
            let clocks = self.sides.get_clocks(side);
            let removals = index.list_user_removals(record, clocks);
            let is_new = |other: &FileRecord| {
                matches!(other.id, FileId::Created(creation) if index.is_file_shown(other.id, clocks[0])
                    && (index.is_git_write(creation)
                        || removals.iter().any(|&(id, _)| !index.graph.is_ancestor(creation, id))))
            };
            !removals.is_empty() && !self.records.iter().any(|other| is_new(other))
        })
    }

    /// Returns whether the first file competes with another, and none of them is among `removed_files`.
    fn has_competitor(&self, removed_files: &FxHashSet<FileId>) -> bool {
        let finder = self.document.create_finder(self.clock, None);
        (self.records.first())
            .is_some_and(|record| finder.find_competing_replacements(record).is_some())
            && (self.records.iter()).all(|record| !removed_files.contains(&record.id))
    }

    /// Returns whether the union lists a `rename` conflict of `state`, which a side lists too.
    fn has_open_rename(&self, state: &FileState) -> bool {
        let has_conflict =
            |clock| (self.document).has_file_conflict(ConflictKind::Rename, state, clock);
        has_conflict(self.clock) && self.sides.get_clocks(0).into_iter().any(has_conflict)
    }

    /// Returns whether a user has created one of the files after each removal that no merge has written.
    fn is_recreated(&self) -> bool {
        let index = &self.document.index;
        let removals = (self.records.iter())
            .flat_map(|record| record.removals.list_past_writes(&index.graph, self.clock));
        let removals = removals.filter(|(id, ())| id.actor >= MIN_USER_ACTOR);
        let removals = Vec::from_iter(removals.map(|(id, ())| *id));
        !removals.is_empty()
            && self.records.iter().any(|record| {
                matches!(record.id, FileId::Created(creation) if !index.is_git_write(creation)
                    && removals.iter().all(|&id| index.graph.is_ancestor(id, creation)))
            })
    }
}

impl<S: Source> Document<S> {
    /// Returns whether the file of `state` lists a conflict of its path or its mode after `writes`.
    fn has_remaining_conflict(
        &self,
        state: &FileState,
        writes: Option<&FileWrites>,
        clock: Clock,
    ) -> bool {
        let operations = writes.map_or(&[][..], |writes| &writes.operations);
        let conflicts = (self.create_finder(clock, None)).list_conflicts_after(state, operations);
        (conflicts.iter()).any(|conflict| is_file_conflict(conflict.kind))
    }

    /// Adds to `writes` a conflict for each file of theirs, or of `common_files`, whose result is not proved.
    /// `sides` are the clocks of `versions`. The tree must be at their union, `clock`.
    pub(super) fn check_tree_postconditions(
        &mut self,
        writes: &mut Vec<FileWrites>,
        common_files: &[FileId],
        (versions, sides): (&[Frontier; 2], MergeSides),
        clock: Clock,
    ) -> Result<()> {
        let base = intersect_clocks(&mut self.index.graph, &sides.get_clocks(0))?;
        let indexes = FxHashMap::from_iter(
            (writes.iter().zip(0..)).map(|(writes, index)| (writes.file, index)),
        );
        let mut replaced_files = FxHashMap::<_, Vec<_>>::default();
        for writes in writes.iter() {
            if let Some(kept) = writes.replacement {
                replaced_files.entry(kept).or_default().push(writes.file);
            }
        }
        let mut files = Vec::from_iter(indexes.keys().chain(common_files).copied());
        files.sort_unstable();
        files.dedup();
        let kept_files = FxHashSet::from_iter(
            (writes.iter().filter(|writes| writes.state.is_some())).map(|writes| writes.file),
        );
        let removals = (writes.iter()).filter(|writes| writes.state.is_none());
        let removed_files = removals.filter_map(|writes| self.tree.find_claim(writes.file));
        let removed_files = FxHashSet::from_iter(removed_files.map(|state| state.entry.file));
        for file in files {
            let index: Option<usize> = indexes.get(&file).copied();
            let planned = index.map(|index| &writes[index]);
            let others = replaced_files.get(&file).map_or(&[][..], Vec::as_slice);
            let related = (std::iter::once(&file).chain(others))
                .flat_map(|&file| self.index.list_related_files(file, clock));
            let related = RelatedFiles {
                document: self,
                records: Vec::from_iter(related.filter_map(|id| self.index.files.find_record(id))),
                sides,
                base,
                clock,
            };
            let Some(union_state) = self.tree.compute_state(file, &self.index) else {
                continue;
            };
            let state = match planned {
                Some(planned) => planned.state.as_ref(),
                None => self.tree.find_claim(file),
            };
            let is_proved = match state {
                Some(FileState { entry, .. }) => {
                    (related.is_value_proved(&entry.path, |record| &record.path)
                        && related.is_value_proved(&entry.mode, |record| &record.mode)
                        && !related.has_open_rename(&union_state)
                        && !related.overrules_removal(file)
                        && !related.has_competitor(&removed_files))
                        || self.has_remaining_conflict(&union_state, planned, clock)
                }
                None => {
                    planned.is_none_or(|planned| {
                        planned.replacement.is_some() || planned.operations.is_empty()
                    }) || (related.records.iter()).any(|record| kept_files.contains(&record.id))
                        || !related.is_recreated()
                }
            };
            if is_proved {
                continue;
            }
            let is_removed = state.is_none();
            let index = index.unwrap_or_else(|| {
                writes.push(FileWrites {
                    file,
                    state: None,
                    operations: Vec::new(),
                    replacement: None,
                });
                writes.len() - 1
            });
            let writes = &mut writes[index];
            writes.state.get_or_insert(union_state);
            if is_removed {
                (writes.operations).retain(|other| !matches!(other, Operation::RemoveFile { .. }));
            }
            let tips = versions.iter().flat_map(|version| version.iter().copied());
            writes.add_conflict(ConflictKind::EditRemove, Frontier::from_iter(tips));
        }
        Ok(())
    }
}
