//! Random edits, redactions, copies and faults, with every host limit tiny.

use cdg_graph::DeltaId;
use rand::prelude::*;

use crate::erasure::{assert_exact_erasure, write_redaction};
use crate::harness::World;
use crate::writer::Writer;

const SEED_COUNT: u64 = 150;
const MAX_REPLICA_COUNT: usize = 6;

#[test]
fn every_saved_delta_reaches_every_replica() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        run_seed(seed);
    }
}

fn run_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut world = World::new_tiny();
    let mut writers = vec![Writer::new(world.add_replica() as u64)];
    let mut backup = world.nodes[0].shards.clone();
    let mut saved_ids: Vec<DeltaId> = Vec::new();
    for _ in 0..300 {
        let replica = random.random_range(0..writers.len());
        match random.random_range(0..100) {
            0..60 => {
                let known_id = world
                    .list_replica_runs(replica)
                    .choose(&mut random)
                    .map(|run| run.header.id);
                let writer = &mut writers[replica];
                let has_cause = std::mem::replace(&mut writer.parent, known_id).is_some();
                let run = match known_id {
                    Some(id) if has_cause && random.random_bool(0.05) => {
                        write_redaction(writer, id, random.random_range(0..8), 2)
                    }
                    _ => writer.write_random_message(if random.random_bool(0.05) {
                        5000
                    } else {
                        10
                    }),
                };
                saved_ids.push(run.header.id);
                world.save_run(replica, run);
            }
            60..70 => world.set_live(replica, random.random_bool(0.7)),
            70..80 => drop(world.start_sync(replica)),
            80..88 => world.has_quorum = random.random_bool(0.7),
            88..91 => world.cut_connections(),
            91..94 => world.elect_leader(random.random_range(0..3)),
            94..98 if writers.len() < MAX_REPLICA_COUNT => {
                writers.push(Writer::new(world.copy_replica(replica) as u64))
            }
            98 => backup = world.nodes[0].shards.clone(),
            99 => world.restore_backup(&backup),
            _ => {}
        }
        world.advance_time(*[0, 1, 2, 30].choose(&mut random).unwrap());
        assert_exact_erasure(&world.list_replica_runs(replica));
    }
    world.has_quorum = true;
    world.add_replica();
    world.assert_convergence();
    saved_ids.sort_unstable();
    assert_eq!(
        world
            .list_host_runs()
            .iter()
            .map(|run| run.header.id)
            .collect::<Vec<_>>(),
        saved_ids
    );
    world.advance_time(1000);
    assert_eq!(world.get_metrics().pending_bytes, 0);
}
