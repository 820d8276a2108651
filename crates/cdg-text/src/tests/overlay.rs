//! An overlay gives the model's text and provenance, whichever patches were built beforehand.

use rand::prelude::*;

use super::{History, list_origins};
use crate::{MaterializedText, Overlay, SpliceRun, TipForks, Weave};

/// Reads the version `tips` as a document does, from a random earlier state.
fn materialize_version(
    history: &mut History,
    tips: &[cdg_graph::DeltaId],
) -> Option<MaterializedText> {
    let clock = history.graph.get_clock(tips).unwrap();
    let History {
        rng, graph, runs, ..
    } = history;
    let (merged, unmerged) = runs.split_at(rng.random_range(0..runs.len() / 2));
    let mut weave = Weave::new(history.base_text);
    weave.merge_runs(graph, merged);
    let mut overlay = Overlay::default();
    for runs in unmerged.chunks(rng.random_range(1..12)) {
        if rng.random_bool(0.9) {
            overlay.add_runs(graph, runs.to_vec());
        }
    }

    let missing = unmerged.iter().filter(|run| graph.includes(clock, run.id));
    let forks = TipForks::find(
        graph,
        clock,
        missing.clone().rev().map(|run| (run.id, run.count)),
    )?;
    let (mut fork_runs, other_runs): (Vec<SpliceRun>, _) =
        missing.cloned().partition(|run| forks.contains_run(run.id));
    weave.merge_runs(graph, &other_runs);
    overlay.retain_forks(&forks);
    fork_runs.retain(|run| !overlay.has_patch(run.id));
    overlay.add_runs(graph, fork_runs);
    overlay.materialize_text(&forks, &mut weave, graph, clock)
}

#[test]
fn materialized_texts_match_the_model() {
    let mut checked_count = 0;
    for seed in 0..1000 {
        println!("seed {seed}");
        let mut history = History::generate(seed, 15);
        history.add_forks(25, seed % 10 == 0);
        let older_tips = history.choose_tips(history.ids.len(), usize::MAX);
        for tips in [history.graph.get_frontier().to_vec(), older_tips] {
            let Some(text) = materialize_version(&mut history, &tips) else {
                continue;
            };
            let version = history.model.get_version(&tips);
            let visible = history.model.list_visible(&version);
            assert_eq!(text.read_text(), history.model.read_text(&version));
            assert_eq!(text.get_length() as usize, visible.len());
            let start = history.rng.random_range(0..=visible.len());
            let end = history.rng.random_range(start..=visible.len());
            for range in [0..visible.len(), start..end] {
                let mut origins = Vec::new();
                text.visit_spans(range.start as u32..range.end as u32, |span| {
                    origins.extend(list_origins(span))
                });
                let expected = visible[range]
                    .iter()
                    .map(|&index| history.model.characters[index].origin);
                assert_eq!(origins, expected.collect::<Vec<_>>());
            }
            checked_count += 1;
        }
    }
    assert!(
        checked_count >= 500,
        "only {checked_count} reads used an overlay"
    );
}
