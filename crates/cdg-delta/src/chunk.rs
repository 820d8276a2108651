//! The self-contained encoding of runs, the same on disk and on the wire.
//!
//! ```text
//! chunk      = files [transcript]
//! files      = version [features] varint(run count) structure compressed(code) [keystrokes] descriptor crc32
//! features   = varint(one bit for each optional section), in version 4
//! structure  = compressed(header*) [groups] compressed(sizes) compressed(tags) compressed(operands)
//! groups     = compressed(codes) compressed(counts), if there are several runs
//! sizes      = (tag bytes, operand bytes, code bytes)*, for each header
//! keystrokes = compressed(keystroke times), in version 3 or with its feature bit; its annex, if any, is the external ID table
//! descriptor = varint(decompressed transcript bytes) [digest]
//! transcript = transcript block, then the CRC-32 of the files part's checksum and that block
//! ```
//!
//! The *files part* gives the graph, every file, its provenance and the comments. The *transcript
//! part* has the text of messages, their external IDs, and all times. A replica that has only files
//! parts is ready to work, so the two parts can travel and be stored apart. A transcript under
//! [`MIN_SEPARATE_TRANSCRIPT_BYTES`] has no digest, and always stays with its files part.
//!
//! Conflicts depend on the times of keystrokes, so only a chunk whose files part has a copy of them is
//! split. A files part of version 2 that is stored alone remains valid.
//!
//! A chunk has version 4 only if one of its runs needs that format, so its first byte tells which
//! programs decode it.

use std::sync::Arc;

use bytes::Bytes;

use crate::binary::{
    Reader, append_checksum, decode_utf8, verify_checksum, write_compressed,
    write_compressed_with_annex, write_varint,
};
use crate::body::Columns;
use crate::external_id_table::{
    ExternalIdTable, decode_external_id_table, encode_external_id_table,
};
use crate::header_codec::HeaderEncoder;
use crate::keystroke_times::{KeystrokeTimes, encode_keystroke_times};
use crate::limits::{
    MAX_CHUNK_BYTES, MAX_CHUNK_RUN_COUNT, MAX_HEADER_SECTION_BYTES, TARGET_CHUNK_BYTES,
    TARGET_TRANSCRIPT_BYTES, check_limit,
};
use crate::message_group::{GroupDecoder, GroupEncoder};
use crate::transcript::{TranscriptColumns, TranscriptDigest};
use crate::{
    BASE_FORMAT, DecodeError, LATEST_FORMAT, Run, RunBody, RunHeader, SeriesTable, TextRange,
};

const UNSPLIT_VERSION: u8 = 2;
const SPLITTABLE_VERSION: u8 = 3;
/// The only feature bit of version 4. A decoder refuses a chunk with any other.
const HAS_KEYSTROKE_TIMES: u32 = 1;
const CHECKSUM_BYTES: usize = 4;
const MIN_SEPARATE_TRANSCRIPT_BYTES: usize = 1024;
/// The keystroke times are copied if they take at most this size plus this fraction of the transcript.
/// Otherwise they are much of the transcript, which then stays with its files part.
const KEYSTROKE_TIME_ALLOWANCE_BYTES: usize = 128;
const KEYSTROKE_TIME_DIVISOR: usize = 64;
const COMPRESSION_LEVEL: i32 = 3;
/// For the text of a backlog, which every other replica downloads. It is a tenth smaller.
const BACKLOG_COMPRESSION_LEVEL: i32 = 9;
/// For a backlog that is encoded while nobody waits for it.
const IDLE_COMPRESSION_LEVEL: i32 = 19;
const MIN_BACKLOG_DELTA_COUNT: u64 = 2048;

/// Encoded runs with verified checksums. Clones share their bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Chunk {
    bytes: Bytes,
    run_count: u32,
    headers_start: u32,
    sizes_start: u32,
    keystrokes_start: u32,
    descriptor_start: u32,
    files_end: u32,
    decoded_file_bytes: u32,
    decoded_transcript_bytes: u32,
}

