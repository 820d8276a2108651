//! Follows comments to text that was written again without an origin, as when one prompt cuts a
//! function and a call of the next prompt states it.

use std::collections::HashMap;
use std::sync::Arc;

use cdg_core::Comment;
use cdg_graph::DeltaId;

use super::{QueryReader, Result};

/// Shorter text can be equal by chance. A move needs as many for its origin.
const MIN_ALPHANUMERIC_COUNT: usize = 20;
/// If more files have changed since a comment, only its own is searched.
const MAX_SEARCHED_FILE_COUNT: usize = 100;

impl QueryReader<'_> {
    /// Moves each of `comments` whose text is deleted to the only later copy of that text: in its
    /// own file, or else, with `has_other_files`, in the files that have changed since.
    pub(super) fn follow_pasted_comments(
        &mut self,
        version: &[DeltaId],
        comments: &mut [Comment],
        has_other_files: bool,
    ) -> Result<()> {
        let mut texts = HashMap::<Arc<str>, String>::new();
        for comment in comments {
            let quote = comment.deleted_text.as_deref().unwrap_or_default().trim();
            if quote.matches(char::is_alphanumeric).count() < MIN_ALPHANUMERIC_COUNT {
                continue;
            }
            let base = self.document.get_run_structure(comment.comment)?.parents;
            let diffs = self.document.list_changed_files(&base, version)?;
            let has_other_files = has_other_files && diffs.len() <= MAX_SEARCHED_FILE_COUNT;
            let (mut own_copies, mut other_copies) = (Vec::new(), Vec::new());
            for entry in diffs.into_iter().filter_map(|diff| diff.new) {
                let copies = match entry.path == comment.path {
                    true => &mut own_copies,
                    false if has_other_files => &mut other_copies,
                    false => continue,
                };
                if !texts.contains_key(&entry.path) {
                    let text = self.read_entry_text(version, Some(&entry))?;
                    texts.insert(entry.path.clone(), text);
                }
                let (text, mut start, mut offset) = (&texts[&entry.path], 0, 0);
                for (index, _) in text.match_indices(quote) {
                    offset += text[start..index].chars().count() as u64;
                    start = index;
                    let spans =
                        (self.document).list_characters(version, &entry.path, offset, Some(1))?;
                    if !(self.document).contains_version(&base, &[spans[0].character.delta])? {
                        copies.push((entry.path.clone(), offset));
                    }
                }
            }
            let copies = if own_copies.is_empty() {
                other_copies
            } else {
                own_copies
            };
            if let Ok([(path, offset)]) = <[_; 1]>::try_from(copies) {
                (comment.length, comment.deleted_text) = (quote.chars().count() as u64, None);
                (comment.path, comment.offset) = (path, offset);
            }
        }
        Ok(())
    }
}
