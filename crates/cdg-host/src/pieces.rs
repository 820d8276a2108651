//! Large chunks, which are uploaded and stored in pieces.
//!
//! Each piece is its own write. A chunk takes effect only when a log entry names its *item*, and its
//! pieces are never copied. An unfinished item is erased when it expires, and by every redaction of
//! its thread or new fingerprint of its project, because its text cannot be searched.
//!
//! ```text
//! item state = 0 | 1 hash varint(byte count) | 2 varint(start offset of its entry)
//! ```

use bytes::Bytes;
use cdg_delta::Chunk;
use cdg_delta::limits::{MAX_CHUNK_BYTES, check_limit};
use cdg_wire::{ContentHash, Refusal, ServerFrame, ShardId, ThreadName, compute_content_hash};

use super::entry::ItemNumber;
use super::items::{ItemState, StagedItem, write_item_erasure};
use super::jobs::JobClass;
use super::keys::{ThreadKey, WORK_BOUNDS, build_piece_key, parse_thread_name};
use super::log_reader::LogReader;
use super::{ConnectionId, Host, SessionKind, ThreadId};
use crate::store::{ReadError, ShardReader, WriteBatch};

/// Beyond this many unfinished items in a thread, the least recently used one is erased.
const MAX_UNFINISHED_ITEM_COUNT: usize = 1024;
/// A chunk that is larger than this when decoded, or a quarter of it when not, needs a large job.
const MAX_DECODE_JOB_BYTES: usize = 8 << 20;

/// A client's chunk, for a job to read.
#[derive(Clone)]
pub(super) enum ChunkSource {
    Inline(Chunk),
    Staged(StagedItem),
}

impl ChunkSource {
    pub fn get_item(&self) -> Option<StagedItem> {
        match self {
            Self::Inline(_) => None,
            Self::Staged(item) => Some(*item),
        }
    }

    pub fn get_job_class(&self) -> JobClass {
        let decoded_bytes = match self {
            Self::Inline(chunk) => chunk.get_decoded_bytes(),
            Self::Staged(item) => 4 * item.byte_count,
        };
        if decoded_bytes > MAX_DECODE_JOB_BYTES {
            JobClass::Large
        } else {
            JobClass::Decode
        }
    }

    /// Returns `None` if the pieces were erased, or do not have their hash.
    pub fn read_chunk(self, log: &mut LogReader<'_>) -> Result<Option<Chunk>, Refusal> {
        let item = match self {
            Self::Inline(chunk) => return Ok(Some(chunk)),
            Self::Staged(item) => item,
        };
        let bytes = log.read_pieces(item.number, 0..item.byte_count)?;
        let bytes = bytes.filter(|bytes| compute_content_hash(bytes) == item.hash);
        Ok(bytes.map(Chunk::from_bytes).transpose()?)
    }
}

/// Lists the threads of `project` that have a stored, unfinished item.
pub(super) fn list_staging_threads(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    project: &str,
) -> Result<Vec<ThreadName>, ReadError> {
    let [start, end] =
        [0, u8::MAX].map(|byte| [WORK_BOUNDS.0, project.as_bytes(), &[byte]].concat());
    let mut threads = Vec::new();
    reader.scan(shard, &start, &end, &mut |key, _| {
        let is_item = key.iter().rev().nth(size_of::<u64>()) == Some(&(ThreadKey::Item as u8));
        threads
            .extend(parse_thread_name(key).filter(|name| is_item && name.get_project() == project));
        true
    })?;
    threads.dedup();
    Ok(threads)
}

impl Host {
    /// Adopts the unfinished uploads of a loaded thread, and adds to `cleanup` the erasure of the
    /// items that nothing will use.
    pub(super) fn install_items(
        &mut self,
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
                    thread.items.unfinished.insert(hash, (item, self.now_ms));
                    self.staging_threads.insert(id);
                }
                _ => write_item_erasure(cleanup, &thread.name, number),
            }
        }
    }

    pub(super) fn store_piece(
        &mut self,
        connection: ConnectionId,
        hash: ContentHash,
        offset: usize,
        bytes: Bytes,
    ) -> Result<(), Refusal> {
        let (now_ms, end) = (self.now_ms, offset + bytes.len());
        check_limit("chunk size in bytes", end, MAX_CHUNK_BYTES)?;
        let context = self.get_session(connection, SessionKind::Host)?;
        let (id, name, table) = (
            context.session.thread,
            &context.thread.name,
            &mut context.thread.items,
        );
        let stored = table.find_item(hash);
        let stored_bytes = stored.map_or(0, |item| item.byte_count);
        let byte_count = end.max(stored_bytes) as u32;
        let reply = ServerFrame::PieceStored { byte_count };
        if byte_count == 0 && context.session.upload.is_first_step() {
            context.outbox.send_frame(connection, reply);
            return Ok(());
        }
        if offset > stored_bytes {
            return self.restart_negotiation(connection);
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
            self.propose_write(id, batch, None);
            self.staging_threads.insert(id);
            self.discard_item(connection, oldest)?;
        }
        self.send_after_commit(connection, reply)
    }

    /// Erases `item` of the session's thread, if it is still unfinished.
    pub(super) fn discard_item(
        &mut self,
        connection: ConnectionId,
        item: Option<StagedItem>,
    ) -> Result<(), Refusal> {
        let id = self
            .get_session(connection, SessionKind::Host)?
            .session
            .thread;
        if let Some(item) = item {
            self.erase_unfinished_items(id, |other, _| other.number == item.number);
        }
        Ok(())
    }

    /// Erases the unfinished items for which `is_selected`, given the time of their last use.
    pub(super) fn erase_unfinished_items(
        &mut self,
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
            self.propose_write(id, batch, None);
        }
    }

    /// Erases the unfinished items of `project` in `shard`. A new host may not have loaded its
    /// `stored_threads` yet.
    pub(super) fn erase_project_items(
        &mut self,
        shard: ShardId,
        project: &str,
        stored_threads: &[ThreadName],
    ) {
        for name in stored_threads {
            // The only error is a deletion, which erases the items too.
            if let Ok(id) = self.find_or_load_thread(shard, name)
                && let Some(continuations) = &mut self.threads[id].load_continuations
            {
                continuations.push(Box::new(move |host| {
                    if host.threads.get_mut(id).is_some() {
                        host.erase_unfinished_items(id, |_, _| true);
                    }
                }));
            }
        }
        for id in self.staging_threads.clone() {
            if (self.threads.get_mut(id))
                .is_some_and(|thread| thread.shard == shard && thread.name.get_project() == project)
            {
                self.erase_unfinished_items(id, |_, _| true);
            }
        }
    }

    pub(super) fn expire_pieces(&mut self) {
        let (now_ms, expiry_ms) = (self.now_ms, self.config.piece_expiry_ms);
        for id in std::mem::take(&mut self.staging_threads) {
            if self
                .threads
                .get_mut(id)
                .is_some_and(|thread| thread.items.has_unfinished())
            {
                self.staging_threads.insert(id);
                self.erase_unfinished_items(id, |_, used_ms| used_ms + expiry_ms <= now_ms);
            }
        }
    }
}
