//! Nodes that a forced recovery has excluded return, while one forced voter is down and the other has lost
//! the forced history with its disk.

use cdg_node::NodeId;
use cdg_sim::cluster::{Cluster, ClusterOptions, StopMode};
use cdg_storage::SimulatedDisk;

use crate::support::*;

/// The nodes that have run on since the forced recovery.
#[derive(Clone, Copy, Debug)]
enum Layout {
    /// One of two voters and the demoted node.
    Demoted,
    /// Two voters, and this many nodes that are no members of the group.
    Witnessed { spare_node_count: u64 },
}

const LAYOUTS: [Layout; 2] = [
    Layout::Demoted,
    Layout::Witnessed {
        spare_node_count: 0,
    },
];

struct Outage {
    cluster: Cluster,
    /// The stopped nodes that a forced recovery excludes.
    excluded: Vec<NodeId>,
    /// A voter, with a copy of its disk from the start of the outage.
    survivor: NodeId,
    old_disk: SimulatedDisk,
    partner: NodeId,
}

impl Outage {
    fn start(layout: Layout) -> Self {
        let node_count = match layout {
            Layout::Demoted => 3,
            Layout::Witnessed {
                spare_node_count: 0,
            } => 4,
            Layout::Witnessed { spare_node_count } => 5 + spare_node_count,
        };
        let mut cluster = Cluster::new(ClusterOptions {
            node_count,
            ..ClusterOptions::default()
        });
        let shard = wait_until_healthy(&mut cluster).shards.swap_remove(0);
        let [voter, survivor, partner] = shard.voters.try_into().unwrap();
        if let Layout::Demoted = layout {
            cluster.stop_node(partner, StopMode::Reboot);
            cluster.run_for(12 * SECOND);
        }
        assert!(write_key(&mut cluster, voter, "first"));
        cluster.run_for(SECOND);
        let excluded = [vec![voter], shard.witnesses].concat();
        for &node in &excluded {
            cluster.stop_node(node, StopMode::PowerLoss);
        }
        cluster.start_node(partner);
        cluster.run_for(3 * SECOND);
        Self {
            old_disk: cluster.copy_disk(survivor),
            cluster,
            excluded,
            survivor,
            partner,
        }
    }

    fn force_recovery(&mut self) {
        self.cluster.force_recovery(self.survivor);
        write_to_leader(&mut self.cluster, &[self.survivor, self.partner], "forced");
        self.cluster.run_for(3 * SECOND);
    }

    /// Stops the partner, gives the survivor `disk`, and starts the excluded nodes.
    fn swap_running_nodes(&mut self, mode: StopMode, disk: SimulatedDisk) {
        self.cluster.stop_node(self.partner, StopMode::PowerLoss);
        self.cluster.stop_node(self.survivor, mode);
        restart_with_disk(&mut self.cluster, self.survivor, disk);
        self.cluster.run_for(SECOND);
        for &node in &self.excluded {
            self.cluster.start_node(node);
        }
    }

    /// Expects that the group waits for the partner, also after a reboot, and then has `keys`.
    #[track_caller]
    fn assert_waits_for_partner(&mut self, keys: &[&str]) {
        assert_no_leader(&mut self.cluster);
        reboot_node(&mut self.cluster, self.survivor);
        assert_no_leader(&mut self.cluster);
        assert_recovers_with_keys(&mut self.cluster, keys);
    }

    fn write_key(&mut self, key: &str) {
        write_to_leader(&mut self.cluster, &[self.survivor, self.excluded[0]], key);
    }
}

#[test]
fn empty_disk_waits_for_the_other_forced_voter() {
    for layout in LAYOUTS {
        for mode in [StopMode::Kill, StopMode::PowerLoss] {
            let mut outage = Outage::start(layout);
            outage.force_recovery();
            outage.swap_running_nodes(mode, SimulatedDisk::default());
            outage.assert_waits_for_partner(&["first", "forced"]);
        }
    }
}

#[test]
fn empty_disk_without_a_forced_recovery_waits_until_one_command() {
    for layout in LAYOUTS {
        let mut outage = Outage::start(layout);
        outage.swap_running_nodes(StopMode::PowerLoss, SimulatedDisk::default());
        assert_no_leader(&mut outage.cluster);
        assert!(!get_status(&mut outage.cluster, outage.survivor).is_writable);
        outage.cluster.force_recovery(outage.survivor);
        outage.write_key("later");
        assert_recovers_with_keys(&mut outage.cluster, &["first", "later"]);
    }
}

#[test]
fn restart_marker_shows_that_an_old_disk_lacks_a_forced_recovery() {
    for layout in LAYOUTS {
        for is_recovering in [false, true] {
            let mut outage = Outage::start(layout);
            outage.force_recovery();
            if is_recovering {
                // The marker of the new process has no floor.
                (outage.cluster).stop_node(outage.partner, StopMode::PowerLoss);
                reboot_node(&mut outage.cluster, outage.survivor);
                outage.cluster.run_for(SECOND);
            }
            outage.swap_running_nodes(StopMode::Kill, outage.old_disk.clone());
            outage.assert_waits_for_partner(&["first", "forced"]);
        }
    }
}

#[test]
fn node_outside_the_group_shows_that_an_old_disk_lacks_a_forced_recovery() {
    let mut outage = Outage::start(Layout::Witnessed {
        spare_node_count: 1,
    });
    outage.force_recovery();
    outage.swap_running_nodes(StopMode::PowerLoss, outage.old_disk.clone());
    outage.assert_waits_for_partner(&["first", "forced"]);
}

/// The twins of `journal/bugs/excluded_nodes_accept_lost_writes.md`: no running node has any evidence.
#[test]
fn old_disk_after_a_reboot_continues_and_a_discarded_log_is_reported() {
    for layout in LAYOUTS {
        for is_forced in [false, true] {
            let mut outage = Outage::start(layout);
            if is_forced {
                outage.force_recovery();
            }
            outage.swap_running_nodes(StopMode::PowerLoss, outage.old_disk.clone());
            outage.write_key("later");
            let cluster = &mut outage.cluster;
            let kept_key = if is_forced { "forced" } else { "later" };
            assert_recovers_with_keys(cluster, &["first", kept_key]);
            let timeline = get_status(cluster, outage.survivor).timeline;
            assert_eq!(timeline != Some(0), is_forced, "{layout:?}");
            let discarded_count = get_metrics(cluster, outage.survivor).discarded_log_count;
            assert_eq!(discarded_count > 0, is_forced, "{layout:?}");
        }
    }
}
