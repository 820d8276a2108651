//! Missing transcripts, and the backfills that supply them.
//!
//! After a restore, a replica may hold the files part of a lost chunk and never have received its
//! transcript. It uploads what it has, so that its own edits can follow. Every sync lists such
//! entries, and any replica that holds their text backfills them. The same holds for the [entries of lost objects](crate::archive::refill).

use cdg_wire::{DeltaRange, Identity, Refusal, Restoration};

use super::ShardHost;
use super::events::LogChange;
use super::thread::{BackfillResult, RewriteOutcome, TranscriptBackfill};
use crate::archive::refill::Refill;
use crate::backfill::backfill_entry;
use crate::context::Context;
use crate::entry::Entry;
use crate::log_reader::LogReader;
use crate::pieces::UploadedChunk;
use crate::rewrite::LogWriter;
use crate::{ConnectionId, ThreadId};

impl ShardHost {
    /// Records the restorers of the committed `entry`, and whether it lacks its transcript.
    pub(super) fn record_restored_entry(&mut self, id: ThreadId, entry: &Entry) {
        let (thread, offset) = (&mut self.threads[id], entry.start.offset);
        let record = Restoration::new(&entry.ranges, &entry.uploaders);
        thread.restorations.replace_record(offset, record);
        if !entry.chunk.has_transcript {
            let ranges = entry.ranges.clone();
            thread.missing_transcripts.insert(offset, ranges.clone());
            self.report_change(id, LogChange::TranscriptMissing { offset, ranges });
        }
    }

    pub(super) fn queue_backfill(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        offset: u64,
        chunk: UploadedChunk,
    ) -> Result<(), Refusal> {
        let id = self.block_steps(connection)?;
        let backfill = TranscriptBackfill {
            connection,
            offset,
            chunk,
        };
        self.threads[id]
            .rewrite
            .waiting_backfills
            .push_back(backfill);
        self.start_next_rewrite(context, id);
        Ok(())
    }

    /// Starts the rewrite of `backfill`, if its session is still open.
    pub(super) fn start_backfill(&mut self, context: &Context, backfill: TranscriptBackfill) {
        let TranscriptBackfill {
            connection,
            offset,
            chunk,
        } = backfill;
        let Some((session, thread)) = self.find_session(connection) else {
            return;
        };
        let (id, identity) = (session.thread, session.identity.clone());
        let entry_offset = (thread.missing_transcripts.contains_key(&offset)
            || thread.lost_entries.contains_key(&offset))
        .then_some(offset);
        let thread = &self.threads[id];
        let refill = Refill {
            lost_ids: self.list_lost_objects(thread.shard, &thread.name),
            reader_version: thread.reader_version,
            parts: self.refill_parts.clone(),
        };
        let (class, item) = (chunk.get_job_class(), chunk.get_item());
        self.start_rewrite(
            context,
            id,
            class,
            move |log, writer| apply_backfill(log, writer, chunk, entry_offset, &identity, &refill),
            move |result| RewriteOutcome::Backfill {
                connection,
                offset,
                item,
                result,
            },
        );
    }

    /// Records the committed `parts` with which a backfill by `connection` has replaced an entry.
    pub(super) fn record_backfill(
        &mut self,
        id: ThreadId,
        connection: ConnectionId,
        parts: &[Entry],
    ) {
        let Some(last) = parts.last() else {
            return;
        };
        self.invalidate_content(id);
        for part in parts {
            self.threads[id]
                .missing_transcripts
                .remove(&part.start.offset);
            self.threads[id].lost_entries.remove(&(part.end.offset - 1));
            self.record_restored_entry(id, part);
        }
        let records = parts
            .iter()
            .filter_map(|part| Restoration::new(&part.ranges, &part.uploaders));
        let (records, end_offset) = (Vec::from_iter(records), last.end.offset);
        if !records.is_empty() {
            self.report_change(
                id,
                LogChange::RestorationsChanged {
                    connection,
                    end_offset,
                    records,
                },
            );
        }
    }

    /// Ends the step of a backfill of the entry at `offset`.
    pub(super) fn answer_backfill(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        offset: u64,
        offered_ranges: Option<Vec<DeltaRange>>,
    ) -> Result<(), Refusal> {
        let Some(ranges) = offered_ranges else {
            // A redaction has erased the pieces of the backfill.
            return self.restart_negotiation(context, connection);
        };
        // Another backfill may have divided the entry since the client heard of it.
        let (_, thread) = self.get_session(connection)?;
        let offered = thread.index.create_locator(ranges);
        if let Some(frame) = thread
            .list_missing_transcripts(|start, ranges| start > offset && offered.overlaps(ranges))
        {
            context.outbox.send_frame(connection, frame);
        }
        self.acknowledge_step(context, connection)
    }
}

/// Adds the text of `chunk` to the entry at `entry_offset`, if there is one. Returns `None` if the
/// pieces of `chunk` were erased.
fn apply_backfill(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    chunk: UploadedChunk,
    entry_offset: Option<u64>,
    identity: &Identity,
    refill: &Refill,
) -> Result<Option<BackfillResult>, Refusal> {
    let Some(chunk) = chunk.read_chunk(log)? else {
        return Ok(None);
    };
    let runs = chunk.decode_runs()?;
    let offered_ranges = Vec::from_iter(runs.iter().map(|run| DeltaRange::from(&run.header)));
    let entry = entry_offset
        .map(|offset| log.read_entry(offset))
        .transpose()?;
    let entries = entry.map(|entry| match entry.chunk.has_transcript {
        true => (refill.write_entry(log, writer, entry, runs, identity)).map(Vec::from_iter),
        false => backfill_entry(log, writer, entry, runs, identity),
    });
    Ok(Some(BackfillResult {
        offered_ranges,
        entries: entries.transpose()?.unwrap_or_default(),
    }))
}
