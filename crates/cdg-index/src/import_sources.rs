//! Finds the lines in which git wrote the text that a thread has kept.
//!
//! A squash drops the commit between two threads. These lines then lead from the second to the first.

use std::collections::hash_map::Entry;

use cdg_client::TracedSpan;
use cdg_core::{CharacterSpan, Unit};
use cdg_delta::{CharacterId, FileId, Operation, Origin};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;

use crate::Result;
use crate::record::{
    ImportedLine, ImportedSpan, LineRecord, compute_fingerprint, compute_weight, hash_content,
};
use crate::source::Document;

/// Bounds the memory of the cache, which is emptied when it is full.
const MAX_CACHED_BYTES: usize = 64 << 20;

/// A file as one import or change by git has left it.
struct SourceFile {
    text: String,
    content_hash: u64,
    /// The causal depth of the last delta of that write.
    depth: u64,
    /// The start of each line, in Unicode scalar values and in bytes.
    line_starts: Vec<(u64, usize)>,
    /// Sorted by their first characters.
    spans: Vec<CharacterSpan>,
}

/// Caches the files by the import or the git record that wrote them.
#[derive(Default)]
pub(crate) struct ImportSources {
    files: FxHashMap<(DeltaId, FileId), Option<SourceFile>>,
    cached_bytes: usize,
}

fn get_sort_key(character: CharacterId) -> (DeltaId, u32) {
    (character.delta, character.offset)
}

impl SourceFile {
    fn load(document: &mut Document<'_>, delta: DeltaId, origin: &Origin) -> Result<Option<Self>> {
        let (version, characters) = ([delta], [origin.character]);
        let positions =
            document.locate_characters(&version, origin.file, &characters, Unit::Scalar)?;
        let Some(position) = positions
            .into_iter()
            .flatten()
            .find(|found| !found.is_deleted)
        else {
            return Ok(None);
        };
        let text = document.read_file(&version, &position.path)?;
        let mut spans = document.list_characters(&version, &position.path, 0, None)?;
        spans.sort_unstable_by_key(|span| get_sort_key(span.character));
        let line_starts = text.split_inclusive('\n').scan((0, 0), |start, line| {
            let next = (start.0 + line.chars().count() as u64, start.1 + line.len());
            Some(std::mem::replace(start, next))
        });
        Ok(Some(Self {
            content_hash: hash_content(&text),
            depth: document.get_graph().get_depth(delta).map_or(0, u64::from),
            line_starts: line_starts.collect(),
            text,
            spans,
        }))
    }

    /// Returns the line of `character`, and the weight that precedes it there.
    fn locate_character(&self, character: CharacterId) -> Option<(ImportedLine, usize)> {
        let count = (self.spans)
            .partition_point(|span| get_sort_key(span.character) <= get_sort_key(character));
        let span =
            (self.spans[..count].last()).filter(|span| span.character.delta == character.delta)?;
        let distance = u64::from(character.offset - span.character.offset);
        let offset = (distance < span.length).then_some(span.offset + distance)?;
        let index = (self.line_starts.partition_point(|start| start.0 <= offset)).checked_sub(1)?;
        let (line_offset, line_byte) = self.line_starts[index];
        let text = self.text[line_byte..].split_inclusive('\n').next()?;
        let line = ImportedLine {
            content_hash: self.content_hash,
            index,
            fingerprint: compute_fingerprint(text),
            depth: self.depth,
        };
        let column = (offset - line_offset) as usize;
        Some((line, compute_weight(text.chars().take(column))))
    }
}

impl ImportSources {
    /// Lists the parts of the ascending `spans` from git that are in `lines`. `text` is the file in `version`.
    pub fn list_spans(
        &mut self,
        document: &mut Document<'_>,
        version: &[DeltaId],
        text: &str,
        lines: &[LineRecord],
        spans: &[TracedSpan],
    ) -> Result<Vec<ImportedSpan>> {
        let (texts, mut imported) = (Vec::from_iter(text.split_inclusive('\n')), Vec::new());
        for line in lines {
            let (mut characters, end_offset) = (texts[line.index].chars(), line.get_end_offset());
            let (mut offset, mut start) = (line.offset, 0);
            let first_index = spans.partition_point(|span| span.offset + span.length <= offset);
            for span in (spans[first_index..].iter()).take_while(|span| span.offset < end_offset) {
                let (first, end) = (
                    span.offset.max(offset),
                    end_offset.min(span.offset + span.length),
                );
                start += compute_weight(characters.by_ref().take((first - offset) as usize));
                let weight = compute_weight(characters.by_ref().take((end - first) as usize));
                let mut origin = span.origin.clone();
                origin.character.offset =
                    (origin.character.offset).saturating_add((first - span.offset) as u32);
                let file = self.load_file(document, version, &origin)?;
                let found = file.and_then(|file| file.locate_character(origin.character));
                imported.extend(found.map(|(source, source_start)| ImportedSpan {
                    line_index: line.index,
                    start,
                    weight,
                    source,
                    source_start,
                }));
                (offset, start) = (end, start + weight);
            }
        }
        Ok(imported)
    }

    /// Returns the file just after git wrote the character of `origin`.
    fn load_file(
        &mut self,
        document: &mut Document<'_>,
        version: &[DeltaId],
        origin: &Origin,
    ) -> Result<Option<&SourceFile>> {
        let delta = origin.character.delta;
        if !document.get_graph().contains(delta) {
            return Ok(None);
        }
        if self.cached_bytes > MAX_CACHED_BYTES {
            *self = Self::default();
        }
        let file = match self.files.entry((origin.message, origin.file)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let header = document.get_run_structure(delta)?;
                let last_delta = match header.operation {
                    Operation::Import { .. } => delta,
                    _ => document.find_last_git_write(version, header.cause)?,
                };
                let file = SourceFile::load(document, last_delta, origin)?;
                self.cached_bytes += file.as_ref().map_or(0, |file| file.text.len());
                entry.insert(file)
            }
        };
        Ok(file.as_ref())
    }
}
