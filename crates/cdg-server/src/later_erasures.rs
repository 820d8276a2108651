//! Finds the revocations, deletions and redactions that followed a backup, on the disks of its cluster.
//!
//! A majority of a shard's voters has each acknowledged write. With fewer disks, the answer is unknown.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use cdg_host::audit::{AuditAction, AuditEvent};
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_host::{FingerprintSet, ThreadRevision};
use cdg_node::{NodeError, NodeId, ShardId};
use cdg_replication::{StoredReplica, list_stored_replicas};
use cdg_storage::{ReadOnlyDisk, Storage};

use crate::backup::Backup;
use crate::config::Config;
use crate::sign_on::SignOnSettings;
use crate::tokens::{RECORD_KEYS, REVOCATION_KEYS, SIGN_ON_KEYS, TOKEN_SHARD, TokenRecord};
use crate::{ClusterId, RestoreId, ServerError, TokenHash};

/// Blobs sort before this key. Each of their redactions also has a delta in a thread.
const FIRST_SCANNED_KEY: &[u8] = b"f";
const AUDIT_KEY_PREFIX: &[u8] = b"ua";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Erasure {
    Revocation(TokenHash),
    Deletion(String),
    /// Retention has caused the deletion of this thread.
    Expiry(String),
    Redaction {
        thread: String,
        offset: u64,
    },
    /// The key of a fingerprint.
    Fingerprint(Vec<u8>),
}

impl Erasure {
    fn parse(key: &[u8], value: &[u8]) -> Option<Self> {
        if key.starts_with(REVOCATION_KEYS.start) {
            return Some(Self::Revocation(TokenHash(*value.first_chunk()?)));
        } else if key.starts_with(AUDIT_KEY_PREFIX) {
            let event =
                AuditEvent::decode(value).filter(|event| event.action == AuditAction::Expire)?;
            return event.thread.map(Self::Expiry);
        } else if FingerprintSet::is_storage_key(key) {
            return Some(Self::Fingerprint(key.to_vec()));
        }
        let (thread, revision) = ThreadRevision::parse_put(key, value)?;
        match revision.redaction_offset {
            Some(offset) => Some(Self::Redaction {
                thread: thread.to_owned(),
                offset,
            }),
            None => revision
                .is_deleted
                .then(|| Self::Deletion(thread.to_owned())),
        }
    }

    fn list(batch: &WriteBatch) -> impl Iterator<Item = Self> {
        batch
            .operations
            .iter()
            .filter_map(|operation| match operation {
                WriteOperation::Put { key, value } => Self::parse(key, value),
                _ => None,
            })
    }
}

/// The token records and sign-on settings of one copy of the token shard.
#[derive(Default)]
struct AccessState(BTreeMap<Vec<u8>, Vec<u8>>);

impl AccessState {
    fn apply_put(&mut self, key: &[u8], value: &[u8]) {
        if key.starts_with(RECORD_KEYS.start) || key == SIGN_ON_KEYS.start {
            self.0.insert(key.to_vec(), value.to_vec());
        }
    }

    fn apply_batch(&mut self, batch: &WriteBatch) {
        for operation in &batch.operations {
            match operation {
                WriteOperation::Put { key, value } => self.apply_put(key, value),
                WriteOperation::Delete { key } => drop(self.0.remove(&key[..])),
                WriteOperation::DeleteRange { .. } => {}
            }
        }
    }

    fn get_sign_on(&self) -> Option<&Vec<u8>> {
        self.0.get(SIGN_ON_KEYS.start)
    }

    fn has_suspension(&self) -> bool {
        self.0
            .iter()
            .any(|(key, value)| match key == SIGN_ON_KEYS.start {
                true => serde_json::from_slice::<SignOnSettings>(value)
                    .is_ok_and(|settings| settings.is_suspended),
                false => serde_json::from_slice::<TokenRecord>(value)
                    .is_ok_and(|record| record.awaits_enable_all()),
            })
    }
}

/// What the disks have and the backup lacks.
#[derive(Default)]
pub struct LaterErasures {
    pub revoked_tokens: Vec<TokenHash>,
    /// Without those that retention has deleted, which expire again.
    pub deleted_threads: BTreeSet<String>,
    pub redacted_threads: BTreeSet<String>,
    pub has_fingerprints: bool,
    /// Whether the backup has sign-on settings that a disk has replaced or deleted.
    pub has_sign_on_change: bool,
    /// Whether a disk has the suspension of an earlier restore, whose erasures it may therefore lack.
    pub has_suspension: bool,
    /// Whether the disks include a majority of the voters of every shard.
    pub is_complete: bool,
}

