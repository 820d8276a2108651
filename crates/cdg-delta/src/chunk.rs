//! The self-contained encoding of runs, the same on disk and on the wire.
//!
//! ```text
//! chunk          = header_section sizes tags operands text crc32
//! header_section = version compressed(count header*) crc32
//! sizes          = compressed((tag bytes, operand bytes, text scalars)*)
//! ```
//!
//! `tags`, `operands` and `text` are compressed columns. Text is last and its lengths count
//! scalars, so a redaction leaves every byte before it unchanged.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;

use crate::binary::{Reader, append_checksum, verify_checksum, write_compressed, write_varint};
use crate::body::Columns;
use crate::header_codec::{HeaderDecoder, HeaderEncoder};
use crate::limits::{
    MAX_CHUNK_BYTES, MAX_CHUNK_RUN_COUNT, MAX_HEADER_SECTION_BYTES, TARGET_CHUNK_BYTES, check_limit,
};
use crate::{DecodeError, Run, RunBody, RunHeader, SeriesTable, TextRange, split_at_scalar};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 3;
/// For the text of a long backlog of small edits, which every other replica downloads. It is a
/// tenth smaller, and adds about 0.1 µs for each edit.
const BACKLOG_COMPRESSION_LEVEL: i32 = 9;
const MIN_BACKLOG_EDIT_COUNT: usize = 8192;
/// An agent's backlog has fewer and longer edits, and a run for each transcript line.
const MIN_BACKLOG_RUN_COUNT: usize = 2048;

/// Encoded runs with a verified checksum. Clones share their bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Chunk {
    bytes: Bytes,
    header_section_end: u32,
    text_start: u32,
}

/// The decompressed bodies of a chunk's runs.
#[derive(Clone)]
pub struct ChunkBodies {
    columns: Arc<Columns>,
    /// Where each run starts in the tag, operand and text columns, then where the last one ends.
    boundaries: Vec<[u32; 3]>,
}

impl Chunk {
    /// Encodes valid `runs` that together fit the chunk limits. [`Self::encode_all`] takes any number.
    pub fn encode(runs: &[Run]) -> Self {
        let mut header_encoder = HeaderEncoder::default();
        let mut column = Vec::with_capacity(256);
        let mut output = Vec::with_capacity(256);
        output.push(FORMAT_VERSION);
        write_varint(&mut column, runs.len() as u64);
        let mut write_column =
            |output: &mut Vec<u8>, write_run: &mut dyn FnMut(&mut Vec<u8>, &Run)| {
                runs.iter().for_each(|run| write_run(&mut column, run));
                write_compressed(output, &column, COMPRESSION_LEVEL);
                column.clear();
            };
        write_column(&mut output, &mut |column, run| {
            header_encoder.write_header(column, &run.header)
        });
        append_checksum(&mut output, 0);
        let header_section_end = output.len() as u32;
        write_column(&mut output, &mut |column, Run { body, .. }| {
            for size in [
                body.tags.len(),
                body.operands.len(),
                body.get_text().chars().count(),
            ] {
                write_varint(column, size as u64);
            }
        });
        write_column(&mut output, &mut |column, run| {
            column.extend_from_slice(run.body.get_tags())
        });
        write_column(&mut output, &mut |column, run| {
            column.extend_from_slice(run.body.get_operands())
        });
        let text_start = output.len() as u32;
        write_text_column(&mut output, runs);
        append_checksum(&mut output, 0);
        Self {
            bytes: output.into_boxed_slice().into(),
            header_section_end,
            text_start,
        }
    }

    /// Encodes valid `runs`, in order, into chunks of about [`TARGET_CHUNK_BYTES`] before compression.
    pub fn encode_all(runs: &[Run]) -> Vec<Self> {
        let mut chunks = Vec::new();
        let (mut start, mut byte_count) = (0, 0);
        for (index, run) in runs.iter().enumerate() {
            // The header bound is far above the usual size, so it gets a lower weight.
            let run_bytes = run.body.get_byte_count() + run.header.get_max_encoded_bytes() / 8;
            if index > start && byte_count + run_bytes > TARGET_CHUNK_BYTES {
                chunks.push(Self::encode(&runs[start..index]));
                (start, byte_count) = (index, 0);
            }
            byte_count += run_bytes;
        }
        if start < runs.len() {
            chunks.push(Self::encode(&runs[start..]));
        }
        chunks
    }

