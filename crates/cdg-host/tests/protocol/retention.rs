//! Retention beside uploads, failovers, wrong clocks and restores.

use std::cell::Cell;

use cdg_host::HostConfig;
use cdg_host::inventory::{ExpiringThread, InventoryRequest, Page, PolicyChange, decode_answer};
use cdg_sync::{MemoryStore, SyncError};
use cdg_wire::{Refusal, get_thread_shard};
use rand::prelude::*;

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::writer::Writer;

const ADMIN_TOKEN: &str = "lead:admin";
const PERIOD_MS: u64 = 5000;
const YEAR_MS: u64 = 365 * 86_400_000;
const START_UNIX_MS: u64 = 1_700_000_100_000;

thread_local! {
    static UNIX_MS: Cell<u64> = const { Cell::new(START_UNIX_MS) };
}

fn create_world() -> World {
    UNIX_MS.set(START_UNIX_MS);
    let mut world = World::with_config(HostConfig {
        shard_count: SHARD_COUNT,
        get_unix_ms: Some(|| UNIX_MS.get()),
        ..HostConfig::default()
    });
    world.advance_time(1100);
    world
}

fn create_change(period_ms: Option<u64>, expected_revision: u64) -> PolicyChange {
    PolicyChange {
        project: "project".into(),
        period_ms,
        expected_revision,
        unix_ms: UNIX_MS.get(),
    }
}

/// Returns whether every shard has made the change.
fn change_policy(world: &mut World, period_ms: Option<u64>, expected_revision: u64) -> bool {
    let request = InventoryRequest::ChangePolicy(create_change(period_ms, expected_revision));
    (0..SHARD_COUNT).all(|shard| {
        decode_answer(
            &world
                .send_request(ADMIN_TOKEN, request.to_request(shard))
                .unwrap(),
        )
        .unwrap()
    })
}

fn is_deleted(world: &World, thread: &str) -> bool {
    use cdg_host::store::ShardReader;
    let shard = get_thread_shard(&parse_name(thread), SHARD_COUNT);
    let record =
        (&world.nodes[world.leader].shards).get(shard, &cdg_host::build_catalog_key(thread));
    record.unwrap().is_some_and(|record| record.is_empty())
}

/// Uploads a message from a client that then disconnects.
fn upload_message(world: &mut World, thread: &str, token: &str) -> Result<(), SyncError> {
    let replica = world.add_replica_with(thread, token, MemoryStore::default());
    world.save_run(
        replica,
        Writer::new(replica as u64 + 1).write_message("text"),
    );
    let result = world.sync_replica(replica).map(drop);
    world.replicas[replica].is_paused = true;
    world.cut_connections();
    result
}

#[test]
fn only_the_idle_threads_of_the_project_are_deleted_after_the_grace_period() {
    let mut world = create_world();
    let other_threads = ["project-2/old", "project0/old", "other"];
    for thread in [THREAD, "project"].into_iter().chain(other_threads) {
        upload_message(&mut world, thread, "node:write").unwrap();
    }
    UNIX_MS.set(START_UNIX_MS + YEAR_MS);
    world.advance_time(2 * PERIOD_MS);
    assert!(!is_deleted(&world, THREAD), "retention is off by default");

    assert!(change_policy(&mut world, Some(PERIOD_MS), 0));
    world.advance_time(PERIOD_MS - 100);
    assert!(!is_deleted(&world, THREAD));
    world.advance_time(1500);
    assert!(is_deleted(&world, THREAD) && is_deleted(&world, "project"));
    assert!(
        !other_threads
            .iter()
            .any(|thread| is_deleted(&world, thread))
    );
    assert!(matches!(
        upload_message(&mut world, THREAD, WRITER_TOKEN),
        Err(SyncError::NotFound(_))
    ));
}

