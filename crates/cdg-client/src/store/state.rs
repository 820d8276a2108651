//! The commits of the log, and the state that they give.
//!
//! A commit is a list of [`Edit`]s in the `postcard` encoding, so the order of the variants and fields
//! of every type in them is part of the stored format.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::BlobId;
use cdg_graph::{ActorId, DeltaId};
use serde::{Deserialize, Serialize};

use super::actors::ActorTable;
use super::chunks::ChunkEntry;
use super::data_files::Payload;
use super::error::{Result, StoreError};
use super::items::{ItemKey, ItemTable, Items};
use super::ranges::SequenceRange;
use super::redactions::{RedactionTargets, Redactions};
use super::users::{UserMap, Users};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    /// It is empty in a shared blob store.
    pub thread: String,
    /// The shared blob store, relative to the store's directory.
    pub blob_directory: Option<PathBuf>,
    /// A random value that ties caches to the log.
    pub cache_key: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Edit {
    SetIdentity(Identity),
    AddChunk(Arc<ChunkEntry>),
    /// Replaces each of the ascending ranges of chunks by one chunk with the same deltas.
    ReplaceChunks(Vec<(Range<usize>, Arc<ChunkEntry>)>),
    ResetAcknowledgements,
    /// Raises acknowledged lengths, as far as the deltas are stored.
    Acknowledge(Vec<(ActorId, u32)>),
    SetUsers(Arc<Users>, Vec<SequenceRange>),
    SetMetadata(String, Option<Bytes>),
    AddItems(Vec<(ItemKey, Payload)>),
    /// Replaces the tables from `kept_table_count` on, and the oldest `item_count` recent items.
    ReplaceItems {
        kept_table_count: usize,
        item_count: usize,
        table: Arc<ItemTable>,
    },
    /// The redaction delta of an actor, or else an erasure by another thread.
    Redact(Option<ActorId>, RedactionTargets),
    /// Blobs that the cluster erased before this store had them.
    AddTombstones(Vec<BlobId>),
    SetRedactions(Arc<Redactions>),
    /// The payloads that the state refers to reflect all redactions.
    MarkRewritten,
    /// No file of the store holds a target of this many redactions.
    MarkErased(usize),
    /// Changes nothing. Once it is durable, no commit that a write error had hidden can return.
    Barrier,
    /// Ends the generation.
    Fence,
}

pub(super) fn encode_edits(edits: &[Edit]) -> Bytes {
    let bytes = postcard::to_extend(edits, Vec::with_capacity(128));
    bytes.expect("edits are serializable").into()
}

pub(super) fn decode_edits(bytes: &[u8]) -> Result<Vec<Edit>> {
    postcard::from_bytes(bytes).map_err(|error| StoreError::new_corrupt("log record", error))
}

#[derive(Default)]
pub(super) struct State {
    pub identity: Option<Identity>,
    /// In causal order.
    pub chunks: Vec<Arc<ChunkEntry>>,
    pub actors: ActorTable,
    pub pending_transcript_bytes: u64,
    pub users: UserMap,
    pub metadata: BTreeMap<String, Bytes>,
    pub items: Items,
    pub redactions: Arc<Redactions>,
    /// The number of edits in this generation that made payloads obsolete.
    pub replacement_count: u64,
    pub is_fenced: bool,
}

