//! Reads and merges on stored blocks, and damage to them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use cdg_delta::binary::append_checksum;
use cdg_delta::{DecodeError, SpliceWriter};
use cdg_graph::{ActorId, DeltaId};
use rand::prelude::*;

use super::History;
use crate::weave::Deferred;
use crate::{BlockSource, Fragment, MergedWeave, Span, SpliceRun};

pub fn decode_blocks(blocks: Vec<Bytes>) -> Result<MergedWeave, DecodeError> {
    MergedWeave::decode_snapshot(Box::new(blocks), true)
}

fn encode_first_runs(history: &History, run_count: usize) -> Vec<Bytes> {
    let mut weave = MergedWeave::new(history.base_text);
    weave.merge_runs(&history.graph, &history.runs[..run_count]);
    weave.encode_snapshot().unwrap()
}

#[test]
fn merges_into_blocks_match_the_model() {
    let mut treeless_count = 0;
    for seed in 0..400 {
        println!("seed {seed}");
        let mut history = History::generate(seed, 40);
        let (mut weave, mut delta_count) = (MergedWeave::new(history.base_text), 0);
        for run in history.runs.clone() {
            if weave.deferred.is_none() || history.rng.random_bool(0.5) {
                weave = decode_blocks(weave.encode_snapshot().unwrap()).unwrap();
            }
            delta_count += run.count as usize;
            let last_id = run.id.advance_by(run.count - 1);
            weave.merge_runs(&history.graph, &[run]);
            treeless_count += usize::from(matches!(weave.deferred, Some(Deferred::Snapshot(_))));
            history.check_visible_text(&mut weave, &[last_id]);
            let tips = history.choose_tips(delta_count, usize::MAX);
            history.check_visible_text(&mut weave, &tips);
        }
        history.check_version(&mut weave, &history.graph.get_frontier());
    }
    assert!(
        treeless_count > 8000,
        "{treeless_count} merges needed no tree"
    );
}

#[test]
fn changed_fragments_reach_a_boundary_on_both_sides() {
    let mut treeless_count = 0;
    for seed in 0..200 {
        let mut history = History::generate(seed, 40);
        let clock = history.graph.get_clock(&history.ids).unwrap();
        let base = history
            .graph
            .get_clock(&history.ids[..history.ids.len() - 5])
            .unwrap();
        let graph = &history.graph;
        let is_new = |id: DeltaId| !graph.includes(base, id);
        let is_boundary = |span: Span| span.origin.is_none_or(|id| id.sequence % 3 == 0);
        let describe_fragment =
            |fragment: Fragment<'_>| (fragment.offset, fragment.span, fragment.deleters.to_vec());
        let mut weave = decode_blocks(encode_first_runs(&history, 40)).unwrap();
        let (mut visited, mut all) = (Vec::new(), Vec::new());
        weave.visit_changed_fragments(graph, clock, base, is_boundary, |fragment| {
            visited.push(describe_fragment(fragment))
        });
        treeless_count += usize::from(weave.deferred.is_some());
        weave.visit_fragments(graph, clock, |fragment| {
            all.push(describe_fragment(fragment))
        });

        let is_limit = |index: &usize| all[*index].2.is_empty() && is_boundary(all[*index].1);
        for (index, (_, span, deleters)) in all.iter().enumerate() {
            if span.origin.is_some_and(is_new) || deleters.iter().any(|deleter| is_new(deleter.id))
            {
                let first = (0..index).rfind(is_limit).unwrap_or(0);
                let last = (index + 1..all.len())
                    .find(is_limit)
                    .unwrap_or(all.len() - 1);
                let expected = &all[first..=last];
                assert!(
                    visited
                        .windows(expected.len())
                        .any(|actual| actual == expected),
                    "seed {seed}"
                );
            }
        }
    }
    assert!(
        treeless_count > 100,
        "{treeless_count} visits needed no tree"
    );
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
    let source = CountingSource(encode_first_runs(&history, 1), read_count.clone());
    let mut weave = MergedWeave::decode_snapshot(Box::new(source), false).unwrap();
    for index in [120, 0, 199] {
        read_count.store(0, Ordering::Relaxed);
        let clock = history.graph.get_clock(&[id.advance_by(index)]).unwrap();
        assert_eq!(
            weave.read_text(&history.graph, clock),
            format!("{index:020}")
        );
        // At most 3 of about 130 blocks, each read once for its length and twice for its text.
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

#[test]
fn damaged_snapshots_are_reported_and_never_panic() {
    let mut history = History::generate(2, 20);
    let clock = history
        .graph
        .get_clock(&history.graph.get_frontier())
        .unwrap();
    let blocks = encode_first_runs(&history, 15);
    for round in 0..40_000 {
        let has_valid_checksums = round % 4 != 0;
        let Ok(mut weave) = decode_blocks(flip_random_bit(
            &blocks,
            has_valid_checksums,
            &mut history.rng,
        )) else {
            continue;
        };
        for run in history.runs[14..].chunks(1) {
            weave.merge_runs(&history.graph, run);
            match history.rng.random_range(0..8) {
                0 => drop(weave.read_text(&history.graph, clock)),
                1 => weave.visit_spans(&history.graph, clock, 0..u32::MAX, drop),
                2 => drop(weave.encode_snapshot()),
                _ => {}
            }
        }
        weave.select_version(&history.graph, clock);
        let text = weave.read_text(&history.graph, clock);
        assert_eq!(
            text.chars().count(),
            weave.get_length(&history.graph, clock) as usize
        );
        assert!(has_valid_checksums || weave.check_intact().is_err());
        assert_eq!(
            weave.encode_snapshot().is_ok(),
            weave.check_intact().is_ok()
        );
    }
}
