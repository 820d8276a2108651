//! Finds what a base cannot decide, and the deletions that it does not show.
//!
//! - Common ancestors with several tips are a union that no merge has checked. It is right only
//!   outside its conflicts.
//! - A base may lack a line because git has deleted it, which a merge undoes. A user's deletion of that
//!   line, or of its copy, then looks like the other side's insertion.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Graph};
use rustc_hash::FxHashSet;

use super::bases::GitWrite;
use crate::query::copies::RootIndex;
use crate::query::join_ranges;
use crate::query::lines::Lines;
use crate::query::merge_sides::has_common_descendant;
use crate::query::text_conflicts::three_way::split_lines;
use crate::query::text_conflicts::{LineEvidence, count_lines};
use crate::{Conflict, ConflictKind, Document, Result, Source, Unit};

#[derive(Default)]
pub(in crate::query) struct Doubts {
    pub lines: LineEvidence,
    /// If the sides show different files, the lines that a user has deleted in only one side, without their line breaks.
    pub user_deletions: FxHashSet<String>,
    /// Whether the base has several tips.
    pub has_union_base: bool,
    /// Whether the base has a conflict of the file tree, or competing modes.
    pub is_file_doubtful: bool,
    /// Whether the base has a file that a merge of its tips could have removed.
    pub is_existence_doubtful: bool,
    /// If both sides show a file, whether each lists a conflict of it that the other has not resolved.
    pub has_conflict: [bool; 2],
}

impl Doubts {
    /// The sides do not disagree about a line of the common ancestors that the source has left alone, if one of git's
    /// `target_writes` has deleted it.
    pub(super) fn remove_discarded_lines(&mut self, texts: [&str; 3], target_writes: &[GitWrite]) {
        if self.lines.doubtful.is_empty() {
            return;
        }
        let [common, target, source] = texts.map(|text| count_lines(split_lines(text)));
        for write in target_writes.iter().filter(|write| !write.defines_start) {
            let [Some(old), Some(new)] =
                [&write.old, &write.new].map(|file| file.as_ref()?.content.as_text())
            else {
                continue;
            };
            let remaining_lines = FxHashSet::from_iter(split_lines(new));
            for line in split_lines(old) {
                if !remaining_lines.contains(line)
                    && [&common, &target, &source].map(|counts| counts.get(line).copied())
                        == [Some(1), None, Some(1)]
                {
                    self.lines.doubtful.remove(line);
                }
            }
        }
    }

    /// The base has lost the lines that git has deleted in the source. If a user has deleted one of them too, in
    /// a file without their origins, nothing shows that the other side's version of it is no insertion.
    pub(super) fn add_base_doubts(&mut self, [common_text, base_text]: [&str; 2]) {
        if !self.user_deletions.is_empty() {
            let base_lines = FxHashSet::from_iter(base_text.lines());
            self.is_file_doubtful |= (common_text.lines())
                .any(|line| !base_lines.contains(line) && self.user_deletions.contains(line));
        }
    }
}

/// Returns the `conflicts` of each side, without those that the other has ended: it has their deltas, and does
/// not list them.
pub(super) fn select_open_conflicts(
    graph: &Graph,
    clocks: [Clock; 2],
    conflicts: [Vec<Conflict>; 2],
) -> [Vec<Conflict>; 2] {
    [0, 1].map(|side| {
        let is_open = |conflict: &&Conflict| {
            (conflict.deltas.iter()).any(|&id| !graph.includes(clocks[1 - side], id))
                || conflicts[1 - side].iter().any(|other| {
                    other.kind == conflict.kind
                        && (other.kind != ConflictKind::Overlap || other.deltas == conflict.deltas)
                })
        };
        conflicts[side].iter().filter(is_open).cloned().collect()
    })
}

