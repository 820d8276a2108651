//! A black-box fault harness for real `cdg` processes, and a checker of what their clients saw.
//!
//! The harness and the [`checker`] share only the [`history`] format. Neither links the product's
//! code, so a bug in the product cannot cancel itself out. docs/guarantees.md lists the promises.

pub mod checker;
mod deployment;
mod files;
pub mod history;
mod merges;
mod node_faults;
mod run;
mod single_faults;
mod workload;

pub use merges::check_merges;
pub use run::{RunOptions, record_external_cluster, record_local_cluster};
pub use single_faults::{SingleFault, record_single_faults};
pub use workload::SharedRole;
