//! The kind and the cause of every delta. Parents, names, roles and times stay in the stored chunk.
//!
//! Each actor's deltas are tiled by messages and by [`RunRecord`]s. Most deltas of an agent are a
//! message or the chunks that directly follow it, and those take 4 bytes for each message. A record
//! covers any other run, or several adjacent ones that differ only in their time.

use std::ops::{Index, Range};

use cdg_delta::Certainty;
use cdg_graph::{ActorId, DeltaId, PagedList, PagedVec};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::FileNumber;
use super::sequence_list::SequenceList;

/// A new dependent of an actor is compared with this many of its latest ones.
const COMPARED_DEPENDENT_COUNT: usize = 16;

/// The replica-local number of a [`RunRecord`]. Ancestors have lower numbers.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub(crate) struct RunNumber(u32);

impl RunNumber {
    pub fn get_distance(self, other: Self) -> u32 {
        self.0.abs_diff(other.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum RunKind {
    Splices,
    /// Chunks of the run's cause.
    MessageChunks,
    Other,
}

/// Consecutive deltas of one actor, of which only the first has parents by other actors.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct RunRecord {
    pub(super) actor: ActorId,
    pub(super) sequence: u32,
    pub delta_count: u32,
    /// The cause. A redaction or a git record may be its own.
    pub message: DeltaId,
    /// The file that the deltas change.
    pub file: Option<FileNumber>,
    pub kind: RunKind,
    pub certainty: Certainty,
}

impl RunRecord {
    pub fn get_id(&self) -> DeltaId {
        DeltaId::new(self.actor, self.sequence)
    }

    pub fn get_end_sequence(&self) -> u32 {
        self.sequence + self.delta_count
    }

    /// Returns the record's last delta among the first `included_count` deltas of its actor.
    pub fn get_last_included_id(&self, included_count: u32) -> Option<DeltaId> {
        let end = included_count.min(self.get_end_sequence());
        (self.sequence < end).then(|| DeltaId::new(self.actor, end - 1))
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct ActorRuns {
    /// The sequence number of each message.
    messages: SequenceList,
    /// The first sequence number of each record.
    records: PagedVec<(u32, RunNumber)>,
    /// The other actors with a delta whose cause or parent is of this actor. They may repeat.
    dependents: SmallVec<[ActorId; 2]>,
}

impl ActorRuns {
    /// Returns the number of messages and of records that start at or before `sequence`.
    fn count_started(&self, sequence: u32) -> (usize, usize) {
        (
            self.messages
                .as_slice()
                .partition_point(|&start| start <= sequence),
            self.records
                .partition_point(|&(start, _)| start <= sequence),
        )
    }
}

/// What a delta is part of.
#[derive(Clone, Copy)]
pub(crate) enum RunEntry<'a> {
    /// This message, or the chunks that directly follow it.
    Message(DeltaId),
    Record(&'a RunRecord),
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct RunTable {
    records: PagedVec<RunRecord>,
    actors: FxHashMap<ActorId, ActorRuns>,
}

impl RunTable {
    pub(super) fn visit_paged_lists(&mut self, visit: &mut impl FnMut(&mut dyn PagedList)) {
        visit(&mut self.records);
        self.actors
            .values_mut()
            .for_each(|runs| visit(&mut runs.records));
    }

    pub fn get_next_number(&self) -> RunNumber {
        RunNumber(u32::try_from(self.records.len()).expect("run count fits in 32 bits"))
    }

    #[inline]
    pub(super) fn add_record(&mut self, record: RunRecord) -> RunNumber {
        let number = self.get_next_number();
        let actor = self.actors.entry(record.actor).or_default();
        actor.records.push((record.sequence, number));
        self.records.push(record);
        number
    }

    pub(super) fn extend_record(&mut self, number: RunNumber, delta_count: u32) {
        self.records[number.0 as usize].delta_count += delta_count;
    }

    pub(super) fn add_messages(&mut self, actor: ActorId, sequences: &[u32]) {
        let actor = self.actors.entry(actor).or_default();
        actor.messages.extend_from_slice(sequences);
    }

    /// Notes that `cause` is the cause or the parent of a delta of `actor`.
    #[inline]
    pub(super) fn add_cause(&mut self, cause: DeltaId, actor: ActorId) {
        if cause.actor != actor {
            let dependents = &mut self.actors.entry(cause.actor).or_default().dependents;
            if !dependents[dependents.len().saturating_sub(COMPARED_DEPENDENT_COUNT)..]
                .contains(&actor)
            {
                dependents.push(actor);
            }
        }
    }

    /// Lists records that include all those that `messages` caused, and with `has_descendants` also
    /// those of the messages that they led to.
    pub fn list_dependent_records(
        &self,
        messages: &[DeltaId],
        has_descendants: bool,
    ) -> impl Iterator<Item = &RunRecord> + use<'_> {
        let mut actors = FxHashSet::from_iter(messages.iter().map(|message| message.actor));
        let mut pending = Vec::from_iter(actors.iter().copied());
        while let Some(actor) = pending.pop() {
            for &dependent in self
                .actors
                .get(&actor)
                .iter()
                .flat_map(|runs| &runs.dependents)
            {
                pending.extend((actors.insert(dependent) && has_descendants).then_some(dependent));
            }
        }
        (actors.into_iter()).flat_map(|actor| self.list_actor_runs(actor, 0..u32::MAX))
    }

    pub(super) fn find_last_record(&self, actor: ActorId) -> Option<RunNumber> {
        Some(self.actors.get(&actor)?.records.last()?.1)
    }

    /// Returns whether `id` is its actor's latest message, as the cause of most new runs is.
    #[inline]
    pub(super) fn is_last_message(&self, id: DeltaId) -> bool {
        (self.actors.get(&id.actor)).is_some_and(|runs| runs.messages.ends_with(id.sequence))
    }

    /// Returns the entry of the ingested delta `id`.
    #[inline]
    pub fn get_entry(&self, id: DeltaId) -> RunEntry<'_> {
        match self.find_record(id) {
            Some(record) => RunEntry::Record(record),
            None => {
                let start = self.list_messages(id.actor, 0..id.sequence + 1).last();
                RunEntry::Message(start.map_or(id, |&start| DeltaId::new(id.actor, start)))
            }
        }
    }

    /// Returns the record that holds `id`. Messages and the chunks directly after them have none.
    #[inline]
    pub fn find_record(&self, id: DeltaId) -> Option<&RunRecord> {
        let records = &self.actors.get(&id.actor)?.records;
        let count = records.partition_point(|&(start, _)| start <= id.sequence);
        Some(&self[records[count.checked_sub(1)?].1])
            .filter(|run| id.sequence < run.get_end_sequence())
    }

    /// Returns the sequence number of the first message or record of `id.actor` after `id`.
    pub fn find_next_start(&self, id: DeltaId) -> Option<u32> {
        let actor = self.actors.get(&id.actor)?;
        let (message_count, record_count) = actor.count_started(id.sequence);
        let record_start = actor.records.get(record_count).map(|(start, _)| start);
        let starts = actor.messages.as_slice().get(message_count).into_iter();
        starts.chain(record_start).min().copied()
    }

    /// Lists the sequence numbers of the messages of `actor` in `sequences`.
    pub fn list_messages(&self, actor: ActorId, sequences: Range<u32>) -> &[u32] {
        let messages = self
            .actors
            .get(&actor)
            .map_or(&[][..], |runs| runs.messages.as_slice());
        let messages = &messages[..messages.partition_point(|&start| start < sequences.end)];
        &messages[messages.partition_point(|&start| start < sequences.start)..]
    }

    /// Lists the records from `start` on.
    pub fn list_records(&self, start: RunNumber) -> impl Iterator<Item = (RunNumber, &RunRecord)> {
        let records = self.records.iter_from(start.0 as usize);
        (start.0..).map(RunNumber).zip(records)
    }

    /// Lists the records of `actor` that overlap `sequences`.
    pub fn list_actor_runs(
        &self,
        actor: ActorId,
        sequences: Range<u32>,
    ) -> impl Iterator<Item = &RunRecord> {
        let records = self.actors.get(&actor).map(|runs| {
            let count = runs
                .records
                .partition_point(|&(start, _)| start <= sequences.start);
            runs.records.iter_from(count.saturating_sub(1))
        });
        records
            .into_iter()
            .flatten()
            .take_while(move |&&(start, _)| start < sequences.end)
            .map(|&(_, number)| &self[number])
            .filter(move |record| sequences.start < record.get_end_sequence())
    }
}

impl Index<RunNumber> for RunTable {
    type Output = RunRecord;

    #[inline]
    fn index(&self, number: RunNumber) -> &RunRecord {
        &self.records[number.0 as usize]
    }
}
