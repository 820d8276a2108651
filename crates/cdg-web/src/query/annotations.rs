//! Comments and conflicts.

use std::collections::HashSet;

use cdg_core::{Comment, Unit};
use cdg_delta::{CharacterId, FileId, Operation, split_at_scalar};
use cdg_graph::DeltaId;
use serde_json::{Value, json};

use super::{FileKey, QueryReader, Result, find_line, truncate_text};

const MAX_MARKED_CONFLICT_COUNT: usize = 500;
/// A click waits for this query, so it marks fewer conflicts in a file that is longer than this.
const LONG_FILE_LENGTH: u64 = 1_000_000;
const MAX_LONG_FILE_CONFLICT_COUNT: usize = 20;
const MAX_QUOTE_LENGTH: usize = 4000;

impl QueryReader<'_> {
    pub(super) fn list_annotated_ranges(&mut self, version: &[DeltaId], path: &str) -> Result {
        let limit = match self.document.get_file_length(version, path, Unit::Scalar) {
            Ok(LONG_FILE_LENGTH..) => MAX_LONG_FILE_CONFLICT_COUNT,
            // Listing the conflicts reports any error that matters.
            _ => MAX_MARKED_CONFLICT_COUNT,
        };
        let mut conflicts =
            self.document
                .list_conflicts(version, Some(path), Some(limit), Unit::Scalar)?;
        conflicts.retain(|conflict| conflict.offset.is_some());
        let entry = self.document.find_file(version, path)?;
        let has_moved_text = entry.is_some_and(|entry| self.document.has_moved_text(entry.file));
        let path_filter = (!has_moved_text).then_some(path);
        let mut comments = self
            .document
            .list_comments(version, path_filter, Unit::Scalar)?;
        self.follow_comments(version, &mut comments)?;
        self.follow_pasted_comments(version, &mut comments, false)?;
        comments.retain(|comment| *comment.path == *path);
        Ok(json!({ "comments": comments, "conflicts": conflicts }))
    }

    /// Moves each of `comments` whose text is deleted to where `version` has that text again.
    fn follow_comments(&mut self, version: &[DeltaId], comments: &mut [Comment]) -> Result<()> {
        for comment in comments {
            let Some(text) = &comment.deleted_text else {
                continue;
            };
            let Some((file, ends)) = self.find_comment_ends(comment.comment, text)? else {
                continue;
            };
            let [first, last] = ends.map(|end| self.document.follow_character(version, file, end));
            let (path, start, end) = match (first?, last?) {
                (Some(first), Some(last)) if first.path != last.path => continue,
                (Some(first), last) => (
                    first.path,
                    Some(first.offset),
                    last.map(|last| last.offset + 1),
                ),
                (None, Some(last)) => (last.path, None, Some(last.offset + 1)),
                (None, None) => continue,
            };
            let file_text = self.document.read_file(version, &path)?;
            if let Some((offset, length)) = find_moved_range(&file_text, [start, end], text.trim())
            {
                (comment.path, comment.offset) = (path, offset);
                (comment.length, comment.deleted_text) = (length, None);
            }
        }
        Ok(())
    }

    /// Returns the file of `comment`, and the first and the last character of its `text` other than
    /// whitespace, which a move can change. Returns `None` if no text of that file has moved.
    fn find_comment_ends(
        &mut self,
        comment: DeltaId,
        text: &str,
    ) -> Result<Option<(FileId, [CharacterId; 2])>> {
        if let Some(&ends) = self.cache.comment_ends.get(&comment) {
            return Ok(Some(ends));
        }
        let header = self.document.get_run_structure(comment)?;
        let Operation::Comment { file, offset, .. } = header.operation else {
            return Ok(None);
        };
        if text.trim().is_empty() || !self.document.has_moved_text(file) {
            return Ok(None);
        }
        let entry = self.document.find_entry(&header.parents, file)?;
        let Some(entry) = entry.filter(|entry| entry.blob.is_none()) else {
            return Ok(None);
        };
        let indent_length = text
            .chars()
            .take_while(|character| character.is_whitespace())
            .count();
        let [first, last] = [indent_length, text.trim_end().chars().count() - 1].map(|index| {
            let offset = u64::from(offset) + index as u64;
            self.document
                .list_characters(&header.parents, &entry.path, offset, Some(1))
        });
        let ends = (file, [first?[0].character, last?[0].character]);
        self.cache.comment_ends.insert(comment, ends);
        Ok(Some(ends))
    }

    /// Returns the file that has the text of `comment`, or had it last.
    fn find_comment_file(
        &mut self,
        version: &[DeltaId],
        comment: &Comment,
    ) -> Result<Option<FileId>> {
        if comment.deleted_text.is_some()
            && let Operation::Comment { file, .. } =
                self.document.get_run_structure(comment.comment)?.operation
        {
            return Ok(Some(file));
        }
        Ok(self
            .document
            .find_file(version, &comment.path)?
            .map(|entry| entry.file))
    }

    pub(super) fn list_comments(&mut self, version: &[DeltaId], limit: usize) -> Result {
        let mut comments = (self.document).list_comment_page(
            version,
            &[],
            None,
            None,
            Some(limit.saturating_add(1)),
            Unit::Scalar,
        )?;
        self.follow_comments(version, &mut comments)?;
        self.follow_pasted_comments(version, &mut comments, true)?;
        let mut page = Vec::from_iter(comments.iter().take(limit).enumerate());
        page.sort_by_key(|(_, comment)| &comment.path);
        let mut items = vec![Value::Null; page.len()];
        let (mut loaded_file, mut text) = (None, None);
        for (index, comment) in page {
            let file = self.find_comment_file(version, comment)?;
            if loaded_file != file {
                loaded_file = file;
                let entry = file.map(|file| self.document.find_entry(version, file));
                let entry = entry
                    .transpose()?
                    .flatten()
                    .filter(|entry| entry.blob.is_none());
                text = (entry.map(|entry| self.document.read_file(version, &entry.path)))
                    .transpose()?;
            }
            let visible_text =
                (text.as_deref()).and_then(|text| slice_text(text, comment.offset, comment.length));
            let quote = comment.deleted_text.as_deref().or(visible_text);
            items[index] = json!({
                "comment": comment.comment,
                "file": file.map(FileKey),
                "path": comment.path,
                "line": text.as_deref().and_then(|text| find_line(text, comment.offset)),
                "text": comment.text,
                "authorship": self.read_authorship(comment.comment, comment.author.clone())?,
                "quote": truncate_text(quote.unwrap_or_default(), MAX_QUOTE_LENGTH),
                "is_deleted": comment.deleted_text.is_some(),
            });
        }
        Ok(json!({ "items": items, "has_more": comments.len() > limit }))
    }

    pub(super) fn list_conflicts(&mut self, version: &[DeltaId], limit: usize) -> Result {
        let conflicts = self.document.list_conflicts(
            version,
            None,
            Some(limit.saturating_add(1)),
            Unit::Scalar,
        )?;
        let format_quote =
            |text: Option<String>| text.map(|text| truncate_text(&text, MAX_QUOTE_LENGTH));
        let mut items = Vec::new();
        let page = &conflicts[..conflicts.len().min(limit)];
        let details = self
            .document
            .describe_conflicts(version, page, Unit::Scalar)?;
        let mut deltas = Vec::from_iter(
            page.iter()
                .flat_map(|conflict| conflict.deltas.iter().copied()),
        );
        self.document.sort_for_reading(&mut deltas);
        let causes = deltas
            .into_iter()
            .map(|delta| Ok((delta, self.describe_cause(version, delta)?)));
        let causes = causes.collect::<Result<std::collections::HashMap<_, _>>>()?;
        for (conflict, detail) in page.iter().zip(details) {
            let mut sides = Vec::new();
            for side in detail.sides {
                sides.push(json!({
                    "cause": causes[&side.delta],
                    "action": describe_operation(&self.document.get_run_structure(side.delta)?.operation),
                    "line": side.line,
                    "text": format_quote(side.text),
                }));
            }
            items.push(json!({
                "kind": conflict.kind,
                "path": conflict.path,
                "line": detail.line,
                "base": format_quote(detail.base),
                "merged": format_quote(detail.merged),
                "sides": sides,
            }));
        }
        Ok(json!({ "items": items, "has_more": conflicts.len() > limit }))
    }
}

