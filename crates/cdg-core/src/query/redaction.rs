//! Finds the stored text behind what a user wants to erase.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_delta::{BlobId, RunBody, TextRange};
use cdg_graph::{DeltaId, Frontier};
use rustc_hash::FxHashMap;

use crate::cache::Overflow;
use crate::index::RunRecord;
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
    fn select_ranges(&mut self, ranges: &[Range<u32>]) -> Selection {
        let mut selection = Selection::default();
        if ranges.is_empty() {
            return selection;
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
        });
        selection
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
        let mut selections = self.map_text_files(vec![state], clock, Overflow::Save, |reader| {
            let range = reader
                .build_offset_map(Unit::Scalar)
                .convert_to_scalars(offset, length);
            range.map(|range| reader.select_ranges(&[range]))
        })?;
        self.locate_selection(&selections.remove(0)?, &mut redaction)?;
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

    /// Locates the whole text of `message`, its chunks and its aliases.
    pub fn locate_message(&mut self, message: DeltaId) -> Result<Redaction> {
        let index = &self.index;
        let message = index.get_message_number(message)?;
        let aliases = index.messages.list_aliases(&message).iter();
        let runs: Vec<_> = aliases
            .flat_map(|&alias| index.runs.list_runs(&index.messages[alias].text_runs))
            .collect();
        let bodies = self.loader.load_bodies(index, &runs)?;
        let ranges = runs.iter().zip(bodies).map(|(run, body)| TextRange {
            delta: run.get_id(),
            offset: 0,
            length: body.get_text().chars().count() as u32,
        });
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

    /// Lists sequences of runs whose concatenated text was written as one stream.
    fn list_text_streams(&self) -> Vec<Vec<RunRecord>> {
        let index = &self.index;
        let mut streams: Vec<_> = index
            .messages
            .list_messages(&index.graph, None)
            .map(|message| index.list_text_runs(message, None))
            .collect();
        streams.extend(
            index
                .comments
                .values()
                .flatten()
                .map(|comment| vec![index.runs[comment.run]]),
        );
        let get_actor = |run: &RunRecord| run.get_id().actor;
        for record in index.files.list_records() {
            let mut runs: Vec<_> = index.runs.list_runs(&record.splice_runs).collect();
            runs.sort_by_key(get_actor);
            streams.extend(
                runs.chunk_by(|first, second| get_actor(first) == get_actor(second))
                    .map(<[_]>::to_vec),
            );
        }
        streams.sort_by_key(|runs| runs[0].position);
        streams
    }

    fn search_runs(&mut self, pattern: &str, redaction: &mut Redaction) -> Result<()> {
        for runs in self.list_text_streams() {
            let bodies = self.loader.load_bodies(&self.index, &runs)?;
            let occurrences = find_occurrences(
                &bodies.iter().map(RunBody::get_text).collect::<String>(),
                pattern,
            );
            let mut offset = 0;
            for (run, body) in runs.iter().zip(&bodies) {
                let (run, end) = (
                    run.get_id(),
                    offset + body.get_text().chars().count() as u32,
                );
                let ranges = clip_ranges(&occurrences, offset..end);
                redaction.ranges.extend(ranges.map(|range| TextRange {
                    delta: run,
                    offset: range.start,
                    length: range.end - range.start,
                }));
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
            let selections = self.map_text_files(states, clock, Overflow::Save, |reader| {
                let occurrences = find_occurrences(&reader.read_text(), pattern);
                reader.select_ranges(&occurrences)
            })?;
            for selection in selections {
                self.locate_selection(&selection, redaction)?;
            }
            previous_head = head;
        }
        Ok(())
    }

    fn locate_selection(&mut self, selection: &Selection, redaction: &mut Redaction) -> Result<()> {
        redaction.blobs.extend(selection.imported_blob);
        let runs: BTreeSet<_> = selection
            .insertions
            .keys()
            .filter_map(|&delta| Some(self.index.runs.find_run(delta)?.get_id()))
            .collect();
        for run in runs {
            let body = self.get_run(run)?.body;
            let mut offset = 0;
            for (splice, delta_index) in body.list_splices().zip(0..) {
                for range in selection
                    .insertions
                    .get(&run.advance_by(delta_index))
                    .into_iter()
                    .flatten()
                {
                    redaction.ranges.push(TextRange {
                        delta: run,
                        offset: offset + range.start,
                        length: range.end - range.start,
                    });
                }
                offset += splice.text.chars().count() as u32;
            }
        }
        Ok(())
    }
}
