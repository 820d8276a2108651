//! The start and the end of a session's download, and the frames that control it.

use cdg_wire::blocks::BlockId;
use cdg_wire::{Delivery, DeltaRanges, DownloadPosition, Refusal, Stream};

use super::Distributor;
use super::download_state::{BlockFetch, Download};
use super::reads::DownloadJobOutput;
use super::streams::DownloadContext;
use super::turns::MIN_SHARING_SESSION_COUNT;
use crate::ConnectionId;
use crate::context::Context;
use crate::shard_host::{DownloadRequest, OpenedSession, SessionKind, Thread, ThreadTable};

impl Distributor {
    /// Starts the download of `session`, whose connection is open, or extends it by another fetch.
    pub fn start_download(
        &mut self,
        context: &Context,
        threads: &ThreadTable,
        session: &OpenedSession,
    ) {
        let kind = match session.request {
            DownloadRequest::Open(_) => SessionKind::Host,
            DownloadRequest::Fetch(_) => SessionKind::Fetch,
        };
        let download = self.downloads.entry(session.connection).or_insert_with(|| {
            let audience = self.audiences.entry(session.thread).or_default();
            audience.download_count += 1;
            if audience.download_count as u64 >= MIN_SHARING_SESSION_COUNT {
                self.large_audiences.insert(session.thread);
            }
            let is_relayed = context.connections[&session.connection].is_relayed;
            Download::new(session.thread, kind, session.has_write_role, is_relayed)
        });
        download.is_scanner = (context.connections[&session.connection].identity).is_scanner();
        match &session.request {
            DownloadRequest::Open(position) => download.position = *position,
            DownloadRequest::Fetch(request) => {
                download.start_fetch(request);
                if request.cache.is_some() {
                    let source = &mut self.get_audience(session.thread).cache_source;
                    source.record_host_fetch(request.delegation.end_offset);
                }
            }
        }
        self.schedule_download(threads, session.connection);
    }

    pub fn remove_download(&mut self, connection: ConnectionId) {
        let Some(mut download) = self.downloads.remove(&connection) else {
            return;
        };
        self.credits.confirm_payload(&mut download.credit, u64::MAX);
        let (id, audience) = (download.thread, self.get_audience(download.thread));
        audience.download_count -= 1;
        audience.subscribers.remove(&connection);
        let (download_count, subscriber_count) =
            (audience.download_count, audience.subscribers.len());
        // Small entries pin the storage blocks that they were read from, and are cheap to read again.
        if download_count == subscriber_count {
            self.cache.remove_small_entries(id, 0..u64::MAX);
        }
        if (download_count as u64) < MIN_SHARING_SESSION_COUNT {
            self.large_audiences.remove(&id);
        }
        if download_count == 0 {
            self.audiences.remove(&id);
        }
        if let Some(shard) = download.stalled_shard {
            self.followers[shard as usize]
                .stalled_fetches
                .remove(&connection);
        }
    }

    /// Records that the client has consumed `byte_count` bytes of payload in total.
    pub fn handle_credit(
        &mut self,
        threads: &ThreadTable,
        connection: ConnectionId,
        byte_count: u64,
    ) {
        if let Some(download) = self.downloads.get_mut(&connection) {
            self.credits
                .confirm_payload(&mut download.credit, byte_count);
            if let Some(blocks) = &mut download.blocks {
                while (blocks
                    .unconfirmed
                    .pop_front_if(|(end_bytes, ..)| *end_bytes <= byte_count))
                .is_some()
                {}
            }
            self.schedule_download(threads, connection);
        }
    }

