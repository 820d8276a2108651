//! The index as bytes: a cache that replaces ingesting the headers of a long history.
//!
//! The encoding is derived from the in-memory structures, so it is not a stable format. It starts
//! with a digest of their source code, and a build from other source code ignores it. The structures'
//! invariants are not checked on decoding: a checkpoint must never come from another machine's
//! messages, and whoever stores it must protect it with a checksum.

use crate::index::Index;
use crate::{Document, Options, Source};

const SOURCE_DIGEST: &[u8] = env!("INDEX_SOURCE_DIGEST").as_bytes();

impl<S: Source> Document<S> {
    /// Encodes what the ingested headers say.
    pub fn encode_checkpoint(&self) -> Vec<u8> {
        postcard::to_extend(&self.index, SOURCE_DIGEST.to_vec()).expect("the index is serializable")
    }

    /// Restores the document that encoded `checkpoint`. `source` must hold its deltas.
    /// Returns `None` for a checkpoint of another build.
    pub fn from_checkpoint(source: S, options: Options, checkpoint: &[u8]) -> Option<Self> {
        let index: Index = postcard::from_bytes(checkpoint.strip_prefix(SOURCE_DIGEST)?).ok()?;
        Some(Self {
            next_unprepared_run: index.runs.get_next_number(),
            index,
            ..Self::new(source, options)
        })
    }
}
