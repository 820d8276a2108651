//! Measures the stored size of each shard in jobs, while the caller needs it.

use std::collections::BTreeMap;

use super::Layout;
use crate::segment::{Segment, ShardSizes};

/// A job keeps its segments on disk, and delays compactions.
const MAX_JOB_SEGMENT_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct SizeMeter {
    is_requested: bool,
    /// By segment number.
    segment_sizes: BTreeMap<u64, ShardSizes>,
    pub totals: Option<ShardSizes>,
}

pub(crate) struct MeasurementJob {
    segments: Vec<Segment>,
    sizes: BTreeMap<u64, ShardSizes>,
}

impl MeasurementJob {
    pub fn run(&mut self) {
        for segment in self.segments.drain(..) {
            self.sizes
                .insert(segment.metadata.number, segment.measure_shards());
        }
    }
}

impl SizeMeter {
    pub fn request_totals(&mut self) {
        self.is_requested = true;
    }

    /// Returns a job for some new segments, or sets the totals if there are none.
    pub fn poll_job(&mut self, layout: &Layout) -> Option<MeasurementJob> {
        if !self.is_requested {
            return None;
        }
        let is_new =
            |segment: &&Segment| !self.segment_sizes.contains_key(&segment.metadata.number);
        let new_segments = layout.list_segments().filter(is_new);
        let segments = Vec::from_iter(new_segments.take(MAX_JOB_SEGMENT_COUNT).cloned());
        if !segments.is_empty() {
            let sizes = BTreeMap::new();
            return Some(MeasurementJob { segments, sizes });
        }
        let numbers = layout
            .list_segments()
            .map(|segment| segment.metadata.number);
        self.segment_sizes = numbers
            .filter_map(|number| self.segment_sizes.remove_entry(&number))
            .collect();
        let totals = self.totals.insert(ShardSizes::new());
        for (&shard, byte_count) in self.segment_sizes.values().flatten() {
            *totals.entry(shard).or_default() += byte_count;
        }
        self.is_requested = false;
        None
    }

    pub fn complete_job(&mut self, job: MeasurementJob) {
        self.segment_sizes.extend(job.sizes);
    }
}
