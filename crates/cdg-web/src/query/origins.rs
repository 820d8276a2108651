//! From a character to the message that first wrote it, and to the one that moved it.

use cdg_client::{Authorship, find_newest_character, trace_stored_origins};
use cdg_core::{CharacterPosition, ErrorKind, Unit};
use cdg_delta::{CharacterId, FileId, Origin};
use cdg_graph::DeltaId;
use serde_json::json;

use super::indexed_causes::IndexedCauses;
use super::messages::MAX_SUMMARY_LENGTH;
use super::{CharacterKey, FileKey, QueryReader, Result};
use crate::WebError;

struct TracedCharacter {
    file: FileId,
    character: CharacterId,
    offset: u64,
    origin: Origin,
    indexed: IndexedCauses,
    /// For a whole line: its last change, if that only deleted text.
    line_deletion: Option<DeltaId>,
}

impl QueryReader<'_> {
    pub(super) fn trace_range(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result {
        let traced = self.find_newest_character(version, path, offset, length)?;
        self.describe_trace(version, &traced, "visible", Some(traced.offset))
    }

    /// Moved or restored text is traced where `version` shows it, and other text that it does not
    /// show in the version of its own delta.
    pub(super) fn trace_character(
        &mut self,
        version: &[DeltaId],
        file: FileId,
        character: CharacterId,
        is_line: bool,
    ) -> Result {
        let state = match self.locate_character(version, file, character)? {
            Some(position) if position.is_deleted => "deleted",
            Some(position) => return self.trace_position(version, &position, is_line),
            None => "unwritten",
        };
        if let Some(copy) = self.document.follow_character(version, file, character)? {
            return self.trace_position(version, &copy, is_line);
        }
        let own_version = [character.delta];
        let position = self.locate_character(&own_version, file, character)?;
        let position = position
            .filter(|position| !position.is_deleted)
            .ok_or_else(|| {
                let key = String::from(CharacterKey(character));
                WebError::new(
                    ErrorKind::NotFound,
                    format!("file {file} has no character {key}"),
                )
            })?;
        let traced =
            self.find_newest_character(&own_version, &position.path, position.offset, 1)?;
        self.describe_trace(version, &traced, state, None)
    }

    fn trace_position(
        &mut self,
        version: &[DeltaId],
        position: &CharacterPosition,
        is_line: bool,
    ) -> Result {
        let path = &*position.path;
        let mut traced = self.find_newest_character(version, path, position.offset, 1)?;
        if is_line {
            let (offset, length) = self.find_line_range(version, path, position.offset)?;
            traced.line_deletion = self.find_line_deletion(version, path, offset, length)?;
        }
        self.describe_trace(version, &traced, "visible", Some(traced.offset))
    }

    /// Returns the offset and the length of the line that has `offset`, with its line break and
    /// without a byte-order mark. The end of the text belongs to its last line.
    pub(super) fn find_line_range(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
    ) -> Result<(u64, u64)> {
        let text = self.document.read_file(version, path)?;
        let unmarked_text = text.strip_prefix('\u{feff}');
        let (mut start, mut length) = (u64::from(unmarked_text.is_some()), 0);
        for line in unmarked_text.unwrap_or(&text).split_inclusive('\n') {
            (start, length) = (start + length, line.chars().count() as u64);
            if offset < start + length {
                break;
            }
        }
        // A range beyond the text is reported by the caller's query.
        Ok(match offset > start + length {
            true => (offset, 1),
            false => (start, length),
        })
    }

    fn find_line_deletion(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result<Option<DeltaId>> {
        let deletions = (self.document).list_line_deletions(version, path, offset, Some(length))?;
        Ok(deletions.last().map(|deletion| deletion.delta))
    }

    pub(super) fn locate_character(
        &mut self,
        version: &[DeltaId],
        file: FileId,
        character: CharacterId,
    ) -> Result<Option<CharacterPosition>> {
        let mut positions =
            self.document
                .locate_characters(version, file, &[character], Unit::Scalar)?;
        Ok(positions.pop().flatten())
    }

    fn find_newest_character(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result<TracedCharacter> {
        let (document, range) = (&mut *self.document, offset..offset + length);
        let characters = document.list_characters(version, path, offset, Some(length))?;
        let file = document.map_file(version, path, |reader| Ok(reader.get_entry().file))?;
        let imports = document.list_imports(version)?.into_iter();
        let imports = Vec::from_iter(imports.map(|(delta, _)| delta));
        let has_imported_text = characters
            .iter()
            .any(|span| imports.contains(&span.character.delta));
        let spans = match self
            .sources
            .import_tracer
            .as_ref()
            .filter(|_| has_imported_text)
        {
            Some(trace_text) => trace_text(document, version, path, offset, length)?,
            None => trace_stored_origins(document, &[(file, &characters)])?,
        };
        let text = document.read_file(version, path)?;
        let selection = String::from_iter(text.chars().skip(offset as usize).take(length as usize));
        let is_line =
            length > 1 && (selection.ends_with('\n') || range.end == text.chars().count() as u64);
        let (newest_offset, span) = find_newest_character(
            document, &imports, &spans, offset, &selection,
        )
        .ok_or_else(|| {
            let message = format!("file {path:?} has no character at offset {offset}");
            WebError::new(ErrorKind::OutOfRange, message)
        })?;
        let line_deletion = match is_line {
            true => self.find_line_deletion(version, path, offset, length)?,
            false => None,
        };
        let indexed = self.find_indexed_causes(version, path, range, &span.origin);
        let offset = indexed.offset.unwrap_or(newest_offset);
        let span = &spans[spans.partition_point(|span| span.offset + span.length <= offset)];
        let index = characters.partition_point(|other| other.offset + other.length <= offset);
        let mut character = characters[index].character;
        character.offset += (offset - characters[index].offset) as u32;
        Ok(TracedCharacter {
            file,
            character,
            offset,
            origin: span.origin.clone(),
            indexed,
            line_deletion,
        })
    }

    /// The `cause` is null if it is in another thread, which needs its own authorization.
    fn describe_trace(
        &mut self,
        version: &[DeltaId],
        traced: &TracedCharacter,
        state: &str,
        offset: Option<u64>,
    ) -> Result {
        let TracedCharacter {
            character, origin, ..
        } = traced;
        let is_local = origin.thread.as_deref() == Some(self.document.get_source().get_thread());
        let cause = is_local.then(|| self.describe_cause(version, origin.character.delta));
        let is_moved = origin.character.delta != character.delta;
        let moved_by = is_moved.then(|| self.describe_cause(version, character.delta));
        let shortened_by = (traced.line_deletion).map(|delta| self.describe_cause(version, delta));
        Ok(json!({
            "shortened_by": shortened_by.transpose()?,
            "file": FileKey(traced.file),
            "character": CharacterKey(*character),
            "state": state,
            "offset": offset,
            "origin": {
                "thread": origin.thread,
                "delta": origin.character.delta,
                "authorship": Authorship::from(origin.author.clone()),
                "certainty": origin.certainty,
                "cause": cause.transpose()?,
            },
            "moved_by": moved_by.transpose()?,
            "indexed_causes": traced.indexed.causes,
            "warning": traced.indexed.warning,
        }))
    }

    pub(super) fn describe_cause(&mut self, version: &[DeltaId], delta: DeltaId) -> Result {
        let (message, certainty, _) = self.document.get_cause(delta)?;
        let candidates = self.document.list_candidate_causes(delta).to_vec();
        let candidates = (candidates.iter())
            .map(|&candidate| self.describe_message(version, candidate, MAX_SUMMARY_LENGTH));
        let candidates = candidates.collect::<Result>()?;
        let mut cause = self.describe_delta(delta)?;
        cause["certainty"] = json!(certainty);
        cause["candidates"] = candidates;
        cause["chain"] = self.describe_chain(version, message)?;
        if self.document.has_incomplete_cause(delta) {
            cause["authorship"]["author"] = json!(cdg_delta::UNKNOWN_AUTHOR);
        }
        Ok(cause)
    }
}
