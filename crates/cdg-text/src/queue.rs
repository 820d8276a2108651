//! The runs that wait for their merge, grouped into linear segments.
//!
//! A run's text goes to the content at once and its edits to one buffer, so the queue keeps no chunk in
//! memory and allocates nothing for a run.

use std::ops::Range;

use cdg_delta::{Edits, RunBody};
use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

use crate::content::MAX_CONTENT_LENGTH;
use crate::memory::reserve_gradually;
use crate::patch::{Composer, PackedPatch, Patch, PatchColumns};
use crate::stretches::MAX_STRETCH_LENGTH;

/// A segment takes no further run beyond this many characters, so that its text and the longest file
/// together stay below 2^32.
const MAX_SEGMENT_CHARACTER_COUNT: u32 = 1 << 24;
const NO_RUN: u32 = u32::MAX;

/// A run of `count` splices on the weave's file.
#[derive(Clone, Debug)]
pub struct SpliceRun {
    pub id: DeltaId,
    pub count: u32,
    pub body: RunBody,
}

pub struct QueuedRun {
    pub actor: ActorId,
    pub sequences: Range<u32>,
    pub content: Range<u32>,
    /// The tags start here in the queue's buffer, and the operands follow them.
    edits_start: usize,
    pub tag_count: u32,
    operand_bytes: u32,
    /// The next run of the segment.
    next: u32,
}

/// Runs of one actor, between which it merged nothing. They fit in one stretch.
pub struct Segment {
    pub id: DeltaId,
    pub end_sequence: u32,
    pub parent_clock: Clock,
    pub edit_count: u32,
    character_count: u32,
    /// `NO_RUN` once the segment is merged.
    first_run: u32,
    last_run: u32,
    /// The patch for a file that is long enough, if it was composed in advance.
    patch: Option<PackedPatch>,
}

#[derive(Default)]
pub struct PatchBuffers {
    composer: Composer,
    columns: PatchColumns,
    pub patch: Patch,
}

#[derive(Default)]
pub struct RunQueue {
    /// Ancestors first.
    pub segments: Vec<Segment>,
    runs: Vec<QueuedRun>,
    edits: Vec<u8>,
    /// For each actor, its last segment, and a hint for finding its next run in the graph.
    last_segments: FxHashMap<ActorId, (u32, u32)>,
    /// The segments before this index have patches.
    composed_count: usize,
    patch_bytes: usize,
    pub edit_count: usize,
    /// The edit count at which a plan last had no bulk layer.
    pub planned_edit_count: usize,
}

impl RunQueue {
    pub fn get_actor_count(&self) -> usize {
        self.last_segments.len()
    }

