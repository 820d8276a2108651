//! Finds a text in messages and comments.
//!
//! A version shows the chunks that it contains. If several writers have extended a message
//! concurrently, other chunks are adjacent in each of their versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_delta::{Run, TextRange};
use cdg_graph::{Clock, DeltaId, Frontier};

use super::{Occurrences, SearchGap, clip_ranges, find_occurrences};
use crate::index::Index;
use crate::{Document, Error, Result, Source};

/// A version is compared with this many recently extended chains before it starts another.
const MAX_COMPARED_CHAIN_COUNT: usize = 64;

/// The text of one delta, from `start_byte` on.
#[derive(Clone, Copy)]
pub(super) struct MessageChunk<'a> {
    pub delta: DeltaId,
    pub text: &'a str,
    start_byte: usize,
}

impl<'a> MessageChunk<'a> {
    fn get_text(&self) -> &'a str {
        &self.text[self.start_byte..]
    }
}

pub(super) fn list_chunks(run: &Run) -> impl Iterator<Item = MessageChunk<'_>> {
    (run.body.list_texts().zip(0..)).map(|(text, index)| MessageChunk {
        delta: run.header.id.advance_by(index),
        text,
        start_byte: 0,
    })
}

/// Converts scalar `ranges` of the text of adjacent `chunks` to ranges of their deltas.
fn locate_ranges(chunks: &[MessageChunk], ranges: &[Range<u32>]) -> Vec<TextRange> {
    let (mut matches, mut offset) = (Vec::new(), 0);
    for chunk in chunks {
        let end = offset + chunk.get_text().chars().count() as u32;
        let skipped_count = chunk.text[..chunk.start_byte].chars().count() as u32;
        matches.extend(clip_ranges(ranges, offset..end).map(|range| TextRange {
            delta: chunk.delta,
            offset: skipped_count + range.start,
            length: range.len() as u32,
        }));
        offset = end;
    }
    matches
}

/// Visits the chunks of `runs` at each clock of `chains`, and each run with the `margin_bytes`
/// that preceded it when it was written.
fn visit_concurrent_chunks(
    index: &Index,
    runs: &[Run],
    chains: &[Vec<Clock>],
    margin_bytes: usize,
    mut visit: impl FnMut(&[MessageChunk]),
) {
    let mut chunks = Vec::from_iter(runs.iter().flat_map(list_chunks));
    let get_key = |id| (id != runs[0].header.id, index.get_order_key(id));
    chunks.sort_by_cached_key(|chunk| get_key(chunk.delta));
    let mut sequences_by_actor = BTreeMap::<_, Vec<u32>>::new();
    for MessageChunk { delta, .. } in &chunks {
        sequences_by_actor
            .entry(delta.actor)
            .or_default()
            .push(delta.sequence);
    }
    let get_counts = |clock| {
        Vec::from_iter(sequences_by_actor.iter().map(|(&actor, sequences)| {
            let end_sequence = index.graph.get_included_count(clock, actor);
            sequences.partition_point(|&sequence| sequence < end_sequence)
        }))
    };
    let mut visited_counts = BTreeSet::new();
    let mut remaining_chains = Vec::from_iter(chains.iter().map(Vec::as_slice));
    while let Some(chain) = remaining_chains.pop() {
        let Some((&clock, later_clocks)) = chain.split_first() else {
            continue;
        };
        // The counts never decrease along a chain, so the clocks with equal counts are adjacent.
        let counts = get_counts(clock);
        let equal_count = later_clocks.partition_point(|&later| get_counts(later) == counts);
        remaining_chains.push(&later_clocks[equal_count..]);
        if !visited_counts.insert(counts) {
            continue;
        }
        let is_included = |chunk: &MessageChunk| index.graph.includes(clock, chunk.delta);
        visit(&Vec::from_iter(chunks.iter().copied().filter(is_included)));
    }
    for run in &runs[1..] {
        let id = run.header.id;
        let earlier = &chunks[..chunks.partition_point(|chunk| get_key(chunk.delta) < get_key(id))];
        let ancestors =
            (earlier.iter().rev()).filter(|chunk| index.graph.is_ancestor(chunk.delta, id));
        let (mut window, mut remaining_bytes) = (Vec::new(), margin_bytes);
        for chunk in ancestors {
            let byte_count = remaining_bytes.min(chunk.text.len());
            let start_byte = chunk
                .text
                .floor_char_boundary(chunk.text.len() - byte_count);
            window.push(MessageChunk {
                start_byte,
                ..*chunk
            });
            remaining_bytes -= byte_count;
            if remaining_bytes == 0 {
                break;
            }
        }
        window.reverse();
        window.extend(list_chunks(run));
        visit(&window);
    }
}

/// Lists the ranges of deltas that hold the text of `message`, in the order of that text.
pub(super) fn list_message_stream(index: &Index, message: DeltaId) -> Vec<(DeltaId, u32)> {
    let mut ranges = Vec::from_iter(index.list_message_ranges(message, None));
    ranges[1..].sort_by_key(|&(id, _)| index.get_order_key(id));
    ranges
}

impl<S: Source> Document<S> {
    /// Lists, for each message and comment, the ranges of deltas that hold its text.
    pub(super) fn list_text_streams(&self) -> Vec<Vec<(DeltaId, u32)>> {
        let (index, mut streams) = (&self.index, Vec::new());
        for (actor, length) in index.graph.list_actors() {
            for &sequence in index.runs.list_messages(actor, 0..length) {
                streams.push(list_message_stream(index, DeltaId { actor, sequence }));
            }
        }
        let comments = index.comments.values().flatten();
        streams.extend(comments.map(|comment| vec![(index.runs[comment.run].get_id(), 1)]));
        streams.sort_by_cached_key(|ranges| {
            (index.graph.get_actor_number(ranges[0].0.actor), ranges[0].0)
        });
        streams
    }

