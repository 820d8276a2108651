//! The runs that wait for their merge, grouped into linear segments.

use cdg_delta::RunBody;
use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use crate::content::MAX_CONTENT_LENGTH;
use crate::patch::{Composer, Patch};
use crate::stretches::MAX_STRETCH_LENGTH;

/// A segment takes no further run once it has this much text, so that lengths stay far below 2^32.
const MAX_SEGMENT_BYTES: usize = 1 << 24;
/// The allocations of a run's body.
const RUN_OVERHEAD_BYTES: usize = 128;
/// A shorter segment takes less time to compose than its patch takes to store.
const MIN_PREPARED_EDIT_COUNT: u32 = if cfg!(test) { 2 } else { 8 };

/// A run of `count` splices on the weave's file.
#[derive(Clone, Debug)]
pub struct SpliceRun {
    pub id: DeltaId,
    pub count: u32,
    pub body: RunBody,
}

impl SpliceRun {
    #[inline]
    pub(crate) fn count_characters(&self) -> u32 {
        let text = self.body.get_text();
        (if text.is_ascii() {
            text.len()
        } else {
            text.chars().count()
        }) as u32
    }
}

/// Runs of one actor, between which it merged nothing. They fit in one stretch.
pub struct Segment {
    pub runs: SmallVec<[SpliceRun; 1]>,
    pub parent_clock: Clock,
    pub edit_count: u32,
    text_bytes: u32,
    /// The patch for a file that is long enough, if it was composed in advance.
    patch: Option<Box<Patch>>,
}

impl Segment {
    pub fn get_id(&self) -> DeltaId {
        self.runs[0].id
    }

    pub fn get_end_sequence(&self) -> u32 {
        let last = &self.runs[self.runs.len() - 1];
        last.id.sequence + last.count
    }

    /// Sets `patch` to the effect of the segment on a file of `file_length` characters.
    #[inline]
    pub fn take_patch(&mut self, composer: &mut Composer, file_length: u32, patch: &mut Patch) {
        match self.patch.take() {
            Some(prepared) if prepared.min_file_length <= file_length => *patch = *prepared,
            _ => composer.compose(&self.runs, file_length, patch),
        }
    }
}

#[derive(Default)]
pub struct RunQueue {
    /// Ancestors first.
    pub segments: Vec<Segment>,
    /// For each actor, its last segment, and a hint for finding its next run in the graph.
    last_segments: FxHashMap<ActorId, (u32, u32)>,
    /// The segments before this index have not changed since the last preparation.
    prepared_count: usize,
    pub edit_count: usize,
    /// The edit count at which a plan last ended without a bulk layer.
    pub planned_edit_count: usize,
    pub character_count: u32,
    pub byte_count: usize,
}

impl RunQueue {
    pub fn get_actor_count(&self) -> usize {
        self.last_segments.len()
    }

    pub fn get_end_sequence(&self, actor: ActorId) -> Option<u32> {
        Some(self.segments[self.last_segments.get(&actor)?.0 as usize].get_end_sequence())
    }

    #[inline]
    pub fn push_run(&mut self, graph: &Graph, run: SpliceRun) {
        self.character_count += run.count_characters();
        if run.count <= MAX_STRETCH_LENGTH {
            return self.push_short_run(graph, run);
        }
        let starts = (0..run.count).step_by(MAX_STRETCH_LENGTH as usize);
        let get_count = |start: u32| (run.count - start).min(MAX_STRETCH_LENGTH);
        for (start, body) in starts
            .clone()
            .zip(run.body.split_splices(starts.map(get_count)))
        {
            let (id, count) = (run.id.advance_by(start), get_count(start));
            self.push_short_run(graph, SpliceRun { id, count, body });
        }
    }

    #[inline]
    fn push_short_run(&mut self, graph: &Graph, run: SpliceRun) {
        let (edit_count, text_bytes) = (
            run.body.get_edit_count().clamp(1, run.count as usize) as u32,
            run.body.get_text().len(),
        );
        self.byte_count += size_of::<Segment>() + RUN_OVERHEAD_BYTES + run.body.get_byte_count();
        self.edit_count += edit_count as usize;
        let (index, hint) = self
            .last_segments
            .entry(run.id.actor)
            .or_insert((u32::MAX, 0));
        let parent_clock = graph
            .get_parent_clock_near(run.id, hint)
            .expect("the graph has the run");
        if let Some(segment) = self.segments.get_mut(*index as usize)
            && let distance = run.id.sequence - segment.get_id().sequence
            && segment.parent_clock.advance_by(distance) == parent_clock
            && distance + run.count <= MAX_STRETCH_LENGTH
            && segment.text_bytes as usize + text_bytes <= MAX_SEGMENT_BYTES
        {
            self.byte_count -= segment
                .patch
                .take()
                .map_or(0, |patch| patch.get_memory_bytes());
            self.prepared_count = self.prepared_count.min(*index as usize);
            segment.edit_count += edit_count;
            segment.text_bytes += text_bytes as u32;
            return segment.runs.push(run);
        }
        *index = self.segments.len() as u32;
        self.segments.push(Segment {
            runs: smallvec![run],
            parent_clock,
            edit_count,
            text_bytes: text_bytes as u32,
            patch: None,
        });
    }

    /// Composes the patches of the new segments.
    pub fn prepare_patches(&mut self) {
        let (mut composer, mut patch) = (Composer::default(), Patch::default());
        let start = std::mem::replace(&mut self.prepared_count, self.segments.len());
        for segment in &mut self.segments[start..] {
            if segment.patch.is_none() && segment.edit_count >= MIN_PREPARED_EDIT_COUNT {
                composer.compose(&segment.runs, MAX_CONTENT_LENGTH, &mut patch);
                self.byte_count += patch.get_memory_bytes();
                segment.patch = Some(Box::new(patch.clone()));
            }
        }
    }
}
