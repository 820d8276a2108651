//! Finds the versions that are concurrent with an import, and the files that both changed.

use std::collections::HashSet;

use cdg_client::Document;
use cdg_core::FileEntry;
use cdg_delta::FileId;
use cdg_graph::{DeltaId, Frontier, Graph};

use super::comparison::get_claimed_path;
use crate::error::Result;
use crate::git::{Repository, abbreviate_commit};
use crate::record::read_content;

use super::imports::{Import, find_common_commit, list_passed_commits};

/// An import, and a version that is concurrent with it.
pub struct ConcurrentPair<'a> {
    pub import: &'a Import,
    pub other: Frontier,
    /// Set if `other` is one import. Otherwise it has all deltas that are concurrent with `import`.
    pub other_import: Option<&'a Import>,
    /// The files that both sides changed, in their union, and whether `other` lacks each one.
    pub shared_files: Vec<(FileEntry, bool)>,
}

impl ConcurrentPair<'_> {
    /// Lists the files that the import's side created as they are in a commit that the other side has passed.
    pub fn list_superseded_files(
        &self,
        document: &mut Document,
        repository: Option<&Repository>,
        imports: &[Import],
    ) -> Result<HashSet<FileId>> {
        let own = [self.import.id];
        let own_commits = list_passed_commits(document.get_graph(), imports, &own, &self.other);
        let other_commits = list_passed_commits(document.get_graph(), imports, &self.other, &own);
        let mut files = HashSet::new();
        let Some(commit) = find_common_commit(&other_commits, &own_commits) else {
            return Ok(files);
        };
        if self
            .other_import
            .is_none_or(|other| abbreviate_commit(&other.commits[0]) == commit)
        {
            return Ok(files);
        }
        for (entry, _) in self
            .shared_files
            .iter()
            .filter(|(_, is_created)| *is_created)
        {
            let path = get_claimed_path(entry);
            let mut is_unchanged = abbreviate_commit(&self.import.commits[0]) == commit;
            if let (false, Some(repository)) = (is_unchanged, repository) {
                let content = repository.read_file(commit, path)?;
                is_unchanged = content.is_some() && content == read_content(document, &own, path)?;
            }
            files.extend(is_unchanged.then_some(entry.file));
        }
        Ok(files)
    }
}

/// Pairs `import` with each concurrent import, and with all concurrent deltas in `head`.
pub fn list_concurrent_pairs<'a>(
    document: &mut Document,
    imports: &'a [Import],
    import: &'a Import,
    head: &Frontier,
) -> Result<Vec<ConcurrentPair<'a>>> {
    let ranges = document.list_new_ranges(&[import.id], head)?;
    let graph = document.get_graph();
    let concurrent_version = find_concurrent_version(graph, import.id, &ranges);
    let rivals = imports
        .iter()
        .filter(|other| are_concurrent(graph, import.id, other.id));
    let mut others = Vec::from_iter(rivals.map(|other| (Frontier::from(other.id), Some(other))));
    others.extend((!concurrent_version.is_empty()).then_some((concurrent_version, None)));

    let mut pairs = Vec::new();
    for (other, other_import) in others {
        let union = [&[import.id], &other[..]].concat();
        let other_diffs = document.list_changed_files(&[import.id], &union)?;
        let other_paths: HashSet<_> = other_diffs
            .iter()
            .filter_map(|diff| diff.new.as_ref().map(get_claimed_path))
            .collect();
        let own_diffs = document.list_changed_files(&other, &union)?.into_iter();
        let shared_files = own_diffs
            .filter_map(|diff| Some((diff.new?, diff.old.is_none())))
            .filter(|(entry, _)| other_paths.contains(get_claimed_path(entry)))
            .collect();
        pairs.push(ConcurrentPair {
            import,
            other,
            other_import,
            shared_files,
        });
    }
    Ok(pairs)
}

pub fn are_concurrent(graph: &Graph, first: DeltaId, second: DeltaId) -> bool {
    first != second && !graph.is_ancestor(first, second) && !graph.is_ancestor(second, first)
}

/// Returns the frontier of the deltas in `ranges` that do not descend from `import`.
fn find_concurrent_version(graph: &Graph, import: DeltaId, ranges: &[(DeltaId, u32)]) -> Frontier {
    let find_tip = |&(first, count): &(DeltaId, u32)| {
        let (mut low, mut high) = (0_u32, count);
        while low < high {
            let middle = low.midpoint(high);
            if graph.is_ancestor(import, first.advance_by(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Some(first.advance_by(low.checked_sub(1)?))
    };
    graph.reduce_frontier(&Vec::from_iter(ranges.iter().filter_map(find_tip)))
}
