//! Reads and merges on stored blocks, and damage to them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use cdg_delta::SpliceWriter;
use cdg_delta::binary::append_checksum;
use cdg_graph::{ActorId, DeltaId, Graph};
use rand::prelude::*;

use super::History;
use crate::{BlockSource, Result, SpliceRun, Weave};

pub fn decode_blocks(blocks: Vec<Bytes>) -> Result<Weave> {
    Weave::decode_snapshot(Box::new(blocks), true)
}

pub fn encode_blocks(weave: &mut Weave, graph: &Graph) -> Vec<Bytes> {
    let snapshot = weave.encode_snapshot(graph).unwrap();
    (0..).map_while(|index| snapshot.get_block(index)).collect()
}

fn encode_first_runs(history: &mut History, run_count: usize) -> Vec<Bytes> {
    let mut weave = Weave::new(history.base_text);
    history.queue_runs(&mut weave, 0..run_count);
    encode_blocks(&mut weave, &history.graph)
}

#[test]
fn merges_into_stored_blocks_match_the_model() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut history = History::generate(seed, 40);
        let (mut weave, mut delta_count) = (Weave::new(history.base_text), 0);
        for run in history.runs.clone() {
            if history.rng.random_bool(0.5) {
                weave = decode_blocks(encode_blocks(&mut weave, &history.graph)).unwrap();
            }
            delta_count += run.count as usize;
            let last_id = run.id.advance_by(run.count - 1);
            weave.queue_run(&history.graph, &run).unwrap();
            history.check_visible_text(&mut weave, &[last_id]);
            let tips = history.choose_tips(delta_count, usize::MAX);
            history.check_visible_text(&mut weave, &tips);
        }
        history.check_version(&mut weave, &history.graph.get_frontier());
    }
}

struct CountingSource(Vec<Bytes>, Arc<AtomicUsize>);

impl BlockSource for CountingSource {
    fn get_block_count(&self) -> usize {
        self.0.len()
    }

    fn read_block(&self, index: usize, buffer: &mut Vec<u8>) -> Option<()> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.read_block(index, buffer)
    }

    fn get_memory_bytes(&self) -> usize {
        0
    }
}

#[test]
fn a_read_skips_the_blocks_of_other_rewrites() {
    let mut history = History::generate(0, 0);
    history.base_text = "";
    let (id, mut writer) = (DeltaId::new(ActorId(1), 0), SpliceWriter::default());
    for index in 0..200 {
        writer.push(0, index.min(1) * 20, &format!("{index:020}"));
    }
    history.graph.add_run(id, 200, &[]).unwrap();
    history.runs.push(SpliceRun {
        id,
        count: 200,
        body: writer.finish(),
    });
    let read_count = Arc::new(AtomicUsize::new(0));
    let source = CountingSource(encode_first_runs(&mut history, 1), read_count.clone());
    let mut weave = Weave::decode_snapshot(Box::new(source), false).unwrap();
    for index in [120, 0, 199] {
        read_count.store(0, Ordering::Relaxed);
        let clock = history.graph.get_clock(&[id.advance_by(index)]).unwrap();
        assert_eq!(
            weave.read_text(&history.graph, clock).unwrap(),
            format!("{index:020}")
        );
        // Of about 330 blocks: at most 3 pages, and 3 piece blocks for their lengths and their text.
        assert!(read_count.load(Ordering::Relaxed) <= 9);
    }
}

/// Flips a bit of one block. With `has_valid_checksums`, the root is updated to match.
fn flip_random_bit(blocks: &[Bytes], has_valid_checksums: bool, rng: &mut StdRng) -> Vec<Bytes> {
    let mut blocks: Vec<_> = blocks.iter().map(|block| block.to_vec()).collect();
    let index = if rng.random_bool(0.3) {
        0
    } else {
        rng.random_range(1..blocks.len())
    };
    let old_checksum = crc32fast::hash(&blocks[index]).to_le_bytes();
    *blocks[index].choose_mut(rng).unwrap() ^= 1 << rng.random_range(0..8);
    let new_checksum = crc32fast::hash(&blocks[index]).to_le_bytes();
    if has_valid_checksums {
        let root = &mut blocks[0];
        root.truncate(root.len() - 4);
        if let Some(offset) = root.windows(4).position(|bytes| bytes == old_checksum) {
            root[offset..offset + 4].copy_from_slice(&new_checksum);
        }
        append_checksum(root, 0);
    }
    blocks.into_iter().map(Bytes::from).collect()
}

/// Merges the last runs of `history` into the snapshot `blocks`, and reads every block.
fn use_snapshot(history: &mut History, blocks: Vec<Bytes>) -> Result<()> {
    let head = history
        .graph
        .get_clock(&history.graph.get_frontier())
        .unwrap();
    let (graph, mut weave) = (&history.graph, decode_blocks(blocks)?);
    for run in &history.runs[15..] {
        if weave.get_end_sequence(run.id.actor) <= run.id.sequence {
            weave.queue_run(graph, run)?;
        }
        let clock = graph.get_delta_clock(run.id).unwrap();
        match history.rng.random_range(0..12) {
            0 => {
                drop(weave.diff_versions(graph, graph.get_parent_clock(run.id).unwrap(), clock)?)
            }
            1 => weave.visit_spans(graph, clock, 0..u32::MAX, drop)?,
            2 => drop(weave.encode_snapshot(graph)?),
            _ => {}
        }
    }
    weave.visit_fragments(graph, head, |_| ())?;
    assert_eq!(
        weave.read_text(graph, head)?.chars().count(),
        weave.get_length(graph, head)? as usize
    );
    weave
        .read_content(std::iter::once(0..weave.get_character_count().max(1)))
        .map(drop)
}

#[test]
fn damaged_snapshots_are_reported_and_never_panic() {
    let mut history = History::generate(2, 20);
    let blocks = encode_first_runs(&mut history, 15);
    for round in 0..40_000 {
        let has_valid_checksums = round % 4 != 0;
        let blocks = flip_random_bit(&blocks, has_valid_checksums, &mut history.rng);
        assert!(use_snapshot(&mut history, blocks).is_err() || has_valid_checksums);
    }
}
