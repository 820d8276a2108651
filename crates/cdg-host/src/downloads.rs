//! The frames that control a session's download, and the delivery of new entries to subscribers.

use std::sync::Arc;

use cdg_delta::Run;
use cdg_wire::{
    Delivery, DeltaRanges, DownloadPosition, ItemContent, Refusal, ServerFrame, Stream,
};

use super::cache::CacheValue;
use super::completion::ConfirmedRead;
use super::entry::{Content, Entry};
use super::jobs::JobClass;
use super::log_reader::LogReader;
use super::{ConnectionId, Host, SessionKind, ThreadId};

/// A larger entry reaches subscribers through the scheduler.
const MAX_BROADCAST_BYTES: usize = 32 << 10;

impl Host {
    pub(super) fn handle_barrier(
        &mut self,
        connection: ConnectionId,
        id: u64,
    ) -> Result<(), Refusal> {
        let shard = self
            .get_session(connection, SessionKind::Host)?
            .thread
            .shard;
        self.queue_read(shard, connection, ConfirmedRead::Barrier { id })
    }

    pub(super) fn answer_barrier(
        &mut self,
        connection: ConnectionId,
        id: u64,
    ) -> Result<(), Refusal> {
        let mut context = self.get_session(connection, SessionKind::Host)?;
        let offset = context.thread.index.committed.offset;
        context.session.download.requested_offset = offset;
        context.send_restore_records();
        if !self.defer_barrier(connection, id) {
            self.outbox
                .send_frame(connection, ServerFrame::Barrier { id, offset });
        }
        self.schedule_download(connection);
        Ok(())
    }

    pub(super) fn handle_subscribe(
        &mut self,
        connection: ConnectionId,
        is_subscribed: bool,
    ) -> Result<(), Refusal> {
        let mut context = self.get_session(connection, SessionKind::Host)?;
        context.session.download.is_subscribed = is_subscribed;
        if !is_subscribed {
            context.thread.subscribers.remove(&connection);
        } else if context.thread.subscribers.insert(connection) {
            context.send_restore_records();
        }
        self.schedule_download(connection);
        Ok(())
    }

    pub(super) fn handle_delivery(
        &mut self,
        connection: ConnectionId,
        delivery: Delivery,
    ) -> Result<(), Refusal> {
        self.get_session(connection, SessionKind::Host)?
            .session
            .download
            .delivery = delivery;
        self.schedule_download(connection);
        Ok(())
    }

    pub(super) fn handle_resume(
        &mut self,
        connection: ConnectionId,
        position: &DownloadPosition,
        delegation_number: u64,
        has_failed: bool,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        if position.entry_offset > context.thread.index.committed.offset {
            let reason = "the client has entries from a later host".into();
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason,
            });
        }
        context
            .session
            .download
            .source
            .end_delegation(delegation_number, has_failed);
        context.session.download.merge_position(position);
        self.schedule_download(connection);
        Ok(())
    }

    pub(super) fn handle_read_deltas(
        &mut self,
        connection: ConnectionId,
        ranges: DeltaRanges,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        if std::mem::replace(&mut context.session.download.has_request, true) {
            return Err(Refusal::Invalid(
                "an earlier request for deltas is unanswered".into(),
            ));
        }
        let locator = context.thread.index.create_locator(ranges.into_vec());
        let run = move |log: &mut LogReader<'_>| {
            let mut offsets = Vec::new();
            log.find_entries(&locator, |_, entry| {
                offsets.extend(
                    entry
                        .chunk
                        .has_transcript
                        .then_some(entry.start.offset..entry.end.offset),
                );
                Ok(true)
            })?;
            Ok(offsets)
        };
        self.spawn_session_job(connection, JobClass::Decode, run, move |host, offsets| {
            let mut context = host.get_session(connection, SessionKind::Host)?;
            context.session.download.requested_entries = offsets.into();
            context.finish_request();
            host.schedule_download(connection);
            Ok(())
        });
        Ok(())
    }

    /// Sends a newly committed entry to the subscribers at the end of the log, and schedules the rest.
    /// Unless `is_final`, a redaction names the entry, and it must be read again.
    pub(super) fn broadcast_entry(
        &mut self,
        id: ThreadId,
        entry: Entry,
        live_runs: Option<Arc<Vec<Run>>>,
        is_final: bool,
    ) {
        let (thread, is_live) = (&self.threads[id], live_runs.is_some());
        let frame = match (
            live_runs,
            entry.uploaders.get_only_user(),
            &entry.chunk.content,
        ) {
            _ if !is_final => None,
            (Some(runs), Some(user), _) => Some(ServerFrame::Runs {
                end: entry.end,
                uploader: user.clone(),
                runs,
            }),
            (_, _, Content::Inline(bytes)) if bytes.len() <= MAX_BROADCAST_BYTES => {
                Some(ServerFrame::Item {
                    header: entry.to_item_header(false),
                    content: ItemContent::Inline(bytes.clone()),
                })
            }
            _ => None,
        };
        let (mut lagging_sessions, mut current_count) = (Vec::new(), 0);
        for &connection in &thread.subscribers {
            let Some(state) = self.connections.get_mut(&connection) else {
                continue;
            };
            let Some(download) = state.session.as_mut().map(|session| &mut session.download) else {
                continue;
            };
            if let Some(frame) = &frame
                && download.position.entry_offset == entry.start.offset
                && download.delivery != Delivery::Paused
                && download.source.get_delegated_stream() != Some(Stream::Entries)
                && self.outbox.has_credit(&state.credit)
            {
                download.advance_entries(
                    entry.start.offset..entry.end.offset,
                    entry.chunk.has_transcript,
                );
                self.outbox.send_payload(
                    connection,
                    &mut state.credit,
                    frame.clone(),
                    entry.chunk.byte_count,
                );
            } else if download.position.entry_offset < entry.end.offset && !download.is_scheduled {
                lagging_sessions.push(connection);
            }
            current_count += usize::from(download.position.entry_offset >= entry.end.offset);
        }
        for connection in lagging_sessions {
            self.schedule_download(connection);
        }
        let thread = &self.threads[id];
        // An entry that every session has would only evict others.
        if is_final && thread.sessions.len() > current_count.max(1) && !is_live {
            self.cache
                .insert_value(id, CacheValue::Entry(Arc::new(entry)));
        }
    }
}
