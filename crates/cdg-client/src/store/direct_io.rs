//! Large writes that bypass the page cache.
//!
//! Caching data that is fsynced at once and seldom read only evicts useful pages, and allocating its
//! pages can take longer than the disk write. See `journal/storm-uploads.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// Of the file offset, the length and the memory of a direct write.
const ALIGNMENT_BYTES: usize = 4096;
/// A smaller write would only add a disk operation.
const MIN_DIRECT_BYTES: usize = 32 << 10;
/// A direct write waits for the disk, so payloads are joined up to this size. It exceeds a download's
/// commit, which is then one write.
const MAX_BUFFER_BYTES: usize = 6 << 20;

/// Joins payloads in memory from which [`write_uncached`] can write directly.
pub(super) struct AlignedBuffer {
    bytes: Vec<u8>,
    /// The index of the first aligned byte.
    start: usize,
    /// A multiple of [`ALIGNMENT_BYTES`].
    capacity: usize,
}

impl AlignedBuffer {
    /// The buffer holds `expected_bytes`, up to [`MAX_BUFFER_BYTES`].
    pub fn new(expected_bytes: usize) -> Self {
        let capacity =
            (expected_bytes.clamp(1, MAX_BUFFER_BYTES)).next_multiple_of(ALIGNMENT_BYTES);
        let mut bytes = Vec::<u8>::with_capacity(capacity + ALIGNMENT_BYTES);
        let start = bytes.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
        bytes.resize(start, 0);
        Self {
            bytes,
            start,
            capacity,
        }
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    pub fn is_full(&self) -> bool {
        self.get_bytes().len() == self.capacity
    }

    /// Moves as many bytes as fit from the start of `input`, and returns their copy.
    pub fn append_prefix(&mut self, input: &mut &[u8]) -> &[u8] {
        let end = self.bytes.len();
        let prefix;
        (prefix, *input) = input.split_at(input.len().min(self.capacity - self.get_bytes().len()));
        self.bytes.extend_from_slice(prefix);
        &self.bytes[end..]
    }

    pub fn clear(&mut self) {
        self.bytes.truncate(self.start);
    }
}

/// As [`FileExt::write_all_at`], but whole blocks bypass the page cache if `bytes` and `offset` are aligned
/// and the file system allows it. The bytes are durable only after an fsync.
pub(super) fn write_uncached(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let is_direct =
        bytes.len() >= MIN_DIRECT_BYTES && offset.is_multiple_of(ALIGNMENT_BYTES as u64);
    let mut direct_bytes = 0;
    if let Some(direct_file) = is_direct.then(|| reopen_direct(file)).flatten() {
        let blocks = &bytes[..bytes.len() - bytes.len() % ALIGNMENT_BYTES];
        match direct_file.write_all_at(blocks, offset) {
            Ok(()) => direct_bytes = blocks.len(),
            // The file system needs a larger alignment.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            Err(error) => return Err(error),
        }
    }
    file.write_all_at(&bytes[direct_bytes..], offset + direct_bytes as u64)
}

/// The flag belongs to a descriptor, and other threads may be reading through that of `file`.
#[cfg(target_os = "linux")]
fn reopen_direct(file: &File) -> Option<File> {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::OpenOptionsExt;

    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    File::options()
        .write(true)
        .custom_flags(libc::O_DIRECT)
        .open(path)
        .ok()
}

#[cfg(not(target_os = "linux"))]
fn reopen_direct(_: &File) -> Option<File> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unaligned_writes_extend_and_overwrite_cached_content() {
        let (file, mut expected) = (tempfile::tempfile().unwrap(), Vec::new());
        let ranges = [
            0..10,
            10..300_001,
            300_001..2_500_000,
            4096..4096 * 50,
            77..1_200_000,
            0..2_600_001,
        ];
        for (seed, range) in ranges.into_iter().enumerate() {
            let bytes = Vec::from_iter(range.clone().map(|index| (index % 251 + seed) as u8));
            let (mut buffer, mut remaining) = (AlignedBuffer::new(1 << 20), &bytes[..]);
            while !remaining.is_empty() {
                let offset = (range.end - remaining.len()) as u64;
                write_uncached(&file, buffer.append_prefix(&mut remaining), offset).unwrap();
                buffer.clear();
            }
            expected.resize(expected.len().max(range.end), 0);
            expected[range].copy_from_slice(&bytes);
            let mut actual = vec![0; file.metadata().unwrap().len() as usize];
            file.read_exact_at(&mut actual, 0).unwrap();
            assert!(actual == expected, "write {seed}");
        }
    }
}
