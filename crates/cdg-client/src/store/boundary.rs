//! Running totals over the stored runs. Each chunk's row holds those at its end.

use std::ops::ControlFlow;

use cdg_delta::RunHeader;
use cdg_graph::DeltaId;
use rusqlite::Connection;

use super::Store;
use super::chunks::{ChunkFilter, scan_chunks};
use super::database::CachedQueries;
use super::error::Result;

/// A point between two runs, described by the runs before it. Repacking does not change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Boundary {
    pub position: u64,
    pub delta_count: u64,
    pub history_hash: u64,
}

impl Boundary {
    pub fn advance(self, header: &RunHeader) -> Self {
        Self {
            position: self.position + 1,
            delta_count: self.delta_count + u64::from(header.get_delta_count()),
            history_hash: extend_hash(self.history_hash, header.id),
        }
    }
}

/// Part of the stored format. Actor IDs are random, so one round of mixing is enough.
fn extend_hash(hash: u64, id: DeltaId) -> u64 {
    let mixed = (hash ^ id.actor.0).wrapping_add(u64::from(id.sequence) + 1);
    mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

impl Store {
    /// Returns the number of stored runs.
    pub fn get_end_position(&self) -> Result<u64> {
        self.shared
            .database
            .use_connection(|connection| Ok(read_end(connection)?.position))
    }

    /// Returns a hash of the IDs of the first `run_count` runs, or `None` if there are fewer.
    pub(crate) fn get_history_hash(&self, run_count: u64) -> Result<Option<u64>> {
        self.shared.database.use_connection(|connection| {
            scan_chunks(
                connection,
                ChunkFilter::All,
                run_count.saturating_sub(1),
                |positions, series| {
                    let ids = series.iter().flat_map(|series| {
                        let (id, length) = (series.id, series.run_length);
                        (0..series.run_count).map(move |index| id.advance_by(index * length))
                    });
                    let start_hash = read_boundary(connection, positions.start)?.history_hash;
                    let ids = ids.take(run_count.saturating_sub(positions.start) as usize);
                    Ok(ControlFlow::Break(ids.fold(start_hash, extend_hash)))
                },
            )
        })
    }
}

pub(super) fn read_end(connection: &Connection) -> Result<Boundary> {
    read_boundary(connection, i64::MAX as u64)
}

/// Returns the end of the last chunk that starts before `position`.
pub(super) fn read_boundary(connection: &Connection, position: u64) -> Result<Boundary> {
    let sql = "SELECT position + run_count, total_delta_count, history_hash FROM chunks
               WHERE position < ?1 ORDER BY position DESC LIMIT 1";
    let (position, delta_count, hash) = connection.find_row(sql, [position])?.unwrap_or_default();
    Ok(Boundary {
        position,
        delta_count,
        history_hash: i64::cast_unsigned(hash),
    })
}
