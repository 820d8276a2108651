//! Lists the forms of a text, in parts that each fit in a fingerprint and in a request to a node.

/// The most JSON of one part. A request has 256 KiB, and other fields.
const MAX_PART_BYTES: usize = 192 << 10;

fn count_json_bytes(character: char) -> usize {
    match character {
        '"' | '\\' | '\n' | '\r' | '\t' => 2,
        '\0'..' ' => 6,
        _ => character.len_utf8(),
    }
}

/// Lists `text` as it is, with LF and with CRLF, because git and editors convert line endings.
pub(super) fn list_forms(text: &str) -> Vec<String> {
    let lf_text = text.replace("\r\n", "\n");
    let mut forms = vec![text.to_owned()];
    for form in [lf_text.replace('\n', "\r\n"), lf_text] {
        if !forms.contains(&form) {
            forms.push(form);
        }
    }
    forms
}

/// Lists the distinct parts of all forms of `text`.
pub(super) fn list_parts(text: &str) -> Vec<String> {
    let (forms, mut known_parts) = (list_forms(text), std::collections::HashSet::new());
    let parts = forms.iter().flat_map(|form| split_text(form));
    Vec::from_iter(
        parts
            .filter(|part| known_parts.insert(*part))
            .map(str::to_owned),
    )
}

/// The parts have about equal sizes, so that none is short enough to occur by chance.
fn split_text(text: &str) -> Vec<&str> {
    let total_bytes: usize = text.chars().map(count_json_bytes).sum();
    let part_count = total_bytes.div_ceil(MAX_PART_BYTES);
    let (mut parts, mut start, mut json_bytes) = (Vec::new(), 0, 0);
    for (offset, character) in text.char_indices() {
        if json_bytes * part_count >= (parts.len() + 1) * total_bytes {
            parts.push(&text[std::mem::replace(&mut start, offset)..offset]);
        }
        json_bytes += count_json_bytes(character);
    }
    parts.push(&text[start..]);
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_the_text_and_are_neither_short_nor_too_long() {
        for (text, expected_count) in [
            ("x".repeat(MAX_PART_BYTES), 1),
            ("x".repeat(MAX_PART_BYTES + 1), 2),
            ("é\0\"".repeat(100_000), 6),
        ] {
            let parts = split_text(&text);
            assert_eq!(
                (parts.len(), parts.concat()),
                (expected_count, text.clone())
            );
            for part in parts {
                let json_bytes = serde_json::to_string(part).unwrap().len();
                assert!((MAX_PART_BYTES / 2..MAX_PART_BYTES + 8).contains(&json_bytes));
            }
        }
    }
}
