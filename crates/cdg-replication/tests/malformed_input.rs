//! Damaged packets, records and checkpoints are refused or accepted, but never cause a panic.
//! The behaviour of correct nodes is tested in `cdg-sim`.

use bytes::Bytes;
use cdg_replication::{
    Config, MAX_PAYLOAD_BYTES, MembershipChange, NodeId, OpenError, Output, PacketError,
    ProposalError, Replication, create_initial_checkpoint,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MEMBER_COUNT: u64 = 4;

fn create_config(node: NodeId) -> Config {
    let seeds = (1..=MEMBER_COUNT)
        .map(|seed| (seed, seed.to_string()))
        .collect();
    Config {
        shard_count: 2,
        ..Config::new(7, node, seeds)
    }
}

fn get_seed_count() -> u64 {
    std::env::var("CDG_SEED_COUNT").map_or(300, |count| count.parse().unwrap())
}

fn mutate_bytes(random: &mut StdRng, input: &[u8]) -> Bytes {
    let mut bytes = input.to_vec();
    let index = random.random_range(0..bytes.len());
    match random.random_range(0..8) {
        0 => bytes.truncate(index),
        1 => drop(bytes.splice(index..index, vec![0xff; random.random_range(1..10)])),
        2 => bytes[index] = random.random(),
        3..6 => bytes[index] = random.random_range(0..11),
        _ => bytes[index] = bytes[index].wrapping_add_signed(random.random_range(-3..=3)),
    }
    bytes.into()
}

struct TestNode {
    id: NodeId,
    replication: Replication,
    /// The last checkpoint, then the later records.
    stored: Vec<Bytes>,
}

impl TestNode {
    fn create(node: NodeId) -> Self {
        let checkpoint = create_initial_checkpoint(&create_config(node));
        let replication =
            Replication::open(create_config(node), node, Some(checkpoint.clone()), []);
        Self {
            id: node,
            replication: replication.unwrap(),
            stored: vec![checkpoint],
        }
    }

    fn drain_packets(&mut self) -> Vec<(NodeId, Bytes)> {
        let (mut packets, mut needs_checkpoint) = (Vec::new(), false);
        while let Some(output) = self.replication.poll_output() {
            match output {
                Output::Send { peer, packet, .. } => packets.push((peer, packet.concat().into())),
                Output::Persist { sequence, record } => {
                    self.stored.push(record.concat().into());
                    self.replication.handle_persisted(sequence);
                }
                Output::ReadChunk(request) => self
                    .replication
                    .handle_chunk_read(request, Some(("chunk".into(), None))),
                Output::CheckpointRequired => needs_checkpoint = true,
                // A damaged incarnation number must not end the run of this node.
                Output::Superseded { number } => {
                    let config = Config {
                        superseding_incarnation: number,
                        ..create_config(self.id)
                    };
                    self.stored = vec![create_initial_checkpoint(&config)];
                    self.replication =
                        Replication::open(config, number, self.stored.first().cloned(), [])
                            .unwrap();
                }
                _ => {}
            }
        }
        if needs_checkpoint {
            let checkpoint = self.replication.create_checkpoint();
            self.stored = vec![checkpoint.parts.concat().into()];
            self.replication.handle_checkpoint_persisted(checkpoint.id);
        }
        packets
    }
}

/// Runs elections, writes, reads and replica moves, and damages `damage_probability` of the packets.
fn run_cluster(random: &mut StdRng, damage_probability: f64) -> Vec<TestNode> {
    let mut nodes: Vec<TestNode> = (1..=MEMBER_COUNT).map(TestNode::create).collect();
    for round in 0..200 {
        for TestNode { replication, .. } in nodes.iter_mut().filter(|_| round % 4 == 0) {
            replication.handle_tick();
            replication
                .propose(random.random_range(0..2), "payload".into())
                .ok();
            replication
                .request_read(random.random_range(0..2), round)
                .ok();
            replication
                .change_membership(MembershipChange::Drain { node: 1 })
                .ok();
        }
        let packets: Vec<_> = nodes.iter_mut().flat_map(TestNode::drain_packets).collect();
        for (peer, mut packet) in packets {
            if random.random_bool(damage_probability) {
                packet = mutate_bytes(random, &packet);
            }
            if let Some(node) = nodes.get_mut(peer as usize - 1) {
                let result = node.replication.handle_packet(packet);
                assert!(result.is_ok() || damage_probability > 0.0, "{result:?}");
            }
        }
    }
    nodes
}

#[test]
fn damaged_packets_cause_no_panic() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        run_cluster(&mut StdRng::seed_from_u64(seed), 0.1);
    }
}

#[test]
fn damaged_checkpoints_and_records_cause_no_panic() {
    let random = &mut StdRng::seed_from_u64(0);
    for (id, node) in (1..).zip(run_cluster(random, 0.0)) {
        assert!(node.replication.get_status().is_writable);
        for _ in 0..10 * get_seed_count() {
            let mut stored = node.stored.clone();
            let index = if random.random() {
                0
            } else {
                random.random_range(0..stored.len())
            };
            stored[index] = mutate_bytes(random, &stored[index]);
            let checkpoint = stored.remove(0);
            if let Ok(mut replication) =
                Replication::open(create_config(id), 9, Some(checkpoint), stored)
            {
                replication.handle_tick();
                TestNode {
                    id,
                    replication,
                    stored: Vec::new(),
                }
                .drain_packets();
            }
        }
    }
}

#[test]
fn data_of_another_node_or_cluster_is_refused() {
    let checkpoint = create_initial_checkpoint(&create_config(1));
    let (_, packet) = TestNode::create(2).drain_packets().remove(0);
    for (config, expected_name) in [
        (create_config(3), "node_id"),
        (
            Config {
                restore_id: 1,
                ..create_config(1)
            },
            "restore_id",
        ),
        (
            Config {
                cluster_id: 8,
                ..create_config(1)
            },
            "cluster_id",
        ),
        (
            Config {
                shard_count: 3,
                ..create_config(1)
            },
            "shard_count",
        ),
    ] {
        let result = Replication::open(config.clone(), 9, Some(checkpoint.clone()), []);
        assert!(matches!(result, Err(OpenError::Mismatch(field)) if field.name == expected_name));
        let result = Replication::open(config, 9, None, [])
            .unwrap()
            .handle_packet(packet.clone());
        assert!(matches!(result, Err(PacketError::Mismatch(field)) if field.name == expected_name));
    }
}

#[test]
fn payload_of_an_invalid_length_is_refused_and_the_shard_keeps_serving() {
    let mut nodes = run_cluster(&mut StdRng::seed_from_u64(0), 0.0);
    let leader = nodes[0].replication.get_leader(0).unwrap();
    let replication = &mut nodes[leader as usize - 1].replication;
    for length in [0, MAX_PAYLOAD_BYTES + 1] {
        assert_eq!(
            replication.propose(0, vec![0; length].into()),
            Err(ProposalError::InvalidLength(length))
        );
        assert!(replication.propose(0, "dependent".into()).is_err());
        let mut outputs = Vec::from_iter(std::iter::from_fn(|| replication.poll_output()));
        outputs.retain(|output| {
            matches!(
                output,
                Output::LeadershipLost { .. } | Output::LeadershipGained { .. }
            )
        });
        assert!(matches!(
            outputs[..],
            [
                Output::LeadershipLost { shard: 0 },
                Output::LeadershipGained { shard: 0 }
            ]
        ));
    }
    assert!(replication.propose(0, "payload".into()).is_ok());
}
