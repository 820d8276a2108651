//! Relates the copies that merges have inserted to the deletions of their originals.
//!
//! A deletion names characters, so it misses their copies. Each copy names its origin, and all
//! characters with one *root* are the same text for a user.

use std::ops::Range;

use cdg_delta::{CharacterId, FileId};
use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::{CancelledDeletion, Fragment, Weave};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::characters::visit_indexed_fragments;
use super::merge_sides::are_concurrent;
use super::text_conflicts::{compute_visible_range, list_edits, list_revivals};
use crate::index::{FileRecord, Index};
use crate::{Document, Result, Source};

/// The file and the delta in which a text was first written. Imported text has no delta.
type Root = (FileId, Option<DeltaId>);

/// The offsets of a part of a span, and the delta that has deleted or copied the same text.
pub(super) type Match = (Range<u32>, DeltaId);

/// Ranges of the text of roots, each with the delta that deleted or copied it.
struct RootRanges<T = DeltaId>(FxHashMap<Root, Vec<(Range<u32>, T)>>);

impl<T> Default for RootRanges<T> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

/// Visible characters of one delta.
pub(super) struct RootSpan {
    pub insertion: Option<DeltaId>,
    offset: u32,
    /// The root of their origin, if they have one, or else their own.
    original: (Root, Range<u32>),
    /// Their own root, if a user or git has restored them.
    restored: Option<(Root, Range<u32>)>,
    /// Whether no deletion of the original applies to them: a user has restored or moved them, or git has
    /// brought them from another branch.
    is_rewritten: bool,
    /// The delta by which a merge has revived them, or else inserted them.
    pub merge_edit: Option<DeltaId>,
}

impl RootSpan {
    pub fn get_range(&self) -> Range<u32> {
        self.offset..self.offset + self.original.1.len() as u32
    }
}

/// The text of a file at one version, by root.
#[derive(Default)]
pub(super) struct RootIndex {
    pub spans: Vec<RootSpan>,
    /// Those of users. Neither git's nor a merge's deletion of one copy applies to the others.
    deletions: RootRanges,
    /// If the file is removed, the text that it had when users removed it.
    removals: RootRanges,
    /// The text of `deletions` and `removals`, with a line break after each gap.
    pub deleted_text: String,
    /// In a file that a user has removed, the text that only merges have deleted. They may have carried the
    /// removal over to its lines, which the other side's users may have overruled.
    imposed_deletions: RootRanges,
    /// The copies by merges, visible or not, and the visible text that they have revived.
    copies: RootRanges,
}

/// Characters of a fragment that one delta inserted, and the same deltas deleted.
struct Part {
    /// In the fragment.
    indexes: Range<u32>,
    /// The number of visible characters before it.
    offset: u32,
    /// The index of its first character in the content of the weave.
    content_start: u32,
    insertion: Option<DeltaId>,
    deleters: SmallVec<[DeltaId; 2]>,
    cancelled_deletions: Vec<CancelledDeletion>,
}

impl Part {
    fn get_end_offset(&self) -> u32 {
        self.offset + self.indexes.len() as u32 * u32::from(self.deleters.is_empty())
    }

    /// Returns whether it is visible now, but was not in the version of `delta`.
    fn has_appeared_since(&self, graph: &Graph, delta: DeltaId) -> bool {
        let is_seen = |id| graph.is_ancestor(id, delta);
        self.deleters.is_empty()
            && (!self.insertion.is_none_or(is_seen)
                || (self.cancelled_deletions.iter()).any(|deletion| {
                    is_seen(deletion.id) && !deletion.revivals.iter().copied().any(is_seen)
                }))
    }
}

/// Replicas divide a text into different fragments, but the parts of each character are equal.
fn list_parts<'a>(fragment: &'a Fragment<'_>) -> impl Iterator<Item = Part> + 'a {
    let is_uniform =
        !fragment.span.is_typed && fragment.deleters.iter().all(|deleter| deleter.step == 0);
    let length = if is_uniform { fragment.span.length } else { 1 };
    (0..fragment.span.length)
        .step_by(length as usize)
        .map(move |index| {
            let (insertion, deleters) = list_edits(fragment, index);
            Part {
                indexes: index..index + length,
                offset: fragment.offset + index * u32::from(fragment.deleters.is_empty()),
                content_start: fragment.content_start + index,
                insertion,
                deleters: deleters.collect(),
                cancelled_deletions: fragment.cancelled_deletions.to_vec(),
            }
        })
}

