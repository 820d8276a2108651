//! Object storage for the chunks of idle threads. [`cdg_host::archive`] has what the shards store.
//!
//! All requests run on a runtime of their own, so that neither clients nor peers wait for the bucket.

mod bucket;
mod format;
mod http_client;
mod inventory;
mod pass_error;
mod pass_state;
mod passes;
mod peers;
mod segment_cache;
mod service;
mod settings;
mod verification;

pub(crate) use self::bucket::{Bucket, RetryLimits};
pub(crate) use self::format::{get_stored_bytes, verify_object};
pub(crate) use self::passes::run_passes;
pub(crate) use self::peers::{MAX_RANGE_BYTES, ObjectRequest, Peers};
pub(crate) use self::service::{Archive, limit_object_reads};
pub use self::settings::ArchiveSettings;
pub(crate) use self::settings::SETTINGS_FILE;
