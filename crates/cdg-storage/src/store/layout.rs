//! The set of live segments, and the policy that decides which of them to rewrite.
//!
//! A flush adds a layer. Layers of similar size form a tier, and a full tier is merged into one
//! layer, so the number of layers and the write amplification are logarithmic in the data size.
//!
//! A compaction proceeds one output segment at a time, and each step frees the input that it has
//! consumed. Between two steps, an erasure or a compaction of newer layers may run, so a large
//! compaction never lets small layers accumulate.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use super::erasure::{ErasureJob, Sweep};
use super::files::{FileMap, FileMetadata, FileRole, FileSet};
use super::jobs::{CompactionJob, SegmentOutput};
use super::memtable::FrozenMemtable;
use super::sealed::has_excess_garbage;
use super::tombstone::RangeTombstone;
use crate::config::StorageConfig;
use crate::error::{Damage, Result, StorageError};
use crate::file::{Directory, FileName};
use crate::key::ShardId;
use crate::segment::{Layer, Segment};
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
/// The sealed files whose garbage one call updates.
const MAX_GARBAGE_UPDATE_COUNT: usize = 64;

/// What the manifest records about the store, apart from its files.
#[derive(Clone, Debug, Default)]
pub(crate) struct LayoutMetadata {
    /// The generation of the last flushed memtable.
    pub generation: u64,
    pub next_segment_number: u64,
    /// From oldest to newest.
    pub layer_ids: Vec<u64>,
    /// The scrubber has verified the segments below this number in its current pass.
    pub scrub_number: u64,
    pub tombstones: Vec<RangeTombstone>,
}

/// The input of the next manifest.
#[derive(Default)]
pub(crate) struct LayoutChanges {
    pub metadata: LayoutMetadata,
    pub files: FileMap,
    /// The files that differ from the previous manifest, in any order and with repetitions.
    pub changed_numbers: Vec<u64>,
    /// The segments to remove once the manifest is durable.
    pub obsolete_segments: Vec<Arc<Segment>>,
}

pub(crate) struct Layout {
    config: StorageConfig,
    /// The generation of the last flushed memtable.
    generation: u64,
    pub(super) next_segment_number: u64,
    scrub_number: u64,
    /// Nothing is rewritten until this generation is flushed, whose checkpoint records all damage.
    damage_generation: u64,
    files: FileSet,
    /// The files that are rewritten for their lost blocks, and the sealed ones that are for their garbage.
    damaged_numbers: BTreeSet<u64>,
    garbage_numbers: BTreeSet<u64>,
    /// The results of jobs: for some sealed files, the size of values without a reference.
    uncounted_garbage: Vec<BTreeMap<u64, u64>>,
    sweep: Option<Sweep>,
    /// Includes the tombstones of memtables that are not flushed yet.
    pub(super) tombstones: Arc<Vec<RangeTombstone>>,
    /// The time until all tombstones are due.
    erasure_delay_ticks: u32,
    /// The shards that may have a tombstone that is not due.
    delayed_shards: BTreeSet<ShardId>,
    /// The input layers of each unfinished compaction, oldest first. The next layer is its output.
    compactions: Vec<Range<usize>>,
    /// Replaced segments that the durable manifest may still refer to.
    obsolete_segments: Vec<Arc<Segment>>,
    /// Whether the metadata changed since [`Self::take_changes`].
    is_changed: bool,
}