impl<T: Copy> RootRanges<T> {
    fn add_range(&mut self, root: Root, indexes: &Range<u32>, delta: T) {
        self.0
            .entry(root)
            .or_default()
            .push((indexes.clone(), delta));
    }

    fn list_matches<'a>(
        &'a self,
        (root, indexes): &'a (Root, Range<u32>),
        offset: u32,
    ) -> impl Iterator<Item = (Range<u32>, T)> + 'a {
        self.0
            .get(root)
            .into_iter()
            .flatten()
            .filter_map(move |(other, delta)| {
                let (start, end) = (other.start.max(indexes.start), other.end.min(indexes.end));
                let get_offset = |index: u32| offset + (index - indexes.start);
                (start < end).then(|| (get_offset(start)..get_offset(end), *delta))
            })
    }
}

impl RootIndex {
    pub fn list_deletions<'a>(&'a self, span: &'a RootSpan) -> impl Iterator<Item = Match> + 'a {
        (self.deletions).list_matches(
            (span.restored.as_ref().filter(|_| span.is_rewritten)).unwrap_or(&span.original),
            span.offset,
        )
    }

    pub fn list_removals<'a>(&'a self, span: &'a RootSpan) -> impl Iterator<Item = Match> + 'a {
        self.removals.list_matches(&span.original, span.offset)
    }

