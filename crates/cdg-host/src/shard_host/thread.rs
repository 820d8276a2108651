//! A thread in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cdg_delta::{Run, TextRange};
use cdg_wire::{
    DeltaRange, DeltaRanges, FetchRequest, MAX_OFFER_COUNT, OpenRequest, Refusal, ServerFrame,
    ShardId, StateHashReport, ThreadName, Version,
};

use super::negotiation::Negotiation;
use super::upload_state::StepEvent;
use crate::admission::Grant;
use crate::archive::StoredObject;
use crate::archive::recall_budget::RecallReservation;
use crate::audit::AuditedWriters;
use crate::catalog::CatalogRecord;
use crate::entry::Entry;
use crate::fingerprints::FingerprintSet;
use crate::index::LogIndex;
use crate::items::{ItemTable, StagedItem};
use crate::jobs::{Job, JobClass};
use crate::log_reader::LogReader;
use crate::pieces::UploadedChunk;
use crate::redaction_records::Redactions;
use crate::restorations::Restorations;
use crate::store::{MemoryShards, WriteBatch};
use crate::sweep_state::Coverage;
use crate::{ConnectionId, ThreadId};

/// A superset of the active fingerprints of a thread.
#[derive(Clone, Default)]
pub(super) struct CachedFingerprints {
    /// `None` if they must be read.
    pub set: Option<Arc<FingerprintSet>>,
    /// The number of the project's fingerprint writes since the thread began to load.
    pub version: u64,
}

/// On a follower, only the redactions, the reader version and the sessions are used.
pub(crate) struct Thread {
    pub shard: ShardId,
    pub name: ThreadName,
    /// `Some` while the thread is loading: what to do afterwards.
    pub(super) load_waiters: Option<Vec<LoadWaiter>>,
    /// `None` before the first upload.
    pub(super) catalog: Option<CatalogRecord>,
    /// See [`super::converted_threads`].
    pub(super) converted_keys: Option<Arc<MemoryShards>>,
    pub index: LogIndex,
    /// The latest format of a committed or proposed entry.
    pub(super) reader_version: Version,
    /// The committed redactions.
    pub redactions: Redactions,
    pub(super) fingerprints: CachedFingerprints,
    pub(super) coverage: Coverage,
    pub(super) items: ItemTable,
    /// The committed entries that lack their transcripts, by start offset.
    pub missing_transcripts: BTreeMap<u64, DeltaRanges>,
    /// See [`crate::archive::refill::list_lost_entries`].
    pub(super) lost_entries: BTreeMap<u64, DeltaRanges>,
    pub restorations: Restorations,
    /// One report for each value of a key's first byte.
    pub(super) state_hashes: BTreeMap<u8, StateHashReport>,
    /// In proposal order.
    pub(super) pending: VecDeque<PendingWrite>,
    /// The size of the proposed writes and of the uploads that wait to be proposed.
    pub pending_bytes: usize,
    /// The uploads that this node's jobs are validating.
    pub(super) validation_count: usize,
    pub(super) rewrite: RewriteState,
    pub sessions: BTreeSet<ConnectionId>,
    pub(super) negotiation: Negotiation,
    pub(super) audited_writers: AuditedWriters,
    /// Changes whenever what was read before must not be served.
    pub content_version: u64,
    /// The hashes of the latest digests that matched the log. Copies of a store repeat them.
    pub(super) matched_hashes: VecDeque<[u8; 16]>,
}

impl Thread {
    /// Returns a thread that is loading.
    pub fn new(shard: ShardId, name: ThreadName) -> Self {
        Self {
            shard,
            name,
            load_waiters: Some(Vec::new()),
            catalog: None,
            converted_keys: None,
            index: LogIndex::default(),
            reader_version: Version::V3,
            redactions: Redactions::default(),
            fingerprints: CachedFingerprints::default(),
            coverage: Coverage::default(),
            items: ItemTable::default(),
            missing_transcripts: BTreeMap::new(),
            lost_entries: BTreeMap::new(),
            restorations: Restorations::default(),
            state_hashes: BTreeMap::new(),
            pending: VecDeque::new(),
            pending_bytes: 0,
            validation_count: 0,
            rewrite: RewriteState::default(),
            sessions: BTreeSet::new(),
            negotiation: Negotiation::default(),
            audited_writers: AuditedWriters::default(),
            content_version: 0,
            matched_hashes: VecDeque::new(),
        }
    }

    /// Returns a job that runs `task` on the log of this thread, whose ID is `id`.
    pub fn create_job<T: 'static>(
        &self,
        id: ThreadId,
        class: JobClass,
        task: impl FnOnce(&mut LogReader<'_>) -> T + Send + 'static,
    ) -> Job<T> {
        let (shard, name, redactions) = (self.shard, self.name.clone(), self.redactions.clone());
        let converted_keys = self.converted_keys.clone();
        Job::new(shard, id, class, move |reader| {
            task(&mut LogReader {
                reader: match &mut converted_keys.as_deref() {
                    Some(keys) => keys,
                    None => reader,
                },
                shard,
                name,
                redactions,
            })
        })
    }

