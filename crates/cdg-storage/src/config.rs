//! Size limits of the log, the memtable and the segments.

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// None of these values affects the file formats, so they may change between restarts.
#[derive(Clone, Copy, Debug)]
pub struct StorageConfig {
    /// The memtable size that requires a checkpoint. Writes stall at twice this size.
    pub memtable_bytes: usize,
    /// The log size that requires a checkpoint. It bounds the replay time after a restart.
    pub max_log_bytes: usize,
    /// A log file grows in zero-filled steps of this size, so most syncs write no metadata.
    pub log_extension_bytes: usize,
    /// The uncompressed size of a segment block. Larger values are stored outside the blocks.
    pub block_bytes: usize,
    /// The size at which a compaction starts its next segment file.
    pub segment_bytes: usize,
    /// Values of at least this size move to sealed files, which compactions never rewrite.
    pub sealed_value_bytes: usize,
    /// With more files, a manifest of version 4 moves their descriptions to an append-only list.
    pub max_manifest_file_count: usize,
    /// The free space that is kept for erasures, compactions and administrative writes.
    pub reserve_bytes: usize,
    /// The memory budget for decoded blocks.
    pub block_cache_bytes: usize,
    /// The most bytes that the background verification reads in one of its active ticks.
    pub scrub_bytes_per_tick: usize,
    /// The interval between two verifications of all segments. The first starts at open.
    pub scrub_interval_ticks: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            memtable_bytes: 64 * MIB,
            max_log_bytes: 128 * MIB,
            log_extension_bytes: 512 * KIB,
            block_bytes: 8 * KIB,
            segment_bytes: 128 * MIB,
            sealed_value_bytes: 2560,
            max_manifest_file_count: 1024,
            reserve_bytes: 1024 * MIB,
            block_cache_bytes: 64 * MIB,
            scrub_bytes_per_tick: 64 * MIB,
            scrub_interval_ticks: 24 * 60 * 60 * 10,
        }
    }
}

impl StorageConfig {
    /// Lowers the sizes on a small disk, so that a checkpoint or a rewrite fits in the reserve.
    pub(crate) fn fit_disk(mut self, total_bytes: u64) -> Self {
        for (size_bytes, divisor) in [
            (&mut self.reserve_bytes, 5),
            (&mut self.memtable_bytes, 32),
            (&mut self.max_log_bytes, 32),
            (&mut self.segment_bytes, 64),
        ] {
            *size_bytes = (total_bytes / divisor).clamp(1, *size_bytes as u64) as usize;
        }
        self
    }

    /// Returns the free space that temporary copies must leave on a disk of `total_bytes`. It exceeds
    /// the reserve, so that they never make the node refuse uploads.
    pub fn compute_min_free_bytes(self, total_bytes: u64) -> u64 {
        2 * self.fit_disk(total_bytes).reserve_bytes as u64
    }

    /// Returns sizes that make tests cross every boundary after a few writes.
    pub fn new_tiny() -> Self {
        Self {
            memtable_bytes: 4 * KIB,
            max_log_bytes: 16 * KIB,
            log_extension_bytes: 256,
            block_bytes: 128,
            segment_bytes: 2 * KIB,
            sealed_value_bytes: 72,
            max_manifest_file_count: 1,
            reserve_bytes: 64 * KIB,
            block_cache_bytes: 8 * KIB,
            scrub_bytes_per_tick: 16 * KIB,
            scrub_interval_ticks: 50,
        }
    }
}
