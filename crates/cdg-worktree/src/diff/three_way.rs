//! Three-way merge of texts that have no common deltas.

use super::diff_text;

/// Applies the changes from `base` to both `first` and `second`. Returns `None` if two different
/// changes overlap or start at one offset.
pub fn merge_texts(base: &str, first: &str, second: &str) -> Option<String> {
    let mut changes = Vec::new();
    for text in [first, second] {
        let replacements = diff_text(base, text).into_iter();
        changes.extend(
            replacements.map(|change| (change.old.start, change.old.end, &text[change.new])),
        );
    }
    changes.sort_unstable();
    changes.dedup();
    if changes
        .windows(2)
        .any(|pair| pair[1].0 < pair[0].1 || pair[1].0 == pair[0].0)
    {
        return None;
    }
    let (mut merged, mut offset) = (String::new(), 0);
    for (start, end, text) in changes {
        merged.extend([&base[offset..start], text]);
        offset = end;
    }
    Some(merged + &base[offset..])
}

#[cfg(test)]
mod tests {
    use super::merge_texts;

    #[test]
    fn applies_distinct_and_equal_changes_and_refuses_conflicting_ones() {
        for (first, second, expected) in [
            ("x = 1\nb = 2\n", "a = 1\nb = 3\n", Some("x = 1\nb = 3\n")),
            ("x = 1\nb = 2\n", "x = 1\n", Some("x = 1\n")),
            ("a = 1\nb = 3\n", "a = 1\n", None),
            ("a = 1\nb = 2\nc\n", "a = 1\nb = 2\nd\n", None),
        ] {
            assert_eq!(
                merge_texts("a = 1\nb = 2\n", first, second).as_deref(),
                expected
            );
        }
    }
}
