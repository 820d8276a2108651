//! The memory budget and the other settings of a document.

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The memory budget of all caches, of the index's old pages and of the runs that wait for their merge.
    /// The most recently used file and chunk stay even if they are larger.
    pub memory_budget_bytes: usize,
    /// Whether files are merged on the global `rayon` pool.
    pub is_parallel: bool,
    /// The number of replayed deltas at which a file's snapshot is worth rewriting. It is added
    /// again for each MiB of the merged file.
    pub snapshot_interval: u64,
    /// Whether stored snapshots are used. Verification turns this off to replay every delta.
    pub reads_snapshots: bool,
    /// Whether text and provenance may come from a head view until the document has merged them.
    pub reads_head_views: bool,
    /// The most characters that the history of one file may insert. The default is the maximum.
    pub max_history_length: u32,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            memory_budget_bytes: 320 << 20,
            is_parallel: true,
            snapshot_interval: 1024,
            reads_snapshots: true,
            reads_head_views: true,
            max_history_length: cdg_text::MAX_CONTENT_LENGTH,
        }
    }
}
