//! Finds the placeholders that a redaction has put into a replacement which its search did not see.
//!
//! A search omits the characters that a replacement shares with the secret. So if a version shows only
//! a part of an erased text, the edit that deleted the rest may have been unknown to that search.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::{BlobRange, FileId, Operation, TextRange};
use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::{Deleter, Weave};

use super::replacements::get_min_fragment_length;
use super::selection::Selection;
use super::{clip_ranges, subtract_ranges};
use crate::cache::ChunkPart;
use crate::query::characters::visit_indexed_fragments;
use crate::query::join_ranges;
use crate::tree::FileState;
use crate::{Document, Error, Result, Source};

/// The placeholders that a version shows of one erased text, of which an edit has deleted the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remnant {
    /// Sorted ranges of the file's scalars.
    pub ranges: Vec<Range<u32>>,
    /// Whether they are so few that a search would have kept them unreported.
    pub is_short: bool,
    /// The author, the branch and the delta of each such edit.
    pub editors: BTreeSet<(Arc<str>, Arc<str>, DeltaId)>,
}

/// Characters that are adjacent in the weave, and have one inserting delta.
#[derive(Clone)]
struct Piece {
    /// `None` for imported text.
    origin: Option<DeltaId>,
    deleters: Vec<DeltaId>,
    /// The number of visible characters before the piece.
    offset: u32,
    /// The indexes of the characters in the text of `origin`.
    indexes: Range<u32>,
}

impl Piece {
    fn is_visible_with(&self, graph: &Graph, inserters: [Option<DeltaId>; 2]) -> bool {
        let is_included =
            |id: DeltaId| (inserters.iter().flatten()).any(|&tip| graph.is_ancestor(id, tip));
        self.origin.is_none_or(is_included) && !self.deleters.iter().copied().any(is_included)
    }
}

/// The pieces of one erased text, in the order of the weave.
struct ErasedText(Vec<Piece>);

impl ErasedText {
    fn list_visible_ranges(&self) -> Vec<Range<u32>> {
        let visible = self.0.iter().filter(|piece| piece.deleters.is_empty());
        let mut ranges = Vec::from_iter(
            visible.map(|piece| piece.offset..piece.offset + piece.indexes.len() as u32),
        );
        join_ranges(&mut ranges);
        ranges
    }

    /// Lists the deletions of its characters, except those that the search saw: it has erased a
    /// visible character that was inserted with or after them.
    fn list_unseen_deleters(&self, graph: &Graph) -> BTreeSet<DeltaId> {
        let visible = self.0.iter().filter(|piece| piece.deleters.is_empty());
        let tips = graph.reduce_frontier(&Vec::from_iter(visible.filter_map(|piece| piece.origin)));
        let is_seen = |id: DeltaId| (tips.iter()).any(|&tip| graph.is_ancestor(id, tip));
        (self.0.iter().flat_map(|piece| &piece.deleters).copied())
            .filter(|&id| !is_seen(id))
            .collect()
    }
}

fn list_pieces(weave: &mut Weave, graph: &Graph, clock: Clock) -> Result<Vec<Piece>> {
    let mut pieces = Vec::new();
    visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
        let span = fragment.span;
        let list_deleters = |index: u32| {
            let get_id = |deleter: &Deleter| DeltaId {
                sequence: (deleter.id.sequence).saturating_add_signed(deleter.step * index as i32),
                ..deleter.id
            };
            fragment.deleters.iter().map(get_id).collect()
        };
        match span.origin.filter(|_| span.is_typed) {
            Some(origin) => pieces.extend((0..span.length).map(|index| Piece {
                origin: Some(origin.advance_by(index)),
                deleters: list_deleters(index),
                offset: fragment.offset + index,
                indexes: 0..1,
            })),
            None => pieces.push(Piece {
                origin: span.origin,
                deleters: list_deleters(0),
                offset: fragment.offset,
                indexes: first_index..first_index + span.length,
            }),
        }
    })?;
    Ok(pieces)
}

