//! Reads the edits of a message.

use std::collections::BTreeMap;

use cdg_client::Document;
use cdg_core::{FileDiff, has_actor_tag};
use cdg_delta::Certainty;
use cdg_graph::{DeltaId, Frontier};

use super::carried_edits::select_carried_edits;
use super::git_restorations::remove_restorations;
use super::later_writes::{LaterWrites, WriteReader};
use super::unrecorded_writes::add_unrecorded_writes;
use super::{FileEdit, MessageEdits, is_identical, read_file};
use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;
use crate::record::REPLACEMENT_ACTOR_TAG;

impl MessageEdits {
    /// Reads the edits that `version` has of the message that caused the delta `id`, also those that git
    /// has brought from another branch. The files that git wrote meanwhile are not its work.
    pub fn read(document: &mut Document, version: &[DeltaId], id: DeltaId) -> Result<Self> {
        let (mut result, edits) = Self::read_all_branches(document, id)?;
        result.add_edits(document, version, edits)?;
        Ok(result)
    }

    /// Reads the edits of the save that a notice of replaced content names by its `last_delta`. Returns
    /// `None` if `version` has no such save.
    pub fn read_replacement(
        document: &mut Document,
        version: &[DeltaId],
        last_delta: DeltaId,
    ) -> Result<Option<Self>> {
        if !has_actor_tag(last_delta.actor, REPLACEMENT_ACTOR_TAG)
            || !document.get_graph().contains(last_delta)
            || !document.contains_version(version, &[last_delta])?
        {
            return Ok(None);
        }
        let mut result = Self::create_empty(document, last_delta)?;
        let header = document.get_run_structure(DeltaId::new(last_delta.actor, 0))?;
        let edits = read_change(document, &header.parents, last_delta, Certainty::Exact)?;
        result.add_edits(document, version, edits)?;
        Ok(Some(result))
    }

    fn create_empty(document: &mut Document, id: DeltaId) -> Result<Self> {
        Ok(Self {
            message: document.get_cause(id)?.0,
            thread: document.get_source().get_thread().to_owned(),
            edits: Vec::new(),
            last_texts: None,
            warnings: Vec::new(),
        })
    }

    /// Returns the message that caused `id` without edits, and its edits on all branches, oldest first.
    pub(super) fn read_all_branches(
        document: &mut Document,
        id: DeltaId,
    ) -> Result<(Self, Vec<FileEdit>)> {
        let (mut result, mut edits) = (Self::create_empty(document, id)?, Vec::new());
        let (frontier, message) = (document.get_graph().get_frontier(), result.message);
        for change in document.list_message_edit_versions(&frontier, message)? {
            let mut files = read_change(document, &change.from, change.to[0], change.certainty)?;
            remove_restorations(document, message, &mut files, &mut result.warnings)?;
            edits.append(&mut files);
        }
        add_unrecorded_writes(document, message, &edits, &mut result.warnings)?;
        Ok((result, edits))
    }

    /// Adds those of `edits` that have reached `version`, each with its later writes there.
    pub(super) fn add_edits(
        &mut self,
        document: &mut Document,
        version: &[DeltaId],
        edits: Vec<FileEdit>,
    ) -> Result<()> {
        let edits = select_carried_edits(document, version, edits, &mut self.warnings)?;
        let (mut later_writes, mut contained) = (Vec::new(), BTreeMap::new());
        for edit in &edits {
            let is_contained = document.contains_version(version, &[edit.last_delta])?;
            contained.insert(edit.last_delta, is_contained);
        }
        let mut reader = WriteReader::load(document, version, self.message, edits.iter())?;
        for edit in &edits {
            reader.is_carried_by_git = self.last_texts.is_some() || !contained[&edit.last_delta];
            let mut later = LaterWrites::default();
            reader.add_later_writes(edit, &mut later)?;
            later.concurrent_text = reader.read_concurrent_text(edit)?;
            later_writes.push(later);
        }
        self.edits.extend(edits.into_iter().zip(later_writes));
        Ok(())
    }

    /// Returns whether an edit is known to have reached the version, whatever its files show.
    pub fn has_confirmed_edit(&self) -> bool {
        self.edits.iter().any(|(edit, _)| !edit.is_unconfirmed)
    }
}

/// Reads each file that changes from the version `from` to `last_delta`, unless git has written that.
fn read_change(
    document: &mut Document,
    from: &Frontier,
    last_delta: DeltaId,
    certainty: Certainty,
) -> Result<Vec<FileEdit>> {
    if *document.get_run_structure(last_delta)?.author == *IMPORT_AUTHOR {
        return Ok(Vec::new());
    }
    let (diffs, mut edits) = (
        document.list_changed_files(from, &[last_delta])?,
        Vec::new(),
    );
    // Each switch between the two versions takes time for all of these files.
    let old_files = (diffs.iter()).map(|diff| read_file(document, from, diff.old.as_ref()));
    let old_files: Vec<_> = old_files.collect::<Result<_>>()?;
    for (FileDiff { old, new, .. }, before) in diffs.into_iter().zip(old_files) {
        let after = read_file(document, &[last_delta], new.as_ref())?;
        if !is_identical(&before, &after) {
            edits.push(FileEdit {
                from: from.clone(),
                last_delta,
                file: old.or(new).expect("a diff has a side").file,
                before,
                after,
                certainty,
                is_unconfirmed: false,
            });
        }
    }
    Ok(edits)
}
