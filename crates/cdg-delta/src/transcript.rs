//! The transcript block of a chunk: all that no file, blame or merge needs.
//!
//! ```text
//! block        = compressed(times) compressed(external_ids) compressed(lengths) compressed(text)
//! times        = (time [bytes(later times), if the run has several deltas])*   for each run
//! external_ids = optional(id)*                                                for each message
//! lengths      = length code*                              for each delta that has message text
//! ```
//!
//! A tool call's input repeats the code that it inserts, so `text` is compressed with the end of the
//! chunk's code as its zstd prefix.

use std::sync::Arc;

use crate::binary::{
    Reader, decode_utf8, write_bytes, write_compressed, write_compressed_with_prefix,
    write_optional_str,
};
use crate::body::{Columns, read_text, write_length_code};
use crate::limits::MAX_CHUNK_BYTES;
use crate::line_scan::skip_texts;
use crate::times::{decode_times, read_time, write_time};
use crate::{DecodeError, Operation, Run, RunHeader};

const MAX_PREFIX_BYTES: usize = 1 << 20;

/// The first 128 bits of the BLAKE3 hash of a transcript block's decompressed columns.
pub type TranscriptDigest = [u8; 16];

fn get_prefix(code: &str) -> &[u8] {
    &code.as_bytes()[code.len().saturating_sub(MAX_PREFIX_BYTES)..]
}

/// Returns the time from which the next run's time is counted. A run of splices may have millions
/// of deltas in a few bytes, so only a message's later times are decoded for it.
fn get_base_time(header: &RunHeader, later_times: &[u8]) -> u64 {
    match header.operation {
        Operation::ExtendMessage { count, .. } => decode_times(header.time_ms, later_times)
            .take(later_times.len().min(count as usize))
            .last()
            .unwrap_or(header.time_ms),
        _ => header.time_ms,
    }
}

/// The decompressed columns of a transcript block.
#[derive(Default)]
pub(crate) struct TranscriptColumns {
    times: Vec<u8>,
    external_ids: Vec<u8>,
    lengths: Vec<u8>,
    text: String,
}

impl TranscriptColumns {
    pub fn from_runs(runs: &[Run]) -> Self {
        let mut columns = Self::default();
        let mut base_time_ms = 0;
        for Run { header, body } in runs {
            write_time(&mut columns.times, base_time_ms, header.time_ms);
            if header.get_delta_count() > 1 {
                write_bytes(&mut columns.times, body.get_times());
            }
            base_time_ms = get_base_time(header, body.get_times());
            if let Operation::Message { external_id, .. } = &header.operation {
                write_optional_str(&mut columns.external_ids, external_id.as_deref());
            }
            if header.operation.has_message_text() {
                columns.lengths.extend_from_slice(body.get_operands());
                write_length_code(&mut columns.lengths, body.list_texts().last().unwrap_or(""));
                columns.text.push_str(body.get_text());
            }
        }
        columns
    }

    fn list_columns(&self) -> [&[u8]; 4] {
        [
            &self.times,
            &self.external_ids,
            &self.lengths,
            self.text.as_bytes(),
        ]
    }

    pub fn get_byte_count(&self) -> usize {
        self.list_columns().iter().map(|column| column.len()).sum()
    }

