//! The index of redaction runs. They are uploaded before all other runs, and they also apply to
//! runs that arrive after them.

use cdg_delta::{Run, RunHeader, TextRange};
use cdg_graph::{ActorId, DeltaId};
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use super::Store;
use super::chunks::{read_headers, report_corrupt_chunk};
use super::database::CachedQueries;
use super::error::Result;

impl Store {
    /// Returns the unacknowledged redactions whose actor has a `get_sent_length` of 0.
    pub(super) fn read_unsent_redactions(
        &self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>> {
        let sql = "SELECT actor, position FROM redactions CROSS JOIN actors USING (actor)
                   WHERE acknowledged_length = 0";
        self.shared.database.use_connection(|connection| {
            let mut rows: Vec<(i64, u64)> = connection.list_rows(sql, [])?;
            rows.sort_unstable_by_key(|&(_, position)| position);
            let (mut runs, mut headers) = (Vec::new(), Vec::new().into_iter());
            for (actor, position) in rows {
                let id = DeltaId::new(ActorId(actor.cast_unsigned()), 0);
                if get_sent_length(id.actor) > 0 {
                    continue;
                }
                let has_id = |header: &RunHeader| header.id == id;
                let mut header = headers.find(has_id);
                if header.is_none() {
                    headers = read_headers(connection, &self.shared.pack, position)?.into_iter();
                    header = headers.find(has_id);
                }
                let report_missing = || report_corrupt_chunk(position, "lacks its redaction");
                runs.push(header.ok_or_else(report_missing)?.into());
            }
            Ok(runs)
        })
    }
}

pub(super) fn insert_redaction(
    connection: &Connection,
    header: &RunHeader,
    position: u64,
) -> Result<()> {
    let row = (header.id.actor.0.cast_signed(), position);
    connection.execute_cached("INSERT INTO redactions VALUES (?1, ?2)", row)?;
    for &TextRange {
        delta: run,
        offset,
        length,
    } in header.operation.list_redacted_ranges()
    {
        let sql = "INSERT OR IGNORE INTO redacted_ranges VALUES (?1, ?2, ?3, ?4)";
        connection.execute_cached(
            sql,
            (run.actor.0.cast_signed(), run.sequence, offset, length),
        )?;
    }
    Ok(())
}

/// Lists the ranges of the runs `headers` that the stored redactions name.
pub(super) fn list_redacted_ranges(
    connection: &Connection,
    headers: &[RunHeader],
) -> Result<Vec<TextRange>> {
    let mut ranges = Vec::new();
    if connection
        .find_row::<(bool,)>("SELECT 1 FROM redacted_ranges LIMIT 1", [])?
        .is_none()
    {
        return Ok(ranges);
    }
    let mut bounds = FxHashMap::default();
    for &RunHeader { id, .. } in headers {
        bounds.entry(id.actor).or_insert([id.sequence; 2])[1] = id.sequence;
    }
    let sql = "SELECT sequence, offset, length FROM redacted_ranges
               WHERE actor = ?1 AND sequence BETWEEN ?2 AND ?3";
    for (actor, [first, last]) in bounds {
        let rows = connection.list_rows(sql, (actor.0.cast_signed(), first, last))?;
        ranges.extend(
            rows.into_iter()
                .map(|(sequence, offset, length)| TextRange {
                    delta: DeltaId::new(actor, sequence),
                    offset,
                    length,
                }),
        );
    }
    Ok(ranges)
}
