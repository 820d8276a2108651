//! Finds the causes of one file's splices.
//!
//! A run's spans are scattered over the file, and a lookup in the index misses the CPU cache several
//! times. A long read therefore first copies the file's records into a compact table.

use std::hint::select_unpredictable;
use std::ops::Range;

use cdg_graph::{ActorId, DeltaId};
use cdg_text::Span;
use rustc_hash::FxHashMap;

use crate::index::Index;
use crate::tree::FileState;

/// The table is built for a read of at least this many characters for each record of the file.
const MIN_CHARACTERS_PER_RECORD: usize = 16;
/// The index entries of fewer records stay in the CPU cache.
const MIN_RECORD_COUNT: usize = 4;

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
    /// The range of each actor in the other lists.
    actors: FxHashMap<ActorId, Range<u32>>,
    end_sequences: Vec<u32>,
    messages: Vec<DeltaId>,
}

impl<'a> CauseTable<'a> {
    /// Prepares for the spans of `character_count` characters of the file `state`.
    pub fn new(index: &'a Index, state: &FileState, character_count: usize) -> Self {
        let counts = MIN_RECORD_COUNT..=character_count / MIN_CHARACTERS_PER_RECORD;
        let file = index.files.find_record(state.entry.file);
        let runs = file
            .map(|file| &file.splice_runs)
            .filter(|runs| counts.contains(&runs.len()));
        let mut records =
            Vec::from_iter(runs.into_iter().flat_map(|runs| runs.iter()).map(|&run| {
                let record = &index.runs[run];
                (
                    record.get_id().advance_by(record.delta_count),
                    record.message,
                )
            }));
        records.sort_unstable_by_key(|&(end, _)| end);
        let mut actors = FxHashMap::default();
        for ((end, _), number) in records.iter().zip(0..) {
            actors.entry(end.actor).or_insert(number..0).end = number + 1;
        }
        let records = records.into_iter();
        let (end_sequences, messages) = records
            .map(|(end, message)| (end.sequence, message))
            .unzip();
        Self {
            index,
            import: state.import,
            actors,
            end_sequences,
            messages,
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
            let ends = &self.end_sequences[range.start as usize..range.end as usize];
            let index = ends.partition_point(|&end| end <= splice.sequence);
            if let Some(&end) = ends.get(index) {
                return (self.messages[range.start as usize + index], end);
            }
        }
        let record = self.index.runs.find_record(splice);
        record.map_or((splice, splice.sequence + 1), |record| {
            (record.message, record.get_end_sequence())
        })
    }
}
