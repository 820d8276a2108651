//! Decides what the chunks and transcripts of a batch add to the store. It holds no lock while it
//! decodes, so the commit checks that the plan still fits the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{Chunk, DecodeError, Run};
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::slicing::divide_chunk;
use rustc_hash::FxHashMap;

use super::Store;
use super::actors::ActorState;
use super::chunks::{ChunkEntry, ChunkRanges, Transcript};
use super::data_files::Payload;
use super::duplicates::DuplicateChecker;
use super::error::{Result, StoreError};
use super::joining::{group_chunks, join_chunks};
use super::outline::ChunkOutline;
use super::ranges::{SequenceRange, count_deltas, select_runs};
use super::redactions::{Redactions, redact_chunk};
use super::state::{Edit, State};

/// Adjacent chunks of a batch that are smaller than this when decoded are stored as one.
const MAX_FRAGMENT_BYTES: u32 = 4 << 10;

#[derive(Default)]
pub(super) struct ChunkPlan {
    pub new_entries: Vec<ChunkEntry>,
    /// Stored chunks that lack their transcripts, and the chunks that replace them.
    pub replacements: BTreeMap<DeltaId, (Arc<ChunkEntry>, Vec<ChunkEntry>)>,
    redaction_edits: Vec<Edit>,
    /// For each actor, the first unacknowledged delta that the batch may have with other content.
    pub first_differences: FxHashMap<ActorId, u32>,
    /// The redactions that the entries reflect.
    pub redactions: Arc<Redactions>,
    /// The stored state of each actor that has deltas in the batch.
    stored_actors: FxHashMap<ActorId, ActorState>,
}

/// The runs that a batch has so far of a stored chunk that lacks its transcript.
struct PartialChunk {
    runs: Vec<Run>,
    missing_ranges: ChunkRanges,
}

impl ChunkPlan {
    pub fn new(
        store: &Store,
        outlines: &[ChunkOutline],
        transcripts: &[(DeltaId, Bytes)],
        should_divide_pending_chunks: bool,
    ) -> Result<Self> {
        let mut plan = Self::default();
        let state = store.lock_state()?;
        plan.redactions = state.redactions.clone();
        let new_ranges = plan.find_new_ranges(&state, outlines)?;
        drop(state);

        let mut checker = DuplicateChecker::new(store);
        let mut partial_chunks = BTreeMap::new();
        for (outline, new_ranges) in outlines.iter().zip(new_ranges) {
            if new_ranges != outline.ranges {
                checker.add_chunk(outline, &plan.stored_actors)?;
                plan.fill_pending_chunks(store, outline, &mut partial_chunks)?;
            }
            if !new_ranges.is_empty() {
                (plan.add_new_deltas(outline, new_ranges)).map_err(StoreError::InvalidChunk)?;
            }
        }
        plan.first_differences = checker.finish()?;
        for (id, transcript) in transcripts {
            plan.attach_transcript(store, *id, transcript)?;
        }
        for &id in partial_chunks
            .keys()
            .filter(|_| should_divide_pending_chunks)
        {
            plan.divide_pending_chunk(store, id, outlines)?;
        }
        plan.join_fragments(store)?;
        Ok(plan)
    }

    /// Checks the dependencies of each chunk, and returns its deltas that nothing before it has.
    fn find_new_ranges(
        &mut self,
        state: &State,
        outlines: &[ChunkOutline],
    ) -> Result<Vec<ChunkRanges>> {
        let mut lengths = FxHashMap::<ActorId, u32>::default();
        let find_ranges = |outline: &ChunkOutline| {
            for &dependency in &outline.summary.dependencies {
                let length = lengths.get(&dependency.actor).copied();
                if dependency.sequence
                    >= length.unwrap_or(state.actors.get_state(dependency.actor).length)
                {
                    let run = outline.summary.get_first_id();
                    return Err(StoreError::MissingDependency { run, dependency });
                }
            }
            let new_ranges = outline.ranges.iter().filter_map(|range| {
                let stored = state.actors.get_state(range.actor);
                self.stored_actors.insert(range.actor, stored);
                let length = lengths.entry(range.actor).or_insert(stored.length);
                let new_range = range.intersect(*length, u32::MAX)?;
                *length = new_range.end;
                Some(new_range)
            });
            Ok(new_ranges.collect())
        };
        outlines.iter().map(find_ranges).collect()
    }

