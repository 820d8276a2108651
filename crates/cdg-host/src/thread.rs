//! A thread in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cdg_delta::{Run, TextRange};
use cdg_wire::{DeltaRanges, ShardId, StateHashReport, ThreadName};

use super::cache::CacheKey;
use super::catalog::CatalogRecord;
use super::delegation::TranscriptHold;
use super::entry::Entry;
use super::fills::Restorations;
use super::index::LogIndex;
use super::items::ItemTable;
use super::offers::Negotiation;
use super::redaction_records::Redactions;
use super::rewrite::RewriteState;
use super::{ConnectionId, Continuation};

/// On a follower, only the redactions, the sessions and the reads are used.
pub struct Thread {
    pub shard: ShardId,
    pub name: ThreadName,
    /// `Some` while the thread is loading: what to do afterwards.
    pub load_continuations: Option<Vec<Continuation>>,
    /// `None` before the first upload.
    pub catalog: Option<CatalogRecord>,
    pub index: LogIndex,
    /// The committed redactions.
    pub redactions: Redactions,
    pub items: ItemTable,
    /// The committed entries that lack their transcripts, by start offset.
    pub missing_transcripts: BTreeMap<u64, DeltaRanges>,
    pub restorations: Restorations,
    /// One report for each value of a key's first byte.
    pub state_hashes: BTreeMap<u8, StateHashReport>,
    /// In proposal order.
    pub pending: VecDeque<PendingWrite>,
    /// The size of the proposed writes and of the uploads that wait to be proposed.
    pub pending_bytes: usize,
    pub transcript_hold: TranscriptHold,
    pub rewrite: RewriteState,
    pub sessions: BTreeSet<ConnectionId>,
    pub subscribers: BTreeSet<ConnectionId>,
    pub negotiation: Negotiation,
    /// The running reads for downloads, with the sessions that wait for them.
    pub reads: BTreeMap<CacheKey, Vec<ConnectionId>>,
    /// Changes whenever what was read before must not be served.
    pub cache_version: u64,
    /// The hashes of the latest digests that matched the log. Copies of a store repeat them.
    pub matched_hashes: VecDeque<[u8; 16]>,
}

impl Thread {
    /// Returns a thread that is loading.
    pub fn new(shard: ShardId, name: ThreadName) -> Self {
        Self {
            shard,
            name,
            load_continuations: Some(Vec::new()),
            catalog: None,
            index: LogIndex::default(),
            redactions: Redactions::default(),
            items: ItemTable::default(),
            missing_transcripts: BTreeMap::new(),
            restorations: Restorations::default(),
            state_hashes: BTreeMap::new(),
            pending: VecDeque::new(),
            pending_bytes: 0,
            transcript_hold: TranscriptHold::default(),
            rewrite: RewriteState::default(),
            sessions: BTreeSet::new(),
            subscribers: BTreeSet::new(),
            negotiation: Negotiation::default(),
            reads: BTreeMap::new(),
            cache_version: 0,
            matched_hashes: VecDeque::new(),
        }
    }

    /// Returns whether the thread may be evicted.
    pub fn is_idle(&self) -> bool {
        self.sessions.is_empty()
            && self.pending.is_empty()
            && self.load_continuations.is_none()
            && !self.rewrite.is_running
            && !self.items.has_unfinished()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes()
            + self.redactions.get_memory_bytes()
            + self.missing_transcripts.len() * size_of::<(u64, DeltaRanges)>()
            + self.restorations.get_memory_bytes()
            + self.state_hashes.len() * size_of::<StateHashReport>()
    }
}

/// A proposed change to a thread.
pub(super) struct PendingWrite {
    pub(super) append: Option<Append>,
    /// They run in order after the commit.
    pub(super) continuations: Vec<Continuation>,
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
