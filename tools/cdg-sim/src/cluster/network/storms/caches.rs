//! Storms through caches, of which some fail.

use cdg_node::NodeConfig;
use cdg_wire::get_thread_shard;

use super::{Outcome, READ_DURATION_MS, STORM_THREAD, Storm, run_cached_storm, run_storm};
use crate::cluster::{CacheCondition, Cluster, StopMode};

const CACHE_COUNT: usize = 10;
const STORM: Storm = Storm {
    replica_count: 30,
    keystroke_count: 20_000,
    transcript_bytes: 300_000,
    encoding_ms: 0,
    ready_edit_bytes: 0,
    link_bytes_per_second: 50_000_000,
    store_bytes_per_second: u64::MAX,
    ends_with_uploads: false,
};
/// What a faulty cache or a failover may add to the storm.
const MAX_FAULT_COST_MS: u64 = 3000;
const FAULTS: [CacheCondition; 6] = [
    CacheCondition::Dead,
    CacheCondition::Paused,
    CacheCondition::Slow(100_000),
    CacheCondition::Slow(3_000_000),
    CacheCondition::Corrupting,
    CacheCondition::Withholding,
];

/// Makes the download several windows long, as that of a full storm is.
fn reduce_window(config: &mut NodeConfig) {
    config.host.download_window_bytes = 1 << 20;
}

/// Calls `inject_fault` once, `fault_ms` after the start.
fn run_faulty_storm(
    storm: Storm,
    cache_count: usize,
    configure: fn(&mut NodeConfig),
    fault_ms: u64,
    inject_fault: impl FnOnce(&mut Cluster),
) -> Outcome {
    let mut inject_fault = Some(inject_fault);
    run_cached_storm(storm, 0, cache_count, configure, |cluster, elapsed_ms| {
        if let Some(inject_fault) = inject_fault.take_if(|_| elapsed_ms >= fault_ms) {
            inject_fault(cluster);
        }
    })
}

fn run_healthy_storm() -> Outcome {
    run_cached_storm(STORM, 0, CACHE_COUNT, reduce_window, |_, _| {})
}

fn find_host(cluster: &Cluster) -> cdg_node::NodeId {
    let shard = get_thread_shard(
        &STORM_THREAD.parse().unwrap(),
        cluster.get_options().shard_count,
    );
    cluster.get_healthy_status().unwrap().shards[shard as usize]
        .leader
        .unwrap()
}

#[test]
fn nodes_send_about_one_copy() {
    let (cached, direct) = (run_healthy_storm(), run_storm(STORM, 0, |_| {}));
    assert!(
        cached.downloaded_bytes < cached.uploaded_bytes * 5 / 4,
        "{cached:?}"
    );
    assert_eq!(
        (cached.avoided_source_count, cached.cache_error_count),
        (0, 0)
    );
    assert!(
        cached.rejoined_ms < direct.rejoined_ms / 2,
        "{cached:?}; direct {direct:?}"
    );
    assert!(cached.ready_ms < cached.rejoined_ms, "{cached:?}");
}

#[test]
fn urgent_messages_use_the_caches_and_outlast_a_faulty_one() {
    let storm = Storm {
        replica_count: 60,
        ready_edit_bytes: 100,
        link_bytes_per_second: 30_000_000,
        ..STORM
    };
    let healthy = run_cached_storm(storm, 0, CACHE_COUNT, reduce_window, |_, _| {});
    println!("{healthy:?}");
    assert!(
        healthy.downloaded_bytes < healthy.uploaded_bytes * 3 / 2,
        "{healthy:?}"
    );
    assert!(
        healthy.message_read_ms < healthy.rejoined_ms - 100,
        "{healthy:?}"
    );
    for condition in [CacheCondition::Dead, CacheCondition::Withholding] {
        let fault_ms = healthy.ready_ms + READ_DURATION_MS;
        let outcome = run_faulty_storm(storm, CACHE_COUNT, reduce_window, fault_ms, |cluster| {
            cluster.set_cache_condition(1, condition)
        });
        println!("{outcome:?}");
        assert!(
            outcome.rejoined_ms <= healthy.rejoined_ms + MAX_FAULT_COST_MS,
            "{condition:?}: {outcome:?}; healthy {healthy:?}"
        );
    }
}

