//! Removes the second copy of text that reached a thread twice: through a git import, and through
//! a concurrent import or the edits from which the commit was made.
//!
//! Every working directory does this before a checkout, without coordination. They all choose the
//! same copy, and concurrent deletions of one character are idempotent. Only imported text is ever
//! deleted, and only in favor of a copy that ranks higher, so one copy always remains:
//!
//! 1. Text that was not imported, which keeps its link to a message.
//! 2. The longer imported insertion, and then the one with the lower ID.
//!
//! A repair takes the two sides as parents, so it deletes no text that was inserted later.

mod alignment;
mod comparison;
mod known_content;
mod later_edits;

use std::collections::{BTreeSet, HashMap, HashSet};

use cdg_client::Document;
use cdg_core::{Conflict, ConflictKind, Unit};
use cdg_delta::Operation;
use cdg_graph::{DeltaId, Frontier, Graph};

use super::{Cause, IMPORT_AUTHOR, Recorder};
use crate::clock::get_time_ms;
use crate::error::Result;
use comparison::{Comparison, get_claimed_path};

const REPAIR_MESSAGE: &str = "Removed the duplicate changes of a concurrent git import.";

/// What the comparisons found, for telling real conflicts from those between duplicates.
#[derive(Default)]
struct SharedChanges {
    /// The paths that both sides of a comparison changed.
    paths: BTreeSet<String>,
    /// The deltas whose text was kept instead of a duplicate.
    kept_deltas: HashSet<DeltaId>,
}

impl Recorder<'_> {
    /// Repairs the imports that have gained concurrent deltas since the directory's base.
    pub(super) fn remove_duplicate_imports(&mut self) -> Result<()> {
        let head = self.replica.get_head()?;
        let imports = self.replica.get_document().list_imports(&head)?;
        if imports.len() < 2 || head == self.state.base {
            return Ok(());
        }
        let new_ranges = self
            .replica
            .get_document()
            .list_new_ranges(&self.state.base, &head)?;
        let mut shared = SharedChanges::default();
        for (import, commit) in &imports {
            let document = self.replica.get_document();
            let graph = document.get_graph();
            if new_ranges
                .iter()
                .all(|(first, _)| graph.is_ancestor(*import, *first))
                || !is_diff_import(document, *import)?
            {
                continue;
            }
            let ranges = document.list_new_ranges(&[*import], &head)?;
            let graph = document.get_graph();
            let edits = find_concurrent_version(graph, *import, &ranges);
            let rivals = imports
                .iter()
                .filter(|(other, _)| are_concurrent(graph, *import, *other));
            let mut others =
                Vec::from_iter(rivals.map(|(other, _)| (Frontier::from(*other), true)));
            others.extend((!edits.is_empty()).then_some((edits, false)));
            for (other, is_import) in others {
                self.repair_import((*import, commit), &other, is_import, &mut shared)?;
            }
        }
        self.resolve_repeated_changes(shared)
    }

    /// Deletes what `import` duplicates of `other`.
    fn repair_import(
        &mut self,
        (import, commit): (DeltaId, &str),
        other: &Frontier,
        is_other_import: bool,
        shared: &mut SharedChanges,
    ) -> Result<()> {
        let head = self.replica.get_head()?;
        let document = self.replica.get_document();
        let union = [&[import], &other[..]].concat();
        let own_diffs = document.diff_versions(other, &union, Unit::Scalar)?;
        let other_diffs = document.list_changed_files(&[import], &union)?;
        let other_paths: HashSet<_> = other_diffs
            .iter()
            .filter_map(|diff| diff.new.as_ref().map(get_claimed_path))
            .collect();
        let mut comparison = Comparison::new(document, import, other, is_other_import, head)?;
        let (mut duplicates, mut edits, mut removals) = (Vec::new(), Vec::new(), Vec::new());
        for diff in own_diffs {
            let Some(entry) = diff
                .new
                .clone()
                .filter(|entry| other_paths.contains(get_claimed_path(entry)))
            else {
                continue;
            };
            shared.paths.insert(get_claimed_path(&entry).to_owned());
            if diff.old.is_none() && comparison.is_duplicate_file(&entry)? {
                removals.push(entry.path);
            } else if diff.old.is_some() && entry.blob.is_none() {
                let (found, splices) = comparison.list_duplicates(&entry, &diff)?;
                edits.extend((!splices.is_empty()).then_some((entry.path, splices)));
                shared
                    .kept_deltas
                    .extend(found.iter().flat_map(|duplicate| &duplicate.kept_deltas));
                duplicates.extend(found.into_iter().map(|duplicate| (entry.file, duplicate)));
            }
        }
        let (version, base) = (comparison.version, &self.state.base);
        if !duplicates.is_empty() && document.contains_version(base, &[import])? {
            let diffs = document.diff_versions(&[import], base, Unit::Scalar)?;
            let diffs: HashMap<_, _> = diffs
                .iter()
                .filter_map(|diff| Some((diff.old.as_ref()?.file, diff)))
                .collect();
            for (file, duplicate) in &duplicates {
                if let Some(diff) = diffs.get(file)
                    && !self
                        .replica
                        .get_document()
                        .contains_version(&self.state.base, &duplicate.kept_deltas)?
                {
                    self.move_later_edits((import, commit), other, duplicate, diff)?;
                }
            }
        }
        if !edits.is_empty() || !removals.is_empty() {
            self.replica
                .write_batch_at(Some(&version), get_time_ms(), |transaction, _| {
                    Cause::append_system_message(transaction, IMPORT_AUTHOR, REPAIR_MESSAGE, None)?
                        .apply_to(transaction)?;
                    for (path, splices) in &edits {
                        transaction.edit_file(path, splices, Unit::Scalar)?;
                    }
                    removals
                        .iter()
                        .try_for_each(|path| transaction.remove_file(path))?;
                    // As an import, the repair is itself compared with a concurrent, equal repair.
                    Ok::<_, crate::Error>(transaction.import_tree(commit, Vec::new())?)
                })?;
        }
        Ok(())
    }

    /// Two imports that delete the same text overlap. Resolves the files that have no other conflict.
    fn resolve_repeated_changes(&mut self, shared: SharedChanges) -> Result<()> {
        if shared.paths.is_empty() {
            return Ok(());
        }
        let known_paths = self.restore_known_content(&shared.paths)?;
        let head = self.replica.get_head()?;
        let document = self.replica.get_document();
        let mut resolved_paths = Vec::new();
        for path in shared.paths {
            if document.find_file(&head, &path)?.is_none() {
                continue;
            }
            let conflicts = document.list_conflicts(&head, Some(&path), None, Unit::Scalar)?;
            let mut should_resolve = !conflicts.is_empty();
            for conflict in &conflicts {
                should_resolve = should_resolve
                    && ((conflict.kind == ConflictKind::Overlap && known_paths.contains(&path))
                        || is_repeated_change(document, &head, conflict, &shared.kept_deltas)?);
            }
            resolved_paths.extend(should_resolve.then_some(path));
        }
        if !resolved_paths.is_empty() {
            self.replica
                .write_batch_at(Some(&head), get_time_ms(), |transaction, _| {
                    Cause::append_system_message(transaction, IMPORT_AUTHOR, REPAIR_MESSAGE, None)?
                        .apply_to(transaction)?;
                    let mut paths = resolved_paths.iter();
                    Ok::<_, crate::Error>(
                        paths.try_for_each(|path| transaction.resolve_conflicts(path))?,
                    )
                })?;
        }
        Ok(())
    }
}

