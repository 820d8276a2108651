//! Appends synced frames to the newest log file.

use bytes::Bytes;

use super::NextFile;
use super::frame::{FrameCodec, HEADER_BYTES, Record, visit_payload};
use crate::error::Result;
use crate::file::{Directory, File, FileName};

/// A large frame is written in steps of this size, through a buffer that stays in the processor's cache.
const MAX_WRITE_BYTES: usize = 512 << 10;
/// After a frame of this size, the log leaves the page cache. The next frames then reuse those pages,
/// which in a virtual machine is five times as fast as taking new ones.
const MIN_UNCACHED_FRAME_BYTES: u64 = 256 << 10;
/// Writes end at a multiple of this, so that overwriting a file which is not cached never reads it.
const PAGE_BYTES: u64 = 4096;

pub(super) struct LogWriter {
    file: File,
    codec: FrameCodec,
    /// The end of the last synced frame.
    end_offset: u64,
    file_length: u64,
    extension_bytes: usize,
    buffer: Vec<u8>,
}

impl LogWriter {
    /// Creates the file `codec.file_number` durably, as the first of a log.
    pub fn create(
        directory: &Directory,
        codec: FrameCodec,
        extension_bytes: usize,
    ) -> Result<Self> {
        let file = directory.create_file(FileName::Log(codec.file_number))?;
        Self::new(file, codec, 0, extension_bytes)?.write_first_frame(directory, 0)
    }

    /// Continues `file`, which holds synced frames up to `end_offset`.
    pub fn new(
        file: File,
        codec: FrameCodec,
        end_offset: u64,
        extension_bytes: usize,
    ) -> Result<Self> {
        Ok(Self {
            file_length: file.get_length()?,
            file,
            codec,
            end_offset,
            extension_bytes,
            buffer: Vec::new(),
        })
    }

    /// Creates the next file durably. The old frames of a reused file are invalid under its new number.
    pub fn create_successor(&self, directory: &Directory, next_file: NextFile) -> Result<Self> {
        let file_number = self.codec.file_number + 1;
        let name = FileName::Log(file_number);
        let file = if next_file == NextFile::Reused
            && directory.rename_file(&FileName::SpareLog, &name).is_ok()
        {
            directory.open_file_for_write(name)?
        } else {
            directory.create_file(name)?
        };
        let codec = FrameCodec {
            file_number,
            ..self.codec
        };
        Self::new(file, codec, 0, self.extension_bytes)?
            .write_first_frame(directory, self.end_offset)
    }

    fn write_first_frame(
        mut self,
        directory: &Directory,
        previous_end_offset: u64,
    ) -> Result<Self> {
        self.append_frame(&[vec![Bytes::copy_from_slice(
            &previous_end_offset.to_le_bytes(),
        )]])?;
        directory.sync_names()?;
        Ok(self)
    }

    pub fn get_file_number(&self) -> u64 {
        self.codec.file_number
    }

    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    /// Writes `records` as one frame and syncs it. After a write error, the call may be repeated.
    pub fn append_frame(&mut self, records: &[Record]) -> Result<()> {
        let (file, buffer, mut offset) = (&self.file, &mut self.buffer, self.end_offset);
        let (header, frame_end) = self.codec.encode_header(offset, records);
        buffer.clear();
        buffer.extend(header);
        visit_payload(records, |mut bytes| {
            while let Some(step) = bytes.split_off(..MAX_WRITE_BYTES - buffer.len()) {
                buffer.extend_from_slice(step);
                file.write_at(offset, buffer)?;
                offset += MAX_WRITE_BYTES as u64;
                buffer.clear();
            }
            buffer.extend_from_slice(bytes);
            Ok(())
        })?;
        let marker_end = frame_end + HEADER_BYTES as u64;
        let mut file_length = self.file_length;
        let mut write_end = marker_end.next_multiple_of(PAGE_BYTES).min(file_length);
        if marker_end > file_length {
            file_length = marker_end.next_multiple_of(self.extension_bytes as u64);
            write_end = file_length;
        }
        buffer.resize((write_end - offset) as usize, 0);
        file.write_at(offset, buffer)?;
        file.sync_data()?;
        if frame_end - self.end_offset >= MIN_UNCACHED_FRAME_BYTES {
            file.release_cache(frame_end - frame_end % PAGE_BYTES);
        }
        self.file_length = file_length;
        self.end_offset = frame_end;
        self.write_sync_marker();
        Ok(())
    }

    /// Records that all frames are synced. The frames are durable even if this write fails.
    pub fn write_sync_marker(&mut self) {
        let (marker, _) = self.codec.encode_header(self.end_offset, &[]);
        if let Err(error) = self.file.write_at(self.end_offset, &marker) {
            tracing::warn!(%error, "cannot write the sync marker");
        }
    }
}
