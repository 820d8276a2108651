//! Selects ranges of deltas from runs, however those were joined, and compares them.

use cdg_delta::limits::MAX_JOINED_RUN_BYTES;
use cdg_delta::{Chunk, DecodeError, Operation, Run};
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use crate::{DeltaRange, RunDigest};

/// Decodes complete runs, or runs without times and message text if `chunk` lacks its transcript.
pub fn decode_available_runs(chunk: &Chunk) -> Result<Vec<Run>, DecodeError> {
    if chunk.has_transcript() {
        chunk.decode_runs()
    } else {
        chunk.decode_file_runs()
    }
}

/// Returns the approximate memory of a decoded run, or the cost of hashing it.
pub fn get_decoded_bytes(run: &Run) -> usize {
    size_of::<Run>() + run.body.get_byte_count() + run.header.get_delta_count() as usize
}

/// Returns whether `run` is too long to have been joined, so that no replica divides it.
pub fn is_indivisible(run: &Run) -> bool {
    run.header.get_delta_count() as usize > MAX_JOINED_RUN_BYTES
}

/// Returns the deltas of `run` with sequence numbers in `start..end`, if it has any.
///
/// A few bytes can encode billions of deltas, and slicing takes memory for each. So a run that is
/// too long to have been joined, and that no correct replica divides, is an error.
pub fn slice_run(run: &Run, start: u32, end: u32) -> Result<Option<Run>, DecodeError> {
    let whole = DeltaRange::from(&run.header);
    let Some(part) = whole.intersect(&DeltaRange {
        start,
        end,
        ..whole
    }) else {
        return Ok(None);
    };
    let sequences = part.start..part.end;
    Ok(Some(if part == whole {
        run.clone()
    } else if is_indivisible(run) {
        return Err(DecodeError::Invalid("a range divides a single save"));
    } else if run.body.get_byte_count() == 0 {
        // Message text from a chunk without its transcript.
        run.header.slice(sequences).into()
    } else {
        run.slice(sequences)
    }))
}

/// Divides `runs` into the deltas below `get_length` of their actor, and the others.
pub fn partition_runs(
    runs: Vec<Run>,
    get_length: impl Fn(ActorId) -> u32,
) -> Result<(Vec<Run>, Vec<Run>), DecodeError> {
    let (mut earlier_runs, mut later_runs) = (Vec::new(), Vec::new());
    if (runs.iter()).all(|run| get_length(run.header.id.actor) <= run.header.id.sequence) {
        return Ok((earlier_runs, runs));
    }
    for run in &runs {
        let length = get_length(run.header.id.actor);
        earlier_runs.extend(slice_run(run, 0, length)?);
        later_runs.extend(slice_run(run, length, u32::MAX)?);
    }
    Ok((earlier_runs, later_runs))
}

/// Collects each delta of some ranges once, from runs that arrive in each actor's order.
pub struct RunCollector {
    remaining: FxHashMap<ActorId, DeltaRange>,
    pub runs: Vec<Run>,
    pub decoded_bytes: usize,
}

impl RunCollector {
    pub fn new(ranges: &[DeltaRange]) -> Self {
        Self {
            remaining: ranges.iter().map(|range| (range.actor, *range)).collect(),
            runs: Vec::new(),
            decoded_bytes: 0,
        }
    }

    /// Returns the next delta of some range that is not complete.
    pub fn get_missing_id(&self) -> Option<DeltaId> {
        self.remaining.values().next().map(DeltaRange::get_first_id)
    }

    /// Leaves out the deltas of `actor` before the sequence number `end`.
    pub fn skip_deltas(&mut self, actor: ActorId, end: u32) {
        match self.remaining.get_mut(&actor) {
            Some(range) if end < range.end => range.start = range.start.max(end),
            _ => drop(self.remaining.remove(&actor)),
        }
    }

    pub fn add_runs(&mut self, runs: &[Run]) -> Result<(), DecodeError> {
        for run in runs {
            if let Some(range) = self.remaining.get_mut(&run.header.id.actor)
                && run.header.contains(range.get_first_id())
                && let Some(mut part) = slice_run(run, range.start, range.end)?
            {
                range.start = part.header.get_end_sequence();
                if range.start == range.end {
                    self.remaining.remove(&run.header.id.actor);
                }
                part.body.detach();
                self.decoded_bytes += get_decoded_bytes(&part);
                self.runs.push(part);
            }
        }
        Ok(())
    }
}