/// Returns the offset and the length in `text` of the moved `quote`, unless other text has replaced most of it.
/// `bounds` are its start and its end. One is `None` if an edit has replaced the word there.
fn find_moved_range(text: &str, bounds: [Option<u64>; 2], quote: &str) -> Option<(u64, u64)> {
    let (word_count, line_count) = (quote.split_whitespace().count(), quote.lines().count());
    let count_characters = |parts: &mut dyn Iterator<Item = &str>| {
        parts.map(|part| part.chars().count() as u64).sum::<u64>()
    };
    // It counts the characters of as many words as `quote` has, on at most as many lines.
    let measure_quote = |characters: &mut dyn Iterator<Item = char>| {
        let (mut words, mut lines, mut length, mut is_in_word) = (0, 1, 0, false);
        for (index, character) in (1..).zip(characters) {
            words += usize::from(!is_in_word && !character.is_whitespace());
            (is_in_word, lines) = (
                !character.is_whitespace(),
                lines + usize::from(character == '\n'),
            );
            if words > word_count || lines > line_count {
                break;
            }
            length = if is_in_word { index } else { length };
        }
        length
    };
    let split_text = |offset: u64| split_at_scalar(text, offset as usize);
    let (start, end) = match bounds {
        [Some(start), None] => (
            start,
            start + measure_quote(&mut split_text(start)?.1.chars()),
        ),
        [None, Some(end)] => (
            end - measure_quote(&mut split_text(end)?.0.chars().rev()),
            end,
        ),
        [start, end] => (start?, end?),
    };
    let moved = slice_text(text, start, end.checked_sub(start)?)?;
    // Replaced text can keep its first and last character.
    let is_separator = |character: char| !character.is_alphanumeric();
    let old_words = HashSet::<_>::from_iter(quote.split(is_separator));
    let kept_count = count_characters(
        &mut moved
            .split(is_separator)
            .filter(|word| old_words.contains(word)),
    );
    let [old_count, count] =
        [quote, moved].map(|text| count_characters(&mut text.split(is_separator)));
    (3 * kept_count >= old_count.max(count)).then_some((start, end - start))
}

