//! A hash of everything that a version shows. Replicas compare it to detect divergence.
//!
//! The hash is BLAKE3 over these records, with varint integers and length-prefixed strings:
//!
//! ```text
//! 'F' path mode blob-or-nothing            each file, by path
//! 'T' BLAKE3(text provenance)              each text file, by path
//! 'M' sum                                  the listed messages; 0 in the file hash
//! 'C' id path offset length author text    each comment on a text file, between its anchors
//! ```
//!
//! `sum` adds the first 128 bits of each message's `BLAKE3(depth id role parent-or-id author text)`,
//! so messages can be read in any order, and a stored sum can be updated.
//! Depth and ID determine the transcript order.
//!
//! Provenance is the greedy partition of the characters into [`OriginSpan`]s, so it does not depend
//! on how a replica's weave happens to be fragmented.

use std::collections::hash_map::Entry;
use std::fmt;

use cdg_delta::binary::write_varint;
use cdg_delta::{Operation, RunHeader};
use cdg_graph::{ActorId, Clock, DeltaId, Frontier};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::cache::ChunkPart;
use crate::index::Index;
use crate::tree::FileState;
use crate::{Document, FileReader, Message, OriginSpan, Result, Source};

/// The most messages with shared external IDs whose text is in memory at once.
const MAX_COMPARED_MESSAGE_COUNT: usize = 4096;