/// Returns the deltas of `chunk`, taken from the disjoint `runs`, with the chunk's order and run
/// boundaries.
pub fn align_runs(chunk: &Chunk, mut runs: Vec<Run>) -> Result<Vec<Run>, DecodeError> {
    runs.sort_by_key(|run| run.header.id);
    let align_run = |range: DeltaRange| {
        let index = runs.partition_point(|run| run.header.get_last_id() < range.get_first_id());
        let parts: Vec<_> = runs[index..]
            .iter()
            .take_while(|run| run.header.id.actor == range.actor)
            .map_while(|run| slice_run(run, range.start, range.end).transpose())
            .collect::<Result<_, _>>()?;
        let is_joinable =
            parts.len() == 1 || range.get_delta_count() <= MAX_JOINED_RUN_BYTES as u64;
        is_joinable
            .then(|| Run::concatenate(&parts))
            .flatten()
            .filter(|run| DeltaRange::from(&run.header) == range)
            .ok_or(DecodeError::Invalid(
                "the deltas do not match the chunk's runs",
            ))
    };
    let headers = chunk.decode_structure()?;
    headers
        .iter()
        .map(DeltaRange::from)
        .map(align_run)
        .collect()
}

/// Divides the deltas of `files`, in order, into chunks that have their text from `offered` and chunks
/// that lack it. Fails if `offered` contradicts `files`.
pub fn divide_chunk(files: &Chunk, mut offered: Vec<Run>) -> Result<Vec<Chunk>, DecodeError> {
    offered.sort_by_key(|run| run.header.id);
    // Each part of a run of `files`, with the same deltas from `offered`.
    let mut pairs: Vec<(Run, Option<Run>)> = Vec::new();
    for file_run in files.decode_file_runs()? {
        let mut remaining = DeltaRange::from(&file_run.header);
        let index = offered.partition_point(|run| run.header.get_last_id() < file_run.header.id);
        for run in &offered[index..] {
            let Some(DeltaRange { start, end, .. }) = remaining.intersect(&(&run.header).into())
            else {
                break;
            };
            let complete = slice_run(run, start, end)?;
            pairs.extend(slice_run(&file_run, remaining.start, start)?.map(|part| (part, None)));
            pairs.extend(slice_run(&file_run, start, end)?.map(|part| (part, complete)));
            remaining.start = end;
        }
        pairs.extend(slice_run(&file_run, remaining.start, u32::MAX)?.map(|part| (part, None)));
    }
    let encode_group = |group: &[(Run, Option<Run>)]| {
        let (file_runs, runs): (Vec<_>, Vec<_>) = group.iter().cloned().unzip();
        let part = files.replace_file_runs(&file_runs, false);
        let Some(runs) = runs.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(part);
        };
        let filled = Chunk::encode(&runs);
        let is_equal = filled.decode_structure()? == part.decode_structure()?
            && are_file_deltas_equal(&runs, &file_runs)?;
        (is_equal.then_some(filled))
            .ok_or(DecodeError::Invalid("a backfill differs from its entry"))
    };
    let groups = pairs.chunk_by(|left, right| left.1.is_some() == right.1.is_some());
    groups.map(encode_group).collect()
}

pub fn are_deltas_equal(left: Vec<Run>, right: Vec<Run>) -> bool {
    left == right || RunDigest::compute(left) == RunDigest::compute(right)
}

/// Compares only what the files part of a chunk holds, apart from the extensions of messages.
pub fn are_file_deltas_equal(left: &[Run], right: &[Run]) -> Result<bool, DecodeError> {
    let [left, right] = [left, right].map(|runs| {
        let mut runs = runs.to_vec();
        runs.retain(|run| !matches!(run.header.operation, Operation::ExtendMessage { .. }));
        let chunks = Chunk::encode_all(&runs);
        chunks
            .iter()
            .map(Chunk::decode_file_runs)
            .collect::<Result<Vec<_>, _>>()
    });
    Ok(are_deltas_equal(left?.concat(), right?.concat()))
}
