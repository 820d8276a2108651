//! Times `is_ancestor` on a graph with the deep thread's shape.

use std::hint::black_box;
use std::time::Instant;

use anyhow::{Result, ensure};
use cdg_graph::{ActorId, DeltaId, Frontier, Graph};
use rand::prelude::*;

use crate::report::Distribution;
use crate::workload::deep_thread::{ACTOR_DELTA_COUNT, FORK_WIDTH, get_fork_version};

const PAIR_COUNT: usize = 200_000;

/// Returns microseconds for random pairs, including the cost of reading the clock.
pub fn measure_ancestry(actor_count: usize, random: &mut SmallRng) -> Result<Distribution> {
    let mut graph = Graph::default();
    let mut tips = Vec::new();
    for _ in 0..actor_count {
        let id = DeltaId::new(ActorId(random.random()), 0);
        graph.add_run(
            id,
            ACTOR_DELTA_COUNT,
            &get_fork_version(&Frontier::default(), &tips),
        )?;
        tips.push(id.advance_by(ACTOR_DELTA_COUNT - 1));
    }
    let mut draw_delta = || {
        let index = random.random_range(0..actor_count);
        (
            index,
            DeltaId::new(tips[index].actor, random.random_range(0..ACTOR_DELTA_COUNT)),
        )
    };
    let measure_pair = |_| {
        let ((ancestor_index, ancestor), (index, descendant)) = (draw_delta(), draw_delta());
        let start = Instant::now();
        let actual = black_box(graph.is_ancestor(black_box(ancestor), descendant));
        let elapsed = start.elapsed();
        let expected = ancestor_index + FORK_WIDTH <= index
            || (ancestor_index == index && ancestor <= descendant);
        ensure!(
            actual == expected,
            "is_ancestor({ancestor}, {descendant}) returned {actual}"
        );
        Ok(elapsed.as_secs_f64() * 1e6)
    };
    (0..PAIR_COUNT).map(measure_pair).collect()
}
