//! Keeps an edit apart from the held lines beside it.
//!
//! A diff joins adjacent changed lines into one block, so a hold would delay its neighbors too.

use cdg_diff::Replacement;

/// Splits each of `blocks`, which lead from the base to the saved text, if it is exactly a sequence
/// of `held_blocks`, which lead from the base to the previous text, and of `new_blocks`, which lead
/// from there to the saved text.
pub(crate) fn split_blocks(
    blocks: Vec<Replacement>,
    held_blocks: &[Replacement],
    new_blocks: &[Replacement],
) -> Vec<Replacement> {
    let composed = compose_blocks(held_blocks, new_blocks);
    let get_starts = |block: &Replacement| (block.old.start, block.new.start);
    let get_ends = |block: &Replacement| (block.old.end, block.new.end);
    let mut groups = composed
        .chunk_by(|first, second| get_ends(first) == get_starts(second))
        .peekable();
    let mut result = Vec::new();
    for block in blocks {
        while groups
            .next_if(|group| get_starts(&group[0]) < get_starts(&block))
            .is_some()
        {}
        match groups.next_if(|group| {
            get_starts(&group[0]) == get_starts(&block)
                && get_ends(&group[group.len() - 1]) == get_ends(&block)
        }) {
            Some(group) => result.extend_from_slice(group),
            None => result.push(block),
        }
    }
    result
}

/// Returns blocks from the base to the saved text. Only blocks that overlap are joined.
fn compose_blocks(held_blocks: &[Replacement], new_blocks: &[Replacement]) -> Vec<Replacement> {
    // Each block's range in the previous text, the other text that it concerns, and its length there.
    let held = held_blocks
        .iter()
        .map(|block| (block.new.start, block.new.end, 0, block.old.len()));
    let new = new_blocks
        .iter()
        .map(|block| (block.old.start, block.old.end, 1, block.new.len()));
    let mut items = Vec::from_iter(held.chain(new));
    items.sort_unstable();
    // How far the base and the saved text are ahead of the previous text.
    let (mut shifts, mut group_end) = ([0, 0], 0);
    let mut composed = Vec::<Replacement>::new();
    for (start, end, side, length) in items {
        let [mut old_start, mut new_start] = shifts.map(|shift| start.wrapping_add_signed(shift));
        if start < group_end {
            let group = composed.pop().expect("a group ends after start");
            (old_start, new_start) = (group.old.start, group.new.start);
        }
        shifts[side] += length as isize - (end - start) as isize;
        group_end = group_end.max(end);
        let [old_end, new_end] = shifts.map(|shift| group_end.wrapping_add_signed(shift));
        composed.push(Replacement {
            old: old_start..old_end,
            new: new_start..new_end,
        });
    }
    composed.retain(|block| !block.old.is_empty() || !block.new.is_empty());
    composed
}
