//! Applies to the sides of a conflict the edits of its lines that none of them contains, so that
//! choosing a side does not undo such an edit unseen.

use std::ops::Range;

use cdg_delta::split_at_scalar;
use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::{Fragment, Weave};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Result;

/// The sides to which an edit belongs.
#[derive(Clone)]
enum EditScope {
    /// One flag for each side.
    Sides(Vec<bool>),
    /// It descends from all sides or from none, and belongs to those that have the lines at its position.
    Position,
}

pub(super) struct ConflictSides<'a> {
    pub graph: &'a Graph,
    /// The conflicting deltas of each side.
    pub deltas: &'a [Vec<DeltaId>],
    /// One for each of `deltas`.
    pub clocks: &'a [Clock],
    pub union_clock: Clock,
    /// Returns whether a three-way check wrote a delta.
    pub is_merge_edit: &'a dyn Fn(DeltaId) -> bool,
}

/// Lists the deltas that inserted and deleted the character at `index` of `fragment`.
pub(in crate::query) fn list_edits<'a>(
    fragment: &Fragment<'a>,
    index: u32,
) -> (Option<DeltaId>, impl Iterator<Item = DeltaId> + use<'a>) {
    let span = fragment.span;
    let insertion = (span.origin).map(|id| id.advance_by(index * u32::from(span.is_typed)));
    let deletions = fragment.deleters.iter().map(move |deleter| {
        let DeltaId { actor, sequence } = deleter.id;
        DeltaId::new(
            actor,
            sequence.wrapping_add_signed(deleter.step * index as i32),
        )
    });
    (insertion, deletions)
}

/// Lists the deltas that have cancelled deletions of `fragment`. One may repeat.
pub(in crate::query) fn list_revivals<'a>(
    fragment: &Fragment<'a>,
) -> impl Iterator<Item = DeltaId> + use<'a> {
    (fragment.cancelled_deletions.iter()).flat_map(|deletion| deletion.revivals.iter().copied())
}

impl ConflictSides<'_> {
    fn has_later_edit(&self, fragment: &Fragment<'_>) -> bool {
        list_revivals(fragment).any(|id| !self.graph.includes(self.union_clock, id))
            || [0, fragment.span.length - 1].into_iter().any(|index| {
                let (insertion, deletions) = list_edits(fragment, index);
                (deletions.chain(insertion)).any(|id| {
                    !self.graph.includes(self.union_clock, id)
                        && (fragment.deleters.is_empty() || !(self.is_merge_edit)(id))
                })
            })
    }

    fn compute_scope(&self, id: DeltaId) -> EditScope {
        if self.graph.includes(self.union_clock, id) {
            let clocks = self.clocks.iter();
            return EditScope::Sides(clocks.map(|&side| self.graph.includes(side, id)).collect());
        }
        let flags = (self.deltas.iter())
            .map(|side| side.iter().any(|&delta| self.graph.is_ancestor(delta, id)));
        let flags = Vec::from_iter(flags);
        if flags.contains(&true) && flags.contains(&false) {
            EditScope::Sides(flags)
        } else if (self.is_merge_edit)(id) {
            // Each side keeps its copy of a change that both made.
            EditScope::Sides(vec![false; flags.len()])
        } else {
            EditScope::Position
        }
    }

    /// Returns the text of each side for `range` of the version `clock`, or `None` if the sides
    /// contain all edits of `range`.
    pub fn read_edited_texts(
        &self,
        weave: &mut Weave,
        clock: Clock,
        range: Range<u32>,
    ) -> Result<Option<Vec<String>>> {
        let mut has_later_edit = false;
        weave.visit_range_fragments(self.graph, clock, range.clone(), |fragment| {
            has_later_edit = has_later_edit || self.has_later_edit(&fragment)
        })?;
        if !has_later_edit {
            return Ok(None);
        }
        let mut parts = self.list_parts(weave, clock, range)?;
        let content = weave.read_content(parts.iter().map(|part| part.content.clone()))?;
        let mut remaining_text = &content[..];
        let part_texts = Vec::from_iter(parts.iter().map(|part| {
            let text;
            (text, remaining_text) = split_at_scalar(remaining_text, part.content.len())
                .expect("the content has every part");
            text
        }));
        let build_texts = |parts: &[Part]| {
            let mut builder = TextBuilder::new(self.deltas.len());
            for (part, text) in parts.iter().zip(&part_texts) {
                (text.split_inclusive('\n')).for_each(|piece| builder.add_piece(part, piece));
            }
            builder.finish_lines();
            builder.texts
        };
        let texts = build_texts(&parts);
        let copies = (parts.iter().zip(&part_texts)).filter(|(part, _)| part.is_copied_by_merge());
        let copied_text = String::from_iter(copies.map(|(_, text)| *text));
        let shown_lines = FxHashSet::from_iter(texts.iter().flat_map(|text| text.lines()));
        if copied_text.lines().all(|line| shown_lines.contains(line)) {
            return Ok(Some(texts));
        }
        // No side shows the original of some copy, so choosing any side would delete it unseen.
        for part in parts.iter_mut().filter(|part| part.is_copied_by_merge()) {
            part.flags.fill(true);
        }
        Ok(Some(build_texts(&parts)))
    }

    fn list_parts(&self, weave: &mut Weave, clock: Clock, range: Range<u32>) -> Result<Vec<Part>> {
        let (mut scopes, mut parts) = (FxHashMap::default(), Vec::new());
        let mut get_scope =
            |id| (scopes.entry(id).or_insert_with(|| self.compute_scope(id))).clone();
        weave.visit_range_fragments(self.graph, clock, range, |fragment| {
            let is_uniform = !fragment.span.is_typed
                && fragment.deleters.iter().all(|deleter| deleter.step == 0);
            let length = if is_uniform { fragment.span.length } else { 1 };
            for index in (0..fragment.span.length).step_by(length as usize) {
                let (insertion, deletions) = list_edits(&fragment, index);
                let (mut flags, mut is_corrected) = match insertion.map(&mut get_scope) {
                    None => (vec![true; self.deltas.len()], false),
                    Some(EditScope::Sides(flags)) => (flags, false),
                    Some(EditScope::Position) => (vec![false; self.deltas.len()], true),
                };
                let mut was_visible = !is_corrected;
                for scope in deletions.map(&mut get_scope) {
                    was_visible &= matches!(scope, EditScope::Position);
                    match scope {
                        EditScope::Sides(deleting_flags) => {
                            clear_flags(&mut flags, &deleting_flags)
                        }
                        EditScope::Position => is_corrected = true,
                    }
                }
                for deletion in fragment.cancelled_deletions {
                    let EditScope::Sides(mut deleting_flags) = get_scope(deletion.id) else {
                        continue;
                    };
                    for &revival in &deletion.revivals {
                        if let EditScope::Sides(reviving_flags) = get_scope(revival) {
                            clear_flags(&mut deleting_flags, &reviving_flags);
                        }
                    }
                    clear_flags(&mut flags, &deleting_flags);
                }
                let start = fragment.content_start + index;
                parts.push(Part {
                    content: start..start + length,
                    flags,
                    is_visible: fragment.deleters.is_empty(),
                    was_visible,
                    is_corrected,
                });
            }
        })?;
        Ok(parts)
    }
}

