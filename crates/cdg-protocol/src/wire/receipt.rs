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

/// A 16-byte message authentication code. That of a set of blobs is the XOR of its members'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct BlobReceipt([u8; 16]);

impl BlobReceipt {
    pub fn compute(key: &[u8; 32], project: &str, kind: BlobKind, id: BlobId) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(key);
        hasher
            .update(&id.0)
            .update(&[kind as u8])
            .update(project.as_bytes());
        let mut receipt = Self::default();
        hasher.finalize_xof().fill(&mut receipt.0);
        receipt
    }

    pub(super) fn encode(self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.0);
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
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
