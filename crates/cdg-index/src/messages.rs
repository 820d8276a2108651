//! The messages between a node and its worker: `postcard` values, each after its length as a
//! big-endian `u32`.

use std::io::{self, Write};

use cdg_host::feed::FeedCursor;
use cdg_host::{LogEntry, RevisionPage, RevisionRequest, ThreadRevision};
use cdg_wire::ShardId;
use serde::{Deserialize, Serialize};

use crate::{Query, Result, Scope};

const LENGTH_BYTES: usize = 4;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ShardState {
    /// The node reports all changes of the shard from now on.
    Readable,
    /// It may have changed in any way, and is not readable yet.
    Replaced,
    /// The node has no replica. Its redactions never arrive, so its records are erased.
    Absent,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerInput {
    ShardState(ShardId, ShardState),
    /// The response to [`WorkerOutput::ReadRevisions`]. `None` if the node cannot read the shard now.
    RevisionPage(Option<RevisionPage>),
    /// The earlier inputs cover all changes of the shard from before this cursor.
    FeedHead(ShardId, FeedCursor),
    Changes {
        threads: Vec<(String, ThreadRevision)>,
        is_node_busy: bool,
        /// While this is set, the worker only erases records.
        is_disk_low: bool,
    },
    Query(Scope, Box<Query>),
    /// The response to [`WorkerOutput::ReadLogs`], for one or more of its first threads. A page is `None` if
    /// the node cannot read its thread now.
    LogPages(Vec<Option<Vec<LogEntry>>>),
    /// With the first pass over each readable shard, the earlier inputs cover all changes up to this erasure
    /// version of the node.
    ConfirmErasures(u64),
}

#[derive(Serialize, Deserialize)]
pub enum WorkerOutput {
    /// The response to [`WorkerInput::Query`].
    /// The result of [`crate::Answer::encode`].
    Answer(Vec<u8>),
    /// Threads, each with a log offset. At most one is unanswered.
    ReadLogs(Vec<(String, u64)>),
    /// At most one is unanswered.
    ReadRevisions(ShardId, RevisionRequest),
    /// Sent when it has changed.
    Backlog(Backlog),
    FailedThread(String),
    /// The files hold nothing that the inputs before this [`WorkerInput::ConfirmErasures`] erased.
    ErasuresConfirmed(u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// The threads whose latest changes are not indexed.
    pub pending_thread_count: usize,
    /// Those of them that the worker has repeatedly failed to index.
    pub failed_thread_count: usize,
}

impl WorkerInput {
    pub fn encode_frame(&self) -> Vec<u8> {
        encode_frame(self)
    }
}

impl WorkerOutput {
    /// `bytes` excludes the length.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(postcard::from_bytes(bytes)?)
    }

    pub(crate) fn send_to_node(&self) -> io::Result<()> {
        let mut output = io::stdout().lock();
        output.write_all(&encode_frame(self))?;
        output.flush()
    }
}

fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame =
        postcard::to_extend(message, vec![0; LENGTH_BYTES]).expect("messages are serializable");
    let length = (frame.len() - LENGTH_BYTES) as u32;
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
    frame
}
