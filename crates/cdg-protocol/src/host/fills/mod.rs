//! Missing transcripts, and the fills that supply them.
//!
//! After a restore, a replica may hold the files part of a lost chunk and never have received its
//! transcript. It uploads what it has, so that its own edits can follow. Every sync lists such
//! entries, and any replica that holds their text fills them.

use cdg_delta::{Chunk, Run};

use super::duplicates::are_file_deltas_equal;
use super::entry::Entry;
use super::keys::ThreadKey;
use super::log_reader::{LogReader, select_ranges};
use super::pieces::ChunkSource;
use super::rewrite::LogWriter;
use super::sessions::SessionContext;
use super::thread_table::ThreadId;
use super::{ConnectionId, Host};
use crate::slicing::align_runs;
use crate::store::WriteBatch;
use crate::wire::{MAX_OFFER_COUNT, ServerFrame, Upload, Uploaders};
use crate::{AccessRole, Identity, Refusal, UploaderRecord};

impl SessionContext<'_> {
    /// Tells a writer which transcripts the log lacks, up to a bounded number of ranges.
    pub fn send_missing_transcripts(&mut self) {
        let mut range_count = 0;
        let entries = self
            .thread
            .missing_transcripts
            .iter()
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
    /// Records that the committed `entry` lacks its transcript, and tells the subscribers.
    pub(super) fn record_missing_transcript(&mut self, id: ThreadId, entry: &Entry) {
        let thread = &mut self.threads[id];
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
            host.redact_secrets(
                connection,
                source.clone(),
                None,
                source.get_item(),
                move |host| {
                    let context = host.block_steps(connection)?;
                    let id = context.session.thread;
                    let start = move |host: &mut Host| host.run_fill(connection, offset, source);
                    context
                        .thread
                        .rewrite
                        .waiting_fills
                        .push_back(Box::new(start));
                    host.start_next_rewrite(id);
                    Ok(())
                },
            )
        })
    }

    fn run_fill(&mut self, connection: ConnectionId, offset: u64, source: ChunkSource) {
        let Some(context) = self.find_session(connection) else {
            return;
        };
        let (id, identity) = (context.session.thread, context.identity.clone());
        let is_listed = context.thread.missing_transcripts.contains_key(&offset);
        let (class, item) = (source.get_job_class(), source.get_item());
        let run = move |log: &mut LogReader<'_>, writer: &mut LogWriter| {
            Ok(is_listed && fill_entry(log, writer, offset, source, &identity)?)
        };
        self.start_rewrite(id, class, run, move |host, is_filled| {
            if is_filled == Ok(true) {
                host.threads[id].missing_transcripts.remove(&offset);
                host.invalidate_cache(id);
            }
            host.resume_step(connection, |host| {
                host.discard_item(connection, item)?;
                is_filled.and_then(|_| host.acknowledge_step(connection))
            });
        });
    }
}

/// Returns whether the entry at `offset` has its transcript afterwards.
fn fill_entry(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    offset: u64,
    source: ChunkSource,
    identity: &Identity,
) -> Result<bool, Refusal> {
    let mut entry = log.read_entry(offset)?;
    let (files, Some(chunk)) = (log.read_chunk(&entry)?, source.read_chunk(log)?) else {
        return Ok(false);
    };
    let Some(mut runs) = align_runs(&files, chunk.decode_runs()?)
        .ok()
        .filter(|_| !files.has_transcript())
    else {
        return Ok(files.has_transcript());
    };
    // The digest covers the text with the redactions that its first receiver had seen.
    let mut has_digest = files.fill_transcript(&runs).is_ok();
    log.redact_runs(&mut runs)?;
    let filled = Chunk::encode(&runs);
    has_digest |= filled.get_transcript_digest() == files.get_transcript_digest();
    if filled.decode_structure()? != files.decode_structure()?
        || !are_file_deltas_equal(&runs, &files.decode_file_runs()?)?
        || !(has_digest || may_fill_without_digest(log, &files, &runs, identity)?)
    {
        return Ok(false);
    }
    if !has_digest {
        let mut records = entry.uploaders.list_records(&entry.ranges);
        for (_, record) in &mut records {
            record.restored_by = Some(identity.user.clone());
        }
        entry.uploaders = Uploaders::from_records(
            &entry.ranges,
            records,
            &UploaderRecord::new(identity.user.clone()),
        );
    }
    let mut batch = WriteBatch::default();
    batch.delete(ThreadKey::MissingTranscript.build(&log.name, offset));
    writer.replace_chunk(log, entry, &filled, batch)?;
    Ok(true)
}

/// A redaction outdates a digest, and then only the author or an administrator may fill. A chunk that
/// the host had to slice has no digest, and is restored like any lost delta: by any writer, by name.
fn may_fill_without_digest(
    log: &mut LogReader<'_>,
    files: &Chunk,
    runs: &[Run],
    identity: &Identity,
) -> Result<bool, Refusal> {
    let ranges = log.read_all_redacted_ranges()?;
    let messages = || {
        runs.iter()
            .filter(|run| run.header.operation.has_message_text())
    };
    let is_redacted = messages().any(|run| !select_ranges(&ranges, run).is_empty());
    let is_trusted = identity.has_role(log.name.get_project(), AccessRole::Admin)
        || messages().all(|run| run.header.author == identity.user);
    Ok(
        files.get_transcript_digest() == Some(Chunk::UNKNOWN_TRANSCRIPT_DIGEST)
            || (is_redacted && is_trusted),
    )
}