    /// Extends the download to the end of the committed log. Returns its thread.
    pub fn extend_download<'a>(
        &mut self,
        context: &mut Context,
        threads: &'a ThreadTable,
        connection: ConnectionId,
    ) -> Result<&'a Thread, Refusal> {
        let mut session = self.get_context(context, threads, connection)?;
        session.download.requested_offset = session.thread.index.committed.offset;
        session.send_restore_records();
        let thread = &threads[session.download.thread];
        self.check_node_session(context, thread, connection)?;
        self.schedule_download(threads, connection);
        Ok(thread)
    }

    pub fn set_subscribed(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        connection: ConnectionId,
        is_subscribed: bool,
    ) -> Result<(), Refusal> {
        let mut session = self.get_context(context, threads, connection)?;
        if !std::mem::replace(&mut session.download.is_subscribed, is_subscribed) && is_subscribed {
            session.send_restore_records();
        }
        let thread = session.download.thread;
        let subscribers = &mut self.get_audience(thread).subscribers;
        match is_subscribed {
            true => subscribers.insert(connection),
            false => subscribers.remove(&connection),
        };
        self.schedule_download(threads, connection);
        Ok(())
    }

    pub fn set_delivery(
        &mut self,
        threads: &ThreadTable,
        connection: ConnectionId,
        delivery: Delivery,
    ) -> Result<(), Refusal> {
        self.get_download(connection)?.delivery = delivery;
        self.schedule_download(threads, connection);
        Ok(())
    }

    pub fn set_cache(&mut self, connection: ConnectionId, has_cache: bool) -> Result<(), Refusal> {
        let source = &mut self.get_download(connection)?.source;
        source.has_cache = has_cache;
        source.index.take_if(|_| has_cache && !source.has_failed);
        Ok(())
    }

    /// Queues a block for a client whose cache has no other source.
    pub fn request_block(
        &mut self,
        threads: &ThreadTable,
        connection: ConnectionId,
        id: BlockId,
    ) -> Result<(), Refusal> {
        let blocks =
            (self.downloads.get_mut(&connection)).and_then(|download| download.blocks.as_mut());
        let queue_block = |blocks: &mut Box<BlockFetch>| {
            // A requested entry may repeat a block of the transcript stream.
            let index = (0..blocks.unconfirmed.len())
                .filter(|&index| blocks.unconfirmed[index].1 == id)
                .min_by_key(|&index| blocks.unconfirmed[index].3 == Stream::Transcripts)?;
            let (_, id, location, stream) = blocks.unconfirmed.remove(index)?;
            let index = (blocks.requested).partition_point(|(.., other)| {
                stream == Stream::Transcripts || *other != Stream::Transcripts
            });
            blocks.requested.insert(index, (id, location, stream));
            Some(())
        };
        blocks.and_then(queue_block).ok_or_else(|| {
            Refusal::Invalid(
                "the connection has no unconfirmed reference to the requested block".into(),
            )
        })?;
        self.schedule_download(threads, connection);
        Ok(())
    }

    pub fn handle_resume(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        connection: ConnectionId,
        position: &DownloadPosition,
        delegation_number: u64,
        has_failed: bool,
    ) -> Result<(), Refusal> {
        let download = self.get_download(connection)?;
        if position.entry_offset > threads[download.thread].index.committed.offset {
            let reason = "the client has entries from a later host".into();
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason,
            });
        }
        let ended_stream = (download.source).end_delegation(delegation_number, has_failed);
        download.merge_position(position);
        if download.source.has_cache {
            let id = download.thread;
            let source = &mut self.get_audience(id).cache_source;
            source.record_position(position);
            if has_failed {
                source.record_failure();
                self.update_cached_downloads(context, threads, id);
            } else if source.get_follower_address().is_some()
                && ended_stream == Some(Stream::Entries)
            {
                self.defer_entries(context, threads, connection);
            }
        }
        self.schedule_download(threads, connection);
        Ok(())
    }

    /// A fetch through a cache may ask too. Only the host has an index, so another node finds just the
    /// entries that it has recently sent, and the client asks its session for the rest.
    pub fn request_deltas(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        connection: ConnectionId,
        ranges: DeltaRanges,
    ) -> Result<(), Refusal> {
        let download = (self.downloads.get_mut(&connection))
            .filter(|download| download.kind == SessionKind::Host || download.blocks.is_some())
            .ok_or_else(|| SessionKind::Host.create_absence_refusal())?;
        if std::mem::replace(&mut download.has_request, true) {
            return Err(Refusal::Invalid(
                "an earlier request for deltas is unanswered".into(),
            ));
        }
        let id = download.thread;
        if download.kind == SessionKind::Fetch && !context.shards[threads[id].shard].is_leader {
            let offsets = (self.cache).find_entries(id, download.position.entry_offset, &ranges);
            let output = DownloadJobOutput::RequestedEntries(connection, Ok(offsets));
            self.handle_job_output(context, threads, output);
        } else {
            self.locate_deltas(id, &threads[id], connection, ranges);
        }
        Ok(())
    }

    /// As [`Self::find_context`], for a frame that needs a session of [`SessionKind::Host`].
    fn get_context<'a>(
        &'a mut self,
        context: &'a mut Context,
        threads: &'a ThreadTable,
        connection: ConnectionId,
    ) -> Result<DownloadContext<'a>, Refusal> {
        self.find_context(context, threads, connection)
            .filter(|session| session.download.kind == SessionKind::Host)
            .ok_or_else(|| SessionKind::Host.create_absence_refusal())
    }
}
