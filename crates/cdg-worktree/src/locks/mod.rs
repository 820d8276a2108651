//! Invariant: a paused process fails no other command.
//!
//! Nobody waits for a holder that has stopped running. Its [`Lease`] expires, and the next process
//! revokes it. To the state on disk, that is a crash of the holder, which every step survives. The holder
//! may resume at any instruction, so each resource rejects its later writes by itself:
//!
//! | Resource | Fence |
//! | --- | --- |
//! | The store | Each commit compares the lease's generation |
//! | A SQLite database | A transaction checks the leases, and an unfinished one stays in an abandoned [copy](database) |
//! | A checkout's files | Recovery removes the staged files, so their renames fail |
//! | A small state file | A check before its rename |
//!
//! The former holder then repeats its operation, by [`retry_after_revocation`].

mod database;
mod lease;
mod timeout;

pub(crate) use database::{Schema, SharedDatabase, wait_for_writer};
pub use lease::retry_after_revocation;
pub(crate) use lease::{HeldLeases, Lease};
pub(crate) use timeout::{
    LOCK_TIMEOUT, SETUP_TIMEOUT, lock_file, lock_file_shared, open_lock_file,
    run_with_extended_timeout, run_with_timeout,
};
