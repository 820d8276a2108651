//! Large writes that bypass the page cache.
//!
//! Caching data that is fsynced at once and seldom read only evicts useful pages, and allocating its
//! pages can take longer than the disk write. See `journal/storm-uploads.md`.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// Of the file offset, the length and the memory of a direct write.
const ALIGNMENT_BYTES: usize = 4096;
/// A smaller write would only add a disk operation.
const MIN_DIRECT_BYTES: usize = 128 << 10;
const BUFFER_BYTES: usize = 1 << 20;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BUFFER_BYTES + ALIGNMENT_BYTES]);
}

/// As [`FileExt::write_all_at`], but whole blocks bypass the page cache if the file system allows it.
/// The bytes are durable only after an fsync.
pub(super) fn write_uncached(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let is_large = bytes.len() >= MIN_DIRECT_BYTES;
    let Some(direct_file) = is_large.then(|| reopen_direct(file)).flatten() else {
        return file.write_all_at(bytes, offset);
    };
    let aligned_offset = offset.next_multiple_of(ALIGNMENT_BYTES as u64);
    let (head, rest) = bytes.split_at((aligned_offset - offset) as usize);
    let written_bytes = write_blocks(&direct_file, rest, aligned_offset)?;
    file.write_all_at(head, offset)?;
    file.write_all_at(
        &rest[written_bytes..],
        aligned_offset + written_bytes as u64,
    )
}

/// Writes the whole blocks at the start of `bytes`, and returns their size.
fn write_blocks(file: &File, bytes: &[u8], offset: u64) -> io::Result<usize> {
    BUFFER.with_borrow_mut(|buffer| {
        let (start, mut written_bytes) = (buffer.as_ptr().align_offset(ALIGNMENT_BYTES), 0);
        for part in bytes[..bytes.len() - bytes.len() % ALIGNMENT_BYTES].chunks(BUFFER_BYTES) {
            let aligned_part = &mut buffer[start..][..part.len()];
            aligned_part.copy_from_slice(part);
            match file.write_all_at(aligned_part, offset + written_bytes as u64) {
                // The file system needs a larger alignment.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => break,
                result => result?,
            }
            written_bytes += part.len();
        }
        Ok(written_bytes)
    })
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
        ];
        for (seed, range) in ranges.into_iter().enumerate() {
            let bytes = Vec::from_iter(range.clone().map(|index| (index % 251 + seed) as u8));
            write_uncached(&file, &bytes, range.start as u64).unwrap();
            expected.resize(expected.len().max(range.end), 0);
            expected[range].copy_from_slice(&bytes);
            let mut actual = vec![0; file.metadata().unwrap().len() as usize];
            file.read_exact_at(&mut actual, 0).unwrap();
            assert!(actual == expected, "write {seed}");
        }
    }
}