/// The decompressed splices and comments of a chunk, without their times.
#[derive(Clone)]
pub struct FileBodies {
    columns: Arc<Columns>,
    boundaries: Boundaries,
}

/// Where each run starts in the tag, operand and code columns, then where the last one ends.
type Boundaries = Vec<[u32; 3]>;

impl Chunk {
    /// The digest of a chunk that was sliced without its transcript.
    pub const UNKNOWN_TRANSCRIPT_DIGEST: TranscriptDigest = [0; 16];

    /// Encodes valid `runs` that together fit the chunk limits. [`Self::encode_all`] takes any number.
    pub fn encode(runs: &[Run]) -> Self {
        Self::encode_at_level(runs, select_compression_level(runs))
    }

    fn encode_at_level(runs: &[Run], level: i32) -> Self {
        let transcript = TranscriptColumns::from_runs(runs);
        let (mut keystrokes, mut descriptor) = (Vec::new(), Vec::new());
        let byte_count = transcript.get_byte_count();
        write_varint(&mut descriptor, byte_count as u64);
        if byte_count >= MIN_SEPARATE_TRANSCRIPT_BYTES {
            descriptor.extend(transcript.compute_digest());
            let times = encode_keystroke_times(runs);
            if times.len() <= KEYSTROKE_TIME_ALLOWANCE_BYTES + byte_count / KEYSTROKE_TIME_DIVISOR {
                let table = encode_external_id_table(runs);
                write_compressed_with_annex(&mut keystrokes, &times, &table);
            }
        }
        let (mut output, code) = encode_files_part(runs, &keystrokes, &descriptor, level);
        append_transcript_part(&mut output, &transcript, &code, level);
        Self::from_encoded(output)
    }

    /// As [`Self::encode`], for a chunk that replaces stored ones. Fails unless every decoder accepts it.
    pub fn encode_verified(runs: &[Run]) -> Result<Self, DecodeError> {
        Self::encode(runs).verify_encoding()
    }

    /// As [`Self::encode_verified`], about 4% smaller, and in about twenty times as long.
    pub fn encode_smallest(runs: &[Run]) -> Result<Self, DecodeError> {
        Self::encode_at_level(runs, IDLE_COMPRESSION_LEVEL).verify_encoding()
    }

    fn verify_encoding(self) -> Result<Self, DecodeError> {
        let chunk = Self::from_bytes(self.bytes)?;
        chunk.decode_runs().map(|_| chunk)
    }

    fn from_encoded(bytes: Vec<u8>) -> Self {
        Self::parse(bytes.into_boxed_slice().into()).expect("the encoder writes valid framing")
    }

    /// Encodes valid `runs`, in order, into chunks of up to [`TARGET_CHUNK_BYTES`] and
    /// [`TARGET_TRANSCRIPT_BYTES`].
    /// Pass them through [`crate::join_runs`] first if they were saved one by one.
    pub fn encode_all(runs: &[Run]) -> Vec<Self> {
        Self::group_runs(runs).map(Self::encode).collect()
    }

    /// Divides `runs` into the groups that [`Self::encode_all`] encodes.
    pub fn group_runs(mut runs: &[Run]) -> impl Iterator<Item = &[Run]> {
        std::iter::from_fn(move || {
            let mut byte_counts = [0; 2];
            let fitting_runs = runs.iter().take_while(|run| {
                // The header bound is far above the usual size, so it gets a lower weight.
                byte_counts[0] += run.header.get_max_encoded_bytes() / 8;
                byte_counts[usize::from(run.header.operation.has_message_text())] +=
                    run.body.get_byte_count();
                byte_counts[0] <= TARGET_CHUNK_BYTES && byte_counts[1] <= TARGET_TRANSCRIPT_BYTES
            });
            let run_count = fitting_runs.count().max(1);
            runs.split_off(..run_count)
        })
    }

