//! The state machine of one cache, with scripted replicas and peers.

use std::net::SocketAddr;

use cdg_cache::{Cache, CacheConfig, CacheOutput, ConnectionId, TICK_INTERVAL_MS};
use cdg_wire::blocks::SealedBlock;
use cdg_wire::cache_frame::CacheFrame;
use rand::prelude::*;

const BLOCK_BYTES: usize = 10_000;

struct Fixture {
    cache: Cache,
    clock_ms: u64,
}

fn get_address(last_byte: u8) -> SocketAddr {
    ([10, 0, 0, last_byte], 7410).into()
}

fn create_block(byte: u8) -> SealedBlock {
    SealedBlock::from_ciphertext(vec![byte; BLOCK_BYTES].into())
}

fn create_request(block: &SealedBlock, route: &[SocketAddr], can_fill: bool) -> CacheFrame {
    let (id, route) = (block.get_id(), route.to_vec());
    CacheFrame::Get {
        id,
        route,
        can_fill,
    }
}

impl Fixture {
    fn new(max_bytes: usize) -> Self {
        let networks = ["10.0.0.0/24".parse().unwrap()];
        let mut cache = Cache::new(CacheConfig::new(get_address(1), &networks, max_bytes, 0));
        cache.handle_tick(0);
        Self { cache, clock_ms: 0 }
    }

    fn add_client(&mut self) -> ConnectionId {
        let connection = self.cache.accept_connection().unwrap();
        assert!(matches!(
            self.take_frames(connection)[..],
            [CacheFrame::Hello(_)]
        ));
        connection
    }

    /// Returns a new replica that has asked for `block`.
    fn request_block(&mut self, block: &SealedBlock, route: &[SocketAddr]) -> ConnectionId {
        let connection = self.add_client();
        self.cache
            .handle_frame(connection, create_request(block, route, true));
        connection
    }

    fn supply_block(&mut self, connection: ConnectionId, block: &SealedBlock) {
        self.cache
            .handle_frame(connection, CacheFrame::Block(block.clone()));
    }

    /// Leaves out heartbeats.
    fn take_frames(&mut self, connection: ConnectionId) -> Vec<CacheFrame> {
        let frames = std::iter::from_fn(|| self.cache.poll_frame(connection));
        frames
            .filter(|frame| *frame != CacheFrame::Heartbeat)
            .collect()
    }

    fn take_dials(&mut self) -> Vec<(ConnectionId, SocketAddr)> {
        let outputs = std::iter::from_fn(|| self.cache.poll_output());
        let dials = outputs.filter_map(|output| match output {
            CacheOutput::Connect {
                connection,
                address,
            } => Some((connection, address)),
            _ => None,
        });
        dials.collect()
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_INTERVAL_MS {
            self.clock_ms += TICK_INTERVAL_MS;
            self.cache.handle_tick(self.clock_ms);
        }
    }
}

#[test]
fn one_replica_fills_a_block_for_all() {
    let (mut fixture, block) = (Fixture::new(1 << 20), create_block(1));
    let [first, second, third] = [(); 3].map(|()| fixture.request_block(&block, &[]));
    assert_eq!(
        fixture.take_frames(first),
        [CacheFrame::Fill(block.get_id())]
    );
    assert_eq!(fixture.take_frames(second), []);
    fixture.cache.handle_closed(first);
    assert_eq!(
        fixture.take_frames(second),
        [CacheFrame::Fill(block.get_id())]
    );
    fixture.supply_block(second, &block);
    assert_eq!(fixture.take_frames(second), []);
    for connection in [third, fixture.request_block(&block, &[])] {
        assert_eq!(
            fixture.take_frames(connection),
            [CacheFrame::Block(block.clone())]
        );
    }
}

#[test]
fn prefetched_block_is_sent_once_and_only_on_request() {
    let (mut fixture, block) = (Fixture::new(1 << 20), create_block(1));
    let [filler, early, late] = [(); 3].map(|()| fixture.add_client());
    for connection in [filler, early, late] {
        let (id, route) = (block.get_id(), Vec::new());
        fixture
            .cache
            .handle_frame(connection, CacheFrame::Prefetch { id, route });
    }
    assert_eq!(
        fixture.take_frames(filler),
        [CacheFrame::Fill(block.get_id())]
    );
    fixture
        .cache
        .handle_frame(early, create_request(&block, &[], true));
    fixture.supply_block(filler, &block);
    assert_eq!(fixture.take_frames(late), []);
    fixture
        .cache
        .handle_frame(late, create_request(&block, &[], true));
    for connection in [early, late] {
        assert_eq!(
            fixture.take_frames(connection),
            [CacheFrame::Block(block.clone())]
        );
    }
}

#[test]
fn route_is_tried_in_order_and_only_within_the_peer_networks() {
    let (mut fixture, block) = (Fixture::new(1 << 20), create_block(1));
    let outside = SocketAddr::from(([10, 0, 1, 2], 7410));
    let route = [outside, get_address(1), get_address(2), get_address(3)];
    let replica = fixture.request_block(&block, &route);
    let [(parent, address)] = fixture.take_dials()[..] else {
        panic!()
    };
    assert_eq!(address, route[2]);
    assert_eq!(
        fixture.take_frames(parent),
        [create_request(&block, &route[3..], false)]
    );
    fixture.advance_time(600);
    let [(grandparent, address)] = fixture.take_dials()[..] else {
        panic!()
    };
    assert_eq!(address, route[3]);
    fixture.cache.handle_closed(grandparent);
    assert_eq!(
        fixture.take_frames(replica),
        [CacheFrame::Fill(block.get_id())]
    );

    fixture.request_block(&create_block(2), &route);
    assert_eq!(fixture.take_dials(), []);
    fixture.advance_time(10_000);
    fixture.request_block(&create_block(3), &route);
    assert_eq!(fixture.take_dials().len(), 1);
}

