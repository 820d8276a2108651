//! Splits text into lines and words.

use std::ops::Range;

pub fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Lists the byte range of each line, with its line break.
pub fn list_line_ranges(text: &str) -> impl Iterator<Item = Range<usize>> {
    text.split_inclusive('\n').scan(0, |end, line| {
        *end += line.len();
        Some(*end - line.len()..*end)
    })
}

pub fn list_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character| !is_word_character(character))
        .filter(|word| !word.is_empty())
}

pub fn list_word_ranges(text: &str) -> impl Iterator<Item = Range<usize>> {
    list_words(text).map(|word| {
        let start = word.as_ptr().addr() - text.as_ptr().addr();
        start..start + word.len()
    })
}

/// Returns whether `text` has the file name `name`, other than as part of a longer name.
pub fn mentions_name(text: &str, name: &str) -> bool {
    text.match_indices(name).any(|(offset, _)| {
        !text[..offset].ends_with(is_word_character)
            && !text[offset + name.len()..].starts_with(is_word_character)
    })
}

/// Returns the FNV-1a hash of `line` without its ASCII whitespace. The origin index stores it.
pub fn hash_line(line: &str) -> u64 {
    let bytes = line.bytes().filter(|byte| !byte.is_ascii_whitespace());
    bytes.fold(0xcbf2_9ce4_8422_2325, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}