    /// Verifies the checksums, the framing and the declared sizes of a whole chunk, or of a files
    /// part alone. It decompresses nothing.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        let chunk = Self::from_stored_bytes(bytes)?;
        check_limit("run count", chunk.get_run_count(), MAX_CHUNK_RUN_COUNT).map(|()| chunk)
    }

    /// As [`Self::from_bytes`], for a chunk of a local store. It may exceed [`MAX_CHUNK_RUN_COUNT`],
    /// because releases 0.2 and 0.3 joined chunks without that limit.
    pub fn from_stored_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        check_limit("chunk size in bytes", bytes.len(), MAX_CHUNK_BYTES)?;
        let chunk = Self::parse(bytes)?;
        let files_end = chunk.files_end as usize;
        verify_checksum(&chunk.bytes[..files_end])?;
        if chunk.has_transcript() || !chunk.is_transcript_separable() {
            verify_checksum(&chunk.bytes[files_end - CHECKSUM_BYTES..])?;
            verify_transcript_size(
                chunk.get_transcript_block()?,
                chunk.decoded_transcript_bytes,
            )?;
        }
        check_limit(
            "decompressed chunk size in bytes",
            chunk.get_decoded_bytes(),
            MAX_CHUNK_BYTES,
        )?;
        Ok(chunk)
    }

    fn parse(bytes: Bytes) -> Result<Self, DecodeError> {
        let get_offset = |reader: &Reader<'_>| (bytes.len() - reader.get_remaining().len()) as u32;
        let mut reader = Reader::new(&bytes);
        let features = match reader.read_u8()? {
            UNSPLIT_VERSION => 0,
            SPLITTABLE_VERSION => HAS_KEYSTROKE_TIMES,
            LATEST_FORMAT => reader.read_u32()?,
            version => return Err(DecodeError::UnsupportedVersion(version)),
        };
        if features & !HAS_KEYSTROKE_TIMES != 0 {
            return Err(DecodeError::Invalid("chunk has an unknown feature bit"));
        }
        let run_count = reader.read_u32()?;
        let headers_start = get_offset(&reader);
        let mut file_bytes = reader.skip_compressed()?;
        if run_count > 1 {
            file_bytes += reader.skip_compressed()? + reader.skip_compressed()?;
        }
        let sizes_start = get_offset(&reader);
        for _ in 0..4 {
            file_bytes += reader.skip_compressed()?;
        }
        let keystrokes_start = get_offset(&reader);
        if features & HAS_KEYSTROKE_TIMES != 0 {
            file_bytes += reader.skip_compressed()?;
        }
        let descriptor_start = get_offset(&reader);
        let decoded_transcript_bytes = reader.read_u32()?;
        if decoded_transcript_bytes as usize >= MIN_SEPARATE_TRANSCRIPT_BYTES {
            reader.read_slice(size_of::<TranscriptDigest>())?;
        }
        reader.read_slice(CHECKSUM_BYTES)?;
        Ok(Self {
            run_count,
            headers_start,
            sizes_start,
            keystrokes_start,
            descriptor_start,
            files_end: get_offset(&reader),
            decoded_file_bytes: u32::try_from(file_bytes).unwrap_or(u32::MAX),
            decoded_transcript_bytes,
            bytes,
        })
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the earliest format whose decoders accept the chunk. It decodes nothing.
    pub fn get_required_format(&self) -> u8 {
        self.bytes[0].max(BASE_FORMAT)
    }

    /// Returns the length and the checksum of the files part, which rarely agree for two different ones.
    pub fn get_fingerprint(&self) -> u64 {
        u64::from(self.files_end) << 32 | u64::from(u32::from_le_bytes(self.get_files_checksum()))
    }

    pub fn get_run_count(&self) -> usize {
        self.run_count as usize
    }

    /// Returns the run count that bounds the decompressed sizes of the per-run columns.
    fn get_max_run_count(&self) -> usize {
        self.get_run_count().max(MAX_CHUNK_RUN_COUNT)
    }

    /// Returns the decompressed size of both parts, whether or not the transcript is present.
    pub fn get_decoded_bytes(&self) -> usize {
        self.get_decoded_file_bytes() + self.get_decoded_transcript_bytes()
    }

    pub fn get_decoded_file_bytes(&self) -> usize {
        self.decoded_file_bytes as usize
    }

    pub fn get_decoded_transcript_bytes(&self) -> usize {
        self.decoded_transcript_bytes as usize
    }

    pub fn has_transcript(&self) -> bool {
        self.bytes.len() > self.files_end as usize
    }

    fn is_transcript_separable(&self) -> bool {
        self.get_decoded_transcript_bytes() >= MIN_SEPARATE_TRANSCRIPT_BYTES
    }

    /// Returns whether the files part answers all but the reads of messages and times.
    fn is_splittable(&self) -> bool {
        self.is_transcript_separable() && !self.get_keystroke_block().is_empty()
    }

    /// Returns the digest of a transcript that can be separated.
    pub fn get_transcript_digest(&self) -> Option<TranscriptDigest> {
        let descriptor = &self.bytes[..self.files_end as usize - CHECKSUM_BYTES];
        descriptor
            .last_chunk()
            .copied()
            .filter(|_| self.is_transcript_separable())
    }

    /// Returns the files part as a chunk, and the transcript part, without copying. A chunk whose
    /// transcript is small, missing or needed for conflicts is returned as it is.
    pub fn split_transcript(&self) -> (Self, Option<Bytes>) {
        let mut files = self.clone();
        let transcript = (self.has_transcript() && self.is_splittable())
            .then(|| files.bytes.split_off(self.files_end as usize));
        (files, transcript)
    }

    /// Reverses [`Self::split_transcript`] without decompressing. The error is
    /// [`DecodeError::Checksum`] if `transcript` belongs to other bytes, as after a redaction.
    pub fn attach_transcript(&self, transcript: &[u8]) -> Result<Self, DecodeError> {
        let chunk = Self::from_bytes([self.get_files_part(), transcript].concat().into())?;
        chunk.get_transcript_block()?;
        Ok(chunk)
    }

    /// Returns what identifies the transcript of this chunk, if it can be split.
    pub fn get_transcript_check(&self) -> Option<TranscriptCheck> {
        self.is_splittable().then(|| TranscriptCheck {
            files_bytes: self.files_end,
            files_checksum: self.get_files_checksum(),
            decoded_bytes: self.decoded_transcript_bytes,
        })
    }

    fn get_files_checksum(&self) -> [u8; CHECKSUM_BYTES] {
        let checksum = self.get_files_part().last_chunk();
        *checksum.expect("a files part ends with its checksum")
    }

    /// Rebuilds the transcript from `runs`, which must have this chunk's boundaries. The files part
    /// does not change, and the digest must match.
    pub fn fill_transcript(&self, runs: &[Run]) -> Result<Self, DecodeError> {
        let transcript = TranscriptColumns::from_runs(runs);
        self.verify_digest(&transcript)?;
        let mut output = self.get_files_part().to_vec();
        append_transcript_part(
            &mut output,
            &transcript,
            &self.decode_file_columns()?.0.text,
            select_compression_level(runs),
        );
        Self::from_bytes(output.into())
    }

    fn verify_digest(&self, transcript: &TranscriptColumns) -> Result<(), DecodeError> {
        match self.get_transcript_digest() {
            Some(digest) if digest != transcript.compute_digest() => Err(DecodeError::Checksum),
            _ => Ok(()),
        }
    }

    fn get_files_part(&self) -> &[u8] {
        &self.bytes[..self.files_end as usize]
    }

    /// It is empty in version 2.
    fn get_keystroke_block(&self) -> &[u8] {
        &self.bytes[self.keystrokes_start as usize..self.descriptor_start as usize]
    }

    /// Decodes the times of single-character splices. Only version 2 needs the transcript for that.
    pub fn decode_keystroke_times(&self) -> Result<KeystrokeTimes, DecodeError> {
        match self.get_keystroke_block() {
            [] => KeystrokeTimes::decode(&encode_keystroke_times(&self.decode_runs()?)),
            block => KeystrokeTimes::decode(&Reader::new(block).read_compressed(MAX_CHUNK_BYTES)?),
        }
    }

    fn verify_keystroke_times(&self, runs: &[Run]) -> Result<(), DecodeError> {
        let block = self.get_keystroke_block();
        if !block.is_empty()
            && Reader::new(block).read_compressed(MAX_CHUNK_BYTES)? != encode_keystroke_times(runs)
        {
            return Err(DecodeError::Invalid(
                "the keystroke times of the files part differ from those of the transcript",
            ));
        }
        Ok(())
    }

    fn find_external_id_table(&self) -> Result<Option<&[u8]>, DecodeError> {
        match self.get_keystroke_block() {
            [] => Ok(None),
            block => Reader::new(block).read_annex(),
        }
    }

    /// Decodes the hashes of the external IDs from the files part. Returns `None` for a chunk of version 2,
    /// and for one that release 0.3 has encoded.
    pub fn decode_external_id_table(&self) -> Result<Option<ExternalIdTable>, DecodeError> {
        (self.find_external_id_table()?.map(decode_external_id_table)).transpose()
    }

    fn verify_external_id_table(&self, runs: &[Run]) -> Result<(), DecodeError> {
        match self.find_external_id_table()? {
            Some(table) if table != encode_external_id_table(runs) => Err(DecodeError::Invalid(
                "the external ID table of the files part does not match the transcript",
            )),
            _ => Ok(()),
        }
    }

    fn get_transcript_block(&self) -> Result<&[u8], DecodeError> {
        match self.bytes[self.files_end as usize..].split_last_chunk::<CHECKSUM_BYTES>() {
            Some((block, _)) => Ok(block),
            None => Err(DecodeError::MissingTranscript),
        }
    }

    /// Decodes the headers from the files part, as one row for each run or message group. They have
    /// the time 0 and no external ID.
    pub fn decode_series(&self) -> Result<SeriesTable, DecodeError> {
        let mut reader =
            Reader::new(&self.bytes[self.headers_start as usize..self.sizes_start as usize]);
        let headers = reader.read_compressed(MAX_HEADER_SECTION_BYTES)?;
        let mut read_column = |max_bytes| match reader.is_empty() {
            true => Ok(Default::default()),
            false => reader.read_compressed(max_bytes),
        };
        let max_run_count = self.get_max_run_count();
        let (codes, counts) = (read_column(max_run_count)?, read_column(5 * max_run_count)?);
        let groups = GroupDecoder::new(&codes, &counts);
        let table = SeriesTable::decode(&headers, groups, self.get_run_count())?;
        match table.get_required_format() <= self.get_required_format() {
            true => Ok(table),
            false => Err(DecodeError::Invalid(
                "chunk has an operation of a later format than its version",
            )),
        }
    }

    /// Decodes the headers from the files part. They have the time 0 and no external ID.
    pub fn decode_structure(&self) -> Result<Vec<RunHeader>, DecodeError> {
        let table = self.decode_series()?;
        let mut headers = Vec::with_capacity(self.get_run_count());
        table
            .iter()
            .for_each(|row| row.visit_headers(|header| headers.push(header)));
        Ok(headers)
    }

    /// Pairs each header with its range of `columns`.
    fn decode_partial_runs(
        &self,
        columns: Option<&Arc<Columns>>,
        boundaries: &Boundaries,
    ) -> Result<Vec<Run>, DecodeError> {
        let table = self.decode_series()?;
        if table.iter().len() + 1 != boundaries.len() {
            return Err(DecodeError::Invalid(
                "chunk has unequal numbers of headers and bodies",
            ));
        }
        let mut runs = Vec::with_capacity(self.get_run_count());
        for (row, bounds) in table.iter().zip(boundaries.windows(2)) {
            let columns = columns.filter(|_| bounds[0] != bounds[1]);
            row.visit_headers(|header| {
                runs.push(Run {
                    header,
                    body: build_body(columns.cloned(), bounds[0], bounds[1]),
                })
            });
        }
        Ok(runs)
    }

    /// Decodes complete headers. It needs the transcript, but does not decompress its text.
    pub fn decode_headers(&self) -> Result<Vec<RunHeader>, DecodeError> {
        let metadata =
            TranscriptColumns::decode_metadata(&mut Reader::new(self.get_transcript_block()?))?;
        let mut headers = self.decode_structure()?;
        metadata
            .complete_headers(&mut headers, drop)
            .map(|()| headers)
    }

    fn decode_file_columns(&self) -> Result<(Columns, Boundaries), DecodeError> {
        self.decode_columns::<true>()
    }

    /// Without `HAS_TEXT`, the code column is not decompressed, and each run's range of it is empty.
    fn decode_columns<const HAS_TEXT: bool>(&self) -> Result<(Columns, Boundaries), DecodeError> {
        const SIZE_MISMATCH: DecodeError =
            DecodeError::Invalid("run sizes do not match the chunk's columns");
        let mut reader = Reader::new(&self.bytes[self.sizes_start as usize..]);
        let sizes = reader.read_compressed(15 * self.get_max_run_count())?;
        let mut read_column = || reader.read_compressed(MAX_CHUNK_BYTES).map(Vec::from);
        let (tags, operands) = (read_column()?, read_column()?);
        let text = match HAS_TEXT {
            true => decode_utf8(read_column()?)?,
            false => String::new(),
        };

        let mut sizes = Reader::new(&sizes);
        let mut ends = [0u32; 3];
        let mut boundaries = Vec::with_capacity(sizes.get_remaining().len() / 3 + 1);
        boundaries.push(ends);
        while !sizes.is_empty() {
            for end in &mut ends {
                *end = end.saturating_add(sizes.read_u32()?);
            }
            ends[2] *= u32::from(HAS_TEXT);
            if !text.is_char_boundary(ends[2] as usize) {
                return Err(SIZE_MISMATCH);
            }
            boundaries.push(ends);
        }
        if ends.map(|end| end as usize) != [tags.len(), operands.len(), text.len()] {
            return Err(SIZE_MISMATCH);
        }
        Ok((
            Columns {
                tags,
                operands,
                times: Vec::new(),
                text,
            },
            boundaries,
        ))
    }

    /// Decompresses the splices and comments, without comparing them with the headers.
    pub fn decode_file_bodies(&self) -> Result<FileBodies, DecodeError> {
        self.decode_file_columns().map(FileBodies::new)
    }

    /// As [`Self::decode_file_bodies`], but the bodies have only their edits, and no text.
    pub fn decode_file_edits(&self) -> Result<FileBodies, DecodeError> {
        self.decode_columns::<false>().map(FileBodies::new)
    }

    /// Decodes the files part, and checks its splices. The runs have no times, no external IDs and
    /// no message text, so they must never be stored or sent in place of the chunk.
    pub fn decode_file_runs(&self) -> Result<Vec<Run>, DecodeError> {
        let bodies = self.decode_file_bodies()?;
        let runs = self.decode_partial_runs(Some(&bodies.columns), &bodies.boundaries)?;
        let lacks_text =
            |run: &Run| run.header.operation.has_message_text() && run.body.get_byte_count() == 0;
        runs.iter()
            .filter(|run| !lacks_text(run))
            .try_for_each(Run::validate_body)
            .map(|()| runs)
    }

    /// Decodes every run and checks it as [`Run::validate`] does.
    pub fn decode_runs(&self) -> Result<Vec<Run>, DecodeError> {
        let block = self.get_transcript_block()?;
        let (file_columns, boundaries) = self.decode_file_columns()?;
        let transcript = TranscriptColumns::decode(block, &file_columns.text)?;
        self.verify_digest(&transcript)?;
        let mut runs = self.decode_partial_runs(None, &boundaries)?;
        transcript.complete_runs(&mut runs, file_columns)?;
        self.verify_keystroke_times(&runs)?;
        self.verify_external_id_table(&runs)?;
        for run in &runs {
            match run.header.operation {
                // `complete_runs` has just counted its texts.
                crate::Operation::ExtendMessage { .. } => run.validate_size()?,
                _ => run.validate_body()?,
            }
        }
        Ok(runs)
    }

    /// Returns the chunk with `ranges` replaced by placeholders, or `None` if nothing changes.
    /// Without the transcript, only splices and comments change, and the digest stays.
    pub fn redact(&self, ranges: &[TextRange]) -> Result<Option<Self>, DecodeError> {
        let mut ranges = ranges.to_vec();
        ranges.sort_unstable();
        let mut runs = if self.has_transcript() {
            self.decode_runs()?
        } else {
            self.decode_file_runs()?
        };
        let mut is_changed = false;
        for run in &mut runs {
            let start = ranges.partition_point(|range| range.delta < run.header.id);
            let end = ranges.partition_point(|range| range.delta <= run.header.get_last_id());
            is_changed |= run.redact(&ranges[start..end]);
        }
        Ok(is_changed.then(|| match self.has_transcript() {
            true => Self::encode(&runs),
            false => self.replace_file_runs(&runs, true),
        }))
    }

    /// Returns this chunk, which must lack its transcript, with `runs` in place of those of
    /// [`Self::decode_file_runs`]. It keeps its digest only if `has_same_deltas`.
    pub fn replace_file_runs(&self, runs: &[Run], has_same_deltas: bool) -> Self {
        let mut descriptor = Vec::new();
        write_varint(&mut descriptor, self.decoded_transcript_bytes.into());
        let digest = self.get_transcript_digest().filter(|_| has_same_deltas);
        descriptor.extend(digest.unwrap_or(Self::UNKNOWN_TRANSCRIPT_DIGEST));
        let (keystrokes, level) = (self.get_keystroke_block(), select_compression_level(runs));
        Self::from_encoded(encode_files_part(runs, keystrokes, &descriptor, level).0)
    }
}

