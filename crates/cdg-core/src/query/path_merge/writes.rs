//! The writes that turn the union of two versions into the result of a [`PathMerge`].

use cdg_delta::{ConflictRecord, FileId, Operation};
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::FxHashSet;

use super::PathMerge;
use super::doubts::select_open_conflicts;
use super::file_version::{FileVersion, compare_texts, select_side};
use crate::index::{FileRecord, Register};
use crate::query::MIN_USER_ACTOR;
use crate::query::lines::Lines;
use crate::query::merge_sides::MergeSides;
use crate::query::text_conflicts::three_way::split_lines;
use crate::query::text_conflicts::{FileCheck, LineBounds, list_repairs};
use crate::tree::FileState;
use crate::{Conflict, ConflictKind, Document, Result, Source};

/// What a merge writes to one file, apart from splices.
pub(crate) struct FileWrites {
    pub file: FileId,
    /// The result, with its claimed path.
    pub state: Option<FileState>,
    pub operations: Vec<Operation>,
    /// The file that continues this one, if `operations` remove it.
    pub replacement: Option<FileId>,
}

impl FileWrites {
    /// Repeats the file's mode unless it is changed anyway. It then outlasts each concurrent removal.
    pub fn ensure_change(&mut self) {
        if let Some(state) = &self.state
            && (self.operations.iter())
                .all(|operation| matches!(operation, Operation::MarkConflict { .. }))
        {
            let (file, mode) = (self.file, state.entry.mode);
            self.operations.insert(0, Operation::SetMode { file, mode });
        }
    }

    pub fn add_conflict(&mut self, kind: ConflictKind, deltas: Frontier) {
        let mut sides = [deltas, Frontier::default()];
        sides.rotate_left(usize::from(kind == ConflictKind::Binary));
        let record = ConflictRecord {
            sides,
            regions: Box::default(),
        }
        .into();
        self.operations.push(Operation::MarkConflict {
            file: self.file,
            record,
        });
    }
}

impl PathMerge {
    /// Returns the side whose value of one field the result has, or `None` for a conflict or a removal.
    pub(super) fn select_side<'a, T: PartialEq>(
        &'a self,
        get_field: impl Fn(&'a FileVersion) -> T,
    ) -> Option<usize> {
        let [target, source] = self
            .sides
            .each_ref()
            .map(|side| side.as_ref().map(&get_field));
        select_side(self.base.as_ref().map(&get_field), [target?, source?])
    }

    /// An absent or binary file has no text.
    fn get_text(&self, side: usize) -> &str {
        let text = self.sides[side]
            .as_ref()
            .and_then(|version| version.content.as_text());
        text.unwrap_or_default()
    }

    /// Returns the side and the index of each line of the three-way merge, unless it conflicts.
    pub(super) fn merge_lines(&self) -> Option<Vec<(usize, usize)>> {
        let [target, source] = &self.sides;
        let versions = [self.base.as_ref()?, target.as_ref()?, source.as_ref()?];
        let (chunks, [base, sides @ ..]) = compare_texts(versions.map(|version| &version.content))?;
        let mut lines = Vec::new();
        for chunk in &chunks {
            let side = chunk.select_side()?;
            lines.extend(chunk.sides[side].clone().map(|line| (side, line)));
        }
        // Different files cannot show whether a merge has doubled a line of which each side deleted a copy.
        let [first, second] = sides
            .each_ref()
            .map(|lines| FxHashSet::from_iter(lines.iter().copied()));
        let bounds = LineBounds::new([&base, &sides[0], &sides[1]], &chunks, &self.doubts.lines)
            .require_lines(&first & &second);
        (bounds.permits_result(lines.iter().map(|&(side, line)| sides[side][line])))
            .then_some(lines)
    }

