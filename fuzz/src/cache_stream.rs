//! The bytes of replicas and peers, decoded and handled by a cache's state machine.
//!
//! The first byte of each part selects an operation and a connection, and the rest is that connection's input.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;

use cdg_cache::{Cache, CacheConfig, CacheOutput, ConnectionId};
use cdg_wire::blocks::{BlockId, SealedBlock};
use cdg_wire::cache_frame::{CacheDecoder, CacheFrame};

use crate::{join_parts, split_parts};

/// The cache counts this much for each block, beside its ciphertext.
const BLOCK_OVERHEAD_BYTES: usize = 256;
/// Two blocks of the seeds, so that they cause evictions.
const MAX_STORED_BYTES: usize = 2 * (BLOCK_BYTES + BLOCK_OVERHEAD_BYTES);
const BLOCK_BYTES: usize = 40;

mod operation {
    pub const ACCEPT: u8 = 0x00;
    pub const RECEIVE: u8 = 0x10;
    pub const SEND: u8 = 0x20;
    pub const CLOSE: u8 = 0x30;
    /// The low bits are the number of ticks of 100 ms.
    pub const TICK: u8 = 0x40;
}

#[derive(Default)]
struct Connection {
    decoder: CacheDecoder,
    requested_ids: HashSet<BlockId>,
}

struct Driver {
    config: CacheConfig,
    cache: Cache,
    connections: BTreeMap<ConnectionId, Connection>,
    clock_ms: u64,
    /// The newest block stays even if it exceeds [`MAX_STORED_BYTES`] by itself.
    max_stored_bytes: usize,
}

fn get_address(last_byte: u8) -> SocketAddr {
    ([10, 0, 0, last_byte], 7410).into()
}

fn encode_frame(frame: &CacheFrame) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame.encode(&mut bytes);
    bytes
}

fn check_round_trip(frame: &CacheFrame) {
    let decoded = CacheDecoder::default().decode_frame(&mut &encode_frame(frame)[..]);
    assert_eq!(decoded.unwrap().as_ref(), Some(frame));
}

impl Driver {
    fn run_operation(&mut self, selector: u8, bytes: &[u8]) {
        let index = usize::from(selector & 0x0f);
        match (selector & 0xf0, self.connections.keys().nth(index).copied()) {
            (operation::ACCEPT, _) => {
                let accepted = self.cache.accept_connection();
                (self.connections).extend(accepted.map(|id| (id, Connection::default())));
            }
            (operation::RECEIVE, Some(id)) => self.receive_bytes(id, bytes),
            (operation::SEND, Some(id)) => self.send_frames(id),
            (operation::CLOSE, Some(id)) => self.cache.handle_closed(id),
            (operation::TICK, _) => (0..index).for_each(|_| {
                self.clock_ms += 100;
                self.cache.handle_tick(self.clock_ms);
            }),
            _ => {}
        }
        while let Some(output) = self.cache.poll_output() {
            match output {
                CacheOutput::Connect {
                    connection,
                    address,
                } => {
                    assert!(self.config.is_peer(address), "{address} is not a peer");
                    self.connections.insert(connection, Connection::default());
                }
                CacheOutput::Close { connection } => drop(self.connections.remove(&connection)),
                CacheOutput::Wake { .. } => {}
            }
        }
        assert!(self.cache.get_metrics().stored_bytes <= self.max_stored_bytes as u64);
    }

    fn receive_bytes(&mut self, id: ConnectionId, mut bytes: &[u8]) {
        let connection = self.connections.get_mut(&id).unwrap();
        loop {
            match connection.decoder.decode_frame(&mut bytes) {
                Ok(Some(frame)) => {
                    check_round_trip(&frame);
                    if let CacheFrame::Get { id, .. } = frame {
                        connection.requested_ids.insert(id);
                    }
                    if let CacheFrame::Block(block) = &frame {
                        let byte_count = block.get_ciphertext().len() + BLOCK_OVERHEAD_BYTES;
                        self.max_stored_bytes = self.max_stored_bytes.max(byte_count);
                    }
                    self.cache.handle_frame(id, frame);
                }
                Ok(None) => return,
                Err(_) => return self.cache.handle_closed(id),
            }
        }
    }

    fn send_frames(&mut self, id: ConnectionId) {
        while let Some(frame) = self.cache.poll_frame(id) {
            check_round_trip(&frame);
            if let CacheFrame::Block(block) = frame {
                assert!(
                    self.connections[&id]
                        .requested_ids
                        .contains(&block.get_id())
                );
            }
        }
    }
}

pub fn check_input(input: &[u8]) {
    let networks = ["10.0.0.0/24".parse().unwrap()];
    let config = CacheConfig::new(get_address(1), &networks, MAX_STORED_BYTES, 0);
    let mut driver = Driver {
        cache: Cache::new(config.clone()),
        config,
        connections: BTreeMap::new(),
        clock_ms: 0,
        max_stored_bytes: MAX_STORED_BYTES,
    };
    for part in split_parts(input) {
        if let [selector, bytes @ ..] = &part[..] {
            driver.run_operation(*selector, bytes);
        }
    }
    while !driver.connections.is_empty() {
        driver.run_operation(operation::CLOSE, &[]);
    }
    let metrics = driver.cache.get_metrics();
    assert_eq!(metrics.connection_count, 0);
    assert_eq!((metrics.pending_block_count, metrics.request_count), (0, 0));
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let create_input = |connection_index: u8, frame: CacheFrame| {
        [
            vec![operation::RECEIVE | connection_index],
            encode_frame(&frame),
        ]
        .concat()
    };
    let routes = [vec![], vec![get_address(2), get_address(3)]];
    Vec::from_iter(routes.map(|route| {
        // The third connection is the first one that the cache dials.
        let source_index = if route.is_empty() { 0 } else { 2 };
        let mut parts = vec![vec![operation::ACCEPT]; 2];
        for byte in 0..4 {
            let block = SealedBlock::from_ciphertext(vec![byte; BLOCK_BYTES].into());
            let id = block.get_id();
            let create_request = |can_fill| CacheFrame::Get {
                id,
                route: route.clone(),
                can_fill,
            };
            parts.extend([
                create_input(
                    0,
                    CacheFrame::Prefetch {
                        id,
                        route: route.clone(),
                    },
                ),
                create_input(1, create_request(false)),
                vec![operation::TICK | 2],
                create_input(0, create_request(true)),
                create_input(source_index, CacheFrame::Block(block)),
                vec![operation::SEND | byte],
            ]);
            if byte == 3 {
                parts.push(create_input(2, CacheFrame::Heartbeat));
                parts.push(create_input(2, CacheFrame::Missing(id)));
            }
        }
        join_parts(parts)
    }))
}
