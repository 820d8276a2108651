//! Queues runs until a read needs them, and reports damage that the read finds.

use std::ops::Range;

use bytes::Bytes;
use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

use crate::{BlockSource, Fragment, MergedWeave, Span, SpliceRun, TextChange};

/// A stored block is missing or malformed. The weave must be dropped and rebuilt from its deltas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a file's snapshot is damaged")]
pub struct DamagedSnapshot;

type Result<T> = std::result::Result<T, DamagedSnapshot>;

/// Every version of one file.
pub struct Weave {
    merged: MergedWeave,
    runs: Vec<SpliceRun>,
    end_sequences: FxHashMap<ActorId, u32>,
    delta_count: u64,
    character_count: u32,
    queued_bytes: usize,
}

impl Weave {
    pub fn new(base_text: &str) -> Self {
        Self::from_merged(MergedWeave::new(base_text))
    }

    fn from_merged(merged: MergedWeave) -> Self {
        Self {
            runs: Vec::new(),
            end_sequences: FxHashMap::default(),
            delta_count: merged.get_delta_count(),
            character_count: merged.get_character_count(),
            queued_bytes: 0,
            merged,
        }
    }

    pub fn decode_snapshot(source: Box<dyn BlockSource>, has_base_text: bool) -> Result<Self> {
        MergedWeave::decode_snapshot(source, has_base_text)
            .map(Self::from_merged)
            .or(Err(DamagedSnapshot))
    }

    pub fn queue_run(&mut self, _graph: &Graph, run: SpliceRun) {
        self.end_sequences
            .insert(run.id.actor, run.id.sequence + run.count);
        self.delta_count += u64::from(run.count);
        self.character_count += run.body.get_text().chars().count() as u32;
        self.queued_bytes += size_of_val(&run) + run.body.get_byte_count();
        self.runs.push(run);
    }

    pub fn get_end_sequence(&self, actor: ActorId) -> u32 {
        self.end_sequences
            .get(&actor)
            .copied()
            .unwrap_or_else(|| self.merged.tree.stretches.get_end_sequence(actor))
    }

    pub fn get_delta_count(&self) -> u64 {
        self.delta_count
    }

    pub fn get_character_count(&self) -> u32 {
        self.character_count
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.merged.get_memory_bytes() + self.queued_bytes
    }

    pub fn get_total_bytes(&self) -> usize {
        self.merged.get_total_bytes() + self.queued_bytes
    }

    pub fn is_within_graph(&self, graph: &Graph) -> bool {
        self.merged.is_within_graph(graph)
    }

    fn read_merged<T>(
        &mut self,
        graph: &Graph,
        read: impl FnOnce(&mut MergedWeave) -> T,
    ) -> Result<T> {
        if std::mem::take(&mut self.queued_bytes) > 0 {
            self.merged
                .merge_runs(graph, &std::mem::take(&mut self.runs));
        }
        let value = read(&mut self.merged);
        self.merged
            .check_intact()
            .map(|()| value)
            .or(Err(DamagedSnapshot))
    }

    pub fn encode_snapshot(&mut self, graph: &Graph) -> Result<Vec<Bytes>> {
        self.read_merged(graph, |weave| weave.encode_snapshot())?
            .or(Err(DamagedSnapshot))
    }

    pub fn list_invalid_deltas(&mut self, graph: &Graph) -> Result<Vec<DeltaId>> {
        self.read_merged(graph, |weave| weave.list_invalid_deltas().to_vec())
    }

    pub fn get_length(&mut self, graph: &Graph, clock: Clock) -> Result<u32> {
        self.read_merged(graph, |weave| weave.get_length(graph, clock))
    }

    pub fn read_text(&mut self, graph: &Graph, clock: Clock) -> Result<String> {
        self.read_merged(graph, |weave| weave.read_text(graph, clock))
    }

    pub fn visit_spans(
        &mut self,
        graph: &Graph,
        clock: Clock,
        range: Range<u32>,
        visit: impl FnMut(Span),
    ) -> Result<()> {
        self.read_merged(graph, |weave| weave.visit_spans(graph, clock, range, visit))
    }

    pub fn visit_fragments(
        &mut self,
        graph: &Graph,
        clock: Clock,
        visit: impl FnMut(Fragment<'_>),
    ) -> Result<()> {
        self.read_merged(graph, |weave| weave.visit_fragments(graph, clock, visit))
    }

    pub fn visit_changed_fragments(
        &mut self,
        graph: &Graph,
        clock: Clock,
        base: Clock,
        is_boundary: impl Fn(Span) -> bool,
        visit: impl FnMut(Fragment<'_>),
    ) -> Result<()> {
        self.read_merged(graph, |weave| {
            weave.visit_changed_fragments(graph, clock, base, is_boundary, visit)
        })
    }

    pub fn diff_versions(
        &mut self,
        graph: &Graph,
        from: Clock,
        to: Clock,
    ) -> Result<Vec<TextChange>> {
        self.read_merged(graph, |weave| weave.diff_versions(graph, from, to))
    }

    pub fn map_anchors(
        &mut self,
        graph: &Graph,
        anchors: &[(Clock, u32)],
        to: Clock,
    ) -> Result<Vec<Option<(u32, bool)>>> {
        self.read_merged(graph, |weave| weave.map_anchors(graph, anchors, to))
    }
}