    pub fn list_imposed_deletions<'a>(
        &'a self,
        span: &'a RootSpan,
    ) -> impl Iterator<Item = Match> + 'a {
        (self.imposed_deletions).list_matches(&span.original, span.offset)
    }

    pub fn list_copies<'a>(&'a self, span: &'a RootSpan) -> impl Iterator<Item = Match> + 'a {
        self.copies.list_matches(&span.original, span.offset)
    }

    /// Returns whether a user has removed a file with text.
    pub fn has_removals(&self) -> bool {
        !self.removals.0.is_empty()
    }

    /// Lists the visible text that `other` shows too, with its offset there.
    pub fn list_shared_text(&self, other: &Self) -> Vec<(Range<u32>, u32)> {
        let get_shift = |span: &RootSpan| span.offset.wrapping_sub(span.original.1.start);
        let mut visible_text = RootRanges::default();
        for span in &other.spans {
            visible_text.add_range(span.original.0, &span.original.1, get_shift(span));
        }
        Vec::from_iter(self.spans.iter().flat_map(|span| {
            let matches = visible_text.list_matches(&span.original, span.offset);
            matches.map(move |(range, other_shift)| {
                let index = range.start.wrapping_sub(get_shift(span));
                (range, index.wrapping_add(other_shift))
            })
        }))
    }

    /// Lists the text that users have moved from `old` both to this file and to `other`, with the two insertions.
    pub fn list_shared_moves<'a>(
        &'a self,
        other: &Self,
        old: &'a Self,
    ) -> impl Iterator<Item = (Range<u32>, [DeltaId; 2])> + 'a {
        let get_move = |span: &RootSpan| span.insertion.filter(|_| span.restored.is_some());
        let mut moved_text = RootRanges::default();
        for span in &other.spans {
            if let Some(id) = get_move(span) {
                moved_text.add_range(span.original.0, &span.original.1, id);
            }
        }
        self.spans.iter().flat_map(move |span| {
            let is_moved = |_: &DeltaId| {
                old.deletions
                    .list_matches(&span.original, 0)
                    .next()
                    .is_some()
            };
            let pairs = get_move(span).filter(is_moved).into_iter().flat_map(|id| {
                (moved_text.list_matches(&span.original, span.offset))
                    .map(move |(range, other)| (range, [id, other]))
            });
            Vec::from_iter(pairs)
        })
    }

    /// Lists the visible text that has a concurrent, visible copy, with the deltas that inserted the two.
    pub fn list_double_copies(&self, graph: &Graph) -> Vec<(Range<u32>, [DeltaId; 2])> {
        let (mut visible_text, mut pairs) = (RootRanges::default(), Vec::new());
        let spans = self
            .spans
            .iter()
            .filter_map(|span| Some((span, span.merge_edit.or(span.insertion)?)));
        let spans = spans.filter(|(span, _)| span.merge_edit.is_some() || span.restored.is_some());
        let copies = FxHashSet::from_iter(self.spans.iter().filter_map(|span| span.merge_edit));
        (spans.clone())
            .for_each(|(span, id)| visible_text.add_range(span.original.0, &span.original.1, id));
        for (span, id) in spans {
            let matches = visible_text.list_matches(&span.original, span.offset);
            let matches = matches.filter(|(_, other)| {
                (copies.contains(&id) || copies.contains(other))
                    && are_concurrent(graph, [id, *other])
            });
            pairs.extend(matches.map(|(range, other)| (range, [id, other])));
        }
        pairs
    }

    /// Reads `file` at `clock`, without the deletions and the copies that `other_clock` has too.
    pub fn read(
        index: &Index,
        (file, weave): (FileId, &mut Weave),
        [clock, other_clock]: [Clock; 2],
    ) -> Result<Self> {
        let (graph, record) = (&index.graph, index.files.find_record(file));
        let is_by_merge = |id| record.is_some_and(|record| record.is_merge_write(graph, clock, id));
        let (mut roots, mut user_deletions) = (Self::default(), FxHashMap::default());
        let mut deleted_ranges = Vec::new();
        let removals = record.map_or(Vec::new(), |record| {
            index.list_user_removals(record, [clock, other_clock])
        });
        let has_user_removal = record.is_some_and(|record| {
            let mut removals = record.removals.list_past_writes(graph, clock);
            removals.any(|&(id, ())| index.is_user_removal(id))
        });
        visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
            for Part {
                indexes,
                offset,
                insertion,
                mut deleters,
                ..
            } in list_parts(&fragment)
            {
                let start = if fragment.span.is_typed {
                    0
                } else {
                    first_index + indexes.start
                };
                let get_indexes = |first: u32| {
                    let start = start.saturating_add(first);
                    start..start.saturating_add(indexes.len() as u32)
                };
                let own = ((file, insertion), get_indexes(0));
                let original = insertion
                    .and_then(|id| index.get_attribution(id)?.origin.as_ref())
                    .map(|origin| {
                        let CharacterId { delta, offset } = origin.character;
                        let is_import = index.imports.iter().any(|import| import.id == delta);
                        (
                            (origin.file, (!is_import).then_some(delta)),
                            get_indexes(offset),
                        )
                    });
                let copy = insertion.filter(|&id| original.is_some() && is_by_merge(id));
                if let (Some(id), Some((root, indexes))) = (copy, &original)
                    && !graph.includes(other_clock, id)
                {
                    roots.copies.add_range(*root, indexes, id);
                }
                let revival = list_revivals(&fragment).max_by_key(|&id| index.get_order_key(id));
                if deleters.is_empty() {
                    if let Some(id) = revival.filter(|&id| !graph.includes(other_clock, id)) {
                        let (root, indexes) = original.as_ref().unwrap_or(&own);
                        roots.copies.add_range(*root, indexes, id);
                    }
                    roots.spans.push(RootSpan {
                        insertion,
                        offset,
                        restored: (original.is_some() && copy.is_none()).then(|| own.clone()),
                        original: original.clone().unwrap_or(own.clone()),
                        is_rewritten: (original.as_ref().zip(insertion)).is_some_and(
                            |(((_, first), _), id)| {
                                !(index.is_git_write(id)
                                    && first.is_none_or(|first| graph.is_ancestor(first, id)))
                            },
                        ),
                        merge_edit: revival.or(copy),
                    });
                }
                if let Some(&id) = deleters.first().filter(|_| has_user_removal)
                    && (deleters.iter())
                        .all(|&id| is_by_merge(id) && !graph.includes(other_clock, id))
                {
                    let (root, indexes) = original.as_ref().unwrap_or(&own);
                    roots.imposed_deletions.add_range(*root, indexes, id);
                }
                deleters.retain(|&mut id| {
                    !graph.includes(other_clock, id)
                        && *(user_deletions.entry(id))
                            .or_insert_with(|| !is_by_merge(id) && !index.is_git_write(id))
                });
                let removers =
                    Vec::from_iter(removals.iter().filter_map(|&(id, removal_clock)| {
                        let get_count = |actor| graph.get_included_count(removal_clock, actor);
                        (compute_visible_range(&fragment, get_count).contains(&indexes.start))
                            .then_some(id)
                    }));
                for (root, indexes) in original.iter().chain([&own]) {
                    (deleters.iter()).for_each(|&id| roots.deletions.add_range(*root, indexes, id));
                    (removers.iter()).for_each(|&id| roots.removals.add_range(*root, indexes, id));
                }
                if !deleters.is_empty() {
                    let content_start = fragment.content_start;
                    deleted_ranges.push((
                        offset,
                        content_start + indexes.start..content_start + indexes.end,
                    ));
                }
            }
        })?;
        for gap in deleted_ranges.chunk_by(|left, right| left.0 == right.0) {
            roots.deleted_text +=
                &(weave.read_content(gap.iter().map(|(_, range)| range.clone()))? + "\n");
        }
        for (_, removal_clock) in removals {
            roots.deleted_text += &(weave.read_text(graph, removal_clock)? + "\n");
        }
        Ok(roots)
    }
}

