//! Reads ranges of one version, and what its ancestors have there. No ancestor is selected, so the
//! cost follows the ranges and not the differences between the versions.

use std::ops::Range;

use cdg_delta::split_at_scalar;
use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use cdg_text::{Ancestor, CancelledDeletion, Deleter, Fragment, Span, Weave};

use crate::Result;
use crate::query::join_ranges;
use crate::query::lines::Lines;

/// A range of one version, and the text that another has instead.
pub(super) struct Replacement {
    pub range: Range<u32>,
    pub text: String,
}

pub(super) struct Excerpt {
    pub range: Range<u32>,
    pub text: String,
    /// For each ancestor, the maximal replacements that turn `text` into its text, by offset.
    pub replacements: Vec<Vec<Replacement>>,
}

/// Returns the indexes of the characters of `fragment` that an ancestor of its version shows.
/// `get_included_count` gives that ancestor's number of deltas of an actor.
#[inline]
pub(in crate::query) fn compute_visible_range(
    fragment: &Fragment<'_>,
    mut get_included_count: impl FnMut(ActorId) -> u32,
) -> Range<u32> {
    let mut range = 0..fragment.span.length;
    if has_effective_deletion(fragment.cancelled_deletions, &mut get_included_count) {
        return 0..0;
    }
    for deleter in fragment.deleters {
        remove_deleted_indexes(&mut range, deleter, get_included_count(deleter.id.actor));
        if range.is_empty() {
            return 0..0;
        }
    }
    range.end = range
        .end
        .min(count_inserted_characters(fragment.span, get_included_count));
    if range.is_empty() { 0..0 } else { range }
}

/// Returns whether an ancestor has one of `deletions`, but none of its revivals.
#[inline]
pub(super) fn has_effective_deletion(
    deletions: &[CancelledDeletion],
    mut get_included_count: impl FnMut(ActorId) -> u32,
) -> bool {
    let mut includes = |id: &DeltaId| id.sequence < get_included_count(id.actor);
    (deletions.iter())
        .any(|deletion| includes(&deletion.id) && !deletion.revivals.iter().any(&mut includes))
}

/// Removes from `range` the indexes that `deleter` deletes within the first `count` deltas of its actor.
#[inline]
pub(super) fn remove_deleted_indexes(range: &mut Range<u32>, deleter: &Deleter, count: u32) {
    let sequence = deleter.id.sequence;
    match deleter.step {
        1 => range.start = range.start.max(count.saturating_sub(sequence)),
        -1 => range.end = range.end.min((sequence + 1).saturating_sub(count)),
        _ if sequence < count => range.end = 0,
        _ => {}
    }
}

/// Returns the length of the prefix of `span` that an ancestor has inserted.
#[inline]
pub(super) fn count_inserted_characters(
    span: Span,
    get_included_count: impl FnOnce(ActorId) -> u32,
) -> u32 {
    let count_deltas =
        |origin: DeltaId| get_included_count(origin.actor).saturating_sub(origin.sequence);
    match span.origin.map(count_deltas) {
        Some(0) => 0,
        Some(count) if span.is_typed => span.length.min(count),
        _ => span.length,
    }
}

/// The text of one file in the union of a merge's sides. Reads skip what the base has already deleted.
pub(super) struct MergedText<'a> {
    pub weave: &'a mut Weave,
    pub graph: &'a Graph,
    pub clock: Clock,
    pub length: u32,
    pub base: Ancestor,
}

impl<'a> MergedText<'a> {
    /// `base` is the intersection of the sides, and `clock` their union.
    pub fn new(weave: &'a mut Weave, graph: &'a Graph, clock: Clock, base: Clock) -> Result<Self> {
        Ok(Self {
            length: weave.get_length(graph, clock)?,
            base: weave.find_ancestor(graph, clock, base)?,
            weave,
            graph,
            clock,
        })
    }

