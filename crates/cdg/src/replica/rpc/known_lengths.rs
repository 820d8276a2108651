//! The lengths of files as the caller last saw them. A redaction can shorten a file at an existing
//! version in UTF-8 or UTF-16, and the caller's offsets then name other characters.

use std::collections::{HashMap, VecDeque};

use cdg_client::Transaction;
use cdg_core::Unit;
use cdg_graph::Frontier;

const MAX_ENTRY_COUNT: usize = 1024;

struct Entry {
    path: String,
    version: Frontier,
    unit: Unit,
    length: u64,
}

#[derive(Default)]
pub struct KnownLengths {
    /// Whether the caller has texts from `read_files`, whose lengths are not in `entries`.
    pub has_unmeasured_texts: bool,
    /// The latest entries come first.
    entries: VecDeque<Entry>,
    /// For each path, the redaction count at its last read of a head, and the first head of each
    /// branch that was read at that count.
    head_reads: HashMap<String, (usize, HashMap<String, Frontier>)>,
}

impl KnownLengths {
    pub fn record_length(&mut self, path: &str, version: &Frontier, unit: Unit, length: u64) {
        if unit == Unit::Scalar {
            return;
        }
        self.entries.push_front(Entry {
            path: path.to_owned(),
            version: version.clone(),
            unit,
            length,
        });
        self.entries.truncate(MAX_ENTRY_COUNT);
    }

    pub fn find_length(&self, path: &str, version: &Frontier, unit: Unit) -> Option<u64> {
        let is_equal =
            |entry: &&Entry| entry.unit == unit && entry.version == *version && entry.path == path;
        self.entries.iter().find(is_equal).map(|entry| entry.length)
    }

    pub fn record_text(&mut self, path: &str, version: &Frontier, text: &str) {
        let utf16_length = match text.is_ascii() {
            true => text.len(),
            false => text.encode_utf16().count(),
        };
        for (unit, length) in [(Unit::Utf8, text.len()), (Unit::Utf16, utf16_length)] {
            self.record_length(path, version, unit, length as u64);
        }
    }

    /// Notes that the caller counts the placeholders of `path` in `head` and later on `branch`.
    pub fn record_head_read(
        &mut self,
        path: String,
        branch: &str,
        head: &Frontier,
        redaction_count: usize,
    ) {
        if redaction_count > 0 {
            let (count, heads) = self.head_reads.entry(path).or_default();
            if std::mem::replace(count, redaction_count) != redaction_count {
                heads.clear();
            }
            heads
                .entry(branch.to_owned())
                .or_insert_with(|| head.clone());
        }
    }

    /// Fails if a redaction may have changed the offsets of `path` since the caller saw `version`, the
    /// parents of `transaction`. Returns the length that the caller saw, if that is known.
    pub fn check_offsets(
        &self,
        transaction: &mut Transaction,
        branch: &str,
        path: &str,
        version: &Frontier,
        unit: Unit,
    ) -> cdg_core::Result<Option<u64>> {
        if let Some(length) = self.find_length(path, version, unit) {
            transaction.check_file_length(path, length, unit)?;
            return Ok(Some(length));
        }
        let redaction_count = transaction.get_redaction_count();
        let is_read_again = self.head_reads.get(path).is_some_and(|(count, heads)| {
            *count == redaction_count
                && heads
                    .get(branch)
                    .is_some_and(|head| transaction.descends_from(head))
        });
        if is_read_again {
            transaction.trust_file_offsets(path)?;
        } else if redaction_count > 0 {
            transaction.check_file_offsets(path, unit)?;
        }
        Ok(None)
    }
}
