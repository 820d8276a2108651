//! The packets that one node of three receives. An empty packet stands for a step of its clock.

use cdg_host::store::WriteBatch;
use cdg_node::{NodeOutput, ShardRequest};

use crate::node::SimulatedNode;
use crate::{join_parts, split_parts};

const MEMBER_COUNT: u64 = 3;
const SEED_STEP_COUNT: u64 = 25;

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut nodes: Vec<_> = (1..=MEMBER_COUNT)
        .map(|id| SimulatedNode::create(id, MEMBER_COUNT))
        .collect();
    let mut packets = Vec::new();
    for step in 0..SEED_STEP_COUNT {
        packets.push(Default::default());
        for index in 0..nodes.len() {
            let mut batch = WriteBatch::default();
            batch.put("key", "value");
            nodes[index]
                .node
                .handle_request(step, ShardRequest::Write { shard: 0, batch });
            for output in nodes[index].run_step() {
                if let NodeOutput::SendPacket { peer, packet, .. } = output {
                    let packet = packet.concat();
                    packets.extend((peer == 1).then(|| packet.clone()));
                    nodes[peer as usize - 1]
                        .node
                        .handle_packet(packet.into())
                        .unwrap();
                }
            }
        }
    }
    assert!(
        nodes[0].node.get_leader(0).is_some(),
        "the nodes elected no leader"
    );
    vec![join_parts(packets)]
}

pub fn check_input(input: &[u8]) {
    let mut node = SimulatedNode::create(1, MEMBER_COUNT);
    for packet in split_parts(input) {
        if packet.is_empty() {
            node.run_step();
        } else {
            let _ = node.node.handle_packet(packet);
        }
    }
}
