//! Large chunks, which are uploaded and stored in pieces.
//!
//! Each piece is its own write. A chunk takes effect only when a log entry names its *item*, and its
//! pieces are never copied. An unfinished item is erased when it expires, and by every redaction of
//! its thread or new fingerprint of its project, because its text cannot be searched.
//!
//! ```text
//! item state = 0 | 1 hash varint(byte count) | 2 varint(start offset of its entry)
//! ```

use cdg_delta::Chunk;
use cdg_wire::{Refusal, ShardId, ThreadName, compute_content_hash};

use super::items::StagedItem;
use super::jobs::JobClass;
use super::keys::{ThreadKey, WORK_BOUNDS, parse_thread_name};
use super::log_reader::LogReader;
use crate::store::{ReadError, ShardReader};

/// A chunk that is larger than this when decoded, or a quarter of it when not, needs a large job.
const MAX_DECODE_JOB_BYTES: usize = 8 << 20;

/// A client's chunk, for a job to read.
#[derive(Clone)]
pub(super) enum UploadedChunk {
    Inline(Chunk),
    Staged(StagedItem),
}

impl UploadedChunk {
    pub fn get_item(&self) -> Option<StagedItem> {
        match self {
            Self::Inline(_) => None,
            Self::Staged(item) => Some(*item),
        }
    }

    pub fn get_job_class(&self) -> JobClass {
        let decoded_bytes = match self {
            Self::Inline(chunk) => chunk.get_decoded_bytes(),
            Self::Staged(item) => 4 * item.byte_count,
        };
        if decoded_bytes > MAX_DECODE_JOB_BYTES {
            JobClass::Large
        } else {
            JobClass::Decode
        }
    }

    /// Returns `None` if the pieces were erased, or do not have their hash.
    pub fn read_chunk(self, log: &mut LogReader<'_>) -> Result<Option<Chunk>, Refusal> {
        let item = match self {
            Self::Inline(chunk) => return Ok(Some(chunk)),
            Self::Staged(item) => item,
        };
        let bytes = log.read_pieces(item.number, 0..item.byte_count)?;
        let bytes = bytes.filter(|bytes| compute_content_hash(bytes) == item.hash);
        Ok(bytes.map(Chunk::from_bytes).transpose()?)
    }
}

/// Lists the threads of `project` that have a stored, unfinished item.
pub(super) fn list_staging_threads(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    project: &str,
) -> Result<Vec<ThreadName>, ReadError> {
    let [start, end] =
        [0, u8::MAX].map(|byte| [WORK_BOUNDS.0, project.as_bytes(), &[byte]].concat());
    let mut threads = Vec::new();
    reader.scan(shard, &start, &end, &mut |key, _| {
        let is_item = key.iter().rev().nth(size_of::<u64>()) == Some(&(ThreadKey::Item as u8));
        threads
            .extend(parse_thread_name(key).filter(|name| is_item && name.get_project() == project));
        true
    })?;
    threads.dedup();
    Ok(threads)
}
