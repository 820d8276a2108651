//! The operator's cluster directory, from which nodes are created.
//!
//! ```text
//! cluster.toml       secret, settings and a cache of the members; written last
//! admin.token        the administrator token
//! secret.toml        the secrets that replace the original one, after a rotation
//! archive.toml       the bucket for idle threads, if any; written by the operator or a restore
//! ca.pem, ca.key     the generated authority, if any
//! node-ID/           self-contained and relocatable: cdg.toml, certificates, data/
//! ```

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use cdg_host::RestoredShard;
use cdg_node::{ClusterStatus, NodeBuilder, NodeId};
pub use cdg_replication::DEFAULT_SHARD_COUNT;
use cdg_replication::{MemberState, is_valid_zone};
use cdg_wire::timeline::{create_timeline, is_other_restore, is_superseded};
use serde::{Deserialize, Serialize};

use crate::admin_token::generate_admin_secret;
use crate::archive::{ArchiveSettings, Bucket, RetryLimits, SETTINGS_FILE};
use crate::backup::{Backup, reset_pointer_terms};
use crate::bootstrap::measure_data;
use crate::certificates::{
    self, CA_CERTIFICATE_FILE, CA_KEY_FILE, NODE_CERTIFICATE_FILE, NODE_KEY_FILE,
};
use crate::config::{
    Config, Member, SECRET_FILE, TlsConfig, read_rotated_secrets, read_toml_file, write_toml_file,
};
use crate::descriptors::raise_descriptor_limit;
use crate::files::{create_private_directory, read_text_file, write_private_file};
use crate::later_erasures::LaterErasures;
use crate::secret::{MemberSecrets, ResultKey, append_certificate_pin};
use crate::server::open_disk;
use crate::site::SiteConfig;
use crate::tls::read_certificate_pin;
use crate::tokens::{
    TOKEN_SHARD, create_admin_batch, create_delete_batch, find_admin_record, get_unix_time,
    suspend_tokens,
};
use crate::{
    AddressError, AdminTokenRecord, ClusterId, ClusterSecret, DRILL_TOKEN_PREFIX, NodeAddress,
    RestoreId, ServerError, TokenHash,
};

const RECORD_FILE: &str = "cluster.toml";
const ADMIN_TOKEN_FILE: &str = "admin.token";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TlsMode {
    /// No TLS; nodes refuse to listen on other than loopback addresses.
    LoopbackOnly,
    /// No TLS on any address, at the operator's request.
    Plaintext,
    /// Certificates are signed by an authority that is generated for this cluster.
    Generated,
    /// The operator copies `node.pem`, `node.key` and `ca.pem` into each node directory.
    Supplied,
}

/// `[ZONE=]HOST:PORT`.
#[derive(Clone)]
pub struct NodeLocation {
    pub zone: Option<String>,
    pub address: NodeAddress,
}

impl FromStr for NodeLocation {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (zone, address) = match text.split_once('=') {
            Some((zone, address)) if is_valid_zone(zone) => (Some(zone.to_owned()), address),
            Some((zone, _)) => {
                return Err(format!("invalid zone {zone:?}: expected 1 to 64 bytes").into());
            }
            None => (None, text),
        };
        Ok(Self {
            zone,
            address: address.parse()?,
        })
    }
}

pub struct ClusterSpec {
    pub nodes: Vec<NodeLocation>,
    pub tls_mode: TlsMode,
    pub content: InitialContent,
}

pub enum InitialContent {
    Empty {
        shard_count: u32,
    },
    /// `previous_directory` supplies the authority and the administrator token of the lost cluster.
    Restored {
        backup: Box<Backup>,
        previous_directory: Option<Box<ClusterDirectory>>,
        /// The default is the file in the new directory, and then that in `previous_directory`.
        archive_settings: Option<Box<ArchiveSettings>>,
        /// A drill takes a new cluster ID, so no store, backup or node takes it for the real cluster.
        is_drill: bool,
    },
}

#[derive(Serialize, Deserialize)]
struct ClusterRecord {
    /// Absent in format 1.
    cluster_id: Option<ClusterId>,
    #[serde(default)]
    restore_id: RestoreId,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_drill: bool,
    shard_count: u32,
    tls_mode: TlsMode,
    cluster_secret: ClusterSecret,
    result_key: Option<ResultKey>,
    /// Node IDs are never reused, because removed nodes may still have data under theirs.
    last_node_id: NodeId,
    /// The value of [`ClusterDirectory::list_node_ids`] when the last rotation of the secret began.
    rotation_node_ids: Option<Vec<NodeId>>,
    /// The size of the data that the restore has written for each of its nodes, from ID 1 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    restored_bytes: Vec<u64>,
    nodes: Vec<Member>,
}

