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
    redaction_count: usize,
}

#[derive(Default)]
pub struct KnownLengths {
    /// The latest entries come first.
    entries: VecDeque<Entry>,
    /// For each path, the redaction count of its oldest evicted entry.
    evicted_counts: HashMap<String, usize>,
    /// For each path, the redaction count at its last read of a head, and the first head of each
    /// branch that was read at that count.
    head_reads: HashMap<String, (usize, HashMap<String, Frontier>)>,
}

impl KnownLengths {
    pub fn record_length(
        &mut self,
        path: &str,
        version: &Frontier,
        redaction_count: usize,
        unit: Unit,
        length: u64,
    ) {
        if unit == Unit::Scalar {
            return;
        }
        self.entries.push_front(Entry {
            path: path.to_owned(),
            version: version.clone(),
            unit,
            length,
            redaction_count,
        });
        if self.entries.len() > MAX_ENTRY_COUNT
            && let Some(entry) = self.entries.pop_back()
        {
            self.evicted_counts
                .entry(entry.path)
                .or_insert(entry.redaction_count);
        }
    }

    pub fn record_text(
        &mut self,
        path: &str,
        version: &Frontier,
        redaction_count: usize,
        text: &str,
    ) {
        let utf16_length = match text.is_ascii() {
            true => text.len(),
            false => text.encode_utf16().count(),
        };
        for (unit, length) in [(Unit::Utf8, text.len()), (Unit::Utf16, utf16_length)] {
            self.record_length(path, version, redaction_count, unit, length as u64);
        }
    }

    /// Notes that the caller counts the placeholders of `path` in `head` and later on `branch`.
    pub fn record_head_read(
        &mut self,
        path: &str,
        branch: String,
        head: &Frontier,
        redaction_count: usize,
    ) {
        if redaction_count > 0 {
            let (count, heads) = self.head_reads.entry(path.to_owned()).or_default();
            if std::mem::replace(count, redaction_count) != redaction_count {
                heads.clear();
            }
            heads.entry(branch).or_insert_with(|| head.clone());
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
        let is_equal =
            |entry: &&Entry| entry.unit == unit && entry.version == *version && entry.path == path;
        if let Some(entry) = self.entries.iter().find(is_equal) {
            transaction.check_file_length(path, entry.length, unit)?;
            return Ok(Some(entry.length));
        }
        let redaction_count = transaction.get_redaction_count();
        let is_read_again = self.head_reads.get(path).is_some_and(|(count, heads)| {
            *count == redaction_count
                && heads
                    .get(branch)
                    .is_some_and(|head| transaction.descends_from(head))
        });
        if redaction_count > 0 && !is_read_again {
            let is_evicted =
                (self.evicted_counts.get(path)).is_some_and(|&count| count != redaction_count);
            transaction.check_file_offsets(path, unit, is_evicted)?;
        }
        Ok(None)
    }
}
