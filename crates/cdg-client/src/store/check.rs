//! The full consistency check of the stored history.

use std::ops::ControlFlow;

use cdg_delta::{BlobId, RunSeries, SeriesTable};
use cdg_graph::ActorId;
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use super::Store;
use super::actors::{ActorTable, list_actors};
use super::boundary::{Boundary, read_end};
use super::chunks::{ChunkFilter, read_chunk, report_corrupt_chunk, scan_chunks};
use super::database::CachedQueries;
use super::error::{Result, StoreError};

impl Store {
    /// Checks the database's structure, every checksum, and the indexes against the chunks.
    pub fn check_integrity(&self) -> Result<()> {
        let blobs: Vec<([u8; 32],)> = self.shared.database.use_connection(|connection| {
            let transaction = connection.transaction()?;
            let result: String =
                transaction.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
            if result != "ok" {
                return Err(StoreError::new_corrupt("database", result));
            }
            self.check_chunks(&transaction)?;
            transaction.list_rows("SELECT id FROM blobs", [])
        })?;
        for (id,) in blobs {
            self.read_blob(BlobId(id))?;
        }
        self.list_metadata("").map(drop)
    }

    fn check_chunks(&self, connection: &Connection) -> Result<()> {
        let mut actors = ActorTable::new(connection);
        let mut lengths = FxHashMap::<ActorId, u32>::default();
        let mut end = Boundary::default();
        scan_chunks(connection, ChunkFilter::All, 0, |positions, series| {
            let position = positions.start;
            if position != end.position {
                return Err(report_corrupt_chunk(end.position, "missing"));
            }
            let (_, chunk) = read_chunk(connection, &self.shared.pack, position)?;
            let runs = chunk
                .decode_runs()
                .map_err(|error| report_corrupt_chunk(position, error))?;
            let headers: Vec<_> = runs.into_iter().map(|run| run.header).collect();
            if !series
                .iter()
                .eq(SeriesTable::group_headers(&headers).iter())
            {
                return Err(report_corrupt_chunk(position, "differs from its summary"));
            }
            let sql = "SELECT is_pending FROM chunks WHERE position = ?1";
            if actors.is_any_unacknowledged(series.iter().map(RunSeries::get_last_id))?
                && connection.find_row(sql, [position])? != Some((true,))
            {
                return Err(report_corrupt_chunk(
                    position,
                    "unacknowledged but not pending",
                ));
            }
            lengths.extend(
                headers
                    .iter()
                    .map(|header| (header.id.actor, header.get_end_sequence())),
            );
            end = headers.iter().fold(end, Boundary::advance);
            Ok(ControlFlow::<()>::Continue(()))
        })?;
        let stored_lengths = list_actors(connection)?
            .into_iter()
            .map(|(actor, state)| (actor, state.length));
        if end != read_end(connection)? || lengths != stored_lengths.collect() {
            return Err(StoreError::new_corrupt(
                "running totals",
                "differ from the chunks",
            ));
        }
        Ok(())
    }
}
