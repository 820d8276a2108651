//! The reader of format 1, for migrations only. Every copy of a delta decodes to equal fields.
//!
//! ```text
//! chunk  = 1 compressed(count header*) crc32 compressed(sizes) compressed(tags)
//!          compressed(operands) compressed(text) crc32
//! sizes  = (tag bytes, operand bytes, text scalars)*
//! batch  = count (header bytes(tags) bytes(operands) bytes(text))*
//! ```
//!
//! A header differs from today's in four fields: it has `signed(time change)` before its operation,
//! a message has its external ID, a message chunk has no count, and a redaction has no blob ranges.

use crate::binary::{Reader, verify_checksum};
use crate::body::Columns;
use crate::header_codec::HeaderDecoder;
use crate::limits::{MAX_CHUNK_BYTES, MAX_CHUNK_RUN_COUNT, MAX_HEADER_SECTION_BYTES};
use crate::{DecodeError, Run, RunBody, split_at_scalar};

/// Decodes and validates a chunk of format 1.
pub fn decode_chunk(bytes: &[u8]) -> Result<Vec<Run>, DecodeError> {
    let mut reader = Reader::new(verify_checksum(bytes)?);
    reader.expect_version(1)?;
    let headers = reader.read_compressed(MAX_HEADER_SECTION_BYTES)?;
    reader.read_array::<4>()?;
    let mut read_column = || reader.read_compressed(MAX_CHUNK_BYTES);
    let columns = [read_column()?, read_column()?, read_column()?];
    let text = read_column()?;
    reader.expect_end()?;
    let [mut sizes, mut tags, mut operands] = columns.each_ref().map(|column| Reader::new(column));
    let mut remaining_text =
        str::from_utf8(&text).map_err(|_| DecodeError::Invalid("text is not UTF-8"))?;
    read_runs(&headers, |_| {
        let tags = tags.read_slice(sizes.read_u32()? as usize)?;
        let operands = operands.read_slice(sizes.read_u32()? as usize)?;
        let text;
        (text, remaining_text) = split_at_scalar(remaining_text, sizes.read_u32()? as usize)
            .ok_or(DecodeError::Truncated)?;
        Ok(build_body(tags, operands, text))
    })
}

/// Decodes and validates the first live batch of a stream of format 1.
pub fn decode_batch(bytes: &[u8]) -> Result<Vec<Run>, DecodeError> {
    read_runs(bytes, |reader| {
        Ok(build_body(
            reader.read_bytes()?,
            reader.read_bytes()?,
            reader.read_str()?,
        ))
    })
}

fn build_body(tags: &[u8], operands: &[u8], text: &str) -> RunBody {
    RunBody::from_columns(Columns {
        tags: tags.to_vec(),
        operands: operands.to_vec(),
        times: Vec::new(),
        text: text.to_owned(),
    })
}

fn read_runs(
    bytes: &[u8],
    mut read_body: impl FnMut(&mut Reader<'_>) -> Result<RunBody, DecodeError>,
) -> Result<Vec<Run>, DecodeError> {
    let (mut reader, mut decoder) = (Reader::new(bytes), HeaderDecoder::default());
    let runs = reader.read_list("run count", MAX_CHUNK_RUN_COUNT, |reader| {
        let mut header = decoder.read_format_1_header(reader)?;
        header.time_ms = header.operation.round_time(header.time_ms);
        let run = Run {
            header,
            body: read_body(reader)?,
        };
        run.validate_body().map(|()| run)
    })?;
    reader.expect_end().map(|()| runs)
}
