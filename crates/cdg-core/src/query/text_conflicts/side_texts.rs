//! Reads one range in each side of a conflict. A side visits only the base's text and the edits of
//! the actors that it has beyond the base, so its cost does not depend on the number of sides.

use std::collections::BTreeMap;
use std::ops::Range;

use cdg_delta::split_at_scalar;
use cdg_graph::{ActorId, ActorSet, Clock, Graph};
use cdg_text::{CancelledDeletion, Deleter, Fragment, Span, Weave};
use rustc_hash::FxHashMap;

use super::excerpts::{count_inserted_characters, has_effective_deletion, remove_deleted_indexes};
use crate::Result;

/// A fragment that the base has not deleted entirely.
struct Candidate {
    span: Span,
    content_start: u32,
    /// The indexes of the characters that the base has not deleted.
    undeleted: Range<u32>,
    cancelled_deletions: Box<[CancelledDeletion]>,
}

#[derive(Default)]
struct EditIndex {
    base: Clock,
    candidates: Vec<Candidate>,
    /// The indexes of the candidates of which the base has inserted a character.
    base_indexes: Vec<usize>,
    /// The index of each candidate that an actor inserted or, with a deleter, deleted.
    edits: FxHashMap<ActorId, Vec<(usize, Option<Deleter>)>>,
    /// The keys of `edits`.
    actors: ActorSet,
}

impl EditIndex {
    fn add_fragment(&mut self, graph: &Graph, fragment: Fragment<'_>) {
        let Fragment {
            span,
            content_start,
            deleters,
            ..
        } = fragment;
        let get_count = |actor| graph.get_included_count(self.base, actor);
        let (mut undeleted, index) = (0..span.length, self.candidates.len());
        for deleter in deleters {
            remove_deleted_indexes(&mut undeleted, deleter, get_count(deleter.id.actor));
        }
        if undeleted.is_empty() {
            return;
        }
        if count_inserted_characters(span, get_count) > 0 {
            self.base_indexes.push(index);
        }
        self.candidates.push(Candidate {
            span,
            content_start,
            undeleted,
            cancelled_deletions: fragment.cancelled_deletions.into(),
        });
        let deletions = deleters.iter().map(|&deleter| (deleter.id, Some(deleter)));
        for (id, deleter) in deletions.chain(span.origin.map(|id| (id, None))) {
            graph.add_to_set(&mut self.actors, id.actor);
            self.edits
                .entry(id.actor)
                .or_default()
                .push((index, deleter));
        }
    }

    /// Lists, in order, the ranges of the weave's content that `side` shows.
    fn list_content_ranges(&self, graph: &Graph, side: Clock) -> Vec<Range<u32>> {
        let get_undeleted = |index: usize| self.candidates[index].undeleted.clone();
        let mut ranges = BTreeMap::from_iter(
            (self.base_indexes.iter()).map(|&index| (index, get_undeleted(index))),
        );
        graph.diff_clocks_within(self.base, side, &self.actors, |actor, _, count| {
            for &(index, deleter) in self.edits.get(&actor).into_iter().flatten() {
                let range = ranges.entry(index).or_insert_with(|| get_undeleted(index));
                if let Some(deleter) = deleter {
                    remove_deleted_indexes(range, &deleter, count);
                }
            }
        });
        let ranges = ranges.into_iter().filter_map(|(index, range)| {
            let Candidate {
                span,
                content_start,
                ref cancelled_deletions,
                ..
            } = self.candidates[index];
            let get_count = |actor| graph.get_included_count(side, actor);
            let end = range.end.min(count_inserted_characters(span, get_count));
            (range.start < end && !has_effective_deletion(cancelled_deletions, get_count))
                .then(|| content_start + range.start..content_start + end)
        });
        ranges.collect()
    }
}

/// Returns the text that each of `ancestors` has instead of `range` of the version `clock`. The first
/// of `ancestors` must precede all others.
pub(super) fn read_ancestor_texts(
    weave: &mut Weave,
    graph: &Graph,
    clock: Clock,
    range: Range<u32>,
    ancestors: &[Clock],
) -> Result<Vec<String>> {
    let mut index = EditIndex {
        base: ancestors[0],
        ..EditIndex::default()
    };
    weave.visit_range_fragments(graph, clock, range, |fragment| {
        index.add_fragment(graph, fragment)
    })?;
    let range_lists = Vec::from_iter(
        ancestors
            .iter()
            .map(|&ancestor| index.list_content_ranges(graph, ancestor)),
    );
    let content = weave.read_content(range_lists.iter().flatten().cloned())?;
    let mut remaining_text = &content[..];
    let texts = range_lists.iter().map(|ranges| {
        let length = ranges.iter().map(ExactSizeIterator::len).sum();
        let (text, rest) =
            split_at_scalar(remaining_text, length).expect("the content has every range");
        remaining_text = rest;
        text.to_owned()
    });
    Ok(texts.collect())
}
