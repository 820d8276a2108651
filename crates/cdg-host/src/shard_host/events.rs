//! What the shard host reports to the router, and what its jobs return.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::Run;
use cdg_wire::{
    ClientFrame, DeltaRanges, DownloadPosition, FetchRequest, OpenRequest, Refusal, Restoration,
    ShardId, ThreadName,
};

use super::thread::PendingRewrite;
use super::upload_state::StepEvent;
use crate::entry::Entry;
use crate::index::LogIndex;
use crate::jobs::Job;
use crate::loading::Records;
use crate::store::{MemoryShards, ReadError};
use crate::{ConnectionId, ThreadId};

pub(crate) enum ShardEvent {
    RunJob(Job<ShardJobOutput>),
    /// A fetch session reports this for each of its fetches.
    SessionOpened(Box<OpenedSession>),
    LogChanged(ThreadId, LogChange),
    /// The entry of redactions at `offset` may name blobs that are not erased yet.
    RedactionCommitted {
        shard: ShardId,
        thread: ThreadName,
        offset: u64,
    },
}

pub(crate) struct OpenedSession {
    pub connection: ConnectionId,
    pub thread: ThreadId,
    pub has_write_role: bool,
    pub request: DownloadRequest,
    /// The frames that arrived while the session was opening.
    pub deferred_frames: Vec<ClientFrame>,
}

pub(crate) enum DownloadRequest {
    /// The position of a client whose cursors the log has.
    Open(DownloadPosition),
    Fetch(Box<FetchRequest>),
}

/// A committed change of a thread's log.
pub(crate) enum LogChange {
    Appended(CommittedEntry),
    /// Small entries in these offsets were joined.
    Joined(Range<u64>),
    /// Stored text has changed, so nothing that was read before may be served.
    ContentReplaced,
    /// The entry at `offset` lacks its transcript.
    TranscriptMissing {
        offset: u64,
        ranges: DeltaRanges,
    },
    /// A backfill by `connection` has changed these `records` of the entries before `end_offset`.
    RestorationsChanged {
        connection: ConnectionId,
        end_offset: u64,
        records: Vec<Restoration>,
    },
    /// The thread was removed from memory.
    Unloaded,
}

pub(crate) struct CommittedEntry {
    pub entry: Entry,
    /// The decoded runs of a live edit.
    pub live_runs: Option<Arc<Vec<Run>>>,
    /// The session that has uploaded exactly the entry's deltas, if there is one.
    pub uploader: Option<ConnectionId>,
    /// Whether a redaction names the entry, so that it must be read again before it is served.
    pub is_redacted: bool,
}

pub(crate) enum ShardJobOutput {
    /// One page of the keys that record unfinished background work.
    WorkKeys {
        shard: ShardId,
        keys: Vec<Vec<u8>>,
    },
    Thread(ThreadId, Box<ThreadJobOutput>),
}

/// A thread of format 1 that was migrated in memory.
pub(crate) struct ConvertedThread {
    pub keys: Arc<MemoryShards>,
    pub index: Option<LogIndex>,
    pub records: Box<Records>,
}

pub(crate) enum ThreadJobOutput {
    Loaded {
        is_leader: bool,
        result: Result<(Option<LogIndex>, Box<Records>), Refusal>,
    },
    Converted(Result<Box<ConvertedThread>, Refusal>),
    CursorsChecked {
        connection: ConnectionId,
        request: Box<OpenRequest>,
        is_confirmed: bool,
        has_cursors: Result<bool, Refusal>,
    },
    Step(ConnectionId, StepEvent),
    LostEntries(Result<BTreeMap<u64, DeltaRanges>, ReadError>),
    Rewritten(PendingRewrite),
}
