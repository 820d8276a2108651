//! Compares [`Document`] with a slow model on random histories, delivery orders and cache sizes.
//!
//! `CDG_SEED` sets the first seed and `CDG_SEED_COUNT` the number of seeds.

mod generator;
mod head_views;
mod model;
mod model_comments;
mod model_conflicts;
mod model_excerpts;
mod model_lost_lines;
mod model_merge_writes;
mod model_overlaps;

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_core::{
    BlameSpan, ChangeSpan, ConflictKind, Document, MemorySource, Options, Source, Unit,
};
use cdg_delta::{Run, join_runs};
use cdg_graph::{DeltaId, Frontier};
use rand::prelude::{IndexedRandom, IteratorRandom, Rng, SeedableRng, StdRng};

use crate::generator::History;
use crate::model::{Model, Version};
use crate::model_excerpts::ConflictExcerpts;

fn generate_options(rng: &mut StdRng) -> Options {
    Options {
        memory_budget_bytes: *[0, 1 << 15, 1 << 30].choose(rng).unwrap(),
        snapshot_interval: *[1, 8, u64::MAX].choose(rng).unwrap(),
        is_parallel: false,
        ..Options::default()
    }
}

/// Flips a bit in, or truncates, the snapshot of the file of a random run.
fn damage_snapshot(rng: &mut StdRng, history: &History, source: &mut MemorySource) -> Option<()> {
    let file = history
        .runs
        .choose(rng)?
        .header
        .operation
        .get_file()?
        .to_string();
    let mut blocks = source.get_snapshot(&file)?;
    let index = (0..blocks.len()).choose(rng)?;
    if rng.random() {
        let mut block = blocks[index].to_vec();
        *block.iter_mut().choose(rng)? ^= 1 << rng.random_range(0..8);
        blocks[index] = Bytes::from(block);
    } else {
        blocks.truncate(index);
    }
    source.write_snapshots(vec![(file, blocks.into())], 0).ok()
}

/// Delivers the runs in a random causal order, with duplicates, reads, restarts and damage between.
fn deliver_randomly(rng: &mut StdRng, history: &History) -> Document<MemorySource> {
    let mut document = Document::new(history.create_source(), generate_options(rng));
    let mut pending: Vec<&Run> = history.runs.iter().collect();
    while !pending.is_empty() {
        let graph = document.get_graph();
        let is_ready = |run: &Run| run.header.list_dependencies().all(|id| graph.contains(id));
        let index = (0..pending.len())
            .filter(|&index| is_ready(pending[index]))
            .choose(rng)
            .unwrap();
        let run = pending.swap_remove(index);
        let duplicate = history
            .runs
            .choose(rng)
            .filter(|run| graph.contains(run.header.id))
            .unwrap_or(run);
        let delta_count = document
            .add_runs(&[run.clone(), duplicate.clone()])
            .unwrap();
        assert_eq!(delta_count, u64::from(run.header.get_delta_count()));
        if rng.random_bool(0.2) {
            document.compute_state_hash(&[run.header.id]).unwrap();
        }
        if rng.random_bool(0.1) {
            document.update_snapshots(|| true).unwrap();
            let (options, compute_digest) = (generate_options(rng), |bytes: &[u8]| {
                blake3::hash(bytes).into()
            });
            document.save_checkpoint(compute_digest).unwrap();
            let mut source = document.get_source().clone();
            damage_snapshot(rng, history, &mut source);
            document = if rng.random() {
                Document::open(source, options).unwrap()
            } else {
                Document::from_checkpoint(source, options, compute_digest).unwrap()
            };
        }
    }
    document
}

