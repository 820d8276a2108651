//! Hashes of a file's text, by which an edited copy is recognized after the file is gone.
//!
//! A window is 8 adjacent bytes, not counting carriage returns. A sketch has a few samples of the first
//! windows. A short text file also has a Bloom filter of all windows, which is stored apart from it.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

const WINDOW_BYTES: usize = size_of::<u64>();
const SKETCHED_BYTES: usize = 4096;
/// An edit may have moved the sketched text this far into the file.
const COMPARED_BYTES: usize = 16 << 10;
pub(super) const MAX_FILTERED_BYTES: u64 = 64 << 10;
const SAMPLE_COUNT: usize = 8;
pub(super) const MIN_SHARED_SAMPLE_COUNT: usize = 3;
/// A much larger file has the samples of short boilerplate by chance.
const MAX_GROWTH_FACTOR: u64 = 4;
const MAX_APPENDED_BYTES: u64 = 256;
/// The size of the largest file that resembles one with a filter.
pub(super) const MAX_RESEMBLING_BYTES: u64 =
    MAX_GROWTH_FACTOR * MAX_FILTERED_BYTES + MAX_APPENDED_BYTES;
/// One inserted byte is in this many windows. A deletion creates one less.
pub(super) const MIN_RUN_WINDOW_COUNT: usize = WINDOW_BYTES;
/// Without it, a short file's filter would have a high rate of false positives.
const MIN_FILTER_BYTES: usize = 32;
/// The change time hash of a sketch whose file must be read again.
const UNSTABLE_TIME: u32 = 0;

/// The size, a hash of the change time, and the least window hashes.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sketch(u64, u32, Vec<u32>);

/// A Bloom filter with 4 bits for each window, and 2 hash functions.
#[derive(Clone, PartialEq)]
pub(super) struct WindowFilter(pub Vec<u8>);

/// Reads the first `max_bytes` of the file at `path`.
pub(super) fn read_start(path: &Path, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    // The path may have become a FIFO or a symlink since it was inspected.
    let file = (File::options().read(true))
        .custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW)
        .open(path)?;
    file.take(max_bytes).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Yields the hash of the window that ends at each byte. Zeros precede and follow `bytes`, so that
/// each byte is in [`WINDOW_BYTES`] windows.
pub(super) fn hash_windows(bytes: &[u8]) -> impl Iterator<Item = u32> {
    let bytes = bytes.iter().filter(|byte| **byte != b'\r');
    (bytes.chain(&[0; WINDOW_BYTES - 1])).scan(0, |window: &mut u64, byte| {
        *window = *window >> u8::BITS | u64::from(*byte) << (u64::BITS - u8::BITS);
        Some((cdg_wire::mix_bits(!*window) >> 32) as u32)
    })
}

/// Lists the sorted, distinct hashes of the windows that lie within the first `max_bytes`.
fn list_inner_hashes(bytes: &[u8], max_bytes: usize) -> Vec<u32> {
    let windows = hash_windows(&bytes[..bytes.len().min(max_bytes)]);
    let mut hashes = Vec::from_iter(windows.skip(WINDOW_BYTES - 1));
    hashes.truncate(hashes.len().saturating_sub(WINDOW_BYTES - 1));
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

impl WindowFilter {
    fn new(bytes: &[u8]) -> Self {
        let mut filter = Self(vec![0; MIN_FILTER_BYTES + bytes.len() / 2]);
        for hash in hash_windows(bytes) {
            for bit_index in filter.list_bit_indexes(hash) {
                filter.0[bit_index / 8] |= 1 << (bit_index % 8);
            }
        }
        filter
    }

    fn list_bit_indexes(&self, hash: u32) -> [usize; 2] {
        let bit_count = 8 * self.0.len() as u64;
        [hash, cdg_wire::mix_bits(hash.into()) as u32]
            .map(|hash| ((u64::from(hash) * bit_count) >> 32) as usize)
    }

    pub fn may_contain(&self, hash: u32) -> bool {
        self.list_bit_indexes(hash).into_iter().all(|bit_index| {
            (self.0.get(bit_index / 8)).is_none_or(|byte| byte & 1 << (bit_index % 8) != 0)
        })
    }
}

fn hash_change_time(metadata: &Metadata) -> u32 {
    (metadata.ctime() ^ metadata.ctime_nsec()) as u32
}

impl Sketch {
    /// A file that cannot be read gets no samples. If `needs_filter`, a text file also gets a filter.
    /// `is_stable` is whether a later write would give the file another change time.
    pub fn read(
        path: &Path,
        metadata: &Metadata,
        needs_filter: bool,
        is_stable: bool,
    ) -> (Self, Option<WindowFilter>) {
        let max_bytes = match needs_filter {
            true => MAX_FILTERED_BYTES + 1,
            false => SKETCHED_BYTES as u64,
        };
        let bytes = (metadata.is_file()).then(|| read_start(path, max_bytes).ok());
        let bytes = bytes.flatten();
        let mut samples = list_inner_hashes(bytes.as_deref().unwrap_or_default(), SKETCHED_BYTES);
        samples.truncate(SAMPLE_COUNT);
        samples.shrink_to_fit();
        let text = bytes.filter(|bytes| {
            needs_filter && bytes.len() as u64 == metadata.len() && !bytes.contains(&0)
        });
        let time = match is_stable {
            true => hash_change_time(metadata),
            false => UNSTABLE_TIME,
        };
        let filter = text.map(|text| WindowFilter::new(&text));
        (Self(metadata.len(), time, samples), filter)
    }

    /// Returns whether the file of `metadata` is unchanged since it was sketched.
    pub fn is_current(&self, metadata: &Metadata) -> bool {
        self.1 != UNSTABLE_TIME && (self.0, self.1) == (metadata.len(), hash_change_time(metadata))
    }

    pub fn get_samples(&self) -> &[u32] {
        &self.2
    }

    /// Returns the number of its samples from which another file resembles this one.
    pub fn get_min_shared_count(&self) -> usize {
        MIN_SHARED_SAMPLE_COUNT.min(self.2.len()).max(1)
    }
}

pub(super) struct ContentHashes {
    size: u64,
    hashes: Vec<u32>,
}

impl ContentHashes {
    pub fn new(bytes: &[u8]) -> Self {
        Self {
            size: bytes.len() as u64,
            hashes: list_inner_hashes(bytes, COMPARED_BYTES),
        }
    }

    pub fn read(path: &Path) -> io::Result<Self> {
        let metadata = path.symlink_metadata()?;
        let bytes = (metadata.is_file()).then(|| read_start(path, COMPARED_BYTES as u64));
        Ok(Self {
            size: metadata.len(),
            ..Self::new(&bytes.transpose()?.unwrap_or_default())
        })
    }

    pub fn contains(&self, hash: u32) -> bool {
        self.hashes.binary_search(&hash).is_ok()
    }

    /// As [`Self::resembles`], for a file of any size.
    pub fn shares_samples(&self, sketch: &Sketch) -> bool {
        let shared = (sketch.2.iter()).filter(|sample| self.contains(**sample));
        shared.count() >= sketch.get_min_shared_count()
    }

    pub fn resembles(&self, sketch: &Sketch) -> bool {
        self.size <= MAX_GROWTH_FACTOR * sketch.0 + MAX_APPENDED_BYTES
            && self.shares_samples(sketch)
    }
}
