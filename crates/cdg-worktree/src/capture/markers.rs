//! Conflict markers that the user has asked for. They exist only on disk: a scan removes them, so
//! edits outside them are recorded at once, and a block is recorded when its markers are deleted.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use cdg_core::MarkedText;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::Capture;
use crate::disk::content::FileContent;
use crate::disk::split_path;
use crate::error::Result;
use crate::git::Conversion;

const MARKERS_KEY: &str = "conflict_markers";

#[derive(Clone, Serialize, Deserialize)]
pub struct MarkedFile {
    pub text: MarkedText,
    /// Whether the next checkout writes the markers.
    pub is_requested: bool,
    /// Whether the conflict is in the directory's previous thread.
    #[serde(default)]
    pub is_inherited: bool,
    /// Whether the last recording saw the markers, and no checkout has removed them since.
    #[serde(default)]
    pub is_displayed: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum MarkerState {
    Absent,
    Unchanged,
    /// A block has an unrecorded edit, so nothing may replace the file.
    Edited,
}

/// By path. An item outlives its markers, because an editor's undo can bring them back.
#[derive(Default, Serialize, Deserialize)]
pub struct MarkedFiles(pub BTreeMap<String, MarkedFile>);

impl MarkedFiles {
    /// Removes the markers from `content`, which is at `path`. If it is a moved or copied file,
    /// adds an item for `path` and returns `true`.
    pub fn remove_markers(&mut self, path: &str, content: &mut FileContent) -> bool {
        let may_have_markers = |text: &&str| text.contains("<<<<") || text.contains(">>>>");
        let Some(text) = content
            .as_text()
            .filter(|_| !self.0.is_empty())
            .filter(may_have_markers)
        else {
            return false;
        };
        let Some((source_path, file)) = self.find_source(path, text) else {
            return false;
        };
        content.bytes = file.text.remove_markers(text).into();
        let is_moved = source_path != path;
        if is_moved {
            self.0.insert(path.to_owned(), file.clone());
        }
        is_moved
    }

    /// Different files have equal markers, so the other lines of `text` identify its source.
    fn find_source(&self, path: &str, text: &str) -> Option<(&String, &MarkedFile)> {
        let lines = LazyCell::new(|| FxHashSet::from_iter(text.lines().map(str::trim)));
        self.0
            .iter()
            .filter(|(_, file)| file.text.has_markers(text))
            .max_by_key(|(source_path, file)| {
                let source_lines = FxHashSet::from_iter(file.text.text.lines().map(str::trim));
                let shared = source_lines
                    .intersection(&lines)
                    .filter(|line| !line.starts_with(['<', '=', '>']));
                let byte_count: usize = shared.map(|line| line.len()).sum();
                let is_own = *source_path == path;
                (byte_count * if is_own { 2 } else { 1 }, is_own)
            })
    }
}

impl Capture {
    pub(crate) fn remove_marked_files(&self) -> Result<()> {
        self.database.remove_value(MARKERS_KEY)
    }

    pub fn load_marked_files(&self) -> Result<MarkedFiles> {
        Ok(self.database.get_value(MARKERS_KEY)?.unwrap_or_default())
    }

    pub fn save_marked_files(&self, files: &MarkedFiles) -> Result<()> {
        self.database.set_value(MARKERS_KEY, files)
    }

    /// Keeps this thread from recording the markers that the directory's `previous` thread wrote.
    pub fn inherit_marked_files(&self, previous: &Capture) -> Result<()> {
        let mut files = self.load_marked_files()?;
        for (path, mut file) in previous.load_marked_files()?.0 {
            if self.inspect_markers(&path, &file.text)? != MarkerState::Absent {
                (file.is_requested, file.is_inherited) = (false, true);
                files.0.insert(path, file);
            }
        }
        self.save_marked_files(&files)
    }

    /// Lists the files that have an unrecorded edit between conflict markers.
    pub fn list_edited_marked_paths(&self) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for (path, file) in self.load_marked_files()?.0 {
            let state = self.inspect_markers(&path, &file.text)?;
            paths.extend((state == MarkerState::Edited).then_some(path));
        }
        Ok(paths)
    }

    /// Compares the blocks of the file on disk at `path` with those of `text`.
    pub fn inspect_markers(&self, path: &str, text: &MarkedText) -> Result<MarkerState> {
        let Some((directory, metadata)) = self.open_root()?.find_file(path) else {
            return Ok(MarkerState::Absent);
        };
        let Ok(mut content) = directory.read_file(split_path(path).1, &metadata) else {
            return Ok(MarkerState::Edited);
        };
        if content.as_text().is_none_or(|text| text.contains('\0')) {
            // The file may have a `working-tree-encoding`.
            self.convert_files(
                &self.get_settings()?,
                Conversion::CleanDetached,
                vec![(path, &mut content)],
            )?;
        }
        let edited = String::from_utf8_lossy(&content.bytes);
        Ok(match text.has_markers(&edited) {
            false => MarkerState::Absent,
            true if text.has_edited_blocks(&edited) => MarkerState::Edited,
            true => MarkerState::Unchanged,
        })
    }
}
