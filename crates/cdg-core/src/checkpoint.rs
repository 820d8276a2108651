//! The index as bytes: a cache that replaces ingesting the headers of a long history.
//!
//! The encoding is derived from the in-memory structures, so it is not a stable format. It ends with
//! a 128-bit digest of their source code and of the encoded bytes, so a checkpoint of another build
//! and an altered one are both ignored. The digest has no key, and the structures' invariants are not
//! checked: a checkpoint must never come from another machine's messages.

use xxhash_rust::xxh3::Xxh3;

use crate::index::Index;
use crate::{Document, Options, Source};

const SOURCE_DIGEST: &[u8] = env!("INDEX_SOURCE_DIGEST").as_bytes();

fn compute_digest(encoded_index: &[u8]) -> [u8; 16] {
    let mut hasher = Xxh3::new();
    hasher.update(SOURCE_DIGEST);
    hasher.update(encoded_index);
    hasher.digest128().to_le_bytes()
}

impl<S: Source> Document<S> {
    /// Encodes what the ingested headers say.
    pub fn encode_checkpoint(&self) -> Vec<u8> {
        let mut bytes =
            postcard::to_extend(&self.index, Vec::new()).expect("the index is serializable");
        bytes.extend(compute_digest(&bytes));
        bytes
    }

    /// Restores the document that encoded `checkpoint`. `source` must hold its deltas.
    /// Returns `None` for a checkpoint of another build, or one that was altered.
    pub fn from_checkpoint(source: S, options: Options, checkpoint: &[u8]) -> Option<Self> {
        let (bytes, _) = checkpoint
            .split_last_chunk()
            .filter(|&(bytes, digest)| compute_digest(bytes) == *digest)?;
        let index: Index = postcard::from_bytes(bytes).ok()?;
        Some(Self {
            next_unprepared_run: index.runs.get_next_number(),
            index,
            ..Self::new(source, options)
        })
    }
}
