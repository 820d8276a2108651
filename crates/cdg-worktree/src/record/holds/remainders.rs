//! Finds the text that the branch has inserted into lines which a hold deletes.
//!
//! A hold deletes only the characters that its base had, so the disk would show such text without the
//! rest of its line, joined to the next one.

use cdg_client::Document;
use cdg_core::TextFragment;
use cdg_graph::{DeltaId, Frontier};

use crate::error::Result;

/// Lists the characters of the text file at `path`, tombstones included. Each has whether `other` lacks its
/// insertion and, if it is deleted, whether `other` lacks one of its deletions.
fn classify_characters(
    document: &mut Document,
    version: &Frontier,
    path: &str,
    other: &Frontier,
) -> Result<Vec<(char, bool, Option<bool>)>> {
    let counts = document.count_actor_deltas(other)?;
    let is_missing = |delta: DeltaId| counts.get(&delta.actor) <= Some(&delta.sequence);
    let mut characters = Vec::new();
    for fragment in document.list_text_fragments(version, path, is_missing)? {
        let TextFragment {
            text,
            has_selected_insertion,
            has_selected_deletion,
        } = fragment;
        characters.extend(
            text.chars()
                .map(|character| (character, has_selected_insertion, has_selected_deletion)),
        );
    }
    Ok(characters)
}

/// Returns the text at `path` in `version`, the union of `target` and the hold's `tip`, without those
/// remainders. Returns `None` if it has none.
pub fn remove_line_remainders(
    document: &mut Document,
    [version, target, tip]: [&Frontier; 3],
    path: &str,
) -> Result<Option<String>> {
    let held = classify_characters(document, version, path, target)?;
    let received = classify_characters(document, version, path, tip)?;
    // What `target` shows, and what the hold inserts.
    let characters = Vec::from_iter(held.into_iter().zip(received).filter_map(
        |((character, _, deletion), (_, is_received, _))| {
            (deletion != Some(false)).then_some((character, deletion.is_some(), is_received))
        },
    ));
    let (mut text, mut has_remainder) = (String::new(), false);
    for line in characters.split_inclusive(|(character, ..)| *character == '\n') {
        let visible = line.iter().filter(|(_, is_deleted, _)| !is_deleted);
        let is_deleted = line.iter().any(|(_, is_deleted, _)| *is_deleted)
            && visible.clone().all(|(_, _, is_received)| *is_received);
        match is_deleted {
            true => has_remainder |= visible.count() > 0,
            false => text.extend(visible.map(|(character, ..)| character)),
        }
    }
    Ok(has_remainder.then_some(text))
}
