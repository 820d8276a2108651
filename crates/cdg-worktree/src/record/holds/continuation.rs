//! Continues the file that an earlier hold has created.
//!
//! Invariant: a file on disk has one ID in all holds. A teammate may have accepted the earlier hold,
//! and a second creation would then collide with the first.

use cdg_client::Document;
use cdg_client::holds::list_changed_paths;
use cdg_graph::Frontier;

use super::causes::SavedCauses;
use crate::diff::Replacement;
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::record::state::{ShownHold, add_tips};

/// If `updates` of `base` only edit the files that `earlier` shows, and create one of them again,
/// returns the version with `earlier`, and the updates of that version.
pub(super) fn continue_creation(
    document: &mut Document,
    base: &Frontier,
    earlier: &ShownHold,
    updates: &[FileUpdate],
) -> Result<Option<(Frontier, Vec<FileUpdate>)>> {
    let version = (document.get_graph()).reduce_frontier(&add_tips(base, [earlier]));
    if updates.iter().all(|update| update.old.is_some())
        || list_changed_paths(document, base, &version)? != earlier.paths
    {
        return Ok(None);
    }
    let mut edits = Vec::new();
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
        let block = Replacement {
            old: 0..old.len(),
            new: 0..new.len(),
        };
        let causes = SavedCauses::new(update.get_hunks().into_owned());
        edit.hunks = Some(causes.list_hunks([old, new], &block, [0, 0]));
        edit.cause.clone_from(&update.cause);
        edits.extend((edit.old != edit.new).then_some(edit));
    }
    Ok((!edits.is_empty()).then_some((version, edits)))
}
