//! Finds the stored text behind what a user wants to erase, and the text that has been erased.

mod blob_search;
mod erased;
mod history;
mod history_search;
mod message_copies;
mod message_search;
mod remnants;
mod replacements;
mod resolution;
mod search;
mod selection;
mod traversal;
mod widths;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::{BlobId, BlobRange, Run, TextRange};
use cdg_graph::DeltaId;

use self::blob_search::BinaryRanges;
pub use self::remnants::Remnant;
use self::replacements::SecretForms;
use self::replacements::list_covered_ranges;
use self::selection::Selection;
pub use self::traversal::TextBounds;
use crate::cache::ChunkPart;
use crate::query::join_ranges;
use crate::{Document, Error, Result, Source, Unit};

/// Stored text and blobs to erase.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Redaction {
    pub ranges: Vec<TextRange>,
    /// The blobs to erase as a whole.
    pub blobs: Vec<BlobId>,
    pub blob_ranges: Vec<BlobRange>,
}

impl Redaction {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.blobs.is_empty() && self.blob_ranges.is_empty()
    }

    /// Removes the characters of `excluded_ranges` from `blob_ranges`.
    pub fn exclude_blob_ranges(&mut self, excluded_ranges: &[BlobRange]) {
        let get_offsets = |range: &BlobRange| range.offset..range.offset + range.length;
        let mut excluded = BTreeMap::<_, Vec<_>>::new();
        for range in excluded_ranges {
            let ranges = excluded.entry((range.blob, range.is_text)).or_default();
            ranges.push(get_offsets(range));
        }
        excluded.values_mut().for_each(join_ranges);
        for range in std::mem::take(&mut self.blob_ranges) {
            let excluded = excluded.entry((range.blob, range.is_text)).or_default();
            let parts = subtract_ranges(&[get_offsets(&range)], excluded);
            self.blob_ranges.extend(parts.iter().map(|part| BlobRange {
                offset: part.start,
                length: part.len() as u32,
                ..range
            }));
        }
    }
}

/// Blobs, each with whether it is compressed.
pub type SearchedBlobs = BTreeMap<BlobId, bool>;

/// The result of a search for text to erase.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Occurrences {
    pub redaction: Redaction,
    /// The last path of each file that `redaction` changes in some version.
    pub paths: BTreeSet<Arc<str>>,
    /// The messages and comments that it changes.
    pub messages: BTreeSet<DeltaId>,
    /// The other threads from which some of the text was moved.
    pub origin_threads: BTreeSet<Arc<str>>,
    /// The imported characters that `redaction` omits, because a replacement of the text has them.
    /// The redactions of other threads with those blobs must omit them too.
    pub reused_blob_ranges: Vec<BlobRange>,
    pub gaps: BTreeSet<SearchGap>,
    /// The blobs that the search has read, with or without a match.
    pub searched_blobs: SearchedBlobs,
}

impl Occurrences {
    /// Omits from the redaction the `reused_ranges` of all threads, which include this one's. A copy
    /// that would then stay whole is erased entirely, unless `erased_ranges` has a part of it, so that
    /// each checkout finds the remnant of its replacement. Returns whether there is such a copy.
    pub fn exclude_reused_ranges(
        &mut self,
        reused_ranges: &[BlobRange],
        erased_ranges: &BTreeSet<BlobRange>,
    ) -> bool {
        fn group_offsets<'a>(
            ranges: impl IntoIterator<Item = &'a BlobRange>,
        ) -> BTreeMap<BlobId, Vec<Range<u32>>> {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for range in ranges.into_iter().filter(|range| range.is_text) {
                (groups.entry(range.blob).or_default())
                    .push(range.offset..range.offset + range.length);
            }
            groups.values_mut().for_each(join_ranges);
            groups
        }
        let (mut kept, mut erased) = (group_offsets(reused_ranges), group_offsets(erased_ranges));
        let mut whole_copies = group_offsets(
            self.redaction
                .blob_ranges
                .iter()
                .chain(&self.reused_blob_ranges),
        );
        for (blob, copies) in &mut whole_copies {
            let erased = erased.remove(blob).unwrap_or_default();
            let kept = subtract_ranges(&kept.remove(blob).unwrap_or_default(), &erased);
            *copies = list_covered_ranges(copies, kept);
        }
        let required = Vec::from_iter(whole_copies.iter().flat_map(|(&blob, copies)| {
            copies.iter().map(move |copy| BlobRange {
                blob,
                is_text: true,
                offset: copy.start,
                length: copy.len() as u32,
            })
        }));
        self.redaction.exclude_blob_ranges(reused_ranges);
        self.redaction.blob_ranges.extend(&required);
        self.redaction.blob_ranges.sort_unstable();
        !required.is_empty()
    }

    /// Adds the result of another search of the same thread.
    pub fn append(&mut self, mut other: Self) {
        self.redaction.ranges.append(&mut other.redaction.ranges);
        self.redaction.blobs.append(&mut other.redaction.blobs);
        (self.redaction.blob_ranges).append(&mut other.redaction.blob_ranges);
        self.paths.append(&mut other.paths);
        self.messages.append(&mut other.messages);
        self.origin_threads.append(&mut other.origin_threads);
        (self.reused_blob_ranges).append(&mut other.reused_blob_ranges);
        self.gaps.append(&mut other.gaps);
        self.searched_blobs.extend(other.searched_blobs);
    }
}

