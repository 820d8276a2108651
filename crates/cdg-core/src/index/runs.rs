//! The table of all runs: 40 bytes each. Parents, author and time stay in the stored chunk.

use std::ops::{Index, IndexMut, Range};

use cdg_delta::RunHeader;
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use super::{FileNumber, MessageNumber};

/// The replica-local number of a run. Ancestors have lower numbers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RunNumber(u32);

#[derive(Clone, Copy)]
pub(crate) struct RunRecord {
    actor: ActorId,
    sequence: u32,
    pub delta_count: u32,
    pub position: u64,
    /// The cause, or the run itself if it is a message.
    pub message: MessageNumber,
    /// The file that the run changes.
    pub file: Option<FileNumber>,
}

impl RunRecord {
    pub fn get_id(&self) -> DeltaId {
        DeltaId::new(self.actor, self.sequence)
    }

    /// Returns the run's last delta among the first `included_count` deltas of its actor.
    pub fn get_last_included_id(&self, included_count: u32) -> Option<DeltaId> {
        let count = included_count
            .saturating_sub(self.sequence)
            .min(self.delta_count);
        Some(self.get_id().advance_by(count.checked_sub(1)?))
    }
}

#[derive(Default)]
pub(crate) struct RunTable {
    records: Vec<RunRecord>,
    /// For each actor, the first sequence number of each run.
    actors: FxHashMap<ActorId, Vec<(u32, RunNumber)>>,
}

impl RunTable {
    pub fn get_next_number(&self) -> RunNumber {
        RunNumber(u32::try_from(self.records.len()).expect("run count fits in 32 bits"))
    }

    pub fn add_run(
        &mut self,
        header: &RunHeader,
        position: u64,
        message: MessageNumber,
        file: Option<FileNumber>,
    ) {
        let DeltaId { actor, sequence } = header.id;
        let number = self.get_next_number();
        self.actors
            .entry(actor)
            .or_default()
            .push((sequence, number));
        let delta_count = header.get_delta_count();
        self.records.push(RunRecord {
            actor,
            sequence,
            delta_count,
            position,
            message,
            file,
        });
    }

    /// Returns the run that holds the delta `id`.
    pub fn find_run(&self, id: DeltaId) -> Option<RunNumber> {
        let runs = self.actors.get(&id.actor)?;
        let (start, number) = runs[runs.partition_point(|(start, _)| *start <= id.sequence) - 1];
        (id.sequence - start < self[number].delta_count).then_some(number)
    }

    pub fn list_records(&self) -> &[RunRecord] {
        &self.records
    }

    /// Lists the runs of a known `actor` that overlap the non-empty range `sequences`.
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

impl IndexMut<RunNumber> for RunTable {
    fn index_mut(&mut self, number: RunNumber) -> &mut RunRecord {
        &mut self.records[number.0 as usize]
    }
}

impl Index<DeltaId> for RunTable {
    type Output = RunRecord;

    fn index(&self, id: DeltaId) -> &RunRecord {
        &self[self.find_run(id).expect("the delta was ingested")]
    }
}
