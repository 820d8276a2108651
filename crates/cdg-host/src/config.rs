//! The host's limits and counters.

use cdg_wire::ReceiptKeys;

#[derive(Clone)]
pub struct HostConfig {
    /// The cluster is known not to come from a restore, whatever its timeline.
    pub is_unrestored: bool,
    pub shard_count: u32,
    /// The secret keys that authenticate blob receipts.
    pub receipt_keys: ReceiptKeys,
    /// The secret key that authenticates the results of blob redactions. It outlasts rotations and restores.
    pub result_key: [u8; 32],
    /// Reads the Unix time, which may jump. Without it, that is the monotonic time of
    /// [`crate::Host::handle_tick`].
    pub get_unix_ms: Option<fn() -> u64>,
    /// The size of the uncommitted writes at which uploads are refused with a retry delay. Bulk
    /// uploads are refused at three quarters of it, and one thread's uploads at half.
    pub max_pending_bytes: usize,
    /// The announced chunks that may be on their way to the node. A twelfth of `max_pending_bytes`
    /// limits it too.
    pub transfer_window_bytes: usize,
    /// The large uploads that may be between their validation and their commit. It grows while commits
    /// are fast.
    pub commit_window_bytes: usize,
    /// A smaller upload waits for no window.
    pub min_large_upload_bytes: usize,
    /// A busy host validates this many of a thread's uploads at once. Followers validate the others.
    pub local_validation_count: usize,
    /// The memory for the indexes of threads without sessions.
    pub thread_cache_bytes: usize,
    /// The memory for log entries that downloads have read.
    pub entry_cache_bytes: usize,
    /// The most payload that one connection may have in transit to its client.
    pub download_window_bytes: usize,
    /// The payload in transit that all downloads share equally, down to one piece
    /// each. More only lengthens the queues that acknowledgements and replication wait in.
    pub max_download_bytes: usize,
    /// The least log growth between two checkpoints of a thread's index.
    pub checkpoint_interval_bytes: u64,
    /// The number of small entries that are joined into one.
    pub join_entry_count: usize,
    /// The most bytes of one chunk that the host puts in a frame or a rewritten value.
    pub piece_bytes: usize,
    /// The decoded size at which a step of a redaction's rewrite or of a migration ends.
    pub rewrite_step_bytes: usize,
    /// The pieces of an unfinished upload are erased after this time without a new one.
    pub piece_expiry_ms: u64,
    /// A smaller transcript part always travels with its files part.
    pub min_separate_transcript_bytes: usize,
    /// A download waits for the bulk quota if sending it to all sessions of its thread would take at
    /// least this much.
    pub min_bulk_bytes: u64,
    /// The smallest download that is delegated to a follower.
    pub min_delegated_bytes: u64,
    /// A download is delegated only if sending it to all other sessions of its thread would take at
    /// least this much.
    pub min_fan_out_bytes: u64,
    /// A smaller payload is sent itself, also to a client with a cache.
    pub min_block_bytes: usize,
    /// The number of blocks whose keys and caches the node remembers.
    pub max_tracked_block_count: usize,
}

impl Default for HostConfig {
    fn default() -> Self {
        Self {
            is_unrestored: false,
            shard_count: 256,
            receipt_keys: ReceiptKeys::default(),
            result_key: [0; 32],
            get_unix_ms: None,
            max_pending_bytes: 128 << 20,
            transfer_window_bytes: 6 << 20,
            commit_window_bytes: 4 << 20,
            min_large_upload_bytes: 16 << 10,
            local_validation_count: 2,
            thread_cache_bytes: 128 << 20,
            entry_cache_bytes: 256 << 20,
            download_window_bytes: 16 << 20,
            max_download_bytes: 48 << 20,
            checkpoint_interval_bytes: 64 << 10,
            join_entry_count: 256,
            piece_bytes: cdg_wire::MAX_PIECE_BYTES,
            rewrite_step_bytes: 4 << 20,
            piece_expiry_ms: 3_600_000,
            min_separate_transcript_bytes: 4 << 10,
            min_bulk_bytes: 256 << 10,
            min_delegated_bytes: 16 << 10,
            min_fan_out_bytes: 4 << 20,
            min_block_bytes: 4 << 10,
            max_tracked_block_count: 32_768,
        }
    }
}

impl HostConfig {
    /// Returns limits so low that small tests reach every one of them.
    pub fn new_tiny(shard_count: u32) -> Self {
        Self {
            is_unrestored: false,
            shard_count,
            receipt_keys: ReceiptKeys::default(),
            result_key: [0; 32],
            get_unix_ms: None,
            max_pending_bytes: 8 << 10,
            transfer_window_bytes: 2 << 10,
            commit_window_bytes: 1 << 10,
            min_large_upload_bytes: 384,
            local_validation_count: 0,
            thread_cache_bytes: 2 << 10,
            entry_cache_bytes: 8 << 10,
            download_window_bytes: 4 << 10,
            max_download_bytes: 8 << 10,
            checkpoint_interval_bytes: 256,
            join_entry_count: 8,
            piece_bytes: 512,
            rewrite_step_bytes: 512,
            piece_expiry_ms: 10_000,
            min_separate_transcript_bytes: 1,
            min_bulk_bytes: 1 << 10,
            min_delegated_bytes: 512,
            min_fan_out_bytes: 0,
            min_block_bytes: 48,
            max_tracked_block_count: 32,
        }
    }
}

/// The first four fields are gauges. The others count since the node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct HostMetrics {
    pub connection_count: u64,
    pub loaded_thread_count: u64,
    pub cached_bytes: u64,
    pub pending_bytes: u64,
    pub upload_count: u64,
    pub uploaded_delta_count: u64,
    pub uploaded_bytes: u64,
    pub duplicate_run_count: u64,
    pub downloaded_bytes: u64,
    pub delegation_count: u64,
    /// The size of the blocks to which clients were referred.
    #[serde(default)]
    pub referenced_bytes: u64,
    /// The uploads that followers have validated for this node.
    #[serde(default)]
    pub remote_validation_count: u64,
    pub refusal_count: u64,
    pub redirect_count: u64,
    pub cursor_mismatch_count: u64,
    pub hash_mismatch_count: u64,
}
