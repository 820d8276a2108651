//! The persistent hash table from external IDs to messages.
//!
//! External IDs are in the transcript parts, so this index is built at its first use, from the
//! transcripts that are stored. It maps a 32-bit hash to candidates, whose headers decide.
//!
//! ```text
//! snapshot = root bucket*                       each block ends with its CRC-32
//! root     = postcard(Progress)
//! bucket   = (hash actor sequence)*             4, 8 and 4 bytes, little-endian
//! ```

use bytes::Bytes;
use cdg_delta::binary::{append_checksum, verify_checksum};
use cdg_graph::{ActorId, DeltaId};
use cdg_text::BlockSource;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::loader::ActorRanges;
use super::pending_external_ids::PendingExternalIds;
use super::{ChunkPart, Loader};
use crate::index::{Index, Scope};
use crate::{Result, Source};

const BUCKET_COUNT: usize = 64;
/// A bucket is sorted when a lookup would scan more entries than this.
const MAX_UNSORTED_ENTRY_COUNT: usize = 64;

/// The hash, the sequence number and the actor.
type Entry = (u32, u32, ActorId);

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Progress {
    /// The number of deltas of each actor that are scanned, or are in `missing_chunks`.
    scanned_counts: FxHashMap<ActorId, u32>,
    /// The deltas of each chunk that had no transcript.
    missing_chunks: Vec<ActorRanges>,
}

#[derive(Clone, Default)]
struct Bucket {
    entries: Vec<Entry>,
    sorted_count: usize,
    is_loaded: bool,
}

pub(crate) struct ExternalIds {
    progress: Progress,
    buckets: Vec<Bucket>,
    pub(super) pending: PendingExternalIds,
    stored: Option<Box<dyn BlockSource>>,
    /// The delta count of the graph at the last scan.
    pub(super) graph_delta_count: u64,
    pub(super) unsaved_delta_count: u64,
}

pub(super) fn hash_external_id(external_id: &str) -> u32 {
    xxh3_64(external_id.as_bytes()) as u32
}

fn read_block(blocks: &dyn BlockSource, index: usize) -> Option<Vec<u8>> {
    let mut block = Vec::new();
    blocks.read_block(index, &mut block)?;
    block.truncate(verify_checksum(&block).ok()?.len());
    Some(block)
}

impl ExternalIds {
    pub(super) fn new(stored: Option<Box<dyn BlockSource>>) -> Self {
        let root = stored.as_deref().and_then(|blocks| read_block(blocks, 0));
        let progress = root.and_then(|root| postcard::from_bytes::<Progress>(&root).ok());
        Self {
            stored: stored.filter(|_| progress.is_some()),
            progress: progress.unwrap_or_default(),
            buckets: vec![Bucket::default(); BUCKET_COUNT],
            pending: PendingExternalIds::default(),
            graph_delta_count: 0,
            unsaved_delta_count: 0,
        }
    }

    /// Returns `None` if the stored bucket is damaged.
    fn load_bucket(&mut self, index: usize) -> Option<&mut Bucket> {
        let bucket = &mut self.buckets[index];
        if let Some(blocks) = self.stored.as_deref().filter(|_| !bucket.is_loaded) {
            let block = read_block(blocks, 1 + index)?;
            let entries = block.as_chunks().0.iter().map(|&bytes| {
                let value = u128::from_le_bytes(bytes);
                (
                    value as u32,
                    (value >> 96) as u32,
                    ActorId((value >> 32) as u64),
                )
            });
            bucket.entries.splice(..0, entries);
            (bucket.sorted_count, bucket.is_loaded) = (0, true);
        }
        if bucket.entries.len() > bucket.sorted_count + MAX_UNSORTED_ENTRY_COUNT {
            bucket.entries.sort_by_key(|entry| entry.0);
            bucket.sorted_count = bucket.entries.len();
        }
        Some(bucket)
    }

    pub(super) fn list_candidates(&mut self, hash: u32) -> Option<SmallVec<[DeltaId; 2]>> {
        let bucket = self.load_bucket(hash as usize % BUCKET_COUNT)?;
        let (sorted, unsorted) = bucket.entries.split_at(bucket.sorted_count);
        let sorted = sorted[sorted.partition_point(|entry| entry.0 < hash)..].iter();
        let unsorted = unsorted.iter().filter(|entry| entry.0 == hash);
        let entries = sorted.take_while(|entry| entry.0 == hash).chain(unsorted);
        Some(
            entries
                .map(|&(_, sequence, actor)| DeltaId { actor, sequence })
                .collect(),
        )
    }