/// Something that may still hold the text after the redaction.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum SearchGap {
    #[error("file {0:?} is compressed, and its content was not searched")]
    CompressedFile(Arc<str>),
    #[error("file {0:?} was not searched, because some of its content is not in the local store")]
    MissingContent(Arc<str>),
    #[error("file {0:?} was not searched, because its history is too long to read")]
    OversizedFile(Arc<str>),
    #[error("{0} messages were not searched, because their text is not in the local store")]
    MissingMessages(usize),
    #[error("the text is in the name {0:?}, and names cannot be erased")]
    Name(Arc<str>),
    #[error(
        "file {path:?} on branch {branch:?} has part of the text in the value that replaced it, so that part was kept; --path erases it"
    )]
    ReusedFragment { path: Arc<str>, branch: Arc<str> },
    #[error(
        "file {0:?} was imported with part of the text, and other threads may share it, so that part was kept; --text erases it if you pass only that part"
    )]
    ImportedFragment(Arc<str>),
    #[error(
        "file {path:?} on branch {branch:?} gets placeholders in the value that replaced the text, because other replacements reuse all its other characters; the checkout that wrote the value keeps it, and `cdg add` records it there"
    )]
    ErasedReplacement { path: Arc<str>, branch: Arc<str> },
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

/// Lists the parts of `ranges` outside the sorted, disjoint `excluded`.
fn subtract_ranges(ranges: &[Range<u32>], excluded: &[Range<u32>]) -> Vec<Range<u32>> {
    let mut parts = Vec::new();
    for range in ranges {
        let mut start = range.start;
        for overlap in clip_ranges(excluded, range.clone()) {
            parts.push(start..range.start + overlap.start);
            start = range.start + overlap.end;
        }
        parts.push(start..range.end);
    }
    parts.retain(|part| !part.is_empty());
    parts
}

impl<S: Source> Document<S> {
    /// Locates a range of a file, and the text that it was moved from or to. The range counts
    /// Unicode scalar values, or the bytes of a binary file, whose whole blob has the `length` 0.
    pub fn locate_file_range(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result<Redaction> {
        Ok(self
            .search_file_range(version, path, offset, length)?
            .redaction)
    }

    /// As [`Self::locate_file_range`], with the paths that the redaction changes.
    pub fn search_file_range(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result<Occurrences> {
        self.search_file_range_with(version, path, offset, length, false)
    }

    /// As [`Self::search_file_range`]. With `keeps_replacements`, it omits the characters that a
    /// replacement of the range has reused, as a search for text does.
    pub fn search_file_range_with(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
        keeps_replacements: bool,
    ) -> Result<Occurrences> {
        let clock = self.check_out(version)?;
        let state = self.tree.get_file(path)?;
        let mut occurrences = Occurrences::default();
        let Some(blob) = state.entry.blob else {
            let (selection, text) = self.map_weave(&state, &[clock], |index, weave, offsets| {
                let offsets = offsets.get_map(weave, &index.graph, clock, Unit::Scalar)?;
                let range = offsets.convert_to_scalars(offset, length)?;
                let mut selection = Selection::default();
                selection.add_visible_text(
                    weave,
                    &index.graph,
                    clock,
                    state.entry.file,
                    std::slice::from_ref(&range),
                )?;
                let text = weave.read_text(&index.graph, clock)?;
                let characters = text.chars().skip(range.start as usize).take(range.len());
                Ok((selection, String::from_iter(characters)))
            })?;
            let is_head = self
                .list_head_clocks()?
                .iter()
                .any(|(_, head)| *head == clock);
            let secret = SecretForms::from_range(&text, is_head.then_some(clock));
            self.resolve_selection(
                selection,
                keeps_replacements.then_some(&secret),
                &mut occurrences,
            )?;
            return Ok(occurrences);
        };
        occurrences.paths.insert(state.entry.path);
        if length == 0 {
            occurrences.redaction.blobs.push(blob);
            return Ok(occurrences);
        }
        let content = self.read_file_bytes(version, path)?;
        let (end, byte_count) = (offset.saturating_add(length), content.len() as u64);
        if end > byte_count {
            return Err(Error::OffsetPastEnd {
                offset: end,
                length: byte_count,
                unit: Unit::Utf8,
            });
        }
        let ranges = Vec::from_iter(std::iter::once(offset as usize..end as usize));
        let ranges = BinaryRanges::new(blob, &content, ranges);
        occurrences.redaction.blob_ranges = self.select_blob_ranges(ranges)?;
        Ok(occurrences)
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
            ..Redaction::default()
        })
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
}
