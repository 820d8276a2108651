//! An export leaves out a new file that the thread recorded before it added an ignore rule for it.
//! A file that was recorded in spite of its rule has been added deliberately.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_delta::FileId;
use cdg_graph::DeltaId;

use super::commits::SharedHistory;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::Repository;
use crate::record::read_content;

/// The deltas that created the files which the export has left out.
pub const IGNORED_FILES_TRAILER: &str = "Cdg-Ignored-Files";

/// Lists those of `created_paths` that the export of `version` leaves out.
pub fn list_ignored_paths(
    document: &mut Document,
    version: &[DeltaId],
    repository: &Repository,
    created_paths: &BTreeSet<String>,
) -> Result<BTreeSet<String>> {
    let (mut creations, mut paths) = (BTreeMap::new(), BTreeSet::new());
    let matches = repository.list_ignore_matches(created_paths, false)?;
    let committed_paths = match repository.resolve_commit("HEAD")? {
        Some(head) if !matches.is_empty() => repository.list_tree_paths(&head)?,
        _ => BTreeSet::new(),
    };
    for [path, source, pattern] in matches {
        let rules = read_content(document, version, &source)?;
        // The age of a local rule, as in `.git/info/exclude`, is unknown.
        let is_local = rules.is_none() && !committed_paths.contains(&source);
        if (is_local || has_pattern(rules, &pattern))
            && let Some(entry) = document.find_file(version, &path)?
            && let FileId::Created(delta) = entry.file
        {
            creations.insert(delta, [path, source, pattern]);
        }
    }
    for (delta, [path, source, pattern]) in creations {
        if !has_pattern(read_content(document, &[delta], &source)?, &pattern) {
            paths.insert(path);
        }
    }
    Ok(paths)
}

fn has_pattern(rules: Option<FileContent>, pattern: &str) -> bool {
    rules.is_some_and(|rules| {
        let text = String::from_utf8_lossy(&rules.bytes);
        (text.trim_start_matches('\u{feff}').lines()).any(|line| line.trim() == pattern.trim())
    })
}

/// Lists the files of [`SharedHistory::start`] that the earlier exports have left out.
pub fn list_omitted_paths(
    document: &mut Document,
    history: &SharedHistory,
    repository: &Repository,
) -> Result<BTreeSet<String>> {
    let Some(commit) = (history.start_commit.as_ref()).filter(|_| history.is_exported) else {
        return Ok(BTreeSet::new());
    };
    let trailers = repository.list_trailers(commit, IGNORED_FILES_TRAILER)?;
    let Some((_, ids)) = trailers.first().filter(|(latest, _)| latest == commit) else {
        return Ok(BTreeSet::new());
    };
    let (ids, committed_paths) = (
        BTreeSet::from_iter(ids.split(',')),
        repository.list_tree_paths(commit)?,
    );
    let entries = document.list_files(&history.start)?.into_iter();
    let entries = entries.filter(|entry| {
        matches!(entry.file, FileId::Created(delta) if ids.contains(&*delta.to_string()))
            && !committed_paths.contains(&*entry.path)
    });
    Ok(entries.map(|entry| entry.path.to_string()).collect())
}

pub fn list_creations(
    document: &mut Document,
    version: &[DeltaId],
    paths: &BTreeSet<String>,
) -> Result<Vec<DeltaId>> {
    let mut deltas = Vec::new();
    for path in paths {
        if let Some(FileId::Created(delta)) =
            document.find_file(version, path)?.map(|entry| entry.file)
        {
            deltas.push(delta);
        }
    }
    Ok(deltas)
}