    /// Verifies the checksum, the framing and the declared sizes. It decompresses nothing.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        check_limit("chunk size in bytes", bytes.len(), MAX_CHUNK_BYTES)?;
        let content = verify_checksum(&bytes)?;
        let get_position =
            |reader: &Reader<'_>| (content.len() - reader.get_remaining().len()) as u32;
        let mut reader = Reader::new(content);
        reader.expect_version(FORMAT_VERSION)?;
        let mut decompressed_bytes = reader.skip_compressed()?;
        reader.read_array::<4>()?;
        let header_section_end = get_position(&reader);
        for _ in 0..3 {
            decompressed_bytes += reader.skip_compressed()?;
        }
        let text_start = get_position(&reader);
        decompressed_bytes += reader.skip_compressed()?;
        reader.expect_end()?;
        check_limit(
            "decompressed chunk size in bytes",
            decompressed_bytes,
            MAX_CHUNK_BYTES,
        )?;
        Ok(Self {
            bytes,
            header_section_end,
            text_start,
        })
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the prefix of the chunk that [`decode_header_section`] needs.
    pub fn get_header_section(&self) -> &[u8] {
        &self.bytes[..self.header_section_end as usize]
    }

    pub fn decode_headers(&self) -> Result<Vec<RunHeader>, DecodeError> {
        decode_header_section(self.get_header_section())
    }

    /// Decodes the headers as one series for each run.
    pub fn decode_series(&self) -> Result<SeriesTable, DecodeError> {
        SeriesTable::decode(&read_header_column(self.get_header_section())?, false)
    }

    /// Decompresses the bodies without comparing them with the headers.
    pub fn decode_bodies(&self) -> Result<ChunkBodies, DecodeError> {
        const SIZE_MISMATCH: DecodeError =
            DecodeError::Invalid("run sizes do not match the chunk's columns");
        let mut reader = Reader::new(&self.bytes[self.header_section_end as usize..]);
        let sizes = reader.read_compressed(15 * MAX_CHUNK_RUN_COUNT)?;
        let mut read_column = || reader.read_compressed(MAX_CHUNK_BYTES).map(Vec::from);
        let (tags, operands) = (read_column()?, read_column()?);
        let text = String::from_utf8(read_column()?)
            .map_err(|_| DecodeError::Invalid("text is not UTF-8"))?;

        let mut sizes = Reader::new(&sizes);
        let mut end = [0u32; 3];
        let mut boundaries = Vec::with_capacity(sizes.get_remaining().len() / 3 + 1);
        boundaries.push(end);
        // The text from `end[2]` to here is known to be ASCII.
        let mut ascii_end = 0;
        while !sizes.is_empty() {
            end[0] = end[0].saturating_add(sizes.read_u32()?);
            end[1] = end[1].saturating_add(sizes.read_u32()?);
            let (start, scalar_count) = (end[2] as usize, sizes.read_u32()? as usize);
            if start + scalar_count <= ascii_end {
                end[2] += scalar_count as u32;
            } else {
                let (run_text, remaining) =
                    split_at_scalar(&text[start..], scalar_count).ok_or(SIZE_MISMATCH)?;
                end[2] += run_text.len() as u32;
                let blocks = remaining.as_bytes().as_chunks::<64>().0.iter().take(16);
                ascii_end =
                    end[2] as usize + 64 * blocks.take_while(|block| block.is_ascii()).count();
            }
            boundaries.push(end);
        }
        if end.map(|end| end as usize) != [tags.len(), operands.len(), text.len()] {
            return Err(SIZE_MISMATCH);
        }
        Ok(ChunkBodies {
            columns: Arc::new(Columns {
                tags,
                operands,
                text,
            }),
            boundaries,
        })
    }

