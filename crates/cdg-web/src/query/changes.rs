//! What a message and its descendants changed.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use cdg_core::{FileDiff, FileEntry, MessageEdit, Unit};
use cdg_delta::{CharacterId, FileId};
use cdg_graph::{DeltaId, Frontier};
use imara_diff::{Algorithm, Diff, InternedInput, Token};
use serde_json::json;

use super::{QueryReader, Result, find_line, truncate_text};

const CONTEXT_LINE_COUNT: u32 = 2;
const MAX_DIFF_LINE_COUNT: usize = 1000;
const MAX_DIFF_LINE_LENGTH: usize = 1000;

pub(super) struct CachedEdits {
    /// The version, the message and the thread's delta count. A delta on any branch can set a parent.
    key: (Frontier, DeltaId, u64),
    edits: Vec<MessageEdit>,
}

/// A sign (`+`, `-` or a space), a line number and a text. Only `-` has the number in the old text.
type DiffLine = (char, u32, String);

impl QueryReader<'_> {
    pub(super) fn list_edits(
        &mut self,
        version: &Frontier,
        message: DeltaId,
    ) -> Result<Vec<MessageEdit>> {
        let document = &mut *self.document;
        let key = (
            version.clone(),
            message,
            document.get_graph().get_delta_count(),
        );
        if let Some(cached) = self.cache.edits.as_ref().filter(|cached| cached.key == key) {
            return Ok(cached.edits.clone());
        }
        let mut edits = Vec::new();
        for (import, _) in document.list_imports(version)? {
            let (cause, certainty, _) = document.get_cause(import)?;
            if cause == message {
                let from = document.get_run_structure(import)?.parents;
                edits.push(MessageEdit {
                    message,
                    certainty,
                    from,
                    to: import.into(),
                    files: Vec::new(),
                });
            }
        }
        for edit in document.list_message_edit_versions(version, message)? {
            if !document.has_borrowed_cause(version, edit.to[0])? {
                edits.push(edit);
            }
        }
        Ok(self
            .cache
            .edits
            .insert(CachedEdits { key, edits })
            .edits
            .clone())
    }

    pub(super) fn list_changes(
        &mut self,
        version: &Frontier,
        message: DeltaId,
        limit: usize,
    ) -> Result {
        let (mut items, mut has_more) = (Vec::new(), false);
        let mut anchors = BTreeMap::<FileId, Vec<(usize, CharacterId)>>::new();
        'edits: for edit in self.list_edits(version, message)? {
            for FileDiff { old, new, .. } in
                self.document.list_changed_files(&edit.from, &edit.to)?
            {
                if items.len() == limit {
                    has_more = true;
                    break 'edits;
                }
                let old_text = self.read_entry_text(&edit.from, old.as_ref())?;
                let new_text = self.read_entry_text(&edit.to, new.as_ref())?;
                if let Some(entry) = &new
                    && let Some(character) = self.find_anchor(&edit, entry, &old_text, &new_text)?
                {
                    let anchor = (items.len(), character);
                    anchors.entry(entry.file).or_default().push(anchor);
                }
                let mut item = describe_change(&edit.to, [(old, &old_text), (new, &new_text)]);
                item["certainty"] = json!(edit.certainty);
                items.push(item);
            }
        }
        for (file, anchors) in anchors {
            let entry = self.document.find_entry(version, file)?;
            let text = self.read_entry_text(version, entry.as_ref())?;
            let (indexes, characters): (Vec<_>, Vec<_>) = anchors.into_iter().unzip();
            let positions =
                self.document
                    .locate_characters(version, file, &characters, Unit::Scalar)?;
            for (index, position) in indexes.into_iter().zip(positions) {
                let line = position.and_then(|position| find_line(&text, position.offset));
                items[index]["current_line"] = json!(line);
            }
        }
        Ok(json!({ "items": items, "has_more": has_more }))
    }

    /// Returns the character of `entry`, after `edit`, at which `new_text` first differs from `old_text`.
    fn find_anchor(
        &mut self,
        edit: &MessageEdit,
        entry: &FileEntry,
        old_text: &str,
        new_text: &str,
    ) -> Result<Option<CharacterId>> {
        if new_text.is_empty() {
            return Ok(None);
        }
        let offset = find_first_difference(old_text, new_text);
        let spans = (self.document).list_characters(&edit.to, &entry.path, offset, Some(1))?;
        Ok(Some(spans[0].character))
    }

    /// Returns the offset in `version` of the first change of `path` by `message` or a descendant.
    fn locate_first_change(
        &mut self,
        version: &Frontier,
        path: &str,
        message: DeltaId,
    ) -> Result<Option<u64>> {
        let Some(FileEntry { file, .. }) = self.document.find_file(version, path)? else {
            return Ok(None);
        };
        for edit in self.list_edits(version, message)? {
            let diffs = self.document.list_changed_files(&edit.from, &edit.to)?;
            for FileDiff { old, new, .. } in diffs {
                let Some(entry) = new.filter(|entry| entry.file == file) else {
                    continue;
                };
                let old_text = self.read_entry_text(&edit.from, old.as_ref())?;
                let new_text = self.read_entry_text(&edit.to, Some(&entry))?;
                if old_text != new_text
                    && let Some(anchor) = self.find_anchor(&edit, &entry, &old_text, &new_text)?
                {
                    let position = self.locate_character(version, file, anchor)?;
                    return Ok(position.map(|position| position.offset));
                }
            }
        }
        Ok(None)
    }

    /// An absent or binary file counts as empty.
    pub(super) fn read_entry_text(
        &mut self,
        version: &[DeltaId],
        entry: Option<&FileEntry>,
    ) -> Result<String> {
        match entry.filter(|entry| entry.blob.is_none()) {
            Some(entry) => Ok(self.document.read_file(version, &entry.path)?),
            None => Ok(String::new()),
        }
    }

    pub(super) fn list_changed_ranges(
        &mut self,
        version: &Frontier,
        path: &str,
        message: DeltaId,
        has_descendants: bool,
    ) -> Result {
        let mut messages = HashSet::from([message]);
        if has_descendants {
            messages.extend(
                self.list_edits(version, message)?
                    .iter()
                    .map(|edit| edit.message),
            );
        }
        let spans = self.document.map_file(version, path, |reader| {
            let (mut spans, length) = (Vec::new(), reader.get_length()?);
            reader.visit_spans(0..length, |span| spans.push(span))?;
            Ok(spans)
        })?;
        let (mut ranges, mut offset) = (Vec::<(u32, u32)>::new(), 0);
        for span in spans {
            let (.., attribution) = self.document.get_cause(span.delta)?;
            let origin = attribution.and_then(|attribution| attribution.origin.as_ref());
            if messages.contains(&span.message)
                || origin.is_some_and(|origin| messages.contains(&origin.message))
            {
                match ranges.last_mut() {
                    Some((start, length)) if *start + *length == offset => *length += span.length,
                    _ => ranges.push((offset, span.length)),
                }
            }
            offset += span.length;
        }
        if ranges.is_empty() && has_descendants {
            let offset = self.locate_first_change(version, path, message)?;
            ranges.extend(offset.map(|offset| (offset as u32, 0)));
        }
        let ranges = ranges.into_iter();
        Ok(ranges
            .map(|(offset, length)| json!({ "offset": offset, "length": length }))
            .collect())
    }
}