pub struct ClusterDirectory {
    path: PathBuf,
    record: ClusterRecord,
    suspended_tokens: Vec<TokenHash>,
    later_erasures: Option<LaterErasures>,
    /// Replaces `node-ID` for the one member whose files are written, if `path` is a read-only copy.
    volume_directory: Option<PathBuf>,
    /// One for each archived object that the restore in [`Self::create`] has found no intact copy of.
    pub object_errors: Vec<ServerError>,
}

impl ClusterDirectory {
    pub fn exists(path: &Path) -> bool {
        path.join(RECORD_FILE).exists()
    }

    pub fn open(path: &Path) -> Result<Self, ServerError> {
        Ok(Self {
            path: path.to_owned(),
            record: read_toml_file(&path.join(RECORD_FILE))?,
            suspended_tokens: Vec::new(),
            later_erasures: None,
            volume_directory: None,
            object_errors: Vec::new(),
        })
    }

    /// Creates a cluster with a new secret, which no node of an earlier cluster can join.
    pub fn create(path: &Path, spec: ClusterSpec) -> Result<Self, ServerError> {
        let is_drill = matches!(
            spec.content,
            InitialContent::Restored { is_drill: true, .. }
        );
        let archive_settings = select_archive_settings(path, &spec.content)?;
        let (shard_count, backup, previous_directory) = match spec.content {
            InitialContent::Empty { shard_count } => (shard_count, None, None),
            InitialContent::Restored {
                backup,
                previous_directory,
                ..
            } => (
                backup.get_shard_count(),
                Some(*backup),
                previous_directory.map(|directory| *directory),
            ),
        };
        let nodes: Vec<_> = (1..)
            .zip(spec.nodes)
            .map(|(id, NodeLocation { zone, address })| Member { id, address, zone })
            .collect();
        check_addresses(&nodes)?;
        let previous_id = previous_directory.as_ref().map(Self::get_cluster_id);
        let backup_id = backup.as_ref().and_then(Backup::get_cluster_id);
        if let Some((previous_id, backup_id)) = previous_id.zip(backup_id)
            && !previous_id.shares_directory(backup_id)
        {
            return Err(ServerError::InvalidConfig(format!(
                "the backup is of cluster {backup_id}, but the previous directory belongs to cluster {previous_id}"
            )));
        }
        if let Some(previous) = &previous_directory
            && previous.record.shard_count != shard_count
        {
            return Err(ServerError::InvalidConfig(format!(
                "the backup has {shard_count} shards, but the previous directory has {}",
                previous.record.shard_count
            )));
        }
        let record = ClusterRecord {
            cluster_id: Some(
                backup_id
                    .or(previous_id)
                    .filter(|_| !is_drill)
                    .unwrap_or_else(|| ClusterId(rand::random())),
            ),
            restore_id: backup.as_ref().map_or_else(RestoreId::default, |backup| {
                create_restore_id(backup, previous_directory.as_ref())
            }),
            is_drill,
            shard_count,
            tls_mode: spec.tls_mode,
            cluster_secret: ClusterSecret::generate(),
            // Whoever reads a drill's directory must not be able to forge results for the real cluster.
            result_key: (previous_directory.as_ref().filter(|_| !is_drill)).map(
                |Self { record, .. }| record.cluster_secret.select_result_key(record.result_key),
            ),
            last_node_id: nodes.len() as NodeId,
            rotation_node_ids: None,
            restored_bytes: Vec::new(),
            nodes,
        };
        let mut cluster = Self {
            path: path.to_owned(),
            record,
            suspended_tokens: Vec::new(),
            later_erasures: None,
            volume_directory: None,
            object_errors: Vec::new(),
        };
        cluster.check_unused()?;

        create_private_directory(path)?;
        // Of two concurrent commands only one passes this, so neither deletes the other's files.
        let token_path = cluster.get_admin_token_path();
        fs::File::create_new(&token_path).map_err(ServerError::wrap_file("create", &token_path))?;
        if let Err(error) = cluster.write_files(
            backup.as_ref(),
            previous_directory.as_ref(),
            archive_settings,
        ) {
            // The repeated command reports any path that remains.
            for path in cluster.list_created_paths() {
                fs::remove_file(&path)
                    .or_else(|_| fs::remove_dir_all(&path))
                    .ok();
            }
            return Err(error);
        }
        Ok(cluster)
    }

