//! Removes the second copy of text that reached a thread twice: through a git import, and through
//! a concurrent import or the edits from which the commit was made.
//!
//! Every working directory does this before a checkout, without coordination. Where git's history
//! gives a file's content, `known_content` restores it. Otherwise equal insertions are compared.
//! All directories choose the same copy, and concurrent deletions of one character are idempotent.
//! That comparison deletes only imported text, in favor of a copy that ranks higher:
//!
//! 1. Text that was not imported, which keeps its link to a message.
//! 2. The longer imported insertion, and then the one with the lower ID.
//!
//! A repair takes the two sides as parents, so it deletes no text that was inserted later.

mod alignment;
mod comparison;
mod conflicts;
pub mod imports;
mod known_content;
mod later_edits;
mod pairs;

use std::collections::{BTreeSet, HashMap, HashSet};

use cdg_client::{Document, Transaction};
use cdg_core::{FileEntry, Unit};
use cdg_delta::FileId;
use cdg_graph::{DeltaId, Frontier};

use super::{Cause, IMPORT_AUTHOR, Recorder};
use crate::clock::get_time_ms;
use crate::error::Result;
use crate::git::Repository;
use comparison::{Comparison, Duplicate, get_claimed_path};
use pairs::{ConcurrentPair, list_concurrent_pairs};

use imports::{Import, ImportKind, REPAIR_MESSAGE, list_diff_imports};

/// An offset, a delete count and a text.
type Splice = (u64, u64, String);

