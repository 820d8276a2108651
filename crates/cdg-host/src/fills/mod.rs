//! Missing transcripts, and the fills that supply them.
//!
//! After a restore, a replica may hold the files part of a lost chunk and never have received its
//! transcript. It uploads what it has, so that its own edits can follow. Every sync lists such
//! entries, and any replica that holds their text fills them.

mod replacement;
mod restorers;

use cdg_wire::{DeltaRange, MAX_OFFER_COUNT, Refusal, Restoration, ServerFrame, Upload};

use self::replacement::fill_entry;
pub(super) use self::restorers::Restorations;
use super::entry::Entry;
use super::log_reader::LogReader;
use super::pieces::ChunkSource;
use super::sessions::SessionContext;
use super::{ConnectionId, Host, SessionKind, ThreadId};

impl SessionContext<'_> {
    /// Tells the session what restores have changed in the log.
    pub fn send_restore_records(&mut self) {
        self.send_missing_transcripts(|_, _| true);
        self.send_restorations();
    }

    /// Tells a writer which transcripts the log lacks, up to a bounded number of ranges. `filter` gets
    /// the start offset and the deltas of each entry.
    pub fn send_missing_transcripts(&mut self, filter: impl Fn(u64, &[DeltaRange]) -> bool) {
        let mut range_count = 0;
        let entries = (self.thread.missing_transcripts.iter())
            .filter(|&(&offset, ranges)| filter(offset, ranges))
            .take_while(|(_, ranges)| {
                range_count += ranges.len();
                self.session.has_write_role && range_count - ranges.len() < MAX_OFFER_COUNT
            });
        let entries = Vec::from_iter(entries.map(|(&offset, ranges)| (offset, ranges.clone())));
        if !entries.is_empty() {
            self.outbox
                .send_frame(self.connection, ServerFrame::MissingTranscripts(entries));
        }
    }
}

impl Host {
    /// Records the restorers of the committed `entry`. If it lacks its transcript, records that too, and
    /// tells the subscribers.
    pub(super) fn record_restored_entry(&mut self, id: ThreadId, entry: &Entry) {
        let thread = &mut self.threads[id];
        let record = Restoration::new(&entry.ranges, &entry.uploaders);
        thread
            .restorations
            .replace_record(entry.start.offset, record);
        if entry.chunk.has_transcript {
            return;
        }
        thread
            .missing_transcripts
            .insert(entry.start.offset, entry.ranges.clone());
        let frame =
            ServerFrame::MissingTranscripts(vec![(entry.start.offset, entry.ranges.clone())]);
        for &connection in &thread.subscribers {
            self.outbox.send_frame(connection, frame.clone());
        }
    }

    pub(super) fn start_fill(
        &mut self,
        connection: ConnectionId,
        offset: u64,
        upload: Upload,
    ) -> Result<(), Refusal> {
        self.resolve_upload(connection, upload, move |host, source| {
            let context = host.block_steps(connection)?;
            let id = context.session.thread;
            let start = move |host: &mut Host| host.run_fill(connection, offset, source);
            (context.thread.rewrite.waiting_fills).push_back(Box::new(start));
            host.start_next_rewrite(id);
            Ok(())
        })
    }

    fn run_fill(&mut self, connection: ConnectionId, offset: u64, source: ChunkSource) {
        let Some(context) = self.find_session(connection) else {
            return;
        };
        let (id, identity) = (context.session.thread, context.identity.clone());
        let is_listed = context.thread.missing_transcripts.contains_key(&offset);
        let (class, item) = (source.get_job_class(), source.get_item());
        // Returns the offered deltas and the entries that they result in.
        let run = move |log: &mut LogReader<'_>, writer: &mut _| {
            let Some(chunk) = source.read_chunk(log)? else {
                return Ok(None);
            };
            let runs = chunk.decode_runs()?;
            let ranges = Vec::from_iter(runs.iter().map(|run| DeltaRange::from(&run.header)));
            let entry = is_listed.then(|| log.read_entry(offset)).transpose()?;
            let parts = entry.map(|entry| fill_entry(log, writer, entry, runs, &identity));
            Ok(Some((ranges, parts.transpose()?.unwrap_or_default())))
        };
        self.start_rewrite(id, class, run, move |host, result| {
            if let Ok(Some((_, parts))) = &result {
                host.record_fill(id, connection, parts);
            }
            host.resume_step(connection, |host| {
                host.discard_item(connection, item)?;
                let Some((ranges, _)) = result? else {
                    // A redaction has erased the pieces of the fill.
                    return host.restart_negotiation(connection);
                };
                // Another fill may have divided the entry since the client heard of it.
                let mut context = host.get_session(connection, SessionKind::Host)?;
                let offered = context.thread.index.create_locator(ranges);
                context.send_missing_transcripts(|start, ranges| {
                    start > offset && offered.overlaps(ranges)
                });
                host.acknowledge_step(connection)
            });
        });
    }

    /// Records the committed `parts` with which a fill by `connection` has replaced an entry.
    fn record_fill(&mut self, id: ThreadId, connection: ConnectionId, parts: &[Entry]) {
        let Some(last) = parts.last() else {
            return;
        };
        self.invalidate_cache(id);
        for part in parts {
            self.threads[id]
                .missing_transcripts
                .remove(&part.start.offset);
            self.record_restored_entry(id, part);
        }
        let records = parts
            .iter()
            .map(|part| Restoration::new(&part.ranges, &part.uploaders));
        let records = Vec::from_iter(records.flatten());
        let mut connections = self.threads[id].subscribers.clone();
        connections.insert(connection);
        for connection in connections.into_iter().filter(|_| !records.is_empty()) {
            if let Some(mut context) = self.find_session(connection) {
                context.send_changed_restorations(last.end.offset, records.clone());
            }
        }
    }
}
