//! Puts the changes of a save into the order in which they were typed.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::diff::TextEdit;

/// One insertion or deletion. Its ranges count bytes of the old and the new text.
#[derive(Clone, Serialize, Deserialize)]
pub struct Change {
    pub old: Range<usize>,
    pub new: Range<usize>,
    /// Higher for a later change.
    pub sequence: u64,
    /// For an insertion that was deleted before the save: the deletion's sequence, and the text.
    pub deletion: Option<(u64, String)>,
}

/// Returns the splices that turn `old` into `new`. `changes` are in the order of the file.
pub fn list_keystrokes<'a>(old: &str, new: &'a str, changes: &'a [Change]) -> Vec<TextEdit<'a>> {
    let (mut events, mut byte_offset, mut offset) = (Vec::new(), 0, 0);
    for (index, change) in changes.iter().enumerate() {
        offset += old[byte_offset..change.old.start].chars().count() as i64;
        byte_offset = change.old.start;
        let mut inserted = &new[change.new.clone()];
        if let Some((sequence, text)) = &change.deletion {
            inserted = text;
            events.push((*sequence, index, offset, inserted, ""));
        }
        events.push((
            change.sequence,
            index,
            offset,
            &old[change.old.clone()],
            inserted,
        ));
    }
    events.sort_unstable_by_key(|&(sequence, index, ..)| (sequence, index));
    // How much each change has lengthened the file so far, and the sums of blocks of those.
    let block_size = changes.len().isqrt() + 1;
    let (mut growths, mut block_growths) = (vec![0; changes.len()], vec![0; block_size]);
    Vec::from_iter(
        events
            .into_iter()
            .map(|(_, index, offset, deleted, inserted)| {
                let (block, delete_count) = (index / block_size, deleted.chars().count());
                let earlier =
                    (block_growths[..block].iter()).chain(&growths[block * block_size..index]);
                let offset = offset + earlier.sum::<i64>();
                let growth = inserted.chars().count() as i64 - delete_count as i64;
                growths[index] += growth;
                block_growths[block] += growth;
                (offset as u64, delete_count as u64, inserted)
            }),
    )
}