#[test]
fn faulty_cache_costs_at_most_three_seconds_and_only_its_own_replicas_leave() {
    let healthy = run_healthy_storm();
    let replicas_per_cache = STORM.replica_count as usize / CACHE_COUNT;
    for condition in FAULTS {
        for fault_ms in [0, healthy.ready_ms.midpoint(healthy.rejoined_ms)] {
            let outcome =
                run_faulty_storm(STORM, CACHE_COUNT, reduce_window, fault_ms, |cluster| {
                    cluster.set_cache_condition(1, condition)
                });
            let description =
                format!("{condition:?} at {fault_ms} ms: {outcome:?}; healthy {healthy:?}");
            println!("{description}");
            assert!(
                outcome.rejoined_ms <= healthy.rejoined_ms + MAX_FAULT_COST_MS,
                "{description}"
            );
            // A cache that is dead from the start is in no route.
            assert!(
                fault_ms == 0 || outcome.avoided_source_count > 0,
                "{description}"
            );
            assert!(
                outcome.cache_error_count <= replicas_per_cache,
                "{description}"
            );
            assert!(
                outcome.downloaded_bytes < (replicas_per_cache as u64 + 2) * outcome.uploaded_bytes,
                "{description}"
            );
        }
    }
}

#[test]
fn slow_host_makes_no_replica_leave_its_cache() {
    let storm = Storm {
        link_bytes_per_second: 3_000_000,
        ..STORM
    };
    let outcome = run_cached_storm(storm, 0, CACHE_COUNT, |_| {}, |_, _| {});
    println!("{outcome:?}");
    assert_eq!(outcome.cache_error_count, 0, "{outcome:?}");
    // Probes add copies, but far fewer than one for each cache.
    assert!(
        outcome.downloaded_bytes < CACHE_COUNT as u64 / 2 * outcome.uploaded_bytes,
        "{outcome:?}"
    );
}

#[test]
fn caches_outlast_the_host() {
    let healthy = run_healthy_storm();
    let fault_ms = healthy.ready_ms.midpoint(healthy.rejoined_ms);
    let outcome = run_faulty_storm(STORM, CACHE_COUNT, reduce_window, fault_ms, |cluster| {
        cluster.stop_node(find_host(cluster), StopMode::Kill)
    });
    println!("{outcome:?}");
    assert!(
        outcome.rejoined_ms <= healthy.rejoined_ms + MAX_FAULT_COST_MS,
        "{outcome:?}"
    );
    assert_eq!(outcome.cache_error_count, 0, "{outcome:?}");
    assert!(
        outcome.downloaded_bytes < 2 * outcome.uploaded_bytes,
        "{outcome:?}"
    );
}

#[test]
fn silent_host_costs_at_most_three_seconds() {
    let storm = Storm {
        replica_count: 80,
        keystroke_count: 30_000,
        transcript_bytes: 580_000,
        link_bytes_per_second: 100_000_000,
        ..STORM
    };
    let healthy = run_cached_storm(storm, 0, CACHE_COUNT, |_| {}, |_, _| {});
    let outcome = run_faulty_storm(
        storm,
        CACHE_COUNT,
        |_| {},
        healthy.acknowledged_ms * 2 / 3,
        |cluster| cluster.stop_node(find_host(cluster), StopMode::PowerLoss),
    );
    println!("{outcome:?}; healthy {healthy:?}");
    assert!(
        outcome.rejoined_ms <= healthy.rejoined_ms + MAX_FAULT_COST_MS,
        "{outcome:?}; healthy {healthy:?}"
    );
}

/// A fifth of the `mixed` storm, with a fifth of its rates. Storing takes as long as the uploads.
const OVERLAPPING_STORM: Storm = Storm {
    replica_count: 60,
    keystroke_count: 100_000,
    transcript_bytes: 500_000,
    encoding_ms: 0,
    ready_edit_bytes: 0,
    link_bytes_per_second: 70_000_000,
    store_bytes_per_second: 30_000_000,
    ends_with_uploads: false,
};

fn scale_window(config: &mut NodeConfig) {
    config.host.download_window_bytes = 3 << 20;
    config.host.max_pending_bytes = 24 << 20;
}

#[test]
fn replicas_store_transcripts_from_a_follower_during_the_uploads() {
    let storm = OVERLAPPING_STORM;
    let outcome = run_cached_storm(storm, 0, CACHE_COUNT, scale_window, |_, _| {});
    println!("{outcome:?}");
    let store_ms = outcome.uploaded_bytes * 1000 / storm.store_bytes_per_second;
    assert!(
        outcome.rejoined_ms < outcome.acknowledged_ms + store_ms * 2 / 3,
        "{outcome:?}"
    );
    assert!(
        outcome.host_downloaded_bytes < outcome.uploaded_bytes / 10,
        "{outcome:?}"
    );
    assert_eq!(outcome.avoided_source_count, 0, "{outcome:?}");
}