impl Layout {
    pub fn open(
        directory: &Directory,
        config: StorageConfig,
        metadata: LayoutMetadata,
        mut stored_files: Vec<FileMetadata>,
    ) -> Result<Self> {
        let (mut files, mut garbage_numbers) = (FileSet::default(), BTreeSet::new());
        files.layers = Arc::new(metadata.layer_ids.iter().copied().map(Layer::new).collect());
        stored_files.sort_unstable_by(|left, right| left.1.last_key.cmp(&right.1.last_key));
        for (role, segment) in stored_files {
            let (number, segment) = (segment.number, Segment::open(directory, segment)?);
            if number >= metadata.next_segment_number || !files.has_room_for(role, &segment) {
                let reason = format!("segment {number} does not fit the other files");
                return Err(StorageError::new_corrupt(FileName::Manifest, reason));
            }
            if matches!(role, FileRole::Sealed { garbage_bytes, .. } if has_excess_garbage(&segment, garbage_bytes))
            {
                garbage_numbers.insert(number);
            }
            files.insert(role, segment);
        }
        files.changed_numbers.clear();
        Ok(Self {
            config,
            scrub_number: metadata.scrub_number,
            damage_generation: 0,
            files,
            damaged_numbers: BTreeSet::new(),
            garbage_numbers,
            uncounted_garbage: Vec::new(),
            sweep: None,
            generation: metadata.generation,
            next_segment_number: metadata.next_segment_number,
            tombstones: Arc::new(metadata.tombstones),
            erasure_delay_ticks: 0,
            delayed_shards: BTreeSet::new(),
            compactions: Vec::new(),
            obsolete_segments: Vec::new(),
            is_changed: false,
        })
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    pub fn get_layer_count(&self) -> usize {
        self.files.layers.len()
    }

    pub fn get_files(&self) -> &FileSet {
        &self.files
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
        let file = self.files.files.get(&damage.segment_number);
        if file.is_none_or(|file| file.segment.lost_offsets.contains(&damage.offset)) {
            return false;
        }
        (self.files).update_file(damage.segment_number, |_, segment| {
            segment.lost_offsets.push(damage.offset)
        });
        self.damaged_numbers.insert(damage.segment_number);
        (self.damage_generation, self.erasure_delay_ticks) = (generation, 0);
        true
    }

    pub fn get_damage_generation(&self) -> u64 {
        self.damage_generation
    }

    pub fn handle_tick(&mut self, space_level: SpaceLevel) {
        self.count_garbage();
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
        let (tombstones, shard) = (Arc::make_mut(&mut self.tombstones), tombstone.start.shard);
        if !tombstone.is_due {
            self.erasure_delay_ticks = ERASURE_DELAY_TICKS;
            self.delayed_shards.insert(shard);
        } else if self.delayed_shards.remove(&shard) {
            // The deleted values may be copies of what is erased now.
            for earlier in tombstones.iter_mut() {
                earlier.is_due |= earlier.start.shard == shard;
            }
        }
        tombstones.push(tombstone);
    }

    /// Returns the number of due range tombstones, and of replaced segments that still exist.
    pub fn get_pending_erasure_count(&self) -> usize {
        let tombstones = self.tombstones.iter().filter(|tombstone| tombstone.is_due);
        tombstones.count() + self.obsolete_segments.len()
    }

    /// Counts the layers by which the tiers exceed their size.
    pub fn count_excess_layers(&self) -> usize {
        let mut tiers = Vec::from_iter(
            self.files
                .layers
                .iter()
                .map(|layer| self.compute_tier(layer)),
        );
        tiers.sort_unstable();
        let count_excess = |tier: &[u32]| tier.len().saturating_sub(TIER_FACTOR as usize);
        tiers.chunk_by(u32::eq).map(count_excess).sum()
    }

    /// Makes the next call of [`Self::take_changes`] return the metadata.
    pub fn mark_changed(&mut self) {
        self.is_changed = true;
    }

    /// Returns `None` unless something has changed since the last call.
    pub fn take_changes(&mut self) -> Option<LayoutChanges> {
        if !mem::take(&mut self.is_changed) {
            return None;
        }
        if self.compactions.is_empty() {
            self.files.remove_empty_layers();
        }
        Some(LayoutChanges {
            metadata: LayoutMetadata {
                scrub_number: self.scrub_number,
                generation: self.generation,
                next_segment_number: self.next_segment_number,
                layer_ids: self.files.layers.iter().map(|layer| layer.id).collect(),
                tombstones: self.list_flushed_tombstones().cloned().collect(),
            },
            files: self.files.files.clone(),
            changed_numbers: mem::take(&mut self.files.changed_numbers),
            obsolete_segments: mem::take(&mut self.obsolete_segments),
        })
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
            dropped_bytes: Default::default(),
            next_key: None,
        }
    }

