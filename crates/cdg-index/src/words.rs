//! Splits prompts and queries into searchable words.

use std::collections::BTreeSet;

use caseless::Caseless;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

const MAX_WORD_LENGTH: usize = 64;

/// Lists the words of `text`, case-folded and in NFC. In scripts without spaces, each character is a word.
pub(crate) fn list_words(text: &str) -> BTreeSet<String> {
    let is_unspaced =
        |character| matches!(character, '\u{e00}'..='\u{eff}' | '\u{3040}'..='\u{9fff}');
    let is_variation_selector = |character: &char| matches!(character, '\u{fe00}'..='\u{fe0f}');
    let characters = text
        .nfd()
        .filter(|character| !is_variation_selector(character));
    // The Turkish capital I with a dot folds to `i` and a combining dot.
    let text = String::from_iter(characters.default_case_fold().nfc()).replace("i\u{307}", "i");
    let is_separator = |character: char| {
        !(character.is_alphanumeric() || is_combining_mark(character)) || is_unspaced(character)
    };
    // A leading mark belongs to the separator.
    let words = (text.split(is_separator))
        .map(|word| word.trim_start_matches(is_combining_mark))
        .chain(text.matches(is_unspaced))
        .filter(|word| !word.is_empty());
    words
        .map(|word| word.chars().take(MAX_WORD_LENGTH).collect())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_match_in_any_case_and_normal_form_and_only_whole() {
        for (prompt, query, is_match) in [
            ("Größe anpassen", "GRÖSSE", true),
            ("the re\u{301}sume\u{301} parser", "résumé", true),
            ("the re\u{301}sume\u{301} parser", "re", false),
            ("İstanbul", "istanbul", true),
            ("ΟΔΟΣ", "οδοσ", true),
            ("क्रम बदलो", "रम", false),
            ("क्रम बदलो", "क्रम", true),
            ("⚠\u{fe0f}warning ≠zero", "warning zero", true),
            ("修正テ\u{3099}ータ", "デ", true),
        ] {
            let has_words = list_words(query).is_subset(&list_words(prompt));
            assert_eq!(has_words, is_match, "{query:?} in {prompt:?}");
        }
    }
}