    /// After a restore, the host can send text whose redaction only this store still has.
    fn redact_chunk(
        &self,
        chunk: Chunk,
        deltas: impl IntoIterator<Item = SequenceRange>,
    ) -> Result<Chunk, DecodeError> {
        redact_chunk(chunk, &self.redactions.ranges.find_ranges(deltas))
    }

    fn add_new_deltas(
        &mut self,
        outline: &ChunkOutline,
        new_ranges: ChunkRanges,
    ) -> Result<(), DecodeError> {
        let find_new_start = |actor| {
            let index = new_ranges.binary_search_by_key(&actor, |range| range.actor);
            index.ok().map(|index| new_ranges[index].start)
        };
        for Run { header, .. } in &outline.summary.redactions {
            if find_new_start(header.id.actor) == Some(0) {
                (self.redaction_edits).push(Edit::Redact(
                    Some(header.id.actor),
                    (&header.operation).into(),
                ));
            }
        }
        let (mut chunk, mut duplicate_ranges) = (outline.chunk.clone(), Box::default());
        if !chunk.has_transcript() {
            let find_duplicates = |range: &SequenceRange| {
                range.intersect(0, find_new_start(range.actor).unwrap_or(u32::MAX))
            };
            duplicate_ranges = outline.ranges.iter().filter_map(find_duplicates).collect();
        } else if new_ranges != outline.ranges {
            chunk = Chunk::encode(&select_runs(&chunk.decode_runs()?, &new_ranges));
        }
        let chunk = self.redact_chunk(chunk, outline.ranges.iter().copied())?;
        (self.new_entries).push(ChunkEntry::new(&chunk, new_ranges, duplicate_ranges));
        Ok(())
    }

    /// Uses a complete chunk to replace the stored chunks that lack the transcripts of its deltas.
    fn fill_pending_chunks(
        &mut self,
        store: &Store,
        outline: &ChunkOutline,
        partial_chunks: &mut BTreeMap<DeltaId, PartialChunk>,
    ) -> Result<()> {
        if !outline.chunk.has_transcript() {
            return Ok(());
        }
        let entries = (store.lock_state()?).find_chunks(outline.ranges.iter().copied());
        let runs = std::cell::LazyCell::new(|| outline.chunk.decode_runs());
        for entry in entries.into_iter().filter(|entry| entry.is_pending()) {
            let id = entry.get_first_id();
            let chunk = if entry.ranges == outline.ranges {
                outline.chunk.clone()
            } else {
                let runs =
                    (runs.as_ref()).map_err(|error| StoreError::InvalidChunk(error.clone()))?;
                let partial = partial_chunks.entry(id).or_insert_with(|| PartialChunk {
                    runs: Vec::new(),
                    missing_ranges: entry.ranges.clone(),
                });
                if !partial.add_runs(runs) {
                    continue;
                }
                let chunk = Chunk::encode(&partial.runs);
                partial_chunks.remove(&id);
                chunk
            };
            let chunk = self.redact_chunk(chunk, entry.ranges.iter().copied());
            let chunk = chunk.map_err(StoreError::InvalidChunk)?;
            let complete = ChunkEntry::new(&chunk, entry.ranges.clone(), Box::default());
            self.replacements.insert(id, (entry, vec![complete]));
        }
        Ok(())
    }

    /// Divides the pending chunk of `id` into parts with their text from `outlines`, and parts without it.
    fn divide_pending_chunk(
        &mut self,
        store: &Store,
        id: DeltaId,
        outlines: &[ChunkOutline],
    ) -> Result<()> {
        let entry = (store.lock_state()?.find_chunk(id)).map(|(_, entry)| entry.clone());
        let Some(entry) = entry.filter(|entry| {
            entry.is_pending() && !self.replacements.contains_key(&entry.get_first_id())
        }) else {
            return Ok(());
        };
        let files_part = entry.read_chunk(&store.shared.files, false)?;
        let parts = self
            .list_parts(&entry, files_part, outlines)
            .map_err(StoreError::InvalidChunk)?;
        if parts.iter().any(|part| !part.is_pending()) {
            self.replacements
                .insert(entry.get_first_id(), (entry, parts));
        }
        Ok(())
    }

