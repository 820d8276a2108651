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
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, Once};

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_text::{BlockSource, Snapshot};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::Store;
use super::disk::{Disk, DiskFile, SystemDisk, ignore_not_found, is_linked_at, remove_if_shared};
use super::error::{IoContext, Result};

const MAGIC: [u8; 8] = *b"cdgs\x02\0\0\0";
const HEADER_BYTES: u64 = 16;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// A smaller snapshot is read at once.
const MIN_OPEN_FILE_BYTES: u64 = 32 << 10;

/// The descriptors that a process keeps for reading blocks on demand: three eighths of its limit.
static MAX_OPEN_FILE_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let mut limit = libc::rlimit {
        rlim_cur: 256,
        rlim_max: 0,
    };
    // SAFETY: the pointer is valid for the call. A failure leaves the default.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) };
    limit.rlim_cur.min(1 << 16) as usize / 8 * 3
});
static OPEN_FILE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Half of the initial size of a process's descriptor table on Linux.
const TABLE_GROWTH_FILE_COUNT: usize = 32;

/// Grows the descriptor table to its final size. Linux pauses a process with several threads for about
/// 20 ms each time that it doubles the table.
fn grow_descriptor_table(file: &File) {
    // SAFETY: the calls take no pointer, and only the new descriptor is closed. A failure only costs time.
    unsafe {
        let index = *MAX_OPEN_FILE_COUNT as libc::c_int;
        let descriptor = libc::fcntl(file.as_raw_fd(), libc::F_DUPFD_CLOEXEC, index);
        if descriptor >= 0 {
            libc::close(descriptor);
        }
    }
}

#[derive(Clone, Copy)]
struct Extent {
    offset: u64,
    length: usize,
    checksum: u32,
}

/// An open snapshot file with a verified index. It counts in `OPEN_FILE_COUNT`.
struct SnapshotFile {
    file: File,
    inode: u64,
    byte_count: u64,
    extents: Vec<Extent>,
}

impl SnapshotFile {
    fn open(path: &Path, name: &str, redaction_count: usize) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut header = [[0; 8]; 2];
        file.read_exact_at(header.as_flattened_mut(), 0)?;
        // An update appends before it changes the header, so this size covers the index.
        let metadata = file.metadata()?;
        let (index_offset, byte_count) = (u64::from_le_bytes(header[1]), metadata.len());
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
            inode: metadata.ino(),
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

