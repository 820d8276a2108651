//! Appends synced frames to the newest log file.

use bytes::Bytes;

use super::NextFile;
use super::frame::{FrameCodec, HEADER_BYTES};
use crate::error::Result;
use crate::file::{Directory, File, FileName};

const MAX_RETAINED_BUFFER_BYTES: usize = 4 << 20;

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
        self.append_frame(&[Bytes::copy_from_slice(&previous_end_offset.to_le_bytes())])?;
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
    pub fn append_frame(&mut self, records: &[Bytes]) -> Result<()> {
        let offset = self.end_offset;
        self.codec.encode_frame(offset, records, &mut self.buffer);
        let frame_end = offset + self.buffer.len() as u64;
        let marker_end = frame_end + HEADER_BYTES as u64;
        let mut file_length = self.file_length;
        if marker_end > file_length {
            file_length = marker_end.next_multiple_of(self.extension_bytes as u64);
            self.buffer.resize((file_length - offset) as usize, 0);
        }
        self.file.write_at(offset, &self.buffer)?;
        self.file.sync_data()?;
        self.file_length = file_length;
        self.end_offset = frame_end;
        self.write_sync_marker();
        self.buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        Ok(())
    }

    /// Records that all frames are synced. The frames are durable even if this write fails.
    pub fn write_sync_marker(&mut self) {
        self.codec
            .encode_frame(self.end_offset, &[], &mut self.buffer);
        if let Err(error) = self.file.write_at(self.end_offset, &self.buffer) {
            tracing::warn!(%error, "cannot write the sync marker");
        }
    }
}
