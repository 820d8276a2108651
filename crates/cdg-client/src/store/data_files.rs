//! The files that hold large and sealed payloads, back to back and without framing.
//!
//! One process writes a file, and fsyncs it before a commit refers to it. It holds the file's lock
//! until that commit, so an unlocked file that nothing refers to is garbage. So is a locked one that
//! was started before the last redaction, because its commit would fail.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cdg_buffer::{MAX_HEAP_BYTES, SpillBuffer};
use serde::{Deserialize, Serialize};

use super::direct_io::AlignedBuffer;
use super::disk::{Disk, DiskFile, LinkState, OpenMode, ignore_not_found};
use super::error::{IoContext, Result, StoreError};

pub(super) const DATA_DIRECTORY: &str = "data";
/// Smaller payloads share a system call.
const BUFFER_BYTES: usize = 32 << 10;

/// Six random bytes, after the low bytes of the redaction count at which the file was started.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct DataFileId([u8; 8]);

impl DataFileId {
    fn with_redaction_count(mut self, count: usize) -> Self {
        self.0[..2].copy_from_slice(&count.to_le_bytes()[..2]);
        self
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Extent {
    pub file: DataFileId,
    pub offset: u64,
    pub length: u32,
    checksum: u32,
}

impl Extent {
    fn verify_content(&self, content: &[u8], path: &Path) -> Result<()> {
        if crc32fast::hash(content) != self.checksum {
            let reason = format!("checksum mismatch at offset {}", self.offset);
            return Err(StoreError::new_corrupt(path.display(), reason));
        }
        Ok(())
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Payload {
    Inline(Bytes),
    Stored(Extent),
}

impl Payload {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Inline(bytes) => bytes.len(),
            Self::Stored(extent) => extent.length as usize,
        }
    }

    pub fn get_extent(&self) -> Option<Extent> {
        match self {
            Self::Inline(_) => None,
            Self::Stored(extent) => Some(*extent),
        }
    }
}

pub(super) struct DataFiles {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
}

impl DataFiles {
    pub fn new(disk: Arc<dyn Disk>, store_directory: &Path) -> Self {
        Self {
            disk,
            directory: store_directory.join(DATA_DIRECTORY),
        }
    }

    fn get_path(&self, id: DataFileId) -> PathBuf {
        (self.directory).join(format!("{:016x}", u64::from_le_bytes(id.0)))
    }

    pub fn read_payload(&self, payload: &Payload) -> Result<Bytes> {
        match payload {
            Payload::Inline(bytes) => Ok(bytes.clone()),
            Payload::Stored(extent) if extent.length as usize > MAX_HEAP_BYTES => {
                self.read_large_extent(extent)
            }
            Payload::Stored(_) => self.read_concatenated(&[payload]),
        }
    }

    pub fn read_concatenated(&self, payloads: &[&Payload]) -> Result<Bytes> {
        let mut bytes = vec![0; payloads.iter().map(|payload| payload.get_length()).sum()];
        let mut start = 0;
        for payload in payloads {
            let buffer = &mut bytes[start..][..payload.get_length()];
            start += buffer.len();
            match payload {
                Payload::Inline(content) => buffer.copy_from_slice(content),
                Payload::Stored(extent) => self.read_extent(extent, buffer)?,
            }
        }
        Ok(bytes.into())
    }

    fn read_extent(&self, extent: &Extent, buffer: &mut [u8]) -> Result<()> {
        let (file, path) = self.open_extent(extent)?;
        (file.read_at(buffer, extent.offset)).add_context("read", &path)?;
        extent.verify_content(buffer, &path)
    }

    fn read_large_extent(&self, extent: &Extent) -> Result<Bytes> {
        let (file, path) = self.open_extent(extent)?;
        let copy_blocks = || {
            let (mut output, mut block) = (SpillBuffer::create_file()?, vec![0; BUFFER_BYTES]);
            let range = extent.offset..extent.offset + u64::from(extent.length);
            for (start, byte_count) in list_blocks(range) {
                file.read_at(&mut block[..byte_count], start)?;
                output.write_all(&block[..byte_count])?;
            }
            output.into_bytes()
        };
        let bytes = copy_blocks().add_context("read", &path)?;
        extent.verify_content(&bytes, &path).map(|()| bytes)
    }

    fn open_extent(&self, extent: &Extent) -> Result<(Arc<dyn DiskFile>, PathBuf)> {
        let path = self.get_path(extent.file);
        let file = ignore_not_found(self.disk.open(&path, OpenMode::Read));
        match file.add_context("open", &path)? {
            Some(file) => Ok((file, path)),
            None => Err(StoreError::new_corrupt(path.display(), "missing")),
        }
    }

    /// Returns a writer for payloads that reflect `redaction_count` redactions.
    /// `count_redactions` returns how many the store has now.
    pub fn create_writer<'a>(
        &'a self,
        redaction_count: usize,
        count_redactions: impl Fn() -> Result<usize> + Send + Sync + 'a,
    ) -> DataWriter<'a> {
        DataWriter {
            count_redactions: Box::new(count_redactions),
            redaction_count,
            files: self,
            file: None,
            buffer: Vec::new(),
            written_bytes: 0,
            is_referenced: false,
            uncached_buffer: None,
        }
    }

