//! Merges a stale save of text that is not UTF-8 with the change that it lacks.
//!
//! Such text is a blob, and of two concurrent blobs the engine shows only one. The recorder therefore
//! writes a merge of their lines after both.

use bytes::Bytes;
use cdg_core::{ConflictKind, Unit};
use cdg_delta::FileId;

use super::{FileUpdate, Recorder, read_content, write_updates};
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::lineage::{are_mergeable_blobs, has_lines, merge_lines};

struct MergedBlob {
    file: FileId,
    bytes: Vec<u8>,
    has_conflict: bool,
}

impl Recorder<'_> {
    /// Lists those of `changes` that have their own base, which may lack a change of the directory's base.
    pub(super) fn list_merge_candidates(&self, changes: &[FileChange]) -> Vec<String> {
        let candidates = changes.iter().filter(|FileChange { path, content }| {
            self.state.path_bases.contains_key(path) && content.as_ref().is_some_and(has_lines)
        });
        candidates.map(|change| change.path.clone()).collect()
    }

    /// Call this after recording the changes of `paths`. The next checkout writes the merged contents.
    pub(super) fn merge_stale_blobs(&mut self, paths: &[String]) -> Result<()> {
        let mut merged_files = Vec::new();
        for path in paths {
            if let Some(merged) = self.compute_merged_blob(path)? {
                merged_files.push(merged);
                if !self.saved_paths.contains(path) {
                    self.report_stale_save(path)?;
                }
            }
        }
        if merged_files.is_empty() {
            return Ok(());
        }
        self.complete_base()?;
        let (base, mut updates) = (self.state.base.clone(), Vec::new());
        let mut conflicts = Vec::new();
        for MergedBlob {
            file,
            bytes,
            has_conflict,
        } in merged_files
        {
            let Some(entry) = self.replica.get_document().find_entry(&base, file)? else {
                continue;
            };
            let (path, mode) = (entry.path.to_string(), entry.mode);
            if has_conflict {
                let document = self.replica.get_document();
                conflicts.extend(document.list_conflicts(
                    &base,
                    Some(&path),
                    None,
                    Unit::Scalar,
                )?);
            }
            let [old, new] = [Bytes::new(), bytes.into()]
                .map(|bytes| Some((path.clone(), FileContent { mode, bytes })));
            // Only the replacement of a blob clears the conflict, whichever side `base` shows.
            updates.push(FileUpdate {
                old,
                new,
                was_blob: true,
                cause: Some(self.create_repetition_cause()),
                ..FileUpdate::default()
            });
            // The disk does not have the merged content yet.
            self.state.path_bases.entry(path).or_insert(base.clone());
        }
        let refusals = self.write_at_base(get_time_ms(), |transaction, _| {
            let refusals = write_updates(transaction, &updates, &[])?;
            for conflict in conflicts
                .iter()
                .filter(|conflict| conflict.kind == ConflictKind::Binary)
            {
                transaction.mark_binary_conflict(&conflict.path, conflict.deltas.clone())?;
            }
            Ok(refusals)
        })?;
        self.report_refusals(&refusals)
    }

    /// Returns `None` unless the base of `path` and that of the directory have changed its file concurrently.
    fn compute_merged_blob(&mut self, path: &str) -> Result<Option<MergedBlob>> {
        let document = self.replica.get_document();
        let (directory_base, path_base) = (&self.state.base, self.state.get_base(path));
        let Some(entry) = document.find_file(path_base, path)? else {
            return Ok(None);
        };
        let recorded_entry = document.find_entry(directory_base, entry.file)?;
        if recorded_entry.is_none_or(|recorded| recorded.blob.or(entry.blob).is_none()) {
            return Ok(None);
        }
        let common_version = document.intersect_versions(directory_base, path_base)?;
        let mut contents = Vec::new();
        for version in [directory_base, &common_version, path_base] {
            if let Some(found) = document.find_entry(version, entry.file)? {
                contents.extend(read_content(document, version, &found.path)?);
            }
        }
        let [recorded, source, saved] = &contents[..] else {
            return Ok(None);
        };
        let is_concurrent = recorded.bytes != source.bytes
            && saved.bytes != source.bytes
            && saved.bytes != recorded.bytes;
        let contents = [recorded, source, saved];
        Ok((is_concurrent && are_mergeable_blobs(contents)).then(|| {
            let (bytes, has_conflict) = merge_lines(contents);
            MergedBlob {
                file: entry.file,
                bytes,
                has_conflict,
            }
        }))
    }
}
