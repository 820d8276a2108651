//! Proof that the cluster holds a blob.
//!
//! A thread and its blobs are in different shards. The leader of a shard issues a receipt for
//! each committed blob, and the thread's host verifies it with the cluster's key and no I/O. A
//! committed blob is only ever replaced by a redaction marker, so receipts never expire. A restored
//! cluster has a new key.

use cdg_delta::binary::Reader;
use cdg_delta::{BlobId, DecodeError, Operation, RunHeader};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BlobKind {
    File,
    /// Its receipt also covers the files that it lists.
    ManifestPart,
}

impl BlobKind {
    /// Returns the kind of the blobs that `header` names.
    pub fn from_header(header: &RunHeader) -> Self {
        match header.operation {
            Operation::Import { .. } => Self::ManifestPart,
            _ => Self::File,
        }
    }
}

/// The keys of the current and the previous cluster secret, which are equal outside a rotation. At
/// each stage of a rotation, all nodes agree on one of the two.
pub type ReceiptKeys = [[u8; 32]; 2];

const CODE_BYTES: usize = 8;

/// A message authentication code for each of the [`ReceiptKeys`]. The receipt of a set of blobs is the
/// XOR of its members'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct BlobReceipt([u8; 16]);

impl BlobReceipt {
    pub fn compute(keys: &ReceiptKeys, project: &str, kind: BlobKind, id: BlobId) -> Self {
        let mut receipt = Self::default();
        for (key, code) in keys.iter().zip(receipt.0.chunks_mut(CODE_BYTES)) {
            blake3::Hasher::new_keyed(key)
                .update(&id.0)
                .update(&[kind as u8])
                .update(project.as_bytes())
                .finalize_xof()
                .fill(code);
        }
        receipt
    }

    /// Returns whether one of the two codes equals that of `expected`.
    pub fn has_equal_code(self, expected: Self) -> bool {
        std::iter::zip(self.0.chunks(CODE_BYTES), expected.0.chunks(CODE_BYTES))
            .any(|(code, expected_code)| code == expected_code)
    }

    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.0);
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.read_array().map(Self)
    }
}

impl FromIterator<Self> for BlobReceipt {
    fn from_iter<I: IntoIterator<Item = Self>>(receipts: I) -> Self {
        let values = receipts
            .into_iter()
            .map(|receipt| u128::from_le_bytes(receipt.0));
        Self(values.fold(0, |left, right| left ^ right).to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_are_valid_during_a_rotation_and_the_old_key_is_invalid_afterwards() {
        let [old, both, new] = [[1, 1], [2, 1], [2, 2]].map(|keys| keys.map(|key| [key; 32]));
        let compute_receipt = |issuers: [ReceiptKeys; 2]| {
            BlobReceipt::from_iter(issuers.iter().zip(0..).map(|(keys, index)| {
                BlobReceipt::compute(keys, "project", BlobKind::File, BlobId([index; 32]))
            }))
        };
        for nodes in [[old, both], [both, new]] {
            for host in nodes {
                assert!(compute_receipt(nodes).has_equal_code(compute_receipt([host; 2])));
            }
        }
        assert!(!compute_receipt([old, new]).has_equal_code(compute_receipt([new; 2])));
    }
}