/// The fields of a files part that its transcript must fit.
#[derive(Clone, Copy)]
pub struct TranscriptCheck {
    files_bytes: u32,
    files_checksum: [u8; CHECKSUM_BYTES],
    decoded_bytes: u32,
}

impl TranscriptCheck {
    /// Makes the checks of [`Chunk::attach_transcript`], without copying `transcript`.
    pub fn verify_transcript(self, transcript: &[u8]) -> Result<(), DecodeError> {
        let byte_count = self.files_bytes as usize + transcript.len();
        check_limit("chunk size in bytes", byte_count, MAX_CHUNK_BYTES)?;
        let (block, checksum) =
            (transcript.split_last_chunk()).ok_or(DecodeError::MissingTranscript)?;
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.files_checksum);
        hasher.update(block);
        if hasher.finalize() != u32::from_le_bytes(*checksum) {
            return Err(DecodeError::Checksum);
        }
        verify_transcript_size(block, self.decoded_bytes)
    }
}

fn verify_transcript_size(block: &[u8], decoded_bytes: u32) -> Result<(), DecodeError> {
    match TranscriptColumns::measure_block(block)? == decoded_bytes as usize {
        true => Ok(()),
        false => Err(DecodeError::Invalid(
            "transcript does not have its declared size",
        )),
    }
}