fn clear_flags(flags: &mut [bool], cleared_flags: &[bool]) {
    (flags.iter_mut().zip(cleared_flags)).for_each(|(flag, is_cleared)| *flag &= !is_cleared)
}

/// Adjacent characters, visible or deleted, that have the same edits.
struct Part {
    content: Range<u32>,
    /// For each side, whether it shows them without the edits of [`EditScope::Position`].
    flags: Vec<bool>,
    is_visible: bool,
    /// Whether the merged text has them without those edits.
    was_visible: bool,
    /// Whether they have such an edit.
    is_corrected: bool,
}

impl Part {
    fn is_copied_by_merge(&self) -> bool {
        self.is_visible && !self.is_corrected && !self.flags.contains(&true)
    }
}

/// Collects the texts of the sides, in groups of lines that are whole in every side and in the merged text.
struct TextBuilder<'a> {
    texts: Vec<String>,
    /// The current group in each side, and in the merged text.
    lines: Vec<String>,
    merged_lines: String,
    pieces: Vec<(&'a Part, &'a str)>,
    /// The sides that have the last group which any side has.
    flags: Vec<bool>,
}

impl<'a> TextBuilder<'a> {
    fn new(side_count: usize) -> Self {
        Self {
            texts: vec![String::new(); side_count],
            lines: vec![String::new(); side_count],
            merged_lines: String::new(),
            pieces: Vec::new(),
            flags: vec![true; side_count],
        }
    }

    /// `piece` is from `part`, and has a line break at most at its end.
    fn add_piece(&mut self, part: &'a Part, piece: &'a str) {
        self.pieces.push((part, piece));
        let mut is_whole = piece.ends_with('\n');
        let sides = self.lines.iter_mut().zip(&part.flags);
        for (lines, is_shown) in sides.chain([(&mut self.merged_lines, &part.is_visible)]) {
            lines.extend(is_shown.then_some(piece));
            is_whole &= lines.is_empty() || lines.ends_with('\n');
        }
        if is_whole {
            self.finish_lines();
        }
    }

    fn finish_lines(&mut self) {
        if self.lines.iter().any(|lines| !lines.is_empty()) {
            self.flags = self.lines.iter().map(|lines| !lines.is_empty()).collect();
        }
        let is_corrected = self.pieces.iter().any(|(part, _)| part.is_corrected);
        let old_pieces = self.pieces.iter().filter(|(part, _)| part.was_visible);
        let old_lines = String::from_iter(old_pieces.map(|(_, piece)| *piece));
        let is_mixed = !old_lines.is_empty() && !self.lines.contains(&old_lines);
        self.pieces
            .retain(|(part, _)| part.is_corrected || part.flags.contains(&true));
        for (side, text) in self.texts.iter_mut().enumerate() {
            if !is_corrected || !self.flags[side] {
                text.push_str(&self.lines[side]);
            } else if is_mixed {
                text.extend(correct_pieces(&self.pieces, side));
            } else {
                // The correction was made to one side's lines, and does not fit into another's.
                text.push_str(&self.merged_lines);
            }
            self.lines[side].clear();
        }
        self.merged_lines.clear();
        self.pieces.clear();
    }
}

/// Lists the text of `side` in mixed lines. It gets each correction, unless that replaces only text of other sides.
fn correct_pieces<'a>(pieces: &[(&Part, &'a str)], side: usize) -> impl Iterator<Item = &'a str> {
    let is_correction = |part: &Part| part.is_corrected || !part.is_visible;
    let groups =
        pieces.chunk_by(move |left, right| is_correction(left.0) && is_correction(right.0));
    groups.flat_map(move |group| {
        let replaced = group
            .iter()
            .filter(|(part, _)| part.is_corrected && part.was_visible);
        let is_applied =
            replaced.clone().next().is_none() || replaced.clone().any(|(part, _)| part.flags[side]);
        let kept = group
            .iter()
            .filter(move |(part, _)| !part.is_corrected && part.flags[side]);
        let inserted = group
            .iter()
            .filter(move |(part, _)| part.is_corrected && part.is_visible && is_applied);
        // An insertion after another side's replacement precedes the replaced text, which this side has.
        kept.chain(inserted).map(|(_, piece)| *piece)
    })
}
