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
//! and readers need no lock. A file with too many unreferenced bytes is replaced by a rename.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use rustc_hash::FxHashMap;

use super::Store;
use super::error::{IoContext, Result};
use super::lock::LockableFile;

const MAGIC: [u8; 8] = *b"cdgs\x01\0\0\0";
const HEADER_BYTES: usize = 16;
const LOCK_FILE: &str = "snapshots.lock";

/// A decoded snapshot file whose checksums match.
struct SnapshotFile {
    bytes: Bytes,
    blocks: Vec<Range<usize>>,
}

impl Store {
    /// Returns the blocks of the snapshot `name`, unless it is absent, damaged, or older than a
    /// redaction.
    pub fn read_snapshot(&self, name: &str) -> Option<Vec<Bytes>> {
        let SnapshotFile { bytes, blocks } = self.read_snapshot_file(name)?;
        Some(blocks.into_iter().map(|range| bytes.slice(range)).collect())
    }

    /// Stores a snapshot that reflects `redaction_count` redaction runs. It is discarded if
    /// the store holds more. `name` must be valid as a file name.
    pub fn write_snapshot(
        &self,
        name: &str,
        blocks: &[Bytes],
        redaction_count: usize,
    ) -> Result<()> {
        let lock = LockableFile::open(self.get_directory(), LOCK_FILE)?;
        let _guard = lock.lock()?;
        if redaction_count != self.get_redaction_count()? {
            return Ok(());
        }
        let directory = self.get_snapshot_directory();
        let path = directory.join(name);
        if let Some(previous) = self.read_snapshot_file(name) {
            let (suffix, index_offset) = encode_suffix(name, redaction_count, blocks, &previous);
            let live_bytes: usize = blocks.iter().map(Bytes::len).sum();
            if previous.bytes.len() + suffix.len() <= live_bytes + live_bytes / 2 {
                let file = File::options().write(true).open(&path);
                let append =
                    |file| write_suffix(&file, previous.bytes.len(), &suffix, index_offset);
                return file.and_then(append).describe("append to", &path);
            }
        }
        let empty = SnapshotFile {
            bytes: Bytes::from_static(&[0; HEADER_BYTES]),
            blocks: Vec::new(),
        };
        let (suffix, index_offset) = encode_suffix(name, redaction_count, blocks, &empty);
        // An incomplete file reads as absent, so only a replacement needs a temporary name. A name
        // that disappears would fail a concurrent copy of the store.
        let output_path = directory.join(if path.exists() { ".new" } else { name });
        let result = fs::create_dir_all(&directory)
            .and_then(|()| File::create(&output_path))
            .and_then(|file| write_suffix(&file, HEADER_BYTES, &suffix, index_offset))
            .and_then(|()| fs::rename(&output_path, &path));
        if result.is_err() && output_path.exists() {
            // A partial cache file must not take the space that saves need.
            fs::remove_file(&output_path).describe("remove", &output_path)?;
        }
        result.describe("write", &path)
    }

    /// Returns the names of all snapshot files, valid or not.
    pub fn list_snapshots(&self) -> Result<Vec<String>> {
        let directory = self.get_snapshot_directory();
        let entries = match fs::read_dir(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries
                .and_then(Iterator::collect::<io::Result<Vec<_>>>)
                .describe("list", &directory)?,
        };
        let names = entries
            .iter()
            .map(|entry| entry.file_name().to_string_lossy().into_owned());
        Ok(names.filter(|name| !name.starts_with('.')).collect())
    }

    pub fn remove_snapshots(&self) -> Result<()> {
        let lock = LockableFile::open(self.get_directory(), LOCK_FILE)?;
        let _guard = lock.lock()?;
        let directory = self.get_snapshot_directory();
        match fs::remove_dir_all(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result
                .and_then(|()| super::sync_path(self.get_directory()))
                .describe("remove", &directory),
        }
    }

    fn get_snapshot_directory(&self) -> PathBuf {
        self.get_directory().join("snapshots")
    }

    fn read_snapshot_file(&self, name: &str) -> Option<SnapshotFile> {
        let bytes = Bytes::from(fs::read(self.get_snapshot_directory().join(name)).ok()?);
        let blocks = decode_index(&bytes, name, self.get_redaction_count().ok()?)
            .inspect_err(|error| tracing::debug!(name, %error, "ignoring a snapshot"))
            .ok()?;
        Some(SnapshotFile { bytes, blocks })
    }
}

/// Returns the bytes to append to `previous`, and the offset of the new index in the file.
fn encode_suffix(
    name: &str,
    redaction_count: usize,
    blocks: &[Bytes],
    previous: &SnapshotFile,
) -> (Vec<u8>, usize) {
    let stored_offsets: FxHashMap<&[u8], usize> = previous
        .blocks
        .iter()
        .map(|range| (&previous.bytes[range.clone()], range.start))
        .collect();
    let mut suffix = Vec::new();
    let mut index = Vec::new();
    write_bytes(&mut index, name.as_bytes());
    write_varint(&mut index, redaction_count as u64);
    write_varint(&mut index, blocks.len() as u64);
    for block in blocks {
        let offset = stored_offsets.get(&block[..]).copied().unwrap_or_else(|| {
            let offset = previous.bytes.len() + suffix.len();
            suffix.extend_from_slice(block);
            offset
        });
        write_varint(&mut index, offset as u64);
        write_varint(&mut index, block.len() as u64);
        write_varint(&mut index, crc32fast::hash(block).into());
    }
    let index_offset = previous.bytes.len() + suffix.len();
    write_bytes(&mut suffix, &index);
    suffix.extend(crc32fast::hash(&index).to_le_bytes());
    (suffix, index_offset)
}

fn write_suffix(file: &File, offset: usize, suffix: &[u8], index_offset: usize) -> io::Result<()> {
    file.write_all_at(suffix, offset as u64)?;
    file.write_all_at(&[MAGIC, (index_offset as u64).to_le_bytes()].concat(), 0)
}

/// Returns the extents of the blocks in `file`, after checking each against its checksum.
fn decode_index(
    file: &[u8],
    name: &str,
    redaction_count: usize,
) -> Result<Vec<Range<usize>>, DecodeError> {
    let seek = |offset: u64| {
        file.get(offset as usize..)
            .map(Reader::new)
            .ok_or(DecodeError::Truncated)
    };
    let check = |bytes: &[u8], checksum: u32| {
        (crc32fast::hash(bytes) == checksum)
            .then_some(())
            .ok_or(DecodeError::Checksum)
    };
    let mut header = Reader::new(file);
    if header.read_array()? != MAGIC {
        return Err(DecodeError::Invalid("snapshot magic number or version"));
    }
    let mut index = seek(u64::from_le_bytes(header.read_array()?))?;
    let body = index.read_bytes()?;
    check(body, u32::from_le_bytes(index.read_array()?))?;
    let mut body = Reader::new(body);
    if body.read_str()? != name || body.read_varint()? != redaction_count as u64 {
        return Err(DecodeError::Invalid("snapshot name or redaction count"));
    }
    (0..body.read_count()?)
        .map(|_| {
            let (offset, length) = (body.read_varint()?, body.read_varint()? as usize);
            check(seek(offset)?.read_slice(length)?, body.read_u32()?)?;
            Ok(offset as usize..offset as usize + length)
        })
        .collect()
}