fn slice_text(text: &str, offset: u64, length: u64) -> Option<&str> {
    let (_, rest) = split_at_scalar(text, offset as usize)?;
    split_at_scalar(rest, length as usize).map(|(slice, _)| slice)
}

fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::CreateFile { path, .. } => format!("Created {path}"),
        Operation::RenameFile { path, .. } => format!("Renamed the file to {path}"),
        Operation::RemoveFile { .. } => "Removed the file".into(),
        Operation::SetBlob { blob: Some(_), .. } => "Wrote binary content".into(),
        Operation::Import { .. } => "Imported the file".into(),
        _ => "Changed the file".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::{find_moved_range, slice_text};

    #[test]
    fn a_moved_comment_survives_a_changed_word_but_not_a_replacement() {
        let quote = "return weight * rate + base_fee";
        for (line, has_ends, is_followed) in [
            ("return weight * price + base_fee", [true, true], true),
            ("yield weight * rate + base_fee", [false, true], true),
            ("return weight * rate + é", [true, false], true),
            ("raise NotImplementedError from none", [true, true], false),
        ] {
            let text = format!("def cost():\n    {line}\nrun()\n");
            let ends = [16, 16 + line.chars().count() as u64];
            let bounds = [0, 1].map(|index| has_ends[index].then_some(ends[index]));
            let range = find_moved_range(&text, bounds, quote);
            let moved = range.and_then(|(offset, length)| slice_text(&text, offset, length));
            assert_eq!(moved, is_followed.then_some(line));
        }
    }
}
