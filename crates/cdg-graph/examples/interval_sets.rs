//! Compares chain labels with ancestor sets stored as intervals of arrival indexes.

use std::sync::Arc;
use std::time::Instant;

use cdg_graph::{ActorId, DeltaId, Graph};
use rand::prelude::*;

/// Deltas with consecutive arrival indexes, and the ancestors of the first.
struct Segment {
    sequence: u32,
    index: u32,
    ancestors: Arc<[(u32, u32)]>,
}

#[derive(Default)]
struct IntervalGraph {
    actors: rustc_hash::FxHashMap<ActorId, Vec<Segment>>,
    delta_count: u32,
    byte_count: usize,
}

impl IntervalGraph {
    fn locate_delta(&self, id: DeltaId) -> (&Segment, u32) {
        let segments = &self.actors[&id.actor];
        let segment =
            &segments[segments.partition_point(|segment| segment.sequence <= id.sequence) - 1];
        (segment, segment.index + id.sequence - segment.sequence)
    }

    fn add_run(&mut self, id: DeltaId, count: u32, parents: &[DeltaId]) {
        let mut intervals = Vec::new();
        for &parent in parents {
            let (segment, index) = self.locate_delta(parent);
            intervals.extend_from_slice(&segment.ancestors);
            intervals.push((segment.index, index + 1));
        }
        intervals.sort();
        intervals.dedup_by(|next, last| {
            next.0 <= last.1 && {
                last.1 = last.1.max(next.1);
                true
            }
        });
        self.byte_count += 40 + 8 * intervals.len();
        self.actors.entry(id.actor).or_default().push(Segment {
            sequence: id.sequence,
            index: self.delta_count,
            ancestors: intervals.into(),
        });
        self.delta_count += count;
    }

    fn is_ancestor(&self, ancestor: DeltaId, descendant: DeltaId) -> bool {
        let ((_, index), (segment, last)) =
            (self.locate_delta(ancestor), self.locate_delta(descendant));
        let position = segment
            .ancestors
            .partition_point(|interval| interval.1 <= index);
        (segment.index..=last).contains(&index)
            || segment
                .ancestors
                .get(position)
                .is_some_and(|interval| interval.0 <= index)
    }
}

fn main() {
    let get_id = |actor: u32, sequence: u32| DeltaId::new(ActorId(actor.into()), sequence);
    type History = Vec<(DeltaId, u32, Vec<DeltaId>)>;
    let deep: History = (0..3000u32)
        .map(|actor| {
            (
                get_id(actor, 0),
                1667,
                (actor.saturating_sub(39)..actor.saturating_sub(19))
                    .map(|parent| get_id(parent, 1666))
                    .collect(),
            )
        })
        .collect();
    let abandoned: History = (0..10_000u32)
        .map(|actor| {
            (
                get_id(actor, 0),
                50,
                Vec::from_iter((actor > 0).then(|| get_id((actor - 1) & !1, 49))),
            )
        })
        .collect();
    let build_live = |writer_count: u32, group_size: u32, run_count: u32| -> History {
        (0..run_count)
            .map(|index| {
                let (actor, sequence) = (index % writer_count, index / writer_count);
                let peers = (0..group_size)
                    .filter(|_| sequence > 0)
                    .map(|peer| get_id(actor / group_size * group_size + peer, sequence - 1));
                (get_id(actor, sequence), 1, peers.collect())
            })
            .collect()
    };
    for (name, history) in [
        ("deep", deep),
        ("abandoned", abandoned),
        ("50 live writers", build_live(50, 50, 100_000)),
        ("2 live branches", build_live(2, 1, 20_000)),
    ] {
        let mut rng = StdRng::seed_from_u64(1);
        let pairs: Vec<_> = (0..500_000)
            .map(|_| [(); 2].map(|()| history.choose(&mut rng).unwrap().0))
            .collect();
        let (mut labels, mut intervals) = (Graph::default(), IntervalGraph::default());
        let mut start = Instant::now();
        let mut take_time = || std::mem::replace(&mut start, Instant::now()).elapsed();
        history
            .iter()
            .for_each(|(id, count, parents)| labels.add_run(*id, *count, parents).unwrap());
        let label_build = take_time();
        history
            .iter()
            .for_each(|(id, count, parents)| intervals.add_run(*id, *count, parents));
        let interval_build = take_time();
        let expected: Vec<_> = pairs
            .iter()
            .map(|&[first, second]| labels.is_ancestor(first, second))
            .collect();
        let label_query = take_time() / 500_000;
        assert!(
            pairs
                .iter()
                .map(|&[first, second]| intervals.is_ancestor(first, second))
                .eq(expected)
        );
        let interval_query = take_time() / 500_000;
        println!(
            "{name}: labels {label_build:.1?} {label_query:?} {} kB; intervals {interval_build:.1?} {interval_query:?} {} kB",
            labels.get_memory_bytes() / 1000,
            intervals.byte_count / 1000
        );
    }
}
