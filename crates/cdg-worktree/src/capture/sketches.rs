//! A few hashes of a file's start, by which an edited copy is recognized after the file is gone.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

const SKETCHED_BYTES: u64 = 4096;
/// An edit may have moved the sketched text this far into the file.
const COMPARED_BYTES: u64 = 16 << 10;
const SAMPLE_COUNT: usize = 8;
const MIN_SHARED_SAMPLE_COUNT: usize = 3;
/// A much larger file has the samples of short boilerplate by chance.
const MAX_GROWTH_FACTOR: u64 = 4;
const MAX_APPENDED_BYTES: u64 = 256;

/// The size, a hash of the change time, and the least hashes of 8 adjacent bytes.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sketch(u64, u32, Vec<u32>);

/// Lists the sorted, distinct hashes of each 8 adjacent bytes among the first `max_bytes`.
fn read_hashes(path: &Path, max_bytes: u64) -> io::Result<Vec<u32>> {
    let mut bytes = Vec::new();
    // The path may have become a FIFO or a symlink since it was inspected.
    let file = (File::options().read(true))
        .custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW)
        .open(path)?;
    file.take(max_bytes).read_to_end(&mut bytes)?;
    let hash_window = |window: &[u8]| {
        let value = u64::from_le_bytes(window.as_chunks().0[0]);
        (cdg_wire::mix_bits(!value) >> 32) as u32
    };
    let mut hashes = Vec::from_iter(bytes.windows(size_of::<u64>()).map(hash_window));
    hashes.sort_unstable();
    hashes.dedup();
    Ok(hashes)
}

impl Sketch {
    /// Returns `old` if the file is unchanged. A file that cannot be read gets no samples.
    pub fn update(old: Option<&Self>, path: &Path, metadata: &Metadata) -> Self {
        let (size, time) = (
            metadata.len(),
            (metadata.ctime() ^ metadata.ctime_nsec()) as u32,
        );
        if let Some(old) = old.filter(|old| (old.0, old.1) == (size, time)) {
            return old.clone();
        }
        let hashes = metadata
            .is_file()
            .then(|| read_hashes(path, SKETCHED_BYTES).ok());
        Self(
            size,
            time,
            hashes
                .flatten()
                .into_iter()
                .flatten()
                .take(SAMPLE_COUNT)
                .collect(),
        )
    }
}

pub(super) struct ContentHashes {
    size: u64,
    hashes: Vec<u32>,
}

impl ContentHashes {
    pub fn read(path: &Path) -> io::Result<Self> {
        let metadata = path.symlink_metadata()?;
        let hashes = metadata
            .is_file()
            .then(|| read_hashes(path, COMPARED_BYTES));
        Ok(Self {
            size: metadata.len(),
            hashes: hashes.transpose()?.unwrap_or_default(),
        })
    }

    pub fn resembles(&self, Sketch(size, _, samples): &Sketch) -> bool {
        let shared = (samples.iter()).filter(|sample| self.hashes.binary_search(sample).is_ok());
        self.size <= MAX_GROWTH_FACTOR * size + MAX_APPENDED_BYTES
            && shared.count() >= MIN_SHARED_SAMPLE_COUNT.min(samples.len()).max(1)
    }
}
