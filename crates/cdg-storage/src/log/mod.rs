//! The node log: one sequence of opaque records for all shards, with group commit.
//!
//! At most one write is in progress. Records that arrive in the meantime form the next batch, which
//! is one frame and one sync. Each checkpoint starts a new file, so truncation removes whole files.
//!
//! The new file normally overwrites an obsolete one, because a sync that allocates no blocks does
//! not wait for the file system's journal.

mod frame;
mod recovery;
mod writer;

use std::collections::VecDeque;

use bytes::Bytes;

use self::frame::{FrameCodec, Record, get_record_bytes};
use self::writer::LogWriter;
use crate::config::StorageConfig;
use crate::error::Result;
use crate::file::Directory;

/// A batch of this size accepts no more records, which keeps a frame length within 32 bits.
const MAX_BATCH_BYTES: usize = 16 << 20;

pub(crate) struct NodeLog {
    /// `None` while a job owns the writer.
    writer: Option<LogWriter>,
    batches: VecDeque<Batch>,
    /// The file that receives the next appended record.
    append_file_number: u64,
    /// The newest file whose creation is durable.
    durable_file_number: u64,
    /// The end of the last synced frame of that file.
    durable_end_offset: u64,
    bytes_since_rotation: usize,
}

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    byte_count: usize,
    last_sequence: Option<u64>,
    /// Set if the batch is the last of its file.
    next_file: Option<NextFile>,
}

/// How a rotation obtains its file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NextFile {
    /// The spare file, if there is one. Old records remain after the end of the new ones.
    Reused,
    /// A new file, as an erasure requires.
    Empty,
}

/// Writes and syncs one batch. It may run again after a write error.
pub(crate) struct LogJob {
    writer: LogWriter,
    batch: Batch,
}

impl NodeLog {
    /// Creates the empty log file `file_number`.
    pub fn create_first_file(
        directory: &Directory,
        config: &StorageConfig,
        salt: u64,
        file_number: u64,
    ) -> Result<()> {
        let codec = FrameCodec { salt, file_number };
        LogWriter::create(directory, codec, config.log_extension_bytes).map(drop)
    }

    /// Returns the log and all records from `first_file_number` on. They are durable on return.
    pub fn open(
        directory: &Directory,
        config: &StorageConfig,
        salt: u64,
        first_file_number: u64,
    ) -> Result<(Self, Vec<Bytes>)> {
        let (writer, records) = recovery::recover_log(directory, config, salt, first_file_number)?;
        let log = Self {
            append_file_number: writer.get_file_number(),
            durable_file_number: writer.get_file_number(),
            durable_end_offset: writer.get_end_offset(),
            writer: Some(writer),
            batches: VecDeque::new(),
            bytes_since_rotation: records.iter().map(Bytes::len).sum(),
        };
        Ok((log, records))
    }

    pub fn append_record(&mut self, sequence: u64, record: Record) {
        let byte_count = get_record_bytes(&record);
        self.bytes_since_rotation += byte_count;
        let batch = self.get_open_batch();
        batch.byte_count += byte_count;
        batch.last_sequence = Some(sequence);
        batch.records.push(record);
    }

    /// Directs later records to a new file, and returns the number of that file.
    pub fn rotate_file(&mut self, next_file: NextFile) -> u64 {
        self.get_open_batch().next_file = Some(next_file);
        self.bytes_since_rotation = 0;
        self.append_file_number += 1;
        self.append_file_number
    }

    pub fn get_bytes_since_rotation(&self) -> usize {
        self.bytes_since_rotation
    }

    pub fn get_durable_file_number(&self) -> u64 {
        self.durable_file_number
    }

    pub fn get_durable_end_offset(&self) -> u64 {
        self.durable_end_offset
    }

    pub fn poll_job(&mut self) -> Option<LogJob> {
        let writer = self.writer.take_if(|_| !self.batches.is_empty())?;
        let batch = self.batches.pop_front()?;
        Some(LogJob { writer, batch })
    }

    /// Returns the sequence number of the last record that `job` made durable, if it had any.
    pub fn complete_job(&mut self, job: LogJob) -> Option<u64> {
        self.durable_file_number = job.writer.get_file_number();
        self.durable_end_offset = job.writer.get_end_offset();
        self.writer = Some(job.writer);
        job.batch.last_sequence
    }

    fn get_open_batch(&mut self) -> &mut Batch {
        let is_closed =
            |batch: &Batch| batch.next_file.is_some() || batch.byte_count >= MAX_BATCH_BYTES;
        if self.batches.back().is_none_or(is_closed) {
            self.batches.push_back(Batch::default());
        }
        self.batches.back_mut().expect("batches is not empty")
    }
}

impl LogJob {
    pub fn get_byte_count(&self) -> usize {
        self.batch.byte_count
    }

    pub fn run(&mut self, directory: &Directory) -> Result<()> {
        if !self.batch.records.is_empty() {
            self.writer.append_frame(&self.batch.records)?;
            self.batch.records.clear();
        }
        if let Some(next_file) = self.batch.next_file {
            self.writer = self.writer.create_successor(directory, next_file)?;
        }
        Ok(())
    }
}
