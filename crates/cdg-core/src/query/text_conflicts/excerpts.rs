//! Reads a range of another version from the differences to it, without reading its whole text.

use std::ops::Range;

use cdg_graph::{Clock, Graph};
use cdg_text::Weave;

use crate::Result;
use crate::query::lines::Lines;

/// A range of one version, and the text that another has instead.
#[derive(PartialEq)]
pub(super) struct Replacement {
    pub range: Range<u32>,
    pub text: String,
}

/// Lists the replacements that turn the version `from` into `to`, by offset.
pub(super) fn list_replacements(
    weave: &mut Weave,
    graph: &Graph,
    from: Clock,
    to: Clock,
) -> Result<Vec<Replacement>> {
    let mut shift = 0u32;
    let replacements = weave
        .diff_versions(graph, from, to)?
        .into_iter()
        .map(|change| {
            let start = change.offset.wrapping_add(shift);
            shift = shift
                .wrapping_add(change.delete_count)
                .wrapping_sub(change.text.chars().count() as u32);
            Replacement {
                range: start..start + change.delete_count,
                text: change.text,
            }
        });
    Ok(replacements.collect())
}

/// Returns those of `replacements` that touch `range`.
pub(super) fn select_replacements<'a>(
    replacements: &'a [Replacement],
    range: &Range<u32>,
) -> &'a [Replacement] {
    let later = &replacements
        [replacements.partition_point(|replacement| replacement.range.end < range.start)..];
    &later[..later.partition_point(|replacement| replacement.range.start <= range.end)]
}

/// Returns the text of `range` after those of `replacements` that touch it.
pub(super) fn apply_replacements(
    lines: &Lines<'_>,
    range: &Range<u32>,
    replacements: &[Replacement],
) -> String {
    let (mut text, mut offset) = (String::new(), range.start);
    for replacement in select_replacements(replacements, range) {
        text.extend([
            lines.get_text(offset..replacement.range.start.max(offset)),
            &replacement.text,
        ]);
        offset = replacement.range.end.min(range.end);
    }
    text + lines.get_text(offset..range.end)
}
