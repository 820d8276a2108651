//! Delta IDs, frontiers and indexed ancestry.

mod clock;
mod frontier;
mod graph;
mod id;
mod labels;
mod page_codec;
mod paged_vec;
mod replay_order;

pub use clock::Clock;
pub use frontier::Frontier;
pub use graph::{Graph, GraphError};
pub use id::{ActorId, DeltaId, ParseIdError};
pub use labels::ActorSet;
pub use paged_vec::{PageAddress, PageStore, PagedBytes, PagedList, PagedVec};