/// Checks every read at one version, and returns the kinds of its conflicts.
fn check_version(
    document: &mut Document<MemorySource>,
    version: &[DeltaId],
    expected: &Version<'_>,
) -> Vec<ConflictKind> {
    let files = expected.list_files();
    let entries = document.list_files(version).unwrap();
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| (
            &*entry.path,
            entry.file,
            entry.mode,
            entry.blob
        ))),
        Vec::from_iter(files.iter().map(|(path, file)| (
            path.as_str(),
            file.id,
            file.mode,
            file.blob
        ))),
    );
    let mut expected_changes = BTreeMap::<DeltaId, Vec<ChangeSpan>>::new();
    for (path, file) in files.iter().filter(|(_, file)| file.blob.is_none()) {
        let text: String = file
            .list_visible()
            .map(|character| character.value)
            .collect();
        assert_eq!(document.read_file(version, path).unwrap(), text);
        let origins: Vec<_> = file
            .list_visible()
            .map(|character| character.origin.or(file.import).unwrap())
            .collect();
        let (mut spans, mut offset) = (Vec::new(), 0);
        for group in origins.chunk_by(PartialEq::eq) {
            let (length, message) = (group.len() as u64, expected.get_cause(group[0]));
            let header = &expected.model.deltas[&group[0]].header;
            let origin = header
                .attribution
                .as_ref()
                .and_then(|attribution| attribution.origin.as_ref());
            spans.push(BlameSpan {
                certainty: header.certainty,
                origin: origin.map(|origin| cdg_core::BlameOrigin {
                    delta: origin.character.delta,
                    message: origin.message,
                    certainty: origin.certainty,
                    is_foreign: origin.thread.is_some(),
                }),
                offset,
                length,
                delta: group[0],
                message,
            });
            let copied_origin = origin.filter(|_| expected.is_merge_splice(file, group[0]));
            let message = copied_origin.map_or(message, |origin| origin.message);
            let changes = expected_changes.entry(message).or_default();
            match changes
                .last_mut()
                .filter(|last| *last.path == **path && last.offset + last.length == offset)
            {
                Some(last) => last.length += length,
                None => changes.push(ChangeSpan {
                    path: path.as_str().into(),
                    offset,
                    length,
                }),
            }
            offset += length;
        }
        assert_eq!(
            document
                .blame_file(version, path, 0, None, Unit::Scalar)
                .unwrap(),
            spans
        );
    }
    for (message, changes) in expected_changes {
        assert_eq!(
            document
                .list_changes(version, message, Unit::Scalar)
                .unwrap(),
            changes
        );
    }
    assert_eq!(
        document.list_messages(version, None, None).unwrap(),
        expected.list_messages()
    );
    let history = document
        .list_history(version, cdg_core::HistoryFilter::All)
        .unwrap();
    let (timeline, graph) = (
        document.build_timeline(version).unwrap(),
        document.get_graph(),
    );
    assert_eq!(timeline.get_entry_count(), history.len());
    assert_eq!(timeline.find_entry(graph, history.len()), None);
    for (index, id) in history.into_iter().enumerate() {
        assert_eq!(timeline.find_entry(graph, index), Some(id));
        assert_eq!(timeline.count_entries_through(graph, id), index + 1);
    }
    let comments = expected.list_comments(&files);
    if let [first, second, ..] = &comments[..] {
        let page = document.list_comment_page(
            version,
            &[],
            None,
            Some(first.comment),
            Some(1),
            Unit::Scalar,
        );
        assert_eq!(page.unwrap(), std::slice::from_ref(second));
    }
    assert_eq!(
        document.list_comments(version, None, Unit::Scalar).unwrap(),
        comments,
        "the comments differ from the model"
    );
    let conflicts = expected.list_conflicts(&files);
    check_conflicts(document, version, &conflicts);
    let details = document
        .describe_conflicts(version, &conflicts, Unit::Scalar)
        .unwrap();
    assert_eq!(details.len(), conflicts.len());
    for (conflict, detail) in conflicts.iter().zip(details) {
        let excerpts = detail.merged.map(|merged| ConflictExcerpts {
            base: detail.base.unwrap(),
            merged: (detail.line.unwrap(), merged),
            sides: (detail.sides.into_iter())
                .map(|side| (side.delta, side.line.unwrap(), side.text.unwrap()))
                .collect(),
        });
        assert_eq!(excerpts, expected.read_excerpts(&files, conflict));
        excerpts.inspect(ConflictExcerpts::check_coverage);
    }
    conflicts.iter().map(|conflict| conflict.kind).collect()
}

/// Pages come first, because a whole list would fill the index from which they are read.
fn check_conflicts(
    document: &mut Document<MemorySource>,
    version: &[DeltaId],
    expected: &[cdg_core::Conflict],
) {
    let paths = document.list_conflicted_paths(version, |_| true).unwrap();
    assert_eq!(
        paths,
        expected
            .iter()
            .map(|conflict| conflict.path.clone())
            .collect()
    );
    for (index, page) in expected.chunks(1).enumerate() {
        let actual = document.list_conflict_page(version, None, index, Some(1), Unit::Scalar);
        assert_eq!(actual.unwrap(), page);
    }
    assert_eq!(
        document
            .list_conflicts(version, None, None, Unit::Scalar)
            .unwrap(),
        expected
    );
}

