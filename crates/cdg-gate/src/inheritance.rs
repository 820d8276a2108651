//! Restates the history that a file had in an earlier thread as a history of its current base text.

use cdg_diff::diff_text;

use crate::changes::intersect_ranges;
use crate::history::{History, Provenance, Segment};

/// Returns `segments` followed by local changes that lead from their visible text to `base`.
pub(crate) fn rebase_segments(segments: &[Segment], base: &str) -> Vec<Segment> {
    let history = History::new(segments);
    let replacements = diff_text(&history.base, base);
    let (mut replacements, mut rebased) = (replacements.iter().peekable(), Vec::new());
    for (range, segment) in &history.segments {
        if !segment.is_visible() {
            rebased.push((*segment).clone());
            continue;
        }
        let create_part = |text: &str, deletion| Segment {
            text: text.to_owned(),
            insertion: segment.insertion,
            deletion,
        };
        let mut offset = range.start;
        while let Some(replacement) = replacements
            .peek()
            .filter(|next| next.old.start < range.end)
        {
            let deleted = intersect_ranges(&replacement.old, range);
            rebased.push(create_part(&history.base[offset..deleted.start], None));
            offset = deleted.end;
            rebased.push(create_part(&history.base[deleted], Some(Provenance::Local)));
            if replacement.old.end > range.end {
                break;
            }
            rebased.push(Segment::from_local_text(&base[replacement.new.clone()]));
            replacements.next();
        }
        rebased.push(create_part(&history.base[offset..range.end], None));
    }
    rebased.extend(replacements.map(|last| Segment::from_local_text(&base[last.new.clone()])));
    rebased
}
