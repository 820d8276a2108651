//! Compares files: the text diff of `cdg-diff`, binary patches, and the provenance of a base text.

mod binary_patch;
mod provenance;

pub use binary_patch::format_binary_patch;
pub use cdg_diff::{
    Replacement, TextEdit, compute_splices, convert_to_splices, diff_lines, diff_text, hash_line,
    is_word_character, list_line_ranges, list_word_ranges, list_words, mentions_name,
};
pub use provenance::read_segments;

/// Returns the text of a file on disk, unless it has another encoding than UTF-8.
pub fn decode_disk_text(bytes: Vec<u8>) -> Option<String> {
    // ASCII text in UTF-16 is valid UTF-8.
    String::from_utf8(bytes)
        .ok()
        .filter(|text| !text.contains('\0'))
}

/// Returns the index in `new` of the line at `line_index` in `old`, or `None` if that line differs.
/// Line endings and a byte-order mark are not compared. With `is_converted`, as by a filter, lines
/// that are replaced by as many others correspond to those.
pub fn map_line_index(
    old: &str,
    new: &str,
    line_index: usize,
    is_converted: bool,
) -> Option<usize> {
    let [old_lines, new_lines] =
        [old, new].map(|text| Vec::from_iter(text.trim_start_matches('\u{feff}').lines()));
    let blocks = diff_lines(&old_lines, &new_lines).into_iter();
    match blocks
        .take_while(|block| block.old.start <= line_index)
        .last()
    {
        Some(block) if is_converted && block.old.len() == block.new.len() => {
            Some(block.new.start + line_index - block.old.start)
        }
        Some(block) => Some(block.new.end + line_index.checked_sub(block.old.end)?),
        None => Some(line_index),
    }
}