    pub fn get_end_sequence(&self, actor: ActorId) -> Option<u32> {
        Some(self.segments[self.last_segments.get(&actor)?.0 as usize].end_sequence)
    }

    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.segments[..])
            + size_of_val(&self.runs[..])
            + self.edits.len()
            + self.patch_bytes
    }

    /// Adds `run`, which fits in a stretch and whose text is at `content`.
    #[inline]
    pub fn push_run(&mut self, graph: &Graph, run: &SpliceRun, content: Range<u32>) {
        let (id, tags, operands) = (run.id, run.body.get_tags(), run.body.get_operands());
        let (edit_count, character_count) = (
            tags.len().clamp(1, run.count as usize) as u32,
            content.end - content.start,
        );
        let (number, end_sequence) = (self.runs.len() as u32, id.sequence + run.count);
        reserve_gradually(&mut self.runs, 1);
        reserve_gradually(&mut self.edits, tags.len() + operands.len());
        self.runs.push(QueuedRun {
            actor: id.actor,
            sequences: id.sequence..end_sequence,
            content,
            edits_start: self.edits.len(),
            tag_count: tags.len() as u32,
            operand_bytes: operands.len() as u32,
            next: NO_RUN,
        });
        self.edits.extend_from_slice(tags);
        self.edits.extend_from_slice(operands);
        self.edit_count += edit_count as usize;
        let (index, hint) = self.last_segments.entry(id.actor).or_insert((u32::MAX, 0));
        let parent_clock = graph
            .get_parent_clock_near(id, hint)
            .expect("the graph has the run");
        if let Some(segment) = self.segments.get_mut(*index as usize)
            && segment
                .parent_clock
                .advance_by(id.sequence - segment.id.sequence)
                == parent_clock
            && end_sequence - segment.id.sequence <= MAX_STRETCH_LENGTH
            && segment.character_count + character_count <= MAX_SEGMENT_CHARACTER_COUNT
        {
            self.patch_bytes -= segment
                .patch
                .take()
                .map_or(0, |patch| patch.get_memory_bytes());
            self.composed_count = self.composed_count.min(*index as usize);
            self.runs[std::mem::replace(&mut segment.last_run, number) as usize].next = number;
            segment.edit_count += edit_count;
            segment.character_count += character_count;
            segment.end_sequence = end_sequence;
            return;
        }
        *index = self.segments.len() as u32;
        reserve_gradually(&mut self.segments, 1);
        self.segments.push(Segment {
            id,
            end_sequence,
            parent_clock,
            edit_count,
            character_count,
            first_run: number,
            last_run: number,
            patch: None,
        });
    }

    /// Lists the runs in content order. They include those of an open layer, and maybe other merged ones.
    pub fn list_runs(&self) -> &[QueuedRun] {
        &self.runs
    }

    /// Lists the runs of an unmerged `segment` with their indexes.
    #[inline]
    pub fn list_segment_runs(&self, segment: &Segment) -> impl Iterator<Item = (u32, &QueuedRun)> {
        let find_run = |index: u32| Some((index, self.runs.get(index as usize)?));
        std::iter::successors(find_run(segment.first_run), move |(_, run)| {
            find_run(run.next)
        })
    }

    #[inline]
    pub fn list_edits(&self, run: &QueuedRun) -> Edits<'_> {
        let (tags, operands) = self.edits[run.edits_start..].split_at(run.tag_count as usize);
        Edits::new(tags, &operands[..run.operand_bytes as usize])
    }

    #[inline]
    fn compose_segment(&self, index: usize, file_length: u32, buffers: &mut PatchBuffers) {
        let segment = &self.segments[index];
        let runs = (self.list_segment_runs(segment)).map(|(_, run)| (run, self.list_edits(run)));
        (buffers.composer).compose(segment.id, runs, file_length, &mut buffers.patch);
    }

    /// Composes the patches of the new segments.
    pub fn compose_patches(&mut self, buffers: &mut PatchBuffers) {
        for index in
            std::mem::replace(&mut self.composed_count, self.segments.len())..self.segments.len()
        {
            if self.segments[index].patch.is_none() {
                self.compose_segment(index, MAX_CONTENT_LENGTH, buffers);
                let is_valid = buffers.patch.invalid_deltas.is_empty();
                let patch =
                    is_valid.then(|| PackedPatch::new(&buffers.patch, &mut buffers.columns));
                self.patch_bytes += patch.as_ref().map_or(0, PackedPatch::get_memory_bytes);
                self.segments[index].patch = patch;
            }
        }
    }

    /// Marks the segment `index` as merged, and returns its effect on a file of `file_length` characters.
    #[inline]
    pub fn take_patch<'a>(
        &mut self,
        index: usize,
        file_length: u32,
        buffers: &'a mut PatchBuffers,
    ) -> &'a mut Patch {
        let unpacked = self.segments[index].patch.take().and_then(|patch| {
            self.patch_bytes -= patch.get_memory_bytes();
            patch.unpack(file_length, &mut buffers.columns, &mut buffers.patch)
        });
        if unpacked.is_none() {
            self.compose_segment(index, file_length, buffers);
        }
        self.segments[index].first_run = NO_RUN;
        self.edit_count -= self.segments[index].edit_count as usize;
        &mut buffers.patch
    }

    /// Frees the queue if all its segments are merged.
    pub fn release_merged_runs(&mut self) {
        if self.edit_count == 0 {
            *self = Self::default();
        }
    }

    pub fn remove_merged_segments(&mut self) {
        if self.edit_count == 0 {
            self.planned_edit_count = 0;
        }
        self.segments.retain(|segment| segment.first_run != NO_RUN);
        let actors = self
            .segments
            .iter()
            .zip(0..)
            .map(|(segment, index)| (segment.id.actor, (index, 0)));
        (self.last_segments, self.composed_count) = (actors.collect(), 0);
    }
}