impl Recorder<'_> {
    /// Repairs the imports that have gained concurrent deltas since the directory's base.
    pub(super) fn remove_duplicate_imports(&mut self) -> Result<()> {
        let head = self.replica.get_head()?;
        if head == self.state.base {
            return Ok(());
        }
        let document = self.replica.get_document();
        let new_ranges = document.list_new_ranges(&self.state.base, &head)?;
        let mut affected_imports = HashSet::new();
        for (id, _) in document.list_imports(&head)? {
            if !new_ranges
                .iter()
                .all(|(first, _)| document.get_graph().is_ancestor(id, *first))
            {
                affected_imports.insert(id);
            }
        }
        if affected_imports.is_empty() {
            return Ok(());
        }
        let imports = list_diff_imports(document, &head)?;
        let mut pairs = Vec::new();
        for import in imports
            .iter()
            .filter(|import| affected_imports.contains(&import.id))
        {
            pairs.extend(list_concurrent_pairs(document, &imports, import, &head)?);
        }
        let shared_files = pairs.iter().flat_map(|pair| &pair.shared_files);
        let paths =
            BTreeSet::from_iter(shared_files.map(|(entry, _)| get_claimed_path(entry).to_owned()));

        self.remove_repeated_moves(&imports)?;
        let corrected_versions = self.restore_known_content(&imports, &paths)?;
        let mut kept_deltas = HashSet::new();
        for pair in &pairs {
            kept_deltas.extend(self.repair_import(&imports, pair, &corrected_versions)?);
        }
        self.resolve_repeated_changes(paths, &kept_deltas)
    }

    /// Deletes what the pair's import duplicates. Returns the deltas whose text is kept instead.
    fn repair_import(
        &mut self,
        imports: &[Import],
        pair: &ConcurrentPair<'_>,
        corrected_versions: &HashMap<FileId, Frontier>,
    ) -> Result<Vec<DeltaId>> {
        let ConcurrentPair {
            import,
            other,
            other_import,
            shared_files,
        } = pair;
        let head = self.replica.get_head()?;
        let document = self.replica.get_document();
        let repository = Repository::open(self.capture.get_layout().get_root());
        let superseded_files =
            pair.list_superseded_files(document, repository.as_ref(), imports)?;
        // Equal repairs that follow later edits are outside any correction.
        let is_correctable = other_import.is_some_and(|other| {
            (import.kind, other.kind) != (ImportKind::Repair, ImportKind::Repair)
        });
        let mut comparison =
            Comparison::new(document, import.id, other, other_import.is_some(), head)?;
        let (mut duplicates, mut edits, mut removals) = (Vec::new(), Vec::new(), Vec::new());
        for (entry, is_created) in shared_files {
            let is_superseded = superseded_files.contains(&entry.file);
            let corrected = corrected_versions
                .get(&entry.file)
                .cloned()
                .unwrap_or_default();
            if *is_created && comparison.is_duplicate_file(entry, is_superseded)? {
                removals.push(&entry.path);
            } else if !is_created
                && entry.blob.is_none()
                && (corrected.is_empty() || !is_correctable)
            {
                let (found, splices) = comparison.list_duplicates(entry, &corrected)?;
                edits.extend((!splices.is_empty()).then_some((&entry.path, splices)));
                duplicates.push((entry, found));
            }
        }
        let version = comparison.version;
        for (entry, found) in &duplicates {
            self.move_edits_from_duplicates(pair, entry, found)?;
        }
        if !edits.is_empty() || !removals.is_empty() {
            self.write_repair(&version, REPAIR_MESSAGE, None, |transaction, _| {
                for (path, splices) in &edits {
                    transaction.edit_file(path, splices, Unit::Scalar)?;
                }
                removals
                    .iter()
                    .try_for_each(|path| transaction.remove_file(path))?;
                transaction.import_tree(&import.commits[0], Vec::new())
            })?;
        }
        let duplicates = duplicates.into_iter().flat_map(|(_, found)| found);
        Ok(duplicates
            .flat_map(|duplicate| duplicate.kept_deltas)
            .collect())
    }

    fn move_edits_from_duplicates(
        &mut self,
        pair: &ConcurrentPair<'_>,
        entry: &FileEntry,
        duplicates: &[Duplicate],
    ) -> Result<()> {
        let (source, document) = ([pair.import.id], self.replica.get_document());
        let mut deltas = HashSet::new();
        for duplicate in duplicates {
            if !document.contains_version(&self.state.base, &duplicate.kept_deltas)? {
                deltas.extend(duplicate.spans.iter().map(|span| span.delta));
            }
        }
        if !deltas.is_empty()
            && document.contains_version(&self.state.base, &source)?
            && has_text_file(document, &source, entry)?
        {
            let mut spans = document.blame_file(&source, &entry.path, 0, None, Unit::Scalar)?;
            spans.retain(|span| deltas.contains(&span.delta));
            let ranges = Vec::from_iter(
                spans
                    .iter()
                    .map(|span| span.offset..span.offset + span.length),
            );
            self.move_later_edits(
                entry,
                &source,
                &ranges,
                &pair.other,
                &pair.import.commits[0],
            )?;
        }
        Ok(())
    }

    /// Saves the message `text` at `parents`, and then the writes of `write`, which it causes.
    /// Returns the new version, or `parents` if a message has `external_id` already.
    fn write_repair(
        &mut self,
        parents: &Frontier,
        text: &str,
        external_id: Option<&str>,
        write: impl FnOnce(&mut Transaction<'_>, &Cause) -> cdg_core::Result<()>,
    ) -> Result<Frontier> {
        let document = self.replica.get_document();
        if external_id.is_some_and(|id| document.find_external_message(id).is_some()) {
            return Ok(parents.clone());
        }
        let ((), version) =
            self.replica
                .write_batch_at(Some(parents), get_time_ms(), |transaction, _| {
                    let cause = Cause::append_system_message(
                        transaction,
                        IMPORT_AUTHOR,
                        text,
                        external_id,
                    )?;
                    cause.apply_to(transaction)?;
                    Ok::<_, crate::Error>(write(transaction, &cause)?)
                })?;
        Ok(version)
    }
}

/// Returns whether `version` has the file of `entry` as text, at the same path.
fn has_text_file(document: &mut Document, version: &[DeltaId], entry: &FileEntry) -> Result<bool> {
    let found = document.find_file(version, &entry.path)?;
    Ok(found.is_some_and(|found| found.file == entry.file && found.blob.is_none()))
}