    /// Returns the extent of each block of `snapshot` that the file already holds.
    fn find_blocks(&self, snapshot: &Snapshot) -> Vec<Option<Extent>> {
        let extents = || self.extents.iter().enumerate();
        // An empty block has the offset of the next one.
        let by_offset = FxHashMap::from_iter(
            extents()
                .filter(|(_, extent)| extent.length > 0)
                .map(|(_, &extent)| ((self.inode, extent.offset), extent)),
        );
        let by_content = FxHashMap::from_iter(
            extents().map(|(index, extent)| ((extent.length, extent.checksum), index)),
        );
        let mut buffer = Vec::new();
        let find_block = |index| {
            if let Some(&extent) = snapshot
                .locate_block(index)
                .and_then(|key| by_offset.get(&key))
            {
                return Some(extent);
            }
            let block = snapshot.get_block(index)?;
            let index = *by_content.get(&(block.len(), crc32fast::hash(&block)))?;
            self.read_block(index, &mut buffer)?;
            (buffer == *block).then_some(self.extents[index])
        };
        (0..snapshot.get_block_count()).map(find_block).collect()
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
        let get_start = |index: usize| self.extents[index].offset as libc::off_t;
        let get_end = |index| get_start(index) + self.extents[index].length as libc::off_t;
        let indexes = Vec::from_iter(
            indexes
                .iter()
                .copied()
                .filter(|&index| index < self.extents.len()),
        );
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

    fn locate_block(&self, index: usize) -> Option<(u64, u64)> {
        Some((self.inode, self.extents.get(index)?.offset))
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
            && OPEN_FILE_COUNT.load(Ordering::Relaxed) <= *MAX_OPEN_FILE_COUNT;
        if is_kept_open && OPEN_FILE_COUNT.load(Ordering::Relaxed) >= TABLE_GROWTH_FILE_COUNT {
            static GROWTH: Once = Once::new();
            GROWTH.call_once(|| grow_descriptor_table(&file.file));
        }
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
        self.write_snapshots(
            &[(name.to_owned(), blocks.to_vec().into())],
            redaction_count,
        )
    }

    /// As [`Self::write_snapshot`], for snapshots with distinct names.
    pub(super) fn write_snapshots(
        &self,
        snapshots: &[(String, Snapshot)],
        redaction_count: usize,
    ) -> Result<()> {
        if self.is_read_only()
            || !self.shared.disk.has_cache_space()
            || redaction_count != self.get_redaction_count()?
        {
            return Ok(());
        }
        let write = |(name, snapshot): &(String, Snapshot)| {
            self.write_snapshot_file(name, snapshot, redaction_count)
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
        remove_if_shared(path).add_context("remove", path)?;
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
        snapshot: &Snapshot,
        redaction_count: usize,
    ) -> Result<()> {
        let directory = self.get_snapshot_directory();
        let path = directory.join(name);
        fs::create_dir_all(&directory).add_context("create", &directory)?;
        let Some(file) = self.lock_snapshot_file(&path, redaction_count)? else {
            return Ok(());
        };
        let index_prefix = (name, redaction_count);
        if let Ok(previous) = SnapshotFile::open(&path, name, redaction_count) {
            let stored = previous.find_blocks(snapshot);
            let shared_bytes: usize = stored.iter().flatten().map(|extent| extent.length).sum();
            if shared_bytes as u64 >= previous.byte_count / 3 * 2 {
                return append_blocks(&file, previous.byte_count, index_prefix, snapshot, &stored)
                    .add_context("append to", &path);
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
            .and_then(|()| append_blocks(output, HEADER_BYTES, index_prefix, snapshot, &[]))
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

    /// As [`Self::list_snapshots`], but returns `None` after an error or more than `max_count` names.
    pub(super) fn list_few_snapshots(&self, max_count: usize) -> Option<Vec<String>> {
        let entries = ignore_not_found(fs::read_dir(self.get_snapshot_directory())).ok()?;
        let entries = entries.into_iter().flatten().take(max_count + 1);
        let names = entries.map(|entry| entry.ok()?.file_name().into_string().ok());
        (names.collect::<Option<Vec<_>>>()).filter(|names| names.len() <= max_count)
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

/// Writes, from the offset `start` on, the blocks of `snapshot` that are not `stored` and a new index.
/// Only one block at a time is read from an earlier snapshot.
fn append_blocks(
    mut file: &File,
    start: u64,
    (name, redaction_count): (&str, usize),
    snapshot: &Snapshot,
    stored: &[Option<Extent>],
) -> io::Result<()> {
    file.seek(SeekFrom::Start(start))?;
    let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
    let (mut body, mut end) = (Vec::new(), start);
    write_bytes(&mut body, name.as_bytes());
    write_varint(&mut body, redaction_count as u64);
    write_varint(&mut body, snapshot.get_block_count() as u64);
    for index in 0..snapshot.get_block_count() {
        let extent = match stored.get(index) {
            Some(&Some(extent)) => extent,
            _ => {
                let block = snapshot
                    .get_block(index)
                    .ok_or(io::ErrorKind::InvalidData)?;
                writer.write_all(&block)?;
                let offset = end;
                end += block.len() as u64;
                Extent {
                    offset,
                    length: block.len(),
                    checksum: crc32fast::hash(&block),
                }
            }
        };
        for value in [extent.offset, extent.length as u64, extent.checksum.into()] {
            write_varint(&mut body, value);
        }
    }
    let mut index = Vec::new();
    write_bytes(&mut index, &body);
    index.extend(crc32fast::hash(&body).to_le_bytes());
    writer.write_all(&index)?;
    writer.flush()?;
    file.write_all_at([MAGIC, end.to_le_bytes()].as_flattened(), 0)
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