/// Groups the characters of `pieces` that are `erased`. Two of them are in one text if they were
/// adjacent in the first version that had both, so a typed text is one, despite corrections.
fn list_erased_texts(
    pieces: &[Piece],
    graph: &Graph,
    erased: &BTreeMap<Option<DeltaId>, Vec<Range<u32>>>,
) -> Vec<ErasedText> {
    let mut texts = Vec::<ErasedText>::new();
    // The first of `pieces` with a character that follows the last erased one.
    let mut gap_start = 0;
    for (piece_index, piece) in pieces.iter().enumerate() {
        let ranges = erased.get(&piece.origin).map_or(&[][..], Vec::as_slice);
        for range in clip_ranges(ranges, piece.indexes.clone()) {
            let part = Piece {
                offset: piece.offset + range.start,
                indexes: piece.indexes.start + range.start..piece.indexes.start + range.end,
                ..piece.clone()
            };
            let gap = &pieces[gap_start..piece_index + usize::from(range.start > 0)];
            gap_start = piece_index + usize::from(part.indexes.end == piece.indexes.end);
            let is_continued = |text: &&mut ErasedText| {
                let inserters = [text.0.last().and_then(|last| last.origin), part.origin];
                !(gap.iter()).any(|piece| piece.is_visible_with(graph, inserters))
            };
            match texts.last_mut().filter(is_continued) {
                Some(text) => text.0.push(part),
                None => texts.push(ErasedText(vec![part])),
            }
        }
    }
    texts
}

impl<S: Source> Document<S> {
    /// Lists the text files at `version` that have both splices and redacted text.
    pub fn list_edited_redacted_paths(&mut self, version: &[DeltaId]) -> Result<Vec<Arc<str>>> {
        let redacted_paths = BTreeSet::from_iter(self.list_redacted_paths(version)?);
        let records = self.index.files.list_records().iter();
        let edited_files = records
            .filter(|record| record.splice_count > 0)
            .map(|record| record.id);
        let mut paths = Vec::new();
        for state in self.tree.select_states(edited_files) {
            if state.entry.blob.is_none()
                && (redacted_paths.contains(&state.entry.path)
                    || !self.list_imported_erasures(&state)?.is_empty())
            {
                paths.push(state.entry.path);
            }
        }
        Ok(paths)
    }

    /// Lists the remnants in the file at `path`. They omit the characters of any erased text that
    /// `version` shows whole.
    pub fn list_remnants(&mut self, version: &[DeltaId], path: &str) -> Result<Vec<Remnant>> {
        let clock = self.check_out(version)?;
        let state = self.tree.get_file(path)?;
        if state.entry.blob.is_some() {
            return Ok(Vec::new());
        }
        let erasures = self.list_erasures(&state)?;
        let result = self.map_weave(&state, &[clock], |index, weave, _| {
            let pieces = list_pieces(weave, &index.graph, clock)?;
            let texts = erasures.iter().flat_map(|erased| {
                let ranges = (erased.0.iter()).map(|(key, ranges)| (key.1, ranges.clone()));
                list_erased_texts(&pieces, &index.graph, &ranges.collect())
            });
            Ok(Vec::from_iter(texts.map(|text| {
                let deleters = text.list_unseen_deleters(&index.graph);
                (text, deleters)
            })))
        });
        let texts = match result {
            // No checkout can write this file either.
            Err(Error::MissingBlob(_) | Error::HistoryTooLong { .. }) => return Ok(Vec::new()),
            result => result?,
        };
        let (whole_texts, edited_texts): (Vec<_>, Vec<_>) =
            (texts.into_iter()).partition(|(_, deleters)| deleters.is_empty());
        let mut whole_ranges =
            Vec::from_iter((whole_texts.iter()).flat_map(|(text, _)| text.list_visible_ranges()));
        join_ranges(&mut whole_ranges);
        let mut remnants = Vec::new();
        for (text, deleters) in edited_texts {
            let visible_ranges = text.list_visible_ranges();
            let ranges = subtract_ranges(&visible_ranges, &whole_ranges);
            if ranges.is_empty() {
                continue;
            }
            let mut editors = BTreeSet::new();
            for deleter in deleters {
                let header = self.get_run_structure(deleter)?;
                editors.insert((header.author, header.branch, deleter));
            }
            let erased_count = text.0.iter().map(|piece| piece.indexes.len()).sum();
            let visible_count = visible_ranges.iter().map(Range::len).sum::<usize>();
            remnants.push(Remnant {
                ranges,
                is_short: visible_count < get_min_fragment_length(erased_count),
                editors,
            });
        }
        Ok(remnants)
    }