    /// Divides the versions of all markers and heads into chains, in which each includes the previous.
    fn list_version_chains(&mut self) -> Result<Vec<Vec<Clock>>> {
        let markers = (self.index.markers.iter()).map(|&run| self.index.runs[run].get_id());
        let mut versions = Vec::from_iter(markers.filter_map(|id| {
            Some((
                Frontier::from_iter([id]),
                self.index.graph.get_delta_clock(id)?,
            ))
        }));
        let mut heads = vec![self.index.graph.get_frontier()];
        for branch in self.list_branches() {
            heads.push(self.get_head(&branch)?);
        }
        for head in heads {
            let clock = self.get_clock(&head)?;
            versions.push((head, clock));
        }
        let index = &self.index;
        versions
            .sort_by_cached_key(|(tips, _)| tips.iter().map(|&id| index.get_order_key(id)).max());
        let mut chains: Vec<(Frontier, Vec<Clock>)> = Vec::new();
        for (tips, clock) in versions {
            let chain_index =
                (0..chains.len())
                    .rev()
                    .take(MAX_COMPARED_CHAIN_COUNT)
                    .find(|&chain_index| {
                        (chains[chain_index].0.iter()).all(|&id| index.graph.includes(clock, id))
                    });
            let mut clocks = chain_index.map_or_else(Vec::new, |found| chains.remove(found).1);
            clocks.push(clock);
            chains.push((tips, clocks));
        }
        Ok(chains.into_iter().map(|(_, clocks)| clocks).collect())
    }

    /// Calls `visit` with the ID of each message and comment, adjacent chunks of it, and their text.
    /// A text of up to `max_text_bytes` that its writer, a marker or a head shows is whole in some call.
    pub(super) fn visit_messages(
        &mut self,
        max_text_bytes: usize,
        mut visit: impl FnMut(DeltaId, &[MessageChunk], &str),
    ) -> Result<Option<SearchGap>> {
        let (mut missing_count, mut chains) = (0, Vec::new());
        for stream in self.list_text_streams() {
            let runs = match self.load_stream(&stream) {
                Err(Error::MissingTranscript(_)) => {
                    missing_count += 1;
                    continue;
                }
                result => result?,
            };
            let mut visit_chunks = |chunks: &[MessageChunk]| {
                let text = String::from_iter(chunks.iter().map(MessageChunk::get_text));
                visit(stream[0].0, chunks, &text);
            };
            visit_chunks(&Vec::from_iter(runs.iter().flat_map(list_chunks)));
            let is_linear = runs.is_sorted_by(|previous, next| {
                (self.index.graph).is_ancestor(previous.header.get_last_id(), next.header.id)
            });
            if is_linear {
                continue;
            }
            if chains.is_empty() {
                chains = self.list_version_chains()?;
            }
            visit_concurrent_chunks(&self.index, &runs, &chains, max_text_bytes, visit_chunks);
        }
        Ok((missing_count > 0).then_some(SearchGap::MissingMessages(missing_count)))
    }

    /// Locates the occurrences of `pattern` in `message` in the other messages with its external ID whose
    /// text is a prefix of its own. One that ends inside an occurrence would no longer be hidden.
    fn locate_in_truncated_aliases(
        &mut self,
        message: DeltaId,
        pattern: &str,
    ) -> Result<Vec<TextRange>> {
        let (header, mut matches) = (self.get_run_header(message)?, Vec::new());
        let Some(external_id) = header.get_external_id() else {
            return Ok(matches);
        };
        self.update_external_ids()?;
        let aliases = self.list_external_messages(external_id, None, Some(message))?;
        if aliases.is_empty() {
            return Ok(matches);
        }
        let join_text = |runs: &[Run]| {
            String::from_iter(runs.iter().flat_map(list_chunks).map(|chunk| chunk.text))
        };
        let text = join_text(&self.load_stream(&list_message_stream(&self.index, message))?);
        let ranges = find_occurrences(&text, pattern);
        for alias in aliases {
            let runs = self.load_stream(&list_message_stream(&self.index, alias))?;
            if text.starts_with(&join_text(&runs)) {
                let chunks = Vec::from_iter(runs.iter().flat_map(list_chunks));
                matches.extend(locate_ranges(&chunks, &ranges));
            }
        }
        Ok(matches)
    }

    pub(super) fn search_messages(
        &mut self,
        pattern: &str,
        occurrences: &mut Occurrences,
    ) -> Result<()> {
        let mut matches = Vec::new();
        let gap = self.visit_messages(pattern.len(), |message, chunks, text| {
            let ranges = find_occurrences(text, pattern);
            if ranges.is_empty() {
                return;
            }
            occurrences.messages.insert(message);
            matches.extend(locate_ranges(chunks, &ranges));
        })?;
        for &message in &occurrences.messages {
            match self.locate_in_truncated_aliases(message, pattern) {
                // `gap` reports the pending text.
                Err(Error::MissingTranscript(_)) if gap.is_some() => {}
                result => matches.extend(result?),
            }
        }
        matches.sort_unstable();
        matches.dedup();
        occurrences.redaction.ranges.append(&mut matches);
        occurrences.gaps.extend(gap);
        Ok(())
    }
}