    /// Decodes every run and checks it as [`Run::validate`] does.
    pub fn decode_runs(&self) -> Result<Vec<Run>, DecodeError> {
        let (headers, bodies) = (self.decode_headers()?, self.decode_bodies()?);
        if headers.len() + 1 != bodies.boundaries.len() {
            return Err(DecodeError::Invalid(
                "chunk has unequal numbers of headers and bodies",
            ));
        }
        let bodies = (0..).map_while(|index| bodies.get_body(index));
        let runs = headers
            .into_iter()
            .zip(bodies)
            .map(|(header, body)| Run { header, body });
        runs.map(|run| run.validate_body().map(|()| run)).collect()
    }

    /// Returns the chunk with `ranges` replaced by placeholders, or `None` if nothing changes.
    pub fn redact(&self, ranges: &[TextRange]) -> Result<Option<Self>, DecodeError> {
        let mut ranges = ranges.to_vec();
        ranges.sort_unstable();
        let mut is_changed = false;
        let mut runs = self.decode_runs()?;
        for run in &mut runs {
            let start = ranges.partition_point(|range| range.run < run.header.id);
            let end = ranges.partition_point(|range| range.run <= run.header.id);
            is_changed |= run.redact(&ranges[start..end]);
        }
        Ok(is_changed.then(|| {
            let mut output = self.bytes[..self.text_start as usize].to_vec();
            write_text_column(&mut output, &runs);
            append_checksum(&mut output, 0);
            Self {
                bytes: output.into(),
                ..*self
            }
        }))
    }
}

fn write_text_column(output: &mut Vec<u8>, runs: &[Run]) {
    let text: String = runs.iter().map(|run| run.body.get_text()).collect();
    let edit_count: usize = runs.iter().map(|run| run.body.get_edit_count()).sum();
    let level = if edit_count >= MIN_BACKLOG_EDIT_COUNT || runs.len() >= MIN_BACKLOG_RUN_COUNT {
        BACKLOG_COMPRESSION_LEVEL
    } else {
        COMPRESSION_LEVEL
    };
    write_compressed(output, text.as_bytes(), level);
}

impl std::fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Chunk({} bytes)", self.bytes.len())
    }
}

impl ChunkBodies {
    pub fn get_run_count(&self) -> usize {
        self.boundaries.len() - 1
    }

    #[inline]
    pub fn get_body(&self, run_index: usize) -> Option<RunBody> {
        let (start, end) = (
            self.boundaries.get(run_index)?,
            self.boundaries.get(run_index + 1)?,
        );
        Some(RunBody {
            columns: Some(self.columns.clone()),
            tags: start[0]..end[0],
            operands: start[1]..end[1],
            text: start[2] as usize..end[2] as usize,
        })
    }

    /// Returns the heap size.
    pub fn get_byte_count(&self) -> usize {
        let Columns {
            tags,
            operands,
            text,
        } = &*self.columns;
        tags.len() + operands.len() + text.len() + size_of_val(&self.boundaries[..])
    }
}

fn read_header_column(section: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    let mut reader = Reader::new(verify_checksum(section)?);
    reader.expect_version(FORMAT_VERSION)?;
    let column = reader.read_compressed(MAX_HEADER_SECTION_BYTES)?;
    reader.expect_end().map(|()| column)
}

/// Decodes the result of [`Chunk::get_header_section`].
pub fn decode_header_section(section: &[u8]) -> Result<Vec<RunHeader>, DecodeError> {
    let column = read_header_column(section)?;
    let mut reader = Reader::new(&column);
    let mut decoder = HeaderDecoder::default();
    let run_count = reader.read_count()?;
    check_limit("run count", run_count, MAX_CHUNK_RUN_COUNT)?;
    let mut headers = Vec::with_capacity(run_count);
    for _ in 0..run_count {
        headers.push(decoder.read_header(&mut reader)?);
    }
    reader.expect_end().map(|()| headers)
}
