//! An encoded view, and its state in one weave.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cdg_graph::{ActorId, Clock, Graph};
use rustc_hash::FxHashMap;

use super::address_table::AddressTable;
use super::edited_spans::EditedSpans;
use super::spans::Spans;

/// The version that the views of many files share.
pub struct ViewVersion {
    pub(super) clock: Clock,
    included_counts: OnceLock<FxHashMap<ActorId, u32>>,
}

impl ViewVersion {
    pub fn new(clock: Clock) -> Arc<Self> {
        Arc::new(Self {
            clock,
            included_counts: OnceLock::new(),
        })
    }

    /// Returns the delta count of each actor in the version. A lookup in the graph would miss the CPU cache
    /// several times, for each actor of each file.
    pub(super) fn get_included_counts(&self, graph: &Graph) -> &FxHashMap<ActorId, u32> {
        self.included_counts.get_or_init(|| {
            let mut counts = FxHashMap::default();
            graph.diff_clocks(Clock::default(), self.clock, |actor, _, count| {
                counts.insert(actor, count);
            });
            counts
        })
    }
}

/// The view of one file, and what the weaves that share it have found out about it.
pub struct FileView {
    pub(super) bytes: Bytes,
    pub(super) version: Arc<ViewVersion>,
    pub(super) is_used: AtomicBool,
    pub(super) is_compared: AtomicBool,
    is_rejected: Arc<AtomicBool>,
}

impl FileView {
    /// `is_rejected` is shared by the views of one origin. A mismatch sets it, which ends their use.
    pub fn new(bytes: Bytes, version: Arc<ViewVersion>, is_rejected: Arc<AtomicBool>) -> Self {
        Self {
            bytes,
            version,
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
    /// From [`crate::Weave::prepare_view`], until the first read.
    pub(super) table: Option<Box<AddressTable>>,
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