#[test]
fn pause_of_the_cache_itself_fails_no_peer() {
    let mut fixture = Fixture::new(1 << 20);
    fixture.request_block(&create_block(1), &[get_address(2)]);
    fixture.cache.handle_tick(60_000);
    assert_eq!(fixture.cache.get_metrics().failed_peer_count, 0);
}

#[test]
fn peer_learns_that_a_block_has_no_source() {
    let (mut fixture, block) = (Fixture::new(1 << 20), create_block(1));
    let peer = fixture.add_client();
    fixture
        .cache
        .handle_frame(peer, create_request(&block, &[], false));
    fixture.advance_time(300);
    assert_eq!(
        fixture.take_frames(peer),
        [CacheFrame::Missing(block.get_id())]
    );
}

#[test]
fn block_expires_although_it_is_in_use() {
    let (mut fixture, block) = (Fixture::new(1 << 20), create_block(1));
    let replica = fixture.request_block(&block, &[]);
    fixture.supply_block(replica, &block);
    fixture.advance_time(299_000);
    let replica = fixture.request_block(&block, &[]);
    assert_eq!(fixture.take_frames(replica), [CacheFrame::Block(block)]);
    fixture.advance_time(1000);
    assert_eq!(fixture.cache.get_metrics().stored_bytes, 0);
}

#[test]
fn block_that_is_evicted_before_its_turn_is_filled_again() {
    let (mut fixture, blocks) = (Fixture::new(BLOCK_BYTES), [1, 2].map(create_block));
    let [filler, slow_replica] = [(); 2].map(|()| fixture.request_block(&blocks[0], &[]));
    fixture.supply_block(filler, &blocks[0]);
    let filler = fixture.request_block(&blocks[1], &[]);
    fixture.supply_block(filler, &blocks[1]);
    assert_eq!(
        fixture.take_frames(slow_replica),
        [CacheFrame::Fill(blocks[0].get_id())]
    );
}

#[test]
fn unrequested_blocks_endless_requests_and_excess_clients_take_no_memory() {
    let (mut fixture, block) = (Fixture::new(1 << 20), create_block(1));
    let client = fixture.add_client();
    fixture.supply_block(client, &block);
    for _ in 0..20_000 {
        fixture
            .cache
            .handle_frame(client, create_request(&block, &[], true));
    }
    let metrics = fixture.cache.get_metrics();
    assert_eq!(
        [
            metrics.stored_bytes,
            metrics.pending_block_count,
            metrics.connection_count
        ],
        [0; 3]
    );
    let accepted = std::iter::from_fn(|| fixture.cache.accept_connection());
    assert_eq!(accepted.take(2000).count(), 1024);
}

#[test]
fn random_frames_leave_nothing_behind_their_connections() {
    let blocks = Vec::from_iter((0..6).map(create_block));
    for seed in 0..200 {
        let (mut fixture, random) = (
            Fixture::new(3 * BLOCK_BYTES),
            &mut StdRng::seed_from_u64(seed),
        );
        let mut connections = vec![fixture.add_client()];
        for _ in 0..400 {
            let recent = &connections[connections.len().saturating_sub(8)..];
            let (connection, block) = (
                *recent.choose(random).unwrap(),
                blocks.choose(random).unwrap(),
            );
            let route = Vec::from_iter(
                (0..random.random_range(0..4)).map(|_| get_address(random.random_range(1..9))),
            );
            let cache = &mut fixture.cache;
            match random.random_range(0..20) {
                0..2 => cache.handle_frame(
                    connection,
                    CacheFrame::Prefetch {
                        id: block.get_id(),
                        route,
                    },
                ),
                2..7 => cache.handle_frame(
                    connection,
                    create_request(block, &route, connection % 3 > 0),
                ),
                7..10 => fixture.supply_block(connection, block),
                10 => cache.handle_frame(connection, CacheFrame::Missing(block.get_id())),
                11 => cache.handle_frame(connection, CacheFrame::Heartbeat),
                12 => cache.handle_closed(connection),
                13..15 => connections.push(fixture.add_client()),
                15..18 => drop(fixture.take_frames(connection)),
                _ => fixture.advance_time(random.random_range(0..800)),
            }
            connections.extend(
                fixture
                    .take_dials()
                    .into_iter()
                    .map(|(connection, _)| connection),
            );
            assert!(fixture.cache.get_metrics().stored_bytes <= 3 * BLOCK_BYTES as u64);
        }
        while let Some(connection) = connections.pop() {
            fixture.cache.handle_closed(connection);
            connections.extend(
                fixture
                    .take_dials()
                    .into_iter()
                    .map(|(connection, _)| connection),
            );
        }
        let metrics = fixture.cache.get_metrics();
        assert_eq!(
            [
                metrics.pending_block_count,
                metrics.connection_count,
                metrics.request_count
            ],
            [0; 3],
            "seed {seed}"
        );
    }
}