    /// Reads the tables of the chunks that had no transcript at the last [`Self::update`].
    pub(super) fn update_pending(&mut self, index: &Index, source: &mut impl Source) -> Result<()> {
        if self.progress.missing_chunks.is_empty() {
            self.pending = PendingExternalIds::default();
        }
        (self.progress.missing_chunks.iter())
            .try_for_each(|ranges| self.pending.scan_ranges(index, source, ranges))
    }

    /// Returns a message in `scope` whose external ID [`Self::update_pending`] could not read.
    pub(crate) fn find_unlisted_message(&self, index: &Index, scope: Scope) -> Option<DeltaId> {
        let ranges = self.progress.missing_chunks.iter().flatten();
        let mut ranges = ranges.filter(|&(&actor, range)| self.pending.is_unlisted(actor, range));
        ranges.find_map(|(&actor, range)| {
            let end = range.end.min(index.get_scoped_count(actor, scope));
            let messages =
                (range.start < end).then(|| index.runs.list_messages(actor, range.start..end))?;
            Some(DeltaId::new(actor, *messages.first()?))
        })
    }

    /// Scans the new deltas, and the transcripts that have arrived.
    pub(super) fn update(&mut self, index: &Index, loader: &mut Loader<impl Source>) -> Result<()> {
        for ranges in std::mem::take(&mut self.progress.missing_chunks) {
            let mut last_ids = ranges
                .iter()
                .map(|(&actor, range)| DeltaId::new(actor, range.end.wrapping_sub(1)));
            // Another process may have stored deltas that this one has not ingested.
            let is_known = last_ids.clone().all(|id| index.graph.contains(id));
            match last_ids.next() {
                Some(id) if is_known && loader.source.has_transcript(id)? => {
                    self.scan_ranges(index, loader, ranges)?
                }
                _ => self.progress.missing_chunks.push(ranges),
            }
        }
        let delta_count = index.graph.get_delta_count();
        if std::mem::replace(&mut self.graph_delta_count, delta_count) == delta_count {
            return Ok(());
        }
        let new_ranges = index.graph.list_actors().filter_map(|(actor, length)| {
            let count = self.progress.scanned_counts.entry(actor).or_default();
            let start = std::mem::replace(count, length.max(*count));
            let messages =
                (start < length).then(|| index.runs.list_messages(actor, start..length))?;
            Some((actor, *messages.first()?..messages.last()? + 1))
        });
        let new_ranges = new_ranges.collect();
        self.scan_ranges(index, loader, new_ranges)
    }

    fn scan_ranges(
        &mut self,
        index: &Index,
        loader: &mut Loader<impl Source>,
        ranges: ActorRanges,
    ) -> Result<()> {
        let missing_chunks =
            loader.scan_transcripts(index, ranges, ChunkPart::Headers, |run, sequences| {
                self.unsaved_delta_count += sequences.len() as u64;
                if let Some(hash) = run.header.get_external_id().map(hash_external_id) {
                    let DeltaId { actor, sequence } = run.header.id;
                    self.buckets[hash as usize % BUCKET_COUNT]
                        .entries
                        .push((hash, sequence, actor));
                }
            })?;
        self.progress.missing_chunks.extend(missing_chunks);
        Ok(())
    }

    /// Returns `None` if a stored bucket is damaged.
    pub(super) fn encode(&mut self) -> Option<Vec<Bytes>> {
        let mut blocks = vec![postcard::to_extend(&self.progress, Vec::new()).ok()?];
        for index in 0..BUCKET_COUNT {
            let entries = self.load_bucket(index)?.entries.iter();
            let entries = entries.map(|&(hash, sequence, actor)| {
                u128::from(hash) | u128::from(actor.0) << 32 | u128::from(sequence) << 96
            });
            blocks.push(entries.flat_map(u128::to_le_bytes).collect());
        }
        blocks
            .iter_mut()
            .for_each(|block| append_checksum(block, 0));
        Some(blocks.into_iter().map(Bytes::from).collect())
    }
}
