//! The chunks of idle threads in object storage.
//!
//! Only chunk bytes move. Each entry stays in the shard, and its item number then names a position in an
//! object. So loads, cursor checks, uploads and deletions read no object. Entries of redactions, and those that
//! lack their transcripts, keep their chunks.
//!
//! The driver lists idle threads, reads a [`Candidate`], stores it, and passes the pointer to
//! [`Host::commit_object`](crate::Host::commit_object). It also implements
//! [`ShardReader::read_object`](crate::store::ShardReader::read_object).

pub(crate) mod actor_order;
mod candidates;
pub mod garbage;
pub(crate) mod pointer;
pub(crate) mod reads;
pub(crate) mod recall;
pub(crate) mod recall_budget;
pub(crate) mod refill;
mod refill_parts;

pub(crate) use self::candidates::write_pointer;
pub use self::candidates::{Candidate, IdlePage, IdleThread, SourceRange, StoredObject};
pub use self::pointer::{LogRange, ObjectId, ObjectName, ObjectPointer};
pub use self::reads::{has_objects, is_archived_range, is_pointer_key, visit_pointers};
pub use self::recall_budget::RecallBudget;
pub use self::refill::LostObjects;
pub(crate) use self::refill_parts::RefillParts;
