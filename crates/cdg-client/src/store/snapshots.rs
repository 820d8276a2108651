//! Cache files for snapshots. They are never fsynced: a missing, torn or damaged one reads as
//! absent and is rebuilt from the deltas.
//!
//! ```text
//! file    magic "cdgs" and version u32 | index offset u64 | blocks and indexes
//! index   length-prefixed body | CRC-32 of the body, u32
//! body    length-prefixed name | redaction count | count | (offset, length, CRC-32) per block
//! ```
//!
//! Fixed-width integers are little-endian, and the others are varints. An update appends the
//! changed blocks and a new index, then overwrites the index offset, so it shares unchanged blocks
//! and readers need no lock. A file with too many unreferenced bytes is replaced by a rename. So the
//! blocks of an open file never change, and can be read on demand. A writer locks the file, and
//! skips a snapshot that another process is writing.

use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use cdg_core::BlockSource;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::Store;
use super::disk::{Disk, DiskFile, SystemDisk, ignore_not_found, is_linked_at};
use super::error::{IoContext, Result};

const MAGIC: [u8; 8] = *b"cdgs\x02\0\0\0";
const HEADER_BYTES: u64 = 16;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// A smaller snapshot is read at once.
const MIN_OPEN_FILE_BYTES: u64 = 32 << 10;
/// The descriptors that a process keeps for reading blocks on demand.
const MAX_OPEN_FILE_COUNT: usize = 96;

static OPEN_FILE_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy)]
struct Extent {
    offset: u64,
    length: usize,
    checksum: u32,
}

/// An open snapshot file with a verified index. It counts in `OPEN_FILE_COUNT`.
struct SnapshotFile {
    file: File,
    byte_count: u64,
    extents: Vec<Extent>,
}

impl SnapshotFile {
    fn open(path: &Path, name: &str, redaction_count: usize) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut header = [[0; 8]; 2];
        file.read_exact_at(header.as_flattened_mut(), 0)?;
        // An update appends before it changes the header, so this size covers the index.
        let (index_offset, byte_count) = (u64::from_le_bytes(header[1]), file.metadata()?.len());
        if header[0] != MAGIC || index_offset > byte_count {
            return Err(io::Error::other(DecodeError::Invalid("snapshot header")));
        }
        let mut index = vec![0; (byte_count - index_offset) as usize];
        file.read_exact_at(&mut index, index_offset)?;
        let extents =
            decode_index(&index, index_offset, name, redaction_count).map_err(io::Error::other)?;
        OPEN_FILE_COUNT.fetch_add(1, Ordering::Relaxed);
        Ok(Self {
            file,
            byte_count,
            extents,
        })
    }

    /// Returns all blocks, if their checksums match.
    fn read_blocks(&self) -> Option<Vec<Bytes>> {
        let read_block = |(index, extent): (usize, &Extent)| {
            let mut block = Vec::new();
            self.read_block(index, &mut block)?;
            (crc32fast::hash(&block) == extent.checksum).then(|| block.into())
        };
        self.extents.iter().enumerate().map(read_block).collect()
    }

    /// Returns the offset of each of `blocks` that the file already holds.
    fn find_blocks(&self, blocks: &[Bytes], checksums: &[u32]) -> Vec<Option<u64>> {
        let keys = self
            .extents
            .iter()
            .map(|extent| (extent.length, extent.checksum));
        let indexes: FxHashMap<_, usize> = keys.zip(0..).collect();
        let mut buffer = Vec::new();
        let find_block = |(block, &checksum): (&Bytes, &u32)| {
            let index = *indexes.get(&(block.len(), checksum))?;
            self.read_block(index, &mut buffer)?;
            (buffer == *block).then_some(self.extents[index].offset)
        };
        blocks.iter().zip(checksums).map(find_block).collect()
    }
}

impl Drop for SnapshotFile {
    fn drop(&mut self) {
        OPEN_FILE_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

impl BlockSource for SnapshotFile {
    fn get_block_count(&self) -> usize {
        self.extents.len()
    }

    fn read_block(&self, index: usize, buffer: &mut Vec<u8>) -> Option<()> {
        let extent = self.extents.get(index)?;
        buffer.resize(extent.length, 0);
        self.file.read_exact_at(buffer, extent.offset).ok()
    }

    #[cfg(target_os = "linux")]
    fn prefetch_blocks(&self, indexes: &[usize]) {
        use std::os::fd::AsRawFd;

        let get_start = |index: usize| self.extents[index].offset as libc::off_t;
        let get_end = |index| get_start(index) + self.extents[index].length as libc::off_t;
        let indexes = &indexes[..indexes.partition_point(|&index| index < self.extents.len())];
        for group in indexes.chunk_by(|&left, &right| get_end(left) == get_start(right)) {
            let (start, end) = (get_start(group[0]), get_end(group[group.len() - 1]));
            // SAFETY: the descriptor is open, and the call takes no pointer. A failure only costs time.
            unsafe {
                libc::posix_fadvise(
                    self.file.as_raw_fd(),
                    start,
                    end - start,
                    libc::POSIX_FADV_WILLNEED,
                )
            };
        }
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.extents[..])
    }
}

impl Store {
    /// Returns the blocks of the snapshot `name`, unless it is absent, damaged, or older than a
    /// redaction.
    pub fn read_snapshot(&self, name: &str) -> Option<Vec<Bytes>> {
        self.open_snapshot_file(name)?.read_blocks()
    }

