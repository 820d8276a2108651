//! The upload path: admission, proposal, and acknowledgement after the commit.

use super::outbox::Outbox;
use super::sessions::SessionKind;
use super::shards::{Completion, ConfirmedRead};
use super::thread::Thread;
use super::thread_table::ThreadId;
use super::{ConnectionId, Host};
use crate::Refusal;
use crate::store::ShardReader;
use crate::wire::{BlobReceipt, RunDigest, ServerFrame, Upload};

pub(super) const OVERLOAD_RETRY_DELAY_MS: u32 = 100;

#[derive(Default)]
pub(super) struct UploadState {
    accepted_count: u64,
    /// Later uploads may depend on a refused one, so all are dropped until the next offer.
    pub is_refused: bool,
    blob_receipt: BlobReceipt,
}

impl Host {
    /// Returns whether a large write is admitted. The remaining capacity is for live edits.
    pub(super) fn has_bulk_capacity(&self) -> bool {
        self.overload_reason.is_none() && self.pending_bytes < self.config.max_pending_bytes / 4 * 3
    }

    pub(super) fn handle_upload(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        upload: Upload,
    ) -> Result<(), Refusal> {
        let (now_ms, max_pending_bytes) = (self.now_ms, self.config.max_pending_bytes);
        let checkpoint_interval_bytes = self.config.checkpoint_interval_bytes;
        let has_capacity = match upload.live_runs {
            Some(_) => self.overload_reason.is_none() && self.pending_bytes < max_pending_bytes,
            None => self.has_bulk_capacity(),
        };
        let receipt_key = self.config.receipt_key;
        let context = self.get_session(connection, SessionKind::Host)?;
        let authorization = context.check_write_role();
        let (thread, state, outbox) = (context.thread, &mut context.session.upload, context.outbox);
        if state.is_refused {
            return Ok(());
        }
        if !has_capacity || thread.pending_bytes >= max_pending_bytes / 2 {
            state.is_refused = true;
            outbox.metrics.refusal_count += 1;
            let frame = ServerFrame::UploadsRefused {
                accepted_count: state.accepted_count,
                delay_ms: OVERLOAD_RETRY_DELAY_MS,
            };
            outbox.send_frame(connection, frame);

            return Ok(());
        }
        state.accepted_count += 1;
        thread.negotiation.renew_lease(connection, now_ms);
        outbox.metrics.upload_count += 1;
        outbox.metrics.uploaded_bytes += upload.get_byte_count() as u64;

        let (id, shard, run_count) = (
            context.session.thread,
            thread.log.shard,
            upload.suffix.offset,
        );
        let blob_check = check_receipt(&receipt_key, thread, &upload, state.blob_receipt);
        let upload = thread.remove_duplicates(reader, upload)?;
        outbox.metrics.duplicate_run_count +=
            run_count - upload.as_ref().map_or(0, |upload| upload.suffix.offset);
        if let Some(upload) = upload {
            // A reader may learn that the log has its runs, but may not add any.
            authorization.and(blob_check)?;
            // A deposed leader lacks dependencies that the client has from a follower or from
            // another process, so only a confirmed leader may refuse.
            if let Err(refusal) = thread.check_dependencies(&upload) {
                state.is_refused = true;
                return self.queue_read(shard, connection, ConfirmedRead::Refusal(refusal));
            }
            outbox.metrics.uploaded_delta_count += upload.get_delta_count();
            let batch = thread.append_upload(
                reader,
                upload,
                connection,
                &context.identity.user,
                checkpoint_interval_bytes,
            )?;
            self.propose_batch(shard, batch, Completion::Thread(id));
        } else {
            acknowledge_duplicate(thread, outbox, connection);
        }
        self.threads
            .trim_entry_caches(id, self.config.entry_cache_bytes);
        Ok(())
    }

    pub(super) fn handle_blob_receipt(
        &mut self,
        connection: ConnectionId,
        receipt: BlobReceipt,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        context.session.upload.blob_receipt = receipt;
        Ok(())
    }

    pub(super) fn handle_digest(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        digest: &RunDigest,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        let (id, state) = (context.session.thread, &mut context.session.upload);
        if state.is_refused {
            return Ok(());
        }
        if context.thread.matches_digest(reader, digest)? {
            state.accepted_count += 1;
            acknowledge_duplicate(context.thread, context.outbox, connection);
        } else {
            state.is_refused = true;
            let frame = ServerFrame::DigestMismatch {
                accepted_count: state.accepted_count,
            };
            context.outbox.send_frame(connection, frame);
        }
        self.threads
            .trim_entry_caches(id, self.config.entry_cache_bytes);
        Ok(())
    }

    /// Completes the oldest pending write of a thread, whose proposal counted `byte_count` bytes.
    pub(super) fn commit_write(&mut self, id: ThreadId, byte_count: usize) {
        // A deletion unloads a thread that may have pending writes.
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        let write = thread
            .pending
            .pop_front()
            .expect("each proposal of a thread has a pending write");
        thread.pending_bytes -= byte_count;
        if let Some(append) = &write.append {
            thread.index.commit_entry(&append.entry);
        }
        let cursor = thread.index.committed;
        if !write.rewritten.is_empty() {
            self.threads.clear_entry_cache(id);
        }
        if let Some(append) = write.append {
            if let Some(context) = self.find_session(append.connection) {
                let is_downloaded = context.session.download.skip_own_entry(&append.entry);
                context.outbox.send_frame(
                    append.connection,
                    ServerFrame::Acknowledged {
                        cursor,
                        is_downloaded,
                    },
                );
            }
            self.broadcast_entry(id, append);
            self.schedule_repack(id);
        }
        for connection in write.duplicate_uploaders {
            if self.connections.contains_key(&connection) {
                self.outbox.send_frame(
                    connection,
                    ServerFrame::Acknowledged {
                        cursor,
                        is_downloaded: false,
                    },
                );
            }
        }
        self.answer_offers(id);
        self.threads
            .release_thread(id, self.config.thread_cache_bytes);
    }
}

/// Refuses an upload unless `receipt` proves that the cluster holds every blob that it names.
fn check_receipt(
    key: &[u8; 32],
    thread: &Thread,
    upload: &Upload,
    receipt: BlobReceipt,
) -> Result<(), Refusal> {
    let compute_receipt =
        |&(kind, id)| BlobReceipt::compute(key, thread.log.name.get_project(), kind, id);
    if upload.blobs.is_empty() || receipt == upload.blobs.iter().map(compute_receipt).collect() {
        return Ok(());
    }
    Err(Refusal::Invalid(
        "the upload names a blob without a valid receipt".into(),
    ))
}

/// Acknowledges runs that the log has, after the pending writes, which may hold them.
fn acknowledge_duplicate(thread: &mut Thread, outbox: &mut Outbox, connection: ConnectionId) {
    match thread.pending.back_mut() {
        Some(last_write) => last_write.duplicate_uploaders.push(connection),
        None => {
            let frame = ServerFrame::Acknowledged {
                cursor: thread.index.committed,
                is_downloaded: false,
            };
            outbox.send_frame(connection, frame);
        }
    }
}