fn select_compression_level(runs: &[Run]) -> i32 {
    let delta_count: u64 = runs
        .iter()
        .map(|run| u64::from(run.header.get_delta_count()))
        .sum();
    if delta_count >= MIN_BACKLOG_DELTA_COUNT {
        BACKLOG_COMPRESSION_LEVEL
    } else {
        COMPRESSION_LEVEL
    }
}

/// Returns the files part of `runs`, and their code.
fn encode_files_part(
    runs: &[Run],
    keystrokes: &[u8],
    descriptor: &[u8],
    level: i32,
) -> (Vec<u8>, String) {
    let mut header_encoder = HeaderEncoder::default();
    let (mut headers, mut sizes) = (Vec::with_capacity(128), Vec::with_capacity(3 * runs.len()));
    let mut columns = Columns::default();
    let (mut groups, mut remaining_runs) = (GroupEncoder::default(), runs);
    while let Some(Run { header, body }) = remaining_runs.first() {
        let run_count = header_encoder.write_row(&mut headers, &mut groups, remaining_runs);
        remaining_runs = &remaining_runs[run_count..];
        if header.operation.has_message_text() {
            sizes.extend([0; 3]);
            continue;
        }
        for size in [body.tags.len(), body.operands.len(), body.text.len()] {
            write_varint(&mut sizes, size as u64);
        }
        columns.tags.extend_from_slice(body.get_tags());
        columns.operands.extend_from_slice(body.get_operands());
        columns.text.push_str(body.get_text());
    }
    let mut output = Vec::with_capacity(256);
    let needs_latest_format = |run: &Run| run.header.operation.get_required_format() > BASE_FORMAT;
    match (runs.iter().any(needs_latest_format), !keystrokes.is_empty()) {
        (false, false) => output.push(UNSPLIT_VERSION),
        (false, true) => output.push(SPLITTABLE_VERSION),
        (true, has_times) => {
            output.push(LATEST_FORMAT);
            write_varint(
                &mut output,
                (u32::from(has_times) * HAS_KEYSTROKE_TIMES).into(),
            );
        }
    }
    write_varint(&mut output, runs.len() as u64);
    write_compressed(&mut output, &headers, level);
    if runs.len() > 1 {
        write_compressed(&mut output, &groups.codes, 1);
        write_compressed(&mut output, &groups.counts, 1);
    }
    for column in [&sizes, &columns.tags, &columns.operands] {
        write_compressed(&mut output, column, COMPRESSION_LEVEL);
    }
    write_compressed(&mut output, columns.text.as_bytes(), level);
    output.extend_from_slice(keystrokes);
    output.extend_from_slice(descriptor);
    append_checksum(&mut output, 0);
    (output, columns.text)
}

