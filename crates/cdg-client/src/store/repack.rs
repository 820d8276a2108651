//! Joins small chunks, so that keystrokes do not cost one row each.
//!
//! The commit that crosses a multiple of a window size repacks that window. This needs no state
//! and no background thread, rewrites a run about twice, and bounds the work of one commit.

use std::ops::Range;

use cdg_delta::{Chunk, DecodeError};
use rusqlite::Connection;

use super::actors::ActorTable;
use super::boundary::read_boundary;
use super::chunks::{DecodedChunk, report_corrupt_chunk};
use super::database::CachedQueries;
use super::error::Result;

const SMALL_CHUNK_BYTES: usize = 2048;
/// Window sizes in runs, largest first.
const WINDOW_SIZES: [u64; 2] = [4096, 64];

/// Joins each sequence of consecutive small chunks of a batch before it is stored.
pub(super) fn join_small_chunks(
    chunks: Vec<DecodedChunk>,
) -> Result<Vec<DecodedChunk>, DecodeError> {
    let is_small = |decoded: &DecodedChunk| decoded.chunk.as_bytes().len() < SMALL_CHUNK_BYTES;
    let mut joined = Vec::new();
    let mut chunks = chunks.into_iter().peekable();
    while let Some(first) = chunks.next() {
        if !is_small(&first) || !chunks.peek().is_some_and(is_small) {
            joined.push(first);
            continue;
        }
        let rest = std::iter::from_fn(|| chunks.next_if(is_small));
        let group = [first]
            .into_iter()
            .chain(rest)
            .take(WINDOW_SIZES[0] as usize);
        joined.extend(join_chunks(group.map(|decoded| Ok(decoded.chunk)))?);
    }
    Ok(joined)
}

/// Repacks the window that the commit of the runs at `positions` completed, if any.
pub(super) fn repack_window(
    connection: &Connection,
    actors: &mut ActorTable,
    positions: &Range<u64>,
) -> Result<()> {
    let is_crossed = |size: &u64| positions.start / size != positions.end / size;
    let Some(size) = WINDOW_SIZES.into_iter().find(is_crossed) else {
        return Ok(());
    };
    let window_start = positions.start / size * size;
    let sql = "SELECT position, position + run_count, data FROM chunks
               WHERE position >= ?1 AND position < ?2 AND byte_count < ?3 AND pack_offset IS NULL
               ORDER BY position";
    let rows: Vec<(u64, u64, Vec<u8>)> =
        connection.list_rows(sql, (window_start, window_start + size, SMALL_CHUNK_BYTES))?;
    for group in rows.chunk_by(|(_, end, _), (start, _, _)| end == start) {
        let [(start, ..), .., (_, end, _)] = group else {
            continue;
        };
        let chunks = group
            .iter()
            .map(|(.., data)| Chunk::from_bytes(data.clone().into()));
        let joined = join_chunks(chunks).map_err(|error| report_corrupt_chunk(*start, error))?;
        connection.execute_cached(
            "DELETE FROM chunks WHERE position >= ?1 AND position < ?2",
            [start, end],
        )?;
        let mut boundary = read_boundary(connection, *start)?;
        for decoded in joined {
            boundary = decoded.write_row(connection, actors, boundary)?;
        }
        if boundary.position != *end {
            return Err(report_corrupt_chunk(*start, "wrong position or run count"));
        }
    }
    Ok(())
}

fn join_chunks(
    chunks: impl Iterator<Item = Result<Chunk, DecodeError>>,
) -> Result<Vec<DecodedChunk>, DecodeError> {
    let mut runs = Vec::new();
    for chunk in chunks {
        runs.extend(chunk?.decode_runs()?);
    }
    Chunk::encode_all(&runs)
        .into_iter()
        .map(DecodedChunk::new)
        .collect()
}
