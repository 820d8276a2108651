//! Physical erasure of redacted text and blobs.
//!
//! The transaction that stores a redaction run also rewrites its targets and sets
//! `is_erasure_pending`. The old bytes then remain only in space that nothing refers to, and
//! [`Store::finish_erasure`] removes them. After a crash the next process to open the store does.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cdg_delta::{BlobId, Operation, RunHeader, TextRange};
use rusqlite::Connection;

use super::actors::ActorTable;
use super::blobs::redact_blob;
use super::boundary::read_boundary;
use super::chunks::{ChunkFilter, DecodedChunk, read_chunk, report_corrupt_chunk, scan_chunks};
use super::database::CachedQueries;
use super::error::{IoContext, Result};
use super::metadata::{read_metadata, write_metadata};
use super::pack::Pack;
use super::redactions::insert_redaction;
use super::{Commit, Store};

/// The part of `state.redaction_count` that no run accounts for.
const FOREIGN_ERASURE_COUNT_KEY: &str = "erasure/foreign_count";

/// The targets of the redaction runs in one commit.
#[derive(Default)]
pub(super) struct Redactions {
    ranges: Vec<TextRange>,
    blobs: Vec<BlobId>,
    run_count: usize,
    /// Whether the commit appended text to the pack file that a stored redaction names.
    pub has_packed_target: bool,
}

impl Redactions {
    pub fn is_empty(&self) -> bool {
        self.run_count == 0 && !self.has_packed_target
    }

    /// Records the redactions among `headers`, which are stored from `start_position` on.
    pub fn add_runs(
        &mut self,
        connection: &Connection,
        headers: &[RunHeader],
        start_position: u64,
    ) -> Result<()> {
        for (header, position) in headers.iter().zip(start_position..) {
            if let Operation::Redact { ranges, blobs, .. } = &header.operation {
                insert_redaction(connection, header, position)?;
                self.ranges.extend_from_slice(ranges);
                self.blobs.extend_from_slice(blobs);
                self.run_count += 1;
            }
        }
        Ok(())
    }

    /// Rewrites the targets. Redactions are rare, so this scans all summaries instead of an index.
    pub fn apply(&self, connection: &Connection, pack: &Pack) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let targets: BTreeSet<_> = self.ranges.iter().map(|range| range.delta).collect();
        let mut positions = Vec::new();
        scan_chunks(
            connection,
            ChunkFilter::All,
            0,
            |chunk_positions, series| {
                let mut id_ranges = series.iter().map(|series| series.id..=series.get_last_id());
                if id_ranges.any(|ids| targets.range(ids).next().is_some()) {
                    positions.push(chunk_positions.start);
                }
                Ok(ControlFlow::<()>::Continue(()))
            },
        )?;
        let mut actors = ActorTable::new(connection);
        for position in positions {
            let report = |error| report_corrupt_chunk(position, error);
            let (_, chunk) = read_chunk(connection, pack, position)?;
            if let Some(redacted) = chunk.redact(&self.ranges).map_err(report)? {
                let start = read_boundary(connection, position)?;
                DecodedChunk::new(redacted).map_err(report)?.write_row(
                    connection,
                    &mut actors,
                    start,
                )?;
            }
        }
        for blob in &self.blobs {
            redact_blob(connection, *blob)?;
        }
        let sql = "UPDATE state SET redaction_count = redaction_count + ?1, is_erasure_pending = 1";
        connection.execute_cached(sql, [self.run_count])
    }
}

fn read_foreign_erasure_count(connection: &Connection) -> Result<u32> {
    let bytes = read_metadata(connection, FOREIGN_ERASURE_COUNT_KEY)?.unwrap_or_default();
    Ok(bytes.try_into().map_or(0, u32::from_le_bytes))
}

impl Store {
    /// Erases the stored blobs among `ids`, which another thread has redacted.
    pub(super) fn erase_blobs(&self, ids: &[BlobId]) -> Result<()> {
        let mut redactions = Redactions {
            run_count: 1,
            ..Redactions::default()
        };
        for &id in ids {
            if self.has_blob(id)? && !self.is_blob_redacted(id)? {
                redactions.blobs.push(id);
            }
        }
        if redactions.blobs.is_empty() {
            return Ok(());
        }
        self.shared.database.write(|connection| {
            let count = (read_foreign_erasure_count(connection)? + 1).to_le_bytes();
            write_metadata(connection, FOREIGN_ERASURE_COUNT_KEY, Some(&count))?;
            redactions.apply(connection, &self.shared.pack)
        })?;
        self.try_finish_erasure();
        self.shared.listeners.notify(&Commit::default());
        Ok(())
    }

    pub(crate) fn get_foreign_erasure_count(&self) -> Result<u32> {
        self.shared
            .database
            .use_connection(|connection| read_foreign_erasure_count(connection))
    }

    /// Removes the remaining copies of redacted bytes from the store's files, if there are any.
    /// Commits and opens do this by themselves, but only log a failure.
    pub fn finish_erasure(&self) -> Result<()> {
        self.shared.database.use_connection(|connection| {
            let is_pending = || {
                let row = connection.find_row("SELECT is_erasure_pending FROM state", []);
                row.map(|row| row == Some((true,)))
            };
            if !is_pending()? {
                return Ok(());
            }
            let pack_writer = self.shared.pack.lock()?;
            let _guard = self.shared.database.lock()?;
            if !is_pending()? {
                return Ok(());
            }
            self.remove_snapshots()?;
            // `secure_delete` would leave stale copies of cells in the gaps of rebalanced pages.
            connection.execute_batch("VACUUM")?;
            // The checkpoint makes the rewritten rows durable and waits for readers of the old
            // ones. Both must precede the zeroing of the old extents.
            if connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))? {
                let timeout = std::io::ErrorKind::TimedOut.into();
                return Err(timeout).add_context("wait for the readers of", self.get_directory());
            }
            let sql = "SELECT pack_offset, byte_count FROM chunks WHERE pack_offset NOTNULL
                       UNION ALL SELECT pack_offset, byte_count FROM blobs WHERE pack_offset NOTNULL
                       ORDER BY 1";
            let extents: Vec<(u64, u64)> = connection.list_rows(sql, [])?;
            pack_writer.erase_gaps(
                extents
                    .into_iter()
                    .map(|(offset, length)| offset..offset + length),
            )?;
            connection.execute_cached("UPDATE state SET is_erasure_pending = 0", [])
        })
    }

    pub(super) fn try_finish_erasure(&self) {
        if let Err(error) = self.finish_erasure() {
            tracing::error!(%error, "redacted bytes remain on disk until the store is opened again");
        }
    }

    pub(crate) fn get_redaction_count(&self) -> Result<usize> {
        self.shared.database.use_connection(|connection| {
            let mut statement = connection.prepare_cached("SELECT redaction_count FROM state")?;
            Ok(statement.query_row([], |row| row.get(0))?)
        })
    }
}
