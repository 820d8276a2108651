//! The caches of a selected version are dropped when they become stale.

use cdg_delta::SpliceWriter;
use cdg_graph::{ActorId, DeltaId, Graph};

use crate::{MergedWeave, SpliceRun};

/// Adds a run by the new `actor` that replaces the first character of the base text by `text`.
fn add_replacement(graph: &mut Graph, actor: u64, text: &str) -> SpliceRun {
    let (id, mut writer) = (DeltaId::new(ActorId(actor), 0), SpliceWriter::default());
    writer.push(0, 1, text);
    graph.add_run(id, 1, &[]).unwrap();
    SpliceRun {
        id,
        count: 1,
        body: writer.finish(),
    }
}

#[test]
fn each_of_many_deletions_of_one_character_hides_it() {
    let (mut graph, mut weave) = (Graph::default(), MergedWeave::new("ab"));
    let runs: Vec<_> = (0..100)
        .map(|actor| add_replacement(&mut graph, actor, ""))
        .collect();
    weave.merge_runs(&graph, &runs);
    for run in runs {
        let clock = graph.get_delta_clock(run.id).unwrap();
        assert_eq!(weave.read_text(&graph, clock), "b");
    }
}

#[test]
fn a_head_that_was_selected_before_its_merge_includes_it() {
    let (mut graph, mut weave) = (Graph::default(), MergedWeave::new("a"));
    for actor in 1..=20 {
        let run = add_replacement(&mut graph, actor, "x");
        let head = graph.get_clock(&graph.get_frontier()).unwrap();
        weave.select_version(&graph, head);
        weave.merge_runs(&graph, &[run]);
        assert_eq!(weave.read_text(&graph, head), "x".repeat(actor as usize));
    }
}