impl State {
    pub fn apply_edit(&mut self, edit: Edit) -> Result<()> {
        match edit {
            Edit::SetIdentity(identity) => self.identity = Some(identity),
            Edit::AddChunk(entry) => {
                self.actors.add_chunk(self.chunks.len(), &entry.ranges)?;
                self.pending_transcript_bytes += entry.get_pending_bytes();
                self.chunks.push(entry);
            }
            Edit::ReplaceChunks(replacements) => self.replace_chunks(replacements)?,
            Edit::ResetAcknowledgements => self.actors.reset_acknowledgements(),
            Edit::Acknowledge(lengths) => {
                for (actor, length) in lengths {
                    self.actors.acknowledge(actor, length);
                }
            }
            Edit::SetUsers(users, ranges) => self.users.set_users(&users, &ranges),
            Edit::SetMetadata(key, Some(value)) => drop(self.metadata.insert(key, value)),
            Edit::SetMetadata(key, None) => drop(self.metadata.remove(&key)),
            Edit::AddItems(items) => self.items.add_items(items),
            Edit::ReplaceItems {
                kept_table_count,
                item_count,
                table,
            } => {
                (self.items).replace_items(kept_table_count, item_count, table);
                self.replacement_count += 1;
            }
            Edit::Redact(actor, targets) => {
                Arc::make_mut(&mut self.redactions).add_redaction(actor, targets);
            }
            Edit::AddTombstones(blobs) => {
                (Arc::make_mut(&mut self.redactions).erased_blobs).extend(blobs);
            }
            Edit::SetRedactions(redactions) => self.redactions = redactions,
            Edit::MarkRewritten => Arc::make_mut(&mut self.redactions).mark_rewritten(),
            Edit::MarkErased(count) => {
                let redactions = Arc::make_mut(&mut self.redactions);
                redactions.erased_count = redactions.erased_count.max(count);
            }
            Edit::Barrier => {}
            Edit::Fence => self.is_fenced = true,
        }
        Ok(())
    }

    fn replace_chunks(&mut self, replacements: Vec<(Range<usize>, Arc<ChunkEntry>)>) -> Result<()> {
        let chunk_count = self.chunks.len();
        for (indexes, entry) in replacements.into_iter().rev() {
            if self.chunks.get(indexes.clone()).is_none() {
                return Err(StoreError::new_corrupt("log record", "unknown chunk"));
            }
            self.pending_transcript_bytes += entry.get_pending_bytes();
            for replaced in self.chunks.splice(indexes, [entry]) {
                self.pending_transcript_bytes -= replaced.get_pending_bytes();
            }
        }
        if self.chunks.len() != chunk_count {
            (self.actors).reindex_chunks(self.chunks.iter().map(|entry| &entry.ranges[..]));
        }
        self.replacement_count += 1;
        Ok(())
    }

    /// Lists the edits that build this state, without its fence, from an empty one.
    pub fn list_edits(&self) -> Vec<Edit> {
        let mut edits = Vec::from_iter(self.identity.clone().map(Edit::SetIdentity));
        edits.extend(self.chunks.iter().cloned().map(Edit::AddChunk));
        edits.push(Edit::Acknowledge(self.actors.list_acknowledged_lengths()));
        let user_ranges = self.users.list_ranges();
        edits.extend(user_ranges.map(|(users, ranges)| Edit::SetUsers(users, ranges)));
        let metadata = self.metadata.clone().into_iter();
        edits.extend(metadata.map(|(key, value)| Edit::SetMetadata(key, Some(value))));
        let tables = self.items.tables.iter().cloned().enumerate();
        edits.extend(tables.map(|(kept_table_count, table)| Edit::ReplaceItems {
            kept_table_count,
            item_count: 0,
            table,
        }));
        edits.push(Edit::AddItems(self.items.recent.clone()));
        edits.push(Edit::SetRedactions(self.redactions.clone()));
        edits
    }

    pub fn find_chunk(&self, id: DeltaId) -> Option<(usize, &Arc<ChunkEntry>)> {
        let index = self.actors.list_chunk_indexes(id.into()).next()?;
        Some((index, &self.chunks[index]))
    }

    /// Lists, in order, the chunks that hold a delta of `ranges`.
    pub fn find_chunks(
        &self,
        ranges: impl IntoIterator<Item = SequenceRange>,
    ) -> Vec<Arc<ChunkEntry>> {
        let indexes = (ranges.into_iter()).flat_map(|range| self.actors.list_chunk_indexes(range));
        let mut indexes: Vec<_> = indexes.collect();
        indexes.sort_unstable();
        indexes.dedup();
        let entries = indexes.into_iter().map(|index| self.chunks[index].clone());
        entries.collect()
    }
}