#[test]
fn a_dry_run_dates_threads_by_the_earlier_of_two_clocks() {
    let mut world = create_world();
    upload_message(&mut world, THREAD, WRITER_TOKEN).unwrap();
    let shard = get_thread_shard(&parse_name(THREAD), SHARD_COUNT);
    for (host_years, client_years, expected_count) in [(3, 3, 1), (3, 1, 0), (1, 3, 0)] {
        UNIX_MS.set(START_UNIX_MS + client_years * YEAR_MS);
        let change = Some(create_change(Some(2 * YEAR_MS), 0));
        UNIX_MS.set(START_UNIX_MS + host_years * YEAR_MS);
        let request = InventoryRequest::ListExpiring {
            project: "project".into(),
            change,
            within_ms: 0,
            after: String::new(),
        };
        let response = world
            .send_request(WRITER_TOKEN, request.to_request(shard))
            .unwrap();
        let page: Page<ExpiringThread, String> = decode_answer(&response).unwrap();
        assert_eq!(page.items.len(), expected_count);
    }
}

/// Returns the time until the stored policy deletes [`THREAD`].
fn read_remaining_ms(world: &mut World) -> u64 {
    let request = InventoryRequest::ListExpiring {
        project: "project".into(),
        change: None,
        within_ms: u64::MAX,
        after: String::new(),
    };
    let shard = get_thread_shard(&parse_name(THREAD), SHARD_COUNT);
    let response = (world.send_request(WRITER_TOKEN, request.to_request(shard))).unwrap();
    let page: Page<ExpiringThread, String> = decode_answer(&response).unwrap();
    page.items[0].remaining_ms
}

#[test]
fn an_upload_before_the_first_sweep_is_not_dated_by_a_host_with_a_past_clock() {
    let mut world = create_world();
    upload_message(&mut world, THREAD, WRITER_TOKEN).unwrap();
    UNIX_MS.set(START_UNIX_MS + 2 * YEAR_MS);
    world.job_duration_ms = 300;
    assert!(change_policy(&mut world, Some(YEAR_MS), 0));
    world.elect_leader((world.leader + 1) % 3);
    world.job_duration_ms = 0;
    UNIX_MS.set(START_UNIX_MS);
    let start_ms = world.now_ms;
    upload_message(&mut world, THREAD, WRITER_TOKEN).unwrap();
    world.advance_time(PERIOD_MS);
    assert!(read_remaining_ms(&mut world) >= YEAR_MS - (world.now_ms - start_ms));
}

#[test]
fn the_remaining_time_of_a_thread_decreases_between_two_saves_of_the_clock() {
    let mut world = create_world();
    upload_message(&mut world, THREAD, WRITER_TOKEN).unwrap();
    assert!(change_policy(&mut world, Some(YEAR_MS), 0));
    world.advance_time(PERIOD_MS);
    assert!(read_remaining_ms(&mut world) <= YEAR_MS - PERIOD_MS);
}

#[test]
fn a_delayed_change_does_not_undo_a_later_one_and_needs_the_admin_role() {
    let mut world = create_world();
    upload_message(&mut world, THREAD, WRITER_TOKEN).unwrap();
    let request = InventoryRequest::ChangePolicy(create_change(Some(1), 0)).to_request(0);
    assert!(matches!(
        world.send_request(WRITER_TOKEN, request),
        Err(Refusal::Unauthorized(_))
    ));
    let change = PolicyChange {
        project: "*".into(),
        ..create_change(Some(1), 0)
    };
    let request = InventoryRequest::ChangePolicy(change).to_request(0);
    assert!(matches!(
        world.send_request("node:admin", request),
        Err(Refusal::Invalid(_))
    ));

    assert!(change_policy(&mut world, Some(PERIOD_MS), 0));
    world.advance_time(PERIOD_MS - 100);
    assert!(change_policy(&mut world, None, 1));
    assert!(!change_policy(&mut world, Some(PERIOD_MS), 0));
    world.advance_time(3 * PERIOD_MS);
    assert!(!is_deleted(&world, THREAD));
}

