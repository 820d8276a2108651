//! The file list and the open file.

use cdg_delta::FileId;
use cdg_graph::{DeltaId, Frontier};
use serde_json::json;

use super::{FileKey, QueryReader, Result};

/// Returns `path` up to and including its last slash.
fn get_directory(path: &str) -> &str {
    path.trim_end_matches(|character| character != '/')
}

impl QueryReader<'_> {
    pub(super) fn list_files(&mut self, version: &[DeltaId], filter: &str, limit: usize) -> Result {
        let filter = filter.to_lowercase();
        let mut entries = self.document.list_files(version)?;
        entries.retain(|entry| entry.path.to_lowercase().contains(&filter));
        // The sort is stable, so the files of each directory stay in the order of their names.
        entries
            .sort_by(|first, second| get_directory(&first.path).cmp(get_directory(&second.path)));
        let has_more = entries.len() > limit;
        entries.truncate(limit);
        let is_match = |_, path: &str| !filter.is_empty() && path.to_lowercase().contains(&filter);
        let removed = self
            .document
            .list_removed_files(version, is_match)?
            .into_iter();
        let removed = (removed.take(limit)).map(|removed| json!({ "file": FileKey(removed.file), "path": removed.path, "last_version": removed.last_version }));
        Ok(json!({ "items": entries, "has_more": has_more, "removed": Vec::from_iter(removed) }))
    }

    pub(super) fn read_file(
        &mut self,
        version: &[DeltaId],
        path: &str,
        file: Option<FileId>,
        base: Option<&(FileKey, Frontier)>,
    ) -> Result {
        let document = &mut *self.document;
        let mut entry = document.find_file(version, path)?;
        let mut is_continuation = false;
        if let Some(file) = file {
            if let Some(own_entry) = document.find_entry(version, file)? {
                entry = Some(own_entry);
            } else if document.has_created_file(version, file)? {
                if let Some(other) = &entry {
                    is_continuation = document.is_file_continued(version, file, other.file)?;
                }
                if !is_continuation {
                    let is_path_reused = entry.is_some();
                    let removed = document
                        .list_removed_files(version, |other, _| other == file)?
                        .pop();
                    return Ok(json!({
                        "kind": "removed", "path": path, "is_path_reused": is_path_reused,
                        "last_version": removed.map(|removed| removed.last_version),
                    }));
                }
            }
        }
        let Some(entry) = entry else {
            return Ok(json!({ "kind": "missing", "path": path }));
        };
        let mut result = json!({ "kind": "text", "path": entry.path, "file": FileKey(entry.file) });
        result["is_continuation"] = is_continuation.into();
        match base.filter(|(file, _)| file.0 == entry.file) {
            _ if entry.blob.is_some() => result["kind"] = "binary".into(),
            Some((_, base)) => {
                result["splices"] = json!(document.diff_file(base, version, &entry.path)?)
            }
            None => result["text"] = document.read_file(version, &entry.path)?.into(),
        }
        Ok(result)
    }
}
