//! `cdg cluster add-node`, `remove-node` and `force-recover`. Each can be interrupted and repeated.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cdg_node::{ClusterStatus, MembershipChange, NodeId};
use cdg_replication::MemberState;
use cdg_server::NodeAddress;
use cdg_server::admin::AdminClient;
use cdg_server::provision::{ClusterDirectory, NodeLocation};
use cdg_sync::SyncError;

use super::connection::ConnectionArguments;
use super::rotation::check_cluster_secret;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Shorter than the time for which one request to force recovery stays in effect.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct AddArguments {
    /// The address on which clients will reach the node. It also uses the next two ports
    #[arg(value_name = "[ZONE=]HOST:PORT")]
    location: NodeLocation,
    /// Add a site node, which only forwards and caches, and does not get the cluster secret
    #[arg(long)]
    no_replicas: bool,
    /// Add a small machine without replicas, so that threads sync after a reboot beside a dead node
    #[arg(long, conflicts_with = "no_replicas")]
    witness: bool,
    /// The directory written by `cdg cluster init` or `cdg cluster up`
    #[arg(long)]
    cluster_dir: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct RemoveArguments {
    /// The ID or the address of the node
    node: String,
    /// Only move the replicas away; `add-node` with the same address returns the node to service
    #[arg(long)]
    drain: bool,
    /// The directory written by `cdg cluster init` or `cdg cluster up`
    #[arg(long, required_unless_present = "drain")]
    cluster_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct RecoverArguments {
    /// Confirm that acknowledged deltas are lost if only the unreachable nodes have them
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn add_node(arguments: AddArguments) -> Result<()> {
    let mut directory = ClusterDirectory::open(&arguments.cluster_dir)?;
    let mut client = arguments.connection.create_admin_client()?;
    match client.read_membership() {
        Err(error @ SyncError::Unavailable(_)) if !arguments.no_replicas => {
            let id = find_unchanged_member(&directory, &arguments.location).ok_or(error)?;
            return rewrite_member_files(&directory, id, &arguments);
        }
        result => directory.check_cluster(&result?)?,
    }
    let NodeLocation { zone, address } = arguments.location;
    let choose_node_id = |client: &mut AdminClient| -> Result<NodeId> {
        let status = client.read_membership()?;
        directory.check_cluster(&status)?;
        Ok(directory.choose_node_id(&status, &address)?)
    };
    if !arguments.no_replicas {
        check_admin_token(
            &directory,
            &arguments.connection,
            AdminClient::read_membership,
        )?;
    }
    let (id, status) = loop {
        let node = choose_node_id(&mut client)?;
        let (address, zone) = (address.to_string(), zone.clone());
        let change = if arguments.no_replicas {
            MembershipChange::AddWithoutReplicas { node, address }
        } else if arguments.witness {
            MembershipChange::AddWitness {
                node,
                address,
                zone,
            }
        } else {
            MembershipChange::Add {
                node,
                address,
                zone,
            }
        };
        match client.change_membership(change) {
            // Another command has taken the ID.
            Err(SyncError::Invalid(_)) if choose_node_id(&mut client)? != node => {}
            result => break (node, result?),
        }
    };
    directory.update_members(&status)?;
    let kind = if arguments.no_replicas {
        directory.create_site_directory(id, &address)?;
        "site node"
    } else {
        directory.create_node_directory(id)?;
        if arguments.witness {
            "witness"
        } else {
            "member"
        }
    };
    print_deployment(&directory, id, kind, &address);
    Ok(())
}

fn print_deployment(directory: &ClusterDirectory, id: NodeId, kind: &str, address: &NodeAddress) {
    println!(
        "Node {id} is a {kind}. Move {} to {} and run `cdg serve --config DIRECTORY/cdg.toml` there.",
        directory.get_node_directory(id).display(),
        address.get_host()
    );
}

/// Returns the cached member at `location`, unless that gives it another zone.
fn find_unchanged_member(directory: &ClusterDirectory, location: &NodeLocation) -> Option<NodeId> {
    let member =
        (directory.list_members().iter()).find(|member| member.address == location.address)?;
    (location.zone.is_none() || location.zone == member.zone).then_some(member.id)
}

/// Writes the files of the member `id` without a quorum, which may need that member to start.
fn rewrite_member_files(
    directory: &ClusterDirectory,
    id: NodeId,
    arguments: &AddArguments,
) -> Result<()> {
    let status = check_admin_token(directory, &arguments.connection, AdminClient::get_status)?;
    directory.check_cluster(&status)?;
    let address = &arguments.location.address;
    ensure!(
        status.nodes.iter().any(|node| node.id == id
            && node.address == address.to_string()
            && matches!(node.state, MemberState::Active | MemberState::Witness)),
        "the cluster has no quorum, and the server does not list {address} as the active member {id}; \
         see `cdg cluster status`"
    );
    directory.create_node_directory(id)?;
    eprintln!("warning: no quorum has confirmed the members, and they are unchanged");
    print_deployment(directory, id, "member", address);
    Ok(())
}

/// A member accepts the token of `directory` without a record, so neither it nor the secret may be a replaced one.
fn check_admin_token(
    directory: &ClusterDirectory,
    connection: &ConnectionArguments,
    read_status: fn(&mut AdminClient) -> Result<ClusterStatus, SyncError>,
) -> Result<ClusterStatus> {
    check_cluster_secret(directory, connection)?;
    let mut config = connection.load_config()?;
    config.token = directory.read_client_token()?;
    match read_status(&mut AdminClient::new(config, connection.timeout)?) {
        Err(error @ SyncError::Unauthorized(_)) => Err(error).with_context(|| {
            format!(
                "write the current administrator token to {}",
                directory.get_admin_token_path().display()
            )
        }),
        result => Ok(result?),
    }
}

pub fn remove_node(arguments: RemoveArguments) -> Result<()> {
    let directory = arguments
        .cluster_dir
        .as_deref()
        .map(ClusterDirectory::open)
        .transpose()?;
    let mut client = arguments.connection.create_admin_client()?;
    let status = client.read_membership()?;
    directory
        .iter()
        .try_for_each(|directory| directory.check_cluster(&status))?;
    // After an interrupted removal, only the directory still lists the node.
    let former_members = (directory.iter().flat_map(ClusterDirectory::list_members))
        .filter(|member| status.nodes.iter().all(|node| node.id != member.id))
        .map(|member| (member.id, member.address.to_string()));
    let (id, _) = (status
        .nodes
        .iter()
        .map(|node| (node.id, node.address.clone())))
    .chain(former_members)
    .find(|(id, address)| *address == arguments.node || id.to_string() == arguments.node)
    .with_context(|| format!("the cluster has no node {:?}", arguments.node))?;

    let status = client.change_membership(match arguments.drain {
        true => MembershipChange::Drain { node: id },
        false => MembershipChange::Remove { node: id },
    })?;
    let status = wait_until_drained(&mut client, status, id, arguments.drain)?;
    if let Some(mut directory) = directory {
        directory.update_members(&status)?;
    }
    println!("Node {id} holds no replicas and can be stopped.");
    Ok(())
}

pub fn force_recovery(arguments: RecoverArguments) -> Result<()> {
    let mut client = arguments.connection.create_admin_client()?;
    let status = client.get_status()?;
    let unreachable: Vec<_> = status
        .nodes
        .iter()
        .filter(|node| !node.is_reachable)
        .map(|node| &node.address)
        .collect();
    ensure!(
        arguments.accept_data_loss,
        "recovery without the unreachable nodes {unreachable:?} loses acknowledged deltas \
         if a running node has an old or empty disk; \
         start those nodes, or repeat with --accept-data-loss"
    );
    let (command_id, start_time, timeout) =
        (rand::random(), Instant::now(), arguments.connection.timeout);
    let mut verifier = AdminClient::new(arguments.connection.load_config()?, CONFIRMATION_TIMEOUT)?;
    loop {
        client.force_recover(command_id)?;
        std::thread::sleep(RETRY_INTERVAL);
        let status = client.get_status()?;
        if status.is_writable
            && verifier.read_membership().is_ok()
            && status
                .shards
                .iter()
                .all(|shard| verifier.confirm_shard(shard.shard).is_ok())
        {
            println!("Every shard accepts writes.");
            return Ok(());
        }
        ensure!(
            start_time.elapsed() < timeout,
            "some shards have no host after {timeout:?}; two of each shard's three nodes must run, \
             if necessary from a new directory that `cdg cluster add-node ADDRESS` writes; see `cdg cluster status`"
        );
    }
}

/// Waits until node `id` has left the cluster or, with `is_drain`, holds no replicas.
fn wait_until_drained(
    client: &mut AdminClient,
    mut status: ClusterStatus,
    id: NodeId,
    is_drain: bool,
) -> Result<ClusterStatus> {
    let mut reported_count = 0;
    while let Some(node) = status.nodes.iter().find(|node| node.id == id) {
        ensure!(
            node.state == MemberState::Leaving || (is_drain && node.state == MemberState::Draining),
            "another command has changed the state of node {id}; see `cdg cluster status`"
        );
        if is_drain && node.is_drained {
            break;
        }
        if std::mem::replace(&mut reported_count, node.replica_count) != reported_count
            && reported_count > 0
        {
            eprintln!("Node {id} still holds {reported_count} replicas");
        }
        std::thread::sleep(RETRY_INTERVAL);
        status = client.read_membership()?;
    }
    Ok(status)
}