    /// Returns no parts if `outlines` contradict `files_part`.
    fn list_parts(
        &self,
        entry: &ChunkEntry,
        files_part: Chunk,
        outlines: &[ChunkOutline],
    ) -> Result<Vec<ChunkEntry>, DecodeError> {
        let mut runs = Vec::new();
        for outline in outlines {
            if outline.chunk.has_transcript()
                && !intersect_ranges(&outline.ranges, &entry.ranges).is_empty()
            {
                let chunk =
                    self.redact_chunk(outline.chunk.clone(), outline.ranges.iter().copied())?;
                runs.extend(select_runs(&chunk.decode_runs()?, &entry.ranges));
            }
        }
        let files_part = self.redact_chunk(files_part, entry.list_all_ranges())?;
        let mut parts = Vec::new();
        for chunk in divide_chunk(&files_part, runs).unwrap_or_default() {
            let ChunkOutline { chunk, ranges, .. } = ChunkOutline::decode(chunk)?;
            let own_ranges = intersect_ranges(&ranges, &entry.ranges);
            if !own_ranges.is_empty() {
                let duplicate_ranges = intersect_ranges(&ranges, &entry.duplicate_ranges);
                parts.push(ChunkEntry::new(
                    &chunk,
                    own_ranges,
                    duplicate_ranges.into_boxed_slice(),
                ));
            }
        }
        Ok(parts)
    }

    fn attach_transcript(&mut self, store: &Store, id: DeltaId, transcript: &Bytes) -> Result<()> {
        let holds_delta =
            |range: &SequenceRange| (range.get_first_id()..range.get_end_id()).contains(&id);
        let mut new_entries = self.new_entries.iter();
        if let Some(index) = new_entries.position(|entry| entry.ranges.iter().any(holds_delta)) {
            let entry = &self.new_entries[index];
            if let Some(complete) = self.complete_entry(store, entry, transcript)? {
                self.new_entries[index] = complete;
            }
            return Ok(());
        }
        let entry = (store.lock_state()?.find_chunk(id)).map(|(_, entry)| entry.clone());
        if let Some(entry) = entry
            && let Some(complete) = self.complete_entry(store, &entry, transcript)?
        {
            (self.replacements).insert(entry.get_first_id(), (entry, vec![complete]));
        }
        Ok(())
    }

    /// Returns `entry` with `transcript`, unless it has one or `transcript` belongs to other bytes.
    fn complete_entry(
        &self,
        store: &Store,
        entry: &ChunkEntry,
        transcript: &Bytes,
    ) -> Result<Option<ChunkEntry>> {
        if !entry.is_pending() {
            return Ok(None);
        }
        let read_files_part = || entry.read_chunk(&store.shared.files, false);
        let extent = entry.files_part.get_extent();
        let check = match extent.and_then(|extent| store.shared.recent_chunks.take_check(extent)) {
            None => read_files_part()?.get_transcript_check(),
            check => check,
        };
        let ranges = self.redactions.ranges.find_ranges(entry.list_all_ranges());
        if let Some(check) = check.filter(|_| ranges.is_empty()) {
            return match check.verify_transcript(transcript) {
                Ok(()) => Ok(Some(ChunkEntry {
                    transcript: Transcript::Separate(Payload::Inline(transcript.clone())),
                    ..entry.clone()
                })),
                Err(DecodeError::Checksum) => Ok(None),
                Err(error) => Err(StoreError::InvalidChunk(error)),
            };
        }
        let files_part = read_files_part()?;
        let chunk = match files_part.attach_transcript(transcript) {
            Err(DecodeError::Checksum) => return Ok(None),
            result => result.and_then(|chunk| redact_chunk(chunk, &ranges)),
        };
        let chunk = chunk.map_err(StoreError::InvalidChunk)?;
        let mut complete = entry.replace_chunk(&chunk);
        if chunk.split_transcript().0 == files_part {
            complete.files_part = entry.files_part.clone();
        }
        Ok(Some(complete))
    }