    pub fn compute_digest(&self) -> TranscriptDigest {
        let mut hasher = blake3::Hasher::new();
        for column in self.list_columns() {
            hasher.update(blake3::hash(column).as_bytes());
        }
        let hash = hasher.finalize();
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    pub fn encode(&self, output: &mut Vec<u8>, code: &str, level: i32) {
        let [metadata @ .., text] = self.list_columns();
        for column in metadata {
            write_compressed(output, column, 1);
        }
        write_compressed_with_prefix(output, get_prefix(code), text, level);
    }

    /// Checks the framing of `block`, and returns its decompressed size.
    pub fn measure_block(block: &[u8]) -> Result<usize, DecodeError> {
        let mut reader = Reader::new(block);
        let byte_count = (0..4)
            .map(|_| reader.skip_compressed())
            .sum::<Result<_, _>>()?;
        reader.expect_end().map(|()| byte_count)
    }

    /// Decompresses only the times and the external IDs.
    pub fn decode_metadata(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            times: reader.read_compressed(MAX_CHUNK_BYTES)?.into(),
            external_ids: reader.read_compressed(MAX_CHUNK_BYTES)?.into(),
            ..Self::default()
        })
    }

    pub fn decode(block: &[u8], code: &str) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(block);
        let metadata = Self::decode_metadata(&mut reader)?;
        let lengths = reader.read_compressed(MAX_CHUNK_BYTES)?.into();
        let text = reader.read_compressed_with_prefix(get_prefix(code), MAX_CHUNK_BYTES)?;
        let text = decode_utf8(text.into())?;
        Ok(Self {
            lengths,
            text,
            ..metadata
        })
    }

    /// Sets the time and the external ID of each of `headers`, and passes `add_times` the range of
    /// its later times in the column.
    pub fn complete_headers<'a>(
        &self,
        headers: impl IntoIterator<Item = &'a mut RunHeader>,
        mut add_times: impl FnMut(std::ops::Range<u32>),
    ) -> Result<(), DecodeError> {
        let (mut times, mut external_ids) =
            (Reader::new(&self.times), Reader::new(&self.external_ids));
        let mut base_time_ms = 0;
        for header in headers {
            header.time_ms = read_time(&mut times, base_time_ms)?;
            let later_times = if header.get_delta_count() > 1 {
                times.read_bytes()?
            } else {
                &[]
            };
            let end = self.times.len() - times.get_remaining().len();
            add_times((end - later_times.len()) as u32..end as u32);
            base_time_ms = get_base_time(header, later_times);
            if let Operation::Message { .. } = header.operation {
                header.set_external_id(external_ids.read_optional_str()?)?;
            }
        }
        times.expect_end().and(external_ids.expect_end())
    }

    /// Adds times, external IDs and message text to `runs`, whose bodies are ranges of `file_columns`.
    pub fn complete_runs(
        self,
        runs: &mut [Run],
        mut file_columns: Columns,
    ) -> Result<(), DecodeError> {
        const LENGTH_MISMATCH: DecodeError =
            DecodeError::Invalid("line lengths do not match the transcript text");
        let mut time_ranges = Vec::with_capacity(runs.len());
        let headers = runs.iter_mut().map(|run| &mut run.header);
        self.complete_headers(headers, |range| time_ranges.push(range))?;
        file_columns.times = self.times.clone();
        let file_columns = Arc::new(file_columns);
        let columns = Arc::new(Columns {
            tags: Vec::new(),
            operands: self.lengths,
            times: self.times,
            text: self.text,
        });
        let (mut lengths, mut remaining_text) = (Reader::new(&columns.operands), &columns.text[..]);
        let get_offset =
            |lengths: &Reader<'_>| (columns.operands.len() - lengths.get_remaining().len()) as u32;
        for (Run { header, body }, times) in runs.iter_mut().zip(time_ranges) {
            if header.operation.has_message_text() {
                if body.get_byte_count() > 0 {
                    return Err(DecodeError::Invalid(
                        "a message has bytes in the code columns",
                    ));
                }
                body.text.start = columns.text.len() - remaining_text.len();
                body.operands.start = get_offset(&lengths);
                // The body has no length code for its last text.
                let count = header.get_delta_count().saturating_sub(1) as usize;
                skip_texts(&mut lengths, &mut remaining_text, count).ok_or(LENGTH_MISMATCH)?;
                body.operands.end = get_offset(&lengths);
                read_text(&mut lengths, &mut remaining_text).ok_or(LENGTH_MISMATCH)?;
                body.text.end = columns.text.len() - remaining_text.len();
                (body.tags, body.columns) = (0..0, Some(columns.clone()));
            } else {
                body.columns = Some(file_columns.clone());
            }
            body.times = times;
        }
        if !lengths.is_empty() || !remaining_text.is_empty() {
            return Err(LENGTH_MISMATCH);
        }
        Ok(())
    }
}
