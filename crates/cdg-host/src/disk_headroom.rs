//! The disk space that a migration may use.

use crate::store::WriteBatch;

/// A step of this size always frees its input, because a follower may have less space than its leader.
const MIN_ERASED_STEP_BYTES: usize = 64 << 10;

/// How much of the node's disk a migration may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskHeadroom {
    /// A second copy of all data fits.
    Ample,
    /// Each step must free the space of its input.
    Scarce,
    /// Further steps must wait until the running erasures have freed space.
    Exhausted,
    /// Further steps must wait for an operator, so threads are served from memory.
    Full,
}

impl DiskHeadroom {
    /// Adds to `batch` the deletion of the consecutive `keys`, whose values have `byte_count` bytes.
    /// Only a range deletion frees their space at once, but it costs the rewrite of a segment.
    pub(super) fn write_deletions(
        self,
        batch: &mut WriteBatch,
        keys: Vec<Vec<u8>>,
        byte_count: usize,
    ) {
        if self == Self::Ample && byte_count < MIN_ERASED_STEP_BYTES {
            keys.into_iter().for_each(|key| batch.delete(key));
        } else if let Some((first, last)) = keys.first().zip(keys.last()) {
            batch.delete_range(first.clone(), [last, &[0][..]].concat());
        }
    }
}
