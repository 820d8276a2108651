//! Delta IDs, frontiers and indexed ancestry.

mod frontier;
mod graph;
mod id;
mod labels;
mod replay_order;

pub use frontier::Frontier;
pub use graph::{Arrival, Clock, Graph, GraphError};
pub use id::{ActorId, DeltaId, ParseIdError};
