//! Continues the files and the text that an earlier hold has inserted.
//!
//! Invariant: a file or a line on disk is written once in all holds. A teammate may have accepted the
//! earlier hold, and a second creation or insertion would then double it.

use cdg_client::Document;
use cdg_client::holds::list_changed_paths;
use cdg_graph::Frontier;

use super::causes::SavedCauses;
use crate::diff::Replacement;
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::record::state::{ShownHold, add_tips};
use crate::similarity::count_lines;

/// If `updates` of `base` only edit the files that `earlier` shows, and would write a file or a line
/// of that hold again, returns the version with `earlier`, and the updates of that version.
pub(super) fn continue_insertions(
    document: &mut Document,
    base: &Frontier,
    earlier: &ShownHold,
    updates: &[FileUpdate],
) -> Result<Option<(Frontier, Vec<FileUpdate>)>> {
    let version = (document.get_graph()).reduce_frontier(&add_tips(base, [earlier]));
    if updates.iter().all(|update| update.new.is_none())
        || list_changed_paths(document, base, &version)? != earlier.paths
    {
        return Ok(None);
    }
    let (mut edits, mut has_repeated_write) = (Vec::new(), false);
    for path in &earlier.paths {
        let has_path = |update: &&FileUpdate| update.new.as_ref().is_some_and(|new| new.0 == *path);
        let update = match (
            updates.iter().find(has_path),
            document.find_file(&version, path)?,
        ) {
            (Some(update), Some(_)) => update,
            (None, None) => continue,
            _ => return Ok(None),
        };
        let mut edit = FileUpdate::read(document, &version, path, update.new.clone())?;
        let (old, new) = edit.get_texts();
        has_repeated_write |= update.old.is_none();
        let counts = count_lines([update.get_texts().0, old, new]).into_values();
        for [base_count, shown_count, new_count] in counts {
            // The edit would undo a part of `earlier` by new writes, which no remote change of the base follows.
            if shown_count < base_count.min(new_count)
                || (base_count > 0 && shown_count > base_count.max(new_count))
            {
                return Ok(None);
            }
            has_repeated_write |= shown_count.min(new_count) > base_count;
        }
        let block = Replacement {
            old: 0..old.len(),
            new: 0..new.len(),
        };
        let causes = SavedCauses::new(update.get_hunks().into_owned());
        edit.hunks = Some(causes.list_hunks([old, new], &block, [0, 0]));
        edit.cause.clone_from(&update.cause);
        edits.extend((edit.old != edit.new).then_some(edit));
    }
    Ok((has_repeated_write && !edits.is_empty()).then_some((version, edits)))
}