    fn write_files(
        &mut self,
        backup: Option<&Backup>,
        previous: Option<&Self>,
        archive_settings: Option<ArchiveSettings>,
    ) -> Result<(), ServerError> {
        if let Some((backup, settings)) = backup.zip(archive_settings.clone()) {
            let previous_bucket = previous.and_then(|previous| {
                let own_settings = ArchiveSettings::load_optional(&previous.path)
                    .ok()
                    .flatten();
                let settings = own_settings.unwrap_or_else(|| settings.clone());
                let cluster_id = backup.get_cluster_id()?;
                Bucket::new(
                    settings,
                    cluster_id,
                    previous.record.restore_id,
                    RetryLimits::SHORT,
                )
                .ok()
            });
            let (cluster_id, restore_id) = (self.get_cluster_id(), self.record.restore_id);
            let bucket = Bucket::new(settings, cluster_id, restore_id, RetryLimits::LONG)?;
            self.object_errors = backup.upload_objects(&bucket, previous_bucket.as_ref())?;
        }
        // Like a node, the builder keeps every segment open.
        raise_descriptor_limit();
        let backup_token = backup.map(find_backup_admin_token).transpose()?.flatten();
        self.create_credentials(previous, backup_token)?;
        let admin_token = self.read_admin_record()?;
        let (admin_batch, mut suspended_tokens) = (create_admin_batch(admin_token), HashSet::new());
        let later_erasures = backup
            .map(|backup| find_later_erasures(backup, previous))
            .transpose()?;
        let suspends_all = later_erasures
            .as_ref()
            .is_some_and(LaterErasures::requires_suspension);
        let revoked_tokens = later_erasures
            .iter()
            .flat_map(|later| &later.revoked_tokens);
        let revocation_batches = Vec::from_iter(revoked_tokens.copied().map(create_delete_batch));
        let unix_ms = get_unix_time().as_millis() as u64;
        let mut restored_bytes = Vec::new();
        for member in self.list_members() {
            self.write_node_files(member)?;
            if let Some(settings) = &archive_settings {
                write_toml_file(
                    &self.get_node_directory(member.id).join(SETTINGS_FILE),
                    settings,
                )?;
            }
            let config = Config::load(&self.get_config_path(member.id))?;
            let mut builder = NodeBuilder::new(
                &config.create_node_config(),
                open_disk(&config)?,
                rand::random(),
            )?;
            let mut shards = HashMap::<_, RestoredShard>::new();
            for page in backup.into_iter().flat_map(Backup::read_pages) {
                let (shard, mut batch) = page?;
                reset_pointer_terms(&mut batch).map_err(|error| {
                    ServerError::InvalidConfig(format!(
                        "the backup has an invalid pointer: {error}"
                    ))
                })?;
                shards
                    .entry(shard)
                    .or_default()
                    .correct_page(&mut batch, unix_ms);
                if shard == TOKEN_SHARD {
                    suspended_tokens.extend(suspend_tokens(
                        &mut batch,
                        admin_token.hash,
                        suspends_all,
                    ));
                }
                builder.write_batch(shard, &batch)?;
            }
            for batch in &revocation_batches {
                builder.write_batch(TOKEN_SHARD, batch)?;
            }
            if admin_token.generation > 0 {
                builder.write_batch(TOKEN_SHARD, &admin_batch)?;
            }
            builder.finish()?;
            restored_bytes.extend(backup.map(|_| measure_data(&config)).transpose()?);
        }
        self.record.restored_bytes = restored_bytes;
        if let Some(settings) = &archive_settings {
            write_toml_file(&self.path.join(SETTINGS_FILE), settings)?;
        }
        self.suspended_tokens = Vec::from_iter(suspended_tokens);
        self.later_erasures = later_erasures;
        self.save_record()
    }

    /// Returns what the restore in [`Self::create`] has found on the disks of the previous cluster.
    pub fn get_later_erasures(&self) -> Option<&LaterErasures> {
        self.later_erasures.as_ref()
    }

    /// Lists the administrator's tokens of earlier releases that the restore in [`Self::create`] has suspended.
    pub fn list_suspended_tokens(&self) -> &[TokenHash] {
        &self.suspended_tokens
    }

