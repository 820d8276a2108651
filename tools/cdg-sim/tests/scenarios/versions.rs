//! The cluster version reaches every node and every disk, and never falls.

use cdg_node::NodeId;
use cdg_replication::UpgradeError;
use cdg_sim::cluster::{Cluster, ClusterOptions, StopMode};
use cdg_storage::SimulatedDisk;
use cdg_wire::Version;

use crate::support::*;

fn start_at_version_3(seed: u64) -> Cluster {
    start_cluster(ClusterOptions {
        seed,
        version: Version::V3,
        ..ClusterOptions::default()
    })
}

fn finish_upgrade(cluster: &mut Cluster, node: NodeId) -> Result<(), UpgradeError> {
    let replication = cluster.get_node(node).unwrap().get_replication();
    replication.finish_upgrade()
}

fn list_durable_versions(cluster: &mut Cluster) -> [Version; 3] {
    [1, 2, 3].map(|node| cluster.get_node(node).unwrap().get_durable_version())
}

#[test]
fn upgrade_needs_every_member_and_reaches_old_and_empty_disks() {
    let mut cluster = start_at_version_3(0);
    let old_disk = cluster.copy_disk(2);
    cluster.stop_node(3, StopMode::PowerLoss);
    cluster.run_for(5 * SECOND);
    let result = finish_upgrade(&mut cluster, 1);
    assert_eq!(result, Err(UpgradeError::UnreachableNode(3)));
    restart_with_disk(&mut cluster, 3, SimulatedDisk::default());
    wait_until_healthy(&mut cluster);
    assert_eq!(list_durable_versions(&mut cluster), [Version::V3; 3]);

    finish_upgrade(&mut cluster, 1).unwrap();
    write_to_leader(&mut cluster, &[1, 2, 3], "key");
    for (node, disk) in [(2, old_disk), (3, SimulatedDisk::default())] {
        restart_with_disk(&mut cluster, node, disk);
        assert_eq!(cluster.get_node(node).unwrap().get_version(), Version::V3);
        assert_recovers_with_keys(&mut cluster, &["key"]);
        assert_eq!(list_durable_versions(&mut cluster), [Version::V4; 3]);
    }
}

#[test]
fn power_loss_during_the_finish_leaves_one_version_that_covers_the_data() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay_ms in 0..40 {
        let mut cluster = start_at_version_3(delay_ms);
        let leader = list_leaders(&mut cluster)[0];
        finish_upgrade(&mut cluster, leader).unwrap();
        send_write(&mut cluster, leader, "key");
        cluster.run_for(std::time::Duration::from_millis(delay_ms));
        for node in 1..=3 {
            cluster.stop_node(node, StopMode::PowerLoss);
        }
        assert_recovers_with_keys(&mut cluster, &[]);
        let versions = list_durable_versions(&mut cluster);
        assert_eq!(versions, [versions[0]; 3]);
        outcomes.insert((versions[0].0, has_applied_key(&mut cluster, leader, "key")));
    }
    // The version may also be durable without the key.
    outcomes.remove(&(4, false));
    assert_eq!(Vec::from_iter(outcomes), [(3, false), (4, true)]);
}
