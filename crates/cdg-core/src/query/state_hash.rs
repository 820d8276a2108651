//! A hash of everything that a version shows. Replicas compare it to detect divergence.
//!
//! The hash is BLAKE3 over these records, with varint integers and length-prefixed strings:
//!
//! ```text
//! 'F' path mode blob-or-nothing            each file, by path
//! 'T' BLAKE3(text provenance)              each text file, by path
//! 'C' id path offset length author text    each comment, in order
//! 'M' sum                                  the transcript; omitted from the file hash
//! ```
//!
//! `sum` adds the 128-bit XXH3 of each delta that starts a message, extends one or sets its parent:
//! `depth id cause`, then `role author` or the message, then the text. So chunks can be read in any
//! order. Depth and ID determine the transcript order.
//!
//! Provenance is the greedy partition of the characters into [`OriginSpan`]s, so it does not depend
//! on how a replica's weave happens to be fragmented.

use std::fmt;
use std::ops::Range;

use cdg_delta::binary::{write_bytes, write_varint};
use cdg_delta::{Operation, Run};
use cdg_graph::{DeltaId, Frontier};
use xxhash_rust::xxh3::xxh3_128;

use crate::index::Index;
use crate::tree::FileState;
use crate::{Document, FileReader, OriginSpan, Result, Source, Unit};

/// BLAKE3 needs inputs of several kilobytes to use its widest SIMD instructions.
const BUFFER_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateHash(pub [u8; 32]);

impl fmt::Display for StateHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for StateHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl serde::Serialize for StateHash {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[derive(Clone, Default)]
struct RecordHasher {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
}

impl RecordHasher {
    #[inline]
    fn write_integer(&mut self, value: impl Into<u64>) -> &mut Self {
        if self.buffer.len() >= BUFFER_BYTES {
            self.flush();
        }
        write_varint(&mut self.buffer, value.into());
        self
    }

    #[inline]
    fn write_id(&mut self, id: DeltaId) -> &mut Self {
        self.buffer.extend_from_slice(&id.actor.0.to_le_bytes());
        self.buffer.extend_from_slice(&id.sequence.to_le_bytes());
        self
    }

    fn write_bytes(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        let bytes = bytes.as_ref();
        self.write_integer(bytes.len() as u64);
        if bytes.len() < BUFFER_BYTES {
            self.buffer.extend_from_slice(bytes);
        } else {
            self.flush();
            self.hasher.update(bytes);
        }
        self
    }

    #[inline]
    fn write_span(&mut self, span: OriginSpan) {
        self.write_integer(u64::from(span.length) << 1 | u64::from(span.is_typed));
        self.write_id(span.delta).write_id(span.message);
    }

    fn flush(&mut self) {
        self.hasher.update(&self.buffer);
        self.buffer.clear();
    }

