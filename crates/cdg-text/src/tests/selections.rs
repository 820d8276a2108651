//! The caches of a selected version are dropped when they become stale.

use cdg_delta::SpliceWriter;
use cdg_graph::{ActorId, DeltaId, Graph};

use crate::{SpliceRun, Weave};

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
    let (mut graph, mut weave) = (Graph::default(), Weave::new("ab"));
    let runs: Vec<_> = (0..100)
        .map(|actor| add_replacement(&mut graph, actor, ""))
        .collect();
    runs.iter()
        .for_each(|run| weave.queue_run(&graph, run).unwrap());
    for run in runs {
        let clock = graph.get_delta_clock(run.id).unwrap();
        assert_eq!(weave.read_text(&graph, clock).unwrap(), "b");
    }
}