    /// As [`Self::read_snapshot`], but the blocks of a large snapshot are read on demand, and the
    /// caller must verify them.
    pub fn open_snapshot(&self, name: &str) -> Option<Box<dyn BlockSource>> {
        let file = self.open_snapshot_file(name)?;
        let is_kept_open = file.byte_count >= MIN_OPEN_FILE_BYTES
            && OPEN_FILE_COUNT.load(Ordering::Relaxed) <= MAX_OPEN_FILE_COUNT;
        Some(if is_kept_open {
            Box::new(file)
        } else {
            Box::new(file.read_blocks()?)
        })
    }

    /// Stores a snapshot that reflects `redaction_count` redaction runs. It is discarded if
    /// the store holds more. `name` must be valid as a file name.
    pub fn write_snapshot(
        &self,
        name: &str,
        blocks: &[Bytes],
        redaction_count: usize,
    ) -> Result<()> {
        self.write_snapshots(&[(name.to_owned(), blocks)], redaction_count)
    }

    /// As [`Self::write_snapshot`], for snapshots with distinct names.
    pub(super) fn write_snapshots(
        &self,
        snapshots: &[(String, &[Bytes])],
        redaction_count: usize,
    ) -> Result<()> {
        if self.is_read_only() || redaction_count != self.get_redaction_count()? {
            return Ok(());
        }
        let write = |(name, blocks): &(String, &[Bytes])| {
            self.write_snapshot_file(name, blocks, redaction_count)
        };
        // A background thread must not hand its work to the global pool, which serves reads.
        if rayon::current_thread_index().is_some() {
            snapshots.par_iter().try_for_each(write)
        } else {
            snapshots.iter().try_for_each(write)
        }
    }

    /// Opens and locks the file at `path`, unless another process is writing it or the store holds more
    /// than `redaction_count` redactions. The erasure for any later redaction removes the file.
    fn lock_snapshot_file(&self, path: &Path, redaction_count: usize) -> Result<Option<File>> {
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).open(path);
        let file = file.add_context("open", path)?;
        let is_writable = DiskFile::try_lock(&file).add_context("lock", path)?
            && is_linked_at(&file, path)
            && redaction_count == self.get_redaction_count()?;
        Ok(is_writable.then_some(file))
    }

    fn write_snapshot_file(
        &self,
        name: &str,
        blocks: &[Bytes],
        redaction_count: usize,
    ) -> Result<()> {
        let directory = self.get_snapshot_directory();
        let path = directory.join(name);
        let checksums: Vec<_> = blocks.iter().map(|block| crc32fast::hash(block)).collect();
        let encode = |start, stored_offsets| {
            encode_suffix(
                name,
                redaction_count,
                blocks,
                &checksums,
                start,
                stored_offsets,
            )
        };
        fs::create_dir_all(&directory).add_context("create", &directory)?;
        let Some(file) = self.lock_snapshot_file(&path, redaction_count)? else {
            return Ok(());
        };
        if let Ok(previous) = SnapshotFile::open(&path, name, redaction_count) {
            let suffix = encode(
                previous.byte_count,
                previous.find_blocks(blocks, &checksums),
            );
            let live_bytes = blocks.iter().map(Bytes::len).sum::<usize>() as u64;
            if suffix.index_offset <= live_bytes + live_bytes / 2 {
                return suffix.write_to(&file).add_context("append to", &path);
            }
        }
        // An incomplete file reads as absent, so only a replacement needs a temporary name. A name
        // that disappears would fail a concurrent copy of the store.
        let (mut output, mut output_path) = (&file, path.clone());
        let replacement;
        if file.get_length().add_context("stat", &path)? > 0 {
            output_path = directory.join(format!(".{name}"));
            replacement = self.lock_snapshot_file(&output_path, redaction_count)?;
            let Some(replacement) = &replacement else {
                return Ok(());
            };
            output = replacement;
        }
        let result = (output.set_len(0))
            .and_then(|()| encode(HEADER_BYTES, vec![None; blocks.len()]).write_to(output))
            .and_then(|()| ignore_not_found(fs::rename(&output_path, &path)).map(drop));
        if result.is_err() {
            // A partial cache file must not take the space that saves need.
            (SystemDisk.remove(&output_path)).add_context("remove", &output_path)?;
        }
        result.add_context("write", &path)
    }

