//! Compares reads through head views with the replica's own merge.

use std::sync::Arc;

use cdg_core::{
    BlameSpan, Document, HeadView, HeadViewBuilder, MemorySource, Options, Unit, Writer,
};
use cdg_delta::{Chunk, Run, join_runs};
use cdg_graph::{ActorId, DeltaId};
use rand::prelude::{IndexedRandom, IteratorRandom, Rng, SeedableRng, StdRng};

use crate::generator::History;

const SEED_COUNT: u64 = 150;

type Replica = Document<MemorySource>;

fn shuffle_causally(rng: &mut StdRng, history: &History) -> Vec<Run> {
    let (mut document, mut pending) = (Replica::default(), history.runs.clone());
    let mut runs = Vec::new();
    while !pending.is_empty() {
        let graph = document.get_graph();
        let is_ready = |index: &usize| {
            (pending[*index].header.list_dependencies()).all(|id| graph.contains(id))
        };
        let run = pending.swap_remove((0..pending.len()).filter(is_ready).choose(rng).unwrap());
        document.ingest_runs(std::slice::from_ref(&run)).unwrap();
        runs.push(run);
    }
    runs
}

/// Builds the view of the head from overlapping chunks in a random order, with views in between.
fn build_view(rng: &mut StdRng, history: &History) -> HeadView {
    let mut builder = HeadViewBuilder::with_min_splice_count(history.create_source(), 2);
    let (runs, mut end) = (shuffle_causally(rng, history), 0usize);
    while end < runs.len() {
        let start = end.saturating_sub(rng.random_range(0..3));
        end = runs.len().min(end + rng.random_range(1..20));
        let chunks = Chunk::encode_all(&join_runs(runs[start..end].to_vec()));
        builder.add_chunks(&chunks).unwrap();
        if rng.random() {
            builder.prepare_merges().unwrap();
        } else if let Ok(key) = builder.create_key((0, 0)) {
            builder.build_view(&key).unwrap().unwrap();
        }
    }
    let key = builder.create_key((1, 2)).unwrap();
    builder.build_view(&key).unwrap().unwrap()
}

/// Returns a replica that has merged a prefix of the history, and is offered `view`.
fn create_replica(rng: &mut StdRng, history: &History, view: Option<&HeadView>) -> Replica {
    let options = Options {
        memory_budget_bytes: *[0, 1 << 30, 1 << 30].choose(rng).unwrap(),
        snapshot_interval: *[1, u64::MAX].choose(rng).unwrap(),
        is_parallel: false,
        ..Options::default()
    };
    let mut replica = Document::new(history.create_source(), options);
    let runs = shuffle_causally(rng, history);
    let (old_runs, new_runs) = runs.split_at(rng.random_range(0..runs.len() / 2));
    replica.get_source_mut().head_view =
        view.map(|view| Arc::new(HeadView::decode(&view.encode()).unwrap()));
    replica.add_runs(old_runs).unwrap();
    replica.update_snapshots(|| true).unwrap();
    replica.add_runs(&join_runs(new_runs.to_vec())).unwrap();
    while rng.random() && replica.prepare_merges().unwrap() {}
    replica
}

fn read_files(replica: &mut Replica, version: &[DeltaId]) -> Vec<(String, Vec<BlameSpan>)> {
    let mut entries = replica.list_files(version).unwrap();
    entries.retain(|entry| entry.blob.is_none());
    let read_file = |path: &str| {
        let spans = replica.blame_file(version, path, 0, None, Unit::Utf16);
        (replica.read_file(version, path).unwrap(), spans.unwrap())
    };
    entries
        .iter()
        .map(|entry| &*entry.path)
        .map(read_file)
        .collect()
}

#[test]
fn reads_and_edits_through_a_head_view_equal_those_of_the_own_merge() {
    let mut used_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let history = History::generate(rng, seed % 2 == 0);
        let view = build_view(rng, &history);
        assert_eq!(view.encode(), build_view(rng, &history).encode());
        let mut merged = create_replica(rng, &history, None);
        let mut replica = create_replica(rng, &history, Some(&view));
        let (mut version, mut writer) = (
            view.key.version.clone(),
            Writer::new(ActorId(u64::MAX), "editor", "main"),
        );
        for _ in 0..3 {
            assert_eq!(
                read_files(&mut replica, &version),
                read_files(&mut merged, &version)
            );
            let entries = replica.list_files(&version).unwrap();
            let Some(entry) = entries
                .iter()
                .filter(|entry| entry.blob.is_none())
                .choose(rng)
            else {
                break;
            };
            let length = replica
                .get_file_length(&version, &entry.path, Unit::Scalar)
                .unwrap();
            let offset = rng.random_range(0..=length);
            let splice = (offset, rng.random_range(0..=length - offset), "né");
            let mut transaction = replica.begin_transaction(&mut writer, None, 0).unwrap();
            transaction
                .edit_file(&entry.path, &[splice], Unit::Scalar)
                .unwrap();
            let commit = transaction.finish();
            replica.add_commit(&commit).unwrap();
            merged.add_commit(&commit).unwrap();
            version = commit.version;
        }
        used_count += replica.get_head_view_status().unconfirmed_file_count as u64;
        let old_version = [history.runs.choose(rng).unwrap().header.id];
        assert_eq!(
            read_files(&mut replica, &old_version),
            read_files(&mut merged, &old_version)
        );
        while replica.confirm_next_file_view().unwrap() {}
        assert!(!replica.get_head_view_status().has_mismatch);
        assert_eq!(
            read_files(&mut replica, &version),
            read_files(&mut merged, &version)
        );
    }
    assert!(used_count > SEED_COUNT / 2, "{used_count}");
}

#[test]
fn a_wrong_head_view_is_dropped_and_never_reaches_a_state_hash() {
    let mut wrong_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut history = History::generate(rng, seed % 2 == 0);
        let key = build_view(rng, &history).key;
        let removed_runs = history.runs.split_off(history.runs.len() * 3 / 4);
        let view = HeadView {
            key,
            ..build_view(rng, &history)
        };
        history.runs.extend(removed_runs);
        let (version, mut merged) = (&view.key.version, create_replica(rng, &history, None));
        let expected = read_files(&mut merged, version);
        let mut replica = create_replica(rng, &history, Some(&view));
        let is_wrong = read_files(&mut replica, version) != expected;
        wrong_count += u64::from(is_wrong);
        if rng.random() {
            assert_eq!(
                replica.compute_state_hash(version).unwrap(),
                merged.compute_state_hash(version).unwrap()
            );
        }
        replica.confirm_head_view().unwrap();
        let status = replica.get_head_view_status();
        assert!(status.unconfirmed_file_count == 0 && (status.has_mismatch || !is_wrong));
        assert_eq!(read_files(&mut replica, version), expected);
    }
    assert!(wrong_count > SEED_COUNT / 20, "{wrong_count}");
}

#[test]
fn a_head_view_with_other_redactions_or_another_engine_is_not_used() {
    for seed in 0..SEED_COUNT / 5 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let history = History::generate(rng, false);
        let mut view = build_view(rng, &history);
        match seed % 2 {
            0 => view.key.redaction_digest[0] ^= 1,
            _ => view.key.engine_version += 1,
        }
        let mut replica = create_replica(rng, &history, Some(&view));
        read_files(&mut replica, &view.key.version);
        assert_eq!(replica.get_head_view_status().used_file_count, 0);
    }
}
