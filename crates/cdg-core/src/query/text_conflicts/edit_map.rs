//! The edits of one version of a file, by line.
//!
//! Each line and each gap between lines is a *slot*: `2k` is the gap before line `k`, and `2k + 1`
//! is that line. Text that was deleted at the start of a line is in the gap before it.

use std::cell::OnceCell;
use std::ops::{Range, RangeInclusive};

use cdg_graph::{ActorId, Clock, DeltaId, Frontier, Graph};
use cdg_text::{Ancestor, CancelledDeletion, Span, Weave};
use rustc_hash::FxHashMap;

use super::excerpts::has_effective_deletion;
use super::later_edits::list_revivals;
use crate::Result;
use crate::query::lines::Lines;

/// For fewer versions, building a [`SpanIndex`] costs more than it saves.
const MIN_INDEXED_VERSION_COUNT: usize = 16;

/// Adjacent characters of one slot that consecutive deltas inserted or deleted, or that one delta revived.
pub(super) struct EditSpan {
    pub slot: usize,
    /// Whether they are deleted, and at the start or the end of a line.
    pub is_at_line_boundary: bool,
    /// The indexes of the characters in the file, counting deleted ones.
    pub positions: Range<u32>,
    /// The index of the first character in the content of the weave.
    content_start: u32,
    pub first_id: DeltaId,
    /// The change of the sequence number from one character to the next.
    step: i32,
    /// For a deletion, the insertion of its characters.
    deleted: Option<Span>,
    /// For a revival, all cancelled deletions of its characters.
    cancelled: Option<Box<[CancelledDeletion]>>,
}

impl EditSpan {
    pub fn get_id(&self, index: u32) -> DeltaId {
        let distance = index.wrapping_mul(self.step as u32);
        DeltaId::new(
            self.first_id.actor,
            self.first_id.sequence.wrapping_add(distance),
        )
    }

    /// For a deletion, returns the delta that has inserted the character at `index`, unless that is imported.
    pub fn get_deleted_insertion(&self, index: u32) -> Option<DeltaId> {
        let deleted = self.deleted?;
        Some(
            deleted
                .origin?
                .advance_by(index * u32::from(deleted.is_typed)),
        )
    }

    pub fn get_content_range(&self) -> Range<u32> {
        self.content_start..self.content_start + self.positions.len() as u32
    }

    /// Lists the position and the edit of each character.
    pub fn list_characters(&self) -> impl Iterator<Item = (u32, DeltaId)> {
        (self.positions.clone().zip(0..)).map(|(position, index)| (position, self.get_id(index)))
    }

    /// Returns whether one of `actors` has made these edits, or inserted the text that they delete.
    pub fn has_actor(&self, actors: &[ActorId]) -> bool {
        let insertion = self.deleted.and_then(|deleted| deleted.origin);
        actors.contains(&self.first_id.actor)
            || insertion.is_some_and(|id| actors.contains(&id.actor))
    }

    pub fn is_deletion(&self) -> bool {
        self.deleted.is_some()
    }

    pub fn is_revival(&self) -> bool {
        self.cancelled.is_some()
    }

    pub fn get_earliest_id(&self) -> DeltaId {
        self.first_id
            .min(self.get_id(self.positions.len() as u32 - 1))
    }

    pub fn get_latest_id(&self) -> DeltaId {
        self.first_id
            .max(self.get_id(self.positions.len() as u32 - 1))
    }
}

/// Characters that one delta has inserted, and that the same deltas have deleted.
pub(super) struct DeletedText {
    pub insertion: DeltaId,
    pub deletions: Vec<DeltaId>,
}

/// Lists the inserted text of `spans` that has a deletion for which `is_selected` holds.
pub(super) fn list_deleted_texts(
    spans: &[EditSpan],
    is_selected: impl Fn(DeltaId) -> bool,
) -> Vec<DeletedText> {
    let mut texts = Vec::new();
    for spans in spans.chunk_by(|left, right| left.positions == right.positions) {
        let Some(deleted) = spans[0].deleted.filter(|deleted| deleted.origin.is_some()) else {
            continue;
        };
        if !spans.iter().any(|span| is_selected(span.get_latest_id())) {
            continue;
        }
        let is_uniform = !deleted.is_typed && spans.iter().all(|span| span.step == 0);
        for index in 0..if is_uniform { 1 } else { deleted.length } {
            let deletions = Vec::from_iter(spans.iter().map(|span| span.get_id(index)));
            if let Some(insertion) = spans[0].get_deleted_insertion(index)
                && deletions.iter().copied().any(&is_selected)
            {
                texts.push(DeletedText {
                    insertion,
                    deletions,
                });
            }
        }
    }
    texts
}

