//! Finds the causes of one file's splices.
//!
//! A run's spans are scattered over the file, and a lookup in the index misses the CPU cache several
//! times. A long read therefore first copies the file's records into a compact table.

use std::hint::select_unpredictable;
use std::ops::Range;

use cdg_graph::{ActorId, DeltaId, PagedVec};
use cdg_text::Span;
use rustc_hash::FxHashMap;

use crate::index::{Index, RunNumber};
use crate::tree::FileState;

/// The table is built for a read of at least this many characters for each record of the file.
const MIN_CHARACTERS_PER_RECORD: usize = 16;
/// The index entries of fewer records stay in the CPU cache.
const MIN_RECORD_COUNT: usize = 4;
/// A few actors that take turns have as many groups of records as many actors have.
const MAX_RESERVED_ACTOR_COUNT: usize = 4096;

/// Consecutive visible characters that one message caused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OriginSpan {
    pub length: u32,
    /// The delta that inserted the first character.
    pub delta: DeltaId,
    /// Whether character `k` is from `delta.advance_by(k)`. Otherwise all are from `delta`.
    pub is_typed: bool,
    pub message: DeltaId,
}

pub(crate) struct CauseTable<'a> {
    index: &'a Index,
    import: Option<DeltaId>,
    /// The range of each actor in `records`.
    actors: FxHashMap<ActorId, Range<u32>>,
    records: Vec<CauseRecord>,
}

/// It has 16 bytes, so that the few records of one actor share a cache line.
#[derive(Clone, Copy)]
struct CauseRecord {
    end_sequence: u32,
    message_sequence: u32,
    message_actor: ActorId,
}

/// Groups the records `runs` by actor, and returns the range of each. Those of one actor ascend already.
fn group_records(
    index: &Index,
    runs: &PagedVec<RunNumber>,
) -> (FxHashMap<ActorId, Range<u32>>, Vec<CauseRecord>) {
    let listed = Vec::from_iter(runs.iter().map(|&run| {
        let record = &index.runs[run];
        let cause = CauseRecord {
            end_sequence: record.get_end_sequence(),
            message_sequence: record.message.sequence,
            message_actor: record.message.actor,
        };
        (record.get_id().actor, cause)
    }));
    let groups = || listed.chunk_by(|left, right| left.0 == right.0);
    let mut actors = FxHashMap::<_, Range<u32>>::default();
    actors.reserve(groups().count().min(MAX_RESERVED_ACTOR_COUNT));
    for group in groups() {
        actors.entry(group[0].0).or_default().end += group.len() as u32;
    }
    let mut end = 0;
    for range in actors.values_mut() {
        let start = end;
        end += range.end;
        *range = start..start;
    }
    let mut records = vec![listed[0].1; listed.len()];
    for group in groups() {
        let end = &mut (actors.get_mut(&group[0].0))
            .expect("the actor was counted")
            .end;
        for &(_, record) in group {
            records[*end as usize] = record;
            *end += 1;
        }
    }
    (actors, records)
}

impl<'a> CauseTable<'a> {
    /// Prepares for the spans of `character_count` characters of the file `state`.
    pub fn new(index: &'a Index, state: &FileState, character_count: usize) -> Self {
        let counts = MIN_RECORD_COUNT..=character_count / MIN_CHARACTERS_PER_RECORD;
        let file = (!counts.is_empty()).then(|| index.files.find_record(state.entry.file));
        let runs = file
            .flatten()
            .map(|file| &file.splice_runs)
            .filter(|runs| counts.contains(&runs.len()));
        let (actors, records) =
            runs.map_or_else(Default::default, |runs| group_records(index, runs));
        Self {
            index,
            import: state.import,
            actors,
            records,
        }
    }

    /// Visits the parts of `span`. Typed characters can cross from one cause into the next.
    #[inline(always)]
    pub fn visit_origins(&self, span: Span, visit: &mut impl FnMut(OriginSpan)) {
        let mut delta = span
            .origin
            .or(self.import)
            .expect("only an imported file has base text");
        let (is_typed, mut remaining) = (span.is_typed && span.origin.is_some(), span.length);
        while remaining > 0 {
            let (message, end_sequence) = match span.origin {
                Some(_) => self.find_cause(delta),
                None => (self.index.get_cause(delta), u32::MAX),
            };
            let length = remaining.min(select_unpredictable(
                is_typed,
                end_sequence - delta.sequence,
                u32::MAX,
            ));
            visit(OriginSpan {
                length,
                delta,
                is_typed,
                message,
            });
            remaining -= length;
            delta.sequence = end_sequence;
        }
    }

    /// Returns the message that caused `splice`, and the end sequence number of its record.
    #[inline(always)]
    fn find_cause(&self, splice: DeltaId) -> (DeltaId, u32) {
        if let Some(range) = self.actors.get(&splice.actor) {
            let records = &self.records[range.start as usize..range.end as usize];
            let index = records.partition_point(|record| record.end_sequence <= splice.sequence);
            if let Some(record) = records.get(index) {
                let message = DeltaId::new(record.message_actor, record.message_sequence);
                return (message, record.end_sequence);
            }
        }
        let record = self.index.runs.find_record(splice);
        record.map_or((splice, splice.sequence + 1), |record| {
            (record.message, record.get_end_sequence())
        })
    }
}
