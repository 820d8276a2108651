//! The audit log: who read, wrote or erased a thread. Its events are keys of the thread's shard, so
//! they are replicated and backed up like the thread. Hosts write the events of writes and erasures.

mod client;
mod query;
mod reads;

pub use cdg_host::audit::{AuditAction, AuditEvent};

pub use self::query::AuditFilter;
pub(crate) use self::query::{AuditRequest, read_audit_page};
pub(crate) use self::reads::{ReadRecorder, SessionAudit};