    /// Lists the erased ranges of the imported text of `state`, if they all count scalars.
    fn list_imported_erasures(&mut self, state: &FileState) -> Result<Vec<BlobRange>> {
        let Some(base) = state.base else {
            return Ok(Vec::new());
        };
        let ranges = self.loader.source.list_blob_ranges(base.blob)?;
        let is_known = !ranges.is_empty()
            && ranges.iter().all(|range| range.is_text)
            && !self.loader.source.is_blob_erased(base.blob)?;
        Ok(if is_known { ranges } else { Vec::new() })
    }

    /// Selects what each redaction has erased in the file of `state`. The deltas of one redaction
    /// have one time, and each range that another thread erased counts as a redaction.
    fn list_erasures(&mut self, state: &FileState) -> Result<Vec<Selection>> {
        let (file, imported_ranges) = (state.entry.file, self.list_imported_erasures(state)?);
        let mut foreign_ranges = BTreeSet::from_iter(&imported_ranges);
        let add_imported_range = |erased: &mut Selection, range: &BlobRange| {
            let end = range.offset.saturating_add(range.length);
            erased.add_range((file, None), range.offset..end);
        };
        let mut erasures = BTreeMap::<u64, Selection>::new();
        for id in self.index.redactions.ids.clone() {
            let header = self.get_run_header(id)?;
            if let Operation::Redact {
                ranges,
                blob_ranges,
                ..
            } = &header.operation
            {
                let erased = erasures.entry(header.time_ms).or_default();
                self.add_splice_ranges(erased, file, ranges.iter())?;
                for range in (blob_ranges.iter()).filter(|range| imported_ranges.contains(range)) {
                    add_imported_range(erased, range);
                    foreign_ranges.remove(range);
                }
            }
        }
        let mut erasures = Vec::from_iter(erasures.into_values());
        for range in foreign_ranges {
            let mut erased = Selection::default();
            add_imported_range(&mut erased, range);
            erasures.push(erased);
        }
        erasures.retain(|erased| !erased.0.is_empty());
        (erasures.iter_mut().flat_map(|erased| erased.0.values_mut())).for_each(join_ranges);
        Ok(erasures)
    }

    /// Adds those of `ranges` that name splices of `file` to `selection`, without joining them.
    pub(super) fn add_splice_ranges<'a>(
        &mut self,
        selection: &mut Selection,
        file: FileId,
        ranges: impl IntoIterator<Item = &'a TextRange>,
    ) -> Result<()> {
        let index = &self.index;
        for range in ranges {
            let id = range.delta;
            let record = (index.graph.contains(id)).then(|| index.runs.find_record(id));
            let number = record.flatten().and_then(|run| run.file);
            if number.is_none_or(|number| index.files[number].id != file) {
                continue;
            }
            // A range may continue into the later deltas of its save.
            let run = self.loader.load_run(index, id, ChunkPart::Files)?;
            let run = run.slice(id.sequence..run.header.get_end_sequence());
            let offsets = range.offset..range.offset.saturating_add(range.length);
            for part in run.locate_text([offsets]) {
                selection.add_range(
                    (file, Some(part.delta)),
                    part.offset..part.offset + part.length,
                );
            }
        }
        Ok(())
    }
}
