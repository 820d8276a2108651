//! Rows of the `chunks` table: writing them, and reading series, bodies and pending uploads.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use cdg_delta::{
    Chunk, DecodeError, Run, RunHeader, RunSeries, SeriesTable, decode_summary, encode_summary,
};
use cdg_graph::{ActorId, DeltaId};
use rusqlite::{Connection, Row};

use super::Store;
use super::actors::ActorTable;
use super::boundary::Boundary;
use super::database::CachedQueries;
use super::error::{Result, StoreError};
use super::pack::Pack;

/// An inline chunk of few runs and below this size is stored without a summary.
const TINY_CHUNK_BYTES: usize = 1024;
const TINY_CHUNK_RUN_COUNT: usize = 16;

/// A chunk with its decoded headers, on its way into the table.
pub(super) struct DecodedChunk {
    pub chunk: Chunk,
    pub headers: Vec<RunHeader>,
    /// Set once the chunk's bytes are in the pack file.
    pub pack_offset: Option<u64>,
}

impl DecodedChunk {
    pub fn new(chunk: Chunk) -> Result<Self, DecodeError> {
        Ok(Self {
            headers: chunk.decode_headers()?,
            chunk,
            pack_offset: None,
        })
    }

    /// Keeps the runs whose entry in `mask` is true. Returns `None` when there is none.
    pub fn retain_runs(self, mask: &[bool]) -> Result<Option<Self>, DecodeError> {
        if !mask.contains(&true) {
            return Ok(None);
        }
        if !mask.contains(&false) {
            return Ok(Some(self));
        }
        let runs = self.chunk.decode_runs()?.into_iter().zip(mask);
        let runs: Vec<Run> = runs
            .filter_map(|(run, is_kept)| is_kept.then_some(run))
            .collect();
        Self::new(Chunk::encode(&runs)).map(Some)
    }

    /// Writes the row that starts at `start`, replacing any there, and returns where it ends.
    pub fn write_row(
        &self,
        connection: &Connection,
        actors: &mut ActorTable,
        start: Boundary,
    ) -> Result<Boundary> {
        let end = self.headers.iter().fold(start, Boundary::advance);
        let bytes = &self.chunk.as_bytes()[..];
        let is_inline = self.pack_offset.is_none();
        let is_tiny = is_inline
            && bytes.len() < TINY_CHUNK_BYTES
            && self.headers.len() < TINY_CHUNK_RUN_COUNT;
        let row = (
            start.position,
            self.headers.len(),
            end.delta_count,
            end.history_hash.cast_signed(),
            actors.is_any_unacknowledged(self.headers.iter().rev().map(RunHeader::get_last_id))?,
            bytes.len(),
            self.pack_offset,
            (!is_tiny).then(|| encode_summary(&SeriesTable::group_headers(&self.headers))),
            is_inline.then_some(bytes),
        );
        connection.execute_cached(
            "INSERT OR REPLACE INTO chunks VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)",
            row,
        )?;
        Ok(end)
    }
}

impl Store {
    /// Passes the series of all runs from `from_position` on to `visit`, in order, in groups that
    /// each come with the positions of their runs. Decodes no body.
    pub fn read_series<E: From<StoreError>>(
        &self,
        from_position: u64,
        mut visit: impl FnMut(Range<u64>, SeriesTable) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut next_position = from_position;
        let failure = self.shared.database.use_connection(|connection| {
            scan_chunks(
                connection,
                ChunkFilter::All,
                from_position,
                |positions, mut series| {
                    let position = positions.start.max(from_position);
                    if position != next_position {
                        return Err(report_corrupt_chunk(next_position, "missing"));
                    }
                    next_position = positions.end;
                    if position > positions.start {
                        let headers = read_headers(connection, &self.shared.pack, positions.start)?;
                        series = SeriesTable::group_headers(
                            headers.iter().skip((position - positions.start) as usize),
                        );
                    }
                    Ok(visit(position..positions.end, series)
                        .map_or_else(ControlFlow::Break, ControlFlow::Continue))
                },
            )
        })?;
        failure.map_or(Ok(()), Err)
    }

    /// Returns the chunk that holds the run at `position`, and the position of its first run.
    pub fn read_chunk(&self, position: u64) -> Result<(u64, Chunk)> {
        self.shared
            .database
            .use_connection(|connection| read_chunk(connection, &self.shared.pack, position))
    }