    /// Returns the size of the data that a restore has written for the node `id`.
    pub fn get_restored_bytes(&self, id: NodeId) -> Option<u64> {
        (self.record.restored_bytes.get(id.checked_sub(1)? as usize)).copied()
    }

    pub fn get_restore_id(&self) -> RestoreId {
        self.record.restore_id
    }

    pub fn is_drill(&self) -> bool {
        self.record.is_drill
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        let record = &self.record;
        record
            .cluster_id
            .unwrap_or_else(|| record.cluster_secret.derive_format1_cluster_id())
    }

    pub fn list_members(&self) -> &[Member] {
        &self.record.nodes
    }

    pub fn get_tls_mode(&self) -> TlsMode {
        self.record.tls_mode
    }

    pub fn get_node_directory(&self, id: NodeId) -> PathBuf {
        (self.volume_directory.clone()).unwrap_or_else(|| self.path.join(format!("node-{id}")))
    }

    pub fn get_config_path(&self, id: NodeId) -> PathBuf {
        self.get_node_directory(id).join("cdg.toml")
    }

    /// Returns the certificate of the generated authority.
    pub fn get_ca_path(&self) -> Option<PathBuf> {
        (self.record.tls_mode == TlsMode::Generated).then(|| self.path.join(CA_CERTIFICATE_FILE))
    }

    /// Returns the pin of the generated authority.
    pub fn read_certificate_pin(&self) -> Result<Option<String>, ServerError> {
        self.get_ca_path()
            .as_deref()
            .map(read_certificate_pin)
            .transpose()
    }

    pub fn get_admin_token_path(&self) -> PathBuf {
        self.path.join(ADMIN_TOKEN_FILE)
    }

    pub fn read_admin_token(&self) -> Result<String, ServerError> {
        Ok(read_text_file(&self.get_admin_token_path())?
            .trim()
            .to_owned())
    }

    pub fn read_admin_record(&self) -> Result<AdminTokenRecord, ServerError> {
        Ok(AdminTokenRecord::from_token(&self.read_admin_token()?))
    }

    /// Also updates the directories of members that have not been moved to another machine.
    pub fn write_admin_token(&self, token: &str) -> Result<(), ServerError> {
        write_private_file(&self.get_admin_token_path(), format!("{token}\n"))?;
        let paths = (self.list_members().iter()).map(|member| self.get_config_path(member.id));
        (paths.filter(|path| path.exists())).try_for_each(|path| self.update_node_config(&path))
    }

    /// Returns the token of a node, which does not depend on the administrator token.
    pub fn derive_node_token(&self) -> Result<String, ServerError> {
        Ok(self.read_member_secrets()?.derive_node_token())
    }

    /// Returns the node token of the oldest secret. The cluster accepts it until the end of a rotation.
    pub fn derive_oldest_node_token(&self) -> Result<String, ServerError> {
        let secrets = self.read_member_secrets()?;
        let oldest = secrets.previous_secret.unwrap_or(secrets.secret);
        Ok(MemberSecrets::from(oldest).derive_node_token())
    }

    fn read_member_secrets(&self) -> Result<MemberSecrets, ServerError> {
        let original = || self.record.cluster_secret.clone().into();
        Ok(read_rotated_secrets(&self.path)?.unwrap_or_else(original))
    }

    /// Returns the administrator token as a client presents it.
    pub fn read_client_token(&self) -> Result<String, ServerError> {
        let prefix = if self.is_drill() {
            DRILL_TOKEN_PREFIX
        } else {
            ""
        };
        Ok(format!("{prefix}{}", self.read_admin_token()?))
    }

    /// Fails unless `status` is from the cluster, and the restore of it, that this directory created.
    pub fn check_cluster(&self, status: &ClusterStatus) -> Result<(), ServerError> {
        let (expected, actual) = (self.get_cluster_id(), ClusterId(status.cluster_id));
        let problem = if !expected.shares_directory(actual) {
            format!("belongs to cluster {expected}, but the server is in cluster {actual}")
        } else if self.record.restore_id.0 != status.restore_id.to_le_bytes() {
            "is not the directory of the server's restore; use the --output-dir of that restore"
                .to_owned()
        } else {
            return Ok(());
        };
        Err(ServerError::InvalidConfig(format!(
            "{} {problem}",
            self.path.display()
        )))
    }