fn append_transcript_part(
    files_part: &mut Vec<u8>,
    transcript: &TranscriptColumns,
    code: &str,
    level: i32,
) {
    let checksum_start = files_part.len() - CHECKSUM_BYTES;
    transcript.encode(files_part, code, level);
    append_checksum(files_part, checksum_start);
}

#[inline]
fn build_body(columns: Option<Arc<Columns>>, start: [u32; 3], end: [u32; 3]) -> RunBody {
    RunBody {
        columns,
        tags: start[0]..end[0],
        operands: start[1]..end[1],
        times: 0..0,
        text: start[2] as usize..end[2] as usize,
    }
}

impl std::fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Chunk({} bytes)", self.bytes.len())
    }
}

impl FileBodies {
    fn new((columns, boundaries): (Columns, Boundaries)) -> Self {
        Self {
            columns: Arc::new(columns),
            boundaries,
        }
    }

    /// Returns the body of a row of [`Chunk::decode_series`]. That of a message is empty.
    #[inline]
    pub fn get_body(&self, row_index: usize) -> Option<RunBody> {
        let mut body = RunBody::default();
        self.select_body(row_index, &mut body).map(|()| body)
    }

    /// Sets `body` to what [`Self::get_body`] returns. If it is of this chunk already, no reference count changes.
    #[inline]
    pub fn select_body(&self, row_index: usize, body: &mut RunBody) -> Option<()> {
        let &[start, end] = self.boundaries.get(row_index..)?.first_chunk()?;
        let columns = (body.columns.take()).filter(|columns| Arc::ptr_eq(columns, &self.columns));
        *body = build_body(columns.or_else(|| Some(self.columns.clone())), start, end);
        Some(())
    }

    /// Returns the heap size.
    pub fn get_byte_count(&self) -> usize {
        let Columns {
            tags,
            operands,
            text,
            ..
        } = &*self.columns;
        tags.len() + operands.len() + text.len() + size_of_val(&self.boundaries[..])
    }
}
