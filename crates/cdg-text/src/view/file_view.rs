//! An encoded view, and its state in one weave.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cdg_graph::Clock;

use super::edited_spans::EditedSpans;
use super::spans::Spans;

/// The view of one file, and what the weaves that share it have found out about it.
pub struct FileView {
    pub(super) bytes: Bytes,
    pub(super) clock: Clock,
    pub(super) is_used: AtomicBool,
    pub(super) is_compared: AtomicBool,
    is_rejected: Arc<AtomicBool>,
}

impl FileView {
    /// `is_rejected` is shared by the views of one origin. A mismatch sets it, which ends their use.
    pub fn new(bytes: Bytes, clock: Clock, is_rejected: Arc<AtomicBool>) -> Self {
        Self {
            bytes,
            clock,
            is_used: false.into(),
            is_compared: false.into(),
            is_rejected,
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Returns whether a read has used the view.
    pub fn is_used(&self) -> bool {
        self.is_used.load(Ordering::Relaxed)
    }

    /// Returns whether a read has used the view, and no merge has been compared with it.
    pub fn needs_comparison(&self) -> bool {
        self.is_used() && !self.is_compared.load(Ordering::Relaxed)
    }

    pub(super) fn is_rejected(&self) -> bool {
        self.is_rejected.load(Ordering::Relaxed)
    }

    pub fn record_comparison(&self, is_equal: bool) {
        self.is_compared.store(true, Ordering::Relaxed);
        self.is_rejected.fetch_or(!is_equal, Ordering::Relaxed);
    }
}

pub(crate) struct AttachedView {
    pub(super) view: Arc<FileView>,
    /// `None` until a read uses the view.
    pub(super) spans: Option<Spans>,
    /// The version of the last read.
    pub(super) edited: Option<(Clock, EditedSpans)>,
}

impl AttachedView {
    pub fn get_memory_bytes(&self) -> usize {
        self.spans.as_ref().map_or(0, Spans::get_memory_bytes)
    }
}
