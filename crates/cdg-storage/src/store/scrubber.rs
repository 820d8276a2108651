//! Schedules the periodic verification of all segments.
//!
//! Most data is never read again, so without it damage could accumulate on every replica before
//! any of them noticed. A pass visits the segments in the order of their numbers, and the manifest
//! stores the next one. It reads in one tick out of ten, so it takes at most a tenth of any disk.

use std::mem;

use super::jobs::ScrubJob;
use super::layout::Layout;
use crate::config::StorageConfig;
use crate::key::Key;

const IDLE_TICKS_PER_ACTIVE_TICK: u64 = 9;
const MAX_STEP_BYTES: usize = 1 << 20;

pub(crate) struct Scrubber {
    config: StorageConfig,
    /// The current pass covers the segments below this number; 0 between passes.
    end_number: u64,
    /// The segment that is partly verified, and its first unverified key.
    position: Option<(u64, Key)>,
    ticks_until_next_pass: u64,
    idle_ticks: u64,
    /// The bytes of the jobs that started in this tick.
    tick_bytes: u64,
    is_job_running: bool,
}

impl Scrubber {
    pub fn new(config: StorageConfig, layout: &Layout) -> Self {
        Self {
            config,
            end_number: layout.next_segment_number,
            position: None,
            ticks_until_next_pass: config.scrub_interval_ticks,
            idle_ticks: 0,
            tick_bytes: 0,
            is_job_running: false,
        }
    }

    pub fn handle_tick(&mut self, layout: &Layout) {
        if mem::take(&mut self.tick_bytes) > 0 || self.is_job_running {
            self.idle_ticks += IDLE_TICKS_PER_ACTIVE_TICK;
        } else {
            self.idle_ticks = self.idle_ticks.saturating_sub(1);
        }
        self.ticks_until_next_pass = self.ticks_until_next_pass.saturating_sub(1);
        if self.ticks_until_next_pass == 0 && self.end_number == 0 {
            *self = Self::new(self.config, layout);
        }
    }

    pub fn poll_job(&mut self, layout: &mut Layout) -> Option<ScrubJob> {
        if self.end_number == 0
            || self.idle_ticks > 0
            || self.tick_bytes >= self.config.scrub_bytes_per_tick as u64
        {
            return None;
        }
        let numbers = layout.get_scrub_number()..self.end_number;
        let mut remaining = layout.get_files().files.range(numbers.start..);
        let first = remaining
            .next()
            .filter(|(number, _)| numbers.contains(number));
        let Some(segment) = first.map(|(_, file)| file.segment.clone()) else {
            self.end_number = 0;
            layout.set_scrub_number(0);
            return None;
        };
        let max_bytes = self.config.scrub_bytes_per_tick.min(MAX_STEP_BYTES);
        self.tick_bytes += segment.get_byte_count().min(max_bytes as u64);
        self.is_job_running = true;
        let position = self
            .position
            .take()
            .filter(|(number, _)| *number == segment.metadata.number);
        Some(ScrubJob {
            segment,
            max_bytes,
            next_key: position.map(|(_, key)| key),
        })
    }

    /// After a failure, the same segment is verified again.
    pub fn cancel_job(&mut self) {
        self.is_job_running = false;
    }

    /// Returns the size of the segment if `job` has finished it, and otherwise 0.
    pub fn complete_job(&mut self, layout: &mut Layout, job: ScrubJob) -> u64 {
        let number = job.segment.metadata.number;
        self.is_job_running = false;
        self.position = job.next_key.map(|key| (number, key));
        if self.position.is_some() {
            return 0;
        }
        layout.set_scrub_number(number + 1);
        job.segment.get_byte_count()
    }
}
