//! Follows comments to text that was written again without an origin, as when one prompt cuts a
//! function and a call of the next prompt states it.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use cdg_core::Comment;
use cdg_delta::FileId;
use cdg_graph::DeltaId;

use super::{QueryReader, Result};

/// Shorter text can be equal by chance. A move needs as many for its origin.
const MIN_ALPHANUMERIC_COUNT: usize = 20;
/// Single lines recur in unrelated code, however long they are.
const MIN_LINE_COUNT: usize = 2;
/// If more files have changed since a comment, only its own is searched.
const MAX_SEARCHED_FILE_COUNT: usize = 100;

/// Returns whether `quote` is long enough that an equal text is probably a copy.
fn is_distinctive(quote: &str) -> bool {
    let lines = quote
        .lines()
        .filter(|line| line.contains(char::is_alphanumeric));
    lines.count() >= MIN_LINE_COUNT
        && quote.matches(char::is_alphanumeric).count() >= MIN_ALPHANUMERIC_COUNT
}

impl QueryReader<'_> {
    /// Moves each of `comments` whose text is deleted to the only copy of that text, if that was written directly after
    /// the deletion. It searches the comment's file, and then, with `has_other_files`, those that have changed since.
    pub(super) fn follow_pasted_comments(
        &mut self,
        version: &[DeltaId],
        comments: &mut [Comment],
        has_other_files: bool,
    ) -> Result<()> {
        let mut texts = HashMap::new();
        for comment in comments {
            let quote = comment.deleted_text.as_deref().unwrap_or_default().trim();
            if !is_distinctive(quote) {
                continue;
            }
            let entry = self.document.find_file(version, &comment.path)?;
            let own_file = entry.map(|entry| entry.file);
            let mut copies = self.list_copies(version, own_file.as_slice(), quote, &mut texts)?;
            if copies.is_empty() && has_other_files {
                let base = self.document.get_run_structure(comment.comment)?.parents;
                let files = (self.document).list_files_edited_since(
                    &base,
                    version,
                    MAX_SEARCHED_FILE_COUNT,
                )?;
                copies =
                    self.list_copies(version, &files.unwrap_or_default(), quote, &mut texts)?;
            }
            let Ok([(path, offset)]) = <[_; 1]>::try_from(copies) else {
                continue;
            };
            let spans = (self.document).list_characters(version, &path, offset, Some(1))?;
            let insertion = spans[0].character.delta;
            if (self.document).is_after_comment_deletion(version, comment.comment, insertion)? {
                (comment.length, comment.deleted_text) = (quote.chars().count() as u64, None);
                (comment.path, comment.offset) = (path, offset);
            }
        }
        Ok(())
    }

    /// Lists the path and the offset of up to two matches of `quote` in each of `files`. `texts` caches their texts.
    fn list_copies(
        &mut self,
        version: &[DeltaId],
        files: &[FileId],
        quote: &str,
        texts: &mut HashMap<FileId, String>,
    ) -> Result<Vec<(Arc<str>, u64)>> {
        let mut copies = Vec::new();
        for &file in files {
            let Some(entry) = self.document.find_entry(version, file)? else {
                continue;
            };
            let text = match texts.entry(file) {
                Entry::Occupied(text) => text.into_mut(),
                Entry::Vacant(text) => text.insert(self.read_entry_text(version, Some(&entry))?),
            };
            for (index, _) in text.match_indices(quote).take(2) {
                copies.push((entry.path.clone(), text[..index].chars().count() as u64));
            }
        }
        Ok(copies)
    }
}
