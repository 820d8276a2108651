//! Text in which each character has the ID under which it was written. Equal characters of two writes differ.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use cdg_client::Document;
use cdg_core::FileEntry;
use cdg_delta::{Certainty, CharacterId, FileId, Operation, Origin, Role};
use cdg_diff::{Replacement, diff_lines, diff_text};
use cdg_graph::DeltaId;

use super::writes_after_git::WritesAfterGit;
use crate::error::Result;
use crate::file_update::Hunk;
use crate::git_records::IMPORT_AUTHOR;

/// What the characters of one message in one file have in common.
#[derive(PartialEq, Eq, Hash)]
struct Writer {
    thread: Arc<str>,
    file: FileId,
    message: DeltaId,
    author: Arc<str>,
    certainty: Certainty,
    is_import: bool,
}

/// Consecutive characters of one delta.
#[derive(Clone)]
struct Span {
    /// The byte offset after the last character.
    end: usize,
    /// The writer and the first character. A converted line ending has neither.
    source: Option<(Arc<Writer>, CharacterId)>,
}

/// Identifies the text of a delta. All imports of a file share theirs.
type SourceKey<'a> = Option<(&'a str, FileId, Option<DeltaId>)>;

impl Span {
    fn get_key(&self) -> (SourceKey<'_>, u32) {
        let Some((writer, character)) = &self.source else {
            return (None, 0);
        };
        let delta = Some(character.delta).filter(|_| !writer.is_import);
        (Some((&writer.thread, writer.file, delta)), character.offset)
    }

    fn is_written_by_git(&self) -> bool {
        (self.source.as_ref())
            .is_some_and(|(writer, _)| writer.is_import || *writer.author == *IMPORT_AUTHOR)
    }
}

#[derive(Clone, Default)]
pub struct TrackedText {
    pub text: String,
    spans: Vec<Span>,
}

/// Returns whether `delta` only brings back the text of `origin`: git, a cdg command, a merge or the
/// start of a thread wrote it. What a call or a person writes again is their own write, unless git has just
/// changed the file. `writes_after_git` caches those writes.
fn is_carrying_write(
    document: &mut Document,
    version: &[DeltaId],
    file: FileId,
    delta: DeltaId,
    origin: &Origin,
    writes_after_git: &mut Option<WritesAfterGit>,
) -> Result<bool> {
    let header = document.get_run_structure(delta)?;
    if *header.author == *IMPORT_AUTHOR || document.is_merge_write(version, file, delta)? {
        return Ok(true);
    }
    if origin.file == file || origin.thread.is_some() {
        let writes = match writes_after_git {
            Some(writes) => writes,
            None => writes_after_git.insert(WritesAfterGit::read(document, version, file, &[])?),
        };
        if writes.contains(delta) {
            return Ok(true);
        }
    }
    Ok(match document.get_run(header.cause)?.header.operation {
        Operation::Message {
            role: Role::System,
            external_id,
        } => external_id.is_none() || origin.thread.is_some(),
        _ => false,
    })
}

impl TrackedText {
    /// Reads the IDs of `text`, which is that of the text file `entry` in `version`.
    pub fn read(
        document: &mut Document,
        version: &[DeltaId],
        entry: &FileEntry,
        text: &str,
    ) -> Result<Self> {
        let thread = Arc::<str>::from(document.get_source().get_thread());
        let imports = document.list_imports(version)?;
        let is_import = |delta| imports.iter().any(|(import, _)| *import == delta);
        let (mut spans, mut writers, mut end) = (Vec::new(), HashMap::new(), 0);
        let mut writes_after_git = None;
        for span in document.list_characters(version, &entry.path, 0, None)? {
            let characters = text[end..].chars().take(span.length as usize);
            end += characters.map(char::len_utf8).sum::<usize>();
            let (mut character, delta) = (span.character, span.character.delta);
            let (message, certainty, attribution) = document.get_cause(delta)?;
            let writer = match attribution.and_then(|found| found.origin.clone()) {
                Some(origin)
                    if is_carrying_write(
                        document,
                        version,
                        entry.file,
                        delta,
                        &origin,
                        &mut writes_after_git,
                    )? =>
                {
                    character.delta = origin.character.delta;
                    character.offset = character.offset.saturating_add(origin.character.offset);
                    Arc::new(Writer {
                        thread: origin.thread.unwrap_or_else(|| thread.clone()),
                        file: origin.file,
                        message: origin.message,
                        author: origin.author,
                        certainty: origin.certainty,
                        is_import: is_import(character.delta),
                    })
                }
                _ => {
                    let key = (delta.actor, message, certainty, is_import(delta));
                    if let std::collections::hash_map::Entry::Vacant(slot) = writers.entry(key) {
                        slot.insert(Arc::new(Writer {
                            thread: thread.clone(),
                            file: entry.file,
                            message,
                            author: document.get_run_structure(delta)?.author,
                            certainty,
                            is_import: key.3,
                        }));
                    }
                    writers[&key].clone()
                }
            };
            let source = Some((writer, character));
            spans.push(Span { end, source });
        }
        let text = text.to_owned();
        Ok(Self { text, spans })
    }

    /// Returns `text` as git would have written it in the delta with `sequence`.
    #[cfg(test)]
    pub fn create_git_text(text: &str, sequence: u32) -> Self {
        let delta = DeltaId::new(cdg_graph::ActorId(1), sequence);
        let writer = Writer {
            thread: "thread".into(),
            file: FileId::Created(delta),
            message: delta,
            author: IMPORT_AUTHOR.into(),
            certainty: Certainty::Exact,
            is_import: false,
        };
        let source = Some((Arc::new(writer), CharacterId { delta, offset: 0 }));
        let spans = vec![Span {
            end: text.len(),
            source,
        }];
        let text = text.to_owned();
        Self { text, spans }
    }

