//! Encodes the unacknowledged deltas as the chunks of their upload, before there is a connection.
//!
//! The upload then sends stored bytes, and every replica downloads about 4% less. See
//! `journal/offline-backlogs.md`.

use std::ops::Range;
use std::sync::Arc;

use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_delta::{Chunk, DecodeError, Run};
use cdg_graph::ActorId;
use cdg_wire::slicing::{is_indivisible, partition_runs};

use super::Store;
use super::chunks::{ChunkEntry, report_corrupt_chunk};
use super::error::{Result, StoreError};
use super::joining::{create_entry, join_interleaved_runs};
use super::ranges::count_deltas;
use super::state::{Edit, State};
use super::sync_progress::PARTIAL_UPLOAD_FILE;

/// The store's acknowledged and unacknowledged delta counts at the last encoding, in 8 bytes each.
pub(super) const ENCODED_COUNTS_KEY: &str = "sync/encoded_backlog";
/// A backlog is encoded again when it has grown by this fraction, so the total work stays linear.
const GROWTH_DIVISOR: u64 = 4;
/// A larger backlog consists of full chunks, which its upload sends unchanged.
const MAX_WEIGHTED_BYTES: usize = 8 * TARGET_CHUNK_BYTES;

impl State {
    /// Returns the value of [`ENCODED_COUNTS_KEY`] for the present deltas.
    fn get_backlog_counts(&self) -> [u64; 2] {
        let unacknowledged_count = count_deltas(self.actors.list_unacknowledged());
        [
            self.actors.delta_count - unacknowledged_count,
            unacknowledged_count,
        ]
    }

    /// Returns the indexes of the last chunks that have unacknowledged deltas, if encoding them is due.
    fn find_due_backlog(&self, min_new_count: u64) -> Option<Range<usize>> {
        let [acknowledged_count, delta_count] = self.get_backlog_counts();
        let counts = self.metadata.get(ENCODED_COUNTS_KEY);
        let encoded_count = match counts.map(|bytes| bytes.as_chunks().0) {
            Some(&[first, second]) if u64::from_le_bytes(first) == acknowledged_count => {
                u64::from_le_bytes(second)
            }
            _ => 0,
        };
        // A store that has never synced may never upload.
        if acknowledged_count == 0
            || delta_count < encoded_count + min_new_count.max(encoded_count / GROWTH_DIVISOR)
        {
            return None;
        }
        let backlog = self.chunks.iter().rev().take_while(|entry| {
            !entry.is_pending()
                && entry.duplicate_ranges.is_empty()
                && !(entry.ranges.iter()).all(|range| self.actors.is_acknowledged(range))
        });
        let (chunk_count, byte_count) = backlog.fold((0, 0), |(count, bytes), entry| {
            (count + 1, bytes + entry.weighted_bytes as usize)
        });
        (chunk_count > 0 && byte_count <= MAX_WEIGHTED_BYTES)
            .then(|| self.chunks.len() - chunk_count..self.chunks.len())
    }
}

/// Returns chunks with the deltas of `chunks`, divided before the first unacknowledged one, or before its run
/// if that is indivisible.
fn encode_chunks(
    chunks: &[Chunk],
    get_acknowledged_length: impl Fn(ActorId) -> u32,
) -> Result<Vec<ChunkEntry>, DecodeError> {
    let mut runs = Vec::new();
    for chunk in chunks {
        runs.extend(chunk.decode_runs()?);
    }
    let is_acknowledged =
        |run: &&Run| run.header.get_end_sequence() <= get_acknowledged_length(run.header.id.actor);
    let count = runs.iter().take_while(is_acknowledged).count();
    let later_runs = runs.split_off(runs.len().min(count + 1));
    let boundary_run = runs.split_off(count);
    let (prefix, mut unacknowledged) = match boundary_run.iter().any(is_indivisible) {
        true => (Vec::new(), boundary_run),
        false => partition_runs(boundary_run, &get_acknowledged_length)?,
    };
    let acknowledged = [runs, prefix].concat();
    unacknowledged.extend(later_runs);
    let mut entries = Vec::new();
    for runs in Chunk::group_runs(&acknowledged) {
        entries.push(create_entry(&Chunk::encode_verified(runs)?, runs));
    }
    for runs in Chunk::group_runs(&join_interleaved_runs(unacknowledged)) {
        entries.push(create_entry(&Chunk::encode_smallest(runs)?, runs));
    }
    Ok(entries)
}