    /// Returns the frame that tells a writer which transcripts and archived chunks the log lacks, up to a bounded number
    /// of ranges. `filter` gets the start offset and the deltas of each entry.
    pub fn list_missing_transcripts(
        &self,
        filter: impl Fn(u64, &[DeltaRange]) -> bool,
    ) -> Option<ServerFrame> {
        let mut range_count = 0;
        let entries = (self.lost_entries.iter().chain(&self.missing_transcripts))
            .filter(|&(&offset, ranges)| filter(offset, ranges))
            .take_while(|(_, ranges)| {
                range_count += ranges.len();
                range_count - ranges.len() < MAX_OFFER_COUNT
            });
        let entries = Vec::from_iter(entries.map(|(&offset, ranges)| (offset, ranges.clone())));
        (!entries.is_empty()).then_some(ServerFrame::MissingTranscripts(entries))
    }

    /// Returns whether the thread may be evicted.
    pub fn is_writable(&self) -> bool {
        self.converted_keys.is_none()
    }

    pub fn is_loading(&self) -> bool {
        self.load_waiters.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.sessions.is_empty()
            && self.pending.is_empty()
            && self.load_waiters.is_none()
            && !self.rewrite.is_running
            && !self.items.has_unfinished()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes()
            + (self.converted_keys.as_deref()).map_or(0, MemoryShards::get_byte_count)
            + self.redactions.get_memory_bytes()
            + (self.missing_transcripts.len() + self.lost_entries.len())
                * size_of::<(u64, DeltaRanges)>()
            + self.restorations.get_memory_bytes()
            + self.state_hashes.len() * size_of::<StateHashReport>()
    }
}

/// A proposed change to a thread.
pub(super) struct PendingWrite {
    pub(super) append: Option<Append>,
    /// They run in order after the commit.
    pub(super) waiters: Vec<CommitWaiter>,
}

/// A new entry at the end of the log.
pub(super) struct Append {
    pub entry: Entry,
    pub live_runs: Option<Arc<Vec<Run>>>,
    /// `Some` for an entry of redactions.
    pub redacted_ranges: Option<Vec<TextRange>>,
    /// The session whose upload has exactly the entry's deltas, if there is one.
    pub connection: Option<ConnectionId>,
}

/// What waits until a thread is loaded.
pub(super) enum LoadWaiter {
    Open(ConnectionId, Box<OpenRequest>),
    Fetch(ConnectionId, Box<FetchRequest>),
    /// A new fingerprint erases the thread's unfinished items.
    ItemErasure,
    ObjectCommit(Box<ObjectCommit>),
}

/// See [`crate::Host::commit_object`].
pub(crate) struct ObjectCommit {
    pub object: StoredObject,
    pub on_commit: Box<dyn FnOnce() + Send>,
}

/// What waits until a thread's proposed writes are committed.
pub(super) enum CommitWaiter {
    Reply(ConnectionId, ServerFrame),
    Step(ConnectionId, StepEvent),
    Rewrite(PendingRewrite),
    Release(Grant),
}

#[derive(Default)]
pub(super) struct RewriteState {
    pub is_running: bool,
    /// Whether a redaction may name a stored entry that it has not rewritten.
    pub has_redaction_work: bool,
    pub waiting_backfills: VecDeque<TranscriptBackfill>,
}

/// A client's text for the entry at `offset`, which lacks its transcript.
pub(super) struct TranscriptBackfill {
    pub connection: ConnectionId,
    pub offset: u64,
    pub chunk: UploadedChunk,
}

/// A rewrite whose job has ended.
pub(crate) struct PendingRewrite {
    /// The writes that are not proposed yet.
    pub(super) batches: VecDeque<WriteBatch>,
    /// See [`crate::rewrite::LogWriter::has_moved_chunks`].
    pub(super) has_moved_chunks: bool,
    pub(super) _reservations: Vec<RecallReservation>,
    pub(super) outcome: RewriteOutcome,
}

/// The result of a rewrite's job, which takes effect when its writes are committed.
pub(super) enum RewriteOutcome {
    Join {
        start_offset: u64,
        /// The end offset and the number of the entries that need no further joining.
        result: Result<(u64, usize), Refusal>,
    },
    Redaction {
        /// The end of the log when the job was created.
        end_offset: u64,
        rewritten_ranges: Result<Vec<DeltaRange>, Refusal>,
    },
    /// `None` if the pointer is not written.
    ObjectCommit(Option<Box<dyn FnOnce() + Send>>),
    /// The stored size of the migrated entries.
    Migration(Result<usize, Refusal>),
    Backfill {
        connection: ConnectionId,
        offset: u64,
        item: Option<StagedItem>,
        /// `None` if the pieces of the chunk were erased.
        result: Result<Option<BackfillResult>, Refusal>,
    },
}

pub(super) struct BackfillResult {
    pub offered_ranges: Vec<DeltaRange>,
    /// The entries that replace the incomplete one. It is empty if that is unchanged.
    pub entries: Vec<Entry>,
}
