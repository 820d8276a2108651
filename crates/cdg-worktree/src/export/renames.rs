//! Finds the files that the thread and the target of an export have renamed differently.

use std::collections::BTreeSet;

use cdg_client::Document;
use cdg_graph::DeltaId;

use super::Files;
use super::commits::SharedHistory;
use crate::error::Result;
use crate::git::Repository;
use crate::git_records::list_commit_records;

/// Lists those of `created_paths` whose file the commit `target` has under another new name, which
/// neither `version` has nor `changes` remove. The renames are those since the base, or since a later
/// commit of the thread that `target` has.
pub fn list_divergent_renames(
    document: &mut Document,
    version: &[DeltaId],
    history: &SharedHistory,
    repository: &Repository,
    target: &str,
    changes: &Files,
    created_paths: &BTreeSet<String>,
) -> Result<Vec<String>> {
    let base = history.get_base_commit().or(history.start_commit.as_ref());
    let mut starts = Vec::from_iter(base.map(|base| (history.base_version.clone(), base.clone())));
    let records = list_commit_records(document, version)?;
    if !records.is_empty() {
        let commits = repository.list_commits(base.map(String::as_str), target)?;
        let commits = BTreeSet::from_iter(commits);
        let records = records.into_iter().rev();
        starts.extend(
            records.filter_map(|(record, commit)| {
                Some((record.into(), commits.get(&*commit)?.clone()))
            }),
        );
    }
    let (mut compared_renames, mut paths) = (BTreeSet::new(), BTreeSet::new());
    for (start_version, start_commit) in starts {
        let diffs = document
            .list_changed_files(&start_version, version)?
            .into_iter();
        let mut own_renames =
            Vec::from_iter(diffs.filter_map(|diff| Some((diff.old?.path, diff.new?.path))));
        own_renames.retain(|(old, new)| {
            old != new
                && created_paths.contains(&**new)
                && !changes.contains_key(&**old)
                && compared_renames.insert((old.clone(), new.clone()))
        });
        if own_renames.is_empty() {
            continue;
        }
        let target_renames = repository.map_renames(&start_commit, target)?;
        for (old, new) in own_renames {
            if let Some(target_path) = target_renames.get(&*old)
                && changes.get(target_path) != Some(&None)
                && document.find_file(version, target_path)?.is_none()
            {
                paths.insert(new.to_string());
            }
        }
    }
    Ok(Vec::from_iter(paths))
}
