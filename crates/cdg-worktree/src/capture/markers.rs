//! Conflict markers that the user has asked for. They exist only on disk: a scan removes them, so
//! edits outside them are recorded at once, and a block is recorded when its markers are deleted.

use std::collections::BTreeMap;

use cdg_core::MarkedText;
use serde::{Deserialize, Serialize};

use super::Capture;
use crate::disk::content::FileContent;
use crate::disk::split_path;
use crate::error::Result;

const MARKERS_KEY: &str = "conflict_markers";

#[derive(Serialize, Deserialize)]
pub struct MarkedFile {
    pub text: MarkedText,
    /// Whether the next checkout writes the markers.
    pub is_requested: bool,
}

/// By path. An item outlives its markers, because an editor's undo can bring them back.
#[derive(Default, Serialize, Deserialize)]
pub struct MarkedFiles(pub BTreeMap<String, MarkedFile>);

impl MarkedFiles {
    /// Removes the markers from `content`, which is at `path`, or is a moved or copied file.
    pub fn remove_markers(&self, path: &str, content: &mut FileContent) {
        let Some(text) = content.as_text().filter(|_| !self.0.is_empty()) else {
            return;
        };
        // A separator alone is ordinary text.
        let outer_lines =
            Vec::from_iter(text.lines().filter(|line| line.starts_with(['<', '>']))).join("\n");
        let mut files = self.0.get(path).into_iter().chain(self.0.values());
        if let Some(file) = files.find(|file| file.text.has_markers(&outer_lines)) {
            content.bytes = file.text.remove_markers(text).into();
        }
    }
}

impl Capture {
    pub fn load_marked_files(&self) -> Result<MarkedFiles> {
        Ok(self.database.get_value(MARKERS_KEY)?.unwrap_or_default())
    }

    pub fn save_marked_files(&self, files: &MarkedFiles) -> Result<()> {
        self.database.set_value(MARKERS_KEY, files)
    }

    /// Returns whether the file on disk at `path` has a marker of `text`.
    pub fn has_markers(&self, path: &str, text: &MarkedText) -> Result<bool> {
        let found = self.open_root()?.find_file(path);
        let content = found.and_then(|(directory, metadata)| {
            directory.read_file(split_path(path).1, &metadata).ok()
        });
        Ok(content
            .is_some_and(|content| text.has_markers(&String::from_utf8_lossy(&content.bytes))))
    }
}
