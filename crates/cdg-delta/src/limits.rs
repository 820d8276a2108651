//! Size limits. Writers check them before the local commit, and decoders before they allocate.

use crate::DecodeError;
pub use crate::path::MAX_PATH_BYTES;

/// The largest run: one message, comment or batch of splices.
pub const MAX_RUN_BYTES: usize = 64 << 20;
/// The size, counting one more byte for each delta, up to which runs are joined.
pub const MAX_JOINED_RUN_BYTES: usize = 64 << 10;
/// The most candidate causes of one run.
pub const MAX_CANDIDATE_COUNT: usize = 1024;
/// The largest chunk, encoded or decompressed.
pub const MAX_CHUNK_BYTES: usize = 80 << 20;
/// The largest decompressed header section of a chunk.
pub const MAX_HEADER_SECTION_BYTES: usize = 16 << 20;
/// The most runs in one chunk or stream batch.
pub const MAX_CHUNK_RUN_COUNT: usize = 1 << 18;
/// The uncompressed size of message text at which [`crate::Chunk::encode_all`] starts a new chunk.
/// It lets an agent's code, a ninth of its text, fill a block that compresses well.
pub const TARGET_TRANSCRIPT_BYTES: usize = 3 << 20;
/// The uncompressed size of all else at which [`crate::Chunk::encode_all`] starts a new chunk.
pub const TARGET_CHUNK_BYTES: usize = 512 << 10;
/// The largest blob.
pub const MAX_BLOB_BYTES: usize = 1 << 30;
/// The largest blob of releases up to 0.3.1.
pub const MAX_V3_BLOB_BYTES: usize = 64 << 20;
/// The most parents of one delta.
pub const MAX_PARENT_COUNT: usize = 65_536;
/// The most manifest parts in an import, and the most blobs in a redaction delta.
pub const MAX_REFERENCE_COUNT: usize = 65_536;
/// The most ranges in a redaction delta. A copy of it travels with each log entry that it names.
pub const MAX_REDACTED_RANGE_COUNT: usize = 256;
/// The longest branch name, author, external ID or commit name.
pub const MAX_NAME_BYTES: usize = 1024;

/// Returns [`DecodeError::LimitExceeded`] if `value` is greater than `limit`.
pub fn check_limit(name: &'static str, value: usize, limit: usize) -> Result<(), DecodeError> {
    if value > limit {
        return Err(DecodeError::LimitExceeded {
            name,
            value: value as u64,
            limit: limit as u64,
        });
    }
    Ok(())
}
