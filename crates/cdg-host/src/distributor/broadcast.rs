//! Tells the sessions of a thread about the changes of its log.

use std::sync::Arc;

use cdg_wire::{Delivery, ItemContent, ServerFrame, Stream};

use super::Distributor;
use super::cache::CacheValue;
use crate::ThreadId;
use crate::context::Context;
use crate::entry::Content;
use crate::shard_host::{CommittedEntry, LogChange, ThreadTable};

/// A larger entry reaches subscribers through the scheduler.
const MAX_BROADCAST_BYTES: usize = 32 << 10;

impl Distributor {
    pub fn handle_log_change(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        id: ThreadId,
        change: LogChange,
    ) {
        let subscribers = self
            .audiences
            .get(&id)
            .into_iter()
            .flat_map(|audience| &audience.subscribers);
        match change {
            LogChange::Appended(committed) => self.broadcast_entry(context, threads, id, committed),
            LogChange::Joined(offsets) => self.cache.remove_small_entries(id, offsets),
            LogChange::Unloaded => self.remove_cached_values(id),
            LogChange::ContentReplaced => {
                self.remove_cached_values(id);
                for connection in threads
                    .get(id)
                    .into_iter()
                    .flat_map(|thread| &thread.sessions)
                {
                    if let Some(download) = self.downloads.get_mut(connection) {
                        download.read_result = Default::default();
                    }
                }
            }
            LogChange::TranscriptMissing { offset, ranges } => {
                let frame = ServerFrame::MissingTranscripts(vec![(offset, ranges)]);
                for &connection in subscribers {
                    context.outbox.send_frame(connection, frame.clone());
                }
            }
            LogChange::RestorationsChanged {
                connection,
                end_offset,
                records,
            } => {
                let others = subscribers.copied().filter(|&other| other != connection);
                for connection in Vec::from_iter(others.chain([connection])) {
                    if let Some(mut session) = self.find_context(context, threads, connection) {
                        session.send_changed_restorations(end_offset, records.clone());
                    }
                }
            }
        }
    }

    fn remove_cached_values(&mut self, id: ThreadId) {
        self.cache.remove_thread(id);
        self.tracker.remove_thread(id);
    }

    /// Sends a new entry to the subscribers at the end of the log, and schedules the other subscribers.
    fn broadcast_entry(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        id: ThreadId,
        committed: CommittedEntry,
    ) {
        let CommittedEntry {
            entry,
            live_runs,
            uploader,
            is_redacted,
        } = committed;
        if let Some(download) = uploader.and_then(|connection| self.downloads.get_mut(&connection))
        {
            download.skip_own_entry(&entry);
        }
        let Some(audience) = self.audiences.get(&id) else {
            return;
        };
        let is_live = live_runs.is_some();
        let frame = match (
            live_runs,
            entry.uploaders.get_only_user(),
            &entry.chunk.content,
        ) {
            _ if is_redacted => None,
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
        for &connection in &audience.subscribers {
            let Some(download) = self.downloads.get_mut(&connection) else {
                continue;
            };
            if let Some(frame) = &frame
                && download.position.entry_offset == entry.start.offset
                && download.delivery != Delivery::Paused
                && download.source.delegated_stream != Some(Stream::Entries)
                && self.credits.has_credit(&download.credit)
            {
                download.advance_entries(
                    entry.start.offset..entry.end.offset,
                    entry.chunk.has_transcript,
                );
                self.credits.send_payload(
                    &mut context.outbox,
                    connection,
                    &mut download.credit,
                    frame.clone(),
                    entry.chunk.byte_count,
                );
            } else if download.position.entry_offset < entry.end.offset && !download.is_scheduled {
                lagging_sessions.push(connection);
            }
            current_count += usize::from(download.position.entry_offset >= entry.end.offset);
        }
        let has_other_readers = audience.download_count > current_count.max(1);
        for connection in lagging_sessions {
            self.schedule_download(threads, connection);
        }
        // An entry that every session has would only evict others.
        if !is_redacted && has_other_readers && !is_live {
            self.cache
                .insert_value(id, CacheValue::Entry(Arc::new(entry)));
        }
    }
}
