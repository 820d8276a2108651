//! The hashes by which a cluster knows the texts that were redacted, or allowed again.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ClusterId;

pub type TextHash = [u8; 16];

/// The key survives a restore and a change of the cluster secret.
pub fn compute_text_hash(cluster: &ClusterId, text: &[u8]) -> TextHash {
    let key = std::array::from_fn(|index| cluster[index % cluster.len()]);
    blake3::keyed_hash(&key, text).as_bytes().as_chunks().0[0]
}

/// Texts for which `cdg redact --allow` has ended the masking.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllowedHashes {
    pub cluster: ClusterId,
    pub hashes: BTreeSet<TextHash>,
}

impl AllowedHashes {
    pub fn contains(&self, text: &[u8]) -> bool {
        !self.hashes.is_empty() && (self.hashes).contains(&compute_text_hash(&self.cluster, text))
    }

    pub fn set_allowed(&mut self, text: &[u8], is_allowed: bool) {
        let hash = compute_text_hash(&self.cluster, text);
        match is_allowed {
            true => self.hashes.insert(hash),
            false => self.hashes.remove(&hash),
        };
    }
}
