//! The audit events of a shard's threads.
//!
//! ```text
//! "ua" hour hash    version event; the hour is big-endian, and counts from the Unix epoch
//! ```
//!
//! A write or an erasure puts its event in its own batch, so both commit or neither does. Repeated reads
//! or writes of one hour have one key, which bounds the log by the number of active users and threads.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::store::WriteBatch;

pub const HOUR_MS: u64 = 3_600_000;
pub(crate) const KEY_PREFIX: &[u8] = b"ua";
const FORMAT_VERSION: u8 = 1;
const HASH_BYTES: usize = 16;

/// The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    Download,
    View,
    Search,
    Backup,
    Write,
    Redact,
    Delete,
    /// A retention policy has deleted the thread. The user has set that policy.
    Expire,
    /// A change of a project's retention policy. Every shard has the event.
    Retention,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEvent {
    /// The Unix time on the node that served the access.
    pub time_ms: u64,
    pub user: Arc<str>,
    pub action: AuditAction,
    /// `None` for a backup, which reads every thread. The project for a change of a policy.
    pub thread: Option<String>,
    /// The new retention period, or with [`AuditAction::Redact`] the lifetime of a fingerprint, which is 0
    /// for its removal. It is the last field, and is not stored if it is `None`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period_ms: Option<u64>,
}

impl AuditAction {
    /// Returns whether each occurrence has an event of its own.
    pub fn is_erasure(self) -> bool {
        matches!(
            self,
            Self::Redact | Self::Delete | Self::Expire | Self::Retention
        )
    }
}

impl AuditEvent {
    /// Returns whether this is a change of a retention policy or of a fingerprint, which each shard records.
    pub fn is_policy_change(&self) -> bool {
        self.action == AuditAction::Retention || self.period_ms.is_some()
    }

    /// Returns the first key of the events of `hour`.
    pub fn build_hour_key(hour: u64) -> Vec<u8> {
        [KEY_PREFIX, &hour.to_be_bytes()].concat()
    }

    pub fn build_key(&self) -> Vec<u8> {
        let time_ms = self.action.is_erasure().then_some(self.time_ms);
        let fields = (time_ms, &self.user, self.action, &self.thread);
        let hash = blake3::hash(&postcard::to_allocvec(&fields).expect("events are serializable"));
        let hour_key = Self::build_hour_key(self.time_ms / HOUR_MS);
        [&hour_key, &hash.as_bytes()[..HASH_BYTES]].concat()
    }

    pub fn add_to_batch(&self, batch: &mut WriteBatch) {
        let value = postcard::to_allocvec(&(FORMAT_VERSION, self));
        batch.put(self.build_key(), value.expect("events are serializable"));
    }

    /// Returns `None` for a value that is damaged or of a later format.
    pub fn decode(value: &[u8]) -> Option<Self> {
        // The added byte is `None`, for an event without a period.
        postcard::from_bytes(&[value.strip_prefix(&[FORMAT_VERSION])?, &[0]].concat()).ok()
    }
}

/// The users whose writes of one thread have an event in the current hour.
#[derive(Default)]
pub(crate) struct AuditedWriters {
    hour: u64,
    users: rustc_hash::FxHashSet<Arc<str>>,
}

impl AuditedWriters {
    /// Returns whether this is the first write of `user` in the hour of `time_ms`.
    pub fn insert_user(&mut self, user: &Arc<str>, time_ms: u64) -> bool {
        if std::mem::replace(&mut self.hour, time_ms / HOUR_MS) != self.hour {
            self.users.clear();
        }
        !self.users.contains(user) && self.users.insert(user.clone())
    }
}
