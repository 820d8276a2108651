//! Reads the files of versions, and compares their differences with a commit.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_graph::DeltaId;

use super::{Files, merge_file};
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::Repository;
use crate::record::read_content;

pub fn list_differing_paths(
    document: &mut Document,
    old: &[DeltaId],
    new: &[DeltaId],
) -> Result<BTreeSet<String>> {
    let diffs = document.list_changed_files(old, new)?.into_iter();
    let entries = diffs.flat_map(|diff| [diff.old, diff.new]).flatten();
    Ok(entries.map(|entry| entry.path.to_string()).collect())
}

/// Returns whether `commit`, which has the trailers of the export from `previous` to `exported`, lacks
/// the changes from `start` to `previous`. A cherry-pick does. A squash adds some of them to its parent.
pub fn lacks_earlier_exports(
    document: &mut Document,
    [start, previous, exported]: [&[DeltaId]; 3],
    repository: &Repository,
    commit: &str,
) -> Result<bool> {
    let paths = list_differing_paths(document, start, previous)?;
    let Some(parent) = repository.list_parents(commit)?.into_iter().next() else {
        return Ok(false);
    };
    let start_files = read_contents(document, start, &paths)?;
    let previous_files = read_contents(document, previous, &paths)?;
    let exported_files = read_contents(document, exported, &paths)?;
    let parent_files = repository.read_paths(&parent, &paths)?;
    let mut has_missing_change = false;
    for (path, committed) in repository.read_paths(commit, &paths)? {
        let (own, Some(old)) = (&exported_files[&path], parent_files.get(&path)) else {
            continue;
        };
        match merge_file(repository, [&previous_files[&path], own, old])? {
            Some(picked) if picked != committed => return Ok(false),
            Some(_) if !has_missing_change => {
                let merged = merge_file(repository, [&start_files[&path], own, &committed])?;
                has_missing_change = merged != Some(committed);
            }
            _ => {}
        }
    }
    Ok(has_missing_change)
}

/// Returns whether `commit` has the changes of some file from `version` to `later`.
pub fn has_later_changes(
    document: &mut Document,
    [version, later]: [&[DeltaId]; 2],
    repository: &Repository,
    commit: &str,
) -> Result<bool> {
    let paths = list_differing_paths(document, version, later)?;
    let old_files = read_contents(document, version, &paths)?;
    let new_files = read_contents(document, later, &paths)?;
    for (path, committed) in repository.read_paths(commit, &paths)? {
        let (old, new) = (&old_files[&path], &new_files[&path]);
        if old != new && merge_file(repository, [old, new, &committed])? == Some(committed) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// As [`read_content`] for each of `paths`. Edited files share chunks, so they are read together.
pub fn read_contents(
    document: &mut Document,
    version: &[DeltaId],
    paths: &BTreeSet<String>,
) -> Result<Files> {
    let mut edited_paths = Vec::new();
    for path in paths {
        let entry = document.find_file(version, path)?;
        if entry.is_some_and(|entry| entry.blob.or(entry.imported_blob).is_none()) {
            edited_paths.push(path.as_str());
        }
    }
    let contents = document.map_paths(version, &edited_paths, |reader| {
        Ok(FileContent {
            mode: reader.get_entry().mode,
            bytes: reader.read_text()?.into(),
        })
    })?;
    let mut edited_files = BTreeMap::from_iter(edited_paths.into_iter().zip(contents));
    let contents = paths
        .iter()
        .map(|path| match edited_files.remove(path.as_str()) {
            None => Ok((path.clone(), read_content(document, version, path)?)),
            content => Ok((path.clone(), content)),
        });
    contents.collect()
}
