//! Schedules the periodic verification of all segments.
//!
//! Most data is never read again, so without it damage could accumulate on every replica before
//! any of them noticed.

use super::jobs::ScrubJob;
use super::layout::Layout;
use crate::config::StorageConfig;

pub(crate) struct Scrubber {
    config: StorageConfig,
    /// The segments that the current pass has not verified yet.
    segment_numbers: Vec<u64>,
    ticks_until_next_pass: u64,
    /// Verified bytes that the rate limit has not accounted for yet.
    excess_bytes: u64,
}

impl Scrubber {
    pub fn new(config: StorageConfig, layout: &Layout) -> Self {
        let segments = layout.list_segments();
        Self {
            config,
            segment_numbers: segments.map(|segment| segment.metadata.number).collect(),
            ticks_until_next_pass: config.scrub_interval_ticks,
            excess_bytes: 0,
        }
    }

    pub fn handle_tick(&mut self, layout: &Layout) {
        let bytes_per_tick = self.config.scrub_bytes_per_tick as u64;
        self.excess_bytes = self.excess_bytes.saturating_sub(bytes_per_tick);
        self.ticks_until_next_pass = self.ticks_until_next_pass.saturating_sub(1);
        if self.ticks_until_next_pass == 0 && self.segment_numbers.is_empty() {
            *self = Self::new(self.config, layout);
        }
    }

    pub fn poll_job(&mut self, layout: &Layout) -> Option<ScrubJob> {
        while self.excess_bytes < self.config.scrub_bytes_per_tick as u64 {
            let number = self.segment_numbers.pop()?;
            let mut segments = layout.list_segments();
            if let Some(segment) = segments.find(|segment| segment.metadata.number == number) {
                self.excess_bytes += segment.get_byte_count();
                let segment = segment.clone();
                return Some(ScrubJob { segment });
            }
        }
        None
    }
}
