//! User tokens as stored in the token shard.
//!
//! ```text
//! "ug" + generation + hash   an AdminTokenRecord as JSON
//! "uo"                the SignOnSettings as JSON
//! "ur" + token hash   a TokenRecord as JSON
//! "uv"                random bytes that change with every write, so that nodes poll only this key
//! "ux" + token hash   the hash of a revoked token; it overrides a record that a delayed request stores
//! "ux" + user marker  one for each revocation of all tokens of a user; see `find_next_user_marker`
//! ```
//!
//! These keys sort after all thread data, so a scan of them reads none of it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_node::ShardId;
use cdg_wire::Identity;
use serde::{Deserialize, Serialize};

use crate::sign_on::SignOnSettings;
use crate::{AdminTokenRecord, TokenHash};

pub(crate) type KeyRange = Range<&'static [u8]>;

pub(crate) const TOKEN_SHARD: ShardId = 0;
pub(crate) const FIRST_CLUSTER_KEY: &[u8] = b"u";
pub(crate) const SIGN_ON_KEYS: KeyRange = b"uo"..b"up";
pub(crate) const ADMIN_KEYS: KeyRange = b"ug"..b"uh";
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
    /// Releases up to 0.3.1 mark a token that has become an `admin_token_hash`. Its record grants nothing.
    #[serde(default)]
    pub(crate) is_configured: bool,
    /// It was not created to become an `admin_token_hash`, which those releases leave unknown.
    #[serde(default)]
    pub(crate) is_ordinary: bool,
    /// While this is set, `expires_ms` is 0, so that releases without the field refuse the token too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub suspension: Option<Suspension>,
    /// Whether the identity provider has confirmed `identity`. Such a record is deleted after it expires.
    #[serde(default)]
    pub is_sign_on: bool,
}

/// Marks a token that may have been replaced or revoked after the backup from which it was restored, or
/// that could read what was erased since.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Suspension {
    /// The value to restore when the suspension ends.
    pub expires_ms: Option<u64>,
}

/// `None` before the first write to the token shard.
pub(crate) type TokenVersion = Option<Vec<u8>>;

/// The records that a node has last read from the token shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct TokenCopy {
    pub version: TokenVersion,
    /// Empty unless they were requested.
    pub records: Vec<TokenRecord>,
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
            is_ordinary: true,
            suspension: None,
            is_sign_on: false,
        }
    }

    /// Returns whether a release up to 0.3.1 has created this token for the administrator. It may have been
    /// configured and replaced after a backup, which no disk shows.
    pub fn is_legacy_admin(&self) -> bool {
        !self.is_ordinary && self.identity == Identity::new_admin("admin")
    }

    /// Returns whether the token has a suspension that `cdg token enable --all` ends.
    pub(crate) fn awaits_enable_all(&self) -> bool {
        self.suspension.is_some() && !self.is_legacy_admin()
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

/// Adds to `batch` the deletion of the expired tokens among `records` that are from a sign-on.
pub(crate) fn delete_expired_sign_ons(batch: &mut WriteBatch, records: &[TokenRecord]) {
    for record in records {
        if record.is_sign_on
            && record.suspension.is_none()
            && record.get_remaining_lifetime() == Some(Duration::ZERO)
        {
            batch.delete(create_record_key(record.hash));
        }
    }
}

pub(crate) fn create_sign_on_batch(settings: Option<&SignOnSettings>) -> WriteBatch {
    let mut batch = WriteBatch::default();
    match settings.map(serde_json::to_vec) {
        Some(value) => batch.put(
            SIGN_ON_KEYS.start,
            value.expect("settings are serializable"),
        ),
        None => batch.delete(SIGN_ON_KEYS.start),
    }
    batch
}

pub(crate) fn create_delete_batch(hash: TokenHash) -> WriteBatch {
    let mut batch = create_version_batch();
    batch.delete(create_record_key(hash));
    batch.put([REVOCATION_KEYS.start, &hash.0].concat(), hash.0.to_vec());
    batch
}

/// Returns the hash that the next revocation of all tokens of `user` adds to `revoked_hashes`. It is
/// the hash of no token, and names that are [`cdg_wire::is_same_user`] share it.
pub(crate) fn find_next_user_marker(revoked_hashes: &BTreeSet<Bytes>, user: &str) -> TokenHash {
    let name = match user.contains('@') {
        true => user.to_lowercase(),
        false => user.to_owned(),
    };
    let key = blake3::derive_key("cdg user revocation v1", name.as_bytes());
    (0..=u64::MAX)
        .map(|index| TokenHash(blake3::keyed_hash(&key, &index.to_be_bytes()).into()))
        .find(|marker| !revoked_hashes.contains(&marker.0[..]))
        .expect("`revoked_hashes` has fewer elements than there are indexes")
}

pub(crate) fn create_admin_batch(record: AdminTokenRecord) -> WriteBatch {
    let mut batch = create_version_batch();
    let key = [
        ADMIN_KEYS.start,
        &record.generation.to_be_bytes(),
        &record.hash.0,
    ]
    .concat();
    batch.put(
        key,
        serde_json::to_vec(&record).expect("records are serializable"),
    );
    batch
}

/// Returns the latest administrator token in `page` of the token shard.
pub(crate) fn find_admin_record(page: &WriteBatch) -> serde_json::Result<Option<AdminTokenRecord>> {
    let value = page
        .operations
        .iter()
        .rev()
        .find_map(|operation| match operation {
            WriteOperation::Put { key, value } if key.starts_with(ADMIN_KEYS.start) => Some(value),
            _ => None,
        });
    value.map(|value| serde_json::from_slice(value)).transpose()
}

/// Suspends the [legacy](TokenRecord::is_legacy_admin) tokens in `page`, and returns their hashes. With
/// `suspends_all`, it also suspends all other tokens and sign-on. The token with `current_hash` stays valid.
pub(crate) fn suspend_tokens(
    page: &mut WriteBatch,
    current_hash: TokenHash,
    suspends_all: bool,
) -> Vec<TokenHash> {
    let mut legacy_hashes = Vec::new();
    for operation in &mut page.operations {
        let WriteOperation::Put { key, value } = operation else {
            continue;
        };
        if key.starts_with(RECORD_KEYS.start)
            && let Ok(mut record) = serde_json::from_slice::<TokenRecord>(value)
            && !(record.is_configured || record.hash == current_hash)
            && (suspends_all || record.is_legacy_admin())
        {
            let expires_ms = record.expires_ms.replace(0);
            record.suspension.get_or_insert(Suspension { expires_ms });
            *value = encode_record(&record).into();
            legacy_hashes.extend(record.is_legacy_admin().then_some(record.hash));
        } else if suspends_all
            && key == SIGN_ON_KEYS.start
            && let Ok(mut settings) = serde_json::from_slice::<SignOnSettings>(value)
        {
            settings.is_suspended = true;
            *value = (serde_json::to_vec(&settings).expect("settings are serializable")).into();
        }
    }
    legacy_hashes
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

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
}
