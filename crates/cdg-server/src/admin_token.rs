//! The administrator token, which has every role and needs no quorum.
//!
//! Each rotation gives it the next *generation*. That number is in the token itself, in each node's
//! configuration and data directory, and in a record of the token shard.
//!
//! Invariant: a node accepts only the token of the highest generation that it has seen, and a rotation
//! succeeds only when every member has stored its generation. A node that cannot read the token shard
//! exchanges generations with the members that it reaches.

use std::io::ErrorKind;
use std::path::PathBuf;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::config::Config;
use crate::files::write_private_file;
use crate::secret::generate_token_secret;
use crate::{ClusterId, ServerError, TokenHash};

/// Holds a BLAKE3 checksum and a [`RecordFile`] as JSON. The name has the version of the format. A damaged
/// file is a bad disk, which the token shard or any member corrects.
const RECORD_FILE_NAME: &str = "admin-token-1";
/// Precedes the generation at the end of a token's secret. The first token has neither.
const GENERATION_SEPARATOR: &str = "_g";

/// Of two concurrent rotations, the greater hash wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdminTokenRecord {
    pub generation: u64,
    pub hash: TokenHash,
}

impl AdminTokenRecord {
    pub fn from_token(token: &str) -> Self {
        let parts = cdg_wire::split_token(token)
            .0
            .rsplit_once(GENERATION_SEPARATOR);
        Self {
            generation: parts
                .and_then(|(_, number)| number.parse().ok())
                .unwrap_or(0),
            hash: TokenHash::compute(token),
        }
    }
}

pub(crate) fn generate_admin_secret(generation: u64) -> String {
    match generation {
        0 => generate_token_secret(),
        _ => format!(
            "{}{GENERATION_SEPARATOR}{generation}",
            generate_token_secret()
        ),
    }
}

#[derive(Serialize, Deserialize)]
struct RecordFile {
    /// A data directory of another cluster or restore does not change the token.
    cluster: (ClusterId, u64),
    record: AdminTokenRecord,
}

/// The token that a node accepts, with the signal that ends its connections.
pub(crate) struct CurrentAdminToken {
    current: RwLock<(AdminTokenRecord, CancellationToken)>,
    cluster: (ClusterId, u64),
    path: PathBuf,
    /// The record that the node would accept after a restart.
    durable_record: Mutex<AdminTokenRecord>,
}

impl CurrentAdminToken {
    /// Takes the later of the records in `config` and in its data directory.
    pub fn load(config: &Config) -> Result<Self, ServerError> {
        let cluster = (
            config.get_cluster_id(),
            u64::from_le_bytes(config.restore_id.0),
        );
        let path = config.data_directory.join(RECORD_FILE_NAME);
        let content = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.map_err(ServerError::wrap_file("read", &path))?,
        };
        let configured = AdminTokenRecord {
            generation: config.admin_token_generation,
            hash: config.admin_token_hash,
        };
        let record = (content.split_first_chunk())
            .filter(|(checksum, json)| blake3::hash(json) == **checksum)
            .and_then(|(_, json)| serde_json::from_slice::<RecordFile>(json).ok())
            .filter(|file| file.cluster == cluster)
            .map_or(configured, |file| configured.max(file.record));
        Ok(Self {
            current: RwLock::new((record, CancellationToken::new())),
            cluster,
            path,
            durable_record: record.into(),
        })
    }

    pub fn get_record(&self) -> AdminTokenRecord {
        self.current.read().0
    }

    /// Returns the signal of its replacement, if `hash` is that of the current token.
    pub fn accept_hash(&self, hash: TokenHash) -> Option<CancellationToken> {
        let (record, replacement) = &*self.current.read();
        (record.hash == hash).then(|| replacement.child_token())
    }

    /// Replaces the current token, unless `record` is older, and then makes the current one durable.
    pub fn adopt_record(&self, record: AdminTokenRecord) -> Result<(), ServerError> {
        let mut current = self.current.write();
        // Two tokens of generation 0 were configured by hand, and have no order.
        if record > current.0 && record.generation > 0 {
            let (_, replacement) =
                std::mem::replace(&mut *current, (record, CancellationToken::new()));
            replacement.cancel();
            tracing::info!(record.generation, "the administrator token was replaced");
        }
        drop(current);
        let mut durable_record = self.durable_record.lock();
        let (cluster, record) = (self.cluster, self.get_record());
        if *durable_record != record {
            let json = serde_json::to_vec(&RecordFile { cluster, record })
                .expect("records are serializable");
            write_private_file(&self.path, [blake3::hash(&json).as_slice(), &json].concat())?;
            *durable_record = record;
        }
        Ok(())
    }
}