    pub(super) fn complete_flush(&mut self, mut output: SegmentOutput) {
        self.update_sealed_files(&mut output);
        self.generation = output.generation;
        if let Some(segment) = output.segment {
            let id = self.files.add_layer();
            self.files.insert(FileRole::Layer { id }, segment);
        }
        self.is_changed = true;
    }

    /// Rewrites a damaged file, or else continues or starts a sweep, or else frees garbage. While merges are
    /// postponed, it also frees the parts of their inputs that they have copied.
    pub fn poll_erasure(&mut self, are_merges_postponed: bool) -> Option<ErasureJob> {
        let first_segments = self.files.layers.iter().filter_map(Layer::get_first);
        let copied_numbers = first_segments
            .filter(|segment| {
                are_merges_postponed && segment.metadata.start_key > segment.metadata.first_key
            })
            .map(|segment| segment.metadata.number);
        let required_number = self
            .damaged_numbers
            .iter()
            .copied()
            .chain(copied_numbers)
            .next();
        let is_due = |tombstone: &RangeTombstone| {
            tombstone.is_due && tombstone.generation <= self.generation
        };
        if self.sweep.is_none() && self.tombstones.iter().any(is_due) {
            for tombstone in Arc::make_mut(&mut self.tombstones) {
                tombstone.is_swept = is_due(tombstone);
            }
            self.sweep = Some(Sweep::new(self.next_segment_number));
        }
        let input_number = match (required_number, self.sweep) {
            (None, None) => Some(*self.garbage_numbers.first()?),
            (number, _) => number,
        };
        Some(ErasureJob {
            files: self.files.files.clone(),
            layers: self.files.layers.clone(),
            tombstones: self.list_flushed_tombstones().cloned().collect(),
            input_number,
            sweep: self.sweep,
            is_sweeping: input_number.is_none(),
            output: self.create_output(self.generation),
        })
    }

    pub fn complete_erasure(&mut self, mut job: ErasureJob) {
        if let Some(number) = job.input_number {
            self.update_sealed_files(&mut job.output);
            let role = match self.retire_file(number) {
                FileRole::Sealed { id, .. } => {
                    for map in &mut self.uncounted_garbage {
                        map.remove(&id);
                    }
                    FileRole::Sealed {
                        id,
                        garbage_bytes: 0,
                    }
                }
                role => role,
            };
            if let Some(segment) = job.output.segment {
                self.files.insert(role, segment);
            }
            self.is_changed = true;
        }
        self.sweep = job.sweep;
        if job.is_sweeping && self.sweep.is_none() {
            Arc::make_mut(&mut self.tombstones).retain(|tombstone| !tombstone.is_swept);
            self.is_changed = true;
        }
    }

    /// Returns the role that the file had.
    fn retire_file(&mut self, number: u64) -> FileRole {
        let file = self.files.remove(number);
        self.damaged_numbers.remove(&number);
        self.garbage_numbers.remove(&number);
        self.obsolete_segments.push(file.segment);
        file.role
    }

