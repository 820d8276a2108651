//! File contents as the thread stores them.

use bytes::Bytes;
use cdg_delta::{FileMode, limits};

/// Larger UTF-8 files are stored as blobs, so that the splices of any edit fit in one run.
const MAX_TEXT_BYTES: usize = limits::MAX_RUN_BYTES / 2;

#[derive(Clone, Debug, PartialEq)]
pub struct FileContent {
    pub mode: FileMode,
    /// For a symlink, its target.
    pub bytes: Bytes,
}

/// The new state of one path.
#[derive(Clone, Debug)]
pub struct FileChange {
    pub path: String,
    /// `None` when the file was removed.
    pub content: Option<FileContent>,
}

impl FileContent {
    /// Returns `None` for a binary file.
    pub fn as_text(&self) -> Option<&str> {
        let is_small = self.bytes.len() <= MAX_TEXT_BYTES;
        is_small.then(|| std::str::from_utf8(&self.bytes).ok())?
    }

    pub fn has_crlf(&self) -> bool {
        self.as_text().is_some_and(|text| text.contains("\r\n"))
    }

    /// Returns whether converting to CRLF and back gives the same bytes.
    pub fn is_convertible(&self) -> bool {
        self.mode != FileMode::Symlink && !self.bytes.contains(&b'\r') && !self.bytes.contains(&0)
    }

    pub fn convert_to_lf(&mut self) {
        self.replace_text("\r\n", "\n");
    }

    pub fn convert_to_crlf(&mut self) {
        self.replace_text("\n", "\r\n");
    }

    fn replace_text(&mut self, from: &str, to: &str) {
        if let Some(text) = self.as_text().filter(|text| text.contains(from)) {
            self.bytes = text.replace(from, to).into();
        }
    }
}

/// Returns git's number for `mode`, which the capture database also uses.
pub fn encode_mode(mode: FileMode) -> u32 {
    match mode {
        FileMode::Regular => 0o100644,
        FileMode::Executable => 0o100755,
        FileMode::Symlink => 0o120000,
    }
}

/// Returns `None` for anything other than a file or a symlink, such as a submodule.
pub fn decode_mode(number: u32) -> Option<FileMode> {
    match number & 0o170000 {
        0o100000 if number & 0o100 == 0 => Some(FileMode::Regular),
        0o100000 => Some(FileMode::Executable),
        0o120000 => Some(FileMode::Symlink),
        _ => None,
    }
}
