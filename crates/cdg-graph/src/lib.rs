//! Delta IDs, frontiers and indexed ancestry.

mod frontier;
mod id;

pub use frontier::Frontier;
pub use id::{ActorId, DeltaId, ParseIdError};
