//! A replica's durable state, apart from its log entries.

use bytes::Bytes;

use crate::history::History;
use crate::replica_set::LogPosition;
use crate::{JournalCursor, KeyRange, TransferRange};

/// Describes the applied state of one group.
#[derive(Default)]
pub(crate) struct GroupBase {
    pub applied: LogPosition,
    /// The history of the log at `applied`.
    pub history: History,
    pub consistency: ConsistencyBound,
    pub journal: Option<JournalRange>,
    pub transfer: Option<TransferProgress>,
}

/// The entries after `start`, through `last_index`, which is not before the base of the log.
#[derive(Clone, Copy)]
pub(crate) struct JournalRange {
    pub start: LogPosition,
    pub last_index: u64,
}

/// Chunks can be ahead of the log. The applied state is exact once it has reached `position`.
#[derive(Clone, Copy, Default)]
pub(crate) struct ConsistencyBound {
    pub position: LogPosition,
    /// The leader of this term has every entry that the chunks reflect.
    pub source_term: u64,
}

/// The part of a transfer that a checkpoint stores.
#[derive(Clone, Default)]
pub(crate) struct TransferProgress {
    /// The keys that remain to be copied. They come before the journal.
    pub keys: Option<KeyRange>,
    /// The replica may hold outdated values in `keys`.
    pub is_repair: bool,
    /// `None` if the replica continues with its own log.
    pub target: Option<TransferTarget>,
}

#[derive(Clone)]
pub(crate) struct TransferTarget {
    /// Where the log resumes. The replica's log does not contain it.
    pub position: LogPosition,
    pub history: History,
    /// The first write whose key has not been copied.
    pub cursor: JournalCursor,
}

impl TransferProgress {
    /// A copy of the keys from `start` on, into a replica that has none of them.
    pub fn new_copy(position: LogPosition, history: History, start: Bytes) -> Self {
        let cursor = create_cursor_after(position.index);
        Self {
            keys: Some(KeyRange { start, end: None }),
            is_repair: false,
            target: Some(TransferTarget {
                position,
                history,
                cursor,
            }),
        }
    }

    pub(crate) fn get_next_range(&self) -> Option<TransferRange> {
        self.keys.clone().map(TransferRange::Keys).or_else(|| {
            let target = self.target.as_ref()?;
            let (start, last_index) = (target.cursor, target.position.index);
            (start.index <= last_index).then_some(TransferRange::Journal { start, last_index })
        })
    }
}

pub(crate) fn create_cursor_after(index: u64) -> JournalCursor {
    JournalCursor {
        index: index + 1,
        operation: 0,
    }
}
