//! After `mv FILE COPY` and `git restore FILE` in one side, the other side's edits belong to `FILE`,
//! although they name the ID of `COPY`.

use cdg_delta::FileId;
use rustc_hash::FxHashMap;

use super::groups::FileGroup;
use super::{PathMerge, SideWrites};

/// For each such renamed file, the restored file and the side that has it.
pub(super) type Restorations = FxHashMap<FileId, (FileId, usize)>;

pub(super) fn list_restorations(groups: &[(FileGroup, SideWrites)]) -> Restorations {
    let mut restorations = Restorations::default();
    for side in 0..2 {
        let created_groups = groups.iter().filter_map(|(group, writes)| {
            let is_new = group.states.iter().flatten().count() == 1;
            let is_by_git = ![&writes.0, &writes.1][side].is_empty();
            (is_new && is_by_git).then_some(group)
        });
        // A restored file may have been renamed since. One that still has the path takes precedence.
        let original_paths = created_groups
            .clone()
            .filter_map(|group| Some((&group.path, group.get_file(side)?)));
        let current_paths =
            created_groups.filter_map(|group| group.get_path(side).zip(group.get_file(side)));
        let created_files = FxHashMap::from_iter(original_paths.chain(current_paths));
        restorations.extend(groups.iter().filter_map(|(group, _)| {
            let path = (group.get_path(1 - side)).filter(|path| group.get_path(2) == Some(path))?;
            let file = (group.get_file(side)).filter(|file| {
                group.get_file(1 - side) == Some(*file) && group.get_path(side) != Some(path)
            })?;
            Some((file, (*created_files.get(path)?, side)))
        }));
    }
    restorations
}

/// Merges the other side's edits into each restored file instead, unless they conflict there.
/// Returns the renamed files whose edits it has moved.
pub(super) fn redirect_edits(merges: &mut [PathMerge], restorations: &Restorations) -> Vec<FileId> {
    let indexes = FxHashMap::from_iter(
        (merges.iter().enumerate())
            .flat_map(|(index, merge)| merge.group.files.iter().map(move |&file| (file, index))),
    );
    let mut files = Vec::new();
    for (file, &(restored, side)) in restorations {
        let [renamed, restored] = merges
            .get_disjoint_mut([indexes[file], indexes[&restored]])
            .expect("the files are in different groups");
        let edited = &renamed.sides[1 - side];
        if *edited == renamed.base || restored.base.is_some() {
            continue;
        }
        (restored.base, restored.sides[1 - side]) = (renamed.base.clone(), edited.clone());
        if restored.merge_lines().is_none()
            && restored.select_side(|version| &version.content).is_none()
        {
            // With a base and one side, the merge lists a conflict.
            restored.sides[1 - side] = None;
            continue;
        }
        restored.group.states[1 - side] = renamed.group.states[1 - side].clone();
        restored.restoring_side = Some(side);
        if let (Some(base), Some(edited)) = (&mut renamed.base, edited) {
            (base.mode, base.content) = (edited.mode, edited.content.clone());
        }
        // The deletions of the other side apply to the restored file.
        renamed.doubts.lines = Default::default();
        files.push(*file);
    }
    files
}
