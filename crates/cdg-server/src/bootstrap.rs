//! Starts a cluster on empty volumes.
//!
//! Invariant: only [`bootstrap_cluster`], which an operator runs once, creates data. No setting does, so
//! no restart can take lost disks for a new cluster. The other nodes copy that data as after a lost disk.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use cdg_node::NodeBuilder;

use crate::config::{Config, Member};
use crate::files::create_private_directory;
use crate::server::open_disk;
use crate::{RestoreId, ServerError};

/// With more members, some shard has no replica on the bootstrapped one.
const MAX_INITIAL_MEMBER_COUNT: usize = 3;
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

/// A node listens only after [`can_start_node`] has returned `true`.
fn find_running_peer(config: &Config) -> Option<&Member> {
    config.nodes.iter().find(|member| {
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

/// Returns whether the node may start: it has data, or a peer runs from which it can copy them.
pub fn can_start_node(config: &Config) -> Result<bool, ServerError> {
    Ok(has_data(config)? || find_running_peer(config).is_some())
}

/// Writes the data of a new cluster for the node of `config`, all at once or not at all.
pub fn bootstrap_cluster(config: &Config) -> Result<(), ServerError> {
    let _lock = lock_volume(config)?;
    let refuse = |reason: &str| {
        Err(ServerError::InvalidConfig(format!(
            "no new cluster was created, because {reason}"
        )))
    };
    if has_data(config)? {
        return refuse("this node has data");
    }
    if let Some(peer) = find_running_peer(config) {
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
    let staged = Config {
        data_directory: path.with_extension("new"),
        ..config.clone()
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
        .map_err(ServerError::wrap_file("create", path))
}
