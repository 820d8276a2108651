//! The set of live segments, and the policy that decides which of them to rewrite.
//!
//! A flush adds a layer. Layers of similar size form a tier, and a full tier is merged into one
//! layer, so the number of layers and the write amplification are logarithmic in the data size.
//!
//! A compaction proceeds one output segment at a time, and each step frees the input that it has
//! consumed. Between two steps, an erasure or a compaction of newer layers may run, so a large
//! compaction never lets small layers accumulate.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use super::Layer;
use super::jobs::{CompactionJob, ErasureJob, SegmentOutput};
use super::memtable::FrozenMemtable;
use super::sealed::{SealedFile, SealedFiles};
use super::tombstone::RangeTombstone;
use crate::config::StorageConfig;
use crate::error::{Damage, Result};
use crate::file::Directory;
use crate::segment::{Segment, SegmentMetadata};
use crate::space::SpaceLevel;

/// The size ratio between adjacent tiers, and the number of layers that fills a tier.
const TIER_FACTOR: u64 = 4;
/// This many adjacent layers are merged even if no tier is full.
const MAX_UNMERGED_LAYER_COUNT: usize = 24;
/// Sealed files are never merged, so only a compaction of this many segments creates them. Each
/// then holds long runs of few shards.
const MIN_SEALING_SEGMENT_COUNT: u64 = 4;
/// The large values of one shard are a long run if at most this many such runs fill a memtable.
const MAX_SEALED_RUN_COUNT: usize = 64;
/// All tombstones become due together, when there has been no new one for this long.
const ERASURE_DELAY_TICKS: u32 = 600;
/// They also become due at this count, because every read visits all of them.
const MAX_DELAYED_TOMBSTONE_COUNT: usize = 512;

/// What the manifest records about the store.
#[derive(Clone, Debug, Default)]
pub(crate) struct LayoutMetadata {
    /// The generation of the last flushed memtable.
    pub generation: u64,
    pub next_segment_number: u64,
    /// From oldest to newest.
    pub layers: Vec<Vec<SegmentMetadata>>,
    pub sealed_files: Vec<(u64, SealedFile<SegmentMetadata>)>,
    /// The scrubber has verified the segments below this number in its current pass.
    pub scrub_number: u64,
    pub tombstones: Vec<RangeTombstone>,
}