    /// Returns the names of all snapshot files, valid or not.
    pub fn list_snapshots(&self) -> Result<Vec<String>> {
        let directory = self.get_snapshot_directory();
        let mut names = (SystemDisk.list_names(&directory)).add_context("list", &directory)?;
        names.retain(|name| !name.starts_with('.'));
        Ok(names)
    }

    /// Removes all snapshot files, unless the store is read-only.
    pub fn remove_snapshots(&self) -> Result<()> {
        let directory = self.get_snapshot_directory();
        let mut names = (SystemDisk.list_names(&directory)).add_context("list", &directory)?;
        if names.is_empty() || self.is_read_only() {
            return Ok(());
        }
        // A temporary file goes first, so that no writer renames it to a name that was just removed.
        names.sort_unstable_by_key(|name| !name.starts_with('.'));
        (names
            .iter()
            .try_for_each(|name| SystemDisk.remove(&directory.join(name))))
        .and_then(|()| SystemDisk.sync_directory(&directory))
        .add_context("remove the files of", &directory)
    }

    fn get_snapshot_directory(&self) -> PathBuf {
        self.get_directory().join("snapshots")
    }

    fn open_snapshot_file(&self, name: &str) -> Option<SnapshotFile> {
        let path = self.get_snapshot_directory().join(name);
        SnapshotFile::open(&path, name, self.get_redaction_count().ok()?)
            .inspect_err(|error| tracing::debug!(name, %error, "no usable snapshot"))
            .ok()
    }
}

/// The new blocks and the index that an update writes from the file offset `start` on.
struct Suffix {
    start: u64,
    index_offset: u64,
    parts: Vec<Bytes>,
}

impl Suffix {
    fn write_to(&self, mut file: &File) -> io::Result<()> {
        file.seek(SeekFrom::Start(self.start))?;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
        self.parts
            .iter()
            .try_for_each(|part| writer.write_all(part))?;
        writer.flush()?;
        file.write_all_at([MAGIC, self.index_offset.to_le_bytes()].as_flattened(), 0)
    }
}

/// `stored_offsets` has the offset of each of `blocks` that the file holds before `start`.
fn encode_suffix(
    name: &str,
    redaction_count: usize,
    blocks: &[Bytes],
    checksums: &[u32],
    start: u64,
    stored_offsets: Vec<Option<u64>>,
) -> Suffix {
    let (mut parts, mut body, mut index_offset) = (Vec::new(), Vec::new(), start);
    write_bytes(&mut body, name.as_bytes());
    write_varint(&mut body, redaction_count as u64);
    write_varint(&mut body, blocks.len() as u64);
    for ((block, &checksum), stored_offset) in blocks.iter().zip(checksums).zip(stored_offsets) {
        write_varint(&mut body, stored_offset.unwrap_or(index_offset));
        write_varint(&mut body, block.len() as u64);
        write_varint(&mut body, checksum.into());
        if stored_offset.is_none() {
            parts.push(block.clone());
            index_offset += block.len() as u64;
        }
    }
    let mut index = Vec::new();
    write_bytes(&mut index, &body);
    index.extend(crc32fast::hash(&body).to_le_bytes());
    parts.push(index.into());
    Suffix {
        start,
        index_offset,
        parts,
    }
}

/// Decodes `index`, which is at `index_offset` in its file, after all of its blocks.
fn decode_index(
    index: &[u8],
    index_offset: u64,
    name: &str,
    redaction_count: usize,
) -> Result<Vec<Extent>, DecodeError> {
    let mut index = Reader::new(index);
    let body = index.read_bytes()?;
    if crc32fast::hash(body) != u32::from_le_bytes(index.read_array()?) {
        return Err(DecodeError::Checksum);
    }
    let mut body = Reader::new(body);
    if body.read_str()? != name || body.read_varint()? != redaction_count as u64 {
        return Err(DecodeError::Invalid("snapshot name or redaction count"));
    }
    body.read_list("snapshot block count", usize::MAX, |body| {
        let (offset, length, checksum) =
            (body.read_varint()?, body.read_varint()?, body.read_u32()?);
        if offset.saturating_add(length) > index_offset {
            return Err(DecodeError::Truncated);
        }
        Ok(Extent {
            offset,
            length: length as usize,
            checksum,
        })
    })
}
