//! `cdg cluster upgrade`. It can be interrupted and repeated.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cdg_node::{ClusterStatus, NodeStatus};
use cdg_replication::MemberState;
use cdg_wire::Version;

use super::connection::ConnectionArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Raise the cluster version. No node can return to an earlier release afterwards
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn upgrade_cluster(arguments: Arguments) -> Result<()> {
    let mut client = arguments.connection.create_admin_client()?;
    let mut status = client.read_membership()?;
    if arguments.finish {
        let obstacles = list_obstacles(&status);
        ensure!(
            status.version >= Version::LATEST || obstacles.is_empty(),
            "the cluster keeps version {}: {}",
            status.version,
            obstacles.join("; ")
        );
        status = client.finish_upgrade()?;
        let (start_time, timeout) = (Instant::now(), arguments.connection.timeout);
        while let Some(node) = (status.nodes.iter())
            .find(|node| node.is_reachable && node.version < Some(Version::LATEST))
        {
            ensure!(
                start_time.elapsed() < timeout,
                "node {} has not adopted version {} within {timeout:?}; repeat this command",
                node.id,
                Version::LATEST
            );
            std::thread::sleep(POLL_INTERVAL);
            status = client.read_membership()?;
        }
    }
    println!("{}", describe_version(&status));
    Ok(())
}

/// Names the cluster version, and the next step of an unfinished upgrade.
pub fn describe_version(status: &ClusterStatus) -> String {
    let summary = format!("The cluster has version {}.", status.version);
    if status.version >= Version::LATEST {
        return summary;
    }
    let (obstacles, latest) = (list_obstacles(status), Version::LATEST);
    if obstacles.is_empty() {
        format!(
            "{summary} Every node supports version {latest}, and can still be rolled back. \
             `cdg cluster upgrade --finish` raises the version."
        )
    } else {
        let obstacles = obstacles.join("; ");
        format!("{summary} It cannot have version {latest} yet: {obstacles}.")
    }
}

fn list_obstacles(status: &ClusterStatus) -> Vec<String> {
    if (status.nodes.iter()).all(|node| node.latest_version.is_none()) {
        return vec!["the node that has answered supports only version 3".to_owned()];
    }
    let describe_obstacle = |node: &NodeStatus| match node.latest_version {
        _ if node.state == MemberState::NoReplicas => None,
        Some(version) if node.is_reachable => (version < Version::LATEST)
            .then(|| format!("node {} supports only version {version}", node.id)),
        _ => Some(format!(
            "node {} is unreachable, and must be started or removed",
            node.id
        )),
    };
    status.nodes.iter().filter_map(describe_obstacle).collect()
}
