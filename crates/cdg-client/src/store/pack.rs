//! The append-only file for the payloads of large commits.
//!
//! SQLite writes a payload twice, to its log and then to the database, in page-sized system calls
//! and under the write lock. The pack file takes it once and outside that lock, so a download does
//! not delay a save. The file has no framing: `store.db` holds the extents, and each payload has
//! its own checksum. A crash can leave bytes that nothing refers to; erasure zeroes them.

use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use rusqlite::Row;

use super::error::{IoContext, Result, StoreError};
use super::lock::{FileGuard, LockableFile};
use super::sync_path;

const BUFFER_BYTES: usize = 32 * 1024;

pub(super) struct Pack(LockableFile);

/// Exclusive write access. Hold it until `store.db` refers to the appended payloads.
pub(super) struct PackWriter<'a> {
    pack: &'a LockableFile,
    initial_length: u64,
    _guard: FileGuard<'a>,
}

impl Pack {
    pub fn open(directory: &Path) -> Result<Self> {
        LockableFile::open(directory, "pack").map(Self)
    }

    pub fn lock(&self) -> Result<PackWriter<'_>> {
        let guard = self.0.lock()?;
        Ok(PackWriter {
            pack: &self.0,
            initial_length: self.get_length()?,
            _guard: guard,
        })
    }

    /// Returns the unchecked payload of `row`, whose columns from `first_column` on are
    /// `byte_count, pack_offset, data`. The row's read transaction is still open, and erasure waits
    /// for open transactions, so the extent cannot be zeroed during the read.
    pub fn read_payload(&self, row: &Row, first_column: usize) -> Result<Option<Bytes>> {
        let byte_count: usize = row.get(first_column)?;
        let Some(offset): Option<u64> = row.get(first_column + 1)? else {
            let data: Option<Vec<u8>> = row.get(first_column + 2)?;
            return Ok(data.map(Bytes::from));
        };
        if offset.saturating_add(byte_count as u64) > self.get_length()? {
            let reason = format!("{byte_count} bytes at offset {offset} are past its end");
            return Err(StoreError::new_corrupt("pack file", reason));
        }
        let mut bytes = vec![0; byte_count];
        self.0
            .file
            .read_exact_at(&mut bytes, offset)
            .add_context("read", &self.0.path)?;
        Ok(Some(bytes.into()))
    }

    fn get_length(&self) -> Result<u64> {
        Ok(self
            .0
            .file
            .metadata()
            .add_context("stat", &self.0.path)?
            .len())
    }
}

impl PackWriter<'_> {
    /// Appends `payloads` back to back with one fsync, and returns the offset of the first.
    pub fn append<'a>(&self, mut payloads: impl Iterator<Item = &'a Bytes>) -> Result<u64> {
        let LockableFile { file, path, .. } = self.pack;
        let mut write_all = || {
            if let (0, Some(directory)) = (self.initial_length, path.parent()) {
                sync_path(directory)?;
            }
            let mut writer = BufWriter::with_capacity(BUFFER_BYTES, file);
            payloads.try_for_each(|payload| writer.write_all(payload))?;
            writer.flush()?;
            file.sync_data()
        };
        if let Err(error) = write_all() {
            // Give the space back, so that smaller saves still fit on a full disk.
            file.set_len(self.initial_length)
                .add_context("truncate", path)?;
            return Err(error).add_context("append to", path);
        }
        Ok(self.initial_length)
    }

    /// Zeroes or truncates every byte outside `extents`, which are sorted by offset.
    pub fn erase_gaps(&self, extents: impl Iterator<Item = Range<u64>>) -> Result<()> {
        let erase = || -> io::Result<()> {
            // The locked descriptor can only append.
            let file = std::fs::File::options().write(true).open(&self.pack.path)?;
            let zeros = vec![0; BUFFER_BYTES];
            let mut offset = 0;
            for extent in extents {
                while offset < extent.start {
                    let length = (extent.start - offset).min(BUFFER_BYTES as u64);
                    file.write_all_at(&zeros[..length as usize], offset)?;
                    offset += length;
                }
                offset = offset.max(extent.end);
            }
            file.set_len(offset.min(self.initial_length))?;
            file.sync_data()
        };
        erase().add_context("erase unused bytes of", &self.pack.path)
    }
}