pub(crate) struct Layout {
    config: StorageConfig,
    /// The generation of the last flushed memtable.
    generation: u64,
    pub(super) next_segment_number: u64,
    scrub_number: u64,
    /// Nothing is rewritten until this generation is flushed, whose checkpoint records all damage.
    damage_generation: u64,
    pub(super) sealed_files: SealedFiles,
    /// From oldest to newest. Snapshots share this and `tombstones`.
    pub(super) layers: Arc<Vec<Layer>>,
    /// Includes the tombstones of memtables that are not flushed yet.
    pub(super) tombstones: Arc<Vec<RangeTombstone>>,
    /// The time until all tombstones are due.
    erasure_delay_ticks: u32,
    /// The input layers of each unfinished compaction, oldest first. The next layer is its output.
    compactions: Vec<Range<usize>>,
    /// Replaced segments that the durable manifest may still refer to.
    obsolete_segments: Vec<Segment>,
    /// Whether the metadata changed since [`Self::take_changes`].
    is_changed: bool,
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
        let sealed_files = metadata.sealed_files.into_iter().map(|(id, file)| {
            Ok((
                id,
                SealedFile {
                    segment: open_segment(file.segment)?,
                    garbage_bytes: file.garbage_bytes,
                },
            ))
        });
        Ok(Self {
            config,
            scrub_number: metadata.scrub_number,
            damage_generation: 0,
            sealed_files: sealed_files.collect::<Result<_>>()?,
            generation: metadata.generation,
            next_segment_number: metadata.next_segment_number,
            layers: Arc::new(layers.collect::<Result<_>>()?),
            tombstones: Arc::new(metadata.tombstones),
            erasure_delay_ticks: 0,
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

    /// Includes the sealed files.
    pub fn list_segments(&self) -> impl Iterator<Item = &Segment> {
        let sealed = self.sealed_files.values().map(|file| &file.segment);
        self.layers.iter().flatten().chain(sealed)
    }

    pub(super) fn get_scrub_number(&self) -> u64 {
        self.scrub_number
    }

    pub(super) fn set_scrub_number(&mut self, number: u64) {
        self.is_changed |= mem::replace(&mut self.scrub_number, number) != number;
    }

    /// Makes cursors skip `damage`, and returns whether it is new and in a live segment.
    /// `generation` is that of the current memtable.
    pub fn mark_damage(&mut self, damage: &Damage, generation: u64) -> bool {
        let is_affected = |segment: &Segment| {
            segment.metadata.number == damage.segment_number
                && !segment.lost_offsets.contains(&damage.offset)
        };
        let sealed_id = self
            .sealed_files
            .iter()
            .find_map(|(&id, file)| is_affected(&file.segment).then_some(id));
        let segment = match sealed_id {
            Some(id) => self.sealed_files.get_mut(&id).map(|file| &mut file.segment),
            None => Arc::make_mut(&mut self.layers)
                .iter_mut()
                .flatten()
                .find(|segment| is_affected(segment)),
        };
        let Some(segment) = segment else {
            return false;
        };
        segment.lost_offsets.push(damage.offset);
        (self.damage_generation, self.erasure_delay_ticks) = (generation, 0);
        true
    }

    pub fn get_damage_generation(&self) -> u64 {
        self.damage_generation
    }

    pub fn handle_tick(&mut self, space_level: SpaceLevel) {
        if self.erasure_delay_ticks == 1
            || space_level != SpaceLevel::Sufficient
            || self.tombstones.len() > MAX_DELAYED_TOMBSTONE_COUNT
        {
            let tombstones = Arc::make_mut(&mut self.tombstones).iter_mut();
            tombstones.for_each(|tombstone| tombstone.is_due = true);
        }
        self.erasure_delay_ticks = self.erasure_delay_ticks.saturating_sub(1);
    }

    pub(super) fn add_tombstone(&mut self, tombstone: RangeTombstone) {
        if !tombstone.is_due {
            self.erasure_delay_ticks = ERASURE_DELAY_TICKS;
        }
        Arc::make_mut(&mut self.tombstones).push(tombstone);
    }

    /// Returns the number of due range tombstones, and of replaced segments that still exist.
    pub fn get_pending_erasure_count(&self) -> usize {
        let tombstones = self.tombstones.iter().filter(|tombstone| tombstone.is_due);
        tombstones.count() + self.obsolete_segments.len()
    }

    /// Counts the layers by which the tiers exceed their size.
    pub fn count_excess_layers(&self) -> usize {
        let mut tiers = Vec::from_iter(self.layers.iter().map(|layer| self.compute_tier(layer)));
        tiers.sort_unstable();
        let count_excess = |tier: &[u32]| tier.len().saturating_sub(TIER_FACTOR as usize);
        tiers.chunk_by(u32::eq).map(count_excess).sum()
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
        let sealed_files = self.sealed_files.iter().map(|(&id, file)| {
            (
                id,
                SealedFile {
                    segment: get_metadata(&file.segment),
                    garbage_bytes: file.garbage_bytes,
                },
            )
        });
        let metadata = LayoutMetadata {
            sealed_files: sealed_files.collect(),
            scrub_number: self.scrub_number,
            generation: self.generation,
            next_segment_number: self.next_segment_number,
            layers: self.layers.iter().map(list_metadata).collect(),
            tombstones: self.list_flushed_tombstones().cloned().collect(),
        };
        Some((metadata, mem::take(&mut self.obsolete_segments)))
    }

    /// A shard transfer or a storm fills the memtable with long runs of large values. Sealing those
    /// at once saves all their rewrites.
    pub(super) fn create_flush_output(&mut self, memtable: &FrozenMemtable) -> SegmentOutput {
        let mut output = self.create_output(memtable.generation);
        let min_run_bytes = self.config.memtable_bytes / MAX_SEALED_RUN_COUNT;
        let run_sizes =
            (memtable.large_value_bytes.iter()).filter(|&&bytes| bytes >= min_run_bytes);
        if run_sizes.sum::<usize>() >= self.config.memtable_bytes / 2 {
            output.sealed_value_bytes = self.config.sealed_value_bytes;
        }
        output
    }

    fn create_output(&mut self, generation: u64) -> SegmentOutput {
        self.next_segment_number += 2;
        SegmentOutput {
            number: self.next_segment_number - 2,
            generation,
            block_bytes: self.config.block_bytes,
            max_bytes: u64::MAX,
            sealed_value_bytes: usize::MAX,
            keeps_deletions: true,
            segment: None,
            sealed_file: None,
            dropped_references: Vec::new(),
            next_key: None,
        }
    }

    pub(super) fn complete_flush(&mut self, mut output: SegmentOutput) {
        self.update_sealed_files(&mut output);
        self.generation = output.generation;
        Arc::make_mut(&mut self.layers).extend(output.segment.map(|segment| vec![segment]));
        self.is_changed = true;
    }

    /// The layers come first, so that no reference outlives its sealed value.
    /// While merges are postponed, it also frees the parts of their inputs that they have copied.
    pub fn poll_erasure(&mut self, are_merges_postponed: bool) -> Option<ErasureJob> {
        let due_tombstones = Vec::from_iter(
            self.list_flushed_tombstones()
                .filter(|tombstone| tombstone.is_due),
        );
        let in_layers = self.layers.iter().flatten().find_map(|segment| {
            let is_rewrite_required = !segment.lost_offsets.is_empty()
                || (are_merges_postponed
                    && segment.metadata.start_key > segment.metadata.first_key);
            (is_rewrite_required
                || due_tombstones
                    .iter()
                    .any(|tombstone| tombstone.applies_to(segment)))
            .then_some((segment, is_rewrite_required, None))
        });
        let (segment, is_rewrite_required, sealed_id) = in_layers.or_else(|| {
            self.sealed_files.iter().find_map(|(&id, file)| {
                (file.needs_rewrite()
                    || due_tombstones
                        .iter()
                        .any(|tombstone| file.needs_erasure(tombstone)))
                .then(|| (&file.segment, file.needs_rewrite(), Some(id)))
            })
        })?;
        let tombstones = self.list_flushed_tombstones();
        let tombstones = tombstones.filter(|tombstone| tombstone.applies_to(segment));
        Some(ErasureJob {
            segment: segment.clone(),
            tombstones: tombstones.cloned().collect(),
            is_rewrite_required,
            references: sealed_id.map(|id| (id, self.layers.clone())),
            output: self.create_output(self.generation),
        })
    }

    pub fn complete_erasure(&mut self, mut job: ErasureJob) {
        self.update_sealed_files(&mut job.output);
        let is_input = |segment: &Segment| segment.metadata.number == job.segment.metadata.number;
        let is_file_kept = job.output.segment.as_ref().is_some_and(is_input);
        if let Some((id, _)) = job.references {
            let previous = self.sealed_files.remove(&id).filter(|_| is_file_kept);
            let garbage_bytes = previous.map_or(0, |file| file.garbage_bytes);
            self.sealed_files.extend(job.output.segment.map(|segment| {
                (
                    id,
                    SealedFile {
                        segment,
                        garbage_bytes,
                    },
                )
            }));
        } else {
            let (index, layer) = (Arc::make_mut(&mut self.layers).iter_mut())
                .find_map(|layer| Some((layer.iter().position(is_input)?, layer)))
                .expect("no other job replaces a segment during an erasure");
            layer.splice(index..=index, job.output.segment);
        }
        if !is_file_kept {
            self.obsolete_segments.push(job.segment);
        }
        self.is_changed = true;
    }

    /// Returns the next step of the newest compaction, which it starts if a tier is full.
    pub fn poll_compaction(&mut self) -> Option<CompactionJob> {
        if let Some(inputs) = self.select_layers() {
            self.compactions.push(inputs);
            Arc::make_mut(&mut self.layers).push(Layer::new());
        }
        let inputs = self.compactions.last()?.clone();
        let max_bytes = self.config.segment_bytes as u64;
        let segments = self.layers[inputs.start..=inputs.end].iter().flatten();
        let is_large = segments.map(Segment::get_byte_count).sum::<u64>()
            >= MIN_SEALING_SEGMENT_COUNT * max_bytes;
        Some(CompactionJob {
            tombstones: self.list_flushed_tombstones().cloned().collect(),
            output: SegmentOutput {
                max_bytes,
                sealed_value_bytes: if is_large {
                    self.config.sealed_value_bytes
                } else {
                    usize::MAX
                },
                keeps_deletions: inputs.start > 0,
                ..self.create_output(self.generation)
            },
            layers: self.layers[inputs].to_vec(),
        })
    }

    pub fn complete_compaction_step(&mut self, mut job: CompactionJob) {
        self.update_sealed_files(&mut job.output);
        self.is_changed = true;
        let inputs = self
            .compactions
            .last()
            .expect("a compaction is running")
            .clone();
        let layers = Arc::make_mut(&mut self.layers);
        layers[inputs.end].extend(job.output.segment);
        let Some(next_key) = job.output.next_key else {
            self.compactions.pop();
            return self
                .obsolete_segments
                .extend(layers.drain(inputs).flatten());
        };
        for layer in &mut layers[inputs] {
            let consumed_count =
                layer.partition_point(|segment| segment.metadata.last_key < next_key);
            self.obsolete_segments.extend(layer.drain(..consumed_count));
            if let Some(Segment { metadata, .. }) = layer.first_mut()
                && metadata.start_key < next_key
            {
                metadata.start_key = next_key.clone();
            }
        }
    }

    /// Leaves the input and output layers of the unfinished compactions as ordinary layers.
    pub fn cancel_compactions(&mut self) {
        self.compactions.clear();
        Arc::make_mut(&mut self.layers).retain(|layer| !layer.is_empty());
    }

    fn update_sealed_files(&mut self, output: &mut SegmentOutput) {
        for reference in &output.dropped_references {
            if let Some(file) = self.sealed_files.get_mut(&reference.id) {
                file.garbage_bytes += u64::from(reference.length);
            }
        }
        if let Some(segment) = output.sealed_file.take() {
            self.sealed_files.insert(
                segment.metadata.number,
                SealedFile {
                    segment,
                    garbage_bytes: 0,
                },
            );
        }
    }

    /// Segments must equal the state at a checkpoint, so only these tombstones may change them.
    fn list_flushed_tombstones(&self) -> impl Iterator<Item = &RangeTombstone> {
        let tombstones = self.tombstones.iter();
        tombstones.filter(|tombstone| tombstone.generation <= self.generation)
    }

    fn remove_completed_tombstones(&mut self) {
        Arc::make_mut(&mut self.tombstones).retain(|tombstone| {
            tombstone.generation > self.generation
                || self
                    .layers
                    .iter()
                    .flatten()
                    .any(|segment| tombstone.applies_to(segment))
                || self
                    .sealed_files
                    .values()
                    .any(|file| file.needs_erasure(tombstone))
        });
    }

    /// Returns the layers of the lowest full tier together with all newer, smaller layers.
    fn select_layers(&self) -> Option<Range<usize>> {
        let running = self.compactions.last();
        let first_index = running.map_or(0, |inputs| inputs.end + 1);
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