/// BLAKE3 needs inputs of several kilobytes to use its widest SIMD instructions.
const BUFFER_BYTES: usize = 32 << 10;
/// A version, and the sum of its messages.
const MESSAGE_SUM_NAME: &str = "message-sum-1";
/// Updating the sum takes about this many times as long for each delta as computing it does.
const SUM_UPDATE_COST_FACTOR: u64 = 8;
const MAX_QUICK_UPDATE_DELTA_COUNT: u64 = 1024;
/// The messages that an update holds in memory.
const BATCH_MESSAGE_COUNT: usize = 1024;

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

    /// Returns the hash of the records so far, and starts again.
    fn finish(&mut self) -> [u8; 32] {
        self.flush();
        let digest = self.hasher.finalize();
        self.hasher.reset();
        digest.into()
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
    reader.merge_runs()?;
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

/// Adds up the hashes of messages.
#[derive(Default)]
struct MessageHasher {
    sum: u128,
    record: RecordHasher,
}

impl MessageHasher {
    fn compute_hash(&mut self, index: &Index, message: &Message) -> u128 {
        self.record
            .write_integer(index.get_order_key(message.message).0)
            .write_id(message.message)
            .write_integer(message.role as u8)
            .write_id(message.parent.unwrap_or(message.message))
            .write_bytes(&*message.author)
            .write_bytes(&message.text);
        let digest = self.record.finish();
        u128::from_le_bytes(std::array::from_fn(|index| digest[index]))
    }

    fn add_message(&mut self, index: &Index, message: &Message) {
        self.sum = self.sum.wrapping_add(self.compute_hash(index, message));
    }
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
        // The cache keeps merged files until they have snapshots, and a hash would add its own memory to
        // theirs. A full or read-only disk must not fail the query.
        if self.options.reads_snapshots {
            self.save_snapshots().ok();
        }
        let message_sum = self.compute_message_sum(version)?;
        Ok(self.hash_records(version, [0, message_sum])?.into())
    }

    /// As [`Self::compute_state_hash`], without the messages. It reads no transcript.
    pub fn compute_file_hash(&mut self, version: &[DeltaId]) -> Result<StateHash> {
        Ok(self.hash_records(version, [0])?[0])
    }

    /// Starts from the stored sum, if that is of a nearby version.
    fn compute_message_sum(&mut self, version: &[DeltaId]) -> Result<u128> {
        let (clock, interval) = (self.get_clock(version)?, self.options.snapshot_interval);
        let stored = self.read_cached(MESSAGE_SUM_NAME).and_then(|bytes| {
            let (version, sum): (Frontier, u128) = postcard::from_bytes(&bytes).ok()?;
            Some((self.get_clock(&version).ok()?, sum))
        });
        let [mut cost, update_cost] =
            [Clock::default(), stored.unwrap_or_default().0].map(|other| {
                let mut distance = 0;
                (self.index.graph).diff_clocks(other, clock, |_, from, to| {
                    distance += u64::from(from.abs_diff(to))
                });
                distance
            });
        let mut sum = None;
        if let Some((stored_clock, stored_sum)) = stored
            && update_cost <= cost / SUM_UPDATE_COST_FACTOR + MAX_QUICK_UPDATE_DELTA_COUNT
        {
            sum = self
                .compute_sum_difference([stored_clock, clock])?
                .map(|difference| stored_sum.wrapping_add(difference));
            cost = sum.map_or(cost, |_| update_cost);
        }
        let sum = sum.map_or_else(|| self.sum_message_hashes(clock), Ok)?;
        if cost >= interval.max(1) {
            let bytes =
                postcard::to_extend(&(version, sum), Vec::new()).expect("the sum is serializable");
            // A full or read-only disk must not fail the query.
            self.write_cached(MESSAGE_SUM_NAME, bytes).ok();
        }
        Ok(sum)
    }

    /// Returns the sum of the second of `clocks` minus that of the first. Returns `None` if a changed
    /// message is in a cycle of late parents, which also changes the others in it.
    fn compute_sum_difference(&mut self, clocks @ [from, to]: [Clock; 2]) -> Result<Option<u128>> {
        let mut ids = Vec::from_iter(self.index.list_transcript(to, from, None));
        ids.extend(self.index.list_transcript(from, to, None));
        self.sort_for_reading(&mut ids);
        let mut external_ids = Vec::new();
        for (&id, clock) in ids.iter().flat_map(|id| clocks.map(|clock| (id, clock))) {
            if self.index.graph.includes(clock, id) {
                let (message, external_id) = self.load_message(id, Some(clock))?;
                if message.parent.is_none()
                    && self.index.find_late_parent(id, Some(clock)).is_some()
                {
                    return Ok(None);
                }
                external_ids.extend(external_id);
            }
        }
        if !external_ids.is_empty() {
            self.update_external_ids()?;
        }
        // A message can hide the others with its external ID.
        for external_id in external_ids {
            ids.extend(self.list_external_messages(&external_id, None, None)?);
        }
        self.sort_for_reading(&mut ids);
        let mut hasher = MessageHasher::default();
        for clock in clocks {
            hasher.sum = hasher.sum.wrapping_neg();
            let included_ids = ids
                .iter()
                .copied()
                .filter(|&id| self.index.graph.includes(clock, id));
            for ids in Vec::from_iter(included_ids).chunks(BATCH_MESSAGE_COUNT) {
                for message in self.load_listed_messages(ids, clock)? {
                    hasher.add_message(&self.index, &message);
                }
            }
        }
        Ok(Some(hasher.sum))
    }

    /// Decodes each chunk once. Only the messages whose chunks are scattered, that have a late parent
    /// or that may be hidden are loaded again.
    fn sum_message_hashes(&mut self, clock: Clock) -> Result<u128> {
        let (mut hasher, mut scattered_ids, mut external_ids) =
            (MessageHasher::default(), Vec::new(), Vec::new());
        // Each actor's last message, and the end of the chunks that directly follow it.
        let mut open_messages = FxHashMap::<ActorId, (Message, u32)>::default();
        self.visit_message_runs(Some(clock), |index, run, sequences| {
            let RunHeader { id, cause, .. } = run.header;
            if let Operation::Message { role, external_id } = &run.header.operation {
                external_ids.extend(
                    external_id
                        .as_ref()
                        .map(|name| (xxh3_64(name.as_bytes()), id)),
                );
                if index.later_chunks.contains_key(&id) || index.parent_writes.contains_key(&id) {
                    return scattered_ids.push(id);
                }
                let (parent, author) = (
                    (cause != id).then(|| index.get_cause(cause)),
                    run.header.author.clone(),
                );
                let message = Message {
                    message: id,
                    role: *role,
                    text: String::new(),
                    parent,
                    author,
                    time: 0,
                };
                let delta_count = index
                    .list_message_ranges(id, Some(clock))
                    .map(|(_, count)| count)
                    .sum::<u32>();
                open_messages.insert(id.actor, (message, id.sequence + delta_count));
            }
            if let Entry::Occupied(mut entry) = open_messages.entry(id.actor) {
                let (message, end_sequence) = entry.get_mut();
                if sequences.len() == run.header.get_delta_count() as usize {
                    message.text.push_str(run.body.get_text());
                } else {
                    message
                        .text
                        .push_str(run.slice(sequences.clone()).body.get_text());
                }
                if sequences.end >= *end_sequence {
                    hasher.add_message(index, &entry.remove().0);
                }
            }
        })?;
        for id in scattered_ids {
            let (message, _) = self.load_message(id, Some(clock))?;
            hasher.add_message(&self.index, &message);
        }
        external_ids.sort_unstable_by_key(|entry| entry.0);
        let groups = external_ids.chunk_by(|left, right| left.0 == right.0);
        let shared_ids = Vec::from_iter(
            groups
                .filter(|group| group.len() > 1)
                .flatten()
                .map(|&(_, id)| id),
        );
        for ids in shared_ids.chunks(MAX_COMPARED_MESSAGE_COUNT) {
            let listed = self.load_listed_messages(ids, clock)?.into_iter();
            let listed_ids =
                rustc_hash::FxHashSet::from_iter(listed.map(|message| message.message));
            let mut repeated_ids =
                Vec::from_iter(ids.iter().copied().filter(|id| !listed_ids.contains(id)));
            self.index.sort_by_chunk(&mut repeated_ids, |&id| id);
            for id in repeated_ids {
                let (message, _) = self.load_message(id, Some(clock))?;
                hasher.sum = hasher
                    .sum
                    .wrapping_sub(hasher.compute_hash(&self.index, &message));
            }
        }
        Ok(hasher.sum)
    }

    /// Returns the hash of `version` for each of `message_sums`.
    fn hash_records<const N: usize>(
        &mut self,
        version: &[DeltaId],
        message_sums: [u128; N],
    ) -> Result<[StateHash; N]> {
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
        let files = self.map_text_files(states, clock, |reader| {
            Ok((
                hash_text_file(reader)?,
                reader.state.entry.path.clone(),
                reader.map_comment_anchors(|_| true)?,
            ))
        })?;
        let mut comments = Vec::new();
        for (digest, path, ranges) in files {
            hasher.write_integer(b'T').write_bytes(digest);
            for (comment, range) in ranges {
                comments.push((
                    self.index.get_order_key(comment.delta),
                    path.clone(),
                    range,
                    None,
                ));
            }
        }
        self.index.sort_by_chunk(&mut comments, |((_, id), ..)| *id);
        for ((_, id), _, _, content) in &mut comments {
            let run = self.loader.load_run(&self.index, *id, ChunkPart::Files)?;
            *content = Some([run.header.author, run.body.get_text().into()]);
        }
        comments.sort_unstable_by_key(|(key, ..)| *key);
        Ok(message_sums.map(|sum| {
            let mut hasher = hasher.clone();
            hasher.write_integer(b'M').write_bytes(sum.to_le_bytes());
            for ((_, id), path, range, content) in &comments {
                hasher
                    .write_integer(b'C')
                    .write_id(*id)
                    .write_bytes(&**path)
                    .write_integer(range.start)
                    .write_integer(range.end - range.start);
                for field in content.iter().flatten() {
                    hasher.write_bytes(&**field);
                }
            }
            StateHash(hasher.finish())
        }))
    }
}
