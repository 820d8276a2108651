//! User tokens as stored in the token shard.
//!
//! ```text
//! "ur" + token hash   a TokenRecord as JSON
//! "uv"                random bytes that change with every write, so that nodes poll only this key
//! "ux" + token hash   the hash of a revoked token; it overrides a record that a delayed request stores
//! ```
//!
//! These keys sort after all thread data, so a scan of them reads none of it.

use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_node::ShardId;
use cdg_wire::Identity;
use serde::{Deserialize, Serialize};

use crate::TokenHash;

pub(crate) type KeyRange = Range<&'static [u8]>;

pub(crate) const TOKEN_SHARD: ShardId = 0;
pub(crate) const RECORD_KEYS: KeyRange = b"ur"..b"us";
pub(crate) const REVOCATION_KEYS: KeyRange = b"ux"..b"uy";
pub(crate) const VERSION_KEYS: KeyRange = b"uv"..b"uw";

/// A node accepts a new connection only on a copy of the records that is at most this old. It outlasts
/// a silent failure of the token shard's host, after which that node's clients all authenticate again.
pub(crate) const CACHE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub struct TokenRecord {
    pub hash: TokenHash,
    pub identity: Identity,
    pub created_ms: u64,
    pub expires_ms: Option<u64>,
    /// A node has started with this token as its `admin_token_hash`.
    #[serde(default)]
    pub is_configured: bool,
    /// While this is set, `expires_ms` is 0, so that releases without the field refuse the token too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub suspension: Option<Suspension>,
}

/// Marks a token that may have been replaced after the backup from which it was restored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Suspension {
    /// The value to restore when the suspension ends.
    pub expires_ms: Option<u64>,
}

impl TokenRecord {
    pub(crate) fn new(hash: TokenHash, identity: Identity, lifetime: Option<Duration>) -> Self {
        let now = get_unix_time();
        let convert_to_ms = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
        let expires_ms = lifetime.map(|lifetime| convert_to_ms(now.saturating_add(lifetime)));
        Self {
            hash,
            identity,
            created_ms: convert_to_ms(now),
            expires_ms,
            is_configured: false,
            suspension: None,
        }
    }

    /// Returns zero for an expired token, and `None` for one that never expires.
    pub fn get_remaining_lifetime(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.expires_ms?).saturating_sub(get_unix_time()))
    }
}

pub(crate) fn create_put_batch(record: &TokenRecord) -> WriteBatch {
    let mut batch = create_version_batch();
    batch.put(create_record_key(record.hash), encode_record(record));
    batch
}

pub(crate) fn create_delete_batch(hash: TokenHash) -> WriteBatch {
    let mut batch = create_version_batch();
    batch.delete(create_record_key(hash));
    batch.put([REVOCATION_KEYS.start, &hash.0].concat(), hash.0.to_vec());
    batch
}

/// Ends the access of earlier administrator tokens in `page`, which is being restored to the token shard.
/// Returns the hashes of those that it has only suspended.
///
/// A configured token other than `current_hash` has been replaced, and is removed. Any other token of the
/// administrator that was created before `replacement_ms`, when the current one was installed, may have been
/// configured and replaced after the backup. Only the operator knows, so it is suspended.
pub(crate) fn restrict_admin_tokens(
    page: &mut WriteBatch,
    current_hash: TokenHash,
    replacement_ms: u64,
) -> Vec<TokenHash> {
    let mut suspended_hashes = Vec::new();
    page.operations.retain_mut(|operation| {
        if let WriteOperation::Put { key, value } = operation
            && key.starts_with(RECORD_KEYS.start)
            && let Ok(mut record) = serde_json::from_slice::<TokenRecord>(value)
            && record.hash != current_hash
        {
            if record.is_configured {
                return false;
            }
            if record.identity == Identity::new_admin("admin") && record.created_ms < replacement_ms
            {
                let expires_ms = record.expires_ms.replace(0);
                record.suspension.get_or_insert(Suspension { expires_ms });
                *value = encode_record(&record).into();
                suspended_hashes.push(record.hash);
            }
        }
        true
    });
    suspended_hashes
}

fn encode_record(record: &TokenRecord) -> Vec<u8> {
    serde_json::to_vec(record).expect("records are serializable")
}

fn create_version_batch() -> WriteBatch {
    let mut batch = WriteBatch::default();
    batch.put(VERSION_KEYS.start, rand::random::<[u8; 16]>().to_vec());
    batch
}

fn create_record_key(hash: TokenHash) -> Vec<u8> {
    [RECORD_KEYS.start, &hash.0].concat()
}

fn get_unix_time() -> Duration {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
}