/// What the edits that only one of two versions contains did to some slots.
#[derive(Clone, Default)]
pub(super) struct Effect {
    /// The edits. An ID may repeat. Deleting text that the other version never had is no edit.
    pub ids: Vec<DeltaId>,
    /// The last insertions and deletions of deleted text. Unlike `ids`, they cover the deletion of the
    /// version's own text, and its insertions that were deleted as duplicates.
    pub hidden_ids: Vec<DeltaId>,
    pub has_insertions: bool,
    /// Whether it deletes text that the other version never had.
    pub has_hidden_deletions: bool,
    /// Whether an edit is known to have several characters.
    pub has_long_edit: bool,
    /// The positions of the deleted characters, as sorted, maximal ranges.
    pub deletions: Vec<Range<u32>>,
}

impl Effect {
    /// Returns whether it only deletes characters that `other` deletes too.
    pub fn is_part_of(&self, other: &Self) -> bool {
        let is_shared = |range: &Range<u32>| {
            (other.deletions.iter())
                .any(|other| other.start <= range.start && range.end <= other.end)
        };
        !self.has_insertions && self.deletions.iter().all(is_shared)
    }

    /// Returns the effect of those of `spans` that are in `clock` but not in `other_clock`.
    pub fn compute<'a>(
        graph: &Graph,
        spans: impl IntoIterator<Item = &'a EditSpan>,
        clock: Clock,
        other_clock: Clock,
    ) -> Self {
        let mut effect = Self::default();
        // The deltas of `actor` that only `clock` has. The range is reversed if `other_clock` has more.
        let get_exclusive = |actor: ActorId| {
            graph.get_included_count(other_clock, actor)..graph.get_included_count(clock, actor)
        };
        let find_last_exclusive = |earliest: DeltaId, latest: DeltaId, exclusive: &Range<u32>| {
            let sequence = latest.sequence.min(exclusive.end.checked_sub(1)?);
            (earliest.sequence.max(exclusive.start) <= sequence)
                .then_some(DeltaId::new(latest.actor, sequence))
        };
        // The spans of all deletions of one fragment are adjacent, and have the same insertion.
        let (mut inserter, mut inserter_exclusive) = (None, 0..0);
        for span in spans {
            let (earliest, latest) = (span.get_earliest_id(), span.get_latest_id());
            let exclusive = get_exclusive(latest.actor);
            if let Some(deleted) = span.deleted {
                (effect.hidden_ids).extend(find_last_exclusive(earliest, latest, &exclusive));
                if let Some(origin) = deleted.origin {
                    if inserter.replace(origin.actor) != Some(origin.actor) {
                        inserter_exclusive = get_exclusive(origin.actor);
                    }
                    let last =
                        origin.advance_by((deleted.length - 1) * u32::from(deleted.is_typed));
                    (effect.hidden_ids).extend(find_last_exclusive(
                        origin,
                        last,
                        &inserter_exclusive,
                    ));
                }
            }
            if exclusive.end <= earliest.sequence
                || latest.sequence < exclusive.start
                // A revival is an edit only compared with a version in which the text is deleted.
                || span.cancelled.as_ref().is_some_and(|deletions| {
                    let get_count = |actor| graph.get_included_count(other_clock, actor);
                    !has_effective_deletion(deletions, get_count)
                })
            {
                continue;
            }
            let length = span.positions.len() as u32;
            let is_uniform = span.step == 0 && span.deleted.is_none_or(|deleted| !deleted.is_typed);
            let (part_count, part_length) = if is_uniform { (1, length) } else { (length, 1) };
            for index in 0..part_count {
                let id = span.get_id(index);
                if !exclusive.contains(&id.sequence) {
                    continue;
                }
                let insertion = span.get_deleted_insertion(index);
                if insertion.is_some_and(|id| inserter_exclusive.start <= id.sequence) {
                    effect.has_hidden_deletions = true;
                    continue;
                }
                effect.ids.push(id);
                effect.has_long_edit |= span.step == 0 && length > 1;
                let start = span.positions.start + index;
                match span.deleted {
                    Some(_) => effect.deletions.push(start..start + part_length),
                    None => effect.has_insertions = true,
                }
            }
        }
        crate::query::join_ranges(&mut effect.deletions);
        effect
    }
}

/// Spans by actor, so that comparing many pairs of versions does not visit all spans for each pair.
pub(super) struct SpanIndex<'a> {
    pub spans: &'a [EditSpan],
    /// It is `None` if few pairs are compared.
    indexes_by_actor: Option<FxHashMap<ActorId, Vec<usize>>>,
}

impl<'a> SpanIndex<'a> {
    pub fn new(spans: &'a [EditSpan], version_count: usize) -> Self {
        let indexes_by_actor = (version_count >= MIN_INDEXED_VERSION_COUNT).then(|| {
            let mut indexes = FxHashMap::<_, Vec<_>>::default();
            for (index, span) in spans.iter().enumerate() {
                let insertion = span.deleted.and_then(|deleted| deleted.origin);
                for id in insertion.into_iter().chain([span.first_id]) {
                    indexes.entry(id.actor).or_default().push(index);
                }
            }
            indexes
        });
        Self {
            spans,
            indexes_by_actor,
        }
    }

