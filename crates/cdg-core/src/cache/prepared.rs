//! Merge work that is done while a download is still in progress.

use cdg_delta::FileId;
use cdg_text::{Overlay, PatchBuilder};
use rustc_hash::FxHashMap;

use super::map_items;
use crate::{Document, Result, Source};

/// One step takes about 5 ms, so that it delays no local edit for long.
const STEP_DELTA_COUNT: u32 = 100_000;
/// Less is merged quickly enough when it is read.
const MIN_STEP_DELTA_COUNT: u32 = 1000;

#[derive(Default)]
pub(crate) struct PreparedMerges {
    files: FxHashMap<FileId, Overlay>,
    byte_count: usize,
}

impl PreparedMerges {
    pub fn take_overlay(&mut self, file: FileId) -> Overlay {
        let overlay = self.files.remove(&file).unwrap_or_default();
        self.byte_count -= overlay.get_memory_bytes();
        overlay
    }
}

impl<S: Source> Document<S> {
    /// Decodes and composes one step of the runs from `position` on, so that a later read merges
    /// them sooner. Returns the position of the next step, or `None` if none is worthwhile.
    pub fn prepare_merges(&mut self, position: u64) -> Result<Option<u64>> {
        let index = &self.index;
        let records = index.runs.list_records();
        let records = &records[records.partition_point(|record| record.position < position)..];
        let mut series = FxHashMap::<_, Vec<_>>::default();
        let (mut delta_count, mut next_position) = (0u32, None);
        for actor_records in
            records.chunk_by(|left, right| left.get_id().actor == right.get_id().actor)
        {
            if delta_count >= STEP_DELTA_COUNT {
                next_position = Some(actor_records[0].position);
                break;
            }
            for record in actor_records {
                // A rename or another change without splices would never match a merged fork.
                if let Some(file) = record.file.map(|file| &index.files[file])
                    && file
                        .splice_runs
                        .binary_search_by_key(&record.position, |&run| index.runs[run].position)
                        .is_ok()
                {
                    series.entry(file.id).or_default().push(*record);
                    delta_count = delta_count.saturating_add(record.delta_count);
                }
            }
        }
        if delta_count < MIN_STEP_DELTA_COUNT
            || self.prepared.byte_count >= self.options.weave_cache_bytes
        {
            return Ok(None);
        }
        let (files, series): (Vec<_>, Vec<_>) = series.into_iter().unzip();
        let runs = self.loader.load_splice_runs(index, series)?;
        let jobs = files
            .into_iter()
            .zip(runs)
            .map(|(file, runs)| (file, self.prepared.take_overlay(file), runs));
        let results = map_items(
            jobs.collect(),
            self.options.is_parallel,
            |(file, mut overlay, runs)| {
                overlay.add_runs(&mut PatchBuilder::default(), &index.graph, runs);
                (file, overlay)
            },
        );
        for (file, overlay) in results {
            self.prepared.byte_count += overlay.get_memory_bytes();
            self.prepared.files.insert(file, overlay);
        }
        Ok(next_position)
    }
}
