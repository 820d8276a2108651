//! A salted digest of a text, and the search for that text in other content.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

const SAMPLE_BYTES: usize = 32;
const MAX_SAMPLE_COUNT: usize = 16;
/// A part of an erased text must not be recorded again from this length on.
pub const FRAGMENT_BYTES: usize = 8;
/// A longer text has samples instead of fragments.
const MAX_FRAGMENTED_BYTES: usize = 256;

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ErasedDigest {
    pub byte_count: usize,
    /// The number of Unicode scalar values, if the text is UTF-8.
    pub scalar_count: Option<usize>,
    /// A rolling checksum, which rules out most offsets.
    byte_sum: u16,
    salt: [u8; 32],
    hash: [u8; 8],
    /// Parts by which an edited copy is recognized: evenly spaced samples, and all fragments.
    pub(super) parts: Vec<ErasedDigest>,
}

fn sum_bytes(bytes: &[u8]) -> u16 {
    (bytes.iter()).fold(0, |sum, &byte| sum.wrapping_add(byte.into()))
}

fn compute_hash(salt: &[u8; 32], text: &[u8]) -> [u8; 8] {
    blake3::keyed_hash(salt, text).as_bytes().as_chunks().0[0]
}

/// Lists each range of `length` bytes in `content`, with the sum of its bytes.
fn list_window_sums(content: &[u8], length: usize) -> impl Iterator<Item = (Range<usize>, u16)> {
    let length = length.max(1);
    let mut sum = sum_bytes(content.get(..length - 1).unwrap_or_default());
    (content.windows(length).enumerate()).map(move |(start, window)| {
        let window_sum = sum.wrapping_add(window[length - 1].into());
        sum = window_sum.wrapping_sub(window[0].into());
        (start..start + length, window_sum)
    })
}

impl ErasedDigest {
    pub fn compute(salt: [u8; 32], text: &[u8]) -> Self {
        Self {
            byte_count: text.len(),
            scalar_count: str::from_utf8(text).ok().map(|text| text.chars().count()),
            byte_sum: sum_bytes(text),
            salt,
            hash: compute_hash(&salt, text),
            parts: Vec::new(),
        }
    }

    /// The samples omit both ends, where all keys of one kind are equal.
    pub(super) fn compute_with_samples(salt: [u8; 32], text: &[u8]) -> Self {
        let middle = &text[text.len() / 3..text.len() - text.len() / 6];
        let step = (middle.len() / MAX_SAMPLE_COUNT).max(SAMPLE_BYTES);
        let samples = middle.windows(SAMPLE_BYTES).step_by(step);
        let fragments = (text.windows(FRAGMENT_BYTES))
            .filter(|fragment| text.len() <= MAX_FRAGMENTED_BYTES && !fragment.contains(&b'*'));
        let parts = samples.chain(fragments);
        Self {
            parts: parts.map(|part| Self::compute(salt, part)).collect(),
            ..Self::compute(salt, text)
        }
    }

    /// Returns the digests of the parts by which an edited copy of `text` is recognized.
    pub fn compute_parts(text: &[u8]) -> Vec<Self> {
        Self::compute_with_samples(Default::default(), text).parts
    }

    pub fn list_samples(&self) -> impl Iterator<Item = &Self> {
        (self.parts.iter()).filter(|part| part.byte_count == SAMPLE_BYTES)
    }

    /// Lists the occurrences of the erased text in `content`.
    pub fn find_matches(&self, content: &[u8]) -> impl Iterator<Item = Range<usize>> {
        list_window_sums(content, self.byte_count).filter_map(move |(range, sum)| {
            (sum == self.byte_sum && compute_hash(&self.salt, &content[range.clone()]) == self.hash)
                .then_some(range)
        })
    }
}

/// Lists the occurrences of the texts of `digests` in `content`, each with the index of its digest.
/// It reads `content` once for each distinct length.
pub fn find_digest_matches<'a>(
    digests: impl IntoIterator<Item = &'a ErasedDigest>,
    content: &[u8],
) -> Vec<(usize, Range<usize>)> {
    type IndexesBySalt<'a> = BTreeMap<&'a [u8; 32], BTreeMap<[u8; 8], Vec<usize>>>;
    let mut tables = BTreeMap::<usize, BTreeMap<u16, IndexesBySalt<'_>>>::new();
    for (index, digest) in digests.into_iter().enumerate() {
        let table = tables.entry(digest.byte_count).or_default();
        let hashes = (table.entry(digest.byte_sum).or_default()).entry(&digest.salt);
        hashes
            .or_default()
            .entry(digest.hash)
            .or_default()
            .push(index);
    }
    let mut matches = Vec::new();
    for (length, table) in tables {
        for (range, sum) in list_window_sums(content, length) {
            for (salt, hashes) in table.get(&sum).into_iter().flatten() {
                let indexes = hashes.get(&compute_hash(salt, &content[range.clone()]));
                matches
                    .extend((indexes.into_iter().flatten()).map(|&index| (index, range.clone())));
            }
        }
    }
    matches
}