    fn create_locked_file(
        &self,
        redaction_count: usize,
    ) -> io::Result<(DataFileId, Arc<dyn DiskFile>)> {
        loop {
            let id = DataFileId(self.disk.generate_id().to_le_bytes())
                .with_redaction_count(redaction_count);
            let path = self.get_path(id);
            let file = self.disk.open(&path, OpenMode::CreateNew)?;
            // Garbage collection can remove the file before it is locked.
            if file.try_lock()?
                && ignore_not_found(self.disk.open(&path, OpenMode::Read))?.is_some()
            {
                return Ok((id, file));
            }
        }
    }

    pub fn list_files(&self) -> Result<Vec<DataFileId>> {
        let names = (self.disk.list_names(&self.directory)).add_context("list", &self.directory)?;
        let ids = names.iter().flat_map(|name| u64::from_str_radix(name, 16));
        Ok(ids.map(|id| DataFileId(id.to_le_bytes())).collect())
    }

    /// Removes the garbage among `ids`. After their locks are tried, `read_state` returns the files
    /// in use and the redaction count.
    pub fn remove_garbage(
        &self,
        ids: &[DataFileId],
        read_state: impl FnOnce() -> Result<(BTreeSet<DataFileId>, usize)>,
    ) -> Result<()> {
        let mut candidates = Vec::new();
        for &id in ids {
            let path = self.get_path(id);
            let file = ignore_not_found(self.disk.open(&path, OpenMode::Write));
            if let Some(file) = file.add_context("open", &path)? {
                // With an exclusive lock, another collector would take this one for a writer.
                let has_writer = !file.try_lock_shared().add_context("lock", &path)?;
                candidates.push((id, path, has_writer, file));
            }
        }
        let (used_ids, redaction_count) = read_state()?;
        for (id, path, has_writer, _lock) in candidates {
            let may_be_committed = has_writer && id == id.with_redaction_count(redaction_count);
            if !may_be_committed && !used_ids.contains(&id) {
                self.disk.remove(&path).add_context("remove", &path)?;
            }
        }
        Ok(())
    }

    /// Durably zeroes every byte that is in a file of `extents` but in none of them.
    /// A file that a hard-linked copy of the store shares is replaced by one from `create_writer`.
    pub fn erase_gaps<'a>(
        &self,
        extents: Vec<Extent>,
        create_writer: impl Fn() -> DataWriter<'a>,
    ) -> Result<()> {
        let mut ranges = BTreeMap::<_, Vec<_>>::new();
        for extent in extents {
            let range = extent.offset..extent.offset + u64::from(extent.length);
            ranges.entry(extent.file).or_default().push(range);
        }
        for (id, ranges) in ranges {
            let path = self.get_path(id);
            let file = ignore_not_found(self.disk.open(&path, OpenMode::Write));
            let Some(file) = file.add_context("open", &path)? else {
                continue;
            };
            let gaps = list_gaps(ranges, file.get_length().add_context("stat", &path)?);
            if gaps.is_empty() {
                continue;
            }
            match file.get_link_state(&path).add_context("stat", &path)? {
                LinkState::Exclusive => {
                    erase_ranges(&*file, &gaps).add_context("erase unused bytes of", &path)?
                }
                LinkState::Shared => self.replace_file(&*file, &path, &gaps, create_writer())?,
                // Another erasure has replaced the file.
                LinkState::Unlinked => return Err(StoreError::ConcurrentRedaction),
            }
        }
        self.sync_directory()
    }

    /// Makes `path` name a copy of `file` that has zeros in `gaps`.
    fn replace_file(
        &self,
        file: &dyn DiskFile,
        path: &Path,
        gaps: &[Range<u64>],
        mut writer: DataWriter,
    ) -> Result<()> {
        let length = file.get_length().add_context("stat", path)?;
        let (mut buffer, mut offset) = (vec![0; BUFFER_BYTES], 0);
        for gap in gaps.iter().chain([&(length..length)]) {
            for (start, byte_count) in list_blocks(offset..gap.start) {
                (file.read_at(&mut buffer[..byte_count], start)).add_context("read", path)?;
                writer.write_bytes(&buffer[..byte_count])?;
            }
            for (_, byte_count) in list_blocks(gap.clone()) {
                writer.write_bytes(&[0; BUFFER_BYTES][..byte_count])?;
            }
            offset = gap.end;
        }
        writer.sync()?;
        let (id, _) = writer.file.as_ref().expect("a gap is not empty");
        let result = ignore_not_found(self.disk.rename(&self.get_path(*id), path));
        // The erasure for a later redaction removes the copy.
        (result.add_context("replace", path)?).ok_or(StoreError::ConcurrentRedaction)
    }

    pub fn sync_directory(&self) -> Result<()> {
        let result = ignore_not_found(self.disk.sync_directory(&self.directory));
        result.map(drop).add_context("sync", &self.directory)
    }
}