impl Index {
    /// If `file` is removed at `clock`, lists its removals by users that `other_clock` lacks, with their clocks.
    pub(super) fn list_user_removals(
        &self,
        file: &FileRecord,
        [clock, other_clock]: [Clock; 2],
    ) -> Vec<(DeltaId, Clock)> {
        let removals = (self.is_removed(file, clock))
            .then(|| file.removals.list_past_writes(&self.graph, clock));
        let removals = (removals.into_iter().flatten())
            .filter(|&&(id, ())| !self.graph.includes(other_clock, id) && self.is_user_removal(id));
        Vec::from_iter(removals.filter_map(|&(id, ())| Some((id, self.graph.get_delta_clock(id)?))))
    }
}

impl<S: Source> Document<S> {
    /// Adds to `roots` the deletions and the copies of `files`, as [`RootIndex::read`] finds them. The tree
    /// must be at the first of `clocks`.
    pub(super) fn add_root_edits(
        &mut self,
        roots: &mut RootIndex,
        files: impl IntoIterator<Item = FileId>,
        clocks: [Clock; 2],
    ) -> Result<()> {
        for file in files {
            let Some(state) = self.tree.compute_state(file, &self.index) else {
                continue;
            };
            let other = self.map_weave(&state, &clocks[..1], |index, weave, _| {
                RootIndex::read(index, (file, weave), clocks)
            })?;
            roots.deleted_text += &other.deleted_text;
            for (ranges, other) in [
                (&mut roots.deletions, other.deletions),
                (&mut roots.removals, other.removals),
                (&mut roots.copies, other.copies),
            ] {
                for (root, list) in other.0 {
                    ranges.0.entry(root).or_default().extend(list);
                }
            }
        }
        Ok(())
    }
}

/// A merge's deletion or revival of a duplicate, and a concurrent deletion.
pub(super) struct CrossedDeletions {
    /// The visible text between the two copies.
    pub range: Range<u32>,
    pub deletions: [DeltaId; 2],
    /// If no user has deleted the duplicate, so that no copy is left, its range of the weave's content.
    pub lost_content: Option<Range<u32>>,
}

