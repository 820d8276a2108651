//! The TOML configuration file of one node. docs/reference/configuration.md is the reference.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use cdg_client::sync::ServerConfig;
use cdg_node::{NodeConfig, NodeId};
use serde::{Deserialize, Serialize};

use crate::files::{read_text_file, write_private_file};
use crate::secret::{ClusterSecret, MemberSecrets, ResultKey, TokenHash};
use crate::{ClusterId, NodeAddress, RestoreId, ServerError};

pub(crate) const MIB: usize = 1 << 20;
/// Beside a node's configuration file and in the cluster directory, after the first rotation.
pub(crate) const SECRET_FILE: &str = "secret.toml";

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub node_id: NodeId,
    #[serde(default = "get_default_listen_ip")]
    pub listen_ip: IpAddr,
    pub data_directory: PathBuf,
    pub shard_count: u32,
    /// Absent in format 1; see [`Self::get_cluster_id`].
    pub cluster_id: Option<ClusterId>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub restore_id: RestoreId,
    /// A drill serves only clients whose token has [`crate::DRILL_TOKEN_PREFIX`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_drill: bool,
    /// After a rotation, it only keys the results of blob redactions, and gives no access.
    pub cluster_secret: ClusterSecret,
    /// After a restore, it keys those results instead, as it did in the previous cluster.
    pub result_key: Option<ResultKey>,
    /// The content of [`SECRET_FILE`].
    #[serde(skip)]
    pub rotated_secrets: Option<MemberSecrets>,
    /// The directory of the file.
    #[serde(skip)]
    pub directory: PathBuf,
    /// The hash of the token that has every role and needs no quorum to be verified.
    pub admin_token_hash: TokenHash,
    /// The number of rotations of that token. A higher one in the token shard replaces it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub admin_token_generation: u64,
    /// Permits a non-loopback `listen_ip` without `tls`, for networks that encrypt by other means.
    #[serde(default, skip_serializing_if = "is_default")]
    pub allow_plaintext: bool,
    /// This node and the members through which it finds the cluster.
    pub nodes: Vec<Member>,
    pub tls: Option<TlsConfig>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log: LogConfig,
    /// Maps a `host:port` of another node to the `host:port` to dial instead.
    #[serde(default, skip_serializing_if = "is_default")]
    pub address_map: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: NodeId,
    pub address: NodeAddress,
    /// Read only when the cluster is created.
    pub zone: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The PEM certificate chain of this node, leaf first.
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// The roots against which the certificates of other nodes are verified.
    pub ca_file: PathBuf,
    /// Appends the fingerprint of the authority to new tokens, so that clients need no CA file.
    /// Such clients skip host name checks: the authority must sign only this cluster's nodes.
    #[serde(default)]
    pub pin_ca: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_connections: NonZeroU32,
    pub max_http_connections: NonZeroU32,
    /// The sustained rate of one connection, and also its burst size.
    pub max_frames_per_second: NonZeroU32,
    /// Memory for large frames that are being received or wait for the node thread.
    pub receive_buffer_mib: NonZeroU32,
    /// The most bytes of large downloads that may be queued on the node's link. The window adapts
    /// below this. With 1, live edits are faster during a storm, and the storm takes longer.
    pub bulk_window_mib: NonZeroU32,
    /// Memory for each viewer process, which serves one thread.
    pub viewer_memory_mib: NonZeroU32,
    /// The node computes a head view if replicas would otherwise merge this many deltas together. With 0, it never does.
    pub head_view_min_deltas: u64,
    // The defaults of the remaining limits are those of `HostConfig`.
    /// Memory for uploads that are not yet committed.
    pub backlog_mib: Option<NonZeroU32>,
    /// Memory for the indexes of threads without connections.
    pub thread_cache_mib: Option<NonZeroU32>,
    /// Memory for log entries that downloads have read.
    pub entry_cache_mib: Option<NonZeroU32>,
    /// Download bytes in transit beyond which every connection's window shrinks.
    pub download_buffer_mib: Option<NonZeroU32>,
}