/// Checks that the diff, in UTF-8 offsets, turns the files of `from` into those of `to`.
fn check_diff(document: &mut Document<MemorySource>, from: &[DeltaId], to: &[DeltaId]) {
    let [mut files, expected_files] = [from, to].map(|version| {
        let entries = document.list_files(version).unwrap().into_iter();
        BTreeMap::from_iter(entries.map(|entry| {
            (
                entry.file,
                (
                    document.read_file(version, &entry.path).unwrap_or_default(),
                    entry,
                ),
            )
        }))
    });
    for diff in document.diff_versions(from, to, Unit::Utf8).unwrap() {
        let (old_text, old_entry) = diff
            .old
            .as_ref()
            .and_then(|old| files.remove(&old.file))
            .unzip();
        assert_eq!(old_entry, diff.old);
        if let Some(entry) = diff.new {
            let mut text = old_text
                .filter(|_| entry.blob.is_none())
                .unwrap_or_default();
            for (offset, delete_count, inserted) in diff.splices {
                text.replace_range(offset as usize..(offset + delete_count) as usize, &inserted);
            }
            assert_eq!(files.insert(entry.file, (text, entry)), None);
        }
    }
    assert_eq!(files, expected_files);
}

fn choose_version(rng: &mut StdRng, model: &Model) -> Frontier {
    let tip_count = rng.random_range(0..=4);
    model
        .deltas
        .keys()
        .copied()
        .choose_multiple(rng, tip_count)
        .into_iter()
        .collect()
}

fn check_seed(seed: u64) -> Vec<ConflictKind> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let history = History::generate(rng, false);
    check_history(rng, history)
}

fn check_history(rng: &mut StdRng, history: History) -> Vec<ConflictKind> {
    let mut document = deliver_randomly(rng, &history);
    let mut bulk_document = Document::new(history.create_source(), Options::default());
    let known_runs = &history.runs[..rng.random_range(0..=history.runs.len())];
    bulk_document.add_runs(known_runs).unwrap();
    bulk_document.list_invalid_deltas().unwrap();
    bulk_document
        .add_runs(&join_runs(history.runs.clone()))
        .unwrap();

    let mut versions = vec![document.get_graph().get_frontier()];
    for branch in document.list_branches() {
        let head = document.get_head(&branch).unwrap();
        assert_eq!(head, history.model.get_head(&branch));
        versions.extend([choose_version(rng, &history.model), head]);
    }
    let mut conflict_kinds = Vec::new();
    for version in &versions {
        let expected = history.model.open_version(version);
        conflict_kinds.extend(check_version(&mut document, version, &expected));
        check_version(&mut bulk_document, version, &expected);
        assert_eq!(
            document.compute_state_hash(version).unwrap(),
            bulk_document.compute_state_hash(version).unwrap()
        );
        check_diff(&mut document, versions.choose(rng).unwrap(), version);
    }
    conflict_kinds
}

#[test]
fn a_version_inside_a_merge_ignores_its_later_record() {
    check_seed(1172);
}

#[test]
fn a_comment_follows_the_text_that_a_merge_inserts_again() {
    for seed in [811, 2584, 6286, 8724] {
        check_seed(seed);
    }
}

#[test]
fn a_comment_of_a_removed_file_does_not_follow_a_later_rename_to_its_path() {
    for seed in [4529, 13252] {
        check_seed(seed);
    }
}

#[test]
fn a_comment_of_a_renamed_and_removed_file_stays() {
    for seed in [3485, 7771, 9129, 14580] {
        check_seed(seed);
    }
}

#[test]
fn a_comment_follows_the_copy_of_a_part_of_its_text() {
    for seed in [9621, 9978] {
        check_seed(seed);
    }
}

#[test]
fn a_merge_after_an_edit_without_deltas_uses_the_merged_length() {
    check_seed(5028);
}

fn list_seeds() -> std::ops::Range<u64> {
    let read_setting =
        |name, default| std::env::var(name).map_or(default, |value| value.parse::<u64>().unwrap());
    let first_seed = read_setting("CDG_SEED", 0);
    first_seed..first_seed + read_setting("CDG_SEED_COUNT", 500)
}

#[test]
fn histories_with_revivals_match_the_model() {
    let mut revival_count = 0;
    for seed in list_seeds() {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let history = History::generate(rng, true);
        let operations = history.runs.iter().map(|run| &run.header.operation);
        revival_count += operations
            .filter(|operation| matches!(operation, cdg_delta::Operation::Revive { .. }))
            .count();
        check_history(rng, history);
    }
    assert!(revival_count >= list_seeds().count() / 10);
}

#[test]
fn document_matches_model() {
    let mut conflict_counts = BTreeMap::<_, u64>::new();
    for seed in list_seeds() {
        let Ok(kinds) = std::panic::catch_unwind(|| check_seed(seed)) else {
            panic!("replay with CDG_SEED={seed} CDG_SEED_COUNT=1");
        };
        kinds
            .into_iter()
            .for_each(|kind| *conflict_counts.entry(kind).or_default() += 1);
    }
    println!("conflicts compared: {conflict_counts:?}");
    assert!(
        list_seeds().count() < 100 || conflict_counts.len() == 5,
        "the generator missed a kind of conflict"
    );
}
