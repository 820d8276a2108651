//! The table of all runs. Parents, author and time stay in the stored chunk.
//!
//! One record of 40 bytes covers a whole series of runs, such as the keystrokes of one burst of
//! typing. For ancestry, causes and conflicts a series behaves as one long run. Only reading stored
//! headers and bodies needs the single runs, which [`RunRecord::list_runs`] gives.

use std::ops::{Index, Range};

use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::paged_vec::PagedVec;
use super::{FileNumber, MessageNumber};

/// The replica-local number of a series of runs. Ancestors have lower numbers.
#[derive(Clone, Copy, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct RunNumber(u32);

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct RunRecord {
    actor: ActorId,
    sequence: u32,
    /// The deltas of all the runs, which have equal lengths.
    pub delta_count: u32,
    run_count: u32,
    /// The position of the first run.
    pub position: u64,
    /// The cause, or the run itself if it is a message.
    pub message: MessageNumber,
    /// The file that the runs change.
    pub file: Option<FileNumber>,
}

impl RunRecord {
    pub fn get_id(&self) -> DeltaId {
        DeltaId::new(self.actor, self.sequence)
    }

    pub fn get_last_id(&self) -> DeltaId {
        self.get_id().advance_by(self.delta_count - 1)
    }

    pub fn get_end_position(&self) -> u64 {
        self.position + u64::from(self.run_count)
    }

    /// Returns the record's last delta among the first `included_count` deltas of its actor.
    pub fn get_last_included_id(&self, included_count: u32) -> Option<DeltaId> {
        let count = included_count
            .saturating_sub(self.sequence)
            .min(self.delta_count);
        Some(self.get_id().advance_by(count.checked_sub(1)?))
    }

    /// Splits the series into records of one run each.
    pub fn list_runs(self) -> impl DoubleEndedIterator<Item = Self> {
        (0..self.run_count).map(move |run_index| self.get_run(run_index))
    }

    /// Returns the runs whose IDs satisfy `is_selected`, which are a suffix, unless there are none.
    #[inline]
    pub fn get_suffix(self, is_selected: impl Fn(DeltaId) -> bool) -> Option<Self> {
        if is_selected(self.get_id()) {
            return Some(self);
        }
        let first = self
            .list_runs()
            .rev()
            .take_while(|run| is_selected(run.get_id()))
            .last()?;
        let run_count = (self.get_end_position() - first.position) as u32;
        Some(Self {
            run_count,
            delta_count: run_count * first.delta_count,
            ..first
        })
    }

    pub fn get_run_length(&self) -> u32 {
        if self.run_count == 1 {
            self.delta_count
        } else {
            self.delta_count / self.run_count
        }
    }

    fn get_run(&self, run_index: u32) -> Self {
        Self {
            sequence: self.sequence + run_index * self.get_run_length(),
            delta_count: self.get_run_length(),
            run_count: 1,
            position: self.position + u64::from(run_index),
            ..*self
        }
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct RunTable {
    records: PagedVec<RunRecord>,
    /// For each actor, the first sequence number of each series.
    actors: FxHashMap<ActorId, SmallVec<[(u32, RunNumber); 6]>>,
}

impl RunTable {
    pub fn get_next_number(&self) -> RunNumber {
        RunNumber(u32::try_from(self.records.len()).expect("run count fits in 32 bits"))
    }

    pub fn get_last_number(&self) -> Option<RunNumber> {
        self.get_next_number().0.checked_sub(1).map(RunNumber)
    }

    /// Starts a series of `run_count` runs with `delta_count` deltas in all.
    #[inline]
    pub fn add_series(
        &mut self,
        (DeltaId { actor, sequence }, delta_count): (DeltaId, u32),
        run_count: u32,
        position: u64,
        message: MessageNumber,
        file: Option<FileNumber>,
    ) -> RunNumber {
        let number = self.get_next_number();
        self.actors
            .entry(actor)
            .or_default()
            .push((sequence, number));

        self.records.push(RunRecord {
            actor,
            sequence,
            delta_count,
            run_count,
            position,
            message,
            file,
        });
        number
    }

    /// Appends `run_count` runs of its `run_length` to the last series, and returns it.
    pub fn extend_last_series(&mut self, run_count: u32, run_length: u32) -> RunRecord {
        let record = self.records.last_mut().expect("a series was started");
        record.delta_count += run_count * run_length;
        record.run_count += run_count;
        *record
    }

    /// Returns the series that holds the delta `id`.
    pub fn find_series(&self, id: DeltaId) -> Option<RunNumber> {
        let runs = self.actors.get(&id.actor)?;
        let (start, number) = runs[runs.partition_point(|(start, _)| *start <= id.sequence) - 1];
        (id.sequence - start < self[number].delta_count).then_some(number)
    }

    /// Returns the single run that holds the delta `id`.
    pub fn find_run(&self, id: DeltaId) -> Option<RunRecord> {
        let series = &self[self.find_series(id)?];
        Some(series.get_run((id.sequence - series.sequence) / series.get_run_length()))
    }

    /// Lists the series that start at or after `position`.
    pub fn list_records(&self, position: u64) -> impl Iterator<Item = &RunRecord> {
        self.records.iter_from(
            self.records
                .partition_point(|record| record.position < position),
        )
    }

    /// Lists the single runs of each of `series`.
    pub fn list_runs(&self, series: &[RunNumber]) -> impl Iterator<Item = RunRecord> {
        series.iter().flat_map(|&series| self[series].list_runs())
    }

    /// Lists the series of a known `actor` that overlap the non-empty range `sequences`.
    pub fn list_actor_runs(
        &self,
        actor: ActorId,
        sequences: Range<u32>,
    ) -> impl Iterator<Item = &RunRecord> {
        let runs = &self.actors[&actor];
        runs[runs.partition_point(|(start, _)| *start <= sequences.start) - 1..]
            .iter()
            .take_while(move |(start, _)| *start < sequences.end)
            .map(|&(_, number)| &self[number])
    }
}

impl Index<RunNumber> for RunTable {
    type Output = RunRecord;

    fn index(&self, number: RunNumber) -> &RunRecord {
        &self.records[number.0 as usize]
    }
}

impl Index<DeltaId> for RunTable {
    type Output = RunRecord;

    fn index(&self, id: DeltaId) -> &RunRecord {
        &self[self.find_series(id).expect("the delta was ingested")]
    }
}