/// Lists the indexes of those of `lines` that `matches` touch, or with `must_cover` those that they cover. Line breaks do
/// not count, unless the line is empty.
fn list_matching_lines<T>(
    lines: &Lines<'_>,
    matches: impl Iterator<Item = (Range<u32>, T)>,
    must_cover: bool,
) -> Vec<usize> {
    let mut matches = Vec::from_iter(matches.map(|(range, _)| range));
    join_ranges(&mut matches);
    let mut indexes = Vec::new();
    for range in matches {
        indexes.extend(lines.find_lines(&range).filter(|&line| {
            let start = lines.get_start(line);
            let end = (start + 1).max(lines.get_start(line + 1).saturating_sub(1));
            if must_cover {
                range.start <= start && end <= range.end
            } else {
                range.start < end
            }
        }));
    }
    indexes.dedup();
    indexes
}

/// Splits `range` by `lines`, and lists the parts that have a letter or a digit, each with its line.
fn list_line_parts(
    lines: &Lines<'_>,
    range: Range<u32>,
) -> impl Iterator<Item = (usize, Range<u32>)> {
    lines.find_lines(&range).filter_map(move |line| {
        let part = range.start.max(lines.get_start(line))..range.end.min(lines.get_start(line + 1));
        (lines.get_text(part.clone()).contains(char::is_alphanumeric)).then_some((line, part))
    })
}

