//! Extends the redaction of a message to the copies that its search did not see.
//!
//! Two stores can record one event concurrently, under one external ID. A list hides one copy only
//! while it is a prefix of the other, so erasing a single copy would reveal the second.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::{Operation, REDACTION_PLACEHOLDER, TextRange};
use cdg_graph::DeltaId;

use super::Redaction;
use super::message_search::{list_chunks, list_message_stream};
use crate::{Document, Error, Result, Source};

/// A character of a message.
struct Character {
    value: char,
    range: TextRange,
}

/// Lists the ranges of those of `characters` that are no placeholders yet.
fn list_ranges<'a>(characters: impl Iterator<Item = &'a Character>) -> Vec<TextRange> {
    let characters = characters.filter(|character| character.value != REDACTION_PLACEHOLDER);
    let mut ranges = Vec::<TextRange>::new();
    for &Character { range, .. } in characters {
        match ranges.last_mut() {
            Some(last)
                if (last.delta, last.offset + last.length) == (range.delta, range.offset) =>
            {
                last.length += 1
            }
            _ => ranges.push(range),
        }
    }
    ranges
}

impl<S: Source> Document<S> {
    /// Locates the text that is erased in one message, and not in another with its external ID. If
    /// `is_erased_whole` holds for that ID, this is all text of those messages. Returns the redactions
    /// by the author of the one that they extend.
    pub fn locate_message_copies(
        &mut self,
        is_erased_whole: impl Fn(&str) -> bool,
    ) -> Result<BTreeMap<Arc<str>, Redaction>> {
        let mut authors = BTreeMap::new();
        for id in self.index.redactions.ids.clone() {
            let header = self.get_run_header(id)?;
            if let Operation::Redact { ranges, .. } = &header.operation {
                authors.extend((ranges.iter()).map(|range| (range.delta, header.author.clone())));
            }
        }
        let mut redactions = BTreeMap::<_, Redaction>::new();
        if authors.is_empty() {
            return Ok(redactions);
        }
        for stream in self.list_text_streams() {
            let find_author =
                |&(id, count): &(DeltaId, u32)| authors.range(id..id.advance_by(count)).next();
            let Some((_, author)) = stream.iter().find_map(find_author) else {
                continue;
            };
            let ranges = match self.locate_in_copies(stream[0].0, &is_erased_whole) {
                // A search of the thread reports the pending text.
                Err(Error::MissingTranscript(_)) => continue,
                result => result?,
            };
            (redactions.entry(author.clone()).or_default().ranges).extend(ranges);
        }
        redactions.retain(|_, redaction| !redaction.is_empty());
        Ok(redactions)
    }

    fn locate_in_copies(
        &mut self,
        message: DeltaId,
        is_erased_whole: impl Fn(&str) -> bool,
    ) -> Result<Vec<TextRange>> {
        let (header, mut ranges) = (self.get_run_header(message)?, Vec::new());
        let Some(external_id) = header.get_external_id() else {
            return Ok(ranges);
        };
        self.update_external_ids()?;
        let copies = self.list_external_messages(external_id, None, Some(message))?;
        if is_erased_whole(external_id) {
            for copy in copies.into_iter().chain([message]) {
                ranges.extend(list_ranges(self.read_characters(copy)?.iter()));
            }
            return Ok(ranges);
        }
        for copy in copies {
            let (original, copy) = (self.read_characters(message)?, self.read_characters(copy)?);
            let pairs = original.iter().zip(&copy);
            let is_prefix = pairs.clone().all(|(original, copy)| {
                original.value == copy.value || self.is_erased(original) || self.is_erased(copy)
            });
            let erased_pairs = pairs.filter(|(original, _)| is_prefix && self.is_erased(original));
            ranges.extend(list_ranges(erased_pairs.map(|(_, copy)| copy)));
        }
        Ok(ranges)
    }

    fn is_erased(&self, character: &Character) -> bool {
        let TextRange { delta, offset, .. } = character.range;
        let mut ranges = (self.index.redactions.ranges.get(&delta).into_iter()).flatten();
        character.value == REDACTION_PLACEHOLDER
            && ranges.any(|range| range.offset <= offset && offset - range.offset < range.length)
    }

    fn read_characters(&mut self, message: DeltaId) -> Result<Vec<Character>> {
        let runs = self.load_stream(&list_message_stream(&self.index, message))?;
        let characters = runs.iter().flat_map(list_chunks).flat_map(|chunk| {
            (chunk.text.chars().zip(0..)).map(move |(value, offset)| Character {
                value,
                range: TextRange {
                    delta: chunk.delta,
                    offset,
                    length: 1,
                },
            })
        });
        Ok(characters.collect())
    }
}
