//! Finds the origins of text that git or a stale save restores after a received change has replaced it on
//! disk. Only this directory's own changes are indexed otherwise.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_client::Document;
use cdg_graph::{DeltaId, Frontier};
use rustc_hash::FxHashSet;

use super::{FileUpdate, Recorder, read_content};
use crate::disk::content::FileChange;
use crate::error::Result;

/// How many of a file's latest runs of splices are compared with git's content.
const MAX_RUN_COUNT: usize = 8;
/// How many of a file's latest deletions are searched for the lines that a hold inserts.
const MAX_DELETION_COUNT: usize = 32;

/// A file that had lines which a held update writes again.
pub(super) struct ReplacedFile {
    pub version: Frontier,
    pub path: Arc<str>,
    pub text: String,
    /// The ascending indexes of those lines.
    pub line_indexes: Vec<usize>,
}

/// Lists the last versions in which a disk can have shown the file that `vacating_delta` took from `path`:
/// the parents of that delta, and those together with the edits of `base` that are concurrent with it.
fn list_versions_at_path(
    document: &mut Document,
    base: &Frontier,
    path: &str,
    vacating_delta: DeltaId,
) -> Result<Vec<Frontier>> {
    let parents = document.get_run_structure(vacating_delta)?.parents;
    let Some(entry) = document.find_file(&parents, path)? else {
        return Ok(Vec::new());
    };
    let runs = document
        .list_file_writes(base, entry.file)?
        .splices
        .into_iter();
    let graph = document.get_graph();
    let edits = (runs.map(|(actor, sequences)| DeltaId::new(actor, sequences.end - 1)))
        .filter(|&edit| !graph.is_ancestor(vacating_delta, edit));
    let latest = graph.reduce_frontier(&Vec::from_iter(edits.chain(parents.iter().copied())));
    let mut versions = vec![latest, parents];
    versions.dedup();
    Ok(versions)
}

/// Lists the files from before the deletions, renames and removals in `base` that `held` undo.
pub(super) fn list_replaced_files(
    document: &mut Document,
    base: &Frontier,
    held: &[FileUpdate],
) -> Result<Vec<ReplacedFile>> {
    let (mut files, mut vacating_deltas) = (Vec::new(), None);
    for update in held {
        let (old, new) = update.get_texts();
        let old_lines = FxHashSet::from_iter(old.lines());
        let mut lines =
            FxHashSet::<&str>::from_iter(new.lines().filter(|line| !old_lines.contains(line)));
        let Some((path, _)) = update.new.as_ref().filter(|_| !lines.is_empty()) else {
            continue;
        };
        let vacating_deltas = match &vacating_deltas {
            Some(deltas) => deltas,
            None => vacating_deltas.insert(BTreeMap::from_iter(document.list_vacated_paths(base)?)),
        };
        let mut sources = Vec::new();
        if let Some((old_path, _)) = update.old.as_ref().filter(|_| !old.is_empty())
            && let Some(entry) = document.find_file(base, old_path)?
        {
            let fragments = document.list_fragments(base, old_path)?.into_iter();
            let deleters = BTreeSet::from_iter(fragments.flat_map(|(_, deleters)| deleters));
            let mut deleters = Vec::from_iter(deleters);
            deleters.sort_by_key(|delta| Reverse(document.get_graph().get_depth(*delta)));
            for delta in deleters.into_iter().take(MAX_DELETION_COUNT) {
                let version = document.get_run_structure(delta)?.parents;
                sources.push((document.find_entry(&version, entry.file)?, version));
            }
        }
        if let Some(&delta) = vacating_deltas.get(path.as_str()) {
            for version in list_versions_at_path(document, base, path, delta)? {
                sources.push((document.find_file(&version, path)?, version));
            }
        }
        for (entry, version) in sources {
            let Some(entry) = entry.filter(|entry| entry.blob.is_none() && !lines.is_empty())
            else {
                continue;
            };
            let text = document.read_file(&version, &entry.path)?;
            let found = text
                .lines()
                .enumerate()
                .filter(|(_, line)| lines.remove(*line));
            let line_indexes = Vec::from_iter(found.map(|(index, _)| index));
            if !line_indexes.is_empty() {
                files.push(ReplacedFile {
                    version,
                    path: entry.path,
                    text,
                    line_indexes,
                });
            }
        }
    }
    Ok(files)
}

impl Recorder<'_> {
    /// Indexes the earlier version of each file that git's `changes` restore.
    pub(super) fn index_replaced_versions(&mut self, changes: &[FileChange]) -> Result<()> {
        let document = self.replica.get_document();
        let vacating_deltas = BTreeMap::from_iter(document.list_vacated_paths(&self.state.base)?);
        let mut versions = Vec::new();
        for FileChange { path, content } in changes.iter().filter(|file| file.content.is_some()) {
            let base = self.state.get_base(path);
            let Some(entry) = document.find_file(base, path)? else {
                if let Some(&delta) = vacating_deltas.get(path.as_str()) {
                    versions.push((path, document.get_run_structure(delta)?.parents));
                }
                continue;
            };
            let runs = document.list_file_writes(base, entry.file)?.splices;
            for (actor, sequences) in runs.into_iter().rev().take(MAX_RUN_COUNT) {
                let first = DeltaId::new(actor, sequences.start);
                let parents = document.get_run_structure(first)?.parents;
                if read_content(document, &parents, path)? == *content {
                    versions.push((path, parents));
                    break;
                }
            }
        }
        self.index_file_versions(&versions)
    }
}
