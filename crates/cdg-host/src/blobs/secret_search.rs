//! Finds whole copies of redacted secrets in a blob, before it is stored as finished.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::encodings::{BlobPatterns, MAX_ENCODING_FACTOR};
use cdg_delta::limits::MAX_REDACTED_RANGE_COUNT;
use cdg_delta::{BlobId, decode_manifest_part};
use cdg_wire::{BlobRedaction, ClusterId};

use crate::fingerprints::FingerprintSet;

/// The next attempt of the upload finds the other ranges.
const MAX_REDACTION_COUNT: usize = 32;

/// Recovers the fingerprinted texts of one blob, piece by piece.
pub(super) struct SecretSearch<'a> {
    set: &'a FingerprintSet,
    cluster: &'a ClusterId,
    /// The end of the previous pieces, in which a text may start.
    window: Vec<u8>,
    texts: BTreeSet<String>,
}

impl<'a> SecretSearch<'a> {
    pub fn new(set: &'a FingerprintSet, cluster: &'a ClusterId) -> Self {
        Self {
            set,
            cluster,
            window: Vec::new(),
            texts: BTreeSet::new(),
        }
    }

    /// The size of the longest text in any encoding.
    pub fn get_max_match_bytes(&self) -> usize {
        MAX_ENCODING_FACTOR * self.set.get_max_text_bytes().unwrap_or(0)
    }

    pub fn add_piece(&mut self, content: &[u8]) {
        let overlap_bytes = self.get_max_match_bytes();
        self.window
            .drain(..self.window.len().saturating_sub(overlap_bytes));
        self.window.extend(content);
        let texts = self.set.recover_texts(self.cluster, &self.window, false);
        self.texts.extend(texts.into_keys());
    }

    pub fn has_matches(&self) -> bool {
        !self.texts.is_empty()
    }

    /// Returns the redactions of the recovered texts in the whole `content` of `blob`.
    pub fn list_redactions(&self, blob: BlobId, content: &[u8]) -> Vec<BlobRedaction> {
        // Paths cannot be erased, and a changed manifest part would lose all of its files.
        if decode_manifest_part(content).is_ok() {
            return Vec::new();
        }
        let find_ranges = |text: &String| BlobPatterns::new(text).find_ranges(blob, content);
        let mut ranges = Vec::from_iter(self.texts.iter().flat_map(find_ranges));
        ranges.sort_unstable();
        let groups = ranges
            .chunks(MAX_REDACTED_RANGE_COUNT)
            .take(MAX_REDACTION_COUNT);
        Vec::from_iter(groups.map(|ranges| BlobRedaction {
            blob,
            ranges: Arc::from(ranges),
        }))
    }
}
