//! Finds the stored text behind what a user wants to erase.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_delta::{BlobId, Run, TextRange};
use cdg_graph::{DeltaId, Frontier};
use rustc_hash::FxHashMap;

use crate::cache::ChunkPart;
use crate::{Document, FileReader, Result, Source, Unit};

/// Stored text and blobs to erase.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Redaction {
    pub ranges: Vec<TextRange>,
    pub blobs: Vec<BlobId>,
}

impl Redaction {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.blobs.is_empty()
    }

    fn add_selection(&mut self, selection: Selection) {
        self.blobs.extend(selection.imported_blob);
        for (delta, ranges) in selection.insertions {
            self.ranges
                .extend(ranges.into_iter().map(|range| TextRange {
                    delta,
                    offset: range.start,
                    length: range.end - range.start,
                }));
        }
    }

    /// Sorts the items, drops empty and repeated ones, and joins ranges that touch.
    fn normalize(mut self) -> Self {
        self.blobs.sort_unstable();
        self.blobs.dedup();
        self.ranges.retain(|range| range.length > 0);
        self.ranges.sort_unstable();
        self.ranges.dedup_by(|next, range| {
            let is_touching =
                next.delta == range.delta && next.offset <= range.offset + range.length;
            if is_touching {
                range.length = range.length.max(next.offset + next.length - range.offset);
            }
            is_touching
        });
        self
    }
}

/// Characters of a file, by where they came from.
#[derive(Default)]
struct Selection {
    /// Ranges of the text that each delta inserted.
    insertions: BTreeMap<DeltaId, Vec<Range<u32>>>,
    imported_blob: Option<BlobId>,
}

/// Lists the occurrences of `pattern` in `text`, in Unicode scalar values.
fn find_occurrences(text: &str, pattern: &str) -> Vec<Range<u32>> {
    let length = pattern.chars().count() as u32;
    let (mut byte_offset, mut offset) = (0, 0);
    let ranges = text.match_indices(pattern).map(|(start, _)| {
        offset += text[byte_offset..start].chars().count() as u32;
        byte_offset = start;
        offset..offset + length
    });
    ranges.collect()
}

/// Lists the parts of the sorted, disjoint `ranges` inside `window`, relative to its start.
fn clip_ranges(ranges: &[Range<u32>], window: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let Range { start, end } = window;
    ranges[ranges.partition_point(|range| range.end <= start)..]
        .iter()
        .take_while(move |range| range.start < end)
        .map(move |range| range.start.max(start) - start..range.end.min(end) - start)
        .filter(|range| !range.is_empty())
}

impl FileReader<'_> {
    /// Selects the visible characters in the sorted, disjoint `ranges`.
    fn select_ranges(&mut self, ranges: &[Range<u32>]) -> Result<Selection> {
        let mut selection = Selection::default();
        if ranges.is_empty() {
            return Ok(selection);
        }
        // The characters of one delta keep their order, so counting them gives their indexes.
        let mut visited_counts = FxHashMap::<Option<DeltaId>, u32>::default();
        let mut offset = 0;
        let (graph, clock, base) = (&self.index.graph, self.clock, self.state.base);
        self.get_weave().visit_fragments(graph, clock, |fragment| {
            let span = fragment.span;
            let (origin_count, length) = if span.is_typed {
                (span.length, 1)
            } else {
                (1, span.length)
            };
            let visible_length = if fragment.deleters.is_empty() {
                length
            } else {
                0
            };
            for origin in
                (0..origin_count).map(|index| span.origin.map(|origin| origin.advance_by(index)))
            {
                let visited_count = visited_counts.entry(origin).or_default();
                for range in clip_ranges(ranges, offset..offset + visible_length) {
                    let range = *visited_count + range.start..*visited_count + range.end;
                    match origin {
                        Some(origin) => selection.insertions.entry(origin).or_default().push(range),
                        None => selection.imported_blob = base.map(|base| base.blob),
                    }
                }
                *visited_count += length;
                offset += visible_length;
            }
        })?;
        Ok(selection)
    }
}