/// `sides` are the old and the new entry of a file, each with its text. `version` has the new one.
pub(super) fn describe_change(
    version: &[DeltaId],
    sides: [(Option<FileEntry>, &str); 2],
) -> serde_json::Value {
    let [(old, old_text), (new, new_text)] = sides;
    let mut lines = diff_lines(old_text, new_text);
    let is_truncated = lines.len() > MAX_DIFF_LINE_COUNT;
    lines.truncate(MAX_DIFF_LINE_COUNT);
    json!({ "version": version, "old": old, "new": new, "lines": lines, "is_truncated": is_truncated, "current_line": null })
}

/// Returns the offset of the first character of `new` that differs from `old`, or else of its last.
fn find_first_difference(old: &str, new: &str) -> u64 {
    let pairs = old.chars().zip(new.chars());
    let equal_count = pairs.take_while(|(old, new)| old == new).count();
    equal_count.min(new.chars().count().saturating_sub(1)) as u64
}

/// Returns up to one line more than `MAX_DIFF_LINE_COUNT`.
fn diff_lines(old: &str, new: &str) -> Vec<DiffLine> {
    let input = InternedInput::new(old, new);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_lines(&input);
    let mut lines = Vec::new();
    let mut add_lines = |sign, tokens: &[Token], range: Range<u32>| {
        for index in range.take(MAX_DIFF_LINE_COUNT + 1 - lines.len()) {
            let text = input.interner[tokens[index as usize]].trim_end_matches(['\r', '\n']);
            lines.push((sign, index + 1, truncate_text(text, MAX_DIFF_LINE_LENGTH)));
        }
    };
    let (mut hunks, mut context_end) = (diff.hunks().peekable(), 0);
    while let Some(hunk) = hunks.next() {
        let context_start = hunk
            .after
            .start
            .saturating_sub(CONTEXT_LINE_COUNT)
            .max(context_end);
        let next_start = hunks
            .peek()
            .map_or(input.after.len() as u32, |next| next.after.start);
        context_end = next_start.min(hunk.after.end + CONTEXT_LINE_COUNT);
        add_lines(' ', &input.after, context_start..hunk.after.start);
        add_lines('-', &input.before, hunk.before);
        add_lines('+', &input.after, hunk.after.clone());
        add_lines(' ', &input.after, hunk.after.end..context_end);
    }
    lines
}

#[cfg(test)]
mod tests {
    #[test]
    fn close_hunks_share_their_context() {
        let lines = super::diff_lines("a\nb\nc\nd\ne\nf\ng\nh\ni\n", "a\nb\nc\nD\ne\ng\nh\ni\n");
        let lines = lines
            .iter()
            .map(|(sign, number, text)| format!("{sign}{number}{text}"));
        assert_eq!(
            Vec::from_iter(lines),
            [" 2b", " 3c", "-4d", "+4D", " 5e", "-6f", " 6g", " 7h"]
        );
    }
}