    /// Returns the ID of the member with `address`, or else an ID that no member has ever had.
    pub fn choose_node_id(
        &self,
        status: &ClusterStatus,
        address: &NodeAddress,
    ) -> Result<NodeId, ServerError> {
        if let Some(node) = status
            .nodes
            .iter()
            .find(|node| node.address == address.to_string())
        {
            return Ok(node.id);
        }
        let id = status.last_node_id.max(self.record.last_node_id) + 1;
        let mut members = list_peers(status)?;
        members.push(Member {
            id,
            address: address.clone(),
            zone: None,
        });
        check_addresses(&members).map(|()| id)
    }

    /// Replaces the cached members by those of `status`, which a quorum has confirmed.
    pub fn update_members(&mut self, status: &ClusterStatus) -> Result<(), ServerError> {
        self.record.nodes = list_peers(status)?;
        // A bootstrap has chosen the ID, which the directories of added nodes need.
        if self.get_cluster_id().0 != status.cluster_id {
            self.record.cluster_id = Some(ClusterId(status.cluster_id));
        }
        self.record.last_node_id = self.record.last_node_id.max(status.last_node_id);
        self.save_record()
    }

    /// Writes the directory of the member `id`, or updates it if it exists. Peers fill its data directory.
    pub fn create_node_directory(&self, id: NodeId) -> Result<(), ServerError> {
        let path = self.get_config_path(id);
        let has_config = path
            .try_exists()
            .map_err(ServerError::wrap_file("read", &path))?;
        match self.record.nodes.iter().find(|member| member.id == id) {
            Some(_) if has_config => self.update_node_config(&path)?,
            Some(member) => self.write_node_files(member)?,
            None => return Ok(()),
        }
        match ArchiveSettings::load_optional(&self.path)? {
            Some(settings) => write_toml_file(&path.with_file_name(SETTINGS_FILE), &settings),
            None => Ok(()),
        }
    }

    /// Writes or updates the files of the member with `address` in `directory`, except its data. Returns
    /// the path of its configuration.
    pub fn write_volume_files(
        mut self,
        address: &NodeAddress,
        directory: &Path,
    ) -> Result<PathBuf, ServerError> {
        let members = self.list_members();
        let Some(id) =
            (members.iter()).find_map(|member| (member.address == *address).then_some(member.id))
        else {
            let addresses = Vec::from_iter(members.iter().map(|member| member.address.to_string()));
            return Err(ServerError::InvalidConfig(format!(
                "{} has no member {address}, only {}; `cdg cluster add-node` adds one",
                self.path.display(),
                addresses.join(", ")
            )));
        };
        self.volume_directory = Some(directory.to_owned());
        let path = self.get_config_path(id);
        if path.exists() {
            let config = Config::load(&path)?;
            if !(config.get_cluster_id()).shares_directory(self.get_cluster_id())
                || config.node_id != id
            {
                return Err(ServerError::InvalidConfig(format!(
                    "{} belongs to node {} of cluster {}, and not to node {id} of cluster {}",
                    directory.display(),
                    config.node_id,
                    config.get_cluster_id(),
                    self.get_cluster_id()
                )));
            }
            if config.restore_id != self.record.restore_id {
                return Err(ServerError::InvalidConfig(format!(
                    "{} is from another restore of the cluster than {}; replace it by node-{id} of the latest restore",
                    directory.display(),
                    self.path.display()
                )));
            }
        }
        self.create_node_directory(id)?;
        if let Some(mut secrets) = read_rotated_secrets(&self.path)? {
            if let Some(stored) = read_rotated_secrets(directory)? {
                secrets.remove_retired_secret(&stored);
            }
            write_toml_file(&directory.join(SECRET_FILE), &secrets)?;
        }
        if self.record.tls_mode == TlsMode::Supplied {
            for name in [NODE_CERTIFICATE_FILE, NODE_KEY_FILE, CA_CERTIFICATE_FILE] {
                write_private_file(
                    &directory.join(name),
                    read_text_file(&self.path.join(name))?,
                )?;
            }
        }
        Ok(path)
    }