impl<S: Source> Document<S> {
    /// Locates a range of a file, in Unicode scalar values. A blob is erased only as a whole, so
    /// imported text gives the imported blob, and a binary file gives its content.
    pub fn locate_file_range(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result<Redaction> {
        let mut redaction = Redaction::default();
        self.check_out(version)?;
        if let Some(blob) = self.tree.get_file(path)?.entry.blob {
            redaction.blobs.push(blob);
            return Ok(redaction);
        }
        let (clock, state) = self.open_text_file(version, path)?;
        let mut selections = self.map_text_files(vec![state], clock, |reader| {
            let range = reader
                .build_offset_map(Unit::Scalar)?
                .convert_to_scalars(offset, length);
            reader.select_ranges(&[range?])
        })?;
        redaction.add_selection(selections.remove(0));
        Ok(redaction.normalize())
    }

    /// Returns whether the file shows content of a blob that only another thread has redacted.
    pub fn has_foreign_erasure(&mut self, version: &[DeltaId], path: &str) -> Result<bool> {
        self.check_out(version)?;
        let Ok(state) = self.tree.get_file(path) else {
            return Ok(false);
        };
        let is_binary = state.entry.blob.is_some();
        let Some(blob) = state.entry.blob.or(state.base.map(|base| base.blob)) else {
            return Ok(false);
        };
        if self.index.redactions.blobs.contains(&blob)
            || !self.loader.source.is_blob_erased(blob)?
        {
            return Ok(false);
        }
        let length = if is_binary {
            0
        } else {
            self.get_file_length(version, path, Unit::Scalar)?
        };
        Ok(!self
            .locate_file_range(version, path, 0, length)?
            .blobs
            .is_empty())
    }

    /// Locates the whole text of `message`, its chunks and the other messages with its external ID.
    pub fn locate_message(&mut self, message: DeltaId) -> Result<Redaction> {
        self.index.check_message(message)?;
        let mut messages = vec![message];
        if let Some(external_id) = self.get_run_header(message)?.get_external_id() {
            self.update_external_ids()?;
            messages.extend(self.list_external_messages(external_id, None, Some(message))?);
        }
        let stream = messages
            .into_iter()
            .flat_map(|message| self.index.list_message_ranges(message, None));
        let runs = self.load_stream(&Vec::from_iter(stream))?;
        let ranges = runs
            .iter()
            .flat_map(|run| run.locate_text(std::iter::once(0..u32::MAX)));
        Ok(Redaction {
            ranges: ranges.collect(),
            blobs: Vec::new(),
        }
        .normalize())
    }

    /// Locates `text` in every message, comment and blob, in the files at each branch head, and in
    /// what each actor inserted into each file, deleted text included. It reads the whole thread.
    pub fn locate_text(&mut self, text: &str) -> Result<Redaction> {
        let mut redaction = Redaction::default();
        if !text.is_empty() {
            self.search_runs(text, &mut redaction)?;
            self.search_blobs(text, &mut redaction)?;
            self.search_branch_heads(text, &mut redaction)?;
        }
        Ok(redaction.normalize())
    }

    /// Lists sequences of delta ranges whose concatenated text was written as one stream.
    fn list_text_streams(&self) -> Vec<Vec<(DeltaId, u32)>> {
        let (index, mut streams) = (&self.index, Vec::new());
        for (actor, length) in index.graph.list_actors() {
            for &sequence in index.runs.list_messages(actor, 0..length) {
                let mut ranges =
                    Vec::from_iter(index.list_message_ranges(DeltaId { actor, sequence }, None));
                ranges[1..].sort_by_key(|&(id, _)| index.get_order_key(id));
                streams.push(ranges);
            }
        }
        let comments = index.comments.values().flatten();
        streams.extend(comments.map(|comment| vec![(index.runs[comment.run].get_id(), 1)]));
        for record in index.files.list_records() {
            let runs = record.splice_runs.iter().map(|&run| &index.runs[run]);
            let mut ranges = Vec::from_iter(runs.map(|run| (run.get_id(), run.delta_count)));
            ranges.sort_unstable();
            let groups = ranges.chunk_by(|first, second| first.0.actor == second.0.actor);
            streams.extend(groups.map(<[_]>::to_vec));
        }
        streams.sort_by_cached_key(|ranges| {
            (index.graph.get_actor_number(ranges[0].0.actor), ranges[0].0)
        });
        streams
    }

    fn load_stream(&mut self, ranges: &[(DeltaId, u32)]) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for &(id, count) in ranges {
            runs.append(&mut self.loader.load_runs(
                &self.index,
                id,
                count,
                ChunkPart::Transcript,
            )?);
        }
        Ok(runs)
    }

    fn search_runs(&mut self, pattern: &str, redaction: &mut Redaction) -> Result<()> {
        for stream in self.list_text_streams() {
            let runs = self.load_stream(&stream)?;
            let text: String = runs.iter().map(|run| run.body.get_text()).collect();
            let (occurrences, mut offset) = (find_occurrences(&text, pattern), 0);
            for run in runs {
                let end = offset + run.body.get_text().chars().count() as u32;
                redaction
                    .ranges
                    .extend(run.locate_text(clip_ranges(&occurrences, offset..end)));
                offset = end;
            }
        }
        Ok(())
    }

    fn search_blobs(&mut self, pattern: &str, redaction: &mut Redaction) -> Result<()> {
        self.check_out(&self.index.graph.get_frontier())?;
        let written_blobs = self
            .index
            .files
            .list_records()
            .iter()
            .flat_map(|record| record.blob.list_values())
            .flatten();
        let blobs: BTreeSet<_> = self
            .tree
            .list_imported_blobs()
            .chain(written_blobs.copied())
            .collect();
        for blob in blobs {
            let content = self
                .loader
                .read_blob(&self.index, blob)?
                .unwrap_or_default();
            if String::from_utf8_lossy(&content).contains(pattern) {
                redaction.blobs.push(blob);
            }
        }
        Ok(())
    }

    /// Finds occurrences that several actors, or edits out of order, assembled.
    fn search_branch_heads(&mut self, pattern: &str, redaction: &mut Redaction) -> Result<()> {
        let mut heads = self
            .list_branches()
            .iter()
            .map(|branch| self.get_head(branch))
            .collect::<Result<Vec<_>>>()?;
        heads.sort_by_cached_key(|head| head.iter().map(|&id| self.index.get_order_key(id)).max());
        let mut previous_head = Frontier::default();
        for head in heads {
            let changes = self.list_changed_files(&previous_head, &head)?;
            let clock = self.check_out(&head)?;
            let states = self.tree.select_states(
                changes
                    .into_iter()
                    .filter_map(|change| Some(change.new?.file)),
            );
            let selections = self.map_text_files(states, clock, |reader| {
                let occurrences = find_occurrences(&reader.read_text()?, pattern);
                reader.select_ranges(&occurrences)
            })?;
            for selection in selections {
                redaction.add_selection(selection);
            }
            previous_head = head;
        }
        Ok(())
    }
}