    fn finish(mut self) -> [u8; 32] {
        self.flush();
        self.hasher.finalize().into()
    }
}

/// Moves as many characters as possible from the start of `next` to the end of `span`.
#[inline]
fn extend_span(span: &mut OriginSpan, next: &mut OriginSpan) {
    if span.delta.actor != next.delta.actor || span.message != next.message {
        return;
    }
    let step = next.delta.sequence.wrapping_sub(span.delta.sequence);
    let is_typed = if span.length == 1 {
        step == 1
    } else {
        span.is_typed
    };
    if step == if is_typed { span.length } else { 0 } {
        let moved_count = if next.is_typed == is_typed {
            next.length
        } else {
            1
        };
        span.is_typed = is_typed;
        span.length += moved_count;
        next.length -= moved_count;
        next.delta = next
            .delta
            .advance_by(if next.is_typed { moved_count } else { 0 });
    }
}

fn hash_text_file(reader: &mut FileReader<'_>) -> Result<[u8; 32]> {
    let mut hasher = RecordHasher::default();
    hasher.write_bytes(reader.read_text()?);
    let mut pending = None;
    let length = reader.get_length()?;
    reader.visit_spans(0..length, |mut span| {
        if let Some(pending) = &mut pending {
            extend_span(pending, &mut span);
        }
        span.is_typed &= span.length > 1;
        if span.length > 0
            && let Some(finished) = pending.replace(span)
        {
            hasher.write_span(finished);
        }
    })?;
    if let Some(finished) = pending {
        hasher.write_span(finished);
    }
    Ok(hasher.finish())
}

/// Returns the sum of the hashes of the deltas `sequences` of `run`, if they are in the transcript.
fn hash_transcript_deltas(
    index: &Index,
    run: &Run,
    sequences: Range<u32>,
    buffer: &mut Vec<u8>,
) -> u128 {
    let header = &run.header;
    let write_id = |buffer: &mut Vec<u8>, id: DeltaId| {
        buffer.extend(id.actor.0.to_le_bytes());
        buffer.extend(id.sequence.to_le_bytes());
    };
    let (tag, target) = match header.operation {
        Operation::Message { role, .. } => (role as u8, None),
        Operation::ExtendMessage { message, .. } => (b'E', Some(message)),
        Operation::SetMessageParent { message } => (b'P', Some(message)),
        _ => return 0,
    };
    let (depth, _) = index.get_order_key(header.id);
    let deltas = run
        .body
        .list_texts()
        .zip(header.id.sequence..sequences.end)
        .zip(depth..);
    let deltas = deltas.filter(|((_, sequence), _)| *sequence >= sequences.start);
    deltas.fold(0u128, |sum, ((text, sequence), depth)| {
        buffer.clear();
        buffer.extend(depth.to_le_bytes());
        write_id(buffer, DeltaId::new(header.id.actor, sequence));
        write_id(buffer, header.cause);
        buffer.push(tag);
        match target {
            Some(message) => write_id(buffer, message),
            None => write_bytes(buffer, header.author.as_bytes()),
        }
        buffer.extend_from_slice(text.as_bytes());
        sum.wrapping_add(xxh3_128(buffer))
    })
}

impl<S: Source> Document<S> {
    /// Returns a digest of all that the state hash of `version` depends on: the version and the
    /// known redactions. Replicas with equal keys must have equal state hashes.
    pub fn compute_state_key(&self, version: &Frontier) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&(version.len() as u64).to_le_bytes());
        for id in version.iter().chain(&self.index.redactions.ids) {
            hasher.update(id.to_string().as_bytes());
        }
        let mut key = [0; 16];
        hasher.finalize_xof().fill(&mut key);
        key
    }

    /// Hashes the paths, contents, provenance, comments and messages of `version`.
    pub fn compute_state_hash(&mut self, version: &[DeltaId]) -> Result<StateHash> {
        Ok(self.compute_file_and_state_hashes(version)?.1)
    }

    /// Returns the results of [`Self::compute_file_hash`] and [`Self::compute_state_hash`].
    pub fn compute_file_and_state_hashes(
        &mut self,
        version: &[DeltaId],
    ) -> Result<(StateHash, StateHash)> {
        let (clock, mut sum, mut buffer) = (self.get_clock(version)?, 0u128, Vec::new());
        self.visit_message_runs(Some(clock), |index, run, sequences| {
            sum = sum.wrapping_add(hash_transcript_deltas(index, run, sequences, &mut buffer));
        })?;
        let mut hasher = self.hash_files(version)?;
        let file_hash = StateHash(hasher.clone().finish());
        hasher.write_integer(b'M').write_bytes(sum.to_le_bytes());
        Ok((file_hash, StateHash(hasher.finish())))
    }

    /// As [`Self::compute_state_hash`], without the messages. It reads no transcript.
    pub fn compute_file_hash(&mut self, version: &[DeltaId]) -> Result<StateHash> {
        Ok(StateHash(self.hash_files(version)?.finish()))
    }

    fn hash_files(&mut self, version: &[DeltaId]) -> Result<RecordHasher> {
        let mut hasher = RecordHasher::default();
        let clock = self.check_out(version)?;
        let states = self.tree.list_states();
        for FileState { entry, .. } in &states {
            hasher
                .write_integer(b'F')
                .write_bytes(&*entry.path)
                .write_integer(entry.mode as u8);
            hasher.write_bytes(entry.blob.as_ref().map_or(&[][..], |blob| &blob.0));
        }
        for digest in self.map_text_files(states, clock, hash_text_file)? {
            hasher.write_integer(b'T').write_bytes(digest);
        }
        for comment in self.list_comments(version, None, Unit::Scalar)? {
            hasher
                .write_integer(b'C')
                .write_id(comment.comment)
                .write_bytes(&*comment.path);
            hasher
                .write_integer(comment.offset)
                .write_integer(comment.length);
            hasher
                .write_bytes(&*comment.author)
                .write_bytes(&comment.text);
        }
        Ok(hasher)
    }
}
