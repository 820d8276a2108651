//! Data that is derived from the source on demand and kept under a memory budget.

mod causes;
mod chunks;
mod earlier_files;
mod external_id_lookup;
mod external_ids;
mod history_limit;
mod index_pages;
mod loader;
mod lru;
mod pending_external_ids;
mod replay;
mod snapshot_names;
mod snapshots;
mod splice_rows;
mod sweep;
mod view_wait;
mod weave_cache;
mod weaves;

use rayon::prelude::{IndexedParallelIterator, IntoParallelIterator, ParallelIterator};

pub(crate) use self::causes::CauseTable;
pub use self::causes::OriginSpan;
pub(crate) use self::chunks::ChunkPart;
pub(crate) use self::external_ids::ExternalIds;
pub(crate) use self::index_pages::{IndexPages, PageBlocks};
pub(crate) use self::loader::Loader;
use crate::Options;
pub(crate) use weave_cache::WeaveCache;

/// The shares of [`Options::memory_budget_bytes`]. The rest is for the merge that is in progress.
impl Options {
    fn get_chunk_budget(self) -> usize {
        self.memory_budget_bytes / 20
    }

    /// Returns the budget of the index's old parts that are not compressed.
    pub(crate) fn get_index_budget(self) -> usize {
        self.memory_budget_bytes / 20
    }

    /// Returns the budget of merged files between reads.
    fn get_weave_budget(self) -> usize {
        self.memory_budget_bytes / 5
    }

    /// Returns the budget of files while runs wait for their merge, including those runs.
    fn get_replay_budget(self) -> usize {
        self.memory_budget_bytes / 20 * 17
    }

    /// Returns the size of the runs of one file that are merged together.
    fn get_step_bytes(self) -> usize {
        self.memory_budget_bytes / 5
    }
}

/// Maps `items` in order, on the `rayon` pool if `is_parallel` and there is more than one.
fn map_items<T: Send, U: Send>(
    items: Vec<T>,
    is_parallel: bool,
    map: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    if is_parallel && items.len() > 1 {
        // Costs are very uneven, so each item is a task of its own.
        items.into_par_iter().with_max_len(1).map(map).collect()
    } else {
        items.into_iter().map(map).collect()
    }
}