    /// Returns whether `side` has a line of the base that the other side lacks.
    fn deletes_line(&self, side: usize) -> bool {
        let base = self.base.as_ref().and_then(|base| base.content.as_text());
        let [base, other] = [base.unwrap_or_default(), self.get_text(1 - side)]
            .map(|text| FxHashSet::from_iter(text.lines()));
        (self.get_text(side).lines()).any(|line| base.contains(line) && !other.contains(line))
    }

    fn has_three_texts(&self) -> bool {
        let mut versions = self.sides.iter().chain([&self.base]);
        versions.all(|version| {
            version
                .as_ref()
                .is_some_and(|version| version.content.as_text().is_some())
        })
    }

    /// Returns whether the sides differ in something that the base cannot decide.
    fn is_undecided(&self) -> bool {
        let [target, source] = [0, 1].map(|side| split_lines(self.get_text(side)));
        let base = self.base.as_ref().and_then(|base| base.content.as_text());
        ((self.doubts.is_file_doubtful || self.doubts.is_existence_doubtful)
            && self.sides[0] != self.sides[1])
            || LineBounds::new(
                [&split_lines(base.unwrap_or_default()), &target, &source],
                &[],
                &self.doubts.lines,
            )
            .has_undecided_line()
    }
}

struct WritePlanner<'a, S> {
    document: &'a mut Document<S>,
    versions: &'a [Frontier; 2],
    sides: MergeSides,
    /// The union of `sides`, at which the document's tree is.
    clock: Clock,
    /// Whether the target's file stays instead of the lower ID, if both are equally suitable.
    prefers_target: bool,
    writes: Vec<FileWrites>,
}

