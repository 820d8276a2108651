//! The search of a whole thread for a text.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cdg_graph::DeltaId;

use super::{Redaction, clip_ranges};
use crate::{Document, Error, Result, Source};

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
    pub gaps: BTreeSet<SearchGap>,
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
}

/// Lists the occurrences of `pattern` in `text`, in Unicode scalar values.
pub(super) fn find_occurrences(text: &str, pattern: &str) -> Vec<Range<u32>> {
    let length = pattern.chars().count() as u32;
    let (mut byte_offset, mut offset) = (0, 0);
    let ranges = text.match_indices(pattern).map(|(start, _)| {
        offset += text[byte_offset..start].chars().count() as u32;
        byte_offset = start;
        offset..offset + length
    });
    ranges.collect()
}

impl<S: Source> Document<S> {
    /// Returns the redaction of [`Self::search_text`].
    pub fn locate_text(&mut self, text: &str) -> Result<Redaction> {
        Ok(self.search_text(text)?.redaction)
    }

    /// Finds `text` in every message, comment and blob, and in every version of every file. It also
    /// finds the prefixes from which `text` was typed. It reads the whole thread.
    pub fn search_text(&mut self, text: &str) -> Result<Occurrences> {
        let mut occurrences = Occurrences::default();
        if text.is_empty() {
            return Ok(occurrences);
        }
        self.search_messages(text, &mut occurrences)?;
        let mut selection = self.search_histories(text, &mut occurrences)?;
        self.search_blobs(text, &mut selection, &mut occurrences)?;
        self.resolve_selection(selection, &mut occurrences)?;
        let records = self.index.files.list_records().iter();
        let paths = records.flat_map(|record| record.path.list_values()).chain(
            self.tree
                .list_imported_files()
                .map(|(_, entry)| &entry.path),
        );
        let names = paths.cloned().chain(self.list_branches());
        occurrences.gaps.extend(
            names
                .filter(|name| name.contains(text))
                .map(SearchGap::Name),
        );
        Ok(occurrences)
    }

    /// Lists, for each message and comment, the ranges of deltas that hold its text.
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
        streams.sort_by_cached_key(|ranges| {
            (index.graph.get_actor_number(ranges[0].0.actor), ranges[0].0)
        });
        streams
    }

    fn search_messages(&mut self, pattern: &str, occurrences: &mut Occurrences) -> Result<()> {
        let mut missing_count = 0;
        for stream in self.list_text_streams() {
            let runs = match self.load_stream(&stream) {
                Err(Error::MissingTranscript(_)) => {
                    missing_count += 1;
                    continue;
                }
                result => result?,
            };
            let text: String = runs.iter().map(|run| run.body.get_text()).collect();
            let (ranges, mut offset) = (find_occurrences(&text, pattern), 0);
            if ranges.is_empty() {
                continue;
            }
            occurrences.messages.insert(stream[0].0);
            for run in runs {
                let end = offset + run.body.get_text().chars().count() as u32;
                occurrences
                    .redaction
                    .ranges
                    .extend(run.locate_text(clip_ranges(&ranges, offset..end)));
                offset = end;
            }
        }
        occurrences
            .gaps
            .extend((missing_count > 0).then_some(SearchGap::MissingMessages(missing_count)));
        Ok(())
    }
}
