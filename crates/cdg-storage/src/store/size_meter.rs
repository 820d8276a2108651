//! Measures the stored size of each shard in jobs, while the caller needs it.

use std::collections::BTreeMap;
use std::mem;

use super::Layout;
use super::files::FileMap;
use crate::segment::ShardSizes;

/// A job keeps its segments on disk, and delays compactions.
const MAX_JOB_SEGMENT_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct SizeMeter {
    is_requested: bool,
    /// Whether the next job only frees `segment_sizes`.
    is_cleared: bool,
    /// By segment number. The running job has them.
    segment_sizes: BTreeMap<u64, ShardSizes>,
    pub totals: Option<ShardSizes>,
}

pub(crate) struct MeasurementJob {
    files: FileMap,
    segment_sizes: BTreeMap<u64, ShardSizes>,
    /// Otherwise it only frees `segment_sizes`.
    is_measurement: bool,
    /// The result, unless some files remain.
    totals: Option<ShardSizes>,
}

impl MeasurementJob {
    pub fn run(&mut self) {
        let (files, sizes) = (mem::take(&mut self.files), &mut self.segment_sizes);
        sizes.retain(|number, _| files.contains_key(number));
        let new_files = files
            .iter()
            .filter(|(number, _)| !sizes.contains_key(number));
        for (&number, file) in Vec::from_iter(new_files.take(MAX_JOB_SEGMENT_COUNT)) {
            sizes.insert(number, file.segment.measure_shards());
        }
        if sizes.len() == files.len() {
            let totals = self.totals.insert(ShardSizes::new());
            for (&shard, byte_count) in sizes.values().flatten() {
                *totals.entry(shard).or_default() += byte_count;
            }
        }
    }
}

impl SizeMeter {
    pub fn request_totals(&mut self) {
        (self.is_requested, self.is_cleared) = (true, false);
    }

    pub fn clear(&mut self) {
        (self.is_requested, self.is_cleared, self.totals) = (false, true, None);
    }

    pub fn poll_job(&mut self, layout: &Layout) -> Option<MeasurementJob> {
        let files = match self.is_requested {
            true => layout.get_files().files.clone(),
            false if self.is_cleared && !self.segment_sizes.is_empty() => FileMap::new(),
            false => return None,
        };
        Some(MeasurementJob {
            files,
            segment_sizes: mem::take(&mut self.segment_sizes),
            is_measurement: self.is_requested,
            totals: None,
        })
    }

    pub fn complete_job(&mut self, job: MeasurementJob) {
        if job.totals.is_some() && self.is_requested && job.is_measurement {
            (self.totals, self.is_requested) = (job.totals, false);
        }
        self.segment_sizes = job.segment_sizes;
    }
}