    /// Gives the file at `path` the members, and the administrator token unless it has a later one. It keeps its other settings.
    fn update_node_config(&self, path: &Path) -> Result<(), ServerError> {
        let stored: toml::Table = read_toml_file(path)?;
        let (mut updated, token) = (stored.clone(), self.read_admin_record()?);
        // Release 0.3.1 refuses the key, and runs only before the first rotation.
        let generation = (token.generation > 0).then(|| {
            (
                "admin_token_generation",
                toml::Value::try_from(token.generation),
            )
        });
        let hash = ("admin_token_hash", toml::Value::try_from(token.hash));
        let nodes = ("nodes", toml::Value::try_from(&self.record.nodes));
        let stored_generation = stored
            .get("admin_token_generation")
            .and_then(toml::Value::as_integer);
        // A pod's secret can be older than its volume. The hash and the generation change only together.
        let is_outdated = stored_generation.is_some_and(|stored| stored as u64 > token.generation);
        let token_settings = [hash]
            .into_iter()
            .chain(generation)
            .filter(|_| !is_outdated);
        for (key, value) in token_settings.chain([nodes]) {
            updated.insert(
                key.to_owned(),
                value.map_err(ServerError::wrap_content(path))?,
            );
        }
        if updated != stored {
            write_toml_file(path, &updated)?;
        }
        Ok(())
    }

    pub fn get_secret_path(&self) -> PathBuf {
        self.path.join(SECRET_FILE)
    }

    /// Returns the members and then the last ID, which shows a node that was added and removed.
    fn list_node_ids(&self) -> Vec<NodeId> {
        let member_ids = self.list_members().iter().map(|member| member.id);
        member_ids.chain([self.record.last_node_id]).collect()
    }

    /// Adds a new cluster secret beside the current one. If a rotation has already begun, writes its files
    /// again, and fails if its secret may have left the directory. `is_accepted` gets its node token.
    pub fn begin_secret_rotation<E: From<ServerError>>(
        &mut self,
        is_accepted: impl FnOnce(String) -> Result<bool, E>,
    ) -> Result<(), E> {
        let mut secrets = self.read_member_secrets()?;
        if secrets.previous_secret.is_none() {
            secrets.previous_secret = Some(std::mem::replace(
                &mut secrets.secret,
                ClusterSecret::generate(),
            ));
            self.record.rotation_node_ids = Some(self.list_node_ids());
            self.save_record()?;
            return Ok(self.write_secrets(&secrets)?);
        }
        self.write_secrets(&secrets)?;
        if self.record.rotation_node_ids != Some(self.list_node_ids())
            || is_accepted(MemberSecrets::from(secrets.secret).derive_node_token())?
        {
            return Err(ServerError::UnfinishedRotation.into());
        }
        Ok(())
    }

    /// Drops the previous secret, once `check_nodes` has accepted the node token of the new one.
    pub fn finish_secret_rotation<E: From<ServerError>>(
        &self,
        check_nodes: impl FnOnce(String) -> Result<(), E>,
    ) -> Result<(), E> {
        let secrets = read_rotated_secrets(&self.path)?;
        let secrets = secrets.ok_or_else(|| {
            ServerError::InvalidConfig("no rotation of the secret has begun".to_owned())
        })?;
        let secrets = MemberSecrets::from(secrets.secret);
        check_nodes(secrets.derive_node_token())?;
        Ok(self.write_secrets(&secrets)?)
    }

    /// Also updates the directories of members that have not been moved to another machine.
    fn write_secrets(&self, secrets: &MemberSecrets) -> Result<(), ServerError> {
        write_toml_file(&self.get_secret_path(), secrets)?;
        let directories = self
            .list_members()
            .iter()
            .map(|member| self.get_node_directory(member.id));
        directories
            .filter(|directory| directory.exists())
            .try_for_each(|directory| write_toml_file(&directory.join(SECRET_FILE), secrets))
    }

    /// Writes the directory of the site node `id`, unless it exists.
    pub fn create_site_directory(
        &self,
        id: NodeId,
        address: &NodeAddress,
    ) -> Result<(), ServerError> {
        if self.get_config_path(id).exists() {
            return Ok(());
        }
        let config = SiteConfig {
            upstream: self
                .list_members()
                .iter()
                .map(|member| member.address.clone())
                .collect(),
            address: address.clone(),
            listen_ip: choose_listen_ip(address),
            shard_count: NonZeroU32::new(self.record.shard_count).unwrap_or(NonZeroU32::MIN),
            allow_plaintext: self.record.tls_mode == TlsMode::Plaintext,
            cache_mib: None,
            tls: self.prepare_node_directory(id, address)?,
            limits: Default::default(),
            log: Default::default(),
            address_map: Default::default(),
        };
        write_toml_file(&self.get_config_path(id), &config)
    }