/// Finds where a merge has deleted one of two insertions at one position as a duplicate, while a writer who saw both
/// deleted the other, or a user who saw only one of them deleted that, and the other is visible.
pub(super) fn list_crossed_deletions(
    index: &Index,
    (file, weave): (&FileRecord, &mut Weave),
    clock: Clock,
) -> Result<Vec<CrossedDeletions>> {
    let (graph, mut parts, mut crossings) = (&index.graph, Vec::new(), Vec::new());
    weave.visit_fragments(graph, clock, |fragment| {
        parts.extend(list_parts(&fragment));
    })?;
    let mut merge_writes = FxHashMap::default();
    let mut is_by_merge = |id| {
        *merge_writes
            .entry(id)
            .or_insert_with(|| file.is_merge_write(graph, clock, id))
    };
    // Whether `part` is deleted once the transaction of `deletion` has ended.
    let has_deletion_of = |part: &Part, deletion: DeltaId| {
        (part.deleters.iter())
            .any(|&id| id.actor == deletion.actor || graph.is_ancestor(id, deletion))
    };
    for (position, duplicate) in parts.iter().enumerate() {
        let (mut deletions, user_deletions): (Vec<_>, Vec<_>) =
            duplicate.deleters.iter().partition(|&&id| is_by_merge(id));
        // The two stay one text for a user, even if another merge has revived the duplicate.
        let cancelled = Vec::from_iter(
            duplicate
                .cancelled_deletions
                .iter()
                .filter(|deletion| is_by_merge(deletion.id)),
        );
        if !user_deletions.is_empty() {
            deletions.extend(cancelled.iter().map(|deletion| deletion.id));
        }
        let is_duplicate = !deletions.is_empty() || !cancelled.is_empty();
        let Some(insertion) = duplicate.insertion.filter(|_| is_duplicate) else {
            continue;
        };
        let is_at_same_position = |part: &&Part| {
            !part.deleters.is_empty()
                || part
                    .insertion
                    .is_some_and(|id| !graph.is_ancestor(id, insertion))
        };
        let before = parts[..position]
            .iter()
            .rev()
            .take_while(is_at_same_position);
        for other in before.chain(parts[position + 1..].iter().take_while(is_at_same_position)) {
            let Some(other_insertion) = other
                .insertion
                .filter(|&id| are_concurrent(graph, [id, insertion]))
            else {
                continue;
            };
            let range =
                duplicate.offset.min(other.offset)..duplicate.offset.max(other.get_end_offset());
            for deletion in cancelled
                .iter()
                .filter(|deletion| graph.is_ancestor(other_insertion, deletion.id))
            {
                let other_deletions = (other.deleters.iter().copied()).filter(|&id| {
                    duplicate.has_appeared_since(graph, id)
                        && !is_by_merge(id)
                        && !index.is_git_write(id)
                });
                let pairs = other_deletions
                    .flat_map(|id| deletion.revivals.iter().map(move |&revival| [revival, id]));
                crossings.extend(pairs.filter(|&pair| are_concurrent(graph, pair)).map(
                    |deletions| CrossedDeletions {
                        range: duplicate.offset..duplicate.get_end_offset(),
                        deletions,
                        lost_content: None,
                    },
                ));
            }
            for &deletion in deletions
                .iter()
                .filter(|&&id| graph.is_ancestor(other_insertion, id))
            {
                let other_deletions = other.deleters.iter().filter(|&&id| {
                    user_deletions.is_empty()
                        && graph.is_ancestor(insertion, id)
                        && !has_deletion_of(other, deletion)
                        && !has_deletion_of(duplicate, id)
                });
                let missed_deletions =
                    (user_deletions.iter()).filter(|&&id| other.has_appeared_since(graph, id));
                let pairs = other_deletions
                    .chain(missed_deletions)
                    .map(|&id| [deletion, id]);
                crossings.extend(pairs.filter(|&pair| are_concurrent(graph, pair)).map(
                    |deletions| CrossedDeletions {
                        range: range.clone(),
                        deletions,
                        lost_content: (user_deletions.is_empty()).then(|| {
                            duplicate.content_start
                                ..duplicate.content_start + duplicate.indexes.len() as u32
                        }),
                    },
                ));
            }
        }
    }
    Ok(crossings)
}
