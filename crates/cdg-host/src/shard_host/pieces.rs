//! Stores the pieces of large uploads, and erases those of unfinished ones.

use bytes::Bytes;
use cdg_delta::limits::{MAX_CHUNK_BYTES, check_limit};
use cdg_wire::{ContentHash, Refusal, ServerFrame, ShardId, ThreadName};

use super::ShardHost;
use super::thread::{CommitWaiter, LoadWaiter};
use crate::context::Context;
use crate::entry::ItemNumber;
use crate::items::{ItemState, StagedItem, write_item_erasure};
use crate::keys::build_piece_key;
use crate::store::WriteBatch;
use crate::{ConnectionId, ThreadId};

/// Beyond this many unfinished items in a thread, the least recently used one is erased.
const MAX_UNFINISHED_ITEM_COUNT: usize = 1024;

impl ShardHost {
    /// Adopts the unfinished uploads of a loaded thread, and adds to `cleanup` the erasure of the
    /// items that nothing will use.
    pub(super) fn install_items(
        &mut self,
        context: &Context,
        id: ThreadId,
        items: Vec<(ItemNumber, ItemState)>,
        cleanup: &mut WriteBatch,
    ) {
        let thread = &mut self.threads[id];
        thread.items.skip_numbers(&items);
        for (number, state) in items {
            match state {
                ItemState::Finished { entry_offset } if entry_offset < thread.index.end.offset => {}
                ItemState::Uploading { hash, byte_count }
                    if thread.items.find_item(hash).is_none() =>
                {
                    let item = StagedItem {
                        hash,
                        number,
                        byte_count,
                    };
                    thread.items.unfinished.insert(hash, (item, context.now_ms));
                    self.staging_threads.insert(id);
                }
                _ => write_item_erasure(cleanup, &thread.name, number),
            }
        }
    }

    pub(super) fn store_piece(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        hash: ContentHash,
        offset: usize,
        bytes: Bytes,
    ) -> Result<(), Refusal> {
        let (now_ms, end) = (context.now_ms, offset + bytes.len());
        check_limit("chunk size in bytes", end, MAX_CHUNK_BYTES)?;
        let (session, thread) = self.get_session(connection)?;
        let (id, name, table) = (session.thread, &thread.name, &mut thread.items);
        let stored = table.find_item(hash);
        let stored_bytes = stored.map_or(0, |item| item.byte_count);
        let byte_count = end.max(stored_bytes) as u32;
        let reply = ServerFrame::PieceStored { byte_count };
        if byte_count == 0 && session.upload.is_first_step() {
            context.outbox.send_frame(connection, reply);
            return Ok(());
        }
        if offset > stored_bytes {
            return self.restart_negotiation(context, connection);
        }
        if end > stored_bytes {
            let number = stored.map_or_else(|| table.reserve_numbers(), |item| item.number);
            table.unfinished.insert(
                hash,
                (
                    StagedItem {
                        hash,
                        number,
                        byte_count: end,
                    },
                    now_ms,
                ),
            );
            let mut batch = WriteBatch::default();
            batch.put(
                build_piece_key(name, number, end as u32),
                bytes.slice(stored_bytes - offset..),
            );
            ItemState::Uploading {
                hash,
                byte_count: end,
            }
            .write(&mut batch, name, number);
            let is_full = table.unfinished.len() > MAX_UNFINISHED_ITEM_COUNT;
            let oldest = is_full
                .then(|| {
                    table
                        .unfinished
                        .values()
                        .min_by_key(|(_, used_ms)| *used_ms)
                })
                .flatten();
            let oldest = oldest.map(|&(item, _)| item);
            self.propose_write(context, id, batch, None);
            self.staging_threads.insert(id);
            self.discard_item(context, connection, oldest)?;
        }
        self.run_after_commit(context, id, CommitWaiter::Reply(connection, reply));
        Ok(())
    }

    /// Erases `item` of the session's thread, if it is still unfinished.
    pub(super) fn discard_item(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        item: Option<StagedItem>,
    ) -> Result<(), Refusal> {
        let id = self.get_session(connection)?.0.thread;
        if let Some(item) = item {
            self.erase_unfinished_items(context, id, |other, _| other.number == item.number);
        }
        Ok(())
    }

    /// Erases the unfinished items for which `is_selected`, given the time of their last use.
    pub(super) fn erase_unfinished_items(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        is_selected: impl Fn(StagedItem, u64) -> bool,
    ) {
        let (thread, mut batch) = (&mut self.threads[id], WriteBatch::default());
        for (_, (item, _)) in (thread.items.unfinished)
            .extract_if(.., |_, (item, used_ms)| is_selected(*item, *used_ms))
        {
            write_item_erasure(&mut batch, &thread.name, item.number);
        }
        if batch.purge {
            self.propose_write(context, id, batch, None);
        }
    }

    /// Erases the unfinished items of `project` in `shard`. A new host may not have loaded its
    /// `stored_threads` yet.
    pub fn erase_project_items(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        project: &str,
        stored_threads: &[ThreadName],
    ) {
        for name in stored_threads {
            // The only error is a deletion, which erases the items too.
            if let Ok(id) = self.find_or_load_thread(context, shard, name)
                && let Some(waiters) = &mut self.threads[id].load_waiters
            {
                waiters.push(LoadWaiter::ItemErasure);
            }
        }
        for id in self.staging_threads.clone() {
            if (self.threads.get_mut(id))
                .is_some_and(|thread| thread.shard == shard && thread.name.get_project() == project)
            {
                self.erase_unfinished_items(context, id, |_, _| true);
            }
        }
    }

    pub(super) fn expire_pieces(&mut self, context: &mut Context) {
        let (now_ms, expiry_ms) = (context.now_ms, context.config.piece_expiry_ms);
        for id in std::mem::take(&mut self.staging_threads) {
            if self
                .threads
                .get_mut(id)
                .is_some_and(|thread| thread.items.has_unfinished())
            {
                self.staging_threads.insert(id);
                self.erase_unfinished_items(context, id, |_, used_ms| {
                    used_ms + expiry_ms <= now_ms
                });
            }
        }
    }
}
