//! The set of live segments, and the policy that decides which of them to rewrite.
//!
//! A flush adds a layer. Layers of similar size form a tier, and a full tier is merged into one
//! layer, so the number of layers and the write amplification are logarithmic in the data size.
//!
//! A compaction proceeds one output segment at a time. Between two steps, an erasure or a
//! compaction of newer layers may run, so a large compaction never lets small layers accumulate.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use super::jobs::{CompactionJob, ErasureJob, SegmentOutput};
use super::tombstone::RangeTombstone;
use crate::config::StorageConfig;
use crate::error::Result;
use crate::file::Directory;
use crate::key::Key;
use crate::segment::{Segment, SegmentMetadata};

/// The size ratio between adjacent tiers, and the number of layers that fills a tier.
const TIER_FACTOR: u64 = 4;
/// This many adjacent layers are merged even if no tier is full.
const MAX_UNMERGED_LAYER_COUNT: usize = 24;

/// Segments with ascending, disjoint key ranges.
pub(super) type Layer = Vec<Segment>;

/// What the manifest records about the store.
#[derive(Clone, Debug, Default)]
pub(crate) struct LayoutMetadata {
    /// The generation of the last flushed memtable.
    pub generation: u64,
    pub next_segment_number: u64,
    /// From oldest to newest.
    pub layers: Vec<Vec<SegmentMetadata>>,
    pub tombstones: Vec<RangeTombstone>,
}

pub(crate) struct Layout {
    config: StorageConfig,
    /// The generation of the last flushed memtable.
    generation: u64,
    next_segment_number: u64,
    /// From oldest to newest. Snapshots share this and `tombstones`.
    pub(super) layers: Arc<Vec<Layer>>,
    /// Includes the tombstones of memtables that are not flushed yet.
    pub(super) tombstones: Arc<Vec<RangeTombstone>>,
    /// Unfinished compactions. Each has newer input layers than the one before it.
    compactions: Vec<Compaction>,
    /// Replaced segments that the durable manifest may still refer to.
    obsolete_segments: Vec<Segment>,
    /// Whether the metadata changed since [`Self::take_changes`].
    is_changed: bool,
}

struct Compaction {
    layer_indexes: Range<usize>,
    next_key: Key,
    output: Layer,
}