impl<S: Source> WritePlanner<'_, S> {
    /// Adds the writes of `merge`, and returns those to its text.
    fn add_merge(&mut self, merge: &PathMerge) -> Result<Vec<FileCheck>> {
        let (target, source) = match [0, 1].map(|side| merge.group.get_file(side)) {
            [Some(target), Some(source)] => (target, source),
            [Some(file), None] => return self.add_single_file(merge, file, 0).map(Vec::from_iter),
            [None, Some(file)] => return self.add_single_file(merge, file, 1).map(Vec::from_iter),
            [None, None] => return Ok(Vec::new()),
        };
        let content_side = merge.select_side(|version| &version.content);
        let lines = merge.merge_lines();
        // Without a reliable base, a file keeps the path and the mode of the union.
        let keeps_registers = target == source && merge.doubts.is_file_doubtful;
        let mode_side =
            self.select_register_side(merge, |version| &version.mode, |file| &file.mode);
        if let Some(side) = merge.restoring_side {
            let file = [target, source][side];
            let writes = self.keep_file(merge, file, [Some(side), mode_side, content_side]);
            self.writes.push(writes);
            return Ok(Vec::from_iter(match lines {
                Some(lines) => Some(self.replace_text(merge, file, &lines)?),
                None => self.copy_text(merge, file, content_side.unwrap_or(side))?,
            }));
        }
        if target != source
            && ((lines.is_none() && (content_side.is_none() || merge.has_three_texts()))
                || merge.is_undecided()
                || [(target, 0), (source, 1)]
                    .into_iter()
                    .any(|(file, side)| self.is_kept_deliberately(file, side))
                || merge.doubts.has_conflict == [true; 2])
        {
            return self.keep_both_files(merge, [target, source]);
        }
        // Keeping the only changed file spares a copy, which a concurrent edit of the original would double.
        let is_unchanged =
            |side: usize| content_side == Some(1 - side) && merge.get_text(0) != merge.get_text(1);
        let mut files = [(target, 0), (source, 1)];
        // A merge does not turn a user's removal of a file into deletions of its lines.
        let mut has_removed_edits = [false; 2];
        for (file, side) in files.into_iter().filter(|_| target != source) {
            has_removed_edits[side] = self.has_user_removal(file, side)
                && (merge.deletes_line(side)
                    || self.read_union_text(file)? != merge.get_text(side));
        }
        files.sort_by_key(|&(file, side)| {
            (
                !merge.doubts.has_conflict[side],
                has_removed_edits[side],
                !self.is_visible(file),
                is_unchanged(side),
                self.prefers_target && side != 0,
                file,
            )
        });
        let [kept, other] = files.map(|(file, _)| file);
        let path_side =
            self.select_register_side(merge, |version| &version.path, |file| &file.path);
        if kept != other {
            if path_side.is_none() || mode_side.is_none() || has_removed_edits[files[0].1] {
                return self.keep_both_files(merge, [target, source]);
            }
            // A concurrent removal of the other file must find the text that is copied from it.
            let has_copies = content_side != Some(files[0].1);
            self.remove_file(other, Some(kept), has_copies);
        }
        let mut writes = self.keep_file(
            merge,
            kept,
            [
                path_side.filter(|_| !keeps_registers),
                mode_side.filter(|_| !keeps_registers),
                content_side,
            ],
        );
        // The kept file stands for the other, so a concurrent removal of it must be a conflict.
        if kept != other {
            writes.ensure_change();
        }
        let modes = Vec::from_iter(merge.sides.iter().flatten().map(|side| side.mode));
        // The other file is only left by an undecided removal, so it cannot overrule the removal of this one.
        let other_clock = self.sides.get_clocks(files[1].1)[0];
        let has_undecided_removal = kept != other
            && self.has_user_removal(kept, files[0].1)
            && (self.document).has_file_conflict(
                ConflictKind::EditRemove,
                &self.get_union_state(other),
                other_clock,
            );
        if mode_side.is_none()
            || has_undecided_removal
            || (keeps_registers && modes[0] != modes[1])
            || (kept == other && self.has_undecided_path(merge, kept))
        {
            writes.add_conflict(ConflictKind::EditRemove, self.list_conflict_sides(merge));
        }
        let is_text = merge
            .sides
            .iter()
            .flatten()
            .all(|side| side.content.as_text().is_some());
        let check = if is_text && kept == other {
            let base = merge.base.as_ref().and_then(|base| base.content.as_text());
            Some(self.check_text(merge, kept, base.unwrap_or_default())?)
        } else if let Some(lines) = lines {
            Some(self.replace_text(merge, kept, &lines)?)
        } else if let Some(side) = content_side {
            self.copy_text(merge, kept, side)?
        } else {
            writes.add_conflict(ConflictKind::Binary, self.list_conflict_sides(merge));
            None
        };
        self.writes.push(writes);
        Ok(Vec::from_iter(check))
    }

    /// As [`PathMerge::select_side`], for a register. A base with several tips lacks what the merges of those
    /// have written, so it cannot select a value that users have overwritten in all files of the group, unless
    /// a user has since accepted that value by a resolution.
    fn select_register_side<T: PartialEq>(
        &self,
        merge: &PathMerge,
        get_value: impl Fn(&FileVersion) -> &T,
        get_register: impl Fn(&FileRecord) -> &Register<T>,
    ) -> Option<usize> {
        let (side, index) = (merge.select_side(&get_value)?, &self.document.index);
        let clocks = self.sides.get_clocks(side);
        let record = index.files.find_record(merge.group.get_file(side)?);
        let mut resolutions = (record.into_iter())
            .flat_map(|record| record.resolutions.list_writes(&index.graph, clocks[0]));
        if !merge.doubts.has_union_base
            || resolutions.any(|&(id, ())| !index.graph.includes(clocks[1], id))
        {
            return Some(side);
        }
        let files = index.list_related_files(merge.group.get_file(side)?, self.clock);
        let records = (files.iter().chain(&merge.group.files))
            .filter_map(|&file| index.files.find_record(file));
        let writes = records
            .flat_map(|record| get_register(record).list_past_writes(&index.graph, self.clock));
        let mut writes = Vec::from_iter(writes.filter(|(id, _)| id.actor >= MIN_USER_ACTOR));
        let latest_ids =
            (index.graph).reduce_frontier(&Vec::from_iter(writes.iter().map(|(id, _)| *id)));
        writes.retain(|(id, _)| latest_ids.contains(id));
        let is_latest = |side: usize| {
            let value = merge.sides[side].as_ref().map(&get_value);
            (writes.iter()).any(|(id, written)| Some(written) == value || index.is_git_write(*id))
        };
        Some(
            [side, 1 - side]
                .into_iter()
                .find(|&side| is_latest(side))
                .unwrap_or(side),
        )
    }

    /// Returns whether a merge has given `file` the path of one side, and no base can tell if that side has
    /// overruled the other: the base is doubtful, or a merge of the other side has decided on the file too.
    fn has_undecided_path(&self, merge: &PathMerge, file: FileId) -> bool {
        let (index, write) = (&self.document.index, self.get_union_state(file).path_write);
        let Some(record) = index.files.find_record(file) else {
            return false;
        };
        let clocks =
            (self.sides).get_clocks(usize::from(!index.graph.includes(self.sides.target, write)));
        let mut replacements = index.list_replacements(file, clocks[1]).into_iter();
        merge.group.get_path(0) != merge.group.get_path(1)
            && write.actor < MIN_USER_ACTOR
            && record.path.list_writes(&index.graph, self.clock).len() == 1
            && (merge.doubts.is_file_doubtful
                || replacements.any(|(id, _)| !index.graph.includes(clocks[0], id)))
    }

    /// Merges a file that only `side` shows.
    fn add_single_file(
        &mut self,
        merge: &PathMerge,
        file: FileId,
        side: usize,
    ) -> Result<Option<FileCheck>> {
        let is_undecided = merge.is_undecided()
            || merge.doubts.is_existence_doubtful
            || self.is_recreated(merge, file)
            || self.has_unseen_conflict(file, side)
            // Without a base, the removal is in the common ancestors, and the user has already overruled it.
            || (merge.base.is_some() && self.is_kept_deliberately(file, side));
        if merge.base == merge.sides[side] && !is_undecided {
            self.remove_file(file, None, false);
            return Ok(None);
        }
        let mut writes = self.keep_file(merge, file, [Some(side); 3]);
        let other_clock = [self.sides.target, self.sides.source][side];
        let index = &self.document.index;
        // A merge that removes a file without a replacement carries out another's removal.
        let has_user_removal = self.list_unseen_removals(file, side).any(|id| {
            index.is_user_removal(id)
                || (id.actor < MIN_USER_ACTOR && index.find_replacement(id, self.clock).is_none())
        });
        // Without a base, the union's text stays below, and nothing checks what the other side has done to it.
        if merge.base.is_some()
            || is_undecided
            || index.has_related_removal(file, [self.clock, other_clock])
            || (has_user_removal
                && self.get_union_state(file).entry.blob.is_none()
                && self.read_union_text(file)? != merge.get_text(side))
        {
            writes.add_conflict(ConflictKind::EditRemove, self.list_conflict_sides(merge));
        }
        self.writes.push(writes);
        // A removal is no deletion of lines, so the edits before it return with the file.
        let state = self.get_union_state(file);
        if !has_user_removal || state.entry.blob.is_some() {
            return self.copy_text(merge, file, side);
        }
        match merge.base.as_ref().and_then(|base| base.content.as_text()) {
            Some(base) => self.check_text(merge, file, base).map(Some),
            None => Ok(None),
        }
    }

    /// Merges the lines of `file`, which both sides have edited in place.
    fn check_text(&mut self, merge: &PathMerge, file: FileId, base: &str) -> Result<FileCheck> {
        let (state, base) = (self.get_union_state(file), (base, &merge.doubts.lines));
        (self.document).check_text_with_base(&state, self.versions, self.sides, self.clock, base)
    }

    /// If an earlier merge has copied edits from one of `files` to the other, the union has them in
    /// both, and git may have deleted lines of either. Such a file gets the text of its side, unless
    /// that would turn a user's removal into deletions of lines.
    fn keep_both_files(&mut self, merge: &PathMerge, files: [FileId; 2]) -> Result<Vec<FileCheck>> {
        let mut writes = files.map(|file| self.keep_file(merge, file, [None; 3]));
        let [target, source] = files.map(|file| self.get_union_state(file));
        let path_writes = [target.path_write, source.path_write];
        let is_collision = target.entry.path == source.entry.path
            && self
                .sides
                .joins_deltas(&self.document.index.graph, &path_writes);
        // The collision ends with either file, but the return of a removed one remains to be decided.
        let is_revived = files.map(|file| !self.is_visible(file));
        for side in 0..2 {
            // A recorded overlay is nobody's removal, so the collision is the only conflict.
            let is_overlaid = target.entry.path == source.entry.path
                && is_revived[side]
                && self.is_removed_by_overlay(files[side])?;
            if (is_revived[side] && !is_overlaid) || (side == 1 && !is_collision && !is_revived[0])
            {
                writes[side]
                    .add_conflict(ConflictKind::EditRemove, self.list_conflict_sides(merge));
            }
        }
        let mut checks = Vec::new();
        for (side, file) in files.into_iter().enumerate() {
            let index = &self.document.index;
            let other = index.files.find_record(files[1 - side]);
            let clock = [self.sides.target, self.sides.source][side];
            let mut records = other.into_iter().flat_map(|other| &other.conflict_records);
            let is_unshared =
                |id| index.graph.includes(self.clock, id) && !index.graph.includes(clock, id);
            if (merge.has_git_writes || records.any(|(id, _)| is_unshared(*id)))
                && self.get_union_state(file).entry.blob.is_none()
                && !self.has_user_removal(file, side)
            {
                let check = self
                    .copy_text(merge, file, side)?
                    .filter(|check| !check.repairs.is_empty());
                // Only the other file has the deleted edits, so a concurrent merge must not remove it.
                if check.is_some() {
                    writes[1 - side].ensure_change();
                }
                checks.extend(check);
            }
        }
        self.writes.extend(writes);
        Ok(checks)
    }

    /// Returns whether each removal of `file` has only defined where a worktree's branch starts.
    fn is_removed_by_overlay(&mut self, file: FileId) -> Result<bool> {
        let index = &self.document.index;
        let removals = (index.files.find_record(file).into_iter())
            .flat_map(|record| record.removals.list_writes(&index.graph, self.clock));
        let records = removals.map(|&(id, ())| {
            let mut records = index.git_records.iter().map(|(record, _)| *record);
            records.find(|&record| index.get_cause(record) == index.get_cause(id))
        });
        let Some(records) = Option::<Vec<_>>::from_iter(records) else {
            return Ok(false);
        };
        let mut is_overlay = !records.is_empty();
        for record in records {
            is_overlay &= self.document.repeats_start_record(record)?;
        }
        Ok(is_overlay)
    }

    /// Lists the removals of `file` that `side` has not seen.
    fn list_unseen_removals(&self, file: FileId, side: usize) -> impl Iterator<Item = DeltaId> {
        let (index, [clock, _]) = (&self.document.index, self.sides.get_clocks(side));
        let record = index.files.find_record(file).into_iter();
        let removals =
            record.flat_map(|record| record.removals.list_past_writes(&index.graph, self.clock));
        (removals.map(|&(id, ())| id)).filter(move |&id| !index.graph.includes(clock, id))
    }

    /// Returns whether a user has removed `file`, and `side` has not seen that.
    fn has_user_removal(&self, file: FileId, side: usize) -> bool {
        (self.list_unseen_removals(file, side)).any(|id| self.document.index.is_user_removal(id))
    }

    /// Returns whether `side` has kept `file` against a removal that the other side has.
    fn is_kept_deliberately(&self, file: FileId, side: usize) -> bool {
        let clocks = self.sides.get_clocks(side);
        self.document.index.is_kept_deliberately(file, clocks)
    }

    /// Returns whether `side` lists an `edit_remove` conflict of `file` with a delta that the other side lacks.
    fn has_unseen_conflict(&self, file: FileId, side: usize) -> bool {
        let ([clock, other_clock], state) =
            (self.sides.get_clocks(side), self.get_union_state(file));
        let (finder, graph) = (
            self.document.create_finder(clock, None),
            &self.document.index.graph,
        );
        finder.list_file_conflicts(&state).any(|conflict| {
            conflict.kind == ConflictKind::EditRemove
                && (conflict.deltas.iter()).any(|&id| !graph.includes(other_clock, id))
        })
    }

    /// Returns whether a user has removed the file of the base, and then created `file`.
    fn is_recreated(&self, merge: &PathMerge, file: FileId) -> bool {
        let index = &self.document.index;
        let base = (merge.group.get_file(2)).and_then(|base| index.files.find_record(base));
        let mut removals = (base.into_iter())
            .flat_map(|base| base.removals.list_past_writes(&index.graph, self.clock));
        !merge.has_git_writes
            && removals.any(|&(id, ())| {
                matches!(file, FileId::Created(creation) if index.graph.is_ancestor(id, creation))
                    && index.is_user_removal(id)
            })
    }

    fn is_visible(&self, file: FileId) -> bool {
        self.document.tree.find_claim(file).is_some()
    }

    fn get_union_state(&self, file: FileId) -> FileState {
        (self.document.tree.compute_state(file, &self.document.index)).expect("a side has the file")
    }

    fn read_union_text(&mut self, file: FileId) -> Result<String> {
        let (state, clock) = (self.get_union_state(file), self.clock);
        (self.document).map_weave(&state, &[clock], |index, weave, _| {
            Ok(weave.read_text(&index.graph, clock)?)
        })
    }

    /// With `is_repeated`, it writes a removal even if the union has one.
    fn remove_file(&mut self, file: FileId, replacement: Option<FileId>, is_repeated: bool) {
        let operations = Vec::from_iter(
            (is_repeated || self.is_visible(file)).then_some(Operation::RemoveFile { file }),
        );
        self.writes.push(FileWrites {
            file,
            state: None,
            operations,
            replacement,
        });
    }

    /// Makes `file` visible, with the path, the mode and the blob of the three `sides`, where they are set.
    fn keep_file(&self, merge: &PathMerge, file: FileId, sides: [Option<usize>; 3]) -> FileWrites {
        let (mut state, mut operations) = (self.get_union_state(file), Vec::new());
        let open_conflicts = self
            .document
            .list_open_conflicts(&state, self.sides, self.clock);
        let finder = self.document.create_finder(self.clock, None);
        let kinds = Vec::from_iter(
            finder
                .list_file_conflicts(&state)
                .map(|conflict| conflict.kind),
        );
        let has_conflict = |kind| kinds.contains(&kind);
        let find_open = |kind| open_conflicts.iter().find(|conflict| conflict.kind == kind);
        let (graph, entry) = (&self.document.index.graph, &mut state.entry);
        let [path, mode, blob] = sides.map(|side| Some(&merge.group.states[side?].as_ref()?.entry));
        let record = self.document.index.files.find_record(file);
        let [path_count, blob_count, removal_count] = record.map_or([0; 3], |record| {
            [
                record.path.list_writes(graph, self.clock).len(),
                record.blob.list_writes(graph, self.clock).len(),
                record.removals.list_writes(graph, self.clock).len(),
            ]
        });
        // A change that follows a removal undoes it, and one that follows competing writes ends their conflict.
        // A conflict that a side has shown is left to its users.
        let ends_conflict = |kind, has_writes: bool| has_writes && find_open(kind).is_none();
        // A concurrent merge may copy an earlier value from the other file, so the later one needs a write too.
        let other_files = merge.group.files.iter().filter(|&&other| other != file);
        let other_records =
            other_files.filter_map(|&other| self.document.index.files.find_record(other));
        let has_copied_path = other_records.into_iter().any(|record| {
            let writes = record.path.list_writes(graph, self.clock).into_iter();
            let mut renames = writes.filter(|(id, _)| record.id != FileId::Created(*id));
            renames.any(|(id, _)| {
                graph.includes(self.sides.target, *id) != graph.includes(self.sides.source, *id)
            })
        });
        if !self.is_visible(file)
            || mode.is_some_and(|side| {
                side.mode != entry.mode
                    || ends_conflict(
                        ConflictKind::EditRemove,
                        removal_count > 0 || has_conflict(ConflictKind::EditRemove),
                    )
            })
        {
            entry.mode = mode.map_or(entry.mode, |side| side.mode);
            operations.push(Operation::SetMode {
                file,
                mode: entry.mode,
            });
        }
        if let Some(side) = path.filter(|side| {
            side.path != entry.path
                || has_copied_path
                || ends_conflict(ConflictKind::Rename, path_count > 1)
        }) {
            entry.path = side.path.clone();
            operations.push(Operation::RenameFile {
                file,
                path: side.path.clone(),
            });
        }
        // Repeating the only blob write would compete with a teammate's concurrent one.
        let has_competing_blob =
            blob_count > 1 || (blob_count > 0 && has_conflict(ConflictKind::Binary));
        if let Some(side) = blob.filter(|side| {
            side.blob != entry.blob || ends_conflict(ConflictKind::Binary, has_competing_blob)
        }) {
            entry.blob = side.blob;
            operations.push(Operation::SetBlob {
                file,
                blob: side.blob,
            });
        }
        FileWrites {
            file,
            state: Some(state),
            operations,
            replacement: None,
        }
    }

    /// Returns the last change or removal of each side.
    fn list_conflict_sides(&self, merge: &PathMerge) -> Frontier {
        let clocks = [self.sides.target, self.sides.source].into_iter();
        let sides = clocks.zip(self.versions).filter_map(|(clock, version)| {
            let changes = self.document.list_group_changes(&merge.group, clock);
            let mut ids = Vec::from_iter(changes.into_iter().map(|(id, _)| id));
            if ids.is_empty() {
                ids = self.list_path_removals(&merge.group.path, clock);
            }
            (ids.into_iter()
                .max_by_key(|&id| self.document.index.get_order_key(id)))
            .or(version.first().copied())
        });
        let sides = Frontier::from_iter(sides);
        // A resolution in one side may follow both changes, and would clear the conflict in advance.
        match self.sides.joins_deltas(&self.document.index.graph, &sides) {
            true => sides,
            false => (self.versions.iter().chain([&sides]))
                .flat_map(|version| version.iter().copied())
                .collect(),
        }
    }

    /// Lists the removals in `clock` of the files at `path`.
    fn list_path_removals(&self, path: &str, clock: Clock) -> Vec<DeltaId> {
        let (index, tree) = (&self.document.index, &self.document.tree);
        let records = index.files.list_records().iter().filter(|record| {
            !record.removals.is_empty()
                && (tree.compute_state(record.id, index))
                    .is_some_and(|state| *state.entry.path == *path)
        });
        let removals = records.flat_map(|record| record.removals.list_writes(&index.graph, clock));
        removals.map(|(id, ())| *id).collect()
    }

    /// Gives `file` the text of `side`, unless that is binary.
    fn copy_text(
        &mut self,
        merge: &PathMerge,
        file: FileId,
        side: usize,
    ) -> Result<Option<FileCheck>> {
        let text = merge.sides[side]
            .as_ref()
            .and_then(|version| version.content.as_text());
        let lines =
            text.map(|text| Vec::from_iter((0..split_lines(text).len()).map(|line| (side, line))));
        lines
            .map(|lines| self.replace_text(merge, file, &lines))
            .transpose()
    }

    fn replace_text(
        &mut self,
        merge: &PathMerge,
        file: FileId,
        lines: &[(usize, usize)],
    ) -> Result<FileCheck> {
        let mut check = FileCheck::new(self.get_union_state(file));
        let text = self.read_union_text(file)?;
        let sides = [0, 1].map(|side| Lines::new(merge.get_text(side)));
        check.repairs = list_repairs(
            &Lines::new(&text),
            0..split_lines(&text).len(),
            lines,
            &sides,
        );
        Ok(check)
    }
}

