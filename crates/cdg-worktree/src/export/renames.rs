//! Finds the files that the thread and the target of an export have renamed differently.

use std::collections::BTreeSet;

use cdg_client::Document;
use cdg_graph::DeltaId;

use super::Files;
use super::commits::SharedHistory;
use crate::error::Result;
use crate::git::Repository;

/// Lists those of `created_paths` whose file the commit `target` has under another new name, which
/// neither `version` has nor `changes` remove.
pub fn list_divergent_renames(
    document: &mut Document,
    version: &[DeltaId],
    history: &SharedHistory,
    repository: &Repository,
    target: &str,
    changes: &Files,
    created_paths: &BTreeSet<String>,
) -> Result<Vec<String>> {
    let diffs = document.list_changed_files(&history.base_version, version)?;
    let mut own_renames = Vec::from_iter(
        diffs
            .into_iter()
            .filter_map(|diff| Some((diff.old?.path, diff.new?.path))),
    );
    own_renames.retain(|(old, new)| {
        old != new && created_paths.contains(&**new) && !changes.contains_key(&**old)
    });
    let base = history.get_base_commit().or(history.start_commit.as_ref());
    let Some(base) = base.filter(|_| !own_renames.is_empty()) else {
        return Ok(Vec::new());
    };
    let (target_renames, mut paths) = (repository.map_renames(base, target)?, Vec::new());
    for (old, new) in own_renames {
        if let Some(target_path) = target_renames.get(&*old)
            && changes.get(target_path) != Some(&None)
            && document.find_file(version, target_path)?.is_none()
        {
            paths.push(new.to_string());
        }
    }
    Ok(paths)
}