impl Store {
    /// Returns whether [`Self::encode_backlog`] has work.
    pub fn is_backlog_encoding_due(&self) -> Result<bool> {
        let min_new_count = self.shared.tuning.min_backlog_delta_count;
        Ok(self.lock_state()?.find_due_backlog(min_new_count).is_some()
            && !self.is_read_only()
            && !self.has_partial_upload())
    }

    /// The host keeps the pieces of an interrupted upload only for the same bytes.
    fn has_partial_upload(&self) -> bool {
        self.get_directory().join(PARTIAL_UPLOAD_FILE).exists()
    }

    /// Joins and compresses the unacknowledged deltas, if that is due. It takes seconds, and holds no lock
    /// meanwhile. [`crate::Maintenance`] calls it while the store is idle and disconnected.
    pub fn encode_backlog(&self) -> Result<()> {
        if self.is_backlog_encoding_due()?
            && self.shared.log.retry_read(|| self.replace_backlog())?
        {
            self.seal()?;
        }
        Ok(())
    }

    /// Returns false if another commit has changed the backlog first.
    pub(super) fn replace_backlog(&self) -> Result<bool> {
        let (files, log) = (&self.shared.files, &self.shared.log);
        let state = self.lock_state()?;
        let Some(indexes) = state.find_due_backlog(self.shared.tuning.min_backlog_delta_count)
        else {
            return Ok(false);
        };
        let (old_entries, counts) = (
            state.chunks[indexes.clone()].to_vec(),
            state.get_backlog_counts(),
        );
        let lengths = rustc_hash::FxHashMap::from_iter(
            (state.actors.list_unacknowledged()).map(|range| (range.actor, range.start)),
        );
        let redactions = state.redactions.clone();
        drop(state);

        let chunks =
            (old_entries.iter()).map(|entry| entry.read_redacted_chunk(files, &redactions, true));
        let get_length = |actor| lengths.get(&actor).copied().unwrap_or(u32::MAX);
        let mut entries = encode_chunks(&chunks.collect::<Result<Vec<_>>>()?, get_length)
            .map_err(|error| report_corrupt_chunk(&old_entries[0], error))?;
        let count_redactions = || Ok(log.lock_state()?.redactions.get_count());
        let mut writer = files.create_writer(redactions.get_count(), count_redactions);
        (entries.iter_mut().flat_map(ChunkEntry::list_payloads_mut))
            .try_for_each(|payload| writer.move_payload(payload))?;
        writer.sync()?;

        // A reader of the log indexes the chunks again only after an edit that changes their number.
        let mut entries = entries.into_iter().map(Arc::new);
        let first = (entries.next()).map(|entry| (indexes.clone(), entry));
        let others = entries.map(|entry| (indexes.start + 1..indexes.start + 1, entry));
        let counts = counts.map(u64::to_le_bytes).concat();
        let edits = vec![
            Edit::ReplaceChunks(Vec::from_iter(first)),
            Edit::ReplaceChunks(others.collect()),
            Edit::SetMetadata(ENCODED_COUNTS_KEY.into(), Some(counts.into())),
        ];
        let result = log.commit(|state, _| {
            let is_unchanged = state.redactions.get_count() == redactions.get_count()
                && !self.has_partial_upload()
                && state.chunks.get(indexes.clone()) == Some(&old_entries);
            Ok(is_unchanged.then(|| edits.clone()))
        });
        if (result.as_ref()).map_or_else(StoreError::may_follow_commit, Option::is_some) {
            writer.mark_referenced();
        }
        Ok(result?.is_some())
    }
}