impl<S: Source> Document<S> {
    /// Lists the conflicts of the file tree that `state` has in one of `sides`, unless the other has ended them.
    /// `clock` is their union.
    fn list_open_conflicts(
        &self,
        state: &FileState,
        sides: MergeSides,
        clock: Clock,
    ) -> Vec<Conflict> {
        let clocks = [sides.target, sides.source];
        let conflicts = clocks.map(|clock| {
            Vec::from_iter(self.create_finder(clock, None).list_file_conflicts(state))
        });
        let kinds = Vec::from_iter(conflicts.iter().flatten().map(|conflict| conflict.kind));
        let remaining = self.create_finder(clock, None).list_file_conflicts(state);
        let remaining = remaining.filter(|conflict| kinds.contains(&conflict.kind));
        remaining
            .chain(select_open_conflicts(&self.index.graph, clocks, conflicts).concat())
            .collect()
    }

    /// Any change of a file ends its `edit_remove` conflict, and so does its replacement. This adds to
    /// `writes` the records that keep those of `sides` listed. The tree must be at their union, `clock`.
    pub(in crate::query) fn carry_conflicts(
        &self,
        writes: &mut Vec<FileWrites>,
        sides: MergeSides,
        clock: Clock,
    ) {
        for index in 0..writes.len() {
            let FileWrites {
                file,
                state,
                operations,
                replacement,
            } = &writes[index];
            if (!operations.is_empty() || replacement.is_some())
                && let Some(kept) = replacement.or(state.as_ref().map(|_| *file))
                && let Some(old_state) = self.tree.compute_state(*file, &self.index)
                && let Some(conflict) = (self
                    .list_open_conflicts(&old_state, sides, clock)
                    .into_iter())
                .find(|conflict| conflict.kind == ConflictKind::EditRemove)
            {
                let kept_index = writes
                    .iter()
                    .position(|writes| writes.file == kept)
                    .unwrap_or_else(|| {
                        let state = self.tree.find_claim(kept).cloned();
                        writes.push(FileWrites {
                            file: kept,
                            state,
                            operations: Vec::new(),
                            replacement: None,
                        });
                        writes.len() - 1
                    });
                writes[kept_index].add_conflict(conflict.kind, conflict.deltas);
            }
        }
    }

    /// Returns the writes of `merges`. `sides` are the clocks of `versions`.
    pub(in crate::query) fn plan_path_merges(
        &mut self,
        merges: &[PathMerge],
        versions: &[Frontier; 2],
        sides: MergeSides,
    ) -> Result<(Vec<FileWrites>, Vec<FileCheck>)> {
        let prefers_target = !merges.is_empty() && self.prefers_target_file(versions)?;
        let clock = self.check_out(&[&versions[0][..], &versions[1]].concat())?;
        let mut planner = WritePlanner {
            document: self,
            versions,
            sides,
            clock,
            prefers_target,
            writes: Vec::new(),
        };
        let mut checks = Vec::new();
        for merge in merges {
            checks.extend(
                planner
                    .add_merge(merge)?
                    .into_iter()
                    .map(|check| (merge, check)),
            );
        }
        for (merge, check) in &mut checks {
            let states = [0, 1].map(|side| merge.group.states[side].as_ref());
            (planner.document).plan_text_edits(states, check, sides, clock)?;
        }
        Ok((
            planner.writes,
            checks.into_iter().map(|(_, check)| check).collect(),
        ))
    }
}