impl Default for Limits {
    fn default() -> Self {
        let create_limit = |value| NonZeroU32::new(value).expect("default limits are nonzero");
        Self {
            max_connections: create_limit(65_536),
            max_http_connections: create_limit(1_024),
            max_frames_per_second: create_limit(200_000),
            receive_buffer_mib: create_limit(256),
            bulk_window_mib: create_limit(64),
            viewer_memory_mib: create_limit(4096),
            head_view_min_deltas: 10_000_000,
            backlog_mib: None,
            thread_cache_mib: None,
            entry_cache_mib: None,
            download_buffer_mib: None,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub format: LogFormat,
    /// A `tracing` filter, such as `info` or `info,cdg_server=debug`.
    pub level: String,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            format: LogFormat::Json,
            level: "info".to_owned(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Json,
    Text,
}

impl Config {
    /// Reads the file at `path` and resolves relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self, ServerError> {
        let mut config: Self = read_toml_file(path)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        config.rotated_secrets = read_rotated_secrets(directory)?;
        config.directory = directory.to_owned();
        let tls_paths = config.tls.iter_mut().flat_map(|tls| {
            [
                &mut tls.certificate_file,
                &mut tls.key_file,
                &mut tls.ca_file,
            ]
        });
        for path in tls_paths.chain([&mut config.data_directory]) {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    pub fn get_member_secrets(&self) -> MemberSecrets {
        self.rotated_secrets
            .clone()
            .unwrap_or_else(|| self.cluster_secret.clone().into())
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
            .unwrap_or_else(|| self.cluster_secret.derive_format1_cluster_id())
    }

    pub fn get_address(&self) -> Result<&NodeAddress, ServerError> {
        let member = self.nodes.iter().find(|member| member.id == self.node_id);
        member.map(|member| &member.address).ok_or_else(|| {
            ServerError::InvalidConfig(format!("node_id {} has no [[nodes]] entry", self.node_id))
        })
    }

    /// Returns the settings with which this node is a client of its own cluster.
    pub(crate) fn create_client_config(&self) -> Result<ServerConfig, ServerError> {
        let token = self.get_member_secrets().derive_node_token();
        let mut client = ServerConfig::new(&self.get_address()?.to_string(), &token);
        client.ca_file = self.tls.as_ref().map(|tls| tls.ca_file.clone());
        client.is_plaintext = self.tls.is_none();
        client.address_map = self.address_map.clone().into_iter().collect();
        Ok(client)
    }

    pub(crate) fn create_node_config(&self) -> NodeConfig {
        let seeds = self
            .nodes
            .iter()
            .map(|member| (member.id, member.address.to_string()));
        let cluster_id = u128::from_le_bytes(self.get_cluster_id().0);
        let mut replication =
            cdg_replication::Config::new(cluster_id, self.node_id, seeds.collect());
        replication.shard_count = self.shard_count;
        let zones = self
            .nodes
            .iter()
            .filter_map(|member| Some((member.id, member.zone.clone()?)));
        replication.zones = zones.collect();
        replication.restore_id = u64::from_le_bytes(self.restore_id.0);
        let mut config = NodeConfig::new(replication);
        config.max_link_window_bytes = u64::from(self.limits.bulk_window_mib.get()) * MIB as u64;
        config.host.is_unrestored = self.restore_id == RestoreId::default();
        config.host.receipt_keys = self.get_member_secrets().derive_receipt_keys();
        config.host.result_key = self.cluster_secret.select_result_key(self.result_key).0;
        config.host.get_unix_ms =
            Some(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        for (size_mib, size_bytes) in [
            (self.limits.backlog_mib, &mut config.host.max_pending_bytes),
            (
                self.limits.thread_cache_mib,
                &mut config.host.thread_cache_bytes,
            ),
            (
                self.limits.entry_cache_mib,
                &mut config.host.entry_cache_bytes,
            ),
            (
                self.limits.download_buffer_mib,
                &mut config.host.max_download_bytes,
            ),
        ] {
            if let Some(size_mib) = size_mib {
                *size_bytes = size_mib.get() as usize * MIB;
            }
        }
        config
    }
}

pub(crate) fn read_rotated_secrets(directory: &Path) -> Result<Option<MemberSecrets>, ServerError> {
    let path = directory.join(SECRET_FILE);
    let exists = path
        .try_exists()
        .map_err(ServerError::wrap_file("read", &path))?;
    exists.then(|| read_toml_file(&path)).transpose()
}

/// An error has the line number but not the line, which may hold a secret.
pub(crate) fn read_toml_file<T: serde::de::DeserializeOwned>(
    path: &Path,
) -> Result<T, ServerError> {
    let text = read_text_file(path)?;
    let format_error = |mut error: toml::de::Error| {
        error.set_input(None);
        let message = error.to_string().trim_end().replace('\n', " ");
        match error.span().and_then(|span| text.get(..span.start)) {
            Some(prefix) => format!("line {}: {message}", prefix.split('\n').count()),
            None => message,
        }
    };
    (toml::from_str(&text).map_err(format_error)).map_err(ServerError::wrap_content(path))
}

pub(crate) fn write_toml_file(path: &Path, value: &impl Serialize) -> Result<(), ServerError> {
    write_private_file(
        path,
        toml::to_string(value).map_err(ServerError::wrap_content(path))?,
    )
}

fn get_default_listen_ip() -> IpAddr {
    Ipv4Addr::LOCALHOST.into()
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