#[test]
fn a_restore_suspends_the_policy_until_it_is_set_again() {
    let mut world = create_world();
    upload_message(&mut world, THREAD, WRITER_TOKEN).unwrap();
    assert!(change_policy(&mut world, Some(PERIOD_MS), 0));
    world.advance_time(PERIOD_MS - 100);
    let backup = world.nodes[world.leader].shards.clone();
    world.restore_backup(&backup);
    world.advance_time(3 * PERIOD_MS);
    assert!(!is_deleted(&world, THREAD));
    assert!(change_policy(&mut world, Some(PERIOD_MS), 1));
    world.advance_time(PERIOD_MS - 100);
    assert!(!is_deleted(&world, THREAD));
    world.wait_until(|world| is_deleted(world, THREAD));
}

#[test]
fn a_backlog_of_many_pages_is_deleted_at_a_limited_rate() {
    let mut world = create_world();
    let threads = Vec::from_iter((0..400).map(|index| format!("project/{index}")));
    for thread in &threads {
        upload_message(&mut world, thread, WRITER_TOKEN).unwrap();
    }
    assert!(change_policy(&mut world, Some(PERIOD_MS), 0));
    let count_deleted = |world: &World| {
        threads
            .iter()
            .filter(|thread| is_deleted(world, thread))
            .count()
    };
    world.wait_until(|world| count_deleted(world) > 0);
    world.advance_time(1000);
    assert!(count_deleted(&world) <= 100 + 2 * 64);
    world.wait_until(|world| count_deleted(world) == threads.len());
}

#[test]
fn a_session_postpones_the_deletion() {
    let mut world = create_world();
    upload_message(&mut world, THREAD, WRITER_TOKEN).unwrap();
    let reader = world.add_replica();
    world.set_live(reader, true);
    assert!(change_policy(&mut world, Some(PERIOD_MS), 0));
    world.advance_time(3 * PERIOD_MS);
    assert!(!is_deleted(&world, THREAD));
    world.set_live(reader, false);
    world.wait_until(|world| is_deleted(world, THREAD));
}

/// Uploads arrive at about the time of the deletion, while jobs are slow, hosts change and the wall clock jumps.
#[test]
fn no_thread_is_deleted_within_the_period_after_an_acknowledged_upload() {
    let (mut late_upload_count, mut refusal_count) = (0, 0);
    for seed in 0..60 {
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), create_world());
        assert!(change_policy(&mut world, Some(PERIOD_MS), 0));
        world.advance_time(100);
        let mut upload_ms = None;
        for _ in 0..6 {
            world.job_duration_ms = *[0, 30, 300].choose(&mut random).unwrap();
            // A wall clock that stands still keeps the catalog outdated while a session is open.
            UNIX_MS.set(
                *[0, START_UNIX_MS, START_UNIX_MS + 50 * YEAR_MS]
                    .choose(&mut random)
                    .unwrap(),
            );
            let (replica, start_ms) = (world.add_replica(), world.now_ms);
            world.save_run(
                replica,
                Writer::new(replica as u64 + 1).write_message("text"),
            );
            let result = world.sync_replica(replica);
            world.replicas[replica].is_paused = true;
            if let Err(error) = result {
                assert!(
                    matches!(error, SyncError::NotFound(_)),
                    "seed {seed}: {error}"
                );
                assert!(
                    upload_ms.is_some_and(|time_ms| world.now_ms >= time_ms + PERIOD_MS),
                    "seed {seed}"
                );
                refusal_count += 1;
                break;
            }
            late_upload_count +=
                usize::from(upload_ms.is_some_and(|time_ms| start_ms > time_ms + PERIOD_MS));
            upload_ms = Some(start_ms);
            if random.random_bool(0.5) {
                world.elect_leader(random.random_range(0..3));
            }
            world.cut_connections();
            let end_ms = world.now_ms + random.random_range(PERIOD_MS / 2..PERIOD_MS + 3500);
            while world.now_ms < end_ms {
                if random.random_ratio(1, 1000) {
                    world.elect_leader(random.random_range(0..3));
                }
                world.advance_time(10);
                assert!(
                    world.now_ms >= start_ms + PERIOD_MS || !is_deleted(&world, THREAD),
                    "seed {seed}"
                );
            }
        }
        world.wait_until(|world| is_deleted(world, THREAD));
    }
    assert!(
        late_upload_count > 20 && refusal_count > 5,
        "{late_upload_count}, {refusal_count}"
    );
}
