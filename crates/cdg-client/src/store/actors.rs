//! What the store knows about each actor: its stored prefix, its acknowledged prefix and its chunks.

use std::collections::BTreeSet;

use cdg_graph::ActorId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Store;
use super::error::{Result, StoreError};
use super::ranges::{SequenceRange, count_deltas};

/// The number of an actor's deltas that are stored, and how many of those are acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ActorState {
    pub length: u32,
    pub acknowledged_length: u32,
}

/// Totals over all branches of the thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub delta_count: u64,
    pub unacknowledged_count: u64,
    /// The decompressed size of the transcripts that the store lacks.
    pub pending_transcript_bytes: u64,
}

impl Store {
    /// Returns zero lengths for an unknown actor.
    pub fn get_actor(&self, actor: ActorId) -> Result<ActorState> {
        Ok(self.lock_state()?.actors.get_state(actor))
    }

    /// Lists the actors that have unacknowledged deltas, oldest first.
    pub fn list_unacknowledged_actors(&self) -> Result<Vec<(ActorId, ActorState)>> {
        let state = self.lock_state()?;
        let actors = state.actors.list_unacknowledged().map(|range| range.actor);
        Ok(Vec::from_iter(
            actors.map(|actor| (actor, state.actors.get_state(actor))),
        ))
    }

    pub fn get_delta_count(&self) -> Result<u64> {
        Ok(self.lock_state()?.actors.delta_count)
    }

    pub fn get_counts(&self) -> Result<Counts> {
        let state = self.lock_state()?;
        Ok(Counts {
            delta_count: state.actors.delta_count,
            unacknowledged_count: count_deltas(state.actors.list_unacknowledged()),
            pending_transcript_bytes: state.pending_transcript_bytes,
        })
    }
}

struct ActorRow {
    actor: ActorId,
    state: ActorState,
    /// The first sequence number in each of the actor's chunks, and the chunk's index.
    chunks: SmallVec<[(u32, u32); 2]>,
}

#[derive(Default)]
pub(super) struct ActorTable {
    pub delta_count: u64,
    /// In the order in which the actors were first stored.
    rows: Vec<ActorRow>,
    row_indexes: FxHashMap<ActorId, usize>,
    unacknowledged_rows: BTreeSet<usize>,
}

impl ActorTable {
    fn find_row(&self, actor: ActorId) -> Option<&ActorRow> {
        Some(&self.rows[*self.row_indexes.get(&actor)?])
    }

    pub fn get_state(&self, actor: ActorId) -> ActorState {
        (self.find_row(actor)).map_or_else(ActorState::default, |row| row.state)
    }

    /// Lists the indexes of the chunks that hold a delta of `range`.
    pub fn list_chunk_indexes(&self, range: SequenceRange) -> impl Iterator<Item = usize> {
        let row = (self.find_row(range.actor)).filter(|row| range.start < row.state.length);
        let chunks = row.map_or(&[][..], |row| &row.chunks);
        let first_index = chunks.partition_point(|&(start, _)| start <= range.start);
        (chunks[first_index.saturating_sub(1)..].iter())
            .take_while(move |&&(start, _)| start < range.end)
            .map(|&(_, index)| index as usize)
    }

    pub fn list_unacknowledged(&self) -> impl Iterator<Item = SequenceRange> {
        self.unacknowledged_rows.iter().map(|&index| {
            let ActorRow { actor, state, .. } = self.rows[index];
            SequenceRange {
                actor,
                start: state.acknowledged_length,
                end: state.length,
            }
        })
    }

    pub fn is_acknowledged(&self, range: &SequenceRange) -> bool {
        range.end <= self.get_state(range.actor).acknowledged_length
    }

    pub fn list_acknowledged_lengths(&self) -> Vec<(ActorId, u32)> {
        let lengths = (self.rows.iter()).map(|row| (row.actor, row.state.acknowledged_length));
        lengths.filter(|&(_, length)| length > 0).collect()
    }

    pub fn add_chunk(&mut self, chunk_index: usize, ranges: &[SequenceRange]) -> Result<()> {
        for range in ranges {
            let index = *self.row_indexes.entry(range.actor).or_insert_with(|| {
                self.rows.push(ActorRow {
                    actor: range.actor,
                    state: ActorState::default(),
                    chunks: SmallVec::new(),
                });
                self.rows.len() - 1
            });
            let row = &mut self.rows[index];
            if range.start != row.state.length || range.end <= range.start {
                let reason = format!("delta {} is out of order", range.get_first_id());
                return Err(StoreError::new_corrupt("log record", reason));
            }
            if row.state.acknowledged_length == row.state.length {
                self.unacknowledged_rows.insert(index);
            }
            row.state.length = range.end;
            row.chunks.push((range.start, chunk_index as u32));
            self.delta_count += range.get_delta_count();
        }
        Ok(())
    }

    /// Rebuilds the chunk indexes from the ranges of every chunk, after chunks were joined.
    pub fn reindex_chunks<'a>(&mut self, chunks: impl Iterator<Item = &'a [SequenceRange]>) {
        self.rows.iter_mut().for_each(|row| row.chunks.clear());
        for (ranges, chunk_index) in chunks.zip(0..) {
            for range in ranges {
                if let Some(&index) = self.row_indexes.get(&range.actor) {
                    self.rows[index].chunks.push((range.start, chunk_index));
                }
            }
        }
    }

    /// Acknowledges the first `length` deltas of `actor`, as far as they are stored.
    pub fn acknowledge(&mut self, actor: ActorId, length: u32) {
        if let Some(index) = self.row_indexes.get(&actor) {
            let state = &mut self.rows[*index].state;
            state.acknowledged_length = length.clamp(state.acknowledged_length, state.length);
            if state.acknowledged_length == state.length {
                self.unacknowledged_rows.remove(index);
            }
        }
    }

    pub fn reset_acknowledgements(&mut self) {
        (self.rows.iter_mut()).for_each(|row| row.state.acknowledged_length = 0);
        self.unacknowledged_rows = (0..self.rows.len()).collect();
    }
}
