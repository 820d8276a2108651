//! Retention: deletes the threads of a project that have had no upload for its period.
//!
//! ```text
//! "uk" project    version RetentionPolicy; every shard has one
//! 'e' thread      version IdleRecord
//! ```
//!
//! Invariant: a thread is deleted only if its log has had one size for the whole period.
//!
//! - Time is the policy's *clock*, which only the shard's host advances, by its monotonic time. A failover loses some of it,
//!   and never adds any. Wall clocks only date the threads that are older than the policy, in the first sweep of the host that made the change.
//! - A *sweep* records the size of each thread, with the clock at which it first saw that size.
//! - The host compares that size with the loaded log, and proposes the deletion in the same turn.
//! - A policy belongs to one timeline. After a restore, the records and the policy itself may be outdated, so it is suspended.

mod records;
mod sweeper;

pub use self::records::{ExpiringThread, PolicyChange, RetentionPolicy};
pub(crate) use self::records::{list_expiring_threads, read_policies};
pub(crate) use self::sweeper::{RetentionJobOutput, Sweeper};
