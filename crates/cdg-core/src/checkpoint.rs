//! The index as a snapshot: a cache that replaces ingesting the headers of a long history.
//!
//! ```text
//! blocks = page_block* index digest
//! index  = source_digest postcard(the checksum of each page block, the index)
//! ```
//!
//! The encoding is derived from the in-memory structures, so it is not a stable format. It starts
//! with a digest of their source code, and a build from other source code ignores it. The structures'
//! invariants are not checked on decoding, so `digest` must be keyed.
//!
//! The old pages of a large index are in the page blocks, which a later checkpoint need not write again.
//! Loading reads and verifies every block, so the document does not depend on the snapshot afterwards.

use std::sync::Arc;

use bytes::Bytes;
use cdg_graph::PageStore;
use cdg_text::BlockSource;

use crate::cache::PageBlocks;
use crate::index::Index;
use crate::{Document, Options, Result, Source};

const SOURCE_DIGEST: &[u8] = env!("INDEX_SOURCE_DIGEST").as_bytes();
const SNAPSHOT_NAME: &str = "index";

/// Returns the block that `later_count` others follow.
fn read_from_end(source: &dyn BlockSource, later_count: usize) -> Option<Vec<u8>> {
    let (index, mut block) = (
        source.get_block_count().checked_sub(later_count + 1)?,
        Vec::new(),
    );
    source.read_block(index, &mut block).map(|()| block)
}

impl<S: Source> Document<S> {
    /// Stores what the ingested headers say, signed by `compute_digest`. Returns the size of the part
    /// that every checkpoint writes again.
    pub fn save_checkpoint(
        &mut self,
        compute_digest: impl FnOnce(&[u8]) -> [u8; 32],
    ) -> Result<usize> {
        if self.index.limit_memory(0) > self.options.get_index_budget() / 4 {
            self.move_index_pages();
        }
        let (mut blocks, checksums) = {
            let mut pages = self.index_pages.lock_blocks();
            pages.seal_open_block();
            (pages.sealed.clone(), pages.checksums.clone())
        };
        let index = postcard::to_extend(&(&checksums, &self.index), SOURCE_DIGEST.to_vec());
        let index = index.expect("the index is serializable");
        let (digest, byte_count) = (compute_digest(&index), index.len());
        blocks.extend([index.into(), Bytes::copy_from_slice(&digest)]);
        self.write_snapshots(vec![(SNAPSHOT_NAME.to_owned(), blocks.into())])?;
        Ok(byte_count)
    }

    /// Restores the document that last saved a checkpoint in `source`. The caller must check that
    /// `source` holds its deltas. Returns `None` if it is absent, damaged or of another build.
    pub fn from_checkpoint(
        mut source: S,
        options: Options,
        compute_digest: impl FnOnce(&[u8]) -> [u8; 32],
    ) -> Option<Self> {
        let snapshot = source.open_snapshot(SNAPSHOT_NAME)?;
        let (digest, bytes) = (read_from_end(&*snapshot, 0)?, read_from_end(&*snapshot, 1)?);
        let encoded = bytes
            .strip_prefix(SOURCE_DIGEST)
            .filter(|_| digest == compute_digest(&bytes))?;
        let (checksums, index): (Vec<u64>, Index) = postcard::from_bytes(encoded).ok()?;
        let mut document = Self {
            next_unprepared_run: index.runs.get_next_number(),
            index,
            ..Self::new(source, options)
        };
        if !checksums.is_empty() {
            *document.index_pages.lock_blocks() = PageBlocks::from_source(&*snapshot, checksums)?;
            document.move_index_pages();
        }
        Some(document)
    }

    fn move_index_pages(&mut self) {
        let store: Arc<dyn PageStore> = self.index_pages.clone();
        self.index.visit_paged_lists(|list| list.move_pages(&store));
    }
}
