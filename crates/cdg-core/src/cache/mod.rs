//! Data that is derived from the source on demand and kept under a memory budget.

mod batches;
mod chunks;
mod history_limit;
mod loader;
mod lru;
mod materialized;
mod patch_steps;
mod prepared;
mod snapshots;
mod weaves;

use rayon::prelude::{IndexedParallelIterator, IntoParallelIterator, ParallelIterator};

pub(crate) use self::loader::Loader;
pub(crate) use self::materialized::TextCache;
pub(crate) use self::prepared::PreparedMerges;
pub(crate) use self::weaves::{Overflow, WeaveCache};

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
