//! The identity of a group's log across forced recoveries.
//!
//! Two forced recoveries that do not know of each other can produce logs with equal terms and
//! different entries, which Raft cannot tell apart. So the first leader after each one appends a
//! random recovery ID, and the list of these IDs identifies the log.

use bytes::Bytes;

pub(crate) const RECOVERY_ID_BYTES: usize = 16;
/// The bits of a term above this are its epoch, which each forced recovery increments.
const EPOCH_SHIFT: u32 = 40;

/// The concatenated recovery IDs of a log, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct History(Bytes);

impl History {
    /// Returns `None` unless `bytes` is a whole number of IDs.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let is_valid = bytes.len().is_multiple_of(RECOVERY_ID_BYTES);
        is_valid.then(|| Self(Bytes::copy_from_slice(bytes)))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn with_id(&self, id: [u8; RECOVERY_ID_BYTES]) -> Self {
        Self([&self.0[..], &id].concat().into())
    }

    /// Whether neither history is a prefix of the other.
    pub fn diverges_from(&self, other: &Self) -> bool {
        !self.0.starts_with(&other.0) && !other.0.starts_with(&self.0)
    }

    /// 64 bits of the last ID; 0 for an empty history.
    pub fn get_fingerprint(&self) -> u64 {
        self.0.last_chunk().copied().map_or(0, u64::from_le_bytes)
    }
}

pub(crate) fn get_epoch(term: u64) -> u64 {
    term >> EPOCH_SHIFT
}

pub(crate) fn get_first_term(epoch: u64) -> u64 {
    epoch << EPOCH_SHIFT
}

/// The first term of the epoch after that of `term`.
pub(crate) fn get_next_epoch_term(term: u64) -> u64 {
    get_first_term(get_epoch(term) + 1)
}