    fn join_fragments(&mut self, store: &Store) -> Result<()> {
        let is_fragment = |entry: &ChunkEntry| entry.weighted_bytes < MAX_FRAGMENT_BYTES;
        let entries = std::mem::take(&mut self.new_entries);
        let files = &store.shared.files;
        for indexes in group_chunks(files, &Vec::from_iter(&entries), is_fragment)? {
            self.new_entries.push(match &entries[indexes] {
                [entry] => entry.clone(),
                group => {
                    let chunks = group.iter().map(|entry| entry.read_chunk(files, true));
                    join_chunks(&chunks.collect::<Result<Vec<_>>>()?)
                        .map_err(StoreError::InvalidChunk)?
                }
            });
        }
        Ok(())
    }

    pub fn has_redactions(&self) -> bool {
        !self.redaction_edits.is_empty()
    }

    pub fn count_new_deltas(&self) -> u64 {
        let entries = self.new_entries.iter();
        count_deltas(entries.flat_map(|entry| &entry.ranges).copied())
    }

    /// Lists the edits that carry out the plan, or returns `None` if it does not fit `state`.
    pub fn list_edits(&self, state: &State) -> Option<Vec<Edit>> {
        let is_unchanged = |(&actor, stored): (_, &ActorState)| {
            state.actors.get_state(actor).length == stored.length
        };
        if state.redactions.get_count() != self.redactions.get_count()
            || !self.stored_actors.iter().all(is_unchanged)
        {
            return None;
        }
        let mut replacements = Vec::new();
        for (&id, (expected, parts)) in &self.replacements {
            let (index, _) = (state.find_chunk(id)).filter(|(_, entry)| *entry == expected)?;
            for (part_index, part) in parts.iter().enumerate() {
                // The last part replaces the chunk, and the others are inserted before it.
                let end = index + usize::from(part_index + 1 == parts.len());
                replacements.push((index..end, Arc::new(part.clone())));
            }
        }
        replacements.sort_by_key(|(indexes, _)| indexes.start);
        let entries = self.new_entries.iter().cloned();
        let mut edits: Vec<_> = entries.map(|entry| Edit::AddChunk(entry.into())).collect();
        edits.extend((!replacements.is_empty()).then_some(Edit::ReplaceChunks(replacements)));
        edits.extend_from_slice(&self.redaction_edits);
        Some(edits)
    }
}

/// `others` must have at most one range for each actor, sorted by actor.
fn intersect_ranges(ranges: &[SequenceRange], others: &[SequenceRange]) -> ChunkRanges {
    let intersect = |range: &SequenceRange| {
        let other = others[others
            .binary_search_by_key(&range.actor, |other| other.actor)
            .ok()?];
        range.intersect(other.start, other.end)
    };
    ranges.iter().filter_map(intersect).collect()
}

impl PartialChunk {
    fn lacks_delta(&self, id: DeltaId) -> bool {
        let index = (self.missing_ranges).binary_search_by_key(&id.actor, |range| range.actor);
        index.is_ok_and(|index| id.sequence >= self.missing_ranges[index].start)
    }

    /// Takes the parts of `runs` that continue the chunk in causal order. Returns whether it is complete.
    fn add_runs(&mut self, runs: &[Run]) -> bool {
        for run in select_runs(runs, &self.missing_ranges) {
            let index = (self.missing_ranges)
                .binary_search_by_key(&run.header.id, |range| range.get_first_id());
            if let Ok(index) = index
                && !run
                    .header
                    .list_dependencies()
                    .any(|id| self.lacks_delta(id))
            {
                self.missing_ranges[index].start = run.header.get_end_sequence();
                self.runs.push(run);
            }
        }
        (self.missing_ranges).retain(|range| range.start < range.end);
        self.missing_ranges.is_empty()
    }
}
