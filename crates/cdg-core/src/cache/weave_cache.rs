//! The merged files that are in memory.

use std::collections::VecDeque;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use cdg_text::Weave;

use super::lru::LruMap;
use crate::index::RunNumber;
use crate::tree::BaseText;
use crate::unit::OffsetCache;

/// A file that this many reads have extended is being edited, and gets the smaller budget.
const MIN_LIVE_MERGE_COUNT: u64 = 4;

#[derive(Default)]
pub(crate) struct WeaveCache {
    /// The weaves that wait for a large merge, or for their snapshot after it.
    pub(super) pending: LruMap<FileId, Box<CachedWeave>>,
    pub(super) others: LruMap<FileId, Box<CachedWeave>>,
    /// Whether runs were prepared since the tree last moved to the head.
    pub(super) is_tree_stale: bool,
    /// The index of the first file record that the preparation of earlier files has not examined.
    pub(super) next_earlier_file: usize,
}

impl WeaveCache {
    pub fn get_byte_count(&self) -> usize {
        self.others.get_byte_count() + self.pending.get_byte_count()
    }

    pub fn list_weaves(&self) -> impl Iterator<Item = &CachedWeave> {
        self.pending
            .values()
            .chain(self.others.values())
            .map(|cached| &**cached)
    }

    pub fn contains(&self, file: FileId) -> bool {
        self.others.contains(file) || self.pending.contains(file)
    }

    pub fn remove(&mut self, file: FileId) -> Option<Box<CachedWeave>> {
        self.others
            .remove(file)
            .or_else(|| self.pending.remove(file))
    }
}

/// The deltas of a record that a weave lacks, which are a suffix.
pub(super) struct MissingRun {
    pub run: RunNumber,
    pub weave_index: u32,
    pub id: DeltaId,
    pub end_sequence: u32,
}

/// The missing runs that a step of preparation has left. The next listing only adds those that have
/// arrived since. The default is the list of an empty weave in an empty index.
#[derive(Default)]
pub(super) struct LaterRuns {
    /// The numbers of the file's splices in the index and in the weave, when `runs` was complete.
    pub counts: [u64; 2],
    /// The number of the index's next record at that time.
    pub end: RunNumber,
    /// In ascending order.
    pub runs: VecDeque<MissingRun>,
}

pub(crate) struct CachedWeave {
    pub file: FileId,
    pub base: Option<BaseText>,
    pub weave: Weave,
    pub(super) offsets: OffsetCache,
    /// Whether the weave's snapshot had deltas that the graph lacked.
    pub has_unknown_deltas: bool,
    pub(super) later_runs: LaterRuns,
    /// The number of reads since the weave last had all runs.
    pub deferral_count: u32,
    /// The number of reads that added runs since the weave was loaded or prepared.
    pub merge_count: u64,
    /// The last version read. The weave has all of its runs.
    pub last_clock: Clock,
    /// The work, in deltas, of rebuilding the weave from the stored snapshot.
    pub replay_cost: u64,
    /// The decoded size of the runs that were added since the weave was loaded or spilled.
    pub unspilled_bytes: usize,
    /// The weave's size at that time, which another spill would not free.
    pub loaded_bytes: usize,
}

impl CachedWeave {
    pub(super) fn is_live(&self) -> bool {
        self.merge_count >= MIN_LIVE_MERGE_COUNT
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.weave.get_memory_bytes()
    }
}