/// Lists the pairs of different lines of two sides that have common characters. `shared_text` has ranges of the
/// first side, each with its offset in the second.
fn list_variants(
    [first, second]: [&Lines<'_>; 2],
    shared_text: &[(Range<u32>, u32)],
) -> Vec<[String; 2]> {
    let pairs = shared_text.iter().flat_map(|(range, other_start)| {
        list_line_parts(first, range.clone()).map(move |(line, part)| {
            let other_line = second.find_line(other_start + (part.start - range.start));
            [first.get_line(line), second.get_line(other_line)]
        })
    });
    let pairs = pairs.filter(|[first, second]| first != second);
    pairs.map(|pair| pair.map(String::from)).collect()
}

impl<S: Source> Document<S> {
    /// Lists the conflicts of `file` at `version`. It moves the tree.
    fn list_file_conflicts(&mut self, version: &[DeltaId], file: FileId) -> Result<Vec<Conflict>> {
        match self.find_entry(version, file)? {
            Some(entry) => self.list_conflicts(version, Some(&entry.path), None, Unit::Scalar),
            None => Ok(Vec::new()),
        }
    }

    /// Returns the doubts about `files` in a merge of `sides`, whose common ancestors are `base`.
    /// `shown_files` are those that the sides show. The files that merges have replaced by each other have one
    /// history. It moves the tree.
    pub(in crate::query) fn find_doubts(
        &mut self,
        files: &[FileId],
        shown_files: [Option<FileId>; 2],
        base: &[DeltaId],
        sides: [&[DeltaId]; 2],
    ) -> Result<Doubts> {
        let (mut doubts, clock) = (Doubts::default(), self.get_clock(&sides.concat())?);
        let related_files =
            (files.iter()).flat_map(|&file| self.index.list_related_files(file, clock));
        let files = &Vec::from_iter(BTreeSet::from_iter(related_files));
        if base.len() > 1 {
            doubts.has_union_base = true;
            self.add_union_doubts(&mut doubts, files, base)?;
        }
        let [Some(target), Some(source)] = shown_files else {
            return Ok(doubts);
        };
        let conflicts = [
            self.list_file_conflicts(sides[0], target)?,
            self.list_file_conflicts(sides[1], source)?,
        ];
        let clocks = [self.get_clock(sides[0])?, self.get_clock(sides[1])?];
        let all_conflicts = conflicts.clone();
        let conflicts = select_open_conflicts(&self.index.graph, clocks, conflicts);
        let indexes = [
            self.index_side(files, target, sides)?,
            self.index_side(files, source, [sides[1], sides[0]])?,
        ];
        if target != source {
            let lines = (indexes.iter()).flat_map(|(_, index)| index.deleted_text.lines());
            doubts.user_deletions.extend(lines.map(String::from));
        }
        for (side, (text, index)) in indexes.iter().enumerate() {
            let (lines, other) = (Lines::new(text), &indexes[1 - side].1);
            doubts.has_conflict[side] = !conflicts[side].is_empty();
            for conflict in &all_conflicts[side] {
                let Some((offset, length)) = conflict.offset.zip(conflict.length) else {
                    continue;
                };
                let indexes = lines.find_lines(&(offset as u32..(offset + length) as u32));
                let listed_lines = match conflicts[side].contains(conflict) {
                    true => &mut doubts.lines.conflicting[side],
                    false => &mut doubts.lines.resolved,
                };
                listed_lines.extend(indexes.map(|line| lines.get_line(line).into()));
            }
            // The other side's decision is in another file, so its deletions do not apply to these characters.
            if target != source {
                let resolved = doubts.lines.resolved.iter().cloned();
                doubts.lines.doubtful.extend(resolved);
            }
            let merge_deletions =
                (index.spans.iter()).flat_map(|span| other.list_imposed_deletions(span));
            let get_texts = |indexes: Vec<usize>| {
                indexes
                    .into_iter()
                    .map(|line| String::from(lines.get_line(line)))
            };
            (doubts.lines.doubtful).extend(get_texts(list_matching_lines(
                &lines,
                merge_deletions,
                false,
            )));
            doubts.lines.deleted[side] = list_matching_lines(
                &lines,
                index
                    .spans
                    .iter()
                    .flat_map(|span| other.list_deletions(span)),
                false,
            );
            let copies = index.spans.iter().flat_map(|span| other.list_copies(span));
            doubts.lines.copied[side] =
                get_texts(list_matching_lines(&lines, copies, true)).collect();
            // Merges add only old text, so an equal line that one has added to each side is one line.
            let [own_lines, other_lines] = [side, 1 - side].map(|side| {
                let ((text, index), graph) = (&indexes[side], &self.index.graph);
                let lines = Lines::new(text);
                let spans = index.spans.iter().filter_map(|span| {
                    let id = span
                        .merge_edit
                        .filter(|&id| !graph.includes(clocks[1 - side], id))?;
                    Some((span.get_range(), id))
                });
                let matches = list_matching_lines(&lines, spans, true).into_iter();
                FxHashSet::from_iter(matches.map(|line| lines.get_line(line)))
            });
            let copied = &mut doubts.lines.copied[side];
            let known_lines = FxHashSet::from_iter(copied.iter().map(String::as_str));
            let new_lines = &(&own_lines & &other_lines) - &known_lines;
            copied.extend(Vec::from_iter(new_lines.into_iter().map(String::from)));
            let shared_text = index.list_shared_text(other);
            doubts.lines.shared[side] = get_texts(list_matching_lines(
                &lines,
                shared_text.iter().cloned(),
                true,
            ))
            .collect();
            let other_lines = Lines::new(&indexes[1 - side].0);
            if side == 0 {
                doubts.lines.variants = list_variants([&lines, &other_lines], &shared_text);
            }
            let deleted_texts = FxHashSet::from_iter(other.deleted_text.lines());
            let is_deleted = |text: &str| text.lines().any(|line| deleted_texts.contains(line));
            let equal_lines = split_lines(text)
                .into_iter()
                .filter(|line| is_deleted(line));
            (doubts.lines.equal_to_deleted).extend(equal_lines.map(String::from));
            // A user may have edited the line too. Only equal text then relates it to a deletion in a recreated
            // file, or in the old text that a merge has brought back.
            let spans = index.spans.iter();
            for span in spans.filter(|span| files.len() > 1 || span.merge_edit.is_some()) {
                let parts = list_line_parts(&lines, span.get_range());
                let parts = parts.filter(|(_, part)| is_deleted(lines.get_text(part.clone())));
                (doubts.lines.equal_to_deleted)
                    .extend(parts.map(|(line, _)| lines.get_line(line).into()));
            }
            if target != source && other.has_removals() {
                let removals = index
                    .spans
                    .iter()
                    .flat_map(|span| other.list_removals(span));
                let removed_lines = list_matching_lines(&lines, removals, true);
                let unseen_lines = (0..lines.get_count()).filter(|line| {
                    !is_deleted(lines.get_line(*line))
                        && removed_lines.binary_search(line).is_err()
                        && doubts.lines.deleted[side].binary_search(line).is_err()
                });
                doubts.lines.undeleted[side] = get_texts(unseen_lines.collect()).collect();
            }
        }
        Ok(doubts)
    }

    /// Adds what the several tips of `base` leave open about `files`.
    fn add_union_doubts(
        &mut self,
        doubts: &mut Doubts,
        files: &[FileId],
        base: &[DeltaId],
    ) -> Result<()> {
        let mut claimants = Vec::new();
        for &file in files {
            let mut conflicts = self.list_file_conflicts(base, file)?;
            let (clock, graph) = (self.check_out(base)?, &self.index.graph);
            // Both sides have seen the outcome of deltas that one tip already had.
            let is_new = |deltas: &[DeltaId]| !has_common_descendant(graph, deltas, base);
            conflicts.retain(|conflict| {
                conflict.kind == ConflictKind::PathCollision || is_new(&conflict.deltas)
            });
            let record = self.index.files.find_record(file);
            let modes = record.and_then(|record| {
                self.create_finder(clock, None)
                    .find_competing_writes(&record.mode)
            });
            doubts.is_file_doubtful |= modes.is_some_and(|writes| is_new(&writes))
                || conflicts
                    .iter()
                    .any(|conflict| conflict.kind != ConflictKind::Overlap);
            if let Some(state) = self.tree.find_claim(file) {
                claimants.extend(self.tree.paths.list_claimants(&state.entry.path));
            }
            for detail in self.describe_conflicts(base, &conflicts, Unit::Scalar)? {
                let texts = detail.sides.into_iter().map(|side| side.text);
                for text in texts.chain([detail.merged]).flatten() {
                    doubts
                        .lines
                        .doubtful
                        .extend(split_lines(&text).into_iter().map(String::from));
                }
            }
        }
        if doubts.is_file_doubtful {
            let versions = self.read_file_versions(base, claimants.iter().copied().map(Some))?;
            let texts = versions
                .iter()
                .flatten()
                .filter_map(|version| version.content.as_text());
            let line_sets =
                Vec::from_iter(texts.map(|text| FxHashSet::from_iter(split_lines(text))));
            let lines = (line_sets.iter().flatten())
                .filter(|line| line_sets.iter().any(|set| !set.contains(*line)));
            doubts
                .lines
                .doubtful
                .extend(lines.map(|line| String::from(*line)));
        }
        for &tip in base
            .iter()
            .filter(|_| files.len() > 1 && !claimants.is_empty())
        {
            self.check_out(&[tip])?;
            let is_shown = |&file: &FileId| self.tree.find_claim(file).is_some();
            doubts.is_existence_doubtful |= !files.iter().any(is_shown);
        }
        Ok(())
    }

    /// Returns the text and the spans of `shown_file` at `side`, with the edits of `files` that `other_side` lacks.
    fn index_side(
        &mut self,
        files: &[FileId],
        shown_file: FileId,
        [side, other_side]: [&[DeltaId]; 2],
    ) -> Result<(String, RootIndex)> {
        let (other_clock, clock) = (self.get_clock(other_side)?, self.check_out(side)?);
        // A faulty client may have edited a file whose creation its version lacks.
        let Some(state) = self.tree.compute_state(shown_file, &self.index) else {
            return Ok(Default::default());
        };
        let (text, mut roots) = self.map_weave(&state, &[clock], |index, weave, _| {
            let text = weave.read_text(&index.graph, clock)?;
            Ok((
                text,
                RootIndex::read(index, (shown_file, weave), [clock, other_clock])?,
            ))
        })?;
        let hidden_files = files.iter().copied().filter(|&file| file != shown_file);
        self.add_root_edits(&mut roots, hidden_files, [clock, other_clock])?;
        Ok((text, roots))
    }
}