impl Layout {
    pub fn open(
        directory: &Directory,
        config: StorageConfig,
        metadata: LayoutMetadata,
    ) -> Result<Self> {
        let open_segment = |segment| Segment::open(directory, segment);
        let open_layer = |layer: Vec<_>| layer.into_iter().map(open_segment).collect();
        let layers = metadata.layers.into_iter().map(open_layer);
        Ok(Self {
            config,
            generation: metadata.generation,
            next_segment_number: metadata.next_segment_number,
            layers: Arc::new(layers.collect::<Result<_>>()?),
            tombstones: Arc::new(metadata.tombstones),
            compactions: Vec::new(),
            obsolete_segments: Vec::new(),
            is_changed: false,
        })
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    pub fn get_layer_count(&self) -> usize {
        self.layers.len()
    }

    pub fn list_segments(&self) -> impl Iterator<Item = &Segment> {
        self.layers.iter().flatten()
    }

    /// Returns the number of range tombstones and replaced segments that still exist.
    pub fn get_pending_erasure_count(&self) -> usize {
        self.tombstones.len() + self.obsolete_segments.len()
    }

    /// Makes the next call of [`Self::take_changes`] return the metadata.
    pub fn mark_changed(&mut self) {
        self.is_changed = true;
    }

    /// After a change, returns the new metadata and the segments to remove once that is durable.
    pub fn take_changes(&mut self) -> Option<(LayoutMetadata, Vec<Segment>)> {
        if !mem::take(&mut self.is_changed) {
            return None;
        }
        self.remove_completed_tombstones();
        if self.compactions.is_empty() {
            Arc::make_mut(&mut self.layers).retain(|layer| !layer.is_empty());
        }
        let get_metadata = |segment: &Segment| segment.metadata.clone();
        let list_metadata = |layer: &Layer| layer.iter().map(get_metadata).collect();
        let metadata = LayoutMetadata {
            generation: self.generation,
            next_segment_number: self.next_segment_number,
            layers: self.layers.iter().map(list_metadata).collect(),
            tombstones: self.list_flushed_tombstones().cloned().collect(),
        };
        Some((metadata, mem::take(&mut self.obsolete_segments)))
    }

    pub(super) fn create_output(&mut self, generation: u64) -> SegmentOutput {
        self.next_segment_number += 1;
        SegmentOutput {
            number: self.next_segment_number - 1,
            generation,
            block_bytes: self.config.block_bytes,
            max_bytes: u64::MAX,
            keeps_deletions: true,
            segment: None,
            next_key: None,
        }
    }

    pub(super) fn complete_flush(&mut self, output: SegmentOutput) {
        self.generation = output.generation;
        Arc::make_mut(&mut self.layers).extend(output.segment.map(|segment| vec![segment]));
        self.is_changed = true;
    }

    pub fn poll_erasure(&mut self) -> Option<ErasureJob> {
        let segment = self.list_flushed_tombstones().find_map(|tombstone| {
            self.list_segments()
                .find(|segment| tombstone.applies_to(segment))
        })?;
        let tombstones = self.list_flushed_tombstones();
        let tombstones = tombstones.filter(|tombstone| tombstone.applies_to(segment));
        Some(ErasureJob {
            segment: segment.clone(),
            tombstones: tombstones.cloned().collect(),
            output: self.create_output(self.generation),
        })
    }

    pub fn complete_erasure(&mut self, job: ErasureJob) {
        let is_input = |segment: &Segment| segment.metadata.number == job.segment.metadata.number;
        let is_file_kept = job.output.segment.as_ref().is_some_and(is_input);
        let (index, layer) = (Arc::make_mut(&mut self.layers).iter_mut())
            .find_map(|layer| Some((layer.iter().position(is_input)?, layer)))
            .expect("no other job replaces a segment during an erasure");
        layer.splice(index..=index, job.output.segment);
        if !is_file_kept {
            self.obsolete_segments.push(job.segment);
        }
        self.is_changed = true;
    }

    /// Returns the next step of the newest compaction, which it starts if a tier is full.
    pub fn poll_compaction(&mut self) -> Option<CompactionJob> {
        if let Some(layer_indexes) = self.select_layers() {
            self.compactions.push(Compaction {
                layer_indexes,
                next_key: Key::default(),
                output: Layer::new(),
            });
        }
        let compaction = self.compactions.last()?;
        Some(CompactionJob {
            layers: self.layers[compaction.layer_indexes.clone()].to_vec(),
            start_key: compaction.next_key.clone(),
            tombstones: self.list_flushed_tombstones().cloned().collect(),
            output: SegmentOutput {
                max_bytes: self.config.segment_bytes as u64,
                keeps_deletions: compaction.layer_indexes.start > 0,
                ..self.create_output(self.generation)
            },
        })
    }

    pub fn complete_compaction_step(&mut self, job: CompactionJob) {
        let mut compaction = self.compactions.pop().expect("a compaction is running");
        compaction.output.extend(job.output.segment);
        if let Some(next_key) = job.output.next_key {
            compaction.next_key = next_key;
            self.compactions.push(compaction);
        } else {
            let inputs = Arc::make_mut(&mut self.layers)
                .splice(compaction.layer_indexes, [compaction.output]);
            self.obsolete_segments.extend(inputs.flatten());
            self.is_changed = true;
        }
    }

    /// Discards the output of all unfinished compactions, to free disk space.
    pub fn cancel_compactions(&mut self) {
        for compaction in self.compactions.drain(..) {
            self.is_changed |= !compaction.output.is_empty();
            self.obsolete_segments.extend(compaction.output);
        }
    }

    /// Segments must equal the state at a checkpoint, so only these tombstones may change them.
    fn list_flushed_tombstones(&self) -> impl Iterator<Item = &RangeTombstone> {
        let tombstones = self.tombstones.iter();
        tombstones.filter(|tombstone| tombstone.generation <= self.generation)
    }

    fn remove_completed_tombstones(&mut self) {
        Arc::make_mut(&mut self.tombstones).retain(|tombstone| {
            let outputs = self.compactions.iter().map(|compaction| &compaction.output);
            let mut segments = self.layers.iter().chain(outputs).flatten();
            tombstone.generation > self.generation
                || segments.any(|segment| tombstone.applies_to(segment))
        });
    }

    /// Returns the layers of the lowest full tier together with all newer, smaller layers.
    fn select_layers(&self) -> Option<Range<usize>> {
        let running = self.compactions.last();
        let first_index = running.map_or(0, |compaction| compaction.layer_indexes.end);
        let candidates = self.layers[first_index..].iter().rev();
        let tiers: Vec<u32> = candidates.map(|layer| self.compute_tier(layer)).collect();
        (0..=*tiers.iter().max()?).find_map(|max_tier| {
            let selected = tiers.iter().take_while(|tier| **tier <= max_tier);
            let layer_count = selected.clone().count();
            let is_full = selected.filter(|tier| **tier == max_tier).count() as u64 >= TIER_FACTOR;
            (is_full || layer_count >= MAX_UNMERGED_LAYER_COUNT)
                .then(|| self.layers.len() - layer_count..self.layers.len())
        })
    }

    fn compute_tier(&self, layer: &Layer) -> u32 {
        let unit_bytes = (self.config.memtable_bytes as u64).div_ceil(TIER_FACTOR.pow(3));
        let byte_count: u64 = layer.iter().map(Segment::get_byte_count).sum();
        (byte_count / unit_bytes).max(1).ilog(TIER_FACTOR)
    }
}