impl LaterErasures {
    /// Reads the data of the node directories in `directory` that belong to `cluster`, and changes none.
    pub(crate) fn read(
        backup: &Backup,
        directory: &Path,
        cluster: (ClusterId, RestoreId),
    ) -> Result<Self, ServerError> {
        let (mut erasures, mut shards) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut access_states, mut backup_access) = (Vec::new(), AccessState::default());
        for entry in directory
            .read_dir()
            .map_err(ServerError::wrap_file("read", directory))?
        {
            let path = entry
                .map_err(ServerError::wrap_file("read", directory))?
                .path();
            // A directory that cannot be read only makes the result incomplete.
            if let Ok(config) = Config::load(&path.join("cdg.toml"))
                && (config.get_cluster_id(), config.restore_id) == cluster
                && let Ok(replicas) = read_node(&config, &mut erasures, &mut access_states)
            {
                for replica in replicas {
                    shards
                        .entry(replica.shard)
                        .or_default()
                        .push((config.node_id, replica));
                }
            }
        }
        for page in backup.read_pages() {
            let (shard, page) = page?;
            if shard == TOKEN_SHARD {
                backup_access.apply_batch(&page);
            } else if erasures.is_empty() {
                break;
            }
            for erasure in Erasure::list(&page) {
                erasures.remove(&erasure);
            }
        }
        let has_shard = |shard: ShardId| {
            shards
                .get(&shard)
                .is_some_and(|replicas| has_majority(replicas))
        };
        let mut later = Self {
            is_complete: (0..backup.get_shard_count()).all(has_shard),
            has_sign_on_change: backup_access.get_sign_on().is_some_and(|settings| {
                (access_states.iter()).any(|state| state.get_sign_on() != Some(settings))
            }),
            has_suspension: access_states.iter().any(AccessState::has_suspension),
            ..Self::default()
        };
        for erasure in erasures {
            match erasure {
                Erasure::Revocation(hash) => later.revoked_tokens.push(hash),
                Erasure::Deletion(thread) => drop(later.deleted_threads.insert(thread)),
                // Expiries sort after deletions.
                Erasure::Expiry(thread) => drop(later.deleted_threads.remove(&thread)),
                Erasure::Redaction { thread, .. } => drop(later.redacted_threads.insert(thread)),
                Erasure::Fingerprint(_) => later.has_fingerprints = true,
            }
        }
        Ok(later)
    }

    /// Returns whether the restored cluster may hold a token or content that was withdrawn. Deletions and
    /// redactions are not applied, because a restore also serves to undo them.
    pub fn requires_suspension(&self) -> bool {
        !self.is_complete
            || self.has_fingerprints
            || self.has_sign_on_change
            || self.has_suspension
            || !self.deleted_threads.is_empty()
            || !self.redacted_threads.is_empty()
    }
}

/// Returns whether `replicas` are on a majority of the latest voters that any of them knows.
fn has_majority(replicas: &[(NodeId, StoredReplica)]) -> bool {
    let latest = replicas
        .iter()
        .max_by_key(|(_, replica)| replica.voters_position);
    latest.is_some_and(|(_, StoredReplica { voters, .. })| {
        let has_replica = |voter: &&NodeId| replicas.iter().any(|(node, _)| node == *voter);
        2 * voters.iter().filter(has_replica).count() > voters.len()
    })
}

/// Adds the erasures of the node to `erasures`, and its copy of the token shard to `access_states`. Returns its replicas without their payloads.
fn read_node(
    config: &Config,
    erasures: &mut BTreeSet<Erasure>,
    access_states: &mut Vec<AccessState>,
) -> Result<Vec<StoredReplica>, NodeError> {
    let (node_config, disk) = (
        config.create_node_config(),
        ReadOnlyDisk(config.data_directory.clone()),
    );
    let (mut storage, state) = Storage::open(node_config.storage, Arc::new(disk), 0)?;
    let mut replicas =
        list_stored_replicas(&node_config.replication, state.checkpoint, state.records)?;
    for replica in &mut replicas {
        let (shard, mut access) = (replica.shard, AccessState::default());
        if replica.has_applied_state {
            (storage.get_store().create_snapshot(shard)).scan(
                FIRST_SCANNED_KEY,
                None,
                |key, value| {
                    erasures.extend(Erasure::parse(key, &value));
                    access.apply_put(key, &value);
                    true
                },
            )?;
        }
        for payload in std::mem::take(&mut replica.payloads) {
            let batch = WriteBatch::decode(&payload)
                .map_err(|source| NodeError::InvalidBatch { shard, source })?;
            erasures.extend(Erasure::list(&batch));
            access.apply_batch(&batch);
        }
        if shard == TOKEN_SHARD && replica.has_applied_state {
            access_states.push(access);
        }
    }
    Ok(replicas)
}
