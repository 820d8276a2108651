//! Digests of erased texts, by which working directories recognize the copies that they still hold.
//!
//! Only a repository's stores have them. Each erasure adds one file to `erased/` in the shared blob
//! store, and the last directory to be updated removes it, because a weak password could be guessed
//! from its digest. The files are a cache: a missing or damaged one only makes masking less exact.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use cdg_delta::list_redacted_parts;
use serde::{Deserialize, Serialize};

use super::Store;
use super::chunks::report_corrupt_chunk;
use super::disk::ignore_not_found;
use super::error::{IoContext, Result};
use super::redactions::Redactions;

const DIGEST_DIRECTORY: &str = "erased";
const MIN_TEXT_BYTES: usize = 4;
const SAMPLE_BYTES: usize = 32;
const MAX_SAMPLE_COUNT: usize = 16;
const MAX_DIGEST_COUNT: usize = 1024;

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ErasedDigest {
    pub byte_count: usize,
    /// The number of Unicode scalar values, if the text is UTF-8.
    pub scalar_count: Option<usize>,
    /// A rolling checksum, which rules out most offsets.
    byte_sum: u16,
    salt: [u8; 32],
    hash: [u8; 8],
    /// Evenly spaced samples of a long text, by which an edited copy of it is recognized.
    pub samples: Vec<ErasedDigest>,
}

fn sum_bytes(bytes: &[u8]) -> u16 {
    (bytes.iter()).fold(0, |sum, &byte| sum.wrapping_add(byte.into()))
}

impl ErasedDigest {
    fn compute(salt: [u8; 32], text: &[u8]) -> Self {
        Self {
            byte_count: text.len(),
            scalar_count: str::from_utf8(text).ok().map(|text| text.chars().count()),
            byte_sum: sum_bytes(text),
            salt,
            hash: blake3::keyed_hash(&salt, text).as_bytes().as_chunks().0[0],
            samples: Vec::new(),
        }
    }

    /// The samples omit both ends, where all keys of one kind are equal.
    fn compute_with_samples(salt: [u8; 32], text: &[u8]) -> Self {
        let middle = &text[text.len() / 3..text.len() - text.len() / 6];
        let step = (middle.len() / MAX_SAMPLE_COUNT).max(SAMPLE_BYTES);
        let samples = middle.windows(SAMPLE_BYTES).step_by(step);
        Self {
            samples: samples.map(|sample| Self::compute(salt, sample)).collect(),
            ..Self::compute(salt, text)
        }
    }

    /// Lists the occurrences of the erased text in `content`.
    pub fn find_matches(&self, content: &[u8]) -> impl Iterator<Item = Range<usize>> {
        let length = self.byte_count.max(1);
        let mut sum = sum_bytes(content.get(..length - 1).unwrap_or_default());
        let windows = content.windows(length).enumerate();
        windows.filter_map(move |(start, window)| {
            let window_sum = sum.wrapping_add(window[length - 1].into());
            sum = window_sum.wrapping_sub(window[0].into());
            (window_sum == self.byte_sum && Self::compute(self.salt, window).hash == self.hash)
                .then_some(start..start + length)
        })
    }
}

/// The digests that a repository had at one time.
#[derive(Default)]
pub struct ErasedDigests {
    pub digests: Vec<ErasedDigest>,
    paths: Vec<PathBuf>,
}

impl ErasedDigests {
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    pub fn remove_files(self) -> Result<()> {
        for path in &self.paths {
            ignore_not_found(fs::remove_file(path)).add_context("remove", path)?;
        }
        Ok(())
    }
}

impl Store {
    fn get_digest_directory(&self) -> Option<PathBuf> {
        let own = self.get_thread().is_empty().then_some(self);
        let blob_store = self.shared.blob_store.as_ref().or(own)?;
        Some(blob_store.get_directory().join(DIGEST_DIRECTORY))
    }

    pub fn read_erased_digests(&self) -> ErasedDigests {
        let entries = self
            .get_digest_directory()
            .into_iter()
            .flat_map(fs::read_dir);
        let paths = Vec::from_iter(entries.flatten().flatten().map(|entry| entry.path()));
        let files = paths.iter().flat_map(fs::read);
        let lists = files.flat_map(|bytes| postcard::from_bytes::<Vec<ErasedDigest>>(&bytes));
        ErasedDigests {
            digests: lists.flatten().collect(),
            paths,
        }
    }

    /// Saves digests of the targets of `redactions` that the store's files still hold.
    pub(super) fn save_erased_digests(&self, redactions: &Redactions) -> Result<()> {
        let Some(directory) = self.get_digest_directory() else {
            return Ok(());
        };
        let (salt, mut digests) = (rand::random(), BTreeSet::new());
        let mut add_text = |text: &[u8]| {
            let is_erased = text.iter().all(|byte| b"*\0".contains(byte));
            if text.len() >= MIN_TEXT_BYTES && !is_erased && digests.len() < MAX_DIGEST_COUNT {
                digests.insert(ErasedDigest::compute_with_samples(salt, text));
            }
        };
        self.shared.log.retry_read(|| {
            let entries = self.lock_state()?.chunks.clone();
            for entry in entries {
                let ranges = (redactions.unapplied_ranges).find_ranges(entry.list_all_ranges());
                if ranges.is_empty() {
                    continue;
                }
                let chunk = entry.read_chunk(&self.shared.files, !entry.is_pending())?;
                let runs = match chunk.has_transcript() {
                    true => chunk.decode_runs(),
                    false => chunk.decode_file_runs(),
                };
                for run in runs.map_err(|error| report_corrupt_chunk(&entry, error))? {
                    (run.list_redacted_texts(&ranges).iter())
                        .for_each(|text| add_text(text.as_bytes()));
                }
            }
            Ok(())
        })?;
        for (id, ranges) in
            (redactions.blob_ranges.iter()).filter(|_| redactions.has_unapplied_blobs)
        {
            let content = self.read_item(&id.0)?.unwrap_or_default();
            list_redacted_parts(&content, ranges)
                .into_iter()
                .for_each(&mut add_text);
        }
        if digests.is_empty() {
            return Ok(());
        }
        let path = directory.join(format!("{:016x}", rand::random::<u64>()));
        let bytes = postcard::to_allocvec(&digests).expect("digests are serializable");
        (fs::create_dir_all(&directory).and_then(|()| fs::write(&path, bytes)))
            .add_context("write", &path)
    }
}
