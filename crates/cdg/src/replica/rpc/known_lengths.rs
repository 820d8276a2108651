//! The lengths of files as the caller last saw them. A redaction can shorten a file at an existing
//! version in UTF-8 or UTF-16, and the caller's offsets then name other characters.

use std::collections::VecDeque;

use cdg_core::Unit;
use cdg_graph::Frontier;

const MAX_ENTRY_COUNT: usize = 1024;

struct Entry {
    path: String,
    version: Frontier,
    unit: Unit,
    length: u64,
}

/// The latest entries come first.
#[derive(Default)]
pub struct KnownLengths(VecDeque<Entry>);

impl KnownLengths {
    pub fn record_length(&mut self, path: &str, version: &Frontier, unit: Unit, length: u64) {
        if unit != Unit::Scalar {
            self.0.truncate(MAX_ENTRY_COUNT - 1);
            self.0.push_front(Entry {
                path: path.to_owned(),
                version: version.clone(),
                unit,
                length,
            });
        }
    }

    pub fn record_text(&mut self, path: &str, version: &Frontier, text: &str) {
        let utf16_length = match text.is_ascii() {
            true => text.len(),
            false => text.encode_utf16().count(),
        };
        self.record_length(path, version, Unit::Utf8, text.len() as u64);
        self.record_length(path, version, Unit::Utf16, utf16_length as u64);
    }

    pub fn find_length(&self, path: &str, version: &Frontier, unit: Unit) -> Option<u64> {
        let is_equal =
            |entry: &&Entry| entry.unit == unit && entry.version == *version && entry.path == path;
        self.0.iter().find(is_equal).map(|entry| entry.length)
    }
}