#[test]
fn follower_that_replicates_slowly_does_not_supply_the_caches() {
    let storm = OVERLAPPING_STORM;
    for follower_index in 0..2 {
        let outcome = run_faulty_storm(storm, CACHE_COUNT, scale_window, 300, |cluster| {
            let host = find_host(cluster);
            let mut followers = cluster.list_nodes();
            followers.retain(|&node| node != host);
            let bandwidth = cluster.environment.network.bandwidth.as_mut().unwrap();
            (bandwidth.peer_window_bytes).insert(followers[follower_index], 256 << 10);
        });
        println!("{outcome:?}");
        assert!(
            outcome.ready_ms < outcome.acknowledged_ms + 500,
            "{outcome:?}"
        );
        assert!(
            outcome.host_downloaded_bytes < outcome.uploaded_bytes / 10,
            "{outcome:?}"
        );
    }
}

#[test]
fn host_replaces_a_failed_follower_as_the_source_of_the_caches() {
    let storm = Storm {
        replica_count: 40,
        keystroke_count: 20_000,
        ..OVERLAPPING_STORM
    };
    let healthy = run_cached_storm(storm, 0, CACHE_COUNT, scale_window, |_, _| {});
    let faults: [fn(&mut Cluster, cdg_node::NodeId); 3] = [
        |cluster, node| cluster.stop_node(node, StopMode::Kill),
        |cluster, node| cluster.stop_node(node, StopMode::PowerLoss),
        |cluster, node| {
            let bandwidth = cluster.environment.network.bandwidth.as_mut().unwrap();
            bandwidth.egress_rates.insert(node, 2_000_000);
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let fault_times = [healthy.acknowledged_ms / 2, healthy.acknowledged_ms + 50];
        for (fault_ms, follower_index) in fault_times.into_iter().flat_map(|ms| [(ms, 0), (ms, 1)])
        {
            let outcome = run_faulty_storm(storm, CACHE_COUNT, scale_window, fault_ms, |cluster| {
                let host = find_host(cluster);
                let mut followers = cluster.list_nodes();
                followers.retain(|&node| node != host);
                inject_fault(cluster, followers[follower_index])
            });
            let description =
                format!("fault {index} at {fault_ms} ms: {outcome:?}; healthy {healthy:?}");
            println!("{description}");
            assert!(
                outcome.rejoined_ms <= healthy.rejoined_ms + MAX_FAULT_COST_MS,
                "{description}"
            );
            assert_eq!(outcome.cache_error_count, 0, "{description}");
        }
    }
}

#[test]
#[ignore = "prints the figures of large storms, and needs several gigabytes"]
fn measure_cached_storms() {
    // Each machine has one replica, with the backlogs of four.
    let storm = Storm {
        replica_count: 38,
        keystroke_count: 200_000,
        transcript_bytes: 2_300_000,
        encoding_ms: 100,
        ready_edit_bytes: 0,
        link_bytes_per_second: 700_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: false,
    };
    let healthy = run_cached_storm(storm, 0, 38, |_| {}, |_, _| {});
    println!("healthy: {healthy:?}");
    let fault_ms = healthy.ready_ms.midpoint(healthy.rejoined_ms);
    for condition in FAULTS.into_iter().chain([CacheCondition::Slow(20_000_000)]) {
        let outcome = run_faulty_storm(
            storm,
            38,
            |_| {},
            fault_ms,
            |cluster| (0..4).for_each(|index| cluster.set_cache_condition(10 * index, condition)),
        );
        println!("four are {condition:?}: {outcome:?}");
    }
}

#[test]
fn busy_host_batches_the_references_of_each_session() {
    let storm = Storm {
        replica_count: 160,
        link_bytes_per_second: 250_000_000,
        ends_with_uploads: true,
        ..STORM
    };
    let (cached, direct) = (
        run_cached_storm(storm, 0, CACHE_COUNT, |_| {}, |_, _| {}),
        run_storm(storm, 0, |_| {}),
    );
    println!("{cached:?}; direct {direct:?}");
    let count_writes = |outcome: &Outcome| outcome.write_counts.values().sum::<u64>();
    assert!(
        count_writes(&cached) < count_writes(&direct),
        "{cached:?}; direct {direct:?}"
    );
}
