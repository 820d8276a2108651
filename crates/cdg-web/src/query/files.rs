//! The file list and the open file.

use cdg_delta::FileId;
use cdg_graph::DeltaId;
use serde_json::json;

use super::{FileKey, QueryReader, Result};

impl QueryReader<'_> {
    pub(super) fn list_files(&mut self, version: &[DeltaId], filter: &str, limit: usize) -> Result {
        let filter = filter.to_lowercase();
        let entries = self.document.list_files(version)?.into_iter();
        let mut entries = entries.filter(|entry| entry.path.to_lowercase().contains(&filter));
        let items = Vec::from_iter(entries.by_ref().take(limit));
        Ok(json!({ "items": items, "has_more": entries.next().is_some() }))
    }

    pub(super) fn read_file(
        &mut self,
        version: &[DeltaId],
        path: &str,
        file: Option<FileId>,
        base: Option<&[DeltaId]>,
    ) -> Result {
        let document = &mut *self.document;
        let mut entry = document.find_file(version, path)?;
        if file.is_some() && entry.as_ref().map(|entry| entry.file) != file {
            let mut entries = document.list_files(version)?.into_iter();
            entry = entries.find(|entry| Some(entry.file) == file).or(entry);
        }
        let Some(entry) = entry else {
            return Ok(json!({ "kind": "missing", "path": path }));
        };
        let mut result = json!({ "kind": "text", "path": entry.path, "file": FileKey(entry.file) });
        match base.filter(|_| Some(entry.file) == file) {
            _ if entry.blob.is_some() => result["kind"] = "binary".into(),
            Some(base) => {
                result["splices"] = json!(document.diff_file(base, version, &entry.path)?)
            }
            None => result["text"] = document.read_file(version, &entry.path)?.into(),
        }
        Ok(result)
    }
}