    /// Returns the next step of the newest compaction, which it starts if a tier is full.
    pub fn poll_compaction(&mut self) -> Option<CompactionJob> {
        if let Some(inputs) = self.select_layers() {
            self.compactions.push(inputs);
            self.files.add_layer();
        }
        let inputs = self.compactions.last()?.clone();
        let max_bytes = self.config.segment_bytes as u64;
        let layers = self.files.layers[inputs.start..=inputs.end].iter();
        let is_large =
            layers.map(Layer::get_byte_count).sum::<u64>() >= MIN_SEALING_SEGMENT_COUNT * max_bytes;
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
            layers: self.files.layers[inputs].to_vec(),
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
        if let Some(segment) = job.output.segment {
            let id = self.files.layers[inputs.end].id;
            self.files.insert(FileRole::Layer { id }, segment);
        }
        let next_key = job.output.next_key;
        for index in inputs.clone() {
            while let Some(segment) = self.files.layers[index].get_first() {
                let (metadata, number) = (&segment.metadata, segment.metadata.number);
                let Some(next_key) = next_key.as_ref().filter(|&key| *key <= metadata.last_key)
                else {
                    self.retire_file(number);
                    continue;
                };
                if metadata.start_key < *next_key {
                    (self.files).update_file(number, |_, segment| {
                        segment.metadata.start_key = next_key.clone()
                    });
                }
                break;
            }
        }
        if next_key.is_none() {
            self.compactions.pop();
            Arc::make_mut(&mut self.files.layers).drain(inputs);
        }
    }

    /// Leaves the input and output layers of the unfinished compactions as ordinary layers.
    pub fn cancel_compactions(&mut self) {
        self.compactions.clear();
        self.files.remove_empty_layers();
    }

    fn update_sealed_files(&mut self, output: &mut SegmentOutput) {
        self.uncounted_garbage
            .push(mem::take(&mut output.dropped_bytes));
        self.count_garbage();
        if let Some(segment) = output.sealed_file.take() {
            let id = segment.metadata.number;
            self.files.insert(
                FileRole::Sealed {
                    id,
                    garbage_bytes: 0,
                },
                segment,
            );
        }
    }

    /// Adds some of `uncounted_garbage` to its sealed files. A restart loses the rest, which only delays rewrites.
    fn count_garbage(&mut self) {
        let maps = self.uncounted_garbage.iter_mut();
        let entries = maps.flat_map(|map| std::iter::from_fn(|| map.pop_first()));
        for (id, dropped_bytes) in entries.take(MAX_GARBAGE_UPDATE_COUNT) {
            let Some(number) = self
                .files
                .sealed_files
                .get(&id)
                .map(|file| file.metadata.number)
            else {
                continue;
            };
            self.files.update_file(number, |role, segment| {
                if let FileRole::Sealed { garbage_bytes, .. } = role {
                    *garbage_bytes += dropped_bytes;
                    self.garbage_numbers
                        .extend(has_excess_garbage(segment, *garbage_bytes).then_some(number));
                }
            });
        }
        self.uncounted_garbage.retain(|map| !map.is_empty());
    }

    /// Segments must equal the state at a checkpoint, so only these tombstones may change them.
    fn list_flushed_tombstones(&self) -> impl Iterator<Item = &RangeTombstone> {
        let tombstones = self.tombstones.iter();
        tombstones.filter(|tombstone| tombstone.generation <= self.generation)
    }

    /// Returns the layers of the lowest full tier together with all newer, smaller layers.
    fn select_layers(&self) -> Option<Range<usize>> {
        let running = self.compactions.last();
        let first_index = running.map_or(0, |inputs| inputs.end + 1);
        let candidates = self.files.layers[first_index..].iter().rev();
        let tiers: Vec<u32> = candidates.map(|layer| self.compute_tier(layer)).collect();
        (0..=*tiers.iter().max()?).find_map(|max_tier| {
            let selected = tiers.iter().take_while(|tier| **tier <= max_tier);
            let layer_count = selected.clone().count();
            let is_full = selected.filter(|tier| **tier == max_tier).count() as u64 >= TIER_FACTOR;
            (is_full || layer_count >= MAX_UNMERGED_LAYER_COUNT)
                .then(|| self.get_layer_count() - layer_count..self.get_layer_count())
        })
    }

    fn compute_tier(&self, layer: &Layer) -> u32 {
        let unit_bytes = (self.config.memtable_bytes as u64).div_ceil(TIER_FACTOR.pow(3));
        (layer.get_byte_count() / unit_bytes)
            .max(1)
            .ilog(TIER_FACTOR)
    }
}
