//! Splits prompts and queries into searchable words.

use std::collections::BTreeSet;

const MAX_WORD_LENGTH: usize = 64;

/// Lists the words of `text` in lower case. In scripts without spaces, each character is a word.
pub(crate) fn list_words(text: &str) -> BTreeSet<String> {
    let is_unspaced =
        |character| matches!(character, '\u{e00}'..='\u{eff}' | '\u{3040}'..='\u{9fff}');
    let words =
        text.split(|character: char| !character.is_alphanumeric() || is_unspaced(character));
    let words = words
        .chain(text.matches(is_unspaced))
        .filter(|word| !word.is_empty());
    words
        .map(|word| word.to_lowercase().chars().take(MAX_WORD_LENGTH).collect())
        .collect()
}
