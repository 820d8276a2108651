//! Starts a cluster on empty volumes.
//!
//! Invariant: only [`bootstrap_cluster`], which an operator runs once, creates data. No setting does, so
//! no restart can take lost disks for a new cluster. The other nodes copy that data as after a lost disk.
//!
//! Each bootstrap chooses a new cluster ID, so volumes, stores, backups and archived objects of an earlier
//! one belong to another cluster. The secret is read-only, so that ID is in the configuration on each volume.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use cdg_node::NodeBuilder;

use crate::admin::AdminClient;
use crate::config::{Config, Member, read_toml_file, write_toml_file};
use crate::files::{create_private_directory, write_private_file};
use crate::server::open_disk;
use crate::{ClusterId, RestoreId, ServerError};

/// With more members, some shard has no replica on the bootstrapped one.
const MAX_INITIAL_MEMBER_COUNT: usize = 3;
/// In the data directory of a restored node, from its first start on.
const START_MARKER_FILE: &str = "started-1";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Excludes a concurrent bootstrap of the same node.
fn lock_volume(config: &Config) -> Result<File, ServerError> {
    let path = config.data_directory.with_extension("lock");
    let file = File::create(&path).and_then(|file| file.lock().map(|()| file));
    file.map_err(ServerError::wrap_file("lock", &path))
}

fn has_data(config: &Config) -> Result<bool, ServerError> {
    match fs::read_dir(&config.data_directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        result => (result.map(|mut entries| entries.next().is_some()))
            .map_err(ServerError::wrap_file("read", &config.data_directory)),
    }
}

/// Returns the total size of the files in the data directory of `config`.
pub(crate) fn measure_data(config: &Config) -> Result<u64, ServerError> {
    let sum_sizes = |entries: fs::ReadDir| {
        let metadata = entries.map(|entry| entry?.metadata());
        metadata
            .map(|metadata| metadata.map(|file| file.len() * u64::from(file.is_file())))
            .sum()
    };
    (fs::read_dir(&config.data_directory).and_then(sum_sizes))
        .map_err(ServerError::wrap_file("read", &config.data_directory))
}

/// Records that the data of a restored node is no unfinished copy, whatever its size will be.
pub(crate) fn write_start_marker(config: &Config) -> Result<(), ServerError> {
    let path = config.data_directory.join(START_MARKER_FILE);
    match config.restore_id == RestoreId::default() || path.exists() {
        true => Ok(()),
        false => write_private_file(&path, ""),
    }
}

/// A node listens only after [`prepare_start`] has returned its configuration.
fn list_running_peers(config: &Config) -> impl Iterator<Item = &Member> {
    config.nodes.iter().filter(|member| {
        let address = member.address.to_string();
        let mut addresses = (config.address_map.get(&address).unwrap_or(&address))
            .to_socket_addrs()
            .into_iter()
            .flatten();
        member.id != config.node_id
            && addresses
                .any(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok())
    })
}

/// Returns the cluster ID of the peers that answer, unless there are none or they differ. With
/// `is_restored`, only peers count that know this node to have run: until then its copy may still arrive.
fn query_cluster_id(config: &Config, is_restored: bool) -> Result<Option<ClusterId>, ServerError> {
    let mut ids = Vec::new();
    for peer in list_running_peers(config) {
        let mut client_config = config.create_client_config()?;
        client_config.servers = vec![peer.address.to_string()];
        match AdminClient::new(client_config, CONNECT_TIMEOUT)?.get_status() {
            Ok(status)
                if is_restored
                    && (status.nodes.iter())
                        .all(|node| node.id != config.node_id || node.is_unstarted) => {}
            Ok(status) => ids.push(ClusterId(status.cluster_id)),
            Err(error) => tracing::warn!(peer = peer.id, %error, "cannot read the cluster ID"),
        }
    }
    ids.retain(|id| id.shares_directory(config.get_cluster_id()));
    ids.dedup();
    if let [first, second, ..] = ids[..] {
        tracing::warn!(%first, %second, "the running peers belong to the clusters of different bootstraps; stop the nodes of one");
        return Ok(None);
    }
    Ok(ids.pop())
}

/// Sets `cluster_id` in the configuration at `path` of a node without data, and returns that configuration.
fn write_cluster_id(path: &Path, cluster_id: ClusterId) -> Result<Config, ServerError> {
    let mut table: toml::Table = read_toml_file(path)?;
    table.insert("cluster_id".to_owned(), cluster_id.to_string().into());
    write_toml_file(path, &table)?;
    Config::load(path)
}

/// Returns the configuration at `path` if the node may start: it has data, or a peer runs from which it
/// can copy them. It then has the cluster ID of that peer. `restored_bytes` is the size of the data that a
/// restore has written for the node, all of which its first start needs.
pub fn prepare_start(
    path: &Path,
    restored_bytes: Option<u64>,
) -> Result<Option<Config>, ServerError> {
    let config = Config::load(path)?;
    let peer_id = match has_data(&config)? {
        true => None,
        false => query_cluster_id(&config, restored_bytes.is_some())?,
    };
    let _lock = lock_volume(&config)?;
    match peer_id {
        _ if has_data(&config)? => {
            let is_complete = config.data_directory.join(START_MARKER_FILE).exists()
                || restored_bytes.is_none()
                || restored_bytes <= Some(measure_data(&config)?);
            // A bootstrap may have changed the configuration before the lock was acquired.
            is_complete.then(|| Config::load(path)).transpose()
        }
        Some(id) => write_cluster_id(path, id).map(Some),
        None => Ok(None),
    }
}

/// Writes the data of a new cluster for the node with the configuration at `config_path`, all at once or
/// not at all. Returns the ID of that cluster.
pub fn bootstrap_cluster(config_path: &Path) -> Result<ClusterId, ServerError> {
    let config = &Config::load(config_path)?;
    let _lock = lock_volume(config)?;
    let refuse = |reason: &str| {
        Err(ServerError::InvalidConfig(format!(
            "no new cluster was created, because {reason}"
        )))
    };
    if has_data(config)? {
        return refuse("this node has data");
    }
    if let Some(peer) = list_running_peers(config).next() {
        return refuse(&format!("node {} is running at {}", peer.id, peer.address));
    }
    let has_initial_ids = (1..).zip(&config.nodes).all(|(id, member)| member.id == id);
    if config.restore_id != RestoreId::default()
        || config.admin_token_generation > 0
        || config.rotated_secrets.is_some()
        || !has_initial_ids
    {
        return refuse(
            "the configuration shows that this cluster has run before; restore a backup",
        );
    }
    if config.nodes.len() > MAX_INITIAL_MEMBER_COUNT {
        return refuse(&format!(
            "it would have over {MAX_INITIAL_MEMBER_COUNT} nodes; add the others later with `cdg cluster add-node`"
        ));
    }
    let (path, parent) = (
        &config.data_directory,
        config.data_directory.with_file_name("."),
    );
    let cluster_id = config.get_cluster_id().generate_bootstrap_id();
    let staged = Config {
        data_directory: path.with_extension("new"),
        ..write_cluster_id(config_path, cluster_id)?
    };
    fs::remove_dir_all(&staged.data_directory).ok();
    create_private_directory(&staged.data_directory)?;
    NodeBuilder::new(
        &staged.create_node_config(),
        open_disk(&staged)?,
        rand::random(),
    )?
    .finish()?;
    // This fails if the node has started meanwhile, because its directory is then not empty.
    (fs::rename(&staged.data_directory, path).and_then(|()| File::open(parent)?.sync_all()))
        .map_err(ServerError::wrap_file("create", path))?;
    Ok(cluster_id)
}