    /// Returns, in order and up to about `max_bytes`, the chunks with a run that is neither
    /// acknowledged nor within the prefix of its actor that `get_sent_length` gives.
    pub fn read_unsent_chunks(
        &self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Chunk>> {
        self.shared.database.use_connection(|connection| {
            let mut actors = ActorTable::new(connection);
            let mut chunks = Vec::new();
            let mut byte_count = 0;
            scan_chunks(connection, ChunkFilter::Pending, 0, |positions, series| {
                let ids = series.iter().map(RunSeries::get_last_id);
                if actors.is_any_unacknowledged(
                    ids.filter(|id| id.sequence >= get_sent_length(id.actor)),
                )? {
                    let (_, chunk) = read_chunk(connection, &self.shared.pack, positions.start)?;
                    byte_count += chunk.as_bytes().len();
                    chunks.push(chunk);
                    if byte_count >= max_bytes {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                Ok(ControlFlow::Continue(()))
            })?;
            Ok(chunks)
        })
    }
}

#[derive(Clone, Copy)]
pub(super) enum ChunkFilter {
    All,
    /// Chunks that may hold an unacknowledged run.
    Pending,
}

/// Visits each chunk that ends after `from_position`, with its positions and all its series.
/// Other reads on `connection` during the scan see the same commit as the scan.
pub(super) fn scan_chunks<B>(
    connection: &Connection,
    filter: ChunkFilter,
    from_position: u64,
    mut visit: impl FnMut(Range<u64>, SeriesTable) -> Result<ControlFlow<B>>,
) -> Result<Option<B>> {
    macro_rules! select_summaries {
        ($source:literal) => {
            concat!(
                "SELECT position, run_count, summary IS NULL, coalesce(summary, data) FROM ",
                $source,
                " position >= (SELECT coalesce(max(position), 0) FROM chunks WHERE position <= ?1)
                 AND position + run_count > ?1 ORDER BY position"
            )
        };
    }
    let mut statement = connection.prepare_cached(match filter {
        ChunkFilter::All => select_summaries!("chunks WHERE"),
        ChunkFilter::Pending => {
            select_summaries!("chunks INDEXED BY pending_chunks WHERE is_pending AND")
        }
    })?;
    let mut rows = statement.query([from_position])?;
    while let Some(row) = rows.next()? {
        let (positions, series) = decode_row_series(row)?;
        if let ControlFlow::Break(value) = visit(positions, series)? {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

fn decode_row_series(row: &Row) -> Result<(Range<u64>, SeriesTable)> {
    let (position, run_count, is_tiny): (u64, u64, bool) = (row.get(0)?, row.get(1)?, row.get(2)?);
    let bytes = row
        .get_ref(3)?
        .as_blob()
        .map_err(|error| report_corrupt_chunk(position, error))?;
    let series = if is_tiny {
        Chunk::from_bytes(bytes.to_vec().into())
            .and_then(|chunk| chunk.decode_headers())
            .map(|headers| SeriesTable::group_headers(&headers))
    } else {
        decode_summary(bytes)
    };
    let series = series.map_err(|error| report_corrupt_chunk(position, error))?;
    if series
        .iter()
        .map(|series| u64::from(series.run_count))
        .sum::<u64>()
        != run_count
    {
        return Err(report_corrupt_chunk(position, "wrong run count"));
    }
    Ok((position..position + run_count, series))
}

pub(super) fn read_headers(
    connection: &Connection,
    pack: &Pack,
    position: u64,
) -> Result<Vec<RunHeader>> {
    let (_, chunk) = read_chunk(connection, pack, position)?;
    chunk
        .decode_headers()
        .map_err(|error| report_corrupt_chunk(position, error))
}

pub(super) fn read_chunk(
    connection: &Connection,
    pack: &Pack,
    position: u64,
) -> Result<(u64, Chunk)> {
    let sql = "SELECT position, run_count, byte_count, pack_offset, data
               FROM chunks WHERE position <= ?1 ORDER BY position DESC LIMIT 1";
    let mut statement = connection.prepare_cached(sql)?;
    let mut rows = statement.query([position])?;
    let report_missing = || report_corrupt_chunk(position, "missing");
    let row = rows.next()?.ok_or_else(report_missing)?;
    let (start, run_count): (u64, u64) = (row.get(0)?, row.get(1)?);
    let payload = pack
        .read_payload(row, 2)?
        .filter(|_| (start..start + run_count).contains(&position));
    let chunk = Chunk::from_bytes(payload.ok_or_else(report_missing)?);
    Ok((
        start,
        chunk.map_err(|error| report_corrupt_chunk(start, error))?,
    ))
}

/// Clears `is_pending` up to the first chunk that still has an unacknowledged run. Uploads go in
/// position order, so stopping there keeps the cost proportional to the acknowledged chunks.
pub(super) fn clear_pending_flags(connection: &Connection, actors: &mut ActorTable) -> Result<()> {
    let mut end_position = 0;
    scan_chunks(connection, ChunkFilter::Pending, 0, |positions, series| {
        if actors.is_any_unacknowledged(series.iter().map(RunSeries::get_last_id))? {
            return Ok(ControlFlow::Break(()));
        }
        end_position = positions.end;
        Ok(ControlFlow::Continue(()))
    })?;
    let sql = "UPDATE chunks INDEXED BY pending_chunks SET is_pending = 0
               WHERE is_pending AND position < ?1";
    connection.execute_cached(sql, [end_position])
}

/// Compares each of `duplicates` with the stored, unacknowledged run with its ID. A different header
/// is an error. Returns those whose bodies differ, which only the host can judge: one side may show
/// a redaction that the other lacks.
pub(super) fn compare_pending_runs(
    connection: &Connection,
    pack: &Pack,
    mut duplicates: BTreeMap<DeltaId, Run>,
) -> Result<Vec<DeltaId>> {
    let mut different = Vec::new();
    if duplicates.is_empty() {
        return Ok(different);
    }
    scan_chunks(connection, ChunkFilter::Pending, 0, |positions, series| {
        let mut id_ranges = series.iter().map(|series| series.id..=series.get_last_id());
        if id_ranges.any(|ids| duplicates.range(ids).next().is_some()) {
            let (position, chunk) = read_chunk(connection, pack, positions.start)?;
            let runs = chunk.decode_runs();
            for stored in runs.map_err(|error| report_corrupt_chunk(position, error))? {
                let id = stored.header.id;
                match duplicates.remove(&id) {
                    Some(run) if run.header != stored.header => {
                        return Err(StoreError::ConflictingRun(id));
                    }
                    Some(run) if run.body != stored.body => different.push(id),
                    _ => {}
                }
            }
        }
        Ok(if duplicates.is_empty() {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        })
    })?;
    duplicates
        .into_keys()
        .next()
        .map_or(Ok(different), |id| Err(StoreError::ConflictingRun(id)))
}

pub(super) fn report_corrupt_chunk(position: u64, reason: impl ToString) -> StoreError {
    StoreError::new_corrupt(format!("chunk at position {position}"), reason)
}
