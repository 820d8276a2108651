//! Random edits, redactions, copies and faults, with every host limit tiny.

use cdg_graph::DeltaId;
use cdg_sync::Until;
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
    (world.piece_bytes, world.job_duration_ms) = (600, seed % 3);
    let mut writers = vec![Writer::new(world.add_replica() as u64)];
    let mut backup = world.nodes[0].shards.clone();
    let mut saved_ids: Vec<DeltaId> = Vec::new();
    for _ in 0..300 {
        let replica = random.random_range(0..writers.len());
        match random.random_range(0..100) {
            0..60 => {
                let runs = world.list_replica_runs(replica).into_iter();
                let messages = runs.filter(|run| run.header.operation.has_message_text());
                let known_id = messages.choose(&mut random).map(|run| run.header.id);
                let writer = &mut writers[replica];
                let has_cause = writer.parent.is_some();
                let is_typing = has_cause && random.random_bool(0.3);
                if !is_typing {
                    writer.parent = known_id;
                }
                let run = match known_id {
                    _ if is_typing => writer.write_keystroke(0),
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
            70..74 => drop(world.start_sync(replica)),
            74..78 => drop(world.start_sync_until(replica, Until::Files)),
            78..80 => world.set_live_until(replica, Some(Until::Files)),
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
