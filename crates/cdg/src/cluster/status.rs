//! `cdg cluster status`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_node::{ClusterStatus, NodeId};
use cdg_replication::{Conditions, MemberState};
use cdg_server::ClusterId;
use cdg_server::admin::AdminClient;
use cdg_wire::{ThreadName, Version, get_thread_shard};
use serde::Serialize;

use super::connection::ConnectionArguments;
use super::table::print_table;
use super::upgrade::describe_version;

const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// Also show the host and the replicas of this thread
    #[arg(long)]
    thread: Option<ThreadName>,
    /// Print JSON, with every shard
    #[arg(long)]
    json: bool,
    /// Exit with status 1 unless the cluster is healthy
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Serialize)]
struct StatusReport<'a> {
    cluster_id: ClusterId,
    timeline: Option<String>,
    version: Version,
    healthy: bool,
    writable: bool,
    balanced: bool,
    zone_conflict_count: u32,
    #[serde(flatten)]
    thread: Option<Placement<'a>>,
    nodes: Vec<NodeReport<'a>>,
    shards: Vec<ShardReport<'a>>,
}

#[derive(Serialize)]
struct NodeReport<'a> {
    id: NodeId,
    address: &'a str,
    zone: Option<&'a str>,
    state: MemberState,
    reachable: bool,
    /// The latest cluster version that the node supports.
    latest_version: Option<Version>,
    conditions: Conditions,
    /// The reachable nodes from which this one receives nothing.
    cut_off_from: Vec<NodeId>,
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
    witnesses: Vec<&'a str>,
}

pub fn print_status(arguments: Arguments) -> Result<()> {
    let status = read_best_status(&arguments.connection)?;
    let report = create_report(&status, arguments.thread.as_ref());
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print_report(report, arguments.thread)?;
        if status.version < Version::LATEST {
            println!("\n{}", describe_version(&status));
        }
    }
    ensure!(
        status.is_healthy || !arguments.check,
        "the cluster is not healthy"
    );
    Ok(())
}

/// Returns the first server's view, unless it lacks a host and another server or member reaches more
/// nodes. A node that is cut off from its peers takes them for failed.
fn read_best_status(connection: &ConnectionArguments) -> Result<ClusterStatus> {
    let first = connection.create_admin_client()?.get_status()?;
    if first.is_writable {
        return Ok(first);
    }
    let config = connection.load_config()?;
    let members = first
        .nodes
        .iter()
        .filter(|node| !node.is_reachable && node.state != MemberState::NoReplicas);
    let servers = BTreeSet::from_iter(members.map(|node| &node.address).chain(&config.servers));
    let queries = Vec::from_iter(servers.into_iter().map(|server| {
        let is_configured = config.servers.contains(server);
        let (mut config, timeout) = (config.clone(), connection.timeout.min(COMPARISON_TIMEOUT));
        config.servers = vec![server.clone()];
        std::thread::spawn(move || {
            let view = AdminClient::new(config, timeout).ok()?.get_status().ok()?;
            // `--check` must not succeed while no configured server is usable.
            (is_configured || (view.is_writable && !view.is_healthy)).then_some(view)
        })
    }));
    let mut views = Vec::from_iter(queries.into_iter().filter_map(|query| query.join().ok()?));
    views.retain(|view| (view.cluster_id, view.restore_id) == (first.cluster_id, first.restore_id));
    let get_rank = |view: &ClusterStatus| {
        (
            view.is_writable,
            view.nodes.iter().filter(|node| node.is_reachable).count(),
        )
    };
    Ok(views.into_iter().fold(first, |best, view| {
        std::cmp::max_by_key(view, best, get_rank)
    }))
}

impl NodeReport<'_> {
    fn format_problems(&self) -> String {
        let conditions = self
            .conditions
            .iter()
            .map(|condition| condition.get_name().replace('_', " "));
        let cuts = self
            .cut_off_from
            .iter()
            .map(|id| format!("cut off from node {id}"));
        Vec::from_iter(conditions.chain(cuts)).join(", ")
    }
}

fn print_report(report: StatusReport, thread: Option<ThreadName>) -> Result<()> {
    let has_problems = report
        .nodes
        .iter()
        .any(|node| !node.format_problems().is_empty());
    let summary = match (report.healthy, report.writable) {
        (true, _) if has_problems => "healthy, but a node has a problem",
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
            node.zone.unwrap_or("-").to_owned(),
            match node.state {
                MemberState::NoReplicas => "no replicas".to_owned(),
                state => format!("{state:?}").to_lowercase(),
            },
            match (node.state, node.reachable) {
                (MemberState::NoReplicas, _) => "-",
                (_, true) => "yes",
                (_, false) => "no",
            }
            .to_owned(),
            node.replica_count.to_string(),
            node.leader_count.to_string(),
            (node.latest_version).map_or("-".to_owned(), |version| version.to_string()),
            node.format_problems(),
        ]
    });
    print_table(
        [
            "NODE",
            "ADDRESS",
            "ZONE",
            "STATE",
            "REACHABLE",
            "REPLICAS",
            "HOSTED",
            "VERSION",
            "PROBLEMS",
        ],
        rows,
    )?;
    if report.zone_conflict_count > 0 {
        println!(
            "\n{} shards have two replicas in one zone. Separating them needs active nodes in three zones.",
            report.zone_conflict_count
        );
    }
    if let Some((
        name,
        Placement {
            shard,
            host,
            replicas,
            witnesses,
            ..
        },
    )) = thread.zip(report.thread)
    {
        println!(
            "\nThread {name}: shard {shard}, host {}, replicas {}",
            host.unwrap_or("none"),
            replicas.join(", ")
        );
        if !witnesses.is_empty() {
            println!("Its witnesses are {}", witnesses.join(", "));
        }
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
    let is_reachable = |id: &NodeId| {
        status
            .nodes
            .iter()
            .any(|node| node.id == *id && node.is_reachable)
    };
    let nodes = status.nodes.iter().map(|node| NodeReport {
        id: node.id,
        address: &node.address,
        zone: node.zone.as_deref(),
        state: node.state,
        conditions: node.conditions,
        cut_off_from: node
            .unreachable_peers
            .iter()
            .copied()
            .filter(is_reachable)
            .collect(),
        reachable: node.is_reachable,
        latest_version: node.latest_version,
        replica_count: node.replica_count,
        leader_count: node.leader_count,
    });
    let shards = status.shards.iter().map(|shard| ShardReport {
        placement: Placement {
            shard: shard.shard,
            host: shard.leader.as_ref().and_then(find_address),
            replicas: shard.voters.iter().filter_map(find_address).collect(),
            learners: shard.learners.iter().filter_map(find_address).collect(),
            witnesses: shard.witnesses.iter().filter_map(find_address).collect(),
        },
        healthy: shard.is_healthy,
    });
    let shards: Vec<_> = shards.collect();
    StatusReport {
        cluster_id: ClusterId(status.cluster_id),
        timeline: status.timeline.map(|timeline| format!("{timeline:016x}")),
        version: status.version,
        zone_conflict_count: status.zone_conflict_count,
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