    /// As [`Effect::compute`] for all spans.
    pub fn compute_effect(&self, graph: &Graph, clock: Clock, other_clock: Clock) -> Effect {
        let Some(indexes_by_actor) = &self.indexes_by_actor else {
            return Effect::compute(graph, self.spans, clock, other_clock);
        };
        let mut indexes = Vec::<usize>::new();
        graph.diff_clocks(other_clock, clock, |actor, other_count, count| {
            if count > other_count {
                indexes.extend(indexes_by_actor.get(&actor).into_iter().flatten());
            }
        });
        indexes.sort_unstable();
        indexes.dedup();
        let spans = indexes.into_iter().map(|index| &self.spans[index]);
        Effect::compute(graph, spans, clock, other_clock)
    }
}

/// Returns the causally maximal ones of `ids`.
pub(super) fn reduce_edits(graph: &Graph, mut ids: Vec<DeltaId>) -> Frontier {
    ids.sort_unstable_by(|first, second| second.cmp(first));
    ids.dedup_by_key(|id| id.actor);
    graph.reduce_frontier(&ids)
}

pub(super) fn list_latest_ids(spans: &[EditSpan]) -> Vec<DeltaId> {
    spans.iter().map(EditSpan::get_latest_id).collect()
}

pub(super) struct EditMap {
    /// For each line up to the last one with a span, its causally maximal edits.
    line_tips: Vec<OnceCell<Frontier>>,
    spans: Vec<EditSpan>,
    /// The index of the first span of each slot, up to the last slot that has one.
    slot_starts: Vec<usize>,
    /// By line, the position after the last deleted line break in the gap before it.
    line_positions: FxHashMap<usize, u32>,
}

impl EditMap {
    /// `lines` is a part of the text of `weave` at `clock`. It may omit the text that `base` has deleted.
    pub fn build(
        weave: &mut Weave,
        graph: &Graph,
        (clock, base): (Clock, &Ancestor),
        lines: &Lines<'_>,
    ) -> Result<Self> {
        let (mut spans, mut position, mut line) = (Vec::new(), 0, 0);
        let mut advance_to = |offset: u32| {
            while line + 1 < lines.get_count() && lines.get_start(line + 1) <= offset {
                line += 1;
            }
            line
        };
        let range = lines.get_range(&(0..lines.get_count()));
        weave.visit_recent_fragments(graph, (clock, base), range, |fragment| {
            let (offset, span) = (fragment.offset, fragment.span);
            for deleter in fragment.deleters {
                let line = advance_to(offset);
                spans.push(EditSpan {
                    slot: 2 * line + usize::from(lines.get_start(line) < offset),
                    is_at_line_boundary: offset == lines.get_start(line)
                        || offset + u32::from(line + 1 < lines.get_count())
                            == lines.get_start(line + 1),
                    positions: position..position + span.length,
                    content_start: fragment.content_start,
                    first_id: deleter.id,
                    step: deleter.step,
                    deleted: Some(span),
                    cancelled: None,
                });
            }
            let mut start = 0;
            let is_edited = span.origin.is_some() || !fragment.cancelled_deletions.is_empty();
            while is_edited && fragment.deleters.is_empty() && start < span.length {
                let line = advance_to(offset + start);
                let end = lines
                    .get_start(line + 1)
                    .saturating_sub(offset)
                    .clamp(start + 1, span.length);
                let create_span = |first_id, step, cancelled| EditSpan {
                    slot: 2 * line + 1,
                    is_at_line_boundary: false,
                    positions: position + start..position + end,
                    content_start: fragment.content_start + start,
                    first_id,
                    step,
                    deleted: None,
                    cancelled,
                };
                if let Some(origin) = span.origin {
                    let first_id = origin.advance_by(start * u32::from(span.is_typed));
                    spans.push(create_span(first_id, span.is_typed.into(), None));
                }
                for revival in list_revivals(&fragment) {
                    spans.push(create_span(
                        revival,
                        0,
                        Some(fragment.cancelled_deletions.into()),
                    ));
                }
                start = end;
            }
            position += span.length;
        })?;
        let mut slot_starts = Vec::new();
        for (index, span) in spans.iter().enumerate() {
            slot_starts.resize(slot_starts.len().max(span.slot + 1), index);
        }
        Ok(Self {
            line_tips: vec![OnceCell::new(); slot_starts.len() / 2],
            spans,
            slot_starts,
            line_positions: FxHashMap::default(),
        })
    }

