//! `cdg cluster status`.

use anyhow::Result;
use cdg_node::{ClusterStatus, NodeId};
use cdg_protocol::{ThreadName, get_thread_shard};
use serde::Serialize;

use super::connection::ConnectionArguments;
use super::table::print_table;

#[derive(clap::Args)]
pub struct Arguments {
    /// Also show the host and the replicas of this thread
    #[arg(long)]
    thread: Option<ThreadName>,
    /// Print JSON, with every shard
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Serialize)]
struct StatusReport<'a> {
    healthy: bool,
    writable: bool,
    balanced: bool,
    #[serde(flatten)]
    thread: Option<Placement<'a>>,
    nodes: Vec<NodeReport<'a>>,
    shards: Vec<ShardReport<'a>>,
}

#[derive(Serialize)]
struct NodeReport<'a> {
    id: NodeId,
    address: &'a str,
    state: String,
    reachable: bool,
    replica_count: u32,
    leader_count: u32,
}

#[derive(Serialize)]
struct ShardReport<'a> {
    #[serde(flatten)]
    placement: Placement<'a>,
    healthy: bool,
}

#[derive(Clone, Serialize)]
struct Placement<'a> {
    shard: u32,
    host: Option<&'a str>,
    replicas: Vec<&'a str>,
    learners: Vec<&'a str>,
}

pub fn print_status(arguments: Arguments) -> Result<()> {
    let status = arguments.connection.create_admin_client()?.get_status()?;
    let report = create_report(&status, arguments.thread.as_ref());
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
        return Ok(());
    }
    let summary = match (report.healthy, report.writable) {
        (true, _) => "healthy",
        (false, true) => "degraded",
        (false, false) => "unavailable for some threads",
    };
    let hosted_count = report
        .shards
        .iter()
        .filter(|shard| shard.placement.host.is_some())
        .count();
    let healthy_count = report.shards.iter().filter(|shard| shard.healthy).count();
    println!(
        "The cluster is {summary}. Of {} shards, {hosted_count} have a host \
         and {healthy_count} have every replica caught up.\n",
        report.shards.len()
    );
    let rows = report.nodes.into_iter().map(|node| {
        [
            node.id.to_string(),
            node.address.to_owned(),
            node.state,
            if node.reachable { "yes" } else { "no" }.to_owned(),
            node.replica_count.to_string(),
            node.leader_count.to_string(),
        ]
    });
    print_table(
        [
            "NODE",
            "ADDRESS",
            "STATE",
            "REACHABLE",
            "REPLICAS",
            "HOSTED",
        ],
        rows,
    )?;
    if let Some((
        name,
        Placement {
            shard,
            host,
            replicas,
            ..
        },
    )) = arguments.thread.zip(report.thread)
    {
        println!(
            "\nThread {name}: shard {shard}, host {}, replicas {}",
            host.unwrap_or("none"),
            replicas.join(", ")
        );
    }
    Ok(())
}

fn create_report<'a>(status: &'a ClusterStatus, thread: Option<&ThreadName>) -> StatusReport<'a> {
    let find_address = |id: &NodeId| {
        status
            .nodes
            .iter()
            .find(|node| node.id == *id)
            .map(|node| &*node.address)
    };
    let nodes = status.nodes.iter().map(|node| NodeReport {
        id: node.id,
        address: &node.address,
        state: format!("{:?}", node.state).to_lowercase(),
        reachable: node.is_reachable,
        replica_count: node.replica_count,
        leader_count: node.leader_count,
    });
    let shards = status.shards.iter().map(|shard| ShardReport {
        placement: Placement {
            shard: shard.shard,
            host: shard.leader.as_ref().and_then(find_address),
            replicas: shard.voters.iter().filter_map(find_address).collect(),
            learners: shard.learners.iter().filter_map(find_address).collect(),
        },
        healthy: shard.is_healthy,
    });
    let shards: Vec<_> = shards.collect();
    StatusReport {
        healthy: status.is_healthy,
        writable: status.is_writable,
        balanced: status.is_balanced,
        thread: thread.map(|name| {
            shards[get_thread_shard(name, shards.len() as u32) as usize]
                .placement
                .clone()
        }),
        nodes: nodes.collect(),
        shards,
    }
}
