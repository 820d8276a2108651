//! Keeps redacted text out of the files that only git has.
//!
//! Only a file on disk can be quarantined, so a file that a scan would quarantine is omitted instead.

use std::collections::{BTreeMap, BTreeSet};

use cdg_graph::DeltaId;

use super::file::RedactedFile;
use super::quarantine::{has_edited_redaction, list_lines};
use super::restored_text::find_new_parts;
use crate::disk::content::FileChange;
use crate::error::Result;
use crate::quarantine_digests::QuarantineDigests;
use crate::record::{Recorder, read_content};

impl Recorder<'_> {
    /// Returns `changes` with placeholders, and the paths that it omits. They are files of a tree that
    /// changes `tree_paths`.
    pub(in crate::record) fn mask_saved_files(
        &mut self,
        base: &[DeltaId],
        changes: &[FileChange],
        tree_paths: &BTreeSet<String>,
    ) -> Result<(Vec<FileChange>, Vec<String>)> {
        let mut digests = QuarantineDigests::load(self.capture.get_layout())?;
        let (mut masked_changes, mut omitted_paths) = (changes.to_vec(), Vec::new());
        let (mut redacted_files, mut restorable_parts) = (BTreeMap::new(), Vec::new());
        if self.replica.get_document().get_redaction_count() > 0 {
            (masked_changes, omitted_paths) =
                self.mask_changes(base, false, changes, &BTreeMap::new())?;
            let document = self.replica.get_document();
            let paths = document.list_redacted_paths(base)?;
            let paths = BTreeSet::from_iter(paths.iter().map(ToString::to_string));
            for path in tree_paths.iter().filter(|path| paths.contains(*path)) {
                redacted_files.insert(path, RedactedFile::load(document, base, path)?);
            }
            restorable_parts = self.compute_restorable_parts(base, &paths)?;
        }
        let quarantined_paths = self.state.quarantine.list_paths();
        let is_sensitive =
            |path: &String| redacted_files.contains_key(path) || quarantined_paths.contains(path);
        if tree_paths.iter().any(is_sensitive) {
            digests.add_pending_fragments(
                self.replica
                    .get_store()
                    .read_erased_digests()
                    .into_fragments(),
            );
        }
        let has_sensitive_removal =
            (changes.iter()).any(|change| change.content.is_none() && is_sensitive(&change.path));
        let mut safe_changes = Vec::new();
        for change in masked_changes {
            let old = read_content(self.replica.get_document(), base, &change.path)?;
            let is_safe = change.content.as_ref().is_none_or(|content| {
                let new_lines = &list_lines(Some(content)) - &list_lines(old.as_ref());
                let has_fragment = match content.as_text() {
                    Some(_) => (new_lines.iter())
                        .any(|line| !digests.find_ranges(line.as_bytes()).is_empty()),
                    None => !digests.find_ranges(&content.bytes).is_empty(),
                };
                let may_keep_remnant = match (redacted_files.get(&change.path), &old) {
                    (Some(Some(file)), _) => {
                        !file.is_text || has_edited_redaction(&file.content, Some(content))
                    }
                    // A new file may be the removed one.
                    (_, None) => {
                        has_sensitive_removal
                            || !find_new_parts(&restorable_parts, None, content).is_empty()
                    }
                    _ => is_sensitive(&change.path),
                };
                !has_fragment && !may_keep_remnant
            });
            match is_safe {
                true => safe_changes.push(change),
                false => omitted_paths.push(change.path),
            }
        }
        Ok((safe_changes, omitted_paths))
    }
}