    /// Gives the members, in order, new addresses on the same hosts. All nodes must be stopped.
    pub fn set_addresses(&mut self, addresses: Vec<NodeAddress>) -> Result<(), ServerError> {
        if self
            .record
            .nodes
            .iter()
            .map(|member| &member.address)
            .eq(&addresses)
        {
            return Ok(());
        }
        for (member, address) in self.record.nodes.iter_mut().zip(addresses) {
            member.address = address;
        }
        for member in self.list_members() {
            let path = self.get_config_path(member.id);
            let config = Config {
                nodes: self.record.nodes.clone(),
                ..read_toml_file(&path)?
            };
            write_toml_file(&path, &config)?;
        }
        self.save_record()
    }

    fn list_created_paths(&self) -> impl Iterator<Item = PathBuf> {
        let node_directories = self
            .record
            .nodes
            .iter()
            .map(|member| self.get_node_directory(member.id));
        let files = [
            RECORD_FILE,
            ADMIN_TOKEN_FILE,
            CA_CERTIFICATE_FILE,
            CA_KEY_FILE,
        ]
        .map(|name| self.path.join(name));
        files.into_iter().chain(node_directories)
    }

    fn check_unused(&self) -> Result<(), ServerError> {
        for path in self.list_created_paths() {
            let error = match path.symlink_metadata() {
                Ok(_) => io::ErrorKind::AlreadyExists.into(),
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                Err(error) => error,
            };
            return Err(ServerError::wrap_file("create", &path)(error));
        }
        Ok(())
    }

    /// Keeps the administrator token of `previous`, unless the backup has a later one, `backup_token`.
    fn create_credentials(
        &self,
        previous: Option<&Self>,
        backup_token: Option<AdminTokenRecord>,
    ) -> Result<(), ServerError> {
        let ca_path = self.get_ca_path();
        if let Some(previous) = previous {
            let copy_file = |name| {
                write_private_file(
                    &self.path.join(name),
                    read_text_file(&previous.path.join(name))?,
                )
            };
            if ca_path.is_some() {
                copy_file(CA_CERTIFICATE_FILE)?;
                copy_file(CA_KEY_FILE)?;
            }
            if Some(previous.read_admin_record()?) >= backup_token {
                return copy_file(ADMIN_TOKEN_FILE);
            }
        } else if ca_path.is_some() {
            certificates::generate_authority(&self.path)?;
        }
        let pin = ca_path.as_deref().map(read_certificate_pin).transpose()?;
        let secret = generate_admin_secret(backup_token.map_or(0, |token| token.generation + 1));
        write_private_file(
            &self.get_admin_token_path(),
            append_certificate_pin(secret, pin) + "\n",
        )
    }

    /// Creates the directory of node `id` with its certificate, and returns its TLS settings.
    fn prepare_node_directory(
        &self,
        id: NodeId,
        address: &NodeAddress,
    ) -> Result<Option<TlsConfig>, ServerError> {
        let (directory, tls_mode) = (self.get_node_directory(id), self.record.tls_mode);
        create_private_directory(&directory)?;
        if tls_mode == TlsMode::Generated {
            certificates::issue_certificate(&self.path, address, &directory)?;
        }
        Ok(
            matches!(tls_mode, TlsMode::Generated | TlsMode::Supplied).then(|| TlsConfig {
                certificate_file: NODE_CERTIFICATE_FILE.into(),
                key_file: NODE_KEY_FILE.into(),
                ca_file: CA_CERTIFICATE_FILE.into(),
                pin_ca: tls_mode == TlsMode::Generated,
            }),
        )
    }

    fn write_node_files(&self, member: &Member) -> Result<(), ServerError> {
        let tls = self.prepare_node_directory(member.id, &member.address)?;
        let rotated_secrets = read_rotated_secrets(&self.path)?;
        if let Some(secrets) = &rotated_secrets {
            write_toml_file(
                &self.get_node_directory(member.id).join(SECRET_FILE),
                secrets,
            )?;
        }
        let admin_token = self.read_admin_record()?;
        let config = Config {
            rotated_secrets,
            directory: self.get_node_directory(member.id),
            node_id: member.id,
            listen_ip: choose_listen_ip(&member.address),
            data_directory: "data".into(),
            shard_count: self.record.shard_count,
            cluster_id: Some(self.get_cluster_id()),
            restore_id: self.record.restore_id,
            is_drill: self.record.is_drill,
            cluster_secret: self.record.cluster_secret.clone(),
            result_key: self.record.result_key,
            admin_token_hash: admin_token.hash,
            admin_token_generation: admin_token.generation,
            allow_plaintext: self.record.tls_mode == TlsMode::Plaintext,
            nodes: self.record.nodes.clone(),
            tls,
            limits: Default::default(),
            log: Default::default(),
            address_map: Default::default(),
        };
        write_toml_file(&self.get_config_path(member.id), &config)
    }

