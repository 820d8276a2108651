//! Keeps redacted text that is still on disk from being recorded again.

use cdg_client::Document;
use cdg_core::Unit;
use cdg_delta::{Operation, REDACTION_PLACEHOLDER};
use cdg_graph::DeltaId;

use crate::diff::diff_text;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;

/// Fewer adjacent placeholders are taken for ordinary text, as in `**bold**` or `char ***`.
const MIN_SECRET_LENGTH: usize = 4;

/// Returns whether `change` may hold redacted text that [`reapply_redactions`] cannot tell from its edits.
pub fn hides_redacted_text(
    document: &mut Document,
    base: &[DeltaId],
    change: &FileChange,
) -> Result<bool> {
    let path = &change.path;
    let entry = document
        .find_file(base, path)?
        .filter(|entry| entry.blob.is_none());
    let (Some(_), Some(new)) = (entry, &change.content) else {
        return Ok(false);
    };
    let (old_text, new_text) = (
        document.read_file(base, path)?,
        String::from_utf8_lossy(&new.bytes),
    );
    let marker = String::from_iter([REDACTION_PLACEHOLDER; MIN_SECRET_LENGTH]);
    let mut replacements = diff_text(&old_text, &new_text);
    replacements.retain(|replacement| {
        !replacement.new.is_empty() && old_text[replacement.old.clone()].contains(&marker)
    });
    if replacements.is_empty() {
        return Ok(false);
    }
    // An erased blob turns all imported text into placeholders, so nothing aligns with the disk.
    for span in document.blame_file(base, path, 0, None, Unit::Scalar)? {
        let mut characters = old_text
            .chars()
            .skip(span.offset as usize)
            .take(span.length as usize);
        if matches!(
            document.get_run_header(span.delta)?.operation,
            Operation::Import { .. }
        ) && characters.all(|character| character == REDACTION_PLACEHOLDER)
        {
            return Ok(true);
        }
    }
    Ok(!replacements.into_iter().all(|replacement| {
        is_redacted_form(&old_text[replacement.old], &new_text[replacement.new])
    }))
}

fn is_redacted_form(redacted: &str, text: &str) -> bool {
    let mut pairs = redacted.chars().zip(text.chars());
    redacted.chars().count() == text.chars().count()
        && pairs
            .all(|(redacted, character)| redacted == character || redacted == REDACTION_PLACEHOLDER)
}

/// The disk still has the text that a redaction erased from `old`. Replaces it in `new` too, so
/// that it is not recorded again as an edit.
pub fn reapply_redactions(old: &FileContent, new: &mut FileContent) {
    let (Some(old_text), Some(new_text)) = (old.as_text(), new.as_text()) else {
        return;
    };
    let (mut result, mut offset) = (String::new(), 0);
    for replacement in diff_text(old_text, new_text) {
        let (before, after) = (
            &old_text[replacement.old],
            &new_text[replacement.new.clone()],
        );
        if is_redacted_form(before, after) {
            result.extend([&new_text[offset..replacement.new.start], before]);
            offset = replacement.new.end;
        }
    }
    result.push_str(&new_text[offset..]);
    new.bytes = result.into();
}