    /// Lists the parts of the spans within the byte range `range`, each with its own byte range.
    fn list_spans(&self, range: Range<usize>) -> impl Iterator<Item = (Range<usize>, Span)> {
        let first = self.spans.partition_point(|span| span.end <= range.start);
        (first..self.spans.len()).map_while(move |index| {
            let span_start = index
                .checked_sub(1)
                .map_or(0, |index| self.spans[index].end);
            let mut span = self.spans[index].clone();
            let part = span_start.max(range.start)..span.end.min(range.end);
            if let Some((_, character)) = &mut span.source {
                let skipped_count = self.text[span_start..part.start].chars().count();
                character.offset = character.offset.saturating_add(skipped_count as u32);
            }
            (!part.is_empty()).then_some((part, span))
        })
    }

    /// Appends the byte range `range` of `other`.
    pub fn append_range(&mut self, other: &Self, range: Range<usize>) {
        for (part, span) in other.list_spans(range) {
            self.text += &other.text[part];
            let end = self.text.len();
            self.spans.push(Span { end, ..span });
        }
    }

    /// Returns this text with each line ending replaced by `ending`, which has no ID.
    pub fn convert_line_endings(&self, ending: &str) -> Self {
        let (mut converted, mut start) = (Self::default(), 0);
        for line in self.text.split_inclusive('\n') {
            let content = line.strip_suffix("\r\n").or(line.strip_suffix('\n'));
            converted.append_range(self, start..start + content.unwrap_or(line).len());
            if content.is_some() {
                converted.text += ending;
                let end = converted.text.len();
                converted.spans.push(Span { end, source: None });
            }
            start += line.len();
        }
        converted
    }

    /// Gives the characters that git wrote the IDs of the corresponding ones of `source`. A commit
    /// carries no IDs from one thread to the next, so only the content connects them.
    pub fn adopt_ids(&self, source: &Self) -> Self {
        let (mut adopted, mut source_start, mut start) = (Self::default(), 0, 0);
        let last = Replacement {
            old: source.text.len()..source.text.len(),
            new: self.text.len()..self.text.len(),
        };
        for change in diff_text(&source.text, &self.text)
            .into_iter()
            .chain([last])
        {
            for (part, span) in self.list_spans(start..change.new.start) {
                let offset = source_start + (part.start - start);
                match span.is_written_by_git() {
                    true => adopted.append_range(source, offset..offset + part.len()),
                    false => adopted.append_range(self, part),
                }
            }
            (source_start, start) = (change.old.end, change.new.end);
            adopted.append_range(self, change.new);
        }
        adopted
    }

    /// Returns the byte ranges in which the IDs or the characters of `new` differ, in ascending order.
    pub fn diff_ids(&self, new: &Self) -> Vec<Replacement> {
        // Both texts are cut wherever a span of either starts or ends, so that two pieces are equal or disjoint.
        let mut sources = HashMap::<SourceKey<'_>, (usize, BTreeSet<u32>)>::new();
        for text in [self, new] {
            let mut start = 0;
            for span in &text.spans {
                let ((key, first), number) = (span.get_key(), sources.len());
                let length = text.text[start..span.end].chars().count() as u32;
                let (_, cuts) = sources.entry(key).or_insert((number, BTreeSet::new()));
                cuts.extend([first, first.saturating_add(length)]);
                start = span.end;
            }
        }
        let [(old_pieces, old_offsets), (new_pieces, new_offsets)] = [self, new].map(|text| {
            let (mut pieces, mut offsets, mut start) = (Vec::new(), vec![0], 0);
            for span in &text.spans {
                let (key, mut index) = span.get_key();
                let (number, cuts) = &sources[&key];
                while start < span.end {
                    let next = cuts.range(index..).find(|&&cut| cut > index).copied();
                    let rest = &text.text[start..span.end];
                    let cut =
                        next.and_then(|next| rest.char_indices().nth((next - index) as usize));
                    let piece = cut.map_or(rest, |(length, _)| &rest[..length]);
                    pieces.push(format!("{number} {index} {piece}"));
                    (start, index) = (start + piece.len(), next.unwrap_or(index));
                    offsets.push(start);
                }
            }
            (pieces, offsets)
        });
        let [old_pieces, new_pieces] = [&old_pieces, &new_pieces]
            .map(|pieces| Vec::from_iter(pieces.iter().map(|piece| &**piece)));
        let changes = diff_lines(&old_pieces, &new_pieces).into_iter();
        Vec::from_iter(changes.map(|change| Replacement {
            old: old_offsets[change.old.start]..old_offsets[change.old.end],
            new: new_offsets[change.new.start]..new_offsets[change.new.end],
        }))
    }

    /// Lists the splices of `thread` that turn this text into `new`. Their origins keep its IDs.
    pub fn list_hunks(&self, new: &Self, thread: &str) -> Vec<Hunk> {
        let mut hunks = Vec::new();
        for change in self.diff_ids(new) {
            let mut old = change.old.clone();
            for (new, span) in new.list_spans(change.new.clone()) {
                let origin = span.source.map(|(writer, character)| Origin {
                    thread: Some(writer.thread.clone()).filter(|name| **name != *thread),
                    file: writer.file,
                    character,
                    message: writer.message,
                    author: writer.author.clone(),
                    certainty: writer.certainty,
                });
                let old = std::mem::replace(&mut old, change.old.end..change.old.end);
                hunks.push(Hunk {
                    origin,
                    ..Replacement { old, new }.into()
                });
            }
            hunks.extend(change.new.is_empty().then(|| change.into()));
        }
        hunks
    }
}