    /// Finds the deleted line breaks before each line that several actors have edited.
    pub fn locate_deleted_breaks(&mut self, weave: &Weave) -> Result<()> {
        let mut gaps = Vec::new();
        for line in 0..self.slot_starts.len() / 2 {
            let spans = self.list_line_edits(line);
            if (spans.iter()).any(|span| span.first_id.actor != spans[0].first_id.actor) {
                gaps.extend(self.list_slots(2 * line..=2 * line));
            }
        }
        let text = weave.read_content(gaps.iter().map(|span| span.get_content_range()))?;
        let characters = (gaps.iter())
            .flat_map(|span| (span.positions.clone()).map(|position| (span.slot / 2, position + 1)))
            .zip(text.chars());
        let breaks =
            characters.filter_map(|(entry, character)| (character == '\n').then_some(entry));
        self.line_positions = breaks.collect();
        Ok(())
    }

    pub fn list_spans(&self) -> &[EditSpan] {
        &self.spans
    }

    pub fn list_slots(&self, slots: RangeInclusive<usize>) -> &[EditSpan] {
        let get_start =
            |slot: usize| (self.slot_starts.get(slot).copied()).unwrap_or(self.spans.len());
        &self.spans[get_start(*slots.start())..get_start(slots.end() + 1)]
    }

    /// Lists the latest edit of each span of `line`, with the deletions at its start. After
    /// [`Self::locate_deleted_breaks`], it omits the deletions of earlier lines.
    pub fn list_own_edit_ids(&self, line: usize) -> impl Iterator<Item = DeltaId> {
        let start = self.line_positions.get(&line).copied().unwrap_or(0);
        let spans = self.list_slots(2 * line..=2 * line + 1).iter();
        spans
            .filter(move |span| start < span.positions.end)
            .map(move |span| {
                let first_id = span.get_id(start.saturating_sub(span.positions.start));
                first_id.max(span.get_id(span.positions.len() as u32 - 1))
            })
    }

    /// Returns whether `span`, one of the edits of `lines`, touched them in the version of its last delta.
    /// Otherwise only a concurrent or later deletion has brought it into a gap beside them.
    pub fn was_adjacent(&self, graph: &Graph, span: &EditSpan, lines: &Range<usize>) -> bool {
        let is_between = |other: &&EditSpan| match span.slot {
            _ if lines.is_empty() => false,
            slot if slot == 2 * lines.start => span.positions.end <= other.positions.start,
            slot => slot == 2 * lines.end && other.positions.end <= span.positions.start,
        };
        let between = self.list_slots(span.slot..=span.slot).iter();
        let between = Vec::from_iter(between.filter(is_between));
        let precedes = |id| graph.is_ancestor(id, span.get_latest_id());
        let mut fragments = between.chunk_by(|left, right| left.positions == right.positions);
        !fragments.any(|deletions| {
            let Some(deleted) = deletions[0].deleted else {
                return false;
            };
            (0..deleted.length).any(|index| {
                let distance = index * u32::from(deleted.is_typed);
                (deleted.origin).is_none_or(|origin| precedes(origin.advance_by(distance)))
                    && !deletions.iter().any(|other| precedes(other.get_id(index)))
            })
        })
    }

    /// Lists the edits of `lines` and of the gaps between them.
    pub fn list_inner_edits(&self, lines: &Range<usize>) -> &[EditSpan] {
        match lines.is_empty() {
            true => &[],
            false => self.list_slots(2 * lines.start + 1..=2 * lines.end - 1),
        }
    }

    /// Returns the causally maximal ones of [`Self::list_line_edits`].
    pub fn get_line_tips(&self, graph: &Graph, line: usize) -> &[DeltaId] {
        let reduce_line = || reduce_edits(graph, list_latest_ids(self.list_line_edits(line)));
        (self.line_tips.get(line)).map_or(&[], |tips| tips.get_or_init(reduce_line))
    }

    /// Returns the causally maximal edits of the gap before `line`, and of the lines around it.
    pub fn list_gap_tips(&self, graph: &Graph, line: usize) -> Frontier {
        let mut ids = list_latest_ids(self.list_slots(2 * line..=2 * line));
        for line in line.saturating_sub(1)..=line {
            ids.extend(self.get_line_tips(graph, line));
        }
        reduce_edits(graph, ids)
    }

    pub fn list_line_edits(&self, line: usize) -> &[EditSpan] {
        self.list_slots(2 * line + 1..=2 * line + 1)
    }

    /// Lists the edits of `lines` and the gaps around them. An empty range stands for a gap and the
    /// lines around it.
    pub fn list_edits(&self, lines: &Range<usize>) -> &[EditSpan] {
        let margin = usize::from(lines.is_empty());
        self.list_slots((2 * lines.start).saturating_sub(margin)..=2 * lines.end + margin)
    }
}
