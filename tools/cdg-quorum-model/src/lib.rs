//! A model of one replicated group, with restart markers, witnesses, changes of the replica set and
//! forced recovery. It shares no code with `cdg-replication`.
//!
//! A step is one exchange between two processes, so elections, commits and recoveries interleave
//! freely. A reply that is counted late equals a delayed packet. Followers sync at once, and a
//! leader's last entry may be unsynced. Recovery IDs, transfers and role changes are not modelled.

mod cases;
mod search;
mod state;
mod step;

pub use cases::{Case, Mutation, find_case, list_cases};
pub use search::{Outcome, search_exhaustively, search_randomly};
pub use step::Violation;
