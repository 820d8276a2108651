//! `cdg cluster add-node`, `remove-node` and `force-recover`. Each can be interrupted and repeated.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cdg_node::{ClusterStatus, MembershipChange, NodeId};
use cdg_protocol::client::SyncError;
use cdg_replication::MemberState;
use cdg_server::NodeAddress;
use cdg_server::admin::AdminClient;
use cdg_server::config::Member;
use cdg_server::provision::ClusterDirectory;

use super::connection::ConnectionArguments;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct AddArguments {
    /// The address on which clients will reach the node. It also uses the next two ports
    #[arg(value_name = "HOST:PORT")]
    address: NodeAddress,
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
    let nodes = client.get_status()?.nodes;
    let members = nodes.iter().map(|node| {
        Ok(Member {
            id: node.id,
            address: node.address.parse()?,
        })
    });
    let create_change = |node| MembershipChange::Add {
        node,
        address: arguments.address.to_string(),
    };
    let id = directory.add_member(&arguments.address, members.collect::<Result<_>>()?, |id| {
        client.change_membership(create_change(id))
    })?;

    let is_active = |status: &ClusterStatus| {
        status
            .nodes
            .iter()
            .any(|node| node.id == id && node.state == MemberState::Active)
    };
    repeat_until(
        &mut client,
        arguments.connection.timeout,
        |client| client.change_membership(create_change(id)),
        is_active,
    )?;
    println!(
        "Node {id} is a member. Move {} to {} and run `cdg serve --config DIRECTORY/cdg.toml` there.",
        directory.get_node_directory(id).display(),
        arguments.address.get_host()
    );
    Ok(())
}

pub fn remove_node(arguments: RemoveArguments) -> Result<()> {
    let directory = arguments
        .cluster_dir
        .as_deref()
        .map(ClusterDirectory::open)
        .transpose()?;
    let mut client = arguments.connection.create_admin_client()?;
    // After an interrupted removal, only the directory may still list the node.
    let recorded_members = directory.iter().flat_map(ClusterDirectory::list_members);
    let (id, _) = (client
        .get_status()?
        .nodes
        .into_iter()
        .map(|node| (node.id, node.address)))
    .chain(recorded_members.map(|member| (member.id, member.address.to_string())))
    .find(|(id, address)| *address == arguments.node || id.to_string() == arguments.node)
    .with_context(|| format!("the cluster has no node {:?}", arguments.node))?;

    let change = match arguments.drain {
        true => MembershipChange::Drain { node: id },
        false => MembershipChange::Remove { node: id },
    };
    let mut reported_count = None;
    let is_complete = |status: &ClusterStatus| {
        let replica_count = get_replica_count(status, id);
        if let Some(count @ 1..) =
            replica_count.filter(|&count| reported_count.replace(count) != Some(count))
        {
            eprintln!("Node {id} still holds {count} replicas");
        }
        replica_count.is_none_or(|count| count == 0 && arguments.drain)
    };
    repeat_until(
        &mut client,
        Duration::MAX,
        |client| client.change_membership(change.clone()),
        is_complete,
    )?;
    if let Some(mut directory) = directory.filter(|_| !arguments.drain) {
        directory.remove_member(id)?;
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
    repeat_until(
        &mut client,
        arguments.connection.timeout,
        AdminClient::force_recover,
        |status| status.is_writable,
    )?;
    println!("Every shard accepts writes.");
    Ok(())
}

fn get_replica_count(status: &ClusterStatus, id: NodeId) -> Option<u32> {
    status
        .nodes
        .iter()
        .find(|node| node.id == id)
        .map(|node| node.replica_count)
}

/// Repeats a request, which a leader change may drop, until the status shows its result.
fn repeat_until(
    client: &mut AdminClient,
    timeout: Duration,
    send_request: impl Fn(&mut AdminClient) -> Result<(), SyncError>,
    mut is_complete: impl FnMut(&ClusterStatus) -> bool,
) -> Result<()> {
    let start_time = Instant::now();
    loop {
        send_request(client)?;
        std::thread::sleep(RETRY_INTERVAL);
        if is_complete(&client.get_status()?) {
            return Ok(());
        }
        ensure!(
            start_time.elapsed() < timeout,
            "the change had no effect within {timeout:?}; see `cdg cluster status`"
        );
    }
}