    pub fn visit_fragments(
        &mut self,
        range: Range<u32>,
        visit: impl FnMut(Fragment<'_>),
    ) -> Result<()> {
        Ok((self.weave).visit_recent_fragments(
            self.graph,
            (self.clock, &self.base),
            range,
            visit,
        )?)
    }

    /// Lists sorted, disjoint ranges that have all edits which `ancestor` lacks.
    pub fn list_edited_ranges(&mut self, ancestor: Clock) -> Result<Vec<Range<u32>>> {
        let mut ranges = (self.weave).list_edited_ranges(self.graph, self.clock, ancestor)?;
        join_ranges(&mut ranges);
        Ok(ranges)
    }

    /// Reads `ranges`. The first of `ancestors` must be the base, which precedes all others.
    pub fn read_excerpts(
        &mut self,
        ranges: &[Range<u32>],
        ancestors: &[Clock],
    ) -> Result<Vec<Excerpt>> {
        // Each content range, its excerpt, and for deleted text the ancestor and the replacement.
        let (graph, mut excerpts, mut parts) = (self.graph, Vec::new(), Vec::new());
        for range in ranges {
            let mut replacements =
                Vec::from_iter(ancestors.iter().map(|_| Vec::<Replacement>::new()));
            self.visit_fragments(range.clone(), |fragment| {
                let (offset, content_start) = (fragment.offset, fragment.content_start);
                let length = fragment.span.length * u32::from(fragment.deleters.is_empty());
                if length > 0 {
                    parts.push((content_start..content_start + length, excerpts.len(), None));
                }
                for (index, (&ancestor, list)) in
                    ancestors.iter().zip(&mut replacements).enumerate()
                {
                    let get_count = |actor| graph.get_included_count(ancestor, actor);
                    let visible = compute_visible_range(&fragment, get_count);
                    if visible == (0..length) {
                        let insertion = Fragment {
                            deleters: &[],
                            ..fragment
                        };
                        // What the first ancestor inserted, and shows as `clock` does, is so in all.
                        if index == 0
                            && fragment.cancelled_deletions.is_empty()
                            && (length > 0
                                || compute_visible_range(&insertion, get_count).end
                                    == fragment.span.length)
                        {
                            break;
                        }
                        continue;
                    }
                    let start = offset + visible.end.min(length);
                    match list.last_mut() {
                        Some(last) if last.range.end == start => last.range.end = offset + length,
                        _ => list.push(Replacement {
                            range: start..offset + length,
                            text: String::new(),
                        }),
                    }
                    if length == 0 {
                        let content = content_start + visible.start..content_start + visible.end;
                        parts.push((content, excerpts.len(), Some((index, list.len() - 1))));
                    }
                }
            })?;
            excerpts.push(Excerpt {
                range: range.clone(),
                text: String::with_capacity(range.len()),
                replacements,
            });
        }
        let content = self
            .weave
            .read_content(parts.iter().map(|(range, ..)| range.clone()))?;
        let mut remaining_text = &content[..];
        for group in parts.chunk_by(|left, right| (left.1, left.2) == (right.1, right.2)) {
            let (text, length) = (
                remaining_text,
                group.iter().map(|(range, ..)| range.len()).sum(),
            );
            let (part, rest) = split_at_scalar(text, length).expect("the content has every part");
            let excerpt = &mut excerpts[group[0].1];
            match group[0].2 {
                Some((ancestor, index)) => {
                    excerpt.replacements[ancestor][index].text.push_str(part)
                }
                None => excerpt.text.push_str(part),
            }
            remaining_text = rest;
        }
        Ok(excerpts)
    }
}

/// Returns those of `replacements` that touch `range`.
pub(super) fn select_replacements<'a>(
    replacements: &'a [Replacement],
    range: &Range<u32>,
) -> &'a [Replacement] {
    let later = &replacements
        [replacements.partition_point(|replacement| replacement.range.end < range.start)..];
    &later[..later.partition_point(|replacement| replacement.range.start <= range.end)]
}

/// Returns the text of `range` after those of `replacements` that touch it.
pub(super) fn apply_replacements(
    lines: &Lines<'_>,
    range: &Range<u32>,
    replacements: &[Replacement],
) -> String {
    let (mut text, mut offset) = (String::new(), range.start);
    for replacement in select_replacements(replacements, range) {
        text.extend([
            lines.get_text(offset..replacement.range.start.max(offset)),
            &replacement.text,
        ]);
        offset = replacement.range.end.min(range.end);
    }
    text + lines.get_text(offset..range.end)
}