    fn save_record(&self) -> Result<(), ServerError> {
        write_toml_file(&self.path.join(RECORD_FILE), &self.record)
    }
}

/// Fails if a backup has objects, and the new cluster in `path` has no bucket for them.
fn select_archive_settings(
    path: &Path,
    content: &InitialContent,
) -> Result<Option<ArchiveSettings>, ServerError> {
    let InitialContent::Restored {
        backup,
        previous_directory,
        archive_settings,
        ..
    } = content
    else {
        return ArchiveSettings::load_optional(path);
    };
    let mut settings = archive_settings.as_deref().cloned();
    for directory in [path]
        .into_iter()
        .chain(previous_directory.as_ref().map(|previous| &*previous.path))
    {
        if settings.is_none() {
            settings = ArchiveSettings::load_optional(directory)?;
        }
    }
    match backup.count_objects() {
        count @ 1.. if settings.is_none() => Err(ServerError::InvalidConfig(format!(
            "the backup has {count} archived objects, which need a bucket: pass --archive with an {SETTINGS_FILE}"
        ))),
        _ => Ok(settings),
    }
}

fn find_backup_admin_token(backup: &Backup) -> Result<Option<AdminTokenRecord>, ServerError> {
    let mut latest = None;
    for page in backup.read_pages() {
        let (shard, batch) = page?;
        if shard > TOKEN_SHARD {
            break;
        }
        latest = latest.max(find_admin_record(&batch).map_err(|error| {
            ServerError::InvalidConfig(format!(
                "the backup has an invalid administrator token: {error}"
            ))
        })?);
    }
    Ok(latest)
}

fn find_later_erasures(
    backup: &Backup,
    previous: Option<&ClusterDirectory>,
) -> Result<LaterErasures, ServerError> {
    let Some(previous) = previous else {
        return Ok(LaterErasures::default());
    };
    let restore_id = previous.record.restore_id;
    let cluster_id = backup.get_cluster_id().unwrap_or(previous.get_cluster_id());
    let mut later = LaterErasures::read(backup, &previous.path, (cluster_id, restore_id))?;
    // The disks of a cluster that an earlier restore has replaced lack all that followed it.
    let is_replaced = |&timeline: &u64| {
        let first_timeline = u64::from_le_bytes(restore_id.0);
        is_other_restore(first_timeline, timeline) && is_superseded(first_timeline, timeline)
    };
    later.is_complete &= !backup.list_timelines().iter().any(is_replaced);
    Ok(later)
}

fn create_restore_id(backup: &Backup, previous: Option<&ClusterDirectory>) -> RestoreId {
    let previous_timeline =
        previous.map(|previous| u64::from_le_bytes(previous.record.restore_id.0));
    let timelines = backup
        .list_timelines()
        .iter()
        .copied()
        .chain(previous_timeline);
    let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    RestoreId(create_timeline(timelines, unix_ms, rand::random()).to_le_bytes())
}

fn list_peers(status: &ClusterStatus) -> Result<Vec<Member>, ServerError> {
    let peers = status
        .nodes
        .iter()
        .filter(|node| node.state != MemberState::NoReplicas);
    let members = peers.map(|node| {
        Ok(Member {
            id: node.id,
            address: node.address.parse()?,
            zone: node.zone.clone(),
        })
    });
    members
        .collect::<Result<_, AddressError>>()
        .map_err(|error| ServerError::InvalidConfig(error.to_string()))
}

fn check_addresses(members: &[Member]) -> Result<(), ServerError> {
    for (index, Member { address, .. }) in members.iter().enumerate() {
        if let Some(other) = members[..index]
            .iter()
            .find(|other| other.address.overlaps(address))
        {
            return Err(ServerError::InvalidConfig(format!(
                "addresses {} and {address} overlap: each node uses three consecutive ports",
                other.address
            )));
        }
    }
    Ok(())
}

fn choose_listen_ip(address: &NodeAddress) -> IpAddr {
    match address.get_host().parse() {
        Ok(ip) if address.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if address.is_loopback() => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}