/// Lists, in order, the non-empty ranges below `length` that are outside all `ranges`.
fn list_gaps(mut ranges: Vec<Range<u64>>, length: u64) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.push(length..length);
    let (mut offset, mut gaps) = (0, Vec::new());
    for range in ranges {
        gaps.extend((offset < range.start).then_some(offset..range.start));
        offset = offset.max(range.end);
    }
    gaps
}

/// Divides `range` into offsets and lengths of at most [`BUFFER_BYTES`].
fn list_blocks(range: Range<u64>) -> impl Iterator<Item = (u64, usize)> {
    let end = range.end;
    (range.step_by(BUFFER_BYTES))
        .map(move |start| (start, (end - start).min(BUFFER_BYTES as u64) as usize))
}

fn erase_ranges(file: &dyn DiskFile, ranges: &[Range<u64>]) -> io::Result<()> {
    for (start, byte_count) in ranges.iter().cloned().flat_map(list_blocks) {
        file.write_at(&[0; BUFFER_BYTES][..byte_count], start)?;
    }
    file.sync()
}

/// Writes one data file, which it creates for the first payload. Dropping it removes the file, unless
/// [`Self::mark_referenced`] was called.
pub(super) struct DataWriter<'a> {
    count_redactions: Box<dyn Fn() -> Result<usize> + Send + Sync + 'a>,
    redaction_count: usize,
    files: &'a DataFiles,
    file: Option<(DataFileId, Arc<dyn DiskFile>)>,
    buffer: Vec<u8>,
    written_bytes: u64,
    is_referenced: bool,
    /// Replaces `buffer` if the file bypasses the page cache.
    uncached_buffer: Option<AlignedBuffer>,
}

impl DataWriter<'_> {
    /// Makes the file bypass the page cache. It must not have a payload yet, and will have about
    /// `expected_bytes`.
    pub fn bypass_page_cache(&mut self, expected_bytes: usize) {
        debug_assert!(self.file.is_none());
        self.uncached_buffer = Some(AlignedBuffer::new(expected_bytes));
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<Extent> {
        let id = match &self.file {
            Some((id, _)) => *id,
            None => {
                let file = self.files.create_locked_file(self.redaction_count);
                let file = file.add_context("create a file in", &self.files.directory)?;
                let id = self.file.insert(file).0;
                // The erasure for any later redaction removes the file.
                if (self.count_redactions)()? != self.redaction_count {
                    return Err(StoreError::ConcurrentRedaction);
                }
                id
            }
        };
        let buffered =
            (self.uncached_buffer.as_ref()).map_or(&self.buffer[..], AlignedBuffer::get_bytes);
        let offset = self.written_bytes + buffered.len() as u64;
        let (mut hasher, mut remaining) = (crc32fast::Hasher::new(), bytes);
        while let Some(buffer) = &mut self.uncached_buffer
            && !remaining.is_empty()
        {
            // The copy is in the CPU cache.
            hasher.update(buffer.append_prefix(&mut remaining));
            if buffer.is_full() {
                self.write_buffer_and(&[])?;
            }
        }
        hasher.update(remaining);
        if self.buffer.len() + remaining.len() < BUFFER_BYTES {
            self.buffer.extend_from_slice(remaining);
        } else {
            self.write_buffer_and(remaining)?;
        }
        Ok(Extent {
            file: id,
            offset,
            length: bytes.len() as u32,
            checksum: hasher.finalize(),
        })
    }

    /// Moves an inline `payload` to the file.
    pub fn move_payload(&mut self, payload: &mut Payload) -> Result<()> {
        if let Payload::Inline(bytes) = payload {
            *payload = Payload::Stored(self.write_bytes(bytes)?);
        }
        Ok(())
    }

    /// `bytes` must be empty if the file bypasses the page cache.
    fn write_buffer_and(&mut self, bytes: &[u8]) -> Result<()> {
        if let Some((id, file)) = &self.file {
            let path = self.files.get_path(*id);
            if let Some(buffer) = &mut self.uncached_buffer {
                (file.write_uncached(buffer.get_bytes(), self.written_bytes))
                    .add_context("write", &path)?;
                self.written_bytes += buffer.get_bytes().len() as u64;
                buffer.clear();
                return Ok(());
            }
            for part in [&self.buffer[..], bytes] {
                (file.write_at(part, self.written_bytes)).add_context("write", &path)?;
                self.written_bytes += part.len() as u64;
            }
        }
        self.buffer.clear();
        Ok(())
    }

    /// Makes the file durable.
    pub fn sync(&mut self) -> Result<()> {
        self.write_buffer_and(&[])?;
        let Some((id, file)) = &self.file else {
            return Ok(());
        };
        file.sync().add_context("sync", &self.files.get_path(*id))?;
        self.files.sync_directory()
    }

    pub fn mark_referenced(mut self) {
        self.is_referenced = true;
    }
}

impl Drop for DataWriter<'_> {
    fn drop(&mut self) {
        if let (Some((id, _)), false) = (&self.file, self.is_referenced)
            && let Err(error) = self.files.disk.remove(&self.files.get_path(*id))
        {
            tracing::debug!(%error, "failed to remove an unused data file");
        }
    }
}
