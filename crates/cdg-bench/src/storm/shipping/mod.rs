//! The storm with a merge on the nodes, whose result is shipped to the replicas beside the deltas.
//!
//! A replica connects to one merger, and sends one byte when it has stored all deltas. The merger
//! answers with one frame for each file, in the order in which their merges finished:
//!
//! ```text
//! frame = u32(length of the rest) u32(index of the file in path order) shipment
//! ```

pub mod merger;
pub mod replica;

use anyhow::Result;
use bytes::Bytes;
use cdg_core::Source;
use cdg_delta::FileId;

/// Returns the weave's blocks in the stored snapshot of `file`, or none.
fn read_base_snapshot(source: &mut impl Source, file: FileId) -> Result<Vec<Bytes>> {
    let blocks = source.read_snapshot(file)?.into_iter().flatten();
    // The first block is the document's fingerprint.
    Ok(blocks.skip(1).collect())
}
