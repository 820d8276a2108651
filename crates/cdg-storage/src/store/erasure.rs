//! Erases what range tombstones delete, in *sweeps*.
//!
//! A sweep takes all tombstones that are due, and visits each older file once. A job looks up their ranges in
//! the files that overlap them, and rewrites the first that has an entry. Files without one are not changed, so
//! the manifest does not record the progress, and a restart repeats the lookups. The tombstones end with the
//! sweep, because every later file is written without their entries.

use std::sync::Arc;

use super::files::{FileMap, FileRole, StoredFile};
use super::jobs::SegmentOutput;
use super::merge::Merger;
use super::tombstone::RangeTombstone;
use crate::error::Result;
use crate::file::Directory;
use crate::key::{Key, KeyRange, KeyRef, get_successor};
use crate::segment::{BlockCache, Layer, Segment, SegmentCursor};

/// Holds the path to one key in every layer.
const LOOKUP_CACHE_BYTES: usize = 4 << 20;
/// Bounds the time for which a job delays compactions. Small in debug builds, so that tests reach it.
const MAX_JOB_LOOKUP_COUNT: usize = if cfg!(debug_assertions) { 16 } else { 8192 };

/// The progress of a sweep. The layers come first, so that no reference outlives its sealed value.
#[derive(Clone, Copy)]
pub(super) struct Sweep {
    is_in_sealed_files: bool,
    next_number: u64,
    /// The first segment number that was unused at its start.
    end_number: u64,
}

/// Rewrites at most one file, without its lost blocks and the entries that `tombstones` delete.
pub(crate) struct ErasureJob {
    pub(super) files: FileMap,
    /// They decide which values of a sealed file are still in use.
    pub(super) layers: Arc<Vec<Layer>>,
    pub(super) tombstones: Vec<RangeTombstone>,
    /// The number of the file to rewrite. A job of a sweep finds it.
    pub(super) input_number: Option<u64>,
    /// Where to start, and afterwards where to continue; `None` at the end of the sweep.
    pub(super) sweep: Option<Sweep>,
    pub(super) is_sweeping: bool,
    pub(super) output: SegmentOutput,
}

impl Sweep {
    pub fn new(end_number: u64) -> Self {
        Self {
            is_in_sealed_files: false,
            next_number: 0,
            end_number,
        }
    }
}

impl ErasureJob {
    pub fn run(&mut self, directory: &Directory) -> Result<()> {
        let cache = &BlockCache::new(LOOKUP_CACHE_BYTES);
        if self.is_sweeping {
            self.input_number = self.advance_sweep(cache)?;
        }
        let Some(StoredFile { role, segment }) =
            self.input_number.map(|number| &self.files[&number])
        else {
            return Ok(());
        };
        let mut merger = Merger::new(KeyRange::ALL, &self.tombstones, cache);
        merger.add_segment(segment)?;
        self.output
            .write_segment(directory, merger, |key| match role {
                FileRole::Sealed { id, .. } => {
                    Ok(find_sealed_id(&self.layers, key, cache)? == Some(*id))
                }
                FileRole::Layer { .. } => Ok(true),
            })
    }

    /// Returns the number of the next file with an entry that a tombstone of the sweep deletes.
    fn advance_sweep(&mut self, cache: &BlockCache) -> Result<Option<u64>> {
        let swept = Vec::from_iter(
            self.tombstones
                .iter()
                .filter(|tombstone| tombstone.is_swept),
        );
        let mut lookup_count = 0;
        while let Some(sweep) = &mut self.sweep {
            for (&number, file) in self.files.range(sweep.next_number..sweep.end_number) {
                if lookup_count >= MAX_JOB_LOOKUP_COUNT {
                    return Ok(None);
                }
                sweep.next_number = number + 1;
                let mut tombstones = swept
                    .iter()
                    .filter(|tombstone| tombstone.applies_to(&file.segment))
                    .peekable();
                if matches!(file.role, FileRole::Sealed { .. }) == sweep.is_in_sealed_files
                    && tombstones.peek().is_some()
                {
                    lookup_count += 1;
                    if has_entries(
                        &file.segment,
                        tombstones.map(|tombstone| tombstone.get_range()),
                        cache,
                    )? {
                        return Ok(Some(number));
                    }
                }
            }
            self.sweep = (!sweep.is_in_sealed_files).then_some(Sweep {
                is_in_sealed_files: true,
                next_number: 0,
                ..*sweep
            });
        }
        Ok(None)
    }
}

fn has_entries<'a>(
    segment: &Segment,
    ranges: impl Iterator<Item = KeyRange<'a>>,
    cache: &BlockCache,
) -> Result<bool> {
    // The entries before `start_key` are still in the file.
    let mut segment = segment.clone();
    segment.metadata.start_key = Key::default();
    let segment = Arc::new(segment);
    for range in ranges {
        let cursor = SegmentCursor::seek_in_segment(&segment, range, cache)?;
        if cursor.get_key().is_some_and(|key| key < range.end) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the sealed file that the newest entry of `key` refers to.
fn find_sealed_id(layers: &[Layer], key: KeyRef<'_>, cache: &BlockCache) -> Result<Option<u64>> {
    let (end, mut reference) = (get_successor(key.bytes), None);
    let mut merger = Merger::new(KeyRange::new(key.shard, key.bytes, Some(&end)), &[], cache);
    merger.add_layers(layers)?;
    merger.visit_entries(|_, source| {
        reference = source.get_sealed_reference();
        Ok(false)
    })?;
    Ok(reference.map(|reference| reference.id))
}