fn are_concurrent(graph: &Graph, first: DeltaId, second: DeltaId) -> bool {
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

fn is_diff_import(document: &mut Document, import: DeltaId) -> Result<bool> {
    let operation = document.get_run_header(import)?.operation;
    Ok(matches!(operation, Operation::Import { manifest, .. } if manifest.is_empty()))
}

/// Returns whether `conflict` is only between a change and its duplicate, or that duplicate's repair.
fn is_repeated_change(
    document: &mut Document,
    head: &Frontier,
    conflict: &Conflict,
    kept_deltas: &HashSet<DeltaId>,
) -> Result<bool> {
    let messages = conflict
        .messages
        .iter()
        .map(|message| document.get_message(*message));
    let mut imports = messages.collect::<Result<Vec<_>, _>>()?;
    imports.retain(|message| &*message.author == IMPORT_AUTHOR);
    let repair_count = imports
        .iter()
        .filter(|message| message.text == REPAIR_MESSAGE)
        .count();
    match (conflict.kind, conflict.offset) {
        _ if imports.is_empty() => Ok(false),
        (ConflictKind::EditRemove, _) => Ok(repair_count > 0),
        (ConflictKind::Overlap, Some(offset)) => {
            let spans =
                document.blame_file(head, &conflict.path, offset, conflict.length, Unit::Scalar)?;
            let (graph, has_one_change) = (
                document.get_graph(),
                conflict.messages.len() - repair_count <= 1,
            );
            Ok(spans.iter().all(|span| {
                (has_one_change || kept_deltas.contains(&span.delta))
                    && !spans
                        .iter()
                        .any(|other| are_concurrent(graph, span.delta, other.delta))
            }))
        }
        _ => Ok(false),
    }
}
